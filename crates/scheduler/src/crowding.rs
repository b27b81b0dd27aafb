//! Decides which job gives way when the disks cannot hold them all.
//!
//! Jobs have the disks by priority, and then by age. A later one is *set aside* for an earlier one: it gives up all that it has
//! there, and redoes what it needs once the other has no task to run.
//!
//! Invariant: full disks fail a job only while no other holds enough of them to matter. A job waits only for an earlier one, so
//! no waits form a circle.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::api::Record;
use crate::config::TICK_MS;
use crate::copies::drop_copy;
use crate::graph::Job;
use crate::state::{NEGLIGIBLE_ONE_IN, State};
use crate::vocabulary::*;
use crate::worker::Worker;
use crate::{attempts, homes, ledger, overflow};

/// For how long half of the slots must have had full disks before a job gives way to one that is no more urgent.
const PATIENCE_MS: Millis = 1_000;
/// For how long the disks are kept for a job whose next stage is being planned.
const PLANNING_MS: Millis = 10_000;

#[derive(Default)]
pub(crate) struct Crowding {
    /// The time in which half of the slots have had full disks, less that in which they have not.
    full_ms: Millis,
}

impl Crowding {
    pub fn handle_tick(&mut self, state: &mut State) {
        resume_jobs_that_made_room(state);
        let full = state.workers_where(|it| it.disk_full_since.is_some() && !it.saves.are_making_room());
        let full_slots: u64 = full.iter().map(|id| u64::from(state.workers[id].slots.count)).sum();
        let are_full = full_slots > 0 && full_slots >= state.schedulable_slots();
        self.full_ms = if are_full { self.full_ms + TICK_MS } else { self.full_ms.saturating_sub(TICK_MS) };
        if self.full_ms >= PATIENCE_MS {
            self.full_ms = 0;
            if let [first, later @ ..] = &holders(state, &full)[..]
                && needs_room(state, &state.jobs[first])
            {
                clear(state, later.iter().rev().copied().collect(), *first, &full);
            }
        }
        fail_a_job_if_all_disks_stay_full(state);
    }
}

/// The lesser has the disks first.
fn rank(state: &State, job: JobId) -> (Reverse<i32>, JobId) {
    (Reverse(state.jobs[&job].priority), job)
}

/// The jobs that hold enough of these workers' disks to matter, by rank.
fn holders(state: &State, workers: &[WorkerId]) -> Vec<JobId> {
    let mut held = BTreeMap::<JobId, u64>::new();
    for &task in workers.iter().flat_map(|id| &state.workers[id].outputs) {
        *held.entry(task.job).or_default() += state.task(task).output_bytes();
    }
    let room: u64 = workers.iter().filter_map(|id| state.workers[id].most_room_bytes).sum();
    let least = room.max(held.values().sum()) / NEGLIGIBLE_ONE_IN;
    let mut jobs: Vec<JobId> = held.into_iter().filter(|&(_, bytes)| bytes > least).map(|(job, _)| job).collect();
    jobs.sort_by_key(|&job| rank(state, job));
    jobs
}

/// Gives another job all the room that this one takes. Nobody knows whether that will be enough, so this one does not fail
/// for it. None of its tasks runs until it is resumed, and then it redoes what it needs.
pub(crate) fn set_aside(state: &mut State, id: JobId, by: JobId) {
    let Some(job) = state.jobs.get(&id) else { return };
    let tasks: Vec<TaskId> = job.tasks(id).map(|(task, _)| task).collect();
    if job.makes_room_for != Some(by) {
        ledger::record(state, Record::JobSetAside { job: id, by });
    }
    for task in tasks {
        state.attempts_of(task).into_iter().for_each(|attempt| attempts::preempt(state, attempt, by));
        for holder in state.task(task).holders.clone() {
            state.stage_mut(task).is_evicted |= !state.task(task).is_saved;
            drop_copy(state, task, holder);
        }
        state.set_home(task, None);
        state.task_mut(task).failures.excused = 0;
        state.stale_tasks.insert(task);
    }
    (0..state.jobs[&id].stages.len() as StageId).for_each(|stage| homes::release_stage(state, id, stage));
}

/// Sets these jobs aside in turn until a third of each worker's room is free. Returns those that it took.
fn clear(state: &mut State, mut jobs: Vec<JobId>, by: JobId, workers: &[WorkerId]) -> Vec<JobId> {
    let is_crowded = |worker: &Worker| worker.disk.is_some_and(|disk| 2 * disk.spare_bytes() < disk.output_bytes);
    jobs.retain(|&job| {
        let is_needed = workers.iter().any(|id| is_crowded(&state.workers[id]));
        if is_needed {
            set_aside(state, job, by);
        }
        is_needed
    });
    jobs
}

/// Sets less urgent jobs aside until these workers have room, from the least urgent and then the youngest. Returns those jobs.
pub(crate) fn clear_for(state: &mut State, urgent: JobId, workers: &[WorkerId]) -> Vec<JobId> {
    let is_less_urgent = |job: &JobId| state.jobs[job].priority < state.jobs[&urgent].priority;
    let jobs = holders(state, workers).into_iter().rev().filter(is_less_urgent).collect();
    clear(state, jobs, urgent, workers)
}

/// Called when one of the job's tasks has filled every disk that it was given. Returns whether it is to try again with more room.
///
/// It takes the room of its equals only once. Otherwise a task that fits nowhere would stop each newcomer, and never fail.
pub(crate) fn find_room_for(state: &mut State, job: JobId) -> bool {
    let is_less_urgent = |other: &JobId| state.jobs[other].priority < state.jobs[&job].priority;
    if let Some(other) = state.job_that_makes_room().filter(is_less_urgent) {
        state.displaced_jobs.insert(other, job);
        return true;
    }
    let mut others = holders(state, &state.workers_where(|_| true));
    others.retain(|&other| other != job);
    match others.first() {
        Some(&first) if rank(state, first) < rank(state, job) => _ = state.displaced_jobs.insert(job, first),
        Some(_) if !std::mem::replace(&mut state.job_mut(job).has_displaced_equals, true) => {
            state.displaced_jobs.extend(others.into_iter().map(|other| (other, job)));
        }
        _ => return false,
    }
    true
}

/// A job without a task to run is not waited for long, since it may itself wait for something that the other holds.
fn needs_room(state: &State, job: &Job) -> bool {
    let has_next_stage = || job.stages.iter().any(|stage| !stage.shape.durable && stage.awaits_a_reader());
    job.makes_room_for.is_some() || has_work(job) || (state.now < job.last_had_work + PLANNING_MS && has_next_stage())
}

fn has_work(job: &Job) -> bool {
    job.stages.iter().any(|stage| stage.must_run > 0)
}

fn resume_jobs_that_made_room(state: &mut State) {
    state.jobs.values_mut().filter(|job| has_work(job)).for_each(|job| job.last_had_work = state.now);
    let is_due = |&(&id, job): &(&JobId, &Job)| {
        let keeps_it_aside =
            |by| state.jobs.get(&by).is_some_and(|it| rank(state, by) < rank(state, id) && needs_room(state, it));
        job.makes_room_for.is_some_and(|by| !keeps_it_aside(by))
    };
    for job in state.jobs.iter().filter(is_due).map(|(&id, _)| id).collect::<Vec<_>>() {
        ledger::record(state, Record::JobContinued { job });
    }
}

/// When every disk stays full, but for those that hang, only a job that goes can make room.
fn fail_a_job_if_all_disks_stay_full(state: &mut State) {
    // What a worker said before an absence may no longer hold, so only the time during which it keeps saying so counts.
    let stays_full = |worker: &Worker| {
        let since = worker.disk_full_since.map(|since| since.max(worker.liveness.steady_since));
        let has_lasted = since.is_some_and(|since| worker.liveness.last_heard >= since + state.config.grace_ms);
        has_lasted && !worker.saves.are_making_room()
    };
    let has_no_room = |worker: &Worker| stays_full(worker) || worker.reported_stall_ms() >= state.config.grace_ms;
    if state.expects_a_replacement()
        || !state.workers.values().all(has_no_room)
        || !state.workers.values().any(stays_full)
    {
        return;
    }
    let holders = holders(state, &state.workers_where(|_| true));
    if let Some(job) = overflow::job_kept_from_store(state) {
        overflow::try_store_again(state, job);
    } else if let [first, later @ ..] = &holders[..]
        && !later.is_empty()
    {
        later.iter().for_each(|&job| set_aside(state, job, *first));
        restart_grace(state);
    } else if let Some(job) = holders.first().copied().or_else(|| state.job_that_makes_room()) {
        state.fail_job(job, "every worker's disk is full".into());
    }
}

/// The other jobs are given time to use the room that this one leaves, if it leaves any. Workers say only later that they have it.
pub(crate) fn handle_job_ending(state: &mut State, job: JobId) {
    if state.jobs[&job].shuffle_bytes > 0 {
        restart_grace(state);
    }
}

pub(crate) fn restart_grace(state: &mut State) {
    let full = state.workers.values_mut().filter_map(|worker| worker.disk_full_since.as_mut());
    full.for_each(|since| *since = state.now);
}
