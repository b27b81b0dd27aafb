//! What one statement has seen of the stores, while it pins its tables.
//!
//! Invariant: it sees one version of each table, however often and under whatever names it uses that. The first look settles it.

use object_store::ObjectStoreExt;
use reweave_storage::Stores;
use tokio::sync::Mutex;
use url::Url;

use super::Folders;
use crate::delta::{Log, PinnedVersion, Version};
use crate::listing::{self, Found};
use crate::{Error, Format, Result};

/// Two commits of one size are compared by this much of their start, which has their time and their first files.
const COMPARED_BYTES: u64 = 64 << 10;

pub struct Moment<'a> {
    pub stores: &'a Stores,
    versions: Mutex<Vec<PinnedVersion>>,
    folders: Folders,
}

impl<'a> Moment<'a> {
    pub fn new(stores: &'a Stores) -> Self {
        Moment { stores, versions: Mutex::default(), folders: Folders::default() }
    }

    /// Tells of all the statement's locations before any is listed, since one may lie in another.
    pub async fn expect(&self, locations: &[String]) {
        if locations.len() > 1 {
            self.folders.expect(&listing::expand(locations).unwrap_or_default(), self.stores);
        }
    }

    pub(super) async fn files(&self, locations: &[Url], format: Format) -> Result<Found> {
        listing::list(locations, format, &self.folders, self.stores).await
    }

    /// The version that the statement takes for the table's newest, if there is a table.
    pub(super) async fn newest(&self, log: &Log) -> Result<Option<Version>> {
        let Some(newest) = log.load(None).await? else { return Ok(None) };
        let own = pinned(log, &newest);
        let mut versions = self.versions.lock().await;
        for seen in versions.iter().filter(|seen| (seen.number, &seen.table_id) != (own.number, &own.table_id)) {
            if seen.location == own.location || seen.table_id == own.table_id && self.share_commit(seen, &own).await? {
                let replaced = || Error::Transient("a table was replaced just as the job was reading its log".into());
                let then = if seen.table_id == own.table_id { log.load(Some(seen.number)).await? } else { None };
                return then.map(Some).ok_or_else(replaced);
            }
        }
        versions.push(own);
        Ok(Some(newest))
    }

    /// Links, second mounts and gateways give one table several locations. A copy has its id too, but not its later commits.
    async fn share_commit(&self, one: &PinnedVersion, other: &PinnedVersion) -> Result<bool> {
        let number = one.number.max(other.number);
        let start = self.start_of_commit(&one.location, number).await?;
        Ok(start.is_some() && start == self.start_of_commit(&other.location, number).await?)
    }

    /// The commit's size and first bytes, if the table has it.
    async fn start_of_commit(&self, table: &Url, number: u64) -> Result<Option<(u64, bytes::Bytes)>> {
        let log = Log::open(table, reweave_storage::Access::Read, self.stores).await?;
        let Some(file) = log.head(&log.commit_path(number)).await? else { return Ok(None) };
        let start = log.store.get_range(&file.location, 0..file.size.min(COMPARED_BYTES)).await;
        Ok(Some((file.size, start.map_err(|error| log.explain(error))?)))
    }
}

pub(super) fn pinned(log: &Log, version: &Version) -> PinnedVersion {
    let table_id = version.snapshot.metadata().id().to_owned();
    PinnedVersion { location: log.location.clone(), table_id, number: version.snapshot.version() }
}
