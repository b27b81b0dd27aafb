//! How large a page's values can be in one batch, worked out before any is decoded.
//!
//! A page's own size says little: a few bytes can repeat a long word, share a long prefix, or make a list of a billion
//! items. A rough bound comes from the count of values alone, and is small enough for most pages. Only if it is not are
//! the levels, indexes or prefixes read for a closer one.

use parquet::basic::{Encoding, Type};
use parquet::column::page::Page;
use parquet::errors::{ParquetError, Result};
use parquet::schema::types::ColumnDescriptor;

use super::compact::{count_of_differences, differences, runs};
use crate::scan::BATCH_BYTES;

/// An item of a list has two levels beside it while it is decoded, and may have an offset.
const ITEM_BYTES: usize = 8;

/// Upper bounds. They leave out text that the page spells in full, which is as large as the page at most.
#[derive(Clone, Copy, Default)]
pub(super) struct Expansion {
    pub batch_bytes: usize,
    pub row_bytes: usize,
}

/// The lengths of a dictionary's words.
#[derive(Default)]
pub(super) struct Words {
    lengths: Vec<u32>,
    longest: usize,
}

impl Words {
    /// Each word follows its length.
    pub fn of(page: &Page, column: &ColumnDescriptor) -> Words {
        let mut words = &page.buffer()[..];
        let lengths = std::iter::from_fn(|| {
            let length = u32::from_le_bytes(*words.split_off(..4)?.first_chunk()?);
            words.split_off(..length as usize).map(|_| length)
        });
        let lengths: Vec<u32> = if column.physical_type() == Type::BYTE_ARRAY { lengths.collect() } else { Vec::new() };
        Words { longest: lengths.iter().max().map_or(0, |&length| length as usize), lengths }
    }
}

/// What each value takes, even a null, apart from its text.
pub(super) fn value_bytes(column: &ColumnDescriptor) -> usize {
    match column.physical_type() {
        Type::BOOLEAN => 1,
        Type::INT32 | Type::FLOAT | Type::BYTE_ARRAY => 4,
        Type::INT64 | Type::DOUBLE | Type::INT96 => 8,
        Type::FIXED_LEN_BYTE_ARRAY => column.type_length().max(1) as usize,
    }
}

/// What the library holds while the page is open, if that is `bytes` long. Some things it decodes for all rows at once.
pub(super) fn open_bytes(page: &Page, column: &ColumnDescriptor, bytes: usize) -> usize {
    let values = page.num_values() as usize;
    match page.encoding() {
        _ if page.is_dictionary_page() => bytes.max(values * value_bytes(column)),
        Encoding::DELTA_LENGTH_BYTE_ARRAY => bytes + values * 4,
        Encoding::DELTA_BYTE_ARRAY => bytes + values * 8,
        _ => bytes,
    }
}

/// A bound under `trifle_bytes` is not worth improving.
pub(super) fn expansion(
    page: &Page,
    column: &ColumnDescriptor,
    words: &Words,
    batch_rows: usize,
    trifle_bytes: usize,
) -> Result<Expansion> {
    let corrupt = || ParquetError::General("a page does not hold the values that its header counts".into());
    let (repetitions, mut values) = sections(page, column).ok_or_else(corrupt)?;
    let (count, is_list) = (page.num_values() as usize, column.max_rep_level() > 0);
    let mut bound = Bound {
        in_batch: if is_list { count } else { count.min(batch_rows) },
        in_row: if is_list { count } else { 1 },
        value_bytes: value_bytes(column) + if is_list { ITEM_BYTES } else { 0 },
        longest_text: 0,
        all_text: 0,
    };
    let is_counted = |values: &[u8]| values.is_empty() || count_of_differences(values).is_some_and(|it| it <= count);
    match page.encoding() {
        Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY => {
            (bound.longest_text, bound.all_text) = (words.longest, words.longest * count)
        }
        Encoding::DELTA_LENGTH_BYTE_ARRAY | Encoding::DELTA_BYTE_ARRAY if !is_counted(values) => return Err(corrupt()),
        Encoding::DELTA_BYTE_ARRAY if !values.is_empty() => {
            // A prefix is made of earlier suffixes, which are all in the page.
            let most = values.len();
            let prefixes = differences(&mut values, |length| bound.add_text((length as usize).min(most), 1));
            prefixes.filter(|()| is_counted(values)).ok_or_else(corrupt)?;
        }
        _ => {}
    }

    if let Some(levels) = repetitions.filter(|_| bound.expansion().batch_bytes > trifle_bytes) {
        bound = bound.with_rows(levels, level_width(column.max_rep_level()), batch_rows).unwrap_or(bound);
    }
    // Looking up words costs about as much as decoding them. Outside lists, it is done only to save the batch's length.
    if words.longest > 0
        && matches!(page.encoding(), Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY)
        && bound.expansion().batch_bytes > if is_list { trifle_bytes } else { BATCH_BYTES }
    {
        bound = bound.with_words(values, count, words).unwrap_or(bound);
    }
    Ok(bound.expansion())
}

/// The most values of a page that are in one batch and in one row, and the most text that it repeats.
#[derive(Clone, Copy)]
struct Bound {
    in_batch: usize,
    in_row: usize,
    value_bytes: usize,
    longest_text: usize,
    all_text: usize,
}

impl Bound {
    fn expansion(&self) -> Expansion {
        let bytes = |values: usize| values * self.value_bytes + (values * self.longest_text).min(self.all_text);
        Expansion { batch_bytes: bytes(self.in_batch), row_bytes: bytes(self.in_row) }
    }

    fn add_text(&mut self, length: usize, times: usize) {
        (self.longest_text, self.all_text) = (self.longest_text.max(length), self.all_text + length * times);
    }

    /// Level 0 starts a row. The rows are cut into blocks of a batch or more, so any batch lies within two neighbours.
    fn with_rows(self, levels: &[u8], width: usize, batch_rows: usize) -> Option<Bound> {
        let (mut row, mut in_row) = (0, 0);
        let (mut block, mut block_rows, mut last_block, mut in_batch) = (0, 0, 0, 0);
        runs(levels, width, self.in_batch, |level, times| {
            (row, block_rows) = if level == 0 { (times.min(1), block_rows + times) } else { (row + times, block_rows) };
            block += times;
            (in_row, in_batch) = (in_row.max(row), in_batch.max(last_block + block));
            if block_rows >= batch_rows {
                (last_block, block, block_rows) = (block, 0, 0);
            }
        })?;
        Some(Bound { in_batch: in_batch.min(in_row * batch_rows), in_row, ..self })
    }

    fn with_words(self, values: &[u8], count: usize, words: &Words) -> Option<Bound> {
        let (&width, indexes) = values.split_first()?;
        let mut bound = Bound { longest_text: 0, all_text: 0, ..self };
        let length = |index: u32| words.lengths.get(index as usize).map_or(0, |&length| length as usize);
        runs(indexes, width.into(), count, |index, times| bound.add_text(length(index), times))?;
        Some(bound)
    }
}

/// The repetition levels, if there are any and they are stored as runs, and the values.
fn sections<'a>(page: &'a Page, column: &ColumnDescriptor) -> Option<(Option<&'a [u8]>, &'a [u8])> {
    let mut rest = &page.buffer()[..];
    let mut levels = |encoding: Encoding, most: i16| match encoding {
        _ if most == 0 => Some(None),
        Encoding::RLE => {
            let length = u32::from_le_bytes(*rest.split_off(..4)?.first_chunk()?);
            rest.split_off(..length as usize).map(Some)
        }
        _ => rest.split_off(..(page.num_values() as usize * level_width(most)).div_ceil(8)).map(|_| None),
    };
    match *page {
        Page::DataPage { rep_level_encoding, def_level_encoding, .. } => {
            let repetitions = levels(rep_level_encoding, column.max_rep_level())?;
            levels(def_level_encoding, column.max_def_level())?;
            Some((repetitions, rest))
        }
        Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } => {
            let repetitions = rest.split_off(..rep_levels_byte_len as usize)?;
            Some(((column.max_rep_level() > 0).then_some(repetitions), rest.get(def_levels_byte_len as usize..)?))
        }
        Page::DictionaryPage { .. } => None,
    }
}

fn level_width(most: i16) -> usize {
    (i16::BITS - most.leading_zeros()) as usize
}
