//! DataFusion moves a cast from a column to the constant beside it, even if either then loses digits. So `CAST(price AS
//! DECIMAL(5, 1)) = 1.2` becomes `price = 1.20`, and `second >= '10:00:00.5'` becomes `second >= '10:00:00'`.
//!
//! Such a cast is wrapped in a function that the optimizer cannot see through.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::optimizer::OptimizerConfig;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use reweave_functions::Marker;
use reweave_functions::precision::digits_and_scale;

use crate::plans::{compared_parts, edit_expressions};

pub fn seal_lossy_casts(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    let loses_values = match part {
        Expr::TryCast(_) => true,
        Expr::Cast(cast) => {
            let scales = scale(&cast.expr.get_type(schema)?).zip(scale(cast.field.data_type()));
            scales.is_some_and(|(from, to)| from > to)
        }
        _ => false,
    };
    if loses_values {
        *part = Marker::Sealed.around(std::mem::take(part));
    }
    Ok(())
}

/// The digits after the point, of an exact number.
fn scale(data_type: &DataType) -> Option<i8> {
    digits_and_scale(data_type).map(|(_, scale)| scale).or(data_type.is_integer().then_some(0))
}

/// A cast that is sealed cannot prune files, so a timestamp's is sealed only beside a constant that is too fine for it.
pub fn seal_coarse_timestamps(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    edit_expressions(node, |part, schema| {
        let mut operands = compared_parts(part);
        for index in 0..operands.len() {
            if let Expr::Cast(cast) = &*operands[index]
                && cast.expr.any_column_refs()
                && let coarse @ DataType::Timestamp(..) = cast.expr.get_type(schema)?
                && operands.iter().any(|other| !other.any_column_refs() && is_too_fine(other, &coarse, config))
            {
                *operands[index] = Marker::Sealed.around(std::mem::take(operands[index]));
            }
        }
        Ok(())
    })
}

fn is_too_fine(constant: &Expr, coarse: &DataType, config: &dyn OptimizerConfig) -> bool {
    let context = SimplifyContext::builder().with_query_execution_start_time(config.query_execution_start_time());
    let Ok(Expr::Literal(value, _)) = ExprSimplifier::new(context.build()).simplify(constant.clone()) else {
        return false;
    };
    value.cast_to(coarse).and_then(|cut| cut.cast_to(&value.data_type())).is_ok_and(|cut| cut != value)
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT count(*) FROM (SELECT (k + 0.24)::DECIMAL(5, 2) AS d FROM t LIMIT 9) v WHERE d::INT = 1",
        "0",
        "3",
    );
}
