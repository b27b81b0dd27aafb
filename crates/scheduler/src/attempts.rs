//! How an attempt starts and ends.
//!
//! Only attempts on the books count. A result is accepted only with proof that it stems from the current version of
//! every input. When a rerun yields another version, all that stems from the old one is void.

use std::collections::BTreeSet;

use crate::graph::Attempt;
use crate::health::Reach;
use crate::*;

/// An attempt is slow when it takes this many times what its input size leads one to expect.
const SLOW_FACTOR: Millis = 3;
/// A task fails its job when it has failed this many times. The retries span about a minute.
const MAX_FAILURES: u32 = 8;
/// A task fails its job when storage has refused its files to this many workers.
const MAX_DENIALS: usize = 16;
const FIRST_BACKOFF_MS: Millis = 400;
/// A worker rests after this many failures in a row, lest one bad disk spend every task's retries.
const FAILURES_BEFORE_REST: u32 = 3;

impl Scheduler {
    pub(crate) fn attempts_at(&self, task: TaskId) -> Vec<Attempt> {
        self.task(task).runners.iter().map(|worker| self.workers[worker].attempts[&task]).collect()
    }

    pub(crate) fn attempts_on(&self, worker: WorkerId) -> Vec<Attempt> {
        self.workers[&worker].attempts.values().copied().collect()
    }

    /// What a worker says of any other attempt does not count.
    pub(crate) fn find_attempt(&self, worker: WorkerId, id: AttemptId) -> Option<Attempt> {
        self.workers[&worker].attempts.get(&id.task).copied().filter(|attempt| attempt.id == id)
    }

    pub(crate) fn attempt_mut(&mut self, worker: WorkerId, task: TaskId) -> &mut Attempt {
        self.worker_mut(worker).attempts.get_mut(&task).expect("the attempt is live")
    }

    pub(crate) fn handle_ready(&mut self, worker: WorkerId, id: AttemptId) {
        if self.find_attempt(worker, id).is_some() {
            self.attempt_mut(worker, id.task).is_ready = true;
            self.set_blocked(worker, id.task, false);
        }
    }

    /// Returns the attempt's run, if it is on the books.
    pub(crate) fn start(&mut self, worker: WorkerId, id: AttemptId) -> Option<u32> {
        if let Some(run) = self.find_attempt(worker, id)?.run {
            return Some(run);
        }
        let task = self.task(id.task);
        let mut rivals = self.attempts_at(id.task).into_iter().filter(Attempt::has_started).peekable();
        let reason = if task.runs == 0 {
            Reason::First
        } else if rivals.peek().is_none() {
            task.cause.unwrap_or(Reason::Interrupted)
        } else if rivals.all(|rival| self.reach(rival.worker) == Reach::Doubtful) {
            Reason::Interrupted
        } else {
            Reason::Speculative
        };
        let run = task.runs + 1;
        self.record(Record::TaskStarted { attempt: id, run, worker, reason });
        Some(run)
    }

    pub(crate) fn finish(&mut self, worker: WorkerId, attempt: AttemptId, product: Product) {
        let id = attempt.task;
        let Some(run) = self.start(worker, attempt) else { return self.discard(worker, id) };
        if product.input_digest != self.input_digest(id) {
            self.end(self.workers[&worker].attempts[&id], Ending::InputChanged);
            // It may have prefetched a version that has since been replaced.
            self.release_home(worker);
            return self.discard(worker, id);
        }
        if self.task(id).product.is_some_and(|old| old.digest != product.digest) {
            self.drop_all_copies(id);
            self.void_descendants(id);
        }
        // Only now is it known that those workers were at fault, and not the files.
        for denied in self.task(id).setbacks.denied_on.clone() {
            self.count_failure(denied);
        }
        let was_finished = self.stage(id).is_finished();
        self.record(Record::TaskFinished { attempt, run, worker, product });
        self.worker_mut(worker).failures = 0;
        if !was_finished && self.stage(id).is_finished() {
            self.commands.push(Command::StageFinished { job: id.job, stage: id.stage });
            self.reserve_slot(id.job);
            self.release_inputs(id.job, id.stage);
        }
        self.release_own_inputs(worker, id);
        self.measure_speed(worker, id, product.compute_ms);
        self.assign_homes_early(id);
        self.consider_copy(id, worker, product);
        // That the same task ran faster here clears its data of blame.
        for rival in self.attempts_at(id) {
            if rival.slow && self.now - rival.started_at > product.compute_ms * SLOW_FACTOR {
                self.handle_slow_attempt(rival.worker);
            }
        }
    }

    /// Voids even results that nobody needs, since some that are needed may stem from them.
    fn void_descendants(&mut self, origin: TaskId) {
        let job = origin.job;
        let mut void = BTreeSet::from([origin]);
        for stage in origin.stage + 1..self.jobs[&job].stages.len() as StageId {
            for index in 0..self.jobs[&job].stages[stage as usize].tasks.len() as u32 {
                let has_void = |&Dependency { stage, ref producers, .. }: &Dependency| {
                    let [start, end] = [producers.start, producers.end].map(|index| TaskId { job, stage, index });
                    void.range(start..end).next().is_some()
                };
                let task = TaskId { job, stage, index };
                if self.shape(task).dependencies.iter().any(has_void) && self.void(task) {
                    void.insert(task);
                }
            }
        }
    }

    /// Says whether there was a result that others could have read.
    fn void(&mut self, task: TaskId) -> bool {
        for attempt in self.attempts_at(task) {
            self.withdraw(attempt);
        }
        let had_result = self.task(task).product.is_some();
        self.drop_all_copies(task);
        if self.task(task).runs > 0 && (had_result || self.task(task).cause != Some(Reason::InputChanged)) {
            self.record(Record::InputChanged { task });
        }
        had_result
    }

    pub(crate) fn fail(&mut self, worker: WorkerId, id: AttemptId, failure: Failure) {
        let Some(attempt) = self.find_attempt(worker, id) else { return };
        self.end(attempt, Ending::Failed(failure.clone()));
        match failure {
            Failure::Query(error) => self.doom(id.task.job, error),
            Failure::DiskFull => self.note_disk(worker, true),
            Failure::NeedsMemory(_) | Failure::Access(_) => {}
            Failure::Transient(_) => {
                // The jitter keeps tasks that one outage failed together from coming back together.
                let backoff = FIRST_BACKOFF_MS << (self.task(id.task).setbacks.failures - 1).min(6);
                let jitter = input_term(id.number, id.task.index, 0) % (backoff / 2);
                self.retries.insert(id.task, self.now + backoff + jitter);
                self.count_failure(worker);
            }
        }
    }

    fn count_failure(&mut self, id: WorkerId) {
        if !self.workers.contains_key(&id) {
            return;
        }
        let now = self.now;
        let worker = self.worker_mut(id);
        worker.failures += 1;
        if let Some(excess) = worker.failures.checked_sub(FAILURES_BEFORE_REST) {
            worker.rests_until = Some(now + (1_000 << excess.min(5)));
        }
    }

    /// Whether no worker is left that storage has not yet refused this task's files.
    pub(crate) fn is_denied_everywhere(&self, task: TaskId) -> bool {
        self.workers.keys().all(|worker| self.task(task).setbacks.denied_on.contains(worker))
    }

    /// Takes the attempt off the books, and fails the job if the task has had too many such endings.
    pub(crate) fn end(&mut self, Attempt { id, worker, run, .. }: Attempt, ending: Ending) {
        self.record(Record::AttemptEnded { attempt: id, run, worker, ending: ending.clone() });
        let setbacks = &self.task(id.task).setbacks;
        let excused_too_often = setbacks.excused >= 3 * MAX_FAILURES;
        let complaint = match ending {
            Ending::Died if setbacks.deaths - setbacks.shared_deaths.div_ceil(2) >= MAX_DEATHS => {
                format!("keeps killing its workers: {} died while it ran", setbacks.deaths)
            }
            Ending::Failed(Failure::Transient(error)) if setbacks.failures >= MAX_FAILURES => {
                format!("failed {} times, last with: {error}", setbacks.failures)
            }
            Ending::Failed(Failure::Access(error))
                if setbacks.denied_on.len() >= MAX_DENIALS || self.is_denied_everywhere(id.task) =>
            {
                format!("failed on every worker that tried it, last with: {error}")
            }
            Ending::Failed(Failure::DiskFull) if excused_too_often => "fills every disk that it is given".into(),
            Ending::InputChanged if excused_too_often => "keeps reading input that does not match its digest".into(),
            _ => return,
        };
        self.doom(id.task.job, format!("task {} of stage {} {complaint}", id.task.index, id.task.stage));
    }

    pub(crate) fn withdraw(&mut self, attempt: Attempt) {
        self.end(attempt, Ending::Withdrawn);
        self.order(attempt.worker, Order::Abort(attempt.id));
    }

    pub(crate) fn withdraw_unstarted(&mut self, worker: WorkerId) {
        for attempt in self.attempts_on(worker).into_iter().filter(|attempt| !attempt.has_started()) {
            self.withdraw(attempt);
        }
    }

    /// Called on a heartbeat and not on a tick, so that time which a worker spends stalled is never held against it.
    pub(crate) fn look_for_slow_attempts(&mut self, worker: WorkerId) {
        let (steady_since, stall_ms) = (self.workers[&worker].liveness.steady_since, self.stall_ms(worker));
        for attempt in self.attempts_on(worker).into_iter().filter(|attempt| attempt.has_started() && !attempt.slow) {
            let (task, stage) = (attempt.id.task, self.stage(attempt.id.task));
            let limit_ms = if stage.pace.attempts * 4 >= stage.tasks.len() as u64 {
                stage.pace.expected_ms(self.shape(task).input_bytes).saturating_mul(SLOW_FACTOR)
            } else if self.stragglers.mostly_waits(worker) {
                // With too few finished tasks to compare it with, only waiting on and on speaks against it.
                self.config.stall_ms()
            } else {
                Millis::MAX
            };
            let elapsed_ms = (self.now - attempt.started_at.max(steady_since)).saturating_sub(attempt.stalled_ms);
            if stall_ms > 0 {
                // A stall may begin and end between two heartbeats.
                self.attempt_mut(worker, task).stalled_ms = attempt.stalled_ms.max(stall_ms + HEARTBEAT_MS);
            } else if elapsed_ms > limit_ms.max(self.config.speculation_floor_ms) {
                self.speculate(attempt);
            } else if elapsed_ms > limit_ms.max(HEARTBEAT_MS) && self.is_on_probation(worker) {
                return self.handle_slow_attempt(worker);
            }
        }
    }

    /// Asks for a speculative attempt to race this one, if it has started.
    pub(crate) fn speculate(&mut self, attempt: Attempt) {
        if attempt.has_started() {
            self.attempt_mut(attempt.worker, attempt.id.task).slow = true;
            self.stale_tasks.insert(attempt.id.task);
        }
    }
}
