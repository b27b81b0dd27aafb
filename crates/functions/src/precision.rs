//! Decimal arithmetic that fails when its result has more digits than its type.
//!
//! Arrow widens a result's type to hold every outcome, until it reaches the widest. From there on it notices only an
//! overflow of the integer underneath, which has room for a part of one more digit. Those results are checked here.

use datafusion::arrow::array::{Array, ArrayRef, ArrowNativeTypeOp, AsArray};
use datafusion::arrow::datatypes::{
    DataType, Decimal32Type, Decimal64Type, Decimal128Type, Decimal256Type, DecimalType,
};
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::Operator;
use datafusion::logical_expr::type_coercion::binary::BinaryTypeCoercer;

use crate::simple::{Body::Arrays, Naming, Simple, as_first};

pub const CHECKED: Simple =
    Simple { name: "checked_precision", naming: Naming::Argument, result: as_first, body: Arrays(check) };

/// Whether these are decimals, and some of their values give a result that is too long for its type.
pub fn may_overflow(left: &DataType, operator: Operator, right: &DataType) -> Result<bool> {
    let Some(((left_digits, most), (right_digits, _))) = digits(left).zip(digits(right)) else { return Ok(false) };
    Ok(match operator {
        Operator::Multiply => left_digits + right_digits > most,
        Operator::Plus | Operator::Minus | Operator::Divide => {
            let result = BinaryTypeCoercer::new(left, &operator, right).get_result_type()?;
            digits(&result).is_some_and(|(digits, most)| digits == most)
        }
        _ => false,
    })
}

pub fn digits_and_scale(data_type: &DataType) -> Option<(u8, i8)> {
    use DataType::{Decimal32, Decimal64, Decimal128, Decimal256};
    match *data_type {
        Decimal32(digits, scale) | Decimal64(digits, scale) | Decimal128(digits, scale) | Decimal256(digits, scale) => {
            Some((digits, scale))
        }
        _ => None,
    }
}

/// A decimal's precision, and the most that its width allows.
fn digits(data_type: &DataType) -> Option<(u8, u8)> {
    match *data_type {
        DataType::Decimal32(digits, _) => Some((digits, Decimal32Type::MAX_PRECISION)),
        DataType::Decimal64(digits, _) => Some((digits, Decimal64Type::MAX_PRECISION)),
        DataType::Decimal128(digits, _) => Some((digits, Decimal128Type::MAX_PRECISION)),
        DataType::Decimal256(digits, _) => Some((digits, Decimal256Type::MAX_PRECISION)),
        _ => None,
    }
}

fn fits<T: DecimalType>(values: &dyn Array, digits: u8) -> bool {
    let values = values.as_primitive::<T>();
    let most = T::MAX_FOR_EACH_PRECISION[usize::from(digits)];
    let range = most.neg_wrapping()..=most;
    // NULLs are looked at only if a slot is out of range, since it may be garbage under one.
    values.values().iter().all(|value| range.contains(value))
        || values.iter().flatten().all(|value| range.contains(&value))
}

pub fn check(values: &[ArrayRef], result: &DataType) -> Result<ArrayRef> {
    let all_fit = match *result {
        DataType::Decimal32(digits, _) => fits::<Decimal32Type>(&values[0], digits),
        DataType::Decimal64(digits, _) => fits::<Decimal64Type>(&values[0], digits),
        DataType::Decimal128(digits, _) => fits::<Decimal128Type>(&values[0], digits),
        DataType::Decimal256(digits, _) => fits::<Decimal256Type>(&values[0], digits),
        _ => true,
    };
    if all_fit { Ok(values[0].clone()) } else { exec_err!("Arithmetic overflow: a result does not fit in {result}") }
}
