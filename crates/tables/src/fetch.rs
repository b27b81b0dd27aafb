//! The bytes of a pinned file.
//!
//! Every request is for a range, names the pinned version, and runs on the I/O runtime from the moment it is made.
//! So the network works while the caller parses, a broken connection costs one range, which the store's client
//! resumes, and bytes of two versions of a file are never mixed.
//!
//! A store takes tens of milliseconds to answer, in which a core parses megabytes. So a task requests all that it will
//! read, in order and from one file into the next, as far ahead as its [`ReadAhead`] allows.
//!
//! S3 limits requests and charges for each, so they are long. Their size does not depend on the window: an answer is
//! taken from its connection a chunk at a time, as room is made, and meanwhile the server waits.

use std::hash::Hasher;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::{BufMut, Bytes, BytesMut};
use futures::channel::{mpsc, oneshot};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use itertools::Itertools;
use object_store::path::Path;
use object_store::{GetOptions, GetResult, GetResultPayload, ObjectStore};
use reweave_storage::{Access, Reach, Stores, agree_but_for_inodes, read_onto, show_location, version_on_disk};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;
use twox_hash::XxHash3_64;

use crate::{Error, File, Result};

/// The most requests that a task has open. It bounds the connections, however small the files are.
pub(crate) const REQUESTS_AHEAD: usize = 16;
/// A gap between two ranges that is cheaper to fetch than a second request.
pub(crate) const SMALL_GAP_BYTES: u64 = 128 << 10;
const CHUNK_BYTES: u64 = 1 << 20;
/// The size of a request for text. Shorter ones would pass S3's 5,500 a second on a cluster of 600 cores. Longer ones would leave a large file with
/// too few connections, each of which gives less than a core can parse.
const REQUEST_BYTES: u64 = 16 << 20;
/// Chunks that are fetched on demand start small, since one is often enough, and grow, since each costs a wait.
const CHUNK_BYTES_ON_DEMAND: Range<u64> = 256 << 10..8 << 20;

/// Of each table, so many bytes in so many local files get a checksum. Each query pays for reading them.
const CHECKSUMMED_BYTES: u64 = 64 << 20;
const CHECKSUMMED_FILES: usize = 1024;
/// They are read in small chunks, since each thread has a fresh buffer, whose pages cost more than the copy.
const CHECKSUM_CHUNK_BYTES: u64 = 64 << 10;

/// Some stores and file systems keep times no finer, and so give two quick writes the same one.
const COARSEST_TIME_SECONDS: i64 = 2;

const CHANGED: &str = "the file has changed since the job was submitted";
const MISSING: &str = "the file has been deleted, or is not mounted here";

pub(crate) type Fetch<T = Bytes> = BoxFuture<'static, Result<T>>;

#[derive(Clone)]
pub(crate) struct Source {
    pub file: Arc<File>,
    pub store: Arc<dyn ObjectStore>,
    pub path: Path,
    pub runtime: Handle,
    /// A local file as the first request opened it.
    opened: Arc<OnceLock<std::fs::File>>,
    /// The latest version of a local file that is known to have the pinned contents.
    known_version: Arc<Mutex<Option<String>>>,
}

impl Source {
    pub fn open(file: &File, stores: &Stores) -> Result<Source> {
        Source::open_as(file, Access::Read, stores)
    }

    pub fn open_as(file: &File, access: Access, stores: &Stores) -> Result<Source> {
        let (store, path) = stores.open(&file.url, access)?;
        Ok(Source {
            file: Arc::new(file.clone()),
            store,
            path,
            runtime: stores.runtime().clone(),
            opened: Arc::default(),
            known_version: Arc::new(Mutex::new(file.version.clone())),
        })
    }

    pub fn fetch(&self, range: Range<u64>) -> Fetch {
        match self.read_cached(&range) {
            Some(bytes) => std::future::ready(Ok(bytes)).boxed(),
            None => start(&self.runtime, self.clone().get(range)),
        }
    }

    /// Whether the file's version will differ once its contents do. A local file must have been read from.
    pub fn has_telling_version(&self) -> bool {
        let is_old = |time: i64| chrono::Utc::now().timestamp().saturating_sub(time) > COARSEST_TIME_SECONDS;
        let File { url, version, modified, checksum, .. } = &*self.file;
        if url.has_host() {
            return version.as_deref().is_some_and(|tag| !bare(tag).is_empty()) && modified.is_some_and(is_old);
        }
        let is_settled =
            |file: &std::fs::File| has_true_change_times(file) && file.metadata().is_ok_and(|it| is_old(it.ctime()));
        checksum.is_some() || self.opened.get().is_some_and(is_settled)
    }

    /// Copies a range of a local file at once, if the kernel has all of it in memory and the file has not changed. The
    /// store would open the file again and pass the request between four threads, which costs more than the copy.
    fn read_cached(&self, range: &Range<u64>) -> Option<Bytes> {
        let file = self.opened.get()?;
        let length =
            range.end.checked_sub(range.start).filter(|&it| it <= REQUEST_BYTES && range.end <= self.file.size)?;
        let mut bytes = Vec::new();
        read_onto(&mut bytes, file, range.start, length as usize, Reach::Cache).ok()?;
        self.is_known(file).then(|| bytes.into())
    }

    /// Whether a local file is at the known version. Unlike an object it can change during a read, so this is asked afterwards.
    fn is_known(&self, file: &std::fs::File) -> bool {
        let Ok(now) = file.metadata().map(|now| version_on_disk(&now)) else { return false };
        let mut known = self.known_version.lock().expect("nothing panics with the lock");
        let known = known.get_or_insert_with(|| now.clone());
        // Files that were written in one tick of the clock differ only in their inodes, so those count wherever they can.
        *known == now || self.file.checksum.is_none() && agree_but_for_inodes(known, &now) && has_own_inodes(file)
    }

    /// Reads a range of a local file whose version has changed. A `chmod`, a new link and a rewrite whose time was set back
    /// all look alike, so only the checksum can tell. The range is taken from the very bytes that are checked.
    fn read_by_checksum(&self, file: &std::fs::File, range: Range<u64>) -> Result<Bytes> {
        let url = &self.file.url;
        let doubt = || Error::inaccessible(url, format!("{CHANGED}, if only in its permissions or links"));
        let expected = self.file.checksum.ok_or_else(doubt)?;
        match read_whole(file, self.file.size, range) {
            Ok((version, checksum, bytes)) if checksum == expected => {
                *self.known_version.lock().expect("nothing panics with the lock") = Some(version);
                Ok(bytes)
            }
            Err(error) if error.kind() != std::io::ErrorKind::UnexpectedEof => Err(Error::caused(url, &error)),
            _ => Err(Error::inaccessible(url, CHANGED)),
        }
    }

    async fn get(self, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() && range.end <= self.file.size {
            return Ok(Bytes::new());
        }
        let found = self.request(range.clone()).await?;
        let (file, path) = match found.payload {
            GetResultPayload::File(file, path) => (file, path),
            GetResultPayload::Stream(body) => {
                // The store's client gives up on a body after a fixed time, even if bytes keep coming. A download does not.
                let length = range.end - range.start;
                return Download { source: self, range, body: Some(body), received: Bytes::new() }.take(length).await;
            }
        };
        if self.is_known(&file) {
            // This fails only if the process is short of descriptors, which says nothing about the file.
            let copy =
                file.try_clone().map_err(|error| Error::Transient(format!("cannot read an input file: {error}")))?;
            let found = GetResult { payload: GetResultPayload::File(copy, path), range: range.clone(), ..found };
            let bytes = found.bytes().await;
            if self.is_known(&file) {
                let _ = self.opened.set(file);
                return bytes.map_err(|error| self.explain(error));
            }
        }
        let read = tokio::task::spawn_blocking(move || self.read_by_checksum(&file, range));
        read.await.map_err(|error| Error::Transient(error.to_string()))?
    }

    /// A local file is only opened: its range and its version are the caller's business.
    async fn request(&self, range: Range<u64>) -> Result<GetResult> {
        let File { url, size, version, .. } = &*self.file;
        if range.end > *size {
            return Err(Error::about(url, "the file is corrupt: it points past its own end"));
        }
        let options = match url.has_host() {
            true => GetOptions::new().with_range(Some(range)).with_if_match(version.clone()),
            false => GetOptions::new(),
        };
        let found = self.store.get_opts(&self.path, options).await.map_err(|error| self.explain(error))?;
        // A gateway may drop the condition. Listings and answers differ in how they quote a tag.
        let tags = version.as_deref().zip(found.meta.e_tag.as_deref()).filter(|_| url.has_host());
        let is_same = tags.is_none_or(|(pinned, found)| bare(pinned) == bare(found));
        if is_same && found.meta.size == *size { Ok(found) } else { Err(Error::inaccessible(url, CHANGED)) }
    }

    fn explain(&self, error: object_store::Error) -> Error {
        let url = &self.file.url;
        match error {
            object_store::Error::NotFound { .. } => Error::inaccessible(url, MISSING),
            object_store::Error::Precondition { .. } => Error::inaccessible(url, CHANGED),
            error => Error::caused(url, &error),
        }
    }
}

fn bare(tag: &str) -> &str {
    tag.trim_start_matches("W/").trim_matches('"')
}

/// Whether a file is on a mount that may number the inodes in its own way.
fn has_own_inodes(file: &std::fs::File) -> bool {
    // FUSE, CIFS, SMB2, 9P and VirtualBox's shared folders.
    is_on(file, &[0x6573_5546, 0xff53_4d42, 0xfe53_4d42, 0x0102_1997, 0x786f_4256])
}

/// Whether a file is on a file system that is known to keep a time of change which no program can set.
fn has_true_change_times(file: &std::fs::File) -> bool {
    // ext4, XFS, Btrfs, ZFS, F2FS, tmpfs, overlayfs, NFS, CephFS and Lustre.
    const KINDS: [u32; 10] = [
        0xef53,
        0x5846_5342,
        0x9123_683e,
        0x2fc1_2fc1,
        0xf2f5_2010,
        0x0102_1994,
        0x794c_7630,
        0x6969,
        0x00c3_6400,
        0x0bd0_0bd0,
    ];
    is_on(file, &KINDS)
}

/// The `kinds` are the magic numbers of file systems.
#[cfg(target_os = "linux")]
fn is_on(file: &std::fs::File, kinds: &[u32]) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|mount| kinds.contains(&(mount.f_type as u32)))
}

#[cfg(not(target_os = "linux"))]
fn is_on(_: &std::fs::File, _: &[u32]) -> bool {
    false
}

/// Gives a table's smallest local files their checksums, as far as the budget goes. A file that cannot be read gets none,
/// and is the business of the task that needs it.
pub(crate) async fn note_checksums(files: &mut [File], stores: &Stores) {
    let note = async |file: &mut File| {
        let source = Source::open(file, stores).ok()?;
        let GetResultPayload::File(opened, _) = source.request(0..0).await.ok()?.payload else { return None };
        let read = source.runtime.spawn_blocking(move || read_whole(&opened, source.file.size, 0..0));
        // The file is pinned anew, so that a `chmod` since it was listed does no harm either.
        let (version, checksum, _) = read.await.ok()?.ok()?;
        (file.version, file.checksum) = (Some(version), Some(checksum));
        Some(())
    };
    let mut bytes = 0;
    let local = files.iter_mut().filter(|file| !file.url.has_host() && file.version.is_some() && file.size > 0);
    let chosen = local.sorted_by_key(|file| file.size).take(CHECKSUMMED_FILES).take_while(|file| {
        bytes += file.size.min(CHECKSUMMED_BYTES + 1);
        bytes <= CHECKSUMMED_BYTES
    });
    let notes: Vec<_> = chosen.map(note).collect();
    futures::stream::iter(notes).buffer_unordered(REQUESTS_AHEAD).count().await;
}

/// Reads all of a local file. Returns its version before that, its checksum, and the bytes of `range`.
fn read_whole(file: &std::fs::File, size: u64, range: Range<u64>) -> std::io::Result<(String, u64, Bytes)> {
    let version = version_on_disk(&file.metadata()?);
    // A CRC-32 would not do: gzip puts one after the data, and a CRC over both is the same whatever the data.
    let (mut checksum, mut wanted, mut bytes) = (XxHash3_64::new(), Vec::new(), Vec::new());
    for chunk in divided(0..size, CHECKSUM_CHUNK_BYTES) {
        bytes.resize((chunk.end - chunk.start) as usize, 0);
        file.read_exact_at(&mut bytes, chunk.start)?;
        checksum.write(&bytes);
        let [start, end] = [range.start, range.end].map(|at| at.clamp(chunk.start, chunk.end) - chunk.start);
        wanted.extend_from_slice(&bytes[start as usize..end as usize]);
    }
    Ok((version, checksum.finish(), wanted.into()))
}

/// The requests that fetch these ranges.
pub(crate) fn without_small_gaps(ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    let join = |first: Range<u64>, next: Range<u64>| match next.start.saturating_sub(first.end) {
        ..=SMALL_GAP_BYTES => Ok(first.start..first.end.max(next.end)),
        _ => Err((first, next)),
    };
    ranges.into_iter().filter(|range| !range.is_empty()).sorted_by_key(|range| range.start).coalesce(join).collect()
}

/// One long request, whose answer is taken a chunk at a time.
struct Download {
    source: Source,
    /// What has not yet come from the store.
    range: Range<u64>,
    body: Option<BoxStream<'static, object_store::Result<Bytes>>>,
    /// What has come and has not yet been taken.
    received: Bytes,
}

impl Download {
    async fn take(&mut self, length: u64) -> Result<Bytes> {
        if self.body.is_none() && self.range.start + length == self.range.end {
            return self.source.fetch(self.range.clone()).await;
        }
        let mut chunk = BytesMut::with_capacity(length as usize).limit(length as usize);
        while chunk.has_remaining_mut() {
            if self.received.is_empty() {
                self.received = self.receive().await?;
                self.range.start += self.received.len() as u64;
            }
            chunk.put(self.received.split_to(self.received.len().min(chunk.remaining_mut())));
        }
        Ok(chunk.into_inner().freeze())
    }

    async fn receive(&mut self) -> Result<Bytes> {
        // A slow query can leave an answer unread for longer than the store's client will resume it. That is no fault of
        // the store's, so only a failure of a new request counts.
        if let Some(body) = &mut self.body
            && let Some(Ok(bytes)) = body.next().await
        {
            return Ok(bytes);
        }
        let body = self.body.insert(self.source.request(self.range.clone()).await?.into_stream());
        let bytes = body.try_next().await.map_err(|error| self.source.explain(error))?;
        bytes.ok_or_else(|| Error::Transient(format!("{}: the answer was empty", show_location(&self.source.file.url))))
    }
}

pub(crate) fn start<T: Send + 'static>(
    runtime: &Handle,
    download: impl Future<Output = Result<T>> + Send + 'static,
) -> Fetch<T> {
    let request = AbortOnDropHandle::new(runtime.spawn(download));
    request.map(|ended| ended.map_err(|error| Error::Transient(error.to_string()))?).boxed()
}

/// Room for what a task has requested and not yet begun to read. It is taken and given back in the order of reading, so
/// the reader never waits for a request that has no room.
#[derive(Clone)]
pub(crate) struct ReadAhead {
    bytes: u32,
    room: Arc<Semaphore>,
    runtime: Handle,
}

impl ReadAhead {
    pub fn new(bytes: u32, stores: &Stores) -> ReadAhead {
        let bytes = bytes.max(1);
        ReadAhead { bytes, room: Arc::new(Semaphore::new(bytes as usize)), runtime: stores.runtime().clone() }
    }

    /// Waits for room, and starts `download`, which makes this many `requests`. One that is larger than the window
    /// starts when the reader gets to it.
    pub async fn request<T: Send + 'static>(
        &self,
        bytes: u64,
        requests: usize,
        download: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Fetch<T> {
        let least = u64::from(self.bytes.div_ceil(REQUESTS_AHEAD as u32)) * requests as u64;
        let permits = bytes.max(least).min(self.bytes.into());
        let room = self.room.clone().acquire_many_owned(permits as u32).await;
        let runtime = self.runtime.clone();
        let download = if bytes <= permits {
            start(&runtime, download)
        } else {
            async move { start(&runtime, download).await }.boxed()
        };
        download.inspect(|_| drop(room)).boxed()
    }
}

/// A file from some offset on, in chunks whose bounds do not depend on the window.
pub(crate) struct Chunks {
    source: Source,
    requested: Option<mpsc::UnboundedReceiver<Fetch>>,
    /// What has been fetched on demand, after all that was requested ahead.
    demanded: Range<u64>,
}

impl Chunks {
    pub fn new(source: Source, offset: u64) -> Chunks {
        Chunks { source, requested: None, demanded: offset..offset }
    }

    /// Returns a future that requests the chunks up to `end`. It must be polled, or [`Chunks::next`] waits for ever.
    pub fn request_ahead(&mut self, end: u64, read_ahead: ReadAhead) -> impl Future<Output = ()> + use<> {
        let (source, (sender, requested)) = (self.source.clone(), mpsc::unbounded());
        let (start, end) = (self.demanded.end, end.min(source.file.size));
        (self.requested, self.demanded) = (Some(requested), end..end);
        async move {
            // A disk charges nothing for a request, and its client would stream a long one in tiny reads.
            let request_bytes = if source.file.url.has_host() { REQUEST_BYTES } else { CHUNK_BYTES };
            for range in divided(start..end, request_bytes) {
                let download =
                    Download { source: source.clone(), range: range.clone(), body: None, received: Bytes::new() };
                // Each chunk gets the download from the one before it.
                let mut turn = std::future::ready(Ok(download)).boxed();
                for chunk in divided(range.clone(), CHUNK_BYTES) {
                    let ((pass_on, next_turn), length) = (oneshot::channel(), chunk.end - chunk.start);
                    let turn = std::mem::replace(&mut turn, next_turn.boxed());
                    let take = async move {
                        let mut download =
                            turn.await.map_err(|_| Error::Transient("an earlier chunk failed".into()))?;
                        let bytes = download.take(length).await?;
                        let _ = pass_on.send(download);
                        Ok(bytes)
                    };
                    let requests = usize::from(chunk.end == range.end);
                    if sender.unbounded_send(read_ahead.request(length, requests, take).await).is_err() {
                        return;
                    }
                }
            }
        }
    }

    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        if let Some(requested) = &mut self.requested
            && let Some(chunk) = requested.next().await
        {
            return chunk.await.map(Some);
        }
        let start = self.demanded.end;
        let length = (start - self.demanded.start).clamp(CHUNK_BYTES_ON_DEMAND.start, CHUNK_BYTES_ON_DEMAND.end);
        self.demanded.end = (start + length).min(self.source.file.size);
        if start >= self.demanded.end {
            return Ok(None);
        }
        self.source.fetch(start..self.demanded.end).await.map(Some)
    }
}

/// An empty range has one part, so that even an empty file takes its turn. Otherwise all of them would be open at once.
fn divided(range: Range<u64>, most: u64) -> impl Iterator<Item = Range<u64>> {
    let starts = (range.start..range.end.max(range.start + 1)).step_by(most as usize);
    starts.map(move |start| start..range.end.min(start + most))
}

#[tokio::test]
async fn a_local_file_that_changes_between_two_reads_is_refused() {
    let (local, stores) = (tempfile::NamedTempFile::new().unwrap(), Stores::new(&Default::default()).unwrap());
    std::fs::write(&local, "before").unwrap();
    let mut file = File::new(url::Url::from_file_path(local.path()).unwrap(), 6, None);
    file.version = Source::open(&file, &stores).unwrap().request(0..1).await.unwrap().meta.e_tag;

    let source = Source::open(&file, &stores).unwrap();
    assert_eq!(source.fetch(0..2).await.unwrap(), "be");
    assert_eq!(source.fetch(2..6).await.unwrap(), "fore");
    std::fs::write(&local, "after!").unwrap();
    local.as_file().set_modified(std::time::SystemTime::UNIX_EPOCH).unwrap();
    assert!(source.fetch(2..6).await.unwrap_err().to_string().contains(CHANGED));
}
