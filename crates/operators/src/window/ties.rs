//! Evaluates a window without sorting its rows, where most of them tie.
//!
//! A score, a day, or the delays in one piece of a large key lie in a range that is far smaller than their number. A row's key
//! and order value then give its *cell* by arithmetic, and the rows of a cell are peers. One row of each cell is evaluated, beside a
//! summary's row that stands for the others, and they all get its result.
//!
//! Invariant: the calls give all peers the same result, and need only counts to find it.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take};
use datafusion::common::Result;
use itertools::Itertools;

use super::sorted::Sorted;
use super::tally::counted_rows;
use super::{Bound, Summaries, Units, Window, WindowCall, WindowFunction, unsorted};
use crate::expression::schema_of;
use crate::indexed::{ColumnChunks, Indexed};
use crate::memory::Memory;
use crate::selection::Selection;
use crate::sort::cells_of;

/// With fewer rows for each cell, evaluating the cells would take about as long as sorting the rows.
const LEAST_ROWS_PER_CELL: usize = 8;

impl WindowCall {
    fn counts_peers_alike(&self) -> bool {
        use WindowFunction::{Aggregate, CumeDist, DenseRank, PercentRank, Rank};
        let frame = &self.frame;
        let is_by_peers = frame.units != Units::Rows || [&frame.start, &frame.end] == [&Bound::Unbounded; 2];
        match &self.function {
            Rank | DenseRank | PercentRank | CumeDist => true,
            Aggregate(function) => function.name == "count" && is_by_peers && !frame.slides(),
            _ => false,
        }
    }
}

impl Window {
    /// Each call's results, in the order in which the rows arrived, if the calls and the rows suit.
    pub(super) fn evaluate_by_ties(
        &self,
        rows: &RecordBatch,
        summaries: &Summaries,
        memory: Memory,
    ) -> Result<Option<Vec<Indexed>>> {
        if !self.calls.iter().all(WindowCall::counts_peers_alike) {
            return Ok(None);
        }
        let columns = self.sort_keys().map(|key| rows.column(key.column).clone()).collect_vec();
        let Some((cell_of_row, cells)) = cells_of(&columns, rows.num_rows(), rows.num_rows() / LEAST_ROWS_PER_CELL)?
        else {
            return Ok(None);
        };
        // Each cell's number of rows, and its last row, which is the one that is evaluated.
        let mut found = vec![(0u32, 0u32); cells];
        for (&cell, row) in cell_of_row.iter().zip(0..) {
            let (count, last) = &mut found[cell as usize];
            (*count, *last) = (*count + 1, row);
        }
        let chosen: UInt32Array = found.iter().filter(|(count, _)| *count > 0).map(|(_, last)| *last).collect();
        let own = Selection::all(rows.schema()).build(chosen.len(), |at| Ok(take(rows.column(at), &chosen, None)?))?;
        let others = self.summarize_others(rows, &columns, &cell_of_row, &found)?;
        let summaries = Some(match summaries {
            Some([before, after]) => [before.clone(), concat_batches(&after.schema(), [&others, after])?],
            None => [others.slice(0, 0), others],
        });

        let sorted = Sorted::new(self, &own, summaries.as_ref())?;
        let calls = self.calls.iter().zip(self.summary_columns(&own, &summaries)?);
        let results: Vec<_> =
            calls.map(|(call, columns)| call.evaluate(&sorted, &own, columns, memory)).try_collect()?;
        let order = sorted.into_own_order();
        // The first and the last cell need not have rows. An empty cell gets a neighbour's result, which no row looks at.
        let earlier =
            found.iter().scan(0u32, |used, (count, _)| Some(*used + u32::from(*count > 0)).inspect(|it| *used = *it));
        let chosen_of_cell = UInt32Array::from_iter_values(earlier.map(|used| used.saturating_sub(1)).collect_vec());
        let cell_of_row = UInt32Array::from(cell_of_row);
        let for_each_row = |mut result: ColumnChunks| {
            let of_chosen = unsorted(result.next().expect("it comes whole")?, &order)?;
            Ok(Indexed::new(of_chosen.at(&chosen_of_cell)?.copy()?, cell_of_row.clone()))
        };
        results.into_iter().map(for_each_row).collect::<Result<_>>().map(Some)
    }

    /// A summary with a row for each cell that has several. It stands for all of them but the last.
    fn summarize_others(
        &self,
        rows: &RecordBatch,
        sort_columns: &[ArrayRef],
        cell_of_row: &[u32],
        found: &[(u32, u32)],
    ) -> Result<RecordBatch> {
        let cells = found.iter().positions(|(count, _)| *count > 1).collect_vec();
        let of_each = |number: &dyn Fn(usize) -> u32| {
            Arc::new(Int64Array::from_iter_values(cells.iter().map(|&cell| number(cell).into()))) as ArrayRef
        };
        let lasts = UInt32Array::from_iter_values(cells.iter().map(|&cell| found[cell].1));
        let mut columns: Vec<ArrayRef> = sort_columns.iter().map(|column| take(column, &lasts, None)).try_collect()?;
        for call in self.calls.iter().filter(|call| matches!(call.function, WindowFunction::Aggregate(_))) {
            let mut left_out = vec![0; found.len()];
            for row in counted_rows(call, rows).map(|counted| !counted.inner()).iter().flat_map(|it| it.set_indices()) {
                let cell = cell_of_row[row] as usize;
                left_out[cell] += u32::from(row != found[cell].1 as usize);
            }
            columns.push(of_each(&|cell| found[cell].0 - 1 - left_out[cell]));
        }
        columns.extend([of_each(&|cell| found[cell].0 - 1), of_each(&|_| 0)]);
        Ok(RecordBatch::try_new(schema_of(columns.iter().map(|column| column.data_type())), columns)?)
    }
}
