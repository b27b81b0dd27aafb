//! The limits on memory and time of a process that plans. Passing one ends the process, and its parent says why.
//!
//! The limits are for work whose size a script decides. Listing files and reading a table's log grow with the data
//! instead, so the limits are lifted meanwhile, and start afresh afterwards.

use std::sync::Mutex;
use std::time::Duration;

use reweave_child::{limit_cpu_time, limit_this_process, own_private_bytes};

/// It is `None` in a process that has no limits.
static LIMITS: Mutex<Option<(u64, Option<Duration>)>> = Mutex::new(None);

/// From now on this process may take `bytes` more memory than it has, and `cpu_time` more of the processor.
pub fn enforce(bytes: u64, cpu_time: Option<Duration>) {
    *LIMITS.lock().expect("nobody panics with this lock") = Some((bytes, cpu_time));
    limit_this_process(own_private_bytes() + bytes);
    limit_cpu_time(cpu_time);
}

pub(crate) async fn lifted_for<T>(reading: impl Future<Output = T>) -> T {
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

fn lift() {
    limit_this_process(u64::MAX);
    limit_cpu_time(None);
}
