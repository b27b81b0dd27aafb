//! A folder on a disk that is written to by its handle. Its path may lead elsewhere by then, such as to a bare mount point.

use std::fs::File;

use object_store::path::Path;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use url::Url;

use crate::disk::{self, forbidden};
use crate::location::{on_disk, path_of};
use crate::{Result, Stores};

pub struct HeldFolder {
    path: Path,
    folder: File,
}

impl HeldFolder {
    pub async fn open(location: &Url, stores: &Stores) -> Result<HeldFolder> {
        let (allowed, path) = (stores.writable.clone(), path_of(location)?);
        let open = move || {
            let opened = rustix::fs::open(on_disk(&path), OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
            let folder = File::from(opened.map_err(|error| disk::failure(on_disk(&path), error.into()))?);
            allowed.check_opened(&path, &folder).map_err(forbidden).map(|()| HeldFolder { path, folder })
        };
        Ok(tokio::task::spawn_blocking(open).await.map_err(object_store::Error::from)??)
    }

    /// Creates an empty file durably, unless it is there or the folder has been deleted.
    pub async fn flag(self, name: &'static str) -> Result<()> {
        let HeldFolder { path, folder } = self;
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let create = move || match rustix::fs::openat(&folder, name, flags, Mode::from_raw_mode(0o666)) {
            Ok(_) | Err(Errno::EXIST) => match rustix::fs::fsync(&folder) {
                // On NFS, somebody has seen the file and deleted the folder.
                Err(Errno::STALE) => Ok(()),
                synced => synced,
            },
            Err(Errno::NOENT) => Ok(()),
            Err(error) => Err(error),
        };
        let created = tokio::task::spawn_blocking(create).await.map_err(object_store::Error::from)?;
        Ok(created.map_err(|error| disk::failure(on_disk(&path.join(name)), error.into()))?)
    }
}
