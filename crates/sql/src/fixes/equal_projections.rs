//! DataFusion drops a projection whose expressions equal those of the projection below it. That is wrong if they
//! redefine a column that they read, as `x + 1 AS x` does. Such a projection's columns get other names first.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Projection};
use datafusion::optimizer::OptimizerConfig;

use crate::plans::{columns_of, fresh_column, project_as};

pub fn tell_apart(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if !matches!(node, LogicalPlan::Projection(_)) {
        return Ok(Transformed::no(node));
    }
    node.map_children(|below| match below {
        LogicalPlan::Projection(below) if redefines_its_input(&below) => {
            let renamed = below.expr.into_iter().map(|value| value.unalias().alias(fresh_column("value", config).name));
            let renamed = LogicalPlanBuilder::from(below.input).project(renamed)?;
            project_as(renamed.clone(), columns_of(renamed.schema()).collect(), &below.schema)
        }
        other => Ok(Transformed::no(other)),
    })
}

fn redefines_its_input(projection: &Projection) -> bool {
    projection.expr.iter().flat_map(Expr::column_refs).any(|read| {
        let output = projection.schema.maybe_index_of_column(read);
        output.is_some_and(|index| projection.expr[index].clone().unalias().try_as_col() != Some(read))
    })
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT x + 1 AS x FROM (SELECT x + 1 AS x FROM (SELECT 0 AS x))", "1", "2");
}
