//! The one rule of recovery.
//!
//! An output is *needed* until its readers are planned, and after that while one of them must run and has not started
//! computing. A task must run when its output is needed and no copy is within reach. First runs and reruns are the same
//! thing: nothing here knows that a worker was lost, only that an output has no holder.
//!
//! Whatever changes a fact marks the task as stale, and [`review_stale_tasks`] applies the rule until none is left.
//! A review may make other tasks stale: need flows from readers to producers, and readiness from producers to readers.

use crate::churn::HEDGED_ATTEMPTS;
use crate::config::TICK_MS;
use crate::graph::{Job, Stage};
use crate::prepared::Read;
use crate::queue::{QueuedTask, Urgency, merge};
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::{Attempt, Reachability};
use crate::{attempts, deaths, disks, fallback, homes};

/// How many attempts may wait on a worker for an output that cannot be read.
pub(crate) const BLOCKED_PER_SLOT: u32 = 3;

pub(crate) fn review_stale_tasks(state: &mut State) {
    loop {
        // Later stages go first, so that by a producer's turn it is known whether its readers must run.
        while let Some(task) = state.stale_tasks.pop_last() {
            review(state, task);
        }
        // A worker brings all its outputs back at once. Readers that were reviewed sooner would wait for each in turn.
        if !state.woken_readers.is_empty() {
            state.stale_tasks = std::mem::take(&mut state.woken_readers);
            continue;
        }
        fallback::take_turns(state);
        // A queued task finds out about a missing input when its turn comes, but all attempts on workers must be
        // reviewed. Further losses in a stage block few more, so those cause at most one such review for each tick.
        if !state.has_stale_attempts || state.now < state.next_attempt_review {
            return;
        }
        (state.has_stale_attempts, state.next_attempt_review) = (false, state.now + TICK_MS);
        state.stale_tasks.extend(state.workers.values().flat_map(|worker| worker.attempts.keys()));
    }
}

/// Concludes of all of a new stage's tasks what [`review`] would of each: they have no output, and must run.
pub(crate) fn prepare_new_stage(new: &mut Stage) {
    new.tasks.iter_mut().for_each(|task| (task.must_run, task.needs_input) = (true, true));
    new.must_run = new.tasks.len() as u32;
    if !new.shape.durable {
        new.missing = (0..new.must_run).collect();
    }
}

/// Does the rest once the job has the stage, and queues its tasks. The missing outputs that they read are stale already.
pub(crate) fn review_new_stage(state: &mut State, job: JobId, stage: StageId, reads: &[Read], order: &[u32]) {
    let Job { stages, queue, .. } = state.job_mut(job);
    for Read { stage, producers, readers } in reads {
        stages[*stage as usize].demand.count_readers(producers, *readers as i32);
        stages[*stage as usize].unfinished_readers.count_readers(producers, *readers as i32);
    }
    let (seats, urgency) = (&mut stages[stage as usize].seats, Urgency::Ordinary);
    seats.iter_mut().for_each(|seat| seat.queued = Some(urgency));
    let entry = |&index: &u32| {
        let seat = seats[index as usize];
        (QueuedTask { urgency, smallness: seat.smallness, task: TaskId { job, stage, index } }, seat.group(stage))
    };
    queue.insert_all(order.iter().map(entry));
    state.reviews += order.len() as u64;
}

pub(crate) fn set_void(state: &mut State, job: JobId, stage: StageId, is_void: bool) {
    let known = &mut state.jobs.get_mut(&job).expect("the job is live").stages[stage as usize];
    if std::mem::replace(&mut known.is_void, is_void) != is_void {
        state.stale_tasks.extend((0..known.tasks.len() as u32).map(|index| TaskId { job, stage, index }));
    }
}

/// Decides whether the task must run, which of its attempts stay, and whether it is queued.
fn review(state: &mut State, id: TaskId) {
    state.reviews += 1;
    // A durable stage leaves its results in shared storage or the job log, where no loss of a worker touches them.
    let is_durable = state.stage(id).shape.durable;
    let output = match is_durable {
        true if state.task(id).product.is_none() => Reachability::Unreachable,
        true => Reachability::Reachable,
        false => locate_output(state, id),
    };
    let is_missing = output == Reachability::Unreachable;
    let must_run = is_missing && state.stage(id).needs(id.index) && state.jobs[&id.job].makes_room_for.is_none();
    let attempts = state.attempts_of(id);
    let can_deliver = |it: &Attempt| !it.is_held_up && state.reachability(it.worker) != Reachability::Unreachable;
    let viable: Vec<Attempt> = attempts.iter().copied().filter(can_deliver).collect();
    let is_computing = viable.iter().any(Attempt::has_started);
    set_must_run(state, id, must_run);
    set_needs_input(state, id, must_run && !is_computing);
    fallback::review(state, id);

    let missing_input = if must_run { state.missing_input(id) } else { None };
    // A task that kills fails its job only while no other attempt is getting on.
    let is_hedged = is_computing && state.task(id).is_hedged && !deaths::kills_its_workers(state, id);
    // A speculative attempt is not worth recomputing an input for.
    let is_speculative = missing_input.is_none() && (is_hedged || viable.iter().any(|attempt| attempt.is_slow));
    let wants_another = must_run && (!is_computing || is_speculative);
    for &attempt in &attempts {
        // A running attempt may finish even if nobody needs its output now, since the next stage often will. A new
        // coordinator awaits every holder, even the one for whose silence the attempt was launched.
        if output != Reachability::Reachable && attempt.has_started() {
            continue;
        }
        let is_blocked = missing_input.is_some() && !attempt.is_ready;
        if wants_another && (!is_blocked || has_room_to_block(state, attempt)) {
            state.set_blocked(attempt.worker, id, is_blocked);
        } else {
            attempts::withdraw(state, attempt);
        }
    }

    if let Some(input) = missing_input.filter(|_| !attempts.is_empty()) {
        review_with(state, id, input);
    }
    let urgency = if !must_run || state.task(id).is_backing_off {
        None
    } else if !viable.is_empty() {
        let has_too_few = if is_hedged { viable.len() < HEDGED_ATTEMPTS } else { attempts.len() == 1 };
        (is_speculative && has_too_few).then_some(Urgency::Backup)
    } else if state.stage(id).has_readers {
        Some(state.rerun_urgency(id))
    } else if attempts.is_empty() && state.task(id).holders.is_empty() {
        Some(Urgency::Ordinary)
    } else {
        Some(Urgency::Replacement)
    };
    state.set_queued(id, urgency);
}

/// Takes the task out of the queue until this input can be read again.
pub(crate) fn wait_for(state: &mut State, id: TaskId, input: TaskId) {
    review_with(state, id, input);
    state.set_queued(id, None);
}

/// Has the task reviewed when this input can be read again.
fn review_with(state: &mut State, id: TaskId, input: TaskId) {
    state.stage_mut(input).waiters.entry(input.index).or_default().insert(id);
}

/// Chooses the holder from which readers should fetch the output, and returns how well that can be reached.
fn locate_output(state: &mut State, id: TaskId) -> Reachability {
    let current = state.stage(id).locations.get(id.index);
    let rank = |&it: &WorkerId| {
        (state.reachability(it), state.workers[&it].is_leaving(), state.is_late(it), Some(it) != current)
    };
    let location = state.task(id).holders.iter().copied().min_by_key(rank);
    let reachability = location.map_or(Reachability::Unreachable, |holder| state.reachability(holder));
    let copies = state.task(id).holders.iter().filter(|&&it| state.reachability(it) != Reachability::Unreachable);
    let saved = state.task(id).product.filter(|_| state.task(id).is_saved);
    let stays = reachability == Reachability::Reachable && location.is_some_and(|it| !state.workers[&it].is_leaving());
    let (location, reachability) = match saved.filter(|_| !stays) {
        Some(Product { digest, bytes, .. }) => (Some(Place::Store(Saved { digest, bytes })), Reachability::Reachable),
        None if state.withheld.contains(&id) => (None, reachability.max(Reachability::Awaited)),
        None => (location.map(Place::Worker), reachability),
    };
    let is_lone = reachability == Reachability::Reachable && copies.count() == 1 && saved.is_none();
    let is_unsaved = state.config.has_overflow && reachability == Reachability::Reachable && saved.is_none();

    let stage = state.stage_mut(id);
    for (outputs, is_among) in [(&mut stage.lone, is_lone), (&mut stage.unsaved, is_unsaved)] {
        match is_among {
            true => outputs.insert(id.index),
            false => outputs.remove(&id.index),
        };
    }
    stage.locations.set(id.index, location);
    if reachability != Reachability::Reachable {
        let was_whole = stage.missing.is_empty();
        if stage.missing.insert(id.index) && stage.has_readers {
            state.has_stale_attempts = true;
            if was_whole {
                state.next_attempt_review = state.now;
            }
        }
    } else if stage.missing.remove(&id.index) {
        let waiters = stage.waiters.remove(&id.index).unwrap_or_default();
        let is_whole = stage.missing.is_empty();
        merge(&mut state.woken_readers, waiters);
        state.is_dispatch_due = true;
        if is_whole {
            state.publish_locations(id.job, id.stage);
            state.job_mut(id.job).queue.mark_all_homes();
        }
    }
    reachability
}

fn set_must_run(state: &mut State, id: TaskId, must_run: bool) {
    if std::mem::replace(&mut state.task_mut(id).must_run, must_run) == must_run {
        return;
    }
    let (earlier, later) = state.job_mut(id.job).stages.split_at_mut(id.stage as usize);
    let stage = &mut later[0];
    for input in &stage.shape.tasks[id.index as usize].dependencies {
        earlier[input.stage as usize].unfinished_readers.count_readers(&input.producers, if must_run { 1 } else { -1 });
    }
    stage.must_run = if must_run { stage.must_run + 1 } else { stage.must_run - 1 };
    let (is_whole, is_evicted) = (stage.must_run == 0, stage.is_evicted);
    if is_whole && is_evicted {
        disks::give_next_turn(state, id.job);
    }
    if !must_run {
        state.set_home(id, None);
    }
    if is_whole && state.stage(id).has_readers {
        homes::handle_stage_finished(state, id.job, id.stage);
    }
}

/// Adds the task to the demand on its producers or takes it out, and marks the producers whose need that changes.
fn set_needs_input(state: &mut State, id: TaskId, needs_input: bool) {
    if std::mem::replace(&mut state.task_mut(id).needs_input, needs_input) == needs_input {
        return;
    }
    let shape = state.stage(id).shape.clone();
    let job = state.jobs.get_mut(&id.job).expect("the job is live");
    for Dependency { stage, producers, .. } in &shape.tasks[id.index as usize].dependencies {
        let input = &mut job.stages[*stage as usize];
        let affected = input.demand.change(producers, needs_input, &input.missing);
        state.stale_tasks.extend(affected.into_iter().map(|index| TaskId { job: id.job, stage: *stage, index }));
    }
}

/// Whether a task may be launched while one of its inputs is being redone. It then fetches the rest, before more of it
/// can be lost. The limit must be no looser than [`has_room_to_block`], or a task would be launched and withdrawn for
/// ever, so every attempt on the worker counts here.
pub(crate) fn may_launch_blocked(state: &State, task: TaskId, worker: WorkerId) -> bool {
    let worker = &state.workers[&worker];
    (worker.attempts.len() as u32) < BLOCKED_PER_SLOT * worker.slots.count && !state.task(task).is_suspect()
}

/// Whether the attempt may stay on its worker although it is blocked. There must be a limit, because each blocked
/// attempt keeps its fetched input and makes room for another attempt, which the next loss may block too.
fn has_room_to_block(state: &State, attempt: Attempt) -> bool {
    let worker = &state.workers[&attempt.worker];
    let blocked = || worker.attempts.values().filter(|it| it.is_blocked).count() as u32;
    attempt.is_blocked || !worker.liveness.is_connected || blocked() < BLOCKED_PER_SLOT * worker.slots.count
}
