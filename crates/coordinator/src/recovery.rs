//! Resumes from a job log that may be damaged, or that holds a job which the scheduler cannot handle.
//!
//! The jobs concerned are *set aside*, and the rest are served. A lost record may have been an intent, and its commit
//! may have been made, or may yet be by a coordinator that was paused. So only the job's table can tell its outcome.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use anyhow::Result;
use futures::{Stream, TryStreamExt};
use reweave_protocol::api::{Commit, JobState};
use reweave_protocol::control::Term;
use reweave_scheduler::{self as scheduler, JobId};
use reweave_storage::show_location;
use reweave_tables::find_commit;
use tokio::time::sleep;

use crate::active::Active;
use crate::commit::insist;
use crate::ledger::{DAMAGED, Job, Ledger};
use crate::log::StoredBatch;
use crate::process::Process;
use crate::record::{self, Outcome, Record};
use crate::state::CoordinatorState;

/// A second panic of the scheduler within this time is taken for a repeat of the first.
const PANIC_MEMORY: Duration = Duration::from_secs(600);
/// How often the table of a job with an unknown outcome is looked at.
const SETTLE_INTERVAL: Duration = Duration::from_secs(2);

/// Adds up the log, and collects the scheduler's decisions.
pub async fn replay(batches: impl Stream<Item = Result<StoredBatch>>) -> Result<(Ledger, Vec<scheduler::Record>)> {
    let (mut ledger, mut decisions) = (Ledger::default(), Vec::new());
    let mut batches = std::pin::pin!(batches);
    while let Some((slot, batch)) = batches.try_next().await? {
        let Some(Ok(records)) = batch.map(|batch| record::decode(&batch)) else {
            tracing::error!("slot {slot} of the job log is damaged or missing: jobs that were live then are set aside");
            ledger.note_gap();
            continue;
        };
        for (time_ms, record) in records {
            if let Record::Decision(decision, _) = &record
                && ledger.can_follow(decision)
            {
                decisions.push(decision.clone());
            }
            if let Err(error) = ledger.apply(slot, time_ms, record) {
                tracing::error!("slot {slot} of the job log: {error:#}");
            }
        }
    }
    ledger.forget_unprepared();
    Ok((ledger, decisions))
}

/// Restores the state without the damaged jobs, and fails one job for each panic of the scheduler that is a repeat.
pub fn restore_state(
    process: &Process,
    term: Term,
    ledger: &Ledger,
    decisions: &[scheduler::Record],
) -> CoordinatorState {
    let config = process.options.scheduler_config();
    let is_running = |job: &Job| {
        let story = job.borrow();
        story.status.state == JobState::Running && story.computed.is_none() && !story.is_damaged
    };
    let running = || ledger.jobs.iter().filter(|(_, job)| is_running(job)).map(|(&id, _)| id);
    let panics_alone = |&job: &JobId| {
        let own = decisions.iter().filter(|it| it.job().is_none_or(|other| other == job)).cloned();
        let restore = || scheduler::Scheduler::restore(config.clone(), 0, own).step(0, scheduler::Event::Tick);
        catch_unwind(AssertUnwindSafe(restore)).is_err()
    };
    // Without better evidence it is the newest job, since the scheduler worked before that came.
    let culprit = |named: Option<JobId>| {
        running().find(|&job| Some(job) == named).or_else(|| running().find(panics_alone)).or(running().next_back())
    };

    let mut panics = process.panics.lock();
    panics.retain(|(time, _)| time.elapsed() < PANIC_MEMORY);
    let mut blamed = Vec::new();
    let mut suspect = if panics.len() > 1 { panics.pop().and_then(|(_, panic)| culprit(panic.job)) } else { None };
    let mut state = loop {
        if let Some(job) = suspect {
            // It was still computing, so it had no intent. Without its settings it has no table to be settled by.
            ledger.jobs[&job].send_modify(|story| (story.is_damaged, story.settings) = (true, None));
            blamed.push(job);
        }
        match catch_unwind(AssertUnwindSafe(|| {
            CoordinatorState::restore(process.options.clone(), term, ledger, decisions)
        })) {
            Ok(state) => break state,
            Err(_) => suspect = Some(culprit(None).expect("a scheduler without jobs can be restored")),
        }
    };
    for (&id, job) in &ledger.jobs {
        let story = job.borrow();
        if story.is_damaged && !story.status.state.has_ended() {
            state.record(Record::SetAside(id, story.ticket(), story.target()));
        }
    }
    for job in blamed {
        state.end(job, Outcome::failure("the scheduler kept failing while this job ran; please report this bug"));
    }
    state
}

/// The outcome of a resumed job, unless it is to be carried on.
///
/// A log that has lost its last slots looks whole, so the table is asked about every job that has no intent.
pub async fn settle(active: &Active, id: JobId, job: &Job) -> Option<Outcome> {
    let (is_damaged, has_intent, ticket, target) = {
        let story = job.borrow();
        (story.is_damaged, story.intent.is_some(), story.ticket(), story.target())
    };
    let Some((table, tag)) = target.clone().and_then(|it| Some((it.table.parse().ok()?, it.job_tag))) else {
        return is_damaged.then(|| Outcome::failure(DAMAGED));
    };
    if has_intent && !is_damaged {
        return None;
    }
    let look = || async {
        match find_commit(&table, &tag, ticket.submitted_ms, &active.process.stores).await {
            Err(error) if is_damaged || error.is_transient() => Err(error),
            found => Ok(found.unwrap_or_default()),
        }
    };
    let complain = |error| {
        job.send_modify(|story| story.status.waiting_for = Some(format!("the output's storage: {error}")));
    };
    let mut first_free = None;
    loop {
        let (next_version, found) = insist(look, complain).await;
        job.send_modify(|story| story.status.waiting_for = None);
        if let Some(reweave_tables::FoundCommit { version, files, rows }) = found {
            // The committed files may not be those that the log knows of, and must not be tidied away.
            active.decide(|state| state.record(Record::SetAside(id, ticket, target)));
            return Some(Outcome::Succeeded(Some(Commit { location: show_location(&table), version, files, rows })));
        }
        // An intent names a version that was free then, so none can name a later one than is free now.
        if !is_damaged || next_version > *first_free.get_or_insert(next_version) {
            return is_damaged.then(|| Outcome::failure(DAMAGED));
        }
        job.send_modify(|story| story.status.state = JobState::Unknown);
        sleep(SETTLE_INTERVAL).await;
    }
}
