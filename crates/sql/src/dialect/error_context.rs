//! Tells each cast and integer division that may fail which columns to name in its error. This comes after the
//! optimizer, to which the names would make equal expressions differ, and casts opaque.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;
use reweave_functions::blame;

use crate::plans::{divisor, rewrite_expressions};

/// It starts the name of a field that holds a column, whose own name follows.
pub const CARRIED: &str = "__ǂcarried_";

pub fn name_columns(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if node.inputs().is_empty() {
        return Ok(Transformed::no(node));
    }
    rewrite_expressions(node, |part, schema| {
        let in_divisor = divisor(&part).and_then(names_in);
        Ok(match part {
            Expr::ScalarFunction(mut call) if let Some(names) = &in_divisor => {
                call.args.push(lit(format!("a division by {names}")));
                Transformed::yes(Expr::ScalarFunction(call))
            }
            Expr::Cast(cast)
                if may_fail(&cast.expr.get_type(schema)?, cast.field.data_type())
                    && let Some(names) = names_in(&cast.expr) =>
            {
                Transformed::yes(blame::cast(*cast.expr, cast.field.data_type(), &format!("a cast of {names}"))?)
            }
            other => Transformed::no(other),
        })
    })
}

fn may_fail(from: &DataType, to: &DataType) -> bool {
    let is_narrowed = !from.is_integer() || from.primitive_width() > to.primitive_width();
    from.is_string() && (to.is_numeric() || to.is_temporal() || *to == DataType::Boolean)
        || from.is_numeric() && to.is_integer() && is_narrowed
}

/// The names of the columns that `value` uses, without those that planning has added.
pub fn names_in(value: &Expr) -> Option<String> {
    let mut names = Vec::new();
    let visited = value.apply(|part| {
        if let Expr::ScalarFunction(call) = part
            && let Some(name) = call.args.get(1).and_then(|it| it.as_literal()?.try_as_str()??.strip_prefix(CARRIED))
        {
            names.push(name);
            return Ok(TreeNodeRecursion::Jump);
        }
        names.extend(part.try_as_col().map(|column| column.name.as_str()));
        Ok(TreeNodeRecursion::Continue)
    });
    visited.ok()?;
    let names = names.into_iter().filter(|name| !name.starts_with("__ǂ"));
    Some(names.sorted().dedup().join(" and ")).filter(|names| !names.is_empty())
}
