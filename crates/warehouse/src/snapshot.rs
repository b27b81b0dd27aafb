//! Reads the catalog.
//!
//! Invariant: a reading shows every commit that was made before it began. A process keeps its last one, and then asks the store
//! only whether that version's file is still the same, and whether another follows it.

use std::collections::HashSet;
use std::sync::Arc;

use object_store::ObjectMeta;
use parking_lot::Mutex;
use reweave_delta::commit::Edit as _;
use reweave_delta::log::{Entries, Log, apply_changes};
use reweave_delta::{Error, Result};
use reweave_storage::{Access, Stores, parse_location};
use url::Url;

use crate::entry::{self, DROPPED, RELATIONS, check_format};
use crate::{Action, Edit, Entry, Key, Root, User};

/// A reading that is more commits behind than this is made afresh, from a checkpoint.
const MOST_COMMITS_FOLLOWED: usize = 8;
/// A dropped table's files are kept for this long, for jobs that still read them and for a user who has erred.
const DROPPED_KEPT_MS: i64 = 7 * 86_400_000;
/// So many of those are deleted after one DROP at most.
const MOST_EXPIRED: usize = 32;

#[derive(Debug)]
pub struct Warehouse {
    pub root: Root,
    last: Mutex<Option<Snapshot>>,
}

/// The catalog at one version.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub root: Root,
    /// There is none until the first statement has committed.
    log: Option<Position>,
    entries: Arc<Entries>,
}

#[derive(Clone, Debug)]
struct Position {
    table_id: String,
    version: u64,
    file: Option<ObjectMeta>,
}

impl Warehouse {
    pub fn at(location: Url) -> Self {
        Warehouse { root: Root(location), last: Mutex::default() }
    }

    pub async fn read(&self, stores: &Stores) -> Result<Snapshot> {
        let (location, last) = (self.root.catalog(), self.last.lock().take());
        let reading = async {
            let log = Log::open(&location, Access::Read, stores).await?;
            if let Some(last) = last
                && let Some(newest) = last.caught_up(&log).await?
            {
                return Ok(newest);
            }
            self.read_afresh(&log).await
        };
        let snapshot = stores.watch_mount(&location, reading).await?;
        Ok(self.last.lock().insert(snapshot).clone())
    }

    async fn read_afresh(&self, log: &Log) -> Result<Snapshot> {
        let root = self.root.clone();
        let Some(newest) = log.load(None).await? else {
            return Ok(Snapshot { root, log: None, entries: Arc::default() });
        };
        check_format(&newest.header).map_err(|problem| Error::about(&log.location, problem))?;
        let (table_id, version) = (newest.snapshot.metadata().id().to_owned(), newest.snapshot.version());
        let path = log.commit_path(version);
        let (entries, file) = tokio::try_join!(log.entries(&newest), log.head(&path))?;
        Ok(Snapshot { root, log: Some(Position { table_id, version, file }), entries: Arc::new(entries) })
    }
}

impl Snapshot {
    async fn caught_up(mut self, log: &Log) -> Result<Option<Snapshot>> {
        let Some(Position { version, file: file @ Some(_), .. }) = &mut self.log else { return Ok(None) };
        let cache = log.new_cache();
        for followed in 0..MOST_COMMITS_FOLLOWED {
            let path = log.commit_path(*version);
            let (found, next) = tokio::try_join!(log.head(&path), log.commit_at(*version + 1, &cache))?;
            if found.is_none() || (followed == 0 && found != *file) {
                break;
            }
            *file = found;
            match next {
                None => return Ok(Some(self)),
                Some(next) if next.metadata.is_some() || next.protocol.is_some() => break,
                Some(next) => apply_changes(Arc::make_mut(&mut self.entries), next.entries),
            }
            *version += 1;
        }
        Ok(None)
    }

    /// The id of the Delta table that holds the catalog.
    pub fn table_id(&self) -> Option<&str> {
        self.log.as_ref().map(|log| log.table_id.as_str())
    }

    pub fn get(&self, key: &Key) -> Result<Option<Entry>> {
        entry::get(&self.entries, &key.stored()).map_err(Error::Data)
    }

    fn under(&self, prefix: &str) -> Result<Vec<(&str, Entry)>> {
        entry::under(&self.entries, prefix).map_err(Error::Data)
    }

    pub fn schemas(&self) -> Result<Vec<String>> {
        self.names(Key::Schema)
    }

    pub fn functions(&self) -> Result<Vec<String>> {
        self.names(Key::Function)
    }

    fn names(&self, key: fn(String) -> Key) -> Result<Vec<String>> {
        Ok(self.under(&key(String::new()).stored())?.into_iter().map(|(name, _)| name.to_owned()).collect())
    }

    /// The tables and views.
    pub fn relations(&self) -> Result<Vec<(Key, Entry)>> {
        let key = |rest: &str| rest.split_once('/').map(|(schema, name)| Key::Relation(schema.into(), name.into()));
        Ok(self.under(RELATIONS)?.into_iter().filter_map(|(rest, entry)| Some((key(rest)?, entry))).collect())
    }

    /// Where the entry's Delta table is, if it is one.
    pub fn location_of(&self, entry: &Entry) -> Result<Option<Url>> {
        match &entry.folder {
            Some(folder) => self.root.table(folder).map(Some),
            None => Ok(entry.location.as_deref().map(parse_location).transpose()?),
        }
    }

    /// The table that has this name, and then those that had it before they were renamed or dropped.
    pub fn ever_named(&self, key: &Key) -> Result<Vec<Url>> {
        let (stored, all) = (key.stored(), self.under(RELATIONS)?.into_iter().chain(self.under(DROPPED)?));
        let former = all.map(|(_, entry)| entry).filter(|entry| entry.former_keys.contains(&stored));
        self.get(key)?.into_iter().chain(former).filter_map(|entry| self.location_of(&entry).transpose()).collect()
    }

    /// The folders of all tables, also of those that have been dropped.
    pub(crate) fn folders(&self) -> Result<HashSet<String>> {
        Ok(self.under(RELATIONS)?.into_iter().chain(self.under(DROPPED)?).filter_map(|(_, it)| it.folder).collect())
    }

    fn store_ms(&self) -> i64 {
        self.log.as_ref().and_then(|log| log.file.as_ref()).map_or(0, |file| file.last_modified.timestamp_millis())
    }

    /// What was dropped before this may be deleted. Neither this machine's clock nor the store's can hasten that by itself.
    pub(crate) fn expiry_ms(&self) -> i64 {
        chrono::Utc::now().timestamp_millis().min(self.store_ms()) - DROPPED_KEPT_MS
    }

    /// Fails if the edit could not be made to this version.
    pub fn edit(&self, user: &User, key: Key, action: Action) -> Result<Edit> {
        let (time_ms, expiry_ms) = (chrono::Utc::now().timestamp_millis().max(self.store_ms()), self.expiry_ms());
        let dropped = if let Action::Drop { .. } = action { self.under(DROPPED)? } else { Vec::new() };
        let is_expired = |entry: &Entry| entry.dropped_ms.is_some_and(|ms| ms < expiry_ms);
        let expired = dropped.into_iter().filter(|(_, entry)| is_expired(entry)).take(MOST_EXPIRED);
        let expired = expired.map(|(rest, entry)| (format!("{DROPPED}{rest}"), entry.folder)).collect();
        let edit = Edit { key, action, user: user.clone(), time_ms, expired };
        edit.changes(&self.entries).map_err(Error::Script)?;
        Ok(edit)
    }

    /// The catalog as it would be after the edit.
    pub fn after(&self, edit: &Edit) -> Result<Snapshot> {
        let mut after = self.clone();
        apply_changes(Arc::make_mut(&mut after.entries), edit.changes(&self.entries).map_err(Error::Script)?);
        Ok(after)
    }
}
