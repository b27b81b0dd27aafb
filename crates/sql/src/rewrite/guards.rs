//! A condition must protect the arithmetic beside it. DataFusion may compute `1 / x` for every row before it looks at
//! `x <> 0`, both in `sum(1 / x) FILTER (WHERE x <> 0)` and in `WHERE x <> 0 AND 1 / x > 2`. A CASE makes it wait.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, LogicalPlan, Operator, when};
use datafusion::optimizer::OptimizerConfig;

use super::rewrite_expressions;

pub fn guard_arguments(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if !matches!(node, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)) {
        return Ok(Transformed::no(node));
    }
    rewrite_expressions(node, |mut call, _| {
        let (arguments, filter) = match &mut call {
            Expr::AggregateFunction(call) => (&mut call.params.args, &call.params.filter),
            Expr::WindowFunction(call) => (&mut call.params.args, &call.params.filter),
            _ => return Ok(Transformed::no(call)),
        };
        let Some(filter) = filter.as_deref().filter(|filter| !filter.is_volatile()) else {
            return Ok(Transformed::no(call));
        };
        for argument in arguments.iter_mut().filter(|argument| depends_on_the_row_and_may_fail(argument)) {
            *argument = when(filter.clone(), argument.clone()).end()?;
        }
        Ok(Transformed::yes(call))
    })
}

fn depends_on_the_row_and_may_fail(argument: &Expr) -> bool {
    argument.any_column_refs() && !matches!(argument, Expr::Column(_))
}

pub fn guard_divisions(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Filter(filter) = &node else { return Ok(Transformed::no(node)) };
    let (risky, safe): (Vec<_>, Vec<_>) =
        split_conjunction_owned(filter.predicate.clone()).into_iter().partition(divides_by_a_column);
    let Some((safe, risky)) = conjunction(safe).zip(conjunction(risky)) else { return Ok(Transformed::no(node)) };
    Ok(Transformed::yes(LogicalPlan::Filter(Filter::try_new(when(safe, risky).end()?, filter.input.clone())?)))
}

fn divides_by_a_column(condition: &Expr) -> bool {
    let divides = |part: &Expr| match part {
        Expr::BinaryExpr(BinaryExpr { op: Operator::Divide | Operator::Modulo, right, .. }) => right.any_column_refs(),
        Expr::ScalarFunction(call) if matches!(call.name(), "checked_divide" | "checked_remainder") => {
            call.args[1].any_column_refs()
        }
        _ => false,
    };
    condition.exists(|part| Ok(divides(part))).unwrap_or(false)
}
