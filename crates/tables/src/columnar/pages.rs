//! Hands a row group's pages to the Parquet reader, and weighs each on its way past.
//!
//! The reader makes room for whatever a page asks. So a page is weighed by its header before it is [decompressed](decompress),
//! and by its [expansion] before it is decoded. One that would be too much is refused, with the reason.

use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use parquet::arrow::arrow_reader::RowGroups;
use parquet::basic::Compression;
use parquet::column::page::{Page, PageIterator, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};
use parquet::file::page_index::offset_index::PageLocation;
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescPtr;

use super::compact;
use super::decompress::decompress;
use super::expansion::{Expansion, Words, expansion, open_bytes};
use super::footer::Footer;
use crate::fetch::Source;
use crate::scan::BATCH_BYTES;
use crate::{Error, Scan};

/// Most headers fit in this.
const HEADER_BYTES: usize = 16 << 10;
/// A batch that has used up this much of pages has far wider rows than the footer suggested.
pub(super) const WIDE_BATCH_BYTES: usize = 4 * BATCH_BYTES;
/// No task has less.
const LEAST_MEMORY: usize = 32 << 20;

/// A task's, as in [`Scan`].
#[derive(Clone, Copy)]
pub(super) struct Memory {
    pub planned: usize,
    pub actual: usize,
}

impl Memory {
    pub fn of(scan: &Scan) -> Self {
        Self { planned: scan.planned_memory, actual: scan.memory }
    }

    pub fn most(self) -> usize {
        self.planned.max(LEAST_MEMORY)
    }

    pub fn can_hold(self, bytes: usize) -> Result<(), Refusal> {
        match bytes {
            _ if bytes > self.most() => Err(Refusal::TooLarge(bytes)),
            _ if bytes > self.actual.max(LEAST_MEMORY) => Err(Error::NeedsMemory(self.planned as u64).into()),
            _ => Ok(()),
        }
    }
}

pub(super) enum Refusal {
    /// Some take up to this much, if that is known.
    WideRows(Option<usize>),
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
pub(super) struct Stored {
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
            _ => reweave_storage::wait_for(self.source.fetch(range)),
        }
    }

    fn some_from(&self, offset: u64) -> Result<Bytes, Error> {
        self.get(offset..(offset + HEADER_BYTES as u64).min(self.source.file.size).max(offset), 1)
    }
}

/// The pages of one row group, for one reader.
pub(super) struct Pages {
    stored: Stored,
    footer: Arc<Footer>,
    group: usize,
    first_row: usize,
    scales: Shared,
}

#[derive(Clone)]
struct Shared(Arc<Mutex<Scales>>);

struct Scales {
    memory: Memory,
    batch_rows: usize,
    columns: usize,
    /// The number of the batch in the making.
    batch: usize,
    /// The dictionaries and current pages of all columns.
    open_bytes: usize,
    /// Of those pages.
    expansion: Expansion,
    /// The pages that this batch has both opened and used up.
    used_bytes: usize,
    /// The reader turns errors into text, which would hide what to do about them.
    refusal: Option<Refusal>,
}

impl Pages {
    pub fn new(
        stored: Stored,
        footer: Arc<Footer>,
        group: usize,
        first_row: usize,
        batch_rows: usize,
        memory: Memory,
    ) -> Self {
        let (expansion, refusal) = Default::default();
        let scales =
            Scales { memory, batch_rows, columns: 0, batch: 0, open_bytes: 0, expansion, used_bytes: 0, refusal };
        Self { stored, footer, group, first_row, scales: Shared(Arc::new(Mutex::new(scales))) }
    }

    /// To be called when the reader has given a batch or an error.
    pub fn end_batch(&self) -> Result<(), Refusal> {
        let mut scales = self.scales.lock();
        (scales.used_bytes, scales.batch) = (0, scales.batch + 1);
        scales.refusal.take().map_or(Ok(()), Err)
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Scales> {
        self.0.lock().expect("nothing panics with the lock")
    }

    /// The first reason stands: any later one follows from it.
    fn refuse(&self, refusal: impl Into<Refusal>) -> ParquetError {
        self.lock().refusal.get_or_insert(refusal.into());
        ParquetError::General("a page was refused".into())
    }
}

pub(super) fn page_locations(footer: &Footer, group: usize, leaf: usize) -> Option<&[PageLocation]> {
    Some(footer.metadata.offset_index()?.get(group)?.get(leaf)?.page_locations())
}

impl RowGroups for Pages {
    fn num_rows(&self) -> usize {
        self.metadata().row_group(self.group).num_rows() as usize
    }

    fn column_chunks(&self, leaf: usize) -> Result<Box<dyn PageIterator>> {
        let chunk = self.metadata().row_group(self.group).column(leaf);
        let locations = page_locations(&self.footer, self.group, leaf).map(<[_]>::to_vec);
        let is_indexed = locations.is_some();
        let bytes =
            Chunk { stored: self.stored.clone(), scales: self.scales.clone(), is_indexed, asked: Arc::default() };
        // The library then leaves the decompressing to us.
        let as_stored = chunk.clone().into_builder().set_compression(Compression::UNCOMPRESSED).build()?;
        self.scales.lock().columns += 1;
        Ok(Box::new(OneChunk(Some(Column {
            stored_pages: SerializedPageReader::new(Arc::new(bytes.clone()), &as_stored, self.num_rows(), locations)?,
            chunk: bytes,
            descriptor: chunk.column_descr_ptr(),
            compression: chunk.compression(),
            is_skipping: self.first_row > 0 && !is_indexed && chunk.column_descr().max_rep_level() > 0,
            words: Words::default(),
            page: OpenPage::default(),
        }))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(std::iter::once(self.metadata().row_group(self.group)))
    }

    fn metadata(&self) -> &ParquetMetaData {
        &self.footer.metadata
    }
}

struct OneChunk(Option<Column>);

impl PageIterator for OneChunk {}

impl Iterator for OneChunk {
    type Item = Result<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(Ok(Box::new(self.0.take()?)))
    }
}

struct Column {
    stored_pages: SerializedPageReader<Chunk>,
    chunk: Chunk,
    descriptor: ColumnDescPtr,
    compression: Compression,
    /// It must decode pages to skip their rows, so those of the first batch say nothing of its size.
    is_skipping: bool,
    words: Words,
    page: OpenPage,
}

#[derive(Default)]
struct OpenPage {
    bytes: usize,
    expansion: Expansion,
    /// The one that opened it.
    batch: usize,
}

impl Column {
    fn open(&mut self, mut page: Page) -> Result<Page, Refusal> {
        let asked = self.chunk.asked().ok_or_else(|| ParquetError::General("a page has no header".into()))?;
        let bytes = open_bytes(&page, &self.descriptor, asked);
        let last = std::mem::take(&mut self.page);
        let mut scales = self.chunk.scales.lock();
        if last.batch == scales.batch && !(self.is_skipping && scales.batch == 0) {
            scales.used_bytes += last.bytes.max(last.expansion.batch_bytes);
        }
        scales.open_bytes = scales.open_bytes + bytes - last.bytes;
        scales.expansion.batch_bytes -= last.expansion.batch_bytes;
        scales.expansion.row_bytes -= last.expansion.row_bytes;
        let may_shorten = scales.batch_rows > 1;
        if may_shorten && scales.used_bytes > WIDE_BATCH_BYTES {
            return Err(Refusal::WideRows(None));
        }
        // For a moment the last page is held too, and so is this one as it was stored.
        scales.memory.can_hold(scales.open_bytes + scales.used_bytes + last.bytes.max(page.buffer().len()))?;

        decompress(&mut page, self.compression, asked)?;
        if page.is_dictionary_page() {
            self.words = Words::of(&page, &self.descriptor);
            return Ok(page);
        }
        let expansion =
            expansion(&page, &self.descriptor, &self.words, scales.batch_rows, BATCH_BYTES / scales.columns)?;
        self.page = OpenPage { bytes, expansion, batch: scales.batch };
        scales.expansion.batch_bytes += expansion.batch_bytes;
        scales.expansion.row_bytes += expansion.row_bytes;
        if may_shorten && scales.expansion.batch_bytes > 2 * BATCH_BYTES {
            return Err(Refusal::WideRows(Some(scales.expansion.row_bytes)));
        }
        scales.memory.can_hold(scales.used_bytes + scales.expansion.batch_bytes)?;
        Ok(page)
    }
}

impl PageReader for Column {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        let Some(page) = self.stored_pages.get_next_page()? else { return Ok(None) };
        self.open(page).map(Some).map_err(|refusal| self.chunk.scales.refuse(refusal))
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.stored_pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.stored_pages.skip_next_page()
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        self.stored_pages.at_record_boundary()
    }
}

impl Iterator for Column {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

/// The bytes of one column. It notes what each header asks for, which the library does not pass on.
#[derive(Clone)]
struct Chunk {
    stored: Stored,
    scales: Shared,
    /// With an index of pages, the reader asks for a page and its header at once.
    is_indexed: bool,
    asked: Arc<Mutex<Option<usize>>>,
}

impl Chunk {
    /// The size of the latest page, once decompressed.
    fn asked(&self) -> MutexGuard<'_, Option<usize>> {
        self.asked.lock().expect("nothing panics with the lock")
    }

    /// That size is a header's second field. Each of the first two is the byte for "the next field, an integer", and the
    /// integer.
    fn note_header(&self, mut header: &[u8]) {
        let mut integer = || {
            header = header.strip_prefix(&[1 << 4 | compact::INTEGER])?;
            u32::try_from(compact::signed(&mut header)?).ok()
        };
        *self.asked() = integer().and(integer()).map(|bytes| bytes as usize);
    }
}

impl Length for Chunk {
    fn len(&self) -> u64 {
        self.stored.source.file.size
    }
}

impl ChunkReader for Chunk {
    type T = BufReader<Cursor>;

    fn get_read(&self, start: u64) -> Result<Self::T> {
        // What is at hand costs no request, so it is taken in small steps.
        let step = if self.stored.fetched.is_empty() { HEADER_BYTES } else { 256 };
        Ok(BufReader::with_capacity(step, Cursor { chunk: self.clone(), start, offset: start }))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        let memory = self.scales.lock().memory;
        memory.can_hold(length).map_err(|refusal| self.scales.refuse(refusal))?;
        let bytes = self.stored.get(start..start + length as u64, length).map_err(|error| self.scales.refuse(error))?;
        if self.is_indexed {
            self.note_header(&bytes);
        }
        Ok(bytes)
    }
}

/// Reads a header.
struct Cursor {
    chunk: Chunk,
    start: u64,
    offset: u64,
}

impl Read for Cursor {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.chunk.stored.some_from(self.offset);
        let bytes = bytes.map_err(|error| io::Error::other(self.chunk.scales.refuse(error)))?;
        if self.offset == self.start {
            self.chunk.note_header(&bytes);
        }
        let read = bytes.as_ref().read(into)?;
        self.offset += read as u64;
        Ok(read)
    }
}
