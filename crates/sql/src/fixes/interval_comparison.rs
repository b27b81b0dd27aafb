//! DataFusion compares intervals field by field, so that 48 hours are less than a day.
//!
//! Comparisons and sorts go by an interval's length instead. Grouping by intervals, and the like, is refused. The
//! difference of two timestamps is a duration, which has only one field, and needs none of this.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::optimizer::OptimizerConfig;
use reweave_functions::intervals::{INTERVAL, INTERVAL_LENGTH};

use super::nan_comparison::compares_arguments;
use crate::plans::{columns_of, compared_parts, edit_expressions};

/// This must come before constants are folded.
pub fn in_expression(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    match part {
        Expr::ScalarFunction(call) if compares_arguments(call.name()) => refuse(&call.args, call.name(), schema)?,
        Expr::AggregateFunction(call) if call.params.distinct => refuse(&call.params.args, "DISTINCT", schema)?,
        Expr::WindowFunction(call) if call.params.distinct => refuse(&call.params.args, "DISTINCT", schema)?,
        _ => {}
    }
    compared_parts(part).into_iter().try_for_each(|value| to_length(value, schema))
}

/// This must come after the optimizer, which makes keys of conditions and of DISTINCT. A join's condition has become
/// one on lengths by now, so only a set operation can have intervals as its keys.
pub fn in_keys(mut node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let schema = merge_schema(&node.inputs());
    match &mut node {
        LogicalPlan::TableScan(_) => return Ok(Transformed::no(node)),
        LogicalPlan::Sort(sort) => sort.expr.iter_mut().try_for_each(|order| to_length(&mut order.expr, &schema))?,
        LogicalPlan::Join(join) => refuse(join.on.iter().map(|(key, _)| key), "INTERSECT or EXCEPT", &schema)?,
        LogicalPlan::Aggregate(groups) => {
            refuse(grouping_set_to_exprlist(&groups.group_expr)?, "GROUP BY or DISTINCT", &schema)?
        }
        LogicalPlan::RecursiveQuery(query) if query.is_distinct => {
            refuse(&columns_of(&schema).collect::<Vec<_>>(), "UNION", &schema)?
        }
        _ => {}
    }
    edit_expressions(node, in_expression)
}

fn to_length(value: &mut Expr, schema: &DFSchema) -> Result<()> {
    if value.get_type(schema)? == INTERVAL {
        *value = INTERVAL_LENGTH.call([std::mem::take(value).unalias()]);
    }
    refuse([&*value], "a comparison of lists or structs", schema)
}

fn refuse<'a>(values: impl IntoIterator<Item = &'a Expr>, user: &str, schema: &DFSchema) -> Result<()> {
    if values.into_iter().any(|value| value.get_type(schema).is_ok_and(|found| has_intervals(&found))) {
        return plan_err!("{user} does not take intervals; make numbers of them with extract(epoch FROM x)");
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

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT INTERVAL '48 hours' > INTERVAL '1 day'", "false", "true");
}
