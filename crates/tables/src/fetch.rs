//! The bytes of a pinned file.
//!
//! Every request is for a range, names the pinned version, and runs on the I/O runtime from the moment it is made.
//! So the network works while the caller parses, a broken connection costs one range, which the store's client
//! resumes, and bytes of two versions of a file are never mixed.
//!
//! A store takes tens of milliseconds to answer, in which a core parses megabytes. So a task requests all that it will
//! read, in order and from one file into the next, as far ahead as its [`Window`] allows.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore};
use reweave_storage::{Access, Stores};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::{Error, File, Result};

/// Bounds a task's connections, however small its files are.
pub(crate) const REQUESTS_AHEAD: usize = 16;
const CHUNK_BYTES: u64 = 2 << 20;
/// Chunks that are fetched on demand start small, since one is often enough, and grow, since each costs a wait.
const CHUNK_BYTES_ON_DEMAND: Range<u64> = 256 << 10..8 << 20;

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
        let File { url, size, version, .. } = &*self.file;
        if range.end > *size {
            return Err(Error::about(url, "the file is corrupt: it points past its own end"));
        }
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let changed = || Error::inaccessible(url, "the file has changed since the job was submitted");
        let explain = |error| match error {
            object_store::Error::NotFound { .. } => {
                Error::inaccessible(url, "the file has been deleted, or is not mounted here")
            }
            object_store::Error::Precondition { .. } => changed(),
            error => Error::caused(url, &error),
        };
        let options = GetOptions::new().with_range(Some(range)).with_if_match(version.clone());
        let found = self.store.get_opts(&self.path, options).await.map_err(explain)?;
        if found.meta.size != *size {
            return Err(changed());
        }
        found.bytes().await.map_err(explain)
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
        let least = u64::from(self.bytes.div_ceil(REQUESTS_AHEAD as u32)) * requests.max(1) as u64;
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
            // Even an empty file takes its turn, or all of them would be open at once.
            for start in (start..end.max(start + 1)).step_by(CHUNK_BYTES as usize) {
                let end = end.min(start + CHUNK_BYTES);
                if sender.unbounded_send(window.request(end - start, 1, source.clone().get(start..end)).await).is_err()
                {
                    return;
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
