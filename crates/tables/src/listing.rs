//! Finds the data files of a table: all that are under its locations, except names that start with `_` or `.`.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use glob::{MatchOptions, Pattern};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use reweave_storage::{Access, Stores, expand_braces, parse_location, url_of};
use url::Url;

use crate::{Error, File, Result};

const LISTINGS_AT_ONCE: usize = 64;

pub(crate) struct Listed {
    pub file: File,
    pub path: Path,
    /// How many names of `path` belong to the location.
    pub location_depth: usize,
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

/// Each file once, in the order of the locations and then of the names.
pub(crate) async fn list(locations: &[Url], stores: &Stores) -> Result<Vec<Listed>> {
    let listings: Vec<_> = locations.iter().map(|location| list_one(location, stores)).collect();
    let listings: Vec<_> = stream::iter(listings).buffered(LISTINGS_AT_ONCE).try_collect().await?;

    // S3 has no empty folders. When a table is spread over buckets, one with no share of it is not a mistake.
    let found = || locations.iter().zip(&listings).map(|(location, files)| (location, files.is_some()));
    let in_a_bucket: HashSet<_> =
        found().filter(|(url, is)| *is && url.has_host()).map(|(url, _)| url.path()).collect();
    if let Some((missing, _)) = found().find(|(url, is)| !(*is || url.has_host() && in_a_bucket.contains(url.path()))) {
        return Err(Error::about(missing, "no such file or folder"));
    }
    let mut seen = HashSet::new();
    Ok(listings.into_iter().flatten().flatten().filter(|listed| seen.insert(listed.file.url.clone())).collect())
}

/// `None` if the location does not exist. A `*` in it stands for any part of one name.
async fn list_one(location: &Url, stores: &Stores) -> Result<Option<Vec<Listed>>> {
    let (store, whole) = stores.open(location, Access::Read)?;
    let folder: Path = whole.parts().take_while(|name| !name.as_ref().contains('*')).collect();
    let location_depth = folder.parts().count();
    let patterns: Vec<Pattern> = whole.parts().skip(location_depth).map(|name| wildcard(name.as_ref())).collect();

    let Some(mut found) = objects_at(&*store, location, &folder).await? else { return Ok(None) };
    found.sort_unstable_by(|a, b| a.location.cmp(&b.location));
    let mut files = Vec::new();
    for ObjectMeta { location: path, size, e_tag, .. } in found {
        let names: Vec<&str> = path.as_ref().split('/').skip(location_depth).collect();
        let matches = |(pattern, name): (&Pattern, &&str)| pattern.matches_with(name, MatchOptions::new());
        if names.len() < patterns.len() || !patterns.iter().zip(&names).all(matches) {
            continue;
        }
        if names.contains(&"_delta_log") {
            // Its folder also holds the rows of replaced versions and of unfinished jobs.
            return Err(Error::about(location, "there is a Delta table here: read it with STORED AS DELTA"));
        }
        // Some tools mark a folder on S3 with an empty object.
        let is_marker = size == 0 && path.extension().is_none();
        if !is_marker && !names.iter().any(|name| is_hidden(name)) {
            files.push(Listed { file: File::new(url_of(location, &path), size, e_tag), path, location_depth });
        }
    }
    Ok((patterns.is_empty() || !files.is_empty()).then_some(files))
}

/// What is under a folder, or the one file of that name.
pub(crate) async fn objects_at(store: &dyn ObjectStore, url: &Url, path: &Path) -> Result<Option<Vec<ObjectMeta>>> {
    let found: Vec<_> = store.list(Some(path)).try_collect().await.map_err(|error| Error::caused(url, &error))?;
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
