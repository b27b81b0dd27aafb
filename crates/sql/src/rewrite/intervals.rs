//! Intervals are compared, sorted, joined and grouped by their length. Arrow goes field by field.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, when,
};
use datafusion::optimizer::OptimizerConfig;
use reweave_functions::intervals::{INTERVAL, INTERVAL_LENGTH, LONGEST, SHORTEST};

use super::{columns_of, compared_parts, fresh_column, group_keys, project_as, rewrite_expressions};
use crate::typing::{is_date, may_have_hours};

/// Must come before constants are folded.
pub fn in_expressions(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if matches!(node, LogicalPlan::TableScan(_)) {
        return Ok(Transformed::no(node));
    }
    rewrite_expressions(node, |mut part, schema| {
        let is_interval = |value: &Expr| value.get_type(schema).is_ok_and(|found| found == INTERVAL);
        match &mut part {
            Expr::ScalarFunction(call) if call.args.first().is_some_and(is_interval) => {
                return Ok(Transformed::yes(match (call.name(), &call.args[..]) {
                    ("greatest", all) => LONGEST.call(all),
                    ("least", all) => SHORTEST.call(all),
                    ("nullif", [value, other]) => {
                        let [left, right] = [value, other].map(|it| INTERVAL_LENGTH.call([it.clone()]));
                        when(left.eq(right).is_not_true(), value.clone()).end()?
                    }
                    _ => return Ok(Transformed::no(part)),
                }));
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right }) => {
                refuse_lost_hours(left, right, schema)?;
                refuse_lost_hours(right, left, schema)?;
            }
            Expr::AggregateFunction(call) if call.params.distinct => {
                measure_distinct(call.func.name(), &mut call.params.args, schema)?
            }
            Expr::WindowFunction(call) if call.params.distinct => {
                measure_distinct(call.fun.name(), &mut call.params.args, schema)?
            }
            _ => {}
        }
        compared_parts(&mut part).into_iter().try_for_each(|value| measure(value, schema))?;
        Ok(Transformed::yes(part))
    })
}

/// Such a date has become a timestamp by now, unless its type was not yet known when the sum was planned.
fn refuse_lost_hours(date: &Expr, span: &Expr, schema: &DFSchema) -> Result<()> {
    // A number of days has been cast to an interval.
    let is_days = matches!(span, Expr::Cast(_));
    if !is_days
        && date.get_type(schema).is_ok_and(|it| is_date(&it))
        && span.get_type(schema).is_ok_and(|it| may_have_hours(span, &it))
    {
        return plan_err!(
            "{} is a date, and would lose the hours added to it; cast it to TIMESTAMP",
            date.human_display()
        );
    }
    Ok(())
}

fn measure_distinct(function: &str, arguments: &mut [Expr], schema: &DFSchema) -> Result<()> {
    for argument in arguments {
        match function {
            "count" => measure(argument, schema)?,
            "min" | "max" => {}
            _ if has_intervals(&argument.get_type(schema)?) => {
                return plan_err!(
                    "{function}(DISTINCT ...) does not take intervals; use SELECT DISTINCT in a subquery"
                );
            }
            _ => {}
        }
    }
    Ok(())
}

fn measure(value: &mut Expr, schema: &DFSchema) -> Result<()> {
    match value.get_type(schema)? {
        INTERVAL => *value = INTERVAL_LENGTH.call([std::mem::take(value).unalias()]),
        nested if has_intervals(&nested) => {
            return plan_err!("lists and structs that hold intervals cannot be compared");
        }
        _ => {}
    }
    Ok(())
}

fn has_intervals(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) => has_intervals(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| has_intervals(field.data_type())),
        _ => *data_type == INTERVAL,
    }
}

/// Must come after the optimizer, which makes joins and groups of subqueries and of DISTINCT.
pub fn in_keys(mut node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let schema = merge_schema(&node.inputs());
    match &mut node {
        LogicalPlan::Join(join) => {
            for key in join.on.iter_mut().flat_map(|(left, right)| [left, right]) {
                if has_intervals(&key.get_type(&schema)?) {
                    measure(key, &schema)?;
                    *key = std::mem::take(key).alias(fresh_column("key", config).name);
                }
            }
        }
        LogicalPlan::Sort(sort) => sort.expr.iter_mut().try_for_each(|order| measure(&mut order.expr, &schema))?,
        LogicalPlan::Aggregate(aggregate)
            if aggregate.schema.fields().iter().any(|field| has_intervals(field.data_type())) =>
        {
            let LogicalPlan::Aggregate(aggregate) = in_expressions(node, config)?.data else { unreachable!() };
            return group_by_length(aggregate, config);
        }
        LogicalPlan::RecursiveQuery(query)
            if query.is_distinct && schema.fields().iter().any(|field| has_intervals(field.data_type())) =>
        {
            return plan_err!("a recursive query with intervals needs UNION ALL");
        }
        _ => {}
    }
    in_expressions(node, config)
}

/// Each group is shown as one of its own intervals.
fn group_by_length(mut aggregate: Aggregate, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let input = aggregate.input.schema().clone();
    let (mut below, mut above): (Vec<_>, Vec<_>) =
        (columns_of(&input).collect(), columns_of(&aggregate.schema).collect());
    let keys: Vec<Expr> = grouping_set_to_exprlist(&aggregate.group_expr)?.into_iter().cloned().collect();
    let min = reweave_functions::session_state().udaf("min")?;
    for (key, shown) in keys.into_iter().zip(&mut above) {
        if has_intervals(&key.get_type(&input).unwrap_or(DataType::Null)) {
            let (length, example) = (fresh_column("length", config), fresh_column("example", config));
            let mut measured = key.clone();
            measure(&mut measured, &input)?;
            below.push(measured.alias(&length.name));
            group_keys(&mut aggregate)
                .filter(|other| **other == key)
                .for_each(|key| *key = Expr::Column(length.clone()));
            aggregate.aggr_expr.push(min.call(vec![key.unalias()]).alias(&example.name));
            // A grouping set that leaves the key out shows a NULL.
            *shown = when(Expr::Column(length).is_not_null(), Expr::Column(example)).end()?;
        }
    }
    let measured = LogicalPlanBuilder::from(aggregate.input).project(below)?.build()?;
    let grouped = Aggregate::try_new(measured.into(), aggregate.group_expr, aggregate.aggr_expr)?;
    project_as(LogicalPlanBuilder::new(LogicalPlan::Aggregate(grouped)), above, &aggregate.schema)
}
