//! Integer arithmetic that fails on overflow, where DataFusion's wraps.
//!
//! Arrow's checked kernels decide every doubtful case, but they branch on each row. So the common widths first try a
//! loop without branches that ignores NULLs and only notes whether anything overflowed. Its result stands if nothing
//! did; otherwise Arrow computes the batch again, and finds either a real overflow or garbage under a NULL.
//! Decimals take the same loop, where it is enough that the operands fit 64 bits.

use std::ops::{BitOr, BitOrAssign};
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Datum, Decimal128Array, PrimitiveArray};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::kernels::numeric;
use datafusion::arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Int32Type, Int64Type};
use datafusion::arrow::error::ArrowError;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, config::ConfigOptions};
use datafusion::logical_expr::Operator::{Divide, Minus, Modulo, Multiply, Plus};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::type_coercion::binary::BinaryTypeCoercer;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ScalarFunctionArgs, ScalarUDF,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::physical_expr_common::datum::apply;

use crate::blame::blame;
use crate::simple::{Body, Naming, Simple, as_first};
use crate::{numbers, precision};

pub const ALL: [Simple; 6] = [ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER, NEGATE];

/// The function for a binary operator. This is a macro because a function pointer cannot capture the operator.
macro_rules! checked {
    ($name:literal, $sign:literal, $operator:expr, $kernel:expr) => {
        Simple {
            name: $name,
            naming: Naming::Infix($sign),
            result: |types| BinaryTypeCoercer::new(types.first()?, &$operator, types.get(1)?).get_result_type().ok(),
            body: Body::Call(|call| compute($operator, $kernel, call)),
        }
    };
}

const ADD: Simple = checked!("checked_add", "+", Plus, numeric::add);
const SUBTRACT: Simple = checked!("checked_subtract", "-", Minus, numeric::sub);
const MULTIPLY: Simple = checked!("checked_multiply", "*", Multiply, numeric::mul);
const DIVIDE: Simple = checked!("checked_divide", "/", Divide, numeric::div);
const REMAINDER: Simple = checked!("checked_remainder", "%", Modulo, numeric::rem);
const NEGATE: Simple = Simple {
    name: "checked_negate",
    naming: Naming::Infix("-"),
    result: as_first,
    body: Body::Arrays(|values, _| Ok(numeric::neg(&values[0])?)),
};

fn checked_for(operator: Operator) -> Option<Simple> {
    let functions = [(Plus, ADD), (Minus, SUBTRACT), (Multiply, MULTIPLY), (Divide, DIVIDE), (Modulo, REMAINDER)];
    functions.into_iter().find(|(known, _)| *known == operator).map(|(_, function)| function)
}

/// Replaces integer operators by checked functions, and has the results of wide decimal ones checked. It runs once
/// types are known, and before constants are folded.
#[derive(Debug)]
pub struct CheckArithmetic;

impl AnalyzerRule for CheckArithmetic {
    fn name(&self) -> &str {
        "check_arithmetic"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(|node| {
            let schema = merge_schema(&node.inputs());
            let names = NamePreserver::new(&node);
            node.map_expressions(|expr| {
                let name = names.save(&expr);
                Ok(expr.transform_up(|expr| check(expr, &schema))?.update_data(|expr| name.restore(expr)))
            })
        })
        .data()
    }
}

fn check(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let is_integer =
        |operand: &Expr| Ok::<_, datafusion::error::DataFusionError>(operand.get_type(schema)?.is_integer());
    Ok(match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match checked_for(op) {
            Some(function) if is_integer(&left)? && is_integer(&right)? => {
                Transformed::yes(function.call([*left, *right]))
            }
            Some(function) => {
                let types = [left.get_type(schema)?, right.get_type(schema)?];
                let result = match (op, &types) {
                    (Plus | Minus | Multiply, [DataType::Decimal128(..), DataType::Decimal128(..)]) => {
                        function.call([*left, *right])
                    }
                    _ => Expr::BinaryExpr(BinaryExpr { left, op, right }),
                };
                let may_overflow = precision::may_overflow(&types[0], op, &types[1])?;
                Transformed::yes(if may_overflow { precision::CHECKED.call([result]) } else { result })
            }
            None if let Some(function) = function_for(op) => Transformed::yes(function.call(vec![*left, *right])),
            _ => Transformed::no(Expr::BinaryExpr(BinaryExpr { left, op, right })),
        },
        Expr::Negative(operand) if is_integer(&operand)? => Transformed::yes(NEGATE.call([*operand])),
        other => Transformed::no(other),
    })
}

fn function_for(operator: Operator) -> Option<Arc<ScalarUDF>> {
    match operator {
        Operator::BitwiseShiftLeft => Some(numbers::SHIFT_LEFT.function()),
        Operator::BitwiseShiftRight => Some(numbers::SHIFT_RIGHT.function()),
        _ => None,
    }
}

/// A third argument may name the columns to show in an error.
fn compute(
    operator: Operator,
    kernel: fn(&dyn Datum, &dyn Datum) -> Result<ArrayRef, ArrowError>,
    call: ScalarFunctionArgs,
) -> Result<ColumnarValue> {
    let (left, right) = (&call.args[0], &call.args[1]);
    let quick = match (left.data_type(), right.data_type()) {
        (DataType::Int64, DataType::Int64) => try_quickly::<Int64Type>(operator, left, right),
        (DataType::Int32, DataType::Int32) => try_quickly::<Int32Type>(operator, left, right),
        (DataType::Decimal128(_, left_scale), DataType::Decimal128(_, right_scale))
            if ![Divide, Modulo].contains(&operator) =>
        {
            let result = try_small_decimals(operator, left, right, [left_scale, right_scale]);
            result.map(|digits| Arc::new(digits.with_data_type(call.return_type().clone())) as _)
        }
        _ => None,
    };
    let kernel = |left: &dyn Datum, right: &dyn Datum| match (kernel(left, right), call.return_type()) {
        // Arrow would show the operands without their points.
        (Err(ArrowError::ArithmeticOverflow(_)), result @ DataType::Decimal128(..)) => {
            Err(ArrowError::ArithmeticOverflow(format!("a result does not fit in {result}")))
        }
        (outcome, _) => outcome,
    };
    let slowly = || apply(left, right, kernel).map_err(|error| blame(error, call.args.get(2)));
    quick.map_or_else(slowly, |result| Ok(result.into()))
}

/// A signed integer whose operations also give an overflow flag, which is a number that is negative if they overflowed.
/// These flags can be combined with `|`, which unlike the processor's own flag works on vectors.
trait FlaggedInteger: Copy + Default + Ord + Into<i64> + BitOrAssign {
    fn add(self, other: Self) -> (Self, Self);
    fn subtract(self, other: Self) -> (Self, Self);
    fn multiply(self, other: Self) -> (Self, Self);
    fn without_overflow(value: i64) -> (Self, Self);
}

macro_rules! flagged_integer {
    ($integer:ty) => {
        impl FlaggedInteger for $integer {
            fn add(self, other: Self) -> (Self, Self) {
                let sum = self.wrapping_add(other);
                (sum, (self ^ sum) & (other ^ sum))
            }

            fn subtract(self, other: Self) -> (Self, Self) {
                let difference = self.wrapping_sub(other);
                (difference, (self ^ other) & (self ^ difference))
            }

            fn multiply(self, other: Self) -> (Self, Self) {
                let (product, overflowed) = self.overflowing_mul(other);
                (product, -Self::from(overflowed))
            }

            fn without_overflow(value: i64) -> (Self, Self) {
                (value as Self, 0)
            }
        }
    };
}

flagged_integer!(i32);
flagged_integer!(i64);

fn try_quickly<T>(operator: Operator, left: &ColumnarValue, right: &ColumnarValue) -> Option<ArrayRef>
where
    T: ArrowPrimitiveType<Native: FlaggedInteger>,
{
    let divisor = || Divisor::new(constant::<T>(right)?.into());
    match operator {
        Plus => combine::<T>(left, right, FlaggedInteger::add),
        Minus => combine::<T>(left, right, FlaggedInteger::subtract),
        Multiply => combine::<T>(left, right, FlaggedInteger::multiply),
        Divide => {
            let divisor = divisor()?;
            combine::<T>(left, right, move |value, _| FlaggedInteger::without_overflow(divisor.quotient(value.into())))
        }
        Modulo => {
            let divisor = divisor()?;
            combine::<T>(left, right, move |value, _| FlaggedInteger::without_overflow(divisor.remainder(value.into())))
        }
        _ => None,
    }
}

/// The result's digits, if those of the operands fit 64 bits, and so cannot overflow 128.
fn try_small_decimals(
    operator: Operator,
    left: &ColumnarValue,
    right: &ColumnarValue,
    scales: [i8; 2],
) -> Option<Decimal128Array> {
    let excess = |&digits: &i128| (digits >> 64) as i64 ^ (digits as i64 >> 63);
    let fits = |operand: &ColumnarValue| match operand {
        ColumnarValue::Array(array) => {
            array.as_primitive::<Decimal128Type>().values().iter().map(excess).fold(0, BitOr::bitor) == 0
        }
        scalar => constant::<Decimal128Type>(scalar).is_some_and(|digits| excess(&digits) == 0),
    };
    let times = |a: i128, b: i64| i128::from(a as i64) * i128::from(b);
    let [to_left, to_right] = scales.map(|scale| 10_i64.checked_pow(scales[0].max(scales[1]).abs_diff(scale).into()));
    let (to_left, to_right) = (to_left?, if operator == Minus { -to_right? } else { to_right? });
    let result = match operator {
        _ if !fits(left) || !fits(right) => None,
        Multiply => combine::<Decimal128Type>(left, right, move |a, b| (times(a, b as i64), 0)),
        _ => combine::<Decimal128Type>(left, right, move |a, b| (times(a, to_left) + times(b, to_right), 0)),
    };
    Some(result?.as_primitive().clone())
}

fn constant<T: ArrowPrimitiveType>(value: &ColumnarValue) -> Option<T::Native> {
    let ColumnarValue::Scalar(scalar) = value else { return None };
    scalar.to_array().ok()?.as_primitive::<T>().iter().next()?
}

fn combine<T: ArrowPrimitiveType<Native: Ord + BitOrAssign>>(
    left: &ColumnarValue,
    right: &ColumnarValue,
    operate: impl Fn(T::Native, T::Native) -> (T::Native, T::Native),
) -> Option<ArrayRef> {
    use ColumnarValue::{Array, Scalar};
    match (left, right) {
        (Array(left), Array(right)) => {
            let pairs = left.as_primitive::<T>().values().iter().zip(right.as_primitive::<T>().values());
            collect::<T>(pairs.map(move |(&a, &b)| operate(a, b)), NullBuffer::union(left.nulls(), right.nulls()))
        }
        (Array(left), Scalar(_)) => {
            let b = constant::<T>(right)?;
            collect::<T>(left.as_primitive::<T>().values().iter().map(move |&a| operate(a, b)), left.nulls().cloned())
        }
        (Scalar(_), Array(right)) => {
            let a = constant::<T>(left)?;
            collect::<T>(right.as_primitive::<T>().values().iter().map(move |&b| operate(a, b)), right.nulls().cloned())
        }
        (Scalar(_), Scalar(_)) => None,
    }
}

fn collect<T: ArrowPrimitiveType<Native: Ord + BitOrAssign>>(
    results: impl ExactSizeIterator<Item = (T::Native, T::Native)>,
    nulls: Option<NullBuffer>,
) -> Option<ArrayRef> {
    let zero = T::Native::default();
    let (rows, mut overflows) = (results.len(), zero);
    let mut values = Vec::with_capacity(rows);
    values.extend(results.map(|(value, overflow)| {
        overflows |= overflow;
        value
    }));
    (overflows >= zero).then(|| Arc::new(PrimitiveArray::<T>::new(values.into(), nulls)) as ArrayRef)
}

/// Division by a constant of at least 2, as a multiplication and a shift (Granlund and Montgomery, 1994). Smaller
/// constants, among them the two that can fail, are left to Arrow.
#[derive(Clone, Copy, PartialEq)]
pub struct Divisor {
    value: i64,
    reciprocal: u64,
    shift: u32,
}

impl Divisor {
    pub fn new(value: i64) -> Option<Self> {
        (value >= 2).then(|| {
            let shift = (value - 1).ilog2();
            Self { value, reciprocal: ((1u128 << (64 + shift)) / value as u128 + 1) as u64, shift }
        })
    }

    pub fn value(self) -> i64 {
        self.value
    }

    #[inline]
    pub fn quotient(self, dividend: i64) -> i64 {
        let high = (u128::from(dividend.unsigned_abs()) * u128::from(self.reciprocal)) >> 64;
        let (magnitude, sign) = ((high as u64 >> self.shift) as i64, dividend >> 63);
        (magnitude ^ sign) - sign
    }

    #[inline]
    pub fn remainder(self, dividend: i64) -> i64 {
        dividend - self.quotient(dividend) * self.value
    }
}
