//! The type of `round(decimal, digits)` depends on whether `digits` is a literal. Coercion puts a cast around the
//! literal, and gives a CASE or a comparison the type that follows from that. Once the cast is folded, the type
//! changes, and `CASE WHEN b THEN round(price, 0) ELSE price END` rounds both branches.
//!
//! So the literal is given the right type beforehand, or else the result's type is fixed by a cast.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast, lit};
use datafusion::optimizer::OptimizerConfig;

use crate::plans::edit_expressions;

/// This comes before coercion, and leaves it nothing to cast.
pub fn narrow_digits(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    // This changes a call's name, and a grouping set cannot hold an alias.
    if matches!(&node, LogicalPlan::Aggregate(groups) if matches!(groups.group_expr[..], [Expr::GroupingSet(_)])) {
        return Ok(Transformed::no(node));
    }
    edit_expressions(node, |part, _| {
        if let Some(digits) = digits_of(part)
            && let Expr::Literal(ScalarValue::Int64(Some(count)), _) = *digits
            && let Ok(count) = i32::try_from(count)
        {
            *digits = lit(count);
        }
        Ok(())
    })
}

/// This comes after coercion, for the digits that have yet to be folded.
pub fn keep_type(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    if digits_of(part).is_some_and(|digits| digits.as_literal().is_none())
        && let coerced = part.get_type(schema)?
        && coerced.is_decimal()
    {
        *part = cast(std::mem::take(part), coerced);
    }
    Ok(())
}

fn digits_of(part: &mut Expr) -> Option<&mut Expr> {
    match part {
        Expr::ScalarFunction(call) if call.name() == "round" => call.args.get_mut(1),
        _ => None,
    }
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT CASE WHEN k = 2 THEN round(d, 0) ELSE d END FROM (SELECT k, (y / 4.0)::DECIMAL(5, 2) AS d FROM u
         WHERE y = 1) v",
        "0; 0",
        "0.00; 0.25",
    );
}
