//! Decides whether each worker is there. Whether one that is there is of any use is for `stragglers` to decide.
//!
//! | Evidence                          | Its outputs and attempts are                         | Lost            |
//! |-----------------------------------|------------------------------------------------------|-----------------|
//! | It talks                          | readable                                             |                 |
//! | It is quiet, but its host answers | expected: the job waits, until it is found stuck     | after the grace |
//! | It is quiet, and so is its host   | expected while waiting costs nothing, then doubtful: | after the grace |
//! |                                   | redone if they hold the job up                       |                 |
//! | Its host refuses connections      | gone                                                 | at once         |
//!
//! Suspicion changes no fact, so all that a worker has counts again the moment it returns.

use std::collections::{BTreeMap, BTreeSet};

use crate::graph::{Attempt, Job};
use crate::homes::Speed;
use crate::stragglers::Exclusion;
use crate::*;

/// A worker that has said nothing for this long is suspected.
pub(crate) const QUIET_MS: Millis = 3_000;
/// When most workers fall quiet together, how long the scheduler suspects its own network instead.
const SELF_DOUBT_MS: Millis = 10_000;
/// A silent worker's work is redone once the others' backlog is less than this many times what the redoing takes. The
/// reruns wait for slots, their outputs must be fetched, and then their readers must run.
const BACKLOG_FACTOR: u64 = 2;
/// It is also redone once one of this many workers has nothing that it can compute.
const STARVED_ONE_IN: usize = 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    Readable,
    #[default]
    Expected,
    Doubtful,
}

#[derive(Default)]
pub(crate) struct Worker {
    /// No worker has two attempts at one task.
    pub attempts: BTreeMap<TaskId, Attempt>,
    pub outputs: BTreeSet<TaskId>,
    /// Whether it died under several attempts.
    pub died_in_company: bool,
    /// What the log last said of it.
    pub announced: Option<Evidence>,

    pub slots: u32,
    /// The slots that aborted attempts have not yet given back.
    pub abandoned_slots: u32,
    pub memory: u64,
    pub liveness: Liveness,
    pub reach: Reach,

    pub draining: bool,
    pub told_to_leave: bool,
    pub full_since: Option<Millis>,
    /// How many of its attempts have failed since one last succeeded.
    pub failures: u32,
    pub rests_until: Option<Millis>,
    pub exclusion: Option<Exclusion>,

    pub speed: Speed,
    pub last_launch: u64,
    pub last_start: Millis,
}

/// The evidence that a worker is there.
#[derive(Default)]
pub(crate) struct Liveness {
    pub connected: bool,
    pub last_heard: Millis,
    /// When it last connected or came back from suspicion.
    pub steady_since: Millis,
    /// Whether its kernel answers the probe. Until a probe has said so, only a worker that has connected is believed.
    host_answers: bool,
    pub suspicion: Option<Evidence>,
}

impl Worker {
    pub fn awaited(now: Millis) -> Self {
        let liveness = Liveness { last_heard: now, suspicion: Some(Evidence::Disconnected), ..Liveness::default() };
        Worker { liveness, ..Worker::default() }
    }

    /// The gravest evidence against it.
    fn evidence(&self) -> Option<Evidence> {
        let exclusion = self.exclusion.as_ref().filter(|_| self.liveness.suspicion != Some(Evidence::Silent));
        exclusion.map(Exclusion::evidence).or(self.liveness.suspicion)
    }

    /// Why it gets no work, in the word that users see.
    pub fn hindrance(&self) -> Option<&'static str> {
        Some(match self.evidence() {
            Some(Evidence::Silent) => "silent",
            Some(Evidence::Partitioned) => "partitioned",
            Some(Evidence::Slow) => "slow",
            Some(Evidence::Stuck) => "stuck",
            Some(Evidence::Stalled) => "stalled",
            Some(_) => "disconnected",
            None if self.draining => "draining",
            None if self.full_since.is_some() => "disk_full",
            None if self.abandoned_slots >= self.slots => "aborting",
            None if self.rests_until.is_some() => "resting",
            None => return None,
        })
    }

    pub fn is_in_rotation(&self) -> bool {
        self.hindrance().is_none()
    }

    /// The attempts that are not blocked, and the aborted ones that still take a slot.
    pub fn load(&self) -> u32 {
        self.attempts.values().filter(|attempt| !attempt.blocked).count() as u32 + self.abandoned_slots
    }

    pub fn computing(&self) -> u32 {
        self.attempts.values().filter(|attempt| attempt.has_started()).count() as u32 + self.abandoned_slots
    }

    /// An attempt that lacks none of its inputs, and has not started.
    pub fn next_to_start(&self) -> Option<Attempt> {
        self.attempts.values().copied().find(|attempt| !attempt.has_started() && !attempt.blocked)
    }
}

/// When most workers fall quiet together, the likelier fault is the coordinator's own network.
#[derive(Default)]
pub(crate) struct SelfDoubt {
    until: Millis,
    most_were_quiet: bool,
}

impl Scheduler {
    /// Any change may alter what the worker can take.
    pub(crate) fn worker_mut(&mut self, id: WorkerId) -> &mut Worker {
        self.stale_workers.insert(id);
        self.workers.get_mut(&id).expect("the worker is known")
    }

    pub(crate) fn reach(&self, worker: WorkerId) -> Reach {
        self.workers[&worker].reach
    }

    pub(crate) fn workers_that(&self, holds: impl Fn(&Worker) -> bool) -> Vec<WorkerId> {
        self.workers.iter().filter(|(_, worker)| holds(worker)).map(|(&id, _)| id).collect()
    }

    pub(crate) fn rotation(&self) -> impl Iterator<Item = WorkerId> {
        self.workers.iter().filter(|(_, worker)| worker.is_in_rotation()).map(|(&id, _)| id)
    }

    pub(crate) fn handle_connection(&mut self, id: WorkerId, slots: u32, memory: u64, inventory: Inventory) {
        let now = self.now;
        let is_new = !self.workers.contains_key(&id);
        self.workers.entry(id).or_insert_with(|| Worker::awaited(now)).liveness.host_answers |= is_new;
        self.forget_connection(id);
        let worker = self.worker_mut(id);
        (worker.liveness.connected, worker.slots, worker.memory, worker.told_to_leave) =
            (true, slots.max(1), memory, false);
        (worker.liveness.last_heard, worker.liveness.steady_since) = (now, now);
        self.update_health(id);

        for attempt in self.attempts_on(id) {
            if !inventory.running.contains(&attempt.id) {
                self.end(attempt, Ending::Interrupted);
            }
        }
        for attempt in inventory.running {
            if self.find_attempt(id, attempt).is_some() {
                self.subscribe(id, attempt.task);
            } else {
                self.order(id, Order::Abort(attempt));
            }
        }
        self.reconcile_outputs(id, &inventory.outputs);
        if inventory.draining {
            self.begin_drain(id);
        }
    }

    pub(crate) fn handle_disconnection(&mut self, id: WorkerId) {
        if self.workers[&id].told_to_leave {
            return self.lose(id, Evidence::Drained);
        }
        self.worker_mut(id).liveness.connected = false;
        self.forget_connection(id);
        self.update_health(id);
    }

    /// Forgets what was said on the worker's last connection, and will be said again if it still holds.
    fn forget_connection(&mut self, id: WorkerId) {
        self.unsubscribe(id);
        self.stragglers.forget_reports(id);
        self.release_home(id);
        self.copies.retain(|_, copy| copy.to != id);
    }

    pub(crate) fn handle_probe(&mut self, id: WorkerId, probe: Probe) {
        match probe {
            Probe::Gone if self.workers[&id].draining => self.lose(id, Evidence::Drained),
            Probe::Gone => self.lose(id, Evidence::Gone),
            Probe::HostAnswers | Probe::Silent => {
                self.worker_mut(id).liveness.host_answers = probe == Probe::HostAnswers;
                self.update_health(id);
            }
        }
    }

    pub(crate) fn handle_sign_of_life(&mut self, id: WorkerId) {
        let worker = self.workers.get_mut(&id).expect("the worker is known");
        let quiet_ms = self.now - std::mem::replace(&mut worker.liveness.last_heard, self.now);
        if quiet_ms > HEARTBEAT_MS {
            // The time for which it was stalled does not make its attempts slow.
            worker.attempts.values_mut().for_each(|it| it.started_at = self.now.min(it.started_at + quiet_ms));
        }
        if worker.liveness.suspicion.is_some() {
            self.update_health(id);
        }
    }

    pub(crate) fn handle_heartbeat(&mut self, id: WorkerId, heartbeat: Heartbeat) {
        let Heartbeat { disk_full, abandoned_slots, .. } = heartbeat;
        self.stragglers.handle_heartbeat(self.now, id, heartbeat);
        self.note_disk(id, disk_full);
        if self.workers[&id].abandoned_slots != abandoned_slots {
            self.worker_mut(id).abandoned_slots = abandoned_slots;
            if abandoned_slots >= self.workers[&id].slots {
                self.withdraw_unstarted(id);
            }
        }
        self.look_for_slow_attempts(id);
    }

    pub(crate) fn check_health(&mut self) {
        let now = self.now;
        // Half the limit, so that the last of a crowd is counted before the first is judged.
        let quiet = self.workers.values().filter(|worker| now - worker.liveness.last_heard > QUIET_MS / 2).count();
        let most_are_quiet = quiet * 2 > self.workers.len();
        let doubt = &mut self.self_doubt;
        if most_are_quiet && !doubt.most_were_quiet {
            doubt.until = now + SELF_DOUBT_MS;
        } else if most_are_quiet && quiet == self.workers.len() {
            // Waiting costs nothing now, and the first to return must not be set to redo the others' work.
            doubt.until = doubt.until.max(now + QUIET_MS);
        } else if !most_are_quiet {
            doubt.until = doubt.until.min(now + QUIET_MS);
        }
        doubt.most_were_quiet = most_are_quiet;

        for id in
            self.workers_that(|worker| now - worker.liveness.last_heard >= QUIET_MS || worker.rests_until.is_some())
        {
            self.worker_mut(id).rests_until.take_if(|until| *until <= now);
            self.update_health(id);
        }
    }

    pub(crate) fn update_health(&mut self, id: WorkerId) {
        let worker = &self.workers[&id];
        let quiet_ms = self.now - worker.liveness.last_heard;
        let suspicion = if quiet_ms < QUIET_MS {
            (!worker.liveness.connected).then_some(Evidence::Disconnected)
        } else if !worker.liveness.host_answers {
            Some(Evidence::Silent)
        } else {
            Some(if worker.liveness.connected { Evidence::Stalled } else { Evidence::Disconnected })
        };
        if let Some(evidence) = suspicion.filter(|_| quiet_ms >= self.config.grace_ms) {
            return self.lose(id, evidence);
        }
        let is_worth_waiting_for = || {
            let has_time = || self.now < self.self_doubt.until || self.can_wait_for(id);
            self.config.wait_out_silence || (worker.reach != Reach::Doubtful && has_time())
        };
        let reach = match suspicion {
            _ if worker.exclusion.as_ref().is_some_and(|exclusion| exclusion.is_bypassed) => Reach::Doubtful,
            Some(Evidence::Silent) if !is_worth_waiting_for() => Reach::Doubtful,
            Some(_) => Reach::Expected,
            None => Reach::Readable,
        };

        let now = self.now;
        let worker = self.worker_mut(id);
        if std::mem::replace(&mut worker.liveness.suspicion, suspicion).is_some() && suspicion.is_none() {
            worker.liveness.steady_since = now;
        }
        let (evidence, old_reach) = (worker.evidence(), std::mem::replace(&mut worker.reach, reach));
        // That a worker has not yet found a new coordinator is no news, until it has been quiet for too long.
        let is_awaited = worker.slots == 0 && quiet_ms < QUIET_MS;
        if evidence != worker.announced && !is_awaited {
            let detail = worker.exclusion.as_ref().map(|exclusion| exclusion.detail.clone());
            self.record(match evidence {
                Some(evidence) => Record::WorkerSuspected { worker: id, evidence, detail },
                None => Record::WorkerReturned { worker: id },
            });
        }
        if reach != old_reach {
            self.copies.retain(|_, copy| copy.to != id);
            self.review_all_on(id);
        }
    }

    /// A silent machine may only be frozen. Redoing its work can be put off while the others have plenty to do without
    /// it, in every job that it has a part in.
    fn can_wait_for(&self, id: WorkerId) -> bool {
        let (worker, redo_ms) = (&self.workers[&id], self.time_to_redo_ms(id));
        let others = || self.workers.values().filter(|other| other.is_in_rotation());
        let slots = others().map(|other| u64::from(other.slots)).sum::<u64>();
        let has_backlog = |job: &Job| {
            let task_ms = job.queue.first().map_or(0, |next| self.stage(next.task).pace.mean_ms());
            job.queue.len() as u64 * task_ms > BACKLOG_FACTOR * (redo_ms + task_ms) * slots
        };
        let is_starved = |other: &&Worker| !other.attempts.values().any(|it| it.has_started() || it.is_ready);
        self.now - worker.liveness.last_heard < self.config.stall_ms()
            && self.jobs.values().filter(|job| job.workers.contains(&id)).all(has_backlog)
            && others().filter(is_starved).count() * STARVED_ONE_IN < others().count()
    }

    pub(crate) fn review_all_on(&mut self, id: WorkerId) {
        let worker = &self.workers[&id];
        self.stale_tasks.extend(worker.outputs.iter().chain(worker.attempts.keys()));
    }

    fn lose(&mut self, id: WorkerId, evidence: Evidence) {
        if self.workers[&id].exclusion.is_some() {
            self.stragglers.begin_probation(id);
        }
        for attempt in self.attempts_on(id) {
            let may_be_the_cause = evidence == Evidence::Gone && attempt.has_started();
            self.end(attempt, if may_be_the_cause { Ending::Died } else { Ending::Interrupted });
        }
        self.forget_connection(id);
        self.stale_workers.insert(id);
        self.record(Record::WorkerLost { worker: id, evidence });
    }
}
