//! Keeps the slots that jobs really hold to the shares that they are due.
//!
//! Dispatch evens out attempts, but an attempt that is queued ahead holds no slot, and how long it waits depends on
//! its worker and on the others' tasks. Nor do shares come out in whole slots. A slot that a job frees goes back to that
//! job, so either error would last. Each job therefore has a *lead*, which grows for as long as it holds more than its
//! due, and which dispatch counts as attempts.
//!
//! Only large jobs with tasks in the queue *contend*. The others keep what they hold.

use std::collections::BTreeMap;

use crate::graph::Job;
use crate::*;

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

#[derive(Clone, Copy)]
enum Between {
    Priorities,
    Users,
    Jobs,
}

impl Job {
    /// The attempts that count against it. A job with none always goes first, so none starves.
    pub(crate) fn share(&self) -> f64 {
        if self.active == 0 { 0.0 } else { (f64::from(self.active) + self.lead).max(0.0) }
    }
}

impl Scheduler {
    pub(crate) fn weight(&self, priority: i32) -> f64 {
        self.config.priority_weight.powi(priority.clamp(-8, 8))
    }

    /// Time is counted in launches, so that tasks of a minute are steered as gently as those of a second.
    pub(crate) fn update_leads(&mut self) {
        let launches = self.launches - std::mem::replace(&mut self.launches_at_last_tick, self.launches);
        let contends = |id: JobId| !self.jobs[&id].queue.is_empty() && !self.is_small(id);
        if self.jobs.keys().filter(|&&id| contends(id)).count() < 2 {
            return self.jobs.values_mut().for_each(|job| job.lead = 0.0);
        }
        let mut held = BTreeMap::<JobId, f64>::new();
        for &id in self.workers.values().flat_map(|worker| &worker.attempts) {
            *held.entry(id.task.job).or_default() +=
                f64::from(self.find_attempt(id).is_some_and(|it| it.run.is_some()));
        }
        let claim =
            |(&id, job)| Claim { id, job, held: *held.get(&id).unwrap_or(&0.0), contends: contends(id), due: 0.0 };
        let mut claims: Vec<Claim> = self.jobs.iter().map(claim).collect();
        claims.sort_by_key(|claim| (claim.job.priority, &claim.job.user));
        let slots = held.values().sum();
        self.divide(slots, &mut claims, Between::Priorities);

        let step = GAIN * (launches as f64 / slots.max(1.0)).min(1.0);
        // The bound is for a job that cannot use its due, which must not save it up.
        let lead = |it: &Claim| (it.job.lead + step * (it.held - it.due)).clamp(-2.0 * it.due - 1.0, it.due + 1.0);
        let leads: Vec<_> = claims.iter().map(|it| (it.id, if it.contends { lead(it) } else { 0.0 })).collect();
        leads.into_iter().for_each(|(id, lead)| self.job_mut(id).lead = lead);
    }

    fn divide(&self, slots: f64, claims: &mut [Claim], between: Between) {
        let together = |a: &Claim, b: &Claim| match between {
            Between::Priorities => a.job.priority == b.job.priority,
            Between::Users => a.job.user == b.job.user,
            Between::Jobs => false,
        };
        let (rivals, content): (Vec<_>, Vec<_>) =
            claims.chunk_by_mut(together).partition(|group| group.iter().any(|claim| claim.contends));
        let slots = (slots - content.into_iter().flatten().map(|claim| claim.held).sum::<f64>()).max(0.0);
        let weights: f64 = rivals.iter().map(|group| self.weight(group[0].job.priority)).sum();
        for group in rivals {
            let due = slots * self.weight(group[0].job.priority) / weights;
            match between {
                Between::Priorities => self.divide(due, group, Between::Users),
                Between::Users => self.divide(due, group, Between::Jobs),
                Between::Jobs => group[0].due = due,
            }
        }
    }
}
