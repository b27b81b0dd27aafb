//! The allocator: mimalloc, which keeps freed memory while there is room and returns it at once when there is not.
//!
//! Memory that goes back to the system must be zeroed again for the next task, which costs up to a third more CPU.
//! But kept memory fragments, to about twice what is in use, and would take a worker past its `--memory`.

use std::alloc::{GlobalAlloc, Layout};
use std::fs::File;
use std::io::Read;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use mimalloc::MiMalloc;

/// The bindings leave this option unnamed.
const PURGE_DELAY_MS: mi_option_t = 15;
const KEEP_MS: i64 = 30_000;
/// Smaller blocks are reused well, and are too many to count.
const LARGE_BYTES: usize = 64 << 10;

static LIMIT: AtomicUsize = AtomicUsize::new(usize::MAX);
static UNCHECKED_BYTES: AtomicUsize = AtomicUsize::new(0);
static IS_SHORT: AtomicBool = AtomicBool::new(false);

pub struct Allocator;

pub fn keep_within(bytes: u64) {
    LIMIT.store(bytes as usize, Relaxed);
    // SAFETY: it stores an integer that the allocator reads.
    unsafe { mi_option_set(PURGE_DELAY_MS, KEEP_MS) };
}

/// Looks at the process's size each time that a small part of the limit has been allocated. It allocates nothing.
#[inline]
fn before_allocating(bytes: usize) {
    if bytes < LARGE_BYTES {
        return;
    }
    let limit = LIMIT.load(Relaxed);
    if UNCHECKED_BYTES.fetch_add(bytes, Relaxed).saturating_add(bytes) < limit / 64 {
        return;
    }
    UNCHECKED_BYTES.store(0, Relaxed);
    let size = resident_bytes().unwrap_or(limit).saturating_add(bytes);
    // SAFETY: these calls may be made from any thread, and this one is not inside mimalloc.
    unsafe {
        if size > limit / 2 && !IS_SHORT.swap(true, Relaxed) {
            // A huge page is resident whole for one small block in it, which in time doubles a worker's size.
            #[cfg(target_os = "linux")]
            libc::prctl(libc::PR_SET_THP_DISABLE, 1usize, 0usize, 0usize, 0usize);
            mi_collect(true);
            mi_option_set(PURGE_DELAY_MS, 0);
        } else if size < limit / 4 && IS_SHORT.swap(false, Relaxed) {
            mi_option_set(PURGE_DELAY_MS, KEEP_MS);
        }
    }
}

fn resident_bytes() -> Option<usize> {
    let mut text = [0; 128];
    let length = File::open("/proc/self/statm").ok()?.read(&mut text).ok()?;
    let pages: usize = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
    // SAFETY: it only reads a constant.
    Some(pages * unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize)
}

// SAFETY: every call is passed on to mimalloc unchanged.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        before_allocating(layout.size());
        if sys(layout.size()) {
            return unsafe { other().alloc(layout) };
        }
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        before_allocating(layout.size());
        if sys(layout.size()) {
            return unsafe { other().alloc_zeroed(layout) };
        }
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        before_allocating(size);
        match (sys(layout.size()), sys(size)) {
            (true, true) => return unsafe { other().realloc(block, layout, size) },
            (false, false) => {}
            _ => unsafe {
                let n = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                std::ptr::copy_nonoverlapping(block, n, size.min(layout.size()));
                self.dealloc(block, layout);
                return n;
            },
        }
        unsafe { MiMalloc.realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if sys(layout.size()) {
            return unsafe { other().dealloc(block, layout) };
        }
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

static T: AtomicUsize = AtomicUsize::new(0);
fn sys(n: usize) -> bool {
    let mut t = T.load(Relaxed);
    if t == 0 {
        unsafe {
            let p = libc::getenv(c"OTHER_FROM_BYTES".as_ptr());
            t = if p.is_null() { usize::MAX } else { libc::atoi(p) as usize }
        };
        T.store(t, Relaxed)
    }
    n >= t
}

/// An experiment: blocks of `OTHER_FROM_BYTES` or more go to glibc, or to jemalloc if that number is odd.
fn other() -> &'static dyn GlobalAlloc {
    if T.load(Relaxed) % 2 == 1 { &tikv_jemallocator::Jemalloc } else { &std::alloc::System }
}
