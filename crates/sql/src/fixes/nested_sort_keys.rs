//! DataFusion's aggregates do not agree on where a NULL inside a struct or a list belongs. It depends on NULLS FIRST,
//! and on whether the rows meet in one batch or in a merge. Its `<`, `greatest` and `least` take such a NULL to be the
//! least. Everywhere else, it is larger than any value.
//!
//! So an aggregate is ordered by the bytes that encode such a key, and `<` compares those bytes. `min` and `max` become
//! `first_value`. As windows over structs they are refused, and so are `greatest` and `least`.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, plan_err};
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator};
use datafusion::optimizer::OptimizerConfig;
use reweave_functions::nested::SORT_KEY;

use crate::plans::{compared_parts, rewrite_expressions};

pub fn encode_keys(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    rewrite_expressions(node, |mut part, schema| {
        if let Expr::WindowFunction(call) = &part
            && matches!(call.fun.name(), "min" | "max")
            && matches!(part.get_type(schema)?, DataType::Struct(_))
        {
            return plan_err!(
                "min and max of a struct cannot be windows; write first_value(s) OVER (... ORDER BY ...)"
            );
        }
        if let Expr::ScalarFunction(call) = &part
            && matches!(call.name(), "greatest" | "least")
            && part.get_type(schema)?.is_nested()
        {
            return plan_err!("{} does not take structs or lists; write CASE WHEN a < b THEN ...", call.name());
        }
        if tests_order(&part) {
            let mut result = Transformed::no(part);
            for value in compared_parts(&mut result.data) {
                if value.get_type(schema)?.is_nested() {
                    (*value, result.transformed) = (SORT_KEY.call([std::mem::take(value)]), true);
                }
            }
            return Ok(result);
        }
        let Expr::AggregateFunction(call) = &mut part else { return Ok(Transformed::no(part)) };
        let params = &mut call.params;
        if matches!(call.func.name(), "min" | "max") && params.args[0].get_type(schema)?.is_nested() {
            params.order_by = vec![params.args[0].clone().sort(call.func.name() == "min", false)];
            (call.func, params.distinct) = (first_value_udaf(), false);
        }
        // With DISTINCT, the key must stay the same as the value.
        for key in params.order_by.iter_mut().filter(|_| !params.distinct) {
            if key.expr.get_type(schema)?.is_nested() {
                key.expr = SORT_KEY.call([std::mem::take(&mut key.expr)]);
            }
        }
        Ok(Transformed::yes(part))
    })
}

fn tests_order(expr: &Expr) -> bool {
    use Operator::{Gt, GtEq, Lt, LtEq};
    matches!(expr, Expr::Between(_) | Expr::BinaryExpr(BinaryExpr { op: Lt | LtEq | Gt | GtEq, .. }))
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT y FROM u WHERE [y] > [3]", "7", "7; NULL");
    crate::tests::assert_fixed("SELECT first_value(y ORDER BY [y] NULLS FIRST) FROM u", "NULL", "1");
}
