//! The one commit of a job: at exactly version N, it adds the job's files and removes those of N - 1 that they replace.
//!
//! The commit is created if absent and never moved to a later version, and it holds the job's tag. So any number
//! of coordinators, late ones included, may attempt the same commit, and all learn the same outcome. If N proves to
//! be another's, the job reads that commit, checks everything again, and may then try N + 1.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{FieldRef, Schema};
use arrow::row::{RowConverter, SortField};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use reweave_storage::{Access, Stores, create_if_absent};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::task::spawn_blocking;

use super::condition::Condition;
use super::options::Mode;
use super::{Destination, WrittenFile, check_log_folder, header};
use crate::delta::{Header, LOG_FOLDER, LiveFile, Log, Protocol};
use crate::types::find;
use crate::{Error, Result, partitions};

const VERSIONS_BETWEEN_CHECKPOINTS: u64 = 32;
/// A commit of this size gets a checkpoint at once, so that our own commits never add up to a log too heavy to replay.
const LARGE_COMMIT_BYTES: usize = 8 << 20;
const FILES_CHECKED_AT_ONCE: usize = 64;
pub(super) const JOB_TAG: &str = "reweaveJob";
const ENGINE: &str = concat!("Reweave ", env!("CARGO_PKG_VERSION"));

/// Whether a version of the table was made by this job or by another writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Commit {
    Ours,
    Taken,
}

/// A commit that is not yet made, and what it knows of the table.
pub struct PendingCommit<'a> {
    to: &'a Destination,
    job_tag: &'a str,
    files: &'a [WrittenFile],
    stores: &'a Stores,
    base: Option<TableState>,
    actions: Vec<Value>,
}

/// The table as it is just before `next_version`.
#[derive(Default)]
struct TableState {
    next_version: u64,
    header: Option<Header>,
    /// The table's files, by path. An append that did not read the table does not load them.
    files: BTreeMap<String, LiveFile>,
}

impl Destination {
    /// Completes an intent: finds out who has that version, and takes it if nobody has. After an error the outcome is
    /// unknown, and the same call must be repeated.
    pub async fn commit_at(&self, version: u64, tag: &str, files: &[WrittenFile], stores: &Stores) -> Result<Commit> {
        let log = Log::open(&self.location, Access::Write, stores)?;
        if let Some(owner) = owner_of(&log, version, tag).await? {
            // Whoever wrote it may have died between naming the file and syncing its folder.
            if let Some(table) = log.folder() {
                let sync = move || std::fs::File::open(table.join(LOG_FOLDER))?.sync_all();
                spawn_blocking(sync).await.map_err(|error| log.explain(error))?.map_err(|error| log.explain(error))?;
            }
            return Ok(owner);
        }
        let base = match version.checked_sub(1) {
            Some(previous) => self.load_base(&log, Some(previous)).await?,
            None => TableState::default(),
        };
        let mut actions = self.actions(&base, tag, files)?;
        if missing_file(&log, files).await?.is_some() {
            // They were deleted after the intent. A commit that changes no row and lacks the job's tag makes the version
            // another's for every coordinator, so the job is free to fail.
            actions.retain(|action| version == 0 && (action["protocol"].is_object() || action["metaData"].is_object()));
            let now = chrono::Utc::now().timestamp_millis();
            actions.insert(0, json!({"commitInfo": {"timestamp": now, "operation": "ABORT", "engineInfo": ENGINE}}));
        }
        create(&log, version, tag, &actions).await
    }

    async fn load_base(&self, log: &Log, version: Option<u64>) -> Result<TableState> {
        let Some(version) = log.load(version).await? else { return Ok(TableState::default()) };
        let files = if self.is_blind_append() { Vec::new() } else { log.files(&version).await? };
        let files = files.into_iter().map(|file| (file.path.clone(), file)).collect();
        Ok(TableState { next_version: version.snapshot.version() + 1, header: Some(version.header), files })
    }

    fn is_blind_append(&self) -> bool {
        self.options.mode == Mode::Append && self.read_version.is_none()
    }

    /// The table's header after this commit. The files were written for the table as it was when the job began, so they
    /// must still suit it.
    fn header_after(&self, base: &TableState) -> Result<Header, String> {
        let header = header::after_write(base.header.as_ref(), &self.schema, &self.partition_by, &self.options)?;
        let schema = header.schema()?;
        let differs = |field: &&FieldRef| match self.schema.fields().find(field.name()) {
            Some((_, written)) => written != *field,
            None => !field.is_nullable() || find(self.schema.fields(), field.name()).is_some(),
        };
        let is_new = |title: &String| self.constraints.iter().all(|known| known.title != *title);
        let new_constraint =
            header.constraints().map(|(name, text)| Condition::constraint_title(name, text)).find(is_new);
        if let Some(field) = schema.fields().iter().find(differs) {
            Err(format!("its column {} is not as it was", field.name()))
        } else if header.partition_columns() != self.partition_by {
            Err("it is partitioned in another way".into())
        } else if let Some(new) = new_constraint {
            Err(format!("{new} is new"))
        } else {
            Ok(header)
        }
    }

    fn actions(&self, base: &TableState, job_tag: &str, files: &[WrittenFile]) -> Result<Vec<Value>> {
        let header = self.header_after(base).map_err(|problem| {
            Error::about(&self.location, format!("the table was changed while the job ran: {problem}"))
        })?;
        let now = chrono::Utc::now().timestamp_millis();
        let mut info = json!({
            "timestamp": now,
            "operation": "WRITE",
            "operationParameters": {"mode": if self.options.mode == Mode::Append { "Append" } else { "Overwrite" }},
            "isBlindAppend": self.is_blind_append(),
            "engineInfo": ENGINE,
            JOB_TAG: job_tag,
        });
        if let Some(condition) = &self.options.replace_where {
            info["operationParameters"]["predicate"] = json!(condition);
        }
        let mut actions = vec![json!({"commitInfo": info})];
        // These two are written only if they change, because either makes every other writer's open transaction fail.
        if base.header.as_ref().is_none_or(|old| old.protocol != header.protocol) {
            actions.push(json!({"protocol": header.protocol}));
        }
        if base.header.as_ref().is_none_or(|old| old.metadata != header.metadata) {
            actions.push(json!({"metaData": header.metadata}));
        }
        let live = base.files.values().collect_vec();
        actions.extend(self.replaces(&live, files)?.set_indices().map(|index| live[index]).map(|file| {
            json!({"remove": {
                "path": file.path,
                "deletionTimestamp": now,
                "dataChange": true,
                "extendedFileMetadata": true,
                "partitionValues": file.partition_values.clone().unwrap_or_default(),
                "size": file.size,
                "deletionVector": file.deletion_vector,
            }})
        }));
        actions.extend(files.iter().map(|file| {
            let values = self.partition_by.iter().cloned().zip(file.partition_values.iter().map(|value| json!(value)));
            json!({"add": {
                // The log holds URIs, and this is the only character of our paths that a URI escapes.
                "path": file.path.replace('%', "%25"),
                "partitionValues": Value::Object(values.collect()),
                "size": file.bytes,
                "modificationTime": now,
                "dataChange": true,
                "stats": file.statistics,
            }})
        }));
        Ok(actions)
    }

    /// Which of the table's files lie in the partitions that this write replaces.
    fn replaces(&self, live: &[&LiveFile], written: &[WrittenFile]) -> Result<BooleanBuffer> {
        let replaced = || match (self.options.mode, &self.replace_where) {
            (Mode::Append, _) => Ok(BooleanBuffer::new_unset(live.len())),
            (Mode::Overwrite, None) => Ok(BooleanBuffer::new_set(live.len())),
            (Mode::Overwrite, Some(condition)) => condition.evaluate(&self.partitions_of_live(live)?),
            (Mode::OverwritePartitions, _) => {
                // Writers spell one timestamp or number in several ways, so the values are compared, not their texts.
                let theirs = self.partitions_of_live(live)?;
                let ours = self.partitions(written, |file, column| file.partition_values[column].clone())?;
                let types = ours.columns().iter().map(|column| SortField::new(column.data_type().clone()));
                let converter = RowConverter::new(types.collect())?;
                let ours = converter.convert_columns(ours.columns())?;
                let ours: HashSet<_> = ours.iter().collect();
                Ok(converter.convert_columns(theirs.columns())?.iter().map(|row| ours.contains(&row)).collect())
            }
        };
        replaced().map_err(|error| Error::caused(&self.location, &error))
    }

    fn partitions_of_live(&self, files: &[&LiveFile]) -> datafusion::error::Result<RecordBatch> {
        self.partitions(files, |file, column| file.partition_value(&self.partition_by[column]))
    }

    /// A row for each file, with its partition values in their types.
    fn partitions<F>(
        &self,
        files: &[F],
        value_of: impl Fn(&F, usize) -> Option<String>,
    ) -> datafusion::error::Result<RecordBatch> {
        let fields: Vec<_> = self.partition_by.iter().map(|name| self.schema.field_with_name(name)).try_collect()?;
        let columns = fields.iter().enumerate().map(|(column, field)| {
            partitions::parse(&files.iter().map(|file| value_of(file, column)).collect_vec(), field.data_type())
        });
        let schema = Schema::new(fields.iter().map(|&it| it.clone().with_nullable(true)).collect_vec());
        let options = RecordBatchOptions::new().with_row_count(Some(files.len()));
        Ok(RecordBatch::try_new_with_options(Arc::new(schema), columns.try_collect()?, &options)?)
    }

    /// Whether a job that read the table has read, or would replace, the partition of any of these files.
    fn conflicts_with(&self, changed: &[&LiveFile], written: &[WrittenFile]) -> bool {
        let is_read = |scan: &Condition| {
            let read = self.partitions_of_live(changed).and_then(|partitions| scan.evaluate(&partitions));
            read.ok().is_none_or(|read| read.count_set_bits() > 0)
        };
        self.read_version.is_some()
            && !changed.is_empty()
            && (self.replaces(changed, written).ok().is_none_or(|replaced| replaced.count_set_bits() > 0)
                || self.read_partitions.iter().any(is_read))
    }
}

impl<'a> PendingCommit<'a> {
    pub fn new(to: &'a Destination, job_tag: &'a str, files: &'a [WrittenFile], stores: &'a Stores) -> Self {
        PendingCommit { to, job_tag, files, stores, base: None, actions: Vec::new() }
    }

    /// Catches up with the table and makes every check. Returns the version that [`PendingCommit::commit`] will try.
    pub async fn update(&mut self) -> Result<u64> {
        let log = Log::open(&self.to.location, Access::Write, self.stores)?;
        let mut base = match self.base.take() {
            Some(base) => base,
            None => self.to.load_base(&log, self.to.read_version.as_ref().map(|read| read.number)).await?,
        };
        if let (Some(read), Some(header)) = (&self.to.read_version, &base.header)
            && header.metadata["id"] != read.table_id
        {
            return Err(Error::about(&log.location, "the table was deleted and made again after the job read it"));
        }
        log.folder().map_or(Ok(()), |folder| check_log_folder(&log, &folder))?;
        if let Some(path) = missing_file(&log, self.files).await? {
            let problem = format!("the job's new file {path} was deleted or changed before the commit, as by a VACUUM");
            return Err(Error::about(&log.location, problem));
        }
        // This comes last and reads only new commits, so that a busy writer has little time to take the version first.
        while let Some(actions) = log.actions_at(base.next_version).await? {
            self.apply(&mut base, &actions)?;
        }
        self.actions = self.to.actions(&base, self.job_tag, self.files)?;
        Ok(self.base.insert(base).next_version)
    }

    /// Follows another writer's commit, unless the job's result depends on rows that it changed. A compaction changes
    /// none, and says so with `dataChange`.
    fn apply(&self, base: &mut TableState, actions: &[Value]) -> Result<()> {
        let all =
            |kind: &'static str| actions.iter().filter_map(move |action| action.get(kind).filter(|it| !it.is_null()));
        let invalid = |error: serde_json::Error| Error::caused(&self.to.location, &error);
        let changes_rows = |action: &Value| action["dataChange"] != false;
        let mut changed = Vec::new();
        for remove in all("remove") {
            let file = base.files.remove(remove["path"].as_str().unwrap_or_default());
            changed.extend(file.filter(|_| changes_rows(remove)));
        }
        for add in all("add") {
            let file = LiveFile::deserialize(add).map_err(invalid)?;
            changed.extend(changes_rows(add).then(|| file.clone()));
            base.files.insert(file.path.clone(), file);
        }
        if self.to.conflicts_with(&changed.iter().collect_vec(), self.files) {
            let operation = all("commitInfo").find_map(|info| info["operation"].as_str()).unwrap_or("a commit");
            let problem = format!(
                "the table was changed while the job ran: version {} ({operation}) conflicts with the rows that the job \
                 read or replaces; run it again",
                base.next_version
            );
            return Err(Error::about(&self.to.location, problem));
        }
        let (protocol, metadata) = base.header.take().map(|header| (header.protocol, header.metadata)).unzip();
        let protocol = all("protocol").next().map(Protocol::deserialize).transpose().map_err(invalid)?.or(protocol);
        let metadata = all("metaData").next().cloned().or(metadata);
        base.header = protocol.zip(metadata).map(|(protocol, metadata)| Header { protocol, metadata });
        base.next_version += 1;
        Ok(())
    }

    /// After an error the outcome is unknown, and [`Destination::commit_at`] must settle it.
    pub async fn commit(&self) -> Result<Commit> {
        let version = self.base.as_ref().expect("a commit is updated before it is committed").next_version;
        create(&Log::open(&self.to.location, Access::Write, self.stores)?, version, self.job_tag, &self.actions).await
    }
}

async fn create(log: &Log, version: u64, job_tag: &str, actions: &[Value]) -> Result<Commit> {
    let lines: String = actions.iter().map(|action| format!("{action}\n")).collect();
    let is_large = lines.len() >= LARGE_COMMIT_BYTES;
    if !create_if_absent(&*log.store, &log.commit_path(version), lines.into()).await? {
        // The version may still be ours. Another coordinator of this job writes other bytes, since they hold the time.
        let owner = owner_of(log, version, job_tag).await?;
        return owner.ok_or_else(|| Error::Transient(format!("version {version} of the output came and went")));
    }
    if is_large || (version > 0 && version.is_multiple_of(VERSIONS_BETWEEN_CHECKPOINTS)) {
        // The commit is valid whether or not the checkpoint is written.
        let _ = log.write_checkpoint().await;
    }
    Ok(owner(actions, job_tag))
}

fn owner(actions: &[Value], job_tag: &str) -> Commit {
    if actions.iter().any(|action| action["commitInfo"][JOB_TAG] == job_tag) { Commit::Ours } else { Commit::Taken }
}

async fn owner_of(log: &Log, version: u64, job_tag: &str) -> Result<Option<Commit>> {
    Ok(log.actions_at(version).await?.map(|actions| owner(&actions, job_tag)))
}

/// The path of one of the job's files that is no longer as it was written.
async fn missing_file<'a>(log: &Log, files: &'a [WrittenFile]) -> Result<Option<&'a str>> {
    let check = |index: usize| async move {
        let WrittenFile { path, bytes, .. } = &files[index];
        let target = Path::parse(format!("{}/{path}", log.root)).map_err(|error| log.explain(error))?;
        match log.store.head(&target).await {
            Ok(found) if found.size == *bytes => Ok(None),
            Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(Some(path.as_str())),
            Err(error) => Err(log.explain(error)),
        }
    };
    let checks = stream::iter(0..files.len()).map(check).buffer_unordered(FILES_CHECKED_AT_ONCE);
    checks.try_filter_map(|missing| std::future::ready(Ok(missing))).try_next().await
}
