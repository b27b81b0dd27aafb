//! Skips the rows of a Parquet file that cannot satisfy a scan's predicate, before any of them is fetched.
//!
//! The footer's statistics skip row groups for nothing. Bloom filters then skip more row groups, and the page index skips
//! rows within those that are left. These two lie outside the footer and cost a request, so each is read only if it
//! could skip something, and is small beside what it could skip.
//!
//! Invariant: the choice depends on the file and the scan alone, so a task's batches repeat.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, UInt64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Schema};
use datafusion::common::ScalarValue;
use itertools::Itertools;
use object_store::coalesce_ranges;
use parquet::arrow::arrow_reader::RowSelection;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::bloom_filter::Sbbf;
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};

use super::footer::{Footer, Tail};
use super::julian::JulianColumns;
use crate::fetch::{SMALL_GAP_BYTES, without_small_gaps};
use crate::pruning::{ColumnStatistics, Pruner, cast_keeps_order};
use crate::types::{adapt, find, find_stored, has_infinite_time};
use crate::{File, Scan};

/// An index is read only if the rows that it could skip take this many times as much as it and its requests.
const MIN_INDEX_GAIN: u64 = 4;
const DISK_REQUEST_BYTES: u64 = 16 << 10;
/// An offset index takes about ten bytes for each page, so a shorter one than this has at most two.
const MIN_OFFSET_INDEX_BYTES: i32 = 30;
/// Each range of rows fetches its dictionaries again, so a row group is read as at most this many.
const MAX_RANGES_IN_A_GROUP: usize = 8;

/// The index of a row group, and some of its rows.
pub(super) type Rows = (usize, Range<usize>);

pub(super) struct Skipper<'a> {
    scan: &'a Scan,
    footer: &'a Footer,
    pruner: &'a Pruner,
    /// The file's columns.
    schema: Schema,
    wanted_leaves: Vec<usize>,
    /// How many bytes cost as much to read as one more request.
    request_bytes: u64,
}

/// A column of the table, as the file stores it.
struct StoredColumn<'a> {
    converter: StatisticsConverter<'a>,
    leaf: usize,
    root: usize,
    julian: &'a JulianColumns,
    stored_type: &'a DataType,
    table_type: &'a DataType,
    is_inferred: bool,
}

impl<'a> Skipper<'a> {
    pub fn new(scan: &'a Scan, footer: &'a Footer, pruner: &'a Pruner, file: &File) -> Self {
        let root_of = |&column: &usize| find(&footer.fields, scan.layout.schema.field(column).name());
        let roots: HashSet<usize> = scan.projection.iter().filter_map(root_of).collect();
        let is_wanted = |leaf: &usize| roots.contains(&footer.schema().get_column_root_idx(*leaf));
        let wanted_leaves = (0..footer.schema().num_columns()).filter(is_wanted).collect();
        let request_bytes = if file.url.has_host() { SMALL_GAP_BYTES } else { DISK_REQUEST_BYTES };
        Self { scan, footer, pruner, schema: Schema::new(footer.fields.clone()), wanted_leaves, request_bytes }
    }

    pub fn skip_by_statistics(&self, mut rows: Vec<Rows>) -> Vec<Rows> {
        let row_counts = UInt64Array::from_iter_values(self.groups().iter().map(|group| group.num_rows() as u64));
        let verdicts =
            self.pruner.may_match(self.groups().len(), Some(Arc::new(row_counts)), |name| self.group_statistics(name));
        rows.retain(|(group, _)| verdicts[*group]);
        rows
    }

    pub async fn skip_by_bloom_filters(&self, mut rows: Vec<Rows>, tail: &Tail) -> Result<Vec<Rows>> {
        for (name, values) in self.pruner.required_values() {
            let Some(column) = self.column(name) else { continue };
            let Some(keys) = values.iter().map(|value| column.bloom_key(value)).collect::<Option<Vec<_>>>() else {
                continue;
            };
            let range_of = |own: &Rows| self.bloom_filter_range(self.groups()[own.0].column(column.leaf), tail);
            let (tested, ranges): (Vec<_>, Vec<_>) = rows.iter().filter_map(|own| Some((own, range_of(own)?))).unzip();
            if !self.is_worth_fetching(ranges.clone(), tested.iter().copied()) {
                continue;
            }
            let filters = coalesce_ranges(&ranges, |range| tail.fetch_metadata(range), SMALL_GAP_BYTES).await?;
            let lacks_all = |filter: Sbbf| filter.num_blocks() > 0 && !keys.iter().any(|key| filter.check(key));
            let skipped = tested.iter().zip(filters).filter(|(_, bytes)| Sbbf::from_bytes(bytes).is_ok_and(lacks_all));
            let skipped = skipped.map(|((group, _), _)| *group).collect_vec();
            rows.retain(|(group, _)| skipped.binary_search(group).is_err());
        }
        Ok(rows)
    }

    /// Spark 3 does not record a filter's length, but writes the filters one after another, just before the footer.
    fn bloom_filter_range(&self, chunk: &ColumnChunkMetaData, tail: &Tail) -> Option<Range<u64>> {
        let start_of = |chunk: &ColumnChunkMetaData| u64::try_from(chunk.bloom_filter_offset()?).ok();
        let start = start_of(chunk)?;
        let end = match chunk.bloom_filter_length() {
            Some(length) => start + u64::try_from(length).ok()?,
            None => self.chunks().filter_map(start_of).chain(tail.footer_start()).filter(|&it| it > start).min()?,
        };
        Some(start..end)
    }

    /// Whether the page index is worth reading. If a page that held only a row group's least values could match, and so
    /// could one with only its greatest, then the predicate is taken to pass every page.
    pub fn wants_page_index(&self, rows: &[Rows]) -> bool {
        let verdicts_at = |is_least: bool| {
            self.pruner.may_match(self.groups().len(), None, |name| {
                let column = self.column(name)?;
                let values = || match is_least {
                    true => column.converter.row_group_mins(self.groups()),
                    false => column.converter.row_group_maxes(self.groups()),
                };
                Some(column.statistics(values(), values()))
            })
        };
        let leaves = self.pruner.columns.iter().filter_map(|name| Some(self.column(name)?.leaf)).collect_vec();
        let is_indexed = |chunk: &ColumnChunkMetaData| {
            chunk.column_index_length().is_some() && chunk.offset_index_length() >= Some(MIN_OFFSET_INDEX_BYTES)
        };
        let indexed = rows.iter().filter(|own| leaves.iter().any(|&it| is_indexed(self.groups()[own.0].column(it))));
        let indexed = indexed.collect_vec();
        if indexed.is_empty() {
            return false;
        }
        let (least, greatest) = (verdicts_at(true), verdicts_at(false));
        let range = |start: Option<i64>, length: Option<i32>| Some(start? as u64..(start? + i64::from(length?)) as u64);
        let ranges = self.chunks().flat_map(|chunk| {
            [
                range(chunk.column_index_offset(), chunk.column_index_length()),
                range(chunk.offset_index_offset(), chunk.offset_index_length()),
            ]
        });
        let doubtful = indexed.into_iter().filter(|(group, _)| !(least[*group] && greatest[*group]));
        self.is_worth_fetching(ranges.flatten().collect(), doubtful)
    }

    /// Does nothing unless the footer has its page index.
    pub fn skip_by_page_index(&self, rows: Vec<Rows>) -> Vec<Rows> {
        let narrow = |(group, rows): Rows| {
            let all = self.groups()[group].num_rows() as usize;
            let small_gap = all / MAX_RANGES_IN_A_GROUP;
            let selections = self.pruner.columns.iter().filter_map(|name| self.matching_pages(group, name));
            let own = RowSelection::from_consecutive_ranges([rows].into_iter(), all);
            let (mut ranges, mut end) = (Vec::<Rows>::new(), 0);
            for run in selections.fold(own, |kept, pages| kept.intersection(&pages)).iter() {
                end += run.row_count;
                match ranges.last_mut() {
                    _ if run.skip => {}
                    Some((_, last)) if end - run.row_count - last.end < small_gap => last.end = end,
                    _ => ranges.push((group, end - run.row_count..end)),
                }
            }
            ranges
        };
        rows.into_iter().flat_map(narrow).collect()
    }

    /// The rows of the pages that may match, going by this column alone.
    fn matching_pages(&self, group: usize, name: &str) -> Option<RowSelection> {
        let (bounds, offsets) = self.footer.metadata.column_index().zip(self.footer.metadata.offset_index())?;
        let (column, all) = (self.column(name)?, self.groups()[group].num_rows() as usize);
        let pages = offsets.get(group)?.get(column.leaf)?.page_locations();
        let edges = pages.iter().map(|page| page.first_row_index as usize).chain([all]).collect_vec();
        (edges[0] == 0 && edges.is_sorted()).then_some(())?;
        let min = column.converter.data_page_mins(bounds, offsets, [&group]);
        let statistics = column.statistics(min, column.converter.data_page_maxes(bounds, offsets, [&group]));
        let verdicts = self.pruner.may_match(pages.len(), None, |it| (it == name).then(|| statistics.clone()));
        let kept = edges.windows(2).zip(verdicts).filter_map(|(edge, may_match)| may_match.then_some(edge[0]..edge[1]));
        Some(RowSelection::from_consecutive_ranges(kept, all))
    }

    fn group_statistics(&self, name: &str) -> Option<ColumnStatistics> {
        let column = self.column(name)?;
        // Old writers compared bytes as signed.
        let is_old = |group: &RowGroupMetaData| {
            group.column(column.leaf).statistics().is_some_and(|it| it.is_min_max_deprecated())
        };
        let (groups, converter) = (self.groups(), &column.converter);
        (!groups.iter().any(is_old)).then(|| ColumnStatistics {
            null_counts: converter.row_group_null_counts(groups).ok().map(|it| Arc::new(it) as _),
            ..column.statistics(converter.row_group_mins(groups), converter.row_group_maxes(groups))
        })
    }

    /// The column, if the file has it, and the cast to the table's type keeps the order of its values.
    fn column(&self, name: &str) -> Option<StoredColumn<'_>> {
        let layout = &self.scan.layout;
        let field = layout.stored_columns().map(|at| layout.schema.field(at)).find(|field| field.name() == name)?;
        let root = find_stored(&self.footer.fields, layout.schema.fields(), name)?;
        let stored = self.schema.field(root);
        let (from, to) = (stored.data_type(), field.data_type());
        if from != to && !cast_keeps_order(from, to) || from.is_floating() != to.is_floating() || to.is_nested() {
            return None;
        }
        let converter = StatisticsConverter::try_new(stored.name(), &self.schema, self.footer.schema());
        let converter = converter.ok()?.with_missing_null_counts_as_zero(false);
        let leaf = converter.parquet_column_index().filter(|leaf| !self.footer.doubted_leaves.contains(leaf))?;
        let (julian, is_inferred) = (&self.footer.julian, layout.options.is_inferred);
        Some(StoredColumn { leaf, root, julian, converter, stored_type: from, table_type: to, is_inferred })
    }

    /// Whether an index that lies in these ranges of the file costs little beside the rows that it could skip.
    fn is_worth_fetching<'r>(&self, index: Vec<Range<u64>>, rows: impl Iterator<Item = &'r Rows>) -> bool {
        let cost: u64 = without_small_gaps(index).iter().map(|it| it.end - it.start + self.request_bytes).sum();
        rows.map(|rows| self.bytes_of(rows)).sum::<u64>() > cost.saturating_mul(MIN_INDEX_GAIN)
    }

    /// About what the scan would fetch for these rows.
    fn bytes_of(&self, (group, rows): &Rows) -> u64 {
        let group = &self.groups()[*group];
        let bytes: f64 = self.wanted_leaves.iter().map(|&leaf| group.column(leaf).compressed_size() as f64).sum();
        (bytes * rows.len() as f64 / group.num_rows() as f64) as u64
    }

    fn groups(&self) -> &[RowGroupMetaData] {
        self.footer.metadata.row_groups()
    }

    fn chunks(&self) -> impl Iterator<Item = &ColumnChunkMetaData> {
        self.groups().iter().flat_map(RowGroupMetaData::columns)
    }
}

impl StoredColumn<'_> {
    /// What can be trusted of these least and greatest values. Writers leave NaN out of the greatest of some floats, though
    /// it is greater still, and some old ones give it as the least. Bounds that an inferred type would round are dropped, since
    /// their rows must fail the job if they may match.
    fn statistics(&self, min: Result<ArrayRef>, max: Result<ArrayRef>) -> ColumnStatistics {
        let [min, max] = [min, max].map(|stored| {
            let stored = stored.ok().filter(|bounds| !has_infinite_time(bounds))?;
            adapt(&self.julian.rebase(self.root, &stored).ok()?, self.table_type, self.is_inferred).ok()
        });
        let lacks_nan = |floats: ArrayRef| !floats.as_primitive::<Float64Type>().iter().flatten().any(f64::is_nan);
        let (min, max) = match self.table_type.is_floating() {
            true => (min.filter(|min| cast(min, &DataType::Float64).is_ok_and(lacks_nan)), None),
            false => (min, max),
        };
        ColumnStatistics { min, max, null_counts: None }
    }

    /// The bytes that a Bloom filter hashes for the one stored value that is read as `value`.
    fn bloom_key(&self, value: &ScalarValue) -> Option<Vec<u8>> {
        let (from, to) = (self.stored_type, self.table_type);
        (from == to && !self.julian.contains(self.root) || from.is_integer() && to.is_integer()).then_some(())?;
        Some(match value.cast_to(from).ok()? {
            ScalarValue::Int32(number) | ScalarValue::Date32(number) => number?.to_le_bytes().into(),
            ScalarValue::Int64(number) => number?.to_le_bytes().into(),
            ScalarValue::Utf8(text) => text?.into(),
            ScalarValue::Binary(bytes) => bytes?,
            _ => return None,
        })
    }
}
