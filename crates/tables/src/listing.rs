//! Finds the data files of a table: all that are under its locations, except names that start with `_` or `.`.

use std::collections::HashSet;
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use glob::{MatchOptions, Pattern};
use itertools::Itertools;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use reweave_storage::{
    Access, Stores, expand_braces, is_transient, list_folder, parse_location, show_location, url_of,
};
use url::Url;

use crate::delta::LOG_FOLDER;
use crate::{Error, File, Format, Result, partitions};

const LISTINGS_AT_ONCE: usize = 64;

#[derive(Clone, PartialEq)]
pub(crate) struct Listed {
    pub file: File,
    /// The column and the value of each folder on its path that is named like `day=2027-01-04`.
    pub labels: Vec<(String, Option<String>)>,
    /// How many of the labels are in the table's location, and not below it.
    pub labels_in_location: usize,
}

impl Listed {
    fn new(file: File, path: &Path, location_depth: usize) -> Self {
        let folders = path.as_ref().rsplit_once('/').map_or("", |(folders, _)| folders).split('/');
        let labels_in_location = folders.clone().take(location_depth).filter_map(partitions::from_folder).count();
        Self { file, labels: folders.filter_map(partitions::from_folder).collect(), labels_in_location }
    }

    pub fn label(&self, column: &str) -> Option<&Option<String>> {
        self.labels.iter().rev().find(|(name, _)| name.eq_ignore_ascii_case(column)).map(|(_, value)| value)
    }
}

pub(crate) fn expand(locations: &[String]) -> Result<Vec<Url>> {
    let mut urls = Vec::new();
    for pattern in locations {
        for location in expand_braces(pattern)? {
            urls.push(parse_location(&location)?);
        }
    }
    Ok(urls)
}

/// Lists each file once, in the order of the locations and then of the names.
pub(crate) async fn list(locations: &[Url], format: Format, stores: &Stores) -> Result<Vec<Listed>> {
    let listings: Vec<_> = locations.iter().map(|location| list_one(location, format, stores)).collect();
    let listings: Vec<_> = stream::iter(listings).buffered(LISTINGS_AT_ONCE).try_collect().await?;

    // S3 has no empty folders. When a table is spread over buckets, one that holds none of its files is no mistake.
    let found = || locations.iter().zip(&listings).map(|(location, files)| (location, files.is_some()));
    let in_a_bucket: HashSet<_> =
        found().filter(|(url, is)| *is && url.has_host()).map(|(url, _)| url.path()).collect();
    if let Some((missing, _)) = found().find(|(url, is)| !(*is || url.has_host() && in_a_bucket.contains(url.path()))) {
        return Err(Error::about(missing, "no such file or folder"));
    }
    let mut seen = HashSet::new();
    Ok(listings.into_iter().flatten().flatten().filter(|listed| seen.insert(listed.file.url.clone())).collect())
}

/// Returns `None` if the location does not exist. A `*` in it stands for any part of one name.
async fn list_one(location: &Url, format: Format, stores: &Stores) -> Result<Option<Vec<Listed>>> {
    let (store, whole) = stores.open(location, Access::Read)?;
    let folder: Path = whole.parts().take_while(|name| !name.as_ref().contains('*')).collect();
    let location_depth = folder.parts().count();
    let patterns: Vec<Pattern> = whole.parts().skip(location_depth).map(|name| wildcard(name.as_ref())).collect();

    let folder_url = url_of(location, &folder);
    let enclosing =
        async { if format == Format::Parquet { enclosing_table(&folder_url, stores).await } else { Ok(None) } };
    let (found, enclosing) = try_join(objects_at(&store, location, &folder), enclosing).await?;
    let Some(found) = found else { return Ok(None) };
    // A single file that is asked for by name means just its own rows.
    if let Some(table) = enclosing.filter(|_| found.iter().all(|file| file.location != whole)) {
        return Err(in_delta_table(location, &table));
    }
    let table_of = |file: &ObjectMeta| {
        let is_below = file.location.parts().skip(location_depth).any(|name| name.as_ref() == LOG_FOLDER);
        is_below.then(|| file.location.parts().take_while(|name| name.as_ref() != LOG_FOLDER).collect::<Path>())
    };
    let tables: Vec<Path> = found.iter().filter_map(table_of).dedup().collect();
    let mut files = Vec::new();
    for ObjectMeta { location: path, size, e_tag, .. } in found {
        let names: Vec<&str> = path.as_ref().split('/').skip(location_depth).collect();
        let matches = |(pattern, name): (&Pattern, &&str)| pattern.matches_with(name, MatchOptions::new());
        if names.len() < patterns.len() || !patterns.iter().zip(&names).all(matches) {
            continue;
        }
        let is_in_log = names.contains(&LOG_FOLDER);
        let owner = tables.iter().find(|table| path.prefix_matches(table));
        if let Some(table) = owner.filter(|_| is_in_log || format == Format::Parquet) {
            return Err(in_delta_table(location, &url_of(location, table)));
        }
        // Some tools mark a folder on S3 with an empty object.
        let is_marker = size == 0 && path.extension().is_none();
        if !is_marker && !names.iter().any(|name| is_hidden(name)) {
            files.push(Listed::new(File::new(url_of(location, &path), size, e_tag), &path, location_depth));
        }
    }
    Ok((patterns.is_empty() || !files.is_empty()).then_some(files))
}

/// The error for reading a Delta table as plain files. Its folder also holds the rows of replaced versions and of unfinished jobs.
fn in_delta_table(location: &Url, table: &Url) -> Error {
    let table = show_location(table);
    let remedy = "read it whole, by that path or with STORED AS DELTA, and choose partitions with WHERE";
    Error::about(
        location,
        format!("there is a Delta table at {table}, and only its log says which files count: {remedy}"),
    )
}

/// The Delta table in a folder above this location, if there is one. A folder that may not be listed is taken for none.
pub(crate) async fn enclosing_table(location: &Url, stores: &Stores) -> Result<Option<Url>> {
    // The allowed prefixes may start inside the table. All that a script learns of what is outside is that it is one.
    let (store, path) = stores.open(location, Access::Internal)?;
    let names: Vec<_> = path.parts().collect();
    // What is under a hidden folder, such as the log's own checkpoints, is no part of a table's data.
    let first = names.iter().rposition(|name| is_hidden(name.as_ref())).map_or(0, |hidden| hidden + 1);
    let table_at = async |depth: usize| {
        let folder: Path = names[..depth].iter().cloned().collect();
        match store.list(Some(&folder.clone().join(LOG_FOLDER))).try_next().await {
            Err(error) if is_transient(&error) => Err(Error::caused(location, &error)),
            entry => Ok(entry.ok().flatten().map(|_| url_of(location, &folder))),
        }
    };
    let searches: Vec<_> = (first..names.len()).map(table_at).collect();
    Ok(try_join_all(searches).await?.into_iter().flatten().next_back())
}

/// What is under a folder, in the order of the names, or the one file of that name.
pub(crate) async fn objects_at(
    store: &Arc<dyn ObjectStore>,
    url: &Url,
    path: &Path,
) -> Result<Option<Vec<ObjectMeta>>> {
    let found = list_folder(store.clone(), url, path).await.map_err(|error| Error::caused(url, &error))?;
    if !found.is_empty() || path.is_root() || !url.has_host() && std::path::Path::new(&format!("/{path}")).is_dir() {
        return Ok(Some(found));
    }
    match store.head(path).await {
        Ok(file) => Ok(Some(vec![file])),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(Error::caused(url, &error)),
    }
}

pub(crate) fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || name.starts_with('_') && !name.contains('=')
}

fn wildcard(name: &str) -> Pattern {
    let mut pattern = name.split('*').map(Pattern::escape).collect::<Vec<_>>().join("*");
    while pattern.contains("**") {
        pattern = pattern.replace("**", "*");
    }
    Pattern::new(&pattern).expect("all else is escaped")
}
