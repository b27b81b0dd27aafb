//! Groups rows by key, with DataFusion's accumulators and, for most types, its tables of keys.
//!
//! It differs from DataFusion's operator in two ways. Each call is fed values or states by itself, which lets
//! DISTINCT and plain aggregates share one pass. And a partial aggregate flushes at a size that is in the plan, and
//! never gives up, so its output depends on the data alone and a hot key always shrinks. Where a table of that size
//! merges hardly any rows, the next tables are small enough for the processor's cache.
//!
//! Several DISTINCTs, and grouping sets, copy each row with NULL for some keys. A partial aggregate then has a table for
//! each copy, of only its other keys, which costs what grouping by those alone would. And where [a key has many values](crate::crowding),
//! the states of the calls beside a DISTINCT have a table of the keys alone.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, NullArray, RecordBatch, UInt32Array, new_null_array};
use arrow::buffer::NullBuffer;
use arrow::compute::{FilterBuilder, take_arrays};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_plan::aggregates::group_values::GroupValues;
use itertools::{Itertools, izip};
use reweave_tables::encoded::expanded;
use serde::{Deserialize, Serialize};

use crate::Function;
use crate::ascending_keys::table_for;
use crate::batches::{BATCH_ROWS, Batches, Pace, at_most, later};
use crate::crowding::Crowding;
use crate::encoded::{batch_of, intern};
use crate::memory::Memory;
use crate::selection::Selection;
use crate::totals::Totals;

/// A table has merged hardly any rows if it has at least this many groups for each hundred.
const USELESS_PERCENT: usize = 95;
const SMALL_TABLE_BYTES: usize = 1 << 20;
/// Rows may come to repeat later, so a full table is tried again after this many times the rows of the last.
const SMALL_TABLES_FOR: usize = 16;
/// Each batch looks through the tables for its own, so any further copies share one.
const MAX_TABLES: usize = 256;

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
        /// So many of the last keys are values for DISTINCT calls that skip NULLs. The states will be merged by the other keys,
        /// so they may as well come in a group whose values are NULL. The groups with values then have the states of no rows.
        values: usize,
    },
    /// Gives partial states, once for each key.
    States,
    Values,
}

impl Emit {
    pub fn partial(flush_bytes: u64) -> Self {
        Self::Partial { flush_bytes, values: 0 }
    }
}

impl Aggregate {
    fn keys_and_values(&self) -> (&[usize], &[usize]) {
        let values = if let Emit::Partial { values, .. } = self.emit { values } else { 0 };
        self.keys.split_at(self.keys.len() - values)
    }

    /// `copies` may be given for a partial aggregate. It has, for each copy of a row, the keys that are not always NULL.
    pub(crate) fn open(
        self,
        input: Batches,
        schema: &SchemaRef,
        copies: Vec<Vec<usize>>,
        output: Selection,
        memory: Memory,
    ) -> Result<Batches> {
        let (plan, schema, mut pace) =
            (Arc::new(self), schema.clone(), Pace::new(Box::new(input.fuse()), memory.batch_rows()));
        let key_sets = copies.into_iter().filter(|keys| !keys.is_empty()).take(MAX_TABLES).chain([plan.keys.clone()]);
        let mut tables = key_sets.map(|keys| Table::new(keys, &plan)).collect_vec();
        let copies = tables.len();
        if plan.keys.is_empty() {
            tables[0].groups(&plan, &schema)?;
        }
        let mut next_flush = move || {
            loop {
                if let Some(groups) = tables.iter_mut().find(|table| table.has_wrong_groups()).and_then(Table::flush) {
                    return Ok(Some(groups));
                }
                let grown = pace.step(|rows| {
                    let has_values = |&&key: &&usize| rows.column(key).logical_null_count() < rows.num_rows();
                    let needed = plan.keys.iter().filter(has_values).collect_vec();
                    let fits = |table: &Table| needed.iter().all(|key| table.keys.contains(key));
                    let index = tables[..copies - 1].iter().position(fits).unwrap_or(copies - 1);
                    Ok((index, add_to(&mut tables, index, rows, &plan, &schema)?))
                })?;
                let Some(grown) = grown else { break };
                let bytes: usize = tables.iter().map(|table| table.bytes).sum();
                match plan.emit {
                    Emit::Partial { .. } if tables[grown].small_for > 0 && tables[grown].bytes >= SMALL_TABLE_BYTES => {
                        return Ok(tables[grown].flush());
                    }
                    Emit::Partial { flush_bytes, .. } if bytes as u64 >= flush_bytes || !memory.can_hold(bytes)? => {
                        return Ok(tables
                            .iter_mut()
                            .filter(|it| it.groups.is_some())
                            .max_by_key(|it| it.bytes)
                            .and_then(Table::flush));
                    }
                    Emit::Partial { .. } => {}
                    _ => memory.must_hold(bytes, "the state of an aggregate")?,
                }
            }
            Ok(tables.iter_mut().find_map(Table::flush))
        };
        let flushed = std::iter::from_fn(move || next_flush().transpose());
        Ok(Box::new(flushed.flat_map(move |groups: Result<Groups>| {
            let output = output.clone();
            later(move || groups?.emit(output))
        })))
    }
}

/// Adds the rows to one of the tables. Returns the bytes that new groups account for.
fn add_to(
    tables: &mut Vec<Table>,
    index: usize,
    rows: &RecordBatch,
    plan: &Arc<Aggregate>,
    input: &SchemaRef,
) -> Result<usize> {
    let (shared, values) = plan.keys_and_values();
    let keys = tables[index].keys.iter().copied().filter(|key| shared.contains(key)).collect_vec();
    let (mut of_keys, mut valued) = (Growth::default(), rows.clone());
    if tables[index].crowding.is_crowded() {
        let own = tables.iter().position(|table| table.keys == keys).unwrap_or_else(|| {
            tables.push(Table::new(keys.clone(), plan));
            tables.len() - 1
        });
        of_keys = tables[own].grow(rows, plan, input)?;
        valued = with_some_value(rows, values, &plan.keys)?;
    }
    let table = &mut tables[index];
    let growth = if valued.num_rows() > 0 { table.grow(&valued, plan, input)? } else { Growth::default() };
    table.crowding.note(rows, &keys, growth.groups, of_keys.groups)?;
    Ok(growth.bytes + of_keys.bytes)
}

/// The rows that are not NULL in all the `values`. The columns that are not `wanted` may be left out.
fn with_some_value(rows: &RecordBatch, values: &[usize], wanted: &[usize]) -> Result<RecordBatch> {
    let valid = values.iter().map(|&value| rows.column(value).logical_nulls().map(NullBuffer::into_inner));
    let valid = valid.reduce(|some, more| Some(&some? | &more?)).flatten();
    let Some(valid) = valid.filter(|valid| valid.count_set_bits() < valid.len()) else { return Ok(rows.clone()) };
    let kept = FilterBuilder::new(&BooleanArray::new(valid, None)).optimize().build();
    let column = |(at, column): (usize, &ArrayRef)| match wanted.contains(&at) {
        true => kept.filter(column),
        false => Ok(Arc::new(NullArray::new(kept.count())) as ArrayRef),
    };
    batch_of(rows.columns().iter().enumerate().map(column).try_collect()?, kept.count())
}

/// The groups that some rows have added, and the bytes that those account for. Tables grow by doubling, so the difference
/// in size would not say that.
#[derive(Default)]
struct Growth {
    groups: usize,
    bytes: usize,
}

/// Takes the batches in which all but these keys are NULL.
struct Table {
    keys: Vec<usize>,
    groups: Option<Groups>,
    bytes: usize,
    /// How many more rows are to go to small tables.
    small_for: usize,
    /// While its keys are crowded, another table has their states, and this one's groups have none.
    crowding: Crowding,
}

impl Table {
    fn new(keys: Vec<usize>, plan: &Aggregate) -> Self {
        let has_values = plan.keys_and_values().1.iter().any(|value| keys.contains(value));
        let crowding = if has_values { Crowding::unknown() } else { Crowding::Uncrowded };
        Self { keys, groups: None, bytes: 0, small_for: 0, crowding }
    }

    fn groups(&mut self, plan: &Arc<Aggregate>, input: &SchemaRef) -> Result<&mut Groups> {
        let new = || Groups::new(plan.clone(), input.clone(), self.keys.clone(), !self.crowding.is_crowded());
        match &mut self.groups {
            Some(groups) => Ok(groups),
            place => Ok(place.insert(new()?)),
        }
    }

    fn grow(&mut self, rows: &RecordBatch, plan: &Arc<Aggregate>, input: &SchemaRef) -> Result<Growth> {
        let groups = self.groups(plan, input)?;
        let before = groups.len();
        groups.add(rows)?;
        groups.rows += rows.num_rows();
        let (bytes, all) = (groups.bytes(), groups.len());
        self.bytes = bytes;
        Ok(Growth { groups: all - before, bytes: bytes / all * (all - before) })
    }

    /// Whether its groups are from before its keys became crowded, or ceased to be.
    fn has_wrong_groups(&self) -> bool {
        self.groups.as_ref().is_some_and(|groups| groups.has_states == self.crowding.is_crowded())
    }

    fn flush(&mut self) -> Option<Groups> {
        let groups = self.groups.take()?;
        self.bytes = 0;
        self.small_for = match self.small_for {
            _ if groups.len() * 100 < groups.rows * USELESS_PERCENT => 0,
            0 => groups.rows * SMALL_TABLES_FOR,
            rows => rows.saturating_sub(groups.rows),
        };
        Some(groups)
    }
}

struct Groups {
    plan: Arc<Aggregate>,
    input: SchemaRef,
    /// The columns that `keys` holds. The plan's other keys are NULL in every group.
    key_columns: Vec<usize>,
    keys: Option<Box<dyn GroupValues>>,
    /// If not, it computes no call, and gives the states of no rows.
    has_states: bool,
    totals: Totals,
    /// Each call's, and whether it has been fed.
    accumulators: Vec<(Box<dyn GroupsAccumulator>, bool)>,
    group_of_row: Vec<usize>,
    /// How many rows have been added.
    rows: usize,
}

impl Groups {
    fn new(plan: Arc<Aggregate>, input: SchemaRef, key_columns: Vec<usize>, has_states: bool) -> Result<Self> {
        let key_schema = input.project(&key_columns)?.into();
        let keys = (!key_columns.is_empty()).then(|| table_for(key_schema)).transpose()?;
        let calls = if has_states { &plan.calls[..] } else { &[] };
        let totals = Totals::new(calls, keys.is_some());
        let accumulator = |(index, Call { function, .. }): (usize, &Call)| match keys {
            Some(_) if !totals.computes(index) => Ok((function.accumulators()?()?, false)),
            _ => Ok((function.sparse_accumulators()?()?, false)),
        };
        let accumulators = calls.iter().enumerate().map(accumulator).collect::<Result<_>>()?;
        let mut groups = Self {
            plan,
            input,
            key_columns,
            keys,
            has_states,
            totals,
            accumulators,
            group_of_row: Vec::new(),
            rows: 0,
        };
        if groups.keys.is_none() {
            // Accumulators learn of the one group only by being fed.
            groups.add(&RecordBatch::new_empty(groups.input.clone()))?;
        }
        Ok(groups)
    }

    fn len(&self) -> usize {
        self.keys.as_ref().map_or(1, |keys| keys.len())
    }

    fn bytes(&self) -> usize {
        let states: usize = self.accumulators.iter().map(|(accumulator, _)| accumulator.size()).sum();
        states + self.totals.bytes() + self.keys.as_ref().map_or(0, |keys| keys.size())
    }

    fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        // Several calls may take one column, which is expanded once.
        let mut known = batch.columns().to_vec();
        let mut arrays = |columns: &[usize]| {
            let expand = |&column: &usize| {
                known[column] = expanded(&known[column], self.input.field(column).data_type())?;
                Ok(known[column].clone())
            };
            columns.iter().map(expand).collect::<Result<Vec<_>>>()
        };
        match &mut self.keys {
            Some(keys) => intern(&mut **keys, batch, &self.input, &self.key_columns, &mut self.group_of_row)?,
            None => self.group_of_row.clear(),
        }
        let groups = self.len();
        let are_left = self.totals.add(batch, &self.group_of_row, groups);
        let calls = izip!(&self.plan.calls, &mut self.accumulators, are_left);
        for (call, (accumulator, is_fed), _) in calls.filter(|&(.., is_left)| is_left) {
            self.group_of_row.resize(batch.num_rows(), 0);
            *is_fed = true;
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

    /// The keys that it holds, and the columns of the calls that it computes.
    fn into_batch(mut self) -> Result<RecordBatch> {
        let rows = self.len();
        let mut columns = self.keys.take().map_or(Ok(Vec::new()), |mut keys| keys.emit(EmitTo::All))?;
        for (index, (mut accumulator, is_fed)) in self.accumulators.into_iter().enumerate() {
            if self.totals.computes(index) {
                let states = self.totals.states(index, &self.plan.calls[index].function.state_types()?[0])?;
                if !is_fed && self.plan.emit != Emit::Values {
                    columns.push(states);
                    continue;
                }
                accumulator.merge_batch(&[states], &(0..rows).collect_vec(), rows)?;
            }
            match self.plan.emit {
                Emit::Values => columns.push(accumulator.evaluate(EmitTo::All)?),
                _ => columns.extend(accumulator.state(EmitTo::All)?),
            }
        }
        batch_of(columns, rows)
    }

    fn emit(self, output: Selection) -> Result<Batches> {
        let (plan, input, key_columns) = (self.plan.clone(), self.input.clone(), self.key_columns.clone());
        let (has_states, held) = (self.has_states, self.into_batch()?);
        if has_states && key_columns == plan.keys {
            return Ok(Box::new(std::iter::once(output.of(&held))));
        }
        // The NULLs and the empty states may be far larger than the table, so they are made a batch at a time.
        let mut empty_states = Vec::new();
        if !has_states {
            let of_no_rows = Groups::new(plan.clone(), input.clone(), Vec::new(), true)?.into_batch()?;
            let copies = UInt32Array::from_value(0, held.num_rows().min(BATCH_ROWS));
            empty_states = take_arrays(of_no_rows.columns(), &copies, None)?;
        }
        let places = plan.keys.iter().map(|key| key_columns.iter().position(|held| held == key)).collect_vec();
        Ok(Box::new(at_most(BATCH_ROWS, Box::new(std::iter::once(Ok(held)))).map(move |batch| {
            let batch = batch?;
            output.build(batch.num_rows(), |index| match places.get(index) {
                Some(Some(place)) => Ok(batch.column(*place).clone()),
                Some(None) => Ok(new_null_array(input.field(plan.keys[index]).data_type(), batch.num_rows())),
                None if has_states => Ok(batch.column(index - places.len() + key_columns.len()).clone()),
                None => Ok(empty_states[index - places.len()].slice(0, batch.num_rows())),
            })
        })))
    }
}

/// A filter with false in place of NULL, since not every accumulator looks for NULLs there.
pub(crate) fn true_rows(filter: &ArrayRef) -> BooleanArray {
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
        let aggregate = Aggregate { keys: vec![0], calls: Vec::new(), emit: Emit::partial(8 << 20) };
        let output = aggregate.open(input, &schema, Vec::new(), Selection::all(schema.clone()), PLENTY).unwrap();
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
