//! A decimal in arithmetic with a FLOAT gives a double, where 0.1.0 gave a FLOAT. Neither is always the better answer, so a job that
//! has not chosen its dialect must say which it wants.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};

use crate::dialect::constants;
use crate::optimizer::analyze;
use crate::plans::find_node;
use crate::scan::Pinned;
use crate::scope::Scope;

/// `plan` is the statement's, before it is analyzed. Only a second plan can tell a decimal from a constant that was a double.
pub fn refuse(plan: &LogicalPlan, scope: &Scope, tables: &Pinned) -> Result<()> {
    let Some(released) = scope.as_released() else { return Ok(()) };
    let computes = |node: &LogicalPlan| {
        Ok(node.expressions().iter().any(|it| it.exists(|part| Ok(is_arithmetic(part))).unwrap_or(true)))
    };
    if !constants::may_have_float(plan)? || find_node(plan, computes)?.is_none() {
        return Ok(());
    }
    // What that release refused had no answer.
    let Some(then) = released.plan_query(tables).ok().and_then(|it| analyze(it, scope.state).ok()) else {
        return Ok(());
    };
    let then = computed_as_floats(&then)?;
    if then == 0 || then <= computed_as_floats(&analyze(plan.clone(), scope.state)?)? {
        return Ok(());
    }
    plan_err!(
        "a decimal in arithmetic with a FLOAT gave a FLOAT in Reweave 0.1.0, and now gives a double, whose digits differ. To keep \
         the old answer, write CAST(the decimal AS FLOAT). For the new one write CAST(the FLOAT AS DOUBLE), or give the job the \
         option dialect=2"
    )
}

fn is_arithmetic(part: &Expr) -> bool {
    matches!(part, Expr::BinaryExpr(operation) if operation.op.is_numerical_operators())
}

/// How many steps of the analyzed plan's arithmetic give a FLOAT.
fn computed_as_floats(plan: &LogicalPlan) -> Result<usize> {
    let mut count = 0;
    plan.apply_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let mut note = |part: &Expr| {
            count += usize::from(is_arithmetic(part) && part.get_type(&schema).is_ok_and(|it| it == DataType::Float32));
            Ok(TreeNodeRecursion::Continue)
        };
        node.apply_expressions(|expression| expression.apply(&mut note))
    })?;
    Ok(count)
}
