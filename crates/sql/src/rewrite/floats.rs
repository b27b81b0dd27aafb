//! As in DuckDB and PostgreSQL, -0.0 equals 0.0, and every NaN equals every other and is greater than all numbers.
//!
//! Arrow goes by the bits, so each float is made canonical wherever it is compared, sorted or hashed. This comes last,
//! since the wrapper would hide equalities from the optimizer. Scans keep their filters as written, for pruning.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Aggregate, BinaryExpr, Case, Expr, ExprSchemable, GroupingSet, LogicalPlan, Operator};
use datafusion::optimizer::OptimizerConfig;
use reweave_functions::canonical_float;

use super::{columns_of, fresh_column, project_as, rewrite_expressions};

pub fn make_canonical(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if node.inputs().is_empty() {
        return Ok(Transformed::no(node));
    }
    let schema = merge_schema(&node.inputs());
    let mut node = rewrite_expressions(node, |mut expr, schema| {
        compared_parts(&mut expr).into_iter().try_for_each(|part| wrap(part, schema))?;
        Ok(Transformed::yes(expr))
    })?
    .data;
    match &mut node {
        LogicalPlan::Join(join) => {
            for key in join.on.iter_mut().flat_map(|(left, right)| [left, right]) {
                if key.get_type(&schema)?.is_floating() {
                    // The key is computed beside the column that it comes from, so it needs a name of its own.
                    *key = canonical_float(std::mem::take(key)).alias(fresh_column("key", config).name);
                }
            }
        }
        LogicalPlan::Sort(sort) => sort.expr.iter_mut().try_for_each(|order| wrap(&mut order.expr, &schema))?,
        LogicalPlan::Aggregate(aggregate) => wrap_groups(aggregate, &schema)?,
        _ => {}
    }
    Ok(Transformed::yes(node))
}

fn compared_parts(expr: &mut Expr) -> Vec<&mut Expr> {
    use Operator::*;
    match expr {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
            right,
        }) => {
            vec![left, right]
        }
        Expr::InList(test) => std::iter::once(&mut *test.expr).chain(&mut test.list).collect(),
        Expr::ScalarFunction(call) if matches!(call.func.name(), "greatest" | "least" | "nullif") => {
            call.args.iter_mut().collect()
        }
        Expr::Case(Case { expr: Some(value), when_then_expr, .. }) => std::iter::once(&mut **value)
            .chain(when_then_expr.iter_mut().map(|(candidate, _)| &mut **candidate))
            .collect(),
        Expr::AggregateFunction(call) => {
            let compares = call.params.distinct || compares_arguments(call.func.name());
            let arguments = call.params.args.iter_mut().filter(|_| compares);
            arguments.chain(call.params.order_by.iter_mut().map(|order| &mut order.expr)).collect()
        }
        Expr::WindowFunction(call) => {
            let compares = call.params.distinct || compares_arguments(call.fun.name());
            let arguments = call.params.args.iter_mut().filter(|_| compares);
            let order = call.params.order_by.iter_mut().map(|order| &mut order.expr);
            arguments.chain(&mut call.params.partition_by).chain(order).collect()
        }
        _ => Vec::new(),
    }
}

fn compares_arguments(function: &str) -> bool {
    matches!(function, "min" | "max" | "median" | "percentile_cont")
}

fn wrap(value: &mut Expr, schema: &DFSchema) -> Result<()> {
    if !value.get_type(schema)?.is_floating() {
        return Ok(());
    }
    match value {
        Expr::Alias(alias) => wrap(&mut alias.expr, schema)?,
        // Functions look for constants among their arguments, so one stays a constant.
        Expr::Literal(ScalarValue::Float64(Some(float)), _) => {
            *float = if float.is_nan() { f64::NAN } else { *float + 0.0 }
        }
        Expr::Literal(ScalarValue::Float32(Some(float)), _) => {
            *float = if float.is_nan() { f32::NAN } else { *float + 0.0 }
        }
        _ => *value = canonical_float(std::mem::take(value)),
    }
    Ok(())
}

/// A key in a grouping set cannot have an alias, so keys that are columns are replaced below the aggregate.
fn wrap_groups(aggregate: &mut Aggregate, schema: &DFSchema) -> Result<()> {
    let mut columns: Vec<_> = columns_of(schema).collect();
    let keys = aggregate.group_expr.iter_mut().flat_map(|group| match group {
        Expr::GroupingSet(GroupingSet::Rollup(keys) | GroupingSet::Cube(keys)) => keys.iter_mut().collect(),
        Expr::GroupingSet(GroupingSet::GroupingSets(sets)) => sets.iter_mut().flatten().collect(),
        key => vec![key],
    });
    for key in keys {
        match key {
            Expr::Column(_) => {
                columns.iter_mut().filter(|column| *column == key).try_for_each(|column| wrap(column, schema))?
            }
            _ => wrap(key, schema)?,
        }
    }
    if columns.iter().any(|column| !matches!(column, Expr::Column(_))) {
        aggregate.input = Arc::new(project_as(aggregate.input.clone().into(), columns, schema)?.data);
    }
    Ok(())
}
