//! Writes checkpoints, and guards a process against the files that others wrote into a log.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use bytes::Bytes;
use delta_kernel::snapshot::Snapshot;
use delta_kernel::table_configuration::TableConfiguration;
use deltalake_core::table::normalize_table_url;
use futures::TryStreamExt;
use futures::future::BoxFuture;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::task::spawn_blocking;

use super::commit_file::{try_parsing, try_schema};
use super::retention::{ENDLESS, FILE_RETENTION};
use super::{LOG_FOLDER, Log, ROWS_AT_ONCE};
use crate::{Error, Result};

const TRANSACTION_RETENTION: &str = "delta.setTransactionRetentionDuration";
/// JSON of this size cannot take much more than 100 MB, and is not worth a process.
const HARMLESS_JSON_BYTES: usize = 1 << 20;
const MAX_DECODED_BYTES: usize = 4 << 30;

/// Whether a file takes so much memory to decode that only one job at a time should do it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Decoding {
    Light,
    Heavy,
}

type Guard = Box<dyn Fn(Bytes) -> BoxFuture<'static, Result<Decoding>> + Send + Sync>;
static GUARD: OnceLock<Guard> = OnceLock::new();

impl Log {
    /// Spares later readers the replay of all commits so far. A commit is valid without it, so a failure is only logged.
    pub async fn write_checkpoint(&self) -> Result<()> {
        self.in_turn(|| self.try_checkpoint(None))
            .await
            .inspect_err(|error| tracing::warn!("cannot write a checkpoint: {error}"))
    }

    /// The parts of each checkpoint that has all of them, by its version.
    pub async fn checkpoints(&self) -> Result<BTreeMap<u64, Vec<Path>>> {
        let mut listing = self.store.list(Some(&self.root.clone().join(LOG_FOLDER)));
        let version_of = |path: &Path| {
            let (version, _) = path.filename()?.split_once(".checkpoint.")?;
            version.parse().ok().filter(|_| matches!(path.extension(), Some("parquet" | "json")))
        };
        let mut checkpoints = BTreeMap::<u64, Vec<Path>>::new();
        while let Some(file) = listing.try_next().await.map_err(|error| self.explain(error))? {
            if let Some(version) = version_of(&file.location) {
                checkpoints.entry(version).or_default().push(file.location);
            }
        }
        // The name of a part ends with the number of parts, as in `.checkpoint.0000000001.0000000003.parquet`.
        let count_of = |part: &Path| part.as_ref().rsplit('.').nth(1)?.parse::<usize>().ok();
        checkpoints.retain(|_, parts| parts.iter().any(|part| count_of(part).is_none_or(|count| count <= parts.len())));
        Ok(checkpoints)
    }

    /// Whether a checkpoint has a `txn` action with this id. The library would not say of a table that it cannot read.
    pub async fn has_transaction_in(&self, parts: &[Path], app_id: &str) -> Result<bool> {
        self.in_turn(|| self.search_checkpoint(parts, app_id)).await
    }

    async fn search_checkpoint(&self, parts: &[Path], app_id: &str) -> Result<bool> {
        let cache = self.new_cache();
        for part in parts {
            let file = cache.get(part).await.map_err(|error| self.explain(error))?;
            let (file, app_id) = (file.bytes().await.map_err(|error| self.explain(error))?, app_id.to_owned());
            let search =
                if part.extension() == Some("json") { has_transaction_in_json } else { has_transaction_in_parquet };
            let found = spawn_blocking(move || search(file, &app_id)).await.map_err(|error| self.explain(error))?;
            if found.map_err(|error| self.explain(error))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Writes that of this version, or else of the newest.
    pub(super) async fn try_checkpoint(&self, version: Option<u64>) -> Result<()> {
        let loaded = self.try_load(version, false).await?.ok_or_else(|| Error::about(&self.location, "it is gone"))?;
        if version.is_some() && self.checkpoints().await?.into_keys().next_back() > version {
            loaded.cache.spare_hint();
        }
        let (engine, root) = (self.log_store(loaded.cache.clone()).engine(None), normalize_table_url(&self.location));
        let snapshot = loaded.snapshot.scan_builder().build().map_err(|error| self.explain(error))?.snapshot().clone();
        let commit = self.store.head(&self.commit_path(snapshot.version())).await.map_err(|it| self.explain(it))?;
        let clock_lead = SystemTime::from(commit.last_modified).elapsed().unwrap_or_default();

        // The kernel drops the tombstones and transactions that it takes to be old, but it misreads most of Spark's ways
        // to spell a time, and trusts this machine's clock. So it is shown other properties than those that it copies.
        let mut metadata = json!(snapshot.table_configuration().metadata());
        let seconds = loaded.header.file_retention().unwrap_or(ENDLESS).num_seconds() + clock_lead.as_secs() as i64;
        metadata["configuration"][FILE_RETENTION] = json!(format!("interval {seconds} seconds"));
        metadata["configuration"][TRANSACTION_RETENTION] = json!(format!("interval {} seconds", ENDLESS.num_seconds()));
        let write = move || {
            let (metadata, protocol) = (serde_json::from_value(metadata)?, snapshot.table_configuration().protocol());
            let table = TableConfiguration::try_new(metadata, protocol.clone(), root, snapshot.version())?;
            Arc::new(Snapshot::new(snapshot.log_segment().clone(), table)).checkpoint(&*engine, None).map(drop)
        };
        spawn_blocking(write).await.map_err(|error| self.explain(error))?.map_err(|error| self.explain(error))
    }
}

fn has_transaction_in_json(file: Bytes, app_id: &str) -> Result<bool, ArrowError> {
    let mut actions = serde_json::Deserializer::from_slice(&file).into_iter::<IgnoredAny>();
    actions.try_for_each(|action| action.map(drop)).map_err(|error| ArrowError::JsonError(error.to_string()))?;
    Ok(String::from_utf8_lossy(&file).contains(&json!(app_id).to_string()))
}

fn has_transaction_in_parquet(file: Bytes, app_id: &str) -> Result<bool, ArrowError> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(file)?;
    let ids = ProjectionMask::columns(reader.parquet_schema(), ["txn.appId"]);
    for batch in reader.with_projection(ids).with_batch_size(ROWS_AT_ONCE).build()? {
        let batch = batch?;
        let ids = batch.column_by_name("txn").and_then(|it| it.as_struct_opt()?.column_by_name("appId"));
        let Some(ids) = ids else { break };
        if cast(ids, &DataType::Utf8)?.as_string::<i32>().iter().any(|id| id == Some(app_id)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// From now on, this process decodes no checkpoint and no large commit that `guard` has not passed.
///
/// A Parquet file of a few bytes can ask for any amount of memory or stack, and only decoding it tells. So a process that
/// must not die has another one [try](try_decoding) each such file first.
pub fn guard_logs(guard: impl Fn(Bytes) -> BoxFuture<'static, Result<Decoding>> + Send + Sync + 'static) {
    GUARD.get_or_init(|| Box::new(guard));
}

pub(super) fn is_guarded() -> bool {
    GUARD.get().is_some()
}

fn is_parquet(file: &[u8]) -> bool {
    file.ends_with(b"PAR1")
}

pub async fn check(name: &str, file: Bytes) -> Result<Decoding> {
    // The library would take it for a commit that changed nothing. One without bytes is refused by its size, as the log is loaded.
    if name.ends_with(".json") && !file.is_empty() && file.trim_ascii().is_empty() {
        return Err(Error::Data(format!("its log is damaged: {name} is blank")));
    }
    let Some(guard) = GUARD.get().filter(|_| is_parquet(&file) || file.len() > HARMLESS_JSON_BYTES) else {
        return Ok(Decoding::Light);
    };
    let kind = if is_parquet(&file) { "its checkpoint" } else { "a file of its log" };
    guard(file).await.map_err(|error| match error {
        Error::Data(problem) => Error::Data(format!("{kind} cannot be decoded: {problem} ({name})")),
        error => error,
    })
}

/// Decodes a whole file of a log as the library would, and keeps nothing.
pub fn try_decoding(file: Bytes) -> Result<()> {
    // A forged file may be both JSON and Parquet.
    try_parsing(&file);
    if !is_parquet(&file) {
        return Ok(());
    }
    let invalid = |error: &dyn std::error::Error| Error::Data(error.to_string());
    let mut bytes = 0;
    for batch in ParquetRecordBatchReader::try_new(file, ROWS_AT_ONCE).map_err(|error| invalid(&error))? {
        let batch = batch.map_err(|error| invalid(&error))?;
        try_schemas(&batch);
        for column in batch.columns() {
            bytes += column.to_data().get_slice_memory_size().unwrap_or_else(|_| column.get_array_memory_size());
        }
        if bytes > MAX_DECODED_BYTES {
            return Err(Error::Data("it is too large once decoded".into()));
        }
    }
    Ok(())
}

pub(super) fn try_schemas(actions: &RecordBatch) {
    let column = actions.column_by_name("metaData").and_then(|it| it.as_struct_opt()?.column_by_name("schemaString"));
    if let Some(Ok(schemas)) = column.map(|column| cast(column, &DataType::Utf8)) {
        schemas.as_string::<i32>().iter().flatten().for_each(try_schema);
    }
}
