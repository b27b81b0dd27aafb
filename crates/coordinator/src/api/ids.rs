//! What an id has come to. The cluster's record speaks only of one run, and of the table as it was then, so the table decides.
//!
//! Invariant: a table that could not be asked is never taken to lack the commit.

use std::time::Duration;

use reweave_commit::id::Told;
use reweave_commit::id::abort::Order;
use reweave_commit::qualified_id;
use reweave_planning::{Awaited, Cancel, Output, Table};
use reweave_protocol::User;
use reweave_protocol::api::{self, JobState, JobStatus, Problem, ProblemKind, Submission};
use reweave_tables::JobIdentity;
use tokio::time::{Instant, timeout};

use crate::api::handle::Coordinator;
use crate::jobs::commit;
use crate::jobs::facts::retry_of;
use crate::jobs::rights::rival;
use crate::process::lookups::{self, Call};

/// A client takes a coordinator for stalled if its request is not answered within a little more than this.
pub(super) const TABLE_PATIENCE: Duration = Duration::from_secs(4);
/// The purpose of the lookups that `jobs` makes, which are many, and so are rationed.
pub(super) const LISTING: &str = "jobs";

/// The table of a run that is on record, if it got as far as naming one.
pub(super) fn output_of(run: &JobStatus) -> Option<Output> {
    let output = Output { table: run.table.clone(), name: run.table_name.clone(), makes_or_appends: false };
    (output.table.is_some() || output.name.is_some()).then_some(output)
}

/// The table that may have the commit of another run, if this one has made none. A refused script may name no table, and the
/// warehouse may yet know of one.
pub(super) fn table_to_ask(run: &JobStatus) -> Option<Output> {
    let unnamed = (run.bad_script && !api::is_generated_id(&run.id)).then(Output::default);
    output_of(run).or(unnamed).filter(|_| run.state.is_failed_or_cancelled())
}

pub(super) fn as_slow(run: JobStatus) -> JobStatus {
    in_doubt(run, api::SLOW_TABLE)
}

fn in_doubt(run: JobStatus, why: &str) -> JobStatus {
    let waiting_for = Some(format!("its table to say whether another run of that id has committed: {why}"));
    JobStatus { state: JobState::Unknown, waiting_for, ..run }
}

impl Coordinator {
    /// The one way in which a request asks a table about an id. Those with the same `purpose` may share an answer.
    pub(super) async fn ask_table(&self, table: Table, job: JobIdentity, purpose: (&str, Call), user: &User) -> Told {
        let key = (format!("{}/{}", qualified_id(&job.id, &job.user), purpose.0), job.fingerprint);
        let (coordinator, user, is_for_listing) = (self.clone(), user.clone(), purpose.0.starts_with(LISTING));
        let lookup = async move {
            let listings = &coordinator.process.lookups.listings;
            let _place = match &table {
                Table::Failed(output) if is_for_listing => Some(listings.take(&user.name, output.bucket()).await),
                _ => None,
            };
            // An outage is told at once, and is not waited out while the client is kept.
            let (outages, mut outage) = tokio::sync::mpsc::unbounded_channel();
            let waiting_for = |storage: Option<Awaited>| drop(storage.map(|it| outages.send(it.shown)));
            let ask = |question| coordinator.ask(question, &user, waiting_for);
            tokio::select! {
                answer = lookups::find_commit(&table, &job, ask) => answer,
                Some(server) = outage.recv() => Err(Problem::new(ProblemKind::Unavailable, format!("waiting for {server}"))),
            }
        };
        match timeout(TABLE_PATIENCE, self.process.lookups.share(key, purpose.1, lookup)).await {
            Ok(Ok(found)) => found.into(),
            Ok(Err(Problem { kind: ProblemKind::BadRequest | ProblemKind::Failed, .. })) => Told::NoTable,
            Ok(Err(Problem { kind: ProblemKind::Busy, message, .. })) => Told::OutOfReach(message),
            Ok(Err(problem)) => Told::Unasked(problem.message),
            Err(_) => Told::NotYet,
        }
    }

    /// The status of an id, given that of its latest run here. A failure speaks only of that run, so the table is asked.
    pub async fn as_its_table_shows(&self, run: JobStatus, user: &User) -> JobStatus {
        self.as_shown_in(Call::Since(Instant::now()), run, user).await
    }

    pub(super) async fn as_shown_in(&self, call: Call, run: JobStatus, user: &User) -> JobStatus {
        self.as_shown_by(Table::Failed, ("status", call), run.clone(), user).await.unwrap_or_else(|| as_slow(run))
    }

    /// For whoever has waited for this run's script. A commit to another table is not that script's.
    pub(super) async fn as_its_own_table_shows(&self, run: JobStatus, user: &User) -> JobStatus {
        if output_of(&run).is_none() {
            return run;
        }
        let purpose = ("wait", Call::Since(Instant::now()));
        self.as_shown_by(Table::Recorded, purpose, run.clone(), user).await.unwrap_or_else(|| as_slow(run))
    }

    /// It gives `None` while the table is slow to answer, but in no known outage.
    pub(super) async fn as_shown_by(
        &self,
        table: impl FnOnce(Output) -> Table,
        (purpose, call): (&str, Call),
        mut run: JobStatus,
        user: &User,
    ) -> Option<JobStatus> {
        let Some(output) = table_to_ask(&run) else { return Some(run) };
        let job = JobIdentity { had_table: run.had_table, ..JobIdentity::of_any_script(&run.id, &run.user) };
        let purpose = format!("{purpose}/{}", run.submitted_ms);
        let why = match self.ask_table(table(output), job, (&purpose, call), user).await {
            Told::Committed(_, found) if found.may_be_anothers => {
                "it has a commit of that id by an earlier release, and its log no longer says whose that was".into()
            }
            Told::Committed(table, found) => {
                let (id, state) = (&run.id, run.state.name());
                run.notices
                    .push(format!("another run of job {id} has committed, and the one on record here is {state}"));
                (run.state, run.commit) = (JobState::Succeeded, Some(commit::shown(found, table)));
                (run.error, run.code, run.bad_script) = (None, None, false);
                // That run may have had another script.
                return Some(JobStatus { script: String::new(), script_hash: String::new(), ..run });
            }
            Told::IdTaken => {
                run.notices.push(format!("another user's job has committed to its table under the id {}", run.id));
                return Some(run);
            }
            // A table outside this cluster's prefixes has no run of this cluster's.
            Told::Uncommitted { .. } | Told::NoTable | Told::OutOfReach(_) => return Some(run),
            Told::NotYet => return None,
            Told::Unasked(why) => why,
        };
        Some(in_doubt(run, &why))
    }

    /// Writes the aborts that a cancel of this ended run needs, and returns the status that its table shows, unless that is slow.
    pub(super) async fn tell_table(&self, run: JobStatus, order: Order, call: Call, user: &User) -> Option<JobStatus> {
        let by = reweave_warehouse::User { name: user.name.clone(), is_admin: user.admin };
        // Another user's job would take the abort for its own. Its verdict ends this run as well.
        let has_rival = self
            .active()
            .ok()
            .zip(run.table.as_ref())
            .and_then(|(active, table)| rival(&active.ledger.lock(), &run.id, &run.user, table));
        let table = |output| match self.process.options.throwaway || has_rival.is_some() {
            true => Table::Failed(output),
            false => Table::Cancelling(output, Cancel { by, order }),
        };
        self.as_shown_by(table, (&format!("cancel/{}", order.has_retry), call), run, user).await
    }

    /// See [`Submission::aborted_runs`]. Whatever keeps the table from telling is left for the submission itself to meet.
    pub async fn aborted_runs(&self, submission: Submission, user: &User) -> Result<Option<u32>, Problem> {
        self.active()?;
        api::check_job_id(&submission.id)?;
        self.process.retries.lock().expect(retry_of(&submission, &user.name));
        if !submission.may_have_committed() {
            return Ok(Some(0));
        }
        let job = JobIdentity::of_any_script(&submission.id, &user.name);
        let purpose = ("retry", Call::Nonce(submission.nonce));
        Ok(match self.ask_table(Table::Of(submission), job, purpose, user).await {
            Told::Uncommitted { aborted_runs } => Some(aborted_runs),
            Told::Committed(..) | Told::IdTaken => Some(0),
            Told::NoTable | Told::OutOfReach(_) | Told::NotYet | Told::Unasked(_) => None,
        })
    }
}
