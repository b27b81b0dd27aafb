//! The bytes of a pinned file.
//!
//! Every request is for a range, names the pinned version, and runs on the I/O runtime from the moment it is made.
//! So the network works while the caller parses, a broken connection costs one range, which the store's client
//! resumes, and bytes of two versions of a file are never mixed.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore};
use reweave_storage::{Access, Stores};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::{Error, File, Result};

/// Chunks start small, so that parsing starts soon, and grow, so that requests are few.
const CHUNK_BYTES: Range<u64> = 256 << 10..2 << 20;
const CHUNKS_AHEAD: usize = 3;

pub(crate) type Fetch = BoxFuture<'static, Result<Bytes>>;

#[derive(Clone)]
pub(crate) struct Source {
    pub file: Arc<File>,
    store: Arc<dyn ObjectStore>,
    path: Path,
    runtime: Handle,
}

impl Source {
    pub fn open(file: &File, stores: &Stores) -> Result<Source> {
        let (store, path) = stores.open(&file.url, Access::Read)?;
        Ok(Source { file: Arc::new(file.clone()), store, path, runtime: stores.runtime().clone() })
    }

    pub fn fetch(&self, range: Range<u64>) -> Fetch {
        let request = AbortOnDropHandle::new(self.runtime.spawn(self.clone().get(range)));
        request.map(|ended| ended.map_err(|error| Error::Transient(error.to_string()))?).boxed()
    }

    async fn get(self, range: Range<u64>) -> Result<Bytes> {
        let File { url, size, version, .. } = &*self.file;
        if range.end > *size {
            return Err(Error::about(url, "the file is corrupt: it points past its own end"));
        }
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let changed = || Error::about(url, "the file has changed since the job was submitted");
        let explain = |error| match error {
            object_store::Error::NotFound { .. } => Error::about(url, "the file has been deleted"),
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

/// A file from some offset on, in chunks whose bounds depend on nothing but the range.
pub(crate) struct Chunks {
    source: Source,
    /// What is worth fetching ahead. The rest of the file is fetched only when it is asked for.
    wanted: Range<u64>,
    requested_to: u64,
    ahead: VecDeque<Fetch>,
}

impl Chunks {
    /// Requests the first chunk at once.
    pub fn new(source: Source, wanted: Range<u64>) -> Chunks {
        let mut chunks = Chunks { source, requested_to: wanted.start, wanted, ahead: VecDeque::new() };
        chunks.request();
        chunks
    }

    /// Stops fetching ahead.
    pub fn want_no_more(&mut self) {
        self.wanted.end = self.requested_to;
    }

    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        while self.ahead.len() <= CHUNKS_AHEAD && (self.ahead.is_empty() || self.requested_to < self.wanted.end) {
            if !self.request() {
                break;
            }
        }
        let Some(fetch) = self.ahead.pop_front() else { return Ok(None) };
        fetch.await.map(Some)
    }

    /// Returns false at the end of the file.
    fn request(&mut self) -> bool {
        let start = self.requested_to;
        let length = (start - self.wanted.start).clamp(CHUNK_BYTES.start, CHUNK_BYTES.end);
        let limit = if start < self.wanted.end { self.wanted.end } else { u64::MAX };
        self.requested_to = (start + length).min(limit).min(self.source.file.size);
        if start < self.requested_to {
            self.ahead.push_back(self.source.fetch(start..self.requested_to));
        }
        start < self.requested_to
    }
}
