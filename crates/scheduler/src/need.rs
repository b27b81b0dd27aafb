//! The one rule of recovery.
//!
//! An output is *needed* while a task that must run has still to fetch it. A task must run when its output is needed
//! and no copy is within reach. First runs and reruns are the same thing: nothing here knows that a worker was lost,
//! only that an output has no holder.
//!
//! Whatever changes a fact marks the task as stale, and [`Scheduler::settle`] reviews stale tasks until none is left.
//! A review may make others stale: need flows up the graph, and readiness down.

use std::cmp::Reverse;

use crate::graph::{Attempt, Job, Ticket, Urgency};
use crate::health::Reach;
use crate::*;

/// How many attempts may wait on a worker for an output that cannot be read.
const BLOCKED_PER_SLOT: u32 = 3;

impl Scheduler {
    pub(crate) fn settle(&mut self) {
        loop {
            // Later stages go first, so that a producer is judged after its readers have made up their minds.
            while let Some(task) = self.stale_tasks.pop_last() {
                self.review(task);
            }
            // Queued tasks find out about a missing input when their turn comes, but those on workers must be told.
            // A burst of bad outputs costs one such pass, and another on a later event.
            if !self.output_went_missing || self.last_pass == Some(self.now) {
                break;
            }
            (self.output_went_missing, self.last_pass) = (false, Some(self.now));
            self.stale_tasks.extend(self.workers.values().flat_map(|worker| worker.attempts.keys()));
        }
        while let Some(worker) = self.stale_workers.pop_first() {
            self.update_offer(worker);
        }
    }

    fn review(&mut self, id: TaskId) {
        self.reviews += 1;
        let durable = self.stage(id).shape.durable;
        let is_missing =
            if durable { self.task(id).product.is_none() } else { self.review_output(id) == Reach::Doubtful };
        let must_run = is_missing && (durable || self.stage(id).needs(id.index));
        let attempts = self.attempts_at(id);
        let counts = |attempt: &&Attempt| self.reach(attempt.worker) != Reach::Doubtful;
        let hopeful: Vec<Attempt> = attempts.iter().filter(counts).copied().collect();
        let computing = hopeful.iter().any(Attempt::has_started);
        self.set_hungry(id, must_run && !computing);

        let blocker = if must_run { self.blocker(id) } else { None };
        // A speculative attempt is a luxury, for which no input is recomputed.
        let is_speculative = blocker.is_none() && hopeful.iter().any(|attempt| attempt.slow);
        let wants_another = must_run && (!computing || is_speculative);
        for &attempt in &attempts {
            // One that has started may finish although its last reader has: the next stage often reads the same input.
            if is_missing && attempt.has_started() {
                continue;
            }
            let is_blocked = blocker.is_some() && !attempt.is_ready;
            if wants_another && (!is_blocked || self.has_room_to_block(attempt)) {
                self.set_blocked(attempt.worker, id, is_blocked);
            } else {
                self.withdraw(attempt);
            }
        }

        if let Some(blocker) = blocker {
            self.wait_for(id, blocker);
        }
        let urgency = if !must_run || self.retries.get(&id).is_some_and(|&due| self.now < due) {
            None
        } else if !hopeful.is_empty() {
            (is_speculative && attempts.len() == 1).then_some(Urgency::Spare)
        } else if self.stage(id).has_readers {
            Some(Urgency::Blocking)
        } else if attempts.is_empty() && self.task(id).holders.is_empty() {
            Some(Urgency::Ordinary)
        } else {
            Some(Urgency::Spare)
        };
        self.set_queued(id, urgency);
    }

    /// Takes the task out of the queue until this input can be read.
    pub(crate) fn wait_for(&mut self, id: TaskId, blocker: TaskId) {
        self.stage_mut(blocker).waiters.entry(blocker.index).or_default().insert(id);
        self.set_queued(id, None);
    }

    /// Works out where readers should fetch the output, and returns how well it can be reached there.
    fn review_output(&mut self, id: TaskId) -> Reach {
        let task = self.task(id);
        let merit = |&holder: &WorkerId| (self.reach(holder), self.workers[&holder].draining);
        let location =
            task.holders.iter().copied().min_by_key(|holder| (merit(holder), Some(*holder) != task.location));
        let reach = location.map_or(Reach::Doubtful, |holder| self.reach(holder));
        self.set_location(id, location);

        let stage = self.stage_mut(id);
        if reach != Reach::Readable {
            self.output_went_missing |= stage.missing.insert(id.index) && stage.has_readers;
        } else if stage.missing.remove(&id.index) {
            let waiters = stage.waiters.remove(&id.index).unwrap_or_default();
            let is_whole = stage.missing.is_empty();
            self.stale_tasks.extend(waiters);
            if is_whole {
                self.publish(id.job, id.stage);
            }
        }
        reach
    }

    fn set_hungry(&mut self, id: TaskId, hungry: bool) {
        if std::mem::replace(&mut self.task_mut(id).hungry, hungry) == hungry {
            return;
        }
        let shape = self.stage(id).shape.clone();
        let job = self.jobs.get_mut(&id.job).expect("the job is live");
        for Dependency { stage, producers, .. } in &shape.tasks[id.index as usize].dependencies {
            let input = &mut job.stages[*stage as usize];
            let affected = input.demand.change(producers, hungry, &input.missing);
            self.stale_tasks.extend(affected.into_iter().map(|index| TaskId { job: id.job, stage: *stage, index }));
        }
    }

    /// A task whose input is being redone fetches the rest meanwhile, before more of it can be lost. Every attempt on
    /// the worker counts here. A limit looser than `has_room_to_block` would launch and withdraw a task for ever.
    pub(crate) fn may_launch_blocked(&self, task: TaskId, worker: WorkerId) -> bool {
        let worker = &self.workers[&worker];
        let has_room = (worker.attempts.len() as u32) < BLOCKED_PER_SLOT * worker.slots;
        has_room && !self.is_suspect(task)
    }

    /// A blocked attempt makes room for another, which the next loss may block too, and each keeps its staged input.
    fn has_room_to_block(&self, attempt: Attempt) -> bool {
        let worker = &self.workers[&attempt.worker];
        let blocked = || worker.attempts.values().filter(|it| it.blocked).count() as u32;
        attempt.blocked || !worker.liveness.connected || blocked() < BLOCKED_PER_SLOT * worker.slots
    }

    pub(crate) fn set_blocked(&mut self, worker: WorkerId, task: TaskId, blocked: bool) {
        if self.workers[&worker].attempts[&task].blocked != blocked {
            self.attempt_mut(worker, task).blocked = blocked;
            let job = self.job_mut(task.job);
            job.active = if blocked { job.active - 1 } else { job.active + 1 };
        }
    }

    pub(crate) fn set_queued(&mut self, task: TaskId, urgency: Option<Urgency>) {
        let old = std::mem::replace(&mut self.task_mut(task).queued, urgency);
        let size = Reverse(self.shape(task).input_bytes.checked_ilog2());
        let home = self.task(task).home;
        let Job { queue, by_home, .. } = self.job_mut(task.job);
        if let Some(ticket) = old.map(|urgency| Ticket { urgency, size, task }) {
            queue.remove(&ticket);
            if by_home.get_mut(&home).is_some_and(|tickets| tickets.remove(&ticket) && tickets.is_empty()) {
                by_home.remove(&home);
            }
        }
        if let Some(ticket) = urgency.map(|urgency| Ticket { urgency, size, task }) {
            queue.insert(ticket);
            if ticket.urgency == Urgency::Ordinary {
                by_home.entry(home).or_default().insert(ticket);
            }
        }
    }
}
