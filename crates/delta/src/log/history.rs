//! What a log tells of its table's past: which files its versions had, and who has committed.

use std::collections::HashMap;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use delta_kernel::engine::arrow_data::EngineDataArrowExt;
use delta_kernel::schema::{DataType, StructField, StructType};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectMeta;

use super::{COMMITS_READ_AT_ONCE, Log, Version};
use crate::{Error, Result};

/// All files that a log still knows of, as it spells them. One that was brought back is in both lists.
#[derive(Default)]
pub(super) struct LoggedFiles {
    /// Those of every version from some time on.
    pub needed: Vec<String>,
    /// Those that had left the table by then.
    pub former: Vec<String>,
}

impl Log {
    pub(super) async fn files_since(&self, newest: &Version, time_ms: i64) -> Result<LoggedFiles> {
        let mut files = LoggedFiles::default();
        for (path, time) in self.removals(newest).await? {
            if time.is_none_or(|it| it > time_ms) { &mut files.needed } else { &mut files.former }.push(path);
        }
        files.needed.extend(self.replay_files(newest, false).await?.into_iter().map(|file| file.path));
        // A checkpoint has forgotten what was removed before the table's own retention, and never had the change feed.
        let read = |(version, file): (u64, ObjectMeta)| async move {
            let (cache, is_recent) = (self.new_cache(), file.last_modified.timestamp_millis() > time_ms);
            let commit = match is_recent {
                true => self.commit_at(version, &cache).await?,
                false => self.sound_commit_at(version, &cache).await?,
            };
            Ok::<_, Error>((commit.unwrap_or_default(), is_recent))
        };
        let mut commits = stream::iter(self.commits().await?).map(read).buffered(COMMITS_READ_AT_ONCE);
        while let Some((commit, is_recent)) = commits.try_next().await? {
            let paths = commit.removed.into_iter().map(|(path, _)| path).chain(commit.feed);
            if is_recent {
                files.needed.extend(paths.chain(commit.added.into_iter().map(|(file, _)| file.path)));
            } else {
                files.former.extend(paths);
            }
        }
        Ok(files)
    }

    /// Whether a version that can still be read had this table id, and a later one replaced its metadata.
    pub(crate) async fn has_had_id(&self, id: &str) -> Result<bool> {
        for (version, _) in self.commits().await?.into_iter().rev().take_while(|(version, _)| *version > 0) {
            if self.sound_commit_at(version, &self.new_cache()).await?.is_some_and(|it| it.metadata.is_some()) {
                match self.load(Some(version - 1)).await {
                    Ok(Some(before)) if before.snapshot.metadata().id() == id => return Ok(true),
                    Ok(_) | Err(Error::Data(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(false)
    }

    /// The version of each `txn` action that this version has, by its id.
    pub(crate) async fn transactions(&self, version: &Version) -> Result<HashMap<String, i64>> {
        let snapshot = version.snapshot.scan_builder().build().map_err(|error| self.explain(error))?.snapshot().clone();
        let read = || {
            let (snapshot, engine) = (snapshot.clone(), self.log_store(version.cache.clone()).engine(None));
            tokio::task::spawn_blocking(move || {
                let txn = StructType::try_new([
                    StructField::nullable("appId", DataType::STRING),
                    StructField::nullable("version", DataType::LONG),
                ])?;
                let (schema, mut ids) = (StructType::try_new([StructField::nullable("txn", txn)])?, HashMap::new());
                for batch in snapshot.log_segment().read_actions(&*engine, schema.into())? {
                    let batch = batch?.actions.try_into_record_batch()?;
                    let txn = batch["txn"].as_struct();
                    for pair in txn["appId"].as_string::<i32>().iter().zip(txn["version"].as_primitive::<Int64Type>()) {
                        // The log is read from its newest commit back.
                        if let (Some(id), Some(version)) = pair {
                            ids.entry(id.to_owned()).or_insert(version);
                        }
                    }
                }
                Ok::<_, delta_kernel::Error>(ids)
            })
        };
        self.in_turn(read).await.map_err(|error| self.explain(error))?.map_err(|error| self.explain(error))
    }

    /// The last removal of each file that the log remembers, with its time if the writer gave one.
    pub(crate) async fn removals(&self, newest: &Version) -> Result<Vec<(String, Option<i64>)>> {
        // The log is read from its newest commit back.
        Ok(self.in_turn(|| self.read_removals(newest)).await?.into_iter().unique_by(|it| it.0.clone()).collect())
    }

    async fn read_removals(&self, newest: &Version) -> Result<Vec<(String, Option<i64>)>> {
        let snapshot = newest.snapshot.scan_builder().build().map_err(|error| self.explain(error))?.snapshot().clone();
        let engine = self.log_store(newest.cache.clone()).engine(None);
        let read = move || {
            let fields = [("path", DataType::STRING), ("deletionTimestamp", DataType::LONG)];
            let remove = StructType::try_new(fields.map(|(name, kind)| StructField::nullable(name, kind)))?;
            let (schema, mut paths) = (StructType::try_new([StructField::nullable("remove", remove)])?, Vec::new());
            for batch in snapshot.log_segment().read_actions(&*engine, schema.into())? {
                let batch = batch?.actions.try_into_record_batch()?;
                let removes = batch["remove"].as_struct();
                let pairs = removes["path"]
                    .as_string::<i32>()
                    .iter()
                    .zip(removes["deletionTimestamp"].as_primitive::<Int64Type>());
                paths.extend(pairs.filter_map(|(path, time)| Some((path?.to_owned(), time))));
            }
            Ok::<_, delta_kernel::Error>(paths)
        };
        let paths = tokio::task::spawn_blocking(read).await.map_err(|error| Error::about(&self.location, error))?;
        paths.map_err(|error| self.explain(error))
    }
}
