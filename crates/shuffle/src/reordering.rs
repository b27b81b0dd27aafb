//! Saves about six bits a row in a block whose rows may come in any order.
//!
//! The rows are put in the order of one lane's highest bits, which then take about two bits a row however many they are
//! ([`Packer::pack_rising`](crate::integers::Packer::pack_rising)). A counting sort does that in a few nanoseconds a row.
//!
//! Rows stay as they are if some lane shows a pattern in their present order, which may be worth more.

use crate::block::MAX_ROWS;
use crate::integers::{Rising, are_unordered, least_and_most};
use crate::lanes::{Form, Lane, Rows};
use crate::{places, with_widest_vectors};

/// Fewer rows would save too little for the work that each block takes.
const MIN_ROWS: usize = 32;
/// Wider rows would take too long to move, and too much room.
const MAX_LANES: usize = 16;
const MIN_SAVED_BITS_PER_ROW: usize = 3;

/// It has buffers that are reused from block to block.
#[derive(Default)]
pub struct Reordering {
    lanes: Vec<Lane>,
    /// Where each cell's rows begin, and each row's cell and new place.
    starts: Vec<u32>,
    cells: Vec<u32>,
    places: Vec<u32>,
}

impl Reordering {
    /// Returns a block's rows in a better order, and the lane that then rises.
    pub fn of<'a>(&'a mut self, rows: &Rows<'a>) -> Option<(Rows<'a>, (usize, Rising))> {
        let (lane, rising) = best_lane(rows)?;
        let Self { lanes, starts, cells, places } = self;
        [&mut *cells, &mut *places].into_iter().for_each(|list| list.resize(rows.count(), 0));
        starts.clear();
        starts.resize(rising.cells, 0);
        let (starts, cells, places) = (&mut starts[..], &mut cells[..], &mut places[..]);
        let pairs = cells.iter_mut().zip(rows.lane(lane));
        with_widest_vectors(
            #[inline(always)]
            move || pairs.for_each(|(cell, &value)| *cell = rising.cell_of(value) as u32),
        );
        for (place, &cell) in places.iter_mut().zip(&*cells) {
            *place = starts[cell as usize];
            starts[cell as usize] += 1;
        }
        starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        places.iter_mut().zip(&*cells).for_each(|(place, &cell)| *place += starts[cell as usize]);
        lanes.resize_with(rows.lanes.len(), || vec![0; MAX_ROWS]);
        for (at, lane) in lanes.iter_mut().enumerate() {
            let (values, lane) = (rows.lane(at), lane.first_chunk_mut::<MAX_ROWS>().expect("it has room for a block"));
            // Any other lane is constant.
            match are_unordered(values) {
                true => places.iter().zip(values).for_each(|(&place, &value)| lane[place as usize % MAX_ROWS] = value),
                false => lane[..values.len()].copy_from_slice(values),
            }
        }
        Some((Rows { layout: rows.layout, lanes, range: 0..rows.count() }, (lane, rising)))
    }
}

/// The lane that saves most by rising, provided that every lane is either constant or unordered.
fn best_lane(rows: &Rows) -> Option<(usize, Rising)> {
    let is_free = |lane: usize| {
        are_unordered(rows.lane(lane)) || matches!(least_and_most(rows.lane(lane)), (least, most) if least == most)
    };
    (rows.count() >= MIN_ROWS && rows.lanes.len() <= MAX_LANES && (0..rows.lanes.len()).all(is_free)).then_some(())?;
    let plain = rows.layout.fields.iter().filter(|field| field.form == Form::Integer && field.scaling.is_none());
    let lanes = plain.map(|field| (field.lane, rows.lane(field.lane)));
    let lanes = lanes.filter(|(_, values)| are_unordered(values) && !places::seem_near(values));
    let (lane, (rising, saved)) = lanes.map(|(lane, values)| (lane, Rising::of(values))).max_by_key(|it| it.1.1)?;
    (saved >= MIN_SAVED_BITS_PER_ROW * rows.count()).then_some((lane, rising))
}
