//! A constant such as `1700000000123 * 1e6` is a double, and lies 64 above the integer that it spells. Where integers are
//! [compared exactly](AMONG_INTEGERS) with it, it stands for that integer, however it has reached the comparison.

use datafusion::common::DFSchema;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::utils::base_type;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;
use reweave_functions::floats::AMONG_INTEGERS;

use super::quotients::{any_origin, place_of};
use crate::plans::edit_expressions;

pub fn mark(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let inputs = node.inputs().into_iter().cloned().collect_vec();
    edit_expressions(node, |part, schema| {
        if AMONG_INTEGERS.is_called_by(part)
            && let Expr::ScalarFunction(call) = part
            && !has_true_float(&call.args[0], schema, &inputs.iter().collect_vec())
        {
            call.args.push(lit(true));
        }
        Ok(())
    })
}

/// Whether a float goes into it that is more than a way to write a number: one from a table, or one that the script has asked
/// for with a cast or a function.
fn has_true_float(value: &Expr, schema: &DFSchema, inputs: &[&LogicalPlan]) -> bool {
    if let Some((rows, at)) = place_of(value, inputs) {
        return any_origin(rows, at, &has_true_float);
    }
    match value {
        Expr::Literal(..) => return false,
        Expr::BinaryExpr(_)
            if !value.any_column_refs() && !value.contains_scalar_subquery() && !value.is_volatile() =>
        {
            return false;
        }
        Expr::ScalarSubquery(rows) => return any_origin(&rows.subquery, 0, &has_true_float),
        _ => {}
    }
    let is_float = |part: &Expr| part.get_type(schema).is_ok_and(|it| base_type(&it).is_floating());
    // Coercion has made doubles of the other constants.
    let is_widened = |part: &Expr| matches!(part, Expr::Cast(it) if !is_float(&it.expr) && !part.any_column_refs());
    let mut floats = Vec::new();
    let visited = value.apply_children(|part| {
        floats.extend((is_float(part) && !is_widened(part)).then_some(part));
        Ok(TreeNodeRecursion::Continue)
    });
    visited.is_err() || floats.is_empty() || floats.into_iter().unique().any(|it| has_true_float(it, schema, inputs))
}
