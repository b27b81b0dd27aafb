//! Refuses the files of an Iceberg or a Hudi table. Its folder also holds those of older versions, so reading them as plain
//! Parquet would give deleted and doubled rows.

use futures::future::{ready, try_join_all};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use object_store::ObjectMeta;
use object_store::path::Path;
use reweave_storage::{Access, Stores, is_transient, show_location, url_of};
use url::Url;

use crate::{Error, Result};

/// Iceberg's versions are among the manifests, whose names are random. A folder with none in so many files is no table's.
const MOST_METADATA_FILES: usize = 100_000;

#[derive(PartialEq)]
pub(crate) struct OtherTable {
    kind: &'static str,
    root: Path,
    /// Where its data files are.
    files: Path,
}

impl OtherTable {
    /// The table whose log this file is part of.
    fn of(file: &Path) -> Option<OtherTable> {
        if !file.as_ref().contains(".hoodie/") && !file.as_ref().contains(".metadata.json") {
            return None;
        }
        let names = file.parts().collect_vec();
        if let Some(depth) = names.iter().position(|name| name.as_ref() == ".hoodie") {
            let root: Path = names[..depth].iter().cloned().collect();
            return Some(OtherTable { kind: "a Hudi", files: root.clone(), root });
        }
        let [root @ .., log, version] = &names[..] else { return None };
        // Versions are named like `v3` or `00003-UUID`.
        let is_numbered = version.as_ref().trim_start_matches('v').starts_with(|first: char| first.is_ascii_digit());
        let root: Path = root.iter().cloned().collect();
        let files = root.clone().join("data");
        (log.as_ref() == "metadata" && is_numbered).then_some(OtherTable { kind: "an Iceberg", files, root })
    }

    pub fn check(&self, location: &Url, file: &Path) -> Result<()> {
        if !file.prefix_matches(&self.files) {
            return Ok(());
        }
        let (kind, root) = (self.kind, show_location(&url_of(location, &self.root)));
        let remedy = "Reweave cannot read that, so export the table as Delta or Parquet";
        let problem = format!("there is {kind} table at {root}, and only its log says which files count: {remedy}");
        Err(Error::about(location, problem))
    }
}

/// The tables whose logs are among these sorted files.
pub(crate) fn among(found: &[ObjectMeta]) -> impl Iterator<Item = OtherTable> {
    found.iter().filter_map(|file| OtherTable::of(&file.location)).dedup()
}

/// The tables in the folders above this one. A folder that may not be listed is taken for none.
pub(crate) async fn above(folder: &Url, stores: &Stores) -> Result<Vec<OtherTable>> {
    let (store, path) = stores.open(folder, Access::Internal)?;
    let names = path.parts().collect_vec();
    let table_with = async |log: Path| {
        let files = store.list(Some(&log)).take(MOST_METADATA_FILES);
        match files.try_filter_map(|file| ready(Ok(OtherTable::of(&file.location)))).try_next().await {
            Err(error) if is_transient(&error) => Err(Error::caused(folder, &error)),
            table => Ok(table.ok().flatten()),
        }
    };
    let mut searches = Vec::new();
    for (depth, name) in names.iter().enumerate() {
        let root: Path = names[..depth].iter().cloned().collect();
        searches.extend((name.as_ref() == "data").then(|| table_with(root.clone().join("metadata"))));
        searches.push(table_with(root.join(".hoodie")));
    }
    Ok(try_join_all(searches).await?.into_iter().flatten().collect())
}
