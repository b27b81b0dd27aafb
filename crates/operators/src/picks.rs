//! Columns whose values are named but not yet copied.
//!
//! A window or an unnest can give one wide value a million times. It says which value each row has, which takes four
//! bytes, and the rows are then measured and made a batch at a time.
//!
//! Invariant: no batch that is made here is over [`BATCH_BYTES`], unless it has one row.

use std::iter;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::take;
use datafusion::common::Result;
use itertools::Itertools;

use crate::appetite::fixed_bytes;
use crate::batches::{BATCH_BYTES, BATCH_ROWS, Batches, bytes_in};
use crate::fuse;
use crate::selection::Selection;

#[derive(Clone)]
pub(crate) struct Picks {
    pub values: ArrayRef,
    /// Each row's place among the values, or NULL for a NULL. Without them, each value is a row.
    pub places: Option<UInt32Array>,
}

/// One column, in stretches of any length.
pub(crate) type Stretches = Box<dyn Iterator<Item = Result<Picks>> + Send>;

impl Picks {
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

    /// These of its rows, still without a copy.
    pub fn at(&self, rows: &UInt32Array) -> Result<Self> {
        let places = match &self.places {
            Some(places) => take(places, rows, None)?.as_primitive().clone(),
            None => rows.clone(),
        };
        Ok(Self::new(self.values.clone(), places))
    }

    pub fn whole(self) -> Stretches {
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
            Some(places) => Ok(take(&self.values, places, None)?),
            None => Ok(self.values.clone()),
        }
    }

    /// What the first `rows` would take as a copy.
    fn bytes(&self, rows: usize) -> usize {
        let Some(places) = &self.places else { return bytes_in(&self.values, 0..rows) };
        if let Some(width) = self.values.data_type().primitive_width() {
            return rows * width;
        }
        let places = places.iter().take(rows).map(|place| place.map(|place| place as usize));
        match self.values.as_string_opt::<i32>() {
            Some(texts) => places.flatten().map(|place| size_of::<i32>() + texts.value_length(place) as usize).sum(),
            None => {
                let null_bytes = fixed_bytes(self.values.data_type());
                places.map(|place| place.map_or(null_bytes, |place| bytes_in(&self.values, place..place + 1))).sum()
            }
        }
    }
}

/// Makes the batches of `rows` rows. Only the columns that `output` selects are read.
pub(crate) fn side_by_side(columns: Vec<Stretches>, mut rows: usize, output: Selection) -> Batches {
    let wanted = output.columns.iter().copied().sorted().dedup().collect_vec();
    let is_wanted = |(index, column)| wanted.contains(&index).then_some(column);
    let mut columns: Vec<Stretches> = columns.into_iter().enumerate().filter_map(is_wanted).collect();
    let output = output.among(&wanted);
    // Each column's current stretch and how much of it has been given. Slicing off the rest would count its NULLs anew.
    let mut ready: Vec<Option<(Picks, usize)>> = vec![None; columns.len()];
    let mut step = BATCH_ROWS;
    let mut next = move || {
        if rows == 0 {
            return Ok(None);
        }
        let mut stretches = Vec::new();
        for (ready, column) in ready.iter_mut().zip(&mut columns) {
            fuse::check()?;
            stretches.push(match ready.take().filter(|(stretch, given)| *given < stretch.len()) {
                Some(rest) => rest,
                None => (column.next().expect("each column has every row")?, 0),
            });
        }
        // Starting from the last step keeps the measuring in proportion to what is made.
        let left = stretches.iter().map(|(stretch, given)| stretch.len() - given);
        step = left.fold((step * 8).min(BATCH_ROWS).min(rows), usize::min);
        let slices = stretches.iter().map(|(stretch, given)| stretch.slice(*given, step)).collect_vec();
        while step > 1 && slices.iter().map(|slice| slice.bytes(step)).sum::<usize>() > BATCH_BYTES {
            step /= 2;
        }
        rows -= step;
        ready = stretches.into_iter().map(|(stretch, given)| Some((stretch, given + step))).collect();
        output.build(step, |index| slices[index].slice(0, step).copy()).map(Some)
    };
    Box::new(iter::from_fn(move || next().transpose()))
}
