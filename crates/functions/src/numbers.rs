//! Floats, decimals and bits, where DataFusion's functions or Arrow's casts differ from DuckDB's.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::compute::{binary, try_binary};
use datafusion::arrow::datatypes::DataType::{self, Decimal128, Decimal256, Float32, Float64, Int64, Null};
use datafusion::arrow::datatypes::{
    Decimal128Type, Decimal256Type, Float32Type, Float64Type, Int32Type, Int64Type, i256,
};
use datafusion::arrow::error::ArrowError;
use datafusion::common::Result;

use crate::casts::map_parts;
use crate::simple::{Body::Arrays, Naming, Simple, as_first, cast};

pub(crate) const ALL: [Simple; 14] = [
    ROOM_FOR_HALF,
    LOG,
    TRUNC_FLOAT,
    NOT_NEGATIVE,
    CANONICAL_FLOAT,
    NEAREST_WHOLE,
    ROUND_FLOAT,
    CEIL,
    FLOOR,
    DECIMAL_AS_DOUBLE,
    MEAN,
    SHIFT_LEFT,
    SHIFT_RIGHT,
    XOR,
];

/// One representation for each float that SQL regards as one value: 0.0 for -0.0, and a single NaN. Arrow compares,
/// sorts and hashes floats by their bits, and `inf - inf` has other bits than `'NaN'::double`.
pub const CANONICAL_FLOAT: Simple = Simple {
    name: "canonical_float",
    naming: Naming::Argument,
    result: as_first,
    body: Arrays(|values, _| canonical(&values[0])),
};

pub fn canonical(values: &ArrayRef) -> Result<ArrayRef> {
    // Adding zero changes nothing but -0.0.
    map_parts(values, values.data_type(), |values, data_type| match data_type {
        Float32 => {
            let floats = values.as_primitive::<Float32Type>();
            Ok(Arc::new(floats.unary::<_, Float32Type>(|x| if x.is_nan() { f32::NAN } else { x + 0.0 })))
        }
        _ if data_type.is_floating() => map_floats(values, data_type, |x| if x.is_nan() { f64::NAN } else { x + 0.0 }),
        _ => Ok(values.clone()),
    })
}

/// Zero in place of a negative length, at which DataFusion's `lpad` and `rpad` panic.
pub const NOT_NEGATIVE: Simple = Simple {
    name: "not_negative",
    naming: Naming::Argument,
    result: |_| Some(Int64),
    body: Arrays(|values, _| {
        Ok(Arc::new(
            cast(&values[0], &Int64)?.as_primitive::<Int64Type>().unary::<_, Int64Type>(|length| length.max(0)),
        ))
    }),
};

/// Rounds a number that is to be cast to an integer. A float's half goes to the even number, and a decimal's away from
/// zero.
pub const NEAREST_WHOLE: Simple = Simple {
    name: "nearest_whole",
    naming: Naming::Argument,
    result: whole_type,
    body: Arrays(|values, result| {
        round(&values[0], result, f64::round_ties_even, |x, one| x / one + x % one / (one / 2))
    }),
};

/// `round(float, digits)`. Where scaling by a power of ten overflows, the float has no such digits and stays as it is,
/// or all its digits are rounded away.
pub const ROUND_FLOAT: Simple = Simple {
    name: "round_float",
    naming: Naming::CallOf("round"),
    result: as_first,
    body: Arrays(|values, result| keep_digits(values, result, f32::round, f64::round)),
};

/// `trunc(float, digits)`, which treats an overflow as `round` does.
pub const TRUNC_FLOAT: Simple = Simple {
    name: "trunc_float",
    naming: Naming::CallOf("trunc"),
    result: as_first,
    body: Arrays(|values, result| keep_digits(values, result, f32::trunc, f64::trunc)),
};

fn keep_digits(
    values: &[ArrayRef],
    result: &DataType,
    whole_float: fn(f32) -> f32,
    whole_double: fn(f64) -> f64,
) -> Result<ArrayRef> {
    let (floats, digits) = (cast(&values[0], &Float64)?, cast(&values[1], &DataType::Int32)?);
    let round = |value: f64, digits: i32| {
        let rounded = match result {
            Float32 => f64::from(whole_float(value as f32 * 10_f32.powi(digits)) / 10_f32.powi(digits)),
            _ => whole_double(value * 10_f64.powi(digits)) / 10_f64.powi(digits),
        };
        let fallback = if value.is_finite() && digits < 0 { 0.0 } else { value };
        if rounded.is_finite() { rounded } else { fallback }
    };
    let rounded =
        binary::<Float64Type, Int32Type, _, Float64Type>(floats.as_primitive(), digits.as_primitive(), round)?;
    cast(&(Arc::new(rounded) as ArrayRef), result)
}

/// `log(base, x)`. DataFusion's is a bare quotient of two logarithms, which makes that of 1000 to the base 10 less than 3.
const LOG: Simple = Simple {
    name: "log",
    naming: Naming::Call,
    result: |arguments| {
        (arguments.len() == 2 && arguments.iter().all(|given| given.is_numeric() || *given == Null)).then_some(Float64)
    },
    body: Arrays(|values, _| {
        let (bases, numbers) = (cast(&values[0], &Float64)?, cast(&values[1], &Float64)?);
        let log = |base: f64, number: f64| {
            let quotient = number.log10() / base.log10();
            let whole = quotient.round();
            if base.powf(whole) == number { whole } else { quotient }
        };
        Ok(Arc::new(binary::<Float64Type, Float64Type, _, Float64Type>(
            bases.as_primitive(),
            numbers.as_primitive(),
            log,
        )?))
    }),
};

// DataFusion's `ceil` and `floor` keep a decimal's scale, which leaves no room for the 10 that 9.99 becomes.
const CEIL: Simple = Simple {
    name: "ceil",
    naming: Naming::Call,
    result: whole_type,
    body: Arrays(|values, result| round(&values[0], result, f64::ceil, |x, one| -(-x).div_euclid(one))),
};

const FLOOR: Simple = Simple {
    name: "floor",
    naming: Naming::Call,
    result: whole_type,
    body: Arrays(|values, result| round(&values[0], result, f64::floor, i128::div_euclid)),
};

fn whole_type(arguments: &[DataType]) -> Option<DataType> {
    match *arguments {
        [Decimal128(digits, scale)] => Some(Decimal128(digits, scale.min(0))),
        [Decimal256(_, 1..)] => Some(Decimal128(38, 0)),
        [Float32] => Some(Float32),
        [ref other] => (other.is_numeric() || *other == Null).then_some(Float64),
        _ => None,
    }
}

/// `decimal` is given a decimal's digits, and those of 1 at its scale.
fn round(
    values: &ArrayRef,
    result: &DataType,
    float: fn(f64) -> f64,
    decimal: fn(i128, i128) -> i128,
) -> Result<ArrayRef> {
    match *values.data_type() {
        Decimal128(_, ..=0) => Ok(values.clone()),
        Decimal128(_, scale) => {
            let (decimals, one) = (values.as_primitive::<Decimal128Type>(), 10_i128.pow(scale as u32));
            Ok(Arc::new(decimals.unary::<_, Decimal128Type>(|x| decimal(x, one)).with_data_type(result.clone())))
        }
        // All places but the first are dropped. If they were not zero, neither is that one.
        Decimal256(_, scale @ 1..) => {
            let (ten, tenth) = (i256::from(10), i256::from(10).wrapping_pow(scale as u32 - 1));
            let tenths = values.as_primitive::<Decimal256Type>().unary::<_, Decimal256Type>(|x| {
                let is_hidden = x % tenth != i256::ZERO && x / tenth % ten == i256::ZERO;
                x / tenth + if is_hidden { x.signum() } else { i256::ZERO }
            });
            let tenths: ArrayRef = Arc::new(tenths.with_data_type(Decimal256(76, 1)));
            round(&cast(&tenths, &Decimal128(38, 1))?, result, float, decimal)
        }
        _ => map_floats(values, result, float),
    }
}

fn map_floats(values: &ArrayRef, result: &DataType, change: impl Fn(f64) -> f64) -> Result<ArrayRef> {
    let changed = cast(values, &Float64)?.as_primitive::<Float64Type>().unary::<_, Float64Type>(change);
    cast(&(Arc::new(changed) as ArrayRef), result)
}

/// A cast that leaves other types alone, for where the argument's type is not yet known.
pub const DECIMAL_AS_DOUBLE: Simple = Simple {
    name: "decimal_as_double",
    naming: Naming::Argument,
    result: |arguments| as_first(arguments).map(|given| if given.is_decimal() { Float64 } else { given }),
    body: Arrays(|values, result| match *values[0].data_type() {
        Decimal128(_, scale @ 1..) => {
            let (decimals, one) = (values[0].as_primitive::<Decimal128Type>(), 10_i128.pow(scale as u32) as f64);
            Ok(Arc::new(decimals.unary::<_, Float64Type>(|digits| {
                match digits.unsigned_abs() < 1 << 53 && scale <= 22 {
                    true => digits as i64 as f64 / one,
                    false => nearest_double(digits, scale),
                }
            })))
        }
        _ => cast(&values[0], result),
    }),
};

/// Gives decimals one more place, so that the median between two of them is exact. It leaves other types alone.
pub const ROOM_FOR_HALF: Simple = Simple {
    name: "room_for_half",
    naming: Naming::Argument,
    result: |arguments| {
        Some(match as_first(arguments)? {
            Decimal128(digits, scale @ ..38) => Decimal128(38.min(digits + 1), scale + 1),
            Decimal256(digits, scale @ ..76) => Decimal256(76.min(digits + 1), scale + 1),
            Decimal128(digits, scale) => Decimal256(digits + 1, scale + 1),
            other => other,
        })
    },
    body: Arrays(|values, result| cast(&values[0], result)),
};

/// Arrow divides one double by another. If either is not exact, that rounds twice, and 0.07 need not equal 0.07.
fn nearest_double(digits: i128, scale: i8) -> f64 {
    format!("{digits}e-{scale}").parse().expect("this is a number")
}

/// A sum of decimals divided by their count, as the nearest double.
pub const MEAN: Simple = Simple {
    name: "exact_mean",
    naming: Naming::Call,
    result: |arguments| matches!(arguments, [Decimal128(..), Int64]).then_some(Float64),
    body: Arrays(|values, _| {
        let (sums, counts) = (values[0].as_primitive::<Decimal128Type>(), values[1].as_primitive::<Int64Type>());
        let scale = sums.scale();
        let mean = |sum: i128, count: i64| {
            let (size, count) = (sum.unsigned_abs(), count.max(1) as u128);
            let divisor = 10_u128.checked_pow(scale as u32).and_then(|one| one.checked_mul(count));
            if let Some(divisor) = divisor.filter(|divisor| size.max(*divisor) < 1 << 53) {
                return sum as i64 as f64 / divisor as i64 as f64;
            }
            // Neither is exact as a double, so the quotient is written out, to 38 more places.
            let (step, rest) = (10_u128.pow(19), size % count);
            let (first, second) = (rest * step / count, rest * step % count * step / count);
            let digits = format!("{}.{first:019}{second:019}e{}", size / count, -scale);
            digits.parse::<f64>().expect("this is a number") * sum.signum() as f64
        };
        Ok(Arc::new(binary::<_, _, _, Float64Type>(sums, counts, mean)?))
    }),
};

/// The operator `<<`. It fails if a bit would be lost, where Arrow's wraps.
pub(crate) const SHIFT_LEFT: Simple = Simple {
    name: "checked_shift_left",
    naming: Naming::Infix("<<"),
    result: bits_type,
    body: Arrays(|values, result| {
        combine_bits(values, result, |value, by| match (value, by) {
            (0, 0..) => Some(0),
            (0.., 0..64) => Some(value << by),
            _ => None,
        })
    }),
};

pub(crate) const SHIFT_RIGHT: Simple = Simple {
    name: "checked_shift_right",
    naming: Naming::Infix(">>"),
    result: bits_type,
    body: Arrays(|values, result| {
        combine_bits(values, result, |value, by| Some(if (0..64).contains(&by) { value >> by } else { 0 }))
    }),
};

/// A function, because DataFusion folds the operator's `x ^ x` to 0 even where x is NULL.
const XOR: Simple = Simple {
    name: "xor",
    naming: Naming::Call,
    result: bits_type,
    body: Arrays(|values, result| combine_bits(values, result, |left, right| Some(left ^ right))),
};

fn bits_type(arguments: &[DataType]) -> Option<DataType> {
    let are_integers = arguments.iter().all(|given| given.is_integer() || *given == Null);
    let [left, right] = arguments else { return None };
    are_integers.then(|| if left == right && *left != Null { left.clone() } else { Int64 })
}

/// Works in 128 bits, which hold every integer type shifted by its width.
fn combine_bits(values: &[ArrayRef], result: &DataType, combine: fn(i128, i128) -> Option<i128>) -> Result<ArrayRef> {
    let (left, right) = (cast(&values[0], &Decimal128(38, 0))?, cast(&values[1], &Decimal128(38, 0))?);
    let (left, right) = (left.as_primitive::<Decimal128Type>(), right.as_primitive::<Decimal128Type>());
    let bits = 8 * result.primitive_width().unwrap_or(8) as u32 - u32::from(result.is_signed_integer());
    let combined = try_binary::<_, _, _, Decimal128Type>(left, right, |left, right| {
        let fitting = combine(left, right).filter(|&value| value < 1 << bits);
        fitting
            .ok_or_else(|| ArrowError::ArithmeticOverflow(format!("{left} cannot be shifted by {right} in {result}")))
    })?;
    cast(&(Arc::new(combined.with_data_type(Decimal128(38, 0))) as ArrayRef), result)
}
