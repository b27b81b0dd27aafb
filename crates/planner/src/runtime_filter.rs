//! Carries what the filters on one side of a join have found over to the other, before that side has run.
//!
//! The filtered side runs first, and its keys make a *runtime filter*. That sinks through the other side's plan as a
//! filter would, often to a scan, and the joins that it passes count it as a filter in turn. So one selective table thins
//! all that are joined to it. A Bloom filter drops rows, and at a scan the keys' values skip partitions and row groups.
//!
//! Invariant: a runtime filter is a fixed test of a key, and passes every key that can match. Guesses only choose which
//! side goes first.

use std::cmp::Ordering;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, JoinType, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Join, LogicalPlan, TableScan, lit};
use futures::future::try_join_all;
use itertools::Itertools;
use reweave_operators::{BloomFilter, Node, Operator};
use reweave_shuffle::{Read, SortKey};
use reweave_sql::{scanned_table, scans_text};

use crate::Planner;
use crate::columns::column;
use crate::exchange::{Exchange, merge, task_of};
use crate::fragment::{Fragment, Strand, whole};
use crate::guess::Guess;
use crate::nodes::{distinct, extend, node, reader, select};

/// A side that kept more than this of its table is likely to match too much of the other.
pub const MOST_SHARE: f64 = 0.6;
/// Every task reads the whole Bloom filter, so each slot must have this much to test for each key.
const LEAST_BYTES_PER_KEY: u64 = 8;
/// Each task builds the Bloom filter of this many bytes of rows by itself, sooner than wait for a stage to do it.
const MOST_BYTES_BUILT_IN_PLACE: u64 = 256 << 10;
/// A Bloom filter lets 3% through by mistake. One that fits the processor's cache anyway can afford to be finer.
const KEYS_PER_WORD: u64 = 8;
const CACHED_WORDS: u64 = 32 << 10;
/// Of more values than this, a scan is told only the least and the greatest.
const MOST_LISTED_VALUES: usize = 2048;
/// DataFusion does not compare a longer list with the statistics of row groups.
const MOST_VALUES_FOR_ROW_GROUPS: usize = 20;
/// Values go into the job log and into plans, so texts are taken only from a side of at most this size.
const MOST_TEXT_BYTES: u64 = 1 << 20;
/// A scan waits for one task to find the values, so each slot must have this many times that task's bytes to scan.
const SCAN_BYTES_PER_SOURCE_BYTE: u64 = 64;

/// The keys of one side of a join, and the columns of some plan that must be among them.
#[derive(Clone)]
pub struct RuntimeFilter {
    pub keys: Vec<usize>,
    source: Arc<Source>,
}

struct Source {
    /// It is routed by its keys.
    side: Arc<Exchange>,
    null_equals_null: bool,
    /// What the side kept of its table, and so a guess at what the filter will pass.
    share: f64,
    bloom: Option<Bloom>,
}

/// How a task gets a Bloom filter.
struct Bloom {
    node: Node,
    read: Read,
    words: u32,
}

impl Planner<'_> {
    /// The filter for the other side of the join, now that `side` has been shuffled as `first`.
    pub(crate) async fn runtime_filter(
        &self,
        first: &Arc<Exchange>,
        join: &reweave_operators::Join,
        side: usize,
        guesses: [Guess; 2],
    ) -> Result<RuntimeFilter> {
        let share = first.rows as f64 / guesses[side].unfiltered_rows.max(1.0);
        let for_each_slot = guesses[1 - side].unfiltered_bytes() / u64::from(self.settings.slots.max(1));
        let is_small = first.rows * LEAST_BYTES_PER_KEY <= for_each_slot.min(self.settings.broadcast_limit());
        let bloom = if share <= MOST_SHARE && is_small { Some(self.build_bloom_filter(first).await?) } else { None };
        let share = if bloom.is_some() { share } else { 1.0 };
        let source = Source { side: first.clone(), null_equals_null: join.null_equals_null, share, bloom };
        Ok(RuntimeFilter { keys: join.keys[1 - side].clone(), source: Arc::new(source) })
    }

    async fn build_bloom_filter(&self, side: &Exchange) -> Result<Bloom> {
        let words = (side.rows / KEYS_PER_WORD).max(side.rows.clamp(1, CACHED_WORDS)) as u32;
        let build = |rows| {
            let rows = select(rows, &side.routing.keys);
            let bloom = BloomFilter { keys: (0..rows.types.len()).collect(), words };
            node(Operator::BuildBloomFilter(bloom), vec![rows], BloomFilter::TYPES.to_vec())
        };
        if side.bytes <= MOST_BYTES_BUILT_IN_PLACE.min(self.settings.task_bytes(0)) {
            return Ok(Bloom { node: build(reader(&side.types)), read: side.everything().read, words });
        }
        let groups = merge(&side.bucket_bytes(), self.settings.task_bytes(side.bytes)).into_iter();
        let portions = groups.map(|buckets| side.portion(buckets.start as u32..buckets.end as u32)).collect_vec();
        let parts =
            Fragment { bytes: u64::from(words) * 12, ..side.read_by(&portions).map(build).step("Bloom filter") };
        Ok(Bloom { node: reader(&BloomFilter::TYPES), read: self.store(parts).await?.everything().read, words })
    }

    /// Whether a runtime filter on these columns would sink to a scan that is partitioned by one of them.
    pub(crate) fn reaches_partitions(&self, plan: &LogicalPlan, keys: &[usize]) -> bool {
        let reaches = match plan {
            LogicalPlan::TableScan(scan) => keys.iter().any(|&key| is_partition_column(scan, key)),
            _ => plan.inputs().into_iter().enumerate().any(|(index, input)| {
                columns_below(plan, index, keys).is_some_and(|keys| self.reaches_partitions(input, &keys))
            }),
        };
        reaches && !self.repeated.contains(plan)
    }

    /// The scan with a condition on each key whose values are worth a stage to find.
    pub(crate) async fn with_key_conditions(&self, scan: &TableScan, filters: &[RuntimeFilter]) -> Result<LogicalPlan> {
        let Some(table) = scanned_table(scan).filter(|_| !filters.is_empty()) else {
            return Ok(LogicalPlan::TableScan(scan.clone()));
        };
        let columns = scan.projection.clone().unwrap_or_else(|| (0..table.schema.fields().len()).collect());
        let bytes = table.decoded_bytes(&table.files.iter().collect_vec(), &columns);
        let may_skip_row_groups = !scans_text(scan) && bytes > self.settings.task_bytes(0);
        let for_each_slot = bytes / u64::from(self.settings.slots.max(1));

        let mut conditions = Vec::new();
        for RuntimeFilter { keys, source } in filters {
            let side = &source.side;
            let is_cheap = source.bloom.is_some() && side.bytes * SCAN_BYTES_PER_SOURCE_BYTE <= for_each_slot;
            for (&key, &own_key) in keys.iter().zip(&side.routing.keys) {
                let is_comparable = match &side.types[own_key] {
                    DataType::Date32 | DataType::Timestamp(..) => true,
                    other => other.is_integer() || other.is_string() && side.bytes <= MOST_TEXT_BYTES,
                };
                let is_useful = is_partition_column(scan, key) || may_skip_row_groups && is_cheap;
                if is_comparable && is_useful && side.bytes <= self.settings.task_bytes(side.bytes) {
                    conditions.push(self.key_condition(scan, key, source, own_key));
                }
            }
        }
        let filters = [scan.filters.clone(), try_join_all(conditions).await?].concat();
        Ok(LogicalPlan::TableScan(TableScan { filters, ..scan.clone() }))
    }

    /// A condition that holds wherever the scan's column `key` is among the values of the source's column `own_key`.
    async fn key_condition(&self, scan: &TableScan, key: usize, source: &Source, own_key: usize) -> Result<Expr> {
        let keys = select(reader(&source.side.types), &[own_key]);
        let list = Operator::Limit { skip: 0, fetch: Some(MOST_LISTED_VALUES as u64 + 1) };
        let first = |descending| {
            let order = vec![SortKey { column: 0, descending, nulls_first: false }];
            extend(keys.clone(), Operator::Sort { keys: order, fetch: Some(1) }, &[])
        };
        let nodes = [extend(distinct(keys.clone(), None), list, &[]), first(false), first(true)];
        let strands = nodes.map(|node| Strand::new(node, vec![task_of([&source.side.everything()])], whole));
        let rows = Fragment { is_preliminary: true, ..Fragment::new(strands.into(), 0) };
        let mut values = self.values_of(rows, "list the keys", u64::MAX).await?;
        values.sort_by(|a, b| a.partial_cmp(b).unwrap_or(Ordering::Equal));
        values.dedup();
        let most = if is_partition_column(scan, key) { MOST_LISTED_VALUES } else { MOST_VALUES_FOR_ROW_GROUPS };
        let is_listed = values.len() <= most;
        values.retain(|value: &ScalarValue| !value.is_null());

        let column = Expr::from(scan.projected_schema.qualified_field(key));
        let column = column.cast_to(&keys.types[0], &scan.projected_schema)?;
        let condition = match (values.first(), values.last()) {
            (Some(least), Some(greatest)) if !is_listed => {
                column.clone().gt_eq(lit(least.clone())).and(column.clone().lt_eq(lit(greatest.clone())))
            }
            (Some(_), _) => column.clone().in_list(values.into_iter().map(lit).collect(), false),
            (None, _) => lit(!self.runner.gives_values()),
        };
        Ok(if source.null_equals_null { condition.or(column.is_null()) } else { condition })
    }
}

fn is_partition_column(scan: &TableScan, column: usize) -> bool {
    let column = scan.projection.as_ref().map_or(column, |projection| projection[column]);
    scanned_table(scan).is_some_and(|table| table.layout.partition_columns.contains(&column))
}

impl RuntimeFilter {
    pub fn on(&self, keys: Vec<usize>) -> Self {
        Self { keys, source: self.source.clone() }
    }

    pub fn share(&self) -> f64 {
        self.source.share
    }

    pub fn sinks(&self, plan: &LogicalPlan) -> bool {
        (0..plan.inputs().len()).any(|input| self.below(plan, input).is_some())
    }

    /// The same test on one of the plan's inputs, if dropping rows there changes no row that passes.
    pub fn below(&self, plan: &LogicalPlan, input: usize) -> Option<Self> {
        Some(self.on(columns_below(plan, input, &self.keys)?))
    }
}

fn columns_below(plan: &LogicalPlan, input: usize, columns: &[usize]) -> Option<Vec<usize>> {
    let source = |&column: &usize| match plan {
        LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => Some(column),
        LogicalPlan::Projection(projection) => position(&projection.expr[column], projection.input.schema()),
        LogicalPlan::Aggregate(aggregate) if !matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]) => {
            position(aggregate.group_expr.get(column)?, aggregate.input.schema())
        }
        LogicalPlan::Join(join) => source_in_join(join, input, column),
        _ => None,
    };
    columns.iter().map(source).collect()
}

/// The column of `input` that equals this column of the join in every row that the two have a part in.
fn source_in_join(join: &Join, input: usize, column: usize) -> Option<usize> {
    use JoinType::*;
    let schemas = [join.left.schema(), join.right.schema()];
    let [left, right] = schemas.map(|schema| schema.fields().len());
    // Not a side that is padded with NULLs, which a row that was dropped would turn into.
    let (owner, own) = match join.join_type {
        Inner | Left | LeftSemi | LeftAnti | LeftMark if column < left => (0, column),
        Inner | Right => (1, column.checked_sub(left)?),
        RightSemi | RightAnti | RightMark if column < right => (1, column),
        _ => return None,
    };
    if owner == input {
        return Some(own);
    }
    let mut keys = join.on.iter().map(|(left, right)| [position(left, schemas[0]), position(right, schemas[1])]);
    keys.find(|key| key[owner] == Some(own))?[input]
}

/// Where the column is, if the expression is only a column.
fn position(expression: &Expr, schema: &DFSchema) -> Option<usize> {
    match expression {
        Expr::Alias(alias) => position(&alias.expr, schema),
        Expr::Column(column) => schema.maybe_index_of_column(column),
        _ => None,
    }
}

impl Fragment {
    /// The most selective goes first. The guess at the size stays as it was, since one key may be most of the rows.
    pub fn with_runtime_filters<'a>(mut self, filters: impl IntoIterator<Item = &'a RuntimeFilter>) -> Result<Self> {
        let (width, bytes) = (self.types().len(), self.bytes);
        for RuntimeFilter { keys, source } in filters.into_iter().sorted_by(|a, b| a.share().total_cmp(&b.share())) {
            let Some(bloom) = &source.bloom else { continue };
            self.strands.iter_mut().flat_map(Strand::all_tasks).for_each(|task| task.reads.push(bloom.read.clone()));
            self.held_bytes += u64::from(bloom.words) * 8;
            let test = Operator::TestBloomFilter(BloomFilter { keys: keys.clone(), words: bloom.words });
            let types = [self.types(), &[DataType::Boolean]].concat();
            self = self.map(|rows| node(test.clone(), vec![rows, bloom.node.clone()], types.clone()));
            self = self.filter(&column(width))?.truncate(width).step("runtime filter");
        }
        Ok(Self { bytes, ..self })
    }
}
