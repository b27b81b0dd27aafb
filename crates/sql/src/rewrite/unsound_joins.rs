//! DataFusion lifts a correlated condition out of its subquery even past operators whose result depends on it. Such
//! subqueries are refused.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Distinct, Expr, JoinType, LogicalPlan};

use super::correlations::{has_namesake, inner_key};
use super::laterals;

/// What a subquery's rows are wanted for.
#[derive(Clone, Copy, PartialEq)]
enum Use {
    Value,
    Test,
    Lateral,
}

pub fn refuse_all(plan: &LogicalPlan) -> Result<()> {
    let check = |rows: &LogicalPlan, purpose| match rows.exists(|step| is_unsound(step, rows, purpose))? {
        true => refuse(),
        false => Ok(TreeNodeRecursion::Continue),
    };
    let check_part = |part: &Expr| match part {
        Expr::ScalarSubquery(subquery) => check(&subquery.subquery, Use::Value),
        Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) => check(&subquery.subquery, Use::Test),
        _ => Ok(TreeNodeRecursion::Continue),
    };
    let check_node = |node: &LogicalPlan| {
        if let LogicalPlan::Join(join) = node
            && let Some(rows) = laterals::lateral(&join.right)
        {
            check(rows, Use::Lateral)?;
        }
        node.apply_expressions(|expr| expr.apply(check_part))
    };
    plan.apply_with_subqueries(check_node).map(drop)
}

fn is_unsound(step: &LogicalPlan, subquery: &LogicalPlan, purpose: Use) -> Result<bool> {
    // In SQL such an aggregate is over the outer rows.
    let is_of_outer_rows = |call: &Expr| call.contains_outer() && !call.any_column_refs();
    let depends_on: Vec<&LogicalPlan> = match step {
        LogicalPlan::Aggregate(total) if total.aggr_expr.iter().any(is_of_outer_rows) => {
            return plan_err!("an aggregate in a subquery uses only the outer query's columns; move it to that query");
        }
        LogicalPlan::Window(_) | LogicalPlan::Distinct(Distinct::On(_)) => step.inputs(),
        LogicalPlan::Limit(limit) if limit.skip.is_some() || !std::ptr::eq(step, subquery) => step.inputs(),
        // A join gives a grand total its row for no input, but only if that is the subquery's result.
        LogicalPlan::Aggregate(total) if total.group_expr.is_empty() => {
            if purpose != Use::Test && is_result(step, subquery, purpose) { Vec::new() } else { step.inputs() }
        }
        LogicalPlan::Aggregate(total) if matches!(total.group_expr[..], [Expr::GroupingSet(_)]) => step.inputs(),
        // The columns of the condition become keys, so one outer row must match only one of their values.
        LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_) if purpose == Use::Lateral => {
            return Ok(keys_below(step).contains(&None));
        }
        // Two groups for one outer row would double that row.
        LogicalPlan::Aggregate(groups) if purpose == Use::Value && is_result(step, subquery, purpose) => {
            let keys = keys_below(step);
            let is_fixed = |group: &Expr| keys.contains(&Some(group.clone()));
            if groups.group_expr.iter().all(is_fixed) { Vec::new() } else { step.inputs() }
        }
        LogicalPlan::Join(join)
            if conditions_below(step).iter().flat_map(Expr::column_refs).any(|key| has_namesake(key, &join.schema)) =>
        {
            step.inputs()
        }
        LogicalPlan::Join(join) => match join.join_type {
            JoinType::Inner => Vec::new(),
            JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti => vec![&*join.right],
            _ => step.inputs(),
        },
        _ => Vec::new(),
    };
    Ok(depends_on.iter().any(|input| !input.all_out_ref_exprs().is_empty()))
}

fn is_result(step: &LogicalPlan, subquery: &LogicalPlan, purpose: Use) -> bool {
    let passes_on = match subquery {
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => true,
        // DataFusion loses a HAVING over a grand total, but keeps one over groups.
        LogicalPlan::Filter(_) => {
            purpose == Use::Value && !matches!(step, LogicalPlan::Aggregate(total) if total.group_expr.is_empty())
        }
        _ => false,
    };
    std::ptr::eq(step, subquery) || passes_on && is_result(step, subquery.inputs()[0], purpose)
}

/// The conditions on the outer row.
fn conditions_below(step: &LogicalPlan) -> Vec<Expr> {
    let own = match step {
        LogicalPlan::Filter(filter) => split_conjunction_owned(filter.predicate.clone()),
        _ => Vec::new(),
    };
    own.into_iter().filter(Expr::contains_outer).chain(step.inputs().into_iter().flat_map(conditions_below)).collect()
}

/// For each of them, what it equates with that row, if it is an equality.
fn keys_below(step: &LogicalPlan) -> Vec<Option<Expr>> {
    conditions_below(step).iter_mut().map(|condition| inner_key(condition).cloned()).collect()
}

pub fn refuse<T>() -> Result<T> {
    plan_err!(
        "a subquery cannot be turned into a join: it stands in the condition of an outer join, or it uses an outer \
         column under a LIMIT, a window, an outer join, a set operation or a GROUP BY. Write the join yourself"
    )
}
