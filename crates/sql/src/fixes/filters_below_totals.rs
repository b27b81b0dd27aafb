//! DataFusion pushes a condition that names no column, such as `(SELECT count(*) FROM other) > 0`, below an aggregate
//! without GROUP BY. But that has a row even if its input has none.
//!
//! Such a filter is left where it is.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};

pub fn push_down_filter(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let (mut below, mut names_no_column) = (&node, false);
    while let LogicalPlan::Filter(filter) = below {
        names_no_column |= split_conjunction(&filter.predicate).iter().any(|part| !part.any_column_refs());
        below = &filter.input;
    }
    let is_total =
        matches!(below, LogicalPlan::Aggregate(total) if matches!(total.group_expr[..], [] | [Expr::GroupingSet(_)]));
    if names_no_column && is_total { Ok(Transformed::no(node)) } else { PushDownFilter::new().rewrite(node, config) }
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT count(*) FROM t HAVING (SELECT count(*) FROM u) = 0", "0", "");
}
