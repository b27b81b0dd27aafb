//! Plans inside plans: scalar subqueries, subplans that are used twice, and recursive queries.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::arrow::array::{NullArray, RecordBatch};
use datafusion::arrow::ipc::reader::StreamReader;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err, internal_err, not_impl_err};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, RecursiveQuery, Subquery};
use futures::future::try_join_all;
use itertools::Itertools;
use reweave_operators::{Aggregate, Emit, Join, JoinKind, Rows, Sink};

use crate::Planner;
use crate::fragment::Fragment;
use crate::guess::guess;
use crate::runtime_filter::{MOST_SHARE, RuntimeFilter};

/// The coordinator holds the values of a job's scalar subqueries, and copies them into its log and its plans.
const BYTES_OF_ALL_VALUES: u64 = 32 << 20;

/// What the value of each scalar subquery may take. It is fixed beforehand, since they all run at once.
/// Numbers and times are too small to count.
pub fn bytes_for_each_value(plan: &LogicalPlan) -> Result<u64> {
    let mut subqueries = 0;
    plan.apply_with_subqueries(|part| {
        let is_wide = |types: &DFSchema| types.fields().iter().any(|field| !field.data_type().is_primitive());
        subqueries += u64::from(matches!(part, LogicalPlan::Subquery(inner) if is_wide(inner.subquery.schema())));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(BYTES_OF_ALL_VALUES / subqueries.max(1))
}

/// The largest subplans that occur more than once and are dearer to compute than to store.
pub fn repeated_subplans(plan: &LogicalPlan) -> Result<HashSet<LogicalPlan>> {
    let (mut seen, mut repeated) = (HashSet::new(), HashSet::new());
    plan.apply_with_subqueries(|part| {
        if seen.insert(part.clone()) {
            return Ok(TreeNodeRecursion::Continue);
        }
        if part.exists(|step| Ok(is_dear(step)))? {
            repeated.insert(part.clone());
        }
        Ok(TreeNodeRecursion::Jump)
    })?;
    Ok(repeated)
}

fn is_dear(step: &LogicalPlan) -> bool {
    match step {
        LogicalPlan::TableScan(scan) => reweave_sql::scans_text(scan),
        LogicalPlan::Aggregate(_) | LogicalPlan::Join(_) | LogicalPlan::Window(_) | LogicalPlan::Sort(_) => true,
        other => other.expressions().iter().any(Expr::is_volatile),
    }
}

/// Whether it uses no column, and computes only numbers and times. A text may be huge, which only a task can measure.
fn is_small_constant(expression: &Expr) -> Result<bool> {
    let is_small = |part: &Expr| part.get_type(&DFSchema::empty()).is_ok_and(|it| it.is_primitive());
    Ok(!expression.exists(|part| Ok(!matches!(part, Expr::Literal(..)) && !is_small(part)))?)
}

impl Planner<'_> {
    /// Whether this use of the plan reads rows that are stored for all its uses. If only joins make it dear, and it
    /// has no filter of its own, a use that brings a selective runtime filter does better to join its own few rows.
    pub(crate) fn is_shared(&self, plan: &LogicalPlan, filters: &[RuntimeFilter]) -> Result<bool> {
        if !self.repeated.contains(plan) {
            return Ok(false);
        }
        let is_filtered = filters.iter().any(|filter| filter.share() <= MOST_SHARE && filter.sinks(plan));
        if !is_filtered || guess(plan, self.state)?.share < 1.0 {
            return Ok(true);
        }
        let is_plain_join = |step: &LogicalPlan| {
            matches!(step, LogicalPlan::Join(_)) && !step.expressions().iter().any(Expr::is_volatile)
        };
        plan.exists(|step| Ok(is_dear(step) && !is_plain_join(step)))
    }

    /// Stores the rows, so that every use of them reads the same stage.
    pub(crate) async fn share(&self, rows: Fragment) -> Result<(Fragment, u64)> {
        let ordered = rows.ordered;
        let stored = self.store(rows).await?;
        Ok((Fragment { ordered, ..stored.read_by(&self.even_slices(&stored, 0)) }, stored.rows))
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
        let values = try_join_all(subqueries.iter().map(|subquery| self.value_of(subquery))).await?;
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

    /// Statistics can be compared only with a literal, and not with `DATE '2027-01-04' - 7`.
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
    pub(crate) async fn values_of(&self, rows: Fragment, verb: &str, most_bytes: u64) -> Result<Vec<ScalarValue>> {
        let finished = self.run(rows, verb, |_| Sink::Value { most_bytes }).await?;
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

    /// Output statistics describe only a task's first run, so they must not decide an answer. The rows of a
    /// [`Sink::Value`] may: if a differing rerun voids them, the job is planned again.
    pub(crate) async fn is_empty(&self, rows: &Fragment) -> Result<bool> {
        let first = self.limit(rows.clone().truncate(0), 0, Some(1)).await?;
        let finished = self.run(first, "check the end", |_| Sink::Value { most_bytes: self.value_bytes }).await?;
        Ok(finished.reports.iter().all(|report| report.rows_out == 0))
    }

    /// Each round is a stage or more, over the rows that the last round added.
    pub(crate) async fn lower_recursion(&self, plan: &RecursiveQuery) -> Result<Fragment> {
        let mut added = self.lower(&plan.static_term).await?;
        let columns = (0..added.types().len()).collect_vec();
        let mut all: Option<Fragment> = None;
        let most_rounds = self.settings.options.max_recursion();
        for _ in 0..=most_rounds {
            if plan.is_distinct {
                added = self
                    .reduce(added, Aggregate { keys: columns.clone(), calls: Vec::new(), emit: Emit::Values }, &[])
                    .await?;
                if let Some(all) = &all {
                    let keys = [columns.clone(), columns.clone()];
                    let join = Join { kind: JoinKind::Anti, keys, null_equals_null: true, condition: None, build: 1 };
                    added = self.join([added, all.clone()], &join, &[]).await?;
                }
            }
            let (round, count) = self.share(added).await?;
            let so_far = all.map_or(Ok(round.clone()), |all| all.union(round.clone()))?;
            if count == 0 && self.is_empty(&round).await? {
                return Ok(so_far);
            }
            all = Some(so_far);
            let mut inner = self.clone();
            inner.work_tables.push((plan.name.clone(), round));
            added = inner.lower(&plan.recursive_term).await?;
        }
        exec_err!(
            "the recursive query {} has not ended after {most_rounds} rounds; the option max_recursion allows more",
            plan.name
        )
    }
}
