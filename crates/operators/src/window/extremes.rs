//! `min` and `max` of texts as window functions.
//!
//! An accumulator would make a copy of the winning text for each frame. This finds only the winner's row, with a
//! monotonic queue that slides along with the frame.

use std::cmp::Ordering;
use std::collections::VecDeque;

use arrow::array::{Array, RecordBatch, make_comparator};
use arrow::compute::SortOptions;
use datafusion::common::Result;

use super::WindowCall;
use super::frames::{SharedFrame, of_each_row};
use super::sorted::{Sorted, SummaryColumns};
use crate::Function;
use crate::aggregate::true_rows;
use crate::indexed::Indexed;

/// How the winning value compares with the others, if the function is `min` or `max` of texts or bytes.
pub fn winning_order(function: &Function) -> Option<Ordering> {
    let data_type = &function.arguments.first()?.data_type;
    match function.name.as_str() {
        _ if !data_type.is_string() && !data_type.is_binary() => None,
        "min" => Some(Ordering::Less),
        "max" => Some(Ordering::Greater),
        _ => None,
    }
}

/// Picks the winning row of each frame. A row of a summary holds the winner of the rows that it stands for, so it
/// competes as any other row does.
pub fn pick(
    wins: Ordering,
    call: &WindowCall,
    frames: &[SharedFrame],
    sorted: &Sorted,
    own: &RecordBatch,
    summary_columns: SummaryColumns,
) -> Result<Indexed> {
    let values = call.argument(own, summary_columns)?;
    let compare = make_comparator(&values, &values, SortOptions::default())?;
    let filter = call.filter.map(|column| true_rows(own.column(column)));
    let competes = |source: usize| {
        let filter = filter.as_ref().filter(|_| sorted.own_sources.contains(&source));
        values.is_valid(source) && filter.is_none_or(|filter| filter.value(source - sorted.own_sources.start))
    };

    // The queue has the rows of the last frame that beat all later rows in it. Its first row is the winner.
    let (mut unbeaten, mut last) = (VecDeque::new(), 0..0);
    let places = of_each_row(frames, |frame| {
        if frame.is_empty() {
            return None;
        }
        if frame.start < last.start || frame.end < last.end {
            (unbeaten, last) = (VecDeque::new(), 0..0);
        }
        for row in (last.end.max(frame.start)..frame.end).filter(|&row| competes(sorted.source(row))) {
            while unbeaten.back().is_some_and(|&other| compare(sorted.source(other), sorted.source(row)) != wins) {
                unbeaten.pop_back();
            }
            unbeaten.push_back(row);
        }
        while unbeaten.front().is_some_and(|&row| row < frame.start) {
            unbeaten.pop_front();
        }
        last = frame;
        unbeaten.front().map(|&row| sorted.source(row) as u32)
    });
    Ok(Indexed::new(values, places))
}
