//! The life of one attempt: fetch, then compute.
//!
//! It holds no slot and no operator memory until it has all its shares, so one that waits for a lost output cannot
//! starve the rerun that it waits for. Files begin to download while it waits for the slot. Dropping its future aborts
//! it and deletes its files.

use std::io::{self, ErrorKind};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use reweave_operators::{Context, Error, HeadStart, StagePlan, Task};
use reweave_protocol::http;
use reweave_scheduler::{AttemptId, Failure, JobId, Product};
use reweave_shuffle::Read;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::Worker;
use crate::client::Errand;
use crate::gather::gather;
use crate::session::Event;
use crate::shelf::Held;
use crate::source::backoff;

/// For storing a few MiB of rows through one coordinator.
const STORE_DEADLINE: Duration = Duration::from_secs(60);

/// All that the worker knows of what tasks do. Tests put in their own.
pub trait Engine: Send + Sync {
    fn reads(&self, task: &[u8]) -> Result<Vec<Read>, Failure>;
    /// Begins to download the task's files, if it has any.
    fn head_start(
        &self,
        plan: Arc<Plan>,
        task: &[u8],
        context: &Context,
        room: OwnedSemaphorePermit,
    ) -> Option<HeadStart>;
    /// Blocks. Unless the result is durable, it is then at `context.output`.
    fn run(&self, plan: &Plan, task: &[u8], context: Context) -> Result<Computed, Failure>;
}

/// A stage's plan. It may hold thousands of cuts, so the first task to run decodes it for all.
pub struct Plan {
    encoded: Bytes,
    decoded: OnceLock<Result<Arc<StagePlan>, Failure>>,
}

impl Plan {
    pub fn new(encoded: Bytes) -> Arc<Self> {
        Arc::new(Self { encoded, decoded: OnceLock::new() })
    }

    fn decoded(&self) -> Result<Arc<StagePlan>, Failure> {
        self.decoded.get_or_init(|| StagePlan::decode(&self.encoded).map(Arc::new).map_err(undecodable)).clone()
    }
}

pub struct Computed {
    pub report: Bytes,
    pub digest: u64,
    pub is_durable: bool,
}

pub struct Operators;

impl Engine for Operators {
    fn reads(&self, task: &[u8]) -> Result<Vec<Read>, Failure> {
        Ok(Task::decode(task).map_err(undecodable)?.reads().cloned().collect())
    }

    fn head_start(
        &self,
        plan: Arc<Plan>,
        task: &[u8],
        context: &Context,
        room: OwnedSemaphorePermit,
    ) -> Option<HeadStart> {
        let task = Task::decode(task).ok().filter(|task| !task.files.is_empty())?;
        Some(HeadStart::new(move || plan.decoded().ok(), task, context, room))
    }

    fn run(&self, plan: &Plan, task: &[u8], context: Context) -> Result<Computed, Failure> {
        let (plan, task) = (plan.decoded()?, Task::decode(task).map_err(undecodable)?);
        match reweave_operators::run(&plan, &task, context) {
            Ok(report) => {
                Ok(Computed { report: report.encode(), digest: report.digest, is_durable: plan.is_durable() })
            }
            Err(Error::Query(message)) => Err(Failure::Query(message)),
            Err(Error::Transient(message)) => Err(Failure::Transient(message)),
            Err(Error::DiskFull) => Err(Failure::DiskFull),
            Err(Error::NeedsMemory(bytes)) => Err(Failure::NeedsMemory(bytes)),
            Err(Error::Cancelled) => Err(Failure::Transient("it was cancelled".into())),
        }
    }
}

pub struct Launch {
    pub attempt: AttemptId,
    pub errand: Errand,
    pub plan: Arc<Plan>,
    pub task: Bytes,
    /// What it needs, if it has outgrown a slot. Otherwise 0.
    pub memory: u64,
}

/// What the coordinator is told of a finished attempt.
#[derive(Clone)]
pub struct Made {
    pub product: Product,
    pub report: Bytes,
}

pub type Outcome = Result<(Made, Option<Held>), Failure>;

pub async fn run(worker: Arc<Worker>, Launch { attempt, errand, plan, task, memory }: Launch) -> Outcome {
    let input = gather(&worker, errand, &worker.engine.reads(&task)?).await.map_err(disk_failure)?;
    let slots = memory.div_ceil(worker.budget.slot_memory).clamp(1, worker.budget.slots.into());
    let AttemptId { task: id, number } = attempt;
    let label = format!("job{}-stage{}-task{}", id.job, id.stage, id.index);
    let output = worker.folder.place(&format!("{label}.shuffle"));
    let scratch = worker.folder.place(&format!("{label}.scratch"));
    let cancel = CancellationToken::new();
    let _cancel_when_dropped = cancel.clone().drop_guard();
    let (uploader, runtime) = (worker.clone(), tokio::runtime::Handle::current());
    let mut context = Context {
        staged: input.staged,
        head_start: None,
        index: id.index,
        attempt_tag: format!("s{}-t{}-a{number}-{:016x}", id.stage, id.index, rand::random::<u64>()),
        output: output.path.clone(),
        scratch: scratch.path.clone(),
        memory: slots * worker.budget.slot_memory,
        must_make_do: memory > 0,
        stores: worker.stores.clone(),
        cancel: cancel.clone(),
        store_rows: Box::new(move |name, rows| {
            let store = cancel.clone().run_until_cancelled_owned(store_rows(uploader.clone(), id.job, name, rows));
            let store = AbortOnDropHandle::new(runtime.spawn(store));
            async { store.await?.unwrap_or(Err(ErrorKind::Interrupted.into())) }.boxed()
        }),
    };
    if let Ok(room) = worker.staging_bytes.clone().try_acquire_many_owned(worker.budget.ahead_bytes) {
        context.head_start = worker.engine.head_start(plan.clone(), &task, &context, room);
    }

    let slot = worker.slots.take(errand.rank, slots).await;
    worker.events.send(Event::Computing(attempt));
    let (engine, input_digest) = (worker.engine.clone(), input.digest);
    let compute = move || {
        let began = Instant::now();
        let Computed { report, digest, is_durable } = engine.run(&plan, &task, context)?;
        drop(scratch);
        let mut held = (!is_durable).then(|| Held::open(output, None)).transpose().map_err(disk_failure)?;
        let bytes = held.as_ref().map_or(0, |held| held.bytes);
        let compute_ms = began.elapsed().as_millis() as u64;
        let made = Made { product: Product { digest, input_digest, bytes, compute_ms }, report };
        if let Some(held) = &mut held {
            held.made = Some(made.clone());
        }
        Ok((made, held))
    };
    slot.run(compute).await.unwrap_or_else(|| Err(Failure::Query("the task panicked".into())))
}

/// Outlasts a change of coordinator.
async fn store_rows(worker: Arc<Worker>, job: JobId, name: String, rows: Bytes) -> io::Result<()> {
    let mut coordinator = worker.coordinator.subscribe();
    let mut retries = 0;
    loop {
        let address = coordinator.borrow_and_update().clone();
        let put =
            tokio::time::timeout(STORE_DEADLINE, http::put_rows(&worker.gate, &address, job, &name, rows.clone()));
        tokio::select! {
            _ = coordinator.changed() => continue,
            outcome = put => match outcome {
                Ok(Ok(())) => return Ok(()),
                Ok(Err(error @ (http::Error::Status(_) | http::Error::Unauthorized))) => {
                    return Err(io::Error::other(format!("the coordinator did not store the rows: {error}")));
                }
                _ => {}
            }
        }
        tokio::time::sleep(backoff(retries)).await;
        retries += 1;
    }
}

pub fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn disk_failure(error: io::Error) -> Failure {
    if is_disk_full(&error) { Failure::DiskFull } else { Failure::Transient(format!("the worker's disk: {error}")) }
}

fn undecodable(error: impl std::fmt::Display) -> Failure {
    Failure::Transient(format!("the worker cannot read the task; is it the coordinator's build? {error}"))
}
