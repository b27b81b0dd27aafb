//! An upload in parts to the local disk. The parts go into a temporary file, which gets its name once it is whole and synced.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use async_trait::async_trait;
use object_store::path::Path;
use object_store::{MultipartUpload, ObjectStoreExt, PutPayload, PutResult, Result, UploadPart};
use tokio::task::spawn_blocking;

use crate::disk::failure;
use crate::folder::Folders;
use crate::location::on_disk;

#[derive(Debug)]
pub(crate) struct Upload {
    store: Folders,
    temporary: Path,
    target: Path,
    file: Arc<File>,
    end: u64,
}

impl Upload {
    pub async fn begin(store: Folders, target: Path) -> Result<Upload> {
        let name = format!(".{}.{:016x}.tmp", target.filename().unwrap_or_default(), rand::random::<u64>());
        let temporary = target.parent().unwrap_or_default().join(name);
        store.put(&temporary, PutPayload::new()).await?;
        let (opener, path) = (store.clone(), temporary.clone());
        let file = Arc::new(spawn_blocking(move || opener.open_to_write(&path)).await??);
        Ok(Upload { store, temporary, target, file, end: 0 })
    }
}

#[async_trait]
impl MultipartUpload for Upload {
    fn put_part(&mut self, part: PutPayload) -> UploadPart {
        let (file, path, start) = (self.file.clone(), on_disk(&self.target), self.end);
        self.end += part.content_length() as u64;
        let write = move || {
            part.iter().try_fold(start, |at, bytes| file.write_all_at(bytes, at).map(|()| at + bytes.len() as u64))
        };
        Box::pin(async { spawn_blocking(write).await?.map(drop).map_err(|error| failure(path, error)) })
    }

    async fn complete(&mut self) -> Result<PutResult> {
        let file = self.file.clone();
        spawn_blocking(move || file.sync_all()).await?.map_err(|error| failure(on_disk(&self.target), error))?;
        self.store.rename(&self.temporary, &self.target).await?;
        Ok(PutResult { e_tag: None, version: None })
    }

    async fn abort(&mut self) -> Result<()> {
        self.store.delete(&self.temporary).await
    }
}
