//! A name may pass to another table while one job id runs in two places. Its runs would then commit to two logs, and never race.
//! So each run has a *venue*: a file that names the one log which gives its verdict. Whoever prepares the run first creates it.
//!
//! Invariant: a run's commit and its abort are sent only to its venue, which never changes.
//!
//! Each user's ids are their own. The first user who has an id keeps the plain name, for a venue's file and in the catalog's log,
//! as all did in earlier releases. Any other gets the [qualified](qualified_id) one. A file says who was first, and never changes.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use reweave_commit::id::Found;
use reweave_commit::{Verdict, names_of_owner, qualified_id, shares_ids};
use reweave_delta::commit::{JobIdentity, find_commit, open_to_ask, run_name};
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
        let (mut venue, first) = self.settle(&venues, &path_in(&venues, name, job_id, number), &wished).await?;
        if !shares_ids(&first, &user.name) {
            // In one table they would share the run. Whoever does can abort it, and only an admin may cancel another's job.
            if venue == *log && *log != catalog && !user.is_admin {
                let advice = "a table knows an id without its user, so use a new --job-id";
                return Err(Error::Script(format!("in the table {name}, job {job_id} belongs to {first}; {advice}")));
            }
            create_if_absent(&*venues.store, &sign_of_sharing(&venues, name, job_id), "".into()).await?;
            let own = path_in(&venues, name, &qualified_id(job_id, &user.name), number);
            (venue, _) = self.settle(&venues, &own, &wished).await?;
        }
        if venue == *log {
            return Ok(None);
        }
        // The venue may be a newer table than the caller has seen.
        if venue == catalog || self.read(stores).await?.ever_named(name)?.contains(&venue) {
            return Ok(Some(venue));
        }
        let gone = "which was dropped and deleted with its outcome";
        Err(Error::Script(format!("job {job_id} has run on an earlier table {name}, {gone}; use a new --job-id")))
    }

    /// Creates the file unless it is there, and returns what it says.
    async fn settle(&self, venues: &Log, file: &Path, wished: &str) -> Result<(Url, String)> {
        if create_if_absent(&*venues.store, file, wished.to_owned().into()).await? {
            return self.parse_venue(venues, wished.as_bytes());
        }
        self.read_venue(venues, file).await?.ok_or_else(|| Error::Transient(format!("/{file} has just been deleted")))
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
        let job = JobIdentity::of_any_script(job_id, &user.name);
        for name in names_of_owner(&user.name) {
            // It reads the lists of all its owner's names, and adds only to its own.
            let mut is_listed = name != user.name;
            for number in 1.. {
                let file = use_in(&uses, name, job_id, number);
                if !is_listed {
                    create_if_absent(&*uses.store, &file, self.venue_text(log, user, stores).await?.into()).await?;
                }
                let Some((used, _)) = self.read_venue(&uses, &file).await? else { break };
                is_listed |= used == *log;
                if used != *log && self.commit_in(&used, &job, stores).await?.is_some() {
                    let (used, advice) = (show_location(&used), "other work needs a new --job-id");
                    return Err(Error::Script(format!("job {job_id} has already committed to {used}; {advice}")));
                }
            }
        }
        Ok(())
    }

    /// The commit of the job's id in any log that its user has sent it to, but for those that have been `asked`.
    pub async fn commit_elsewhere(&self, job: &JobIdentity, asked: &[String], stores: &Stores) -> Result<Found> {
        let uses = Log::open(&self.root.uses(), Access::Read, stores).await?;
        let job = JobIdentity::of_any_script(&job.id, &job.user);
        for name in names_of_owner(&job.user) {
            for number in 1.. {
                let Some((used, _)) = self.read_venue(&uses, &use_in(&uses, name, &job.id, number)).await? else {
                    break;
                };
                if !asked.contains(&show_location(&used))
                    && let Some(commit) = self.commit_in(&used, &job, stores).await?
                {
                    return Ok(Some((show_location(&used), commit)));
                }
            }
        }
        Ok(None)
    }

    async fn commit_in(&self, log: &Url, job: &JobIdentity, stores: &Stores) -> Result<Option<Verdict>> {
        let job = if *log == self.root.catalog() { &self.identify(job, stores).await? } else { job };
        Ok(find_commit(log, job, stores).await?.filter(|it| matches!(it, Verdict::Committed(_))))
    }

    /// Takes from `logs`, which have all had the name, those that can have no verdict on the job.
    pub async fn narrow(
        &self,
        logs: &mut Vec<String>,
        present: Option<&String>,
        name: &Key,
        job: &JobIdentity,
        stores: &Stores,
    ) -> Result<()> {
        self.leave_out_strangers(logs, present, name, job, stores).await?;
        self.leave_out_deleted(logs, present, name, job, stores).await?;
        self.leave_out_others_tables(logs, present, name, job, stores).await
    }

    /// Takes from `logs` the tables that know the id only from another user's job.
    async fn leave_out_others_tables(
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
        let (own, was_later) = self.read_venues(name, job, stores).await?;
        let venues = Log::open(&self.root.venues(), Access::Read, stores).await?;
        let is_shared = was_later || venues.head(&sign_of_sharing(&venues, name, &job.id)).await?.is_some();
        if !is_shared && self.first_in_catalog(&job.id, stores).await?.is_none_or(|first| shares_ids(&first, &job.user))
        {
            return Ok(());
        }
        let job = JobIdentity::of_any_script(&job.id, &job.user);
        let mut has_committed = false;
        for table in former {
            if matches!(find_commit(&parse_location(&table)?, &job, stores).await?, Some(Verdict::Committed(_))) {
                has_committed = true;
            } else if own.iter().all(|venue| show_location(venue) != table) {
                logs.retain(|log| *log != table);
            }
        }
        // The present table would refuse the id, and so hide the user's own commit.
        if let Some(table) = present.filter(|&table| has_committed && *table != catalog)
            && matches!(find_commit(&parse_location(table)?, &job, stores).await?, Some(Verdict::IdTaken))
        {
            logs.retain(|log| log != table);
        }
        Ok(())
    }

    /// Takes from `logs` the registered tables that once had the name, unless the id has run there. Their stores may be long gone.
    async fn leave_out_strangers(
        &self,
        logs: &mut Vec<String>,
        present: Option<&String>,
        name: &Key,
        job: &JobIdentity,
        stores: &Stores,
    ) -> Result<()> {
        let (catalog, tables) = (show_location(&self.root.catalog()), show_location(&self.root.tables()) + "/");
        let is_kept = |log: &String| Some(log) == present || *log == catalog || log.starts_with(&tables);
        if !logs.iter().all(is_kept) {
            let venues = self.venues(name, job, stores).await?;
            logs.retain(|log| is_kept(log) || venues.iter().any(|venue| show_location(venue) == *log));
        }
        Ok(())
    }

    /// Takes from `logs` the former tables that are gone or broken, unless the id has run there. [`JobIdentity::had_table`] does not
    /// speak of those.
    async fn leave_out_deleted(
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
        let venues: Vec<_> = self.venues(name, job, stores).await?.iter().map(show_location).collect();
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

    /// Settles how the catalog knows the job, and returns it so. Call it before anything of the job is written there.
    pub async fn hold_in_catalog(&self, job: &JobIdentity, stores: &Stores) -> Result<JobIdentity> {
        let venues = Log::open(&self.root.venues(), Access::Write, stores).await?;
        let own = serde_json::to_string(&Venue { log: String::new(), user: job.user.clone() });
        let (_, first) =
            self.settle(&venues, &hold_in(&venues, &job.id), &own.expect("plain data always encodes")).await?;
        self.identify_after(&first, job, stores).await
    }

    /// The job as the catalog knows it. While nobody has the id there, another user may yet come first.
    pub async fn identify(&self, job: &JobIdentity, stores: &Stores) -> Result<JobIdentity> {
        self.identify_after(self.first_in_catalog(&job.id, stores).await?.as_ref().unwrap_or(&job.user), job, stores)
            .await
    }

    async fn identify_after(&self, first: &str, job: &JobIdentity, stores: &Stores) -> Result<JobIdentity> {
        let is_shared = !shares_ids(first, &job.user) && !self.has_committed_plain_id(job, stores).await?;
        Ok(JobIdentity { shared_catalog: is_shared.then(|| self.root.catalog()), ..job.clone() })
    }

    /// In earlier releases a user could commit under the plain id after another had had it, as by `--retry`.
    async fn has_committed_plain_id(&self, job: &JobIdentity, stores: &Stores) -> Result<bool> {
        let (catalog, any) = (self.root.catalog(), JobIdentity::of_any_script(&job.id, &job.user));
        let Some(Verdict::Committed(found)) = find_commit(&catalog, &any, stores).await? else { return Ok(false) };
        if !found.may_be_anothers {
            return Ok(true);
        }
        // The log is cleaned of the commit, so only the fingerprint tells whose it was.
        let same = JobIdentity {
            fingerprint: job.fingerprint.max(0),
            other_fingerprints: job.other_fingerprints.clone(),
            ..any
        };
        Ok(matches!(find_commit(&catalog, &same, stores).await?, Some(Verdict::Committed(_))))
    }

    async fn first_in_catalog(&self, job_id: &str, stores: &Stores) -> Result<Option<String>> {
        let venues = Log::open(&self.root.venues(), Access::Read, stores).await?;
        Ok(self.read_venue(&venues, &hold_in(&venues, job_id)).await?.map(|(_, user)| user))
    }

    /// The venues of all the user's runs of the id.
    pub async fn venues(&self, name: &Key, job: &JobIdentity, stores: &Stores) -> Result<Vec<Url>> {
        Ok(self.read_venues(name, job, stores).await?.0)
    }

    /// The same, and whether another user had the id for this name first.
    async fn read_venues(&self, name: &Key, job: &JobIdentity, stores: &Stores) -> Result<(Vec<Url>, bool)> {
        let venues = Log::open(&self.root.venues(), Access::Read, stores).await?;
        let (mut all, mut is_shared) = (Vec::new(), false);
        for run in 1.. {
            match self.read_venue(&venues, &path_in(&venues, name, &job.id, run)).await? {
                None => break,
                Some((venue, first)) if shares_ids(&first, &job.user) => all.push(venue),
                Some(_) => {
                    let own = path_in(&venues, name, &qualified_id(&job.id, &job.user), run);
                    all.extend(self.read_venue(&venues, &own).await?.map(|(venue, _)| venue));
                    is_shared = true;
                }
            }
        }
        Ok((all, is_shared))
    }

    async fn read_venue(&self, venues: &Log, file: &Path) -> Result<Option<(Url, String)>> {
        let text = match async { venues.store.get(file).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            text => text.map_err(|error| venues.explain(error))?,
        };
        self.parse_venue(venues, &text).map(Some)
    }

    fn parse_venue(&self, venues: &Log, text: &[u8]) -> Result<(Url, String)> {
        let Venue { log, user } = serde_json::from_slice(text).map_err(|error| venues.explain(error))?;
        Ok((self.root.catalog().join(&log).map_err(|error| venues.explain(error))?, user))
    }
}

/// It is hidden, since a catalog is made only in a folder that shows no files.
fn path_in(venues: &Log, name: &Key, job_id: &str, run: u32) -> Path {
    venues.root.clone().join(format!("_{}", run_name(&format!("{}/{job_id}", name.stored()), run)))
}

/// An entry in the list of the logs that a user has sent the id to.
fn use_in(uses: &Log, user: &str, job_id: &str, number: u32) -> Path {
    uses.root.clone().join(format!("_{}", run_name(&format!("{user}/{job_id}"), number)))
}

/// An empty file that tells the first user that another has had the id for this name too.
fn sign_of_sharing(venues: &Log, name: &Key, job_id: &str) -> Path {
    path_in(venues, name, job_id, 0)
}

/// The file that names the first user who has had the id in the catalog.
fn hold_in(venues: &Log, job_id: &str) -> Path {
    venues.root.clone().join(format!("_{}", run_name(job_id, 1)))
}
