//! Parquet files, alone or in a Delta table.
//!
//! A piece of a file is a range of its rows, moved to the nearest edge of a row group if one is near. Columns
//! are matched by name and cast to the table's types, and one that a file lacks is null.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch, UInt64Array, new_null_array};
use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use bytes::Bytes;
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::{Column, ScalarValue};
use datafusion::physical_optimizer::pruning::PruningPredicateBuilder;
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::async_reader::AsyncFileReader;
use parquet::errors::ParquetError;
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData};
use reweave_storage::Stores;

use crate::fetch::{Fetch, REQUESTS_AHEAD, Source, Window};
use crate::found::{Survey, sample};
use crate::pages::{Memory, Stored};
use crate::row_group::RowGroup;
use crate::scan::{Decoded, Portions};
use crate::types::{adapt, merge};
use crate::{Error, File, FilePart, Result, Scan};

/// Most footers fit in this, and so do small files.
const TAIL_BYTES: u64 = 64 << 10;
/// A gap between two ranges that is cheaper to fetch than a second request.
const SMALL_GAP_BYTES: u64 = 128 << 10;
const FILES_FOR_SCHEMA: usize = 64;
const FILES_FOR_SIZES: usize = 4;

pub(crate) fn read(scan: Arc<Scan>, source: Source, part: FilePart, window: Window) -> Portions {
    let tail = Reader::request_tail(&source);
    let portions = async move {
        let (reader, footer) = Reader::open(source, tail, part.pieces > 1).await?;
        let file = reader.source.file.clone();

        // For each column that is wanted, where the file has it.
        let wanted = scan.layout.stored_columns().filter(|column| scan.projection.contains(column));
        let places: Vec<_> =
            wanted.map(|column| (column, find(footer.schema(), scan.layout.schema.field(column).name()))).collect();
        let mut roots: Vec<usize> = places.iter().filter_map(|(_, root)| *root).collect();
        roots.sort_unstable();
        roots.dedup();

        let rows = footer.metadata().file_metadata().num_rows().max(1) as f64;
        let row_bytes = roots.iter().map(|&root| arrow_bytes(&footer, root)).sum::<f64>() / rows;
        let (groups, wanted, memory) = (select(&scan, &footer, &part), roots.clone(), Memory::of(&scan));
        let decoded = move |batch: parquet::errors::Result<RecordBatch>| {
            let batch: RecordBatch = batch.map_err(|error| explain(&file, error))?;
            let mut columns = vec![None; scan.layout.schema.fields().len()];
            for &(column, root) in &places {
                let field = scan.layout.schema.field(column);
                columns[column] = Some(match root.and_then(|root| roots.binary_search(&root).ok()) {
                    None => new_null_array(field.data_type(), batch.num_rows()),
                    Some(at) => adapt(batch.column(at), field.data_type()).map_err(|error| {
                        Error::about(&file.url, format!("column {}: {}", field.name(), error.message()))
                    })?,
                });
            }
            Ok(Decoded { rows: batch.num_rows(), columns })
        };

        // The first row group keeps the footer in memory, so it takes the room for that.
        let mut footer_bytes = footer.metadata().memory_size() as u64;
        Ok(stream::iter(groups).then(move |(index, rows)| {
            let group = RowGroup::new(footer.clone(), index, rows, wanted.clone(), row_bytes as usize, memory);
            let ranges = without_small_gaps(group.worth_fetching());
            let bytes =
                ranges.iter().map(|range| range.end - range.start).sum::<u64>() + std::mem::take(&mut footer_bytes);
            let (reader, window, decoded) = (reader.clone(), window.clone(), decoded.clone());
            async move {
                let stored = window.request(bytes, ranges.len(), reader.fetch_all(ranges)).await;
                Ok(stored.map_ok(|stored| stream::iter(group.read(stored)).map(decoded)).try_flatten_stream().boxed())
            }
        }))
    };
    portions.try_flatten_stream().boxed()
}

fn without_small_gaps(ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    let join = |first: Range<u64>, next: Range<u64>| match next.start.saturating_sub(first.end) {
        ..=SMALL_GAP_BYTES => Ok(first.start..first.end.max(next.end)),
        _ => Err((first, next)),
    };
    ranges.into_iter().filter(|range| !range.is_empty()).sorted_by_key(|range| range.start).coalesce(join).collect()
}

/// SQL lowers the case of names, and files often do not.
fn find(schema: &Schema, name: &str) -> Option<usize> {
    schema
        .index_of(name)
        .ok()
        .or_else(|| schema.fields().iter().position(|field| field.name().eq_ignore_ascii_case(name)))
}

/// The row groups to read, and the rows within each.
fn select(scan: &Scan, footer: &ArrowReaderMetadata, part: &FilePart) -> Vec<(usize, Range<usize>)> {
    let mut edges = vec![0];
    for group in footer.metadata().row_groups() {
        edges.push(edges[edges.len() - 1] + group.num_rows().max(0) as u64);
    }
    let total = edges[edges.len() - 1];
    // Both neighbours of a cut move it alike, and by too little to pass the next cut.
    let snap = |cut: u64| {
        let nearest = edges.iter().copied().min_by_key(|edge| edge.abs_diff(cut));
        nearest.filter(|edge| edge.abs_diff(cut) <= total / part.pieces / 2).unwrap_or(cut)
    };
    let share = part.share_of(total);
    let (start, end) = (snap(share.start), snap(share.end));

    let may_match = may_match(scan, footer);
    let mut groups = Vec::new();
    for (group, edge) in edges.windows(2).enumerate() {
        let (first, last) = (start.max(edge[0]), end.min(edge[1]));
        if first < last && may_match.as_ref().is_none_or(|verdicts| verdicts[group]) {
            groups.push((group, (first - edge[0]) as usize..(last - edge[0]) as usize));
        }
    }
    groups
}

fn may_match(scan: &Scan, footer: &ArrowReaderMetadata) -> Option<Vec<bool>> {
    let builder = PruningPredicateBuilder::new().with_file_schema(scan.layout.schema.clone());
    builder.try_build(scan.predicate.clone()?).ok()?.prune(&Statistics { scan, footer }).ok()
}

struct Statistics<'a> {
    scan: &'a Scan,
    footer: &'a ArrowReaderMetadata,
}

impl Statistics<'_> {
    fn groups(&self) -> &[RowGroupMetaData] {
        self.footer.metadata().row_groups()
    }

    /// Only bounds that order values as the query does. Those of floats leave out NaN, those of old writers
    /// compare bytes as signed, and a cast may reorder values.
    fn of(&self, column: &Column) -> Option<StatisticsConverter<'_>> {
        let layout = &self.scan.layout;
        let field =
            layout.stored_columns().map(|at| layout.schema.field(at)).find(|field| *field.name() == column.name)?;
        let stored = self.footer.schema().field(find(self.footer.schema(), field.name())?);
        if stored.data_type() != field.data_type() || field.data_type().is_floating() || field.data_type().is_nested() {
            return None;
        }
        let converter = StatisticsConverter::try_new(stored.name(), self.footer.schema(), self.footer.parquet_schema());
        let converter = converter.ok()?.with_missing_null_counts_as_zero(false);
        let leaf = converter.parquet_column_index()?;
        let is_old =
            |group: &RowGroupMetaData| group.column(leaf).statistics().is_some_and(|s| s.is_min_max_deprecated());
        (!self.groups().iter().any(is_old)).then_some(converter)
    }
}

impl PruningStatistics for Statistics<'_> {
    fn min_values(&self, column: &Column) -> Option<ArrayRef> {
        self.of(column)?.row_group_mins(self.groups()).ok()
    }

    fn max_values(&self, column: &Column) -> Option<ArrayRef> {
        self.of(column)?.row_group_maxes(self.groups()).ok()
    }

    fn null_counts(&self, column: &Column) -> Option<ArrayRef> {
        Some(Arc::new(self.of(column)?.row_group_null_counts(self.groups()).ok()?))
    }

    fn row_counts(&self) -> Option<ArrayRef> {
        Some(Arc::new(UInt64Array::from_iter_values(self.groups().iter().map(|group| group.num_rows() as u64))))
    }

    fn num_containers(&self) -> usize {
        self.groups().len()
    }

    fn contained(&self, _: &Column, _: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}

/// Merges the schemas of some files, unless `fields` are given. The cost of a scan is taken to be its Arrow bytes.
pub(crate) async fn survey(mut fields: Vec<Field>, files: &mut [File], stores: &Stores) -> Result<Survey> {
    if let Some(empty) = files.iter().find(|file| file.size == 0) {
        return Err(Error::about(&empty.url, "not a whole Parquet file: it is empty"));
    }
    let sampled = sample(files, if fields.is_empty() { FILES_FOR_SCHEMA } else { FILES_FOR_SIZES });
    let open = async |file: &File| {
        let source = Source::open(file, stores)?;
        let tail = Reader::request_tail(&source);
        Ok::<_, Error>(Reader::open(source, tail, false).await?.1)
    };
    let footers = try_join_all(sampled.iter().map(|file| open(file)).collect::<Vec<_>>()).await?;
    if fields.is_empty() {
        for (file, footer) in sampled.iter().zip(&footers) {
            merge(&mut fields, footer.schema().fields()).map_err(|problem| Error::about(&file.url, problem))?;
        }
    }

    let bytes_in = |footer: &ArrowReaderMetadata, field: &Field| match find(footer.schema(), field.name()) {
        Some(root) => arrow_bytes(footer, root),
        None => {
            footer.metadata().file_metadata().num_rows() as f64
                * field.data_type().primitive_width().unwrap_or(4) as f64
        }
    };
    let bytes: Vec<f64> =
        fields.iter().map(|field| footers.iter().map(|footer| bytes_in(footer, field)).sum()).collect();
    let total = bytes.iter().sum::<f64>().max(1.0);
    let expansion = (total / sampled.iter().map(|file| file.size as f64).sum::<f64>().max(1.0)).max(1.0);
    for file in files {
        file.scan_bytes = (file.size as f64 * expansion) as u64;
    }
    let groups = footers.iter().flat_map(|footer| footer.metadata().row_groups());
    let grain = (groups.map(RowGroupMetaData::compressed_size).max().unwrap_or(0) as f64 * expansion) as u64;
    Ok(Survey { notices: Vec::new(), fields, shares: bytes.iter().map(|bytes| bytes / total).collect(), grain })
}

/// About how large one of the file's columns is when decoded.
fn arrow_bytes(footer: &ArrowReaderMetadata, root: usize) -> f64 {
    let leaves = 0..footer.parquet_schema().num_columns();
    let leaves = leaves.filter(|&leaf| footer.parquet_schema().get_column_root_idx(leaf) == root);
    let chunks = leaves.flat_map(|leaf| footer.metadata().row_groups().iter().map(move |group| group.column(leaf)));
    let width = footer.schema().field(root).data_type().primitive_width();
    let sizes = chunks.map(|chunk| match (chunk.num_values() as f64, width, chunk.unencoded_byte_array_data_bytes()) {
        (values, Some(width), _) => values * width as f64,
        (values, None, Some(text)) => values * 4.0 + text as f64,
        (values, None, None) => (values * 16.0).max(values * 4.0 + chunk.uncompressed_size() as f64),
    });
    sizes.sum()
}

fn explain(file: &File, error: ParquetError) -> Error {
    let problem = format!("not a whole, valid Parquet file: {error}");
    match error {
        ParquetError::External(cause) if cause.is::<Error>() => *cause.downcast().expect("just checked"),
        _ => Error::about(&file.url, problem),
    }
}

#[derive(Clone)]
struct Reader {
    source: Source,
    tail: Bytes,
}

impl Reader {
    fn request_tail(source: &Source) -> Fetch {
        source.fetch(source.file.size.saturating_sub(TAIL_BYTES)..source.file.size)
    }

    /// With `page_offsets`, part of a row group can be read without fetching all of it.
    async fn open(source: Source, tail: Fetch, page_offsets: bool) -> Result<(Reader, ArrowReaderMetadata)> {
        let mut reader = Reader { source, tail: tail.await? };
        let options = ArrowReaderOptions::new()
            .with_skip_arrow_metadata(true)
            .with_offset_index_policy(if page_offsets { PageIndexPolicy::Optional } else { PageIndexPolicy::Skip });
        let footer = ArrowReaderMetadata::load_async(&mut reader, options.clone()).await;
        let footer = footer.and_then(|footer| with_int96_as_microseconds(footer, options));
        let footer = footer.map_err(|error| explain(&reader.source.file, error))?;
        Ok((reader, footer))
    }

    async fn fetch_all(self, ranges: Vec<Range<u64>>) -> Result<Stored> {
        let fetch = |range: Range<u64>| self.fetch(range.clone()).map_ok(move |bytes| (range.start, bytes));
        let fetched = stream::iter(ranges).map(fetch).buffered(REQUESTS_AHEAD).try_collect().await;
        Ok(Stored::new(self.source.clone(), fetched.map_err(|error| explain(&self.source.file, error))?))
    }

    fn fetch(&self, range: Range<u64>) -> BoxFuture<'static, parquet::errors::Result<Bytes>> {
        let tail_start = self.source.file.size - self.tail.len() as u64;
        if tail_start <= range.start && range.start <= range.end && range.end <= self.source.file.size {
            let bytes = self.tail.slice((range.start - tail_start) as usize..(range.end - tail_start) as usize);
            return std::future::ready(Ok(bytes)).boxed();
        }
        self.source.fetch(range).map_err(|error| ParquetError::External(Box::new(error))).boxed()
    }
}

/// Spark's timestamps would otherwise be read as nanoseconds, in which the year 9999 silently wraps around.
fn with_int96_as_microseconds(
    footer: ArrowReaderMetadata,
    options: ArrowReaderOptions,
) -> parquet::errors::Result<ArrowReaderMetadata> {
    let roots = footer.parquet_schema().root_schema().get_fields();
    let mut fields: Vec<Field> = footer.schema().fields().iter().map(|field| (**field).clone()).collect();
    let mut is_changed = false;
    for (field, root) in fields.iter_mut().zip(roots) {
        if root.is_primitive() && root.get_physical_type() == parquet::basic::Type::INT96 {
            field.set_data_type(DataType::Timestamp(TimeUnit::Microsecond, None));
            is_changed = true;
        }
    }
    if !is_changed {
        return Ok(footer);
    }
    ArrowReaderMetadata::try_new(footer.metadata().clone(), options.with_schema(Arc::new(Schema::new(fields))))
}

impl AsyncFileReader for Reader {
    fn get_bytes(&mut self, range: Range<u64>) -> BoxFuture<'_, parquet::errors::Result<Bytes>> {
        self.fetch(range)
    }

    fn get_metadata<'a>(
        &'a mut self,
        options: Option<&'a ArrowReaderOptions>,
    ) -> BoxFuture<'a, parquet::errors::Result<Arc<ParquetMetaData>>> {
        let size = self.source.file.size;
        ParquetMetaDataReader::new()
            .with_arrow_reader_options(options)
            .load_and_finish(self, size)
            .map_ok(Arc::new)
            .boxed()
    }
}
