//! A pinned table as DataFusion's logical plans see it. Only the stage planner can turn a scan of one into tasks.

use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Expr, LogicalPlan, TableProviderFilterPushDown, TableScan, TableSource};
use reweave_tables::{Format, Table};

pub struct PinnedTable(pub Arc<Table>);

impl TableSource for PinnedTable {
    fn schema(&self) -> SchemaRef {
        self.0.schema.clone()
    }

    /// A filter only helps to skip files and row groups; the plan applies it to the rows that are read.
    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        let support = |filter: &&Expr| match filter.is_volatile() || filter.contains_scalar_subquery() {
            true => TableProviderFilterPushDown::Unsupported,
            false => TableProviderFilterPushDown::Inexact,
        };
        Ok(filters.iter().map(support).collect())
    }
}

/// The table that `scan` reads, unless its rows are generated.
pub fn scanned_table(scan: &TableScan) -> Option<&Table> {
    scan.source.downcast_ref::<PinnedTable>().map(|pinned| &*pinned.0)
}

/// Visits each scan of a table with its filters, those of subqueries too.
pub fn for_each_scan(plan: &LogicalPlan, mut visit: impl FnMut(&Table, &[Expr])) {
    let visited = plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node
            && let Some(table) = scanned_table(scan)
        {
            visit(table, &scan.filters);
        }
        Ok(TreeNodeRecursion::Continue)
    });
    visited.expect("no visit fails");
}

/// Whether the scan parses text, which costs far more than reading its columns back from a shuffle.
pub fn scans_text(scan: &TableScan) -> bool {
    scanned_table(scan).is_some_and(|table| matches!(table.layout.format, Format::Json | Format::Csv))
}
