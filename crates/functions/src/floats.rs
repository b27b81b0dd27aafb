//! Where a float meets an exact number.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use datafusion::arrow::util::display::array_value_to_string;
use datafusion::common::{Result, exec_err};

use crate::casts::{items_of, map_parts, scale};
use crate::simple::{Body::Arrays, Naming, Simple, as_first, cast};

pub(crate) const ALL: [Simple; 3] = [AMONG_INTEGERS, AMONG_NUMBERS, FITS_FLOAT];

/// It holds every integer, and a number between any two.
pub const HALVES: DataType = DataType::Decimal128(21, 1);
const BEYOND_INTEGERS: f64 = 2e19;

/// A decimal that compares with every integer as the float does, or a list of such. NaN is the greatest, as everywhere.
/// With a second argument, a float beyond 2^53 counts as the integer that it is written as.
pub const AMONG_INTEGERS: Simple = Simple {
    name: "among_integers",
    naming: Naming::Argument,
    result: |arguments| Some(in_halves(arguments.first()?)),
    body: Arrays(|values, halves| match values {
        [floats] => map_parts(floats, halves, |floats, _| among_integers(floats, |whole| whole as i128)),
        _ => map_parts(&values[0], halves, |floats, _| among_integers(floats, as_written)),
    }),
};

/// A key that orders integers and floats exactly, each among their like too: the nearest double's rank, and then the distance from it.
/// A second argument means what it does for [`AMONG_INTEGERS`].
pub const AMONG_NUMBERS: Simple = Simple {
    name: "among_numbers",
    naming: Naming::Argument,
    result: |_| Some(DataType::Decimal128(38, 0)),
    body: Arrays(|values, keys| {
        let rank = |double: f64| match double {
            _ if double.is_nan() => 1 << 80,
            _ => double.signum() as i128 * (i128::from(double.abs().to_bits()) << 16),
        };
        let ranks = if values[0].data_type().is_integer() {
            let rank = |whole: i128| rank(whole as f64) + (whole - whole as f64 as i128);
            cast(&values[0], keys)?.as_primitive::<Decimal128Type>().unary::<_, Decimal128Type>(rank)
        } else {
            let is_written = |double: f64| values.len() > 1 && double.abs() < BEYOND_INTEGERS;
            let rank = |it: f64| rank(it) + if is_written(it) { as_written(it) - it as i128 } else { 0 };
            cast(&values[0], &DataType::Float64)?.as_primitive::<Float64Type>().unary(rank)
        };
        Ok(Arc::new(ranks.with_data_type(keys.clone())))
    }),
};

/// The type of a number, or of a list of them, as [`HALVES`].
pub fn in_halves(given: &DataType) -> DataType {
    let mut list = given.clone();
    let Some(items) = items_of(&mut list) else { return HALVES };
    *items = (**items).clone().with_data_type(in_halves(items.data_type())).into();
    list
}

fn as_written(whole: f64) -> i128 {
    // One with as few bits as `pow(2.0, 60)` has not been rounded.
    let is_exact = whole.abs() < 9e15 || f64::from(whole as f32) == whole;
    if is_exact { whole as i128 } else { whole.to_string().parse().unwrap_or(whole as i128) }
}

fn among_integers(values: &ArrayRef, integer: impl Fn(f64) -> i128) -> Result<ArrayRef> {
    let tenths = |float: f64| {
        let float = if float.is_nan() { BEYOND_INTEGERS } else { float.clamp(-BEYOND_INTEGERS, BEYOND_INTEGERS) };
        integer(float.floor()) * 10 + if float.fract() == 0.0 { 0 } else { 5 }
    };
    let doubles = cast(values, &DataType::Float64)?;
    Ok(Arc::new(doubles.as_primitive::<Float64Type>().unary::<_, Decimal128Type>(tenths).with_data_type(HALVES)))
}

/// An exact number, which fails the job if a FLOAT would change any of its digits.
pub const FITS_FLOAT: Simple =
    Simple { name: "fits_float", naming: Naming::Argument, result: as_first, body: Arrays(refuse_long_numbers) };

fn refuse_long_numbers(values: &[ArrayRef], given: &DataType) -> Result<ArrayRef> {
    let places = scale(given).unwrap_or(0).max(0);
    let is_changed = |mut digits: i128| {
        let mut places = i32::from(places);
        while places > 0 && digits % 10 == 0 {
            (digits, places) = (digits / 10, places - 1);
        }
        let unit = 10_f64.powi(places);
        (f64::from((digits as f64 / unit) as f32) * unit).round() as i128 != digits
    };
    let numbers = cast(&values[0], &DataType::Decimal128(38, places))?;
    let changed = numbers.as_primitive::<Decimal128Type>().iter().position(|it| it.is_some_and(is_changed));
    let Some(row) = changed else { return Ok(values[0].clone()) };
    let value = array_value_to_string(&values[0], row)?;
    exec_err!("arithmetic with a FLOAT would round {value} to about seven digits; CAST the FLOAT to DOUBLE")
}
