//! What a log tells of its table's past: who made each version, and which files those versions had.

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use delta_kernel::engine::arrow_data::EngineDataArrowExt;
use delta_kernel::schema::{DataType, StructField, StructType};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectMeta;
use reweave_storage::get_if_present;
use serde_json::Value;

use super::{Log, Version};
use crate::{Error, Result};

const COMMITS_READ_AT_ONCE: usize = 8;

impl Log {
    /// The newest commits that are still there, from the last one back: the version, its time, and its `commitInfo`.
    pub async fn history(&self, limit: usize) -> Result<Vec<(u64, i64, Value)>> {
        let read = async |(version, file): (u64, ObjectMeta)| {
            let Some(bytes) = get_if_present(&self.store, &file.location).await? else { return Ok(None) };
            let mut actions = serde_json::Deserializer::from_slice(&bytes).into_iter::<Value>().map_while(Result::ok);
            let info = actions.find_map(|mut action| action.get_mut("commitInfo").map(Value::take)).unwrap_or_default();
            // This is the time by which an older version is chosen.
            let time = info["inCommitTimestamp"].as_i64().unwrap_or(file.last_modified.timestamp_millis());
            Ok::<_, object_store::Error>(Some((version, time, info)))
        };
        let commits = self.commits().await?.into_iter().sorted_by_key(|(version, _)| *version).rev().take(limit);
        let history =
            stream::iter(commits.map(read).collect_vec()).buffered(COMMITS_READ_AT_ONCE).try_collect::<Vec<_>>();
        Ok(history.await.map_err(|error| self.explain(error))?.into_iter().flatten().collect())
    }

    /// The files of every version from that time on, as the log spells them.
    pub async fn paths_in_use_since(&self, newest: &Version, time_ms: i64) -> Result<Vec<String>> {
        let recent = self.removals(newest).await?.into_iter().filter(|(_, time)| time.is_none_or(|it| it > time_ms));
        let mut paths = recent.map(|(path, _)| path).collect_vec();
        paths.extend(self.replay_files(newest, false).await?.into_iter().map(|file| file.path));
        // A checkpoint has forgotten what was removed before the table's own retention.
        for (version, file) in self.commits().await? {
            if file.last_modified.timestamp_millis() > time_ms
                && let Some(commit) = self.commit_at(version, &self.new_cache()).await?
            {
                paths.extend(commit.removed.into_iter().map(|(path, _)| path));
                paths.extend(commit.added.into_iter().map(|(file, _)| file.path));
            }
        }
        Ok(paths)
    }

    /// Each removal of a file that the log remembers, with its time if the writer gave one.
    pub(crate) async fn removals(&self, newest: &Version) -> Result<Vec<(String, Option<i64>)>> {
        self.in_turn(|| self.read_removals(newest)).await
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
