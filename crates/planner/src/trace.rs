//! Traces columns of a logical operator's result to the equal columns of one of its inputs.
//!
//! Invariant: dropping the input's rows that fail a test of the traced columns drops only results that fail it too. That is
//! what lets a runtime filter be pushed down.

use datafusion::common::{DFSchema, JoinType};
use datafusion::logical_expr::{Expr, Join, LogicalPlan};

pub fn columns_below(plan: &LogicalPlan, input: usize, columns: &[usize]) -> Option<Vec<usize>> {
    let source = |&column: &usize| match plan {
        LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => Some(column),
        LogicalPlan::Projection(projection) => position(&projection.expr[column], projection.input.schema()),
        LogicalPlan::Aggregate(aggregate) if !matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]) => {
            position(aggregate.group_expr.get(column)?, aggregate.input.schema())
        }
        LogicalPlan::Join(join) => source_in_join(join, input, column),
        _ => None,
    };
    columns.iter().map(source).collect()
}

/// Traces a column of the join's result to an equal column of this input, directly or through one of the join's keys.
fn source_in_join(join: &Join, input: usize, column: usize) -> Option<usize> {
    use JoinType::*;
    let schemas = [join.left.schema(), join.right.schema()];
    let [left, right] = schemas.map(|schema| schema.fields().len());
    // A side that the join pads with NULLs cannot be filtered early, because dropping one of its rows would create a
    // padded row.
    let (owner, own) = match join.join_type {
        Inner | Left | LeftSemi | LeftAnti | LeftMark if column < left => (0, column),
        Inner | Right => (1, column.checked_sub(left)?),
        RightSemi | RightAnti | RightMark if column < right => (1, column),
        _ => return None,
    };
    if owner == input {
        return Some(own);
    }
    let mut keys = join.on.iter().map(|(left, right)| [position(left, schemas[0]), position(right, schemas[1])]);
    keys.find(|key| key[owner] == Some(own))?[input]
}

/// Where the column is, if the expression is only a column.
fn position(expression: &Expr, schema: &DFSchema) -> Option<usize> {
    match expression {
        Expr::Alias(alias) => position(&alias.expr, schema),
        Expr::Column(column) => schema.maybe_index_of_column(column),
        _ => None,
    }
}

/// Whether the operator is a join that gives its other side's rows in another form, or only then, if this input lacks their match.
pub fn decides_matches(plan: &LogicalPlan, input: usize) -> bool {
    let LogicalPlan::Join(join) = plan else { return false };
    match join.join_type {
        JoinType::Left | JoinType::LeftAnti | JoinType::LeftMark => input == 1,
        JoinType::Right | JoinType::RightAnti | JoinType::RightMark => input == 0,
        _ => false,
    }
}
