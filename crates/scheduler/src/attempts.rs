//! How an attempt starts, and how it ends without a result. For the attempts that finish or fail, see `results`.
//!
//! Only the attempts that the scheduler has launched and not yet ended count. What a worker says of any other is
//! ignored.

use crate::api::*;
use crate::config::{HEARTBEAT_MS, MAX_DEATHS};
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::{Attempt, Reachability};
use crate::{crowding, deaths, fallback, ledger, overflow, retries};

/// A task fails its job when it has met this many errors of storage or disk, over this long. A new coordinator counts
/// the time from its own start.
pub(crate) const MAX_ERRORS: u32 = 8;
const ERROR_PATIENCE_MS: Millis = 60_000;
/// A task's errors, refusals and full disks fail its job only once it has met them on this many different workers, or on
/// all. The workers of one machine may share a fault.
pub(crate) const WITNESSES: usize = 16;
/// The same for a task that overruns, which gets only three tries.
const WITNESSES_OF_OVERRUNS: usize = 3;

pub(crate) fn handle_ready(state: &mut State, worker: WorkerId, id: AttemptId) {
    if state.find_attempt(worker, id).is_some() {
        state.attempt_mut(worker, id.task).is_ready = true;
        state.set_blocked(worker, id.task, false);
    }
}

/// Returns which of its task's starts the attempt is, or `None` if it does not count.
pub(crate) fn handle_start(state: &mut State, worker: WorkerId, id: AttemptId) -> Option<u32> {
    if let Some(run) = state.find_attempt(worker, id)?.run {
        return Some(run);
    }
    let task = state.task(id.task);
    let open: Vec<_> = state.attempts_of(id.task).into_iter().filter(Attempt::has_started).collect();
    let reason = if task.runs == 0 {
        Reason::First
    } else if open.iter().any(|other| state.reachability(other.worker) != Reachability::Unreachable) {
        Reason::Speculative
    } else if open.iter().any(|other| other.run == Some(task.runs)) {
        Reason::Interrupted
    } else {
        task.rerun_reason.unwrap_or(Reason::Interrupted)
    };
    let run = task.runs + 1;
    ledger::record(state, Record::TaskStarted { attempt: id, run, worker, reason });
    Some(run)
}

/// Ends the attempts that a worker which has just connected no longer has, and aborts those that it should not have.
pub(crate) fn handle_inventory(state: &mut State, worker: WorkerId, running: &[AttemptId]) {
    for attempt in state.attempts_on(worker).into_iter().filter(|attempt| !running.contains(&attempt.id)) {
        // A link that passes heartbeats and no tasks would lose it again.
        retries::note_holdup(state, attempt);
        end(state, attempt, Ending::Interrupted);
    }
    for &attempt in running {
        match state.find_attempt(worker, attempt) {
            Some(_) => state.subscribe_to_inputs(worker, attempt.task),
            None => state.order(worker, Order::Abort(attempt)),
        }
        // A predecessor never logged this launch. News of it may still come, and must not pass for a later attempt's.
        if state.find_task(attempt.task).is_some_and(|task| task.launches < attempt.number) {
            state.task_mut(attempt.task).launches = attempt.number;
        }
    }
}

pub(crate) fn handle_loss(state: &mut State, worker: WorkerId, evidence: Evidence) {
    // A worker whose address refuses connections is lost as soon as it joins, and joins again, for ever.
    let lost = &state.workers[&worker];
    let was_never_there = state.now < lost.joined_at + HEARTBEAT_MS && lost.slots.last_start == 0;
    if !(was_never_there && lost.joined_since(state.last_loss)) {
        state.last_loss = Some(state.now);
    }
    // No task silences a host, so a worker that is found gone only when its replacement comes has not died of one.
    let has_died = evidence == Evidence::Gone && !state.workers[&worker].liveness.fell_silent;
    for attempt in state.attempts_on(worker) {
        let may_be_the_cause = has_died && attempt.has_started();
        end(state, attempt, if may_be_the_cause { Ending::Died } else { Ending::Interrupted });
    }
}

/// Records the attempt's end, and fails the job if the task has had too many such endings.
pub(crate) fn end(state: &mut State, Attempt { id, worker, run, .. }: Attempt, ending: Ending) {
    ledger::record(state, Record::AttemptEnded { attempt: id, run, worker, ending: ending.clone() });
    if matches!(ending, Ending::Failed(_) | Ending::InputChanged) {
        fallback::note_setback(state, id.task, worker);
    }
    let failures = &state.task(id.task).failures;
    let excused_too_often = failures.excused >= 3 * MAX_ERRORS;
    let errors_have_lasted = failures.first_error.is_some_and(|time| state.now >= time + ERROR_PATIENCE_MS);
    let has_failed_on = |enough| retries::has_failed_widely(state, id.task, enough);
    // The worker that has just gone may have been the only sound one, so its replacement is waited for.
    let expects_worker = state.expects_a_replacement() && !retries::waits_for_nobody(state, id.task, WITNESSES);
    let deaths = failures.deaths;
    let kills = || format!("keeps killing its workers: {deaths} died while it ran");
    let complaint = match ending {
        Ending::Died if deaths::kills_its_workers(state, id.task) && has_failed_on(MAX_DEATHS as usize) => kills(),
        Ending::Failed(Failure::Transient(error))
            if failures.errors >= MAX_ERRORS && errors_have_lasted && !expects_worker && has_failed_on(WITNESSES) =>
        {
            format!("failed {} times, last with: {error}", failures.errors)
        }
        Ending::Failed(Failure::Access(error)) if !expects_worker && retries::was_refused_widely(state, id.task) => {
            format!("failed on every worker that tried it, last with: {error}")
        }
        Ending::Failed(Failure::Overrun(what))
            if state.task(id.task).has_overrun_too_often() && has_failed_on(WITNESSES_OF_OVERRUNS) =>
        {
            format!(
                "{what}, even with one row at a time; use fewer columns or expressions, filter out the widest rows, \
             or give workers more --memory or fewer --slots"
            )
        }
        Ending::Failed(Failure::DiskFull) if excused_too_often && has_failed_on(WITNESSES) => {
            if let Some(job) = overflow::job_kept_from_store(state) {
                return overflow::try_store_again(state, job);
            }
            if crowding::find_room_for(state, id.task.job) {
                return;
            }
            "fills every disk that it is given".into()
        }
        Ending::InputChanged if excused_too_often => "keeps reading input that does not match its digest".into(),
        _ => return,
    };
    // A task that kills the sound workers has its last failure on a broken one.
    let complaint = if deaths::kills_its_workers(state, id.task) { kills() } else { complaint };
    // A backup's failures say nothing against an attempt that is getting on.
    if state.attempts_of(id.task).iter().any(|other| state.gets_on(other)) {
        return;
    }
    state.fail_job(id.task.job, format!("task {} of stage {} {complaint}", id.task.index, id.task.stage));
}

/// Takes an attempt back from its worker. If the task must still run, `need` will queue it again.
pub(crate) fn withdraw(state: &mut State, attempt: Attempt) {
    end(state, attempt, Ending::Withdrawn);
    state.order(attempt.worker, Order::Abort(attempt.id));
}

/// The same for the sake of another job. That says nothing against the task or its worker.
pub(crate) fn preempt(state: &mut State, attempt: Attempt, by: JobId) {
    end(state, attempt, Ending::Preempted(by));
    state.order(attempt.worker, Order::Abort(attempt.id));
}

pub(crate) fn withdraw_unstarted(state: &mut State, worker: WorkerId) {
    for attempt in state.attempts_on(worker).into_iter().filter(|attempt| !attempt.has_started()) {
        withdraw(state, attempt);
    }
}
