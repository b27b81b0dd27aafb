//! A constant that is compared with a FLOAT becomes one, as in DuckDB. Otherwise a stored 0.7 would be less than 0.7.
//!
//! It must stay a double if it also meets one. Coercion would hide which casts were written, so this comes before it.
//! But a CASE or a UNION has the type of its first branch until then, so the types are taken from a coerced copy.

use std::cell::LazyCell;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit};
use datafusion::optimizer::analyzer::type_coercion::{TypeCoercion, TypeCoercionRewriter};
use datafusion::optimizer::{AnalyzerRule, OptimizerConfig};

use crate::plans::{compared_parts, edit_expressions};

pub fn narrow_constants(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let inputs: Vec<_> = node.inputs().into_iter().cloned().collect();
    let coerced = LazyCell::new(|| {
        let coerce = |rows| TypeCoercion::new().analyze(rows, &config.options()).ok();
        let inputs: Vec<_> = inputs.into_iter().map(coerce).collect::<Option<_>>()?;
        Some(merge_schema(&inputs.iter().collect::<Vec<_>>()))
    });
    edit_expressions(node, |part, schema| {
        if matches!(part, Expr::AggregateFunction(_) | Expr::WindowFunction(_)) {
            return Ok(());
        }
        let (constants, others): (Vec<_>, Vec<_>) =
            compared_parts(part).into_iter().partition(|value| as_float(value).is_some());
        let narrows = !constants.is_empty()
            && others.iter().any(|value| matches!(value.get_type(schema), Ok(DataType::Float32)))
            && (*coerced).as_ref().is_some_and(|schema| !others.iter().any(|value| may_be_double(value, schema)));
        if narrows {
            for constant in constants {
                *constant = lit(as_float(constant).expect("it was chosen for that"));
            }
        }
        Ok(())
    })
}

/// The value as a FLOAT, if it is a constant within a FLOAT's range.
fn as_float(value: &Expr) -> Option<f32> {
    let Expr::Literal(ScalarValue::Float64(Some(constant)), _) = *value else { return None };
    Some(constant as f32).filter(|float| float.is_normal() || constant == 0.0)
}

fn may_be_double(value: &Expr, schema: &DFSchema) -> bool {
    let coerced = value.clone().rewrite(&mut TypeCoercionRewriter::new(schema));
    matches!(coerced.and_then(|value| value.data.get_type(schema)), Ok(DataType::Float64) | Err(_))
}
