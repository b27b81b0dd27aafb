//! The functions that make a value as long as a number says, such as `repeat`, with a limit on what one call makes.
//!
//! A function allocates its whole result before any operator can count it, and the coordinator calls it too, to fold
//! constants. So the size is foreseen from the arguments.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use datafusion::arrow::compute::{cast, kernels::length::length};
use datafusion::arrow::datatypes::{DataType, FieldRef, Float64Type, IntervalMonthDayNanoType, TimeUnit};
use datafusion::common::{Result, exec_err};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

const MIB: f64 = (1 << 20) as f64;
const BATCH_BYTES: f64 = 128.0 * MIB;
/// A constant is copied into every plan, and into the job log.
const CONSTANT_BYTES: f64 = MIB;

pub fn functions(state: &SessionState) -> Result<Vec<Arc<ScalarUDF>>> {
    let names = ["repeat", "lpad", "rpad", "array_repeat", "array_resize", "range", "generate_series"];
    names.into_iter().map(|name| Ok(Arc::new(Bounded(state.udf(name)?).into()))).collect()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Bounded(Arc<ScalarUDF>);

impl ScalarUDFImpl for Bounded {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(arguments)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let is_constant = call.args.iter().all(|argument| matches!(argument, ColumnarValue::Scalar(_)));
        let (rows, limit) = if is_constant { (1, CONSTANT_BYTES) } else { (call.number_rows, BATCH_BYTES) };
        let bytes = self.foresee(&call.args, rows)?;
        if bytes > limit {
            let (name, asked, limit) = (self.name(), (bytes / MIB).ceil(), limit / MIB);
            return exec_err!("{name} would need {asked} MiB of memory for {rows} row(s), and may use {limit}");
        }
        self.0.invoke_with_args(call)
    }
}

impl Bounded {
    /// Roughly how many bytes the result will have.
    fn foresee(&self, arguments: &[ColumnarValue], rows: usize) -> Result<f64> {
        let column = |index: usize, read: fn(&ArrayRef) -> Result<Float64Array>| {
            let values = match &arguments[index] {
                ColumnarValue::Array(array) => read(array)?,
                ColumnarValue::Scalar(value) => read(&value.to_array()?)?,
            };
            Result::<Vec<_>>::Ok(values.iter().cycle().take(rows).map(|value| value.unwrap_or(f64::NAN)).collect())
        };
        let pairwise = |left: Vec<f64>, right: Vec<f64>, combine: fn(f64, f64) -> f64| -> Vec<f64> {
            left.into_iter().zip(right).map(|(left, right)| combine(left, right)).collect()
        };
        let every_row = |number| vec![number; rows];
        let (counts, widths) = match (self.name(), arguments.len()) {
            ("lpad" | "rpad", _) => (column(1, numbers)?, every_row(1.0)),
            ("repeat" | "array_repeat", _) => (column(1, numbers)?, column(0, widths)?),
            ("array_resize", 3) => (column(1, numbers)?, column(2, widths)?),
            ("array_resize", _) => (column(1, numbers)?, every_row(8.0)),
            (_, 1) => (column(0, numbers)?, every_row(8.0)),
            (_, given) => {
                let spans = pairwise(column(0, numbers)?, column(1, numbers)?, |start, end| end - start);
                let steps = if given == 3 { column(2, numbers)? } else { every_row(1.0) };
                (pairwise(spans, steps, |span, step| span / step), every_row(8.0))
            }
        };
        // Nulls, negative counts and steps of zero make nothing.
        let sizes = pairwise(counts, widths, |count, width| count * width);
        Ok(sizes.into_iter().filter(|size| size.is_finite() && *size > 0.0).sum())
    }
}

/// Times and intervals count in seconds.
fn numbers(array: &ArrayRef) -> Result<Float64Array> {
    let array = match array.data_type() {
        DataType::Interval(_) => {
            let Some(intervals) = array.as_primitive_opt::<IntervalMonthDayNanoType>() else {
                return Ok(Float64Array::new_null(array.len()));
            };
            let days = |months, days| f64::from(months) * 30.0 + f64::from(days);
            return Ok(intervals.unary(|it| days(it.months, it.days) * 86_400.0 + it.nanoseconds as f64 / 1e9));
        }
        DataType::Date32 | DataType::Date64 | DataType::Timestamp(..) => {
            let micros = cast(&cast(array, &DataType::Timestamp(TimeUnit::Microsecond, None))?, &DataType::Int64)?;
            return Ok(numbers(&micros)?.unary(|micros| micros / 1e6));
        }
        _ => cast(array, &DataType::Float64)?,
    };
    Ok(array.as_primitive::<Float64Type>().clone())
}

/// The bytes of each value, or their average where a value has no length of its own.
fn widths(array: &ArrayRef) -> Result<Float64Array> {
    if array.data_type().is_string() {
        return numbers(&length(array)?);
    }
    let average = array.to_data().get_slice_memory_size()? as f64 / array.len().max(1) as f64;
    Ok(Float64Array::from_value(average.max(1.0), array.len()))
}
