//! What all parts of the scheduler share: the jobs, the workers, the clock, and the commands of the current step.
//!
//! Nothing here decides anything. The methods are look-ups, and setters that keep two tables in agreement.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::api::Command;
use crate::config::Config;
use crate::deaths::Deaths;
use crate::disks::Outlook;
use crate::fallback::Fallback;
use crate::graph::{Job, Seat, Stage, Task};
use crate::overflow::Store;
use crate::preemption::Curb;
use crate::queue::{Group, QueuedTask, Urgency};
use crate::vocabulary::*;
use crate::worker::{Attempt, Reachability, Worker};

/// Ending a job that holds less than one byte for this many of another's would make no room to speak of.
pub(crate) const NEGLIGIBLE_ONE_IN: u64 = 100;
/// For how long a worker's hang is remembered. This outlasts the longest exclusion.
const HANG_MEMORY_MS: Millis = 600_000;

#[derive(Default)]
pub(crate) struct State {
    pub config: Config,
    /// The scheduler's own clock, which stands still while the coordinator is paused.
    pub now: Millis,
    pub jobs: BTreeMap<JobId, Job>,
    pub workers: BTreeMap<WorkerId, Worker>,
    /// For each worker that is a restart of another, lost or not, the id of the first.
    pub first_ids: BTreeMap<WorkerId, WorkerId>,
    pub has_had_several_zones: bool,
    pub last_loss: Option<Millis>,
    /// The workers that `lateness` finds late.
    pub late_since: BTreeMap<WorkerId, Millis>,
    /// Until when more are expected, since one has lately paused.
    pub expects_lateness_until: Millis,
    /// Until when saves are counted on, since one has lately ended in time.
    pub store_trusted_until: Millis,
    pub store: Store,
    /// The outputs that readers get only once they are saved.
    pub withheld: BTreeSet<TaskId>,
    pub outlook: Outlook,
    pub deaths: Deaths,
    pub fallback: Fallback,
    pub curb: Curb,
    /// Until when a successor expects more workers to come back and say what they have prefetched.
    pub homes_unknown_until: Millis,
    /// How many attempts this scheduler has launched, and how often it has reviewed a task.
    pub launches: u64,
    pub reviews: u64,
    /// See [`Scheduler::looks`](crate::Scheduler::looks).
    pub looks: Cell<u64>,

    /// The tasks whose facts have changed since `need` last reviewed them.
    pub stale_tasks: BTreeSet<TaskId>,
    /// The readers whose awaited input is back. They become stale when no other task is.
    pub woken_readers: BTreeSet<TaskId>,
    /// Whether an output that has readers has gone missing since all attempts were last reviewed, and when they next may be.
    pub has_stale_attempts: bool,
    pub next_attempt_review: Millis,
    /// The workers that have changed since `offers` last looked at them.
    pub stale_workers: BTreeSet<WorkerId>,
    /// Whether a queue or an offer has changed since `dispatch` last found nothing more to launch.
    pub is_dispatch_due: bool,

    /// The jobs that will fail at the end of this step, with their errors.
    pub failed_jobs: BTreeMap<JobId, String>,
    /// The jobs that `crowding` will set aside then, and for which. Sooner, attempts would vanish under the code that is ending them.
    pub displaced_jobs: BTreeMap<JobId, JobId>,
    pub commands: Vec<Command>,
    /// See [`Scheduler::take_remains`](crate::Scheduler::take_remains).
    pub remains: Vec<Job>,
}

/// Look-ups. All but `find_task` and `find_attempt` panic unless the id is live, so ids from outside go through those.
impl State {
    pub fn new(config: Config) -> Self {
        State { config, ..State::default() }
    }

    pub fn find_task(&self, id: TaskId) -> Option<&Task> {
        self.jobs.get(&id.job)?.stages.get(id.stage as usize)?.tasks.get(id.index as usize)
    }

    pub fn find_attempt(&self, worker: WorkerId, id: AttemptId) -> Option<Attempt> {
        self.workers[&worker].attempts.get(&id.task).copied().filter(|attempt| attempt.id == id)
    }

    pub fn is_finished(&self, job: JobId, stage: StageId) -> bool {
        self.jobs.get(&job).and_then(|job| job.stages.get(stage as usize)).is_some_and(Stage::is_finished)
    }

    pub fn job_mut(&mut self, id: JobId) -> &mut Job {
        self.jobs.get_mut(&id).expect("the job is live")
    }

    pub fn count_look(&self) {
        self.looks.update(|looks| looks + 1);
    }

    pub fn stage(&self, id: TaskId) -> &Stage {
        self.count_look();
        &self.jobs[&id.job].stages[id.stage as usize]
    }

    pub fn broadcasts(&self, id: TaskId) -> Vec<Dependency> {
        let Some(job) = self.jobs.get(&id.job) else { return Vec::new() };
        job.stages[id.stage as usize].broadcasts(id.index, &job.stages).cloned().collect()
    }

    pub fn stage_mut(&mut self, id: TaskId) -> &mut Stage {
        &mut self.job_mut(id.job).stages[id.stage as usize]
    }

    pub fn shape(&self, id: TaskId) -> &TaskShape {
        &self.stage(id).shape.tasks[id.index as usize]
    }

    pub fn task(&self, id: TaskId) -> &Task {
        &self.stage(id).tasks[id.index as usize]
    }

    pub fn task_mut(&mut self, id: TaskId) -> &mut Task {
        &mut self.stage_mut(id).tasks[id.index as usize]
    }

    pub fn seat(&self, id: TaskId) -> Seat {
        self.stage(id).seats[id.index as usize]
    }

    pub fn seat_mut(&mut self, id: TaskId) -> &mut Seat {
        &mut self.stage_mut(id).seats[id.index as usize]
    }

    /// Marks the worker as stale, since any change may alter what it can take.
    pub fn worker_mut(&mut self, id: WorkerId) -> &mut Worker {
        self.stale_workers.insert(id);
        self.workers.get_mut(&id).expect("the worker is known")
    }

    pub fn attempt_mut(&mut self, worker: WorkerId, task: TaskId) -> &mut Attempt {
        self.worker_mut(worker).attempts.get_mut(&task).expect("the attempt is live")
    }

    pub fn attempts_of(&self, task: TaskId) -> Vec<Attempt> {
        self.task(task).attempt_workers.iter().map(|worker| self.workers[worker].attempts[&task]).collect()
    }

    pub fn attempts_on(&self, worker: WorkerId) -> Vec<Attempt> {
        self.workers[&worker].attempts.values().copied().collect()
    }

    pub fn is_connected(&self, worker: WorkerId) -> bool {
        self.workers.get(&worker).is_some_and(|worker| worker.liveness.is_connected)
    }

    pub fn reachability(&self, worker: WorkerId) -> Reachability {
        self.workers[&worker].liveness.reachability
    }

    /// For how long the worker has said nothing.
    pub fn quiet_ms(&self, worker: WorkerId) -> Millis {
        self.now - self.workers[&worker].liveness.last_heard
    }

    /// Whether the attempt has computed lately, however long it was held up before.
    pub fn gets_on(&self, attempt: &Attempt) -> bool {
        attempt.has_started()
            && self.now < attempt.last_progress + self.config.holdup_ms()
            && self.reachability(attempt.worker) != Reachability::Unreachable
    }

    /// Whether one of the worker's attempts was held up, and has not gone on.
    pub fn has_hung_attempt(&self, worker: &Worker) -> bool {
        worker.attempts.values().any(|attempt| attempt.is_held_up && !self.gets_on(attempt))
    }

    /// Whether the attempt has for some seconds done nothing but wait for a store.
    pub fn waits_for_store(&self, attempt: &Attempt) -> bool {
        attempt.store_wait_ms >= self.config.speculation_floor_ms
    }

    pub fn has_waiting_attempt(&self, task: TaskId) -> bool {
        self.task(task).attempt_workers.iter().any(|id| self.waits_for_store(&self.workers[id].attempts[&task]))
    }

    pub fn has_hung_lately(&self, worker: &Worker) -> bool {
        worker.last_hang.is_some_and(|time| self.now < time + HANG_MEMORY_MS)
    }

    pub fn workers_where(&self, holds: impl Fn(&Worker) -> bool) -> Vec<WorkerId> {
        self.workers.iter().filter(|(_, worker)| holds(worker)).map(|(&id, _)| id).collect()
    }

    /// The workers that may be given new work.
    pub fn schedulable_workers(&self) -> impl Iterator<Item = (WorkerId, &Worker)> {
        self.workers.iter().filter(|(_, worker)| worker.is_schedulable()).map(|(&id, worker)| (id, worker))
    }

    pub fn schedulable_slots(&self) -> u64 {
        self.schedulable_workers().map(|(_, worker)| u64::from(worker.slots.count)).sum()
    }

    /// An output that the task reads and that cannot be read now. It takes the last of them, because reruns tend to
    /// finish in order, so the task need not be looked at again for each.
    pub fn missing_input(&self, id: TaskId) -> Option<TaskId> {
        self.shape(id).dependencies.iter().find_map(|&Dependency { stage, ref producers, .. }| {
            let missing = &self.stage(TaskId { stage, ..id }).missing;
            missing.range(producers.clone()).next_back().map(|&index| TaskId { stage, index, ..id })
        })
    }

    /// Whether the task lacks one of its wide inputs, as the rest of a homeless group then does too.
    pub fn lacks_wide_input(&self, id: TaskId) -> bool {
        let wide = &self.stage(id).wide_inputs;
        wide.select(self.seat(id).wide_inputs).any(|&(stage, ref producers)| {
            self.stage(TaskId { stage, ..id }).missing.range(producers.clone()).next().is_some()
        })
    }

    pub fn queue_entry(&self, task: TaskId, urgency: Urgency) -> QueuedTask {
        QueuedTask { urgency, smallness: self.seat(task).smallness, task }
    }

    pub fn rerun_urgency(&self, id: TaskId) -> Urgency {
        self.seat(id).home.map_or(Urgency::Blocking, |_| Urgency::BlockingAtHome(id.stage))
    }

    /// The group that the task is in while it is queued.
    pub fn group(&self, id: TaskId) -> Group {
        self.seat(id).group(id.stage)
    }

    /// The job to end or set aside when the disks are full: of those that hold enough to matter, the one of lowest priority,
    /// and then the one that holds the most.
    pub fn job_that_makes_room(&self) -> Option<JobId> {
        let bytes = |task: &Task| task.output_bytes() * task.holders.len() as u64;
        let held = |(&id, job): (&JobId, &Job)| (job.tasks(id).map(|(_, task)| bytes(task)).sum::<u64>(), id);
        let held: Vec<(u64, JobId)> =
            self.jobs.iter().filter(|(_, job)| job.makes_room_for.is_none()).map(held).collect();
        let most = held.iter().max()?.0;
        let large = held.into_iter().filter(|&(bytes, _)| bytes >= most / NEGLIGIBLE_ONE_IN);
        large.max_by_key(|&(bytes, id)| (Reverse(self.jobs[&id].priority), bytes)).map(|(_, id)| id)
    }

    /// Whether a worker was lost so lately that its replacement may be on its way.
    pub fn expects_a_replacement(&self) -> bool {
        self.last_loss.is_some_and(|time| self.now < time + self.config.grace_ms)
    }

    /// The id of the first process that had this worker's name.
    pub fn first_id(&self, worker: WorkerId) -> WorkerId {
        self.first_ids.get(&worker).copied().unwrap_or(worker)
    }
}

/// Changes.
impl State {
    /// A worker that is not connected misses the order, and is set right from its next inventory.
    pub fn order(&mut self, worker: WorkerId, order: Order) {
        if self.is_connected(worker) {
            self.commands.push(Command::Order(worker, order));
        }
    }

    /// Fails the job at the end of this step, so that it does not vanish under the code that is working on it.
    pub fn fail_job(&mut self, job: JobId, error: String) {
        self.failed_jobs.entry(job).or_insert(error);
    }

    /// Marks every task that the worker runs or holds as stale.
    pub fn mark_tasks_on(&mut self, id: WorkerId) {
        let worker = &self.workers[&id];
        self.stale_tasks.extend(worker.outputs.iter().chain(worker.attempts.keys()));
    }

    pub fn set_blocked(&mut self, worker: WorkerId, task: TaskId, is_blocked: bool) {
        if self.workers[&worker].attempts[&task].is_blocked != is_blocked {
            self.attempt_mut(worker, task).is_blocked = is_blocked;
            let active = &mut self.job_mut(task.job).active_attempts;
            *active = if is_blocked { *active - 1 } else { *active + 1 };
        }
    }

    /// Puts the task in its job's queue, moves it there, or with `None` takes it out.
    pub fn set_queued(&mut self, task: TaskId, urgency: Option<Urgency>) {
        let old = std::mem::replace(&mut self.seat_mut(task).queued, urgency);
        if old == urgency {
            return;
        }
        self.is_dispatch_due = true;
        let group = self.group(task);
        let [old, new] = [old, urgency].map(|urgency| urgency.map(|it| self.queue_entry(task, it)));
        let queue = &mut self.job_mut(task.job).queue;
        old.into_iter().for_each(|entry| queue.remove(entry, group));
        new.into_iter().for_each(|entry| queue.insert(entry, group));
    }

    /// Moves a queued task behind those of any size.
    pub fn queue_later(&mut self, task: TaskId) {
        let urgency = self.seat(task).queued;
        self.set_queued(task, None);
        self.seat_mut(task).smallness += u64::BITS + 1;
        self.set_queued(task, urgency);
    }

    /// Keeps a task that has just been withdrawn for this worker, unless readers wait for it.
    pub fn keep_for(&mut self, task: TaskId, worker: WorkerId) {
        self.set_home(task, Some(worker).filter(|_| !self.stage(task).has_readers));
    }

    pub fn set_home(&mut self, task: TaskId, home: Option<WorkerId>) {
        let Some(urgency) = self.seat(task).queued else { return self.seat_mut(task).home = home };
        self.set_queued(task, None);
        self.seat_mut(task).home = home;
        self.set_queued(task, Some(if urgency.is_blocking() { self.rerun_urgency(task) } else { urgency }));
    }
}

/// Sends what each stage's `LocationTable` has to tell its subscribers.
impl State {
    /// Has the worker follow the table of every stage that `reader` reads.
    pub fn subscribe_to_inputs(&mut self, worker: WorkerId, reader: TaskId) {
        let shape = self.stage(reader).shape.clone();
        for input in &shape.tasks[reader.index as usize].dependencies {
            self.subscribe(worker, reader.job, input.stage);
        }
    }

    pub fn subscribe(&mut self, worker: WorkerId, job: JobId, stage: StageId) {
        if self.jobs[&job].stages[stage as usize].locations.has_full_batch() {
            self.publish_locations(job, stage);
        }
        for changes in self.job_mut(job).stages[stage as usize].locations.subscribe(worker) {
            self.order(worker, Order::Locations { job, stage, changes });
        }
    }

    pub fn unsubscribe(&mut self, worker: WorkerId) {
        self.jobs.values_mut().flat_map(|job| &mut job.stages).for_each(|stage| stage.locations.unsubscribe(worker));
    }

    pub fn publish_locations(&mut self, job: JobId, stage: StageId) {
        for (worker, changes) in self.job_mut(job).stages[stage as usize].locations.poll_changes() {
            self.order(worker, Order::Locations { job, stage, changes });
        }
    }

    pub fn publish_due_locations(&mut self) {
        let is_due = |stage: &Stage| stage.has_readers || stage.locations.has_full_batch();
        let mut due = Vec::new();
        for (&id, job) in &self.jobs {
            due.extend((0..).zip(&job.stages).filter(|(_, stage)| is_due(stage)).map(|(stage, _)| (id, stage)));
        }
        due.into_iter().for_each(|(job, stage)| self.publish_locations(job, stage));
    }
}
