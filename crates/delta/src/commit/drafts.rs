//! In a folder, Spark writes a *draft* of its commit, checks that the version is free, and then renames the draft over whatever has
//! come meanwhile. So only a draft that was there when we took the version can replace it.
//!
//! Invariant: no reading shows a version while another program has a draft of it. A commit that was replaced is so never
//! confirmed, but made again. See journal/bugs/spark-wrote-over-a-commit.md.

use std::time::Duration;

use object_store::path::Path;
use reweave_storage::{Kind, delete_if_present};

use crate::log::{LOG_FOLDER, Log};
use crate::{Error, Result};

/// A writer that has lost its version gets this long to see so, and to try for the next. One whose draft is deleted fails.
const LOSER_PATIENCE: Duration = Duration::from_secs(2);
/// The writer of an older draft counts as killed.
const DRAFT_LIFE: Duration = Duration::from_secs(60);

/// Those of versions that are still free.
pub(super) struct Drafts(Vec<(u64, Path)>);

impl Drafts {
    /// Sees to it that no version which is there now can be replaced. Call it before the log is read.
    pub async fn settle(log: &Log) -> Result<Drafts> {
        let (mut open, mut lost) = (Vec::new(), Vec::new());
        for (version, draft) in list(log).await? {
            match log.head(&log.commit_path(version)).await? {
                Some(_) => lost.push(draft),
                None => open.push((version, draft)),
            }
        }
        for draft in lost {
            let is_live = is_live(log, &draft).await?;
            if is_live {
                tokio::time::sleep(LOSER_PATIENCE).await;
            }
            // What a killed writer has left must not close a table in which nothing may be deleted.
            if let (Err(error), true) = (delete_if_present(&log.store, &draft).await, is_live) {
                return Err(log.explain(error));
            }
        }
        Ok(Drafts(open))
    }

    /// Fails for now while another program, which came first, is about to take this version.
    pub async fn give_way(&self, log: &Log, version: u64) -> Result<()> {
        for (_, draft) in self.0.iter().filter(|(wanted, _)| *wanted == version) {
            if is_live(log, draft).await? {
                let problem =
                    format!("another program is committing version {version}; if it was killed, delete /{draft}");
                return Err(Error::Transient(Error::about(&log.location, problem).to_string()));
            }
        }
        Ok(())
    }
}

async fn is_live(log: &Log, draft: &Path) -> Result<bool> {
    let age = log.head(draft).await?.map(|draft| (chrono::Utc::now() - draft.last_modified).abs());
    Ok(age.is_some_and(|age| age.to_std().is_ok_and(|age| age < DRAFT_LIFE)))
}

/// This reads only names. The store's listing would look at each file of the log.
async fn list(log: &Log) -> Result<Vec<(u64, Path)>> {
    let Some(table) = log.folder() else { return Ok(Vec::new()) };
    let folder = log.root.clone().join(LOG_FOLDER);
    let list = move || {
        let mut drafts = Vec::new();
        for entry in std::fs::read_dir(table.join(LOG_FOLDER))? {
            let name = entry?.file_name();
            drafts.extend(name.to_str().and_then(|name| Some((version_of(name)?, folder.clone().join(name)))));
        }
        std::io::Result::Ok(drafts)
    };
    match tokio::task::spawn_blocking(list).await.map_err(|error| log.explain(error))? {
        Err(error) if Kind::on_disk(&error) == Kind::Absent => Ok(Vec::new()),
        Err(error) if Kind::on_disk(&error) == Kind::Outage => Err(Error::Transient(log.explain(error).to_string())),
        listed => listed.map_err(|error| log.explain(error)),
    }
}

/// Spark's draft is `.VERSION.json.UUID.tmp`. Ours have 16 digits in place of the UUID, and never replace anything.
fn version_of(draft: &str) -> Option<u64> {
    let (version, rest) = draft.strip_prefix('.')?.strip_suffix(".tmp")?.split_once(".json")?;
    version.parse().ok().filter(|_| rest.trim_start_matches('.').len() != 16)
}
