//! Late materialization: columns that are given as indices into some values, and not yet copied.
//!
//! A window or an unnest can give one wide value a million times. So it only says which value each row has, which takes
//! four bytes. The rows are then measured, and copied a batch at a time.
//!
//! Invariant: no batch that is made here is over [`BATCH_BYTES`], unless it has one row.

use std::iter;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::take;
use datafusion::common::{Result, ScalarValue};
use itertools::Itertools;

use crate::batches::{BATCH_BYTES, BATCH_ROWS, Batches, bytes_in};
use crate::selection::Selection;

#[derive(Clone)]
pub(crate) struct Indexed {
    pub values: ArrayRef,
    /// Each row's index into the values, or NULL for a NULL. If there are no indices, each value is one row.
    pub places: Option<UInt32Array>,
}

/// One column, in chunks of any length.
pub(crate) type ColumnChunks = Box<dyn Iterator<Item = Result<Indexed>> + Send>;

impl Indexed {
    pub fn new(values: ArrayRef, places: UInt32Array) -> Self {
        Self { values, places: Some(places) }
    }

    pub fn all(values: ArrayRef) -> Self {
        Self { values, places: None }
    }

    pub fn len(&self) -> usize {
        self.places.as_ref().map_or(self.values.len(), Array::len)
    }

    pub fn place(&self, row: usize) -> Option<usize> {
        self.places.as_ref().map_or(Some(row), |places| places.is_valid(row).then(|| places.value(row) as usize))
    }

    pub fn is_constant(&self) -> bool {
        self.values.len() == 1 && self.places.as_ref().is_none_or(|places| places.null_count() == 0)
    }

    pub fn slice(&self, start: usize, rows: usize) -> Self {
        match &self.places {
            _ if rows == self.len() => self.clone(),
            Some(places) => Self::new(self.values.clone(), places.slice(start, rows)),
            None => Self::all(self.values.slice(start, rows)),
        }
    }

    /// Selects these rows, without copying any value.
    pub fn at(&self, rows: &UInt32Array) -> Result<Self> {
        let places = match &self.places {
            Some(places) => take(places, rows, None)?.as_primitive().clone(),
            None => rows.clone(),
        };
        Ok(Self::new(self.values.clone(), places))
    }

    pub fn whole(self) -> ColumnChunks {
        Box::new(iter::once(Ok(self)))
    }

    pub fn copy(&self) -> Result<ArrayRef> {
        match &self.places {
            // Arrow reserves room for lists by their average length, which one long list makes far too much.
            Some(places) if self.values.data_type().is_nested() => {
                let data = self.values.to_data();
                let mut copy = arrow::array::MutableArrayData::new(vec![&data], true, 0);
                for place in places {
                    match place {
                        Some(place) => copy.try_extend(0, place as usize, place as usize + 1)?,
                        None => copy.try_extend_nulls(1)?,
                    }
                }
                Ok(arrow::array::make_array(copy.freeze()))
            }
            Some(places) if self.is_constant() && self.values.data_type().is_primitive() => {
                ScalarValue::try_from_array(&self.values, 0)?.to_array_of_size(places.len())
            }
            Some(places) => Ok(take(&self.values, places, None)?),
            None => Ok(self.values.clone()),
        }
    }

    /// The bytes that a copy of the first `rows` would take.
    fn bytes(&self, rows: usize) -> usize {
        let Some(places) = &self.places else { return bytes_in(&self.values, 0..rows) };
        if let Some(width) = self.values.data_type().primitive_width() {
            return rows * width;
        }
        if self.values.as_any_dictionary_opt().is_some() {
            return bytes_in(&self.values, 0..rows);
        }
        let places = places.iter().take(rows).map(|place| place.map(|place| place as usize));
        match self.values.as_string_opt::<i32>() {
            Some(texts) => places.flatten().map(|place| size_of::<i32>() + texts.value_length(place) as usize).sum(),
            None => places.flatten().map(|place| bytes_in(&self.values, place..place + 1)).sum(),
        }
    }
}

/// Copies `rows` rows of these columns into batches. Only the columns that `output` selects are read.
pub(crate) fn materialize(columns: Vec<ColumnChunks>, mut rows: usize, output: Selection) -> Batches {
    let wanted = output.columns.iter().copied().sorted().dedup().collect_vec();
    let is_wanted = |(index, column)| wanted.contains(&index).then_some(column);
    let mut columns: Vec<ColumnChunks> = columns.into_iter().enumerate().filter_map(is_wanted).collect();
    let output = output.among(&wanted);
    // Each column's current chunk, and how many of its rows have been given. Slicing those off would count the chunk's
    // NULLs again each time.
    let mut ready: Vec<Option<(Indexed, usize)>> = vec![None; columns.len()];
    let mut step = BATCH_ROWS;
    let mut next = move || {
        if rows == 0 {
            return Ok(None);
        }
        let mut chunks = Vec::new();
        for (ready, column) in ready.iter_mut().zip(&mut columns) {
            chunks.push(match ready.take().filter(|(chunk, given)| *given < chunk.len()) {
                Some(rest) => rest,
                None => (column.next().expect("each column has every row")?, 0),
            });
        }
        // Starting from the last step keeps the measuring in proportion to what is made.
        let left = chunks.iter().map(|(chunk, given)| chunk.len() - given);
        step = left.fold((step * 8).min(BATCH_ROWS).min(rows), usize::min);
        let slices = chunks.iter().map(|(chunk, given)| chunk.slice(*given, step)).collect_vec();
        while step > 1 && slices.iter().map(|slice| slice.bytes(step)).sum::<usize>() > BATCH_BYTES {
            step /= 2;
        }
        rows -= step;
        ready = chunks.into_iter().map(|(chunk, given)| Some((chunk, given + step))).collect();
        output.build(step, |index| slices[index].slice(0, step).copy()).map(Some)
    };
    Box::new(iter::from_fn(move || next().transpose()))
}
