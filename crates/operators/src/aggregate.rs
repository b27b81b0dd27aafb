//! Groups rows by key, with DataFusion's accumulators and, for most types, its tables of keys.
//!
//! It differs from DataFusion's operator in two ways. Each call is fed values or states by itself, which lets
//! DISTINCT and plain aggregates share one pass. And a partial aggregate flushes at a size that is in the plan, and
//! never gives up, so its output depends on the data alone and a hot key always shrinks. Where a table of that size
//! merges hardly any rows, the next tables are small enough for the processor's cache.

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_plan::aggregates::group_values::GroupValues;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Function;
use crate::batches::{Batches, Pace};
use crate::encoded::{expanded, intern};
use crate::memory::Memory;
use crate::packed_keys::group_table;
use crate::selection::Selection;

/// A table has merged hardly any rows if it has at least this many groups for each hundred.
const USELESS_PERCENT: usize = 95;
const SMALL_TABLE_BYTES: u64 = 1 << 20;
/// Rows may come to repeat later, so a full table is tried again after this many times the rows of the last.
const SMALL_TABLES_FOR: usize = 16;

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
    /// Gives partial states whenever they reach this size, so a key may come out several times.
    Partial {
        flush_bytes: u64,
    },
    /// Gives partial states, once for each key.
    States,
    Values,
}

impl Aggregate {
    pub(crate) fn open(self, input: Batches, schema: &SchemaRef, output: Selection, memory: Memory) -> Result<Batches> {
        let (schema, mut pace) = (schema.clone(), Pace::new(input, memory.batch_rows()));
        let mut exhausted = false;
        // How many more rows are to go to small tables.
        let mut small_for: usize = 0;
        let mut next_flush = move || {
            if exhausted {
                return Ok(None);
            }
            let mut groups = Groups::new(&self, &schema)?;
            exhausted = loop {
                let Some(bytes) = pace.step(|rows| groups.grow(rows))? else { break true };
                match self.emit {
                    Emit::Partial { .. } if small_for > 0 && bytes as u64 >= SMALL_TABLE_BYTES => break false,
                    Emit::Partial { flush_bytes } if bytes as u64 >= flush_bytes || !memory.can_hold(bytes)? => {
                        break false;
                    }
                    Emit::Partial { .. } => {}
                    _ => memory.must_hold(bytes, "the state of an aggregate")?,
                }
            };
            small_for = match small_for {
                _ if groups.len() * 100 < groups.rows * USELESS_PERCENT => 0,
                0 => groups.rows * SMALL_TABLES_FOR,
                rows => rows.saturating_sub(groups.rows),
            };
            groups.emit(&output).map(Some)
        };
        Ok(Box::new(std::iter::from_fn(move || next_flush().transpose())))
    }
}

struct Groups<'a> {
    plan: &'a Aggregate,
    input: &'a SchemaRef,
    keys: Option<Box<dyn GroupValues>>,
    accumulators: Vec<Box<dyn GroupsAccumulator>>,
    group_of_row: Vec<usize>,
    /// How many rows have been added.
    rows: usize,
}

impl<'a> Groups<'a> {
    fn new(plan: &'a Aggregate, input: &'a SchemaRef) -> Result<Self> {
        let key_schema = input.project(&plan.keys)?.into();
        let keys = (!plan.keys.is_empty()).then(|| group_table(key_schema)).transpose()?;
        let accumulator = |Call { function, .. }: &Call| match keys {
            Some(_) => function.accumulators()?(),
            None => function.sparse_accumulators()?(),
        };
        let accumulators = plan.calls.iter().map(accumulator).try_collect()?;
        let mut groups = Self { plan, input, keys, accumulators, group_of_row: Vec::new(), rows: 0 };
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
        self.rows += rows.num_rows();
        let bytes = self.bytes();
        Ok((bytes, bytes / self.len() * (self.len() - before)))
    }

    fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        let arrays = |columns: &[usize]| {
            columns.iter().map(|&column| expanded(batch, self.input, column)).collect::<Result<Vec<_>>>()
        };
        match &mut self.keys {
            Some(keys) => intern(&mut **keys, batch, self.input, &self.plan.keys, &mut self.group_of_row)?,
            None => self.group_of_row.resize(batch.num_rows(), 0),
        }
        let groups = self.len();
        for (call, accumulator) in self.plan.calls.iter().zip(&mut self.accumulators) {
            match &call.feed {
                Feed::Values { columns, filter } => {
                    let filter = filter.map(|filter| true_rows(batch.column(filter)));
                    accumulator.update_batch(&arrays(columns)?, &self.group_of_row, filter.as_ref(), groups)?
                }
                Feed::States(columns) => accumulator.merge_batch(&arrays(columns)?, &self.group_of_row, groups)?,
            }
        }
        Ok(())
    }

    fn emit(mut self, output: &Selection) -> Result<RecordBatch> {
        let rows = self.len();
        if rows == 0 {
            return Ok(RecordBatch::new_empty(output.schema.clone()));
        }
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use arrow::datatypes::DataType::Int64;

    use super::*;
    use crate::expression::schema_of;
    use crate::tests::PLENTY;

    /// The number of groups in each table of a partial aggregate of these keys.
    fn tables(keys: impl Iterator<Item = i64>) -> Vec<usize> {
        let (schema, keys) = (schema_of([&Int64]), Arc::new(Int64Array::from_iter_values(keys)));
        let input = Box::new(std::iter::once(Ok(RecordBatch::try_new(schema.clone(), vec![keys]).unwrap())));
        let aggregate = Aggregate { keys: vec![0], calls: Vec::new(), emit: Emit::Partial { flush_bytes: 8 << 20 } };
        let output = aggregate.open(input, &schema, Selection::all(schema.clone()), PLENTY).unwrap();
        output.map(|batch| batch.unwrap().num_rows()).collect()
    }

    #[test]
    fn tables_are_small_only_while_a_full_one_merges_hardly_any_rows() {
        let unique = tables(0..1_000_000);
        assert!(unique[1..].iter().all(|groups| groups * 4 < unique[0]), "{unique:?}");
        // Keys that come round too seldom for a small table still get a full one.
        assert_eq!(tables((0..1_000_000).map(|row| row % 100_000)), [100_000]);
        let later_repeats = tables((0..500_000).chain((0..1_000_000).map(|row| row / 2)));
        assert!(later_repeats[1..].iter().any(|groups| groups * 2 > unique[0]), "{later_repeats:?}");
    }
}
