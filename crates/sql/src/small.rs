//! Tells before it runs that a query is likely to be brief.

use datafusion::logical_expr::LogicalPlan;

use crate::scan::for_each_scan;
use crate::{Prepared, find_node, scanned_table};

/// About what one task reads.
const SMALL_INPUT_BYTES: u64 = 256 << 20;
/// Each file takes a request, however small it is.
const MOST_FILES: usize = 100;

impl Prepared {
    /// Whether it only reads, has little input, and generates no rows, as `range` and a recursion do.
    pub fn is_small_query(&self) -> bool {
        let Some(plan) = self.plan.as_ref().filter(|_| self.destination().is_none()) else { return false };
        let generates = |node: &LogicalPlan| match node {
            LogicalPlan::TableScan(scan) => Ok(scanned_table(scan).is_none()),
            _ => Ok(matches!(node, LogicalPlan::RecursiveQuery(_))),
        };
        let (mut bytes, mut files) = (0, 0);
        for_each_scan(plan, |table, _| {
            bytes += table.scan_bytes(&table.files.iter().collect::<Vec<_>>());
            files += table.files.len();
        });
        bytes <= SMALL_INPUT_BYTES
            && files <= MOST_FILES
            && find_node(plan, generates).is_ok_and(|found| found.is_none())
    }
}
