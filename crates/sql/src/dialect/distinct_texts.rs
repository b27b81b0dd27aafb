//! `string_agg(DISTINCT n, ',' ORDER BY n)` of numbers or times. Coercion would make text of the value and not of the key, and
//! a DISTINCT aggregate can be sorted only by its own value.
//!
//! So the values are gathered into a sorted list as they are, and become text afterwards. This must come before coercion.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::functions_aggregate::array_agg::array_agg_udaf;
use datafusion::functions_nested::expr_fn::array_to_string;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, cast};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;
use reweave_functions::Marker;

use crate::plans::{columns_of, fresh_column, project_as};

pub fn join_sorted_lists(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Aggregate(step) = &node else { return Ok(Transformed::no(node)) };
    let lists = step.aggr_expr.iter().map(|call| as_list(call, step.input.schema())).collect_vec();
    // No projection may ask for the hidden column that numbers grouping sets.
    if lists.iter().all(Option::is_none) || matches!(step.group_expr[..], [Expr::GroupingSet(_)]) {
        return Ok(Transformed::no(node));
    }
    let (mut calls, mut values) = (step.aggr_expr.clone(), columns_of(&step.schema).collect_vec());
    let keys = values.len() - calls.len();
    for ((call, value), list) in calls.iter_mut().zip(&mut values[keys..]).zip(lists) {
        let Some((list, separator)) = list else { continue };
        let column = fresh_column("list", config);
        *call = list.alias(&column.name);
        let texts = cast(Expr::Column(column), DataType::new_list(DataType::Utf8, true));
        *value = cast(array_to_string(texts, separator), value.get_type(&step.schema)?);
    }
    let lists = LogicalPlanBuilder::from(step.input.clone()).aggregate(step.group_expr.clone(), calls)?;
    project_as(lists, values, &step.schema)
}

/// The call that gathers the same values, and their separator.
fn as_list(call: &Expr, schema: &DFSchema) -> Option<(Expr, Expr)> {
    let Expr::AggregateFunction(AggregateFunction { func, mut params }) = call.clone().unalias_nested().data else {
        return None;
    };
    let arguments = params.args.clone();
    let ([value, separator], [key]) = (&arguments[..], &params.order_by[..]) else { return None };
    // An argument that has a cast or brackets is marked for its name's sake, and a key is not.
    let unmarked = |it: &Expr| Some(it.clone().transform_up(|part| Ok(Marker::SpelledOut.remove(part))).ok()?.data);
    let is_such = func.name() == "string_agg" && params.distinct && !value.is_volatile();
    let is_such = is_such && unmarked(&key.expr)? == unmarked(value)?;
    // Equal floats and equal intervals may have different texts.
    let has_one_text = |it: DataType| {
        it.is_integer()
            || it.is_decimal()
            || matches!(it, DataType::Date32 | DataType::Timestamp(..) | DataType::Boolean)
    };
    if !is_such || !value.get_type(schema).is_ok_and(has_one_text) || separator.as_literal()?.is_null() {
        return None;
    }
    // If all values are NULL, the result is NULL and not empty.
    params.filter =
        conjunction(params.filter.map(|it| *it).into_iter().chain([value.clone().is_not_null()])).map(Box::new);
    params.args.truncate(1);
    Some((Expr::AggregateFunction(AggregateFunction { func: array_agg_udaf(), params }), separator.clone()))
}
