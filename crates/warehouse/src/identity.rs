//! A warehouse without a catalog looks just like the bare folder under an absent mount. So a cluster notes each catalog that it
//! sees, and afterwards takes no other at that location, nor the lack of one.
//!
//! The note is an empty file in `--state`, named by a hash of the location and by the catalog's id.

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use reweave_delta::log::Log;
use reweave_delta::{Error, Result};
use reweave_storage::{Access, Stores, show_location, url_of};
use twox_hash::XxHash3_64;
use url::Url;

use crate::Snapshot;

pub const IDENTITY_FOLDER: &str = "catalog-ids";

/// Fails if the cluster with this `--state` has seen another catalog in this one's place.
pub(crate) async fn check(catalog: &Snapshot, state: &Url, stores: &Stores) -> Result<()> {
    let state = Log::open(state, Access::Internal, stores).await?;
    let (folder, warehouse) = (state.root.clone().join(IDENTITY_FOLDER), show_location(&catalog.root.0));
    let start = format!("{:016x}-", XxHash3_64::oneshot(warehouse.as_bytes()));
    let listing = state.store.list(Some(&folder)).map_ok(|file| file.location);
    let mut notes: Vec<_> = listing.try_collect().await.map_err(|error| state.explain(error))?;
    notes.retain(|note| note.filename().is_some_and(|name| name.starts_with(&start)));
    match (notes.first(), catalog.table_id().map(|id| folder.join(format!("{start}{id}")))) {
        (_, Some(own)) if notes.contains(&own) => Ok(()),
        (Some(other), _) => Err(Error::InDoubt(format!(
            "the warehouse {warehouse} lacks the catalog that this cluster has seen there: mount or restore it. To begin a new \
             one instead, delete {}",
            show_location(&url_of(&state.location, other))
        ))),
        (None, Some(own)) => {
            // A full `--state` must not close the warehouse. The next process to read the catalog tries again.
            let _ = state.store.put(&own, "".into()).await;
            Ok(())
        }
        (None, None) => Ok(()),
    }
}
