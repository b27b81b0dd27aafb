//! Spark and `deltalake` commit `VACUUM START` once they have chosen the files to delete, and `VACUUM END` once those are gone. In between,
//! that a file is there does not mean that it will stay. Nothing shows the choice any earlier.

use chrono::{TimeDelta, Utc};
use futures::future::try_join_all;
use object_store::path::Path;
use serde_json::Value;

use super::retention::USUAL_FILE_RETENTION;
use super::{Log, LogCache, Vacuum, Version};
use crate::commit::WrittenFile;
use crate::{Error, Result};

/// One that has not ended by then counts as killed.
const LONGEST_VACUUM: TimeDelta = TimeDelta::minutes(10);
/// Neither of its commits is larger.
const COMMIT_BYTES: u64 = 4 << 10;
const REQUESTS_AT_ONCE: usize = 64;

/// What a commit tells one who searches the log backwards.
enum Sign {
    /// A vacuum began in this version, and takes the files that were written up to this time.
    UnderWay { version: u64, before_ms: i64 },
    /// Neither this commit nor any before it can harm the job.
    Clear,
}

impl Log {
    /// Fails for now if another program is deleting files, with so short a retention that it may have chosen some of these.
    /// The versions before `first` are known to have begun no such vacuum.
    pub(crate) async fn await_other_vacuum(&self, first: u64, newest: &Version, files: &[WrittenFile]) -> Result<()> {
        if !files.is_empty()
            && let Sign::UnderWay { version, before_ms } = self.last_sign(first, newest, files).await?
            && self.oldest_ms(files).await? <= before_ms
        {
            let why = format!("another program's VACUUM, begun in version {version}, may be deleting the job's files");
            return Err(Error::Transient(Error::about(&self.location, why).to_string()));
        }
        Ok(())
    }

    /// The commits since the last checkpoint have been downloaded already. Each earlier one costs requests, so of those only
    /// the ones are searched that are no older than the files: a vacuum chooses before it starts.
    async fn last_sign(&self, first: u64, newest: &Version, files: &[WrittenFile]) -> Result<Sign> {
        let snapshot = newest.snapshot.scan_builder().build().map_err(|error| self.explain(error))?.snapshot().clone();
        let (cache, since_ms) = (&newest.fork_cache(), (Utc::now() - LONGEST_VACUUM).timestamp_millis());
        let listed = &snapshot.log_segment().listed;
        for commit in listed.ascending_commit_files.iter().rev() {
            let (written_ms, size) = (commit.location.last_modified, commit.location.size);
            if written_ms >= since_ms
                && let Some(sign) = self.sign_in(commit.version, written_ms, size, cache).await?
            {
                return Ok(sign);
            }
        }
        let checkpoint = listed.checkpoint_parts.first();
        let Some(checkpoint) = checkpoint.filter(|it| it.version >= first && it.location.last_modified >= since_ms)
        else {
            return Ok(Sign::Clear);
        };
        let since_ms = since_ms.max(self.oldest_ms(files).await?);
        let look = |version| async move {
            let file = self.head(&self.commit_path(version)).await?;
            match file.map(|file| (file.last_modified.timestamp_millis(), file.size)) {
                Some((written_ms, size)) if written_ms >= since_ms => {
                    self.sign_in(version, written_ms, size, cache).await
                }
                _ => Ok(Some(Sign::Clear)),
            }
        };
        let (mut end, mut at_once) = (checkpoint.version + 1, 1);
        while end > first && checkpoint.location.last_modified >= since_ms {
            let start = end.saturating_sub(at_once as u64).max(first);
            if let Some(sign) = try_join_all((start..end).rev().map(look)).await?.into_iter().flatten().next() {
                return Ok(sign);
            }
            (end, at_once) = (start, REQUESTS_AT_ONCE.min(4 * at_once));
        }
        Ok(Sign::Clear)
    }

    async fn sign_in(&self, version: u64, written_ms: i64, size: u64, cache: &LogCache) -> Result<Option<Sign>> {
        if size > COMMIT_BYTES {
            return Ok(None);
        }
        let commit = self.sound_commit_at(version, cache).await?.unwrap_or_default();
        let under_way = |retention_ms| Sign::UnderWay { version, before_ms: written_ms - retention_ms };
        Ok(match commit.operation.as_deref() {
            Some("VACUUM START") => Some(short_retention_ms(&commit.parameters).map_or(Sign::Clear, under_way)),
            Some("VACUUM END") if Vacuum::in_parameters(&commit.parameters).is_none() => Some(Sign::Clear),
            _ => None,
        })
    }

    /// The store's time for the oldest of the files that are there.
    async fn oldest_ms(&self, files: &[WrittenFile]) -> Result<i64> {
        let mut oldest_ms = i64::MAX;
        for some in files.chunks(REQUESTS_AT_ONCE) {
            let paths = some.iter().map(|file| Path::parse(format!("{}/{}", self.root, file.path)));
            let paths = paths.collect::<Result<Vec<_>, _>>().map_err(|error| self.explain(error))?;
            for file in try_join_all(paths.iter().map(|path| self.head(path))).await?.into_iter().flatten() {
                oldest_ms = oldest_ms.min(file.last_modified.timestamp_millis());
            }
        }
        Ok(oldest_ms)
    }
}

fn short_retention_ms(parameters: &Value) -> Option<i64> {
    let number = |name: &str| parameters[name].as_i64().or_else(|| parameters[name].as_str()?.parse().ok());
    let of_table = number("defaultRetentionMillis");
    let usual = of_table.unwrap_or(0).max(USUAL_FILE_RETENTION.num_milliseconds());
    number("specifiedRetentionMillis").or(of_table).filter(|ms| (0..usual).contains(ms))
}
