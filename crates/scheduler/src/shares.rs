//! Says whose turn it is: slots go to priorities by weight, then evenly to users, then evenly to each user's jobs.
//!
//! This is hierarchical fair queueing. Each priority, user and job has a *lead*: how much more slot time it has had
//! than the one beside it that was served last. The lowest lead goes next, tier by tier. A lead has a lower bound, so
//! that nobody saves up time while wanting none.
//!
//! An attempt is charged its expected time when it is launched, or else a whole cluster that comes free at once would
//! go to one job. The charge is corrected as the attempt overruns, and when it ends.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use crate::estimates::expected_ms;
use crate::queue::QueuedTask;
use crate::state::State;
use crate::vocabulary::*;

/// How many times the slots of one priority the next higher priority gets.
pub(crate) const PRIORITY_WEIGHT: f64 = 12.0;
/// How much slot time a newcomer is owed, which is enough for a small query. Nobody saves up more than this.
const CREDIT_MS: f64 = 200.0;

#[derive(Default)]
pub(crate) struct Shares {
    /// For each live job, the leads of its priority, of its user within that priority, and of the job itself. Jobs that
    /// have a priority or a user in common have equal copies of its lead. Each is in slot time, whatever the priority.
    leads: BTreeMap<JobId, [f64; 3]>,
    charges: BTreeMap<(WorkerId, AttemptId), Charge>,
}

/// What an attempt has been charged so far.
#[derive(Clone, Copy)]
struct Charge {
    ms: Millis,
    /// What it was charged at its launch, if no other job wanted a slot then. The bound on their leads soon forgets such a
    /// charge, so a refund for finishing early would put the job ahead of a more urgent one that has come meanwhile.
    uncontended_ms: Millis,
}

/// How many of their three leads two jobs have in common.
fn common_tiers(state: &State, a: JobId, b: JobId) -> usize {
    let (one, other) = (&state.jobs[&a], &state.jobs[&b]);
    [one.priority == other.priority, one.user == other.user, a == b].into_iter().take_while(|&same| same).count()
}

/// How much of one job's slot time counts as much as a millisecond of the other's. Only the difference of the priorities matters.
fn weight(state: &State, job: JobId, other: JobId) -> f64 {
    PRIORITY_WEIGHT.powi(state.jobs[&job].priority.saturating_sub(state.jobs[&other].priority).clamp(-16, 16))
}

/// How many of the slots each job is due at this moment, if it wants so many. What one does not want goes to those beside it.
pub(crate) fn divide(state: &State, wanted: &BTreeMap<JobId, usize>) -> BTreeMap<JobId, f64> {
    let mut jobs: Vec<JobId> = wanted.keys().copied().collect();
    jobs.sort_by_key(|job| (state.jobs[job].priority, &state.jobs[job].user));
    let mut groups = vec![(&jobs[..], state.schedulable_slots() as f64)];
    for tier in 0..3 {
        let mut parts = Vec::new();
        for (group, mut slots) in groups {
            let claim = |part: &[JobId]| {
                let count: f64 = part.iter().map(|job| wanted[job] as f64).sum();
                (count, weight(state, part[0], group[group.len() - 1]))
            };
            let chunks = group.chunk_by(|&a, &b| common_tiers(state, a, b) > tier);
            let mut claims: Vec<_> = chunks.map(|part| (part, claim(part))).collect();
            claims.sort_by(|(_, a), (_, b)| (a.0 / a.1).total_cmp(&(b.0 / b.1)));
            for (at, &(part, (count, weight))) in claims.iter().enumerate() {
                let weights: f64 = claims[at..].iter().map(|(_, (_, weight))| weight).sum();
                let share = count.min(slots * (weight / weights));
                slots -= share;
                parts.push((part, share));
            }
        }
        groups = parts;
    }
    groups.into_iter().map(|(job, share)| (job[0], share)).collect()
}

impl Shares {
    /// Of the tasks that head their jobs' queues and fit, returns that of the job whose turn it is. Only the first of each `line` counts.
    pub fn next_task(&self, state: &State, fits: impl Fn(QueuedTask) -> bool) -> Option<QueuedTask> {
        let held_back = state.curb.held_back(state);
        let mut lines = Vec::new();
        let heads = state.jobs.values().filter_map(|job| Some((job, job.queue.first()?)));
        heads
            .filter(|&(job, head)| {
                let line = job.behind.map_or(head.task.job, |it| it.first);
                let goes = !lines.contains(&line) && !held_back.contains(&head.task.job) && fits(head);
                lines.extend((goes && job.writes).then_some(line));
                goes
            })
            .map(|(_, head)| head)
            .min_by(|a, b| self.compare(state, a.task.job, b.task.job))
    }

    /// The job whose turn comes first is the lesser.
    pub fn compare(&self, state: &State, a: JobId, b: JobId) -> Ordering {
        let [priority, user, job] = self.leads[&b];
        self.leads[&a].partial_cmp(&[priority * weight(state, a, b), user, job]).expect("a lead is a number")
    }

    /// Called when a job is new to this scheduler, or has a new priority.
    pub fn handle_job_submitted(&mut self, state: &State, job: JobId) {
        let mut own = [-CREDIT_MS; 3];
        for (&other, leads) in self.leads.iter().filter(|(other, _)| **other != job) {
            let tiers = common_tiers(state, job, other);
            own[..tiers].copy_from_slice(&leads[..tiers]);
        }
        self.leads.insert(job, own);
    }

    pub fn handle_job_ended(&mut self, job: JobId) {
        self.leads.remove(&job);
        self.charges.retain(|(_, attempt), _| attempt.task.job != job);
    }

    pub fn handle_launch(&mut self, state: &State, worker: WorkerId, attempt: AttemptId) {
        // In each tier, this job's rivals are now measured from it.
        let [priority, user, own] = self.leads[&attempt.task.job];
        let top = self.leads.keys().copied().max_by_key(|job| state.jobs[job].priority).expect("this job has a lead");
        for (&job, leads) in &mut self.leads {
            let tiers = common_tiers(state, job, attempt.task.job) + 1;
            // The credit of a far lower priority must not become hours of lead for the higher ones. The limit is scaled as
            // the leads are, so that their order stays as it was.
            let limit = -CREDIT_MS * PRIORITY_WEIGHT * weight(state, job, top);
            let priority = (priority * weight(state, job, attempt.task.job)).max(limit);
            leads
                .iter_mut()
                .zip([priority, user, own])
                .take(tiers)
                .for_each(|(lead, served)| *lead = (*lead - served).max(-CREDIT_MS));
        }
        let rivals = state.jobs.iter().filter(|(id, job)| **id != attempt.task.job && job.queue.first().is_some());
        let (job, top_rival) = (&state.jobs[&attempt.task.job], rivals.map(|(_, job)| job.priority).max());
        // Until a task of the job has finished, any may be long. At no cost, a low priority's credit would buy every slot.
        let is_untried = top_rival > Some(job.priority)
            && job.active_attempts > 1
            && job.stages.iter().all(|stage| stage.totals.attempts == 0);
        let ms = if is_untried { CREDIT_MS as Millis } else { expected_ms(state, attempt.task).max(1) };
        self.charges
            .insert((worker, attempt), Charge { ms: 0, uncontended_ms: if top_rival.is_some() { 0 } else { ms } });
        self.set_charge(state, worker, attempt, ms);
    }

    /// Corrects an attempt's charge to the time that it took.
    pub fn handle_attempt_finished(&mut self, state: &State, worker: WorkerId, attempt: AttemptId, slot_ms: Millis) {
        let is_outranked = state.jobs.values().any(|job| job.priority > state.jobs[&attempt.task.job].priority);
        let kept = self.charges.get(&(worker, attempt)).filter(|_| is_outranked);
        self.settle(state, worker, attempt, slot_ms.max(kept.map_or(0, |charge| charge.uncontended_ms)));
    }

    fn settle(&mut self, state: &State, worker: WorkerId, attempt: AttemptId, slot_ms: Millis) {
        self.set_charge(state, worker, attempt, slot_ms);
        self.charges.remove(&(worker, attempt));
    }

    pub fn handle_tick(&mut self, state: &State) {
        if state.jobs.values().all(|job| job.queue.first().is_none()) {
            // Time that nobody else wanted is not held against a job.
            self.leads.values_mut().for_each(|leads| *leads = [0.0; 3]);
        }
        for ((worker, id), charge) in self.charges.clone() {
            match state.workers.get(&worker).and_then(|_| state.find_attempt(worker, id)) {
                // It may hang there for good, in a slot that no other job could have had.
                Some(_) if state.workers[&worker].evidence().is_some() => self.set_charge(state, worker, id, 0),
                Some(attempt) => self.set_charge(state, worker, id, charge.ms.max(attempt.running_ms(state.now))),
                // It was withdrawn or lost, and gave the job nothing.
                None => self.settle(state, worker, id, 0),
            }
        }
    }

    fn set_charge(&mut self, state: &State, worker: WorkerId, attempt: AttemptId, ms: Millis) {
        let Some(charge) = self.charges.get_mut(&(worker, attempt)).filter(|it| it.ms != ms) else { return };
        let extra_ms = ms as f64 - std::mem::replace(&mut charge.ms, ms) as f64;
        for (&job, leads) in &mut self.leads {
            let tiers = common_tiers(state, job, attempt.task.job);
            leads.iter_mut().take(tiers).for_each(|lead| *lead += extra_ms);
        }
    }
}
