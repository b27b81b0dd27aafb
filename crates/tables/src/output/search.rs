//! Finds a job's commit when the job log no longer says which version it was to be.

use reweave_storage::{Access, Stores};
use serde_json::Value;
use url::Url;

use super::commit::JOB_TAG;
use crate::Result;
use crate::delta::Log;

/// How far the store's clock may be behind the coordinator's.
const CLOCK_SKEW_MS: u64 = 24 * 3_600_000;

pub struct FoundCommit {
    pub version: u64,
    pub files: u64,
    pub rows: u64,
}

/// The table's first free version, and the commit below it that has the job's tag, if any has.
pub async fn find_commit(
    table: &Url,
    job_tag: &str,
    submitted_ms: u64,
    stores: &Stores,
) -> Result<(u64, Option<FoundCommit>)> {
    let log = Log::open(table, Access::Write, stores)?;
    let commits = log.commits().await?;
    let next_version = commits.iter().map(|(version, _)| version + 1).max().unwrap_or(0);
    for (version, file) in commits {
        if file.last_modified.timestamp_millis() as u64 + CLOCK_SKEW_MS < submitted_ms {
            continue;
        }
        let actions = log.actions_at(version).await?.unwrap_or_default();
        if actions.iter().any(|action| action["commitInfo"][JOB_TAG] == job_tag) {
            let added = actions.iter().filter_map(|action| action["add"]["stats"].as_str());
            let rows = added.clone().filter_map(|it| serde_json::from_str::<Value>(it).ok()?["numRecords"].as_u64());
            return Ok((next_version, Some(FoundCommit { version, files: added.count() as u64, rows: rows.sum() })));
        }
    }
    Ok((next_version, None))
}
