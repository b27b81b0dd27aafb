//! Takes back a commit whose files were deleted while it was on its way.
//!
//! No store can create a commit on condition that other files exist, and until then a VACUUM sees the job's files as
//! nobody's. So they are checked once more after the commit. If the table names one that is gone, no reader can read it. A
//! second commit then gives it back its earlier rows, and frees the job's id. That is done only while the job has its marker,
//! so a commit that anybody was told of is never undone, even by a coordinator on an older state.

use std::collections::HashSet;

use itertools::Itertools;
use object_store::path::Path;
use serde_json::{Value, json};

use super::WrittenFile;
use super::commit::{ENGINE, head, missing_file, removal};
use super::witness::JobIdentity;
use crate::delta::{LiveFile, Log, Version};
use crate::{Error, Result};

/// One of the job's files that the table names and lacks. One that later commits have replaced may rightly be gone, unless
/// the commit `was_broken` before: striking a lost file from the log does not bring its rows back.
pub(super) async fn lost_file(
    log: &Log,
    newest: &Version,
    files: &[WrittenFile],
    was_broken: bool,
) -> Result<Option<String>> {
    let missing = missing_file(log, files).await?;
    if missing.is_none() || was_broken {
        return Ok(missing.map(String::from));
    }
    let live: HashSet<String> = log.files(newest).await?.into_iter().map(|file| file.path).collect();
    let named = files.iter().filter(|file| live.contains(&file.uri())).cloned().collect_vec();
    Ok(missing_file(log, &named).await?.map(String::from))
}

/// The actions that take back the job's commit of `version`, as the one after `newest`. There are none if other writers have
/// built on it, or if what it replaced is gone too.
pub(super) async fn actions(
    log: &Log,
    newest: &Version,
    job: &JobIdentity,
    version: u64,
) -> Result<Option<Vec<Value>>> {
    let (cache, next_version) = (log.new_cache(), newest.snapshot.version() + 1);
    let Some(commit) = log.commit_at(version, &cache).await?.filter(|it| job.is_named_in(it)) else { return Ok(None) };
    let added: HashSet<&str> = commit.added.iter().map(|(file, _)| file.path.as_str()).collect();
    let is_as_added = |file: &LiveFile| added.contains(file.path.as_str()) && file.deletion_vector.is_none();
    let ours = log.files(newest).await?.into_iter().filter(is_as_added).collect_vec();
    if ours.len() != added.len() || newest.header.unknown_feature().is_some() {
        return Ok(None);
    }
    let now = chrono::Utc::now().timestamp_millis();
    let mut actions = vec![json!({"commitInfo": {"timestamp": now, "operation": "UNDO", "engineInfo": ENGINE}})];
    actions.extend(job.undo_actions(next_version));
    actions.extend(ours.iter().map(|file| removal(file, now)));
    let changed_metadata = commit.metadata.is_some() && version > 0;
    if commit.removed.is_empty() && !changed_metadata {
        return Ok(Some(actions));
    }

    for later in version + 1..next_version {
        let later = log.commit_at(later, &cache).await?;
        if !later.is_some_and(|it| it.added.is_empty() && it.removed.is_empty() && it.metadata.is_none()) {
            return Ok(None);
        }
    }
    let before = match log.load(Some(version - 1)).await {
        Ok(Some(before)) => before,
        Ok(None) | Err(Error::Data(_)) => return Ok(None),
        Err(error) => return Err(error),
    };
    actions.extend(changed_metadata.then(|| json!({"metaData": before.header.metadata})));
    let removed: HashSet<&str> = commit.removed.iter().map(|(path, _)| path.as_str()).collect();
    for file in log.replay_files(&before, true).await?.into_iter().filter(|file| removed.contains(file.path.as_str())) {
        // A shallow clone's files lie elsewhere, where no VACUUM of this table reaches.
        let url = log.resolve(&file.path)?;
        let path = Path::from_url_path(url.path()).map_err(|error| log.explain(error))?;
        if url.host() == log.location.host() && path.prefix_matches(&log.root) && head(log, &path).await?.is_none() {
            return Ok(None);
        }
        actions.push(json!({"add": {
            "path": file.path,
            "partitionValues": file.partition_values.unwrap_or_default(),
            "size": file.size,
            "modificationTime": now,
            "dataChange": true,
            "stats": file.statistics,
            "deletionVector": file.deletion_vector,
        }}));
    }
    Ok(Some(actions))
}
