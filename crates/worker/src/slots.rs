//! The slots, each with a [child process](crate::task_process) in which its tasks compute, and the queue for them.
//!
//! A task is stopped by killing its process, whether it was aborted or is filling the worker's memory. The slot then
//! starts another process. The worker's outputs, its staged input and its other tasks are not touched.
//!
//! The processes share the worker's memory, so a task may take more than its slot's share while there is room. When
//! there is none, the largest process that is over its share is killed.

use std::collections::BTreeMap;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use reweave_cache::Cache;
use reweave_child::{Child, Exit, Sender, exceeds, is_runnable, own_private_bytes, private_bytes};
use reweave_protocol::fetch::CHUNK_BYTES;
use reweave_scheduler::{AttemptId, Failure};
use reweave_storage::{StorageOptions, Stores};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::budget::Budget;
use crate::cpu::CpuMeter;
use crate::feed::{self, Feed};
use crate::folder::TempPath;
use crate::meter::{Call, Calls, Clock, Meter, Usage};
use crate::task_process::{Assignment, Computed, FromProcess, Request, TASK_THREAD, ToProcess};

/// When memory is short, an idle process is killed for its memory only if it has at least this much.
const LARGE_IDLE_BYTES: u64 = 32 << 20;
/// An attempt that has waited for a store for all but one part in this many of its time is idle.
const IDLE_ONE_IN: u32 = 10;
/// Keeps a process that cannot start, or that dies at once, from being started in a tight loop.
const RESTART_PAUSE: Duration = Duration::from_millis(100);

type Process = Child<FromProcess, ToProcess>;

/// An attempt that has its input, and needs a slot.
pub struct Work {
    pub attempt: AttemptId,
    pub assignment: Assignment,
    /// How many slots it takes. It computes in one, and has the memory of them all.
    pub slots: u32,
    /// One for each of the task's reads.
    pub feeds: Vec<Feed>,
    pub store_rows: Box<dyn Fn(String, Bytes) -> BoxFuture<'static, io::Result<()>> + Send + Sync>,
    pub on_start: Box<dyn FnOnce() + Send>,
    /// Its output and its scratch folder, which must not be deleted while its process may still write there.
    pub paths: [TempPath; 2],
}

pub struct Finished {
    pub computed: Computed,
    pub report: Bytes,
    pub output: TempPath,
    pub elapsed: Duration,
}

struct Waiting {
    work: Work,
    /// Dropping the receiver aborts the work.
    reply: oneshot::Sender<Result<Finished, Failure>>,
    /// The slot whose process is downloading its files.
    downloading_in: Option<usize>,
    /// How many more times later work may go first, so that this work need not leave its download behind.
    patience: u32,
}

#[derive(Default)]
struct Slot {
    process: Option<Running>,
    /// How many slots its work takes, and since when.
    taken: Option<(u32, Instant)>,
    /// The attempt that it was last given.
    attempt: Option<AttemptId>,
    clock: Clock,
}

struct Running {
    id: u32,
    sender: Sender<ToProcess>,
    /// Cancelling this token has the process killed for using too much memory.
    too_large: CancellationToken,
}

struct State {
    slots: Vec<Slot>,
    /// The work that waits for a slot, in the order of its rank and then of its tag.
    queue: BTreeMap<(u64, String), Waiting>,
}

struct Shared {
    budget: Budget,
    storage: StorageOptions,
    cache: Option<Cache>,
    /// The worker's own, whose credentials its processes borrow.
    lender: Arc<Stores>,
    arguments: &'static [&'static str],
    /// For each slot, the calls that its tasks make to the disk.
    disk_calls: Vec<Calls<()>>,
    cpu: CpuMeter,
    state: Mutex<State>,
    /// Changes whenever work has come or gone. Its receivers lock the state, so a sender must not hold that lock.
    changed: watch::Sender<()>,
    stopped: CancellationToken,
}

/// All the worker's slots. Dropping this kills their processes.
pub struct Slots {
    shared: Arc<Shared>,
    tasks: Mutex<JoinSet<()>>,
}

impl Slots {
    /// `arguments` make this program serve tasks.
    pub fn start(
        budget: Budget,
        storage: StorageOptions,
        cache: Option<Cache>,
        lender: Arc<Stores>,
        arguments: &'static [&'static str],
        meter: &Meter,
    ) -> Self {
        let state = State { slots: (0..budget.slots).map(|_| Slot::default()).collect(), queue: BTreeMap::new() };
        let (state, (cpu, changed, stopped)) = (Mutex::new(state), Default::default());
        let disk_calls = (0..budget.slots).map(|_| meter.disk_calls()).collect();
        let shared =
            Arc::new(Shared { budget, storage, cache, lender, arguments, disk_calls, cpu, state, changed, stopped });
        let mut tasks: JoinSet<()> = (0..budget.slots as usize).map(|slot| shared.clone().run_slot(slot)).collect();
        let watching = shared.clone();
        tasks.spawn(async move { watching.stopped.run_until_cancelled(watching.watch_memory()).await.unwrap_or(()) });
        Self { shared, tasks: Mutex::new(tasks) }
    }

    /// Returns once no process is left that could write to the worker's folder.
    pub async fn stop(&self) {
        self.shared.stopped.cancel();
        let tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.join_all().await;
    }

    /// What the slots have done in the time that has `elapsed` since the last call.
    pub fn take_usage(&self, elapsed: Duration) -> Usage {
        let read = |slot: &mut Slot| {
            let process = slot.process.as_ref().map(|process| process.id);
            let mut usage = slot.clock.read(process);
            let has_waited = |since: Instant| usage.busy * IDLE_ONE_IN < since.elapsed().min(elapsed);
            let is_idle = slot.taken.is_some_and(|(_, since)| has_waited(since) || !usage.stall.is_zero());
            // A task that only waits for a core is slow, and not stalled. On a crowded machine its peers are as slow.
            if !usage.stall.is_zero() && process.is_some_and(|id| is_runnable(id, TASK_THREAD)) {
                usage.stall = Duration::ZERO;
            }
            Usage { idle_attempts: slot.attempt.filter(|_| is_idle).into_iter().collect(), ..usage }
        };
        self.shared.state.lock().slots.iter_mut().map(read).fold(Usage::default(), Usage::add)
    }

    pub fn cpu(&self) -> &CpuMeter {
        &self.shared.cpu
    }

    /// Waits for a slot, of which the lowest rank gets the next, and runs the work. Dropping the future aborts it.
    pub async fn run(&self, rank: u64, work: Work) -> Result<Finished, Failure> {
        let (reply, outcome) = oneshot::channel();
        let ticket = Ticket { shared: &self.shared, key: (rank, work.assignment.tag.clone()) };
        self.shared.state.lock().enqueue(ticket.key.clone(), work, reply);
        self.shared.changed.send_replace(());
        outcome.await.unwrap_or_else(|_| Err(Failure::Transient("the worker is stopping".into())))
    }
}

/// When this is dropped, it takes its work out of the queue, if that is still there.
struct Ticket<'a> {
    shared: &'a Shared,
    key: (u64, String),
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let aborted = self.shared.state.lock().dequeue(&self.key, None);
        if aborted.is_some() {
            self.shared.changed.send_replace(());
        }
    }
}

impl State {
    fn enqueue(&mut self, key: (u64, String), work: Work, reply: oneshot::Sender<Result<Finished, Failure>>) {
        // The download goes to the slot that will probably be free for it first.
        let downloads = |slot| self.queue.values().filter(|waiting| waiting.downloading_in == Some(slot)).count();
        let turn = |&slot: &usize| (downloads(slot), self.slots[slot].taken.map(|(_, since)| since));
        let downloading_in = work.assignment.limits.ahead_bytes.and_then(|_| (0..self.slots.len()).min_by_key(turn));
        if let Some(process) = downloading_in.and_then(|slot| self.slots[slot].process.as_ref()) {
            process.sender.send(&ToProcess::Download(work.assignment.clone()));
        }
        // Work that jumps the queue is urgent, and takes whichever slot is free first.
        let is_urgent = self.queue.last_key_value().is_some_and(|(last, _)| key < *last);
        let patience = if is_urgent || work.slots > 1 { 0 } else { self.slots.len() as u32 };
        self.queue.insert(key, Waiting { work, reply, downloading_in, patience });
    }

    /// Takes work out of the queue. Its download is stopped, unless it is about to run in the slot that downloads for
    /// it.
    fn dequeue(&mut self, key: &(u64, String), runs_in: Option<usize>) -> Option<Waiting> {
        let waiting = self.queue.remove(key)?;
        let elsewhere = waiting.downloading_in.filter(|&slot| Some(slot) != runs_in);
        if let Some(process) = elsewhere.and_then(|slot| self.slots[slot].process.as_ref()) {
            process.sender.send(&ToProcess::StopDownload(key.1.clone()));
        }
        Some(waiting)
    }

    /// The work that this free slot should do next, if it may begin any.
    fn take_work(&mut self, slot: usize) -> Option<Waiting> {
        let elsewhere = |waiting: &Waiting| waiting.downloading_in.filter(|&other| other != slot);
        let is_ours = |waiting: &&Waiting| elsewhere(waiting).is_none() || waiting.patience == 0;
        let has_no_free_slot = |waiting: &&Waiting| elsewhere(waiting).is_none_or(|it| self.slots[it].taken.is_some());
        let first = |test: &dyn Fn(&&Waiting) -> bool| self.queue.iter().find(|(_, waiting)| test(waiting));
        let (key, Waiting { work, .. }) = first(&is_ours).or_else(|| first(&has_no_free_slot))?;
        let taken: u32 = self.slots.iter().filter_map(|slot| Some(slot.taken?.0)).sum();
        if taken + work.slots > self.slots.len() as u32 {
            return None;
        }
        self.slots[slot].taken = Some((work.slots, Instant::now()));
        self.slots[slot].attempt = Some(work.attempt);
        self.slots[slot].clock.set_busy(true);
        let key = key.clone();
        self.queue.range_mut(..&key).for_each(|(_, passed)| passed.patience -= 1);
        self.dequeue(&key, Some(slot))
    }
}

impl Shared {
    /// Keeps a process in the slot, and gives it work, until the worker stops.
    async fn run_slot(self: Arc<Self>, slot: usize) {
        while !self.stopped.is_cancelled() {
            match Process::start(self.arguments, u64::MAX, Some(self.budget.input_chunk_bytes + CHUNK_BYTES)).await {
                Ok(process) => self.run_process(slot, process).await,
                Err(error) => {
                    let Some(waiting) = self.stopped.run_until_cancelled(self.next_work(slot)).await else { return };
                    let _ = waiting.reply.send(Err(Failure::Transient(format!("cannot start a process: {error}"))));
                    self.free(slot);
                }
            }
        }
    }

    /// Gives one process work after work, and returns once that process is gone.
    async fn run_process(&self, slot: usize, mut process: Process) {
        let Budget { ceiling_bytes: memory_limit, usual_task_bytes: usual_bytes, .. } = self.budget;
        let (storage, cache) = (self.storage.clone(), self.cache.clone());
        process.sender.send(&ToProcess::Setup { storage, cache, memory_limit, usual_bytes });
        let too_large = self.stopped.child_token();
        let running = Running { id: process.id, sender: process.sender.clone(), too_large: too_large.clone() };
        self.state.lock().slots[slot] = Slot { process: Some(running), ..Slot::default() };
        loop {
            let Waiting { work, mut reply, .. } = tokio::select! {
                biased;
                () = too_large.cancelled() => break,
                _ = self.receive(&mut process) => break tokio::time::sleep(RESTART_PAUSE).await,
                waiting = self.next_work(slot) => waiting,
            };
            let (Work { attempt, assignment, mut feeds, store_rows, on_start, paths: [output, _scratch], .. }, began) =
                (work, Instant::now());
            let (lengths, blocks) = feed::take_small(&mut feeds, self.budget.input_chunk_bytes);
            self.cpu.begin(attempt, process.id);
            process.sender.send_with(&ToProcess::Run(assignment, lengths), blocks);
            on_start();
            let mut disk_call = None;
            // Tokio panics if it cannot start a thread. That must cost the attempt, and not the slot.
            let served = AssertUnwindSafe(self.serve(slot, &mut process, &mut disk_call, feeds, store_rows));
            let ended = tokio::select! {
                ended = served.catch_unwind() => ended.unwrap_or(Err(Exit::Killed)),
                () = too_large.cancelled() => Err(Exit::OutOfMemory),
                () = reply.closed() => Err(Exit::Killed),
            };
            self.cpu.end(attempt, matches!(ended, Ok(Ok(_))));
            match ended {
                Ok(outcome) => {
                    let finished = |(computed, report)| Finished { computed, report, output, elapsed: began.elapsed() };
                    let _ = reply.send(outcome.map(finished));
                    self.free(slot);
                }
                Err(exit) => {
                    // Killing a task that hangs on the disk would end its stall, and the worker would seem well again.
                    if disk_call.is_some() {
                        let answer = async {
                            while !matches!(
                                self.receive(&mut process).await,
                                Ok((FromProcess::OnDisk(false), _)) | Err(_)
                            ) {}
                        };
                        too_large.run_until_cancelled(answer).await;
                    }
                    // A process that waits for a hung mount may not die. Its slot is then stalled, and must show so.
                    self.state.lock().slots[slot].clock.set_busy(true);
                    process.kill().await;
                    let _ = reply.send(Err(match exit {
                        _ if self.stopped.is_cancelled() => break,
                        // A task that asks too much ends by a signal or by a limit, and not with a status.
                        _ if exit == Exit::Killed || exit.has_status() => {
                            Failure::Transient(format!("its process {exit}"))
                        }
                        _ => Failure::Overrun(exit.to_string()),
                    }));
                    break;
                }
            }
        }
        process.kill().await;
        self.state.lock().slots[slot].process = None;
        self.free(slot);
    }

    /// The process's next message, other than a request for credentials. It is safe to cancel.
    async fn receive(&self, process: &mut Process) -> Result<(FromProcess, Bytes), Exit> {
        loop {
            let message = process.receive().await?;
            let (FromProcess::NeedsCredentials(cloud), _) = message else { return Ok(message) };
            let (lender, sender) = (self.lender.clone(), process.sender.clone());
            tokio::spawn(async move { sender.send(&ToProcess::Credentials(cloud, lender.lend(cloud).await)) });
        }
    }

    async fn next_work(&self, slot: usize) -> Waiting {
        let mut changed = self.changed.subscribe();
        loop {
            let taken = self.state.lock().take_work(slot);
            if let Some(waiting) = taken {
                self.changed.send_replace(());
                return waiting;
            }
            changed.changed().await.expect("the sender is here");
        }
    }

    fn free(&self, slot: usize) {
        let mut state = self.state.lock();
        state.slots[slot].taken = None;
        state.slots[slot].clock.set_busy(false);
        drop(state);
        self.changed.send_replace(());
    }

    /// Answers a task's requests until it has ended, or its process has.
    async fn serve(
        &self,
        slot: usize,
        process: &mut Process,
        disk_call: &mut Option<Call<()>>,
        feeds: Vec<Feed>,
        store_rows: impl Fn(String, Bytes) -> BoxFuture<'static, io::Result<()>>,
    ) -> Result<Result<(Computed, Bytes), Failure>, Exit> {
        let feeds: Vec<_> = feeds.into_iter().map(|feed| (feed.is_in_memory, Arc::new(Mutex::new(feed)))).collect();
        let mut answers = JoinSet::new();
        loop {
            let (message, payload) = self.receive(process).await?;
            while answers.try_join_next().is_some() {}
            let sender = process.sender.clone();
            let answer = move |number, outcome: io::Result<(Vec<Bytes>, bool)>| match outcome {
                Ok((payload, is_last)) => sender.send_with(&ToProcess::Answer(number, Ok(is_last)), payload),
                Err(error) => sender.send(&ToProcess::Answer(number, Err(error.to_string()))),
            };
            match message {
                FromProcess::Done(outcome) => return Ok(outcome.map(|computed| (computed, payload))),
                FromProcess::NeedsCredentials(_) => unreachable!("it has been answered"),
                FromProcess::Waiting(is_waiting) => self.state.lock().slots[slot].clock.set_busy(!is_waiting),
                FromProcess::OnDisk(is_calling) => *disk_call = is_calling.then(|| self.disk_calls[slot].begin(())),
                FromProcess::Request(number, Request::Blocks(read)) => {
                    let ((is_in_memory, feed), least_bytes) = (feeds[read].clone(), self.budget.input_chunk_bytes);
                    let answer = move || answer(number, feed.lock().next_chunk(least_bytes));
                    if is_in_memory {
                        answer();
                        continue;
                    }
                    let call = self.disk_calls[slot].begin(());
                    answers.spawn_blocking(move || {
                        answer();
                        drop(call);
                    });
                }
                FromProcess::Request(number, Request::StoreRows(name)) => {
                    let stored = store_rows(name, payload);
                    answers.spawn(async move { answer(number, stored.await.map(|()| (Vec::new(), true))) });
                }
            }
        }
    }

    /// Keeps the worker and its processes, all together, below the ceiling. An idle worker is not watched.
    async fn watch_memory(&self) {
        let is_busy = || self.state.lock().slots.iter().any(|slot| slot.taken.is_some());
        let sizes = || -> Vec<(bool, u64, CancellationToken)> {
            let size = |slot: &Slot| {
                let Running { id, too_large, sender } = slot.process.as_ref()?;
                Some((slot.taken.is_none(), private_bytes(*id) + sender.buffer_bytes(), too_large.clone()))
            };
            self.state.lock().slots.iter().filter_map(size).collect()
        };
        let total = || own_private_bytes() + sizes().iter().map(|(_, bytes, _)| bytes).sum::<u64>();
        let mut changed = self.changed.subscribe();
        loop {
            let _ = changed.wait_for(|()| is_busy()).await;
            tokio::select! {
                _ = async { drop(changed.wait_for(|()| !is_busy()).await) } => continue,
                () = exceeds(self.budget.ceiling_bytes, self.budget.slots.into(), total) => {}
            }
            // What an idle process has kept goes first. A task within its share is never killed for what others took.
            let allowed = |is_idle| if is_idle { LARGE_IDLE_BYTES } else { self.budget.slot_memory };
            let oversized = sizes().into_iter().filter(|&(is_idle, bytes, _)| bytes > allowed(is_idle));
            if let Some((.., too_large)) = oversized.max_by_key(|&(is_idle, bytes, _)| (is_idle, bytes)) {
                too_large.cancel();
            }
        }
    }
}
