//! The last defence of a worker's memory: it stops a task that would otherwise take the process down.
//!
//! Everything else foresees what one expression or one operator takes. But a query chooses how many it has, and a
//! thousand may each copy the same wide value. So the allocator [counts](count) what a task's thread really takes, and
//! each loop whose length the query chooses [checks](check) that count. The allocator cannot refuse by itself, because
//! it may not unwind.
//!
//! The fuse blows only if the worker is nearly full *and* this task is well over its memory, so a task is never
//! stopped for what a neighbour took. Invariant: it can fail a task, but has no say in what a task gives, since the
//! count does not repeat exactly.

use std::cell::Cell;
use std::fmt;
use std::fs::File;
use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, FieldRef, Schema};
use bytesize::ByteSize;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::{PhysicalExpr, PhysicalExprRef};

use crate::batches::{Batches, bytes_in};

/// The program itself may fill a worker that is smaller than this.
const LEAST_CEILING_BYTES: usize = 256 << 20;

/// The size at which the process is nearly full.
static CEILING: AtomicUsize = AtomicUsize::new(usize::MAX);

thread_local! {
    /// What this thread has allocated and not freed, since its task was last asked for a batch.
    static TAKEN: Cell<usize> = const { Cell::new(0) };
    static ALLOWED: Cell<usize> = const { Cell::new(usize::MAX) };
}

/// Leaves an eighth for what is allocated between two checks.
pub fn protect_worker_of(bytes: usize) {
    CEILING.store((bytes / 8 * 7).max(LEAST_CEILING_BYTES), Relaxed);
}

/// For the allocator to call with each change.
#[inline]
pub fn count(bytes: isize) {
    TAKEN.set(TAKEN.get().saturating_add_signed(bytes));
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
        TAKEN.set(0);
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
    let needed = TAKEN.get() + bytes;
    if needed <= ALLOWED.get() || resident_bytes().unwrap_or(needed) + bytes <= CEILING.load(Relaxed) {
        return Ok(());
    }
    exec_err!(
        "a task needed over {} of memory at once, and was stopped to save its worker; use fewer columns or \
         expressions, filter out the widest rows, or give workers more --memory or fewer --slots",
        ByteSize(needed as u64)
    )
}

/// The same expression, with a check after each step of it.
pub(crate) fn fused(expression: PhysicalExprRef) -> Result<PhysicalExprRef> {
    // Columns and constants take nothing, and DataFusion has faster paths when it can see them.
    let wrap = |node: PhysicalExprRef| match node.children().is_empty() {
        true => Ok(Transformed::no(node)),
        false => Ok(Transformed::yes(Arc::new(Fused(node)) as _)),
    };
    expression.transform_up(wrap).data()
}

#[derive(Debug, Eq)]
struct Fused(PhysicalExprRef);

impl PhysicalExpr for Fused {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let value = self.0.evaluate(batch)?;
        match &value {
            // A struct's fields can all share one buffer, until the next step copies each.
            ColumnarValue::Array(array) if matches!(array.data_type(), DataType::Struct(_)) => {
                check_room_for(bytes_in(array, 0..array.len()))?
            }
            _ => check()?,
        }
        Ok(value)
    }

    fn data_type(&self, input: &Schema) -> Result<DataType> {
        self.0.data_type(input)
    }

    fn nullable(&self, input: &Schema) -> Result<bool> {
        self.0.nullable(input)
    }

    fn return_field(&self, input: &Schema) -> Result<FieldRef> {
        self.0.return_field(input)
    }

    fn children(&self) -> Vec<&PhysicalExprRef> {
        vec![&self.0]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<PhysicalExprRef>) -> Result<PhysicalExprRef> {
        Ok(Arc::new(Self(children.remove(0))))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt_sql(f)
    }
}

impl fmt::Display for Fused {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Not derived: Rust cannot compare trait objects through a field.
impl PartialEq for Fused {
    fn eq(&self, other: &Self) -> bool {
        self.0.eq(&other.0)
    }
}

impl std::hash::Hash for Fused {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.0.hash(state)
    }
}
