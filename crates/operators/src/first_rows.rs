//! `first_value(x ORDER BY ...)` and `last_value` of many groups. The first is also what `arg_min`, `max_by` and `DISTINCT ON` become.
//!
//! DataFusion's keeps a list of boxed values for each group. Here a group has only the place of its leading row.
//!
//! Invariant: of equal rows the earliest is the first and the latest is the last, whatever the value's type. So calls with one order
//! take one row. The state is DataFusion's: the value, the order's keys, and whether there was a row.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array, new_null_array};
use arrow::compute::{interleave, take_arrays};
use arrow::row::{Row, RowConverter, Rows, SortField};
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use itertools::Itertools;

use crate::Function;
use crate::batches::bytes_in;

/// A chunk, and a row of it. The first chunk starts with a row of NULLs, which stands for no row.
type Place = (u32, u32);
const NO_ROW: Place = (0, 0);
const SPARE_BYTES: usize = 4 << 10;

pub(crate) struct FirstRows {
    converter: RowConverter,
    is_last: bool,
    ignore_nulls: bool,
    leaders: Vec<Place>,
    chunks: Vec<Chunk>,
    /// The size of all chunks, and the size at which the rows that no longer lead are dropped.
    bytes: usize,
    tidy_at_bytes: usize,
}

/// Rows that lead their groups, or once did.
struct Chunk {
    columns: Vec<ArrayRef>,
    keys: Rows,
}

impl FirstRows {
    pub fn computes(function: &Function) -> bool {
        let keys = function.arguments.iter().skip(1).map(|key| SortField::new(key.data_type.clone()));
        matches!(function.name.as_str(), "first_value" | "last_value")
            && !function.distinct
            && !function.order.is_empty()
            && function.order.iter().map(|key| key.column).eq(1..function.arguments.len())
            && RowConverter::supports_fields(&keys.collect_vec())
    }

    pub fn new(function: &Function) -> Result<Self> {
        let types = function.arguments.iter().map(|argument| &argument.data_type);
        let keys = function.order.iter().zip(types.clone().skip(1));
        let fields = keys.map(|(key, data_type)| SortField::new_with_options(data_type.clone(), key.options()));
        let (converter, ignore_nulls) = (RowConverter::new(fields.collect())?, function.ignore_nulls);
        let mut this = Self {
            converter,
            is_last: function.name == "last_value",
            ignore_nulls,
            leaders: Vec::new(),
            chunks: Vec::new(),
            bytes: 0,
            tidy_at_bytes: SPARE_BYTES,
        };
        this.keep(types.map(|data_type| new_null_array(data_type, 1)).collect())?;
        Ok(this)
    }

    fn keep(&mut self, columns: Vec<ArrayRef>) -> Result<()> {
        let keys = self.converter.convert_columns(&columns[1..])?;
        // Keys are held twice. Capacities are not counted, since a rerun must find the same size.
        self.bytes +=
            columns.iter().chain(&columns[1..]).map(|it| bytes_in(it, 0..it.len()) + 4 * it.len() + 128).sum::<usize>();
        self.chunks.push(Chunk { columns, keys });
        Ok(())
    }

    fn gather(&self, places: &[Place], columns: usize) -> Result<Vec<ArrayRef>> {
        let places = places.iter().map(|&(chunk, row)| (chunk as usize, row as usize)).collect_vec();
        let parts = |column: usize| self.chunks.iter().map(|chunk| &*chunk.columns[column]).collect_vec();
        Ok((0..columns).map(|column| interleave(&parts(column), &places)).try_collect()?)
    }

    fn drop_former_leaders(&mut self) -> Result<()> {
        let mut kept = vec![NO_ROW];
        for (leader, row) in self.leaders.iter_mut().filter(|leader| **leader != NO_ROW).zip(1..) {
            kept.push(std::mem::replace(leader, (0, row)));
        }
        let columns = self.gather(&kept, self.chunks[0].columns.len())?;
        (self.chunks, self.bytes) = (Vec::new(), 0);
        self.keep(columns)
    }
}

impl GroupsAccumulator for FirstRows {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        self.leaders.resize(count, NO_ROW);
        let (keys, new) = (self.converter.convert_columns(&columns[1..])?, self.chunks.len() as u32);
        let (mut winners, is_last) = (Vec::<u32>::new(), self.is_last);
        let beats = |row: Row, leader: Row| (row < leader) != is_last;
        let ignored = columns[0].logical_nulls().filter(|_| self.ignore_nulls);
        for (row, &group) in groups.iter().enumerate() {
            let passes = filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row));
            if !passes || ignored.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
                continue;
            }
            let leader @ (chunk, at) = self.leaders[group];
            if chunk == new {
                if beats(keys.row(row), keys.row(winners[at as usize] as usize)) {
                    winners[at as usize] = row as u32;
                }
            } else if leader == NO_ROW || beats(keys.row(row), self.chunks[chunk as usize].keys.row(at as usize)) {
                self.leaders[group] = (new, winners.len() as u32);
                winners.push(row as u32);
            }
        }
        if !winners.is_empty() {
            self.keep(take_arrays(columns, &UInt32Array::from(winners), None)?)?;
        }
        if self.bytes > self.tidy_at_bytes {
            self.drop_former_leaders()?;
            self.tidy_at_bytes = self.size() * 2 + SPARE_BYTES;
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        let (has_row, columns) = states.split_last().expect("a state has columns");
        self.update_batch(columns, groups, Some(has_row.as_boolean()), count)
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        let leaders = groups.take_needed(&mut self.leaders);
        Ok(self.gather(&leaders, 1)?.remove(0))
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        let leaders = groups.take_needed(&mut self.leaders);
        let mut state = self.gather(&leaders, self.chunks[0].columns.len())?;
        state.push(Arc::new(BooleanArray::from(leaders.iter().map(|&leader| leader != NO_ROW).collect_vec())));
        Ok(state)
    }

    fn convert_to_state(&self, _: &[ArrayRef], _: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        datafusion::common::not_impl_err!("our aggregates never skip their partial step")
    }

    fn size(&self) -> usize {
        self.bytes + self.leaders.len() * size_of::<Place>()
    }
}
