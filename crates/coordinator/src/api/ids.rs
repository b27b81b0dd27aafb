//! What an id has come to. The cluster's record speaks only of one run, and of the table as it was then, so the table decides.
//!
//! Invariant: a table that could not be asked is never taken to lack the commit.

use std::time::Duration;

use reweave_delta::commit::qualified_id;
use reweave_protocol::api::{self, JobState, JobStatus, Problem, ProblemKind, Submission};
use reweave_protocol::{ANONYMOUS, User};
use reweave_tables::{JobIdentity, Verdict};
use tokio::time::timeout;

use super::handle::Coordinator;
use crate::jobs::{commit, lookups};
use crate::log::record::JobRequest;
use crate::planning::{Awaited, Output, Question, Table};
use crate::rations::listings::bucket_of;

/// The user of a run without a cluster.
const LOCAL_USER: &str = "local";

/// A client takes a coordinator for stalled if its request is not answered within a little more than this.
pub(super) const TABLE_PATIENCE: Duration = Duration::from_secs(4);
/// The purpose of the lookups that `jobs` makes, which are many, and so are rationed.
pub(super) const LISTING: &str = "jobs";

pub(super) enum Told {
    Committed(api::Commit),
    /// The table has the commit of another job with this id.
    IdTaken,
    Uncommitted {
        aborted_runs: u32,
    },
    /// There is no table that could have the commit, since the script or the location is unsound.
    NoTable,
    /// The table is outside this cluster's prefixes.
    OutOfReach(String),
    /// The client may ask again, and finds the lookup further on.
    NotYet,
    Unasked(String),
}

impl Told {
    /// Fails unless the table has answered.
    fn or_doubt(self, doubt: impl std::fmt::Display) -> Result<Told, Problem> {
        match self {
            Told::NotYet => Err(Problem::new(ProblemKind::Unavailable, format!("{doubt}: it is slow to answer"))),
            Told::OutOfReach(why) | Told::Unasked(why) => {
                Err(Problem::new(ProblemKind::Busy, format!("{doubt}: {why}")))
            }
            answer => Ok(answer),
        }
    }
}

/// The table of a run that is on record, if it got as far as naming one.
pub(super) fn output_of(run: &JobStatus) -> Option<Output> {
    let output = Output { table: run.table.clone(), name: run.table_name.clone(), makes_or_appends: false };
    (output.table.is_some() || output.name.is_some()).then_some(output)
}

/// The table that may have the commit of another run, if this one has made none.
pub(super) fn table_to_ask(run: &JobStatus) -> Option<Output> {
    output_of(run).filter(|_| run.state.is_failed_or_cancelled() && !run.id_was_taken)
}

pub(super) fn was_prepared(run: &JobStatus) -> bool {
    !run.script.is_empty()
}

pub(super) fn as_slow(run: JobStatus) -> JobStatus {
    in_doubt(run, "it is slow to answer")
}

fn in_doubt(run: JobStatus, why: &str) -> JobStatus {
    let waiting_for = Some(format!("its table to say whether another run of that id has committed: {why}"));
    JobStatus { state: JobState::Unknown, waiting_for, ..run }
}

impl Coordinator {
    /// The one way in which a request asks a table about an id. Those with the same `purpose` may share an answer.
    pub(super) async fn ask_table(&self, table: Table, job: JobIdentity, purpose: (&str, u64), user: &User) -> Told {
        let key = (format!("{}/{}", qualified_id(&job.id, &job.user), purpose.0), job.fingerprint, purpose.1);
        let (coordinator, user, is_for_listing) = (self.clone(), user.clone(), purpose.0 == LISTING);
        let lookup = async move {
            let listings = &coordinator.process.lookups.listings;
            let _place = match &table {
                Table::Recorded(output) if is_for_listing => Some(listings.take(&user.name, bucket_of(output)).await),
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
        match timeout(TABLE_PATIENCE, self.process.lookups.share(key, lookup)).await {
            Ok(Ok(Some((table, Verdict::Committed(found))))) => Told::Committed(commit::shown(found, table)),
            Ok(Ok(Some((_, Verdict::IdTaken)))) => Told::IdTaken,
            Ok(Ok(Some((_, Verdict::Aborted(runs) | Verdict::Barred(runs))))) => {
                Told::Uncommitted { aborted_runs: runs }
            }
            Ok(Ok(None)) => Told::Uncommitted { aborted_runs: 0 },
            Ok(Err(Problem { kind: ProblemKind::BadRequest | ProblemKind::Failed, .. })) => Told::NoTable,
            Ok(Err(Problem { kind: ProblemKind::Busy, message, .. })) => Told::OutOfReach(message),
            Ok(Err(problem)) => Told::Unasked(problem.message),
            Err(_) => Told::NotYet,
        }
    }

    /// Whether the table has the commit of an id that is on record here as failed or cancelled. Another run may have made
    /// it, on another cluster or on a state that is lost, and repeating the record would invite a second commit.
    pub(super) async fn has_committed_despite(
        &self,
        known: &JobStatus,
        submission: &Submission,
        request: &JobRequest,
        user: &User,
    ) -> Result<bool, Problem> {
        if !known.state.is_failed_or_cancelled() || known.user != request.user || !submission.may_have_committed() {
            return Ok(false);
        }
        let is_same = known.script_hash == request.script_hash;
        let repeats_early_cancel =
            is_same && submission.retry.is_none() && known.state == JobState::Cancelled && !was_prepared(known);
        let had_table = known.had_table && is_same;
        let job = JobIdentity { had_table, ..request.identity() };
        let (id, state, error) = (&known.id, known.state.name(), known.error.as_deref().unwrap_or_default());
        let doubt = "its table has not said whether another run of that id has committed";
        let told = self.ask_table(Table::Of(submission.clone()), job, ("repeat", submission.nonce), user).await;
        Ok(match told.or_doubt(format!("job {id} is on record as {state} ({error}), but {doubt}"))? {
            Told::IdTaken => !known.id_was_taken,
            // Whoever cancelled it may have given up before the table could be told.
            Told::Uncommitted { aborted_runs } if repeats_early_cancel && aborted_runs <= known.runs => {
                let shown = self.tell_table(known.clone(), false, user).await.unwrap_or_else(|| as_slow(known.clone()));
                shown.check_outcome_is_knowable().map_err(|doubt| Problem::new(ProblemKind::Busy, doubt))?;
                shown.commit.is_some()
            }
            told => matches!(told, Told::Committed(_)),
        })
    }

    /// Judges a repeat of a job that is live or has succeeded. It fails if a relative path makes it other work, or if its table has
    /// lost the commit, even with `--retry`: a table that was rebuilt or moved lacks it too, and still has the job's rows.
    pub(super) async fn check_repeat(
        &self,
        known: &JobStatus,
        submission: &Submission,
        request: &JobRequest,
        user: &User,
    ) -> Result<(), Problem> {
        let is_same = (&known.user, &known.script_hash) == (&request.user, &request.script_hash);
        if !is_same || known.state.is_failed_or_cancelled() || submission.has_new_id {
            return Ok(());
        }
        let Some(commit) = &known.commit else {
            return self.check_inputs(known, submission, user).await;
        };
        let committed = format!("job {} has committed to {}", known.id, commit.location);
        let ask = |table, had_table, purpose| {
            self.ask_table(table, JobIdentity { had_table, ..request.identity() }, (purpose, submission.nonce), user)
        };
        let ask_present = || ask(Table::Of(submission.clone()), false, "repeat");
        let relative = match submission.folder.is_some() && !commit.location.contains("://") {
            true => match self.read_script(Question::RelativeOutput(submission.clone()), user).await {
                // An earlier release may have run a script that this one refuses.
                Err(Problem { kind: ProblemKind::BadRequest, .. }) => None,
                table => table?,
            },
            false => None,
        };
        // Links give a table several paths, and the first may be gone by now. So the table says whether it has the commit.
        if let Some(table) = relative.filter(|table| *table != commit.location) {
            return match ask_present().await.or_doubt(format!("{table} has not said whether it has the commit"))? {
                Told::Committed(_) => Ok(()),
                _ => Err(other_work(known, format!("{committed}, and from this folder its script writes {table}"))),
            };
        }
        self.check_inputs(known, submission, user).await?;
        // An early release recorded no table here, and no id in its table.
        let Some(output) = output_of(known) else { return Ok(()) };
        let recorded = ask(Table::Recorded(output), known.had_table, "record").await;
        // The table may have been moved since, with its warehouse or by the catalog.
        if matches!(recorded, Told::Committed(_))
            || !matches!(recorded, Told::NotYet)
                && matches!(ask_present().await.or_doubt(&committed)?, Told::Committed(_))
        {
            return Ok(());
        }
        recorded.or_doubt(format!("{committed}, which has not said whether it still has that commit"))?;
        let lost = "that no longer has the commit, and an id never commits twice, so nothing was run";
        let advice = "If it is mounted and lacks the job's rows, as after a restore from a backup, use a new --job-id";
        Err(Problem::new(ProblemKind::BadRequest, format!("{committed}, but {lost}. {advice}")))
    }

    async fn check_inputs(&self, known: &JobStatus, submission: &Submission, user: &User) -> Result<(), Problem> {
        let Some(first) = known.folder.clone().filter(|first| Some(first) != submission.folder.as_ref()) else {
            return Ok(());
        };
        let moved = self.read_script(Question::MovedInput(submission.clone(), first.clone()), user).await?;
        let (id, first) = (&known.id, first.display());
        let conflict = |input| format!("job {id} was sent from {first}, and from this folder its script reads {input}");
        moved.map_or(Ok(()), |input| Err(other_work(known, conflict(input))))
    }

    async fn read_script(&self, question: Question, user: &User) -> Result<Option<String>, Problem> {
        match timeout(TABLE_PATIENCE, self.preview(question, user)).await {
            Ok(answer @ (Ok(_) | Err(Problem { kind: ProblemKind::BadRequest, .. }))) => answer,
            _ => Err(Problem::new(ProblemKind::Unavailable, "the script has not been read yet")),
        }
    }

    /// The status of an id, given that of its latest run here. A failure speaks only of that run, so the table is asked.
    pub async fn as_its_table_shows(&self, run: JobStatus, user: &User) -> JobStatus {
        self.as_shown_by(Table::Recorded, "status", run.clone(), user).await.unwrap_or_else(|| as_slow(run))
    }

    /// It gives `None` while the table is slow to answer, but in no known outage.
    pub(super) async fn as_shown_by(
        &self,
        table: impl FnOnce(Output) -> Table,
        purpose: &str,
        mut run: JobStatus,
        user: &User,
    ) -> Option<JobStatus> {
        let Some(output) = table_to_ask(&run) else { return Some(run) };
        let ask = |table, owner| {
            let job = JobIdentity { had_table: run.had_table, ..JobIdentity::of_any_script(&run.id, owner) };
            self.ask_table(table, job, (purpose, run.submitted_ms), user)
        };
        let told = match ask(table(output.clone()), &run.user).await {
            // Where there are no users, whoever runs the id anew without the cluster is nobody else.
            Told::IdTaken if run.user == ANONYMOUS => ask(Table::Recorded(output), LOCAL_USER).await,
            told => told,
        };
        let why = match told {
            Told::Committed(commit) => {
                let (id, state) = (&run.id, run.state.name());
                run.notices
                    .push(format!("another run of job {id} has committed, and the one on record here is {state}"));
                (run.state, run.commit) = (JobState::Succeeded, Some(commit));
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

    /// See [`Submission::aborted_runs`]. Whatever keeps the table from telling is left for the submission itself to meet.
    pub async fn aborted_runs(&self, submission: Submission, user: &User) -> Result<Option<u32>, Problem> {
        self.active()?;
        api::check_job_id(&submission.id)?;
        self.process.retries.expect(&submission, user);
        if !submission.may_have_committed() {
            return Ok(Some(0));
        }
        let job = JobIdentity::of_any_script(&submission.id, &user.name);
        let purpose = ("retry", submission.nonce);
        Ok(match self.ask_table(Table::Of(submission), job, purpose, user).await {
            Told::Uncommitted { aborted_runs } => Some(aborted_runs),
            Told::Committed(_) | Told::IdTaken => Some(0),
            Told::NoTable | Told::OutOfReach(_) | Told::NotYet | Told::Unasked(_) => None,
        })
    }
}

/// Refuses a submission whose id is that of another piece of work.
pub(super) fn other_work(known: &JobStatus, conflict: String) -> Problem {
    let advice = format!("Its state is {}, and a job under another id would be a second one", known.state.name());
    Problem::new(ProblemKind::BadRequest, format!("{conflict}, so nothing new was run. {advice}"))
}
