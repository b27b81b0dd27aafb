//! The log of a Delta table. The library replays it, and we read the Parquet files ourselves.

mod bounds;
mod checkpoint;
mod clones;
mod commit_file;
mod deletion;
mod erasure;
mod expiry;
mod features;
mod history;
mod log_cache;
mod no_http;
mod other_vacuums;
mod retention;
mod seal;
mod sidecars;
mod syncing;
mod times;
mod turn;
mod vacuum;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::error::ArrowError;
use arrow::json::writer::{JsonArray, WriterBuilder};
use delta_kernel::engine::arrow_data::EngineDataArrowExt;
use deltalake_core::DeltaTableError;
use deltalake_core::kernel::Snapshot;
use deltalake_core::logstore::{LogStoreRef, StorageConfig, default_logstore};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use reweave_storage::{Access, Stores, parse_location, url_of};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use url::Url;

use crate::column_mapping::ColumnMapping;
use crate::{Error, Result};
pub use checkpoint::check as check_decoding;
pub use checkpoint::{Decoding, guard_logs, try_decoding};
pub use commit_file::Commit;
pub use features::WITHOUT_ZONE;
use log_cache::LogCache;
pub use log_cache::{MAX_BYTES as MAX_REPLAY_BYTES, MAX_FILE_BYTES, MAX_FILES_BYTES};
use no_http::NoHttp;
pub use retention::LOG_RETENTION;
pub(crate) use seal::sealed;
pub(crate) use times::FILE_TIME_STEP_MS;
pub use turn::Replay;
pub use vacuum::{FilesInUse, Vacuum, job_of, name_in};

pub const LOG_FOLDER: &str = "_delta_log";
/// About what a pinned table keeps for each file, besides the text of its entry.
pub const FILE_BYTES: usize = 512;
/// So many partition values are part of [`FILE_BYTES`].
const USUAL_PARTITIONS: usize = 8;
/// What a parsed value takes besides its text, as a member of an object.
const VALUE_BYTES: usize = 128;
/// Once the statistics take this much, further files are listed without their statistics, and so are never skipped.
const MAX_STATISTICS_BYTES: usize = 256 << 20;
/// The library decodes a file of the log this many actions at a time.
const ROWS_AT_ONCE: usize = 1000;
/// How often the newest version of a table is sought while other writers keep changing its log.
const LOAD_TRIES: u32 = 8;
const COMMITS_READ_AT_ONCE: usize = 8;
const COMMITS_FETCHED_AT_ONCE: usize = 32;

/// The `configuration` of each `domainMetadata` action, by its domain.
pub type Entries = BTreeMap<String, String>;

pub fn apply_changes(entries: &mut Entries, changes: impl IntoIterator<Item = (String, Option<String>)>) {
    for (key, text) in changes {
        match text {
            Some(text) => entries.insert(key, text),
            None => entries.remove(&key),
        };
    }
}

pub struct Log {
    pub location: Url,
    pub store: Arc<dyn ObjectStore>,
    /// The table's folder.
    pub root: Path,
    /// Only a process that [guards](guard_logs) itself against logs has replays take turns.
    pub replay: Option<Arc<Replay>>,
}

/// One version of a table, whose files are not yet replayed.
pub struct Version {
    pub snapshot: Snapshot,
    pub header: Header,
    cache: Arc<LogCache>,
}

impl Version {
    /// How much could follow what has been read of this version's log, and still be read with it.
    pub fn room(&self) -> u64 {
        self.cache.room()
    }

    /// How large the commits after it may be together.
    pub fn room_for_commits(&self) -> u64 {
        self.room().min(MAX_FILES_BYTES.saturating_sub(self.cache.files_bytes()))
    }

    /// The time that the listing gave the file of its own commit, unless it showed none.
    pub(crate) fn commit_ms(&self) -> Option<i64> {
        let scan = self.snapshot.scan_builder().build().ok()?;
        let commit = scan.snapshot().log_segment().listed.latest_commit_file.as_ref()?;
        (commit.version == self.snapshot.version()).then_some(commit.location.last_modified)
    }

    /// For reading again a commit that was replayed for this version.
    pub fn fork_cache(&self) -> LogCache {
        self.cache.fork()
    }
}

/// What a version says of the table as a whole.
#[derive(Clone, Debug)]
pub struct Header {
    pub protocol: Protocol,
    /// The `metaData` action, whole, so that a commit can carry over what it does not understand.
    pub metadata: Value,
}

/// The newest version of a table when a job pinned it. A job that also writes the table checks the commits after it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PinnedVersion {
    pub location: Url,
    pub table_id: String,
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Protocol {
    pub min_reader_version: u32,
    pub min_writer_version: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reader_features: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub writer_features: Option<Vec<String>>,
}

/// The parts of an `add` action that we use.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct LiveFile {
    /// A URI, exactly as the log spells it: a `remove` with another spelling would remove nothing.
    pub path: String,
    pub size: u64,
    pub deletion_vector: Option<Value>,
    pub partition_values: Option<BTreeMap<String, Option<String>>>,
    #[serde(skip)]
    pub statistics: Option<String>,
}

impl LiveFile {
    /// What a replay counts for it, with a little to spare.
    pub(crate) fn weight(&self) -> u64 {
        let more_values = self.partition_values.as_ref().map_or(0, BTreeMap::len).saturating_sub(USUAL_PARTITIONS);
        (FILE_BYTES + serde_json::json!(self).to_string().len() + (1 + more_values) * VALUE_BYTES) as u64
    }

    /// Whether its path is absolute, as those of a shallow clone are.
    pub(crate) fn is_elsewhere(&self) -> bool {
        self.path.starts_with('/') || self.path.contains(":/")
    }

    /// Delta reads an empty text as NULL.
    pub fn partition_value(&self, column: &str) -> Option<String> {
        let values = self.partition_values.as_ref()?;
        let in_any_case = || values.iter().find(|(name, _)| name.eq_ignore_ascii_case(column)).map(|(_, value)| value);
        values.get(column).or_else(in_any_case)?.clone().filter(|value| !value.is_empty())
    }
}

impl Log {
    pub async fn open(location: &Url, access: Access, stores: &Stores) -> Result<Log> {
        let (store, root) = stores.open_async(location, access).await?;
        Ok(Log { location: location.clone(), store, root, replay: checkpoint::is_guarded().then(Arc::default) })
    }

    /// The table's folder on disk, unless it is in an object store.
    pub fn folder(&self) -> Option<std::path::PathBuf> {
        self.location.to_file_path().ok().filter(|_| !self.location.has_host())
    }

    pub fn explain(&self, error: impl std::error::Error + 'static) -> Error {
        Error::caused(&self.location, &error)
    }

    pub fn commit_path(&self, version: u64) -> Path {
        self.root.clone().join(LOG_FOLDER).join(format!("{version:020}.json"))
    }

    pub async fn head(&self, file: &Path) -> Result<Option<ObjectMeta>> {
        match self.store.head(file).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => found.map(Some).map_err(|error| self.explain(error)),
        }
    }

    /// Syncs a folder within the table's. Whoever wrote a file there may have died between naming it and doing so.
    pub async fn sync_folder(&self, name: &'static str) -> Result<()> {
        let Some(table) = self.folder() else { return Ok(()) };
        let sync = tokio::task::spawn_blocking(move || std::fs::File::open(table.join(name))?.sync_all());
        let synced = sync.await.map_err(|error| self.explain(error))?;
        synced.map_err(|error| Error::Transient(self.explain(error).to_string()))
    }

    /// No writer makes one. It is what a crash leaves of a commit that was not synced, and the library would pass over it.
    fn empty_commit(&self, version: u64) -> Error {
        Error::about(&self.location, format!("its log is damaged: the file of version {version} is empty"))
    }

    /// The commits that are still there, with their versions, in order.
    pub async fn commits(&self) -> Result<Vec<(u64, ObjectMeta)>> {
        let listing = self.store.list(Some(&self.root.clone().join(LOG_FOLDER)));
        let files: Vec<ObjectMeta> = listing.try_collect().await.map_err(|error| self.explain(error))?;
        let version_of = |path: &Path| {
            path.filename()?.strip_suffix(".json")?.parse().ok().filter(|&version| self.commit_path(version) == *path)
        };
        Ok(files
            .into_iter()
            .filter_map(|file| Some((version_of(&file.location)?, file)))
            .sorted_by_key(|it| it.0)
            .collect())
    }

    /// Loads that version, or else the newest. Returns `None` if there is no table.
    pub async fn load(&self, version: Option<u64>) -> Result<Option<Version>> {
        self.in_turn(|| self.try_load(version, false)).await
    }

    /// Loads the newest version. If the table `is_young`, and so unlikely to have a checkpoint, that takes a round trip less.
    pub async fn load_newest(&self, is_young: bool) -> Result<Option<Version>> {
        self.in_turn(|| self.try_load(None, is_young)).await
    }

    async fn try_load(&self, version: Option<u64>, is_young: bool) -> Result<Option<Version>> {
        // The library takes a folder that does not exist for an error.
        if let Some(folder) = self.folder().filter(|_| version.is_none())
            && let Ok(false) = tokio::fs::try_exists(folder).await
        {
            return Ok(None);
        }
        let (mut wanted, mut tries, mut takes_hint) = (version, 0, true);
        let (snapshot, cache) = loop {
            let cache = self.new_cache();
            if is_young && wanted.is_none() && self.folder().is_none() {
                cache.list_early();
            }
            if !takes_hint {
                cache.hide_hint();
            }
            let error = match Snapshot::try_new(&*self.log_store(cache.clone()), wanted).await {
                Ok(snapshot) => match self.fetch_commits(&snapshot, &cache).await {
                    Ok(()) => break (snapshot, cache),
                    Err(error) => error,
                },
                Err(DeltaTableError::NotATable(_)) if wanted.is_none() => return Ok(None),
                Err(DeltaTableError::NotATable(_)) if let Some(version) = version => {
                    Error::about(&self.location, format!("its log no longer has version {version}, as after a VACUUM"))
                }
                Err(error) => self.explain(error),
            };
            if takes_hint && !error.is_transient() && self.is_hint_stale(&cache).await? {
                takes_hint = false;
                continue;
            }
            tries += 1;
            if cache.has_missed_file() && !error.is_transient() && tries < LOAD_TRIES {
                wanted = version;
                continue;
            }
            if version.is_some() || error.is_transient() || tries >= LOAD_TRIES {
                return Err(error);
            }
            // A folder is listed in no order, so a listing may show a new commit and miss the one before it. All commits
            // up to one that was listed are there for the next listing, unless a writer has cleaned the log meanwhile.
            let listed = self.commits().await?.into_iter().map(|(version, _)| version).max();
            if listed == wanted {
                return Err(error);
            }
            wanted = listed;
        };
        if let Ok(scan) = snapshot.scan_builder().build() {
            let segment = scan.snapshot().log_segment();
            let commits = &segment.listed.ascending_commit_files;
            if let Some(empty) = commits.iter().find(|it| it.location.size == 0) {
                return Err(self.empty_commit(empty.version));
            }
            // The library would replay the commits that are left, as if the table had begun with them.
            if let Some(first) = commits.first().filter(|it| it.version > 0 && segment.checkpoint_version.is_none()) {
                let (wanted, first) = (snapshot.version(), first.version);
                let problem =
                    format!("version {wanted} cannot be read: its log has nothing from before version {first}");
                return Err(Error::about(&self.location, problem));
            }
        }
        let protocol = serde_json::to_value(snapshot.protocol()).and_then(serde_json::from_value);
        let protocol = protocol.map_err(|error| self.explain(error))?;
        let metadata = serde_json::to_value(snapshot.metadata()).map_err(|error| self.explain(error))?;
        Ok(Some(Version { snapshot, header: Header { protocol, metadata }, cache }))
    }

    /// The library stops reading once it has the header. A VACUUM may [clean](expiry) a bucket's log before the rest is replayed.
    async fn fetch_commits(&self, snapshot: &Snapshot, cache: &LogCache) -> Result<()> {
        let Some(scan) = snapshot.scan_builder().build().ok().filter(|_| self.folder().is_none()) else {
            return Ok(());
        };
        let listed = &scan.snapshot().log_segment().listed;
        let files = listed.ascending_commit_files.iter().chain(&listed.checkpoint_parts);
        let paths = files.map(|file| self.root.clone().join(LOG_FOLDER).join(file.filename.as_str()));
        let fetches: Vec<_> = paths.map(|path| async move { cache.get(&path).await.map(drop) }).collect();
        let fetched = stream::iter(fetches).buffer_unordered(COMMITS_FETCHED_AT_ONCE).try_collect().await;
        fetched.map_err(|error| self.explain(error))
    }

    /// Whether `_last_checkpoint` names a checkpoint that is not there, though the commits reach that far. A log that ends
    /// before it has lost its newest versions, and must not pass for whole.
    async fn is_hint_stale(&self, cache: &LogCache) -> Result<bool> {
        let Some(hinted) = cache.hinted_version().await else { return Ok(false) };
        let (commits, checkpoints) = tokio::try_join!(self.commits(), self.checkpoints())?;
        Ok(!checkpoints.contains_key(&hinted) && commits.last().is_some_and(|(newest, _)| *newest >= hinted))
    }

    pub async fn files(&self, version: &Version) -> Result<Vec<LiveFile>> {
        // A commit has no use for statistics, and a few bytes of a checkpoint can stand for many of them.
        self.replay_files(version, !checkpoint::is_guarded()).await
    }

    pub async fn replay_files(&self, version: &Version, with_statistics: bool) -> Result<Vec<LiveFile>> {
        self.in_turn(|| self.try_replay_files(version, with_statistics)).await
    }

    async fn try_replay_files(
        &self,
        Version { snapshot, cache, .. }: &Version,
        with_statistics: bool,
    ) -> Result<Vec<LiveFile>> {
        let snapshot = snapshot.scan_builder().build().map_err(|error| self.explain(error))?.snapshot().clone();
        let (engine, cache, location) =
            (self.log_store(cache.clone()).engine(None), cache.clone(), self.location.clone());
        let replay = move || {
            let count = |bytes: usize| tokio::runtime::Handle::current().block_on(cache.add(bytes as u64));
            let explain = |error: delta_kernel::Error| Error::caused(&location, &error);
            // The libraries would otherwise parse the partition values, and they refuse some that Spark writes.
            let scan = snapshot.scan_builder().without_row_transforms().build().map_err(explain)?;
            let (mut files, mut statistics_bytes) = (Vec::new(), 0);
            for found in scan.scan_metadata(&*engine).map_err(explain)? {
                let live = found.and_then(|found| found.scan_files.apply_selection_vector());
                let batch = live.and_then(|live| live.try_into_record_batch()).map_err(explain)?;
                let entries = entries_as_json(&batch).map_err(|error| explain(error.into()))?;
                count(batch.num_rows() * FILE_BYTES + entries.len())?;
                let mut more: Vec<LiveFile> =
                    serde_json::from_slice(&entries).map_err(|error| explain(error.into()))?;
                let values = more.iter().filter_map(|file| file.partition_values.as_ref().map(BTreeMap::len));
                count(values.map(|count| count.saturating_sub(USUAL_PARTITIONS) * VALUE_BYTES).sum())?;
                let statistics = batch.column_by_name("stats").and_then(|column| column.as_string_opt::<i32>());
                let statistics = statistics.filter(|_| with_statistics);
                for (file, text) in more.iter_mut().zip(statistics.into_iter().flatten()) {
                    statistics_bytes += text.map_or(0, str::len);
                    file.statistics = text.filter(|_| statistics_bytes <= MAX_STATISTICS_BYTES).map(str::to_owned);
                }
                files.append(&mut more);
            }
            Ok(files)
        };
        // A panic is the log's fault, and so is no reason to try again.
        tokio::task::spawn_blocking(replay).await.map_err(|error| Error::about(&self.location, error))?
    }

    /// The version of the newest `txn` action with this id, as of that version of the table.
    pub async fn transaction(&self, version: &Version, app_id: String) -> Result<Option<i64>> {
        let snapshot = version.snapshot.scan_builder().build().map_err(|error| self.explain(error))?.snapshot().clone();
        let search = || {
            let (snapshot, app_id) = (snapshot.clone(), app_id.clone());
            let engine = self.log_store(version.cache.clone()).engine(None);
            tokio::task::spawn_blocking(move || snapshot.get_app_id_version(&app_id, &*engine))
        };
        self.in_turn(search).await.map_err(|error| self.explain(error))?.map_err(|error| self.explain(error))
    }

    pub async fn entries(&self, version: &Version) -> Result<Entries> {
        let snapshot = version.snapshot.scan_builder().build().map_err(|error| self.explain(error))?.snapshot().clone();
        let replay = || {
            let (snapshot, engine) = (snapshot.clone(), self.log_store(version.cache.clone()).engine(None));
            tokio::task::spawn_blocking(move || snapshot.get_all_domain_metadata(&*engine))
        };
        let found = self.in_turn(replay).await.map_err(|error| self.explain(error))?.map_err(|it| self.explain(it))?;
        Ok(found.iter().map(|entry| (entry.domain().to_owned(), entry.configuration().to_owned())).collect())
    }

    /// Where a path in the log points. It is relative, or a URL of its own.
    pub fn resolve(&self, uri: &str) -> Result<Url> {
        let path = percent_encoding::percent_decode_str(uri).decode_utf8_lossy();
        // Spark writes `file:/path`, with one slash.
        if let Some(rest) = uri.strip_prefix("file:/") {
            return Ok(parse_location(&format!("file:///{}", rest.trim_start_matches('/')))?);
        }
        if uri.contains("://") {
            return Ok(parse_location(&path)?);
        }
        let path = if path.starts_with('/') { path.into_owned() } else { format!("{}/{path}", self.root) };
        Ok(url_of(&self.location, &Path::parse(path).map_err(|error| self.explain(error))?))
    }

    /// The store, for reading as much of the log as one replay may.
    pub fn new_cache(&self) -> Arc<LogCache> {
        Arc::new(LogCache::new(self.location.clone(), self.root.clone(), self.store.clone(), self.replay.clone()))
    }

    /// A file of the log, for a step that passes over damaged ones. The cache refuses those with a store's error, which would be waited out.
    async fn read_for_upkeep(&self, file: &Path) -> Result<bytes::Bytes> {
        let bytes = async { self.new_cache().get(file).await?.bytes().await };
        bytes.await.map_err(|error| match std::error::Error::source(&error).and_then(|cause| cause.downcast_ref()) {
            Some(Error::Data(problem)) => Error::Data(problem.clone()),
            _ => self.explain(error),
        })
    }

    /// The kernel's access to the table. This must be called on a Tokio runtime.
    pub fn engine(&self) -> Arc<dyn delta_kernel::Engine> {
        self.log_store(self.new_cache()).engine(None)
    }

    fn log_store(&self, store: Arc<dyn ObjectStore>) -> LogStoreRef {
        let within = Arc::new(PrefixStore::new(self.store.clone(), self.root.clone()));
        Arc::new(NoHttp(default_logstore(within, store, &self.location, &StorageConfig::default())))
    }
}

/// The library hands the files over as Arrow rows, and JSON is the shortest way from there to a struct.
fn entries_as_json(batch: &RecordBatch) -> Result<Vec<u8>, ArrowError> {
    let constants = batch["fileConstantValues"].as_struct();
    let columns = ["path", "size", "deletionVector", "partitionValues"].into_iter().filter_map(|name| {
        Some((name, batch.column_by_name(name).or_else(|| constants.column_by_name(name))?.clone()))
    });
    let mut writer = WriterBuilder::new().with_explicit_nulls(true).build::<_, JsonArray>(Vec::new());
    writer.write(&RecordBatch::try_from_iter(columns)?)?;
    writer.finish()?;
    Ok(writer.into_inner())
}

impl Header {
    pub fn property(&self, name: &str) -> Option<&str> {
        self.metadata["configuration"][name].as_str()
    }

    pub fn schema_text(&self) -> &str {
        self.metadata["schemaString"].as_str().unwrap_or_default()
    }

    pub fn partition_columns(&self) -> Vec<String> {
        Vec::deserialize(&self.metadata["partitionColumns"]).unwrap_or_default()
    }

    pub fn column_mapping(&self) -> Option<ColumnMapping> {
        // Spark keeps the mode in the case in which it was typed.
        let mode = self.property("delta.columnMapping.mode").filter(|mode| !mode.eq_ignore_ascii_case("none"))?;
        Some(ColumnMapping { is_by_id: mode.eq_ignore_ascii_case("id"), schema: self.schema_text().to_owned() })
    }
}
