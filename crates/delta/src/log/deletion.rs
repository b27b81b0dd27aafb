//! What every deleter needs: the files that lie in the folder itself, a time that is safe to take ages from, and deletions that
//! are never silently left undone.

use std::io::{ErrorKind, Write};

use chrono::Utc;
use futures::{StreamExt, stream};
use object_store::ObjectMeta;
use object_store::path::Path;
use reweave_storage::Stores;

use super::{LOG_FOLDER, Log};
use crate::Result;
use crate::commit::store_time_ms;

/// This is enough for a small commit, and for its name in a folder that has to grow.
const COMMIT_BYTES: usize = 16 << 10;

impl Log {
    /// All files in and below the folder. A link is not followed, but listed as itself, without an ETag.
    pub async fn own_files(&self, stores: &Stores) -> Result<Vec<ObjectMeta>> {
        stores.list_without_links(&self.location).await.map_err(|error| self.explain(error))
    }

    /// The store's time or this machine's, whichever is earlier. So no single fast clock makes a file seem old.
    pub async fn now_ms(&self) -> Result<i64> {
        let store_ms = store_time_ms(self).await?;
        // A bucket tells only which second it is.
        let latest_ms = if store_ms % 1000 == 0 { store_ms + 999 } else { store_ms };
        Ok(latest_ms.min(Utc::now().timestamp_millis()))
    }

    /// Whether the table is on a disk that has no room for another commit.
    pub async fn is_full(&self) -> bool {
        let Some(table) = self.folder() else { return false };
        let write = move || {
            let mut probe = tempfile::tempfile_in(table.join(LOG_FOLDER))?;
            probe.write_all(&[1; COMMIT_BYTES]).and_then(|()| probe.sync_all())
        };
        let error = tokio::task::spawn_blocking(write).await.ok().and_then(Result::err);
        error.is_some_and(|it| matches!(it.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
    }

    /// Deletes as many as it can, and fails if any is left.
    pub async fn delete_all(&self, files: Vec<Path>) -> Result<()> {
        let (mut deletions, mut failure) = (self.store.delete_stream(stream::iter(files).map(Ok).boxed()), None);
        while let Some(deletion) = deletions.next().await {
            match deletion {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => failure = failure.or(Some(self.explain(error))),
            }
        }
        failure.inspect(|error| tracing::warn!("cannot delete a file: {error}")).map_or(Ok(()), Err)
    }
}
