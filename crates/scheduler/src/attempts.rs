//! How an attempt starts, and how it ends without a result. For the attempts that finish or fail, see `results`.
//!
//! Only the attempts that the scheduler has launched and not yet ended count. What a worker says of any other is
//! ignored.

use crate::api::*;
use crate::config::MAX_DEATHS;
use crate::ledger;
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::{Attempt, Reachability};

/// A task fails its job when it has met this many errors of storage or disk. The retries span about a minute.
const MAX_ERRORS: u32 = 8;
/// A task fails its job when storage has refused its files to this many workers.
const MAX_DENIALS: usize = 16;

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
    let mut running = state.attempts_of(id.task).into_iter().filter(Attempt::has_started).peekable();
    let reason = if task.runs == 0 {
        Reason::First
    } else if running.peek().is_none() {
        task.rerun_reason.unwrap_or(Reason::Interrupted)
    } else if running.all(|other| state.reachability(other.worker) == Reachability::Unreachable) {
        Reason::Interrupted
    } else {
        Reason::Speculative
    };
    let run = task.runs + 1;
    ledger::record(state, Record::TaskStarted { attempt: id, run, worker, reason });
    Some(run)
}

/// Ends the attempts that a worker which has just connected no longer has, and aborts those that it should not have.
pub(crate) fn handle_inventory(state: &mut State, worker: WorkerId, running: &[AttemptId]) {
    for attempt in state.attempts_on(worker).into_iter().filter(|attempt| !running.contains(&attempt.id)) {
        end(state, attempt, Ending::Interrupted);
    }
    for &attempt in running {
        match state.find_attempt(worker, attempt) {
            Some(_) => state.subscribe_to_inputs(worker, attempt.task),
            None => state.order(worker, Order::Abort(attempt)),
        }
    }
}

pub(crate) fn handle_loss(state: &mut State, worker: WorkerId, evidence: Evidence) {
    for attempt in state.attempts_on(worker) {
        let may_be_the_cause = evidence == Evidence::Gone && attempt.has_started();
        end(state, attempt, if may_be_the_cause { Ending::Died } else { Ending::Interrupted });
    }
}

/// Records the attempt's end, and fails the job if the task has had too many such endings.
pub(crate) fn end(state: &mut State, Attempt { id, worker, run, .. }: Attempt, ending: Ending) {
    ledger::record(state, Record::AttemptEnded { attempt: id, run, worker, ending: ending.clone() });
    let failures = &state.task(id.task).failures;
    let excused_too_often = failures.excused >= 3 * MAX_ERRORS;
    let complaint = match ending {
        Ending::Died if failures.deaths - failures.shared_deaths.div_ceil(2) >= MAX_DEATHS => {
            format!("keeps killing its workers: {} died while it ran", failures.deaths)
        }
        Ending::Failed(Failure::Transient(error)) if failures.errors >= MAX_ERRORS => {
            format!("failed {} times, last with: {error}", failures.errors)
        }
        Ending::Failed(Failure::Access(error))
            if failures.denied_on.len() >= MAX_DENIALS || state.is_denied_everywhere(id.task) =>
        {
            format!("failed on every worker that tried it, last with: {error}")
        }
        Ending::Failed(Failure::Overrun(what)) if state.task(id.task).has_overrun_too_often() => format!(
            "{what}, even with one row at a time; use fewer columns or expressions, filter out the widest rows, \
             or give workers more --memory or fewer --slots"
        ),
        Ending::Failed(Failure::DiskFull) if excused_too_often => "fills every disk that it is given".into(),
        Ending::InputChanged if excused_too_often => "keeps reading input that does not match its digest".into(),
        _ => return,
    };
    state.fail_job(id.task.job, format!("task {} of stage {} {complaint}", id.task.index, id.task.stage));
}

/// Takes an attempt back from its worker. If the task must still run, `need` will queue it again.
pub(crate) fn withdraw(state: &mut State, attempt: Attempt) {
    end(state, attempt, Ending::Withdrawn);
    state.order(attempt.worker, Order::Abort(attempt.id));
}

pub(crate) fn withdraw_unstarted(state: &mut State, worker: WorkerId) {
    for attempt in state.attempts_on(worker).into_iter().filter(|attempt| !attempt.has_started()) {
        withdraw(state, attempt);
    }
}
