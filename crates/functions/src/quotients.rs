//! The quotients of integers that do not simply cut off their fraction.

use datafusion::arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, Float64Array, Int64Array};
use datafusion::arrow::compute::kernels::numeric;
use datafusion::arrow::compute::{cast, try_binary};
use datafusion::arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::arrow::error::ArrowError;
use datafusion::common::internal_err;
use datafusion::logical_expr::ColumnarValue;

use crate::blame::blame;
use crate::simple::{Body, Naming, Simple, as_first, as_result};

/// Rounds down, so that `floor(-1 / 2)` is -1. A third argument may name the columns to show in an error.
pub const FLOOR_DIVIDE: Simple = Simple {
    name: "floor_divide",
    naming: Naming::Infix("/"),
    result: |types| as_first(types.get(..2)?),
    body: Body::Call(|call| {
        let values = ColumnarValue::values_to_arrays(&call.args[..2])?;
        let quotients = divide_downwards(&values[0], &values[1]);
        as_result(quotients.map_err(|it| blame(it.into(), call.args.get(2)))?, &call.args)
    }),
};

/// Divides as doubles do, but fails for a divisor of 0. It too may have a third argument.
pub const FRACTION: Simple = Simple {
    name: "fraction_of_integers",
    naming: Naming::Infix("/"),
    result: |types| types.get(..2).map(|_| DataType::Float64),
    body: Body::Call(|call| {
        let values = ColumnarValue::values_to_arrays(&call.args[..2])?;
        let quotients = divide_as_doubles(&values[0], &values[1]);
        as_result(quotients.map_err(|it| blame(it.into(), call.args.get(2)))?, &call.args)
    }),
};

/// These three go around a divisor, and say what to make of the quotient if both operands turn out to be integers.
pub const FOR_FLOOR: Simple = Simple {
    name: "for_floor",
    naming: Naming::Argument,
    result: as_first,
    body: Body::Call(|_| internal_err!("a quotient was not coerced")),
};
pub const FOR_REFUSAL: Simple = Simple { name: "for_refusal", ..FOR_FLOOR };
pub const FOR_FRACTION: Simple = Simple {
    name: "for_fraction",
    result: |types| as_first(types).map(|it| if it.is_integer() || it.is_null() { DataType::Float64 } else { it }),
    ..FOR_FLOOR
};

fn divide_as_doubles(dividends: &ArrayRef, divisors: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let (left, right) = (cast(dividends, &DataType::Float64)?, cast(divisors, &DataType::Float64)?);
    let divide = |a: f64, b: f64| if b == 0.0 { Err(ArrowError::DivideByZero) } else { Ok(a / b) };
    let quotients: Float64Array =
        try_binary(left.as_primitive::<Float64Type>(), right.as_primitive::<Float64Type>(), divide)?;
    Ok(std::sync::Arc::new(quotients))
}

fn divide_downwards(dividends: &ArrayRef, divisors: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    if dividends.data_type().is_unsigned_integer() {
        return numeric::div(dividends, divisors);
    }
    let (left, right) = (cast(dividends, &DataType::Int64)?, cast(divisors, &DataType::Int64)?);
    let floor = |a: i64, b: i64| Ok(a.div_checked(b)? - i64::from((a % b != 0) & ((a ^ b) < 0)));
    let quotients: Int64Array = try_binary(left.as_primitive::<Int64Type>(), right.as_primitive::<Int64Type>(), floor)?;
    cast(&quotients, dividends.data_type())
}
