//! In Arrow, a NULL struct, list or map may still have values under it, as it does after a CASE. Several of
//! DataFusion's functions read those: a field of a NULL struct gives the hidden value. They are cleared first.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::optimizer::OptimizerConfig;
use reweave_functions::nested::WITHOUT_HIDDEN_VALUES;

use crate::plans::rewrite_expressions;

pub fn clear_in_arguments(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    rewrite_expressions(node, |mut part, schema| {
        let Expr::ScalarFunction(call) = &mut part else { return Ok(Transformed::no(part)) };
        for argument in call.args.iter_mut().filter(|argument| argument.as_literal().is_none()) {
            if argument.get_type(schema)?.is_nested() {
                *argument = WITHOUT_HIDDEN_VALUES.call([std::mem::take(argument)]);
            }
        }
        Ok(Transformed::yes(part))
    })
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT c['x'] FROM (SELECT CASE WHEN b THEN s END AS c FROM (VALUES (true, {'x': 1}), (false, {'x': 2}))
         v (b, s))",
        "1; 2",
        "1; NULL",
    );
    crate::tests::assert_fixed(
        "SELECT array_append(CASE WHEN b THEN l END, 0) FROM (VALUES (true, [1]), (false, [2])) v (b, l)",
        "[1, 0]; [2, 0]",
        "[0]; [1, 0]",
    );
}
