//! As in PostgreSQL and DuckDB, `SELECT * FROM sorted LIMIT 3` gives the first three rows of a sorted view or subquery.
//!
//! DataFusion would drop every such ORDER BY. Here one is dropped only under a step that does not keep the order.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::OptimizerConfig;

pub fn drop_unseen(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if keeps_order(&node) || matches!(node, LogicalPlan::Limit(_)) {
        return Ok(Transformed::no(node));
    }
    node.map_children(unsorted)
}

fn unsorted(rows: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match rows {
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => Ok(Transformed::yes((*sort.input).clone())),
        _ if keeps_order(&rows) => rows.map_children(unsorted),
        _ => Ok(Transformed::no(rows)),
    }
}

fn keeps_order(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_))
}
