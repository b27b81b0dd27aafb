//! Gives the drafts of an exported folder their names.
//!
//! A folder has one commit ever, so a move that is repeated or comes late can only write the same bytes again. But a store may
//! confirm a copy that it has not made. So `_SUCCESS` is written, and a draft deleted, only once every part has been seen in place.

use std::collections::HashSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use reweave_delta::commit::discard;
use reweave_storage::{HeldFolder, Stores, get_if_present, url_of};
use url::Url;

use super::record::{DONE, Record, VERDICT};
use super::{DRAFT, SITE, beside};
use crate::delta::Log;
use crate::{Error, Result};

const SUCCESS: &str = "_SUCCESS";
const PART: &str = "part-";
const MOVES_AT_ONCE: usize = 32;

/// The exported folders that may have only some of their parts, as one listing shows them. No query may read those.
pub(crate) struct UnfinishedFolders(HashSet<Path>);

impl UnfinishedFolders {
    pub async fn among(found: &[ObjectMeta], store: &Arc<dyn ObjectStore>) -> object_store::Result<Self> {
        let exports = exports_with_parts(found);
        let listed: HashSet<&Path> = found.iter().filter(|_| !exports.is_empty()).map(|file| &file.location).collect();
        let judge = async |folder: Path| {
            let is_unfinished = match listed.contains(&folder.clone().join(SUCCESS)) {
                true => has_unlisted_part(&folder, &listed, store).await?,
                false => was_being_published(&folder, store).await?,
            };
            object_store::Result::<_>::Ok(is_unfinished.then_some(folder))
        };
        let judgements: Vec<_> = exports.into_iter().map(judge).collect();
        let folders: Vec<_> = stream::iter(judgements).buffer_unordered(MOVES_AT_ONCE).try_collect().await?;
        Ok(UnfinishedFolders(folders.into_iter().flatten().collect()))
    }

    pub fn check(&self, location: &Url, file: &Path) -> Result<()> {
        let is_part = !self.0.is_empty() && file.filename().is_some_and(|name| name.starts_with(PART));
        let Some(folder) = is_part.then(|| file.parent()).flatten().filter(|it| self.0.contains(it)) else {
            return Ok(());
        };
        let folder = reweave_storage::show_location(&url_of(location, &folder));
        Err(Error::Transient(format!(
            "{folder} has only some parts of its export; if that job has died, send its id again"
        )))
    }
}

fn exports_with_parts(found: &[ObjectMeta]) -> HashSet<Path> {
    let folders_of = |start| {
        let named = found.iter().filter(move |it| it.location.filename().is_some_and(|name| name.starts_with(start)));
        named.filter_map(|file| file.location.parent())
    };
    let sites = folders_of(DRAFT).chain(folders_of(VERDICT)).filter(|site| site.filename() == Some(SITE));
    let folders: HashSet<Path> = sites.filter_map(|site| site.parent()).collect();
    if folders.is_empty() { folders } else { folders_of(PART).filter(|it| folders.contains(it)).collect() }
}

fn verdict_in(folder: &Path, name: impl std::fmt::Display) -> Path {
    folder.clone().join(SITE).join(format!("{VERDICT}{name}"))
}

enum Verdicts {
    OnlyAborts,
    Commit(Record),
    Damaged,
}

async fn verdicts_of(folder: &Path, store: &Arc<dyn ObjectStore>) -> object_store::Result<Verdicts> {
    let mut number = 0;
    while let Some(text) = get_if_present(store, &verdict_in(folder, number)).await? {
        match serde_json::from_slice(&text) {
            Ok(Record { files: None, .. }) => number += 1,
            commit => return Ok(commit.map_or(Verdicts::Damaged, Verdicts::Commit)),
        }
    }
    Ok(Verdicts::OnlyAborts)
}

/// For a folder that was listed without `_SUCCESS`. A listing is no snapshot, so the export may have ended during it.
async fn was_being_published(folder: &Path, store: &Arc<dyn ObjectStore>) -> object_store::Result<bool> {
    let mark = get_if_present(store, &verdict_in(folder, DONE)).await?;
    let is_marked = match verdicts_of(folder, store).await? {
        Verdicts::OnlyAborts => return Ok(false),
        Verdicts::Commit(commit) => mark.is_some_and(|job| job.is_empty() || job == commit.job),
        Verdicts::Damaged => mark.is_some(),
    };
    // The mark comes after `_SUCCESS`. If that is still missing, somebody has deleted it.
    Ok(!is_marked || get_if_present(store, &folder.clone().join(SUCCESS)).await?.is_some())
}

/// For a folder that was listed with `_SUCCESS`. The listing may have passed the place of a part before that came.
async fn has_unlisted_part(
    folder: &Path,
    listed: &HashSet<&Path>,
    store: &Arc<dyn ObjectStore>,
) -> object_store::Result<bool> {
    let commit = match verdicts_of(folder, store).await {
        Ok(Verdicts::Commit(commit)) => commit,
        Err(error) if reweave_storage::is_transient(&error) => return Err(error),
        // A reader may have been given only the parts.
        _ => return Ok(false),
    };
    for (_, name) in commit.files.unwrap_or_default() {
        let part = folder.clone().join(name);
        if !listed.contains(&part) {
            match store.head(&part).await {
                Err(object_store::Error::NotFound { .. }) => {}
                found => return found.map(|_| true),
            }
        }
    }
    Ok(false)
}

/// Returns a part that is neither a draft nor in its place, if there is one.
pub(super) async fn publish(site: &Log, commit: &Record, stores: &Stores) -> Result<Option<Path>> {
    if commit.is_published(site).await? {
        return Ok(None);
    }
    // By its path, a folder whose mount has gone looks like one that a reader has taken away.
    let held = match site.folder() {
        Some(_) => {
            Some(HeldFolder::open(&url_of(&site.location, &site.root.parent().unwrap_or_default()), stores).await)
        }
        None => None,
    };
    let files = || commit.files.iter().flatten().map(|(draft, name)| (site.root.clone().join(&**draft), name));
    let moves: Vec<_> =
        files().enumerate().map(|(index, (draft, name))| place(site, commit, index, draft, name)).collect();
    let lost: Vec<_> = stream::iter(moves).buffer_unordered(MOVES_AT_ONCE).try_collect().await?;
    if let Some(lost) = lost.into_iter().flatten().next() {
        return Ok((!commit.is_published(site).await?).then_some(lost));
    }
    if let Some(folder) = held {
        folder?.flag(SUCCESS).await?;
    }
    let finishing = async {
        if site.folder().is_none() {
            site.store.put(&beside(site, SUCCESS)?, "".into()).await.map_err(|error| site.explain(error))?;
        }
        commit.mark_published(site).await
    };
    // A reader may take the folder away as soon as it sees `_SUCCESS`.
    if let Err(error) = finishing.await
        && site.head(&commit.path(site)).await?.is_some()
    {
        return Err(error);
    }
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
