//! Collapses a piece into *segments*, keeping apart only what a row in another piece can tell apart.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::logical_expr::EmitTo;
use itertools::Itertools;

use super::frames::Edge;
use super::functions::Candidates;
use super::ranges::{fill_units, number_units};
use super::sorted::Sorted;
use super::{Bound, Units, Window, WindowCall, WindowFunction};
use crate::pipeline::{Batches, Memory, Selection, collect};

impl Window {
    pub(crate) fn summarize(
        &self,
        input: Batches,
        schema: &SchemaRef,
        output: Selection,
        memory: Memory,
    ) -> Result<RecordBatch> {
        let rows = collect(input, schema, memory, "the input of a window")?;
        if rows.num_rows() == 0 {
            return Ok(RecordBatch::new_empty(output.schema));
        }
        let sorted = Sorted::new(self, &rows, None)?;
        let starts_segment = self.segment_starts(&sorted, &rows)?;
        let segments = starts_segment.iter().positions(|&starts| starts).tuple_windows().map(|(start, end)| start..end);
        let segments: Vec<_> = segments.collect();

        let firsts: UInt32Array = segments.iter().map(|segment| sorted.source(segment.start) as u32).collect();
        let first_values = |column: usize| take(rows.column(column), &firsts, None);
        let mut columns: Vec<ArrayRef> = self.sort_keys().map(|key| first_values(key.column)).try_collect()?;
        for call in &self.calls {
            match &call.function {
                WindowFunction::Shift { .. } => columns.push(first_values(call.arguments[0])?),
                WindowFunction::Edge { last, ignore_nulls } => {
                    let values = rows.column(call.arguments[0]);
                    let candidates = Candidates::new(&sorted, values, *ignore_nulls);
                    let edges = segments.iter().map(|segment| candidates.edge_of(segment.clone(), *last));
                    columns.push(take(values, &edges.collect::<UInt32Array>(), None)?);
                }
                WindowFunction::Aggregate(function) => {
                    let mut states = function.accumulators()?()?;
                    fill_units(&mut *states, call, &number_units(&starts_segment), &sorted, &rows, None)?;
                    columns.extend(states.state(EmitTo::All)?);
                }
                _ => {}
            }
        }
        let groups_up_to =
            |row: usize| sorted.group_starts(true).partition_point(|&start| start as usize <= row) as i64;
        let further_groups = segments.iter().map(|segment| groups_up_to(segment.end - 1) - groups_up_to(segment.start));
        columns.push(Arc::new(Int64Array::from_iter_values(segments.iter().map(|segment| segment.len() as i64))));
        columns.push(Arc::new(Int64Array::from_iter_values(further_groups)));
        output.build(segments.len(), |index| Ok(columns[index].clone()))
    }

    /// A flag for each row, and one for the end.
    fn segment_starts(&self, sorted: &Sorted, rows: &RecordBatch) -> Result<Vec<bool>> {
        let mut starts = vec![false; sorted.len() + 1];
        // A key's first and last peers may go on in the next piece.
        sorted.for_each_group(true, |peers| {
            if peers.group == peers.key_groups.start || peers.group + 1 == peers.key_groups.end {
                starts[peers.rows.start] = true;
                starts[peers.rows.end] = true;
            }
        });
        for call in &self.calls {
            match &call.function {
                WindowFunction::Shift { by, ignore_nulls, .. } => {
                    let candidates = Candidates::new(sorted, rows.column(call.arguments[0]), *ignore_nulls);
                    expose_to_shift(&mut starts, sorted, &candidates, *by);
                }
                WindowFunction::Edge { .. } | WindowFunction::Aggregate(_) => {
                    expose_to_frames(&mut starts, sorted, call)?
                }
                _ => {}
            }
        }
        // A segment shows its first order value. If it began one group of peers and ended part-way through another,
        // the next segment would seem to begin a group that is already counted.
        sorted.for_each_group(true, |peers| starts[peers.rows.start] = starts[peers.rows.clone()].contains(&true));
        Ok(starts)
    }
}

/// `lead` reaches a piece's first rows, and `lag` its last.
fn expose_to_shift(starts: &mut [bool], sorted: &Sorted, candidates: &Candidates, by: i64) {
    sorted.for_each_group(false, |key| {
        let all = candidates.before(key.rows.start)..candidates.before(key.rows.end);
        let count = (by.unsigned_abs() as usize).min(all.len());
        for candidate in if by > 0 { all.start..all.start + count } else { all.end - count..all.end } {
            starts[candidates.row(candidate)..][..2].fill(true);
        }
    });
}

/// Frames of earlier pieces reach no further in than the frame of this one's first row does, and likewise for later
/// pieces and its last row.
fn expose_to_frames(starts: &mut [bool], sorted: &Sorted, call: &WindowCall) -> Result<()> {
    let groups = sorted.group_starts(call.ordered);
    for bound in [&call.frame.start, &call.frame.end] {
        let forwards = match bound {
            Bound::Following(_) => true,
            Bound::Preceding(_) => false,
            Bound::Unbounded | Bound::Current => continue,
        };
        let edge = Edge::new(bound, call.frame.units, forwards, sorted)?;
        let reached = |key: &std::ops::Range<usize>| match forwards {
            true => key.start..=edge.from(key.start, key),
            false => edge.from(key.end - 1, key)..=key.end,
        };
        if call.frame.units == Units::Rows {
            sorted.for_each_group(false, |key| starts[reached(&key.rows)].fill(true));
            continue;
        }
        sorted.for_each_group(call.ordered, |peers| {
            if peers.group == peers.key_groups.start {
                groups[reached(&peers.key_groups)].iter().for_each(|&row| starts[row as usize] = true);
            }
        });
    }
    Ok(())
}
