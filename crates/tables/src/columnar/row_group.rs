//! Reads some rows of a Parquet row group, within a task's memory.
//!
//! It is fetched at once if there is room, and otherwise a page at a time. Each open column holds a dictionary and a
//! page. If those are too much, the rows are taken in stretches, and each stretch a few columns at a time, which reads
//! some pages again. The footer gives only totals, so when [`pages`](super::pages) finds them misleading, reading starts
//! again from the current row, with shorter batches or with fewer columns.
//!
//! Invariant: the batches depend on the file and on the planned memory alone.

use std::iter;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use bytesize::ByteSize;
use itertools::Itertools;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, RowSelection};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;

use super::footer::Footer;
use super::pages::{Memory, Pages, Refusal, Stored, WIDE_BATCH_BYTES, page_locations};
use crate::Error;
use crate::scan::{BATCH_BYTES, BATCH_ROWS};
use crate::types::bytes_of;

/// A dictionary, and a page both as stored and as decoded, at the sizes that most writers give them.
const OPEN_COLUMN_BYTES: usize = 3 << 20;
/// Each new start may decode a page again, so batches are shortened in a few large steps.
const SHORTENING: usize = 32;

type Batches = Box<dyn Iterator<Item = Result<RecordBatch, Refusal>> + Send>;

#[derive(Clone)]
pub(super) struct RowGroup {
    footer: Arc<Footer>,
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
        footer: Arc<Footer>,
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
        for (leaf, chunk) in self.chunks() {
            let (start, length) = chunk.byte_range();
            let pages = page_locations(&self.footer, self.index, leaf).unwrap_or_default();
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
            let too_few = || Err(ParquetError::EOF("a column has too few rows".into()).into());
            match batches.get_or_insert_with(start).next().or_else(|| (!self.rows.is_empty()).then(too_few))? {
                Ok(batch) => {
                    self.rows.start += batch.num_rows();
                    return Some(Ok(batch));
                }
                Err(Refusal::WideRows(known)) => {
                    let assumed = self.row_bytes.max(BATCH_BYTES / BATCH_ROWS);
                    self.widen_to(known.map_or(assumed * SHORTENING, |known| known.max(assumed * 2)))
                }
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

    fn start(&self, stored: &Stored) -> Result<Batches, Refusal> {
        self.memory.can_hold(self.row_bytes)?;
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
                        true => return Err(Refusal::WideRows(None)),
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
        let (levels, batch_rows) = (self.footer.levels(roots)?, self.batch_rows());
        let pages =
            Pages::new(stored.clone(), self.footer.clone(), self.index, self.rows.start, batch_rows, self.memory);
        let reader =
            ParquetRecordBatchReader::try_new_with_row_groups(&levels, &pages, batch_rows, Some(self.selection()))?;
        Ok(Box::new(reader.map(move |batch| pages.end_batch().and_then(|()| Ok(batch.map_err(ParquetError::from)?)))))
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
        self.chunks().map(|(_, chunk)| (chunk.uncompressed_size() as usize).min(OPEN_COLUMN_BYTES)).sum()
    }

    /// The leaves under the wanted columns.
    fn chunks(&self) -> impl Iterator<Item = (usize, &ColumnChunkMetaData)> {
        let is_wanted = |leaf| self.roots.binary_search(&self.footer.schema().get_column_root_idx(leaf)).is_ok();
        let chunks = self.footer.metadata.row_group(self.index).columns().iter().enumerate();
        chunks.filter(move |&(leaf, _)| is_wanted(leaf))
    }
}
