//! DataFusion's simplifier treats two IN lists as sets. It folds `x IN (1, 2) AND x IN (3, 4)` to FALSE, which is wrong
//! for a NULL x, and does the same to lists that hold NULLs or columns. It also makes lists of its own from equalities.
//!
//! While it runs, every test under an AND or an OR is wrapped in a function. Each test is still simplified, and equal
//! ones are still factored out, but no two are merged.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};
use datafusion::optimizer::simplify_expressions::SimplifyExpressions;
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};
use reweave_functions::Marker::Opaque;

use crate::plans::rewrite_expressions;

pub fn simplify(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let is_aggregate = matches!(node, LogicalPlan::Aggregate(_));
    let hidden = rewrite_expressions(node, |part, _| hide(part))?;
    let simplified = SimplifyExpressions::new().rewrite(hidden.data, config)?;
    if !hidden.transformed {
        return Ok(simplified);
    }
    let reveal_all = |node| rewrite_expressions(node, |part, _| Ok(Opaque.remove(part)));
    // An aggregate may have come back under a projection.
    let revealed = if is_aggregate { simplified.data.transform_up(reveal_all) } else { reveal_all(simplified.data) }?;
    Ok(Transformed::new_transformed(revealed.data, simplified.transformed))
}

fn hide(part: Expr) -> Result<Transformed<Expr>> {
    match &part {
        _ if combines_tests(&part) => part.map_children(|test| {
            Ok(if combines_tests(&test) { Transformed::no(test) } else { Transformed::yes(Opaque.around(test)) })
        }),
        // A list with a NULL or a column is hidden anywhere, since the simplifier can turn a CASE into an AND.
        Expr::InList(test) if !test.list.iter().all(is_value) => Ok(Transformed::yes(Opaque.around(part))),
        _ => Ok(Transformed::no(part)),
    }
}

fn combines_tests(part: &Expr) -> bool {
    matches!(part, Expr::BinaryExpr(BinaryExpr { op: Operator::And | Operator::Or, .. })) && !is_one_list(part)
}

/// `x = 1 OR x = 2 OR ...` counts as one test, so that it can still become a list.
fn is_one_list(part: &Expr) -> bool {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = part else { return false };
    match op {
        Operator::Or => is_one_list(right) && is_one_list(left),
        Operator::Eq => matches!(**left, Expr::Column(_)) && is_value(right),
        _ => false,
    }
}

fn is_value(item: &Expr) -> bool {
    matches!(item, Expr::Literal(value, _) if !value.is_null())
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT count(*) FROM t WHERE NOT (x IN (1, 2, 3, 4) AND x IN (5, 6, 7, 8))", "8", "6");
    crate::tests::assert_fixed("SELECT count(*) FROM t WHERE x IN (k, 11, 12, 13) AND x IN (1, 14, 15, 16)", "0", "1");
}
