//! Finds out whether a path's mounts answer, without a thread for each question.
//!
//! A call to a hung mount keeps its thread until the mount heals. So all who ask about a folder share one call, and nobody
//! asks about what lies below a folder that has not answered.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

type Call = (Instant, Shared<BoxFuture<'static, ()>>);

/// The calls that have not returned.
static CALLS: Mutex<BTreeMap<PathBuf, Call>> = Mutex::new(BTreeMap::new());

/// Whether each folder on the way has answered within `patience` of being asked, by anybody.
pub(crate) async fn answer(path: &Path, patience: Duration) -> bool {
    for folder in Vec::from_iter(path.ancestors()).into_iter().rev().skip(1) {
        let (began, call) = CALLS.lock().entry(folder.into()).or_insert_with(|| ask(folder.into())).clone();
        if timeout_at(began + patience, call).await.is_err() {
            return false;
        }
    }
    true
}

fn ask(folder: PathBuf) -> Call {
    let call = tokio::task::spawn_blocking(move || {
        let _ = folder.metadata();
        CALLS.lock().remove(&folder);
    });
    (Instant::now(), call.map(drop).boxed().shared())
}
