//! Parquet files, alone or in a Delta table.
//!
//! A piece of a file is a range of its rows, moved to the nearest edge of a row group if one is near. Columns
//! are matched by name and cast to the table's types, and one that a file lacks is null.

mod compact;
mod decompress;
mod expansion;
mod footer;
mod pages;
mod prefilter;
mod prune;
mod row_group;
mod selection;

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Fields};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use parquet::errors::ParquetError;
use parquet::file::metadata::RowGroupMetaData;
use reweave_storage::Stores;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::delta::{ColumnMapping, DeletedRows};
use crate::fetch::{REQUESTS_AHEAD, Source, Window};
use crate::found::{MOST_COLUMNS, Survey, sample, too_many_columns};
use crate::scan::{DecodedStream, Portions};
use crate::types::{bytes_of, find, merge};
use crate::{Error, File, FilePart, Result, Scan};
use footer::{Footer, Tail};
use pages::{Memory, Stored};
pub(crate) use prefilter::Prefilter;
pub(crate) use prune::prune;
use row_group::RowGroup;
use selection::Selection;

/// A gap between two ranges that is cheaper to fetch than a second request.
const SMALL_GAP_BYTES: u64 = 128 << 10;
/// A predicate is tested by itself only if the wanted columns are at least this many times as wide as its own.
const LEAST_PREFILTER_GAIN: usize = 3;
const FILES_FOR_SCHEMA: usize = 64;
const FILES_FOR_SIZES: usize = 4;
/// For the footers, or the pages of a checkpoint, that the coordinator has open at one time, for one table.
const SURVEY_BYTES: usize = 512 << 20;
/// A few bytes can stand for endless rows, so weighing stops here, and gives the weight of all so far.
const MOST_WEIGHED_BYTES: usize = 16 << 30;

pub(crate) fn read(
    scan: Arc<Scan>,
    source: Source,
    part: FilePart,
    window: Window,
    stores: Arc<Stores>,
    prefilter: Option<Arc<Prefilter>>,
) -> Portions {
    let tail = Tail::request(source);
    let portions = async move {
        let tail = tail.await?;
        let file = tail.source.file.clone();
        let footer = Footer::read(&tail, part.pieces > 1, Memory::of(&scan).most()).await;
        let footer = footer.and_then(|footer| footer.mapped_by(scan.layout.column_mapping.as_ref()));
        let footer = Arc::new(footer.map_err(|error| explain(&file, error))?);
        let deleted = match &file.deletion_vector {
            Some(vector) => Some(Arc::new(vector.read(&stores).await?)),
            None => None,
        };
        let selection = |columns: &[usize]| Selection::new(scan.clone(), file.clone(), footer.clone(), columns);
        let wanted = selection(&scan.projection);
        let prefilter = prefilter.map(|prefilter| (selection(&prefilter.columns), prefilter));
        let prefilter = prefilter.filter(|(tested, _)| tested.row_bytes * LEAST_PREFILTER_GAIN <= wanted.row_bytes);

        // The first row group keeps the footer in memory, so it takes the room for that.
        let (groups, mut footer_bytes) = (select(&scan, &footer, &part), footer.metadata.memory_size() as u64);
        let open = Arc::new(OpenFile { tail, footer, deleted, wanted, prefilter, window });
        let request = move |(index, rows)| open.clone().request(index, rows, std::mem::take(&mut footer_bytes));
        Ok(stream::iter(groups).then(request).map(Ok))
    };
    portions.try_flatten_stream().boxed()
}

/// What the row groups of one file share.
struct OpenFile {
    tail: Tail,
    footer: Arc<Footer>,
    deleted: Option<Arc<DeletedRows>>,
    wanted: Selection,
    /// With the columns that it tests.
    prefilter: Option<(Selection, Arc<Prefilter>)>,
    window: Window,
}

impl OpenFile {
    /// Returns once the download has room, and `more_bytes` besides. Nothing is decoded until the stream is polled.
    async fn request(self: Arc<Self>, index: usize, rows: Range<usize>, more_bytes: u64) -> DecodedStream {
        let is_remote = self.tail.source.file.url.has_host();
        let tested = self.prefilter.as_ref().filter(|(_, prefilter)| prefilter.expects_gain(is_remote));
        let (fetched, has_all_columns) = tested.map_or((&self.wanted, true), |(tested, _)| (tested, false));
        let ranges = without_small_gaps(fetched.row_group(index, rows.clone()).worth_fetching());
        let bytes = ranges.iter().map(|range| range.end - range.start).sum::<u64>() + more_bytes;
        let stored = self.window.request(bytes, ranges.len().max(1), fetch_all(self.tail.clone(), ranges)).await;
        stored.and_then(move |stored| self.read(index, rows, stored, has_all_columns)).try_flatten_stream().boxed()
    }

    async fn read(
        self: Arc<Self>,
        index: usize,
        mut rows: Range<usize>,
        mut stored: Stored,
        has_all_columns: bool,
    ) -> Result<DecodedStream> {
        if let Some((tested, prefilter)) = &self.prefilter {
            let batches = tested.row_group(index, rows.clone()).read(stored.clone());
            rows = prefilter.narrow(rows, batches.map(|batch| tested.decode(batch)))?;
        }
        if rows.is_empty() {
            return Ok(stream::empty().boxed());
        }
        let earlier = self.footer.metadata.row_groups()[..index].iter().map(|group| group.num_rows() as u64);
        let mut undeleted = self.deleted.clone().map(|it| it.filter_from(earlier.sum::<u64>() + rows.start as u64));
        let group = self.wanted.row_group(index, rows);
        if !has_all_columns {
            drop(stored);
            stored = fetch_all(self.tail.clone(), without_small_gaps(group.worth_fetching())).await?;
        }
        let batches = group.read(stored).map(move |batch| match &mut undeleted {
            Some(undeleted) => Ok(undeleted(batch?)?),
            None => batch,
        });
        Ok(stream::iter(batches).map(move |batch| self.wanted.decode(batch)).boxed())
    }
}

fn without_small_gaps(ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    let join = |first: Range<u64>, next: Range<u64>| match next.start.saturating_sub(first.end) {
        ..=SMALL_GAP_BYTES => Ok(first.start..first.end.max(next.end)),
        _ => Err((first, next)),
    };
    ranges.into_iter().filter(|range| !range.is_empty()).sorted_by_key(|range| range.start).coalesce(join).collect()
}

async fn fetch_all(tail: Tail, ranges: Vec<Range<u64>>) -> Result<Stored> {
    let fetch = |range: Range<u64>| tail.fetch(range.clone()).map_ok(move |bytes| (range.start, bytes));
    let fetched = stream::iter(ranges).map(fetch).buffered(REQUESTS_AHEAD).try_collect().await;
    Ok(Stored::new(tail.source.clone(), fetched.map_err(|error| explain(&tail.source.file, error))?))
}

/// The row groups to read, and the rows within each.
fn select(scan: &Scan, footer: &Footer, part: &FilePart) -> Vec<(usize, Range<usize>)> {
    let mut edges = vec![0];
    for group in footer.metadata.row_groups() {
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

    let may_match = prune::may_match(scan, footer);
    let mut groups = Vec::new();
    for (group, edge) in edges.windows(2).enumerate() {
        let (first, last) = (start.max(edge[0]), end.min(edge[1]));
        if first < last && may_match.as_ref().is_none_or(|verdicts| verdicts[group]) {
            groups.push((group, (first - edge[0]) as usize..(last - edge[0]) as usize));
        }
    }
    groups
}

/// What a survey keeps of a footer.
struct Summary {
    fields: Fields,
    arrow_bytes: Vec<f64>,
    rows: i64,
    largest_group: i64,
}

async fn summarize(file: &File, mapping: Option<&ColumnMapping>, room: &Semaphore, stores: &Stores) -> Result<Summary> {
    let tail = Tail::request(Source::open(file, stores)?).await?;
    let _held = room.acquire_many(tail.parsed_bytes().min(SURVEY_BYTES) as u32).await;
    let footer = Footer::read(&tail, false, SURVEY_BYTES).await.and_then(|footer| footer.mapped_by(mapping));
    let footer = footer.map_err(|error| explain(file, error))?;
    let groups = footer.metadata.row_groups().iter();
    Ok(Summary {
        arrow_bytes: footer.arrow_bytes(),
        rows: footer.metadata.file_metadata().num_rows(),
        largest_group: groups.map(RowGroupMetaData::compressed_size).max().unwrap_or(0),
        fields: footer.fields,
    })
}

/// Merges the schemas of some files, unless `fields` are given. The cost of a scan is taken to be its Arrow bytes.
pub(crate) async fn survey(
    mut fields: Vec<Field>,
    mapping: Option<&ColumnMapping>,
    files: &mut [File],
    stores: &Stores,
) -> Result<Survey> {
    if let Some(empty) = files.iter().find(|file| file.size == 0) {
        return Err(Error::about(&empty.url, "not a whole Parquet file: it is empty"));
    }
    let (is_inferred, room) = (fields.is_empty(), Semaphore::new(SURVEY_BYTES));
    let sampled = sample(files, if is_inferred { FILES_FOR_SCHEMA } else { FILES_FOR_SIZES });
    let summaries: Vec<_> = sampled.iter().map(|file| summarize(file, mapping, &room, stores)).collect();
    let mut summaries = stream::iter(summaries).buffered(FILES_FOR_SCHEMA);
    // For each field, its bytes and its rows in the files that have it.
    let mut found = vec![None; fields.len()];
    let (mut rows, mut largest_group) = (0.0, 0);
    for file in &sampled {
        let summary = summaries.next().await.expect("each file has one")?;
        if is_inferred {
            if fields.len().max(summary.fields.len()) > MOST_COLUMNS {
                return Err(Error::about(&file.url, too_many_columns()));
            }
            merge(&mut fields, &summary.fields).map_err(|problem| Error::about(&file.url, problem))?;
        }
        found.resize(fields.len(), None);
        for (field, found) in fields.iter().zip(&mut found) {
            if let Some(root) = find(&summary.fields, field.name()) {
                let (bytes, rows) = found.get_or_insert((0.0, 0.0));
                (*bytes, *rows) = (*bytes + summary.arrow_bytes[root], *rows + summary.rows as f64);
            }
        }
        (rows, largest_group) = (rows + summary.rows as f64, largest_group.max(summary.largest_group));
    }
    drop(summaries);

    let with_nulls = |(field, found): (&Field, &Option<(f64, f64)>)| {
        let (bytes, present) = found.unwrap_or_default();
        bytes + (rows - present) * null_bytes(field)
    };
    let bytes: Vec<f64> = fields.iter().zip(&found).map(with_nulls).collect();
    let total = bytes.iter().sum::<f64>().max(1.0);
    let expansion = (total / sampled.iter().map(|file| file.size as f64).sum::<f64>().max(1.0)).max(1.0);
    let absent =
        fields.iter().zip(&found).filter(|(_, found)| found.is_none()).map(|(field, _)| field.name()).join(", ");
    let remedy = "it is NULL where a file lacks it, unless PARTITIONED BY takes it from the folders";
    let notice = format!("no file that was sampled has {absent}; {remedy}");
    let notices = Vec::from_iter((!absent.is_empty() && !sampled.is_empty()).then_some(notice));
    for file in files {
        file.scan_bytes = (file.size as f64 * expansion) as u64;
    }
    let grain = (largest_group as f64 * expansion) as u64;
    Ok(Survey { notices, fields, shares: bytes.iter().map(|bytes| bytes / total).collect(), grain })
}

/// About the most that `rows` neighbouring rows of a file take once decoded. It decodes them all and keeps none, so a
/// file that passes is safe for a reader that weighs nothing. It holds the file, as stored.
pub(crate) async fn weigh_rows(source: Source, rows: usize) -> Result<usize> {
    let (file, memory) = (source.file.clone(), Memory { planned: SURVEY_BYTES, actual: SURVEY_BYTES });
    let tail = Tail::request(source).await?;
    let footer = Arc::new(Footer::read(&tail, false, SURVEY_BYTES).await.map_err(|error| explain(&file, error))?);
    let stored = fetch_all(tail, std::iter::once(0..file.size).collect()).await?;
    let weigh = move || {
        let (mut total, mut widest) = (0, 0);
        for (index, group) in footer.metadata.row_groups().iter().enumerate() {
            let (all_rows, roots) = (0..group.num_rows().max(0) as usize, (0..footer.fields.len()).collect());
            for batch in RowGroup::new(footer.clone(), index, all_rows, roots, 0, memory).read(stored.clone()) {
                let (_, columns, batch_rows) = batch.map_err(|error| explain(&stored.source.file, error))?.into_parts();
                let bytes = batch_rows + columns.iter().map(|column| bytes_of(column)).sum::<usize>();
                (total, widest) = (total + bytes, widest.max(bytes / batch_rows.max(1)));
                if total > MOST_WEIGHED_BYTES {
                    return Ok(total);
                }
            }
        }
        Ok(total.min(widest * rows))
    };
    spawn_blocking(weigh).await.map_err(|error| Error::about(&file.url, error))?
}

/// What a row takes in a column that its file lacks.
fn null_bytes(field: &Field) -> f64 {
    match field.data_type() {
        DataType::Struct(fields) => fields.iter().map(|field| null_bytes(field)).sum(),
        DataType::FixedSizeBinary(width) => (*width).into(),
        other => other.primitive_width().unwrap_or(4) as f64,
    }
}

fn explain(file: &File, error: ParquetError) -> Error {
    let problem = format!("not a whole, valid Parquet file: {error}");
    match error {
        ParquetError::External(cause) if cause.is::<Error>() => *cause.downcast().expect("just checked"),
        _ => Error::about(&file.url, problem),
    }
}
