//! As it pushes a filter down, DataFusion merges the comparisons of one column with constants. It gets those wrong that
//! have the constant on the left: `x = 2 AND 2 = x` becomes FALSE, and `x >= 2 AND 2 < x` becomes `x >= 2`. They arise
//! in the condition of a join, which the simplifier does not turn round.
//!
//! They are turned round first.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, binary_expr};

use crate::plans::compares;

/// This goes through the filters directly below `node` too, since DataFusion merges them all at once.
pub fn put_columns_first(node: LogicalPlan) -> Result<LogicalPlan> {
    if !matches!(node, LogicalPlan::Filter(_)) {
        return Ok(node);
    }
    let turn = |part: Expr| match part {
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if compares(op)
                && left.as_literal().is_some()
                && right.try_as_col().is_some()
                && let Some(swapped) = op.swap() =>
        {
            Ok(Transformed::yes(binary_expr(*right, swapped, *left)))
        }
        other => Ok(Transformed::no(other)),
    };
    let node = node.map_expressions(|predicate| predicate.transform_up(turn))?.data;
    Ok(node.map_children(|input| put_columns_first(input).map(Transformed::no))?.data)
}

#[test]
fn datafusion_has_this_bug() {
    let query = "SELECT count(*) FROM t JOIN u ON 3 = u.y WHERE u.y = 3";
    crate::tests::assert_fixed(query, "0", "8");
}
