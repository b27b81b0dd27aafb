//! DataFusion plans `map[key]` as the field of a struct, which takes only a constant of the keys' very type. And it plans
//! `array_agg(x)[n]` as `nth_value`, which fails with DISTINCT, and for most positions that are not positive constants.
//!
//! Those are planned as what they say. And since two `nth_value`s cannot have different orders, the first item of a sorted list
//! is planned as `first_value`, and later items are taken from the lists if their orders differ.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions_aggregate::array_agg::array_agg_udaf;
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::functions_nested::expr_fn::{array_element, map_extract};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawFieldAccessExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, GetFieldAccess, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;
use reweave_functions::Marker;

use crate::plans::{columns_of, project_as};

#[derive(Debug)]
pub struct AsWritten;

impl ExprPlanner for AsWritten {
    fn plan_field_access(
        &self,
        access: RawFieldAccessExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawFieldAccessExpr>> {
        let GetFieldAccess::ListIndex { key } = &access.field_access else {
            return Ok(PlannerResult::Original(access));
        };
        if key.as_literal() == Some(&ScalarValue::Int64(Some(0))) && access.expr.get_type(schema)?.is_list() {
            return plan_err!("lists count from 1 here, and from 0 in Spark; for Spark's list[0], write list[1]");
        }
        let is_from_start = matches!(key.as_literal(), Some(ScalarValue::Int64(Some(1..))));
        let is_first = key.as_literal() == Some(&ScalarValue::Int64(Some(1)));
        Ok(match &access.expr {
            Expr::AggregateFunction(call) if call.func.name() == "array_agg" => {
                match is_from_start && !call.params.distinct && call.params.null_treatment.is_none() {
                    true if is_first && !call.params.order_by.is_empty() => {
                        let first = AggregateFunction { func: first_value_udaf(), params: call.params.clone() };
                        // It needs a name of its own, since the same `first` may stand beside it.
                        let name = format!("{}[1]", access.expr.schema_name());
                        let named = vec![Expr::AggregateFunction(first), lit(0), lit(name)];
                        PlannerResult::Planned(Marker::SpelledOut.function().call(named))
                    }
                    true => PlannerResult::Original(access),
                    false => PlannerResult::Planned(array_element(access.expr, (**key).clone())),
                }
            }
            map if matches!(map.get_type(schema)?, DataType::Map(..)) => {
                PlannerResult::Planned(array_element(map_extract(access.expr, (**key).clone()), lit(1_i64)))
            }
            _ => PlannerResult::Original(access),
        })
    }
}

/// This must come after the calls have been given a subquery's order.
pub fn take_from_lists(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Aggregate(step) = &node else { return Ok(Transformed::no(node)) };
    let orders = step.aggr_expr.iter().filter_map(sorted_item).map(|call| &call.params.order_by);
    // No projection may ask for the hidden column that numbers grouping sets.
    if orders.dedup().count() < 2 || matches!(step.group_expr[..], [Expr::GroupingSet(_)]) {
        return Ok(Transformed::no(node));
    }
    let (mut calls, mut values) = (Vec::new(), columns_of(&step.schema).collect_vec());
    // A key that is repeated has one column.
    let keys = values.len() - step.aggr_expr.len();
    for (call, value) in step.aggr_expr.iter().zip(&mut values[keys..]) {
        let Some(item) = sorted_item(call) else {
            calls.push(call.clone());
            continue;
        };
        let mut params = item.params.clone();
        let position = params.args.remove(1);
        let list = Expr::AggregateFunction(AggregateFunction { func: array_agg_udaf(), params });
        *value = array_element(Expr::Column(Column::from_name(list.schema_name().to_string())), position);
        calls.push(list);
    }
    let lists =
        LogicalPlanBuilder::from(step.input.clone()).aggregate(step.group_expr.clone(), calls.into_iter().unique())?;
    project_as(lists, values, &step.schema)
}

/// The call, if it is the `nth_value` that a subscript of a sorted list becomes.
fn sorted_item(call: &Expr) -> Option<&AggregateFunction> {
    let call = match call {
        Expr::Alias(alias) => return sorted_item(&alias.expr),
        Expr::AggregateFunction(call) => call,
        _ => return None,
    };
    let is_from_start = matches!(call.params.args[..], [_, Expr::Literal(ScalarValue::Int64(Some(1..)), _)]);
    let is_plain = is_from_start && !call.params.distinct && call.params.null_treatment.is_none();
    (call.func.name() == "nth_value" && is_plain && !call.params.order_by.is_empty()).then_some(call)
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT (MAP {1: 'a', 2: 'b'})[value] FROM range(1, 3)", "error: scalars", "a; b");
    crate::tests::assert_fixed("SELECT array_agg(value ORDER BY value)[1 - 1] FROM range(3)", "error: 1 based", "NULL");
}
