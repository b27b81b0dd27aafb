//! Says how much disk a job will take, and stops one that cannot fit before it has filled the disks.
//!
//! A stage's first tasks may be unlike the rest, as where a filter passes only the first files. So they only raise the
//! question, and tasks from all over the stage then go first to answer it. The answer leaves out all that a job can do without.
//!
//! A job that is too large launches nothing more. It fails once no room has been added for the grace.

use std::collections::BTreeMap;

use crate::api::Record;
use crate::graph::{Job, Stage, Task};
use crate::state::State;
use crate::vocabulary::*;
use crate::{disks, ledger, overflow};

/// The sample has one task in this many of a stage, within these bounds.
const SAMPLE_ONE_IN: usize = 4;
const FEWEST_SAMPLES: usize = 4;
const MOST_SAMPLES: usize = 32;
/// A sample may be too high by one part in this many.
const ERROR_ONE_IN: u64 = 5;
const REVIEW_MS: Millis = 500;

/// The size of the stage's whole output, if the other tasks write as much for their input as those that have finished.
fn stage_bytes(stage: &Stage) -> u64 {
    match stage.totals.input_bytes {
        _ if stage.shape.durable => 0,
        0 => stage.bytes(),
        read => (stage.totals.output_bytes as f64 / read as f64 * stage.input_bytes as f64) as u64,
    }
}

/// What the stages that are being read, or have yet to be, take once they are whole.
pub(crate) fn bytes_in_use(job: &Job) -> u64 {
    let is_kept = |stage: &&Stage| job.makes_room_for.is_none() && job.is_in_use(stage);
    job.stages.iter().filter(is_kept).map(stage_bytes).fold(0, u64::saturating_add)
}

/// What the job takes with all its lineage, if its next shuffle is as large as what that will read.
pub(crate) fn peak_bytes(job: &Job) -> u64 {
    let next = job.stages.iter().filter(|stage| stage.awaits_a_reader());
    job.stages.iter().chain(next).map(stage_bytes).fold(0, u64::saturating_add)
}

#[derive(Default)]
pub(crate) struct Forecasts {
    /// The most room that there has been in each job's life, and since when. A fleet that has shrunk may grow again.
    rooms: BTreeMap<JobId, (u64, Millis)>,
    next_review: Millis,
}

impl Forecasts {
    pub fn handle_tick(&mut self, state: &mut State) {
        for worker in state.workers.values_mut() {
            let room = disks::room_of(worker);
            worker.most_room_bytes = worker.most_room_bytes.max(room);
        }
        if state.now < self.next_review {
            return;
        }
        self.next_review = state.now + REVIEW_MS;
        self.rooms.retain(|job, _| state.jobs.contains_key(job));
        let present = room_bytes(state);
        for id in state.jobs.keys().copied().collect::<Vec<_>>() {
            let (room, grew_at) = self.rooms.entry(id).or_default();
            // The store's room changes a little all the time.
            if let Some(present) = present.filter(|present| *present > room.saturating_add(*room / 100)) {
                (*room, *grew_at) = (present, state.now);
            }
            let needed =
                if present.is_some() && bytes_in_use(&state.jobs[&id]) > *room { least_bytes(state, id) } else { 0 };
            let Some(since) = state.jobs[&id].too_large_since.or(Some(state.now)).filter(|_| needed > *room) else {
                state.job_mut(id).too_large_since = None;
                continue;
            };
            if state.job_mut(id).too_large_since.replace(since).is_none() {
                ledger::record(state, Record::JobTooLarge { job: id, needed_bytes: needed, room_bytes: *room });
            }
            if state.now >= since.max(*grew_at) + state.config.grace_ms {
                state.fail_job(id, format!("the workers' disks cannot hold this job: {}", shortfall(needed, *room)));
            }
        }
    }
}

/// The figures and the remedy, in words for users.
pub fn shortfall(needed_bytes: u64, room_bytes: u64) -> String {
    let [needed, room] = [needed_bytes, room_bytes].map(|bytes| match bytes as f64 / f64::from(1 << 20) {
        mib if mib < 1024.0 => format!("{mib:.1} MiB"),
        mib => format!("{:.1} GiB", mib / 1024.0),
    });
    format!(
        "its first tasks show that its shuffles need at least {needed}, and there is room for {room}. Add workers or disk, \
         or give the coordinator an --overflow with room"
    )
}

/// What one job could have of the disks and the store, once the expected workers have come. It is `None` if that is unknown or
/// has no limit.
fn room_bytes(state: &State) -> Option<u64> {
    let disks: u64 = state.workers.values().map(|worker| worker.most_room_bytes).sum::<Option<u64>>()?;
    let slots: u64 = state.workers.values().map(|worker| u64::from(worker.slots.count)).sum();
    let disks = (disks.checked_div(slots)?).saturating_mul(slots.max(state.config.expected_slots));
    let unused = if overflow::is_open(state) { state.store.room_bytes? } else { 0 };
    Some(state.jobs.values().map(|job| job.saved_bytes).fold(disks.saturating_add(unused), u64::saturating_add))
}

/// The most that the job must hold at once for any stage that is under way, as far as the samples show.
fn least_bytes(state: &mut State, job: JobId) -> u64 {
    let (slots, mut least) = (state.schedulable_slots(), 0);
    for id in 0..state.jobs[&job].stages.len() as StageId {
        let stage = &state.jobs[&job].stages[id as usize];
        if stage.is_finished() || stage.is_void || stage.shape.durable {
            continue;
        }
        let Some(bytes) = sampled_bytes(state, job, id) else { continue };
        let stages = &state.jobs[&job].stages;
        let tasks = &stages[id as usize].shape.tasks;
        // An input that tasks read from every producer stays until the last of them has started.
        let is_whole = |input: &&Dependency| input.producers.len() == stages[input.stage as usize].tasks.len();
        let mut inputs: Vec<StageId> =
            tasks[tasks.len() / 2].dependencies.iter().filter(is_whole).map(|input| input.stage).collect();
        inputs.sort_unstable();
        inputs.dedup();
        let inputs: u64 = inputs.into_iter().map(|input| stage_bytes(&stages[input as usize])).sum();
        let by_then = bytes / tasks.len() as u64 * (tasks.len() as u64).saturating_sub(2 * slots);
        least = least.max(bytes).max(inputs.saturating_add(by_then));
    }
    least
}

/// A low estimate of the stage's output. It is `None` until the sample has finished, which is moved to the head of the queue.
fn sampled_bytes(state: &mut State, job: JobId, stage: StageId) -> Option<u64> {
    let count = state.jobs[&job].stages[stage as usize].tasks.len();
    let samples = Some((count / SAMPLE_ONE_IN).min(MOST_SAMPLES)).filter(|&samples| samples >= FEWEST_SAMPLES)?;
    let mut sample: Vec<TaskId> =
        (0..samples).map(|at| TaskId { job, stage, index: ((2 * at + 1) * count / (2 * samples)) as u32 }).collect();
    if sample.iter().any(|&task| state.task(task).product.is_none()) {
        for task in sample {
            let urgency = state.seat(task).queued;
            state.set_queued(task, None);
            state.seat_mut(task).smallness = 0;
            state.set_queued(task, urgency);
        }
        return None;
    }
    // One task may have a hot key.
    sample.sort_by_key(|&task| state.task(task).output_bytes());
    sample.pop();
    let written: u64 = sample.iter().map(|&task| state.task(task).output_bytes()).sum();
    let read: f64 = sample.iter().map(|&task| state.shape(task).input_bytes as f64).sum();
    let Stage { tasks, shape, .. } = &state.jobs[&job].stages[stage as usize];
    let of_task = |(task, shape): (&Task, &TaskShape)| {
        let expected = (written as f64 * shape.input_bytes as f64 / read.max(1.0)) as u64;
        task.product.map_or(expected - expected / ERROR_ONE_IN, |product| product.bytes)
    };
    Some(tasks.iter().zip(&shape.tasks).map(of_task).fold(0, u64::saturating_add))
}
