//! DataFusion puts calls in one window operator if one sort serves them all, though their keys and orders may differ:
//! `PARTITION BY a ORDER BY b` goes with `PARTITION BY a ORDER BY a, b`. Our operator has one key and one order, and
//! measures a RANGE along that order's first column.
//!
//! So such an operator is taken apart. The stage planner merges again those that really are alike.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr, Window};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;

pub fn take_apart(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Window(window) = &node else { return Ok(Transformed::no(node)) };
    if window.window_expr.iter().map(keys_and_order).all_equal() {
        return Ok(Transformed::no(node));
    }
    // The calls stay in their order, and so do their columns.
    let mut plan = window.input.clone();
    for (_, calls) in &window.window_expr.iter().chunk_by(|call| keys_and_order(call)) {
        plan = Arc::new(LogicalPlan::Window(Window::try_new(calls.cloned().collect(), plan)?));
    }
    Ok(Transformed::yes(Arc::unwrap_or_clone(plan)))
}

fn keys_and_order(call: &Expr) -> Option<(&[Expr], &[SortExpr])> {
    match call {
        Expr::Alias(alias) => keys_and_order(&alias.expr),
        Expr::WindowFunction(call) => Some((&call.params.partition_by, &call.params.order_by)),
        _ => None,
    }
}
