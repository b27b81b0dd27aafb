//! A bucket's store, with every request checked against the allowed prefixes.
//!
//! Checking only the location that a script names is not enough, since a table's log can name any other path, and
//! Delta's library follows it.

use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

use crate::location::Allowed;
use crate::messages::without_signature;

type Listing = BoxStream<'static, Result<ObjectMeta>>;

#[derive(Clone, Debug)]
pub(crate) struct Confined {
    pub store: Arc<dyn ObjectStore>,
    /// The scheme and the name, such as `s3://bucket`.
    pub bucket: String,
    pub allowed: Arc<Allowed>,
}

impl Confined {
    fn check(&self, path: &Path) -> Result<()> {
        let refusal = |error: crate::Error| Error::Generic { store: "Storage", source: error.into() };
        self.allowed.check(Some(&self.bucket), path).map_err(refusal)
    }

    fn checked(&self, prefix: Option<&Path>, list: impl FnOnce() -> Listing) -> Listing {
        match self.check(prefix.unwrap_or(&Path::default())) {
            Ok(()) => {
                let Confined { allowed, bucket, .. } = self.clone();
                list().try_filter(move |file| std::future::ready(!allowed.hides(Some(&bucket), &file.location))).boxed()
            }
            Err(error) => stream::iter([Err(error)]).boxed(),
        }
    }
}

impl std::fmt::Display for Confined {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.store.fmt(formatter)
    }
}

#[async_trait]
impl ObjectStore for Confined {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.check(path)?;
        self.store.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.check(path)?;
        self.store.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.check(path)?;
        self.store.get_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        let paths = paths.map(move |path| path.and_then(|path| this.check(&path).map(|()| path)));
        self.store.delete_stream(paths.boxed()).map_err(without_signature).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> Listing {
        self.checked(prefix, || self.store.list(prefix))
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> Listing {
        self.checked(prefix, || self.store.list_with_offset(prefix, offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.check(prefix.unwrap_or(&Path::default()))?;
        self.store.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.check(from)?;
        self.check(to)?;
        self.store.copy_opts(from, to, options).await
    }
}
