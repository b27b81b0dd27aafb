//! Lists a large folder on S3 in many key ranges at once.
//!
//! S3 gives a thousand keys a request, and each request needs the answer to the last, so 400,000 files would take a
//! minute. But a listing may start after any key. So after each page, a listing hands the far part of its range to a
//! new one, which does the same. The cuts are guesses: a poor one wastes a request, and cannot lose a file.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStore, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;
use url::Url;

const PAGE_KEYS: usize = 1000;
const MAX_RANGES_AT_ONCE: usize = 32;
/// Each file costs the coordinator about a kilobyte while its table is pinned.
pub const MAX_FILES: usize = 4_000_000;

/// Whether a file or folder of this name is no part of a table's data.
pub fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || name.starts_with('_') && !name.contains('=')
}

/// Every file under `folder`, in the order of the names. `url` is any location in `store`.
pub async fn list_folder(store: Arc<dyn ObjectStore>, url: &Url, folder: &Path) -> Result<Vec<ObjectMeta>> {
    // Ranges need a store that lists keys in order. A disk does not, and neither does Azure if it has folders.
    let room = Arc::new(Semaphore::new(if matches!(url.scheme(), "s3" | "gs") { MAX_RANGES_AT_ONCE } else { 0 }));
    let files_left = Arc::new(AtomicUsize::new(MAX_FILES));
    let mut files =
        KeyRange { store, folder: folder.clone(), after: None, last: None, room, files_left }.list(None).await?;
    files.sort_by(|a, b| a.location.cmp(&b.location));
    files.dedup_by(|a, b| a.location == b.location);
    Ok(files)
}

#[derive(Clone)]
struct KeyRange {
    store: Arc<dyn ObjectStore>,
    folder: Path,
    /// The range starts after this key, and ends with `last`.
    after: Option<Path>,
    last: Option<Path>,
    /// It has a permit for each further range that may be listed at the same time.
    room: Arc<Semaphore>,
    /// How many more files all the ranges together may find.
    files_left: Arc<AtomicUsize>,
}

impl KeyRange {
    fn list(mut self, permit: Option<OwnedSemaphorePermit>) -> BoxFuture<'static, Result<Vec<ObjectMeta>>> {
        async move {
            let mut listing = match &self.after {
                Some(after) => self.store.list_with_offset(Some(&self.folder), after),
                None => self.store.list(Some(&self.folder)),
            };
            let (mut files, mut far_parts) = (Vec::new(), Vec::new());
            while let Some(file) = listing.try_next().await?
                && self.last.as_ref().is_none_or(|last| file.location <= *last)
            {
                if self
                    .files_left
                    .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |left| left.checked_sub(1))
                    .is_err()
                {
                    let problem =
                        format!("it holds more than {MAX_FILES} files: name only the folders that are needed");
                    return Err(Error::Generic { store: "Storage", source: problem.into() });
                }
                files.push(file);
                if files.len().is_multiple_of(PAGE_KEYS)
                    && let Ok(permit) = self.room.clone().try_acquire_owned()
                    && let Some(cut) = self.cut_after(&files[files.len() - PAGE_KEYS..])
                {
                    let far_part = KeyRange { after: Some(cut.clone()), ..self.clone() };
                    far_parts.push(AbortOnDropHandle::new(tokio::spawn(far_part.list(Some(permit)))));
                    self.last = Some(cut);
                }
            }
            drop((listing, permit));
            for far_part in far_parts.into_iter().rev() {
                files.extend(far_part.await??);
            }
            Ok(files)
        }
        .boxed()
    }

    /// The farthest key in the range that just follows some prefix of the page's keys. After a page of `part-0123...`,
    /// those are `q`, `pb` and so on to `part-1`, `part-02`, `part-013`. Each is used once, since it then ends the range.
    fn cut_after(&self, page: &[ObjectMeta]) -> Option<Path> {
        // Amazon's directory buckets list in no order, so only their whole listing is complete.
        if !page.is_sorted_by_key(|file| &file.location) {
            return None;
        }
        let (first, last) = (page.first()?.location.as_ref(), page.last()?.location.as_ref());
        let shared = first.bytes().zip(last.bytes()).take_while(|(a, b)| a == b).count();
        let places = (self.folder.as_ref().len()..shared).filter(|&at| last.as_bytes()[at].is_ascii_alphanumeric());
        let mut cuts =
            places.filter_map(|at| Path::parse(format!("{}{}", &last[..at], char::from(last.as_bytes()[at] + 1))).ok());
        cuts.find(|cut| self.last.as_ref().is_none_or(|last| cut < last))
    }
}

#[tokio::test]
async fn a_listing_that_is_too_long_fails_rather_than_fills_the_memory() {
    use object_store::ObjectStoreExt;
    let store = Arc::new(object_store::memory::InMemory::new());
    for number in 0..3000 {
        store.put(&Path::from(format!("t/{number:04}")), "".into()).await.unwrap();
    }
    let list = |files_left: usize| {
        let (room, files_left) = (Arc::new(Semaphore::new(4)), Arc::new(files_left.into()));
        KeyRange { store: store.clone(), folder: "t".into(), after: None, last: None, room, files_left }.list(None)
    };
    assert_eq!(list(3000).await.unwrap().len(), 3000);
    assert!(!crate::is_transient(&list(2999).await.unwrap_err()));
}
