//! The child process of one slot, in which tasks compute one after another, and what it and its worker say to each other.
//!
//! The process opens tables and writes its shuffle file itself, so only a task's shuffle input comes from the
//! worker, as a [feed](crate::feed). It keeps its connections to stores, its decoded plans and its heap between tasks.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use anyhow::{bail, ensure};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use reweave_cache::Cache;
use reweave_child::Sender;
use reweave_operators::{Context, Error, HeadStart, Limits, Report, STACK_BYTES, Sink, StagePlan, Task};
use reweave_scheduler::{Digest, Failure};
use reweave_shuffle::Staged;
use reweave_storage::{Cloud, Lender, Loan, NoCredentials, StorageOptions, Stores};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

/// The name of the thread on which tasks compute.
pub const TASK_THREAD: &str = "task";
/// A plan may hold thousands of cuts, so the latest few are kept decoded.
const CACHED_PLANS: usize = 4;
/// A report travels in one frame. A larger one would break the connection each time that it was sent.
const MAX_REPORT_BYTES: usize = reweave_protocol::http::FRAME_LIMIT - (1 << 20);

/// The function that runs a task. It is [`reweave_operators::run`], except in tests.
pub type Engine = fn(&StagePlan, &Task, Context) -> Result<Report, Error>;

/// An attempt, as far as its process needs to know it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Assignment {
    /// A name that is unique to the attempt, and safe to use in file names.
    pub tag: String,
    pub plan: Bytes,
    pub task: Bytes,
    pub index: u32,
    pub output: PathBuf,
    pub scratch: PathBuf,
    pub limits: Limits,
}

#[derive(Serialize, Deserialize)]
pub enum ToProcess {
    /// The first message.
    Setup {
        storage: StorageOptions,
        cache: Option<Cache>,
        memory_limit: u64,
        /// Up to this size, the allocator may keep freed memory for the next task.
        usual_bytes: u64,
    },
    /// Begin to download the files of an attempt that waits for this slot.
    Download(Assignment),
    /// The attempt with this tag has been aborted, or has gone to another slot.
    StopDownload(String),
    /// The payload is all the blocks of those reads that have a length here.
    Run(Assignment, Vec<Option<usize>>),
    /// The answer to the request with this number, and whether it ends its read. What was asked for is the payload.
    Answer(u64, Result<bool, String>),
    Credentials(Cloud, Loan),
}

#[derive(Serialize, Deserialize)]
pub enum FromProcess {
    Request(u64, Request),
    /// It may come at any time, since files are downloaded between tasks too.
    NeedsCredentials(Cloud),
    /// The task has begun to wait for a store, or goes on again.
    Waiting(bool),
    /// The task has begun a call to the worker's disk, or that call has ended.
    OnDisk(bool),
    /// The task's report is the payload.
    Done(Result<Computed, Failure>),
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The next blocks of the task's read with this index.
    Blocks(usize),
    /// Hand the payload, which is a part of a query's result, to the coordinator under this name.
    StoreRows(String),
}

#[derive(Serialize, Deserialize)]
pub struct Computed {
    pub digest: Digest,
    pub has_shuffle_output: bool,
}

/// A payload, and whether it ends its read.
type Answer = io::Result<(Bytes, bool)>;

/// What the threads of the process share.
struct Process {
    worker: Sender<FromProcess>,
    stores: Arc<Stores>,
    /// The requests that await an answer, by number.
    requests: Mutex<HashMap<u64, oneshot::Sender<Answer>>>,
    /// The plans that were decoded last, with the least recently used first.
    plans: Mutex<VecDeque<(Bytes, Arc<StagePlan>)>>,
}

/// Runs tasks until the worker is gone. `keep_up_to` is told the size up to which freed memory is worth keeping.
pub async fn serve_tasks(engine: Engine, keep_up_to: fn(u64)) -> anyhow::Result<()> {
    let (worker, mut messages) = reweave_child::connect()?;
    let Some((ToProcess::Setup { storage, cache, memory_limit, usual_bytes }, _)) = messages.next().await else {
        return Ok(());
    };
    reweave_child::limit_this_process(memory_limit);
    keep_up_to(usual_bytes);
    cache.into_iter().for_each(Cache::install);
    let borrowers = Borrowers::default();
    let stores = Stores::with_lender(&storage, Some(lender(worker.clone(), borrowers.clone())))?;
    let (requests, plans) = (Mutex::default(), Mutex::default());
    let process = Arc::new(Process { worker, stores, requests, plans });
    let ((queue, tasks), computing) = (mpsc::channel(), process.clone());
    let thread = std::thread::Builder::new().name(TASK_THREAD.into()).stack_size(STACK_BYTES);
    thread.spawn(move || computing.run_tasks(engine, tasks))?;

    let mut downloads = HashMap::new();
    while let Some((message, mut payload)) = messages.next().await {
        match message {
            ToProcess::Setup { .. } => bail!("the process is set up already"),
            ToProcess::Download(Assignment { tag, plan, task, limits, .. }) => {
                let decoding = process.clone();
                let decode = move || decoding.decode(&plan, &task).ok();
                downloads.insert(tag, HeadStart::new(decode, limits, process.stores.clone()));
            }
            ToProcess::StopDownload(tag) => drop(downloads.remove(&tag)),
            ToProcess::Run(assignment, lengths) => {
                let staged = |(read, length): (usize, Option<usize>)| match length {
                    Some(length) => Box::new(std::iter::once(Ok(payload.split_to(length)))),
                    None => process.clone().staged(read),
                };
                let staged = lengths.into_iter().enumerate().map(staged).collect();
                let sent = queue.send((downloads.remove(&assignment.tag), assignment, staged));
                ensure!(sent.is_ok(), "the thread that runs tasks has ended");
            }
            ToProcess::Credentials(cloud, loan) => drop(borrowers.lock().remove(&cloud).map(|it| it.send(loan))),
            ToProcess::Answer(number, outcome) => {
                if let Some(request) = process.requests.lock().remove(&number) {
                    let _ = request.send(outcome.map(|is_last| (payload, is_last)).map_err(io::Error::other));
                }
            }
        }
    }
    Ok(())
}

/// Who waits for the worker's credentials. The stores ask for each cloud's only once at a time.
type Borrowers = Arc<Mutex<HashMap<Cloud, oneshot::Sender<Loan>>>>;

fn lender(worker: Sender<FromProcess>, borrowers: Borrowers) -> Lender {
    Arc::new(move |cloud| {
        let (borrower, loan) = oneshot::channel();
        borrowers.lock().insert(cloud, borrower);
        worker.send(&FromProcess::NeedsCredentials(cloud));
        loan.map(|loan| loan.map_err(|error| NoCredentials::of(&error))?).boxed()
    })
}

impl Process {
    fn run_tasks(self: Arc<Self>, engine: Engine, tasks: mpsc::Receiver<(Option<HeadStart>, Assignment, Vec<Staged>)>) {
        // A slow store is no fault of this worker's, so the worker must not count that time as a stall.
        let worker = self.worker.clone();
        reweave_storage::observe_waits(move |is_waiting| worker.send(&FromProcess::Waiting(is_waiting)));
        let worker = self.worker.clone();
        reweave_operators::observe_disk(move |is_calling| worker.send(&FromProcess::OnDisk(is_calling)));
        for (head_start, assignment, staged) in tasks {
            let outcome = catch_unwind(AssertUnwindSafe(|| self.run(engine, assignment, head_start, staged)));
            // A task that stops reading early leaves a request behind.
            self.requests.lock().clear();
            // The engine catches its operators' panics, so this one is the process's own, as when it could not start a thread.
            // What it shares may stay poisoned, so it makes way for another.
            match outcome.unwrap_or_else(|_| std::process::exit(1)) {
                Ok((computed, report)) => self.worker.send_with(&FromProcess::Done(Ok(computed)), vec![report]),
                Err(failure) => self.worker.send(&FromProcess::Done(Err(failure))),
            }
        }
    }

    fn run(
        self: &Arc<Self>,
        engine: Engine,
        Assignment { tag, plan, task, index, output, scratch, limits }: Assignment,
        head_start: Option<HeadStart>,
        staged: Vec<Staged>,
    ) -> Result<(Computed, Bytes), Failure> {
        let ((plan, task), process) = (self.decode(&plan, &task)?, self.clone());
        if let Some(Sink::Table { destination, .. }) = plan.branches.get(task.branch as usize).map(|it| &it.sink) {
            let mounted = reweave_storage::wait_for(destination.site().check_mount(&self.stores));
            mounted.map_err(|error| Failure::Access(error.to_string()))?;
        }
        let store_rows = move |name, rows| process.ask(Request::StoreRows(name), rows).map(|it| it.map(drop)).boxed();
        let context = Context {
            staged,
            head_start,
            index,
            attempt_tag: tag,
            output,
            scratch,
            limits,
            stores: self.stores.clone(),
            store_rows: Box::new(store_rows),
        };
        let report = engine(&plan, &task, context).map_err(|error| match error {
            Error::Query(message) => Failure::Query(message),
            Error::Transient(message) => Failure::Transient(message),
            Error::Access(message) => Failure::Access(message),
            Error::ColumnTooLarge => Failure::Overrun(error.to_string()),
            Error::DiskFull => Failure::DiskFull,
            Error::NeedsMemory(bytes) => Failure::NeedsMemory(bytes),
        })?;
        let encoded = report.encode();
        if encoded.len() > MAX_REPORT_BYTES {
            let cause = match report.files.len() {
                0 => "its statistics or rows are too large".into(),
                files => format!("it wrote {files} files; use PARTITIONED BY a column with fewer values"),
            };
            return Err(Failure::Query(format!("one task has too much to tell the coordinator: {cause}")));
        }
        Ok((Computed { digest: report.digest, has_shuffle_output: !plan.is_durable() }, encoded))
    }

    fn decode(&self, encoded: &Bytes, task: &[u8]) -> Result<(Arc<StagePlan>, Task), Failure> {
        let mut plans = self.plans.lock();
        let entry = match plans.iter().position(|(known, _)| known == encoded) {
            Some(place) => plans.remove(place).expect("it was just found"),
            None => (encoded.clone(), Arc::new(StagePlan::decode(encoded).map_err(undecodable)?)),
        };
        if plans.len() == CACHED_PLANS {
            plans.pop_front();
        }
        plans.push_back(entry.clone());
        Ok((entry.1, Task::decode(task).map_err(undecodable)?))
    }

    /// Sends a request to the worker at once, and returns the future of its answer.
    fn ask(&self, request: Request, payload: Bytes) -> BoxFuture<'static, Answer> {
        let (number, (sender, answer)) = (rand::random(), oneshot::channel());
        self.requests.lock().insert(number, sender);
        self.worker.send_with(&FromProcess::Request(number, request), vec![payload]);
        answer.map(|answer| answer.map_err(io::Error::other)?).boxed()
    }

    /// Each chunk is requested while the task works on the one before it.
    fn staged(self: Arc<Self>, read: usize) -> Staged {
        let (ask, mut next, mut has_ended) = (move || self.ask(Request::Blocks(read), Bytes::new()), None, false);
        Box::new(std::iter::from_fn(move || {
            let answer = (!has_ended).then(|| pollster::block_on(next.take().unwrap_or_else(&ask)))?;
            has_ended = matches!(answer, Ok((_, true)));
            next = (!has_ended).then(&ask);
            Some(answer.map(|(chunk, _)| chunk))
        }))
    }
}

pub fn undecodable(error: impl std::fmt::Display) -> Failure {
    Failure::Transient(format!("the worker cannot read the task; is it the coordinator's build? {error}"))
}
