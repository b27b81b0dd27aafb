//! Rows as *lanes*: lists of 64-bit integers, with one integer for each row.
//!
//! A column is one lane, or two if it is of 128 bits or of [`Text`]s. A column that has had a NULL also has a bit in a lane of
//! flags. So whatever moves rows knows no types, and its loops are short enough for vectors.
//!
//! Invariant: what lay under a NULL is gone. It is arbitrary, and must not change where a block or a run ends.

use std::ops::Range;

use arrow::array::{Array, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::error::ArrowError;

use crate::processor::find_few;
use crate::scales::Scaling;
use crate::stored::{Column, Values, has_fixed_size, stored_type, typical_width};
use crate::strings::Text;

pub type Lane = Vec<i64>;

#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    Integer,
    /// A low and a high half. The low one is signed, so that the high one is zero for small values of either sign.
    Halves,
    Text,
}

/// Where one column is among the lanes.
pub struct Field {
    pub lane: usize,
    pub form: Form,
    pub scaling: Option<Scaling>,
    /// The lane and the bit of its NULL flag, once it has had a NULL.
    pub null_flag: Option<(usize, i64)>,
    /// What each value takes in an Arrow array, apart from the bytes of a string.
    decoded_bytes: u64,
}

impl Field {
    pub fn lanes(&self) -> Range<usize> {
        self.lane..self.lane + if self.form == Form::Integer { 1 } else { 2 }
    }
}

/// What the lanes of some rows mean.
pub struct Layout {
    pub schema: SchemaRef,
    pub fields: Vec<Field>,
    /// The strings that are too long for a [`Text`].
    pub long_strings: Vec<u8>,
    value_lanes: usize,
    flags: usize,
}

impl Layout {
    pub fn new(schema: SchemaRef) -> Self {
        let mut value_lanes = 0;
        let field = |data_type: &DataType| {
            let stored = stored_type(data_type).unwrap_or(DataType::Binary);
            let (form, decoded_bytes) = match stored.primitive_width() {
                Some(..=8) => (Form::Integer, typical_width(data_type)),
                Some(_) => (Form::Halves, typical_width(data_type)),
                None => (Form::Text, size_of::<i32>() as u64),
            };
            let lane = value_lanes;
            value_lanes += if form == Form::Integer { 1 } else { 2 };
            Field { lane, form, scaling: Scaling::of(&stored), null_flag: None, decoded_bytes }
        };
        let fields = schema.fields().iter().map(|it| it.data_type()).map(field).collect();
        Self { schema, fields, long_strings: Vec::new(), value_lanes, flags: 0 }
    }

    /// It grows as columns get their first NULLs. Earlier rows are zero in a new lane.
    pub fn lanes(&self) -> usize {
        self.value_lanes + self.flags.div_ceil(i64::BITS as usize)
    }

    /// Adds a batch to lanes that have `held` rows.
    pub fn append(&mut self, batch: &RecordBatch, held: usize, lanes: &mut Vec<Lane>) -> Result<(), ArrowError> {
        let columns = batch.columns().iter().map(Column::new).collect::<Result<Vec<_>, _>>()?;
        for (field, column) in self.fields.iter_mut().zip(&columns) {
            if column.nulls.is_some() && field.null_flag.is_none() {
                field.null_flag = Some((self.value_lanes + self.flags / 64, 1 << (self.flags % 64)));
                self.flags += 1;
            }
        }
        lanes.resize_with(self.lanes(), Lane::new);
        lanes[self.value_lanes..].iter_mut().for_each(|flags| flags.resize(held + batch.num_rows(), 0));
        for (field, column) in self.fields.iter().zip(&columns) {
            let own = field.lanes();
            append_values(&column.values, &mut lanes[own.clone()], &mut self.long_strings);
            if let Some((nulls, (flags, bit))) = column.nulls.as_ref().zip(field.null_flag) {
                if nulls.null_count() == nulls.len() {
                    lanes[flags][held..].iter_mut().for_each(|flags| *flags |= bit);
                    lanes[own].iter_mut().filter(|_| field.form != Form::Text).for_each(|lane| lane[held..].fill(0));
                    continue;
                }
                let rows = column.null_rows();
                rows.iter().for_each(|row| lanes[flags][held + row] |= bit);
                // A NULL takes a valid row's value, which does not widen the lane's range. A NULL text is empty.
                let valid = nulls.valid_indices().next();
                for lane in lanes[own].iter_mut().filter(|_| field.form != Form::Text) {
                    let stand_in = valid.map_or(0, |row| lane[held + row]);
                    rows.iter().for_each(|row| lane[held + row] = stand_in);
                }
            }
        }
        Ok(())
    }

    /// A NULL of a fixed size is decoded to its whole width, which its lanes do not show.
    pub fn note_fixed_sizes(&mut self, batch: &RecordBatch) -> Result<(), ArrowError> {
        for (field, array) in self.fields.iter_mut().zip(batch.columns()) {
            if has_fixed_size(array.data_type()) {
                let bytes = array.to_data().get_slice_memory_size()? / array.len().max(1);
                field.decoded_bytes = field.decoded_bytes.max((size_of::<i32>() + bytes) as u64);
            }
        }
        Ok(())
    }
}

fn append_values(values: &Values, lanes: &mut [Lane], long_strings: &mut Vec<u8>) {
    fn widen<T: Copy + Into<i64>>(values: &[T], lane: &mut Lane) {
        lane.extend(values.iter().map(|&value| value.into()));
    }
    match (values, lanes) {
        (Values::Int8(values), [lane]) => widen(values, lane),
        (Values::Int16(values), [lane]) => widen(values, lane),
        (Values::Int32(values), [lane]) => widen(values, lane),
        (Values::Int64(values), [lane]) => lane.extend_from_slice(values),
        (Values::Int128(values), [low, high]) => {
            low.extend(values.iter().map(|&value| value as i64));
            high.extend(values.iter().map(|&value| (value.wrapping_sub(i128::from(value as i64)) >> 64) as i64));
        }
        (Values::Strings(values), [low, high]) => {
            let (bytes, held) = (values.value_data(), high.len());
            high.resize(held + values.len(), 0);
            let rows = values.value_offsets().windows(2).zip(&mut high[held..]).enumerate();
            low.extend(rows.map(|(row, (span, high))| {
                let length = if values.is_valid(row) { (span[1] - span[0]) as usize } else { 0 };
                let halves = Text::new(&bytes[span[0] as usize..], length, long_strings).halves();
                *high = halves.1 as i64;
                halves.0 as i64
            }));
        }
        _ => unreachable!("a column has the lanes of its type"),
    }
}

/// Some neighbouring rows.
#[derive(Clone)]
pub struct Rows<'a> {
    pub layout: &'a Layout,
    pub lanes: &'a [Lane],
    pub range: Range<usize>,
}

impl<'a> Rows<'a> {
    pub fn count(&self) -> usize {
        self.range.len()
    }

    pub fn lane(&self, lane: usize) -> &'a [i64] {
        &self.lanes[lane][self.range.clone()]
    }

    pub fn part(&self, rows: Range<usize>) -> Self {
        Self { range: self.range.start + rows.start..self.range.start + rows.end, ..*self }
    }

    /// A copy of some of the rows.
    pub fn picked(&self, rows: &[usize]) -> Vec<Lane> {
        (0..self.lanes.len()).map(|lane| rows.iter().map(|&row| self.lane(lane)[row]).collect()).collect()
    }

    pub fn texts(&self, field: &Field) -> impl Iterator<Item = Text> + use<'a> {
        let halves = self.lane(field.lane).iter().zip(self.lane(field.lane + 1));
        halves.map(|(&low, &high)| Text::from_halves(low as u64, high as u64))
    }

    pub fn is_null(&self, field: &Field, row: usize) -> bool {
        field.null_flag.is_some_and(|(lane, bit)| self.lane(lane)[row] & bit != 0)
    }

    /// Neither row may be NULL.
    pub fn have_equal_values(&self, field: &Field, pair: [usize; 2]) -> bool {
        if field.form != Form::Text {
            return field.lanes().all(|lane| self.lane(lane)[pair[0]] == self.lane(lane)[pair[1]]);
        }
        let half = |lane: usize, row: usize| self.lane(field.lane + lane)[row] as u64;
        let [first, second] = pair.map(|row| Text::from_halves(half(0, row), half(1, row)));
        first.bytes(&self.layout.long_strings) == second.bytes(&self.layout.long_strings)
    }

    /// Lists those of the rows that have a NULL. They are usually few, and each column then looks only at them.
    pub fn find_nulls(&self, found: &mut Vec<usize>) {
        found.clear();
        let lanes = self.layout.value_lanes..self.lanes.len();
        lanes.clone().for_each(|lane| find_few(self.lane(lane), |flags| flags != 0, |row| found.push(row)));
        if lanes.len() > 1 {
            found.sort();
            found.dedup();
        }
    }

    /// What the rows take as Arrow arrays.
    pub fn decoded_sizes(&self) -> RowSizes {
        let fields = &self.layout.fields;
        let (fixed, mut offsets) = (fields.iter().map(|field| field.decoded_bytes).sum::<u64>(), Vec::new());
        for field in fields.iter().filter(|field| field.form == Form::Text) {
            if offsets.is_empty() {
                offsets.extend((0..=self.count()).map(|row| row as u64 * fixed));
            }
            let mut total = 0;
            for (offset, text) in offsets[1..].iter_mut().zip(self.texts(field)) {
                total += text.len() as u64;
                *offset += total;
            }
        }
        RowSizes { fixed: fixed.max(1), offsets }
    }
}

/// The bytes that some rows take as Arrow arrays.
pub struct RowSizes {
    fixed: u64,
    /// The bytes before each row, and then the total. Empty if no column is of strings.
    offsets: Vec<u64>,
}

impl RowSizes {
    pub fn before(&self, row: usize) -> u64 {
        self.offsets.get(row).copied().unwrap_or(row as u64 * self.fixed)
    }

    pub fn row_at(&self, byte: u64) -> usize {
        match self.offsets.is_empty() {
            true => (byte / self.fixed) as usize,
            false => self.offsets.partition_point(|&offset| offset <= byte) - 1,
        }
    }
}
