//! As in PostgreSQL and DuckDB, `SELECT * FROM sorted LIMIT 3` gives the first three rows of a sorted view or subquery.
//!
//! DataFusion would drop every such ORDER BY. Here one is dropped only under a step that does not keep the order. If
//! that step's answer depends on the order, as that of `array_agg` does, it is first given the sort's keys as its own.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{
    Distinct, Expr, LogicalPlan, LogicalPlanBuilder, Projection, SortExpr, WindowFrame, WindowFrameUnits,
    WindowFunctionDefinition,
};
use datafusion::optimizer::OptimizerConfig;

use crate::plans::{columns_of, fresh_column, project_as, rewrite_expressions};

/// This must come before [`drop_unseen`] has been through the plan.
pub fn hand_to_calls(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let wants_order = |call: &Expr| call.exists(|part| Ok(missing_order(&mut part.clone()).is_some())).unwrap_or(false);
    // Windows without keys leave the rows in their order, for a LIMIT or the result to see.
    let is_keyless = |call: &Expr| matches!(call, Expr::WindowFunction(it) if it.params.partition_by.is_empty() && it.params.order_by.is_empty());
    let stays_sorted = matches!(&node, LogicalPlan::Window(step) if step.window_expr.iter().all(is_keyless));
    let input = match &node {
        LogicalPlan::Aggregate(step) if step.aggr_expr.iter().any(wants_order) => &step.input,
        LogicalPlan::Window(step) if stays_sorted || step.window_expr.iter().any(wants_order) => &step.input,
        LogicalPlan::Distinct(Distinct::On(step)) => &step.input,
        _ => return Ok(Transformed::no(node)),
    };
    let Some((rows, order)) = with_keys(input, config)? else { return Ok(Transformed::no(node)) };
    let (schema, rows) = (node.schema().clone(), LogicalPlanBuilder::new(rows));
    let node = rewrite_expressions(node, |mut part, _| {
        missing_order(&mut part).into_iter().for_each(|missing| missing.clone_from(&order));
        Ok(Transformed::yes(part))
    })?;
    let ordered = match node.data {
        LogicalPlan::Aggregate(step) => rows.aggregate(step.group_expr, step.aggr_expr)?,
        // The calls of one step must have one order.
        LogicalPlan::Window(step) => step.window_expr.into_iter().try_fold(rows, |rows, call| rows.window([call]))?,
        LogicalPlan::Distinct(Distinct::On(step)) => {
            let by_keys = || step.on_expr.iter().map(|key| key.clone().sort(true, false)).collect();
            // The subquery's order decides among the rows that tie in this step's own.
            let order = [step.sort_expr.unwrap_or_else(by_keys), order.clone()].concat();
            rows.distinct_on(step.on_expr, step.select_expr, Some(order))?
        }
        _ => unreachable!("the step is of the same kind"),
    };
    project_as(if stays_sorted { ordered.sort(order)? } else { ordered }, columns_of(&schema).collect(), &schema)
}

/// A `part` that is stored for several uses would lose its order. So it is stored with its keys, and each use sorts it
/// again, until [`drop_unseen`] finds that needless. Returns the part to store, and the plan that uses it.
pub fn sort_at_each_use(
    part: LogicalPlan,
    plan: LogicalPlan,
    config: &dyn OptimizerConfig,
) -> Result<(LogicalPlan, LogicalPlan)> {
    let Some((stored, order)) = with_keys(&part, config)? else { return Ok((part, plan)) };
    let sorted = LogicalPlanBuilder::new(stored.clone()).sort(order)?.project(columns_of(part.schema()))?.build()?;
    let replace = |node| Ok(if node == part { Transformed::yes(sorted.clone()) } else { Transformed::no(node) });
    Ok((stored, plan.transform_up_with_subqueries(replace)?.data))
}

/// The empty order of a call whose value depends on the order of its rows.
fn missing_order(part: &mut Expr) -> Option<&mut Vec<SortExpr>> {
    let depends = |name: &str| matches!(name, "array_agg" | "string_agg") || name.ends_with("_value");
    let order = match part {
        Expr::AggregateFunction(call) if depends(call.func.name()) && call.func.name() != "any_value" => {
            (!call.params.distinct).then_some(&mut call.params.order_by)
        }
        Expr::WindowFunction(call) => {
            let (name, frame) = (call.fun.name(), &mut call.params.window_frame);
            let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
            // DataFusion gives a RANGE without an order a constant one. The whole partition is the same in any unit.
            if is_whole && depends(name) && call.params.order_by.iter().all(|key| key.expr.as_literal().is_some()) {
                *frame = WindowFrame::new(None);
                call.params.order_by.clear();
            }
            // Without an order all rows are peers, which a rank or a frame that is not of ROWS would show.
            let depends = match call.fun {
                _ if matches!(name, "row_number" | "ntile" | "lag" | "lead") => true,
                _ if frame.units != WindowFrameUnits::Rows => false,
                WindowFunctionDefinition::AggregateUDF(_) => !is_whole || depends(name) && !call.params.distinct,
                WindowFunctionDefinition::WindowUDF(_) => depends(name),
            };
            depends.then_some(&mut call.params.order_by)
        }
        _ => None,
    };
    order.filter(|keys| keys.is_empty())
}

/// If the rows are sorted, returns them with the sort's keys as further columns, and their order in terms of those.
fn with_keys(rows: &LogicalPlan, config: &dyn OptimizerConfig) -> Result<Option<(LogicalPlan, Vec<SortExpr>)>> {
    let (extended, order) = match rows {
        LogicalPlan::Sort(sort) => {
            let keys = sort.expr.iter().map(|key| key.expr.clone().alias(fresh_column("order", config).name));
            let values = columns_of(rows.schema()).chain(keys).collect();
            (LogicalPlan::Projection(Projection::try_new(values, Arc::new(rows.clone()))?), sort.expr.clone())
        }
        _ if keeps_order(rows) || matches!(rows, LogicalPlan::Limit(_) | LogicalPlan::Window(_)) => {
            let Some((input, order)) = with_keys(rows.inputs()[0], config)? else { return Ok(None) };
            let keys = order.iter().map(|key| key.expr.clone());
            let extended = match rows {
                LogicalPlan::Projection(step) => {
                    let values = step.expr.iter().cloned().chain(keys).collect();
                    LogicalPlan::Projection(Projection::try_new(values, Arc::new(input))?)
                }
                // The windows of one SELECT may be several steps, and each must find the keys.
                LogicalPlan::Window(step) => {
                    let window = LogicalPlanBuilder::new(input).window(step.window_expr.clone())?;
                    window.project(columns_of(rows.schema()).chain(keys))?.build()?
                }
                _ => rows.with_new_exprs(rows.expressions(), vec![input])?,
            };
            (extended, order)
        }
        _ => return Ok(None),
    };
    let keys = columns_of(extended.schema()).skip(rows.schema().fields().len());
    let order = order.iter().zip(keys).map(|(key, column)| key.with_expr(column)).collect();
    Ok(Some((extended, order)))
}

pub fn drop_unseen(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if keeps_order(&node) || matches!(node, LogicalPlan::Limit(_)) {
        return Ok(Transformed::no(node));
    }
    node.map_children(unsorted)
}

fn unsorted(rows: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match rows {
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => Ok(Transformed::yes((*sort.input).clone())),
        _ if keeps_order(&rows) => rows.map_children(unsorted),
        _ => Ok(Transformed::no(rows)),
    }
}

fn keeps_order(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_))
}
