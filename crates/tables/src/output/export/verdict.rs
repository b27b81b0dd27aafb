//! The verdict of an export. The same [decision](reweave_delta::commit::Decision) leads to it as to a table's, and its site's
//! numbered files stand for a table's versions: each is created only if absent, on top of those that have been read.
//!
//! Whoever reads a commit first gives its drafts their names, unless that is marked as done. A draft can be moved only once, so
//! any number may do so at once, and none brings back a file that has since been replaced.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use reweave_delta::commit::{
    self, FoundCommit, JobIdentity, PendingCommit, Race, Reading, Side, Standing, Verdict, Wish, look_for,
};
use reweave_storage::{Access, Stores, create_if_absent, delete_if_present, show_location};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;
use url::Url;

use super::{MUST_BE_NEW, beside, is_site, obstacle_at, one_file_of, shown_output};
use crate::delta::{LiveFile, Log};
use crate::output::{Destination, WrittenFile};
use crate::{Error, Result};

const SUCCESS: &str = "_SUCCESS";
const MOVES_AT_ONCE: usize = 32;

/// A run's commit or abort.
#[derive(Serialize, Deserialize)]
struct Record {
    job: String,
    user: String,
    fingerprint: i64,
    run: u32,
    rows: u64,
    /// Each draft, and the name that it gets. An abort has none.
    files: Option<Vec<(String, String)>>,
}

/// The records that concern a job. All who export to a folder share them, so that only one can. Each id has its own for a file.
struct Records<'a> {
    site: Log,
    job: &'a JobIdentity,
    all: Vec<Record>,
}

impl<'a> Records<'a> {
    async fn read(site: &Url, job: &'a JobIdentity, stores: &Stores) -> Result<Self> {
        let mut records = Records { site: Log::open(site, Access::Write, stores).await?, job, all: Vec::new() };
        loop {
            let (site, path) = (&records.site, records.path(records.all.len()));
            match async { site.store.get(&path).await?.bytes().await }.await {
                Ok(bytes) => records.all.push(serde_json::from_slice(&bytes).map_err(|error| site.explain(error))?),
                Err(object_store::Error::NotFound { .. }) if records.all.is_empty() => return Ok(records),
                Err(object_store::Error::NotFound { .. }) => return site.sync_folder("").await.map(|()| records),
                Err(error) => return Err(site.explain(error)),
            }
        }
    }

    fn path(&self, name: impl std::fmt::Display) -> Path {
        let id = one_file_of(&self.site).map(|_| format!("{:032x}-", XxHash3_128::oneshot(self.job.id.as_bytes())));
        self.site.root.clone().join(format!("verdict-{}{name}", id.unwrap_or_default()))
    }

    /// A commit is told only once its files are in place.
    async fn tell(&self, own_files: &[WrittenFile]) -> Result<Reading> {
        let own = || self.all.iter().filter(|record| record.job == self.job.id);
        let Some((commit, files)) = own().find_map(|record| Some((record, record.files.as_ref()?))) else {
            let aborted_runs = own().map(|abort| abort.run).max().or(Some(0));
            return Ok(Reading::Uncommitted(Standing { aborted_runs, ..Standing::default() }));
        };
        if ![commit.fingerprint, JobIdentity::ANY_SCRIPT].contains(&self.job.fingerprint) {
            return Ok(Reading::IdTaken);
        }
        if let Some(lost) = self.put_in_place(files).await? {
            let id = &self.job.id;
            return Ok(Reading::Broken(format!(
                "job {id} has committed, but the draft of /{lost} is lost; use a new id"
            )));
        }
        let has_own_files = files.iter().map(|(draft, _)| draft).eq(own_files.iter().map(|file| &file.path));
        let (files, rows) = (files.len() as u64, commit.rows);
        Ok(Reading::Committed(FoundCommit { files, rows, has_own_files, ..FoundCommit::default() }))
    }

    /// Returns a file that is neither a draft nor in its place, if there is one.
    async fn put_in_place(&self, files: &[(String, String)]) -> Result<Option<Path>> {
        let (site, done) = (&self.site, self.path("done"));
        if site.head(&done).await?.is_some() {
            return Ok(None);
        }
        let moves: Vec<_> = files.iter().map(|(draft, name)| self.move_draft(draft, name)).collect();
        let lost: Vec<_> = stream::iter(moves).buffer_unordered(MOVES_AT_ONCE).try_collect().await?;
        if let Some(lost) = lost.into_iter().flatten().next() {
            return Ok(Some(lost));
        }
        if one_file_of(site).is_none() {
            site.store.put(&beside(site, SUCCESS)?, "".into()).await.map_err(|error| site.explain(error))?;
        }
        site.store.put(&done, "".into()).await.map(|_| None).map_err(|error| site.explain(error))
    }

    async fn move_draft(&self, draft: &str, name: &str) -> Result<Option<Path>> {
        let site = &self.site;
        let (from, to) = (site.root.clone().join(draft), beside(site, name)?);
        // A policy may forbid deletions in a bucket.
        let moved = if site.folder().is_some() {
            site.store.rename(&from, &to).await
        } else {
            site.store.copy(&from, &to).await
        };
        match moved {
            Ok(()) => commit::discard(site, Some(from)).await,
            Err(_) if site.head(&from).await?.is_none() => return Ok(site.head(&to).await?.is_none().then_some(to)),
            Err(error) => return Err(site.explain(error)),
        }
        Ok(None)
    }
}

/// What a table, or the site of an export, has on record of a job.
pub async fn find_commit(table: &Url, job: &JobIdentity, stores: &Stores) -> Result<Option<Verdict>> {
    if !is_site(table) {
        return commit::find_commit(table, job, stores).await;
    }
    match Records::read(table, job, stores).await?.tell(&[]).await {
        Ok(Reading::Committed(found)) => Ok(Some(Verdict::Committed(found))),
        Ok(Reading::IdTaken) => Ok(Some(Verdict::IdTaken)),
        Ok(Reading::Uncommitted(standing)) => Ok(standing.aborted_runs.filter(|&runs| runs > 0).map(Verdict::Aborted)),
        Ok(Reading::Broken(why) | Reading::Missing(why)) => Err(Error::InDoubt(why)),
        Err(error) => Err(if error.is_transient() { error } else { Error::InDoubt(error.to_string()) }),
    }
}

/// For when [`find_commit`] has given no answer.
pub async fn may_have_committed(table: &Url, job: &JobIdentity, stores: &Stores) -> Result<bool> {
    if !is_site(table) {
        return commit::may_have_committed(table, job, stores).await;
    }
    let records = Records { site: Log::open(table, Access::Read, stores).await?, job, all: Vec::new() };
    match records.site.head(&records.path(0)).await {
        Err(error) if error.is_transient() => Err(error),
        found => Ok(matches!(found, Ok(Some(_)))),
    }
}

/// Carries out the commands of a run's decision, on its table or on the site of its export.
pub struct Pending<'a> {
    table: Option<PendingCommit<'a>>,
    to: &'a Destination,
    job: &'a JobIdentity,
    files: &'a [WrittenFile],
    stores: &'a Stores,
    last_read: Option<Records<'a>>,
}

impl<'a> Pending<'a> {
    pub fn new(
        to: &'a Destination,
        job: &'a JobIdentity,
        files: &'a [WrittenFile],
        rewritten: &'a [LiveFile],
        stores: &'a Stores,
    ) -> Self {
        let table = to
            .export()
            .is_none()
            .then(|| PendingCommit::new(to.site(), job, to.change_replacing(files, rewritten), stores));
        Pending { table, to, job, files, stores, last_read: None }
    }

    pub async fn read(&mut self, wish: Wish) -> Result<Reading> {
        if let Some(table) = &mut self.table {
            return table.read(wish).await;
        }
        let records = &*self.last_read.insert(Records::read(&self.to.location, self.job, self.stores).await?);
        let (site, shown) = (&records.site, show_location(&self.to.location));
        let mut standing = match records.tell(self.files).await? {
            Reading::Uncommitted(standing) => standing,
            other => return Ok(other),
        };
        if wish != Wish::Compute {
            self.to.site().free_room(site, self.job).await;
        }
        if !self.to.site().has_stake(site).await? {
            standing.lost_stake = self.to.stake.as_ref().map(|name| format!("{shown}/{name}"));
        } else if wish == Wish::Commit {
            let rival = records.all.iter().find(|record| record.files.is_some());
            let rival = rival.map(|it| format!("{MUST_BE_NEW}, but job {} has exported to it", it.job));
            let lost = look_for(site, self.files).await?.0.first().map(|it| format!("its draft {} is lost", it.path));
            let obstacle = rival.or(lost).or(obstacle_at(site).await?);
            // Files that are in the way may be those of this very id, from another cluster.
            if obstacle.is_some() && site.head(&records.path(records.all.len())).await?.is_some() {
                return Err(Error::Transient(format!("{shown}: it changed as it was read")));
            }
            standing.obstacle = obstacle.map(|why| format!("{}: {why}", shown_output(&shown)));
        }
        Ok(Reading::Uncommitted(standing))
    }

    pub async fn create_gate(&mut self, side: Side) -> Result<Race> {
        self.table.as_mut().expect("an export's abort makes nothing that a reader sees").create_gate(side).await
    }

    pub async fn create_version(&mut self, side: Side) -> Result<Race> {
        let Some(export) = self.to.export() else {
            return self.table.as_mut().expect("it is no export").create_version(side).await;
        };
        let records = self.last_read.take().expect("each write follows a reading");
        let name = |number: usize| match one_file_of(&records.site) {
            Some(name) => name.to_owned(),
            None => format!("part-{number:06}.{:?}", export.format).to_lowercase(),
        };
        let files = self.files.iter().enumerate().map(|(number, draft)| (draft.path.clone(), name(number)));
        let (files, rows) =
            ((side == Side::Commit).then(|| files.collect()), self.files.iter().map(|it| it.rows).sum());
        let JobIdentity { id: job, user, fingerprint, .. } = self.job.clone();
        let record = Record { job, user, fingerprint, run: self.to.site().run, rows, files };
        let text = serde_json::to_string(&record).expect("plain data always encodes");
        let is_won = create_if_absent(&*records.site.store, &records.path(records.all.len()), text.into()).await?;
        Ok(if is_won { Race::Won } else { Race::Lost })
    }
}

impl Destination {
    /// Deletes the stake of an export that has ended. Nobody `may_ask_again` about a generated id, so the commit of one file goes
    /// too, and leaves nothing beside that file. A copy of the run then lacks its stake, and so does nothing.
    pub async fn tidy_export(&self, job: &JobIdentity, may_ask_again: bool, stores: &Stores) -> Result<()> {
        let Some(export) = self.export() else { return Ok(()) };
        let records = Records::read(&self.location, job, stores).await?;
        let site = &records.site;
        self.site().free_room(site, job).await;
        let is_needless =
            export.is_one_file && !may_ask_again && matches!(records.all[..], [Record { files: Some(_), .. }]);
        let needless = is_needless.then(|| [records.path(0), records.path("done")]).into_iter().flatten();
        let stake = self.stake.as_deref().map(|name| site.root.clone().join(name));
        for file in stake.into_iter().chain(needless).collect::<Vec<_>>() {
            delete_if_present(&site.store, &file).await.map_err(|error| site.explain(error))?;
        }
        if let Some(folder) = site.folder() {
            // This fails unless it is empty.
            let _ = tokio::fs::remove_dir(folder).await;
        }
        Ok(())
    }
}
