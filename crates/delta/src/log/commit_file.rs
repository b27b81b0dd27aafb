//! Reads the JSON of a log, which can take a hundred times its size once it is parsed.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use arrow::json::ReaderBuilder;
use object_store::ObjectStoreExt;
use serde::Deserialize;
use serde_json::Value;

use super::{FILE_BYTES, LiveFile, Log, LogCache, Protocol, ROWS_AT_ONCE, VALUE_BYTES};
use crate::{Error, Result};

/// What a later commit must know of an earlier one. Each file comes with whether it changes rows.
#[derive(Default)]
pub struct Commit {
    pub operation: Option<String>,
    /// Its `userName`.
    pub user: Option<String>,
    /// Its `timestamp`, which is by its writer's clock.
    pub written_ms: Option<i64>,
    /// Its `operationParameters`.
    pub parameters: Value,
    /// Whether it says that it appends without having read the table. Some writers give only their mode.
    pub is_blind_append: bool,
    /// The `appId` of each `txn` action.
    pub transactions: Vec<String>,
    pub removed: Vec<(String, bool)>,
    pub added: Vec<(LiveFile, bool)>,
    /// The files of its change feed.
    pub feed: Vec<String>,
    /// The new text of each [entry](super::Entries) that it changes, or none if it removes it.
    pub entries: Vec<(String, Option<String>)>,
    pub protocol: Option<Protocol>,
    pub metadata: Option<Value>,
    /// Why one of its actions could not be understood.
    pub flaw: Option<serde_json::Error>,
}

impl Commit {
    /// Keeps what is needed of one action, and returns about how much memory that takes.
    fn add(&mut self, mut action: Value) -> usize {
        let mut take = |kind: &str| action.get_mut(kind).map(Value::take).filter(|it| !it.is_null());
        let mut bytes = 0;
        let mut text = |value: &Value| {
            let text = value.as_str()?;
            bytes += VALUE_BYTES + text.len();
            Some(text.to_owned())
        };
        let info = take("commitInfo");
        if let Some(info) = &info {
            self.operation = self.operation.take().or_else(|| text(&info["operation"]));
            self.user = text(&info["userName"]);
            self.written_ms = info["timestamp"].as_i64();
            let is_append = info["operationParameters"]["mode"] == "Append";
            self.is_blind_append = info["isBlindAppend"].as_bool().unwrap_or(is_append);
        }
        self.transactions.extend(take("txn").and_then(|txn| text(&txn["appId"])));
        self.feed.extend(take("cdc").and_then(|file| text(&file["path"])));
        if let Some(remove) = take("remove") {
            self.removed.extend(text(&remove["path"]).map(|path| (path, remove["dataChange"] != false)));
        }
        if let Some(entry) = take("domainMetadata") {
            let kept = text(&entry["configuration"]).filter(|_| entry["removed"] != true);
            self.entries.extend(text(&entry["domain"]).map(|key| (key, kept)));
        }
        if let Some(info) = info {
            self.parameters = info["operationParameters"].clone();
            bytes += weigh(&self.parameters);
        }
        if let Some(add) = take("add") {
            bytes += FILE_BYTES
                + ["path", "partitionValues", "deletionVector"].map(|it| weigh(&add[it])).iter().sum::<usize>();
            match LiveFile::deserialize(&add) {
                Ok(file) => self.added.push((file, add["dataChange"] != false)),
                Err(error) => self.flaw = Some(error),
            }
        }
        if let Some(protocol) = take("protocol").filter(|_| self.protocol.is_none()) {
            bytes += weigh(&protocol);
            self.protocol = Protocol::deserialize(protocol).map_err(|error| self.flaw = Some(error)).ok();
        }
        if let Some(metadata) = take("metaData").filter(|_| self.metadata.is_none()) {
            bytes += weigh(&metadata);
            self.metadata = Some(metadata);
        }
        bytes
    }
}

fn weigh(value: &Value) -> usize {
    match value {
        Value::String(text) => text.len(),
        Value::Array(items) => items.iter().map(|item| VALUE_BYTES + weigh(item)).sum(),
        Value::Object(members) => {
            members.iter().fold(2 * VALUE_BYTES, |sum, (name, value)| sum + VALUE_BYTES + name.len() + weigh(value))
        }
        _ => 0,
    }
}

impl Log {
    /// The commit at that version, if there is one. All that are read through one `cache` share its limit.
    pub async fn commit_at(&self, version: u64, cache: &LogCache) -> Result<Option<Commit>> {
        self.in_turn(|| self.try_commit_at(version, cache)).await
    }

    /// The same, but one that is damaged or too large counts as cleaned away.
    pub(crate) async fn sound_commit_at(&self, version: u64, cache: &LogCache) -> Result<Option<Commit>> {
        match self.commit_at(version, cache).await {
            Err(Error::Data(_)) => Ok(None),
            commit => commit,
        }
    }

    async fn try_commit_at(&self, version: u64, cache: &LogCache) -> Result<Option<Commit>> {
        let bytes = match cache.get(&self.commit_path(version)).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            Err(object_store::Error::Generic { ref source, .. })
                if let Some(Error::Data(too_large)) = source.downcast_ref() =>
            {
                return Err(Error::Data(too_large.clone()));
            }
            found => found.map_err(|error| self.explain(error))?.bytes().await.map_err(|error| self.explain(error))?,
        };
        if bytes.is_empty() {
            return Err(self.empty_commit(version));
        }
        let mut commit = Commit::default();
        for action in serde_json::Deserializer::from_slice(&bytes).into_iter() {
            cache.add(commit.add(action.map_err(|error| self.explain(error))?) as u64).await?;
        }
        Ok(Some(commit))
    }
}

/// Parses a file both as the library would and as we would, and keeps nothing. Its errors are left for them to report.
pub(super) fn try_parsing(json: &[u8]) {
    // The library takes a whole batch of actions apart, whichever of their fields it wants.
    let schema_string = Field::new("schemaString", DataType::Utf8, true);
    let schema = Schema::new(vec![Field::new_struct("metaData", vec![schema_string], true)]);
    let reader = ReaderBuilder::new(Arc::new(schema)).with_batch_size(ROWS_AT_ONCE).with_coerce_primitive(true);
    for batch in reader.build(json).into_iter().flatten().map_while(Result::ok) {
        super::checkpoint::try_schemas(&batch);
    }
    for value in serde_json::Deserializer::from_slice(json).into_iter::<Value>().map_while(Result::ok) {
        // A version's checksum file spells the name in its own way.
        for schema in ["metaData", "metadata"].into_iter().filter_map(|name| value[name]["schemaString"].as_str()) {
            try_schema(schema);
        }
    }
}

/// A table's schema is JSON within a text.
pub(super) fn try_schema(schema: &str) {
    drop(std::hint::black_box(serde_json::from_str::<Value>(schema)));
}
