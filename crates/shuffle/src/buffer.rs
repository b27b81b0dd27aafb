//! Holds the rows of one run, by bucket, until they are written.
//!
//! A batch is copied here at once, while it is in the processor's cache, and the next batch can then reuse its memory.
//! Rows have a fixed width, and each bucket fills small *pages* of them, which come from one allocation that every run
//! reuses. So a row goes to memory once and comes back once, however many columns and buckets there are.
//!
//! ```text
//! a row: | column 0 | column 1 | ... | a NULL flag for each column |
//! ```
//!
//! Invariant: the rows of a bucket stay in the order in which they came.

use std::mem::MaybeUninit;

use arrow::array::{Array, BinaryArray, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::error::ArrowError;

use crate::processor::prefetch;
use crate::rows::Rows;
use crate::scales::Scaling;
use crate::stored::{Column, Values, has_fixed_size, stored_type, typical_width};
use crate::strings::Text;

/// The largest size of a page. Longer ones would be read hardly faster.
const MAX_PAGE_BYTES: usize = 2 << 10;
/// Rows are copied this many at a time, a column after another, while the places of the next so many are prefetched.
const TILE_ROWS: usize = 32;
const PAGES_AHEAD: usize = 3;
const CACHE_LINE_BYTES: usize = 64;
/// Beyond this, room for a whole run is reserved at once, since growing by steps would copy it.
const SMALL_RUN_BYTES: usize = 256 << 10;
const MAX_RESERVED_BYTES: usize = 512 << 20;

/// Where one column is in a row.
pub struct Field {
    pub offset: usize,
    /// The bytes of an integer, or `None` for a [`Text`].
    pub width: Option<usize>,
    pub scaling: Option<Scaling>,
    /// The byte and the bit of its NULL flag, once it has had a NULL.
    pub null_flag: Option<(usize, u8)>,
    /// What each value takes in an Arrow array, apart from the bytes of a string.
    pub decoded_bytes: u64,
}

pub struct RunBuffer {
    pub schema: SchemaRef,
    pub fields: Vec<Field>,
    pub row_bytes: usize,
    /// The strings that are too long for a row.
    pub long_strings: Vec<u8>,
    flags_offset: usize,
    run_bytes: usize,
    /// How many rows a page has. It is a power of two.
    page_rows: usize,
    /// It is not zeroed, since a page has left the cache again long before it is full.
    memory: Vec<MaybeUninit<u8>>,
    /// The bucket of each page that is in use.
    pages: Vec<u16>,
    /// For each bucket, the row of `memory` that it fills next. If that is the first of a page, the bucket's last page
    /// is full, and it needs a new one.
    next_rows: Vec<u32>,
}

impl RunBuffer {
    pub fn new(schema: SchemaRef, buckets: u32, run_bytes: u64) -> Self {
        let mut flags_offset = 0;
        let field = |data_type: &DataType| {
            let stored = stored_type(data_type).unwrap_or(DataType::Binary);
            let (offset, width) = (flags_offset, stored.primitive_width());
            flags_offset += width.unwrap_or(size_of::<Text>());
            let decoded_bytes = if width.is_some() { typical_width(data_type) } else { size_of::<i32>() as u64 };
            Field { offset, width, scaling: Scaling::of(&stored), null_flag: None, decoded_bytes }
        };
        let fields: Vec<Field> = schema.fields().iter().map(|it| it.data_type()).map(field).collect();
        let row_bytes = flags_offset + fields.len().div_ceil(8).max(1);
        let run_bytes = run_bytes.min(MAX_RESERVED_BYTES as u64) as usize;
        // Each bucket's last page is half empty, which wastes at most an eighth of the run.
        let page_bytes = (run_bytes / 4 / buckets as usize).min(MAX_PAGE_BYTES);
        Self {
            schema,
            fields,
            row_bytes,
            long_strings: Vec::new(),
            flags_offset,
            run_bytes,
            page_rows: 1 << (page_bytes / row_bytes).max(1).ilog2(),
            memory: Vec::new(),
            pages: Vec::new(),
            next_rows: vec![0; buckets as usize],
        }
    }

    pub fn is_full(&self) -> bool {
        let page_bytes = self.page_bytes() + size_of::<u16>() + size_of::<u32>();
        page_bytes * self.pages.len() + self.long_strings.len() >= self.run_bytes
    }

    fn page_bytes(&self) -> usize {
        self.page_rows * self.row_bytes
    }

    /// Adds each row of the batch to its bucket.
    pub fn push(&mut self, batch: &RecordBatch, buckets: &[u16]) -> Result<(), ArrowError> {
        let columns = batch.columns().iter().map(Column::new).collect::<Result<Vec<_>, _>>()?;
        let starts = self.allocate(buckets);
        for (tile, first) in starts.chunks(TILE_ROWS).zip((0..).step_by(TILE_ROWS)) {
            for &start in starts.iter().skip(first + TILE_ROWS).take(TILE_ROWS) {
                // The cache line in which a row begins was fetched for the row before it, so only its end is
                // prefetched.
                prefetch(&self.memory[start + self.row_bytes - 1]);
                prefetch(&self.memory[start + (self.row_bytes - 1).saturating_sub(CACHE_LINE_BYTES)]);
            }
            self.fill(&columns, first, tile);
        }
        for (index, (column, array)) in columns.iter().zip(batch.columns()).enumerate() {
            let field = &mut self.fields[index];
            if let Some(nulls) = &column.nulls {
                let (byte, bit) = *field.null_flag.insert((self.flags_offset + index / 8, 1 << (index % 8)));
                for row in (!nulls.inner()).set_indices() {
                    // SAFETY: `fill` has just cleared the row's flags.
                    *unsafe { self.memory[starts[row] + byte].assume_init_mut() } |= bit;
                }
            }
            if has_fixed_size(array.data_type()) {
                let bytes = array.to_data().get_slice_memory_size()? / array.len().max(1);
                field.decoded_bytes = field.decoded_bytes.max((size_of::<i32>() + bytes) as u64);
            }
        }
        Ok(())
    }

    /// Finds room for a row in each of these buckets, and returns where each starts in `memory`.
    fn allocate(&mut self, buckets: &[u16]) -> Vec<usize> {
        let (page_rows, row_bytes) = (self.page_rows as u32, self.row_bytes);
        let (mut used, mut starts) = (self.pages.len(), vec![0; buckets.len()]);
        self.pages.resize(used + buckets.len(), 0);
        let (pages, next_rows) = (&mut self.pages[..], &mut self.next_rows[..]);
        // Which rows begin a page cannot be predicted, so there is no branch for it.
        for (&bucket, start) in buckets.iter().zip(&mut starts) {
            let next = &mut next_rows[usize::from(bucket)];
            let is_full = *next & (page_rows - 1) == 0;
            let row = std::hint::select_unpredictable(is_full, used as u32 * page_rows, *next);
            pages[used] = bucket;
            used += usize::from(is_full);
            (*next, *start) = (row + 1, row as usize * row_bytes);
        }
        self.pages.truncate(used);
        let needed = self.pages.len() * self.page_bytes();
        if needed > self.memory.capacity().max(SMALL_RUN_BYTES) {
            // An eighth more is reserved, because the buffer is found to be full only after a whole batch has been
            // added.
            self.memory.reserve_exact(needed.max(self.run_bytes) + self.run_bytes / 8 - self.memory.len());
        }
        self.memory.resize_with(self.memory.len().max(needed), MaybeUninit::uninit);
        starts
    }

    /// Copies rows from `first` on to these places.
    fn fill(&mut self, columns: &[Column], first: usize, starts: &[usize]) {
        let memory = &mut self.memory[..];
        for byte in self.flags_offset..self.row_bytes {
            scatter(&mut memory[byte..], starts, std::iter::repeat([0]));
        }
        for (field, column) in self.fields.iter().zip(columns) {
            let memory = &mut memory[field.offset..];
            match &column.values {
                Values::Int8(values) => scatter(memory, starts, values[first..].iter().map(|it| it.to_le_bytes())),
                Values::Int16(values) => scatter(memory, starts, values[first..].iter().map(|it| it.to_le_bytes())),
                Values::Int32(values) => scatter(memory, starts, values[first..].iter().map(|it| it.to_le_bytes())),
                Values::Int64(values) => scatter(memory, starts, values[first..].iter().map(|it| it.to_le_bytes())),
                Values::Int128(values) => scatter(memory, starts, values[first..].iter().map(|it| it.to_le_bytes())),
                Values::Strings(values) => scatter(memory, starts, texts(values, first, &mut self.long_strings)),
            }
        }
    }

    /// Gives `write` each bucket's rows in order, in parts of at most `max_rows`, and then empties the buffer.
    pub fn drain<E>(
        &mut self,
        max_rows: usize,
        mut write: impl FnMut(&Self, u16, &mut Rows) -> Result<(), E>,
    ) -> Result<(), E> {
        let (page_bytes, (sorted, ends)) = (self.page_bytes(), self.pages_by_bucket());
        let (mut rows, mut tile) = (Rows::new(self.fields.len()), Vec::new());
        let mut ahead = sorted.iter().skip(PAGES_AHEAD).map(|&page| page as usize * page_bytes);
        for (bucket, (&first, &last)) in (0..=u16::MAX).zip([0].iter().chain(&ends).zip(&ends)) {
            let pages = &sorted[first as usize..last as usize];
            let end = self.next_rows[usize::from(bucket)] as usize * self.row_bytes;
            let mut rows_of = |page: u32| {
                // Pages are too short for the processor to see for itself what is coming.
                let later = ahead.next().map_or(&[][..], |start| &self.memory[start..start + page_bytes]);
                later.iter().step_by(CACHE_LINE_BYTES).for_each(prefetch);
                let start = page as usize * page_bytes;
                // SAFETY: only a bucket's last page has rows that are not allocated, from `end` on. And `push` fills every byte
                // of the rows that it allocates before it can return.
                unsafe { self.memory[start..end.min(start + page_bytes)].assume_init_ref() }
            };
            for pages in pages.chunks((max_rows / self.page_rows).max(1)) {
                rows.clear();
                for pages in pages.chunks(TILE_ROWS.div_ceil(self.page_rows)) {
                    if let [page] = *pages {
                        rows.extend(self, rows_of(page));
                    } else {
                        tile.clear();
                        pages.iter().for_each(|&page| tile.extend_from_slice(rows_of(page)));
                        rows.extend(self, &tile);
                    }
                }
                write(self, bucket, &mut rows)?;
            }
        }
        self.pages.clear();
        self.long_strings.clear();
        self.next_rows.fill(0);
        Ok(())
    }

    /// The numbers of the pages in the order of their buckets, and where those of each bucket end.
    fn pages_by_bucket(&self) -> (Vec<u32>, Vec<u32>) {
        let (mut sorted, mut next) = (vec![0; self.pages.len()], vec![0; self.next_rows.len()]);
        self.pages.iter().for_each(|&bucket| next[usize::from(bucket)] += 1);
        next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for (&bucket, page) in self.pages.iter().zip(0..) {
            sorted[next[usize::from(bucket)] as usize] = page;
            next[usize::from(bucket)] += 1;
        }
        (sorted, next)
    }
}

#[inline(always)]
fn scatter<const BYTES: usize>(
    memory: &mut [MaybeUninit<u8>],
    starts: &[usize],
    values: impl Iterator<Item = [u8; BYTES]>,
) {
    for (&start, value) in starts.iter().zip(values) {
        memory[start..start + BYTES].write_copy_of_slice(&value);
    }
}

fn texts<'a>(values: &'a BinaryArray, first: usize, long: &'a mut Vec<u8>) -> impl Iterator<Item = [u8; 16]> {
    let bytes = values.value_data();
    values.value_offsets()[first..].windows(2).zip(first..).map(move |(span, row)| {
        // What lies under a NULL is arbitrary, and must not change where a block or a run ends.
        let length = if values.is_valid(row) { (span[1] - span[0]) as usize } else { 0 };
        Text::new(&bytes[span[0] as usize..], length, long).0
    })
}
