//! DataFusion adds the columns that only an `ORDER BY` uses to its `SELECT` in the order of a hash set. A coordinator that resumed
//! the job would thus make another plan, and find none of its stages in the log.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{LogicalPlan, Projection, Sort};
use datafusion::optimizer::OptimizerConfig;

/// The projection above the sort drops them again, and takes the others by name.
pub fn put_in_order(mut plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if let LogicalPlan::Projection(selected) = &mut plan
        && let LogicalPlan::Sort(sort) = &*selected.input
        && let LogicalPlan::Projection(widened) = &*sort.input
        && let Some(added @ [_, _, ..]) = widened.expr.get(selected.expr.len()..)
        && added.iter().all(|it| it.try_as_col().is_some())
    {
        let mut columns = widened.expr.clone();
        columns[selected.expr.len()..].sort_by(|a, b| a.try_as_col().cmp(&b.try_as_col()));
        let input = Arc::new(LogicalPlan::Projection(Projection::try_new(columns, widened.input.clone())?));
        selected.input = Arc::new(LogicalPlan::Sort(Sort { input, ..sort.clone() }));
        return Ok(Transformed::yes(plan));
    }
    Ok(Transformed::no(plan))
}

#[test]
fn datafusion_has_this_bug() {
    use itertools::Itertools;
    let query = "SELECT a FROM (SELECT 1 AS a, random() AS b, random() AS c, random() AS d) ORDER BY b * c + d";
    let state = datafusion::prelude::SessionContext::new().state();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut plans = (0..30).map(|_| runtime.block_on(state.create_logical_plan(query)).unwrap().to_string());
    assert!(!plans.all_equal());
}
