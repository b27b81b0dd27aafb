//! Decides which task runs where, and what a loss must redo.
//!
//! The scheduler is a state machine: [`Event`]s go in and [`Command`]s come out. It reads no clock and opens no
//! socket, so the same code runs in the coordinator and in the simulator.
//!
//! This file only routes each event to the part that it concerns. Each part uses only those below it.
//!
//! | Part                   | What it decides                                              | Its own state        |
//! |------------------------|--------------------------------------------------------------|----------------------|
//! | `fleet`                | Nothing: it says what each worker's removal would cost       |                      |
//! | `dispatch`             | Which queued task goes to which worker                       | Room on each worker  |
//! | `preemption`           | Which attempts are stopped for a job that is kept waiting    | Who yields to whom   |
//! | `line`                 | Which of a user's large writes goes first, and which wait    |                      |
//! | `express`              | Which slots are reserved for small jobs                      | Those slots          |
//! | `shares`               | Which job goes next                                          | Each job's slot time |
//! | `results`              | Whether a result counts, and what a failure leads to         |                      |
//! | `backoff`              | How long a task or a worker waits after an error             | The waits            |
//! | `stagnation`           | Whether a standby's workers should have the jobs instead     | The time lost        |
//! | `stragglers`           | Which workers hold the others up, and what is done about it  | Each one's `account` |
//! | `waits`                | Which end of a slow or failing fetch is at fault             | Who waited for whom  |
//! | `limps`                | Whether a worker's pauses are really a bad link              | Each unbroken wait   |
//! | `zones`                | Whether it is the link between two zones instead             | The time lost to it  |
//! | `holdups`              | Which attempts are no longer counted on, whoever is at fault |                      |
//! | `lateness`             | Which workers are paused just now, and what a wait will cost | Since when           |
//! | `health`               | Which workers are suspected or lost                          | Mass silence         |
//! | `drains`               | What a worker that has had notice does, and saves first      | What is to be saved  |
//! | `forecasts`            | How much disk a job will take, and whether it can fit at all | The room it has seen |
//! | `crowding`             | Which job gives way when the disks cannot hold them all      | The time spent full  |
//! | `disks`                | Which outputs make room on a disk                            |                      |
//! | `copies`               | Which outputs are copied or deleted                          | Copies under way     |
//! | `checkpoints`          | Which stages are worth a second copy of every output         |                      |
//! | `doubts`               | Whether the store is at fault, or a worker that reads it     | The check under way  |
//! | `overflow`             | When the store is asked to hold an output, and counted on    | Saves under way      |
//! | `throttle`             | How many saves the whole cluster has under way               | What the store takes |
//! | `churn`                | How often workers are lost, and which tasks are hedged       | The latest losses    |
//! | `bundles`              | Which worker takes neighbouring tasks that have no home      |                      |
//! | `homes`                | Which worker prefetches which part of a shuffle              |                      |
//! | `waves`                | How much of that it fetches at a time                        |                      |
//! | `readings`             | Which tasks use the cache, and whose cache has their files   | The files read       |
//! | `need`                 | Which tasks must run, first or again. **Read this first**    |                      |
//! | `attempts`, `ledger`   | Nothing: they change the facts, and log each change          |                      |
//! | `retries`              | Where a retry may go, and when a task is itself at fault     |                      |
//! | `deaths`               | Whether a task kills its workers, or they die by chance      | The latest deaths    |
//! | `fallback`             | Which one worker takes the tasks that never end elsewhere    | Whose turn it is     |
//! | `state`                | Nothing: it holds the jobs (`graph`) and the `worker`s       | What all parts share |
//!
//! The tests are in `reweave-simulator`, whose `scenarios` show all of this at work.
//!
//! # What the coordinator around it must do
//!
//! - Append each [`Record`] to the job log. Many steps may share one batch. An order that [waits for the
//!   log](Order::waits_for_log) is held back until the records before it are durable, and the others go at once.
//! - Leave out of an inventory the stages that were never logged, and have the worker drop them.
//! - Give each (name, incarnation) a [`WorkerId`] that is never reused, and log it with the worker's address before
//!   any record uses it. A successor replays that map, so ids mean the same to every coordinator, and probes each
//!   worker that [`Scheduler::workers`] lists after [`Scheduler::restore`]. When a new incarnation takes a name or
//!   an address, send [`Probe::Gone`] for the old one. Tell every scheduler of each name that was reused, by
//!   [`Scheduler::note_restart`].
//! - Send an order only on the connection that was current when it was given. After a new connection the scheduler
//!   works from the inventory, and repeats what is still wanted.
//! - To finish a job, check [`Scheduler::is_finished`] for its last stage, take the latest accepted reports, and
//!   send [`Event::JobEnded`], with no other event in between.

mod account;
mod api;
mod attempts;
mod backoff;
mod bundles;
mod checkpoints;
mod churn;
mod config;
mod copies;
mod crowding;
mod deaths;
mod disks;
mod dispatch;
mod doubts;
mod drains;
mod estimates;
mod express;
mod fallback;
mod fleet;
mod forecasts;
mod graph;
mod health;
mod holdups;
mod home_map;
mod homes;
mod invariants;
mod lateness;
mod ledger;
mod limps;
mod line;
mod locations;
mod need;
mod occupancy;
mod offers;
mod overflow;
mod preemption;
mod prepared;
mod queue;
mod readings;
mod results;
mod retries;
mod round;
mod shares;
mod speed;
mod stagnation;
mod state;
mod stragglers;
mod sums;
mod throttle;
mod vitals;
mod vocabulary;
mod waits;
mod waves;
mod worker;
mod zones;

pub use api::*;
pub use config::*;
pub use forecasts::shortfall;
pub use occupancy::{Holding, Occupancy};
pub use prepared::PreparedShape;
pub use readings::{FileSpan, MOST_CACHED_PARTS};
pub use vocabulary::*;

/// The scheduler's own clock advances by no more than this from one tick to the next. A longer gap means that the
/// coordinator was paused or has fallen behind, and no worker should be blamed for that time.
const LONGEST_GAP_MS: Millis = 5 * TICK_MS;
/// To add a stage of this many tasks is work enough for one step. The next launches them.
const HUGE_STAGE_TASKS: usize = 50_000;

#[derive(Default)]
pub struct Scheduler {
    /// The caller's time at the last event.
    last_event: Millis,
    /// Its own time at the last tick.
    last_tick: Millis,
    state: state::State,
    health: health::Health,
    stragglers: stragglers::Stragglers,
    stagnation: stagnation::Stagnation,
    copier: copies::Copier,
    drains: drains::Drains,
    churn: churn::Churn,
    crowding: crowding::Crowding,
    forecasts: forecasts::Forecasts,
    doubts: doubts::Doubts,
    backoff: backoff::Backoff,
    readings: readings::Readings,
    dispatcher: dispatch::Dispatcher,
}

impl Scheduler {
    pub fn new(config: Config, now: Millis) -> Self {
        Scheduler { state: state::State::new(config), last_event: now, ..Scheduler::default() }
    }

    /// Carries on from a predecessor's records, in their order. An ended job's may be left out, if they all are,
    /// and so may everything else before the oldest live job. The workers that hold something are awaited as if they
    /// had just disconnected. `StageFinished` is not repeated: ask [`Scheduler::is_finished`].
    pub fn restore(config: Config, now: Millis, records: impl IntoIterator<Item = Record>) -> Self {
        let mut scheduler = Self::new(config, now);
        for record in records {
            ledger::apply(&mut scheduler.state, &record);
            // Homes are divided by speed, and the next ones may be due at once.
            if let Record::TaskFinished { attempt, worker, product, .. } = record {
                let usual_ms = estimates::usual_ms(&scheduler.state, attempt.task);
                scheduler.state.worker_mut(worker).speed.handle_task_finished(usual_ms, product.compute_ms);
            }
            // The log does not say why an output went, and to take a corrupt one for evicted costs little.
            if let Record::OutputDropped { task, .. } = record
                && !scheduler.state.task(task).is_saved
                && scheduler.state.task(task).holders.is_empty()
            {
                scheduler.state.stage_mut(task).is_evicted = true;
            }
        }
        scheduler.state.workers.retain(|_, worker| worker.has_work());
        need::review_stale_tasks(&mut scheduler.state);
        scheduler.state.jobs.keys().for_each(|&job| scheduler.dispatcher.handle_job_submitted(&scheduler.state, job));
        scheduler
    }

    /// Applies one event, which reached the coordinator at `now`. Events about unknown jobs, attempts and workers are ignored.
    pub fn step(&mut self, now: Millis, event: Event) -> Vec<Command> {
        let state = &mut self.state;
        state.now = (state.now + now.saturating_sub(self.last_event)).min(self.last_tick + LONGEST_GAP_MS);
        self.last_event = self.last_event.max(now);
        state.remains.clear();
        let is_long =
            matches!(&event, Event::StagePlanned { shape, .. } if shape.stage.tasks.len() >= HUGE_STAGE_TASKS);
        let moves_a_line = matches!(event, Event::StagePlanned { .. } | Event::JobEnded(_));
        match event {
            Event::JobSubmitted { job, user, priority }
                if state.jobs.get(&job).is_none_or(|it| it.priority != priority) =>
            {
                ledger::record(state, Record::JobSubmitted { job, user, priority });
                self.dispatcher.handle_job_submitted(state, job);
            }
            Event::StagePlanned { job, stage, shape } => self.handle_stage(job, stage, shape),
            Event::PlanVoided(job) => {
                let stages = state.jobs.get(&job).map_or(0, |job| job.stages.len() as StageId);
                (0..stages).for_each(|stage| need::set_void(state, job, stage, true));
            }
            Event::JobEnded(job) => self.end_job(job),
            Event::Connected { worker, slots, memory, zone, inventory } => {
                self.handle_connection(worker, slots, memory, zone, inventory)
            }
            Event::Disconnected(worker) if state.is_connected(worker) => self.handle_disconnection(worker),
            Event::News(worker, news) if state.is_connected(worker) => self.handle_news(worker, news),
            Event::Probe(worker, probe) if state.workers.contains_key(&worker) => self.handle_probe(worker, probe),
            Event::Tick => self.handle_tick(),
            Event::JobSubmitted { .. } | Event::Disconnected(_) | Event::News(..) | Event::Probe(..) => {}
        }
        while let Some((job, error)) = self.state.failed_jobs.pop_first() {
            self.end_job(job);
            self.state.commands.push(Command::JobFailed { job, error });
        }
        while let Some((job, urgent)) = self.state.displaced_jobs.pop_first() {
            crowding::set_aside(&mut self.state, job, urgent);
        }
        if moves_a_line {
            self.dispatcher.review_lines(&mut self.state);
        }
        // Recovery needs no path of its own: a lost output is a missing output.
        match is_long {
            true => self.dispatcher.put_off(&mut self.state),
            false => self.dispatcher.dispatch(&mut self.state),
        }
        std::mem::take(&mut self.state.commands)
    }

    fn handle_news(&mut self, worker: WorkerId, news: News) {
        let Scheduler { state, health, stragglers, copier, drains, .. } = self;
        health.handle_sign_of_life(state, worker);
        match news {
            News::Heartbeat(heartbeat) => {
                overflow::handle_heartbeat(state, worker, &heartbeat);
                disks::handle_heartbeat(state, copier, worker, &heartbeat);
                stragglers.handle_heartbeat(state, health, worker, heartbeat);
            }
            News::Ready(attempt) => attempts::handle_ready(state, worker, attempt),
            News::Computing(attempt) => {
                attempts::handle_start(state, worker, attempt);
                disks::handle_start(state, copier, worker);
            }
            News::Finished(attempt, product) => self.handle_result(worker, attempt, product),
            News::Failed(attempt, failure) => {
                results::handle_failure(state, copier, &mut self.backoff, worker, attempt, failure)
            }
            News::SourceUnreachable { source, retries } => stragglers.waits.handle_cut(state, worker, source, retries),
            News::SourceReachable { source } => stragglers.handle_healed_cut(state, health, worker, source),
            News::OutputBad { task, holder: STORE } => self.doubts.handle_report(state, worker, task),
            News::SaveChecked { task, is_sound } => {
                self.doubts.handle_answer(state, &mut self.backoff, worker, task, is_sound)
            }
            News::OutputBad { task, holder } => {
                results::handle_bad_copy(state, &mut self.backoff, worker, task, holder)
            }
            News::Copied { task, digest } => {
                if let Some(emptied) = copier.handle_copy_ended(state, worker, task, Some(digest)) {
                    disks::make_room(state, copier, emptied);
                }
                drains.handle_copy_ended(state, copier, task);
            }
            News::CopyFailed { task } => _ = copier.handle_copy_ended(state, worker, task, None),
            News::SaveEnded { task, digest } => {
                overflow::handle_save_ended(state, worker, task, digest);
                disks::make_room(state, copier, worker);
                drains.handle_copy_ended(state, copier, task);
            }
            News::Draining { left_ms } => drains.handle_notice(state, copier, worker, left_ms),
        }
    }

    fn handle_result(&mut self, worker: WorkerId, attempt: AttemptId, product: Product) {
        let (Scheduler { state, health, stragglers, stagnation, copier, drains, backoff, dispatcher, .. }, task) =
            (self, attempt.task);
        let was_finished = state.is_finished(task.job, task.stage);
        let is_first = state.find_task(task).is_some_and(|task| task.product.is_none());
        if results::handle_result(state, copier, backoff, worker, attempt, product) {
            overflow::handle_task_finished(state, worker, task);
            if is_first {
                stagnation.ms = 0;
            }
            if !was_finished && state.is_finished(task.job, task.stage) {
                state.commands.push(Command::StageFinished { job: task.job, stage: task.stage });
                homes::handle_stage_finished(state, task.job, task.stage);
            }
            stragglers.handle_task_finished(state, health, worker, task, product.compute_ms);
            holdups::handle_task_finished(state, backoff, task, product.compute_ms);
            dispatcher.shares.handle_attempt_finished(state, worker, attempt, product.compute_ms);
            homes::handle_task_finished(state, worker, task);
            disks::make_room(state, copier, worker);
            copier.handle_task_finished(state, worker, task, product);
        }
        drains.handle_result(state, copier, worker);
    }

    fn handle_tick(&mut self) {
        self.last_tick = self.state.now;
        for (worker, evidence) in self.health.handle_tick(&mut self.state) {
            self.lose(worker, evidence);
        }
        let Scheduler { state, health, stragglers, copier, dispatcher, .. } = self;
        stragglers.handle_tick(state, health);
        self.stagnation.handle_tick(state);
        state.workers.values_mut().filter(|it| it.is_schedulable()).for_each(|it| it.last_schedulable = state.now);
        self.backoff.handle_tick(state);
        self.forecasts.handle_tick(state);
        self.crowding.handle_tick(state);
        state.outlook = disks::Outlook::of(state);
        self.churn.handle_tick(state);
        health.call_the_roll(state, self.churn.interval_ms(state));
        copier.handle_tick(state);
        self.drains.handle_tick(state, copier);
        overflow::handle_tick(state);
        self.doubts.advance(state);
        copier.copy_checkpoints(state, self.churn.interval_ms(state));
        dispatcher.handle_tick(state);
        state.publish_due_locations();
    }

    fn handle_stage(&mut self, job: JobId, stage: StageId, shape: PreparedShape) {
        let (state, PreparedShape { stage: mut new, reads, order, spans }) = (&mut self.state, shape);
        let Some(known) = state.jobs.get(&job) else { return };
        if known.stages.len() > stage as usize {
            return need::set_void(state, job, stage, false);
        }
        if known.stages.len() < stage as usize || !known.has_inputs_of(&reads) {
            let error = format!("stage {stage} is out of order, or reads outputs that were never planned");
            return state.fail_job(job, error);
        }
        disks::queue_behind_other_branches(state, known, &mut new);
        ledger::record_stage(state, job, stage, *new, &reads);
        homes::handle_stage_planned(state, job, stage);
        self.readings.handle_stage_planned(state, job, stage, &spans);
        need::review_new_stage(state, job, stage, &reads.producers, &order);
        state.displaced_jobs.extend(state.jobs[&job].makes_room_for.map(|urgent| (job, urgent)));
        if state.is_finished(job, stage) {
            state.commands.push(Command::StageFinished { job, stage });
        }
    }

    fn end_job(&mut self, job: JobId) {
        let Some(workers) = self.state.jobs.get(&job).map(|job| job.workers.clone()) else { return };
        crowding::handle_job_ending(&mut self.state, job);
        ledger::record(&mut self.state, Record::JobEnded { job });
        self.copier.handle_job_ended(job);
        self.dispatcher.shares.handle_job_ended(job);
        workers.into_iter().for_each(|worker| self.state.order(worker, Order::ForgetJob(job)));
    }

    fn handle_connection(&mut self, worker: WorkerId, slots: u32, memory: u64, zone: String, inventory: Inventory) {
        self.forget_connection(worker);
        let Scheduler { state, health, copier, .. } = self;
        if state.workers.get(&worker).is_some_and(|inherited| inherited.slots.count == 0) {
            homes::expect_inventories(state);
        }
        let peer = state.workers.values().find(|it| it.liveness.is_connected);
        state.has_had_several_zones |= peer.is_some_and(|it| it.zone != zone);
        health.handle_connection(state, worker, slots, memory);
        state.worker_mut(worker).zone = zone;
        attempts::handle_inventory(state, worker, &inventory.running);
        copier.handle_inventory(state, worker, &inventory.outputs);
        homes::handle_inventory(state, worker, &inventory.prefetched);
        if let Some(left_ms) = inventory.draining {
            self.drains.handle_notice(state, copier, worker, left_ms);
        }
    }

    fn handle_disconnection(&mut self, worker: WorkerId) {
        if self.state.workers[&worker].drain == Some(worker::Drain::ToldToLeave) {
            return self.lose(worker, Evidence::Drained);
        }
        self.health.handle_disconnection(&mut self.state, worker);
        self.forget_connection(worker);
    }

    fn handle_probe(&mut self, worker: WorkerId, probe: Probe) {
        match probe {
            Probe::Gone if self.state.workers[&worker].drain.is_some() => self.lose(worker, Evidence::Drained),
            Probe::Gone => self.lose(worker, Evidence::Gone),
            _ => self.health.handle_probe(&mut self.state, worker, probe == Probe::HostAnswers),
        }
    }

    /// Forgets what was said on the worker's last connection. Whatever still holds will be said again on the next.
    fn forget_connection(&mut self, worker: WorkerId) {
        self.state.unsubscribe(worker);
        self.stragglers.waits.forget_connection(worker);
        self.state.workers.entry(worker).and_modify(|it| it.vitals.forget_connection());
        self.state.workers.entry(worker).and_modify(|it| it.saves.under_way.clear());
        self.copier.cancel_copies_to(worker);
    }

    fn lose(&mut self, worker: WorkerId, evidence: Evidence) {
        self.stragglers.handle_loss(&self.state, worker);
        self.backoff.forget_failures(worker);
        self.churn.handle_loss(&self.state, worker);
        self.drains.handle_loss(worker);
        // One that goes before it has handed over is lost like any other, though no task is blamed for that.
        let has_run_out_of_time = self.state.workers[&worker].drain != Some(worker::Drain::ToldToLeave);
        let told = if evidence == Evidence::Drained && has_run_out_of_time { Evidence::Gone } else { evidence };
        attempts::handle_loss(&mut self.state, worker, evidence);
        self.forget_connection(worker);
        homes::forget_worker(&mut self.state, worker);
        ledger::record(&mut self.state, Record::WorkerLost { worker, evidence: told });
    }

    /// What is left of a job that the last step has ended, and how many tasks it had. A large one takes long to free, so
    /// the caller may do that elsewhere. Otherwise the next step does.
    pub fn take_remains(&mut self) -> Option<(impl Send + use<>, usize)> {
        let job = self.state.remains.pop()?;
        let tasks = job.stages.iter().map(|stage| stage.tasks.len()).sum();
        Some((job, tasks))
    }

    /// Says that a worker has the name which `first` had before it, so that their failures count as one worker's.
    pub fn note_restart(&mut self, worker: WorkerId, first: WorkerId) {
        self.state.first_ids.insert(worker, first);
    }

    /// Says that a worker has come over from a predecessor. The others are then given the grace to do so too, before a
    /// task counts as having failed on all.
    pub fn note_inherited_worker(&mut self) {
        self.state.last_loss.get_or_insert(0);
    }

    /// Says how much of the store's disk is free for saved outputs, if they must leave room for others there.
    pub fn note_store_space(&mut self, free_bytes: Option<u64>) {
        overflow::set_free_bytes(&mut self.state, free_bytes);
    }

    /// Says that a live job commits to a table, so that it takes its place in its user's line. Tell a successor too.
    pub fn note_write(&mut self, job: JobId) {
        self.state.jobs.entry(job).and_modify(|job| job.writes = true);
    }

    /// Says that the stage has the rows of a part that its query repeats, so that it is kept for the next use. Tell a successor too.
    pub fn note_repeated_part(&mut self, job: JobId, stage: StageId, part: usize) {
        for (id, it) in (0..).zip(self.state.jobs.get_mut(&job).into_iter().flat_map(|job| &mut job.stages)) {
            it.repeated_part = if id == stage { Some(part) } else { it.repeated_part.filter(|&own| own != part) };
        }
    }

    /// The first job of the line in which this one waits, and whether it waits for room on the disks.
    pub fn waits_behind(&self, job: JobId) -> Option<(JobId, bool)> {
        let job = self.state.jobs.get(&job).filter(|job| job.active_attempts == 0)?;
        job.behind.filter(|it| it.is_waiting).map(|it| (it.first, it.lacks_room))
    }

    /// Whether the worker's process is known to be there, even if it is paused. A host that answers after a silence may be another.
    pub fn is_present(&self, worker: WorkerId) -> bool {
        self.state.is_connected(worker) && !self.state.workers[&worker].liveness.fell_silent
    }

    /// Whether every task of the stage has a result that stems from the current version of its inputs.
    pub fn is_finished(&self, job: JobId, stage: StageId) -> bool {
        self.state.is_finished(job, stage)
    }

    /// The inputs of a task that its worker should fetch once for all its attempts that read them.
    pub fn broadcasts(&self, task: TaskId) -> Vec<Dependency> {
        self.state.broadcasts(task)
    }

    /// Whether the task should read its files through its worker's cache.
    pub fn uses_cache(&self, task: TaskId) -> bool {
        self.state.find_task(task).is_some() && self.state.seat(task).keeper.is_some()
    }

    /// Every worker that is not lost, by id.
    pub fn workers(&self) -> Vec<WorkerStatus> {
        self.state.workers.iter().map(|(&id, worker)| worker.status(id)).collect()
    }

    /// How often it has looked at a task. That is most of its work, and tests hold it in proportion to the tasks.
    pub fn reviews(&self) -> u64 {
        self.state.reviews
    }

    /// How often it has looked up a task or an offer. This stands for its time, in tests that must not read a clock.
    pub fn looks(&self) -> u64 {
        self.state.looks.get()
    }

    /// Whether no worker can take work. Full disks are another matter: a job fails if they stay full.
    pub fn is_waiting_for_workers(&self) -> bool {
        !self.state.workers.values().any(|worker| worker.is_schedulable() || worker.disk_full_since.is_some())
    }

    /// Whether jobs have had work for this long that no worker has got on with. Any time beyond that is forgotten, so that
    /// a long wait is not held against the workers that have ended it.
    pub fn has_stagnated_for(&mut self, patience_ms: Millis) -> bool {
        self.stagnation.ms = self.stagnation.ms.min(patience_ms);
        self.stagnation.ms == patience_ms
    }

    /// Panics if its tables disagree with each other. This looks at every task, so only tests call it.
    pub fn check_invariants(&self) {
        invariants::check_state(&self.state);
    }
}
