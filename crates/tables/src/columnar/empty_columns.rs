//! Finds out from its pages that a column has only NULLs, where the writer did not count them in its statistics.
//!
//! In doubt a column has values. Damaged pages are the business of the queries that read them.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::DataType;
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;

use super::footer::{Footer, Tail};
use crate::scan::BATCH_ROWS;

/// What the headers of a chunk's pages may take.
const HEADERS_BYTES: i64 = 1 << 20;
const CHUNKS_AT_ONCE: usize = 4;

/// Whether the footer leaves it open.
pub(super) fn may_be_empty(footer: &Footer, leaf: usize) -> bool {
    let is_small = |chunk: &ColumnChunkMetaData| {
        let sizes = [chunk.compressed_size(), chunk.uncompressed_size()];
        let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset());
        start >= 0 && sizes.iter().all(|bytes| (0..=most_bytes_without_values(chunk)).contains(bytes))
    };
    let mut chunks = unproven_chunks(footer, leaf).peekable();
    footer.schema().column(leaf).max_def_level() > 0
        && chunks.peek().is_some()
        && chunks.all(|chunk| null_count(chunk).is_none() && is_small(chunk))
}

/// This is only for a leaf that [`may_be_empty`].
pub(super) async fn is_empty(footer: &Footer, leaf: usize, tail: &Tail) -> Result<bool> {
    let chunks: Vec<_> = unproven_chunks(footer, leaf).collect();
    let read = |at: usize| {
        let (chunk, (start, length)) = (chunks[at], chunks[at].byte_range());
        tail.fetch(start..start + length).map_ok(move |bytes| has_only_nulls(chunk, bytes).unwrap_or(false))
    };
    stream::iter(0..chunks.len()).map(read).buffered(CHUNKS_AT_ONCE).try_all(std::future::ready).await
}

/// Such a chunk has only levels. Each is packed into its bits, and a run of eight or more has a byte before it. So a chunk
/// with values is seldom fetched unless it is small.
fn most_bytes_without_values(chunk: &ColumnChunkMetaData) -> i64 {
    let levels = [chunk.column_descr().max_def_level(), chunk.column_descr().max_rep_level()];
    let bits: u32 = levels.iter().filter_map(|level| Some(level.checked_ilog2()? + 2)).sum();
    HEADERS_BYTES + chunk.num_values().saturating_mul(bits.into()) / 8
}

fn null_count(chunk: &ColumnChunkMetaData) -> Option<u64> {
    chunk.statistics()?.null_count_opt()
}

/// The chunks of a leaf, except those that the footer shows to have no value.
fn unproven_chunks(footer: &Footer, leaf: usize) -> impl Iterator<Item = &ColumnChunkMetaData> {
    let chunks = footer.metadata.row_groups().iter().map(move |group| group.column(leaf));
    chunks.filter(|chunk| null_count(chunk).unwrap_or(0) != chunk.num_values() as u64)
}

fn has_only_nulls(chunk: &ColumnChunkMetaData, bytes: Bytes) -> Result<bool> {
    fn count<T: DataType>(mut reader: ColumnReaderImpl<T>) -> Result<Option<usize>> {
        let mut nulls = 0;
        loop {
            match reader.read_records(BATCH_ROWS, Some(&mut Vec::new()), Some(&mut Vec::new()), &mut Vec::new())? {
                (_, 0, 0) => return Ok(Some(nulls)),
                (_, 0, levels) => nulls += levels,
                _ => return Ok(None),
            }
        }
    }
    let from_start = chunk.clone().into_builder().set_dictionary_page_offset(None).set_data_page_offset(0).build()?;
    let pages = SerializedPageReader::new(Arc::new(bytes), &from_start, 0, None)?;
    let nulls = match get_column_reader(chunk.column_descr_ptr(), Box::new(pages)) {
        ColumnReader::BoolColumnReader(reader) => count(reader),
        ColumnReader::Int32ColumnReader(reader) => count(reader),
        ColumnReader::Int64ColumnReader(reader) => count(reader),
        ColumnReader::Int96ColumnReader(reader) => count(reader),
        ColumnReader::FloatColumnReader(reader) => count(reader),
        ColumnReader::DoubleColumnReader(reader) => count(reader),
        ColumnReader::ByteArrayColumnReader(reader) => count(reader),
        ColumnReader::FixedLenByteArrayColumnReader(reader) => count(reader),
    };
    Ok(nulls? == Some(chunk.num_values() as usize))
}
