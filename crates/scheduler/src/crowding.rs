//! Decides which job gives way when the disks cannot hold them all.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::copies::drop_copy;
use crate::disks::{excess_bytes, room_of};
use crate::graph::Job;
use crate::state::{NEGLIGIBLE_ONE_IN, State};
use crate::vocabulary::*;
use crate::worker::Worker;
use crate::{attempts, homes, overflow};

/// Gives an urgent job all the room that this one takes. Nobody knows whether that will be enough, so this one does not fail
/// for it. None of its tasks runs until it is resumed, and then it redoes what it needs.
pub(crate) fn set_aside(state: &mut State, id: JobId, urgent: JobId) {
    let Some(job) = state.jobs.get_mut(&id) else { return };
    job.makes_room_for = Some(urgent);
    for task in job.tasks(id).map(|(task, _)| task).collect::<Vec<_>>() {
        state.attempts_of(task).into_iter().for_each(|attempt| attempts::preempt(state, attempt, urgent));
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

/// Sets less urgent jobs aside until these workers have room, from the least urgent and then the largest. Returns those jobs.
pub(crate) fn clear_for(state: &mut State, urgent: JobId, workers: &[WorkerId]) -> Vec<JobId> {
    let mut held = BTreeMap::<JobId, u64>::new();
    for &task in workers.iter().flat_map(|id| &state.workers[id].outputs) {
        *held.entry(task.job).or_default() += state.task(task).output_bytes();
    }
    let room: u64 = workers.iter().filter_map(|id| room_of(&state.workers[id])).sum();
    held.retain(|job, bytes| {
        state.jobs[job].priority < state.jobs[&urgent].priority && *bytes >= room / NEGLIGIBLE_ONE_IN
    });
    let mut jobs: Vec<JobId> = held.keys().copied().collect();
    jobs.sort_by_key(|job| (state.jobs[job].priority, Reverse(held[job])));
    jobs.retain(|&job| {
        let is_crowded = workers.iter().any(|id| excess_bytes(&state.workers[id]) > 0);
        if is_crowded {
            set_aside(state, job, urgent);
        }
        is_crowded
    });
    jobs
}

/// An urgent job without a task to run is not waited for, since it may itself wait for something that the other holds.
pub(crate) fn resume_jobs_that_made_room(state: &mut State) {
    let needs_room = |job: &Job| job.makes_room_for.is_some() || job.stages.iter().any(|stage| stage.must_run > 0);
    let is_due = |job: &Job| {
        let keeps_it_aside = |urgent: &Job| urgent.priority > job.priority && needs_room(urgent);
        job.makes_room_for.is_some_and(|urgent| !state.jobs.get(&urgent).is_some_and(keeps_it_aside))
    };
    for id in state.jobs.iter().filter(|(_, job)| is_due(job)).map(|(&id, _)| id).collect::<Vec<_>>() {
        state.job_mut(id).makes_room_for = None;
        state.stale_tasks.extend(state.jobs[&id].tasks(id).map(|(task, _)| task));
    }
}

/// When every disk stays full, but for those that hang, only ending a job can make room.
pub(crate) fn fail_a_job_if_all_disks_stay_full(state: &mut State) {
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
    if let Some(job) = overflow::job_kept_from_store(state) {
        overflow::try_store_again(state, job);
    } else if let Some(job) = state.job_that_makes_room() {
        state.fail_job(job, "every worker's disk is full".into());
        // The next job is given time to use the room that this one leaves, if it leaves any.
        if state.jobs[&job].shuffle_bytes > 0 {
            restart_grace(state);
        }
    }
}

pub(crate) fn restart_grace(state: &mut State) {
    let full = state.workers.values_mut().filter_map(|worker| worker.disk_full_since.as_mut());
    full.for_each(|since| *since = state.now);
}
