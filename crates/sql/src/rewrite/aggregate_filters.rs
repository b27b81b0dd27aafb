//! `sum(1 / x) FILTER (WHERE x <> 0)` must not divide by zero, but DataFusion may compute an aggregate's arguments for
//! every row before it looks at the filter. So the filter goes around the arguments as well, as a CASE.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, LogicalPlan, when};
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
