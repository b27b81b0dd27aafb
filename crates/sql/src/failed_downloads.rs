//! Finds the scans by whose lack of rows a write would remove stored ones, and has their files checked.

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::SessionState;
use datafusion::logical_expr::JoinType::*;
use datafusion::logical_expr::{Join, LogicalPlan};
use reweave_storage::Stores;
use reweave_tables::Destination;

use crate::Result;
use crate::limits::lifted_for;
use crate::scan::{for_each_scan, predicate_of};

pub async fn refuse(plan: &LogicalPlan, to: &Destination, state: &SessionState, stores: &Stores) -> Result<()> {
    let mut scans = Vec::new();
    for input in if to.overwrites() { vec![plan.clone()] } else { sought_by_edit(plan) } {
        for_each_scan(&input, |table, filters| scans.push((table.clone(), filters.to_vec())));
    }
    for (table, filters) in scans {
        if table.layout.may_be_failed_download() {
            // The planner will report a filter that cannot be planned.
            let files = table.files_matching(predicate_of(&table, &filters, state).ok().flatten().as_ref());
            lifted_for(to.refuse_failed_download(&table.layout, &files, stores)).await?;
        }
    }
    Ok(())
}

/// The inputs in which an edit looks for its table's rows, to act on those that it does not find.
fn sought_by_edit(plan: &LogicalPlan) -> Vec<LogicalPlan> {
    let has_target = |side: &LogicalPlan| {
        let mut is_found = false;
        for_each_scan(side, |table, _| is_found |= table.layout.place_column().is_some());
        is_found
    };
    let mut inputs = Vec::new();
    let visited = plan.apply_with_subqueries(|node| {
        if let LogicalPlan::Join(Join { left, right, join_type, .. }) = node {
            match join_type {
                Left | LeftAnti | LeftMark | Full if has_target(left) => inputs.push((**right).clone()),
                Right | RightAnti | RightMark | Full if has_target(right) => inputs.push((**left).clone()),
                _ => {}
            }
        }
        Ok(TreeNodeRecursion::Continue)
    });
    visited.expect("no visit fails");
    inputs
}
