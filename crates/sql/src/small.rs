//! Tells before it runs that a query is likely to be brief.

use datafusion::logical_expr::LogicalPlan;

use crate::scan::for_each_scan;
use crate::{Prepared, find_node, scanned_table};

/// About what one task reads.
const SMALL_INPUT_BYTES: u64 = 256 << 20;

impl Prepared {
    /// Whether it only reads, has little input, and generates no rows, as `range` and a recursion do.
    pub fn is_small_query(&self) -> bool {
        let Some(plan) = self.plan.as_ref().filter(|_| self.destination().is_none()) else { return false };
        let generates = |node: &LogicalPlan| match node {
            LogicalPlan::TableScan(scan) => Ok(scanned_table(scan).is_none()),
            _ => Ok(matches!(node, LogicalPlan::RecursiveQuery(_))),
        };
        let mut bytes = 0;
        for_each_scan(plan, |table, _| bytes += table.scan_bytes(&table.files.iter().collect::<Vec<_>>()));
        bytes <= SMALL_INPUT_BYTES && find_node(plan, generates).is_ok_and(|found| found.is_none())
    }
}
