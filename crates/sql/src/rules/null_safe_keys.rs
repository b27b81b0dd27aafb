//! Turns the condition `a = b OR (a IS NULL AND b IS NULL)` into `a IS NOT DISTINCT FROM b`, which can be the key of a join.
//!
//! Where only one is NULL, the first is NULL and the second FALSE. So this holds only for a condition by which rows are kept.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::utils::{conjunction, merge_schema, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, Filter, Join, LogicalPlan, Operator, binary_expr};
use datafusion::optimizer::OptimizerConfig;
use reweave_functions::casts::UNCHANGED_BY_CAST;
use reweave_functions::floats::AMONG_INTEGERS;

use super::failures::may_fail_for_a_row;

pub fn in_operator(mut node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let (schema, is_join) = (merge_schema(&node.inputs()), matches!(node, LogicalPlan::Join(_)));
    if let LogicalPlan::Filter(Filter { predicate: all, .. }) | LogicalPlan::Join(Join { filter: Some(all), .. }) =
        &mut node
    {
        let parts = split_conjunction(all);
        // A key is computed for all rows. So one that may fail must have no other condition that would have excluded some.
        let is_safe = |key: &Expr| is_join && parts.len() == 1 || !may_fail_for_a_row(key, &schema);
        let safe_key = |part: &Expr| as_key(part).filter(is_safe);
        if parts.iter().any(|part| safe_key(part).is_some()) {
            let parts = parts.iter().map(|&part| safe_key(part).unwrap_or_else(|| part.clone()));
            *all = conjunction(parts).expect("there is a part");
        }
    }
    Ok(Transformed::yes(node))
}

fn as_key(condition: &Expr) -> Option<Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
    match (&**left, op) {
        // As dbt writes it: `CASE WHEN ... THEN 0 ELSE 1 END = 0`.
        (Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(other) }), Operator::Eq)
            if let [(test, then)] = &when_then_expr[..] =>
        {
            let [wanted, other] =
                [right, other].map(|it| it.as_literal().filter(|it| it.data_type().is_integer() && !it.is_null()));
            as_key(test).filter(|_| then == right && wanted.zip(other).is_some_and(|(a, b)| a != b))
        }
        (_, Operator::Or) => spelled_out(left, right).or_else(|| spelled_out(right, left)),
        _ => None,
    }
}

fn spelled_out(equality: &Expr, nulls: &Expr) -> Option<Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = equality else { return None };
    let [Expr::IsNull(one), Expr::IsNull(other)] = split_conjunction(nulls)[..] else { return None };
    let are_columns = [left, right].iter().all(|it| it.any_column_refs() || it.contains_outer());
    let [a, b, one, other] = [left, right, one, other].map(|it| without_casts(it));
    let is_key = are_columns && !equality.is_volatile();
    (is_key && ([a, b] == [one, other] || [a, b] == [other, one]))
        .then(|| binary_expr((**left).clone(), Operator::IsNotDistinctFrom, (**right).clone()))
}

/// A cast is NULL just where its value is.
fn without_casts(value: &Expr) -> &Expr {
    match value {
        Expr::Cast(cast) => without_casts(&cast.expr),
        Expr::ScalarFunction(check) if UNCHANGED_BY_CAST.is_called_by(value) || AMONG_INTEGERS.is_called_by(value) => {
            without_casts(&check.args[0])
        }
        _ => value,
    }
}
