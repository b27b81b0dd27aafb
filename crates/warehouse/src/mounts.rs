//! Finds out whether a path's mounts answer, without a thread for each question.
//!
//! A call to a hung mount keeps its thread until the mount heals. So all who ask about a folder share one call, and nobody
//! asks about what lies below a folder that has not answered. The call may outlast the fault, as after `umount -l`, so it does
//! not speak for the folder for ever.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

/// A folder that hangs is asked again this often, which costs a thread each time.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone)]
struct Call {
    began: Instant,
    end: Shared<BoxFuture<'static, ()>>,
    /// What was mounted when it was first found overdue.
    mounts: Option<Arc<[u8]>>,
}

/// The calls that have not returned.
static CALLS: Mutex<BTreeMap<PathBuf, Call>> = Mutex::new(BTreeMap::new());

/// Whether each folder on the way has answered within `patience` of being asked, by anybody.
pub(crate) async fn answer(path: &Path, patience: Duration) -> bool {
    forget_outdated_calls(patience);
    for folder in Vec::from_iter(path.ancestors()).into_iter().rev().skip(1) {
        let Call { began, end, .. } = CALLS.lock().entry(folder.into()).or_insert_with(|| ask(folder.into())).clone();
        if timeout_at(began + patience, end).await.is_err() {
            forget_outdated_calls(patience);
            return false;
        }
    }
    true
}

/// Forgets each overdue call that is old, or under which the mounts have changed.
fn forget_outdated_calls(patience: Duration) {
    // The kernel lists the mounts without asking any.
    let mounts = LazyCell::new(|| Arc::from(std::fs::read("/proc/self/mountinfo").unwrap_or_default()));
    CALLS.lock().retain(|_, call| match call.began.elapsed() {
        age if age < patience => true,
        age => age < ASK_AGAIN_AFTER && *call.mounts.get_or_insert_with(|| Arc::clone(&mounts)) == *mounts,
    });
}

fn ask(folder: PathBuf) -> Call {
    let call = tokio::task::spawn_blocking(move || {
        let _ = folder.metadata();
        CALLS.lock().remove(&folder);
    });
    Call { began: Instant::now(), end: call.map(drop).boxed().shared(), mounts: None }
}
