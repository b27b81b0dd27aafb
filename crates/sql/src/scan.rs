//! A pinned table as DataFusion's planners see it. The stage planner turns each [`ScanExec`] into tasks.

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result, internal_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType, utils::conjunction};
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use reweave_tables::Table;

#[derive(Debug)]
pub struct PinnedTable(pub Arc<Table>);

#[async_trait]
impl TableProvider for PinnedTable {
    fn schema(&self) -> SchemaRef {
        self.0.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    /// A filter only helps to skip files and row groups; the plan applies it to the rows that are read.
    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        let support = |filter: &&Expr| match filter.is_volatile() || filter.contains_scalar_subquery() {
            true => TableProviderFilterPushDown::Unsupported,
            false => TableProviderFilterPushDown::Inexact,
        };
        Ok(filters.iter().map(support).collect())
    }

    async fn scan(
        &self,
        state: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let schema = self.schema();
        let projection = projection.cloned().unwrap_or_else(|| (0..schema.fields().len()).collect());
        let columns = EquivalenceProperties::new(Arc::new(schema.project(&projection)?));
        let one_stream = Partitioning::UnknownPartitioning(1);
        let properties =
            Arc::new(PlanProperties::new(columns, one_stream, EmissionType::Incremental, Boundedness::Bounded));
        let schema = DFSchema::try_from(schema)?;
        let predicate =
            conjunction(filters.to_vec()).map(|all| state.create_physical_expr(all, &schema)).transpose()?;
        Ok(Arc::new(ScanExec { table: self.0.clone(), projection, predicate, properties }))
    }
}

/// A leaf that describes a read, and cannot itself run.
#[derive(Debug)]
pub struct ScanExec {
    pub table: Arc<Table>,
    pub projection: Vec<usize>,
    /// Over the table's whole schema. It only prunes.
    pub predicate: Option<Arc<dyn PhysicalExpr>>,
    properties: Arc<PlanProperties>,
}

impl DisplayAs for ScanExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "ScanExec: files={}, projection={:?}", self.table.files.len(), self.projection)
    }
}

impl ExecutionPlan for ScanExec {
    fn name(&self) -> &str {
        "ScanExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.predicate.as_ref().map_or(Ok(TreeNodeRecursion::Continue), visit)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(&self, _: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        internal_err!("a scan runs only as the tasks of a stage")
    }
}

/// Whether the scan parses text, which costs far more than reading its columns back from a shuffle.
pub fn scans_text(scan: &datafusion::logical_expr::TableScan) -> bool {
    let provider = datafusion::datasource::source_as_provider(&scan.source).ok();
    let format = provider.as_ref().and_then(|provider| Some(provider.downcast_ref::<PinnedTable>()?.0.layout.format));
    matches!(format, Some(reweave_tables::Format::Json | reweave_tables::Format::Csv))
}
