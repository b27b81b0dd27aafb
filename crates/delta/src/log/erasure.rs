//! Takes the [bounds](super::bounds) of the files that a VACUUM has deleted out of the log, since they are values of erased rows.
//!
//! Invariant: every file of the log keeps its name, its time and its actions, and so no version changes its meaning. Other programs
//! take a commit's time from its file. A bucket cannot keep that, so its logs are [cleaned](super::expiry) instead. See journal/erasing-from-a-log.md.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use object_store::ObjectMeta;
use reweave_storage::{Stores, delete_if_present, is_hidden};
use tokio::task::spawn_blocking;

use super::{LOG_FOLDER, Log, bounds};
use crate::{Error, Result};

/// Paths, as the log spells them.
type Erased = Arc<HashSet<String>>;

/// Which ones may be rewritten. `deltalake` opens a checkpoint anew for each range, and fails if it was replaced in between.
#[derive(Clone, Copy)]
pub(super) enum Checkpoints {
    All,
    /// Those from which readers of the newest version had moved on by this time.
    SupersededBy(i64),
}

impl Log {
    /// `listed` is what the table's folder holds. What this leaves, a later VACUUM finds.
    pub(super) async fn erase_bounds(
        &self,
        erased: Erased,
        listed: &[ObjectMeta],
        checkpoints: Checkpoints,
        stores: &Stores,
    ) -> Result<()> {
        if self.folder().is_none() || erased.is_empty() {
            return Ok(());
        }
        let folder = self.root.clone().join(LOG_FOLDER);
        let is_of_log = |file: &&ObjectMeta| {
            file.location.prefix_matches(&folder) && file.e_tag.is_some() && !is_hidden(name_of(file))
        };
        let mut files = listed.iter().filter(is_of_log).sorted_by_key(|file| &file.location).collect_vec();
        if let Checkpoints::SupersededBy(time_ms) = checkpoints {
            // One in several parts, which has two more numbers in its name, may be incomplete.
            let is_whole = |file: &ObjectMeta| {
                let names = name_of(file).split('.').collect_vec();
                matches!(names[..], [_, "checkpoint", "parquet"] | [_, "checkpoint", _, "parquet" | "json"])
            };
            let version =
                |file: &ObjectMeta| version_of(file).filter(|_| file.location.parent().as_ref() == Some(&folder));
            let settled =
                files.iter().filter(|file| is_whole(file) && file.last_modified.timestamp_millis() <= time_ms);
            let in_use = settled.filter_map(|file| version(file)).max().unwrap_or(0);
            let sidecars = self.sidecars_unused_from(in_use, time_ms).await?;
            files.retain(|file| {
                file.location.extension() != Some("parquet")
                    || version(file).is_some_and(|it| it < in_use)
                    || sidecars.iter().any(|it| it.location == file.location)
            });
        }
        for file in files {
            let Some(bytes) = self.without_bounds(file, &erased).await? else { continue };
            let size = bytes.len();
            // Hadoop would take the file for damaged.
            let checksum = file.location.parent().unwrap_or_default().join(format!(".{}.crc", name_of(file)));
            delete_if_present(&self.store, &checksum).await.map_err(|error| self.explain(error))?;
            match stores.amend_on_disk(file, bytes).await {
                Err(error) if self.lacks_room_for(size).await => {
                    tracing::warn!("no room to erase values from /{}, until a later VACUUM: {error}", file.location);
                }
                amended => amended.map_err(|error| self.explain(error))?,
            }
        }
        Ok(())
    }

    /// Returns nothing if the file has no such bounds, has been cleaned away, or is damaged.
    async fn without_bounds(&self, file: &ObjectMeta, erased: &Erased) -> Result<Option<Vec<u8>>> {
        let rewrite = match file.location.extension() {
            Some("json" | "crc") => bounds::json_without,
            Some("parquet") => bounds::parquet_without,
            _ => return Ok(None),
        };
        let rewritten = || async {
            let (bytes, erased) = (self.read_for_upkeep(&file.location).await?, erased.clone());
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

fn version_of(file: &ObjectMeta) -> Option<u64> {
    name_of(file).split_once('.')?.0.parse().ok()
}
