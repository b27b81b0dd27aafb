//! DataFusion forgets that a subquery without rows gives NULL, and folds `(SELECT 1 FROM t) IS NULL` to FALSE.
//!
//! Each such subquery is wrapped in a function that may be NULL. Even a subquery whose column
//! may be NULL needs that, since the column can be folded to a constant.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::optimizer::OptimizerConfig;
use reweave_functions::Marker::Nullable;

use crate::plans::rewrite_expressions;

/// Must come after correlated subqueries have become joins, and before a coercion, which tells the schemas above.
pub fn make_nullable(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    rewrite_expressions(node, |part, _| match part {
        Expr::ScalarSubquery(mut subquery) => {
            // These may still list what a LATERAL join inside the subquery took from its own left side.
            subquery.outer_ref_columns.clear();
            Ok(Transformed::yes(Nullable.around(Expr::ScalarSubquery(subquery))))
        }
        _ => Ok(Transformed::no(part)),
    })
}

/// Frees the subqueries that are still known to be nullable, so that the stage planner can see their values.
pub fn unwrap(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    rewrite_expressions(node, |part, schema| {
        if let Expr::ScalarFunction(call) = &part
            && let [subquery @ Expr::ScalarSubquery(_)] = &call.args[..]
            && subquery.nullable(schema)?
        {
            return Ok(Nullable.remove(part));
        }
        Ok(Transformed::no(part))
    })
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT (SELECT 1 FROM u WHERE y > 9) IS NULL", "false", "true");
    crate::tests::assert_fixed("SELECT (SELECT abs(1) FROM u WHERE y > 9) IS NULL", "false", "true");
}
