//! DataFusion's aggregates do not agree on where a NULL inside a struct or a list belongs. It depends on NULLS FIRST,
//! and on whether the rows meet in one batch or in a merge. Its `<`, `greatest` and `least` take such a NULL to be the
//! least. Everywhere else, it is larger than any value.
//!
//! So an aggregate is ordered by the bytes that encode such a key, and `<` compares those bytes. `min` and `max` become
//! `first_value`. As windows over structs they are refused, and so are `greatest` and `least`.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator};
use datafusion::optimizer::OptimizerConfig;
use reweave_functions::nested::SORT_KEY;

use crate::plans::{compared_parts, edit_expressions};

/// The optimizer makes an ordered aggregate of DISTINCT ON, after [`encode_keys`] has run.
pub fn encode_in_aggregates(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if matches!(node, LogicalPlan::Aggregate(_)) {
        edit_expressions(node, encode_keys)
    } else {
        Ok(Transformed::no(node))
    }
}

pub fn encode_keys(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    refuse_unencodable(part, schema)?;
    let keys = match part {
        Expr::AggregateFunction(call) => {
            let params = &mut call.params;
            if matches!(call.func.name(), "min" | "max") && params.args[0].get_type(schema)?.is_nested() {
                params.order_by = vec![params.args[0].clone().sort(call.func.name() == "min", false)];
                (call.func, params.distinct) = (first_value_udaf(), false);
            }
            // With DISTINCT, the key must stay the same as the value.
            if params.distinct { Vec::new() } else { compared_parts(part) }
        }
        _ if tests_order(part) => compared_parts(part),
        _ => Vec::new(),
    };
    for key in keys {
        if key.get_type(schema)?.is_nested() {
            *key = SORT_KEY.call([std::mem::take(key)]);
        }
    }
    Ok(())
}

fn refuse_unencodable(part: &Expr, schema: &DFSchema) -> Result<()> {
    match part {
        Expr::WindowFunction(call)
            if matches!(call.fun.name(), "min" | "max") && matches!(part.get_type(schema)?, DataType::Struct(_)) =>
        {
            plan_err!("min and max of a struct cannot be windows; write first_value(s) OVER (... ORDER BY ...)")
        }
        // With DISTINCT the key must stay the value itself, so the NULLs inside it go where a NULL key would.
        Expr::AggregateFunction(call)
            if call.params.distinct
                && let [key] = &call.params.order_by[..]
                && key.asc == key.nulls_first
                && key.expr.get_type(schema)?.is_nested() =>
        {
            plan_err!("to order structs or lists in this way, take the DISTINCT in a subquery")
        }
        Expr::ScalarFunction(call)
            if matches!(call.name(), "greatest" | "least") && part.get_type(schema)?.is_nested() =>
        {
            plan_err!("{} does not take structs or lists; write CASE WHEN a < b THEN ...", call.name())
        }
        _ => Ok(()),
    }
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
