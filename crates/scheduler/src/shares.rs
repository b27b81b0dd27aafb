//! Says whose turn it is: slots go to priorities by weight, then evenly to users, then evenly to each user's jobs.
//!
//! The choice evens out attempts, but an attempt that is queued ahead holds no slot, and how long it waits depends on
//! its worker and on the others' tasks. Nor do shares come out in whole slots. A slot that a job frees goes back to that
//! job, so either error would last. Each job therefore has a *lead*, which grows for as long as it holds more than its
//! due, and which counts as attempts.
//!
//! Only large jobs with tasks in the queue *contend*. The others keep what they hold.

use std::collections::BTreeMap;

use crate::graph::{Job, Ticket};
use crate::*;

/// How many times the slots of one priority the next higher priority gets.
const PRIORITY_WEIGHT: f64 = 12.0;
/// How much of an error is added to the lead while every slot runs one task. More would overshoot, as a launch takes
/// about that long to show.
const GAIN: f64 = 0.25;

struct Claim<'a> {
    id: JobId,
    job: &'a Job,
    held: f64,
    contends: bool,
    due: f64,
}

/// Whether two jobs go together when slots are divided between priorities, then users, then jobs.
type Tier = fn(&Job, &Job) -> bool;
const TIERS: [Tier; 3] = [|a, b| a.priority == b.priority, |a, b| a.user == b.user, |_, _| false];

impl Job {
    /// The attempts that count against it. A job with none always goes first, so none starves.
    fn share(&self) -> f64 {
        if self.active == 0 { 0.0 } else { (f64::from(self.active) + self.lead).max(0.0) }
    }

    /// On one slot, in the stage that heads its queue. Zero until that is known.
    fn tasks_per_tick(&self) -> f64 {
        let pace = self.queue.first().map(|ticket| &self.stages[ticket.task.stage as usize].pace);
        pace.map_or(0.0, |pace| (pace.attempts * TICK_MS) as f64 / pace.compute_ms.max(1) as f64)
    }
}

impl Scheduler {
    /// Of the tasks that head their jobs' queues and fit, that of the job which is furthest below its share.
    pub(crate) fn next_ticket(&self, fits: impl Fn(Ticket) -> bool) -> Option<Ticket> {
        let candidates: Vec<(&Job, Ticket)> = (self.jobs.values())
            .filter_map(|job| Some((job, *job.queue.first()?)))
            .filter(|&(_, ticket)| fits(ticket))
            .collect();
        if candidates.len() <= 1 {
            return candidates.first().map(|&(_, ticket)| ticket);
        }
        let mut by_priority = BTreeMap::<i32, f64>::new();
        let mut by_user = BTreeMap::<(i32, &str), f64>::new();
        for job in self.jobs.values() {
            *by_priority.entry(job.priority).or_default() += job.share();
            *by_user.entry((job.priority, &job.user)).or_default() += job.share();
        }
        let share = |job: &Job| {
            let of_priority = by_priority[&job.priority] / weight(job.priority);
            // Floats that are not negative sort as their bits do.
            ([of_priority, by_user[&(job.priority, job.user.as_str())], job.share()].map(f64::to_bits), job.turn)
        };
        candidates.into_iter().min_by_key(|(job, _)| share(job)).map(|(_, ticket)| ticket)
    }

    /// Time is counted in tasks, so that those of a minute are steered as gently as those of a second. They are the
    /// tasks that a tick would see if each job held its due. Those that it really sees are more while a job of short
    /// tasks is ahead, so that job's gains would count for more than its losses.
    pub(crate) fn update_leads(&mut self) {
        let contends = |id: JobId| !self.jobs[&id].queue.is_empty() && !self.is_small(id);
        if self.jobs.keys().filter(|&&id| contends(id)).count() < 2 {
            return self.jobs.values_mut().for_each(|job| job.lead = 0.0);
        }
        let mut held = BTreeMap::<JobId, f64>::new();
        for attempt in self.workers.values().flat_map(|worker| worker.attempts.values()) {
            *held.entry(attempt.id.task.job).or_default() += f64::from(attempt.has_started());
        }
        let claim =
            |(&id, job)| Claim { id, job, held: *held.get(&id).unwrap_or(&0.0), contends: contends(id), due: 0.0 };
        let mut claims: Vec<Claim> = self.jobs.iter().map(claim).collect();
        claims.sort_by_key(|claim| (claim.job.priority, &claim.job.user));
        let slots = held.values().sum();
        divide(slots, &mut claims, &TIERS);

        let tasks: f64 = claims.iter().map(|claim| claim.due * claim.job.tasks_per_tick()).sum();
        let step = GAIN * (tasks / slots.max(1.0)).min(1.0);
        // The bound is for a job that cannot use its due, which must not save it up.
        let lead = |it: &Claim| (it.job.lead + step * (it.held - it.due)).clamp(-2.0 * it.due - 1.0, it.due + 1.0);
        let leads: Vec<_> = claims.iter().map(|it| (it.id, if it.contends { lead(it) } else { 0.0 })).collect();
        leads.into_iter().for_each(|(id, lead)| self.job_mut(id).lead = lead);
    }
}

fn divide(slots: f64, claims: &mut [Claim], tiers: &[Tier]) {
    let [together, lower_tiers @ ..] = tiers else { return claims[0].due = slots };
    let (rivals, content): (Vec<_>, Vec<_>) =
        claims.chunk_by_mut(|a, b| together(a.job, b.job)).partition(|group| group.iter().any(|claim| claim.contends));
    let slots = (slots - content.into_iter().flatten().map(|claim| claim.held).sum::<f64>()).max(0.0);
    let weights: f64 = rivals.iter().map(|group| weight(group[0].job.priority)).sum();
    for group in rivals {
        divide(slots * weight(group[0].job.priority) / weights, group, lower_tiers);
    }
}

fn weight(priority: i32) -> f64 {
    PRIORITY_WEIGHT.powi(priority.clamp(-8, 8))
}
