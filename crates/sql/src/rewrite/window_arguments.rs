//! Some arguments of window functions are read once, not for each row. They must have been folded to constants.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{Expr, LogicalPlan};

pub fn refuse_variables(plan: &LogicalPlan) -> Result<()> {
    plan.apply_with_subqueries(|node| node.apply_expressions(|expr| expr.apply(check))).map(drop)
}

fn check(part: &Expr) -> Result<TreeNodeRecursion> {
    let Expr::WindowFunction(call) = part else { return Ok(TreeNodeRecursion::Continue) };
    let name = call.fun.name();
    let constants: &[_] = match name {
        "lag" | "lead" => &[(1, "offset"), (2, "default")],
        "nth_value" => &[(1, "position")],
        "ntile" => &[(0, "number of groups")],
        _ => &[],
    };
    for &(index, role) in constants {
        match call.params.args.get(index) {
            // DataFusion would read it as 0.
            Some(Expr::Literal(value, _)) if value.is_null() && role != "default" => {
                return plan_err!("the {role} of {name} must not be NULL");
            }
            None | Some(Expr::Literal(..)) => {}
            Some(_) => return plan_err!("the {role} of {name} must be a constant"),
        }
    }
    Ok(TreeNodeRecursion::Continue)
}
