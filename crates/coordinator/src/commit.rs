//! Makes a job's files the next version of its table, exactly once.
//!
//! The table's log cannot be fenced, so a late commit is made harmless instead. A coordinator only ever tries the
//! version named by a logged intent, and logs another only after seeing that somebody else has that version. So every
//! coordinator that tries at all tries the same commit, or one that is bound to fail.
//!
//! Every check is made before an intent is logged, so nothing but the storage can hold a job up after one.

use std::time::Duration;

use reweave_protocol::api::Commit;
use reweave_scheduler::JobId;
use reweave_storage::show_location;
use reweave_tables::{self as tables, Destination, Draft, WrittenFile};
use tokio::time::{sleep, timeout};

use crate::active::Active;
use crate::ledger::{Job, prepared, wait_for};
use crate::options::CommitStep;
use crate::record::{Outcome, Target};

/// How long an aborted attempt is given to stop writing. What it writes later is left to expire.
const STRAYS_TIME: Duration = Duration::from_secs(10);

pub async fn commit(active: &Active, id: JobId, job: &Job, destination: &Destination, tag: &str) -> Outcome {
    let (options, stores) = (&active.process.options, &active.process.stores);
    let files = &files(job);
    let complain = |error: tables::Error| {
        tracing::warn!(job = job.borrow().status.id, "cannot commit yet: {error}");
        job.send_modify(|story| story.status.waiting_for = Some(format!("the output's storage: {error}")));
    };
    // After the intent the commit may have happened, or may yet, so reporting a failure could be a lie.
    let settle = |version| insist(move || destination.commit_at(version, tag, files, stores), complain);
    let inherited = job.borrow().intent;
    let mut settled = match inherited {
        Some(version) => Some((version, settle(version).await)),
        None => None,
    };
    let mut draft = Draft::new(destination, tag, files, stores);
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
        let version = match draft.update().await {
            // The log would seem to hold this intent already.
            Ok(version) if job.borrow().intent.is_some_and(|taken| version <= taken) => {
                return Outcome::failure("the output table was deleted while the job was committing");
            }
            Ok(version) => version,
            Err(error) if error.is_transient() => {
                complain(error);
                pause.wait().await;
                continue;
            }
            Err(error) => return Outcome::failure(error),
        };
        options.crash_if_at(CommitStep::BeforeIntent);
        let target = Target { table: destination.location.to_string(), job_tag: tag.to_owned() };
        let ticket = job.borrow().ticket();
        active.decide(|state| {
            state.record_target(id, ticket, target);
            state.intend(id, version)
        });
        wait_for(job, |story| story.intent.filter(|&logged| logged == version)).await;
        options.crash_if_at(CommitStep::AfterIntent);
        settled = Some(match draft.commit().await {
            Ok(owner) => (version, owner),
            Err(_) => (version, settle(version).await),
        });
    }
}

/// Deletes what an ended job wrote and did not commit, and whatever else in its table has expired. Anything that this
/// misses is invisible to readers, and expires after a later job.
pub async fn tidy(active: &Active, job: &Job) {
    let process = &active.process;
    let Some(tag) = job.borrow().settings.as_ref().map(|settings| settings.job_tag.clone()) else { return };
    let Some(destination) = prepared(job).ok().flatten().and_then(|it| it.destination().cloned()) else { return };
    let committed = job.borrow().status.commit.as_ref().map(|commit| commit.version);
    let has_reruns = job.borrow().full_status().stages.iter().any(|stage| stage.rerun > 0);
    let has_strays = job.borrow().has_strays;
    let keep = if committed.is_some() { files(job) } else { Vec::new() };
    let tidy = async {
        // Each of these lists the whole table, which a job that adds one day of a thousand should seldom pay for.
        if has_strays || has_reruns {
            destination.clean_up(&tag, &keep, &process.stores).await?;
        }
        if committed.is_some_and(|version| destination.is_worth_expiring_at(version)) {
            let jobs: Vec<_> = active.ledger.lock().jobs.values().cloned().collect();
            let tags: Vec<_> =
                jobs.iter().filter_map(|job| Some(job.borrow().settings.as_ref()?.job_tag.clone())).collect();
            destination.expire(process.options.retention, &tags, &process.stores).await?;
        }
        if has_strays {
            let _ = timeout(STRAYS_TIME, process.closing.cancelled()).await;
            destination.clean_up(&tag, &keep, &process.stores).await?;
        }
        Ok::<_, tables::Error>(())
    };
    if let Err(error) = tidy.await {
        tracing::warn!(job = job.borrow().status.id, "cannot delete unused output files: {error}");
    }
}

fn files(job: &Job) -> Vec<WrittenFile> {
    job.borrow().results().flat_map(|report| report.files.iter().cloned()).collect()
}

/// Tries until it works.
pub async fn insist<T, E, F: Future<Output = Result<T, E>>>(attempt: impl Fn() -> F, complain: impl Fn(E)) -> T {
    let mut pause = Backoff::default();
    loop {
        match attempt().await {
            Ok(done) => return done,
            Err(error) => complain(error),
        }
        pause.wait().await;
    }
}

/// Pauses that grow to a few seconds.
#[derive(Default)]
struct Backoff(Duration);

impl Backoff {
    async fn wait(&mut self) {
        self.0 = (self.0 * 2).clamp(Duration::from_millis(100), Duration::from_secs(5));
        sleep(self.0.mul_f64(rand::random_range(0.5..1.0))).await;
    }
}
