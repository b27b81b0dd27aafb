//! What `status`, `jobs` and `events` tell. People act on these, so the cluster's record is first checked against the job log and the
//! tables. Clients that poll do without that, and the web page asks for it only now and then.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;
use reweave_commit::id::Told;
use reweave_history::{Event, EventKind};
use reweave_planning::{Output, Question, Table};
use reweave_protocol::User;
use reweave_protocol::api::{JobState, JobStatus, JobsPage, Problem, is_generated_id};
use reweave_rations::LISTED_AT_ONCE;
use reweave_tables::{JobIdentity, is_site_of_folder};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::api::handle::{Coordinator, unavailable};
use crate::api::ids::{LISTING, TABLE_PATIENCE, as_slow, output_of, table_to_ask};
use crate::jobs::listing::JOBS_PER_PAGE;
use crate::jobs::waits::live_jobs;
use crate::process::lookups::Call;

const LOG_PATIENCE: Duration = Duration::from_millis(500);

impl Coordinator {
    /// Fails if the job log has an entry of a successor's, who may take over before the lease lapses. While the log is slow to
    /// tell, the lease must do.
    pub(super) async fn confirm_term(&self) -> Result<(), Problem> {
        let own = || Ok::<_, Problem>(self.active()?.newest_entry.load(Ordering::Relaxed));
        let Ok(Ok(later)) = timeout(LOG_PATIENCE, self.process.log.list_from(own()? + 1)).await else { return Ok(()) };
        // Either they are this term's own writes, whose answers are on their way, or its next write ends it.
        while later.last() > Some(&own()?) {
            sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }

    /// As [`Self::as_its_table_shows`], and a success says so if its table has lost the commit.
    pub(super) async fn checked_status(&self, mut run: JobStatus, call: Call, user: &User) -> JobStatus {
        let Some(output) = committed_output(&run) else { return self.as_shown_in(call, run, user).await };
        let job = JobIdentity::of_any_script(&run.id, &run.user);
        if let Told::Uncommitted { .. } =
            self.ask_table(Table::Recorded(output), job, ("kept commit", call), user).await
        {
            tell_of_lost_commit(&mut run);
        }
        run
    }

    /// Shows each job as its table does, as far as the tables answer in time.
    pub(crate) async fn checked_jobs(&self, mut jobs: Vec<JobStatus>, user: &User) -> Vec<JobStatus> {
        let deadline = Instant::now() + TABLE_PATIENCE;
        let mut by_store = HashMap::<_, Vec<_>>::new();
        for run in &mut jobs {
            by_store.entry(output_of(run).as_ref().and_then(Output::bucket)).or_default().push(run);
        }
        let check = async |runs: Vec<&mut JobStatus>| {
            let (failures, others) = runs.into_iter().partition(|run| table_to_ask(run).is_some());
            self.check_failures(failures, deadline, user).await;
            let _ = timeout_at(deadline, self.check_successes(others, user)).await;
        };
        let stores: Vec<_> = by_store.into_values().map(check).collect();
        join_all(stores).await;
        jobs
    }

    /// The first page has the live jobs too. A later one may have those again.
    pub(crate) async fn jobs_page(&self, after: &str, user: &User) -> Result<JobsPage, Problem> {
        let active = self.active()?;
        let mut jobs = if after.is_empty() { live_jobs(&active) } else { Vec::new() };
        let (runs, next) = active.history.runs_after(after, JOBS_PER_PAGE).await.map_err(unavailable)?;
        jobs.extend(runs.into_iter().filter_map(|(job, is_latest)| is_latest.then_some(job)));
        let jobs = self.all_shown_to(user, self.checked_jobs(jobs, user).await);
        Ok(JobsPage { jobs, next })
    }

    /// Each table is asked once, about all its jobs.
    async fn check_successes(&self, runs: Vec<&mut JobStatus>, user: &User) {
        let by_table = runs.into_iter().filter_map(|run| committed_output(run).map(|it| ((it.table, it.name), run)));
        let check = async |mut runs: Vec<&mut JobStatus>| {
            let output = committed_output(runs[0]).unwrap_or_default();
            let _place = self.process.lookups.listings.take(&user.name, output.bucket()).await;
            let question = Question::LostCommits(output, runs.iter().map(|run| identity_of(run)).collect());
            for lost in self.preview::<Vec<JobIdentity>>(question, user).await.unwrap_or_default() {
                runs.iter_mut()
                    .filter(|run| run.id == lost.id && run.user == lost.user)
                    .for_each(|run| tell_of_lost_commit(run));
            }
        };
        let newest_first = by_table.into_group_map().into_values().sorted_by_key(|runs| Reverse(runs[0].submitted_ms));
        let checks: Vec<_> = newest_first.map(check).collect();
        stream::iter(checks).buffer_unordered(LISTED_AT_ONCE as usize).collect().await
    }

    /// A generated id is hardly ever run twice, so it comes last, and stands if no table tells.
    async fn check_failures(&self, mut failures: Vec<&mut JobStatus>, deadline: Instant, user: &User) {
        let call = Call::Since(deadline - TABLE_PATIENCE);
        failures.sort_by_key(|run| is_generated_id(&run.id));
        let check = async |run: &mut JobStatus| {
            let asking = timeout_at(deadline, self.as_shown_by(Table::Failed, (LISTING, call), run.clone(), user));
            let shown = if Instant::now() < deadline { asking.await.ok().flatten() } else { None };
            let shown = shown.unwrap_or_else(|| as_slow(run.clone()));
            if shown.state != JobState::Unknown || !is_generated_id(&run.id) {
                *run = shown;
            }
        };
        let checks: Vec<_> = failures.into_iter().map(check).collect();
        stream::iter(checks).buffer_unordered(LISTED_AT_ONCE as usize).collect().await
    }

    /// Has the events end in the commit of another run of the id, if the table has one, and not in this run's failure.
    pub(super) async fn check_last_event(&self, name: &str, events: &mut [Event], user: &User) -> Result<(), Problem> {
        if let Some(Event { kind, .. }) = events.last_mut()
            && let EventKind::JobFailed { .. } = kind
            && let JobStatus { state: JobState::Succeeded, id, commit, .. } =
                self.as_its_table_shows(self.status(name, user).await?, user).await
        {
            *kind = EventKind::JobCommitted { job: id, version: commit.map(|commit| commit.version) };
        }
        Ok(())
    }
}

/// An exported folder is there to be taken away, so its absence is no loss.
fn committed_output(run: &JobStatus) -> Option<Output> {
    run.commit.as_ref().and(output_of(run)).filter(|it| !it.table.as_deref().is_some_and(is_site_of_folder))
}

/// The script is not known if another run of the id has committed.
fn identity_of(run: &JobStatus) -> JobIdentity {
    match &*run.script_hash {
        "" => JobIdentity::of_any_script(&run.id, &run.user),
        script_hash => JobIdentity::of_script(&run.id, &run.user, script_hash),
    }
}

fn tell_of_lost_commit(run: &mut JobStatus) {
    let causes = "it was deleted, replaced or restored from an older backup, or is not mounted";
    run.notices.extend(run.commit.iter().map(|it| format!("{} no longer has the job's commit: {causes}", it.location)));
    run.has_lost_commit = true;
}
