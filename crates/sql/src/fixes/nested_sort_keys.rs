//! In an aggregate's ORDER BY, DataFusion lets NULLS FIRST and NULLS LAST place the NULLs inside a struct or a list too.
//! Everywhere else, those are larger than any value. So such a key is split into whether it is NULL, and its value.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::optimizer::OptimizerConfig;

use crate::plans::rewrite_expressions;

pub fn split_keys(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    rewrite_expressions(node, |mut part, schema| {
        let Expr::AggregateFunction(call) = &mut part else { return Ok(Transformed::no(part)) };
        for mut key in std::mem::take(&mut call.params.order_by) {
            if key.nulls_first == key.asc && key.expr.get_type(schema)?.is_nested() {
                call.params.order_by.push(key.expr.clone().is_null().sort(!key.nulls_first, false));
                key.nulls_first = !key.asc;
            }
            call.params.order_by.push(key);
        }
        Ok(Transformed::yes(part))
    })
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT first_value(y ORDER BY [y] NULLS FIRST) FROM u", "NULL", "1");
}
