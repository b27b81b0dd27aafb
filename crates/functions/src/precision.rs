//! Decimal arithmetic that fails when its result has more digits than its type.
//!
//! Arrow widens a result's type to hold every outcome, until it reaches the widest. From there on it notices only an
//! overflow of the integer underneath, which has room for a part of one more digit. Those results are checked here.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrowNativeTypeOp, AsArray};
use datafusion::arrow::datatypes::{
    DataType, Decimal32Type, Decimal64Type, Decimal128Type, Decimal256Type, DecimalType, Field, FieldRef,
};
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::type_coercion::binary::BinaryTypeCoercer;
use datafusion::logical_expr::{
    ColumnarValue, Expr, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

pub fn function() -> Arc<ScalarUDF> {
    Arc::new(CheckedPrecision(Signature::any(1, Volatility::Immutable)).into())
}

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

#[derive(Debug, PartialEq, Eq, Hash)]
struct CheckedPrecision(Signature);

impl ScalarUDFImpl for CheckedPrecision {
    fn name(&self) -> &str {
        "checked_precision"
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        Ok(arguments[0].schema_name().to_string())
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        let field = &arguments.arg_fields[0];
        Ok(Arc::new(Field::new(self.name(), field.data_type().clone(), field.is_nullable())))
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = call.args[0].to_array(1)?;
        let all_fit = match *values.data_type() {
            DataType::Decimal32(digits, _) => fits::<Decimal32Type>(&values, digits),
            DataType::Decimal64(digits, _) => fits::<Decimal64Type>(&values, digits),
            DataType::Decimal128(digits, _) => fits::<Decimal128Type>(&values, digits),
            DataType::Decimal256(digits, _) => fits::<Decimal256Type>(&values, digits),
            _ => true,
        };
        if !all_fit {
            return exec_err!("Arithmetic overflow: a result does not fit in {}", values.data_type());
        }
        Ok(call.args[0].clone())
    }
}
