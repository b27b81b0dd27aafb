//! The limits on memory and time of a process that plans. Passing one ends the process, and its parent says why.
//!
//! The limits are for work whose size a script decides. Listing files and reading a table's log grow with the data
//! instead, so the limits are lifted meanwhile, and start afresh afterwards.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::BoxFuture;
use reweave_child::{limit_cpu_time, limit_this_process, own_private_bytes};

/// It is `None` in a process that has no limits.
static LIMITS: Mutex<Option<(u64, Option<Duration>)>> = Mutex::new(None);

/// From now on this process may take `bytes` more memory than it has, and `cpu_time` more of the processor.
pub fn enforce(bytes: u64, cpu_time: Option<Duration>) {
    *LIMITS.lock().expect("nobody panics with this lock") = Some((bytes, cpu_time));
    limit_this_process(own_private_bytes() + bytes);
    limit_cpu_time(cpu_time);
}

pub async fn lifted_for<T>(reading: impl Future<Output = T>) -> T {
    let Some((bytes, cpu_time)) = *LIMITS.lock().expect("nobody panics with this lock") else { return reading.await };
    lift();
    let read = reading.await;
    enforce(bytes, cpu_time);
    read
}

/// For a step of planning in the midst of reading, while the limits are lifted.
pub(crate) fn restored_for<T>(planning: impl FnOnce() -> T) -> T {
    let Some((bytes, cpu_time)) = *LIMITS.lock().expect("nobody panics with this lock") else { return planning() };
    enforce(bytes, cpu_time);
    let planned = planning();
    lift();
    planned
}

/// The parent's part in steps that a question can do without, should they end the process.
pub struct Trials {
    /// The steps that have ended earlier processes.
    pub fatal: Vec<u64>,
    /// Returns once the parent is sure to learn that this step has begun, or that the last has ended.
    pub announce: Box<dyn Fn(Option<u64>) -> BoxFuture<'static, ()> + Send + Sync>,
}

static TRIALS: Mutex<Option<Arc<Trials>>> = Mutex::new(None);

pub fn hold_trials(trials: Trials) {
    *TRIALS.lock().expect("nobody panics with this lock") = Some(Arc::new(trials));
}

/// Runs a step with limits of its own, unless one with the same `input` has ended a process.
pub(crate) async fn unless_fatal<T>(input: &impl Hash, step: impl Future<Output = T>) -> Option<T> {
    let Some(trials) = TRIALS.lock().expect("nobody panics with this lock").clone() else { return Some(step.await) };
    let name = BuildHasherDefault::<DefaultHasher>::default().hash_one(input);
    if trials.fatal.contains(&name) {
        return None;
    }
    lifted_for((trials.announce)(Some(name))).await;
    let outcome = step.await;
    lifted_for((trials.announce)(None)).await;
    Some(outcome)
}

fn lift() {
    limit_this_process(u64::MAX);
    limit_cpu_time(None);
}
