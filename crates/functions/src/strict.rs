//! Functions of DataFusion's that pass over a NULL argument, where the result should be NULL, or that give all rows the
//! first row's result if their first argument is a constant.

use std::sync::Arc;

use datafusion::arrow::array::BooleanArray;
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::{nullif, take};
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions::datetime::to_char;
use datafusion::functions::regex::{regexp_count, regexp_like};
use datafusion::functions_nested::concat::array_concat_udf;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use crate::formats::keep_one_of_each_period;
use crate::simple::are_constants;

pub(crate) fn functions() -> [Arc<ScalarUDF>; 4] {
    let stock = [regexp_count(), regexp_like(), to_char()];
    let [count, like, to_char] = stock.map(|stock| Arc::new(Strict { name: stock.name().into(), stock }.into()));
    [count, like, to_char, concat_lists()]
}

/// `||` of two lists.
pub fn concat_lists() -> Arc<ScalarUDF> {
    Arc::new(Strict { name: "concat_lists".into(), stock: array_concat_udf() }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Strict {
    name: String,
    stock: Arc<ScalarUDF>,
}

impl ScalarUDFImpl for Strict {
    fn name(&self) -> &str {
        &self.name
    }

    fn aliases(&self) -> &[String] {
        if self.name == self.stock.name() { self.stock.aliases() } else { &[] }
    }

    fn signature(&self) -> &Signature {
        self.stock.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.stock.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.stock.return_type(types)
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Arc::new(self.stock.return_field_from_args(arguments)?.as_ref().clone().with_nullable(true)))
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let mut nulls = None;
        for argument in &call.args {
            match argument {
                ColumnarValue::Scalar(constant) if constant.is_null() => {
                    return Ok(ScalarValue::try_new_null(call.return_type())?.into());
                }
                ColumnarValue::Scalar(_) => {}
                ColumnarValue::Array(values) => {
                    nulls = NullBuffer::union(nulls.as_ref(), values.logical_nulls().as_ref())
                }
            }
        }
        if !are_constants(&call.args) {
            call.args[0] = call.args[0].to_array(call.number_rows)?.into();
        }
        let periods = if self.name == "to_char" { keep_one_of_each_period(&mut call.args) } else { None };
        if let Some((number_rows, places)) = periods {
            let texts = self.stock.invoke_with_args(ScalarFunctionArgs { number_rows, ..call })?;
            return Ok(take(&texts.into_array(number_rows)?, &places, None)?.into());
        }
        let result = self.stock.invoke_with_args(call)?;
        let Some(nulls) = nulls else { return Ok(result) };
        Ok(nullif(&result.into_array(nulls.len())?, &BooleanArray::new(!nulls.inner(), None))?.into())
    }
}
