//! Errors that name the columns at fault. A task knows its columns only by position, so their names come as an
//! argument.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{DataFusionError, Result, ScalarValue, exec_datafusion_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};

/// `CAST(value AS to)`, whose errors end with `(in columns)`.
pub fn cast(value: Expr, to: &DataType, columns: &str) -> Result<Expr> {
    Ok(function().call(vec![value, lit(ScalarValue::try_new_null(to)?), lit(columns)]))
}

pub(crate) fn function() -> Arc<ScalarUDF> {
    Arc::new(BlamingCast(Signature::any(3, Volatility::Immutable)).into())
}

pub(crate) fn blame(error: DataFusionError, columns: Option<&ColumnarValue>) -> DataFusionError {
    match (&error, columns) {
        (DataFusionError::ArrowError(cause, _), Some(ColumnarValue::Scalar(columns))) => {
            exec_datafusion_err!("{cause} (in {columns})")
        }
        _ => error,
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct BlamingCast(Signature);

impl ScalarUDFImpl for BlamingCast {
    fn name(&self) -> &str {
        "blaming_cast"
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        Ok(arguments[0].schema_name().to_string())
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[1].clone())
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        let fields = arguments.arg_fields;
        Ok(Arc::new(Field::new(self.name(), fields[1].data_type().clone(), fields[0].is_nullable())))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        call.args[0].cast_to(call.return_type(), None).map_err(|error| blame(error, call.args.get(2)))
    }
}
