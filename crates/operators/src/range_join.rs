//! Joins rows whose intervals overlap, as in `time BETWEEN start AND finish`, without trying every pair.
//!
//! The rows of the build side are sorted by their [keys](crate::range_keys), if any, and their low ends, and a tree of their high ends leads from one candidate for a
//! row of the probe side to the next. The ends are compared as floats, which keeps their order but may make unequal ones equal. So there may
//! be too many candidates, but never too few, and the join's whole condition decides.

use std::iter;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, UInt32Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, SchemaRef};
use datafusion::common::Result;
use datafusion::physical_expr::PhysicalExprRef;
use itertools::{Itertools, izip};

use crate::batches::{Batches, without_small_batches};
use crate::expression::{evaluate, schema_of};
use crate::indexed::{Indexed, materialize};
use crate::range_keys::KeyNumbers;
use crate::selection::Selection;
use crate::{Condition, Join, JoinKind};

struct Interval {
    key: u32,
    low: f64,
    high: f64,
    row: u32,
}

/// All the rows of the build side, or one batch of the probe side.
struct Side {
    rows: RecordBatch,
    /// A row with a NULL at either end has no interval, and matches nothing.
    intervals: Vec<Interval>,
    is_matched: Vec<bool>,
}

pub(crate) struct RangeJoin {
    kind: JoinKind,
    build: usize,
    ends: [[usize; 2]; 2],
    probe_keys: Vec<usize>,
    numbers: KeyNumbers,
    /// Where the intervals of each key start among the build side's.
    starts: Vec<usize>,
    sides: [Side; 2],
    reach: Reach,
    /// The probe side's interval that is being joined, and the first of the build side's that it has not yet met.
    cursor: (usize, usize),
    predicate: PhysicalExprRef,
    /// The predicate's columns among those of a pair.
    tested: Selection,
    output: Selection,
}

impl RangeJoin {
    pub fn new(
        join: &Join,
        condition: &Condition,
        ends: [[usize; 2]; 2],
        held: RecordBatch,
        schemas: &[SchemaRef],
        output: Selection,
    ) -> Result<Self> {
        let (build, probe) = (join.build, 1 - join.build);
        let (mut numbers, probe_keys) = (KeyNumbers::new(join.null_equals_null), join.keys[probe].clone());
        let keys = numbers.of(&held, &join.keys[build], true)?;
        let last_key = keys.iter().flatten().max().copied().unwrap_or(0);
        let mut held = Side::new(held, ends[build], keys)?;
        held.intervals.sort_by(|a, b| a.key.cmp(&b.key).then(a.low.total_cmp(&b.low)));
        let starts = (0..=last_key).map(|key| held.intervals.partition_point(|it| it.key < key)).collect();
        let reach = Reach::new(&held.intervals);
        let mut sides = [held, Side::new(RecordBatch::new_empty(schemas[probe].clone()), ends[probe], Vec::new())?];
        sides.rotate_left(build);

        let fields = schemas.iter().flat_map(|schema| schema.fields()).collect_vec();
        let in_pair = |side: usize| condition.columns[side].iter().map(move |it| it + side * schemas[0].fields().len());
        let columns = in_pair(condition.first).chain(in_pair(1 - condition.first)).collect_vec();
        let schema = schema_of(columns.iter().map(|&column| fields[column].data_type()));
        let (predicate, tested) = (condition.predicate.decode(&schema)?, Selection { columns, schema });
        Ok(Self {
            kind: join.kind,
            build,
            ends,
            probe_keys,
            numbers,
            starts,
            sides,
            reach,
            cursor: (0, 0),
            predicate,
            tested,
            output,
        })
    }

    /// It tests at most `batch_rows` pairs at a time.
    pub fn stream(mut self, streamed: Batches, batch_rows: usize) -> Batches {
        let (probe, mut streamed) = (1 - self.build, Some(streamed));
        let mut step = move || -> Result<Option<Batches>> {
            if self.cursor.0 < self.sides[probe].intervals.len() {
                return self.next_matches(batch_rows).map(Some);
            }
            let Some(batches) = &mut streamed else { return Ok(None) };
            let finished_rows = self.finished_rows(probe);
            let Some(batch) = batches.next().transpose()? else {
                streamed = None;
                return Ok(Some(Box::new(finished_rows.chain(self.finished_rows(self.build)))));
            };
            let keys = self.numbers.of(&batch, &self.probe_keys, false)?;
            (self.sides[probe], self.cursor) = (Side::new(batch, self.ends[probe], keys)?, (0, 0));
            Ok(Some(finished_rows))
        };
        let steps = iter::from_fn(move || step().transpose());
        without_small_batches(Box::new(steps.flatten_ok().map(Result::flatten)))
    }

    /// Returns up to `most` further pairs whose intervals overlap, as a list of rows for each side.
    fn next_candidates(&mut self, most: usize) -> [Vec<u32>; 2] {
        let (held, streamed) = (&self.sides[self.build], &self.sides[1 - self.build]);
        let needs_one_match = !self.kind.gives_pairs() && self.build == 1;
        let mut rows = [Vec::new(), Vec::new()];
        while let Some(own) = streamed.intervals.get(self.cursor.0) {
            let is_settled = needs_one_match && streamed.is_matched[own.row as usize];
            while !is_settled
                && let Some(position) =
                    self.reach.first_reaching(own.low, self.cursor.1.max(self.starts[own.key as usize]))
                && let Some(other) =
                    held.intervals.get(position).filter(|other| other.key == own.key && other.low <= own.high)
            {
                if rows[0].len() == most {
                    return rows;
                }
                rows[self.build].push(other.row);
                rows[1 - self.build].push(own.row);
                self.cursor.1 = position + 1;
            }
            self.cursor = (self.cursor.0 + 1, 0);
        }
        rows
    }

    /// Tests some candidates, notes which rows they match, and gives the pairs if the join wants those.
    fn next_matches(&mut self, most: usize) -> Result<Batches> {
        let candidates = self.next_candidates(most).map(UInt32Array::from);
        let (mut matches, mut tested) = ([Vec::new(), Vec::new()], 0);
        for batch in self.pairs(candidates.clone(), None, self.tested.clone()) {
            let passed = cast(&evaluate(&self.predicate, &batch?)?, &DataType::Boolean)?;
            for pair in passed.as_boolean().iter().positions(|passed| passed == Some(true)) {
                for (side, rows, matches) in izip!(&mut self.sides, &candidates, &mut matches) {
                    matches.push(rows.value(tested + pair));
                    side.is_matched[rows.value(tested + pair) as usize] = true;
                }
            }
            tested += passed.len();
        }
        Ok(match self.kind.gives_pairs() {
            true => self.pairs(matches.map(UInt32Array::from), None, self.output.clone()),
            false => Box::new(iter::empty()),
        })
    }

    /// Once the rows of a side have met all those of the other, gives those that an outer, semi, anti or mark join
    /// wants.
    fn finished_rows(&self, side: usize) -> Batches {
        if !self.kind.tracks_matches(side) {
            return Box::new(iter::empty());
        }
        let is_matched = &self.sides[side].is_matched;
        let is_given = |&is_matched: &bool| self.kind == JoinKind::Mark || is_matched == (self.kind == JoinKind::Semi);
        let given: UInt32Array = is_matched.iter().positions(is_given).map(|row| row as u32).collect();
        let padding = UInt32Array::new_null(given.len());
        let marks = (self.kind == JoinKind::Mark).then(|| Arc::new(BooleanArray::from(is_matched.clone())) as _);
        self.pairs(if side == 0 { [given, padding] } else { [padding, given] }, marks, self.output.clone())
    }

    /// Puts these rows of the two sides next to each other. For a mark join, `marks` take the place of the right side.
    fn pairs(&self, rows: [UInt32Array; 2], marks: Option<ArrayRef>, output: Selection) -> Batches {
        let sides = self.sides.iter().zip(&rows).take(if marks.is_some() { 1 } else { 2 });
        let columns = sides.flat_map(|(side, rows)| {
            side.rows.columns().iter().map(|values| Indexed::new(values.clone(), rows.clone()))
        });
        materialize(columns.chain(marks.map(Indexed::all)).map(Indexed::whole).collect(), rows[0].len(), output)
    }
}

/// A binary tree over the intervals of the build side, in which each node has the greatest high end below it. So one
/// long interval does not make every row look at all the short ones after it. Node `n` has the children `2n` and `2n + 1`.
struct Reach(Vec<f64>);

impl Reach {
    fn new(intervals: &[Interval]) -> Self {
        let leaves = intervals.len().next_power_of_two();
        let mut nodes = vec![f64::NEG_INFINITY; 2 * leaves];
        nodes[leaves..].iter_mut().zip(intervals).for_each(|(leaf, interval)| *leaf = interval.high);
        (1..leaves).rev().for_each(|node| nodes[node] = nodes[2 * node].max(nodes[2 * node + 1]));
        Self(nodes)
    }

    /// The first position from `start` on whose high end is at least `low`. It may lie beyond the last interval.
    fn first_reaching(&self, low: f64, start: usize) -> Option<usize> {
        let leaves = self.0.len() / 2;
        let mut node = leaves + start;
        while *self.0.get(node)? < low {
            // This is the largest subtree that begins where this one ends.
            node = (node + 1) >> node.trailing_ones();
            if node == 1 {
                return None;
            }
        }
        while node < leaves {
            node = 2 * node + usize::from(self.0[2 * node] < low);
        }
        Some(node - leaves)
    }
}

impl Side {
    fn new(rows: RecordBatch, ends: [usize; 2], keys: Vec<Option<u32>>) -> Result<Self> {
        let [lows, highs] = ends.map(|column| {
            let values = rows.column(column);
            let numbers = if values.data_type().is_temporal() { &cast(values, &DataType::Int64)? } else { values };
            cast(numbers, &DataType::Float64)
        });
        let (lows, highs) = (lows?, highs?);
        // In SQL, NaN is above every number.
        let ordered = |end: f64| if end.is_nan() { f64::INFINITY } else { end };
        let intervals = izip!(lows.as_primitive::<Float64Type>(), highs.as_primitive::<Float64Type>(), keys, 0..)
            .filter_map(|(low, high, key, row)| {
                Some(Interval { key: key?, low: ordered(low?), high: ordered(high?), row })
            });
        Ok(Self { intervals: intervals.collect(), is_matched: vec![false; rows.num_rows()], rows })
    }
}
