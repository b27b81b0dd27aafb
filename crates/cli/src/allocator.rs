//! The allocator: mimalloc, which keeps freed memory while there is room and returns it at once when there is not.
//!
//! Memory that goes back to the system must be zeroed again for the next task, which costs up to a third more CPU.
//! But kept memory fragments, to about twice what is in use, and would take a worker past its `--memory`.
//!
//! So a process is in one of three states, by its private memory:
//!
//! | State | From | Freed memory | Huge pages |
//! |---|---|---|---|
//! | Small | Its start | Is kept | No: zeroing them would take a small query longer than its work |
//! | Grown | 64 MiB, or 8 in a large worker | Is kept | Yes: they save a large job some CPU |
//! | Short | Half the limit, until it is under a quarter | Goes back at once | Never again: one small block that lives on holds 2 MiB |
//!
//! Only a worker, its slots and planners have limits. The states change speed and size, and nothing else depends on them. The measurements are in
//! `journal/keeping-a-worker-within-its-memory.md` and `journal/where-a-small-querys-time-went.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use mimalloc::MiMalloc;

use crate::warm_blocks;

/// The bindings leave this option unnamed.
const PURGE_DELAY_MS: mi_option_t = 15;
const KEEP_MS: i64 = 30_000;
/// Smaller blocks are reused well, and are too many to count.
const LARGE_BYTES: usize = 64 << 10;

static HUGE_PAGES_FROM_BYTES: AtomicUsize = AtomicUsize::new(64 << 20);
static LIMIT: AtomicUsize = AtomicUsize::new(usize::MAX);
static UNCHECKED_BYTES: AtomicUsize = AtomicUsize::new(0);
static IS_SHORT: AtomicBool = AtomicBool::new(false);
static HAS_GROWN: AtomicBool = AtomicBool::new(false);

pub struct Allocator;

pub fn start_small() {
    allow_huge_pages(false);
}

/// For a worker's own process, which holds little but buffers of shuffle input, and fills every page of those. A small
/// worker cannot afford what huge pages waste, so call [`keep_up_to`] first.
pub fn use_huge_pages_early() {
    if LIMIT.load(Relaxed) >= 1 << 30 {
        HUGE_PAGES_FROM_BYTES.store(8 << 20, Relaxed);
    }
}

/// For a process that is killed at `limit`, which freed memory must not bring about.
pub fn stay_under(limit: u64) {
    LIMIT.store(limit as usize, Relaxed);
}

/// Freed memory is kept until the process has `bytes`, which is half of its limit.
pub fn keep_up_to(bytes: u64) {
    stay_under(2 * bytes);
    // SAFETY: it stores an integer that the allocator reads.
    unsafe { mi_option_set(PURGE_DELAY_MS, KEEP_MS) };
}

#[inline]
fn before_allocating(bytes: usize) {
    if bytes >= LARGE_BYTES {
        adapt(bytes);
    }
}

/// Looks at the process's size each time that a small part of the limit has been allocated. It allocates nothing.
#[cold]
fn adapt(bytes: usize) {
    let (limit, grown) = (LIMIT.load(Relaxed), HUGE_PAGES_FROM_BYTES.load(Relaxed));
    if UNCHECKED_BYTES.fetch_add(bytes, Relaxed).saturating_add(bytes) < (limit / 64).min(grown / 4) {
        return;
    }
    UNCHECKED_BYTES.store(0, Relaxed);
    let size = (reweave_child::own_private_bytes() as usize).saturating_add(bytes);
    // Under a low limit it grows and is short in one step, so that it cannot take up huge pages afterwards.
    if size > grown.min(limit / 2) && !HAS_GROWN.swap(true, Relaxed) {
        allow_huge_pages(true);
    }
    // SAFETY: these calls may be made from any thread, and this one is not inside mimalloc.
    unsafe {
        if size > limit / 2 && !IS_SHORT.swap(true, Relaxed) {
            allow_huge_pages(false);
            mi_collect(true);
            mi_option_set(PURGE_DELAY_MS, 0);
        } else if size < limit / 4 && IS_SHORT.swap(false, Relaxed) {
            mi_option_set(PURGE_DELAY_MS, KEEP_MS);
        }
    }
}

#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
fn allow_huge_pages(is_allowed: bool) {
    // SAFETY: it only sets a flag of the process.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, usize::from(!is_allowed), 0usize, 0usize, 0usize)
    };
}

// SAFETY: every block is mimalloc's, which frees and resizes one by its address alone. A warm one has at least the size and the
// alignment that were asked for.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        reweave_child::count(layout.size() as isize);
        before_allocating(layout.size());
        warm_blocks::take(layout).unwrap_or_else(|| unsafe { MiMalloc.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        reweave_child::count(layout.size() as isize);
        before_allocating(layout.size());
        let zeroed = warm_blocks::take(layout).inspect(|block| unsafe { block.write_bytes(0, layout.size()) });
        zeroed.unwrap_or_else(|| unsafe { MiMalloc.alloc_zeroed(layout) })
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        reweave_child::count(size as isize - layout.size() as isize);
        before_allocating(size);
        unsafe { MiMalloc.realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        reweave_child::count(-(layout.size() as isize));
        unsafe { warm_blocks::give_up(block, layout) }
    }
}
