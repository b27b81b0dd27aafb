//! Tells which mount hangs. It gives no error, so the only sign is a call that does not return.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// How often a watched mount is asked, and how long a call may take before its mount counts as hung.
pub(crate) const MOUNT_CHECK: Duration = Duration::from_secs(3);

/// Follows the name of a place whose mount hangs.
pub(crate) const HUNG: &str = ", which does not answer";

/// This process's calls that have not returned, the oldest first.
static CALLS: Mutex<BTreeSet<(Instant, PathBuf)>> = Mutex::new(BTreeSet::new());

/// Makes calls about `place`, which [`hung_mount`] names if they take long.
pub(crate) fn watched<T>(place: &Path, calls: impl FnOnce() -> T) -> T {
    let call = (Instant::now(), place.to_owned());
    CALLS.lock().insert(call.clone());
    let answer = calls();
    CALLS.lock().remove(&call);
    answer
}

/// The place on a mount that this process is waiting for, if any.
pub fn hung_mount() -> Option<String> {
    let (began, place) = CALLS.lock().first()?.clone();
    (began.elapsed() >= MOUNT_CHECK).then(|| format!("{}{HUNG}", place.display()))
}
