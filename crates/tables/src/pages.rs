//! Reads a Parquet row group that is too large to fetch whole, a page at a time.
//!
//! Each open column holds a dictionary and a page. If even those are too much, the rows are taken in stretches, and
//! each stretch a few columns at a time. That reads some pages again, so it is for tasks with little memory only.
//!
//! Invariant: the batches are those that fetching the whole row group would give.

use std::io::{self, BufReader, Read};
use std::iter;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use arrow::array::{ArrayRef, RecordBatch};
use bytes::Bytes;
use itertools::Itertools;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder, RowSelection};
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::{ChunkReader, Length};

use crate::Error;
use crate::fetch::Source;

/// A dictionary, and a page both as stored and as decoded, at the sizes that most writers give them.
const OPEN_COLUMN_BYTES: usize = 3 << 20;
const HEADER_BYTES: usize = 16 << 10;

type Batches = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

#[derive(Clone)]
pub(crate) struct Pages {
    pub source: Source,
    pub footer: ArrowReaderMetadata,
    /// The wanted columns, in order.
    pub roots: Vec<usize>,
    pub batch_rows: usize,
    pub row_bytes: usize,
    pub memory: usize,
}

impl Pages {
    /// Whether fetching these rows of a group at once, and opening their columns, stays within memory.
    pub fn may_fetch_whole(&self, group: usize, rows: &Range<usize>) -> bool {
        let (metadata, leaves) = (self.footer.metadata(), self.footer.parquet_schema());
        let group = metadata.row_group(group);
        let share = if metadata.offset_index().is_some() { rows.len() as f64 / group.num_rows() as f64 } else { 1.0 };
        let is_wanted = |leaf: &usize| self.roots.binary_search(&leaves.get_column_root_idx(*leaf)).is_ok();
        let bytes = (0..group.num_columns()).filter(is_wanted).map(|leaf| group.column(leaf)).map(|chunk| {
            chunk.compressed_size() as f64 * share + (chunk.uncompressed_size() as f64).min(OPEN_COLUMN_BYTES as f64)
        });
        bytes.sum::<f64>() <= self.memory as f64
    }

    /// Blocks on each fetch.
    pub fn read(self, group: usize, rows: Range<usize>) -> Batches {
        // Half is for open columns, and half for a stretch of rows.
        let open_columns = (self.memory / 2 / OPEN_COLUMN_BYTES).max(1);
        if self.roots.len() <= 2 * open_columns {
            return self.columns(&self.roots, group, rows);
        }
        let stretch_rows = (self.memory / 2 / self.row_bytes.max(1)).max(1).next_multiple_of(self.batch_rows);
        let stretches = rows.clone().step_by(stretch_rows).map(move |start| {
            let stretch = start..rows.end.min(start + stretch_rows);
            let mut batches: Vec<Vec<(String, ArrayRef)>> = vec![Vec::new(); stretch.len().div_ceil(self.batch_rows)];
            for roots in self.roots.chunks(open_columns) {
                for (columns, batch) in batches.iter_mut().zip(self.columns(roots, group, stretch.clone())) {
                    let (schema, more, _) = batch?.into_parts();
                    columns.extend(schema.fields().iter().map(|field| field.name().clone()).zip(more));
                }
            }
            let is_whole = batches.iter().all(|columns| columns.len() == self.roots.len());
            is_whole.then_some(batches).ok_or_else(|| ParquetError::EOF("a column has too few rows".into()))
        });
        Box::new(stretches.flatten_ok().map(|columns| Ok(RecordBatch::try_from_iter(columns?)?)))
    }

    fn columns(&self, roots: &[usize], group: usize, rows: Range<usize>) -> Batches {
        let file = Blocking { source: self.source.clone(), failure: Arc::default() };
        let failure = file.failure.clone();
        let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(file, self.footer.clone())
            .with_projection(ProjectionMask::roots(self.footer.parquet_schema(), roots.iter().copied()))
            .with_row_groups(vec![group])
            .with_row_selection(RowSelection::from_consecutive_ranges(iter::once(rows.clone()), rows.end))
            .with_batch_size(self.batch_rows)
            .build();
        Box::new(iter::once(reader).flatten_ok().map(move |batch| {
            match failure.lock().expect("nothing panics with the lock").take() {
                Some(error) => Err(ParquetError::External(Box::new(error))),
                None => Ok(batch??),
            }
        }))
    }
}

#[derive(Clone)]
struct Blocking {
    source: Source,
    /// The reader turns errors into text, which would hide that one is worth a retry.
    failure: Arc<Mutex<Option<Error>>>,
}

impl Length for Blocking {
    fn len(&self) -> u64 {
        self.source.file.size
    }
}

impl ChunkReader for Blocking {
    type T = BufReader<Cursor>;

    fn get_read(&self, offset: u64) -> Result<Self::T> {
        Ok(BufReader::with_capacity(HEADER_BYTES, Cursor { file: self.clone(), offset }))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        pollster::block_on(self.source.fetch(start..start + length as u64)).map_err(|error| {
            *self.failure.lock().expect("nothing panics with the lock") = Some(error);
            ParquetError::General("a fetch failed".into())
        })
    }
}

struct Cursor {
    file: Blocking,
    offset: u64,
}

impl Read for Cursor {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let length = into.len().min(self.file.len().saturating_sub(self.offset) as usize);
        let read = self.file.get_bytes(self.offset, length).map_err(io::Error::other)?.as_ref().read(into)?;
        self.offset += read as u64;
        Ok(read)
    }
}
