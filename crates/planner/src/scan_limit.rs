//! Reads less of a table when a query wants only its first few rows.
//!
//! Both ways run a small stage first. What that finds decides the answer, so it comes as a subquery's value does, and
//! never from output statistics.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{
    Expr, Filter, LogicalPlan, LogicalPlanBuilder, ScalarUDFImpl, Sort, Subquery, TableScan, lit,
};
use itertools::Itertools;
use reweave_functions::numbers::CANONICAL_FLOAT;
use reweave_operators::Operator;
use reweave_sql::{predicate_of, scanned_table, scans_text};

use crate::Planner;
use crate::fragment::{Fragment, Strand, whole};
use crate::nodes::extend;

/// A trial reads at most one part in this many of what it may spare.
const TRIAL_ONE_IN: usize = 4;
/// Each trial of a `LIMIT` has this many times the tasks of the last.
const TRIAL_GROWTH: usize = 8;
/// More rows than this are likely to be in most row groups, so a bound on their keys would skip little.
const MOST_TOP_ROWS: usize = 1000;

impl Planner<'_> {
    /// Some of the rows, and at least `wanted` if there are so many. It tries the first tasks of a scan, and then more.
    pub(crate) async fn enough_rows(&self, rows: Fragment, wanted: u64) -> Result<Fragment> {
        let [Strand { node, tasks, .. }] = &rows.strands[..] else { return Ok(rows) };
        if wanted == 0 || tasks.iter().any(|task| !task.reads.is_empty()) {
            return Ok(rows);
        }
        let leaf = std::iter::successors(Some(node), |node| node.inputs.first()).last().unwrap_or(node);
        // A filter may pass few rows, and a task for every slot takes no longer than one task.
        let is_filtered = !matches!(leaf.operator, Operator::Scan { predicate: None, .. });
        let mut count = if is_filtered { self.settings.slots.max(1) as usize } else { 1 };
        while count * TRIAL_ONE_IN <= tasks.len() {
            let limited = extend(node.clone(), Operator::Limit { skip: 0, fetch: Some(wanted) }, &[]);
            let bytes = rows.bytes / tasks.len() as u64 * count as u64;
            let trial = Fragment::new(vec![Strand::new(limited, tasks[..count].to_vec(), whole)], bytes);
            let (first, found) = self.share(trial.step("scan the first files")).await?;
            if found >= wanted && !self.is_empty(&self.limit(first.clone(), wanted - 1, Some(1)).await?).await? {
                return Ok(first);
            }
            count *= TRIAL_GROWTH;
        }
        Ok(rows)
    }

    /// The input of a sort that fetches a few wide rows of Parquet, with the scan told which keys can be among them. The
    /// last of those is found by the same sort, of the key alone.
    pub(crate) async fn bound_top_rows(&self, sort: &Sort) -> Result<Option<LogicalPlan>> {
        let Some((fetch @ 1..=MOST_TOP_ROWS, order)) = sort.fetch.zip(sort.expr.first()) else { return Ok(None) };
        let Some((key, filter, scan)) = self.trace_key(&order.expr, &sort.input) else { return Ok(None) };
        let Some(table) = scanned_table(scan).filter(|_| !scans_text(scan)) else { return Ok(None) };
        let needed = filter.iter().flat_map(|filter| filter.predicate.column_refs()).chain([&key]);
        let needed: Vec<usize> = needed.map(|column| table.schema.index_of(&column.name)).try_collect()?;
        let needed = needed.into_iter().sorted().dedup().collect_vec();

        let files = table.files_matching(predicate_of(table, &scan.filters, self.state)?.as_ref());
        let all = scan.projection.clone().unwrap_or_else(|| (0..table.schema.fields().len()).collect());
        let (narrow_bytes, wide_bytes) = (table.decoded_bytes(&files, &needed), table.decoded_bytes(&files, &all));
        let index = table.schema.index_of(&key.name)?;
        let is_comparable = match table.schema.field(index).data_type() {
            // Folders' values are compared by their bits.
            float if float.is_floating() => !table.layout.partition_columns.contains(&index),
            DataType::Interval(_) => false,
            other => other.is_primitive(),
        };
        if !is_comparable || narrow_bytes * 3 > wide_bytes || wide_bytes < 2 * self.settings.task_bytes(wide_bytes) {
            return Ok(None);
        }

        let TableScan { table_name, source, filters, .. } = scan.clone();
        let mut keys = LogicalPlanBuilder::scan_with_filters(table_name, source, Some(needed), filters)?.build()?;
        if let Some(filter) = filter {
            keys = LogicalPlan::Filter(Filter::try_new(filter.predicate.clone(), keys.into())?);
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
            return Ok(None);
        }

        let key = Expr::from(key);
        let bound = if order.asc { key.clone().lt_eq(lit(last)) } else { key.clone().gt_eq(lit(last)) };
        let mut bounded = scan.clone();
        bounded.filters.push(if order.nulls_first { bound.or(key.is_null()) } else { bound });
        let replace = |step| match step {
            LogicalPlan::TableScan(_) => Ok(Transformed::yes(LogicalPlan::TableScan(bounded.clone()))),
            other => Ok(Transformed::no(other)),
        };
        Ok(Some((*sort.input).clone().transform_up(replace)?.data))
    }

    /// The scanned column that a sort key is, if only projections and one filter lie between, and give the same every time.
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
