//! Counts, sums, minima and maxima of [narrow numbers](crate::narrow::numbers), with one row of states for each group.
//!
//! A row that is added touches one place in memory, where accumulators would each have an array and a pass of their own.
//! Calls that need the same state share it, as the counts of all columns without NULLs do.
//!
//! A sum has 64 bits. It takes a batch only if the ranges of all its batches show that it cannot overflow. Otherwise
//! the call's own accumulator takes that batch, and in the end these states as well.
//!
//! Invariant: the states are those that the accumulators alone would give.

use std::array::from_fn;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use itertools::{Itertools, izip};
use reweave_shuffle::{prefetch, with_wide_vectors};

use crate::aggregate::true_rows;
use crate::narrow::numbers::{Numbers, range_of_type};
use crate::{Call, Feed};

/// The values of this many rows stay in the first cache until they are added.
const TILE_ROWS: usize = 512;
const CACHED_BYTES: usize = 256 << 10;
const ROWS_AHEAD: usize = 24;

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

    /// A minimum is kept with these bits flipped, which makes it a maximum.
    fn flip(self) -> i64 {
        -i64::from(matches!(self, Self::Min(_)))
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
        let empty = self.lanes.iter().map(|(lane, _)| lane.empty() ^ lane.flip()).collect_vec();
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
        let (width, sums) = (self.lanes.len(), self.lanes.partition_point(|(lane, _)| lane.empty() == 0));
        let flips = self.lanes.iter().map(|(lane, _)| lane.flip()).collect_vec();
        let is_large = size_of_val(&self.states[..]) > CACHED_BYTES;
        // Where most rows are NULL, as in the columns of a pivot, only the others are visited.
        let few_valid = |lane: usize| {
            numbers[lane].nulls.as_ref().filter(|nulls| !group_of_row.is_empty() && 2 * nulls.null_count() > rows)
        };
        let (sparse, dense): (Vec<_>, Vec<_>) = (0..width).partition(|&lane| few_valid(lane).is_some());
        for lane in sparse {
            for row in few_valid(lane).expect("it is sparse").valid_indices() {
                let (state, value) = (&mut self.states[group_of_row[row] * width + lane], numbers[lane].at(row));
                *state = if lane < sums { *state + value } else { (*state).max(value ^ flips[lane]) };
            }
        }
        let neighbours = dense.chunk_by(|lane, next| lane + 1 == *next).map(|run| run[0]..run[0] + run.len());
        let (neighbours, mut rooms) = (neighbours.collect_vec(), vec![[0; TILE_ROWS]; dense.len()]);
        for start in (0..rows).step_by(TILE_ROWS) {
            let (count, mut values) = (TILE_ROWS.min(rows - start), vec![&[][..]; width]);
            for (&lane, room) in dense.iter().zip(&mut rooms) {
                values[lane] = numbers[lane].part(start, self.lanes[lane].0.empty(), &mut room[..count]);
            }
            let groups = group_of_row.get(start..).unwrap_or_default();
            let later = groups.get(ROWS_AHEAD..).filter(|_| is_large).unwrap_or_default();
            let groups = &groups[..count.min(groups.len())];
            let mut tile = Tile { states: &mut self.states, values, flips: &flips, groups, later };
            for lanes in &neighbours {
                let middle = sums.clamp(lanes.start, lanes.end);
                tile.fold(lanes.start..middle, middle..lanes.end);
            }
        }
    }

    /// The call's state for each group, as an array of this type.
    pub fn states(&self, call: usize, data_type: &DataType) -> Result<ArrayRef> {
        let lane = self.calls[call].expect("it is computed here");
        let column = |lane: Lane| {
            let place = self.place_of(lane).ok()?;
            Some(self.states.chunks_exact(self.lanes.len()).map(|row| row[place] ^ lane.flip()).collect_vec())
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

/// Some rows of a batch.
struct Tile<'a> {
    states: &'a mut [i64],
    /// Each lane's values, unless it has been updated by itself, and its [`Lane::flip`].
    values: Vec<&'a [i64]>,
    flips: &'a [i64],
    /// Each row's group. Without keys there are none.
    groups: &'a [usize],
    /// For each row, a later one's group, whose states are to be brought into the cache.
    later: &'a [usize],
}

impl Tile<'_> {
    fn fold(&mut self, mut sums: Range<usize>, mut extremes: Range<usize>) {
        if self.groups.is_empty() {
            return with_wide_vectors(
                #[inline(always)]
                || {
                    for (lane, (state, values, flip)) in izip!(&mut *self.states, &self.values, self.flips).enumerate()
                    {
                        *state = match sums.contains(&lane) {
                            true => values.iter().fold(*state, |sum, value| sum + value),
                            false => values.iter().fold(*state, |most, value| most.max(value ^ flip)),
                        };
                    }
                },
            );
        }
        macro_rules! passes {
            ($($sums:literal)*) => {
                [$([Self::pass::<$sums, 0>, Self::pass::<$sums, 1>, Self::pass::<$sums, 2>, Self::pass::<$sums, 3>]),*]
            };
        }
        let passes = passes!(0 1 2 3 4 5 6);
        while !sums.is_empty() || !extremes.is_empty() {
            let counts = (sums.len().min(passes.len() - 1), extremes.len().min(passes[0].len() - 1));
            passes[counts.0][counts.1](self, sums.start, extremes.start);
            (sums.start, extremes.start) = (sums.start + counts.0, extremes.start + counts.1);
        }
    }

    /// Updates this many sums and extremes, from these lanes on.
    fn pass<const SUMS: usize, const EXTREMES: usize>(&mut self, first_sum: usize, first_extreme: usize) {
        let (width, groups) = (self.values.len(), self.groups);
        let added: [&[i64]; SUMS] = from_fn(|lane| &self.values[first_sum + lane][..groups.len()]);
        let compared: [&[i64]; EXTREMES] = from_fn(|lane| &self.values[first_extreme + lane][..groups.len()]);
        let flips: [i64; EXTREMES] = from_fn(|lane| self.flips[first_extreme + lane]);
        let (states, later) = (&mut *self.states, std::mem::take(&mut self.later));
        for (row, &group) in groups.iter().enumerate() {
            if let Some([first, .., last] | [first @ last]) = later.get(row).map(|it| &states[it * width..][..width]) {
                prefetch(first);
                prefetch(last);
            }
            let states = &mut states[group * width..][..width];
            let sums = &mut states[first_sum..][..SUMS];
            (0..SUMS).for_each(|lane| sums[lane] += added[lane][row]);
            let most = &mut states[first_extreme..][..EXTREMES];
            (0..EXTREMES).for_each(|lane| most[lane] = most[lane].max(compared[lane][row] ^ flips[lane]));
        }
    }
}
