//! Reads some rows of a Parquet row group, within a task's memory.
//!
//! It is fetched at once if there is room, and otherwise a page at a time. Each open column holds a dictionary and a
//! page. If those are too much, the rows are taken in stretches, and each stretch a few columns at a time, which reads
//! some pages again. The footer gives only totals, so when [`pages`](crate::pages) finds them misleading, reading starts
//! again from the current row, with shorter batches or with fewer columns.
//!
//! Invariant: the batches depend on the file and on the planned memory alone.

use std::iter;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use bytesize::ByteSize;
use itertools::Itertools;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder, RowSelection};
use parquet::basic::Type;
use parquet::column::page::PageReader;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::page_index::offset_index::PageLocation;
use parquet::file::serialized_reader::SerializedPageReader;

use crate::Error;
use crate::pages::{Memory, OpenColumn, Pages, Refusal, Stored, WIDE_BATCH_BYTES};
use crate::scan::{BATCH_BYTES, BATCH_ROWS};
use crate::types::bytes_of;

/// A dictionary, and a page both as stored and as decoded, at the sizes that most writers give them.
const OPEN_COLUMN_BYTES: usize = 3 << 20;
/// Each new start may decode a page again, so batches are shortened in a few large steps.
const SHORTENING: usize = 32;

type Batches = Box<dyn Iterator<Item = Result<RecordBatch, Refusal>> + Send>;

#[derive(Clone)]
pub(crate) struct RowGroup {
    footer: ArrowReaderMetadata,
    index: usize,
    /// Those still to be read.
    rows: Range<usize>,
    /// The wanted columns, in order.
    roots: Vec<usize>,
    /// How many of them are read at once.
    open_roots: usize,
    row_bytes: usize,
    memory: Memory,
}

impl RowGroup {
    pub fn new(
        footer: ArrowReaderMetadata,
        index: usize,
        rows: Range<usize>,
        roots: Vec<usize>,
        row_bytes: usize,
        memory: Memory,
    ) -> Self {
        let mut group = Self { footer, index, rows, open_roots: roots.len(), roots, row_bytes, memory };
        // Reading has half of the task's memory. In stretches, the rows take half of that.
        if group.open_bytes() > memory.planned / 2 {
            group.open_roots = (memory.planned / 4 / OPEN_COLUMN_BYTES).max(1);
        }
        group
    }

    /// All the ranges of the file that will be read, or none if they are too much to hold.
    pub fn worth_fetching(&self) -> Vec<Range<u64>> {
        let mut ranges = Vec::new();
        for (leaf, chunk) in self.chunks(&self.roots) {
            let (start, length) = chunk.byte_range();
            let pages = self.page_locations(leaf).unwrap_or_default();
            let wanted = self.selection().scan_ranges(pages);
            match wanted.first().zip(wanted.last()) {
                // The dictionary comes before the pages. If there is none, the first header says so.
                Some((first, last)) if first.start > pages[0].offset as u64 => {
                    ranges.extend([start..(pages[0].offset as u64).max(start + 16), first.start..last.end])
                }
                Some((_, last)) => ranges.push(start..last.end),
                None => ranges.push(start..start + length),
            }
        }
        let bytes: u64 = ranges.iter().map(|range| range.end.saturating_sub(range.start)).sum();
        if bytes as usize + self.open_bytes() <= self.memory.actual / 2 { ranges } else { Vec::new() }
    }

    pub fn read(mut self, stored: Stored) -> impl Iterator<Item = Result<RecordBatch>> + Send {
        let mut batches: Option<Batches> = None;
        let next = move || loop {
            let start = || self.start(&stored).unwrap_or_else(|refusal| Box::new(iter::once(Err(refusal))));
            match batches.get_or_insert_with(start).next()? {
                Ok(batch) => {
                    self.rows.start += batch.num_rows();
                    return Some(Ok(batch));
                }
                Err(Refusal::WideRows) => self.widen_to(self.row_bytes.max(BATCH_BYTES / BATCH_ROWS) * SHORTENING),
                Err(Refusal::TooLarge(_)) if self.open_roots > 1 => self.open_roots = 1,
                Err(Refusal::TooLarge(bytes)) => return Some(Err(self.too_large(bytes, &stored))),
                Err(Refusal::Failed(error)) => return Some(Err(error)),
            }
            batches = None;
        };
        iter::from_fn(next)
    }

    fn too_large(&self, bytes: usize, stored: &Stored) -> ParquetError {
        let (bytes, memory) = (ByteSize(bytes as u64), ByteSize(self.memory.planned as u64));
        let problem = format!(
            "a page or a row of it needs {bytes} once decoded, and a task has {memory}; \
             write the file with smaller pages, or give workers more --memory or fewer --slots"
        );
        ParquetError::External(Box::new(Error::about(&stored.source.file.url, problem)))
    }

    fn start(&mut self, stored: &Stored) -> Result<Batches, Refusal> {
        self.memory.can_hold(self.row_bytes)?;
        self.widen_to(self.bytes_of_longest_words(stored)?);
        match self.roots.len() <= self.open_roots {
            true => self.columns(&self.roots, stored),
            false => Ok(self.clone().in_stretches(stored.clone())),
        }
    }

    fn in_stretches(self, stored: Stored) -> Batches {
        let (batch_rows, room) = (self.batch_rows(), self.memory.planned / 4);
        let stretch_rows = (room / self.row_bytes.max(1)).max(1).next_multiple_of(batch_rows);
        let stretches = self.rows.clone().step_by(stretch_rows).map(move |start| {
            let stretch = Self { rows: start..self.rows.end.min(start + stretch_rows), ..self.clone() };
            let mut batches = vec![Vec::<(String, ArrayRef)>::new(); stretch.rows.len().div_ceil(batch_rows)];
            let mut bytes = 0;
            for roots in self.roots.chunks(self.open_roots) {
                for (columns, batch) in batches.iter_mut().zip(stretch.columns(roots, &stored)?) {
                    let (schema, more, _) = batch?.into_parts();
                    bytes += more.iter().map(|column| bytes_of(column)).sum::<usize>();
                    columns.extend(schema.fields().iter().map(|field| field.name().clone()).zip(more));
                    match bytes > room + WIDE_BATCH_BYTES && stretch_rows > 1 {
                        true => return Err(Refusal::WideRows),
                        false => self.memory.can_hold(bytes)?,
                    }
                }
            }
            let is_whole = batches.iter().all(|columns| columns.len() == self.roots.len());
            Ok(is_whole.then_some(batches).ok_or_else(|| ParquetError::EOF("a column has too few rows".into()))?)
        });
        let batch = |columns: Vec<_>| RecordBatch::try_from_iter(columns).map_err(ParquetError::from);
        Box::new(stretches.flatten_ok().map(move |columns| Ok(batch(columns?)?)))
    }

    fn columns(&self, roots: &[usize], stored: &Stored) -> Result<Batches, Refusal> {
        let open = |(leaf, chunk)| OpenColumn::new(chunk, self.page_locations(leaf).is_some(), self.rows.start);
        let columns = self.chunks(roots).map(open).collect();
        let pages = Pages::new(stored.clone(), columns, self.memory, self.batch_rows() > 1);
        let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(pages.clone(), self.footer.clone())
            .with_projection(ProjectionMask::roots(self.footer.parquet_schema(), roots.iter().copied()))
            .with_row_groups(vec![self.index])
            .with_row_selection(self.selection())
            .with_batch_size(self.batch_rows())
            .build()?;
        Ok(Box::new(reader.map(move |batch| pages.end_batch().and_then(|()| Ok(batch.map_err(ParquetError::from)?)))))
    }

    /// A dictionary hides how large a batch is, since any row may have its longest word. So it is read for that, unless
    /// it is too small to matter.
    fn bytes_of_longest_words(&self, stored: &Stored) -> Result<usize, Refusal> {
        let (rows, mut bytes) = (self.footer.metadata().row_group(self.index).num_rows().max(1) as usize, 0);
        for (_, chunk) in self.chunks(&self.roots).filter(|(_, chunk)| chunk.column_type() == Type::BYTE_ARRAY) {
            let words_per_row = (chunk.num_values() as usize).div_ceil(rows);
            if stored.dictionary_bytes(chunk)? * words_per_row * self.batch_rows() > BATCH_BYTES {
                let pages = Pages::new(stored.clone(), vec![OpenColumn::new(chunk, false, 0)], self.memory, false);
                let dictionary = SerializedPageReader::new(Arc::new(pages.clone()), chunk, rows, None)?.get_next_page();
                pages.end_batch()?;
                bytes += dictionary?.map_or(0, |page| longest_word(page.buffer())) * words_per_row;
            }
        }
        Ok(bytes)
    }

    /// Takes rows to be at least this wide. Past a point, they are read one at a time whatever their width.
    fn widen_to(&mut self, row_bytes: usize) {
        self.row_bytes = self.row_bytes.max(row_bytes.min((self.memory.planned / 4).max(BATCH_BYTES)));
    }

    fn batch_rows(&self) -> usize {
        (BATCH_BYTES / self.row_bytes.max(1)).clamp(1, BATCH_ROWS)
    }

    fn selection(&self) -> RowSelection {
        RowSelection::from_consecutive_ranges(iter::once(self.rows.clone()), self.rows.end)
    }

    fn open_bytes(&self) -> usize {
        self.chunks(&self.roots).map(|(_, chunk)| (chunk.uncompressed_size() as usize).min(OPEN_COLUMN_BYTES)).sum()
    }

    /// The leaves under these roots.
    fn chunks(&self, roots: &[usize]) -> impl Iterator<Item = (usize, &ColumnChunkMetaData)> {
        let is_wanted = |leaf| roots.binary_search(&self.footer.parquet_schema().get_column_root_idx(leaf)).is_ok();
        let chunks = self.footer.metadata().row_group(self.index).columns().iter().enumerate();
        chunks.filter(move |&(leaf, _)| is_wanted(leaf))
    }

    fn page_locations(&self, leaf: usize) -> Option<&[PageLocation]> {
        Some(self.footer.metadata().offset_index()?.get(self.index)?.get(leaf)?.page_locations())
    }
}

/// Each word of a dictionary follows its length.
fn longest_word(mut words: &[u8]) -> usize {
    let lengths = iter::from_fn(|| {
        let (length, rest) = words.split_first_chunk()?;
        let length = u32::from_le_bytes(*length) as usize;
        words = rest.get(length..)?;
        Some(length)
    });
    lengths.max().unwrap_or(0)
}
