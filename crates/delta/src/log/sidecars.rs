//! A V2 checkpoint, which Spark writes, keeps its files' entries in *sidecars*. Those have the bounds of rows that were deleted
//! since, so they must go when their checkpoints do.

use std::collections::HashSet;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use bytes::Bytes;
use chrono::TimeDelta;
use futures::TryStreamExt;
use object_store::ObjectMeta;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use percent_encoding::percent_decode_str;
use serde_json::Value;
use tokio::task::spawn_blocking;

use super::expiry::unless_damaged;
use super::{LOG_FOLDER, Log, ROWS_AT_ONCE, name_in};
use crate::{Error, Result};

const FOLDER: &str = "_sidecars";
/// A younger one may belong to a checkpoint that is still being written. The protocol sets this time.
const WRITING_TIME: TimeDelta = TimeDelta::days(1);

impl Log {
    /// Deletes those in a bucket that no checkpoint has.
    pub(super) async fn delete_spare_sidecars(&self, now_ms: i64) -> Result<()> {
        if self.folder().is_some() {
            return Ok(());
        }
        self.delete_all(self.sidecars_unused_from(0, now_ms).await?.into_iter().map(|it| it.location).collect()).await
    }

    /// Those that no checkpoint of this version or a later one has. If one of these is damaged, there are none.
    pub(super) async fn sidecars_unused_from(&self, version: u64, now_ms: i64) -> Result<Vec<ObjectMeta>> {
        let listing = self.store.list(Some(&self.root.clone().join(LOG_FOLDER).join(FOLDER)));
        let mut sidecars: Vec<ObjectMeta> = listing.try_collect().await.map_err(|error| self.explain(error))?;
        sidecars.retain(|it| now_ms - it.last_modified.timestamp_millis() > WRITING_TIME.num_milliseconds());
        if sidecars.is_empty() {
            return Ok(sidecars);
        }
        let mut used = HashSet::new();
        for part in self.checkpoints().await?.split_off(&version).into_values().flatten() {
            let read = || async {
                let file = self.read_for_upkeep(&part).await?;
                let search = if part.extension() == Some("json") { named_in_json } else { named_in_parquet };
                let named = spawn_blocking(move || search(file)).await.map_err(|it| Error::Data(it.to_string()))?;
                named.map_err(|error| self.explain(error))
            };
            let Some(named) = unless_damaged(self.in_turn(read).await)? else { return Ok(Vec::new()) };
            used.extend(
                named.iter().flat_map(|it| [name_in(it), name_in(&percent_decode_str(it).decode_utf8_lossy())]),
            );
        }
        sidecars.retain(|it| !used.contains(&name_in(it.location.as_ref())));
        Ok(sidecars)
    }
}

fn named_in_json(checkpoint: Bytes) -> Result<Vec<String>, ArrowError> {
    let mut paths = Vec::new();
    for action in serde_json::Deserializer::from_slice(&checkpoint).into_iter::<Value>() {
        let action = action.map_err(|error| ArrowError::JsonError(error.to_string()))?;
        paths.extend(action["sidecar"]["path"].as_str().map(String::from));
    }
    Ok(paths)
}

fn named_in_parquet(checkpoint: Bytes) -> Result<Vec<String>, ArrowError> {
    let (reader, mut paths) = (ParquetRecordBatchReaderBuilder::try_new(checkpoint)?, Vec::new());
    let column = ProjectionMask::columns(reader.parquet_schema(), ["sidecar.path"]);
    for batch in reader.with_projection(column).with_batch_size(ROWS_AT_ONCE).build()? {
        let batch = batch?;
        let column = batch.column_by_name("sidecar").and_then(|it| it.as_struct_opt()?.column_by_name("path"));
        let Some(column) = column else { break };
        paths.extend(cast(column, &DataType::Utf8)?.as_string::<i32>().iter().flatten().map(String::from));
    }
    Ok(paths)
}
