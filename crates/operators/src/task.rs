//! Runs one attempt at a task, from its staged input to its report.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use datafusion::common::{DataFusionError, internal_datafusion_err};
use futures::future::BoxFuture;
use reweave_shuffle::Staged;
use reweave_storage::Stores;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;

use crate::error::{Error, by_remedy, shortened};
use crate::files::{Files, HeadStart, LEAST_AHEAD_BYTES};
use crate::memory::Memory;
use crate::pipeline::{self, Sources};
use crate::{Report, StagePlan, Task, fuse};

/// Plans and expressions are walked by recursion. Pages that are never touched cost nothing.
pub const STACK_BYTES: usize = 256 << 20;

/// Operators never yield, but storage clients expect timers and a pool for blocking calls. Head starts run here too.
static BACKGROUND: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("storage")
        .thread_stack_size(STACK_BYTES)
        .enable_all()
        .build()
        .expect("a thread starts")
});

/// What the worker provides for an attempt.
pub struct Context {
    /// One for each of the task's reads.
    pub staged: Vec<Staged>,
    pub head_start: Option<HeadStart>,
    pub index: u32,
    /// Unique to the attempt, and safe in file names.
    pub attempt_tag: String,
    /// Where a shuffle output is written.
    pub output: PathBuf,
    /// A folder that the task may create. It is deleted afterwards.
    pub scratch: PathBuf,
    pub memory: u64,
    /// No worker with the planned memory is left, so the task must fit this one's, though its rows change order.
    pub must_make_do: bool,
    pub stores: Arc<Stores>,
    pub cancel: CancellationToken,
    /// Hands a part of a query's result to the coordinator, under a name.
    pub store_rows: Box<dyn Fn(String, Bytes) -> BoxFuture<'static, io::Result<()>> + Send + Sync>,
}

impl Context {
    /// Begins to download the task's files, a byte for each permit of `room`, and stays that far ahead once it runs.
    /// `plan` is called on a thread that can afford to decode it.
    pub fn start_download(
        &mut self,
        plan: impl FnOnce() -> Option<Arc<StagePlan>> + Send + 'static,
        task: Task,
        room: OwnedSemaphorePermit,
    ) {
        let (stores, memory, must_make_do) = (self.stores.clone(), self.memory, self.must_make_do);
        let open = move |ahead_bytes| {
            let plan = plan()?;
            let (branch, memory) =
                (plan.branches.get(task.branch as usize)?, Memory::new(plan.memory, memory, must_make_do));
            Files::open(&branch.node, &task.files, memory, ahead_bytes, &stores).ok()?
        };
        self.head_start = Some(HeadStart::new(&BACKGROUND, room, open));
    }
}

/// Blocks until the attempt ends. A panic in an operator fails the query and nothing else.
pub fn run(plan: &StagePlan, task: &Task, mut context: Context) -> Result<Report, Error> {
    let _background = BACKGROUND.enter();
    let started = thread_cpu_time();
    let outcome = catch_unwind(AssertUnwindSafe(|| compute(plan, task, &mut context)));
    match outcome {
        _ if context.cancel.is_cancelled() => Err(Error::Cancelled),
        Ok(Ok(report)) => Ok(Report { cpu_ms: (thread_cpu_time() - started).as_millis() as u64, ..report }),
        Ok(Err(error)) => Err(by_remedy(&error)),
        Err(panic) => {
            let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
            Err(Error::Query(format!("an operator panicked: {}", shortened(message.unwrap_or("no message")))))
        }
    }
}

fn compute(plan: &StagePlan, task: &Task, context: &mut Context) -> Result<Report, DataFusionError> {
    let branch = plan.branches.get(task.branch as usize).ok_or_else(|| internal_datafusion_err!("no such branch"))?;
    let seed = twox_hash::XxHash3_64::oneshot_with_seed(plan.seed, &context.index.to_le_bytes());
    reweave_functions::seed_this_thread(seed);

    let memory = Memory::new(plan.memory, context.memory, context.must_make_do);
    reweave_functions::budget::limit_this_thread(memory.planned as usize / 4);
    let files = match context.head_start.take().and_then(HeadStart::finish) {
        None => Files::open(&branch.node, &task.files, memory, LEAST_AHEAD_BYTES, &context.stores)?,
        begun => begun,
    };
    let skipped_lines = files.as_ref().map(|files| files.skipped_lines.clone()).unwrap_or_default();
    let reads: Vec<_> = task.reads.iter().cloned().zip(std::mem::take(&mut context.staged)).collect();
    let mut sources = Sources {
        files,
        reads: reads.into_iter(),
        memory,
        scratch: context.scratch.clone(),
        cancel: context.cancel.clone(),
        rows_in: Arc::new(AtomicU64::new(0)),
    };
    let batches = fuse::guard(branch.sink.weighed(pipeline::open(&branch.node, &mut sources)?), memory.actual);
    let report = branch.sink.consume(batches, &branch.node.types, seed, memory, context)?;
    let skipped_lines = skipped_lines.lock().expect("counting does not panic").clone();
    Ok(Report { rows_in: sources.rows_in.load(Ordering::Relaxed), skipped_lines, ..report })
}

fn thread_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes to `time`, which outlives it.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
