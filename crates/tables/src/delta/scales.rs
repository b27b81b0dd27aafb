//! The store as the Delta library sees it, which weighs each file of the log before the library has any of it.
//!
//! The coordinator replays logs, and anybody who can write a file can write one. The library chooses which files it
//! needs, so they are weighed here and not in a listing. A weight is an estimate of what the replay will hold.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytesize::ByteSize;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMultipartOptions, PutOptions, PutPayload, PutResult,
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
    /// The library reads most files more than once, and a checkpoint in many pieces, each of which would cost a wait.
    weighed: InMemory,
    bytes: AtomicU64,
}

impl Scales {
    pub fn new(location: Url, store: Arc<dyn ObjectStore>, runtime: Handle) -> Scales {
        Scales { location, store, runtime, weighed: InMemory::new(), bytes: AtomicU64::default() }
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

    /// Downloads a file and keeps it, if it is light enough.
    async fn weigh(&self, path: &Path) -> object_store::Result<()> {
        let refusal = |error: Error| object_store::Error::Generic { store: "Storage", source: error.into() };
        let found = self.store.get(path).await?;
        let size = found.meta.size;
        self.add(size).map_err(refusal)?;
        let bytes = found.bytes().await?;
        if path.extension() == Some("parquet") {
            let store = Arc::new(InMemory::new());
            store.put(path, bytes.clone().into()).await?;
            let file = Arc::new(File::new(url_of(&self.location, path), size, None));
            let source = Source { file, store, path: path.clone(), runtime: self.runtime.clone() };
            let weight = columnar::weigh_rows(source, ROWS_AT_ONCE).await;
            weight.and_then(|weight| self.add(weight as u64)).map_err(refusal)?;
        }
        self.weighed.put(path, bytes.into()).await.map(drop)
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
        if options.head {
            return self.store.get_opts(path, options).await;
        }
        if self.weighed.head(path).await.is_err() {
            self.weigh(path).await?;
        }
        self.weighed.get_opts(path, options).await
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
