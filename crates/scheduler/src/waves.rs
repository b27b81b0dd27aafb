//! Has a home fetch its tasks' input a little ahead of them, where its disk has no room for all of it at once.
//!
//! A home may fill two thirds of the room that its outputs leave. Whenever its tasks have used up half of that, it fetches the input
//! of the next ones, as one *wave*. Their buckets are neighbours, so each producer's part of a wave is one read.
//!
//! On ample disks the first wave is everything.

use crate::estimates::DECODED_PER_FETCHED_BYTE;
use crate::queue::Group;
use crate::state::State;
use crate::vocabulary::*;

/// A prefetch of up to this part of a worker's memory stays there, and needs no disk.
const IN_MEMORY_ONE_IN: u64 = 32;

/// How much the worker may have prefetched.
fn room(state: &State, home: WorkerId) -> u64 {
    part_of(state, home, DiskSpace::spare_bytes)
}

/// How much more it may begin to prefetch now, if it will also write this much.
pub(crate) fn free_room(state: &State, home: WorkerId, unwritten_bytes: u64) -> u64 {
    part_of(state, home, |disk| disk.free_bytes.saturating_sub(unwritten_bytes))
}

fn part_of(state: &State, home: WorkerId, bytes: impl Fn(DiskSpace) -> u64) -> u64 {
    let worker = &state.workers[&home];
    worker.disk.map_or(u64::MAX, |disk| bytes(disk) / 3 * 2).max(worker.memory / IN_MEMORY_ONE_IN)
}

/// About what a home keeps for the task. Either estimate may be too low: rows may pack badly, and buckets may be uneven.
pub(crate) fn input_bytes(state: &State, task: TaskId) -> u64 {
    let share = |Dependency { stage, producers, buckets }: &Dependency| {
        let stage = state.stage(TaskId { stage: *stage, ..task });
        let buckets = buckets.len() as f64 / f64::from(stage.shape.buckets).max(buckets.len().max(1) as f64);
        (stage.totals.mean_output_bytes() as f64 * producers.len() as f64 * buckets) as u64
    };
    let by_buckets: u64 = state.stage(task).own_inputs(task.index).map(share).sum();
    by_buckets.max(state.shape(task).input_bytes / DECODED_PER_FETCHED_BYTE)
}

/// As many of the first of these tasks as have this much input, and at least one.
fn fill(state: &State, tasks: impl Iterator<Item = TaskId>, room: u64) -> Vec<TaskId> {
    let mut bytes = 0u64;
    let fits = |&(position, task): &(usize, TaskId)| {
        bytes = bytes.saturating_add(input_bytes(state, task));
        position == 0 || bytes <= room
    };
    tasks.enumerate().take_while(fits).map(|(_, task)| task).collect()
}

/// Those of a home's new tasks whose input it fetches at once. No task starts before its wave is whole, so the first is small.
pub(crate) fn first(state: &State, home: WorkerId, tasks: &[TaskId]) -> Vec<TaskId> {
    let (room, mut tasks) = (room(state, home), tasks.to_vec());
    if tasks.iter().map(|&task| input_bytes(state, task)).fold(0, u64::saturating_add) <= room {
        return tasks;
    }
    tasks.sort_by_key(|&task| (state.seat(task).smallness, task));
    fill(state, tasks.into_iter(), room / 4)
}

/// The tasks of one stage whose input the home should begin to fetch now, if any.
pub(crate) fn next(state: &State, job: JobId, home: WorkerId) -> Vec<TaskId> {
    let known = &state.jobs[&job];
    if !known.homes_in_waves.contains(&home) {
        return Vec::new();
    }
    let mut tasks = known.queue.group(Group::Home(home)).iter().map(|entry| entry.task).peekable();
    let (room, mut held) = (room(state, home), 0);
    while let Some(task) = tasks.next_if(|&task| held <= room / 2 && !state.seat(task).awaits_a_wave) {
        held += input_bytes(state, task);
    }
    let Some(&first) = tasks.peek().filter(|_| held <= room / 2) else { return Vec::new() };
    let alike = tasks.take_while(|&task| task.stage == first.stage && state.seat(task).awaits_a_wave);
    // What it prefetches for other stages takes room too.
    fill(state, alike, free_room(state, home, 0).min(room - held))
}
