//! Lists a large folder on S3 in many stretches at once.
//!
//! S3 gives a thousand keys a request, and each request needs the answer to the last, so 400,000 files would take a
//! minute. But a listing may start after any key. So after each page, a listing starts another one far ahead of itself,
//! which does the same.
//!
//! Servers differ in where such a listing starts, so that is not relied on: a listing ends only at the end of the folder,
//! or at a file that another has been given, and goes on from. A start that is poorly guessed, or that the server moves or
//! ignores, wastes a request and cannot lose a file.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStore, Result};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;
use url::Url;

const PAGE_KEYS: usize = 1000;
const MAX_LISTINGS_AHEAD: usize = 32;
/// Each file costs the coordinator about a kilobyte while its table is pinned.
pub const MAX_FILES: usize = 4_000_000;

/// Whether a file or folder of this name is no part of a table's data.
pub fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || name.starts_with('_') && !name.contains('=')
}

/// Every file under `folder`, in the order of the names. `url` is any location in `store`.
pub async fn list_folder(store: Arc<dyn ObjectStore>, url: &Url, folder: &Path) -> Result<Vec<ObjectMeta>> {
    if url.scheme() == "file" {
        return list_disk(&*store, folder).await;
    }
    // Starting ahead needs a store that lists keys in order. Azure does not if it has folders.
    let ahead = if matches!(url.scheme(), "s3" | "gs") { MAX_LISTINGS_AHEAD } else { 0 };
    list_within(store, folder.clone(), ahead, MAX_FILES).await
}

async fn list_disk(store: &dyn ObjectStore, folder: &Path) -> Result<Vec<ObjectMeta>> {
    let mut files: Vec<_> = store.list(Some(folder)).take(MAX_FILES + 1).try_collect().await?;
    if files.len() > MAX_FILES {
        return Err(too_many_files());
    }
    // To compare whole names misses the processor's cache each time, so their starts do most of the sorting.
    files.sort_by_cached_key(|file| {
        let below = file.location.as_ref().bytes().skip(folder.as_ref().len()).chain(std::iter::repeat(0));
        below.take(16).fold(0, |start: u128, byte| start << 8 | u128::from(byte))
    });
    if !files.is_sorted_by(|one, next| one.location < next.location) {
        files.sort_unstable_by(|one, next| one.location.cmp(&next.location));
        files.dedup_by(|one, next| one.location == next.location);
    }
    Ok(files)
}

fn too_many_files() -> Error {
    let problem = format!("it holds more than {MAX_FILES} files: name only the folders that are needed");
    Error::Generic { store: "Storage", source: problem.into() }
}

async fn list_within(
    store: Arc<dyn ObjectStore>,
    folder: Path,
    ahead: usize,
    max_files: usize,
) -> Result<Vec<ObjectMeta>> {
    let (room, files, starts) = (Arc::new(Semaphore::new(ahead)), Mutex::default(), Mutex::default());
    let listings = Arc::new(Listings { store, folder, max_files, room, files, starts });
    listings.clone().list(None).await?;
    let files = std::mem::take(&mut *listings.files.lock());
    Ok(files.into_values().map(|(file, _)| file).collect())
}

/// What the listings of one folder share.
struct Listings {
    store: Arc<dyn ObjectStore>,
    folder: Path,
    max_files: usize,
    /// It has a permit for each further listing that may run at the same time.
    room: Arc<Semaphore>,
    /// Each file so far, with the number of the listing that goes on from it.
    files: Mutex<BTreeMap<Path, (ObjectMeta, usize)>>,
    starts: Mutex<HashSet<Path>>,
}

/// Any listing but the first, whose number is 0.
struct Ahead {
    number: usize,
    after: Path,
    _permit: OwnedSemaphorePermit,
}

impl Listings {
    fn list(self: Arc<Self>, start: Option<Ahead>) -> BoxFuture<'static, Result<()>> {
        async move {
            let (number, mut listing) = match &start {
                Some(start) => (start.number, self.store.list_with_offset(Some(&self.folder), &start.after)),
                None => (0, self.store.list(Some(&self.folder))),
            };
            let (mut page, mut others) = (Vec::new(), Vec::new());
            while let Some(file) = listing.try_next().await? {
                page.push(file.location.clone());
                if !self.add(file, number)? {
                    break;
                }
                if page.len() == PAGE_KEYS
                    && let Some(ahead) = self.start_ahead_of(&std::mem::take(&mut page))
                {
                    others.push(AbortOnDropHandle::new(tokio::spawn(self.clone().list(Some(ahead)))));
                }
            }
            drop((listing, start));
            for other in others {
                other.await??;
            }
            Ok(())
        }
        .boxed()
    }

    /// Returns whether the listing of this number must go on.
    fn add(&self, file: ObjectMeta, number: usize) -> Result<bool> {
        let mut files = self.files.lock();
        let is_full = files.len() == self.max_files;
        match files.entry(file.location.clone()) {
            Entry::Vacant(_) if is_full => return Err(too_many_files()),
            Entry::Vacant(place) => drop(place.insert_entry((file, number))),
            // The client drops the slash of a folder's empty marker, so that may have a file's name in another place.
            Entry::Occupied(_) if file.size == 0 => {}
            Entry::Occupied(mut marker) if marker.get().0.size == 0 => drop(marker.insert((file, number))),
            Entry::Occupied(same) => return Ok(same.get().1 == number),
        }
        Ok(true)
    }

    /// The farthest start that is just past some prefix of the page's keys, and has not been used. After a page of
    /// `part-0123...`, those are `p~`, `pa~` and so on to `part-0~`, `part-01~`, `part-012~`.
    fn start_ahead_of(&self, page: &[Path]) -> Option<Ahead> {
        // Amazon's directory buckets list in no order, so only their whole listing is complete.
        let permit = self.room.clone().try_acquire_owned().ok().filter(|_| page.is_sorted())?;
        let (first, last) = (page.first()?.as_ref(), page.last()?.as_ref());
        let shared = first.bytes().zip(last.bytes()).take_while(|(a, b)| a == b).count();
        let places = (self.folder.as_ref().len()..shared).filter(|&at| last.as_bytes()[at].is_ascii_alphanumeric());
        let mut candidates = places.filter_map(|at| Path::parse(format!("{}~", &last[..=at])).ok());
        let mut starts = self.starts.lock();
        let after = candidates.find(|after| starts.insert(after.clone()))?;
        Some(Ahead { number: starts.len(), after, _permit: permit })
    }
}

#[tokio::test]
async fn a_listing_that_is_too_long_fails_rather_than_fills_the_memory() {
    use object_store::ObjectStoreExt;
    let store = Arc::new(object_store::memory::InMemory::new());
    for number in 0..3000 {
        store.put(&Path::from(format!("t/{number:04}")), "x".into()).await.unwrap();
    }
    let list = |max_files| list_within(store.clone(), "t".into(), 4, max_files);
    assert_eq!(list(3000).await.unwrap().len(), 3000);
    assert!(!crate::is_transient(&list(2999).await.unwrap_err()));
}
