//! Measures the memory of processes, and ends a child that asks for more than its limit.
//!
//! What counts is *private* memory: the resident pages, less those of the program's file, which all its processes share.
//! A limit on address space would not do, since an idle process maps over a gigabyte.

use std::cell::Cell;
use std::fs::File;
use std::io::Read;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The allocator measures the process each time that a thread's memory has grown by this much.
const STEP_BYTES: usize = 4 << 20;
/// One thread cannot fill fresh pages much faster than this.
const BYTES_PER_MILLISECOND: u64 = 4 << 20;
const SHORTEST_PAUSE_MS: u64 = 2;
const LONGEST_PAUSE_MS: u64 = 500;

static LIMIT: AtomicU64 = AtomicU64::new(u64::MAX);

thread_local! {
    /// How much more this thread has allocated than freed since it last measured the process.
    static GROWTH: Cell<usize> = const { Cell::new(0) };
}

/// Changes the limit that the allocator enforces. The parent goes on watching for the one that it started the child with.
pub fn limit_this_process(bytes: u64) {
    LIMIT.store(bytes, Relaxed);
}

/// For the allocator to call before it allocates `bytes`, or with a negative number when it frees some. In a child, this
/// ends the process if the request would take it past its limit.
#[inline]
pub fn count(bytes: isize) {
    let growth = GROWTH.get().saturating_add_signed(bytes);
    GROWTH.set(growth);
    if growth >= STEP_BYTES {
        exit_unless_room_for(bytes as u64);
    }
}

#[cold]
fn exit_unless_room_for(bytes: u64) {
    GROWTH.set(0);
    let limit = LIMIT.load(Relaxed);
    if limit != u64::MAX && own_private_bytes().saturating_add(bytes) > limit {
        // SAFETY: it ends the process without running any code that might allocate.
        unsafe { libc::_exit(crate::OUT_OF_MEMORY_CODE) };
    }
}

/// Returns once `used` is over `limit`. It looks again by the time that this many `threads` could have got there.
pub async fn exceeds(limit: u64, threads: u64, used: impl Fn() -> u64) {
    let mut room = 0;
    loop {
        let pause_ms = (room / threads / BYTES_PER_MILLISECOND).clamp(SHORTEST_PAUSE_MS, LONGEST_PAUSE_MS);
        tokio::time::sleep(Duration::from_millis(pause_ms)).await;
        let Some(left) = limit.checked_sub(used()) else { return };
        room = left;
    }
}

/// It is 0 if the process is gone, or the system does not tell.
pub fn private_bytes(process: u32) -> u64 {
    read_private_bytes(&format!("/proc/{process}/statm")).unwrap_or(0)
}

/// It allocates nothing, so the allocator may call it.
pub fn own_private_bytes() -> u64 {
    read_private_bytes("/proc/self/statm").unwrap_or(0)
}

fn read_private_bytes(path: &str) -> Option<u64> {
    let mut text = [0; 128];
    let length = File::open(path).ok()?.read(&mut text).ok()?;
    let mut pages = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1).map(str::parse::<u64>);
    let (resident, shared) = (pages.next()?.ok()?, pages.next()?.ok()?);
    // SAFETY: it only reads a constant.
    Some(resident.saturating_sub(shared) * unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64)
}
