//! The allocator: mimalloc for small blocks, and the C library's heap for large ones.
//!
//! Memory that goes back to the system must be zeroed again for the next task, which costs up to a third more CPU. So
//! a worker keeps what it frees, and gives it back only when it nears its `--memory`. That works only if a freed block
//! serves the next one, whatever its size. mimalloc sets memory aside for each size and thread, which makes it quick,
//! but doubles a worker's size. One heap that joins its free neighbours does not, and large blocks are few enough to
//! share its lock.

use std::alloc::{GlobalAlloc, Layout, System};
use std::fs::File;
use std::io::Read;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::MiMalloc;

/// Above this, mimalloc starts a page of 4 MiB for each size. A column of numbers in one batch is below it.
const LARGE_BYTES: usize = 80 << 10;
/// Smaller blocks are too many to count.
const COUNTED_BYTES: usize = 32 << 10;
/// Sorting and hashing such blocks is much quicker in huge pages. Elsewhere they would only be more to zero.
const HUGE_BYTES: usize = 2 << 20;

static LIMIT: AtomicUsize = AtomicUsize::new(usize::MAX);
static UNCHECKED_BYTES: AtomicUsize = AtomicUsize::new(0);

pub struct Allocator;

/// Must come before the process starts any thread.
pub fn start() {
    system::use_one_heap();
}

pub fn keep_within(bytes: u64) {
    LIMIT.store(bytes as usize, Relaxed);
    system::keep_freed_memory();
}

/// Looks at the process's size each time that a small part of the limit has been allocated. It allocates nothing.
#[inline]
fn make_room_for(bytes: usize) {
    let limit = LIMIT.load(Relaxed);
    if bytes < COUNTED_BYTES || UNCHECKED_BYTES.fetch_add(bytes, Relaxed).saturating_add(bytes) < limit / 64 {
        return;
    }
    UNCHECKED_BYTES.store(0, Relaxed);
    if resident_bytes().is_none_or(|size| size.saturating_add(bytes) > limit / 2) {
        system::return_freed_memory();
        // SAFETY: it may be called from any thread, and this one is not inside mimalloc.
        unsafe { libmimalloc_sys::mi_collect(true) };
    }
}

fn resident_bytes() -> Option<usize> {
    let mut text = [0; 128];
    let length = File::open("/proc/self/statm").ok()?.read(&mut text).ok()?;
    let pages: usize = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
    // SAFETY: it only reads a constant.
    Some(pages * unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize)
}

#[inline]
fn allocate(bytes: usize, small: impl FnOnce() -> *mut u8, large: impl FnOnce() -> *mut u8) -> *mut u8 {
    make_room_for(bytes);
    let block = if bytes < LARGE_BYTES { small() } else { large() };
    if bytes >= HUGE_BYTES && !block.is_null() {
        system::prefer_huge_pages(block, bytes);
    }
    block
}

// SAFETY: a block's size says which allocator owns it, and every call is passed on to that one.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { allocate(layout.size(), || MiMalloc.alloc(layout), || System.alloc(layout)) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { allocate(layout.size(), || MiMalloc.alloc_zeroed(layout), || System.alloc_zeroed(layout)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if (layout.size() < LARGE_BYTES) == (size < LARGE_BYTES) {
                return allocate(
                    size,
                    || MiMalloc.realloc(block, layout, size),
                    || System.realloc(block, layout, size),
                );
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                self.dealloc(block, layout);
            }
            moved
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            if layout.size() < LARGE_BYTES { MiMalloc.dealloc(block, layout) } else { System.dealloc(block, layout) }
        }
    }
}

// SAFETY: these calls only give advice. None changes what any memory holds.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod system {
    pub fn use_one_heap() {
        unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) };
    }

    pub fn keep_freed_memory() {
        unsafe { libc::mallopt(libc::M_MMAP_MAX, 0) };
        unsafe { libc::mallopt(libc::M_TRIM_THRESHOLD, -1) };
        // A heap that grew by single blocks would have few whole huge pages in it.
        unsafe { libc::mallopt(libc::M_TOP_PAD, 32 << 20) };
    }

    pub fn return_freed_memory() {
        // Or the kernel would fill the gaps again, to make huge pages of them.
        unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1usize, 0usize, 0usize, 0usize) };
        unsafe { libc::malloc_trim(0) };
    }

    pub fn prefer_huge_pages(block: *mut u8, bytes: usize) {
        let start = block.map_addr(|address| address - address % super::HUGE_BYTES);
        let bytes = (block.addr() + bytes).next_multiple_of(super::HUGE_BYTES) - start.addr();
        unsafe { libc::madvise(start.cast(), bytes, libc::MADV_HUGEPAGE) };
    }
}

/// Other C libraries return large blocks at once.
#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod system {
    pub fn use_one_heap() {}
    pub fn keep_freed_memory() {}
    pub fn return_freed_memory() {}
    pub fn prefer_huge_pages(_: *mut u8, _: usize) {}
}
