//! Computes `length(note)`, `CAST(time AS DATE)` or `id % 100` below a window, where that is the column's only use above it.
//! The window then shuffles the small result in place of the column.
//!
//! Invariant: the expression cannot fail, and no row is dropped between its old place and its new one. So it gives the same
//! values, and is computed for no more rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Projection};
use itertools::Itertools;

use super::failures::may_fail;
use crate::plans::{columns_of, divisor, is_materialized, named_as};

pub fn compute_below_windows(whole: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |node| Ok(narrowed(&node, &whole)?.map_or(Transformed::no(node), Transformed::yes));
    whole.clone().transform_down_with_subqueries(rewrite).data()
}

fn narrowed(node: &LogicalPlan, whole: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let (LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_), [input]) = (node, &node.inputs()[..]) else {
        return Ok(None);
    };
    let steps = down_to_windows(input);
    let Some(window) = steps.last() else { return Ok(None) };
    // Each expression, with its column's position in the rows of the current step.
    let mut moved = only_uses(&node.expressions(), input.schema())?;
    for step in &steps {
        let (below, expressions) = (step.inputs()[0].schema(), step.expressions());
        let uses = expressions.iter().flat_map(Expr::column_refs).counts();
        moved.retain_mut(|(at, _)| match step {
            LogicalPlan::Projection(_) => match expressions[*at].clone().unalias() {
                Expr::Column(column) if uses[&column] == 1 => {
                    below.maybe_index_of_column(&column).map(|it| *at = it).is_some()
                }
                _ => false,
            },
            _ => *at < below.fields().len() && !uses.contains_key(&Column::from(below.qualified_field(*at))),
        });
    }
    if moved.is_empty() || is_shared(window, whole)? {
        return Ok(None);
    }

    let rows = window.inputs()[0];
    let mut values = columns_of(rows.schema()).collect_vec();
    for (at, value) in &moved {
        let own = |part| Ok(Transformed::yes(if let Expr::Column(_) = part { values[*at].clone() } else { part }));
        values[*at] = value.clone().transform_up(own)?.data;
    }
    let mut plan =
        LogicalPlan::Projection(Projection::try_new(named_as(values, rows.schema()), Arc::new(rows.clone()))?);
    for step in steps.into_iter().rev() {
        plan = step.with_new_exprs(step.expressions(), vec![plan])?;
    }
    let names = NamePreserver::new(node);
    let as_column = |part: Expr| match moved.iter().any(|(_, value)| *value == part) {
        true => Ok(Transformed::yes(Expr::Column(part.column_refs().into_iter().next().expect("it has one").clone()))),
        false => Ok(Transformed::no(part)),
    };
    let rewrite = |expr: Expr| Ok(names.save(&expr).restore(expr.transform_down(as_column)?.data));
    node.with_new_exprs(node.expressions().into_iter().map(rewrite).collect::<Result<_>>()?, vec![plan]).map(Some)
}

/// The operators from here down to the last of some neighbouring windows, if all of them keep their rows. Such windows may
/// share a sort, so nothing may come between them.
fn down_to_windows(mut step: &LogicalPlan) -> Vec<&LogicalPlan> {
    let mut steps = Vec::<&LogicalPlan>::new();
    loop {
        let is_below_window = matches!(steps.last(), Some(LogicalPlan::Window(_)));
        match step {
            LogicalPlan::Window(_) => {}
            _ if is_below_window => return steps,
            LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) if !is_materialized(step) => {}
            _ => return Vec::new(),
        }
        steps.push(step);
        step = step.inputs()[0];
    }
}

/// The columns that are used only within one narrower expression, by position, each with that expression.
fn only_uses(expressions: &[Expr], schema: &DFSchema) -> Result<Vec<(usize, Expr)>> {
    let (mut found, mut used_otherwise) = (BTreeMap::<usize, Expr>::new(), BTreeSet::new());
    for expression in expressions {
        // The keys of a grouping set are matched by their names.
        let may_move = !matches!(expression, Expr::GroupingSet(_));
        expression.apply(|part| {
            let Ok(column) = part.column_refs().into_iter().exactly_one() else {
                return Ok(TreeNodeRecursion::Continue);
            };
            let at = schema.index_of_column(column)?;
            if may_move && is_narrower(part, at, schema)? {
                used_otherwise.extend(found.insert(at, part.clone()).filter(|other| other != part).map(|_| at));
                return Ok(TreeNodeRecursion::Jump);
            }
            used_otherwise.extend(part.try_as_col().map(|_| at));
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    Ok(found.into_iter().filter(|(at, _)| !used_otherwise.contains(at)).collect())
}

fn is_narrower(value: &Expr, column: usize, schema: &DFSchema) -> Result<bool> {
    let is_plain = matches!(value, Expr::Column(_) | Expr::Alias(_));
    if is_plain || may_fail(value, schema) || value.is_volatile() || value.contains_scalar_subquery() {
        return Ok(false);
    }
    let (from, to) = (schema.field(column).data_type(), value.get_type(schema)?);
    let width = |it: &DataType| it.primitive_width().or((*it == DataType::Boolean).then_some(0));
    Ok(match (width(from), width(&to)) {
        (Some(before), Some(after)) => after < before || to.is_integer() && divisor(value).is_some(),
        (None, Some(_)) => from.is_string(),
        (_, None) => false,
    })
}

/// The planner runs equal parts of a plan only once, so one of them must not change. Nor does one that has changed already.
fn is_shared(window: &LogicalPlan, whole: &LogicalPlan) -> Result<bool> {
    let mut uses = 0;
    whole.apply_with_subqueries(|step| {
        uses += usize::from(step == window);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(uses != 1)
}
