//! A correlated subquery that looks up one value becomes an aggregate, the only kind that DataFusion turns into a join.
//!
//! ```text
//! (SELECT v FROM u WHERE ... ORDER BY at LIMIT 1)  =  (SELECT first_value(v ORDER BY at) FROM u WHERE ...)
//! (SELECT v FROM u WHERE ...)                      =  the same, and an error if (SELECT count(*) ...) > 1
//! ```
//!
//! The count is checked outside the subquery, since a key that no row looks up may well occur twice.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::functions_aggregate::expr_fn::{count, first_value};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Subquery, lit, when};
use datafusion::optimizer::OptimizerConfig;
use reweave_functions::OF_ONE_ROW;

use super::{fresh_column, rewrite_expressions};

/// DataFusion forgets a HAVING that holds for no rows. A total that fails its HAVING is a NULL, so a CASE does as well.
pub fn having_as_case(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    rewrite_expressions(node, |part, _| {
        if let Expr::ScalarSubquery(subquery) = &part
            && !subquery.outer_ref_columns.is_empty()
            && let LogicalPlan::Projection(values) = &*subquery.subquery
            && let ([value], LogicalPlan::Filter(having)) = (&values.expr[..], &*values.input)
            && matches!(&*having.input, LogicalPlan::Aggregate(total) if total.group_expr.is_empty())
        {
            let value = when(having.predicate.clone(), value.clone().unalias()).end()?.alias("__value");
            let total = LogicalPlanBuilder::from(having.input.clone()).project([value])?.build()?;
            return Ok(Transformed::yes(Expr::ScalarSubquery(subquery.with_plan(Arc::new(total)))));
        }
        Ok(Transformed::no(part))
    })
}

/// Must come before coercion, which refuses such subqueries.
pub fn as_aggregates(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    rewrite_expressions(node, |part, _| match &part {
        Expr::ScalarSubquery(subquery) if !subquery.outer_ref_columns.is_empty() => {
            Ok(as_aggregate(subquery, config)?.map_or(Transformed::no(part), Transformed::yes))
        }
        _ => Ok(Transformed::no(part)),
    })
}

fn as_aggregate(subquery: &Subquery, config: &dyn OptimizerConfig) -> Result<Option<Expr>> {
    let aggregate = |rows: &Arc<LogicalPlan>, call: Expr| {
        let call = call.alias(fresh_column("found", config).name);
        let total = LogicalPlanBuilder::from(rows.clone()).aggregate(Vec::<Expr>::new(), [call])?.build()?;
        Result::<_>::Ok(Expr::ScalarSubquery(subquery.with_plan(Arc::new(total))))
    };
    let rows = &subquery.subquery;
    let [value] = &rows.schema().columns()[..] else { return Ok(None) };
    let value = Expr::Column(value.clone());
    match &**rows {
        LogicalPlan::Limit(limit) if limit.skip.is_none() && limit.fetch.as_deref() == Some(&lit(1_i64)) => {
            // The projection drops the columns that only the sort needs.
            let sorted = match &*limit.input {
                LogicalPlan::Projection(kept) if kept.expr == [value.clone()] => &kept.input,
                _ => &limit.input,
            };
            match &**sorted {
                _ if !is_plain(sorted) => Ok(None),
                LogicalPlan::Sort(sort) => aggregate(&sort.input, first_value(value, sort.expr.clone())).map(Some),
                _ => aggregate(sorted, first_value(value, Vec::new())).map(Some),
            }
        }
        _ if is_plain(rows) => Ok(Some(
            OF_ONE_ROW.call([aggregate(rows, first_value(value, Vec::new()))?, aggregate(rows, count(lit(1)))?]),
        )),
        _ => Ok(None),
    }
}

/// Whether these are rows that a WHERE picked, and no sort among them would be overlooked.
fn is_plain(rows: &LogicalPlan) -> bool {
    let unsorted = if let LogicalPlan::Sort(sort) = rows { &sort.input } else { rows };
    let picked = if let LogicalPlan::Projection(values) = unsorted { &values.input } else { unsorted };
    matches!(picked, LogicalPlan::Filter(filter) if !matches!(*filter.input, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)))
}
