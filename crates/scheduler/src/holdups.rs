//! The rule underneath all diagnoses: an attempt that has been held up for long enough is no longer counted on.
//!
//! `stragglers` tries to say which worker is at fault, and may fail to. This needs no such answer. It adds up the time
//! in which each attempt makes no progress, whatever the reason, and at `Config::holdup_ms` has the task tried on a
//! worker that has not had it. An attempt that has started goes on, and may still win. None of this spends a retry.
//!
//! That long wait must not be paid again for each mount that hangs. So once an attempt is overtaken while it waits for a
//! store, its worker rests, and a few seconds of such a wait are enough on that worker and in that job. The worker is not
//! accused of anything, since an outage of the store that has just ended looks the same.

use crate::api::Evidence;
use crate::backoff::Backoff;
use crate::speed::SLOW_FACTOR;
use crate::state::State;
use crate::vocabulary::*;
use crate::waits::Waits;
use crate::worker::Attempt;
use crate::{HEARTBEAT_MS, attempts, fallback, retries};

/// When a store is slow for everybody, one task must not come to take a slot on every worker.
const MOST_ATTEMPTS: usize = 3;

/// Asks for a speculative attempt to race this one, which has started.
pub(crate) fn speculate(state: &mut State, attempt: Attempt) {
    state.attempt_mut(attempt.worker, attempt.id.task).is_slow = true;
    state.stale_tasks.insert(attempt.id.task);
}

/// Called on a heartbeat and not on a tick, so that time which a worker spends stalled is never held against it.
/// Returns whether it found any.
///
/// A worker that was awaited in vain gets neither that excuse for its disk nor the floor. On a slow disk an attempt ends only
/// after all the prefetches that are queued there, and until its stage has ended no reader waits, so nothing else would show.
pub(crate) fn look_for_slow_attempts(state: &mut State, id: WorkerId, was_awaited_in_vain: bool) -> bool {
    let worker = &state.workers[&id];
    let (steady_since, floor_ms) = match was_awaited_in_vain {
        true => (worker.liveness.steady_since, HEARTBEAT_MS),
        false => (worker.liveness.steady_since.max(worker.vitals.recovered_at), state.config.speculation_floor_ms),
    };
    let is_all_but_idle = worker.vitals.heartbeat.cpu_ms * 10 < worker.vitals.heartbeat.elapsed_ms;
    // To race an attempt that transfers have slowed would cause more of them. They excuse half of its time at the most.
    let heartbeat = &worker.vitals.heartbeat;
    let transfer_ms = (heartbeat.transfer_ms() / u64::from(worker.slots.count)).min(heartbeat.elapsed_ms / 2);
    let mut has_found = false;
    for attempt in state.attempts_on(id).into_iter().filter(|attempt| attempt.has_started() && !attempt.is_slow) {
        let (task, stage) = (attempt.id.task, state.stage(attempt.id.task));
        let limit_ms = if stage.totals.attempts * 4 >= stage.tasks.len() as u64 {
            stage.totals.expected_ms(state.shape(task).input_bytes).saturating_mul(SLOW_FACTOR)
        } else if is_all_but_idle {
            // Too few tasks have finished to compare it with.
            state.config.stall_ms()
        } else {
            Millis::MAX
        };
        if transfer_ms > 0 {
            state.attempt_mut(id, task).transfer_ms += transfer_ms;
        }
        let limit_ms = limit_ms.saturating_add(attempt.transfer_ms + transfer_ms);
        if state.now - attempt.started_at.max(steady_since) > limit_ms.max(floor_ms) {
            speculate(state, attempt);
            has_found = true;
        }
    }
    has_found
}

/// Charges the time since the last check to each attempt that is making no progress.
pub(crate) fn handle_check(state: &mut State, waits: &Waits, silence_counts: bool, elapsed_ms: Millis) {
    let (now, fallback, mut held_up) = (state.now, fallback::worker(state), Vec::new());
    for (&id, worker) in &mut state.workers {
        let (vitals, heartbeat) = (&worker.vitals, &worker.vitals.heartbeat);
        let is_cut = heartbeat.overdue_sources.iter().any(|&source| waits.is_cut(id, source));
        let is_inert = heartbeat.elapsed_ms > 0
            && heartbeat.transferred_bytes == 0
            && heartbeat.computing_ms == 0
            && worker.busy_slots() == 0;
        // The fallback worker's sources make way, so its attempts need not.
        let is_excused = fallback == Some(id) && !heartbeat.overdue_sources.is_empty();
        let cannot_start = match worker.has_idle_slot() {
            true => ((is_cut || is_inert) && !is_excused) || heartbeat.stalled_ms > 0,
            false => worker.attempts.values().all(|it| !it.has_started() || (it.is_held_up && vitals.is_idle(it))),
        };
        let (is_quiet, is_stalled) = (worker.is_quiet(now), worker.stall_ms(now) > 0);
        for attempt in worker.attempts.values_mut() {
            let is_idle = vitals.is_idle(attempt);
            attempt.store_wait_ms = if is_idle && !is_stalled { attempt.store_wait_ms + elapsed_ms } else { 0 };
            let is_held_up = match attempt.has_started() {
                _ if is_quiet => silence_counts,
                true => is_idle,
                false => cannot_start,
            };
            if is_held_up && !attempt.is_blocked {
                held_up.push(*attempt);
            } else if attempt.has_started() && !is_quiet {
                attempt.last_progress = now;
            }
        }
    }
    held_up.into_iter().for_each(|attempt| charge(state, attempt, elapsed_ms));
}

fn has_vanished(state: &State, id: WorkerId) -> bool {
    state.workers[&id].liveness.suspicion == Some(Evidence::Silent)
}

fn charge(state: &mut State, Attempt { id: AttemptId { task, .. }, worker, .. }: Attempt, ms: Millis) {
    let Some(attempt) = state.workers.get_mut(&worker).and_then(|worker| worker.attempts.get_mut(&task)) else {
        return;
    };
    attempt.held_up_ms += ms;
    let (attempt, taken) = (*attempt, &state.task(task).attempt_workers);
    let job_has_hung = state.jobs[&task.job].last_hang.is_some_and(|time| state.now < time + state.config.holdup_ms());
    let is_doubted = state.has_hung_lately(&state.workers[&worker]) || state.workers[&worker].exclusion.is_some();
    let hangs_again = state.waits_for_store(&attempt) && (job_has_hung || is_doubted);
    let is_due = !attempt.is_held_up && (hangs_again || attempt.held_up_ms >= state.config.holdup_ms());
    if !is_due || state.schedulable_workers().all(|(other, _)| taken.contains(&other)) {
        return;
    }
    retries::note_holdup(state, attempt);
    if !attempt.has_started() {
        return attempts::withdraw(state, attempt);
    }
    let attempt = state.attempt_mut(worker, task);
    (attempt.is_held_up, attempt.is_slow) = (true, true);
    state.stale_tasks.insert(task);
    // The oldest attempt always stays, so a task ends even if it is this slow everywhere. One on a vanished worker is no such hope.
    let mut all = state.attempts_of(task);
    all.retain(|it| !has_vanished(state, it.worker));
    let mut later = all.iter().skip(1).filter(|it| it.is_held_up && all.len() >= MOST_ATTEMPTS);
    // But that one may hang for good while the others are only slow, so the second stays twice as long each time.
    let is_seconds_turn = (state.task(task).failures.held_up_on.len() - 1).is_power_of_two();
    if let Some(&leaving) = if is_seconds_turn { later.next() } else { later.next_back() } {
        attempts::withdraw(state, leaving);
    }
}

/// Called when the task has finished in this time. Its other attempts may have hung on their workers' mounts.
pub(crate) fn handle_task_finished(state: &mut State, backoff: &mut Backoff, task: TaskId, ms: Millis) {
    for other in state.attempts_of(task) {
        if state.waits_for_store(&other) && other.store_wait_ms > ms * SLOW_FACTOR {
            state.worker_mut(other.worker).last_hang = Some(state.now);
            state.job_mut(task.job).last_hang = Some(state.now);
            if state.schedulable_workers().any(|(id, _)| id != other.worker) {
                backoff.rest(state, other.worker, state.config.holdup_ms());
                attempts::withdraw_unstarted(state, other.worker);
            }
        }
    }
}

/// The worker's tasks may move to one whose mount hangs, and its jobs must not wait as long again. But they did not wait for one that vanished.
pub(crate) fn handle_stuck_worker(state: &mut State, id: WorkerId) {
    if has_vanished(state, id) {
        return;
    }
    state.jobs.values_mut().filter(|job| job.workers.contains(&id)).for_each(|job| job.last_hang = Some(state.now));
}
