//! A WITH query that uses the outer row would become a part of another join at each use. If it may vary, those uses
//! could then see different rows.
//!
//! So its copies are marked while they are still equal. Before its subquery is joined, one of them is separated into rows
//! and conditions, and all uses read those rows. Where that cannot be done, the query is refused.

use std::collections::HashSet;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;

use super::VARYING_ITEMS;
use super::decorrelate::{OuterQuery, is_sorted};
use crate::fixes::copied_ctes::outer_columns;
use crate::plans::{columns_of, find_node, fresh_column, may_vary, project_as};

/// The mark is an alias, in which the query's own name follows this.
const MARK: &str = "__ǂshared_";

/// This goes from the top down, so that the subquery which has all uses of a query comes first.
pub fn mark(plan: LogicalPlan) -> Result<LogicalPlan> {
    let in_subquery = |node| match node {
        LogicalPlan::Subquery(_) => mark_in(node),
        other => Ok(Transformed::no(other)),
    };
    plan.transform_down_with_subqueries(in_subquery).data()
}

fn mark_in(subquery: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let outer = outer_columns(&subquery)?;
    if outer.is_empty() {
        return Ok(Transformed::no(subquery));
    }
    let (mut seen, mut repeated) = (HashSet::new(), Vec::new());
    subquery.apply_with_subqueries(|part| {
        if let LogicalPlan::SubqueryAlias(named) = part
            && !seen.insert(part.clone())
            && may_vary(part)?
            && let used = outer_columns(part)?
            && !used.is_empty()
            && used.is_subset(&outer)
        {
            if marked_name(part).or(marked_name(&named.input)).is_none() {
                repeated.push(part.clone());
            }
            return Ok(TreeNodeRecursion::Jump);
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    subquery.transform_down_with_subqueries(|part| match &part {
        LogicalPlan::SubqueryAlias(named) if repeated.contains(&part) => {
            let rows = LogicalPlanBuilder::from(named.input.clone())
                .alias(format!("{MARK}{}", named.alias.table()).as_str())?;
            rows.alias(named.alias.clone())?.build().map(Transformed::yes)
        }
        _ => Ok(Transformed::no(part)),
    })
}

/// A subquery further in would take a sorted one apart, and its mark would be lost. So this comes once the sorts that nothing sees are gone.
pub fn refuse_sorted(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    match marked_name(&node) {
        Some(name) if is_sorted(&node) => refuse(name),
        _ => Ok(Transformed::no(node)),
    }
}

fn marked_name(step: &LogicalPlan) -> Option<&str> {
    let LogicalPlan::SubqueryAlias(named) = step else { return None };
    named.alias.table().strip_prefix(MARK)
}

/// Returns the subquery, with one set of rows for each marked query that uses these outer rows.
pub fn share(outer: OuterQuery) -> Result<LogicalPlan> {
    let uses_rows = |step: &LogicalPlan| !OuterQuery { subquery: step, ..outer }.columns().is_empty();
    let Some(first) = find_node(outer.subquery, |step| Ok(marked_name(step).is_some() && uses_rows(step)))? else {
        return Ok(outer.subquery.clone());
    };
    let name = marked_name(&first).expect("it was found by its mark");
    let is_copy = |step: &LogicalPlan| marked_name(step) == Some(name);
    // Copies differ by now if they draw, or have subqueries of their own.
    if find_node(outer.subquery, |step| Ok(is_copy(step) && *step != first))?.is_some()
        || find_node(first.inputs()[0], |step| Ok(marked_name(step).is_some()))?.is_some()
    {
        return refuse(name);
    }

    let items = first.schema().iter().map(|_| fresh_column("item", outer.config)).collect_vec();
    let values = columns_of(first.schema()).zip(&items).map(|(value, item)| value.alias(&item.name));
    let rows = outer.decorrelate(&first)?.project(values.collect())?.alias(VARYING_ITEMS.into())?;
    let order = rows.order.clone();
    let Some(rows) = rows.into_subquery()?.map(LogicalPlanBuilder::new) else { return refuse(name) };
    let rows = if order.is_empty() { rows } else { rows.sort(order)? };
    let shared = project_as(rows, items.into_iter().map(Expr::Column).collect(), first.schema())?.data;

    let replace = |step| Ok(if is_copy(&step) { Transformed::yes(shared.clone()) } else { Transformed::no(step) });
    share(OuterQuery { subquery: &outer.subquery.clone().transform_up_with_subqueries(replace)?.data, ..outer })
}

fn refuse<T>(name: &str) -> Result<T> {
    plan_err!(
        "{name} uses the outer row and is read twice, but has random(), LIMIT, row_number(), a sum of doubles or the like; \
         move it out of the subquery, and join it"
    )
}
