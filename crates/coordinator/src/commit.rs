//! Makes a job's files the next version of its table, exactly once.
//!
//! The table's log cannot be fenced, so a late commit is made harmless instead. A coordinator only ever tries the
//! version named by a logged intent, and logs another only after seeing that somebody else has that version. So every
//! coordinator that tries at all tries the same commit, or one that is bound to fail.
//!
//! Every check is made before an intent is logged, so nothing but the storage can hold a job up after one.

use std::time::Duration;

use reweave_protocol::api::{Commit, JobState};
use reweave_scheduler::JobId;
use reweave_storage::show_location;
use reweave_tables::{self as tables, Destination, PendingCommit, WrittenFile};
use tokio::time::{sleep, timeout};

use crate::active::Active;
use crate::ledger::{DAMAGED, Job, wait_for};
use crate::options::CommitStep;
use crate::record::{CommitTarget, Outcome, Record};

/// How long an aborted attempt is given to stop writing. Files that it writes later are left to a VACUUM.
const ORPHAN_WAIT: Duration = Duration::from_secs(10);
/// How often the table of a job with an unknown outcome is looked at.
const SETTLE_INTERVAL: Duration = Duration::from_secs(2);

pub async fn commit(active: &Active, id: JobId, job: &Job, destination: &Destination, tag: &str) -> Outcome {
    let (options, stores) = (&active.process.options, &active.process.stores);
    let files = &files(job);
    let on_error = |error: tables::Error| {
        tracing::warn!(job = job.borrow().status.id, "cannot commit yet: {error}");
        job.send_modify(|progress| progress.status.waiting_for = Some(format!("the output's storage: {error}")));
    };
    // After the intent the commit may have happened, or may yet, so reporting a failure could be a lie.
    let settle = |version| retry_forever(move || destination.commit_at(version, tag, files, stores), on_error);
    let inherited = job.borrow().intent;
    let mut settled = match inherited {
        Some(version) => Some((version, settle(version).await)),
        None => None,
    };
    let mut pending = PendingCommit::new(destination, tag, files, stores);
    let mut pause = Backoff::default();
    loop {
        match settled.take() {
            Some((version, tables::Commit::Ours)) => {
                options.crash_if_at(CommitStep::AfterCommit);
                let (location, rows) = (show_location(&destination.location), files.iter().map(|it| it.rows).sum());
                return Outcome::Succeeded(Some(Commit { location, version, files: files.len() as u64, rows }));
            }
            Some((_, tables::Commit::Taken)) => active.decide(|state| state.withdraw_intent(id)),
            None => {}
        }
        let version = match pending.update().await {
            // Versions only grow, so this is another table. The ledger would also mistake the old intent for this one.
            Ok(version) if job.borrow().intent.is_some_and(|taken| version <= taken) => {
                return Outcome::failure("the output table was deleted while the job was committing");
            }
            Ok(version) => version,
            Err(error) if error.is_transient() => {
                on_error(error);
                pause.wait().await;
                continue;
            }
            Err(error) => return Outcome::failure(error),
        };
        options.crash_if_at(CommitStep::BeforeIntent);
        let target = CommitTarget { table: destination.location.to_string(), job_tag: tag.to_owned() };
        let request = job.borrow().request();
        active.decide(|state| {
            state.record_target(id, request, target);
            state.record_intent(id, version)
        });
        wait_for(job, |progress| progress.intent.filter(|&logged| logged == version)).await;
        options.crash_if_at(CommitStep::AfterIntent);
        settled = Some(match pending.commit().await {
            Ok(owner) => (version, owner),
            Err(_) => (version, settle(version).await),
        });
    }
}

/// The outcome of a resumed job, unless it is to be carried on.
///
/// A log that has lost its last slots looks whole, so the table is asked about every job that has no intent.
pub async fn settle(active: &Active, id: JobId, job: &Job) -> Option<Outcome> {
    let (is_damaged, has_intent, request, target) = {
        let progress = job.borrow();
        (progress.is_damaged, progress.intent.is_some(), progress.request(), progress.target())
    };
    let Some((table, tag)) = target.clone().and_then(|it| Some((it.table.parse().ok()?, it.job_tag))) else {
        return is_damaged.then(|| Outcome::failure(DAMAGED));
    };
    if has_intent && !is_damaged {
        return None;
    }
    let look = || async {
        match tables::find_commit(&table, &tag, request.submitted_ms, &active.process.stores).await {
            Err(error) if is_damaged || error.is_transient() => Err(error),
            found => Ok(found.unwrap_or_default()),
        }
    };
    let on_error = |error| {
        job.send_modify(|progress| progress.status.waiting_for = Some(format!("the output's storage: {error}")));
    };
    let mut first_free = None;
    loop {
        let (next_version, found) = retry_forever(look, on_error).await;
        job.send_modify(|progress| progress.status.waiting_for = None);
        if let Some(tables::FoundCommit { version, files, rows }) = found {
            // The committed files may not be those that the log knows of, and must not be deleted.
            active.decide(|state| state.record(Record::SetAside(id, request, target)));
            return Some(Outcome::Succeeded(Some(Commit { location: show_location(&table), version, files, rows })));
        }
        // An intent names a version that was free then, so none can name a later one than is free now.
        if !is_damaged || next_version > *first_free.get_or_insert(next_version) {
            return is_damaged.then(|| Outcome::failure(DAMAGED));
        }
        job.send_modify(|progress| progress.status.state = JobState::Unknown);
        sleep(SETTLE_INTERVAL).await;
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
    let clean_up = async {
        // Each of these lists the whole table, which a job that adds one day of a thousand should seldom pay for.
        if may_have_orphans || has_reruns {
            destination.clean_up(&tag, &keep, &process.stores).await?;
        }
        destination.sweep_log(&process.stores).await?;
        if may_have_orphans {
            let _ = timeout(ORPHAN_WAIT, process.closing.cancelled()).await;
            destination.clean_up(&tag, &keep, &process.stores).await?;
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
struct Backoff(Duration);

impl Backoff {
    async fn wait(&mut self) {
        self.0 = (self.0 * 2).clamp(Duration::from_millis(100), Duration::from_secs(5));
        sleep(self.0.mul_f64(rand::random_range(0.5..1.0))).await;
    }
}
