//! Changes only the bytes of a file on a disk, or only its time. No bucket can do either, since it sets each object's time itself.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;
use std::time::SystemTime;

use object_store::ObjectMeta;
use rustix::fs::{Timespec, Timestamps, UTIME_NOW, futimens};

use crate::location::on_disk;
use crate::{Access, Result, Stores, disk};

impl Stores {
    /// Replaces a file that a script may write, all at once, by one with the same time, mode and, if it may, owner.
    /// It fails if the file is no longer as it was listed, and does nothing if it has gone.
    pub async fn amend_on_disk(&self, file: &ObjectMeta, bytes: Vec<u8>) -> Result<()> {
        let (allowed, ObjectMeta { location, e_tag, .. }) = (self.allowed(Access::Write), file.clone());
        let amend = move || {
            allowed.check(None, &location).map_err(disk::forbidden)?;
            let (folder, name) = (on_disk(&location.parent().unwrap_or_default()), location.filename().unwrap_or(""));
            let amended = allowed.hold(&folder, name, &location).and_then(|folder| {
                let draft = folder.name.join(format!(".{name}.{:016x}.tmp", rand::random::<u64>()));
                let replaced = replace(&folder.name.join(name), e_tag, &draft, &bytes);
                let _ = fs::remove_file(draft);
                replaced.and_then(|()| File::open(&folder.name)?.sync_all())
            });
            match amended {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(disk::failure(on_disk(&location), error)),
                _ => Ok(()),
            }
        };
        Ok(tokio::task::spawn_blocking(amend).await.map_err(object_store::Error::from)??)
    }
}

fn replace(file: &Path, version: Option<String>, draft: &Path, bytes: &[u8]) -> io::Result<()> {
    let old = fs::symlink_metadata(file)?;
    let mode = old.mode() & 0o777;
    let mut new = File::options().write(true).create_new(true).mode(mode).open(draft)?;
    new.write_all(bytes)?;
    new.set_modified(old.modified()?)?;
    // Some file systems have neither modes nor owners, and only root may give a file away.
    let _ = new.set_permissions(fs::Permissions::from_mode(mode));
    let _ = fchown(&new, Some(old.uid()), Some(old.gid())).or_else(|_| fchown(&new, None, Some(old.gid())));
    new.sync_all()?;
    if Some(disk::version_on_disk(&fs::symlink_metadata(file)?)) != version {
        return Err(io::Error::new(io::ErrorKind::ResourceBusy, "it has changed since it was listed"));
    }
    fs::rename(draft, file)
}

/// Gives a file or a folder the disk's own time, and returns that.
pub fn touch(path: &Path) -> io::Result<SystemTime> {
    let (file, now) = (File::open(path)?, Timespec { tv_sec: 0, tv_nsec: UTIME_NOW });
    futimens(&file, &Timestamps { last_access: now, last_modification: now })?;
    file.metadata()?.modified()
}
