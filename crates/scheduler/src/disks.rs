//! Makes room on the workers' disks, before they are full.
//!
//! An output that has been read is kept because it shortens reruns. Once a worker's outputs take too much of the room that
//! they have, those are *evicted* whose loss would cost the least. Prefetched input, spills and other people's files make
//! that room smaller.
//!
//! A loss that reaches back to evicted outputs has whole stages redone, which would not fit all at once. So they take
//! turns, in the order in which they first ran.
//!
//! If there is a store, the outputs that are still in use and take too much room are saved there, and then go as well.
//!
//! Invariant: no task that is computing, or that could start, loses the last copy of an input here, unless its job is set aside.

use crate::api::Ending;
use crate::copies::drop_copy;
use crate::graph::{Job, Stage};
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::{Attempt, Reachability, Worker};
use crate::{attempts, checkpoints, homes, need, overflow};

/// One part in this many of the outputs' room is kept free, for what tasks and prefetches are about to write.
const FREE_ONE_IN: u64 = 3;
/// With a store, there is room for this many more outputs of each slot, at the least.
const OUTPUTS_AHEAD: u64 = 3;

/// What an output is still good for, from the least to the most. The last two go only from a disk that is full.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    AfterSeveralLosses,
    /// It spares readers the way to the store.
    BesideTheStore,
    AfterOneLoss,
    AsSecondCopy,
    /// It will be read, but by a stage that is not yet planned, or that waits for an earlier one to be redone.
    Later,
}

/// By how much the worker's outputs take more than they should.
pub(crate) fn excess_bytes(worker: &Worker) -> u64 {
    let wanted = |disk: DiskSpace| (disk.free_bytes + disk.output_bytes) / FREE_ONE_IN;
    worker.disk.map_or(0, |disk| wanted(disk).saturating_sub(disk.free_bytes))
}

/// The same, or more on a disk that holds only a few outputs. A save takes a while, and meanwhile each slot writes on.
fn bytes_to_save(state: &State, id: WorkerId) -> u64 {
    let worker = state.workers.get(&id).filter(|_| state.config.has_overflow);
    let lacking = |worker: &Worker| {
        let wanted = OUTPUTS_AHEAD * u64::from(worker.slots.count) * worker.largest_output_bytes;
        worker.disk.map_or(0, |disk| wanted.saturating_sub(disk.free_bytes)).max(excess_bytes(worker))
    };
    worker.map_or(0, lacking)
}

pub(crate) fn handle_heartbeat(state: &mut State, id: WorkerId, heartbeat: &Heartbeat) {
    state.workers.entry(id).and_modify(|worker| worker.disk = heartbeat.disk);
    // Tasks would only fail again, until the saves have made room.
    let is_being_emptied = state.workers[&id].disk_full_since.is_some() && state.workers[&id].saves.are_making_room();
    handle_disk_state(state, id, heartbeat.disk_full || is_being_emptied);
}

pub(crate) fn handle_disk_state(state: &mut State, id: WorkerId, is_full: bool) {
    if state.workers[&id].disk_full_since.is_some() != is_full {
        state.worker_mut(id).disk_full_since = is_full.then_some(state.now);
    }
    if is_full {
        // An attempt's own input may be what filled the disk. Uncounted, it could be fetched and dropped for ever.
        let fetches = |it: &Attempt| !it.has_started() && !state.shape(it.id.task).dependencies.is_empty();
        for attempt in state.attempts_on(id).into_iter().filter(fetches).collect::<Vec<_>>() {
            attempts::end(state, attempt, Ending::Failed(Failure::DiskFull));
            state.order(id, Order::Abort(attempt.id));
        }
        attempts::withdraw_unstarted(state, id);
        homes::release_worker(state, id);
    }
    make_room(state, id);
}

/// Evicts the excess. Nobody knows how much a full disk lacked, so that also sheds all that only a loss would ask for.
pub(crate) fn make_room(state: &mut State, id: WorkerId) {
    let is_full = state.workers[&id].disk_full_since.is_some();
    if !is_full && excess_bytes(&state.workers[&id]) == 0 && bytes_to_save(state, id) == 0 {
        return;
    }
    need::review_stale_tasks(state);
    for (good_for, task) in cheapest_first(state, id) {
        let is_crowded = excess_bytes(&state.workers[&id]) > 0;
        let goes = match good_for {
            Use::AfterSeveralLosses | Use::BesideTheStore | Use::AfterOneLoss => {
                is_full || is_crowded || bytes_to_save(state, id) > 0
            }
            Use::AsSecondCopy | Use::Later => is_full && is_crowded,
        };
        if goes {
            state.stage_mut(task).is_evicted |= good_for != Use::BesideTheStore;
            drop_copy(state, task, id);
        }
    }
    if state.config.has_overflow {
        let mut excess = if is_full { u64::MAX } else { bytes_to_save(state, id) };
        for task in state.workers[&id].outputs.clone() {
            if excess > 0 && overflow::save(state, task, id) {
                excess = excess.saturating_sub(state.task(task).output_bytes());
            }
        }
    }
}

/// The outputs that the worker could do without. Among those of one use, all workers begin with the same stage: the one
/// whose bytes are the quickest to make again.
fn cheapest_first(state: &State, id: WorkerId) -> Vec<(Use, TaskId)> {
    let outputs: Vec<TaskId> = state.workers[&id].outputs.iter().copied().collect();
    let mut spare = Vec::new();
    for tasks in outputs.chunk_by(|a, b| a.job == b.job) {
        let job = &state.jobs[&tasks[0].job];
        let (exposed, redone) = (checkpoints::exposed(job), stage_being_redone(job));
        for &task in tasks {
            let stage = state.stage(task);
            let is_elsewhere = |holder| holder != id && state.reachability(holder) == Reachability::Reachable;
            let is_read = !stage.has_readers || stage.unfinished_readers.covers(task.index);
            let good_for = if state.task(task).is_saved {
                Use::BesideTheStore
            } else if !is_read && !stage.awaits_a_reader() {
                if exposed[task.stage as usize] { Use::AfterOneLoss } else { Use::AfterSeveralLosses }
            } else if stage.locations.get(task.index).is_some_and(is_elsewhere) {
                Use::AsSecondCopy
            } else if overflow::is_worth_waiting_for(state, task, id) {
                continue;
            } else if !is_read || redone.is_some_and(|redone| redone < task.stage) {
                Use::Later
            } else {
                continue;
            };
            spare.push((good_for, task));
        }
    }
    let ms_per_gb = |Stage { totals, lineage_ms, .. }: &Stage| {
        ((totals.compute_ms + lineage_ms * totals.attempts) as f64 * 1e9 / totals.output_bytes as f64) as u64
    };
    spare.sort_by_cached_key(|&(good_for, task)| (good_for, ms_per_gb(state.stage(task))));
    spare
}

/// The evicted stage whose turn it is.
fn stage_being_redone(job: &Job) -> Option<StageId> {
    (0..).zip(&job.stages).find(|(_, stage)| stage.is_evicted && stage.must_run > 0).map(|(id, _)| id)
}

/// Whether the task must leave the queue until [`give_next_turn`] comes to its stage.
pub(crate) fn awaits_its_turn(state: &State, task: TaskId) -> bool {
    state.stage(task).is_evicted && stage_being_redone(&state.jobs[&task.job]).is_some_and(|first| first < task.stage)
}

/// Called when an evicted stage has no task left that must run.
pub(crate) fn give_next_turn(state: &mut State, job: JobId) {
    if let Some(stage) = stage_being_redone(&state.jobs[&job]) {
        let missing = &state.jobs[&job].stages[stage as usize].missing;
        state.stale_tasks.extend(missing.iter().map(|&index| TaskId { job, stage, index }));
    }
}

/// The branches of a job start together, and their shuffles would add up. Once those that are under way may crowd the disks, a
/// further scan goes after them and their readers.
pub(crate) fn queue_behind_other_branches(state: &State, job: &Job, new: &mut Stage) {
    let under_way = job.stages.iter().filter(|stage| !stage.is_finished() && !stage.shape.durable);
    let bytes =
        under_way.flat_map(|stage| &stage.shape.tasks).map(|task| task.input_bytes).fold(0, u64::saturating_add);
    let is_scan = || (0..new.tasks.len() as u32).all(|index| new.own_inputs(index).next().is_none());
    // A worker that has just joined has yet to tell its room.
    let room = || state.schedulable_workers().filter_map(|(_, worker)| room_of(worker)).reduce(u64::saturating_add);
    if bytes > 0 && !fits(state, bytes.saturating_mul(FREE_ONE_IN), room()) && is_scan() {
        let behind = (u64::BITS + 1) * job.stages.len() as u32;
        new.seats.iter_mut().for_each(|seat| seat.smallness += behind);
    }
}

/// Whether the disks could hold this much more, beside all that is being read or has yet to be.
pub(crate) fn have_room_for(state: &State, bytes: u64) -> bool {
    fits(state, bytes, state.schedulable_workers().map(|(_, worker)| room_of(worker)).sum())
}

pub(crate) fn room_of(worker: &Worker) -> Option<u64> {
    worker.disk.map(|disk| disk.free_bytes + disk.output_bytes)
}

fn fits(state: &State, bytes: u64, room: Option<u64>) -> bool {
    let in_use = |job: &Job| -> u64 { job.stages.iter().filter(|it| job.is_in_use(it)).map(Stage::bytes).sum() };
    room.is_none_or(|room| bytes.saturating_add(state.jobs.values().map(in_use).sum()) <= room / 10 * 9)
}
