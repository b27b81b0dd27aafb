//! How much memory a task's operators may hold. What happens when one needs more is in [`spill`](crate::spill).
//!
//! Invariant: operators are held to the limit in the plan, and not to what the worker happens to have. So a rerun
//! spills at the same row on any worker, and gives the same bytes.

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use bytesize::ByteSize;
use datafusion::common::{DataFusionError, Result, exec_datafusion_err};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::batches::{BATCH_ROWS, Batches, bytes_of, joined, later};
use crate::selection::Selection;

/// What a worker gives one attempt.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Limits {
    pub memory: u64,
    /// Whether no worker with the planned memory is left. The task must then fit this one's, although its rows change
    /// their order.
    pub may_spill_early: bool,
    /// How many steps smaller its batches and parts must be, because its process has been killed for their size. This
    /// changes the order of its rows too, so the scheduler gives a rerun the same number.
    pub shrinks: u8,
    /// What it may download ahead of its scan, besides its memory.
    pub ahead_bytes: Option<u32>,
    /// Whether it reads its files through the cache.
    pub uses_cache: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Memory {
    /// The memory that the stage was planned for.
    pub planned: u64,
    /// What this worker has for the task.
    pub actual: u64,
    pub shrinks: u8,
}

impl Memory {
    pub fn new(planned: u64, Limits { memory: actual, may_spill_early, shrinks, .. }: Limits) -> Self {
        Self { planned: if may_spill_early { planned.min(actual) } else { planned }, actual, shrinks }
    }

    /// The most rows that an expression, a join or a scan may work on at once.
    pub fn batch_rows(self) -> usize {
        [BATCH_ROWS, 32, 1][usize::from(self.shrinks)]
    }

    /// Whether an operator may hold this many bytes of rows, given that its working space is up to twice as much again.
    /// A worker with less memory than was planned fails the attempt instead, because spilling earlier would give other
    /// bytes than its peers.
    pub fn can_hold(self, bytes: usize) -> Result<bool> {
        match bytes as u64 * 3 {
            needed if needed > self.planned => Ok(false),
            needed if needed > self.actual => Err(DataFusionError::External(Error::NeedsMemory(self.planned).into())),
            _ => Ok(true),
        }
    }

    pub fn must_hold(self, bytes: usize, what: &str) -> Result<()> {
        self.can_hold(bytes)?.then_some(()).ok_or_else(|| DataFusionError::ResourcesExhausted(what.to_owned()))
    }

    /// Runs an operator on rows that cannot be divided, which `rows` names for the user. It may hold twice the usual
    /// limit, at the risk of lacking working space, since the alternative is to fail the job.
    pub fn indivisible(self, open: impl FnOnce(Self) -> Result<Batches> + Send + 'static, rows: String) -> Batches {
        let explain = move |error: DataFusionError| match error.find_root() {
            DataFusionError::ResourcesExhausted(what) => exec_datafusion_err!(
                "{rows} cannot be split, and does not fit in {} as {what}; \
                 filter those rows out, or give workers more --memory",
                ByteSize(self.planned)
            ),
            _ => error,
        };
        let output = later(move || open(Self { planned: self.planned * 2, actual: self.actual * 2, ..self }));
        Box::new(output.map(move |batch| batch.map_err(&explain)))
    }
}

/// Reads `batches` to the end, and returns them as one. Each column's parts are freed as soon as they have been
/// concatenated.
pub(crate) fn collect(
    batches: impl Iterator<Item = Result<RecordBatch>>,
    schema: &SchemaRef,
    memory: Memory,
    what: &str,
) -> Result<RecordBatch> {
    let (mut parts, rows) = collect_parts(batches, schema, memory, what)?;
    Selection::all(schema.clone())
        .build(rows, |index| joined(&std::mem::take(&mut parts[index]), schema.field(index).data_type()))
}

/// Reads `batches` to the end. Returns the parts of each column, none of them empty, and the number of rows.
pub(crate) fn collect_parts(
    batches: impl Iterator<Item = Result<RecordBatch>>,
    schema: &SchemaRef,
    memory: Memory,
    what: &str,
) -> Result<(Vec<Vec<ArrayRef>>, usize)> {
    let mut parts: Vec<Vec<ArrayRef>> = vec![Vec::new(); schema.fields().len()];
    let (mut rows, mut bytes) = (0, 0);
    for batch in batches.filter_ok(|batch| batch.num_rows() > 0) {
        let batch = batch?;
        rows += batch.num_rows();
        bytes += bytes_of(&batch);
        memory.must_hold(bytes, what)?;
        parts.iter_mut().zip(batch.columns()).for_each(|(parts, column)| parts.push(column.clone()));
    }
    Ok((parts, rows))
}
