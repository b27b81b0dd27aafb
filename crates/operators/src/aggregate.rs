//! Groups rows by key, with DataFusion's accumulators and, for most types, its tables of keys.
//!
//! It differs from DataFusion's operator in two ways. Each call is fed values or states by itself, which lets
//! DISTINCT and plain aggregates share one pass. And a partial aggregate flushes at a size that is in the plan, and
//! never gives up, so its output depends on the data alone and a hot key always shrinks.

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_plan::aggregates::group_values::GroupValues;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::appetite::fixed_bytes;
use crate::batches::{BATCH_ROWS, Batches, Pace, bytes_of};
use crate::memory::Memory;
use crate::packed_keys::group_table;
use crate::selection::Selection;
use crate::{Function, fuse};

/// How often a call with DISTINCT or ORDER BY copies a value on the way to its result. One row can have any size.
const SORTED_COPIES: usize = 6;
/// The plan allows for narrower ones.
const WIDE_TYPE_BYTES: usize = 1 << 10;

/// Gives the keys, then each call's columns. With no keys it gives one row, even from none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Aggregate {
    pub keys: Vec<usize>,
    pub calls: Vec<Call>,
    pub emit: Emit,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub function: Function,
    pub feed: Feed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Feed {
    Values { columns: Vec<usize>, filter: Option<usize> },
    States(Vec<usize>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Emit {
    /// States, whenever they reach this size. So a key may come out several times.
    Partial {
        flush_bytes: u64,
    },
    /// States, once for each key.
    States,
    Values,
}

impl Aggregate {
    pub(crate) fn open(self, input: Batches, schema: &SchemaRef, output: Selection, memory: Memory) -> Result<Batches> {
        let (schema, mut pace) = (schema.clone(), Pace::new(input, BATCH_ROWS));
        let mut exhausted = false;
        let mut next_flush = move || {
            if exhausted {
                return Ok(None);
            }
            let mut groups = Groups::new(&self, &schema)?;
            exhausted = loop {
                let Some(bytes) = pace.step(|rows| groups.grow(rows))? else { break true };
                match self.emit {
                    Emit::Partial { flush_bytes } if bytes as u64 >= flush_bytes || !memory.can_hold(bytes)? => {
                        break false;
                    }
                    Emit::Partial { .. } => {}
                    _ => memory.must_hold(bytes, "the state of an aggregate")?,
                }
            };
            groups.emit(&output).map(Some)
        };
        Ok(Box::new(std::iter::from_fn(move || next_flush().transpose())))
    }
}

struct Groups<'a> {
    plan: &'a Aggregate,
    keys: Option<Box<dyn GroupValues>>,
    accumulators: Vec<Box<dyn GroupsAccumulator>>,
    group_of_row: Vec<usize>,
}

impl<'a> Groups<'a> {
    fn new(plan: &'a Aggregate, input: &SchemaRef) -> Result<Self> {
        let key_schema = input.project(&plan.keys)?.into();
        let keys = (!plan.keys.is_empty()).then(|| group_table(key_schema)).transpose()?;
        let accumulator = |Call { function, .. }: &Call| match keys {
            Some(_) => function.accumulators()?(),
            None => function.sparse_accumulators()?(),
        };
        let accumulators = plan.calls.iter().map(accumulator).try_collect()?;
        let mut groups = Self { plan, keys, accumulators, group_of_row: Vec::new() };
        if plan.keys.is_empty() {
            // Accumulators learn of the one group only by being fed.
            groups.add(&RecordBatch::new_empty(input.clone()))?;
        }
        Ok(groups)
    }

    fn len(&self) -> usize {
        self.keys.as_ref().map_or(1, |keys| keys.len())
    }

    fn bytes(&self) -> usize {
        let states: usize = self.accumulators.iter().map(|accumulator| accumulator.size()).sum();
        states + self.keys.as_ref().map_or(0, |keys| keys.size())
    }

    /// Adds the rows. Returns the size, and the part of it that the new groups account for. Tables grow by doubling,
    /// so the difference in size would not say that.
    fn grow(&mut self, rows: &RecordBatch) -> Result<(usize, usize)> {
        let before = self.len();
        self.add(rows)?;
        let bytes = self.bytes();
        Ok((bytes, bytes / self.len() * (self.len() - before)))
    }

    fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        let arrays = |columns: &[usize]| columns.iter().map(|&column| batch.column(column).clone()).collect::<Vec<_>>();
        match &mut self.keys {
            Some(keys) => keys.intern(&arrays(&self.plan.keys), &mut self.group_of_row)?,
            None => self.group_of_row.resize(batch.num_rows(), 0),
        }
        let groups = self.len();
        for (call, accumulator) in self.plan.calls.iter().zip(&mut self.accumulators) {
            let sorts_values = call.function.distinct || !call.function.order.is_empty();
            let is_unbounded = sorts_values && batch.num_rows() == 1;
            fuse::check_room_for(if is_unbounded { SORTED_COPIES * bytes_of(batch) } else { 0 })?;
            match &call.feed {
                Feed::Values { columns, filter } => {
                    let filter = filter.map(|filter| true_rows(batch.column(filter)));
                    accumulator.update_batch(&arrays(columns), &self.group_of_row, filter.as_ref(), groups)?
                }
                Feed::States(columns) => accumulator.merge_batch(&arrays(columns), &self.group_of_row, groups)?,
            }
        }
        Ok(())
    }

    fn emit(mut self, output: &Selection) -> Result<RecordBatch> {
        let rows = self.len();
        if rows == 0 {
            return Ok(RecordBatch::new_empty(output.schema.clone()));
        }
        // A group without a value has no state, but its NULL takes the whole width of its type, and is copied twice.
        let arguments = self.plan.calls.iter().flat_map(|call| &call.function.arguments);
        let widths = arguments.map(|argument| fixed_bytes(&argument.data_type));
        fuse::check_room_for(3 * rows * widths.filter(|&bytes| bytes > WIDE_TYPE_BYTES).sum::<usize>())?;
        let mut columns = self.keys.take().map_or(Ok(Vec::new()), |mut keys| keys.emit(EmitTo::All))?;
        for mut accumulator in self.accumulators {
            match self.plan.emit {
                Emit::Values => columns.push(accumulator.evaluate(EmitTo::All)?),
                _ => columns.extend(accumulator.state(EmitTo::All)?),
            }
        }
        output.build(rows, |index| Ok(columns[index].clone()))
    }
}

/// A filter with false in place of NULL, since not every accumulator looks for NULLs there.
pub(crate) fn true_rows(filter: &ArrayRef) -> arrow::array::BooleanArray {
    let filter = filter.as_boolean();
    if arrow::array::Array::null_count(filter) > 0 {
        arrow::compute::prep_null_mask_filter(filter)
    } else {
        filter.clone()
    }
}
