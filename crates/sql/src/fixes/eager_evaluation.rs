//! DataFusion may compute `1 / x` for every row before it looks at `x <> 0`, both in `sum(1 / x) FILTER (WHERE x <> 0)`
//! and in `WHERE x <> 0 AND 1 / x > 2`. The query then fails.
//!
//! Whatever may fail is put inside a CASE, which evaluates it only for the rows that pass the condition.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::split_binary_owned;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Filter, LogicalPlan, Operator, binary_expr, lit, when,
};
use datafusion::optimizer::OptimizerConfig;

use crate::plans::divisor;

pub fn guard_arguments(call: &mut Expr, _: &DFSchema) -> Result<()> {
    let (arguments, filter) = match call {
        Expr::AggregateFunction(call) => (&mut call.params.args, &call.params.filter),
        Expr::WindowFunction(call) => (&mut call.params.args, &call.params.filter),
        _ => return Ok(()),
    };
    let Some(filter) = filter.as_deref().filter(|filter| !filter.is_volatile()) else { return Ok(()) };
    for argument in arguments.iter_mut().filter(|argument| depends_on_the_row_and_may_fail(argument)) {
        *argument = when(filter.clone(), argument.clone()).end()?;
    }
    Ok(())
}

fn depends_on_the_row_and_may_fail(argument: &Expr) -> bool {
    argument.any_column_refs() && !matches!(argument, Expr::Column(_))
}

pub fn guard_conditions(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Filter(Filter { predicate, input, .. }) = node else { return Ok(Transformed::no(node)) };
    let predicate = guarded(predicate, input.schema())?;
    Ok(Transformed::yes(LogicalPlan::Filter(Filter::try_new(predicate, input)?)))
}

/// The result may be NULL for FALSE or the other way round, which is the same to a filter.
fn guarded(condition: Expr, schema: &DFSchema) -> Result<Expr> {
    let op = match &condition {
        Expr::BinaryExpr(BinaryExpr { op: op @ (Operator::And | Operator::Or), .. })
            if may_fail(&condition, schema) =>
        {
            *op
        }
        _ => return Ok(condition),
    };
    let (risky, safe): (Vec<_>, Vec<_>) =
        split_binary_owned(condition, op).into_iter().partition(|part| may_fail(part, schema));
    let risky = risky.into_iter().map(|part| guarded(part, schema)).collect::<Result<Vec<_>>>()?;
    let [safe, risky] = [safe, risky].map(|parts| parts.into_iter().reduce(|left, right| binary_expr(left, op, right)));
    match (safe, risky.expect("some part may fail")) {
        (None, risky) => Ok(risky),
        (Some(safe), risky) if op == Operator::And => when(safe, risky).end(),
        (Some(safe), risky) => when(safe, lit(true)).otherwise(risky),
    }
}

/// Whether it divides by a column, or reads a value from a column's text.
fn may_fail(condition: &Expr, schema: &DFSchema) -> bool {
    let fails = |part: &Expr| match part {
        Expr::Cast(cast) if !cast.field.data_type().is_string() => {
            cast.expr.any_column_refs() && cast.expr.get_type(schema).is_ok_and(|from| from.is_string())
        }
        _ => divisor(part).is_some_and(Expr::any_column_refs),
    };
    condition.exists(|part| Ok(fails(part))).unwrap_or(false)
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT sum(12 / (x - 1)) FILTER (WHERE x > 1) FROM t GROUP BY k > 0",
        "error: Divide by zero",
        "17; NULL",
    );
    crate::tests::assert_fixed(
        "SELECT x FROM t WHERE x <> 7 AND 12 % (x - 7) = 0",
        "error: Divide by zero",
        "1; 1; 1; 5",
    );
}
