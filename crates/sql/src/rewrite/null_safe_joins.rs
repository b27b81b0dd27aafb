//! DataFusion reorders a chain of inner joins as if all treated NULL keys like the topmost, so one
//! `IS NOT DISTINCT FROM` among plain equalities gains or loses rows.
//!
//! While it reorders, a null-safe join therefore has a condition and no keys. They are extracted again at the end.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Join, JoinType, LogicalPlan, Operator, binary_expr};
use datafusion::optimizer::OptimizerConfig;

pub fn keys_into_condition(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    match node {
        LogicalPlan::Join(
            join @ Join { join_type: JoinType::Inner, null_equality: NullEquality::NullEqualsNull, .. },
        ) => {
            let keys = join.on.into_iter().map(|(left, right)| binary_expr(left, Operator::IsNotDistinctFrom, right));
            let filter = conjunction(keys.chain(join.filter));
            let null_equality = NullEquality::NullEqualsNothing;
            Ok(Transformed::yes(LogicalPlan::Join(Join { on: Vec::new(), filter, null_equality, ..join })))
        }
        other => Ok(Transformed::no(other)),
    }
}
