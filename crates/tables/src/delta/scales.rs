//! The store as the Delta library sees it, which weighs each file of the log before the library has any of it.
//!
//! The coordinator replays logs, and anybody who can write a file can write one. The library chooses which files it
//! needs, so they are weighed here and not in a listing. A weight is an estimate of what the replay will hold.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use async_trait::async_trait;
use bytesize::ByteSize;
use futures::stream::BoxStream;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, PutMultipartOptions,
    PutOptions, PutPayload, PutResult,
};
use reweave_storage::url_of;
use tokio::runtime::Handle;
use url::Url;

use crate::fetch::Source;
use crate::{Error, File, Result, columnar};

const MOST_BYTES: u64 = 1 << 30;
/// The library decodes a checkpoint this many rows at a time.
const ROWS_AT_ONCE: usize = 1000;

/// For one replay.
#[derive(Debug)]
pub(crate) struct Scales {
    location: Url,
    store: Arc<dyn ObjectStore>,
    runtime: Handle,
    /// The library reads most files more than once.
    weighed: Mutex<HashSet<Path>>,
    bytes: AtomicU64,
}

impl Scales {
    pub fn new(location: Url, store: Arc<dyn ObjectStore>, runtime: Handle) -> Scales {
        Scales { location, store, runtime, weighed: Mutex::default(), bytes: AtomicU64::default() }
    }

    pub fn add(&self, bytes: u64) -> Result<()> {
        if self.bytes.fetch_add(bytes, Ordering::Relaxed) + bytes <= MOST_BYTES {
            return Ok(());
        }
        let problem = format!(
            "its log is too large: replaying it would take more than {}; compact its files, and write a checkpoint",
            ByteSize(MOST_BYTES)
        );
        Err(Error::about(&self.location, problem))
    }

    async fn weigh(&self, ObjectMeta { location: path, size, .. }: &ObjectMeta) -> Result<()> {
        if self.weighed().contains(path) {
            return Ok(());
        }
        self.add(*size)?;
        if path.extension() == Some("parquet") {
            let file = Arc::new(File::new(url_of(&self.location, path), *size, None));
            let source = Source { file, store: self.store.clone(), path: path.clone(), runtime: self.runtime.clone() };
            self.add(columnar::weigh_rows(source, ROWS_AT_ONCE).await? as u64)?;
        }
        self.weighed().insert(path.clone());
        Ok(())
    }

    fn weighed(&self) -> MutexGuard<'_, HashSet<Path>> {
        self.weighed.lock().expect("nothing panics with the lock")
    }
}

impl std::fmt::Display for Scales {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.store.fmt(formatter)
    }
}

#[async_trait]
impl ObjectStore for Scales {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> object_store::Result<GetResult> {
        let found = self.store.get_opts(path, options).await?;
        match self.weigh(&found.meta).await {
            Ok(()) => Ok(found),
            Err(error) => Err(object_store::Error::Generic { store: "Storage", source: error.into() }),
        }
    }

    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> object_store::Result<PutResult> {
        self.store.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> object_store::Result<Box<dyn MultipartUpload>> {
        self.store.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, object_store::Result<Path>>,
    ) -> BoxStream<'static, object_store::Result<Path>> {
        self.store.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, object_store::Result<ObjectMeta>> {
        self.store.list(prefix)
    }

    /// Without this, a store that can start a listing in the middle would list all and skip.
    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, object_store::Result<ObjectMeta>> {
        self.store.list_with_offset(prefix, offset)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> object_store::Result<ListResult> {
        self.store.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> object_store::Result<()> {
        self.store.copy_opts(from, to, options).await
    }
}
