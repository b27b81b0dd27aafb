//! A column that calls `error()` is computed even if nothing uses it, since the script wrote it for that effect.
//!
//! It gets a filter that keeps every row, but needs its value. So no rule drops it as unused.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Aggregate, Expr, Filter, LogicalPlan, Projection, Window};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;
use reweave_functions::calls_error;

use crate::plans::columns_of;

pub fn keep_columns(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let (LogicalPlan::Projection(Projection { expr: values, .. })
    | LogicalPlan::Aggregate(Aggregate { aggr_expr: values, .. })
    | LogicalPlan::Window(Window { window_expr: values, .. })) = &node
    else {
        return Ok(Transformed::no(node));
    };
    let columns = columns_of(node.schema()).skip(node.schema().fields().len() - values.len());
    let checks = columns.zip(values).filter(|(_, value)| may_call_error(value)).map(|(column, _)| column).collect_vec();
    match conjunction(checks.into_iter().map(|column| column.is_null().is_not_null())) {
        Some(needs_them) => Ok(Transformed::yes(LogicalPlan::Filter(Filter::try_new(needs_them, node.into())?))),
        None => Ok(Transformed::no(node)),
    }
}

/// A subquery inside a larger value is left alone. It may stand in a branch, and only a single use of it can be spared.
fn may_call_error(value: &Expr) -> bool {
    let is_check = |part: &Expr| match part {
        Expr::ScalarSubquery(rows) => rows.subquery.exists(|step| Ok(step.expressions().iter().any(calls_error))),
        _ => Ok(false),
    };
    match value {
        Expr::Alias(alias) => may_call_error(&alias.expr),
        Expr::ScalarFunction(call) if call.name() == "nullable" => may_call_error(&call.args[0]),
        Expr::ScalarSubquery(_) => is_check(value).unwrap_or(true),
        _ => calls_error(value) && !value.exists(is_check).unwrap_or(false),
    }
}
