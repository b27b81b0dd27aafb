//! Finds the scans by whose lack of rows a write would remove stored ones, and has their files checked.

use std::sync::Arc;

use datafusion::common::Column;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::SessionState;
use datafusion::logical_expr::JoinType::*;
use datafusion::logical_expr::{BinaryExpr, Expr, Join, LogicalPlan, Operator};
use reweave_storage::Stores;
use reweave_tables::{Destination, Table};

use crate::Result;
use crate::limits::lifted_for;
use crate::scan::{for_each_scan, predicate_of};

pub async fn refuse(plan: &LogicalPlan, to: &Destination, state: &SessionState, stores: &Stores) -> Result<()> {
    let mut scans = Vec::new();
    let overwrites = to.overwrites() || to.overwrites_partitions();
    for input in if overwrites { vec![plan.clone()] } else { sought_by_edit(plan) } {
        for_each_scan(&input, |table, filters| scans.push((table.clone(), filters.to_vec())));
    }
    let harmless = if overwrites { only_consulted(plan) } else { Vec::new() };
    for (table, filters) in scans {
        if table.layout.may_be_failed_download() && !harmless.iter().any(|it| Arc::ptr_eq(it, &table)) {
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
    let (mut inputs, wanted) = (Vec::new(), wanted_marks(plan));
    for join in joins(plan) {
        match (kept_and_consulted(&join, &wanted), join.join_type) {
            (Some((kept, consulted)), _) if has_target(kept) => inputs.push(consulted.clone()),
            (None, Full | LeftSemi | RightSemi) if has_target(&join.left) || has_target(&join.right) => {
                let is_left = join.join_type != RightSemi && has_target(&join.left);
                let other = if is_left { &join.right } else { &join.left };
                if join.join_type == Full {
                    inputs.push((**other).clone());
                } else {
                    // As in `IN (... EXCEPT ...)`.
                    inputs
                        .extend(joins(other).iter().filter_map(|it| Some(kept_and_consulted(it, &wanted)?.1.clone())));
                }
            }
            _ => {}
        }
    }
    inputs
}

/// The tables, such as a blocklist or corrections, without whose rows the query gives no fewer.
fn only_consulted(plan: &LogicalPlan) -> Vec<Arc<Table>> {
    let (mut consulted, mut needed, wanted) = (Vec::new(), Vec::new(), wanted_marks(plan));
    let mut nodes = vec![plan];
    while let Some(node) = nodes.pop() {
        if let LogicalPlan::Join(join) = node
            && let Some((kept, other)) = kept_and_consulted(join, &wanted)
        {
            for_each_scan(other, |table, _| consulted.push(table.clone()));
            nodes.push(kept);
        } else if let LogicalPlan::TableScan(_) = node {
            for_each_scan(node, |table, _| needed.push(table.clone()));
        } else {
            nodes.extend(node.inputs());
        }
    }
    consulted.retain(|table| !needed.iter().any(|it| Arc::ptr_eq(it, table)));
    consulted
}

/// The side whose rows go on although they find no partner, and the side in which they look for one.
fn kept_and_consulted<'a>(join: &'a Join, wanted: &[Column]) -> Option<(&'a LogicalPlan, &'a LogicalPlan)> {
    match join.join_type {
        LeftMark | RightMark if join.schema.columns().last().is_some_and(|mark| wanted.contains(mark)) => None,
        Left | LeftAnti | LeftMark => Some((&join.left, &join.right)),
        Right | RightAnti | RightMark => Some((&join.right, &join.left)),
        _ => None,
    }
}

/// The columns that filters have under nothing but AND and OR, such as the mark of `x IN (...) OR y`.
fn wanted_marks(plan: &LogicalPlan) -> Vec<Column> {
    let mut marks = Vec::new();
    let visited = plan.apply_with_subqueries(|node| {
        let mut parts = if let LogicalPlan::Filter(filter) = node { vec![&filter.predicate] } else { Vec::new() };
        while let Some(part) = parts.pop() {
            match part {
                Expr::BinaryExpr(BinaryExpr { left, op: Operator::And | Operator::Or, right }) => {
                    parts.extend([&**left, &**right]);
                }
                Expr::Column(column) => marks.push(column.clone()),
                _ => {}
            }
        }
        Ok(TreeNodeRecursion::Continue)
    });
    visited.expect("no visit fails");
    marks
}

fn joins(plan: &LogicalPlan) -> Vec<Join> {
    let mut joins = Vec::new();
    let visited = plan.apply_with_subqueries(|node| {
        if let LogicalPlan::Join(join) = node {
            joins.push(join.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    });
    visited.expect("no visit fails");
    joins
}
