//! Two kinds of comparison that DataFusion gets wrong, mended before it folds any.
//!
//! It moves a cast from a column to the constant beside it, so that `CAST(price AS INT) = 1` becomes `price = 1.00`.
//! And it compares intervals field by field, not by their length.

use datafusion::arrow::datatypes::{DataType, IntervalUnit};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator};
use datafusion::optimizer::OptimizerConfig;
use reweave_functions::{Marker, canonical_interval};

use super::rewrite_expressions;

pub fn seal_lossy_casts(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    rewrite_expressions(node, |part, schema| {
        let loses_values = match &part {
            Expr::TryCast(_) => true,
            Expr::Cast(cast) => {
                let scales = scale(&cast.expr.get_type(schema)?).zip(scale(cast.field.data_type()));
                scales.is_some_and(|(from, to)| from > to)
            }
            _ => false,
        };
        Ok(if loses_values { Transformed::yes(Marker::Sealed.around(part)) } else { Transformed::no(part) })
    })
}

/// The digits after the point, of an exact number.
fn scale(data_type: &DataType) -> Option<i8> {
    use DataType::*;
    match *data_type {
        Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale) | Decimal256(_, scale) => Some(scale),
        _ => data_type.is_integer().then_some(0),
    }
}

pub fn measure_intervals(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    use Operator::*;
    rewrite_expressions(node, |part, schema| match &part {
        Expr::BinaryExpr(BinaryExpr {
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
            ..
        })
        | Expr::Between(_)
        | Expr::InList(_) => part.map_children(|operand| {
            Ok(match operand.get_type(schema)? {
                DataType::Interval(IntervalUnit::MonthDayNano) => Transformed::yes(canonical_interval(operand)),
                _ => Transformed::no(operand),
            })
        }),
        _ => Ok(Transformed::no(part)),
    })
}
