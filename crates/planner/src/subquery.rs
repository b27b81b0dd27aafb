//! Plans inside plans: scalar subqueries, and subplans that are used twice.
//!
//! A scalar subquery runs first, and its value becomes a constant in the rest of the plan. A subplan that is used twice
//! is *materialized*: its rows are stored as a shuffle of one bucket, which each use reads. Correlated subqueries never
//! come here, since `reweave_sql` has turned them into joins.
//!
//! Invariant: whatever decides an answer reaches the planner through a [`Sink::Value`], and never through statistics.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::arrow::array::{NullArray, RecordBatch};
use datafusion::arrow::datatypes::FieldRef;
use datafusion::arrow::ipc::reader::StreamReader;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err, internal_err, not_impl_err};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, RecursiveQuery, Subquery};
use futures::future::try_join_all;
use itertools::Itertools;
use reweave_operators::{Rows, Sink};

use crate::Planner;
use crate::aggregate::aggregate_in;
use crate::estimate::{Domain, estimate};
use crate::exchange::Exchange;
use crate::fragment::Fragment;
use crate::runtime_filter::{MAX_SELECTIVITY, RuntimeFilter};
use crate::small_rounds::uses_of;

/// The limit on the values of all a job's scalar subqueries, which are copied into its log and its plans.
const BYTES_OF_ALL_VALUES: u64 = 32 << 20;
/// A repeated aggregate is computed for one use alone if a runtime filter leaves at most this much of it.
const MAX_SELECTIVITY_TO_REGROUP: f64 = 0.1;

/// How many bytes the value of each scalar subquery may take. The limit is divided beforehand, since they all run at
/// once. Numbers and times are too small to count.
pub fn bytes_for_each_value(plan: &LogicalPlan) -> Result<u64> {
    let mut subqueries = 0;
    plan.apply_with_subqueries(|part| {
        let is_wide = |types: &DFSchema| types.fields().iter().any(|field| !field.data_type().is_primitive());
        subqueries += u64::from(matches!(part, LogicalPlan::Subquery(inner) if is_wide(inner.subquery.schema())));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(BYTES_OF_ALL_VALUES / subqueries.max(1))
}

/// The largest subplans that occur more than once, and that cost more to compute than to store.
pub fn repeated_subplans(plan: &LogicalPlan) -> Result<HashSet<LogicalPlan>> {
    let (mut seen, mut repeated) = (HashSet::new(), HashSet::new());
    plan.apply_with_subqueries(|part| {
        if let LogicalPlan::RecursiveQuery(query) = part {
            repeated.extend(fixed_for_all_rounds(query)?);
        }
        if seen.insert(part.clone()) {
            return Ok(TreeNodeRecursion::Continue);
        }
        if part.exists(|step| Ok(is_expensive(step)))? {
            repeated.insert(part.clone());
        }
        Ok(TreeNodeRecursion::Jump)
    })?;
    Ok(repeated)
}

/// Each round is a use of the parts that do not depend on the round before. These are the largest that must be computed once.
fn fixed_for_all_rounds(query: &RecursiveQuery) -> Result<Vec<LogicalPlan>> {
    let mut fixed = Vec::new();
    query.recursive_term.apply_with_subqueries(|part| {
        if matches!(part, LogicalPlan::Subquery(_)) || uses_of(&query.name, part) > 0 {
            return Ok(TreeNodeRecursion::Continue);
        }
        fixed.extend(reweave_sql::is_wanted_once(part)?.then(|| part.clone()));
        Ok(TreeNodeRecursion::Jump)
    })?;
    Ok(fixed)
}

fn is_expensive(step: &LogicalPlan) -> bool {
    match step {
        LogicalPlan::TableScan(scan) => reweave_sql::scans_text(scan),
        LogicalPlan::Aggregate(_) | LogicalPlan::Join(_) | LogicalPlan::Window(_) | LogicalPlan::Sort(_) => true,
        other => reweave_sql::is_materialized(other) || other.expressions().iter().any(Expr::is_volatile),
    }
}

/// Whether it is a join or an aggregate that gives the same rows however its input is divided. A sum of floats does not.
fn is_repeatable(step: &LogicalPlan) -> bool {
    let is_exact = |(call, field): (&Expr, &FieldRef)| {
        let name = aggregate_in(call).map_or("", |call| call.func.name());
        matches!(name, "count" | "min" | "max" | "sum") && !field.data_type().is_floating()
    };
    let is_exact = match step {
        LogicalPlan::Aggregate(it) => it.aggr_expr.iter().rev().zip(it.schema.fields().iter().rev()).all(is_exact),
        other => matches!(other, LogicalPlan::Join(_)),
    };
    is_exact && !step.expressions().iter().any(Expr::is_volatile)
}

/// Whether the expression uses no column, and computes only numbers and times. A text may be huge, so it is left to a
/// task.
fn is_small_constant(expression: &Expr) -> Result<bool> {
    let is_small = |part: &Expr| part.get_type(&DFSchema::empty()).is_ok_and(|it| it.is_primitive());
    Ok(!expression.exists(|part| Ok(!matches!(part, Expr::Literal(..)) && !is_small(part)))?)
}

impl Planner<'_> {
    /// Whether this use of the plan reads rows that are stored for all its uses. A use that brings a selective runtime
    /// filter does better to compute its own few rows, provided that they are sure to be the same.
    pub(crate) fn is_materialized(&self, plan: &LogicalPlan, filters: &[RuntimeFilter]) -> Result<bool> {
        if !self.repeated.contains(plan) {
            return Ok(false);
        }
        // What is stored is small if it is filtered or grouped, and then reading the tables again must spare more.
        let is_grouped = plan.exists(|step| Ok(matches!(step, LogicalPlan::Aggregate(_))))?;
        let has_own_filter = estimate(plan, self.state)?.selectivity < 1.0;
        let pays = |filter: &RuntimeFilter| match (has_own_filter, is_grouped) {
            (true, _) => false,
            (false, true) => {
                filter.selectivity() <= MAX_SELECTIVITY_TO_REGROUP
                    && Domain::of(plan, &filter.keys).distinct.is_finite()
            }
            (false, false) => filter.selectivity() <= MAX_SELECTIVITY && filter.can_push_into(plan),
        };
        Ok(!filters.iter().any(pays) || plan.exists(|step| Ok(is_expensive(step) && !is_repeatable(step)))?)
    }

    /// Stores the rows, so that every use of them reads the same stage. Returns tasks that read them, and how many
    /// there are.
    pub(crate) async fn materialize(&self, rows: Fragment) -> Result<(Fragment, u64)> {
        let ordered = rows.ordered;
        let stored = self.store(rows).await?;
        Ok((Fragment { ordered, ..self.read_stored(&stored) }, stored.rows))
    }

    pub(crate) fn read_stored(&self, stored: &Exchange) -> Fragment {
        stored.read_by(&stored.slices(0, stored.bytes.div_ceil(self.settings.coalesced_bytes(stored.bytes))))
    }

    /// Runs the scalar subqueries of this one operator, and puts their values in their places.
    pub(crate) async fn with_subquery_values(&self, plan: &LogicalPlan) -> Result<LogicalPlan> {
        let mut subqueries = Vec::new();
        plan.apply_expressions(|expression| {
            expression.apply(|part| {
                match part {
                    Expr::ScalarSubquery(subquery) if subquery.outer_ref_columns.is_empty() => {
                        subqueries.push(subquery.clone())
                    }
                    Expr::ScalarSubquery(_) | Expr::InSubquery(_) | Expr::Exists(_) => {
                        return not_impl_err!("this subquery cannot be turned into a join; write it as one");
                    }
                    _ => {}
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        if subqueries.is_empty() {
            return Ok(plan.clone());
        }
        let values = try_join_all(subqueries.iter().map(|subquery| self.value_if_needed(subquery, plan))).await?;
        let values: HashMap<Subquery, ScalarValue> = subqueries.into_iter().zip(values).collect();
        let substitute = |part: Expr| match &part {
            Expr::ScalarSubquery(subquery) => Ok(Transformed::yes(Expr::Literal(values[subquery].clone(), None))),
            _ => Ok(Transformed::no(part)),
        };
        Ok(self
            .filter_into_scan(plan.clone().map_expressions(|expression| expression.transform_down(substitute))?.data))
    }

    /// Gives a filter's conditions to the scan below it, which could not skip anything by them while they had subqueries.
    fn filter_into_scan(&self, mut plan: LogicalPlan) -> LogicalPlan {
        if let LogicalPlan::Filter(filter) = &mut plan
            && let LogicalPlan::TableScan(scan) = &*filter.input
            && !self.repeated.contains(&filter.input)
            && self.runner.gives_values()
        {
            let mut scan = scan.clone();
            let conditions = split_conjunction(&filter.predicate).into_iter();
            let is_new = |condition: &&Expr| !condition.is_volatile() && !scan.filters.contains(condition);
            let conditions = conditions.filter(is_new).filter_map(|it| self.fold_constants(it).ok()).collect_vec();
            scan.filters.extend(conditions);
            filter.input = LogicalPlan::TableScan(scan).into();
        }
        plan
    }

    /// Evaluates the constant parts of a condition, because statistics can be compared with a literal but not with
    /// `DATE '2027-01-04' - 7`.
    fn fold_constants(&self, condition: &Expr) -> Result<Expr> {
        let row = RecordBatch::try_from_iter([("none", Arc::new(NullArray::new(1)) as _)])?;
        let folded = condition.clone().transform_down(|part| match part {
            Expr::BinaryExpr(_) | Expr::Cast(_) | Expr::ScalarFunction(_) if is_small_constant(&part)? => {
                let value = self.compile(&part, &DFSchema::empty())?.evaluate(&row)?.into_array(1)?;
                Ok(Transformed::yes(Expr::Literal(ScalarValue::try_from_array(&value, 0)?, None)))
            }
            other => Ok(Transformed::no(other)),
        });
        Ok(folded?.data)
    }

    pub(crate) async fn value_of(&self, subquery: &Subquery) -> Result<ScalarValue> {
        let rows = self.limit(self.lower(&subquery.subquery).await?, 0, Some(2)).await?;
        match self.values_of(rows, "subquery", self.value_bytes).await?.into_iter().at_most_one() {
            Ok(value) => value.unwrap_or(ScalarValue::Null).cast_to(subquery.subquery.schema().field(0).data_type()),
            Err(_) => exec_err!("a scalar subquery returned more than one row"),
        }
    }

    /// Runs the fragment, and brings its first column to the planner.
    pub(crate) async fn values_of(&self, rows: Fragment, verb: &str, max_bytes: u64) -> Result<Vec<ScalarValue>> {
        let finished = self.run(rows, verb, |_| Sink::Value { max_bytes }).await?;
        let mut values = Vec::new();
        for part in finished.reports.iter().flat_map(|report| &report.rows) {
            let Rows::Inline(bytes) = part else { return internal_err!("a subquery's value is not in its report") };
            for batch in StreamReader::try_new(&bytes[..], None)? {
                let column = batch?.column(0).clone();
                values.extend((0..column.len()).map(|row| ScalarValue::try_from_array(&column, row)));
            }
        }
        values.into_iter().collect()
    }

    /// Runs a stage to find out whether there are no rows. Statistics could tell, but they describe only a task's first
    /// run. If a rerun changes a [`Sink::Value`], the job is planned again.
    pub(crate) async fn is_empty(&self, rows: &Fragment, verb: &str) -> Result<bool> {
        let first = self.limit(rows.clone().truncate(0), 0, Some(1)).await?;
        let finished = self.run(first, verb, |_| Sink::Value { max_bytes: self.value_bytes }).await?;
        Ok(finished.reports.iter().all(|report| report.rows_out == 0))
    }
}
