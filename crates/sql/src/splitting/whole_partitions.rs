//! `count(DISTINCT x) OVER (PARTITION BY k)`, and medians and percentiles likewise, as a GROUP BY and a join.
//!
//! The pieces of a split window exchange small summaries, and these functions have none. Aggregates and joins can
//! both be split, at the price of reading the input twice.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, NullEquality, Result};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::{
    Expr, Join, JoinConstraint, JoinType, LogicalPlan, LogicalPlanBuilder, WindowFrameBound, WindowFrameUnits,
    WindowFunctionDefinition,
};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;

use super::percentiles;
use crate::plans::{columns_of, fresh_column, project_as};
use crate::plans::{find_node, may_vary};

/// An input that would be read twice, and might not give the same rows.
pub fn varying_input(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let window = find_node(plan, |step| match step {
        LogicalPlan::Window(window) if window.window_expr.iter().any(|call| as_aggregate(call).is_some()) => {
            may_vary(&window.input)
        }
        _ => Ok(false),
    })?;
    Ok(window.map(|window| window.inputs()[0].clone()))
}

pub fn aggregate_and_join(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Window(window) = &node else { return Ok(Transformed::no(node)) };
    let aggregates: Vec<_> = window.window_expr.iter().map(as_aggregate).collect();
    if aggregates.iter().all(Option::is_none) || window.window_expr.iter().any(Expr::is_volatile) {
        return Ok(Transformed::no(node));
    }
    let input = LogicalPlanBuilder::from(window.input.clone());
    let mut values: Vec<_> = columns_of(&window.schema).collect();
    let mut remaining = Vec::new();
    let mut moved = Vec::new();
    let results = &mut values[input.schema().fields().len()..];
    for ((expr, aggregate), result) in window.window_expr.iter().zip(aggregates).zip(results) {
        match aggregate {
            None => remaining.push(expr.clone()),
            Some((keys, call)) => {
                let column = fresh_column("whole", config);
                moved.push((keys, call.alias(&column.name)));
                *result = column.into();
            }
        }
    }
    let mut plan = if remaining.is_empty() { input.clone() } else { input.clone().window(remaining)? };
    for (keys, calls) in &moved.into_iter().chunk_by(|(keys, _)| keys.clone()) {
        let columns: Vec<Column> = keys.iter().map(|_| fresh_column("key", config)).collect();
        let groups = keys.iter().zip(&columns).map(|(key, column)| key.clone().alias(&column.name));
        let calls = calls.map(|(_, call)| call).collect_vec();
        let used = keys.iter().chain(&calls).flat_map(Expr::column_refs).collect_vec();
        let totals = LogicalPlanBuilder::new(below_windows(&window.input, &used).clone());
        let totals = totals.aggregate(groups, calls)?.build()?;
        let on = keys.into_iter().zip(columns.into_iter().map(Expr::Column)).collect();
        let (left, right, null_safe) = (plan.build()?.into(), totals.into(), NullEquality::NullEqualsNull);
        let join = Join::try_new(left, right, on, None, JoinType::Inner, JoinConstraint::On, null_safe, false)?;
        plan = LogicalPlan::Join(join).into();
    }
    project_as(plan, values, &window.schema)
}

/// The same rows before any windows added their columns, as far as those are not `used`. Without this, each window would
/// hold two copies of all those before it.
fn below_windows<'a>(rows: &'a LogicalPlan, used: &[&Column]) -> &'a LogicalPlan {
    let keeps_rows = match rows {
        LogicalPlan::Window(_) => true,
        LogicalPlan::Projection(values) => used.iter().all(|&it| values.expr.contains(&Expr::Column(it.clone()))),
        LogicalPlan::Join(join) => {
            let is_total = |call: &Expr| matches!(call, Expr::Alias(it) if it.name.starts_with("__ǂwhole"));
            matches!(&*join.right, LogicalPlan::Aggregate(totals) if totals.aggr_expr.iter().any(is_total))
        }
        _ => false,
    };
    match rows.inputs().first() {
        Some(input) if keeps_rows && used.iter().all(|it| input.schema().has_column(it)) => below_windows(input, used),
        _ => rows,
    }
}

/// The keys and the aggregate, if the window is one to rewrite.
fn as_aggregate(expr: &Expr) -> Option<(Vec<Expr>, Expr)> {
    let Expr::WindowFunction(call) = expr.clone().unalias_nested().data else { return None };
    let WindowFunction { fun: WindowFunctionDefinition::AggregateUDF(function), params } = *call else { return None };
    let frame = &params.window_frame;
    let all_are_peers = params.order_by.iter().all(|order| matches!(order.expr, Expr::Literal(..)));
    let reaches = |bound: &WindowFrameBound| {
        let is_current_row = *bound == WindowFrameBound::CurrentRow;
        bound.is_unbounded() || (is_current_row && all_are_peers && frame.units != WindowFrameUnits::Rows)
    };
    let holds_every_value = params.distinct || percentiles::is_percentile(&function) || function.name() == "mode";
    (holds_every_value && reaches(&frame.start_bound) && reaches(&frame.end_bound)).then(|| {
        let call = AggregateFunction::new_udf(
            function,
            params.args,
            params.distinct,
            params.filter,
            Vec::new(),
            params.null_treatment,
        );
        (params.partition_by, Expr::AggregateFunction(call))
    })
}
