//! A scalar subquery runs in stages of its own, whose failure fails the job. So one that may fail, and stands in a branch
//! of a CASE or of an OR, runs only once another stage has found a row that takes the branch.
//!
//! Invariant: a subquery is left out only if its operator's input gives the same rows at each look.

use std::sync::Arc;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, disjunction, merge_schema, split_binary};
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, LogicalPlan, Operator, Subquery};
use reweave_sql::{find_node, lenient, may_fail_for_a_row, may_vary};

use crate::Planner;

impl Planner<'_> {
    /// The value of one of the operator's subqueries, or NULL in place of a failure that no row would meet.
    pub(crate) async fn value_if_needed(&self, subquery: &Subquery, plan: &LogicalPlan) -> Result<ScalarValue> {
        let Some(users) = rows_that_need(subquery, plan)? else { return self.value_of(subquery).await };
        let is_unused = async || -> Result<bool> {
            let rows = self.lower(&users).await?;
            Ok(self.is_empty(&rows, "look for rows that need a subquery").await? && self.runner.gives_values())
        };
        let null = ScalarValue::try_new_null(subquery.subquery.schema().field(0).data_type());
        if may_fail_anywhere(&subquery.subquery)? && is_unused().await? {
            return null;
        }
        // That it has too many rows is found here, and not in a task.
        match self.value_of(subquery).await {
            Err(_) if is_unused().await? => null,
            value => value,
        }
    }
}

/// Those rows of the operator's input that may need the subquery, if only some do and they can be found beforehand.
pub(crate) fn rows_that_need(subquery: &Subquery, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    // An OR further down does not keep a CASE from looking.
    rows_by_guards(subquery, plan, true)?.map_or_else(|| rows_by_guards(subquery, plan, false), |rows| Ok(Some(rows)))
}

fn rows_by_guards(subquery: &Subquery, plan: &LogicalPlan, with_or: bool) -> Result<Option<LogicalPlan>> {
    let [input] = plan.inputs()[..] else { return Ok(None) };
    let uses = uses_in(plan, with_or)?.into_iter().filter(|(used, _)| used == subquery).map(|(_, guard)| guard);
    let Some(guard) = uses.collect::<Option<Vec<_>>>().and_then(disjunction) else { return Ok(None) };
    // The input is planned twice, which would double with each operator of a chain.
    let looks_twice = |step: &LogicalPlan| {
        let mut guarded = uses_in(step, with_or)?.into_iter().filter(|(_, guard)| guard.is_some());
        guarded.try_fold(false, |found, (other, _)| Ok(found || may_fail_anywhere(&other.subquery)?))
    };
    if may_vary(input)? || find_node(input, looks_twice)?.is_some() {
        return Ok(None);
    }
    Ok(Some(LogicalPlan::Filter(Filter::try_new(lenient(&guard), Arc::new(input.clone()))?)))
}

/// Whether the operator's input may have to be planned before the values of its subqueries are known.
pub(crate) fn may_look_at_input(plan: &LogicalPlan) -> Result<bool> {
    let mut guarded = uses_in(plan, true)?.into_iter().filter_map(|(used, guard)| guard.and(Some(used.subquery)));
    guarded.try_fold(false, |found, rows| {
        Ok(found || rows.max_rows().is_none_or(|most| most > 1) || may_fail_anywhere(&rows)?)
    })
}

/// Each use of a subquery, with a condition that the rows meet for which it is evaluated.
fn uses_in(plan: &LogicalPlan, with_or: bool) -> Result<Vec<(Subquery, Option<Expr>)>> {
    let mut uses = Vec::new();
    plan.apply_expressions(|expression| find_uses(expression, &[], with_or, &mut uses))?;
    Ok(uses)
}

fn find_uses(
    expr: &Expr,
    guards: &[Expr],
    with_or: bool,
    uses: &mut Vec<(Subquery, Option<Expr>)>,
) -> Result<TreeNodeRecursion> {
    match expr {
        _ if !expr.contains_scalar_subquery() => {}
        Expr::ScalarSubquery(subquery) => uses.push((subquery.clone(), conjunction(guards.to_vec()))),
        Expr::Case(case) => {
            let mut guards = guards.to_vec();
            case.expr.iter().try_for_each(|value| find_uses(value, &guards, with_or, uses).map(drop))?;
            for (test, result) in &case.when_then_expr {
                find_uses(test, &guards, with_or, uses)?;
                let holds = case.expr.iter().fold((**test).clone(), |test, value| (**value).clone().eq(test));
                let holds = Some(holds).filter(|test| can_guard(test, guards.is_empty()));
                find_uses(result, &[&guards, holds.as_slice()].concat(), with_or, uses)?;
                guards.extend(holds.map(Expr::is_not_true));
            }
            case.else_expr.iter().try_for_each(|result| find_uses(result, &guards, with_or, uses).map(drop))?;
        }
        Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. }) if with_or => {
            let parts = split_binary(expr, Operator::Or);
            let plain = parts.iter().filter(|part| !part.contains_scalar_subquery() && !part.is_volatile());
            let guards = Vec::from_iter(guards.iter().cloned().chain(plain.map(|&part| part.clone().is_not_true())));
            parts.into_iter().try_for_each(|part| find_uses(part, &guards, with_or, uses).map(drop))?
        }
        _ => return expr.apply_children(|part| find_uses(part, guards, with_or, uses)),
    }
    Ok(TreeNodeRecursion::Continue)
}

/// A subquery in a test that has no guard itself runs anyway, so its failure is no risk.
fn can_guard(test: &Expr, is_unguarded: bool) -> bool {
    let is_risky = |part: &Expr| match part {
        Expr::ScalarSubquery(other) => {
            Ok(!is_unguarded && may_fail_anywhere(&other.subquery)? || may_vary(&other.subquery)?)
        }
        _ => Ok(part.is_volatile_node()),
    };
    !test.exists(is_risky).unwrap_or(true)
}

fn may_fail_anywhere(plan: &LogicalPlan) -> Result<bool> {
    let is_risky = |step: &LogicalPlan| {
        let schema = merge_schema(&step.inputs());
        let is_scan = matches!(step, LogicalPlan::TableScan(_));
        Ok(!is_scan && step.expressions().iter().any(|it| may_fail_for_a_row(it, &schema)))
    };
    Ok(find_node(plan, is_risky)?.is_some())
}
