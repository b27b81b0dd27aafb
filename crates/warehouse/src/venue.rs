//! A name may pass to another table while one job id runs in two places. Its runs would then commit to two logs, and never race.
//! So each run has a *venue*: a file that names the one log which gives its verdict. Whoever prepares the run first creates it.
//!
//! Invariant: a run's commit and its abort are sent only to its venue, which never changes.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use reweave_delta::commit::{JobIdentity, Verdict, find_commit, open_to_ask, run_name};
use reweave_delta::log::Log;
use reweave_delta::{Error, Result};
use reweave_storage::{Access, Stores, create_if_absent, parse_location, show_location};
use serde::{Deserialize, Serialize};
use url::Url;

use crate::{Key, User, Warehouse};

const LOGS_OPENED_AT_ONCE: usize = 16;

#[derive(Serialize, Deserialize)]
struct Venue {
    /// A URL. That of a log which goes with the warehouse is relative, since clusters may reach a warehouse by different paths.
    log: String,
    user: String,
}

/// A run of a statement that writes to whichever table has the name.
pub struct Run<'a> {
    pub name: &'a Key,
    pub job_id: &'a str,
    pub user: &'a User,
    pub number: u32,
}

impl Warehouse {
    /// Makes `log` the run's venue, unless it has another, which is then returned.
    pub async fn choose_venue(&self, run: Run<'_>, log: &Url, stores: &Stores) -> Result<Option<Url>> {
        let (Run { name, job_id, user, number }, catalog) = (run, self.root.catalog());
        let venues = Log::open(&self.root.venues(), Access::Write, stores).await?;
        let wished = self.venue_text(log, user, stores).await?;
        // An earlier run may have named the table by its path. It has its abort, and must leave no gap among the venues.
        for earlier in 1..number {
            create_if_absent(&*venues.store, &path_in(&venues, name, job_id, earlier), wished.clone().into()).await?;
        }
        let file = path_in(&venues, name, job_id, number);
        if create_if_absent(&*venues.store, &file, wished.into()).await? {
            return Ok(None);
        }
        let deleted = || Error::Transient(format!("/{file} has just been deleted"));
        let (venue, owner) = self.read_venue(&venues, &file).await?.ok_or_else(deleted)?;
        if venue == *log {
            return may_join(user, &owner, job_id).map(|()| None);
        }
        // The venue may be a newer table than the caller has seen.
        if venue == catalog || self.read(stores).await?.ever_named(name)?.contains(&venue) {
            return (owner == user.name).then_some(Some(venue)).ok_or_else(|| taken(job_id, &owner));
        }
        let gone = "which was dropped and deleted with its outcome";
        Err(Error::Script(format!("job {job_id} has run on an earlier table {name}, {gone}; use a new --job-id")))
    }

    async fn venue_text(&self, log: &Url, user: &User, stores: &Stores) -> Result<String> {
        let catalog = self.root.catalog();
        let is_in = |folder: &Url| log.as_str().starts_with(&format!("{folder}/"));
        let is_own = *log == catalog
            || is_in(&self.root.tables())
            || is_in(&self.root.0) && self.read(stores).await?.takes_along(log)?;
        // A name with a colon would read as a URL of its own.
        let relative = catalog
            .make_relative(log)
            .filter(|_| is_own)
            .map(|it| if it.contains(':') { format!("./{it}") } else { it });
        let venue = Venue { log: relative.unwrap_or_else(|| log.to_string()), user: user.name.clone() };
        Ok(serde_json::to_string(&venue).expect("plain data always encodes"))
    }

    /// Adds `log` to those that the user has sent the id to, and refuses it if the id has committed to any other of them. Each
    /// user has a list, or anybody could use up another's id on a table of their own.
    pub async fn refuse_used_id(&self, job_id: &str, user: &User, log: &Url, stores: &Stores) -> Result<()> {
        let uses = Log::open(&self.root.uses(), Access::Write, stores).await?;
        let job = JobIdentity { id: job_id.into(), fingerprint: JobIdentity::ANY_SCRIPT, ..Default::default() };
        let mut is_listed = false;
        for number in 1.. {
            let file = uses.root.clone().join(format!("_{}", run_name(&format!("{}/{job_id}", user.name), number)));
            if !is_listed {
                create_if_absent(&*uses.store, &file, self.venue_text(log, user, stores).await?.into()).await?;
            }
            let Some((used, _)) = self.read_venue(&uses, &file).await? else { break };
            is_listed |= used == *log;
            if used != *log && matches!(find_commit(&used, &job, stores).await?, Some(Verdict::Committed(_))) {
                let (used, advice) = (show_location(&used), "other work needs a new --job-id");
                return Err(Error::Script(format!("job {job_id} has already committed to {used}; {advice}")));
            }
        }
        Ok(())
    }

    /// Takes the catalog from `logs` if only another user's job has had the id there, and this user's is for a table.
    pub async fn leave_out_others_statement(
        &self,
        logs: &mut Vec<String>,
        present: Option<&String>,
        name: &Key,
        job: &JobIdentity,
        stores: &Stores,
    ) -> Result<()> {
        let catalog = show_location(&self.root.catalog());
        if present == Some(&catalog) || !logs.contains(&catalog) {
            return Ok(());
        }
        let venues = Log::open(&self.root.venues(), Access::Read, stores).await?;
        if self.read_venue(&venues, &hold_in(&venues, &job.id, 1)).await?.is_some_and(|(_, owner)| owner != job.user)
            && !self.venues(name, &job.id, stores).await?.contains(&self.root.catalog())
        {
            logs.retain(|log| *log != catalog);
        }
        Ok(())
    }

    /// Takes from `logs` the registered tables that once had the name, unless the id has run there. Their stores may be long gone.
    pub async fn leave_out_strangers(
        &self,
        logs: &mut Vec<String>,
        present: Option<&String>,
        name: &Key,
        job_id: &str,
        stores: &Stores,
    ) -> Result<()> {
        let (catalog, tables) = (show_location(&self.root.catalog()), show_location(&self.root.tables()) + "/");
        let is_kept = |log: &String| Some(log) == present || *log == catalog || log.starts_with(&tables);
        if !logs.iter().all(is_kept) {
            let venues = self.venues(name, job_id, stores).await?;
            logs.retain(|log| is_kept(log) || venues.iter().any(|venue| show_location(venue) == *log));
        }
        Ok(())
    }

    /// Takes from `logs` the former tables that are gone or broken, unless the id has run there. [`JobIdentity::had_table`] does not
    /// speak of those.
    pub async fn leave_out_deleted(
        &self,
        logs: &mut Vec<String>,
        present: Option<&String>,
        name: &Key,
        job: &JobIdentity,
        stores: &Stores,
    ) -> Result<()> {
        let catalog = show_location(&self.root.catalog());
        let former: Vec<_> = logs.iter().filter(|&log| Some(log) != present && *log != catalog).cloned().collect();
        if former.is_empty() {
            return Ok(());
        }
        let venues: Vec<_> = self.venues(name, &job.id, stores).await?.iter().map(show_location).collect();
        // If a run had a table but no venue, any of them may be its own.
        if job.had_table && venues.is_empty() {
            return Ok(());
        }
        let unvisited: Vec<_> = former.into_iter().filter(|table| !venues.contains(table)).collect();
        let if_deleted = async |table: String| -> Result<Option<String>> {
            let log = open_to_ask(&parse_location(&table)?, stores).await?;
            Ok(match stores.watch_mount(&log.location, log.load(None)).await {
                Ok(None) => job.had_table.then_some(table),
                // The library reads nothing more of a table that has a feature which it lacks.
                Ok(Some(newest)) => newest.snapshot.scan_builder().build().is_err().then_some(table),
                Err(error) => matches!(error, Error::Data(_)).then_some(table),
            })
        };
        let deleted: Vec<_> =
            stream::iter(unvisited).map(if_deleted).buffered(LOGS_OPENED_AT_ONCE).try_collect().await?;
        logs.retain(|log| deleted.iter().flatten().all(|table| table != log));
        Ok(())
    }

    /// Keeps other users from a run that has its verdict in the catalog. Their statements need not have its name, or any.
    pub async fn hold_in_catalog(&self, job_id: &str, run: u32, user: &User, stores: &Stores) -> Result<()> {
        let venues = Log::open(&self.root.venues(), Access::Write, stores).await?;
        let file = hold_in(&venues, job_id, run);
        let own = serde_json::to_string(&Venue { log: String::new(), user: user.name.clone() });
        if create_if_absent(&*venues.store, &file, own.expect("plain data always encodes").into()).await? {
            return Ok(());
        }
        self.read_venue(&venues, &file).await?.map_or(Ok(()), |(_, owner)| may_join(user, &owner, job_id))
    }

    /// The venues of all runs of the id.
    pub async fn venues(&self, name: &Key, job_id: &str, stores: &Stores) -> Result<Vec<Url>> {
        let (venues, mut all) = (Log::open(&self.root.venues(), Access::Read, stores).await?, Vec::new());
        while let Some((venue, _)) =
            self.read_venue(&venues, &path_in(&venues, name, job_id, all.len() as u32 + 1)).await?
        {
            all.push(venue);
        }
        Ok(all)
    }

    async fn read_venue(&self, venues: &Log, file: &Path) -> Result<Option<(Url, String)>> {
        let text = match async { venues.store.get(file).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            text => text.map_err(|error| venues.explain(error))?,
        };
        let Venue { log, user } = serde_json::from_slice(&text).map_err(|error| venues.explain(error))?;
        Ok(Some((self.root.catalog().join(&log).map_err(|error| venues.explain(error))?, user)))
    }
}

/// Whoever shares a run can abort it, and only an admin may cancel another's job.
fn may_join(user: &User, owner: &str, job_id: &str) -> Result<()> {
    if user.is_admin || user.name == owner { Ok(()) } else { Err(taken(job_id, owner)) }
}

fn taken(job_id: &str, owner: &str) -> Error {
    Error::Script(format!("job {job_id} belongs to {owner}; use a new --job-id"))
}

/// It is hidden, since a catalog is made only in a folder that shows no files.
fn path_in(venues: &Log, name: &Key, job_id: &str, run: u32) -> Path {
    venues.root.clone().join(format!("_{}", run_name(&format!("{}/{job_id}", name.stored()), run)))
}

fn hold_in(venues: &Log, job_id: &str, run: u32) -> Path {
    venues.root.clone().join(format!("_{}", run_name(job_id, run)))
}
