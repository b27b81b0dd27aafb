//! Gives a row for each item of a list, and a column for each field of a struct.
//!
//! DataFusion's operator makes all the copies of a row at once, however wide the row is and however long its list. This
//! one works on indices, and copies a batch at a time. It follows DataFusion's rules: several lists are opened side by
//! side, with the shorter ones padded with NULLs, and the most deeply nested are opened first, so that all reach their
//! items in the same round.

use std::iter;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch, UInt32Array};
use arrow::compute::{cast, is_null, nullif};
use arrow::datatypes::DataType;
use datafusion::common::{Result, internal_err};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::batches::{BATCH_ROWS, Batches, later};
use crate::indexed::{Indexed, materialize};
use crate::selection::Selection;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unnest {
    /// A column, and how many levels of it to open. It gives a column for each time that it is named.
    pub lists: Vec<(usize, usize)>,
    pub structs: Vec<usize>,
    /// Whether a NULL list, or an empty one, gives a row with a NULL. Otherwise it gives no row.
    pub keeps_null: bool,
    pub keeps_empty: bool,
}

/// An output column, and how many levels of it are still to be opened.
type Column = (Indexed, usize);

impl Unnest {
    pub(crate) fn open(self, input: Batches, output: Selection) -> Batches {
        Box::new(input.flat_map(move |batch| {
            let (unnest, output) = (self.clone(), output.clone());
            later(move || {
                let batch = batch?;
                unnest.deepen(unnest.columns(&batch)?, batch.num_rows(), output)
            })
        }))
    }

    fn columns(&self, batch: &RecordBatch) -> Result<Vec<Column>> {
        let mut columns = Vec::new();
        for (index, column) in batch.columns().iter().enumerate() {
            let mut depths = self.lists.iter().filter(|(list, _)| *list == index).map(|&(_, depth)| depth).peekable();
            if depths.peek().is_some() {
                columns.extend(depths.map(|depth| (Indexed::all(column.clone()), depth)));
            } else if self.structs.contains(&index) {
                for field in column.as_struct().columns() {
                    columns.push((Indexed::all(nullif(field, &is_null(column)?)?), 0));
                }
            } else {
                columns.push((Indexed::all(column.clone()), 0));
            }
        }
        Ok(columns)
    }

    /// Opens one level of the deepest lists, a batch's worth of items at a time, and then the rest within those.
    fn deepen(&self, columns: Vec<Column>, rows: usize, output: Selection) -> Result<Batches> {
        let Some(deepest) = columns.iter().map(|&(_, depth)| depth).max().filter(|&depth| depth > 0) else {
            return Ok(materialize(columns.into_iter().map(|(picks, _)| picks.whole()).collect(), rows, output));
        };
        let opened = |(picks, depth): &Column| (*depth == deepest).then(|| as_lists(&picks.values)).transpose();
        let lists: Vec<Option<ListArray>> = columns.iter().map(opened).try_collect()?;
        let mut lengths = vec![0; rows];
        for ((picks, _), lists) in columns.iter().zip(&lists) {
            let Some(lists) = lists else { continue };
            for (row, longest) in lengths.iter_mut().enumerate() {
                let length = items(picks, lists, row).map(|items| items.len().max(self.keeps_empty.into()));
                *longest = length.unwrap_or(self.keeps_null.into()).max(*longest);
            }
        }

        let pairs = (0u32..).zip(lengths).flat_map(|(row, length)| (0..length).map(move |item| (row, item)));
        let chunks = pairs.batching(|pairs| Some(pairs.take(BATCH_ROWS).collect_vec()).filter(|it| !it.is_empty()));
        let unnest = self.clone();
        Ok(Box::new(chunks.flat_map(move |pairs| {
            let parents = UInt32Array::from_iter_values(pairs.iter().map(|&(row, _)| row));
            let inner = |((picks, depth), lists): (&Column, &Option<ListArray>)| {
                let Some(lists) = lists else { return Ok((picks.at(&parents)?, *depth)) };
                let places = pairs.iter().map(|&(row, item)| items(picks, lists, row as usize)?.nth(item));
                Ok((Indexed::new(lists.values().clone(), places.collect()), depth - 1))
            };
            let inner: Result<Vec<Column>> = columns.iter().zip(&lists).map(inner).collect();
            let batches = inner.and_then(|inner| unnest.deepen(inner, pairs.len(), output.clone()));
            batches.unwrap_or_else(|error| Box::new(iter::once(Err(error))))
        })))
    }
}

/// The indices of a row's items among the values of `lists`, or `None` if its list is NULL.
fn items(picks: &Indexed, lists: &ListArray, row: usize) -> Option<std::ops::Range<u32>> {
    let place = picks.place(row).filter(|&place| lists.is_valid(place))?;
    Some(lists.offsets()[place] as u32..lists.offsets()[place + 1] as u32)
}

fn as_lists(column: &ArrayRef) -> Result<ListArray> {
    use DataType::*;
    match column.data_type() {
        List(item) | LargeList(item) | FixedSizeList(item, _) | ListView(item) | LargeListView(item) => {
            Ok(cast(column, &List(item.clone()))?.as_list().clone())
        }
        other => internal_err!("{other} is not a list"),
    }
}
