//! Takes the [bounds](super::bounds) of the files that a VACUUM has deleted out of the log, since they are values of erased rows.
//!
//! Invariant: every file of the log keeps its name, its time and its actions, and so no version changes its meaning. Other programs
//! take a commit's time from its file. A bucket cannot keep that, so its logs are left alone. See journal/erasing-from-a-log.md.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use object_store::{ObjectMeta, ObjectStoreExt};
use reweave_storage::{Stores, delete_if_present, is_hidden};
use tokio::task::spawn_blocking;

use super::{LOG_FOLDER, Log, bounds};
use crate::{Error, Result};

/// Paths, as the log spells them.
type Erased = Arc<HashSet<String>>;

impl Log {
    /// `listed` is what the table's folder holds.
    pub(super) async fn erase_bounds(&self, erased: Erased, listed: &[ObjectMeta], stores: &Stores) -> Result<()> {
        if self.folder().is_none() || erased.is_empty() {
            return Ok(());
        }
        let folder = self.root.clone().join(LOG_FOLDER);
        let is_of_log = |file: &&ObjectMeta| {
            file.location.prefix_matches(&folder) && file.e_tag.is_some() && !is_hidden(name_of(file))
        };
        let mut files = listed.iter().filter(is_of_log).sorted_by_key(|file| &file.location).collect_vec();
        // Bounds come into a whole log by a commit. The first such is amended last, so it tells how far back work is left.
        if files.iter().any(|file| file.location == self.commit_path(0)) {
            let Some(first) = self.first_commit_with_bounds(&files, &erased).await? else { return Ok(()) };
            files.retain(|file| *file != first && version_of(file).is_none_or(|it| Some(it) >= version_of(first)));
            files.push(first);
        }
        for file in files {
            let Some(bytes) = self.without_bounds(file, &erased).await? else { continue };
            // Hadoop would take the file for damaged.
            let checksum = file.location.parent().unwrap_or_default().join(format!(".{}.crc", name_of(file)));
            delete_if_present(&self.store, &checksum).await.map_err(|error| self.explain(error))?;
            stores.amend_on_disk(file, bytes).await.map_err(|error| self.explain(error))?;
        }
        Ok(())
    }

    async fn first_commit_with_bounds<'a>(
        &self,
        files: &[&'a ObjectMeta],
        erased: &Erased,
    ) -> Result<Option<&'a ObjectMeta>> {
        for &file in files {
            let is_commit = version_of(file).is_some_and(|version| file.location == self.commit_path(version));
            if is_commit && self.without_bounds(file, erased).await?.is_some() {
                return Ok(Some(file));
            }
        }
        Ok(None)
    }

    /// Returns nothing if the file has no such bounds, has been cleaned away, or is damaged.
    async fn without_bounds(&self, file: &ObjectMeta, erased: &Erased) -> Result<Option<Vec<u8>>> {
        let rewrite = match file.location.extension() {
            Some("json" | "crc") => bounds::json_without,
            Some("parquet") => bounds::parquet_without,
            _ => return Ok(None),
        };
        let rewritten = || async {
            let bytes = async { self.new_cache().get(&file.location).await?.bytes().await };
            let (bytes, erased) = (bytes.await.map_err(|error| self.explain(error))?, erased.clone());
            spawn_blocking(move || rewrite(bytes, &erased)).await.map_err(|panic| Error::Data(panic.to_string()))?
        };
        match self.in_turn(rewritten).await {
            Err(error) if error.is_absent() => Ok(None),
            Err(Error::Data(problem)) => {
                tracing::warn!("cannot erase values from /{}: {problem}", file.location);
                Ok(None)
            }
            rewritten => rewritten,
        }
    }
}

fn name_of(file: &ObjectMeta) -> &str {
    file.location.filename().unwrap_or_default()
}

/// The one version that a file of the log tells of. A compaction of commits has several, and a sidecar's name need have none.
fn version_of(file: &ObjectMeta) -> Option<u64> {
    let (version, kind) = name_of(file).split_once('.')?;
    version.parse().ok().filter(|_| !kind.contains("compacted"))
}
