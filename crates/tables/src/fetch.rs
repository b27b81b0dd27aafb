//! The bytes of a pinned file.
//!
//! Every request is for a range, names the pinned version, and runs on the I/O runtime from the moment it is made.
//! So the network works while the caller parses, a broken connection costs one range, which the store's client
//! resumes, and bytes of two versions of a file are never mixed.
//!
//! A store takes tens of milliseconds to answer, in which a core parses megabytes. So a task requests all that it will
//! read, in order and from one file into the next, as far ahead as its [`Window`] allows.
//!
//! S3 limits requests and charges for each, so they are long. Their size does not depend on the window: an answer is
//! taken from its connection a chunk at a time, as room is made, and meanwhile the server waits.

use std::ops::Range;
use std::sync::Arc;

use bytes::{BufMut, Bytes, BytesMut};
use futures::channel::{mpsc, oneshot};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, GetResult, ObjectStore};
use reweave_storage::{Access, Stores, show_location};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::{Error, File, Result};

/// Bounds a task's connections, however small its files are.
pub(crate) const REQUESTS_AHEAD: usize = 16;
const CHUNK_BYTES: u64 = 1 << 20;
/// Shorter requests would pass S3's 5,500 a second on a cluster of 600 cores. Longer ones would leave a large file with
/// too few connections, each of which gives less than a core can parse.
const REQUEST_BYTES: u64 = 16 << 20;
/// Chunks that are fetched on demand start small, since one is often enough, and grow, since each costs a wait.
const CHUNK_BYTES_ON_DEMAND: Range<u64> = 256 << 10..8 << 20;

const CHANGED: &str = "the file has changed since the job was submitted";
const MISSING: &str = "the file has been deleted, or is not mounted here";

pub(crate) type Fetch<T = Bytes> = BoxFuture<'static, Result<T>>;

#[derive(Clone)]
pub(crate) struct Source {
    pub file: Arc<File>,
    pub store: Arc<dyn ObjectStore>,
    pub path: Path,
    pub runtime: Handle,
}

impl Source {
    pub fn open(file: &File, stores: &Stores) -> Result<Source> {
        let (store, path) = stores.open(&file.url, Access::Read)?;
        Ok(Source { file: Arc::new(file.clone()), store, path, runtime: stores.runtime().clone() })
    }

    pub fn fetch(&self, range: Range<u64>) -> Fetch {
        start(&self.runtime, self.clone().get(range))
    }

    async fn get(self, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() && range.end <= self.file.size {
            return Ok(Bytes::new());
        }
        self.request(range).await?.bytes().await.map_err(|error| self.explain(error))
    }

    async fn request(&self, range: Range<u64>) -> Result<GetResult> {
        let File { url, size, version, .. } = &*self.file;
        if range.end > *size {
            return Err(Error::about(url, "the file is corrupt: it points past its own end"));
        }
        let options = GetOptions::new().with_range(Some(range)).with_if_match(version.clone());
        let found = self.store.get_opts(&self.path, options).await.map_err(|error| self.explain(error))?;
        if found.meta.size == *size { Ok(found) } else { Err(Error::inaccessible(url, CHANGED)) }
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
            return self.source.clone().get(self.range.clone()).await;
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

fn start<T: Send + 'static>(runtime: &Handle, download: impl Future<Output = Result<T>> + Send + 'static) -> Fetch<T> {
    let request = AbortOnDropHandle::new(runtime.spawn(download));
    request.map(|ended| ended.map_err(|error| Error::Transient(error.to_string()))?).boxed()
}

/// Room for what a task has requested and not yet begun to read. It is taken and given back in the order of reading, so
/// the reader never waits for a request that has no room.
#[derive(Clone)]
pub(crate) struct Window {
    bytes: u32,
    room: Arc<Semaphore>,
    runtime: Handle,
}

impl Window {
    pub fn new(bytes: u32, stores: &Stores) -> Window {
        let bytes = bytes.max(1);
        Window { bytes, room: Arc::new(Semaphore::new(bytes as usize)), runtime: stores.runtime().clone() }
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
        let share = bytes.max(least).min(self.bytes.into());
        let room = self.room.clone().acquire_many_owned(share as u32).await;
        let runtime = self.runtime.clone();
        let download = if bytes <= share {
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

    /// Returns the work of requesting the chunks up to `end`, without which [`Chunks::next`] would now wait for ever.
    pub fn request_ahead(&mut self, end: u64, window: Window) -> impl Future<Output = ()> + use<> {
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
                    if sender.unbounded_send(window.request(length, requests, take).await).is_err() {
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
