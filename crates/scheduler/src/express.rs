//! Keeps small jobs quick beside large ones, by reserving slots for them. Those slots are the *express lane*.
//!
//! A large job queues its next task ahead on every worker, so no slot is ever free, and a small job would wait for a
//! long task or two at each of its stages. So while a small job has to wait, the slot that will be free soonest is
//! reserved. A slot stays reserved until it has been idle for a moment, which carries a query from stage to stage.
//!
//! Up to an eighth of all slots are *guaranteed* to small jobs in this way, whatever the shares. If that gives them
//! none that they can use, they get one more, which they keep only while it is their turn by the shares.

use std::collections::BTreeMap;

use crate::attempts;
use crate::config::TICK_MS;
use crate::estimates::time_to_free_slot_ms;
use crate::graph::Job;
use crate::need::BLOCKED_PER_SLOT;
use crate::queue::QueuedTask;
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::Worker;

const GUARANTEED_ONE_IN: u64 = 8;
/// A job is small until it has computed for this long, unless it has more tasks queued than the cluster has slots.
const SMALL_JOB_MS: Millis = 1_000;
/// How many small tasks a reserved slot is given at once. They take hardly longer than an order does to pass the job
/// log, so a slot that was given one at a time would mostly idle.
const DEPTH: u32 = 4;
/// The longest that anything waits in the lane: an idle slot for its next task, or a task for the one before it.
const PATIENCE_MS: Millis = 200;

#[derive(Default)]
pub(crate) struct Lane {
    /// No worker has more than one reserved slot.
    reservations: BTreeMap<WorkerId, Reservation>,
    /// When the next slot may be reserved.
    next_growth: Millis,
    /// As last counted: the slots of all schedulable workers, and for how long each job's running attempts have run.
    cluster_slots: u64,
    running_ms: BTreeMap<JobId, Millis>,
}

#[derive(Clone, Copy)]
struct Reservation {
    made_at: Millis,
    last_busy: Millis,
    is_guaranteed: bool,
}

/// Whether all the worker's slots have tasks that have run for so long that they may go on for any time.
fn is_held_up(state: &State, worker: &Worker) -> bool {
    !worker.has_idle_slot() && state.now >= worker.slots.last_start + PATIENCE_MS
}

impl Lane {
    pub fn has(&self, worker: WorkerId) -> bool {
        self.reservations.contains_key(&worker)
    }

    /// Whether all the slots that are guaranteed to small jobs are reserved.
    fn is_full(&self) -> bool {
        self.reservations.values().filter(|it| it.is_guaranteed).count() as u64
            >= self.cluster_slots / GUARANTEED_ONE_IN
    }

    /// Whether the task gets a slot outside the lane only if a more urgent job cannot use it. An eighth is already more
    /// than the share of a lower priority.
    pub fn gives_way(&self, state: &State, task: TaskId) -> bool {
        let is_more_urgent =
            |other: &Job| other.priority > state.jobs[&task.job].priority && other.queue.first().is_some();
        !self.reservations.is_empty()
            && self.admits(state, task)
            && self.is_full()
            && state.jobs.values().any(is_more_urgent)
    }

    /// A job that has the cluster to itself is never small.
    pub fn is_small(&self, state: &State, id: JobId) -> bool {
        let (job, running_ms) = (&state.jobs[&id], self.running_ms.get(&id).unwrap_or(&0));
        let is_brief = job.compute_ms + running_ms <= SMALL_JOB_MS && !job.was_preempted;
        let is_brief = is_brief && job.behind.is_none() && job.too_large_since.is_none();
        state.jobs.len() > 1 && is_brief && job.queue.len() as u64 <= self.cluster_slots
    }

    /// Whether the task may run in the lane. A retry or a rerun may not, since it must mind which worker it goes to.
    pub fn admits(&self, state: &State, id: TaskId) -> bool {
        let task = state.task(id);
        let is_first = task.runs == 0 && task.is_unmarked();
        is_first && self.is_small(state, id.job) && state.missing_input(id).is_none()
    }

    /// Queries are served in the order in which they came, which gives the shortest worst wait. But a user's second
    /// query goes after everybody's first.
    pub fn next_task(&self, state: &State) -> Option<QueuedTask> {
        let mut counts = BTreeMap::<&str, u32>::new();
        let small_jobs =
            state.jobs.iter().filter(|(id, _)| self.is_small(state, **id) && !state.curb.paused.contains(id));
        let heads = small_jobs.filter_map(|(_, job)| {
            let place = *counts.entry(&job.user).and_modify(|count| *count += 1).or_default();
            Some((place, job.queue.first().filter(|head| self.admits(state, head.task))?))
        });
        heads.min_by_key(|(place, _)| *place).map(|(_, head)| head)
    }

    /// How much of the worker's load is from small jobs.
    fn small_load(&self, state: &State, worker: &Worker) -> u32 {
        let is_small = |task: TaskId| self.is_small(state, task.job) && !state.task(task).is_suspect();
        worker.attempts.values().filter(|it| !it.is_blocked && is_small(it.id.task)).count() as u32
    }

    /// Whether another attempt would be in no small job's way on this worker. One that is queued behind a small task
    /// would be, since it takes the slot if it has its input first.
    pub fn leaves_room_on(&self, state: &State, id: WorkerId) -> bool {
        let worker = &state.workers[&id];
        match self.small_load(state, worker) {
            small_load if self.has(id) => worker.load() - small_load + 1 < worker.slots.count,
            small_load => small_load == 0 || worker.load() < worker.slots.count,
        }
    }

    pub fn recount(&mut self, state: &State) {
        self.cluster_slots = state.schedulable_slots();
        self.running_ms.clear();
        for attempt in state.workers.values().flat_map(|worker| worker.attempts.values()) {
            *self.running_ms.entry(attempt.id.task.job).or_default() += attempt.running_ms(state.now);
        }
    }

    pub fn handle_tick(&mut self, state: &mut State) {
        self.recount(state);
        // The cluster may have shrunk, even to the reserved slots alone.
        let guaranteed = self.reservations.values_mut().filter(|it| it.is_guaranteed);
        guaranteed.skip((self.cluster_slots / GUARANTEED_ONE_IN) as usize).for_each(|it| it.is_guaranteed = false);
        for (id, reservation) in self.reservations.clone() {
            match state.workers.get(&id).filter(|worker| worker.is_schedulable()) {
                Some(worker) if worker.load() >= worker.slots.count => {
                    if is_held_up(state, worker) {
                        attempts::withdraw_unstarted(state, id);
                    }
                    self.renew(state, id);
                }
                Some(_) if state.now < reservation.last_busy + PATIENCE_MS => {}
                _ => self.release(state, id),
            }
        }
    }

    /// Called when the worker's reserved slot is given a task, or is seen to be busy.
    pub fn renew(&mut self, state: &State, worker: WorkerId) {
        self.reservations.entry(worker).and_modify(|it| it.last_busy = state.now);
    }

    pub fn release(&mut self, state: &mut State, worker: WorkerId) {
        self.reservations.remove(&worker);
        state.stale_workers.insert(worker);
    }

    /// Called when it is a large job's turn. Gives up an idle slot that is not guaranteed, and returns whether it did.
    pub fn yield_a_slot(&mut self, state: &mut State) -> bool {
        let is_idle = |id: &WorkerId| state.workers.get(id).is_some_and(|worker| worker.load() < worker.slots.count);
        let found = self.reservations.iter().find(|(id, it)| !it.is_guaranteed && is_idle(id)).map(|(&id, _)| id);
        found.map(|id| self.release(state, id)).is_some()
    }

    /// Returns the worker whose reserved slot has the shortest queue, and whether that slot is guaranteed.
    pub fn place(&self, state: &State, is_their_turn: bool) -> Option<(WorkerId, bool)> {
        let with_room = self.reservations.iter().filter_map(|(&id, &Reservation { is_guaranteed, .. })| {
            let worker = state.workers.get(&id).filter(|it| it.is_schedulable() && !is_held_up(state, it))?;
            let queue = self.small_load(state, worker);
            // Blocked attempts are no load, but their input is staged. A worker must hold no more than it would outside the lane.
            let has_room = queue < DEPTH
                && worker.load() - queue < worker.slots.count
                && (worker.attempts.len() as u32) < (BLOCKED_PER_SLOT + 2) * worker.slots.count;
            (has_room && (is_guaranteed || is_their_turn)).then_some((queue, id, is_guaranteed))
        });
        with_room.min().map(|(_, id, is_guaranteed)| (id, is_guaranteed))
    }

    /// Called while a small job waits. Reserves one more slot at each tick, because the guess at which will be free
    /// soonest is often wrong. Returns whether it did.
    pub fn grow(&mut self, state: &mut State) -> bool {
        let is_guaranteed = !self.is_full();
        // A job that looks small may have a task that runs for minutes.
        let is_taken = |(id, it): (&WorkerId, &Reservation)| {
            state
                .workers
                .get(id)
                .is_none_or(|worker| worker.slots.last_start >= it.made_at && is_held_up(state, worker))
        };
        if state.now < self.next_growth || !(is_guaranteed || self.reservations.iter().all(is_taken)) {
            return false;
        }
        // An idle slot that the job was not offered belongs to an attempt that is fetching, which must not start over.
        let others = state.schedulable_workers().filter(|(id, worker)| !self.has(*id) && !worker.has_idle_slot());
        let Some((id, _)) = others.min_by_key(|(_, worker)| time_to_free_slot_ms(state, worker)) else { return false };
        self.reservations.insert(id, Reservation { made_at: state.now, last_busy: state.now, is_guaranteed });
        self.next_growth = state.now + TICK_MS;
        for attempt in state.attempts_on(id).into_iter().filter(|it| !it.has_started() && !it.is_blocked) {
            attempts::withdraw(state, attempt);
            // The worker may have prefetched its input, and will soon be free for it again.
            state.keep_for(attempt.id.task, id);
        }
        state.stale_workers.insert(id);
        true
    }
}
