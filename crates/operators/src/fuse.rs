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
use std::fmt;
use std::fs::File;
use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{DataType, FieldRef, Schema};
use bytesize::ByteSize;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::expressions::{CastExpr, TryCastExpr};
use datafusion::physical_expr::{PhysicalExpr, PhysicalExprRef};
use reweave_functions::meter;

use crate::batches::{Batches, bytes_in};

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
    let Some(lists) = values.as_list_opt::<i32>() else { return 2 * bytes_in(values, 0..values.len()) };
    let (start, end) = (lists.offsets()[0] as usize, lists.offsets()[lists.len()] as usize);
    working_bytes(&lists.values().slice(start, end - start)).max((end - start) * ITEM_BYTES)
}

/// What a value of this type takes even if it is NULL, where the query chooses that.
fn fixed_bytes(data_type: &DataType) -> usize {
    match data_type {
        DataType::FixedSizeBinary(bytes) => *bytes as usize,
        DataType::FixedSizeList(item, count) => fixed_bytes(item.data_type()).saturating_mul(*count as usize),
        DataType::List(item) => fixed_bytes(item.data_type()),
        DataType::Struct(fields) => fields.iter().map(|it| fixed_bytes(it.data_type())).fold(0, usize::saturating_add),
        other => other.primitive_width().unwrap_or(4),
    }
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
        let cast = self.0.downcast_ref().map(CastExpr::cast_type);
        if let Some(target) = cast.or_else(|| self.0.downcast_ref().map(TryCastExpr::cast_type)) {
            check_room_for(fixed_bytes(target).saturating_mul(batch.num_rows()))?;
        }
        let value = self.0.evaluate(batch)?;
        match &value {
            ColumnarValue::Array(array) if array.data_type().is_nested() => check_room_for(working_bytes(array))?,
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
