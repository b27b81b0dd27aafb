//! Gives a task the blocks that it freed last, since those are still in the processor's cache.
//!
//! Operators allocate a block for each column of each batch, with many small ones that describe it, and soon free them. mimalloc goes
//! through all the free blocks of a page before it reuses one, so by itself it mostly gives blocks that have left the cache. The
//! measurements are in `journal/warm-memory.md`.
//!
//! Invariant: a block that is kept here is still allocated as far as mimalloc knows, and nobody else has it.

use std::alloc::Layout;
use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;
use std::ptr::null_mut;

use libmimalloc_sys::{mi_free, mi_usable_size};

/// Each of mimalloc's blocks is a whole number of words, and is aligned to one.
const WORD_BYTES: usize = size_of::<usize>();
const MAX_SMALL_WORDS: usize = 128;
/// The sizes of a batch's columns. A larger block would keep a page of 4 MiB from going back to the system.
const COLUMN_BYTES: RangeInclusive<usize> = 2 << 10..=80 << 10;
/// So many blocks are kept of each small size, and so many columns in all, which about fill a core's own cache.
const MAX_KEPT: usize = 32;

struct Kept {
    /// It is [`MAX_KEPT`] during a task, and otherwise 0.
    limit: Cell<usize>,
    /// For each number of words, the latest block and the count of all. A block's first word points to the one before it.
    small: [Cell<(*mut u8, usize)>; MAX_SMALL_WORDS + 1],
    /// Blocks with their sizes, the latest first. An unused place has the size 0, and comes last.
    columns: RefCell<[(*mut u8, usize); MAX_KEPT]>,
}

thread_local! {
    static KEPT: Kept = const {
        Kept {
            limit: Cell::new(0),
            small: [const { Cell::new((null_mut(), 0)) }; _],
            columns: RefCell::new([(null_mut(), 0); _]),
        }
    };
}

/// Keeps blocks on this thread while the task runs, and then frees them.
pub fn keep_during<T>(task: impl FnOnce() -> T) -> T {
    KEPT.with(|kept| {
        kept.limit.set(MAX_KEPT);
        let outcome = task();
        kept.limit.set(0);
        let small = kept.small.iter().flat_map(|list| std::iter::from_fn(|| pop(list)));
        for block in small.chain(kept.columns.replace([(null_mut(), 0); _]).map(|(block, _)| block)) {
            // SAFETY: it is null, or else nobody has it, by the invariant.
            unsafe { mi_free(block.cast()) };
        }
        outcome
    })
}

/// The latest block that fits, and is at most a quarter too large.
#[inline]
pub fn take(layout: Layout) -> Option<*mut u8> {
    KEPT.with(|kept| match kept.list_for(layout) {
        Some(list) => pop(list),
        None if kept.keeps_as_column(layout) => kept.take_column(layout),
        None => None,
    })
}

/// Keeps the block or frees it.
///
/// # Safety
///
/// It must be one of mimalloc's that has room for this layout, and the caller gives it up.
#[inline]
pub unsafe fn give_up(block: *mut u8, layout: Layout) {
    // SAFETY: the block is now ours, and so is one that it displaces.
    KEPT.with(|kept| unsafe {
        match kept.list_for(layout).map(|list| (list, list.get())) {
            Some((list, (latest, count))) if count < kept.limit.get() => {
                block.cast::<*mut u8>().write(latest);
                list.set((block, count + 1));
            }
            None if kept.keeps_as_column(layout) => {
                mi_free(kept.add_column(block, mi_usable_size(block.cast())).cast())
            }
            _ => mi_free(block.cast()),
        }
    })
}

#[inline]
fn pop(list: &Cell<(*mut u8, usize)>) -> Option<*mut u8> {
    let (latest, count) = list.get();
    let left = count.checked_sub(1)?;
    // SAFETY: `give_up` wrote that word, and nobody has had the block since.
    list.set((unsafe { latest.cast::<*mut u8>().read() }, left));
    Some(latest)
}

impl Kept {
    #[inline]
    fn list_for(&self, layout: Layout) -> Option<&Cell<(*mut u8, usize)>> {
        self.small.get(layout.size().div_ceil(WORD_BYTES)).filter(|_| layout.align() <= WORD_BYTES)
    }

    #[inline]
    fn keeps_as_column(&self, layout: Layout) -> bool {
        COLUMN_BYTES.contains(&layout.size()) && self.limit.get() > 0
    }

    #[inline(never)]
    fn take_column(&self, layout: Layout) -> Option<*mut u8> {
        let (columns, sizes) = (&mut *self.columns.borrow_mut(), layout.size()..=layout.size() + layout.size() / 4);
        let fits =
            |(block, bytes): &(*mut u8, usize)| sizes.contains(bytes) && block.addr() & (layout.align() - 1) == 0;
        let place = columns.iter().position(fits)?;
        let (block, _) = columns[place];
        columns.copy_within(place + 1.., place);
        columns[MAX_KEPT - 1] = (null_mut(), 0);
        Some(block)
    }

    /// Returns the oldest block if it has to make room, and otherwise null.
    #[inline(never)]
    fn add_column(&self, block: *mut u8, bytes: usize) -> *mut u8 {
        let columns = &mut *self.columns.borrow_mut();
        let (oldest, _) = columns[MAX_KEPT - 1];
        columns.copy_within(..MAX_KEPT - 1, 1);
        columns[0] = (block, bytes);
        oldest
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::{alloc_zeroed, dealloc, realloc};

    use rand::prelude::*;

    use super::*;

    #[test]
    fn the_latest_block_is_reused_only_during_a_task() {
        for bytes in [24, 64 << 10] {
            let (layout, allocate) = (Layout::array::<u8>(bytes).unwrap(), || std::hint::black_box(vec![1u8; bytes]));
            keep_during(|| {
                let blocks = [allocate(), allocate()];
                let latest = blocks[1].as_ptr();
                drop(blocks);
                let next = allocate();
                assert_eq!(next.as_ptr(), latest);
            });
            drop(allocate());
            assert_eq!(take(layout), None);
        }
    }

    #[test]
    fn reused_blocks_are_aligned_zeroed_and_apart() {
        let (random, mut live) = (&mut StdRng::seed_from_u64(0), Vec::new());
        let size = |random: &mut StdRng| 1 + (random.random_range(0..100_000) >> random.random_range(0..16));
        // SAFETY: each block is used within its layout, until it is freed.
        keep_during(|| unsafe {
            for mark in (1..=u8::MAX).cycle().take(50_000) {
                let mut layout = Layout::from_size_align(size(random), 1 << random.random_range(0..8)).unwrap();
                let mut block = std::hint::black_box(alloc_zeroed(layout));
                assert!(std::slice::from_raw_parts(block, layout.size()).iter().all(|&byte| byte == 0));
                if random.random_bool(0.2) {
                    let resized = Layout::from_size_align(size(random), layout.align()).unwrap();
                    (block, layout) = (std::hint::black_box(realloc(block, layout, resized.size())), resized);
                }
                assert!(block.addr().is_multiple_of(layout.align()) && mi_usable_size(block.cast()) >= layout.size());
                block.write_bytes(mark, layout.size());
                live.push((block, layout, mark));
                while live.len() > random.random_range(0..5000) {
                    let (block, layout, mark) = live.swap_remove(random.random_range(0..live.len()));
                    assert!(std::slice::from_raw_parts(block, layout.size()).iter().all(|&byte| byte == mark));
                    dealloc(block, layout);
                }
            }
        });
    }
}
