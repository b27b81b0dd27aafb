//! Hands a row group's pages to the Parquet reader, and weighs each before it is decompressed.
//!
//! Only its own header says how large a page is, and the reader makes room for whatever that says. So headers are read
//! here on their way past, and a page that would be too much is refused, with the reason.

use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::{ChunkReader, Length};

use crate::fetch::Source;
use crate::scan::BATCH_BYTES;
use crate::{Error, Scan};

/// Most headers fit in this.
const HEADER_BYTES: usize = 16 << 10;
/// A batch that has used up this much of pages has far wider rows than the footer suggested.
pub(crate) const WIDE_BATCH_BYTES: usize = 4 * BATCH_BYTES;
/// No task has less.
const LEAST_MEMORY: usize = 32 << 20;
const DICTIONARY_PAGE: usize = 2;

/// A task's, as in [`Scan`].
#[derive(Clone, Copy)]
pub(crate) struct Memory {
    pub planned: usize,
    pub actual: usize,
}

impl Memory {
    pub fn of(scan: &Scan) -> Self {
        Self { planned: scan.planned_memory, actual: scan.memory }
    }

    pub fn can_hold(self, bytes: usize) -> Result<(), Refusal> {
        match bytes {
            _ if bytes > self.planned.max(LEAST_MEMORY) => Err(Refusal::TooLarge(bytes)),
            _ if bytes > self.actual.max(LEAST_MEMORY) => Err(Error::NeedsMemory(self.planned as u64).into()),
            _ => Ok(()),
        }
    }
}

pub(crate) enum Refusal {
    WideRows,
    /// The open pages would take this much.
    TooLarge(usize),
    Failed(ParquetError),
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::Failed(ParquetError::External(Box::new(error)))
    }
}

impl From<ParquetError> for Refusal {
    fn from(error: ParquetError) -> Self {
        Self::Failed(error)
    }
}

/// A file, of which some ranges may have been fetched already. Asking for any other blocks.
#[derive(Clone)]
pub(crate) struct Stored {
    pub source: Source,
    /// By where they start.
    fetched: Arc<[(u64, Bytes)]>,
}

impl Stored {
    pub fn new(source: Source, mut fetched: Vec<(u64, Bytes)>) -> Self {
        fetched.sort_by_key(|(start, _)| *start);
        Self { source, fetched: fetched.into() }
    }

    /// At least the first `least` bytes of the range.
    fn get(&self, range: Range<u64>, least: usize) -> Result<Bytes, Error> {
        let before = &self.fetched[..self.fetched.partition_point(|(start, _)| *start <= range.start)];
        match before.last().map(|(start, bytes)| ((range.start - start) as usize, bytes)) {
            Some((skip, bytes)) if skip + least <= bytes.len() => {
                Ok(bytes.slice(skip..bytes.len().min(skip + (range.end - range.start) as usize)))
            }
            _ => pollster::block_on(self.source.fetch(range)),
        }
    }

    fn some_from(&self, offset: u64) -> Result<Bytes, Error> {
        self.get(offset..(offset + HEADER_BYTES as u64).min(self.source.file.size).max(offset), 1)
    }

    /// How large the column's dictionary is once decompressed, or 0 if it has none.
    pub fn dictionary_bytes(&self, chunk: &ColumnChunkMetaData) -> Result<usize, Error> {
        let header = Header::parse(&self.some_from(chunk.byte_range().0)?);
        Ok(header.filter(|header| header.is_dictionary).map_or(0, |header| header.bytes))
    }
}

#[derive(Clone, Copy)]
struct Header {
    is_dictionary: bool,
    /// Once decompressed.
    bytes: usize,
}

impl Header {
    /// The library keeps its parser to itself. In Thrift's compact form, each of the first two fields is the byte for
    /// "the next field, an integer", and then the integer, doubled, in groups of seven bits.
    fn parse(mut bytes: &[u8]) -> Option<Self> {
        let mut integer = || {
            let digits = bytes.strip_prefix(&[0x15])?;
            let (digits, rest) = digits.split_at(digits.iter().take(5).position(|digit| digit & 0x80 == 0)? + 1);
            bytes = rest;
            Some(digits.iter().rev().fold(0, |value, digit| value << 7 | usize::from(digit & 0x7f)) / 2)
        };
        Some(Self { is_dictionary: integer()? == DICTIONARY_PAGE, bytes: integer()? })
    }
}

/// What one reader reads from.
#[derive(Clone)]
pub(crate) struct Pages {
    stored: Stored,
    scales: Arc<Mutex<Scales>>,
}

struct Scales {
    memory: Memory,
    /// By where they start.
    columns: Vec<OpenColumn>,
    /// The dictionaries and current pages of all columns.
    open_bytes: usize,
    /// The pages that the batch in the making has both opened and used up.
    used_bytes: usize,
    may_shorten: bool,
    /// The reader turns errors into text, which would hide what to do about them.
    refusal: Option<Refusal>,
}

pub(crate) struct OpenColumn {
    start: u64,
    /// With an index of pages, the reader asks for a page and its header at once.
    is_indexed: bool,
    /// It must decode pages to skip their rows, so those of the first batch say nothing of its size.
    is_skipping: bool,
    last_header: Option<Header>,
    page_bytes: usize,
    is_page_of_this_batch: bool,
}

impl OpenColumn {
    pub fn new(chunk: &ColumnChunkMetaData, is_indexed: bool, first_row: usize) -> Self {
        let is_skipping = first_row > 0 && !is_indexed && chunk.column_descr().max_rep_level() > 0;
        let start = chunk.byte_range().0;
        Self { start, is_indexed, is_skipping, last_header: None, page_bytes: 0, is_page_of_this_batch: false }
    }
}

impl Pages {
    pub fn new(stored: Stored, mut columns: Vec<OpenColumn>, memory: Memory, may_shorten: bool) -> Self {
        columns.sort_by_key(|column| column.start);
        let scales = Scales { memory, columns, open_bytes: 0, used_bytes: 0, may_shorten, refusal: None };
        Self { stored, scales: Arc::new(Mutex::new(scales)) }
    }

    /// To be called when the reader has given a batch or an error.
    pub fn end_batch(&self) -> Result<(), Refusal> {
        let mut scales = self.scales();
        scales.used_bytes = 0;
        for column in &mut scales.columns {
            (column.is_page_of_this_batch, column.is_skipping) = (false, false);
        }
        scales.refusal.take().map_or(Ok(()), Err)
    }

    fn scales(&self) -> MutexGuard<'_, Scales> {
        self.scales.lock().expect("nothing panics with the lock")
    }

    fn refuse(&self, refusal: impl Into<Refusal>) -> ParquetError {
        self.scales().refusal = Some(refusal.into());
        ParquetError::General("a page was refused".into())
    }

    fn page(&self, start: u64, length: usize) -> Result<Bytes, Refusal> {
        let mut scales = self.scales();
        scales.memory.can_hold(length)?;
        let bytes = self.stored.get(start..start + length as u64, length)?;
        let column = scales.column_at(start);
        let header = if column.is_indexed { Header::parse(&bytes) } else { column.last_header };
        scales.weigh(start, header.ok_or_else(|| ParquetError::General("a page has no header".into()))?, length)?;
        Ok(bytes)
    }
}

impl Scales {
    fn column_at(&mut self, offset: u64) -> &mut OpenColumn {
        let later = self.columns.partition_point(|column| column.start <= offset);
        &mut self.columns[later.saturating_sub(1)]
    }

    fn weigh(&mut self, offset: u64, header: Header, stored_bytes: usize) -> Result<(), Refusal> {
        let column = self.column_at(offset);
        let (replaced, is_used) = (column.page_bytes, column.is_page_of_this_batch && !column.is_skipping);
        if !header.is_dictionary {
            (column.page_bytes, column.is_page_of_this_batch) = (header.bytes, true);
        }
        self.used_bytes += if is_used { replaced } else { 0 };
        self.open_bytes = self.open_bytes + header.bytes - replaced;
        if self.may_shorten && self.used_bytes > WIDE_BATCH_BYTES {
            return Err(Refusal::WideRows);
        }
        // For a moment the last page is held too, and so is this one as it was stored.
        self.memory.can_hold(self.open_bytes + self.used_bytes + replaced.max(stored_bytes))
    }
}

impl Length for Pages {
    fn len(&self) -> u64 {
        self.stored.source.file.size
    }
}

impl ChunkReader for Pages {
    type T = BufReader<Cursor>;

    fn get_read(&self, start: u64) -> Result<Self::T> {
        // What is at hand costs no request, so it is taken in small steps.
        let step = if self.stored.fetched.is_empty() { HEADER_BYTES } else { 256 };
        Ok(BufReader::with_capacity(step, Cursor { pages: self.clone(), start, offset: start }))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        self.page(start, length).map_err(|refusal| self.refuse(refusal))
    }
}

/// Reads a header.
pub(crate) struct Cursor {
    pages: Pages,
    start: u64,
    offset: u64,
}

impl Read for Cursor {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.pages.stored.some_from(self.offset);
        let bytes = bytes.map_err(|error| io::Error::other(self.pages.refuse(error)))?;
        if self.offset == self.start {
            self.pages.scales().column_at(self.start).last_header = Header::parse(&bytes);
        }
        let read = bytes.as_ref().read(into)?;
        self.offset += read as u64;
        Ok(read)
    }
}
