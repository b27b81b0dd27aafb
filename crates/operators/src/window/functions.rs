//! The value of each window function at each sorted row.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, PrimitiveArray, RecordBatch, UInt32Array};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{is_null, take};
use arrow::datatypes::{Float64Type, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::windows::create_window_expr;

use super::frames::frames;
use super::ranges;
use super::sorted::{Carries, Sorted};
use super::{Bound, Units, WindowCall, WindowFunction};
use crate::Function;
use crate::expression::{column, schema_of};
use crate::pipeline::joined;

/// Where a row stands in its key, counting the real rows that summaries stand for. All count from 0.
struct Standing {
    row: u64,
    peers: Range<u64>,
    group: u64,
    total: u64,
}

impl WindowCall {
    pub(super) fn evaluate(&self, sorted: &Sorted, own: &RecordBatch, carries: Carries) -> Result<ArrayRef> {
        Ok(match &self.function {
            WindowFunction::RowNumber => self.by_standing::<Int64Type>(sorted, |at| at.row as i64 + 1),
            WindowFunction::Rank => self.by_standing::<Int64Type>(sorted, |at| at.peers.start as i64 + 1),
            WindowFunction::DenseRank => self.by_standing::<Int64Type>(sorted, |at| at.group as i64 + 1),
            WindowFunction::PercentRank => {
                self.by_standing::<Float64Type>(sorted, |at| at.peers.start as f64 / (at.total - 1).max(1) as f64)
            }
            WindowFunction::CumeDist => {
                self.by_standing::<Float64Type>(sorted, |at| at.peers.end as f64 / at.total as f64)
            }
            WindowFunction::Ntile(tiles) => self.by_standing::<Int64Type>(sorted, |at| tile(at, *tiles) as i64 + 1),
            WindowFunction::Shift { by, default, ignore_nulls } => {
                let values = self.argument(own, carries)?;
                let sources = shifted(&Candidates::new(sorted, &values, *ignore_nulls && *by != 0), *by);
                let (found, default) = (take(&values, &sources, None)?, default.value()?);
                if default.is_null() {
                    return Ok(found);
                }
                zip(&is_null(&sources)?, &default.cast_to(found.data_type())?.to_scalar()?, &found)?
            }
            WindowFunction::Edge { last, ignore_nulls } => {
                let values = self.argument(own, carries)?;
                let candidates = Candidates::new(sorted, &values, *ignore_nulls);
                let sources = frames(self, sorted)?.into_iter().flat_map(|shared| {
                    let rows = shared.frame.start as usize..shared.frame.end as usize;
                    std::iter::repeat_n(candidates.edge_of(rows, *last), shared.rows as usize)
                });
                take(&values, &sources.collect::<UInt32Array>(), None)?
            }
            WindowFunction::Aggregate(function) => {
                ranges::aggregate(function, self, frames(self, sorted)?, sorted, own, carries)?
            }
            WindowFunction::WholeKey(function) => self.by_datafusion(function, sorted, own)?,
        })
    }

    fn by_standing<T: ArrowPrimitiveType>(&self, sorted: &Sorted, value: impl Fn(&Standing) -> T::Native) -> ArrayRef {
        let mut values = Vec::with_capacity(sorted.len());
        let mut before = sorted.counter();
        let (mut key_start, mut hidden_at_start, mut total) = (0, 0, 0);
        sorted.for_each_group(self.ordered, |peers| {
            if peers.group == peers.key_groups.start {
                (key_start, hidden_at_start) = before(peers.key_rows.start);
                total = before(peers.key_rows.end).0 - key_start;
            }
            let (start, hidden) = before(peers.rows.start);
            let hidden = if self.ordered { hidden - hidden_at_start } else { 0 };
            let group = (peers.group - peers.key_groups.start) as u64 + hidden;
            let mut at =
                Standing { row: 0, peers: start - key_start..before(peers.rows.end).0 - key_start, group, total };
            for row in peers.rows.clone() {
                at.row = before(row).0 - key_start;
                values.push(value(&at));
            }
        });
        Arc::new(PrimitiveArray::<T>::new(values.into(), None))
    }

    fn by_datafusion(&self, function: &Function, sorted: &Sorted, own: &RecordBatch) -> Result<ArrayRef> {
        let inputs = self.arguments.iter().chain(&self.filter);
        let mut columns =
            inputs.map(|&input| take(own.column(input), &sorted.source_of_row, None)).collect::<Result<Vec<_>, _>>()?;
        let mut order = Vec::new();
        for (values, options) in sorted.order.iter().filter(|_| self.ordered) {
            order.push(PhysicalSortExpr::new(column(columns.len()), *options));
            columns.push(take(values, &sorted.source_of_row, None)?);
        }
        let rows = RecordBatch::try_new(schema_of(columns.iter().map(|column| column.data_type())), columns)?;
        let expression = create_window_expr(
            &function.window_definition()?,
            function.name.clone(),
            &function.expressions()?,
            &[],
            &order,
            Arc::new(self.datafusion_frame()?),
            rows.schema(),
            function.ignore_nulls,
            function.distinct,
            self.filter.map(|_| column(self.arguments.len())),
        )?;
        let keys = sorted.group_starts(false).windows(2);
        let results = keys.map(|key| expression.evaluate(&rows.slice(key[0] as usize, (key[1] - key[0]) as usize)));
        joined(&results.collect::<Result<Vec<_>>>()?, expression.field()?.data_type())
    }

    fn datafusion_frame(&self) -> Result<WindowFrame> {
        let bound = |bound: &Bound, unbounded: fn(ScalarValue) -> WindowFrameBound| {
            Ok::<_, datafusion::common::DataFusionError>(match bound {
                Bound::Unbounded => unbounded(ScalarValue::UInt64(None)),
                Bound::Preceding(offset) => WindowFrameBound::Preceding(offset.value()?),
                Bound::Current => WindowFrameBound::CurrentRow,
                Bound::Following(offset) => WindowFrameBound::Following(offset.value()?),
            })
        };
        let units = match self.frame.units {
            Units::Rows => WindowFrameUnits::Rows,
            Units::Range => WindowFrameUnits::Range,
            Units::Groups => WindowFrameUnits::Groups,
        };
        let start = bound(&self.frame.start, WindowFrameBound::Preceding)?;
        Ok(WindowFrame::new_bounds(units, start, bound(&self.frame.end, WindowFrameBound::Following)?))
    }
}

/// The first tiles are one row larger than the rest.
fn tile(at: &Standing, tiles: u64) -> u64 {
    let (size, larger) = (at.total / tiles, at.total % tiles);
    match at.row.checked_sub(larger * (size + 1)) {
        None => at.row / (size + 1),
        Some(beyond) => larger + beyond / size,
    }
}

fn shifted(candidates: &Candidates, by: i64) -> UInt32Array {
    let mut sources = UInt32Array::builder(candidates.sorted.len());
    candidates.sorted.for_each_group(false, |key| {
        let within = candidates.before(key.rows.start) as i64..candidates.before(key.rows.end) as i64;
        for row in key.rows.clone() {
            let here = if by > 0 { candidates.before(row + 1) as i64 - 1 } else { candidates.before(row) as i64 };
            let there = here.saturating_add(by);
            sources.append_option(within.contains(&there).then(|| candidates.source(there as usize)));
        }
    });
    sources.finish()
}

/// The rows that a function may take its value from: all of them, or with IGNORE NULLS those that have one.
pub struct Candidates<'a> {
    sorted: &'a Sorted,
    /// The candidates' rows, and for each row how many candidates come before it.
    valid: Option<(Vec<u32>, Vec<u32>)>,
}

impl<'a> Candidates<'a> {
    pub fn new(sorted: &'a Sorted, values: &ArrayRef, ignore_nulls: bool) -> Self {
        let valid = values.logical_nulls().filter(|_| ignore_nulls).map(|nulls| {
            let (mut rows, mut before) = (Vec::new(), vec![0]);
            for row in 0..sorted.len() {
                rows.extend(nulls.is_valid(sorted.source(row)).then_some(row as u32));
                before.push(rows.len() as u32);
            }
            (rows, before)
        });
        Self { sorted, valid }
    }

    pub fn before(&self, row: usize) -> usize {
        self.valid.as_ref().map_or(row, |(_, before)| before[row] as usize)
    }

    pub fn row(&self, candidate: usize) -> usize {
        self.valid.as_ref().map_or(candidate, |(rows, _)| rows[candidate] as usize)
    }

    fn source(&self, candidate: usize) -> u32 {
        self.sorted.source(self.row(candidate)) as u32
    }

    /// The source of the first or the last candidate among `rows`.
    pub fn edge_of(&self, rows: Range<usize>, last: bool) -> Option<u32> {
        let mut among = self.before(rows.start)..self.before(rows.end);
        if last { among.next_back() } else { among.next() }.map(|candidate| self.source(candidate))
    }
}
