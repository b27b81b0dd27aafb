//! Spark and `deltalake` commit `VACUUM START` once they have chosen the files to delete, and `VACUUM END` once those are gone. In between,
//! that a file is there does not mean that it will stay. Nothing shows the choice any earlier.

use chrono::{TimeDelta, Utc};
use object_store::path::Path;
use serde_json::Value;

use super::retention::USUAL_FILE_RETENTION;
use super::{Log, Vacuum, Version};
use crate::commit::WrittenFile;
use crate::{Error, Result};

/// One that has not ended by then counts as killed.
const LONGEST_VACUUM: TimeDelta = TimeDelta::minutes(10);
/// Neither of its commits is larger.
const COMMIT_BYTES: u64 = 4 << 10;

impl Log {
    /// Fails for now if another program is deleting files, with so short a retention that it may have chosen some of these.
    pub(crate) async fn await_other_vacuum(&self, newest: &Version, files: &[WrittenFile]) -> Result<()> {
        if files.is_empty() {
            return Ok(());
        }
        let Some((version, before_ms)) = self.short_vacuum_under_way(newest).await? else { return Ok(()) };
        for file in files {
            let path = Path::parse(format!("{}/{}", self.root, file.path)).map_err(|error| self.explain(error))?;
            if self.head(&path).await?.is_some_and(|file| file.last_modified.timestamp_millis() <= before_ms) {
                let why =
                    format!("another program's VACUUM, begun in version {version}, may be deleting the job's files");
                return Err(Error::Transient(Error::about(&self.location, why).to_string()));
            }
        }
        Ok(())
    }

    /// Its first version, and the time up to which it takes files. Only the last checkpoint's own commit is searched, and
    /// those since, which have been downloaded already.
    async fn short_vacuum_under_way(&self, newest: &Version) -> Result<Option<(u64, i64)>> {
        let snapshot = newest.snapshot.scan_builder().build().map_err(|error| self.explain(error))?.snapshot().clone();
        let (cache, since_ms) = (newest.fork_cache(), (Utc::now() - LONGEST_VACUUM).timestamp_millis());
        let listed = &snapshot.log_segment().listed;
        let mut commits = Vec::new();
        if let Some(checkpoint) = listed.checkpoint_parts.first().filter(|it| it.location.last_modified >= since_ms) {
            let file = self.head(&self.commit_path(checkpoint.version)).await?;
            commits.extend(file.map(|file| (checkpoint.version, file.last_modified.timestamp_millis(), file.size)));
        }
        commits.extend(
            listed.ascending_commit_files.iter().map(|it| (it.version, it.location.last_modified, it.location.size)),
        );
        for (version, written_ms, size) in commits.into_iter().rev() {
            if written_ms < since_ms || size > COMMIT_BYTES {
                continue;
            }
            let commit = self.sound_commit_at(version, &cache).await?.unwrap_or_default();
            match commit.operation.as_deref() {
                Some("VACUUM START") => {
                    return Ok(short_retention_ms(&commit.parameters).map(|ms| (version, written_ms - ms)));
                }
                Some("VACUUM END") if Vacuum::in_parameters(&commit.parameters).is_none() => break,
                _ => {}
            }
        }
        Ok(None)
    }
}

fn short_retention_ms(parameters: &Value) -> Option<i64> {
    let number = |name: &str| parameters[name].as_i64().or_else(|| parameters[name].as_str()?.parse().ok());
    let of_table = number("defaultRetentionMillis");
    let usual = of_table.unwrap_or(0).max(USUAL_FILE_RETENTION.num_milliseconds());
    number("specifiedRetentionMillis").or(of_table).filter(|ms| (0..usual).contains(ms))
}
