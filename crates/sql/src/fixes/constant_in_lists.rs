//! DataFusion evaluates the items of an IN list on no rows, and takes the list for constant if each gives a single
//! value. A CASE does that even if it uses columns.
//!
//! One item that uses a column is wrapped in a function that never gives a single value.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::OptimizerConfig;
use reweave_functions::Marker::Sealed;

use crate::plans::rewrite_expressions;

pub fn seal_varying_items(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    rewrite_expressions(node, |mut part, _| {
        if let Expr::InList(test) = &mut part
            && let Some(item) = test.list.iter_mut().find(|item| item.any_column_refs())
        {
            *item = Sealed.around(std::mem::take(item));
            return Ok(Transformed::yes(part));
        }
        Ok(Transformed::no(part))
    })
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT count(*) FROM t WHERE x + 0 IN (7, CASE WHEN k > 1 THEN 1 END)", "4", "2");
}
