//! Keeps queries from the files of a job that has yet to make its table. Without a log, its folder looks like one of plain Parquet.
//!
//! Invariant: a run's stake or marker is there from before its first file until its log is, so whoever looks for them in that order
//! finds one. Files with our names that have neither are a copy of some table's, and may be read.

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::path::Path;
use reweave_delta::commit::tag_start;
use reweave_storage::{Access, Stores, is_transient, show_location, url_of};
use url::Url;

use super::cleanup::{job_of, marker_name};
use crate::delta::LOG_FOLDER;
use crate::listing::{LISTINGS_AT_ONCE, in_delta_table};
use crate::{Error, Result};

/// The store is asked only about files that have our names.
pub(crate) async fn refuse_uncommitted(location: &Url, files: &[&Path], stores: &Stores) -> Result<()> {
    let tags = files.iter().filter_map(|file| Some((job_of(file.as_ref())?, *file)));
    let tags = tags.flat_map(|(tag, file)| possible_tables(file).map(move |table| (table, tag))).unique();
    let checks: Vec<_> =
        tags.into_group_map().into_iter().map(|(table, tags)| check(location, table, tags, stores)).collect();
    stream::iter(checks).buffer_unordered(LISTINGS_AT_ONCE).try_collect().await
}

/// A table's own folder may be named like a partition too.
fn possible_tables(file: &Path) -> impl Iterator<Item = Path> {
    let above_partition = |folder: &Path| folder.filename().filter(|name| name.contains('=')).and(folder.parent());
    std::iter::successors(file.parent(), above_partition)
}

async fn check(location: &Url, folder: Path, tags: Vec<&str>, stores: &Stores) -> Result<()> {
    // The allowed prefixes may start inside the table.
    let ((store, _), table) = (stores.open(location, Access::Internal)?, url_of(location, &folder));
    let files = match store.list_with_delimiter(Some(&folder)).await {
        Err(error) if is_transient(&error) => return Err(Error::caused(location, &error)),
        listed => listed.map(|it| it.objects).unwrap_or_default(),
    };
    let is_sign = |name: &str| match tag_start(name) {
        Some(start) => tags.iter().any(|tag| tag.starts_with(start)),
        None => job_of(name).is_some_and(|tag| name == marker_name(tag) && tags.contains(&tag)),
    };
    if files.iter().filter_map(|file| file.location.filename()).any(is_sign) {
        let (table, remedy) =
            (show_location(&table), "wait for that job; if it was killed, run it again or delete its files");
        return Err(Error::about(
            location,
            format!("a job is making a Delta table at {table}, and has not committed: {remedy}"),
        ));
    }
    match store.list(Some(&folder.join(LOG_FOLDER))).try_next().await {
        Ok(Some(_)) => Err(in_delta_table(location, &table)),
        Err(error) if is_transient(&error) => Err(Error::caused(location, &error)),
        _ => Ok(()),
    }
}
