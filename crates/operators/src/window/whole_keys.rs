//! The window functions that cannot work from summaries, and so need all the rows of a key in one task.
//!
//! DataFusion's own operator would hold a result for every row of the key, and `string_agg` makes each as long as the
//! key. So its accumulators are run here one frame at a time, as their results are wanted. The frames are ours too,
//! because DataFusion assumes that they never move backwards, and a frame in months can.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::{filter, take};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Accumulator, WindowFrame, WindowFunctionDefinition};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::windows::create_window_expr;
use itertools::Itertools;

use super::frames::{SharedFrame, frames, of_each_row};
use super::functions::Candidates;
use super::sorted::Sorted;
use super::{Bound, WindowCall, percentiles};
use crate::aggregate::true_rows;
use crate::batches::{BATCH_BYTES, BATCH_ROWS, joined};
use crate::expression::{column, schema_of};
use crate::indexed::{ColumnChunks, Indexed};
use crate::{Expression, Function};

/// Results are made this many bytes at a time. It is less than a batch, since several calls may each hold as much.
const CHUNK_BYTES: usize = BATCH_BYTES / 4;

impl WindowCall {
    pub(super) fn over_whole_keys(
        &self,
        function: &Function,
        sorted: &Sorted,
        own: &RecordBatch,
    ) -> Result<ColumnChunks> {
        let in_order = |&input: &usize| take(own.column(input), &sorted.source_of_row, None);
        if let Some(nth) = position_in_frame(function)? {
            let values = own.column(self.arguments[0]);
            let candidates = Candidates::new(sorted, values, function.ignore_nulls);
            let places = of_each_row(&frames(self, sorted)?, |frame| candidates.nth_of(frame, nth));
            return Ok(Indexed::new(values.clone(), places).whole());
        }
        let arguments: Vec<ArrayRef> = self.arguments.iter().map(in_order).try_collect()?;
        if let WindowFunctionDefinition::WindowUDF(_) = function.window_definition()? {
            return Ok(self.by_datafusion(function, sorted, arguments)?.whole());
        }
        let filter = self.filter.as_ref().map(in_order).transpose()?.as_ref().map(true_rows);
        if let Some(fraction) = percentiles::fraction_of(function)? {
            let (frames, result) = (frames(self, sorted)?, function.result_type()?);
            return Ok(percentiles::over_frames(fraction, &arguments[0], filter.as_ref(), &frames, &result)?.whole());
        }
        let aggregate = function.aggregate()?;
        let mut mover = SlidingAccumulator {
            slides: self.frame.start != Bound::Unbounded
                && retracts_exactly(function)
                && aggregate.create_sliding_accumulator().is_ok(),
            aggregate,
            arguments,
            filter,
            held: None,
        };
        let join = |one: SharedFrame, next: SharedFrame| match one.frame == next.frame {
            true => Ok(SharedFrame { rows: one.rows + next.rows, ..one }),
            false => Err((one, next)),
        };
        let frames = frames(self, sorted)?.into_iter().coalesce(join);
        Ok(Box::new(frames.batching(move |frames| mover.next_chunk(frames).transpose())))
    }

    /// Leaves the call to DataFusion. Only functions that use no frame come here, or calls with arguments that it will
    /// refuse.
    fn by_datafusion(&self, function: &Function, sorted: &Sorted, mut columns: Vec<ArrayRef>) -> Result<Indexed> {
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
            Arc::new(WindowFrame::new(None)),
            rows.schema(),
            function.ignore_nulls,
            function.distinct,
            None,
        )?;
        let keys = sorted.group_starts(false).windows(2);
        let results = keys.map(|key| expression.evaluate(&rows.slice(key[0] as usize, (key[1] - key[0]) as usize)));
        joined(&results.collect::<Result<Vec<_>>>()?, expression.field()?.data_type()).map(Indexed::all)
    }
}

/// If the function gives the value of one row of its frame, that row's position. The first is 1, and the last is -1.
fn position_in_frame(function: &Function) -> Result<Option<i64>> {
    let setting = function.arguments.get(1).and_then(|argument| argument.constant.as_ref());
    let setting = setting.map(Expression::value).transpose()?.filter(|value| value.data_type().is_integer());
    Ok(match function.name.as_str() {
        "first_value" => Some(1),
        "last_value" => Some(-1),
        "nth_value" => setting.and_then(|nth| nth.cast_to(&DataType::Int64).and_then(i64::try_from).ok()),
        _ => None,
    }
    .filter(|&nth| nth != 0))
}

/// Whether a row that is taken out leaves no trace. Subtracting a double does leave one, and after a NaN it is for good.
fn retracts_exactly(function: &Function) -> bool {
    match function.name.as_str() {
        "count" | "min" | "max" | "median" | "percentile_cont" => true,
        "sum" => function.arguments.iter().all(|argument| !argument.data_type.is_floating()),
        _ => false,
    }
}

/// Moves an accumulator from each frame to the next.
struct SlidingAccumulator {
    aggregate: AggregateFunctionExpr,
    /// Whether the accumulator can take rows out again. If not, as for `string_agg`, a frame with a new start is
    /// computed anew.
    slides: bool,
    /// The call's arguments. They and the filter are in sorted order.
    arguments: Vec<ArrayRef>,
    filter: Option<BooleanArray>,
    /// The accumulator, and the frame whose rows it now holds.
    held: Option<(Box<dyn Accumulator>, Range<u32>)>,
}

impl SlidingAccumulator {
    fn next_chunk(&mut self, frames: &mut impl Iterator<Item = SharedFrame>) -> Result<Option<Indexed>> {
        let (mut values, mut places, mut bytes) = (Vec::new(), Vec::new(), 0);
        while bytes < CHUNK_BYTES
            && places.len() < BATCH_ROWS
            && let Some(shared) = frames.next()
        {
            let value = self.evaluate(shared.frame)?;
            bytes += value.size();
            places.resize(places.len() + shared.rows as usize, values.len() as u32);
            values.push(value);
        }
        (!values.is_empty()).then(|| Ok(Indexed::new(ScalarValue::iter_to_array(values)?, places.into()))).transpose()
    }

    fn evaluate(&mut self, frame: Range<u32>) -> Result<ScalarValue> {
        if frame.is_empty() {
            return self.aggregate.default_value(self.aggregate.field().data_type());
        }
        let can_drop_rows = |held: &Range<u32>| self.slides || held.start == frame.start;
        let leads_here =
            |held: &Range<u32>| held.contains(&frame.start) && held.end <= frame.end && can_drop_rows(held);
        let (mut accumulator, held) = match self.held.take().filter(|(_, held)| leads_here(held)) {
            Some(held) => held,
            None if self.slides => (self.aggregate.create_sliding_accumulator()?, frame.start..frame.start),
            None => (self.aggregate.create_accumulator()?, frame.start..frame.start),
        };
        if held.end < frame.end {
            accumulator.update_batch(&self.rows(held.end..frame.end)?)?;
        }
        if held.start < frame.start {
            accumulator.retract_batch(&self.rows(held.start..frame.start)?)?;
        }
        self.held.insert((accumulator, frame)).0.evaluate()
    }

    fn rows(&self, rows: Range<u32>) -> Result<Vec<ArrayRef>> {
        let (start, count) = (rows.start as usize, rows.len());
        let passing = |argument: &ArrayRef| match &self.filter {
            Some(passes) => Ok(filter(&argument.slice(start, count), &passes.slice(start, count))?),
            None => Ok(argument.slice(start, count)),
        };
        self.arguments.iter().map(passing).collect()
    }
}
