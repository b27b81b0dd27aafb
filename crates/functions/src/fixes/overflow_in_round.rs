//! DataFusion's `round` multiplies a float by a power of ten on the way, and so can turn a number into infinity or NaN.
//!
//! With that many digits a float stays as it is, and with that few it is zero.

use datafusion::arrow::array::{AsArray, Float64Array};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF};

#[derive(Debug)]
pub struct KeepFinite;

impl super::Fix for KeepFinite {
    fn invoke(&self, inner: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arguments = call.args.clone();
        match (&arguments[..], inner.invoke_with_args(call)?) {
            ([value, digits], rounded) if value.data_type().is_floating() => without_overflow(rounded, value, digits),
            (_, rounded) => Ok(rounded),
        }
    }
}

fn without_overflow(rounded: ColumnarValue, value: &ColumnarValue, digits: &ColumnarValue) -> Result<ColumnarValue> {
    let (result_type, rows) = (rounded.data_type(), if let ColumnarValue::Array(it) = &rounded { it.len() } else { 1 });
    let doubles = |values: &ColumnarValue| -> Result<Float64Array> {
        Ok(cast(&values.to_array(rows)?, &DataType::Float64)?.as_primitive().clone())
    };
    let results = doubles(&rounded)?;
    if results.values().iter().all(|result| result.is_finite()) {
        return Ok(rounded);
    }
    let (value, digits) = (doubles(value)?, doubles(digits)?);
    let mend = |row: usize, result: f64| match value.value(row) {
        _ if result.is_finite() => result,
        value if value.is_finite() && digits.value(row) < 0.0 => 0.0,
        value => value,
    };
    let mended: Float64Array = results.iter().enumerate().map(|(row, result)| Some(mend(row, result?))).collect();
    let mended = cast(&mended, &result_type)?;
    Ok(if let ColumnarValue::Array(_) = rounded {
        mended.into()
    } else {
        ScalarValue::try_from_array(&mended, 0)?.into()
    })
}

#[cfg(test)]
#[tokio::test]
async fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT round(1e300, 20)", "inf", "1e300").await;
}
