//! To DataFusion, either all keys of a join treat NULLs as equal or none does. It mixes the two kinds when it makes a
//! further key of a condition, which gains rows.
//!
//! Before that rule, the keys of a null-safe join go back into its condition. The rule then chooses keys of one kind.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Join, LogicalPlan, Operator, binary_expr};
use datafusion::optimizer::OptimizerConfig;

pub fn before_adding_keys(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    Ok(match node {
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull && join.filter.is_some() => {
            let keys = join.on.into_iter().map(|(left, right)| binary_expr(left, Operator::IsNotDistinctFrom, right));
            let filter = conjunction(keys.chain(join.filter));
            let null_equality = NullEquality::NullEqualsNothing;
            Transformed::yes(LogicalPlan::Join(Join { on: Vec::new(), filter, null_equality, ..join }))
        }
        other => Transformed::no(other),
    })
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT count(*) FROM t JOIN u ON (t.k IS NOT DISTINCT FROM u.k) JOIN u w ON w.y = t.x",
        "8",
        "10",
    );
}
