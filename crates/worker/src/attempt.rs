//! The life of one attempt: fetch, then compute.
//!
//! It holds no slot and no operator memory until it has all its segments, so one that waits for a lost output cannot
//! starve the rerun that it waits for. Files begin to download while it waits for the slot. Dropping its future aborts
//! it and deletes its files.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use reweave_operators::{Context, Task};
use reweave_protocol::http;
use reweave_scheduler::{AttemptId, Failure, JobId, Product};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::Worker;
use crate::block_store::{StoredOutput, TaskResult};
use crate::client::FetchContext;
use crate::engine::{Plan, failure, undecodable};
use crate::event::{Event, Outcome};
use crate::prefetch::Prefetches;
use crate::source::backoff;

/// For storing a few MiB of rows through one coordinator.
const STORE_DEADLINE: Duration = Duration::from_secs(60);

pub struct Launch {
    pub attempt: AttemptId,
    pub fetch_context: FetchContext,
    pub plan: Arc<Plan>,
    pub task: Bytes,
    pub prefetches: Prefetches,
    /// What it needs, if it has outgrown a slot. Otherwise 0.
    pub memory: u64,
}

pub async fn run(
    worker: Arc<Worker>,
    Launch { attempt, fetch_context, plan, task, prefetches, memory }: Launch,
) -> Outcome {
    let task = Task::decode(&task).map_err(undecodable)?;
    let input = prefetches.input(&worker, fetch_context, &task.reads).await.map_err(disk_failure)?;
    if !task.reads.is_empty() {
        worker.events.send(Event::Ready(attempt));
    }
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
    if !task.files.is_empty()
        && let Ok(room) = worker.staging_bytes.clone().try_acquire_many_owned(worker.budget.ahead_bytes)
    {
        let plan = plan.clone();
        context.start_download(move || plan.decoded().ok(), task.clone(), room);
    }

    let (engine, events, input_digest) = (worker.engine, worker.events.clone(), input.digest);
    let compute = move || {
        events.send(Event::Computing(attempt));
        let (began, plan) = (Instant::now(), plan.decoded()?);
        let report = engine(&plan, &task, context).map_err(failure)?;
        drop(scratch);
        let held = (!plan.is_durable()).then(|| StoredOutput::open(output)).transpose().map_err(disk_failure)?;
        let (bytes, compute_ms) = (held.as_ref().map_or(0, |held| held.bytes), began.elapsed().as_millis() as u64);
        let product = Product { digest: report.digest, input_digest, bytes, compute_ms };
        Ok((TaskResult { product, report: report.encode() }, held))
    };
    let outcome = worker.slots.run(fetch_context.rank, slots, compute).await;
    outcome.unwrap_or_else(|| Err(Failure::Query("the task panicked".into())))
}

/// Outlasts a change of coordinator.
async fn store_rows(worker: Arc<Worker>, job: JobId, name: String, rows: Bytes) -> io::Result<()> {
    let mut coordinator = worker.coordinator.subscribe();
    let mut retries = 0;
    loop {
        let address = coordinator.borrow_and_update().address.clone();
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
