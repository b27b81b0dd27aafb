//! The one commit of a job: at exactly version N, it removes every file of version N - 1 and adds the job's.
//!
//! The commit is created if absent and never moved to a later version, and it holds the job's tag. So any number
//! of coordinators, late ones included, may attempt the same commit, and all learn the same outcome.

use std::collections::HashSet;
use std::time::SystemTime;

use object_store::ObjectStoreExt;
use reweave_storage::{Access, Stores, create_if_absent};
use serde_json::{Value, json};
use tokio::task::spawn_blocking;
use url::Url;

use super::{Destination, WrittenFile, schema};
use crate::delta::{LOG_FOLDER, Log, Protocol, Version};
use crate::{Error, Result};

const VERSIONS_BETWEEN_CHECKPOINTS: u64 = 32;
/// A commit of this size gets a checkpoint at once, so that our own commits never add up to a log too heavy to replay.
const LARGE_COMMIT_BYTES: usize = 8 << 20;
const JOB_TAG: &str = "reweaveJob";
const WITHOUT_ZONE: &str = "timestampNtz";

/// The features that came with writer versions 2 to 6, before tables listed them by name.
const LEGACY_FEATURES: [(u32, &str); 7] = [
    (2, "appendOnly"),
    (2, "invariants"),
    (3, "checkConstraints"),
    (4, "changeDataFeed"),
    (4, "generatedColumns"),
    (5, "columnMapping"),
    (6, "identityColumns"),
];
/// Later features that ask nothing of a commit that replaces all files and the schema.
const HARMLESS_FEATURES: [&str; 6] =
    ["deletionVectors", "domainMetadata", WITHOUT_ZONE, "v2Checkpoint", "vacuumProtocolCheck", "variantType"];

/// Who has a version of the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Commit {
    Ours,
    Taken,
}

impl Destination {
    pub async fn next_version(&self, stores: &Stores) -> Result<u64> {
        Ok(Log::open(&self.location, Access::Write, stores)?.newest().await?.map_or(0, |newest| newest + 1))
    }

    /// After a transient error the outcome is unknown, and the same call must be repeated.
    pub async fn commit_at(
        &self,
        version: u64,
        job_tag: &str,
        files: &[WrittenFile],
        stores: &Stores,
    ) -> Result<Commit> {
        let log = Log::open(&self.location, Access::Write, stores)?;
        if let Some(owner) = owner_of(&log, version, job_tag).await? {
            // Whoever wrote it may have died between naming the file and syncing its folder.
            if let Some(table) = log.folder() {
                let sync = move || std::fs::File::open(table.join(LOG_FOLDER))?.sync_all();
                spawn_blocking(sync).await.map_err(|error| log.explain(error))?.map_err(|error| log.explain(error))?;
            }
            return Ok(owner);
        }
        let previous = match version.checked_sub(1) {
            Some(previous) => Some(log.load(previous).await?),
            None => None,
        };
        previous.iter().try_for_each(|previous| check_replaceable(&log, previous))?;
        let lines: String =
            self.actions(previous, job_tag, files)?.iter().map(|action| format!("{action}\n")).collect();
        let is_large = lines.len() >= LARGE_COMMIT_BYTES;

        if !create_if_absent(&*log.store, &log.commit_path(version), lines.into()).await? {
            // Another coordinator of the same job writes other bytes, since they hold the time.
            let owner = owner_of(&log, version, job_tag).await?;
            return owner.ok_or_else(|| Error::Transient(format!("version {version} of the output came and went")));
        }
        if is_large || (version > 0 && version.is_multiple_of(VERSIONS_BETWEEN_CHECKPOINTS)) {
            // The commit stands without it.
            let _ = log.write_checkpoint().await;
        }
        Ok(Commit::Ours)
    }

    fn actions(&self, previous: Option<Version>, job_tag: &str, files: &[WrittenFile]) -> Result<Vec<Value>> {
        let now = chrono::Utc::now().timestamp_millis();
        let (mut protocol, mut metadata, replaced) = match previous {
            Some(previous) => (previous.protocol, previous.metadata, previous.files),
            None => (
                Protocol { min_reader_version: 1, min_writer_version: 2, reader_features: None, writer_features: None },
                json!({
                    "id": uuid::Uuid::new_v4().to_string(),
                    "format": {"provider": "parquet", "options": {}},
                    "configuration": {},
                    "createdTime": now,
                }),
                Vec::new(),
            ),
        };
        metadata["schemaString"] = schema::to_json(&self.schema).map_err(Error::Script)?.into();
        metadata["partitionColumns"] = json!(self.partition_by);
        if self.schema.fields().iter().any(|field| schema::has_timestamps_without_zone(field.data_type())) {
            require(&mut protocol, WITHOUT_ZONE);
        }

        let info = json!({
            "timestamp": now,
            "operation": "WRITE",
            "operationParameters": {"mode": "Overwrite"},
            "engineInfo": concat!("Reweave ", env!("CARGO_PKG_VERSION")),
            JOB_TAG: job_tag,
        });
        let mut actions =
            vec![json!({"commitInfo": info}), json!({"protocol": protocol}), json!({"metaData": metadata})];
        actions.extend(replaced.into_iter().map(|file| {
            json!({"remove": {
                "path": file.path,
                "deletionTimestamp": now,
                "dataChange": true,
                "extendedFileMetadata": true,
                "partitionValues": file.file_constant_values.partition_values.unwrap_or_default(),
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
                "stats": json!({"numRecords": file.rows}).to_string(),
            }})
        }));
        Ok(actions)
    }
}

/// Adds a feature that readers and writers must both know, and keeps all that the table required before.
fn require(protocol: &mut Protocol, feature: &str) {
    let implied = LEGACY_FEATURES.iter().filter(|(since, _)| *since <= protocol.min_writer_version);
    let writers = protocol.writer_features.get_or_insert_with(|| implied.map(|(_, name)| name.to_string()).collect());
    let maps_columns = (protocol.min_reader_version == 2).then(|| "columnMapping".to_owned());
    let readers = protocol.reader_features.get_or_insert_with(|| maps_columns.into_iter().collect());
    for features in [writers, readers] {
        if !features.iter().any(|known| known == feature) {
            features.push(feature.to_owned());
        }
    }
    (protocol.min_reader_version, protocol.min_writer_version) = (3, 7);
}

/// Refuses a table with rules that our commit would break.
pub(super) fn check_replaceable(log: &Log, version: &Version) -> Result<()> {
    let is_known = |name: &&str| HARMLESS_FEATURES.contains(name) || LEGACY_FEATURES.iter().any(|(_, old)| old == name);
    let mut properties = version.metadata["configuration"].as_object().into_iter().flatten();
    let obstacle = (version.protocol.writer_features.iter().flatten().map(String::as_str).find(|name| !is_known(name)))
        .or((version.protocol.min_writer_version > 7).then_some("a newer protocol"))
        .or(version.maps_columns().then_some("column mapping"))
        .or((version.property("delta.appendOnly") == Some("true")).then_some("delta.appendOnly"))
        .or(properties.any(|(name, _)| name.starts_with("delta.constraints.")).then_some("constraints"));
    obstacle.map_or(Ok(()), |obstacle| {
        Err(Error::about(
            &log.location,
            format!("this Delta table uses {obstacle}, so Reweave cannot replace its rows"),
        ))
    })
}

/// The actions of a commit, if there is one at that version.
async fn actions_at(log: &Log, version: u64) -> Result<Option<Vec<Value>>> {
    let bytes = match log.scales().get(&log.commit_path(version)).await {
        Err(object_store::Error::NotFound { .. }) => return Ok(None),
        found => found.map_err(|error| log.explain(error))?.bytes().await.map_err(|error| log.explain(error))?,
    };
    let actions = serde_json::Deserializer::from_slice(&bytes).into_iter().collect::<Result<_, _>>();
    actions.map(Some).map_err(|error| log.explain(error))
}

async fn owner_of(log: &Log, version: u64, job_tag: &str) -> Result<Option<Commit>> {
    let is_ours = |actions: Vec<Value>| actions.iter().any(|action| action["commitInfo"][JOB_TAG] == job_tag);
    Ok(actions_at(log, version).await?.map(|actions| if is_ours(actions) { Commit::Ours } else { Commit::Taken }))
}

/// The files of the newest version, and those that were removed after `since`.
pub(super) async fn files_held_since(log: &Log, since: SystemTime) -> Result<HashSet<Url>> {
    let commits = log.commits().await?;
    let Some(newest) = commits.iter().map(|(version, _)| *version).max() else { return Ok(HashSet::new()) };
    let mut paths: Vec<String> = log.load(newest).await?.files.into_iter().map(|file| file.path).collect();
    for (version, commit) in commits {
        if SystemTime::from(commit.last_modified) > since {
            let actions = actions_at(log, version).await?.unwrap_or_default();
            paths.extend(actions.iter().filter_map(|action| action["remove"]["path"].as_str()).map(str::to_owned));
        }
    }
    paths.iter().map(|path| log.resolve(path)).collect()
}
