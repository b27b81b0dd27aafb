//! `min` and `max` of texts. An accumulator would hold a copy of the winner for each frame, so its row is picked instead.

use std::cmp::Ordering;
use std::collections::VecDeque;

use arrow::array::{Array, RecordBatch, make_comparator};
use arrow::compute::SortOptions;
use datafusion::common::Result;

use super::WindowCall;
use super::frames::{Shared, of_each_row};
use super::sorted::{Carries, Sorted};
use crate::Function;
use crate::aggregate::true_rows;
use crate::picks::Picks;

/// How the winner compares with the others, if the function is one of these.
pub fn winning_order(function: &Function) -> Option<Ordering> {
    let data_type = &function.arguments.first()?.data_type;
    match function.name.as_str() {
        _ if !data_type.is_string() && !data_type.is_binary() => None,
        "min" => Some(Ordering::Less),
        "max" => Some(Ordering::Greater),
        _ => None,
    }
}

/// A summary's state is its winner, so its rows compete as any others do.
pub fn pick(
    wins: Ordering,
    call: &WindowCall,
    frames: &[Shared],
    sorted: &Sorted,
    own: &RecordBatch,
    carries: Carries,
) -> Result<Picks> {
    let values = call.argument(own, carries)?;
    let compare = make_comparator(&values, &values, SortOptions::default())?;
    let filter = call.filter.map(|column| true_rows(own.column(column)));
    let competes = |source: usize| {
        let filter = filter.as_ref().filter(|_| sorted.own_sources.contains(&source));
        values.is_valid(source) && filter.is_none_or(|filter| filter.value(source - sorted.own_sources.start))
    };

    // The rows of the last frame that beat all later ones in it. The first is its winner.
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
    Ok(Picks::new(values, places))
}
