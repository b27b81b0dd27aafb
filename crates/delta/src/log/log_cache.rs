//! The store as the Delta library sees it during one replay of a log. It keeps each file that is read, up to a limit.
//!
//! The library reads most files more than once, and a checkpoint in many pieces, each of which would cost a request. The
//! limit protects the coordinator, which replays the log of a table that it commits to. The library chooses which files
//! it needs, so they are counted here and not in a listing.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use bytesize::ByteSize;
use futures::TryStreamExt;
use futures::future::{FutureExt, RemoteHandle};
use futures::stream::{self, BoxStream, StreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, UploadPart,
};
use tokio::sync::Semaphore;
use url::Url;

use super::{Decoding, FILE_TIME_STEP_MS, LOG_FOLDER, Replay};
use crate::{Error, Result};

pub const MAX_BYTES: u64 = 1 << 30;
/// A [guarded](super::guard_logs) process reads and writes no larger commit or checkpoint, of which it would hold several copies.
pub const MAX_FILE_BYTES: u64 = 256 << 20;
/// Nor does it hold more of one log's files together. That is enough for the largest commit on top of a large checkpoint.
pub const MAX_FILES_BYTES: u64 = 384 << 20;
/// A file of this size is not downloaded if the listing shows that its log will pass that limit.
const LARGE_FILE_BYTES: u64 = 4 << 20;
/// The library asks for all commits at once, and in a folder each read takes a thread.
const READS_OF_A_FOLDER: usize = 2;
const HINT: &str = "_last_checkpoint";

type Listing = BoxStream<'static, object_store::Result<ObjectMeta>>;

pub struct LogCache {
    location: Url,
    root: Path,
    store: Arc<dyn ObjectStore>,
    files: InMemory,
    bytes: AtomicU64,
    /// The size of each file that has been downloaded or is on its way, and their sum.
    sizes: Mutex<(HashMap<Path, u64>, u64)>,
    reads: Semaphore,
    replay: Option<Arc<Replay>>,
    /// A listing that was begun before the library asked for it, and the name after which it starts.
    early_listing: Mutex<Option<(Path, RemoteHandle<Listing>)>>,
    hides_hint: AtomicBool,
    spares_hint: AtomicBool,
    /// The size and time of each commit that a bucket has listed.
    listed: Arc<Mutex<HashMap<Path, (u64, i64)>>>,
    /// For each version that was listed, the size of its commit, or none if it has a checkpoint.
    chain: Arc<Mutex<BTreeMap<u64, Option<u64>>>>,
    has_missed_file: AtomicBool,
}

impl LogCache {
    pub fn new(location: Url, root: Path, store: Arc<dyn ObjectStore>, replay: Option<Arc<Replay>>) -> LogCache {
        let (files, bytes, sizes, early_listing, hides_hint, spares_hint, listed, chain, has_missed_file) =
            Default::default();
        let reads = Semaphore::new(if location.has_host() { Semaphore::MAX_PERMITS } else { READS_OF_A_FOLDER });
        LogCache {
            location,
            root,
            store,
            files,
            bytes,
            sizes,
            reads,
            replay,
            early_listing,
            hides_hint,
            spares_hint,
            listed,
            chain,
            has_missed_file,
        }
    }

    /// A cache with a limit of its own, which need not download again what this one has.
    pub fn fork(&self) -> LogCache {
        let empty = LogCache::new(self.location.clone(), self.root.clone(), self.store.clone(), self.replay.clone());
        LogCache { files: self.files.fork(), ..empty }
    }

    /// Begins the listing that the library asks for once it has found no `_last_checkpoint`.
    pub fn list_early(&self) {
        let folder = self.root.clone().join(LOG_FOLDER);
        let start = folder.clone().join(format!("{:020}", 0));
        let begun = self.store.list_with_offset(Some(&folder), &start).fuse().into_future();
        let (request, listing) = begun.map(|(first, rest)| stream::iter(first).chain(rest).boxed()).remote_handle();
        tokio::spawn(request);
        *self.early_listing.lock().expect("nobody panics with this lock") = Some((start, listing));
    }

    /// The version in `_last_checkpoint`, if the library has read that.
    pub(super) async fn hinted_version(&self) -> Option<u64> {
        let hint = self.files.get(&self.root.clone().join(LOG_FOLDER).join(HINT)).await.ok()?.bytes().await.ok()?;
        serde_json::from_slice::<serde_json::Value>(&hint).ok()?["version"].as_u64()
    }

    /// Has the library list the whole log, as if there were no `_last_checkpoint`.
    pub(super) fn hide_hint(&self) {
        self.hides_hint.store(true, Ordering::Relaxed);
    }

    /// Leaves `_last_checkpoint` as it is when the library writes a checkpoint.
    pub(super) fn spare_hint(&self) {
        self.spares_hint.store(true, Ordering::Relaxed);
    }

    /// Whether a commit or a checkpoint was not there to be read, as when the log is being cleaned.
    pub(super) fn has_missed_file(&self) -> bool {
        self.has_missed_file.load(Ordering::Relaxed)
    }

    /// A commit that has been cleaned away since it was listed counts as missing, even if a late writer has taken its name.
    async fn get_as_listed(&self, path: &Path) -> object_store::Result<GetResult> {
        let listed = self.listed.lock().expect("nobody panics with this lock").get(path).copied();
        let is_other = |it: &ObjectMeta| {
            listed.is_some_and(|(size, ms)| {
                it.size != size || it.last_modified.timestamp_millis() > ms + FILE_TIME_STEP_MS
            })
        };
        let found = match self.store.get(path).await {
            Ok(found) if is_other(&found.meta) => {
                Err(object_store::Error::NotFound { path: path.to_string(), source: "it has been replaced".into() })
            }
            found => found,
        };
        if matches!(found, Err(object_store::Error::NotFound { .. }))
            && matches!(path.extension(), Some("json" | "parquet"))
        {
            self.has_missed_file.store(true, Ordering::Relaxed);
        }
        found
    }

    fn note_commits(&self, listing: Listing) -> Listing {
        let (listed, chain, is_bucket) = (self.listed.clone(), self.chain.clone(), self.location.has_host());
        let note = move |file: &ObjectMeta| {
            if is_bucket && file.location.extension() == Some("json") {
                let mut listed = listed.lock().expect("nobody panics with this lock");
                listed.entry(file.location.clone()).or_insert((file.size, file.last_modified.timestamp_millis()));
            }
            let mut chain = chain.lock().expect("nobody panics with this lock");
            match version_in(&file.location) {
                Some((version, "json")) => _ = chain.entry(version).or_insert(Some(file.size)),
                Some((version, kind)) if kind.starts_with("checkpoint.") => _ = chain.insert(version, None),
                _ => {}
            }
        };
        listing.inspect_ok(note).boxed()
    }

    /// Counts memory that the replay takes, and may wait for its turn.
    pub async fn add(&self, bytes: u64) -> Result<()> {
        self.add_to_turn(bytes).await?;
        self.add_to_limit(bytes)
    }

    /// Returns whether it had to wait.
    async fn add_to_turn(&self, bytes: u64) -> Result<bool> {
        let Some(replay) = &self.replay else { return Ok(false) };
        replay.add(bytes).await
    }

    /// How much more this replay may take.
    pub fn room(&self) -> u64 {
        MAX_BYTES.saturating_sub(self.bytes.load(Ordering::Relaxed))
    }

    /// The bytes of the files that it has downloaded.
    pub fn files_bytes(&self) -> u64 {
        self.sizes.lock().expect("nobody panics with this lock").1
    }

    fn add_file(&self, path: &Path, bytes: u64) -> object_store::Result<()> {
        let (sizes, sum) = &mut *self.sizes.lock().expect("nobody panics with this lock");
        *sum = *sum + bytes - sizes.insert(path.clone(), bytes).unwrap_or(0);
        if !super::checkpoint::is_guarded() {
            return Ok(());
        }
        check_size(&self.location, path, bytes)?;
        if *sum <= MAX_FILES_BYTES && (bytes < LARGE_FILE_BYTES || self.bytes_up_to(path) <= MAX_FILES_BYTES) {
            return Ok(());
        }
        let most = ByteSize(MAX_FILES_BYTES);
        let problem = format!("its log is too large: its files have over {most} in all; write a checkpoint");
        Err(refusal(Error::about(&self.location, problem)))
    }

    /// The size of the listed commits from the last checkpoint up to this one, all of which its replay will need.
    fn bytes_up_to(&self, commit: &Path) -> u64 {
        let Some((version, "json")) = version_in(commit) else { return 0 };
        let chain = self.chain.lock().expect("nobody panics with this lock");
        chain.range(..=version).rev().map_while(|(_, bytes)| *bytes).fold(0, u64::saturating_add)
    }

    fn add_to_limit(&self, bytes: u64) -> Result<()> {
        if self.bytes.fetch_add(bytes, Ordering::Relaxed) + bytes <= MAX_BYTES {
            return Ok(());
        }
        let problem = format!(
            "its log is too large: replaying it would take more than {}; compact its files, and write a checkpoint",
            ByteSize(MAX_BYTES)
        );
        Err(Error::about(&self.location, problem))
    }

    /// In a bucket, the library escapes the path of `_last_checkpoint` twice, and would look for that of `a b` in `a%2520b`.
    fn meant_by(&self, path: &Path) -> Path {
        let unescaped = Path::from_url_path(path).and_then(Path::from_url_path).ok();
        let is_in_table = |path: &Path| path.prefix_matches(&self.root);
        unescaped.filter(|it| is_in_table(it) && !is_in_table(path)).unwrap_or_else(|| path.clone())
    }

    /// Downloads a file and keeps it, if it is within the limit.
    async fn download(&self, path: &Path) -> object_store::Result<()> {
        let _turn = self.reads.acquire().await;
        let mut found = self.get_as_listed(path).await?;
        self.add_file(path, found.meta.size)?;
        // A server does not keep its answer open for as long as the turn may take to come.
        if self.add_to_turn(found.meta.size).await.map_err(refusal)? {
            found = self.get_as_listed(path).await?;
            self.add_file(path, found.meta.size)?;
        }
        self.add_to_limit(found.meta.size).map_err(refusal)?;
        let bytes = found.bytes().await?;
        if let Some((version, "json")) = version_in(path).filter(|_| super::seal::is_broken(&bytes)) {
            let problem = format!("its log is damaged: the file of version {version} is not as it was written");
            return Err(refusal(Error::about(&self.location, problem)));
        }
        if path.extension() == Some("parquet") && super::seal::is_checkpoint_broken(&bytes) {
            let name = path.filename().unwrap_or_default();
            let problem = format!("its log is damaged: the checkpoint {name} is not as it was written");
            return Err(refusal(Error::about(&self.location, problem)));
        }
        let decoding = super::checkpoint::check(path.filename().unwrap_or_default(), bytes.clone()).await;
        if decoding.map_err(refusal)? == Decoding::Heavy {
            self.add_to_turn(super::turn::HEAVY_DECODING_BYTES).await.map_err(refusal)?;
        }
        self.files.put(path, bytes.into()).await.map(drop)
    }
}

/// The version of a file of the log, and the rest of its name.
fn version_in(file: &Path) -> Option<(u64, &str)> {
    let (version, kind) = file.filename()?.split_once('.')?;
    Some((version.parse().ok()?, kind))
}

fn refusal(error: Error) -> object_store::Error {
    object_store::Error::Generic { store: "Storage", source: error.into() }
}

/// What the library writes, with a seal if it is a checkpoint.
fn as_stored(table: &Url, file: &Path, mut payload: PutPayload) -> object_store::Result<PutPayload> {
    if file.extension() == Some("parquet") {
        payload = super::seal::sealed_checkpoint(bytes::Bytes::from(payload).into()).into();
    }
    check_size(table, file, payload.content_length() as u64).map(|()| payload)
}

fn check_size(table: &Url, file: &Path, bytes: u64) -> object_store::Result<()> {
    if bytes <= MAX_FILE_BYTES {
        return Ok(());
    }
    let (name, most) = (file.filename().unwrap_or_default(), ByteSize(MAX_FILE_BYTES));
    let remedy = "compact its files, and write a checkpoint, in several parts if need be";
    Err(refusal(Error::about(table, format!("its log is too large: {name} has over {most}; {remedy}"))))
}

/// The library puts each listed name into a URL as it is, and decodes that URL to read the file. It would read `a b`
/// for `a%20b`, and the folder above for `%2e%2e`. So it is given names that come out right.
fn escape_names(listing: Listing) -> Listing {
    let escape = |file: ObjectMeta| {
        let location = Path::parse(file.location.as_ref().replace('%', "%25").replace('\\', "%5C"))?;
        Ok(ObjectMeta { location, ..file })
    };
    listing.map(move |file| escape(file?)).boxed()
}

impl std::fmt::Debug for LogCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "LogCache({self})")
    }
}

impl std::fmt::Display for LogCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.store.fmt(formatter)
    }
}

#[async_trait]
impl ObjectStore for LogCache {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> object_store::Result<GetResult> {
        let path = &self.meant_by(path);
        if path.filename() == Some(HINT) && self.hides_hint.load(Ordering::Relaxed) {
            return Err(object_store::Error::NotFound { path: path.to_string(), source: "it is stale".into() });
        }
        if options.head {
            return self.store.get_opts(path, options).await;
        }
        if self.files.head(path).await.is_err() {
            self.download(path).await?;
        }
        self.files.get_opts(path, options).await
    }

    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> object_store::Result<PutResult> {
        if path.filename() == Some(HINT) && self.spares_hint.load(Ordering::Relaxed) {
            return self.files.put_opts(path, payload, options).await;
        }
        self.store.put_opts(path, as_stored(&self.location, path, payload)?, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        _: PutMultipartOptions,
    ) -> object_store::Result<Box<dyn MultipartUpload>> {
        let (table, store) = (self.location.clone(), self.store.clone());
        Ok(Box::new(WholeUpload { table, store, path: path.clone(), parts: Vec::new() }))
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, object_store::Result<Path>>,
    ) -> BoxStream<'static, object_store::Result<Path>> {
        self.store.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> Listing {
        escape_names(self.note_commits(self.store.list(prefix)))
    }

    /// Without this, a store that can start a listing in the middle would list all and skip.
    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> Listing {
        let listing = match self.early_listing.lock().expect("nobody panics with this lock").take() {
            Some((start, listing)) if start == *offset => listing.flatten_stream().boxed(),
            _ => self.store.list_with_offset(prefix, offset),
        };
        escape_names(self.note_commits(listing))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> object_store::Result<ListResult> {
        self.store.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> object_store::Result<()> {
        self.store.copy_opts(from, to, options).await
    }
}

/// Collects the parts in which the library uploads a large checkpoint, and puts them at once, which every store can do.
#[derive(Debug)]
struct WholeUpload {
    table: Url,
    store: Arc<dyn ObjectStore>,
    path: Path,
    parts: Vec<PutPayload>,
}

#[async_trait]
impl MultipartUpload for WholeUpload {
    fn put_part(&mut self, part: PutPayload) -> UploadPart {
        self.parts.push(part);
        Box::pin(std::future::ready(Ok(())))
    }

    async fn complete(&mut self) -> object_store::Result<PutResult> {
        let whole: PutPayload = self.parts.drain(..).flatten().collect();
        self.store.put(&self.path, as_stored(&self.table, &self.path, whole)?).await
    }

    async fn abort(&mut self) -> object_store::Result<()> {
        Ok(())
    }
}
