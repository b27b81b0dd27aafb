//! Reads less of a table when a query wants only its first few rows, with or without `ORDER BY`.
//!
//! Both cases run a small stage first. What that stage finds decides the answer. So it reaches the planner as a
//! subquery's value does, and never through output statistics, which describe only a task's first run.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{
    Expr, Filter, LogicalPlan, LogicalPlanBuilder, ScalarUDFImpl, Sort, Subquery, TableScan, lit,
};
use itertools::Itertools;
use reweave_functions::numbers::CANONICAL_FLOAT;
use reweave_operators::{Operator, Sink};
use reweave_sql::{predicate_of, scanned_table, scans_text};
use reweave_tables::Format;

use crate::Planner;
use crate::fragment::{Fragment, TaskGroup, unshrunk};
use crate::nodes::{extend, width_of};

/// A trial is a scan of only the first tasks. It is made only if the whole scan has at least this many times its tasks.
const TRIAL_ONE_IN: usize = 4;
/// Each trial of a `LIMIT` has this many times the tasks of the last.
const TRIAL_GROWTH: usize = 8;
/// A bound on the key is sought for a sort that fetches at most so many rows, or else one in so many of its table's.
const FEW_TOP_ROWS: usize = 1000;
const TOP_ROWS_ONE_IN: usize = 8;

impl Planner<'_> {
    /// Returns a subset of the rows that has at least `wanted`, or else all of them. It tries the first few tasks of a
    /// scan, and then more.
    pub(crate) async fn enough_rows(&self, rows: Fragment, wanted: u64) -> Result<Fragment> {
        let [TaskGroup { node, tasks, .. }] = &rows.groups[..] else { return Ok(rows) };
        if wanted == 0 || tasks.iter().any(|task| !task.reads.is_empty()) {
            return Ok(rows);
        }
        let leaf = std::iter::successors(Some(node), |node| node.inputs.first()).last().unwrap_or(node);
        // A filter may pass few rows, so the first trial then has a task for every slot, which takes no longer than one
        // task.
        let is_filtered = !matches!(leaf.operator, Operator::Scan { predicate: None, .. });
        let mut count = if is_filtered { self.settings.slots.max(1) as usize } else { 1 };
        let mut tasks = tasks.iter().collect_vec();
        // Only the pieces before it can tell that a piece of CSV starts inside a quoted value, so it is not tried without them.
        if matches!(&leaf.operator, Operator::Scan { layout, .. } if layout.format == Format::Csv) {
            tasks.sort_by_key(|task| task.files.iter().map(|part| part.range_of(part.file.size).start).max());
        }
        while count * TRIAL_ONE_IN <= tasks.len() {
            let limited = extend(node.clone(), Operator::Limit { skip: 0, fetch: Some(wanted) }, &[]);
            let bytes = rows.bytes / tasks.len() as u64 * count as u64;
            let trial = Fragment::new(
                vec![TaskGroup::new(limited, tasks[..count].iter().copied().cloned().collect(), unshrunk)],
                bytes,
            );
            let (first, found) = self.materialize(trial.step("scan the first files")).await?;
            if found >= wanted && self.has_rows(&first, wanted).await? {
                return Ok(first);
            }
            count *= TRIAL_GROWTH;
        }
        Ok(rows)
    }

    /// Runs a stage to make sure that there are at least so many.
    pub(crate) async fn has_rows(&self, rows: &Fragment, wanted: u64) -> Result<bool> {
        let Some(before) = wanted.checked_sub(1) else { return Ok(true) };
        Ok(!self.is_empty(&self.limit(rows.clone(), before, Some(1)).await?, "check the end").await?)
    }

    /// Lowers the input of a sort. If that fetches a few wide rows of Parquet, a bound on its first key is found first, by
    /// running the same sort on that column alone. The scan can then skip row groups, and keeps only the fetched rows and their ties.
    pub(crate) async fn lower_top_rows(&self, sort: &Sort) -> Result<Fragment> {
        let all_rows = || self.lower(&sort.input);
        let Some((fetch @ 1.., order)) = sort.fetch.zip(sort.expr.first()) else { return all_rows().await };
        let Some((key, filter, scan)) = self.trace_key(&order.expr, &sort.input) else { return all_rows().await };
        let Some(table) = scanned_table(scan).filter(|_| !scans_text(scan)) else { return all_rows().await };
        let needed = filter.iter().flat_map(|filter| filter.predicate.column_refs()).chain([&key]);
        let needed: Vec<usize> = needed.map(|column| table.schema.index_of(&column.name)).try_collect()?;
        let needed = needed.into_iter().sorted().dedup().collect_vec();

        let files = table.files_matching(predicate_of(table, &scan.filters, self.state)?.as_ref());
        let all = scan.projection.clone().unwrap_or_else(|| (0..table.schema.fields().len()).collect());
        let (narrow_bytes, wide_bytes) = (table.decoded_bytes(&files, &needed), table.decoded_bytes(&files, &all));
        let index = table.schema.index_of(&key.name)?;
        let is_comparable = match table.schema.field(index).data_type() {
            // The values of a partition column are compared by their bits, which is not SQL's order for floats.
            float if float.is_floating() => !table.layout.partition_columns.contains(&index),
            DataType::Interval(_) => false,
            other => other.is_primitive(),
        };
        let is_wide = narrow_bytes * 3 <= wide_bytes && wide_bytes >= 2 * self.settings.task_bytes(wide_bytes);
        if !is_comparable || !is_wide || fetch > FEW_TOP_ROWS.max(table.rows(&files) as usize / TOP_ROWS_ONE_IN) {
            return all_rows().await;
        }

        // Ties, or a poor sample, may make the rows more, which a repartition then mends.
        let about_fetched =
            |rows: Fragment| Fragment { bytes: rows.bytes.min(fetch as u64 * width_of(rows.types())), ..rows };
        let TableScan { table_name, source, filters, .. } = scan.clone();
        let mut keys = LogicalPlanBuilder::scan_with_filters(table_name, source, Some(needed), filters)?.build()?;
        if let Some(filter) = filter {
            keys = LogicalPlan::Filter(Filter::try_new(filter.predicate.clone(), keys.into())?);
            // Many filters leave fewer rows than a long page has, and then there is no bound to find.
            if fetch > FEW_TOP_ROWS && self.seems_to_pass_under(fetch as f64 / table.rows(&files), &keys).await? {
                return Ok(about_fetched(all_rows().await?));
            }
        }
        let value = order.expr.clone().transform_up(|part| match part {
            Expr::Column(_) => Ok(Transformed::yes(key.clone().into())),
            other => Ok(Transformed::no(other)),
        });
        let keys = LogicalPlanBuilder::new(keys).project([value?.data.alias("key")])?;
        let last = keys.sort_with_limit([order.with_expr(Column::from_name("key").into())], Some(fetch))?;
        let subquery = Arc::new(last.limit(fetch - 1, Some(1))?.build()?);
        let last = self.value_of(&Subquery { subquery, outer_ref_columns: Vec::new(), spans: <_>::default() }).await?;
        if last.is_null() {
            return all_rows().await;
        }

        let is_within = |key: Expr| {
            let compare = if order.asc { Expr::lt_eq } else { Expr::gt_eq };
            let bound = compare(key.clone(), lit(last.clone()));
            if order.nulls_first { bound.or(key.is_null()) } else { bound }
        };
        let mut bounded = scan.clone();
        bounded.filters.push(is_within(key.into()));
        let replace = |step| match step {
            LogicalPlan::TableScan(_) => Ok(Transformed::yes(LogicalPlan::TableScan(bounded.clone()))),
            other => Ok(Transformed::no(other)),
        };
        let rows = self.lower(&(*sort.input).clone().transform_up(replace)?.data).await?;
        let is_within = self.compile(&is_within(order.expr.clone().unalias()), sort.input.schema())?;
        Ok(about_fetched(rows.filter(&is_within)?))
    }

    /// Runs a sampling stage, to see whether a scan's filter passes less than this share of the rows. A sample whose row
    /// groups were all skipped says nothing.
    async fn seems_to_pass_under(&self, share: f64, filter: &LogicalPlan) -> Result<bool> {
        let sample = self.lower(filter).await?.truncate(0).into_sample();
        let reports = &self.run(sample, "sample", |_| Sink::Discard).await?.reports;
        Ok(reports.iter().map(|it| it.rows_out as f64 - share * it.rows_in as f64).sum::<f64>() < 0.0)
    }

    /// Traces a sort key to a column of a scan. Only projections and one filter may lie between, and the filter must
    /// not be volatile.
    fn trace_key<'a>(&self, key: &Expr, plan: &'a LogicalPlan) -> Option<(Column, Option<&'a Filter>, &'a TableScan)> {
        let column = match key {
            Expr::Alias(alias) => return self.trace_key(&alias.expr, plan),
            Expr::ScalarFunction(call) if call.name() == CANONICAL_FLOAT.name() => {
                return self.trace_key(&call.args[0], plan);
            }
            key => key.try_as_col().filter(|_| !self.repeated.contains(plan))?,
        };
        let index = plan.schema().maybe_index_of_column(column)?;
        match plan {
            LogicalPlan::TableScan(scan) => Some((column.clone(), None, scan)),
            LogicalPlan::Filter(filter) if !filter.predicate.is_volatile() => match &*filter.input {
                LogicalPlan::TableScan(scan) => Some((column.clone(), Some(filter), scan)),
                _ => None,
            },
            LogicalPlan::Projection(projection) => self.trace_key(&projection.expr[index], &projection.input),
            LogicalPlan::SubqueryAlias(alias) => {
                self.trace_key(&alias.input.schema().columns()[index].clone().into(), &alias.input)
            }
            _ => None,
        }
    }
}
