//! The functions whose result can be much larger than an argument, held to the thread's [budget](crate::budget).
//!
//! A function allocates its whole result before anything can count it, so its size is foreseen from the arguments.
//! The forecast may be far too high. That costs only shorter batches, unless the rows are huge.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use datafusion::arrow::compute::{cast, kernels::length::length};
use datafusion::arrow::datatypes::{
    DataType, FieldRef, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit,
};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use crate::budget;
use crate::simple::are_constants;

/// How a result's size follows from the arguments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Growth {
    /// Their sizes added up, times this.
    Sum(u8),
    /// This argument may be put in at every byte of the first.
    AtEveryByte(usize),
    /// The first is put between all the others.
    Between,
    /// The second counts copies of this one, if it is given.
    Copies(usize),
    Series,
}

fn growth(name: &str) -> Option<Growth> {
    Some(match name {
        "concatenate" | "concat" | "overlay" | "make_array" | "array_concat" | "array_append" | "array_prepend" => {
            Growth::Sum(1)
        }
        "array_union" | "array_replace" | "arrays_zip" => Growth::Sum(1),
        "encode" | "translate" | "string_to_array" | "split" | "to_char" => Growth::Sum(5),
        "replace" | "regexp_replace" | "array_replace_n" | "array_replace_all" => Growth::AtEveryByte(2),
        "array_to_string" => Growth::AtEveryByte(1),
        "concat_ws" => Growth::Between,
        "repeat" | "array_repeat" => Growth::Copies(0),
        "lpad" | "rpad" | "array_resize" => Growth::Copies(2),
        "range" | "generate_series" => Growth::Series,
        _ => return None,
    })
}

/// `function` with its bound, if it needs one and has none yet.
pub fn bound(function: &Arc<ScalarUDF>) -> Option<Arc<ScalarUDF>> {
    let growth = growth(function.name()).filter(|_| !function.inner().is::<Bounded>())?;
    Some(Arc::new(Bounded { inner: function.clone(), growth }.into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Bounded {
    inner: Arc<ScalarUDF>,
    growth: Growth,
}

impl ScalarUDFImpl for Bounded {
    forward_to_inner!();

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.inner.coerce_types(types)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let is_constant = are_constants(&call.args);
        let rows = if is_constant { 1 } else { call.number_rows };
        let bytes = self.foresee(&call.args, rows)? as usize;
        // Counts that ask for megabytes in every row are a mistake, and shorter batches would spend hours on it.
        let is_mistake = matches!(self.growth, Growth::Copies(_) | Growth::Series) && bytes > rows << 20;
        match budget::demand(self.name(), bytes) {
            Err(refusal) if is_mistake => return exec_err!("{}", refusal.message()),
            outcome => outcome?,
        }
        let result = self.inner.invoke_with_args(ScalarFunctionArgs { number_rows: rows, ..call })?.into_array(rows)?;
        if is_constant {
            budget::count_constant(self.name(), bytes_of(&result)? as usize)?;
            return Ok(ScalarValue::try_from_array(&result, 0)?.into());
        }
        budget::count_result(&result);
        Ok(result.into())
    }
}

impl Bounded {
    /// Roughly the most bytes that the result can have.
    fn foresee(&self, arguments: &[ColumnarValue], rows: usize) -> Result<f64> {
        let mut sizes = vec![0.0; rows];
        // A NULL counts as 0, and an argument that is not given changes nothing.
        let mut take = |index: usize, read: fn(&ArrayRef) -> Result<Float64Array>, combine: fn(f64, f64) -> f64| {
            let values = match arguments.get(index) {
                Some(ColumnarValue::Array(array)) => read(array)?,
                Some(ColumnarValue::Scalar(value)) => read(&value.to_array()?)?,
                None => return Ok(()),
            };
            let values = values.iter().map(Option::unwrap_or_default).cycle();
            sizes.iter_mut().zip(values).for_each(|(size, value)| *size = combine(*size, value));
            Result::<()>::Ok(())
        };
        let (add, multiply) = (|size, more| size + more, |size, factor: f64| size * factor.max(1.0));
        let factor = match self.growth {
            Growth::Sum(factor) => {
                (0..arguments.len()).try_for_each(|index| take(index, widths, add)).map(|()| factor.into())?
            }
            Growth::AtEveryByte(index) => {
                take(0, widths, |_, width| width + 1.0)?;
                take(index, widths, multiply)?;
                2.0
            }
            Growth::Between => {
                (1..arguments.len()).try_for_each(|index| take(0, widths, add).and(take(index, widths, add)))?;
                1.0
            }
            Growth::Copies(index) => {
                take(1, numbers, add)?;
                take(index, widths, multiply)?;
                if index < arguments.len() { 1.0 } else { 8.0 }
            }
            Growth::Series => {
                take(0, numbers, add)?;
                take(1, numbers, |start, end| end - start)?;
                take(2, numbers, |span, step| span / step)?;
                8.0
            }
        };
        // Negative counts and steps of zero make nothing.
        Ok(factor * sizes.into_iter().filter(|size| size.is_finite() && *size > 0.0).sum::<f64>())
    }
}

/// Times and intervals count in seconds.
fn numbers(array: &ArrayRef) -> Result<Float64Array> {
    let array = match array.data_type() {
        DataType::Interval(_) => {
            let Some(intervals) = array.as_primitive_opt::<IntervalMonthDayNanoType>() else {
                return Ok(Float64Array::new_null(array.len()));
            };
            return intervals.iter().map(|step| step.map(seconds_of_step).transpose()).collect();
        }
        DataType::Date32 | DataType::Date64 | DataType::Timestamp(..) => {
            let micros = cast(&cast(array, &DataType::Timestamp(TimeUnit::Microsecond, None))?, &DataType::Int64)?;
            return Ok(numbers(&micros)?.unary(|micros| micros / 1e6));
        }
        _ => cast(array, &DataType::Float64)?,
    };
    Ok(array.as_primitive::<Float64Type>().clone())
}

/// A series of dates ignores the hours of its step. And one that steps by `1 month -30 days` may never end.
fn seconds_of_step(step: IntervalMonthDayNano) -> Result<f64> {
    let parts = [f64::from(step.months) * 30.0, f64::from(step.days), step.nanoseconds as f64];
    if parts.iter().any(|part| *part < 0.0) && parts.iter().any(|part| *part > 0.0) {
        return exec_err!("the step of a series cannot have both positive and negative parts");
    }
    let days = parts[0] + parts[1];
    Ok(if days == 0.0 { parts[2] / 1e9 } else { days * 86_400.0 })
}

/// The bytes of each value, or their average where a value has no length of its own.
fn widths(array: &ArrayRef) -> Result<Float64Array> {
    let average = |values: &ArrayRef| Result::<f64>::Ok((bytes_of(values)? / values.len().max(1) as f64).max(1.0));
    if let Some(lists) = array.as_list_opt::<i32>() {
        let item = average(lists.values())?;
        return Ok(numbers(&length(array)?)?.unary(|items| items * item));
    }
    if array.data_type().is_string() {
        return numbers(&length(array)?);
    }
    Ok(Float64Array::from_value(average(array)?, array.len()))
}

fn bytes_of(array: &ArrayRef) -> Result<f64> {
    Ok(array.to_data().get_slice_memory_size()? as f64)
}
