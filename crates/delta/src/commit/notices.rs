//! How a VACUUM and a RESTORE learn of each other, wherever they run. Each writes a notice in the [`SITE_FOLDER`] before its job
//! is logged, and only then looks for the other's. So at least one of the two gives way.
//!
//! | File | Tells | Deleted |
//! |---|---|---|
//! | `vacuum-MS` | That files which were removed by this time may go at any moment | When two have later times |
//! | `restore-UUID` | The files to spare, one on each line | After its verdict, or by a VACUUM once it has expired |

use futures::TryStreamExt;
use itertools::Itertools;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};

use super::SITE_FOLDER;
use super::site::discard;
use crate::Result;
use crate::log::Log;

const VACUUM: &str = "vacuum-";
const RESTORE: &str = "restore-";

pub async fn give_for_vacuum(log: &Log, before_ms: i64) -> Result<()> {
    log.store.put(&path(log, VACUUM, &before_ms.to_string()), "".into()).await.map_err(|error| log.explain(error))?;
    // The last but one stays too, or a listing that is under way might see neither.
    for (_, superseded) in vacuums(log).await?.into_iter().rev().skip(2) {
        discard(log, Some(superseded)).await;
    }
    Ok(())
}

/// Returns the latest time that a VACUUM has given notice of.
pub(super) async fn give_for_restore(log: &Log, id: &str, files: Vec<&str>) -> Result<Option<i64>> {
    log.store.put(&path(log, RESTORE, id), files.join("\n").into()).await.map_err(|error| log.explain(error))?;
    Ok(vacuums(log).await?.pop().map(|(time, _)| time))
}

pub(super) async fn withdraw_for_restore(log: &Log, id: &str) {
    discard(log, Some(path(log, RESTORE, id))).await
}

/// The files that RESTOREs may yet commit, as the log spells them. One that gave notice before `expired_ms` is past its deadline.
pub async fn files_being_restored(log: &Log, expired_ms: i64) -> Result<Vec<String>> {
    let mut files = Vec::new();
    for notice in list(log, RESTORE).await? {
        if notice.last_modified.timestamp_millis() < expired_ms {
            discard(log, Some(notice.location)).await;
            continue;
        }
        let text = match async { log.store.get(&notice.location).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => continue,
            text => text.map_err(|error| log.explain(error))?,
        };
        files.extend(String::from_utf8_lossy(&text).lines().map(String::from));
    }
    Ok(files)
}

/// In the order of their times.
async fn vacuums(log: &Log) -> Result<Vec<(i64, Path)>> {
    let time = |file: &Path| file.filename()?.strip_prefix(VACUUM)?.parse().ok();
    let files = list(log, VACUUM).await?.into_iter();
    Ok(files.filter_map(|file| Some((time(&file.location)?, file.location))).sorted().collect())
}

async fn list(log: &Log, kind: &str) -> Result<Vec<ObjectMeta>> {
    let listing = log.store.list(Some(&log.root.clone().join(SITE_FOLDER)));
    let mut files: Vec<ObjectMeta> = listing.try_collect().await.map_err(|error| log.explain(error))?;
    files.retain(|file| file.location.filename().is_some_and(|name| name.starts_with(kind)));
    Ok(files)
}

fn path(log: &Log, kind: &str, id: &str) -> Path {
    log.root.clone().join(SITE_FOLDER).join(format!("{kind}{id}"))
}
