//! A named query that could give other rows each time, and is used more than once, gives all its uses the same rows.
//!
//! `WITH` is planned by copying, and the optimizer fits each copy to its use. Two copies of a random sample would then
//! be two samples, and two of a top ten could settle a tie differently. So such a query is optimized alone, while an
//! empty table stands in for it. Its copies are then equal, and the stage planner runs equal plans once.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::datasource::empty::EmptyTable;
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, LogicalPlanBuilder, SubqueryAlias};

use super::{any_step, columns_of, fresh_column, optimize_whole};

pub fn optimize(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let Some(named) = first_to_share(&plan)? else { return optimize_whole(plan, state) };
    let name = fresh_column("once", state).name;
    let result = optimize_whole(named.input.as_ref().clone(), state)?;
    let table = provider_as_source(Arc::new(EmptyTable::new(result.schema().inner().clone())));
    let stand_in = LogicalPlanBuilder::scan(name.as_str(), table, None)?.alias(named.alias.clone())?.build()?;
    let result = LogicalPlanBuilder::new(result).alias(name.as_str())?;

    let hide = |node| match node {
        LogicalPlan::SubqueryAlias(copy) if copy == named => Ok(Transformed::yes(stand_in.clone())),
        other => Ok(Transformed::no(other)),
    };
    let restore = |node| match node {
        LogicalPlan::TableScan(scan) if scan.table_name.table() == name => {
            result.clone().project(columns_of(&scan.projected_schema))?.build().map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    };
    optimize(plan.transform_up_with_subqueries(hide).data()?, state)?.transform_up_with_subqueries(restore).data()
}

/// One with no other inside it. What is repeated only because a larger one is does not count, so that a ranking stays
/// with the filter on its ranks.
fn first_to_share(plan: &LogicalPlan) -> Result<Option<SubqueryAlias>> {
    let (mut seen, mut repeated) = (HashSet::new(), Vec::new());
    plan.apply_with_subqueries(|node| match node {
        LogicalPlan::SubqueryAlias(named)
            if !seen.insert(named.clone())
                && any_step(node, draws_or_chooses)?
                && node.all_out_ref_exprs().is_empty() =>
        {
            repeated.push(named.clone());
            Ok(TreeNodeRecursion::Jump)
        }
        _ => Ok(TreeNodeRecursion::Continue),
    })?;
    let is_repeated = |step: &LogicalPlan| Ok(matches!(step, LogicalPlan::SubqueryAlias(it) if repeated.contains(it)));
    for named in &repeated {
        if !any_step(&named.input, is_repeated)? {
            return Ok(Some(named.clone()));
        }
    }
    Ok(None)
}

/// A choice is among rows that may be tied.
fn draws_or_chooses(step: &LogicalPlan) -> Result<bool> {
    let varies = |part: &Expr| match part {
        Expr::WindowFunction(call) => Ok(matches!(call.fun.name(), "row_number" | "ntile")),
        _ => Ok(part.is_volatile_node()),
    };
    let chooses = matches!(step, LogicalPlan::Limit(_) | LogicalPlan::Distinct(Distinct::On(_)));
    step.expressions().iter().try_fold(chooses, |found, expression| Ok(found || expression.exists(varies)?))
}
