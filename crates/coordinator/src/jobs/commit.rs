//! Makes a job's files the next version of its table, exactly once.
//!
//! The table is the witness. A commit names its job, and is tried only on top of a version that does not, so no two
//! tries can both count, whichever coordinators make them and whatever the job log remembers.
//!
//! The table's log cannot be fenced. So a coordinator tries only after an *intent* is in the job log, and a successor
//! that inherits one cannot simply fail the job, since its predecessor may yet wake. It first *aborts* the job in the
//! table's folder, which bars every later try: by removing its marker, or, if a try has begun, by a commit that changes no row.

use std::panic::AssertUnwindSafe;
use std::path::PathBuf;
use std::time::Duration;

use futures::FutureExt;
use reweave_protocol::api::{Commit, JobState, unix_ms};
use reweave_scheduler::JobId;
use reweave_storage::show_location;
use reweave_tables::{
    self as tables, CommitCheck, Destination, FoundCommit, JobIdentity, PendingCommit, Verdict, WrittenFile,
};
use rustix::fs::{Timespec, Timestamps, UTIME_NOW};
use tokio::time::{Instant, sleep, timeout};

use crate::active::Active;
use crate::jobs::ledger::{DAMAGED, Job, JobProgress, wait_for};
use crate::log::record::{Outcome, Record};
use crate::options::CommitStep;

/// How long an aborted attempt is given to stop writing. Files that it writes later are left to a VACUUM.
const ORPHAN_WAIT: Duration = Duration::from_secs(10);
/// An error that does not look like an outage may still pass, as when another writer cleans the log that is being read.
const ERROR_PATIENCE: Duration = Duration::from_secs(10);
/// How long clients wait through an outage for a job that may have committed. The job itself goes on waiting.
pub const OUTAGE_PATIENCE: Duration = Duration::from_secs(90);
/// How long a job that waits for its table may keep other jobs in the queue.
const PLACE_PATIENCE: Duration = Duration::from_secs(5);
/// How often a commit that takes long checks that its table's mount still answers.
const MOUNT_CHECK: Duration = Duration::from_secs(2);
/// A job gives up once other writers have won every race for this long, and through this many readings of the table.
const RACE_PATIENCE: Duration = Duration::from_secs(30);
const RACE_READINGS: u32 = 4;
/// Reweave's own jobs race on equal terms and commit once each, so a crowd of them thins out, however slow the store.
const CROWD_PATIENCE: Duration = Duration::from_secs(900);

pub async fn commit(active: &Active, id: JobId, job: &Job) -> Outcome {
    watching_mount(active, id, job, None).await
}

/// Fails a job that may have an intent, unless its table has its commit.
pub async fn abort(active: &Active, id: JobId, job: &Job, reason: &str) -> Outcome {
    watching_mount(active, id, job, Some(reason.to_owned())).await
}

/// A mount that hangs gives no error, and a large commit may rightly be slow. So a call of its own tells of such an outage.
async fn watching_mount(active: &Active, id: JobId, job: &Job, failure: Option<String>) -> Outcome {
    let (table, is_abort) = (job.borrow().target(), failure.is_some());
    let watch = async {
        let folder = table.and_then(|it| it.location.to_file_path().ok().filter(|_| !it.location.has_host()));
        let Some(folder) = folder else { return std::future::pending().await };
        let awaited = format!("the output's storage: {} does not answer", folder.display());
        loop {
            sleep(MOUNT_CHECK).await;
            let mut answer = std::pin::pin!(probe(folder.clone()));
            while timeout(OUTAGE_PATIENCE, &mut answer).await.is_err() {
                if is_abort || job.borrow().has_intent {
                    leave_unknown(active, id, job, awaited.clone());
                } else {
                    job.send_modify(|progress| progress.status.waiting_for = Some(awaited.clone()));
                }
            }
        }
    };
    tokio::select! {
        biased;
        outcome = lending_place(active, id, decide_in_table(active, id, job, failure)) => outcome,
        never = watch => never,
    }
}

/// Returns once the folder has answered a write, if only with an error. The kernel's caches would answer a read while the
/// volume is frozen or its disk hangs.
async fn probe(folder: PathBuf) {
    let touch = move || {
        let folder = std::fs::File::open(folder)?;
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        rustix::fs::futimens(&folder, &Timestamps { last_access: now, last_modification: now })?;
        folder.sync_all()
    };
    let _ = tokio::task::spawn_blocking(touch).await;
}

/// A job that waits for its table needs no planner and no further worker. So if that takes long, whatever the reason, the
/// next job in the queue may start.
async fn lending_place<T>(active: &Active, id: JobId, wait: impl Future<Output = T>) -> T {
    let mut wait = std::pin::pin!(wait);
    if let Ok(answer) = timeout(PLACE_PATIENCE, &mut wait).await {
        return answer;
    }
    active.decide(|state| state.set_waits_for_table(id, true));
    let answer = wait.await;
    active.decide(|state| state.set_waits_for_table(id, false));
    answer
}

/// Lets the job's clients go, and another job have its place in the queue.
fn leave_unknown(active: &Active, id: JobId, job: &Job, awaited: String) {
    active.decide(|state| state.free_place(id));
    job.send_modify(|it| (it.status.state, it.status.waiting_for) = (JobState::Unknown, Some(awaited)));
}

/// Tries until the job's outcome is certain. Once it has a `failure`, what it tries for is the job's abort.
async fn decide_in_table(active: &Active, id: JobId, job: &Job, mut failure: Option<String>) -> Outcome {
    let (options, stores) = (&active.process.options, &active.process.stores);
    let (request, destination, mut has_intent, is_damaged) = {
        let progress = job.borrow();
        (progress.request(), progress.target(), progress.has_intent || failure.is_some(), progress.is_damaged)
    };
    let Some(destination) = destination else { return Outcome::failure(failure.unwrap_or_default()) };
    let (identity, files) = (request.identity(), files(job));
    let mut pending = PendingCommit::new(&destination, &identity, &files, stores);
    pending.may_have_landed = has_intent;
    let computed_for =
        Duration::from_millis(job.borrow().status.started_ms.map_or(0, |ms| unix_ms().saturating_sub(ms)));
    let mut delays = Delays {
        active,
        id,
        job,
        computed_for,
        errors: None,
        races: None,
        table_awaited_since: None,
        pause: Backoff::default(),
    };
    let mut was_missing = false;
    let outcome = loop {
        if let Some(cause) = &failure {
            log_cause(active, id, job, cause).await;
            pending.abort();
        }
        let obstacle = match without_panics(pending.read_table()).await {
            Ok(CommitCheck::Decided(verdict)) => {
                break match (outcome_of(verdict, show_location(&destination.location)), verdict) {
                    (Outcome::FoundCommitted(commit), Verdict::Committed(found))
                        if has_intent && !is_damaged && pending.has_our_files(found).await =>
                    {
                        Outcome::Succeeded(Some(commit))
                    }
                    (outcome, Verdict::Aborted) => {
                        job.send_modify(|progress| progress.is_aborted = true);
                        failure.map_or(outcome, Outcome::failure)
                    }
                    (outcome, _) => outcome,
                };
            }
            // One listing of a log that is being cleaned may miss all of it.
            Ok(CommitCheck::TableMissing) if !was_missing => {
                was_missing = true;
                sleep(Duration::from_millis(500)).await;
                continue;
            }
            Ok(CommitCheck::TableMissing) => {
                let table = show_location(&destination.location);
                delays.wait_for_table(format!("its table {table}, which is deleted, replaced or not mounted")).await;
                continue;
            }
            Ok(CommitCheck::Broken { file, can_be_undone }) => {
                let table = show_location(&destination.location);
                // Its other files belong to a version of the table now, and are left to a VACUUM.
                job.send_modify(|progress| progress.may_have_unknown_files = true);
                let loss = format!("the job's new file {file} was deleted during the commit, as by a VACUUM");
                if !can_be_undone || delays.is_starved(&pending) {
                    delays.wait_for_table(format!("its table {table} to be repaired: {loss}")).await;
                }
                log_cause(active, id, job, failure.insert(format!("{table}: {loss}, so the commit was undone"))).await;
                match without_panics(pending.try_commit(active.confirm_term())).await {
                    Ok(()) if can_be_undone => delays.note_try(),
                    Ok(()) => None,
                    Err(error) => delays.wait_out(error, has_intent, true).await,
                }
            }
            // Only a protocol that Reweave cannot write refuses an abort, and that stops every other try as well.
            Ok(CommitCheck::Refused(error)) if failure.is_some() => {
                break Outcome::failure(failure.unwrap_or(error.to_string()));
            }
            Ok(CommitCheck::Refused(error)) => Some(error.to_string()),
            Ok(CommitCheck::Open) if failure.is_none() && delays.is_starved(&pending) => {
                delays.races = None;
                Some("other writers of the table took every version that the job tried for".into())
            }
            Ok(CommitCheck::Open) => {
                if !std::mem::replace(&mut has_intent, true) {
                    options.crash_if_at(CommitStep::BeforeIntent);
                    active.decide(|state| {
                        state.record_target(id, request.clone(), destination.clone());
                        state.record_intent(id)
                    });
                    wait_for(job, |progress| progress.has_intent.then_some(())).await;
                    options.crash_if_at(CommitStep::AfterIntent);
                }
                if delays.is_starved(&pending) && failure.is_some() {
                    leave_unknown(active, id, job, "other writers to leave a version of its table free".into());
                }
                let tried = without_panics(pending.try_commit(active.confirm_term())).await;
                if pending.has_created_version() {
                    options.crash_if_at(CommitStep::AfterCommit);
                }
                match tried {
                    Ok(()) => delays.note_try(),
                    Err(error) => delays.wait_out(error, has_intent, pending.may_have_landed).await,
                }
            }
            Err(error) => delays.wait_out(error, has_intent, pending.may_have_landed).await,
        };
        match obstacle {
            Some(obstacle) if !pending.may_have_landed => break Outcome::failure(obstacle),
            obstacle => failure = failure.or(obstacle),
        }
    };
    pending.finish().await;
    if let Outcome::Failed { .. } = outcome {
        active.decide(|state| state.withdraw_intent(id));
    }
    outcome
}

/// Logs why a job that has an intent is to fail. The table will tell a successor only that it was aborted.
async fn log_cause(active: &Active, id: JobId, job: &Job, cause: &str) {
    let is_due = |it: &JobProgress| it.has_intent && !it.is_damaged && it.stopped_by.as_deref() != Some(cause);
    if is_due(&job.borrow()) {
        active.decide(|state| state.record(Record::Stopped(id, cause.to_owned())));
        wait_for(job, |progress| (!is_due(progress)).then_some(())).await;
    }
}

/// What has been holding a commit up, and since when.
struct Delays<'a> {
    active: &'a Active,
    id: JobId,
    job: &'a Job,
    computed_for: Duration,
    /// When the present run of errors began, and whether they are those of an outage.
    errors: Option<(Instant, bool)>,
    /// When the first try without an error ended, and how many there have been.
    races: Option<(Instant, u32)>,
    table_awaited_since: Option<Instant>,
    pause: Backoff,
}

impl Delays<'_> {
    fn note_try(&mut self) -> Option<String> {
        self.races.get_or_insert((Instant::now(), 0)).1 += 1;
        (self.errors, self.pause) = (None, Backoff::default());
        None
    }

    fn is_starved(&self, pending: &PendingCommit) -> bool {
        let is_in_crowd = pending.last_saw_a_job.is_some_and(|seen| seen.elapsed() < RACE_PATIENCE);
        let patience = patience_with_races(is_in_crowd, self.computed_for);
        self.races.is_some_and(|(since, tries)| tries >= RACE_READINGS && since.elapsed() >= patience)
    }

    /// Pauses after an error. Returns the error instead if it has lasted, is no outage, and the job is free to fail.
    async fn wait_out(&mut self, error: tables::Error, has_intent: bool, may_have_landed: bool) -> Option<String> {
        tracing::warn!(job = self.job.borrow().status.id, "cannot commit yet: {error}");
        let is_outage = error.is_transient();
        let since = self.errors.filter(|(_, was_outage)| is_outage || !was_outage).map_or(Instant::now(), |it| it.0);
        (self.errors, self.races) = (Some((since, is_outage)), self.races.filter(|_| !is_outage));
        let has_lasted = since.elapsed() >= if is_outage { OUTAGE_PATIENCE } else { ERROR_PATIENCE };
        if has_lasted && !is_outage && !may_have_landed {
            return Some(error.to_string());
        }
        let awaited = format!("the output's storage: {error}");
        if has_lasted && has_intent {
            leave_unknown(self.active, self.id, self.job, awaited);
        } else {
            self.job.send_modify(|progress| progress.status.waiting_for = Some(awaited));
        }
        self.pause.wait().await;
        None
    }

    /// Pauses for a table that may never tell. The job is remembered for as long as one that has ended.
    async fn wait_for_table(&mut self, awaited: String) {
        let waited = self.table_awaited_since.get_or_insert_with(Instant::now).elapsed();
        leave_unknown(self.active, self.id, self.job, awaited);
        self.job.send_modify(|progress| progress.is_past_retention = waited > self.active.process.options.retention);
        self.pause.wait().await;
    }
}

/// Hours of work are not given up for half a minute of lost races.
fn patience_with_races(is_in_crowd: bool, computed_for: Duration) -> Duration {
    computed_for.max(if is_in_crowd { CROWD_PATIENCE } else { RACE_PATIENCE })
}

/// A table's log is anybody's to write, and a panic while reading it says as little about the commit as an error does.
async fn without_panics<T>(step: impl Future<Output = tables::Result<T>>) -> tables::Result<T> {
    let outcome = AssertUnwindSafe(step).catch_unwind().await;
    outcome.unwrap_or_else(|_| Err(tables::Error::Data("reading the table's log panicked".into())))
}

pub fn outcome_of(verdict: Verdict, location: String) -> Outcome {
    match verdict {
        Verdict::Committed(FoundCommit { version, files, rows }) => {
            Outcome::FoundCommitted(Commit { location, version, files, rows })
        }
        Verdict::IdTaken => Outcome::IdTaken { table: location },
        Verdict::Aborted => Outcome::failure("an earlier coordinator found that it could not commit, and aborted it"),
    }
}

/// The outcome of a job that is resumed, if it must not go on.
pub async fn resume(active: &Active, id: JobId, job: &Job) -> Option<Outcome> {
    let (request, target) = {
        let progress = job.borrow();
        (progress.request(), progress.target().filter(|_| !progress.has_intent && !progress.is_damaged))
    };
    let asking = async {
        if let Some(target) = target
            && may_have_moved_on(active, job, &target).await
        {
            active.decide(|state| state.set_aside(id, request, target));
            wait_for(job, |progress| progress.is_damaged.then_some(())).await;
        }
        settle(active, id, job).await
    };
    lending_place(active, id, asking).await
}

/// A job whose table is missing or denied must not simply fail of that, since a job log that is older than its commit looks no
/// different. If the table does not come back soon, the job is taken to have moved on, and so waits for it as `unknown`.
async fn may_have_moved_on(active: &Active, job: &Job, target: &Destination) -> bool {
    let (mut since, mut pause) = (None, Backoff::default());
    loop {
        let answer = through_outages(job, || target.has_moved_on(&active.process.stores)).await;
        if answer.is_some() || since.get_or_insert_with(Instant::now).elapsed() >= OUTAGE_PATIENCE {
            return answer.unwrap_or(true);
        }
        let awaited = format!("its table {}, which is missing or cannot be read", show_location(&target.location));
        job.send_modify(|progress| progress.status.waiting_for = Some(awaited));
        pause.wait().await;
    }
}

/// The outcome that the table has for a job which is resumed or about to fail, if any.
///
/// A log that has lost its end looks whole, so the table is asked even about a job that has no intent.
pub async fn settle(active: &Active, id: JobId, job: &Job) -> Option<Outcome> {
    let (is_damaged, has_intent, stopped_by, target) = {
        let progress = job.borrow();
        (progress.is_damaged, progress.has_intent, progress.stopped_by.clone(), progress.target())
    };
    if is_damaged {
        return Some(abort(active, id, job, DAMAGED).await);
    }
    if has_intent {
        return Some(abort(active, id, job, &stopped_by?).await);
    }
    let (target, identity) = (target?, job.borrow().request().identity());
    let verdict =
        through_outages(job, || tables::find_commit(&target.location, &identity, &active.process.stores)).await;
    Some(outcome_of(verdict?, show_location(&target.location)))
}

/// Aborts a job that is logged as failed or cancelled, or returns the commit that it has after all. A coordinator on a copy of
/// `--state` runs the same job under the same marker, and no job log fences it.
///
/// It fails only if it must be repeated. A table that cannot tell is left to the removal of the marker.
pub async fn abort_elsewhere(active: &Active, job: &Job, target: &Destination) -> tables::Result<Option<Outcome>> {
    let (identity, has_intent, is_resumed, is_settled) = {
        let it = job.borrow();
        (it.request().identity(), it.has_intent, it.status.resumed > 0, it.is_aborted || it.is_damaged)
    };
    let stores = &active.process.stores;
    let abort = async {
        // A cancel must not as a rule wait for a table's log, so that is read only if there is a sign of another coordinator.
        if is_settled || active.process.options.throwaway || (!is_resumed && target.bar_tries(stores).await?) {
            return Ok(None);
        }
        let mut pending = PendingCommit::new(target, &identity, &[], stores);
        pending.may_have_landed = true;
        pending.abort();
        let mut check = pending.read_table().await?;
        // After an intent the try marker is this coordinator's own, and it knows that its tries have failed.
        if matches!(check, CommitCheck::Open) && !has_intent {
            pending.try_commit(active.confirm_term()).await?;
            check = pending.read_table().await?;
        }
        let undecided = || Err(tables::Error::Transient("another coordinator is committing the job".into()));
        match check {
            CommitCheck::Decided(verdict @ Verdict::Committed(_)) => {
                Ok(Some(outcome_of(verdict, show_location(&target.location))))
            }
            CommitCheck::Open if !has_intent => undecided(),
            CommitCheck::Broken { .. } => undecided(),
            _ => Ok(None),
        }
    };
    without_panics(abort).await.or_else(|error| if error.is_transient() { Err(error) } else { Ok(None) })
}

/// Repeats a look at the table while its storage is down. Any other error finds nothing: the commit looks again, and says what
/// is wrong with the table.
async fn through_outages<T: Default, F: Future<Output = tables::Result<T>>>(job: &Job, look: impl Fn() -> F) -> T {
    let look = || async {
        match without_panics(look()).await {
            Err(error) if error.is_transient() => Err(error),
            found => Ok(found.unwrap_or_default()),
        }
    };
    let on_error = |error| {
        job.send_modify(|progress| progress.status.waiting_for = Some(format!("the output's storage: {error}")));
    };
    let found = retry_forever(look, on_error).await;
    job.send_modify(|progress| progress.status.waiting_for = None);
    found
}

/// Outlasts an outage for as long as jobs are remembered. After a longer one, or any other error, the markers stay.
pub async fn remove_markers(active: &Active, destination: &Destination) {
    let began = Instant::now();
    let remove = || async {
        match destination.remove_markers(&active.process.stores).await {
            Err(error) if error.is_transient() && began.elapsed() <= active.process.options.retention => Err(error),
            removed => Ok(removed),
        }
    };
    if let Err(error) = retry_forever(remove, drop).await {
        tracing::warn!("cannot remove a job's marker: {error}");
    }
}

/// Deletes what an ended job wrote and did not commit. Anything that this misses is invisible to readers, and is left to
/// a VACUUM.
pub async fn clean_up(active: &Active, job: &Job) {
    let process = &active.process;
    let Some(tag) = job.borrow().settings.as_ref().map(|settings| settings.job_tag.clone()) else { return };
    let Some(destination) = job.borrow().script.as_ref().and_then(|it| it.destination.clone()) else { return };
    let committed = job.borrow().status.commit.as_ref().map(|commit| commit.version);
    let has_reruns = job.borrow().full_status().stages.iter().any(|stage| stage.rerun > 0);
    let may_have_orphans = job.borrow().may_have_orphans;
    let keep = if committed.is_some() { files(job) } else { Vec::new() };
    let identity = JobIdentity { had_table: destination.had_table(), ..job.borrow().request().identity() };
    let table = &destination.location;
    let delete_spare_files = || {
        process.clean_alone(table, async {
            // The table may know better than a log that was rolled back, and may have been mounted since it was last asked.
            if committed.is_none()
                && let Some(Verdict::Committed(_)) =
                    without_panics(tables::find_commit(table, &identity, &process.stores)).await?
            {
                return Ok(0);
            }
            destination.clean_up(&tag, &keep, &process.stores).await
        })
    };
    let clean_up = async {
        // Each of these lists the whole table, which a job that adds one day of a thousand should seldom pay for.
        if may_have_orphans || has_reruns {
            delete_spare_files().await?;
        }
        destination.sweep_log(&process.stores).await?;
        if may_have_orphans {
            let _ = timeout(ORPHAN_WAIT, process.closing.cancelled()).await;
            delete_spare_files().await?;
        }
        Ok::<_, tables::Error>(())
    };
    if let Err(error) = clean_up.await {
        tracing::warn!(job = job.borrow().status.id, "cannot delete unused output files: {error}");
    }
}

fn files(job: &Job) -> Vec<WrittenFile> {
    job.borrow().results().flat_map(|report| report.files.iter().cloned()).collect()
}

/// Repeats `attempt`, with growing pauses, until it succeeds.
pub async fn retry_forever<T, E, F: Future<Output = Result<T, E>>>(attempt: impl Fn() -> F, on_error: impl Fn(E)) -> T {
    let mut pause = Backoff::default();
    loop {
        match attempt().await {
            Ok(done) => return done,
            Err(error) => on_error(error),
        }
        pause.wait().await;
    }
}

/// Exponential backoff with jitter, up to a few seconds.
#[derive(Default)]
pub struct Backoff(Duration);

impl Backoff {
    pub async fn wait(&mut self) {
        self.0 = (self.0 * 2).clamp(Duration::from_millis(100), Duration::from_secs(5));
        sleep(self.0.mul_f64(rand::random_range(0.5..1.0))).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_job_outlasts_a_busy_spell() {
        let night = Duration::from_secs(3 * 3600);
        assert_eq!(patience_with_races(false, night), night);
        assert_eq!(patience_with_races(false, Duration::from_secs(1)), RACE_PATIENCE);
    }
}
