//! What `status`, `jobs` and `events` tell. People act on these, so the cluster's record is first checked against the job log and the
//! tables. Pages and clients that poll do without that.

use std::collections::HashMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use reweave_protocol::User;
use reweave_protocol::api::{JobState, JobStatus, Problem, is_generated_id};
use reweave_tables::JobIdentity;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::handle::Coordinator;
use super::ids::{LISTING, TABLE_PATIENCE, Told, as_slow, output_of, table_to_ask};
use crate::jobs::event::{Event, EventKind};
use crate::planning::Table;
use crate::rations::listings::{LISTED_AT_ONCE, bucket_of};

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
    pub(super) async fn checked_status(&self, mut run: JobStatus, user: &User) -> JobStatus {
        let Some((commit, output)) = run.commit.as_ref().zip(output_of(&run)) else {
            return self.as_its_table_shows(run, user).await;
        };
        let (id, fingerprint) = (run.id.clone(), JobIdentity::ANY_SCRIPT);
        let job = JobIdentity { id, fingerprint, had_table: false, user: run.user.clone() };
        if let Told::Uncommitted { .. } =
            self.ask_table(Table::Recorded(output), job, ("status", run.submitted_ms), user).await
        {
            let causes = "it was deleted, replaced or restored from an older backup, or is not mounted";
            run.notices.push(format!("{} no longer has the job's commit: {causes}", commit.location));
        }
        run
    }

    /// Shows each failure as its table does. A generated id is hardly ever run twice, so it comes last, and stands if no table tells.
    pub(super) async fn checked_jobs(&self, mut jobs: Vec<JobStatus>, user: &User) -> Vec<JobStatus> {
        let deadline = Instant::now() + TABLE_PATIENCE;
        let mut failures: Vec<_> = jobs.iter_mut().filter(|run| table_to_ask(run).is_some()).collect();
        failures.sort_by_key(|run| is_generated_id(&run.id));
        let check = async |run: &mut JobStatus| {
            let asking = timeout_at(deadline, self.as_shown_by(Table::Recorded, LISTING, run.clone(), user));
            let shown = if Instant::now() < deadline { asking.await.ok().flatten() } else { None };
            let shown = shown.unwrap_or_else(|| as_slow(run.clone()));
            if shown.state != JobState::Unknown || !is_generated_id(&run.id) {
                *run = shown;
            }
        };
        let mut by_store = HashMap::<_, Vec<_>>::new();
        for run in failures {
            by_store.entry(table_to_ask(run).as_ref().and_then(bucket_of)).or_default().push(check(run));
        }
        let in_turns = |checks| stream::iter(checks).buffer_unordered(LISTED_AT_ONCE as usize).collect::<()>();
        let stores: Vec<_> = by_store.into_values().map(in_turns).collect();
        join_all(stores).await;
        jobs
    }

    /// Has the events end in the commit of another run of the id, if the table has one, and not in this run's failure.
    pub(super) async fn check_last_event(&self, events: &mut [Event], user: &User) -> Result<(), Problem> {
        if let Some(Event { kind, .. }) = events.last_mut()
            && let EventKind::JobFailed { job, .. } = kind
            && let JobStatus { state: JobState::Succeeded, id, commit, .. } =
                self.as_its_table_shows(self.status(job).await?, user).await
        {
            *kind = EventKind::JobCommitted { job: id, version: commit.map(|commit| commit.version) };
        }
        Ok(())
    }
}
