//! Follows a column back to the values that it is made from.

use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};

fn as_column(value: &Expr) -> Option<&Column> {
    if let Expr::OuterReferenceColumn(_, column) = value { Some(column) } else { value.try_as_col() }
}

/// The input that has the value as a column, and its position there.
pub fn place_of<'a>(value: &Expr, inputs: &[&'a LogicalPlan]) -> Option<(&'a LogicalPlan, usize)> {
    inputs.iter().find_map(|&rows| Some((rows, rows.schema().maybe_index_of_column(as_column(value)?)?)))
}

/// A question about a value, which is given with the columns and the inputs that it sees.
type Test<'a> = &'a dyn Fn(&Expr, &DFSchema, &[&LogicalPlan]) -> bool;

/// Whether the test holds for any of the values from which this one operator makes a column.
pub fn any_origin(rows: &LogicalPlan, at: usize, test: Test) -> bool {
    let (inputs, column) = (rows.inputs(), Expr::Column(rows.schema().qualified_field(at).into()));
    let value = match rows {
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
            return inputs.iter().any(|input| any_origin(input, at, test));
        }
        LogicalPlan::Values(step) => return step.values.iter().any(|row| test(&row[at], &DFSchema::empty(), &[])),
        LogicalPlan::Projection(step) => &step.expr[at],
        LogicalPlan::Distinct(Distinct::On(step)) => &step.select_expr[at],
        LogicalPlan::Aggregate(step)
            if let Some(call) = (at + step.aggr_expr.len()).checked_sub(step.schema.fields().len()) =>
        {
            &step.aggr_expr[call]
        }
        LogicalPlan::Aggregate(step) if !matches!(step.group_expr[..], [Expr::GroupingSet(_)]) => {
            step.group_expr.get(at).unwrap_or(&column)
        }
        _ => return test(&column, rows.schema(), if let LogicalPlan::Unnest(_) = rows { &[] } else { &inputs }),
    };
    test(value, inputs[0].schema(), &inputs)
}
