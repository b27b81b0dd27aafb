//! To DataFusion, either all keys of a join treat NULLs as equal or none does. It mixes the two kinds when it reorders
//! a chain of inner joins, and when it makes a further key of a condition. Either gains or loses rows.
//!
//! During those rules, a null-safe join has a condition and no keys. The keys are extracted again later.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Join, JoinType, LogicalPlan, Operator, binary_expr};
use datafusion::optimizer::OptimizerConfig;

pub fn before_reordering(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    Ok(keys_into_condition(node, |join| join.join_type == JoinType::Inner))
}

pub fn before_adding_keys(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    Ok(keys_into_condition(node, |join| join.filter.is_some()))
}

fn keys_into_condition(node: LogicalPlan, is_at_risk: fn(&Join) -> bool) -> Transformed<LogicalPlan> {
    match node {
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull && is_at_risk(&join) => {
            let keys = join.on.into_iter().map(|(left, right)| binary_expr(left, Operator::IsNotDistinctFrom, right));
            let filter = conjunction(keys.chain(join.filter));
            let null_equality = NullEquality::NullEqualsNothing;
            Transformed::yes(LogicalPlan::Join(Join { on: Vec::new(), filter, null_equality, ..join }))
        }
        other => Transformed::no(other),
    }
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT count(*) FROM t JOIN u ON (t.k IS NOT DISTINCT FROM u.k) JOIN u w ON w.y = t.x",
        "8",
        "10",
    );
}
