//! Keeps batches small in bytes as well as in rows.
//!
//! A row can be a megabyte, and an operator can repeat it or widen it. So what each operator gives is
//! [sliced](at_most), and an operator that may give much more than it takes is fed at a [`Pace`]. One that repeats
//! values names them, and [`picks`](crate::picks) makes the copies a batch at a time.
//!
//! Invariant: where a batch ends depends on the rows alone.

use std::iter;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, OffsetSizeTrait, RecordBatch, new_empty_array};
use arrow::compute::{concat, concat_batches};
use arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, Result};
use datafusion::physical_expr::{PhysicalExprRef, expressions::Literal};

pub(crate) const BATCH_ROWS: usize = 8192;
pub(crate) const BATCH_BYTES: usize = 4 << 20;
/// How large a batch may be if every row in it happens to be the widest.
pub(crate) const WORST_BATCH_BYTES: usize = 16 << 20;

/// Smaller constants may be thousands, in a list after IN, and are not copied there.
const WIDE_CONSTANT_BYTES: usize = 1 << 10;

const FIRST_STEP_ROWS: usize = 64;
const STEP_GROWTH: usize = 16;

pub(crate) type Batches = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

/// Opens an operator when its first batch is asked for.
pub(crate) fn later(open: impl FnOnce() -> Result<Batches> + Send + 'static) -> Batches {
    Box::new(iter::once_with(open).flat_map(|opened| opened.unwrap_or_else(|error| Box::new(iter::once(Err(error))))))
}

pub(crate) fn joined(parts: &[ArrayRef], data_type: &DataType) -> Result<ArrayRef> {
    let parts: Vec<&dyn Array> = parts.iter().filter(|part| !part.is_empty()).map(AsRef::as_ref).collect();
    Ok(if parts.is_empty() { new_empty_array(data_type) } else { concat(&parts)? })
}

/// What the rows take, without the rest of any buffers that they are a slice of.
pub(crate) fn bytes_of(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| bytes_in(column, 0..column.len())).sum()
}

pub(crate) fn bytes_in(array: &dyn Array, rows: Range<usize>) -> usize {
    fn span<Offset: OffsetSizeTrait>(offsets: &[Offset], rows: Range<usize>) -> Range<usize> {
        offsets[rows.start].as_usize()..offsets[rows.end].as_usize()
    }
    let viewed = |views: &[u128]| views.iter().map(|&view| 12 + view as u32 as usize).sum();
    let count = rows.len();
    if let Some(width) = array.data_type().primitive_width() {
        return count * width;
    }
    let contents = match array.data_type() {
        DataType::Boolean | DataType::Null => return count,
        DataType::Utf8 => span(array.as_string::<i32>().offsets(), rows).len(),
        DataType::LargeUtf8 => span(array.as_string::<i64>().offsets(), rows).len(),
        DataType::Binary => span(array.as_binary::<i32>().offsets(), rows).len(),
        DataType::LargeBinary => span(array.as_binary::<i64>().offsets(), rows).len(),
        DataType::Utf8View => viewed(&array.as_string_view().views()[rows]),
        DataType::BinaryView => viewed(&array.as_binary_view().views()[rows]),
        DataType::List(_) => bytes_in(array.as_list::<i32>().values(), span(array.as_list::<i32>().offsets(), rows)),
        DataType::Map(..) => bytes_in(array.as_map().entries(), span(array.as_map().offsets(), rows)),
        DataType::Struct(_) => array.as_struct().columns().iter().map(|field| bytes_in(field, rows.clone())).sum(),
        _ => array.to_data().get_slice_memory_size().unwrap_or(0) * count / array.len().max(1),
    };
    count * size_of::<i32>() + contents
}

/// The items of these lists or maps, without the rest of any that they are a slice of.
pub(crate) fn items_of(array: &dyn Array) -> Option<ArrayRef> {
    fn between<Offset: OffsetSizeTrait>(items: &dyn Array, offsets: &[Offset]) -> ArrayRef {
        items.slice(offsets[0].as_usize(), (offsets[offsets.len() - 1] - offsets[0]).as_usize())
    }
    Some(match array.data_type() {
        DataType::List(_) => between(array.as_list::<i32>().values(), array.as_list::<i32>().offsets()),
        DataType::LargeList(_) => between(array.as_list::<i64>().values(), array.as_list::<i64>().offsets()),
        DataType::Map(..) => between(array.as_map().entries(), array.as_map().offsets()),
        DataType::FixedSizeList(..) => array.as_fixed_size_list().values().clone(),
        _ => return None,
    })
}

/// The same rows in slices that keep to `most_rows` and to a batch's bytes, or that have one row.
pub(crate) fn at_most(most_rows: usize, mut input: Batches) -> Batches {
    let mut waiting: Vec<RecordBatch> = Vec::new();
    Box::new(iter::from_fn(move || {
        let batch = waiting.pop().map(Ok).or_else(|| input.next())?;
        Some(batch.map(|mut batch| {
            while batch.num_rows() > most_rows || batch.num_rows() > 1 && bytes_of(&batch) > BATCH_BYTES {
                let rows = batch.num_rows();
                // Slicing counts NULLs, so taking one batch at a time off a long one would cost the square of its length.
                let kept = if rows > most_rows { (rows / 2).next_multiple_of(most_rows) } else { rows / 2 };
                waiting.push(batch.slice(kept, rows - kept));
                batch = batch.slice(0, kept);
            }
            batch
        }))
    }))
}

/// The same rows in another order: small batches wait until they add up to a larger one, and others pass them.
pub(crate) fn without_small_batches(input: Batches) -> Batches {
    let mut input = input.fuse();
    let (mut waiting, mut rows, mut bytes) = (Vec::new(), 0, 0);
    let mut next = move || {
        while rows < BATCH_ROWS / 2
            && bytes < BATCH_BYTES / 2
            && let Some(batch) = input.next().transpose()?
        {
            if batch.num_rows() >= BATCH_ROWS / 8 || bytes_of(&batch) >= BATCH_BYTES / 8 {
                return Ok(Some(batch));
            }
            (rows, bytes) = (rows + batch.num_rows(), bytes + bytes_of(&batch));
            waiting.push(batch);
        }
        let small = std::mem::take(&mut waiting);
        (rows, bytes) = (0, 0);
        Ok(small.first().map(|first| concat_batches(first.schema_ref(), &small)).transpose()?)
    };
    Box::new(iter::from_fn(move || next().transpose()))
}

/// How many rows a batch may have, if they are drawn from these in any way and with any repeats.
pub(crate) fn rows_that_fit(columns: &[ArrayRef]) -> usize {
    let bytes: usize = columns.iter().map(|column| bytes_in(column, 0..column.len())).sum();
    let rows = columns.first().map_or(0, |column| column.len());
    let by_average = (BATCH_BYTES * rows).checked_div(bytes).unwrap_or(BATCH_ROWS);
    (WORST_BATCH_BYTES / widest_row(columns).max(1)).min(by_average).clamp(1, BATCH_ROWS)
}

/// How many rows these may be given at once. Most functions begin by copying a constant for each.
pub(crate) fn rows_for_constants<'a>(expressions: impl IntoIterator<Item = &'a PhysicalExprRef>) -> usize {
    fn constant_bytes(expression: &PhysicalExprRef) -> usize {
        match expression.downcast_ref::<Literal>() {
            Some(literal) => Some(literal.value().size()).filter(|&bytes| bytes >= WIDE_CONSTANT_BYTES).unwrap_or(0),
            None => expression.children().into_iter().map(constant_bytes).sum(),
        }
    }
    let bytes: usize = expressions.into_iter().map(constant_bytes).sum();
    (WORST_BATCH_BYTES / bytes.max(1)).clamp(1, BATCH_ROWS)
}

/// The widest values of the columns whose width varies, added up.
pub(crate) fn widest_row(columns: &[ArrayRef]) -> usize {
    let widest_value = |column: &ArrayRef| match column.data_type() {
        DataType::Utf8 => column.as_string::<i32>().offsets().lengths().max(),
        fixed if fixed.is_primitive() || *fixed == DataType::Boolean => None,
        _ => (0..column.len()).map(|row| bytes_in(column, row..row + 1)).max(),
    };
    columns.iter().filter_map(widest_value).sum()
}

/// Hands out an input in steps, each as long as the last one suggests will make a batch's worth of bytes.
pub(crate) struct Pace {
    input: Batches,
    rest: Option<RecordBatch>,
    step_rows: usize,
    /// For rows far wider than the last, which will probably grow as those did.
    step_bytes: usize,
    /// Falls to half of any step that is refused.
    most_rows: usize,
}

impl Pace {
    pub fn new(input: Batches, most_rows: usize) -> Self {
        Self { input, rest: None, step_rows: FIRST_STEP_ROWS, step_bytes: BATCH_BYTES / STEP_GROWTH, most_rows }
    }

    /// Does `work` on the next rows, of which there is at least one. It returns its result and how many bytes it
    /// made. If it refuses for want of memory, it is given fewer.
    pub fn step<T>(&mut self, mut work: impl FnMut(&RecordBatch) -> Result<(T, usize)>) -> Result<Option<T>> {
        loop {
            let Some(batch) = self.rest.take().map(Ok).or_else(|| self.input.next()).transpose()? else {
                return Ok(None);
            };
            if batch.num_rows() == 0 {
                continue;
            }
            let allowed = self.step_rows.clamp(1, self.most_rows);
            let bytes_of_first = |rows| batch.columns().iter().map(|column| bytes_in(column, 0..rows)).sum::<usize>();
            let mut rows = allowed.min(batch.num_rows());
            while rows > 1 && bytes_of_first(rows) > self.step_bytes {
                rows /= 2;
            }
            let taken = bytes_of_first(rows);
            reweave_functions::budget::forget_results();
            match work(&batch.slice(0, rows)) {
                Err(error) if is_overrun(&error) && rows > 1 => (self.rest, self.most_rows) = (Some(batch), rows / 2),
                Err(error) => return Err(error),
                Ok((result, bytes)) => {
                    self.rest = (rows < batch.num_rows()).then(|| batch.slice(rows, batch.num_rows() - rows));
                    self.step_rows = (BATCH_BYTES * rows / bytes.max(1)).min(allowed * STEP_GROWTH);
                    self.step_bytes = WORST_BATCH_BYTES * taken / bytes.max(1);
                    return Ok(Some(result));
                }
            }
        }
    }
}

/// Whether the same work may succeed on fewer rows.
pub(crate) fn is_overrun(error: &DataFusionError) -> bool {
    matches!(error.find_root(), DataFusionError::ResourcesExhausted(_))
}
