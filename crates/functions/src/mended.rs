//! DataFusion's own functions, with one step changed.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Float64Array, StringArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use crate::times::check_time_format;

pub fn mend(function: &Arc<ScalarUDF>) -> Option<Arc<ScalarUDF>> {
    let flaw = match function.name() {
        "coalesce" | "greatest" | "least" => Flaw::RefusesTextBesideTimes,
        "array_has" => Flaw::SimplifiesWrongly,
        "lower" | "upper" => Flaw::ChangesLength,
        "round" => Flaw::Overflows,
        "to_char" => Flaw::TakesAnyFormat,
        _ => return None,
    };
    Some(Arc::new(Mended { inner: function.clone(), flaw }.into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
enum Flaw {
    /// As in `coalesce(day, '2027-01-04')`.
    RefusesTextBesideTimes,
    /// To an IN list, which gives NULL for a miss if the list holds a NULL.
    SimplifiesWrongly,
    /// It multiplies a float by a power of ten on the way, and so can give infinity or NaN.
    Overflows,
    /// `ß` becomes `SS`, and a sigma depends on its place. DuckDB and PostgreSQL change one letter into one.
    ChangesLength,
    /// It returns a format in another language's notation as it stands.
    TakesAnyFormat,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Mended {
    inner: Arc<ScalarUDF>,
    flaw: Flaw,
}

impl ScalarUDFImpl for Mended {
    forward_to_inner!();

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let time = types.iter().find(|given| given.is_temporal());
        let as_time = |given| time.filter(|_| DataType::is_string(given)).unwrap_or(given).clone();
        self.inner.coerce_types(&types.iter().map(as_time).collect::<Vec<_>>())
    }

    fn simplify(&self, arguments: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        match self.flaw {
            Flaw::SimplifiesWrongly => Ok(ExprSimplifyResult::Original(arguments)),
            _ => self.inner.simplify(arguments, context),
        }
    }

    fn short_circuits(&self) -> bool {
        self.inner.short_circuits()
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        match &call.args[..] {
            [value, digits] if self.flaw == Flaw::Overflows && value.data_type().is_floating() => {
                let (value, digits) = (value.clone(), digits.clone());
                without_overflow(self.inner.invoke_with_args(call)?, value, digits)
            }
            [texts] if self.flaw == Flaw::ChangesLength => {
                let texts = texts.cast_to(&DataType::Utf8, None)?.into_array(1)?;
                if texts.as_string::<i32>().is_ascii() {
                    return self.inner.invoke_with_args(call);
                }
                let change = if self.name() == "upper" { capital } else { small };
                let changed =
                    texts.as_string::<i32>().iter().map(|text| Some(text?.chars().map(change).collect::<String>()));
                shaped_like(&call.args[0], cast(&changed.collect::<StringArray>(), call.return_type())?)
            }
            [_, formats] if self.flaw == Flaw::TakesAnyFormat => {
                let formats = formats.cast_to(&DataType::Utf8, None)?.into_array(1)?;
                formats.as_string::<i32>().iter().flatten().try_for_each(check_time_format)?;
                self.inner.invoke_with_args(call)
            }
            _ => self.inner.invoke_with_args(call),
        }
    }
}

fn capital(letter: char) -> char {
    let mut capitals = letter.to_uppercase();
    match (letter, capitals.next(), capitals.next()) {
        ('ß', ..) => 'ẞ',
        (_, Some(only), None) => only,
        _ => letter,
    }
}

/// Only `İ` has more than one, of which the second is its dot.
fn small(letter: char) -> char {
    letter.to_lowercase().next().unwrap_or(letter)
}

fn shaped_like(model: &ColumnarValue, values: ArrayRef) -> Result<ColumnarValue> {
    Ok(match model {
        ColumnarValue::Array(_) => values.into(),
        ColumnarValue::Scalar(_) => ScalarValue::try_from_array(&values, 0)?.into(),
    })
}

/// With that many digits a float stays as it is, and with that few it is zero.
fn without_overflow(rounded: ColumnarValue, value: ColumnarValue, digits: ColumnarValue) -> Result<ColumnarValue> {
    let (result_type, rows) = (rounded.data_type(), if let ColumnarValue::Array(it) = &rounded { it.len() } else { 1 });
    let doubles = |values: &ColumnarValue| -> Result<Float64Array> {
        Ok(cast(&values.to_array(rows)?, &DataType::Float64)?.as_primitive().clone())
    };
    let results = doubles(&rounded)?;
    if results.values().iter().all(|result| result.is_finite()) {
        return Ok(rounded);
    }
    let (value, digits) = (doubles(&value)?, doubles(&digits)?);
    let mend = |row: usize, result: f64| match value.value(row) {
        _ if result.is_finite() => result,
        value if value.is_finite() && digits.value(row) < 0.0 => 0.0,
        value => value,
    };
    let mended: Float64Array = results.iter().enumerate().map(|(row, result)| Some(mend(row, result?))).collect();
    shaped_like(&rounded, cast(&mended, &result_type)?)
}
