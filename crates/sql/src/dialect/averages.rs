//! The average of integers or decimals is a double. Adding up doubles would round at each step, so that an average could
//! differ from equal values, or between runs. So it is an exact sum, divided by a count.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, Window, cast};
use datafusion::optimizer::OptimizerConfig;
use reweave_functions::numbers::{DECIMAL_AS_DOUBLE, MEAN};

use crate::plans::{columns_of, fresh_column, project_as};

pub fn add_exactly(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let (calls, input) = match &node {
        LogicalPlan::Aggregate(aggregate) => (&aggregate.aggr_expr, aggregate.input.clone()),
        LogicalPlan::Window(window) => (&window.window_expr, window.input.clone()),
        _ => return Ok(Transformed::no(node)),
    };
    let (mut values, mut new_calls): (Vec<_>, _) = (columns_of(node.schema()).collect(), Vec::new());
    let keys = values.len() - calls.len();
    for (call, value) in calls.iter().zip(&mut values[keys..]) {
        let Some(exact) = averaged(call).and_then(|argument| exact_value(argument, input.schema())) else {
            new_calls.push(call.clone());
            continue;
        };
        let [sum, count] = ["sum", "count"].map(|name| fresh_column(name, config));
        new_calls.push(as_call_of("sum", call, exact.clone())?.alias(&sum.name));
        new_calls.push(as_call_of("count", call, exact)?.alias(&count.name));
        *value = MEAN.call([sum.into(), count.into()]);
    }
    let changed = match &node {
        _ if new_calls.len() == calls.len() => return Ok(Transformed::no(node)),
        LogicalPlan::Aggregate(it) => {
            LogicalPlan::Aggregate(Aggregate::try_new(input, it.group_expr.clone(), new_calls)?)
        }
        _ => LogicalPlan::Window(Window::try_new(new_calls, input)?),
    };
    project_as(changed.into(), values, node.schema())
}

fn averaged(call: &Expr) -> Option<&Expr> {
    match call {
        Expr::Alias(alias) => averaged(&alias.expr),
        Expr::AggregateFunction(call) => call.params.args.first().filter(|_| call.func.name() == "avg"),
        Expr::WindowFunction(call) => call.params.args.first().filter(|_| call.fun.name() == "avg"),
        _ => None,
    }
}

/// The decimals behind an argument that has been made a double. Integers become decimals, whose sum has more room.
fn exact_value(argument: &Expr, schema: &DFSchema) -> Option<Expr> {
    match argument {
        Expr::Cast(implied) => exact_value(&implied.expr, schema),
        Expr::ScalarFunction(call) if DECIMAL_AS_DOUBLE.is_called_by(argument) => {
            match call.args[0].get_type(schema).ok()? {
                DataType::Decimal128(..) => Some(call.args[0].clone()),
                other => other.is_integer().then(|| cast(call.args[0].clone(), DataType::Decimal128(20, 0))),
            }
        }
        _ => None,
    }
}

/// Another function, with the same DISTINCT, FILTER and window.
fn as_call_of(function: &str, call: &Expr, argument: Expr) -> Result<Expr> {
    let (function, mut call) = (reweave_functions::session_state().udaf(function)?, call.clone());
    while let Expr::Alias(named) = call {
        call = *named.expr;
    }
    match &mut call {
        Expr::AggregateFunction(call) => (call.func, call.params.args) = (function, vec![argument]),
        Expr::WindowFunction(call) => (call.fun, call.params.args) = (function.into(), vec![argument]),
        _ => {}
    }
    Ok(call)
}
