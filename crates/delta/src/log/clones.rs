//! A *shallow clone* is a table whose log names another table's files. Making one writes nothing to that *source*. So when a
//! clone is registered, each of its sources gets a small file with the clone's location.
//!
//! Invariant: that file only says where to ask. Whoever deletes from the source spares what the clone's newest version has.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStoreExt};
use reweave_storage::{Access, Stores, get_if_present, parse_location, show_location, url_of};
use twox_hash::XxHash3_64;
use url::Url;

use super::{LOG_FOLDER, Log};
use crate::{Error, Result};

/// No script may write under a name that begins so.
const FOLDER: &str = "_reweave.clones";

impl Log {
    /// Notes this table in each other table that holds files of it, and that this cluster may write.
    pub async fn note_in_sources(&self, stores: &Stores) -> Result<()> {
        let files = self.files_elsewhere().await?.unwrap_or_default();
        let above = files.iter().flat_map(|file| std::iter::successors(folder_of(file), folder_of));
        let location = show_location(&self.location);
        for folder in BTreeSet::from_iter(above) {
            let source = match Log::open(&folder, Access::Write, stores).await {
                Err(error) if error.is_outside_prefixes() => continue,
                source => source?,
            };
            let has_log = match source.store.list(Some(&source.root.clone().join(LOG_FOLDER))).try_next().await {
                Err(error) if reweave_storage::is_transient(&error) => return Err(source.explain(error)),
                first => first.is_ok_and(|it| it.is_some()),
            };
            if has_log && show_location(&folder) != location {
                let name = format!("_{:016x}", XxHash3_64::oneshot(location.as_bytes()));
                let note = source.root.clone().join(FOLDER).join(name);
                source.store.put(&note, location.clone().into()).await.map_err(|error| source.explain(error))?;
            }
        }
        Ok(())
    }

    /// What this table's noted clones have outside their own folders, as URLs. It fails if one cannot be read, or is not there, since
    /// a table that was deleted looks like one that has moved or is not mounted.
    pub async fn files_of_clones(&self, stores: &Stores) -> Result<Vec<String>> {
        let listing = self.store.list(Some(&self.root.clone().join(FOLDER)));
        let notes: Vec<ObjectMeta> = listing.try_collect().await.map_err(|error| self.explain(error))?;
        let mut files = Vec::new();
        for ObjectMeta { location: note, .. } in notes {
            let text = get_if_present(&self.store, &note).await.map_err(|error| self.explain(error))?;
            let Some(text) = text else { continue };
            let read = async {
                let clone = parse_location(&String::from_utf8_lossy(&text))?;
                let files = Log::open(&clone, Access::Read, stores).await?.files_elsewhere().await?;
                files.ok_or_else(|| Error::about(&clone, "it is deleted, moved or not mounted"))
            };
            match read.await {
                Err(error) if !error.is_transient() => {
                    let note = show_location(&url_of(&self.location, &note));
                    let problem = format!("a shallow clone may need its files, but cannot be read: {error}");
                    return Err(Error::about(&self.location, format!("{problem}; to give it up, delete {note}")));
                }
                found => files.extend(found?.into_iter().map(String::from)),
            }
        }
        Ok(files)
    }

    /// Whether a noted clone has a file that goes by the name of one in this table's folder, or cannot be asked.
    pub async fn is_needed_by_clone(&self, stores: &Stores) -> Result<bool> {
        let needed = match self.files_of_clones(stores).await {
            Err(error) if !error.is_transient() => return Ok(true),
            needed => needed?,
        };
        if needed.is_empty() {
            return Ok(false);
        }
        let needed: BTreeSet<_> = needed.iter().map(|file| super::name_in(file)).collect();
        let own = self.own_files(stores).await?;
        Ok(own.iter().any(|file| needed.contains(&super::name_in(url_of(&self.location, &file.location).as_str()))))
    }

    /// What to tell whoever means to erase rows. A clone's files outlast its DROP, and so does its note.
    pub async fn notice_of_clones(&self, stores: &Stores) -> Result<Option<String>> {
        let notes = show_location(&url_of(&self.location, &self.root.clone().join(FOLDER)));
        Ok(self.is_needed_by_clone(stores).await?.then(|| {
            format!(
                "the files that a shallow clone has are kept, with any rows that were deleted here, even if the clone was dropped. \
                To give a clone up, delete the file in {notes} that names it, and run the VACUUM again"
            )
        }))
    }

    async fn files_elsewhere(&self) -> Result<Option<Vec<Url>>> {
        let Some(newest) = self.load(None).await? else { return Ok(None) };
        let files = self.replay_files(&newest, false).await?;
        files
            .iter()
            .filter(|file| file.is_elsewhere())
            .map(|file| self.resolve(&file.path))
            .collect::<Result<_>>()
            .map(Some)
    }
}

fn folder_of(place: &Url) -> Option<Url> {
    Some(url_of(place, &object_store::path::Path::from_url_path(place.path()).ok()?.parent()?))
}
