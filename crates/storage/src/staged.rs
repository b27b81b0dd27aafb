//! A file in a bucket that is uploaded now and appears later, when any process completes the upload.
//!
//! Invariant: a store completes an upload at most once. So that request, unlike a put or a copy, replaces nothing when it is
//! repeated or comes late.

use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use object_store::multipart::PartId;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::buckets::Bucket;
use crate::kinds::Answer;
use crate::{Access, Result, Stores};

const PARTS_AT_ONCE: usize = 3;
/// What S3 and Google, and then Azure, say of an upload that has been completed or given up.
const SPENT: [&str; 2] = ["NoSuchUpload", "InvalidBlockList"];

/// An upload that has all its parts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StagedUpload {
    id: String,
    parts: Vec<String>,
}

/// The uploads to one name in a bucket.
pub struct Uploads {
    bucket: Arc<dyn Bucket>,
    path: Path,
    /// Azure takes no empty block. Google's library would replace an upload without parts by a plain put.
    needs_a_part: bool,
}

impl Uploads {
    pub fn to(file: &Url, stores: &Stores) -> Result<Uploads> {
        let (_, path) = stores.open(file, Access::Write)?;
        let bucket = stores.buckets.open(file.scheme(), file.host_str().unwrap_or_default())?;
        Ok(Uploads { bucket, path, needs_a_part: file.scheme() != "az" })
    }

    /// Each part but the last must have 5 MiB or more.
    pub async fn stage(&self, parts: impl Stream<Item = object_store::Result<Bytes>>) -> Result<StagedUpload> {
        let id = self.bucket.create_multipart(&self.path).await?;
        let put = |number, part: Bytes| self.bucket.put_part(&self.path, &id, number, part.into());
        let puts = parts.enumerate().map(|(number, part)| part.map(|part| put(number, part)));
        let parts = match puts.try_buffered(PARTS_AT_ONCE).try_collect::<Vec<_>>().await {
            Ok(parts) if parts.is_empty() && self.needs_a_part => put(0, Bytes::new()).await.map(|part| vec![part]),
            parts => parts,
        };
        if parts.is_err() {
            let _ = self.bucket.abort_multipart(&self.path, &id).await;
        }
        Ok(StagedUpload { parts: parts?.into_iter().map(|part| part.content_id).collect(), id })
    }

    /// Returns false if the upload is spent, perhaps by a try of this very call whose answer was lost.
    pub async fn complete(&self, upload: &StagedUpload) -> Result<bool> {
        let parts = upload.parts.iter().map(|part| PartId { content_id: part.clone() }).collect();
        match self.bucket.complete_multipart(&self.path, &upload.id, parts).await {
            Ok(_) => Ok(true),
            Err(error) if Answer::behind(&error).is_some_and(|answer| answer.has_code(&SPENT)) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Frees its parts, unless a policy forbids that.
    pub async fn discard(&self, upload: &StagedUpload) {
        let _ = self.bucket.abort_multipart(&self.path, &upload.id).await;
    }
}
