//! The last defence of a worker's memory: it stops a task that would otherwise take the process down.
//!
//! Everything else foresees what one expression or one operator takes. But a query chooses how many it has, and a
//! thousand may each copy the same wide value. So the allocator [counts](meter) what a task's thread really takes, and
//! each loop whose length the query chooses [checks](check) that count. The allocator cannot refuse by itself, because
//! it may not unwind.
//!
//! The fuse blows only if the worker is nearly full *and* this task is well over its memory, so a task is never
//! stopped for what a neighbour took. Invariant: it can fail a task, but has no say in what a task gives, since the
//! count does not repeat exactly.

use std::cell::Cell;
use std::fs::File;
use std::io::Read;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Array, AsArray};
use bytesize::ByteSize;
use datafusion::common::{Result, exec_err};
use reweave_functions::meter;

use crate::batches::{Batches, bytes_in, items_of};

/// The program itself may fill a worker that is smaller than this.
const LEAST_CEILING_BYTES: usize = 256 << 20;

/// What a sort, a cast or a Parquet writer may take for an item of a list, however small the item.
const ITEM_BYTES: usize = 32;

/// The size at which the process is nearly full.
static CEILING: AtomicUsize = AtomicUsize::new(usize::MAX);

thread_local! {
    static ALLOWED: Cell<usize> = const { Cell::new(usize::MAX) };
}

/// Leaves an eighth for what is allocated between two checks.
pub fn protect_worker_of(bytes: usize) {
    CEILING.store((bytes / 8 * 7).max(LEAST_CEILING_BYTES), Relaxed);
}

/// The size of this process, where the system tells it. It allocates nothing.
pub fn resident_bytes() -> Option<usize> {
    let mut text = [0; 128];
    let length = File::open("/proc/self/statm").ok()?.read(&mut text).ok()?;
    let pages: usize = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
    // SAFETY: it only reads a constant.
    Some(pages * unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize)
}

/// Arms the fuse for a task that may use `memory`. The count starts anew for each batch, because what a sink
/// allocates may be freed by another thread, and would count for ever.
pub(crate) fn guard(mut batches: Batches, memory: u64) -> Batches {
    Box::new(std::iter::from_fn(move || {
        meter::begin_anew();
        ALLOWED.set(memory as usize / 2 * 3);
        let batch = batches.next();
        ALLOWED.set(usize::MAX);
        batch
    }))
}

pub(crate) fn check() -> Result<()> {
    check_room_for(0)
}

/// Also counts `bytes` that are about to be taken at once.
pub(crate) fn check_room_for(bytes: usize) -> Result<()> {
    let needed = meter::taken().saturating_add(bytes);
    if needed <= ALLOWED.get() || resident_bytes().unwrap_or(needed).saturating_add(bytes) <= CEILING.load(Relaxed) {
        return Ok(());
    }
    exec_err!(
        "a task needed over {} of memory at once, and was stopped to save its worker; use fewer columns or \
         expressions, filter out the widest rows, or give workers more --memory or fewer --slots",
        ByteSize(needed as u64)
    )
}

/// What the next step may need for these values. Columns and fields can all share one buffer until it copies each.
pub(crate) fn working_bytes(values: &dyn Array) -> usize {
    if let Some(fields) = values.as_struct_opt() {
        return fields.columns().iter().map(|field| working_bytes(field)).sum();
    }
    let Some(items) = items_of(values) else { return 2 * bytes_in(values, 0..values.len()) };
    working_bytes(&items).max(items.len() * ITEM_BYTES)
}

/// The same rows, for a step that encodes them, to compare or to shuffle them. It keeps a copy for each level of a list.
pub(crate) fn before_encoding(batches: Batches) -> Batches {
    fn copies(values: &dyn Array) -> usize {
        let own = bytes_in(values, 0..values.len()) + values.len() * ITEM_BYTES;
        match (items_of(values), values.as_struct_opt()) {
            (Some(items), _) => 2 * own + copies(&items),
            (_, Some(fields)) => own + fields.columns().iter().map(|field| copies(field)).sum::<usize>(),
            _ => own,
        }
    }
    Box::new(batches.map(|batch| {
        let batch = batch?;
        if batch.num_rows() == 1 {
            check_room_for(batch.columns().iter().map(|column| copies(column)).sum())?;
        }
        Ok(batch)
    }))
}
