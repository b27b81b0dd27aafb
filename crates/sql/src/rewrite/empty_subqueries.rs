//! DataFusion forgets that a subquery without rows gives NULL, and folds `(SELECT 1 FROM t) IS NULL` to FALSE. It does
//! know that NULLIF can be NULL, so the subquery is wrapped in one.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::functions::core::expr_fn::nullif;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit};
use datafusion::optimizer::OptimizerConfig;

use crate::plans::rewrite_expressions;

/// Must come before coercion, which passes the change on to the schemas above.
pub fn may_be_null(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    rewrite_expressions(node, |part, schema| match &part {
        Expr::ScalarSubquery(_) if !part.nullable(schema)? => {
            Ok(Transformed::yes(nullif(part, lit(ScalarValue::Null))))
        }
        _ => Ok(Transformed::no(part)),
    })
}
