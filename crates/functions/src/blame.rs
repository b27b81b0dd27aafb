//! Errors that name the columns at fault. A task knows its columns only by position, so their names come as an
//! argument.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, Result, ScalarValue, exec_datafusion_err};
use datafusion::logical_expr::{ColumnarValue, Expr, lit};

use crate::simple::{Body, Naming, Simple};

/// `CAST(value AS to)`, whose errors end with `(in columns)`.
pub fn cast(value: Expr, to: &DataType, columns: &str) -> Result<Expr> {
    // The type is given as a constant of it. That is not NULL, so the call may be NULL only if the value may.
    Ok(CAST.call([value, lit(ScalarValue::new_default(to)?), lit(columns)]))
}

pub(crate) const CAST: Simple = Simple {
    name: "blaming_cast",
    naming: Naming::Argument,
    result: |arguments| arguments.get(1).cloned(),
    body: Body::Call(|call| call.args[0].cast_to(call.return_type(), None).map_err(|it| blame(it, call.args.get(2)))),
};

pub(crate) fn blame(error: DataFusionError, columns: Option<&ColumnarValue>) -> DataFusionError {
    match (&error, columns) {
        (DataFusionError::ArrowError(cause, _), Some(ColumnarValue::Scalar(columns))) => {
            exec_datafusion_err!("{cause} (in {columns})")
        }
        _ => error,
    }
}
