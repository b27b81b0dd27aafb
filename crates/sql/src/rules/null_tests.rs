//! Splits an outer join whose WHERE keeps only rows with a NULL, as `a FULL JOIN b ... WHERE a.k IS NULL OR b.k IS NULL`
//! does. As written, it would make all the pairs of a hot key, only to drop them.
//!
//! The join becomes a union of anti joins, which give its unmatched rows, and of inner joins, which give the pairs that
//! have such a NULL. The WHERE stays above them. This takes the joins that [`unmatched_rows`](super::unmatched_rows) has left.
//!
//! Invariant: this is the last rewrite of a plan. So the copies of a side stay equal, and the stage planner gives them the
//! same rows even if they may vary.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::utils::{disjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, Join, JoinType, LogicalPlan, Projection, Union, lit};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;

use super::failures::may_fail;
use super::filters::{column_in, conditions_of, plain_operands, reads};
use super::simplify::Simplifier;
use crate::plans::{may_vary, named_as};

/// A join of more operators than this stays whole, since a chain of such joins would multiply the plan at each level.
const MAX_OPERATORS: usize = 500;

pub fn split_outer_joins(plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let split = |mut node| {
        let LogicalPlan::Filter(Filter { predicate, input, .. }) = &mut node else { return Ok(Transformed::no(node)) };
        Ok(match without_needless_pairs(input, predicate, config)? {
            Some(rows) => {
                *input = rows.into();
                Transformed::yes(node)
            }
            None => Transformed::no(node),
        })
    };
    plan.transform_up_with_subqueries(split).data()
}

/// Some of the rows, among which are all that meet the condition.
fn without_needless_pairs(
    rows: &LogicalPlan,
    condition: &Expr,
    config: &dyn OptimizerConfig,
) -> Result<Option<LogicalPlan>> {
    let join = match rows {
        LogicalPlan::Projection(only) if only.expr.iter().all(|it| it.try_as_col().is_some()) => {
            let mut only = only.clone();
            return Ok(without_needless_pairs(&only.input, condition, config)?.map(|input| {
                only.input = input.into();
                LogicalPlan::Projection(only)
            }));
        }
        LogicalPlan::Join(join) if join.join_type.is_outer() => join,
        _ => return Ok(None),
    };
    let tests = split_conjunction(condition).into_iter().map(|part| needed_nulls(part, join, config));
    let tests: Vec<_> = tests.flatten_ok().try_collect()?;
    let Some(tests) = tests.into_iter().min_by_key(|[left, right]| left.len() + right.len()) else { return Ok(None) };
    if conditions_of(join).iter().any(Expr::is_volatile) || has_unique_keys(join) || is_too_large(rows)? {
        return Ok(None);
    }

    let mut parts = Vec::new();
    if join.join_type != JoinType::Right {
        parts.push(unmatched(join, join.left.clone(), join.right.clone(), join.on.clone())?);
    }
    if join.join_type != JoinType::Left {
        let keys = join.on.iter().map(|(left, right)| (right.clone(), left.clone())).collect();
        parts.push(unmatched(join, join.right.clone(), join.left.clone(), keys)?);
    }
    // A test may be of an outer join inside a side, which is then split in its turn.
    let filtered = |rows: Arc<LogicalPlan>, test| {
        let rows = without_needless_pairs(&rows, &test, config)?.map_or(rows, Arc::new);
        Filter::try_new(test, rows).map(LogicalPlan::Filter).map(Arc::new)
    };
    let pairs = |left, right| LogicalPlan::Join(Join { left, right, join_type: JoinType::Inner, ..join.clone() });
    let ([left_test, right_test], mut left) = (tests.map(disjunction), join.left.clone());
    if let Some(test) = left_test {
        parts.push(pairs(filtered(left.clone(), test.clone())?, join.right.clone()));
        // A pair with a NULL on each side must be made only once.
        left = filtered(left, !test)?;
    }
    if let Some(test) = right_test {
        parts.push(pairs(left, filtered(join.right.clone(), test)?));
    }
    let inputs = parts.into_iter().map(Arc::new).collect();
    Ok(Some(LogicalPlan::Union(Union { inputs, schema: join.schema.clone() })))
}

/// Tests of IS NULL on each side of the join, if no pair can meet the condition unless it passes one of them.
fn needed_nulls(condition: &Expr, join: &Join, config: &dyn OptimizerConfig) -> Result<Option<[Vec<Expr>; 2]>> {
    let (on, mut tests) = (conditions_of(join), [Vec::new(), Vec::new()]);
    let compared = on.iter().flat_map(|part| plain_operands(part, &join.schema)).collect_vec();
    let side_of = |value: &Expr| {
        let is_safe = !value.is_volatile() && !value.contains_scalar_subquery() && !may_fail(value, &join.schema);
        [&join.left, &join.right].into_iter().position(|side| is_safe && reads(value, side.schema()))
    };
    let without_nulls = condition.clone().transform_down(|part| match &part {
        Expr::IsNull(value) | Expr::IsNotNull(value) if let Some(side) = side_of(value) => {
            // No pair has a NULL in a column that the ON compares.
            if value.try_as_col().is_none_or(|column| !compared.contains(&column)) {
                tests[side].push(Expr::IsNull(value.clone()));
            }
            Ok(Transformed::yes(lit(matches!(part, Expr::IsNotNull(_)))))
        }
        _ => Ok(Transformed::no(part)),
    })?;
    if !without_nulls.transformed {
        return Ok(None);
    }
    let outcome = Simplifier::new(join.schema.clone(), config).simplify(without_nulls.data)?;
    Ok(matches!(outcome.as_literal(), Some(ScalarValue::Boolean(Some(false) | None))).then_some(tests))
}

/// The join's rows for those of the `kept` side that have no match.
fn unmatched(
    join: &Join,
    kept: Arc<LogicalPlan>,
    other: Arc<LogicalPlan>,
    keys: Vec<(Expr, Expr)>,
) -> Result<LogicalPlan> {
    let Join { filter, join_constraint, null_equality, schema, .. } = join.clone();
    let anti = Join::try_new(kept, other, keys, filter, JoinType::LeftAnti, join_constraint, null_equality, false)?;
    let anti = if may_vary(&anti.left)? { LogicalPlan::Join(anti) } else { before_left_joins(anti)? };
    let values = schema.columns().into_iter().zip(schema.fields()).map(|(column, field)| {
        match anti.schema().columns().contains(&column) {
            true => Ok(Expr::Column(column)),
            false => ScalarValue::try_new_null(field.data_type()).map(lit),
        }
    });
    let values = named_as(values.try_collect()?, &schema);
    Projection::try_new_with_schema(values, anti.into(), schema).map(LogicalPlan::Projection)
}

/// Moves an anti join below the left joins whose padded sides it does not use. They then pair only the rows that it leaves.
fn before_left_joins(anti: Join) -> Result<LogicalPlan> {
    let mut rows = (*anti.left).clone();
    let input = match &mut rows {
        LogicalPlan::Projection(only) if only.expr.iter().all(|it| it.try_as_col().is_some()) => &mut only.input,
        LogicalPlan::Join(join) if join.join_type == JoinType::Left => &mut join.left,
        _ => return Ok(LogicalPlan::Join(anti)),
    };
    let Ok(visible) = input.schema().join(anti.right.schema()) else { return Ok(LogicalPlan::Join(anti)) };
    if !conditions_of(&anti).iter().all(|part| reads(part, &visible)) {
        return Ok(LogicalPlan::Join(anti));
    }
    *input = before_left_joins(Join { left: input.clone(), schema: input.schema().clone(), ..anti })?.into();
    Ok(rows)
}

/// Whether one side is grouped by its keys. The pairs are then no more than the other side's rows, and cost less than
/// reading both sides again.
fn has_unique_keys(join: &Join) -> bool {
    fn are_unique<'a>(rows: &LogicalPlan, keys: impl Iterator<Item = &'a Expr>) -> bool {
        let position = |column: &Column| rows.schema().maybe_index_of_column(column);
        is_grouped_by(rows, &keys.filter_map(column_in).filter_map(position).collect_vec())
    }
    fn is_grouped_by(rows: &LogicalPlan, keys: &[usize]) -> bool {
        match rows {
            LogicalPlan::Aggregate(groups) => (0..groups.group_expr.len()).all(|key| keys.contains(&key)),
            LogicalPlan::Projection(values) => are_unique(&values.input, keys.iter().map(|&key| &values.expr[key])),
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) => is_grouped_by(rows.inputs()[0], keys),
            _ => false,
        }
    }
    are_unique(&join.left, join.on.iter().map(|keys| &keys.0))
        || are_unique(&join.right, join.on.iter().map(|keys| &keys.1))
}

fn is_too_large(plan: &LogicalPlan) -> Result<bool> {
    let mut operators = 0;
    plan.apply_with_subqueries(|_| {
        operators += 1;
        Ok(if operators > MAX_OPERATORS { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    })?;
    Ok(operators > MAX_OPERATORS)
}
