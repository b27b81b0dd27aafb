//! The quotient of integers under a `floor`, which must not simply cut off its fraction.

use datafusion::arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, Int64Array};
use datafusion::arrow::compute::kernels::numeric;
use datafusion::arrow::compute::{cast, try_binary};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::arrow::error::ArrowError;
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

fn divide_downwards(dividends: &ArrayRef, divisors: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    if dividends.data_type().is_unsigned_integer() {
        return numeric::div(dividends, divisors);
    }
    let (left, right) = (cast(dividends, &DataType::Int64)?, cast(divisors, &DataType::Int64)?);
    let floor = |a: i64, b: i64| Ok(a.div_checked(b)? - i64::from((a % b != 0) & ((a ^ b) < 0)));
    let quotients: Int64Array = try_binary(left.as_primitive::<Int64Type>(), right.as_primitive::<Int64Type>(), floor)?;
    cast(&quotients, dividends.data_type())
}
