//! `LATERAL (SELECT ... WHERE u.k = t.k ORDER BY v LIMIT 3)`, as the first rows of every key.
//!
//! The rows are numbered within each `u.k`. The condition can then come after the limit, and becomes that of a join.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, ExprFunctionExt, ExprSchemable, FetchType, LogicalPlan, LogicalPlanBuilder, SkipType, lit,
};
use datafusion::optimizer::OptimizerConfig;

use super::correlations::{below_projections, filtered, inner_key, split};
use super::{columns_of, fresh_column, laterals, project_as, window_function};

pub fn of_each_key(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(mut join) = node else { return Ok(Transformed::no(node)) };
    if laterals::lateral(&join.right).is_some() {
        let number = |step| Ok(numbered(&step, config)?.unwrap_or(Transformed::no(step)));
        join.right = (*join.right).clone().transform_up(number)?.data.into();
    }
    Ok(Transformed::yes(LogicalPlan::Join(join)))
}

fn numbered(step: &LogicalPlan, config: &dyn OptimizerConfig) -> Result<Option<Transformed<LogicalPlan>>> {
    let LogicalPlan::Limit(limit) = step else { return Ok(None) };
    let (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) = (limit.get_skip_type()?, limit.get_fetch_type()?)
    else {
        return Ok(None);
    };
    let mut values: Vec<_> = columns_of(step.schema()).collect();
    let LogicalPlan::Sort(sort) = below_projections(&limit.input, &mut values)? else { return Ok(None) };
    let mut order = sort.expr.clone();
    let users = values.iter_mut().chain(order.iter_mut().map(|key| &mut key.expr));
    let LogicalPlan::Filter(filter) = below_projections(&sort.input, users)? else { return Ok(None) };
    let (correlated, own) = split(filter, Expr::contains_outer);
    let keys: Option<Vec<_>> = correlated.iter().map(|condition| key_of(condition, filter.input.schema())).collect();
    let (Some(keys), Some(matches)) = (keys, conjunction(correlated)) else { return Ok(None) };

    let place = fresh_column("place", config);
    let number = window_function("row_number")?.partition_by(keys).order_by(order).build()?;
    let rows = filtered(&filter.input, own)?.window([number.alias(&place.name)])?.build()?;
    if !rows.all_out_ref_exprs().is_empty() {
        return Ok(None);
    }
    let last = i64::try_from(skip.saturating_add(fetch)).unwrap_or(i64::MAX);
    let is_wanted = Expr::from(place.clone()).gt(lit(skip as i64)).and(Expr::from(place).lt_eq(lit(last)));
    project_as(LogicalPlanBuilder::new(rows).filter(is_wanted.and(matches))?, values, step.schema()).map(Some)
}

/// One outer row must match only one key, so the key may not be cast on the way, as the texts `7` and `07` would be.
fn key_of(condition: &Expr, schema: &DFSchema) -> Option<Expr> {
    let Expr::BinaryExpr(sides) = condition else { return None };
    let (left, right) = (sides.left.get_type(schema).ok()?, sides.right.get_type(schema).ok()?);
    let are_alike = left == right || left.is_integer() && right.is_integer() || left.is_string() && right.is_string();
    inner_key(&mut condition.clone()).filter(|_| are_alike && !condition.is_volatile()).cloned()
}
