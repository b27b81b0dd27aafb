//! What an export's site has on record of a run, and how a file is known for one of its drafts.

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use reweave_storage::{get_if_present, show_location};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use super::{MUST_BE_NEW, one_file_of};
use crate::Result;
use crate::delta::Log;

pub(super) const VERDICT: &str = "verdict-";
pub(super) const DONE: &str = "done";

/// A run's commit or abort.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Record {
    pub job: String,
    pub user: String,
    pub fingerprint: i64,
    pub run: u32,
    pub rows: u64,
    /// Each draft, and the name that it gets. An abort has none.
    pub files: Option<Vec<(String, String)>>,
    /// What each draft holds. An earlier release did not record that.
    #[serde(default)]
    pub contents: Vec<Contents>,
    /// Its place among the numbered records.
    #[serde(default)]
    pub number: usize,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Contents {
    pub bytes: u64,
    pub digest: String,
}

/// Adds up to the [`Contents`] of the bytes that pass.
#[derive(Default)]
pub(super) struct Tally {
    bytes: u64,
    hasher: XxHash3_128,
}

impl Tally {
    pub fn add(&mut self, bytes: &[u8]) {
        self.bytes += bytes.len() as u64;
        self.hasher.write(bytes);
    }

    pub fn contents(&self) -> Contents {
        Contents { bytes: self.bytes, digest: format!("{:032x}", self.hasher.finish_128()) }
    }
}

/// All who export to a folder share its records, so that only one can. Each id has its own for a file.
pub(super) fn path_of(site: &Log, job: &str, name: impl std::fmt::Display) -> Path {
    let id = one_file_of(site).map(|_| format!("{:032x}-", XxHash3_128::oneshot(job.as_bytes())));
    site.root.clone().join(format!("{VERDICT}{}{name}", id.unwrap_or_default()))
}

pub(super) async fn read_json<T: DeserializeOwned>(site: &Log, file: &Path) -> Result<Option<T>> {
    let bytes = get_if_present(&site.store, file).await.map_err(|error| site.explain(error))?;
    bytes.map(|bytes| serde_json::from_slice(&bytes)).transpose().map_err(|error| site.explain(error))
}

/// The records that a job shares, in their order.
pub(super) async fn read_all(site: &Log, job: &str) -> Result<Vec<Record>> {
    let mut all = Vec::new();
    while let Some(record) = read_json(site, &path_of(site, job, all.len())).await? {
        all.push(Record { number: all.len(), ..record });
    }
    Ok(all)
}

/// Why no other job can export to this folder, even if its files have been taken away.
pub(super) fn rival_in(site: &Log, records: &[Record]) -> Option<String> {
    let (job, site) = (&records.iter().find(|record| record.files.is_some())?.job, show_location(&site.location));
    Some(format!("{MUST_BE_NEW}, but job {job} has exported to it, as {site} records; delete the whole folder"))
}

pub(super) fn as_json(value: &impl Serialize) -> bytes::Bytes {
    serde_json::to_vec(value).expect("plain data always encodes").into()
}

impl Record {
    pub fn is(&self, other: &Record) -> bool {
        (&self.job, self.run, &self.files) == (&other.job, other.run, &other.files)
    }

    pub fn path(&self, site: &Log) -> Path {
        path_of(site, &self.job, self.number)
    }

    /// The file which says that the drafts have got their names.
    pub fn mark(&self, site: &Log) -> Path {
        path_of(site, &self.job, DONE)
    }

    /// A folder may be taken away before its mark arrives, which the next export to that path then finds. So a mark names its job.
    pub async fn is_published(&self, site: &Log) -> Result<bool> {
        let Some(mark) = site.head(&self.mark(site)).await? else { return Ok(false) };
        if one_file_of(site).is_some() {
            return Ok(true);
        }
        if mark.size > 0 {
            let job = get_if_present(&site.store, &mark.location).await.map_err(|error| site.explain(error))?;
            return Ok(job.is_some_and(|job| job == self.job));
        }
        // An earlier release left it empty.
        let Some((draft, _)) = self.files.iter().flatten().next() else { return Ok(true) };
        let came_first = site.head(&self.path(site)).await?.is_some_and(|it| mark.last_modified < it.last_modified);
        Ok(!came_first || site.head(&site.root.clone().join(&**draft)).await?.is_none())
    }

    pub async fn mark_published(&self, site: &Log) -> Result<()> {
        // Whoever renamed a draft may have died before it synced.
        site.sync_folder("..").await?;
        site.store.put(&self.mark(site), self.job.clone().into()).await.map(drop).map_err(|error| site.explain(error))
    }

    /// Whether the file is there, and as large as the draft with this index.
    pub async fn fits(&self, index: usize, site: &Log, file: &Path) -> Result<bool> {
        let fits = |size| self.contents.get(index).is_none_or(|draft| draft.bytes == size);
        Ok(site.head(file).await?.is_some_and(|found| fits(found.size)))
    }

    /// Whether the file has that draft's very bytes.
    pub async fn equals(&self, index: usize, site: &Log, file: &Path) -> Result<bool> {
        let fits = self.fits(index, site, file).await?;
        let Some(draft) = self.contents.get(index).filter(|_| fits) else { return Ok(fits) };
        let mut chunks = site.store.get(file).await.map_err(|error| site.explain(error))?.into_stream();
        let mut tally = Tally::default();
        while let Some(chunk) = chunks.try_next().await.map_err(|error| site.explain(error))? {
            tally.add(&chunk);
        }
        Ok(tally.contents() == *draft)
    }
}
