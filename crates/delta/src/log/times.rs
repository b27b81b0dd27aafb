//! The time of each version. The history shows it, and RESTORE and reads choose by it.
//!
//! It is the time that the commit's writer put into it, which a copy of the table keeps. A commit cannot be younger than its
//! file, so that bounds a fast clock. And each version is at least a millisecond later than the one before it.

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectMeta;
use reweave_storage::get_if_present;
use serde_json::Value;

use super::{COMMITS_READ_AT_ONCE, Log};
use crate::Result;

/// A bucket cuts its files' times to whole seconds.
pub(crate) const FILE_TIME_STEP_MS: i64 = 1000;

/// A version, its time, and its `commitInfo`.
type Entry = (u64, i64, Value);

impl Log {
    /// The newest commits that have not expired, from the last one back.
    pub async fn history(&self, limit: usize) -> Result<Vec<Entry>> {
        let commits = self.unexpired_commits().await?;
        let history = self.history_from(&commits, commits.len().saturating_sub(limit)).await?;
        Ok(history.try_collect::<Vec<_>>().await?.into_iter().rev().take(limit).collect())
    }

    /// The version that was the newest at that time, unless the log begins later.
    pub async fn version_at(&self, time_ms: i64) -> Result<Option<u64>> {
        let commits = self.unexpired_commits().await?;
        let is_past = |(_, file): &&(u64, ObjectMeta)| latest_time(file) + commits.len() as i64 <= time_ms;
        let last_past = commits.iter().take_while(is_past).count().saturating_sub(1);
        match self.search_from(&commits, last_past, time_ms).await? {
            // No file's time bounds an in-commit timestamp.
            None if last_past > 0 => self.search_from(&commits, 0, time_ms).await,
            found => Ok(found),
        }
    }

    async fn search_from(&self, commits: &[(u64, ObjectMeta)], first: usize, time_ms: i64) -> Result<Option<u64>> {
        let (mut history, mut found) = (self.history_from(commits, first).await?, None);
        while let Some((version, ..)) = history.try_next().await?.filter(|(_, time, _)| *time <= time_ms) {
            found = Some(version);
        }
        Ok(found)
    }

    /// The commits from the `first` on, after those earlier ones that may move its time.
    async fn history_from<'a>(
        &'a self,
        commits: &'a [(u64, ObjectMeta)],
        first: usize,
    ) -> Result<BoxStream<'a, Result<Entry>>> {
        let Some(commit) = commits.get(first) else { return Ok(stream::empty().boxed()) };
        let first_ms = self.own_entry(commit).await?.map_or(i64::MAX, |(_, time, _)| time);
        let start = (0..first).find(|&at| latest_time(&commits[at].1) + (first - at) as i64 > first_ms);
        let entries = stream::iter(start.unwrap_or(first)..commits.len()).map(move |at| self.own_entry(&commits[at]));
        let mut last_ms = i64::MIN;
        let in_order = move |entry: Option<Entry>| {
            std::future::ready(Ok(entry.map(|(version, time, info)| {
                last_ms = time.max(last_ms.saturating_add(1));
                (version, last_ms, info)
            })))
        };
        Ok(entries.buffered(COMMITS_READ_AT_ONCE).try_filter_map(in_order).boxed())
    }

    /// What one commit says by itself, unless it has just been cleaned away.
    async fn own_entry(&self, (version, file): &(u64, ObjectMeta)) -> Result<Option<Entry>> {
        let bytes = get_if_present(&self.store, &file.location).await.map_err(|error| self.explain(error))?;
        let Some(bytes) = bytes else { return Ok(None) };
        let mut actions = serde_json::Deserializer::from_slice(&bytes).into_iter::<Value>().map_while(Result::ok);
        let info = actions.find_map(|mut action| action.get_mut("commitInfo").map(Value::take)).unwrap_or_default();
        let written = info["timestamp"].as_i64().filter(|time| *time <= latest_time(file));
        let time = info["inCommitTimestamp"].as_i64().or(written).unwrap_or(file.last_modified.timestamp_millis());
        Ok(Some((*version, time, info)))
    }
}

fn latest_time(commit: &ObjectMeta) -> i64 {
    commit.last_modified.timestamp_millis() + FILE_TIME_STEP_MS
}
