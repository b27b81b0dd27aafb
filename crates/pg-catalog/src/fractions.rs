//! The dialect decides what `/` and a number with a point mean, and the catalog's queries are planned without one. So they may have neither.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator};

pub fn refuse(plan: &LogicalPlan) -> Result<()> {
    let visited = plan.apply_with_subqueries(|step| {
        let schema = merge_schema(&step.inputs());
        step.apply_expressions(|value| match value.exists(|part| Ok(makes_fraction(part, &schema)))? {
            true => plan_err!("it divides, or computes a fraction; do that in a query of its own"),
            false => Ok(TreeNodeRecursion::Continue),
        })
    });
    visited.map(drop)
}

fn makes_fraction(part: &Expr, schema: &DFSchema) -> bool {
    match part {
        Expr::Column(_) | Expr::Alias(_) => false,
        Expr::BinaryExpr(BinaryExpr { op: Operator::Divide | Operator::IntegerDivide, .. }) => true,
        _ => part.get_type(schema).is_ok_and(|it| it.is_floating() || it.is_decimal()),
    }
}
