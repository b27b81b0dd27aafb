//! Some rows of one bucket, turned back into columns on their way from the [run's buffer](crate::buffer) to a block.
//!
//! They are added a few at a time. So each column finds them in the nearest cache, and the next arrive from memory meanwhile.
//!
//! Invariant: each column has a value for every row, an arbitrary one under a NULL, until those rows are encoded.

use crate::buffer::{Field, RunBuffer};
use crate::strings::Text;

pub struct Rows {
    pub count: usize,
    pub columns: Vec<Cells>,
    /// Of the rows that were added last, those that have a NULL. They are usually few, and each column then looks only at them.
    with_nulls: Vec<usize>,
}

/// One column of the rows.
#[derive(Clone, Default)]
pub struct Cells {
    /// The values, if they have up to 64 bits.
    pub integers: Vec<i64>,
    /// The others, which are strings or the bytes of 128-bit integers.
    pub wide: Vec<Text>,
    /// The rows that are NULL, in order.
    pub nulls: Vec<usize>,
}

impl Rows {
    pub fn new(columns: usize) -> Self {
        Self { count: 0, columns: vec![Cells::default(); columns], with_nulls: Vec::new() }
    }

    pub fn clear(&mut self) {
        self.count = 0;
        for Cells { integers, wide, nulls } in &mut self.columns {
            integers.clear();
            wide.clear();
            nulls.clear();
        }
    }

    /// Adds rows that are laid out as the buffer's are.
    pub fn extend(&mut self, buffer: &RunBuffer, bytes: &[u8]) {
        let rows = bytes.chunks_exact(buffer.row_bytes);
        let mut searched_byte = None;
        for (field, Cells { integers, wide, nulls }) in buffer.fields.iter().zip(&mut self.columns) {
            let cells = Strided { bytes: &bytes[field.offset..], stride: buffer.row_bytes, count: rows.len() };
            match field.width {
                Some(1) => cells.append_to(integers, |bytes| i8::from_le_bytes(bytes).into()),
                Some(2) => cells.append_to(integers, |bytes| i16::from_le_bytes(bytes).into()),
                Some(4) => cells.append_to(integers, |bytes| i32::from_le_bytes(bytes).into()),
                Some(8) => cells.append_to(integers, i64::from_le_bytes),
                _ => cells.append_to(wide, Text),
            }
            let Some((byte, bit)) = field.null_flag else { continue };
            if searched_byte.replace(byte) != Some(byte) {
                self.with_nulls.clear();
                let flags = Strided { bytes: &bytes[byte..], ..cells }.values();
                if flags.clone().fold(0, |all, [flags]| all | flags) != 0 {
                    self.with_nulls.extend(flags.zip(0..).filter(|([flags], _)| *flags != 0).map(|(_, row)| row));
                }
            }
            let own = self.with_nulls.iter().filter(|&row| bytes[row * buffer.row_bytes + byte] & bit != 0);
            nulls.extend(own.map(|row| self.count + row));
        }
        self.count += rows.len();
    }

    /// Becomes a copy of the `chosen` rows of others.
    pub fn choose(&mut self, others: &Self, chosen: &[usize]) {
        self.clear();
        self.count = chosen.len();
        for (own, other) in self.columns.iter_mut().zip(&others.columns) {
            own.integers.extend(chosen.iter().filter_map(|&row| other.integers.get(row)));
            own.wide.extend(chosen.iter().filter_map(|&row| other.wide.get(row)));
            own.nulls.extend((0..chosen.len()).filter(|&at| other.nulls.binary_search(&chosen[at]).is_ok()));
        }
    }

    pub fn decoded_sizes(&self, fields: &[Field]) -> RowSizes {
        let (fixed, mut offsets) = (fields.iter().map(|field| field.decoded_bytes).sum::<u64>(), Vec::new());
        for (_, cells) in fields.iter().zip(&self.columns).filter(|(field, _)| field.width.is_none()) {
            if offsets.is_empty() {
                offsets.extend((0..=self.count).map(|row| row as u64 * fixed));
            }
            let mut total = 0;
            for (offset, text) in offsets[1..].iter_mut().zip(&cells.wide) {
                total += text.len() as u64;
                *offset += total;
            }
        }
        RowSizes { fixed: fixed.max(1), offsets }
    }
}

/// So many values, each of which starts `stride` bytes after the last.
#[derive(Clone, Copy)]
struct Strided<'a> {
    bytes: &'a [u8],
    stride: usize,
    count: usize,
}

impl Strided<'_> {
    #[inline(always)]
    fn values<const BYTES: usize>(self) -> impl Iterator<Item = [u8; BYTES]> + Clone {
        assert!(self.count > 0 && self.stride.saturating_mul(self.count - 1).saturating_add(BYTES) <= self.bytes.len());
        // SAFETY: the last value has just been found to be within the bytes. A check for each would keep the loop from being unrolled.
        (0..self.count).map(move |at| unsafe { self.bytes.as_ptr().add(at * self.stride).cast::<[u8; BYTES]>().read() })
    }

    #[inline(always)]
    fn append_to<T, const BYTES: usize>(self, list: &mut Vec<T>, value: impl Fn([u8; BYTES]) -> T) {
        list.extend(self.values().map(value));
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
