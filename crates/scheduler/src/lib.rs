//! Decides which task runs where, and what a loss must redo.
//!
//! The scheduler is a state machine: [`Event`]s go in and [`Command`]s come out. It reads no clock and opens no
//! socket, so the same code runs in the coordinator and in the simulator.
//!
//! Read `need` first: it holds the one rule of recovery. `graph` and `ledger` keep the facts that the rule works on,
//! `health` and `stragglers` say which workers count, and `dispatch` hands out what the rule queued: by the jobs'
//! `shares`, but for an `express` lane, and to the `homes` that have prefetched the input. `attempts`, `outputs` and
//! `locations` deal with what comes of it. The tests are in `reweave-simulator`, whose `scenarios` show all of this at
//! work.
//!
//! # What the coordinator around it must do
//!
//! - Append each [`Record`] to the job log, and hold back all other commands until the records before and beside
//!   them are durable. Many steps may share one batch.
//! - Give each (name, incarnation) a [`WorkerId`] that is never reused, and log it with the worker's address before
//!   any record uses it. A successor replays that map, so ids mean the same to every coordinator, and probes each
//!   worker that [`Scheduler::workers`] lists after [`Scheduler::restore`]. When a new incarnation takes a name or
//!   an address, send [`Probe::Gone`] for the old one.
//! - Send an order only on the connection that was current when it was given. After a new connection the scheduler
//!   works from the inventory, and repeats what is still wanted.
//! - To finish a job, check [`Scheduler::is_finished`] for its last stage, take the latest accepted reports, and
//!   send [`Event::JobEnded`], with no other event in between.

mod api;
mod attempts;
mod config;
mod dispatch;
mod express;
mod graph;
mod health;
mod homes;
mod ledger;
mod locations;
mod need;
mod outputs;
mod shares;
mod stragglers;
mod sums;
mod vocabulary;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub use api::*;
pub use config::*;
pub use vocabulary::*;

/// The most that passes between two events on the scheduler's own clock.
const LONGEST_GAP_MS: Millis = 5 * TICK_MS;

#[derive(Default)]
pub struct Scheduler {
    config: Config,
    /// The scheduler's own clock. It stops while the coordinator is paused, so nobody is blamed for that time.
    now: Millis,
    last_event: Millis,

    jobs: BTreeMap<JobId, graph::Job>,
    workers: BTreeMap<WorkerId, health::Worker>,
    market: dispatch::Market,
    lane: express::Lane,
    launches: u64,
    /// The tasks that failed lately, and when each may run again.
    retries: BTreeMap<TaskId, Millis>,
    copies: BTreeMap<TaskId, outputs::Transfer>,
    last_receiver: WorkerId,
    stragglers: stragglers::Stragglers,
    self_doubt: health::SelfDoubt,

    // What the current step has still to do, and has done.
    stale_tasks: BTreeSet<TaskId>,
    stale_workers: BTreeSet<WorkerId>,
    output_went_missing: bool,
    last_pass: Option<Millis>,
    reviews: u64,
    doomed: BTreeMap<JobId, String>,
    commands: Vec<Command>,
}

impl Scheduler {
    pub fn new(config: Config, now: Millis) -> Self {
        Scheduler { config, last_event: now, ..Scheduler::default() }
    }

    /// Carries on from a predecessor's records, in their order. An ended job's may be left out, if they all are,
    /// and so may everything else before the oldest live job. The workers that hold something are awaited as if they
    /// had just disconnected. `StageFinished` is not repeated: ask [`Scheduler::is_finished`].
    pub fn restore(config: Config, now: Millis, records: impl IntoIterator<Item = Record>) -> Self {
        let mut scheduler = Self::new(config, now);
        records.into_iter().for_each(|record| scheduler.apply(&record));
        scheduler.workers.retain(|_, worker| !(worker.attempts.is_empty() && worker.outputs.is_empty()));
        scheduler.settle();
        scheduler
    }

    /// Applies one event. Events about unknown jobs, attempts and workers are ignored.
    pub fn step(&mut self, now: Millis, event: Event) -> Vec<Command> {
        self.now += now.saturating_sub(self.last_event).min(LONGEST_GAP_MS);
        self.last_event = self.last_event.max(now);
        match event {
            Event::JobSubmitted { job, user, priority }
                if self.jobs.get(&job).is_none_or(|it| it.priority != priority) =>
            {
                self.record(Record::JobSubmitted { job, user, priority });
                self.survey();
            }
            Event::StagePlanned { job, stage, shape } => self.plan(job, stage, shape),
            Event::JobEnded(job) => self.end_job(job),
            Event::Connected { worker, slots, memory, inventory } => {
                self.handle_connection(worker, slots, memory, inventory)
            }
            Event::Disconnected(worker) if self.is_connected(worker) => self.handle_disconnection(worker),
            Event::News(worker, news) if self.is_connected(worker) => self.handle_news(worker, news),
            Event::Probe(worker, probe) if self.workers.contains_key(&worker) => self.handle_probe(worker, probe),
            Event::Tick => self.tick(),
            Event::JobSubmitted { .. } | Event::Disconnected(_) | Event::News(..) | Event::Probe(..) => {}
        }
        while let Some((job, error)) = self.doomed.pop_first() {
            self.end_job(job);
            self.commands.push(Command::JobFailed { job, error });
        }
        // Recovery needs no path of its own: a lost output is a missing output.
        self.dispatch();
        std::mem::take(&mut self.commands)
    }

    fn handle_news(&mut self, worker: WorkerId, news: News) {
        self.handle_sign_of_life(worker);
        match news {
            News::Heartbeat(heartbeat) => self.handle_heartbeat(worker, heartbeat),
            News::Ready(attempt) => self.handle_ready(worker, attempt),
            News::Computing(attempt) => _ = self.start(worker, attempt),
            News::Finished(attempt, product) => {
                self.finish(worker, attempt, product);
                self.drain(worker);
            }
            News::Failed(attempt, failure) => self.fail(worker, attempt, failure),
            News::SourceUnreachable { source, retries } => self.handle_cut(worker, source, retries),
            News::SourceReachable { source } => self.handle_healed_cut(worker, source),
            News::OutputBad { task, holder } => self.drop_copy(task, holder),
            News::Copied { task, digest } => self.copy_ended(worker, task, Some(digest)),
            News::CopyFailed { task } => self.copy_ended(worker, task, None),
            News::Draining => self.begin_drain(worker),
        }
    }

    fn tick(&mut self) {
        self.check_health();
        self.check_progress();
        self.check_disks();
        self.stale_tasks.extend(self.retries.extract_if(.., |_, due| *due <= self.now).map(|(task, _)| task));
        for worker in self.workers_that(|worker| worker.draining) {
            self.drain(worker);
        }
        self.settle();
        self.survey();
        self.update_leads();
        self.publish_all();
    }

    fn plan(&mut self, job: JobId, stage: StageId, shape: Arc<StageShape>) {
        let Some(known) = self.jobs.get(&job).filter(|known| known.stages.len() <= stage as usize) else { return };
        if known.stages.len() < stage as usize || !known.admits(&shape) {
            return self.doom(job, format!("stage {stage} is out of order, or reads outputs that were never planned"));
        }
        let is_empty = shape.tasks.is_empty();
        self.record(Record::StagePlanned { job, stage, shape });
        self.send_tasks_home(job, stage);
        if is_empty {
            self.commands.push(Command::StageFinished { job, stage });
        }
    }

    /// Fails the job at the end of this step, so that it does not vanish under the code that is working on it.
    fn doom(&mut self, job: JobId, error: String) {
        self.doomed.entry(job).or_insert(error);
    }

    fn end_job(&mut self, job: JobId) {
        let Some(workers) = self.jobs.get(&job).map(|job| job.workers.clone()) else { return };
        self.record(Record::JobEnded { job });
        for worker in workers {
            self.order(worker, Order::ForgetJob(job));
        }
    }

    fn is_connected(&self, worker: WorkerId) -> bool {
        self.workers.get(&worker).is_some_and(|worker| worker.liveness.connected)
    }

    /// A worker that is not connected misses the order, and is set right from its next inventory.
    fn order(&mut self, worker: WorkerId, order: Order) {
        if self.is_connected(worker) {
            self.commands.push(Command::Order(worker, order));
        }
    }

    /// Whether every task of the stage has a result that stems from the current version of its inputs.
    pub fn is_finished(&self, job: JobId, stage: StageId) -> bool {
        self.jobs.get(&job).and_then(|job| job.stages.get(stage as usize)).is_some_and(graph::Stage::is_finished)
    }

    /// Every worker that is not lost, by id.
    pub fn workers(&self) -> Vec<WorkerStatus> {
        let status = |(&id, worker): (&WorkerId, &health::Worker)| WorkerStatus {
            id,
            hindrance: worker.hindrance(),
            detail: worker.exclusion.as_ref().map(|exclusion| exclusion.detail.clone()),
            slots: worker.slots,
            attempts: worker.attempts.len() as u32,
            outputs: worker.outputs.len() as u32,
        };
        self.workers.iter().map(status).collect()
    }

    /// How often it has looked at a task. That is most of its work, and tests hold it in proportion to the tasks.
    pub fn reviews(&self) -> u64 {
        self.reviews
    }

    /// Whether no worker can take work.
    pub fn is_waiting_for_workers(&self) -> bool {
        self.rotation().next().is_none()
    }
}
