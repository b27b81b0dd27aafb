//! Exact `mode`, without holding a group's values in one place.
//!
//! A window counts the copies of each value in its group, and the GROUP BY then keeps the value with the highest count.
//! Both can be split across machines. Of several such values the least is taken, or with DESC the greatest.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, plan_err};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::expr_fn::first_value;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Aggregate, Expr, ExprFunctionExt, LogicalPlan, LogicalPlanBuilder, when};
use datafusion::optimizer::OptimizerConfig;

use crate::plans::fresh_column;

pub fn by_counting(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
    let (mut input, mut calls) = (LogicalPlanBuilder::from(aggregate.input.clone()), aggregate.aggr_expr.clone());
    for call in &mut calls {
        let params = match call.clone().unalias_nested().data {
            Expr::AggregateFunction(mode) if mode.func.name() == "mode" => mode.params,
            _ => continue,
        };
        if params.distinct || matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]) {
            return plan_err!("mode cannot be used with DISTINCT, ROLLUP, CUBE or GROUPING SETS");
        }
        // A NULL, and a row that the FILTER leaves out, get a count of 0.
        let value = params.args[0].clone();
        let value = params.filter.map_or(Ok(value.clone()), |filter| when(*filter, value).end())?;
        let keys = aggregate.group_expr.iter().map(|key| key.clone().unalias()).chain([value.clone()]).collect();
        let copies = fresh_column("copies", config);
        let count = Expr::from(WindowFunction::new(count_udaf(), vec![value.clone()])).partition_by(keys).build()?;
        input = input.window([count.alias(&copies.name)])?;
        let is_ascending = params.order_by.first().is_none_or(|order| order.asc);
        let order = vec![Expr::Column(copies).sort(false, true), value.clone().sort(is_ascending, !is_ascending)];
        let (table, name) = call.qualified_name();
        *call = first_value(value, order).alias_qualified(table, name);
    }
    if calls == aggregate.aggr_expr {
        return Ok(Transformed::no(node));
    }
    let counted = Aggregate::try_new(input.build()?.into(), aggregate.group_expr.clone(), calls)?;
    Ok(Transformed::yes(LogicalPlan::Aggregate(counted)))
}
