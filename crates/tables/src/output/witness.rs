//! The table as the witness of which jobs have committed to it.
//!
//! A commit names its job in `txn` actions, which every checkpoint carries on. So a table can tell whether an id has
//! committed long after that commit's own file is gone, to a coordinator that remembers nothing, and without a clock.
//!
//! | `appId` | `version` |
//! |---|---|
//! | `reweave/ID` | A hash of the job's script, values and user, or -1 once its commit is [undone](super::undo) |
//! | `reweave/ID/version`, `reweave/ID/files`, `reweave/ID/rows` | What it committed |
//! | `reweave/ID/aborted/SUBMISSION` | The version that bars this submission of the id from committing |

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, ObjectStoreExt};
use reweave_storage::{Access, Stores, show_location};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use url::Url;

use super::commit::JOB_TAG;
use super::marker::Marker;
use super::{WrittenFile, undo};
use crate::delta::{Commit, Log, Version};
use crate::{Error, Result};

const PREFIX: &str = "reweave/";
const UNDONE: i64 = -1;
const LOOKS: u32 = 8;
/// A commit of ours begins with this action, which names its job.
const COMMIT_START: &str = r#"{"commitInfo":{"#;
/// That action may hold a condition, which is no longer than a script.
const COMMIT_START_BYTES: u64 = 4 << 20;
const COMMITS_SEARCHED_AT_ONCE: usize = 32;
/// The last day of the year 9999.
const NEVER_EXPIRES_MS: i64 = 253_402_214_400_000;

/// What a table knows a job by.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobIdentity {
    /// The id that users know it by. It holds no slash.
    pub id: String,
    /// A hash of its script, its values and its user. It is not negative.
    pub fingerprint: i64,
    /// Tells this submission from others of the same id, which stay free to commit if this one is aborted.
    pub submission: u64,
    /// Whether the table is known to have existed. If it is missing, it may then be under a mount that is absent.
    pub had_table: bool,
}

/// What a table has on record of a job. None of these is taken back, except a commit that no reader could read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Committed(FoundCommit),
    /// A job with this id has committed, but it had another script, other values or another user.
    IdTaken,
    /// This submission has not committed, and never can.
    Aborted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundCommit {
    pub version: u64,
    pub files: u64,
    pub rows: u64,
}

/// What the newest version of the table says of the job. A table that has never existed says nothing.
pub async fn find_commit(table: &Url, job: &JobIdentity, stores: &Stores) -> Result<Option<Verdict>> {
    let (log, access) = open(table, stores).await?;
    let look = async || {
        let Some(newest) = log.load(None).await? else {
            let doubt = || Error::InDoubt(format!("{} is deleted or not mounted", show_location(table)));
            return if job.had_table { Err(doubt()) } else { Ok(None) };
        };
        let verdict = job.verdict(&log, &newest).await?;
        if let Some(Verdict::Committed(found)) = verdict {
            let doubt = |error: Error| if error.is_transient() { error } else { Error::InDoubt(error.to_string()) };
            job.confirm(&log, access, found).await.map_err(doubt)?;
        }
        Ok(verdict)
    };
    let mut verdict: Result<_> = look().await;
    // A file of the log may be cleaned away between its listing and its reading.
    for _ in 1..LOOKS {
        if verdict.as_ref().is_err_and(|error| error.to_string().contains("not found")) {
            verdict = look().await;
        }
    }
    match verdict {
        Ok(Some(_)) => super::commit::sync_log_folder(&log).await.and(verdict),
        Err(error) if !error.is_transient() && !error.is_denied() && job.may_be_named_in(&log).await? => {
            Err(Error::InDoubt(format!("its log may name job {}, but cannot be read: {error}", job.id)))
        }
        verdict => verdict,
    }
}

/// For when [`find_commit`] has not lived to answer. It replays nothing, and so takes little memory.
pub async fn may_have_committed(table: &Url, job: &JobIdentity, stores: &Stores) -> Result<bool> {
    job.may_be_named_in(&open(table, stores).await?.0).await
}

/// A table that this cluster may only read may still have the commit of an earlier run.
async fn open(table: &Url, stores: &Stores) -> Result<(Log, Access)> {
    match Log::open(table, Access::Write, stores).await {
        Ok(log) => Ok((log, Access::Write)),
        Err(refusal) => Ok((Log::open(table, Access::Read, stores).await.map_err(|_| refusal)?, Access::Read)),
    }
}

impl JobIdentity {
    fn app_id(&self, detail: &str) -> String {
        format!("{PREFIX}{}{detail}", self.id)
    }

    fn abort_id(&self) -> String {
        self.app_id(&format!("/aborted/{}", self.submission))
    }

    pub(super) async fn verdict(&self, log: &Log, table: &Version) -> Result<Option<Verdict>> {
        let detail = async |name| log.transaction(table, self.app_id(name)).await.map(|it| it.unwrap_or(0) as u64);
        Ok(match log.transaction(table, self.app_id("")).await? {
            None | Some(UNDONE) => log.transaction(table, self.abort_id()).await?.map(|_| Verdict::Aborted),
            Some(fingerprint) if fingerprint != self.fingerprint => Some(Verdict::IdTaken),
            Some(_) => {
                let (version, files, rows) =
                    (detail("/version").await?, detail("/files").await?, detail("/rows").await?);
                Some(Verdict::Committed(FoundCommit { version, files, rows }))
            }
        })
    }

    /// Fails unless readers can read the commit, and bars the run that made it from undoing it.
    async fn confirm(&self, log: &Log, access: Access, found: FoundCommit) -> Result<()> {
        let Some((files, marker)) = undo::read_commit(log, self, found).await? else { return Ok(()) };
        let marker = Marker::named(log, &marker);
        if let Some(file) = undo::lost_file(log, self, found, &files, marker.as_ref()).await? {
            let table = show_location(&log.location);
            return Err(Error::InDoubt(format!("{table} has a commit of job {}, but lacks its file {file}", self.id)));
        }
        let Some(marker) = marker else { return Ok(()) };
        if access == Access::Read {
            if marker.find().await?.is_none() && !marker.was_broken().await? {
                return Ok(());
            }
            let table = show_location(&log.location);
            return Err(Error::InDoubt(format!(
                "{table} has a commit of job {}, which takes a write to confirm",
                self.id
            )));
        }
        marker.remove_if_there().await?;
        undo::bar(log, self, found, &marker).await
    }

    /// Searches a log that cannot be replayed. The answer is no only if it cannot be listed, or if each of its versions is shown
    /// to be another's, by its commit or by a checkpoint. There is no answer if a link leads out of the prefixes.
    async fn may_be_named_in(&self, log: &Log) -> Result<bool> {
        let (commits, checkpoints) = match tokio::try_join!(log.commits(), log.checkpoints()) {
            Err(error) if error.is_transient() || error.is_outside_prefixes() => return Err(error),
            listed => listed.unwrap_or_default(),
        };
        let commits = BTreeMap::from_iter(commits);
        let Some(&newest) = commits.keys().chain(checkpoints.keys()).max() else { return Ok(false) };
        let present = (0..=newest).rev().map_while(|version| Some((version, commits.get(&version)?.clone())));
        let search = |(version, file)| async move { Ok::<_, Error>((version, self.may_have_made(log, file).await?)) };
        let searches: Vec<_> = present.map(search).collect();
        let mut searches = stream::iter(searches).buffered(COMMITS_SEARCHED_AT_ONCE);
        // No version above this one is the job's.
        let mut in_doubt = newest;
        while let Some((version, false)) = searches.try_next().await? {
            let Some(before) = version.checked_sub(1) else { return Ok(false) };
            in_doubt = before;
        }
        for (_, parts) in checkpoints.range(in_doubt..) {
            match log.has_transaction_in(parts, &self.app_id("")).await {
                Err(error) if !error.is_transient() => {}
                found => return found,
            }
        }
        Ok(true)
    }

    /// Whether a commit is the job's, or so damaged that it may be.
    async fn may_have_made(&self, log: &Log, commit: ObjectMeta) -> Result<bool> {
        if commit.size == 0 {
            return Ok(true);
        }
        let start = match log.store.get_range(&commit.location, 0..commit.size.min(COMMIT_START_BYTES)).await {
            Err(error) if reweave_storage::is_transient(&error) => return Err(log.explain(error)),
            start => start.unwrap_or_default(),
        };
        let start = String::from_utf8_lossy(&start);
        if !start.starts_with(COMMIT_START) {
            return Ok(COMMIT_START.starts_with(&*start) || !start.starts_with('{') || start.contains('\0'));
        }
        let is_whole = |line: &str| serde_json::from_str::<IgnoredAny>(line).is_ok();
        let is_named = [format!("\"{JOB_TAG}\":{}", json!(self.id)), json!(self.app_id("")).to_string()];
        Ok(is_named.iter().any(|name| start.contains(name))
            || (commit.size <= COMMIT_START_BYTES && !start.lines().next().is_some_and(is_whole)))
    }

    /// Whether this commit gives the job a verdict.
    pub(super) fn is_named_in(&self, commit: &Commit) -> bool {
        let names = [self.app_id(""), self.abort_id()];
        commit.transactions.iter().any(|id| names.contains(id))
    }

    /// Whether this commit is that of some job of Reweave's.
    pub(super) fn is_any_named_in(commit: &Commit) -> bool {
        commit.transactions.iter().any(|id| id.starts_with(PREFIX))
    }

    pub(super) fn commit_actions(&self, version: u64, files: &[WrittenFile]) -> [Value; 4] {
        let (rows, files) = (files.iter().map(|file| file.rows).sum::<u64>(), files.len() as u64);
        [("", self.fingerprint), ("/version", version as i64), ("/files", files as i64), ("/rows", rows as i64)]
            .map(|(detail, value)| transaction(self.app_id(detail), value))
    }

    pub(super) fn undo_actions(&self, version: u64) -> [Value; 2] {
        [transaction(self.app_id(""), UNDONE), self.abort_action(version)]
    }

    pub(super) fn abort_action(&self, version: u64) -> Value {
        transaction(self.abort_id(), version as i64)
    }
}

/// Spark drops an action without a time as soon as its table is told to let them expire, which may be done later.
fn transaction(app_id: String, version: i64) -> Value {
    json!({"txn": {"appId": app_id, "version": version, "lastUpdated": NEVER_EXPIRES_MS}})
}
