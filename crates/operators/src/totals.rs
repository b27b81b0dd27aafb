//! Counts, sums, minima and maxima of [narrow numbers](crate::narrow::numbers), with one row of states for each group.
//!
//! A row that is added touches one place in memory, where accumulators would each have an array and a pass of their own.
//! Calls that need the same state share it, as the counts of all columns without NULLs do.
//!
//! A sum has 64 bits. It takes a batch only if the ranges of all its batches show that it cannot overflow. Otherwise
//! the call's own accumulator takes that batch, and in the end these states as well.
//!
//! Invariant: the states are those that the accumulators alone would give.

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use itertools::{Itertools, izip};
use reweave_shuffle::{prefetch, with_wide_vectors};

use crate::aggregate::true_rows;
use crate::narrow::numbers::{Numbers, range_of_type};
use crate::{Call, Feed};

/// The values and states of this many rows stay in the cache from one pass to the next.
const TILE_ROWS: usize = 512;
const CACHED_BYTES: usize = 256 << 10;
const MOST_LANES_IN_A_PASS: usize = 6;

/// A column, and the one that says which of its rows count.
type Input = (usize, Option<usize>);

/// One number in each group's row. Those that are added up come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    Rows,
    /// How many rows had a value. It is added when the first has none.
    Values(Input),
    Sum(Input),
    Max(Input),
    Min(Input),
}

impl Lane {
    /// The state of a group without values. A minimum or maximum that has this as a value is left to its accumulator.
    fn empty(self) -> i64 {
        match self {
            Self::Max(_) => i64::MIN,
            Self::Min(_) => i64::MAX,
            _ => 0,
        }
    }

    fn input(self) -> Option<Input> {
        match self {
            Self::Rows => None,
            Self::Values(input) | Self::Sum(input) | Self::Max(input) | Self::Min(input) => Some(input),
        }
    }

    fn for_call(Call { function, feed }: &Call) -> Option<Self> {
        let (input, are_states) = match feed {
            Feed::Values { columns, filter } if columns.len() == 1 => ((columns[0], *filter), false),
            Feed::States(columns) if columns.len() == 1 => ((columns[0], None), true),
            _ => return None,
        };
        let [argument] = &function.arguments[..] else { return None };
        match (function.name.as_str(), &argument.data_type) {
            _ if function.distinct => None,
            ("count", _) => Some(if are_states { Self::Sum(input) } else { Self::Values(input) }),
            ("sum", DataType::Int64 | DataType::Decimal128(..)) => Some(Self::Sum(input)),
            ("max", values) => range_of_type(values).map(|_| Self::Max(input)),
            ("min", values) => range_of_type(values).map(|_| Self::Min(input)),
            _ => None,
        }
    }
}

pub(crate) struct Totals {
    /// Each call's lane, unless only its accumulator can compute it.
    calls: Vec<Option<Lane>>,
    /// In order, each with the greatest magnitude that it may have reached if it is a sum.
    lanes: Vec<(Lane, u64)>,
    states: Vec<i64>,
    groups: usize,
}

impl Totals {
    /// Without keys there is one group, which may have no rows.
    pub fn new(calls: &[Call], has_keys: bool) -> Self {
        let calls = calls.iter().map(Lane::for_call).collect_vec();
        let lanes = calls.iter().flatten().map(|&lane| if let Lane::Values(_) = lane { Lane::Rows } else { lane });
        let lanes = lanes.chain((!has_keys).then_some(Lane::Rows)).sorted().dedup();
        Self { lanes: lanes.map(|lane| (lane, 0)).collect(), calls, states: Vec::new(), groups: 0 }
    }

    pub fn computes(&self, call: usize) -> bool {
        self.calls[call].is_some()
    }

    pub fn bytes(&self) -> usize {
        self.states.capacity() * size_of::<i64>()
    }

    /// Adds the rows, of which `group_of_row` is empty if there are no keys. Returns for each call whether its accumulator
    /// must take them instead.
    pub fn add(&mut self, batch: &RecordBatch, group_of_row: &[usize], groups: usize) -> Vec<bool> {
        let rows = batch.num_rows();
        let inputs = self.calls.iter().flatten().filter_map(|lane| lane.input()).unique();
        let nulls = inputs.map(|input| (input, nulls_of(batch, input))).collect_vec();
        let nulls_in = |input: Input| nulls.iter().find(|it| it.0 == input).and_then(|it| it.1.clone());
        for lane in self.calls.clone() {
            if let Some(Lane::Values(input) | Lane::Sum(input)) = lane
                && nulls_in(input).is_some()
            {
                self.count_values_of(input);
            }
        }
        let empty = self.lanes.iter().map(|(lane, _)| lane.empty()).collect_vec();
        self.states.reserve((groups - self.groups) * empty.len());
        (self.groups..groups).for_each(|_| self.states.extend_from_slice(&empty));
        self.groups = groups;

        let (mut refused, mut loaded) = (Vec::new(), Vec::<(Input, Option<Numbers>)>::new());
        let mut load = |input: Input| match loaded.iter().find(|it| it.0 == input) {
            Some((_, numbers)) => numbers.clone(),
            None => loaded.push_mut((input, Numbers::of(batch.column(input.0), nulls_in(input)))).1.clone(),
        };
        let values_for = |(lane, reached): &mut (Lane, u64)| {
            let numbers = match *lane {
                Lane::Rows => Some(Numbers::constant(1)),
                Lane::Values(input) => Some(Numbers::constant(1).with_nulls(nulls_in(input))),
                Lane::Sum(input) => load(input).and_then(|numbers| {
                    let most = numbers.magnitude().checked_mul(rows as u64)?.checked_add(*reached)?;
                    *reached = i64::try_from(most).ok()? as u64;
                    Some(numbers)
                }),
                Lane::Max(input) | Lane::Min(input) => {
                    load(input).filter(|numbers| numbers.range.0 != lane.empty() && numbers.range.1 != lane.empty())
                }
            };
            refused.extend(numbers.is_none().then_some(*lane));
            numbers.unwrap_or(Numbers::constant(lane.empty()))
        };
        let values = self.lanes.iter_mut().map(values_for).collect_vec();
        self.update(&values, rows, group_of_row);
        self.calls.iter().map(|lane| lane.is_none_or(|lane| refused.contains(&lane))).collect()
    }

    fn place_of(&self, lane: Lane) -> Result<usize, usize> {
        self.lanes.binary_search_by_key(&lane, |it| it.0)
    }

    /// So far every row had a value. If rows are not counted, only a sum asks, and only whether there was any.
    fn count_values_of(&mut self, input: Input) {
        let Err(place) = self.place_of(Lane::Values(input)) else { return };
        let (counts_rows, width) = (self.place_of(Lane::Rows).is_ok(), self.lanes.len());
        let mut states = Vec::with_capacity(self.groups * (width + 1));
        for row in self.states.chunks(width) {
            states.extend(row[..place].iter().chain([if counts_rows { &row[0] } else { &1 }]).chain(&row[place..]));
        }
        self.states = states;
        self.lanes.insert(place, (Lane::Values(input), 0));
    }

    fn update(&mut self, numbers: &[Numbers], rows: usize, group_of_row: &[usize]) {
        let first_of = |is_later: fn(&Lane) -> bool| self.lanes.partition_point(|(lane, _)| !is_later(lane));
        let maxima = first_of(|lane| matches!(lane, Lane::Max(_) | Lane::Min(_)));
        let (minima, width) = (first_of(|lane| matches!(lane, Lane::Min(_))), self.lanes.len());
        let is_large = size_of_val(&self.states[..]) > CACHED_BYTES;
        let mut rooms = vec![[0; TILE_ROWS]; width];
        for start in (0..rows).step_by(TILE_ROWS) {
            let count = TILE_ROWS.min(rows - start);
            let values = izip!(numbers, &self.lanes, &mut rooms)
                .map(|(numbers, (lane, _), room)| numbers.part(start, lane.empty(), &mut room[..count]))
                .collect();
            let (groups, later) =
                group_of_row.get(start..).and_then(|it| it.split_at_checked(count)).unwrap_or_default();
            let mut tile = Tile { states: &mut self.states, values, groups, later: if is_large { later } else { &[] } };
            tile.fold(0..maxima, i64::wrapping_add);
            tile.fold(maxima..minima, i64::max);
            tile.fold(minima..width, i64::min);
        }
    }

    /// The call's state for each group, as an array of this type.
    pub fn states(&self, call: usize, data_type: &DataType) -> Result<ArrayRef> {
        let lane = self.calls[call].expect("it is computed here");
        let column = |lane: Lane| {
            let place = self.place_of(lane).ok()?;
            Some(self.states.chunks_exact(self.lanes.len()).map(|row| row[place]).collect_vec())
        };
        let counts = |input: Input| column(Lane::Values(input)).or_else(|| column(Lane::Rows));
        let unless = |states: &[i64], empty| BooleanBuffer::collect_bool(states.len(), |group| states[group] != empty);
        let states = if let Lane::Values(input) = lane { counts(input) } else { column(lane) }.expect("it has a lane");
        let valid = match lane {
            // Only a count has such a state, and it is never NULL.
            Lane::Sum(_) if *data_type == DataType::Int64 => None,
            Lane::Sum(input) => counts(input).map(|counts| unless(&counts, 0)),
            Lane::Max(_) | Lane::Min(_) => Some(unless(&states, lane.empty())),
            Lane::Rows | Lane::Values(_) => None,
        };
        let nulls = valid.map(NullBuffer::new).filter(|nulls| nulls.null_count() > 0);
        Numbers::new(states, (i64::MIN, i64::MAX), nulls).with_under_nulls(0).into_array(self.groups, data_type)
    }
}

/// The rows that do not count, if there are any.
fn nulls_of(batch: &RecordBatch, (column, filter): Input) -> Option<NullBuffer> {
    let dropped = filter.map(|filter| NullBuffer::new(true_rows(batch.column(filter)).into_parts().0));
    NullBuffer::union(batch.column(column).logical_nulls().as_ref(), dropped.as_ref()).filter(|it| it.null_count() > 0)
}

/// Some rows of a batch. If it has no groups, all are of the first.
struct Tile<'a> {
    states: &'a mut [i64],
    /// Each lane's.
    values: Vec<&'a [i64]>,
    groups: &'a [usize],
    /// The groups whose states are still to be brought into the cache for the next tile.
    later: &'a [usize],
}

impl Tile<'_> {
    fn fold(&mut self, lanes: std::ops::Range<usize>, merge: impl Fn(i64, i64) -> i64 + Copy) {
        if self.groups.is_empty() {
            return self.states[lanes.clone()].iter_mut().zip(&self.values[lanes]).for_each(|(state, values)| {
                *state = with_wide_vectors(
                    #[inline(always)]
                    || values.iter().copied().fold(*state, merge),
                )
            });
        }
        for first in lanes.clone().step_by(MOST_LANES_IN_A_PASS) {
            match lanes.end - first {
                1 => self.pass::<1>(first, merge),
                2 => self.pass::<2>(first, merge),
                3 => self.pass::<3>(first, merge),
                4 => self.pass::<4>(first, merge),
                5 => self.pass::<5>(first, merge),
                _ => self.pass::<MOST_LANES_IN_A_PASS>(first, merge),
            }
        }
    }

    #[inline(never)]
    fn pass<const LANES: usize>(&mut self, first: usize, merge: impl Fn(i64, i64) -> i64) {
        let (width, groups, later) = (self.values.len(), self.groups, std::mem::take(&mut self.later));
        let values: [&[i64]; LANES] = std::array::from_fn(|lane| &self.values[first + lane][..groups.len()]);
        let states = &mut *self.states;
        for (row, &group) in groups.iter().enumerate() {
            if let Some(&later) = later.get(row) {
                prefetch(&states[later * width]);
                prefetch(&states[later * width + width - 1]);
            }
            let states = &mut states[group * width + first..][..LANES];
            (0..LANES).for_each(|lane| states[lane] = merge(states[lane], values[lane][row]));
        }
    }
}
