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

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use reweave_storage::{Access, Stores};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use url::Url;

use super::WrittenFile;
use crate::delta::{Commit, Log, Version};
use crate::{Error, Result};

const PREFIX: &str = "reweave/";
const UNDONE: i64 = -1;
const LOOKS: u32 = 8;
/// A commit's `txn` actions come before its files, and so within this many bytes.
const COMMIT_START_BYTES: u64 = 1 << 20;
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

/// What the newest version of the table says of the job. A table that does not exist says nothing.
pub async fn find_commit(table: &Url, job: &JobIdentity, stores: &Stores) -> Result<Option<Verdict>> {
    let log = Log::open(table, Access::Write, stores)?;
    let look = async || {
        let Some(newest) = log.load(None).await? else { return Ok(None) };
        job.verdict(&log, &newest).await
    };
    let mut verdict = look().await;
    // A file of the log may be cleaned away between its listing and its reading.
    for _ in 1..LOOKS {
        if verdict.as_ref().is_err_and(|error| error.to_string().contains("not found")) {
            verdict = look().await;
        }
    }
    match verdict {
        Ok(Some(_)) => super::commit::sync_log_folder(&log).await.and(verdict),
        Err(error) if !error.is_transient() && !error.is_denied() && job.is_mentioned_in(&log).await? => {
            Err(Error::InDoubt(format!("its log names job {}, but cannot be read: {error}", job.id)))
        }
        verdict => verdict,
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

    /// Searches the text of each commit, for a log that cannot be replayed. One that cannot be listed mentions nothing.
    async fn is_mentioned_in(&self, log: &Log) -> Result<bool> {
        let name = &json!(self.app_id("")).to_string();
        let search = |path, size: u64| async move {
            match log.store.get_range(&path, 0..size.min(COMMIT_START_BYTES)).await {
                Err(error) if reweave_storage::is_transient(&error) => Err(log.explain(error)),
                start => Ok(start.is_ok_and(|start| String::from_utf8_lossy(&start).contains(name))),
            }
        };
        let commits = match log.commits().await {
            Err(error) if error.is_transient() => return Err(error),
            commits => commits.unwrap_or_default(),
        };
        let searches: Vec<_> = commits.into_iter().map(|(_, file)| search(file.location, file.size)).collect();
        stream::iter(searches).buffer_unordered(COMMITS_SEARCHED_AT_ONCE).try_any(std::future::ready).await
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
