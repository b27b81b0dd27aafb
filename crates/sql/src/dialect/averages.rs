//! The average of decimals is a double. Adding up doubles such as 0.1 would round at each step, so that an average
//! could differ from equal values, or between runs. So their digits are averaged, and the point is put back afterwards.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::optimizer::OptimizerConfig;
use reweave_functions::numbers::{DECIMAL_AS_DOUBLE, UNSCALED};

use crate::plans::{columns_of, project_as};

pub fn add_whole_numbers(mut node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let schema = node.schema().clone();
    let (calls, input) = match &mut node {
        LogicalPlan::Aggregate(aggregate) => (&mut aggregate.aggr_expr, aggregate.input.schema()),
        LogicalPlan::Window(window) => (&mut window.window_expr, window.input.schema()),
        _ => return Ok(Transformed::no(node)),
    };
    let (mut values, mut has_decimals): (Vec<_>, _) = (columns_of(&schema).collect(), false);
    for (call, value) in calls.iter_mut().rev().zip(values.iter_mut().rev()) {
        if let Some(argument) = averaged(call)
            && DECIMAL_AS_DOUBLE.is_called_by(argument)
            && let Expr::ScalarFunction(conversion) = argument
            && let DataType::Decimal128(_, scale @ 1..) = conversion.args[0].get_type(input)?
        {
            *argument = UNSCALED.call(std::mem::take(&mut conversion.args));
            (*value, has_decimals) = (std::mem::take(value) / lit(10_f64.powi(scale.into())), true);
        }
    }
    if has_decimals { project_as(LogicalPlanBuilder::new(node), values, &schema) } else { Ok(Transformed::no(node)) }
}

fn averaged(call: &mut Expr) -> Option<&mut Expr> {
    match call {
        Expr::Alias(alias) => averaged(&mut alias.expr),
        Expr::AggregateFunction(call) => call.params.args.first_mut().filter(|_| call.func.name() == "avg"),
        Expr::WindowFunction(call) => call.params.args.first_mut().filter(|_| call.fun.name() == "avg"),
        _ => None,
    }
}
