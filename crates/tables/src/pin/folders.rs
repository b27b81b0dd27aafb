//! The folders that one statement lists. Each is listed once, whichever patterns, formats, links and parents lead to its files.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use futures::{StreamExt, stream};
use itertools::Itertools;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore};
use reweave_storage::{Access, Stores, url_of};
use tokio::sync::{Mutex, OnceCell};
use url::Url;

use crate::Result;
use crate::listing::{LISTINGS_AT_ONCE, above_patterns, objects_at};

#[derive(Default)]
pub(crate) struct Folders {
    listings: Mutex<HashMap<Url, Arc<OnceCell<Option<Objects>>>>>,
    /// One name for each folder that the statement reads, by its place without links.
    expected: OnceLock<HashMap<Url, Url>>,
}

type Objects = Arc<Vec<ObjectMeta>>;

impl Folders {
    /// A location that cannot be opened is left for its table to report.
    pub async fn expect(&self, locations: &[Url], stores: &Stores) {
        let locate = async |at: usize| {
            let folder = above_patterns(&stores.open_async(&locations[at], Access::Read).await.ok()?.1);
            Some((
                url_of(&locations[at], &without_links(&locations[at], &folder).await),
                url_of(&locations[at], &folder),
            ))
        };
        let searches = (0..locations.len()).rev().map(|at| stores.watch_mount(&locations[at], locate(at)));
        let found: Vec<_> = stream::iter(searches).buffered(LISTINGS_AT_ONCE).collect().await;
        self.expected.get_or_init(|| found.into_iter().flatten().collect());
    }

    /// As [`objects_at`]. What lies in another of the statement's folders is taken from the listing of that.
    pub async fn objects_at(
        &self,
        store: &Arc<dyn ObjectStore>,
        url: &Url,
        path: &Path,
        stores: &Stores,
    ) -> Result<Option<Objects>> {
        match self.as_part_of_another(url, path, stores).await {
            Ok(found) if !found.is_empty() => Ok(Some(Arc::new(found))),
            Err(error) if error.is_transient() => Err(error),
            _ => self.listed(store, url, path).await,
        }
    }

    async fn as_part_of_another(&self, url: &Url, path: &Path, stores: &Stores) -> Result<Vec<ObjectMeta>> {
        let Some(expected) = self.expected.get() else { return Ok(Vec::new()) };
        let place = without_links(url, path).await;
        let above = |depth| Some((depth, expected.get(&url_of(url, &place.parts().take(depth).collect()))?));
        let outermost = (0..=place.parts().count()).find_map(above).filter(|(_, it)| **it != url_of(url, path));
        let Some((depth, outer)) = outermost else { return Ok(Vec::new()) };
        let (store, root) = stores.open_async(outer, Access::Read).await?;
        let all = self.listed(&store, outer, &root).await?.unwrap_or_default();
        // A link such as `latest` may have moved on meanwhile.
        if !without_links(outer, &root).await.parts().eq(place.parts().take(depth)) {
            return Ok(Vec::new());
        }
        let folder: Path = root.parts().chain(place.parts().skip(depth)).collect();
        let inside = format!("{folder}/");
        let under_own_name = |object: &ObjectMeta| {
            let location = Path::parse(format!("{path}/{}", object.location.as_ref().strip_prefix(&inside)?)).ok()?;
            Some(ObjectMeta { location, ..object.clone() })
        };
        let first = all.partition_point(|object| object.location.as_ref() < inside.as_str());
        Ok(all[first..].iter().map_while(under_own_name).collect_vec())
    }

    async fn listed(&self, store: &Arc<dyn ObjectStore>, url: &Url, path: &Path) -> Result<Option<Objects>> {
        let listing = self.listings.lock().await.entry(url_of(url, path)).or_default().clone();
        listing.get_or_try_init(|| async { Ok(objects_at(store, url, path).await?.map(Arc::new)) }).await.cloned()
    }
}

async fn without_links(url: &Url, path: &Path) -> Path {
    if url.has_host() {
        return path.clone();
    }
    let name = format!("/{path}");
    let resolve = move || Path::parse(std::fs::canonicalize(name).ok()?.to_str()?).ok();
    tokio::task::spawn_blocking(resolve).await.ok().flatten().unwrap_or_else(|| path.clone())
}
