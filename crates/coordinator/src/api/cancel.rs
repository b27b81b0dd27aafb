//! Cancels an id: its run here, a retry that is on its way, and a run that has begun elsewhere.
//!
//! Invariant: a cancel is confirmed only once the id's table has shown that it has no commit, and has an abort. So the cancel
//! binds a cluster that has never heard of it.

use std::time::Duration;

use reweave_protocol::User;
use reweave_protocol::api::{Code, JobState, JobStatus, Problem, ProblemKind};
use reweave_scheduler::JobId;
use tokio::time::{Instant, timeout};

use super::handle::{Coordinator, Found, find, owned_by};
use super::ids::{as_slow, was_prepared};
use super::names::{check_cancel, resolve};
use crate::active::Active;
use crate::jobs::ledger::{End, Job, JobProgress, Naming, wait_for};
use crate::jobs::rights::rival;
use crate::jobs::vacuum;
use crate::log::record::{Outcome, Record};
use crate::planning::{Cancel, Table};

/// A cancel waits this long for the job to name its table, and as long for its verdict. Its client then asks again.
const WAIT_FOR_JOB: Duration = Duration::from_secs(3);

impl Coordinator {
    /// Returns once the job is cancelled for good. Cancelling twice, or cancelling a failed job, is no error.
    ///
    /// A script or a table may be slow to read, in no known outage. A client that `is_patient` is then told to ask again.
    pub async fn cancel(&self, name: &str, user: &User, is_patient: bool) -> Result<JobStatus, Problem> {
        let (active, began) = (self.active()?, Instant::now());
        let key = resolve(&active, name, user).await?;
        let known = owned_by(user, self.status_at(&key).await?)?;
        check_cancel(&active, name, &known, user)?;
        // A retry is accepted either before this, and is then found below, or after it, and is then cancelled as it comes.
        let has_retry = self.process.retries.cancel(&known, user);
        let (mut is_settled, mut is_unheard_of) = (false, false);
        if let Found::Live(id, job) = find(&active, &key)?
            && !job.borrow().status.state.has_ended()
        {
            stop(&active, id, &job, user, is_patient).await?;
            let progress = job.borrow();
            // Whoever has aborted the same run first may have begun the next.
            is_settled = (progress.target().is_some() || progress.has_new_id) && !progress.has_met_abort;
            is_unheard_of = progress.target().is_none() && progress.has_new_id;
        }
        let mut status = self.status_at(&key).await?;
        let slow = || Problem::new(ProblemKind::Busy, "the output's storage is slow to confirm the cancel");
        let is_late = !is_settled && began.elapsed() > WAIT_FOR_JOB;
        if !is_settled && !is_late {
            status = match self.tell_table(status.clone(), has_retry, user).await {
                Some(shown) => shown,
                None if is_patient => return Err(slow()),
                None => as_slow(status),
            };
        }
        match status.state {
            JobState::Succeeded => Err(Problem::coded(
                Code::TooLateToCancel,
                format!("too late to cancel: job {} has succeeded", known.id),
            )),
            state if state.has_ended() && !is_late => {
                self.process.retries.confirm(&known);
                let Some(table) = status.table.as_ref().filter(|_| !is_unheard_of) else { return Ok(status) };
                match timeout(WAIT_FOR_JOB, vacuum::has_deleted(&active, &status.id, table)).await {
                    Ok(Ok(true)) => Err(too_late_for_vacuum(&status.id)),
                    Ok(Err(error)) if error.is_transient() => Err(slow()),
                    Ok(_) => Ok(status),
                    Err(_) => Err(slow()),
                }
            }
            _ => {
                status.check_outcome_is_knowable()?;
                Err(slow())
            }
        }
    }

    /// Writes the aborts that a cancel of this ended run needs, and returns the status that its table shows, unless that is slow.
    pub(super) async fn tell_table(&self, run: JobStatus, has_retry: bool, user: &User) -> Option<JobStatus> {
        let by = reweave_warehouse::User { name: user.name.clone(), is_admin: user.admin };
        let number = run.runs.saturating_add((!was_prepared(&run)).into()).max(1);
        let cancelled_run = (run.state == JobState::Cancelled).then_some(number);
        // Another user's job would take the abort for its own. Its verdict ends this run as well.
        let has_rival = self
            .active()
            .ok()
            .zip(run.table.as_ref())
            .and_then(|(active, table)| rival(&active, &run.id, &run.user, table));
        let table = |output| match self.process.options.throwaway || has_rival.is_some() {
            true => Table::Recorded(output),
            false => Table::Cancelling(output, Cancel { by, cancelled_run, has_retry }),
        };
        self.as_shown_by(table, &format!("cancel/{has_retry}"), run, user).await
    }
}

fn too_late_for_vacuum(id: &str) -> Problem {
    let why = "is a VACUUM that may have begun to delete, as it must before its commit on a full disk";
    Problem::coded(Code::TooLateToCancel, format!("too late to cancel: job {id} {why}"))
}

async fn stop(active: &Active, id: JobId, job: &Job, user: &User, is_patient: bool) -> Result<(), Problem> {
    if !vacuum::admits_cancel(job) {
        return Err(too_late_for_vacuum(&job.borrow().status.id));
    }
    let cancelled = Outcome::Cancelled { by: user.name.clone() };
    // A job that ended before it had named its table would leave nobody able to ask that about its id.
    let is_deferred = job.send_if_modified(|progress| match &mut progress.naming {
        Naming::Done => false,
        naming => {
            *naming = Naming::ThenStop(cancelled.clone());
            true
        }
    });
    let is_open = |it: &JobProgress| matches!(it.end, End::Open);
    if is_deferred {
        active.decide(|state| state.record(Record::Stopping(id, cancelled)));
        let named =
            wait_for(job, |it| (matches!(it.naming, Naming::Done) || it.status.state.has_ended()).then_some(()));
        let unnamed = "the cancel is not confirmed, since the job has yet to find its table: cancel it again";
        if timeout(WAIT_FOR_JOB, named).await.is_err() {
            let asks_on = is_patient && job.borrow().status.waiting_for.is_none();
            return Err(Problem::new(if asks_on { ProblemKind::Busy } else { ProblemKind::Unavailable }, unnamed));
        }
    } else if is_open(&job.borrow()) {
        active.decide(|state| state.stop(id, cancelled));
    }
    let ended = wait_for(job, |it| it.status.state.has_ended().then_some(()));
    if timeout(WAIT_FOR_JOB, ended).await.is_err() && (is_deferred || is_open(&job.borrow())) {
        return Err(Problem::new(ProblemKind::Busy, "--state is slow to log the cancel"));
    }
    Ok(())
}
