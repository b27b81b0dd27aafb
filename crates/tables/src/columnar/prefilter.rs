//! Tests a scan's predicate on its own columns first, so that the other columns of a row group are read only from the first
//! row that passes to the last, and not at all if none does.
//!
//! Finer choices would save little, since a page must be decompressed for any one of its rows. The test decodes its
//! columns a second time, so it is made rarely while it spares little.
//!
//! Invariant: which row groups are tested depends only on the task's earlier ones, so the batches repeat.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::prep_null_mask_filter;
use arrow::datatypes::{DataType, Float32Type, Float64Type, Schema, SchemaRef};
use datafusion::physical_expr::utils::{collect_columns, reassign_expr_columns};
use datafusion::physical_expr::{PhysicalExprRef, conjunction_opt, split_conjunction};
use itertools::Itertools;

use crate::encoded::expanded;
use crate::pruning::prunable_part;
use crate::scan::Decoded;
use crate::types::plain;
use crate::{Result, Scan};

/// After this many tests in a row have failed to spare half of their rows, only one row group in `RETRY_ONE_IN` is tested.
const PATIENCE: usize = 2;
const RETRY_ONE_IN: usize = 16;

/// A task has one for all its files.
pub(crate) struct Prefilter {
    /// The columns that are tested, as ascending indexes into the table's schema.
    pub columns: Vec<usize>,
    schema: SchemaRef,
    condition: PhysicalExprRef,
    /// How many row groups have been read since a test last spared half of its rows.
    groups_since_gain: AtomicUsize,
}

impl Prefilter {
    /// Returns `None` if no part of the predicate is a plain comparison of stored columns.
    pub fn of(scan: &Scan) -> Option<Arc<Self>> {
        let layout = &scan.layout;
        let prunable = prunable_part(scan.predicate.as_ref()?, &layout.schema);
        let columns_of = |condition| collect_columns(condition).into_iter().map(|column| column.index()).collect_vec();
        let is_plain = |column: &usize| {
            let data_type = layout.schema.field(*column).data_type();
            !layout.partition_columns.contains(column) && !data_type.is_nested() && *data_type != DataType::Float16
        };
        let conditions = split_conjunction(&prunable)
            .into_iter()
            .filter(|condition| !columns_of(condition).is_empty() && columns_of(condition).iter().all(is_plain));
        let condition = conjunction_opt(conditions.cloned())?;
        let columns = collect_columns(&condition).iter().map(|column| column.index()).sorted().dedup().collect_vec();
        let nullable = |&column: &usize| layout.schema.field(column).clone().with_nullable(true);
        let schema = Arc::new(Schema::new(columns.iter().map(nullable).collect_vec()));
        let condition = reassign_expr_columns(condition, &schema).ok()?;
        Some(Arc::new(Self { columns, schema, condition, groups_since_gain: AtomicUsize::new(1) }))
    }

    /// Whether the other columns are better left unfetched until the test is made. This may only steer downloads, since it
    /// depends on how far they are ahead. S3 is slow to answer, so there the last test must have spared rows.
    pub fn expects_gain(&self, is_remote: bool) -> bool {
        self.groups_since_gain.load(Relaxed) < if is_remote { 1 } else { PATIENCE + 1 }
    }

    /// Returns a range within `rows` that holds all the rows that pass. `batches` has those rows of [`Self::columns`].
    pub fn narrow(&self, rows: Range<usize>, batches: impl Iterator<Item = Result<Decoded>>) -> Result<Range<usize>> {
        let since_gain = self.groups_since_gain.fetch_add(1, Relaxed);
        if since_gain > PATIENCE && !since_gain.is_multiple_of(RETRY_ONE_IN) {
            return Ok(rows);
        }
        let (mut first, mut end, mut at) = (None, rows.start, rows.start);
        for batch in batches {
            let batch = batch?;
            // If the test fails, nothing is skipped. The query may have a guard against the error, or else will meet it.
            let Some(passed) = self.test(&batch) else { return Ok(rows) };
            if let Some((start, stop)) = passed.set_slices().reduce(|(start, _), (_, stop)| (start, stop)) {
                (first, end) = (first.or(Some(at + start)), at + stop);
            }
            at += batch.rows;
            if first.is_some_and(|first| end - first > rows.len() / 2) {
                return Ok(rows);
            }
        }
        self.groups_since_gain.store(0, Relaxed);
        Ok(first.unwrap_or(end)..end)
    }

    fn test(&self, batch: &Decoded) -> Option<BooleanBuffer> {
        let columns = self.columns.iter().map(|&column| batch.columns[column].as_ref().map(canonical));
        let rows = RecordBatch::try_new(self.schema.clone(), columns.collect::<Option<_>>()?).ok()?;
        let passed = self.condition.evaluate(&rows).ok()?.into_array(batch.rows).ok()?;
        let passed = passed.as_boolean_opt()?;
        Some(if passed.nulls().is_some() { prep_null_mask_filter(passed) } else { passed.clone() }.into_parts().0)
    }
}

/// Arrow compares floats by their bits. In SQL, -0.0 is 0.0, and all NaNs are one. The condition expects no encodings.
fn canonical(column: &ArrayRef) -> ArrayRef {
    match column.data_type() {
        DataType::Float32 => Arc::new(
            column
                .as_primitive::<Float32Type>()
                .unary::<_, Float32Type>(|x| if x.is_nan() { f32::NAN } else { x + 0.0 }),
        ),
        DataType::Float64 => Arc::new(
            column
                .as_primitive::<Float64Type>()
                .unary::<_, Float64Type>(|x| if x.is_nan() { f64::NAN } else { x + 0.0 }),
        ),
        other => expanded(column, &plain(other)).unwrap_or_else(|_| column.clone()),
    }
}
