//! Gives the drafts of an exported folder their names.
//!
//! A folder has one commit ever, so a move that is repeated or comes late can only write the same bytes again. But a store may
//! confirm a copy that it has not made. So `_SUCCESS` is written, and a draft deleted, only once every part has been seen in place.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use reweave_delta::commit::discard;
use url::Url;

use super::record::Record;
use super::{DRAFT, SITE, beside};
use crate::delta::Log;
use crate::{Error, Result};

const SUCCESS: &str = "_SUCCESS";
const MOVES_AT_ONCE: usize = 32;

/// The exported folders that may have only some of their parts, as one listing shows them. No query may read those.
pub(crate) struct UnfinishedFolders(HashSet<Path>);

impl UnfinishedFolders {
    pub fn among(found: &[object_store::ObjectMeta]) -> Self {
        let folders_of = |start| {
            let named =
                found.iter().filter(move |it| it.location.filename().is_some_and(|name| name.starts_with(start)));
            named.filter_map(|file| file.location.parent())
        };
        let sites = folders_of(DRAFT).filter(|site| site.filename() == Some(SITE));
        let mut folders: HashSet<Path> = sites.filter_map(|site| site.parent()).collect();
        folders_of(SUCCESS).for_each(|finished| _ = folders.remove(&finished));
        UnfinishedFolders(folders)
    }

    pub fn check(&self, location: &Url, file: &Path) -> Result<()> {
        let is_part = !self.0.is_empty() && file.filename().is_some_and(|name| name.starts_with("part-"));
        let Some(folder) = is_part.then(|| file.parent()).flatten().filter(|it| self.0.contains(it)) else {
            return Ok(());
        };
        let folder = reweave_storage::show_location(&reweave_storage::url_of(location, &folder));
        Err(Error::Transient(format!(
            "{folder} has only some parts of its export; if that job has died, send its id again"
        )))
    }
}

/// Returns a part that is neither a draft nor in its place, if there is one.
pub(super) async fn publish(site: &Log, commit: &Record) -> Result<Option<Path>> {
    if commit.is_published(site).await? {
        return Ok(None);
    }
    let files = || commit.files.iter().flatten().map(|(draft, name)| (site.root.clone().join(&**draft), name));
    let moves: Vec<_> =
        files().enumerate().map(|(index, (draft, name))| place(site, commit, index, draft, name)).collect();
    let lost: Vec<_> = stream::iter(moves).buffer_unordered(MOVES_AT_ONCE).try_collect().await?;
    if let Some(lost) = lost.into_iter().flatten().next() {
        return Ok((!commit.is_published(site).await?).then_some(lost));
    }
    site.store.put(&beside(site, SUCCESS)?, "".into()).await.map_err(|error| site.explain(error))?;
    commit.mark_published(site).await?;
    let deletions: Vec<_> = files().map(|(draft, _)| discard(site, site.folder().is_none().then_some(draft))).collect();
    stream::iter(deletions).buffer_unordered(MOVES_AT_ONCE).collect::<()>().await;
    Ok(None)
}

async fn place(site: &Log, commit: &Record, index: usize, draft: Path, name: &str) -> Result<Option<Path>> {
    let part = beside(site, name)?;
    let moved = match site.folder() {
        Some(_) => site.store.rename(&draft, &part).await,
        // Azure empties a part that is copied again, until that copy has ended.
        None if commit.equals(index, site, &part).await? => return Ok(None),
        None => site.store.copy(&draft, &part).await,
    };
    match moved {
        Ok(()) if commit.fits(index, site, &part).await? => Ok(None),
        _ if !commit.fits(index, site, &draft).await? => {
            Ok((!commit.equals(index, site, &part).await?).then_some(part))
        }
        Ok(()) => Err(Error::Transient(format!("the store has confirmed a copy to /{part}, but does not show it"))),
        Err(error) => Err(site.explain(error)),
    }
}
