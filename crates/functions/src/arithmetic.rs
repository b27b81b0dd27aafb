//! Integer arithmetic that fails on overflow, where DataFusion's wraps.
//!
//! Arrow's checked kernels decide every doubtful case, but they branch on each row. So the common widths first try a
//! loop without branches that ignores NULLs and only notes whether anything overflowed. Its result stands if nothing
//! did; otherwise Arrow computes the batch again, and finds either a real overflow or garbage under a NULL.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, PrimitiveArray};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::kernels::numeric;
use datafusion::arrow::datatypes::{ArrowPrimitiveType, DataType, Field, FieldRef, Int32Type, Int64Type};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, config::ConfigOptions};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ReturnFieldArgs, ScalarFunctionArgs,
    ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::physical_expr_common::datum::apply;

use crate::blame::blame;
use crate::{bounded, numbers, precision, texts};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Operation {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Negate,
}

use Operation::*;

impl Operation {
    fn of(operator: Operator) -> Option<Self> {
        [Add, Subtract, Multiply, Divide, Remainder].into_iter().find(|operation| operation.operator() == operator)
    }

    fn operator(self) -> Operator {
        match self {
            Add => Operator::Plus,
            Subtract | Negate => Operator::Minus,
            Multiply => Operator::Multiply,
            Divide => Operator::Divide,
            Remainder => Operator::Modulo,
        }
    }

    fn function(self) -> ScalarUDF {
        let arguments = if self == Negate { 1 } else { 2 };
        // One more may say what an error is to blame.
        let counts = vec![TypeSignature::Any(arguments), TypeSignature::Any(3)];
        Checked { operation: self, signature: Signature::one_of(counts, Volatility::Immutable) }.into()
    }
}

pub fn functions() -> impl Iterator<Item = Arc<ScalarUDF>> {
    [Add, Subtract, Multiply, Divide, Remainder, Negate].into_iter().map(|operation| Arc::new(operation.function()))
}

/// Replaces integer operators by checked functions, and has the results of wide decimal ones checked, and bounds what
/// can grow. It runs once types are known, and before constants are folded.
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
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match Operation::of(op) {
            Some(operation) if is_integer(&left)? && is_integer(&right)? => {
                Transformed::yes(operation.function().call(vec![*left, *right]))
            }
            Some(_) if precision::may_overflow(&left.get_type(schema)?, op, &right.get_type(schema)?)? => {
                Transformed::yes(precision::CHECKED.call([Expr::BinaryExpr(BinaryExpr { left, op, right })]))
            }
            None if let Some(function) = function_for(op) => Transformed::yes(function.call(vec![*left, *right])),
            _ => Transformed::no(Expr::BinaryExpr(BinaryExpr { left, op, right })),
        },
        // Syntax such as `[a, b]` is planned with DataFusion's own function, not with the one that has its name here.
        Expr::ScalarFunction(call) if let Some(function) = bounded::bound(&call.func) => {
            Transformed::yes(function.call(call.args))
        }
        Expr::Negative(operand) if is_integer(&operand)? => Transformed::yes(Negate.function().call(vec![*operand])),
        other => Transformed::no(other),
    })
}

fn function_for(operator: Operator) -> Option<Arc<ScalarUDF>> {
    match operator {
        Operator::BitwiseShiftLeft => Some(numbers::SHIFT_LEFT.function()),
        Operator::BitwiseShiftRight => Some(numbers::SHIFT_RIGHT.function()),
        Operator::StringConcat => bounded::bound(&texts::CONCATENATE.function()),
        _ => None,
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Checked {
    operation: Operation,
    signature: Signature,
}

impl ScalarUDFImpl for Checked {
    fn name(&self) -> &str {
        match self.operation {
            Add => "checked_add",
            Subtract => "checked_subtract",
            Multiply => "checked_multiply",
            Divide => "checked_divide",
            Remainder => "checked_remainder",
            Negate => "checked_negate",
        }
    }

    /// The operator's own name, because a grouping set finds its columns by name and cannot hold an alias.
    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        let names: Vec<_> = arguments.iter().take(2).map(|argument| argument.schema_name().to_string()).collect();
        Ok(match names.as_slice() {
            [operand] => format!("(- {operand})"),
            _ => names.join(&format!(" {} ", self.operation.operator())),
        })
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        let fields = arguments.arg_fields;
        let nullable = fields.iter().any(|field| field.is_nullable());
        Ok(Arc::new(Field::new(self.name(), fields[0].data_type().clone(), nullable)))
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let kernel = match self.operation {
            Add => numeric::add,
            Subtract => numeric::sub,
            Multiply => numeric::mul,
            Divide => numeric::div,
            Remainder => numeric::rem,
            Negate => return Ok(numeric::neg(&call.args[0].to_array(call.number_rows)?)?.into()),
        };
        let (left, right) = (&call.args[0], &call.args[1]);
        let quick = match (left.data_type(), right.data_type()) {
            (DataType::Int64, DataType::Int64) => try_quickly::<Int64Type>(self.operation, left, right),
            (DataType::Int32, DataType::Int32) => try_quickly::<Int32Type>(self.operation, left, right),
            _ => None,
        };
        let slowly = || apply(left, right, kernel).map_err(|error| blame(error, call.args.get(2)));
        quick.map_or_else(slowly, |result| Ok(result.into()))
    }
}

/// A signed integer whose operations also give an alarm: a number that is negative if they overflowed. Alarms can be
/// combined with `|`, which unlike the processor's flag works on vectors.
trait Word: Copy + Default + Ord + Into<i64> + std::ops::BitOrAssign {
    fn add(self, other: Self) -> (Self, Self);
    fn subtract(self, other: Self) -> (Self, Self);
    fn multiply(self, other: Self) -> (Self, Self);
    fn without_alarm(value: i64) -> (Self, Self);
}

macro_rules! word {
    ($integer:ty) => {
        impl Word for $integer {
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

            fn without_alarm(value: i64) -> (Self, Self) {
                (value as Self, 0)
            }
        }
    };
}

word!(i32);
word!(i64);

fn try_quickly<T>(operation: Operation, left: &ColumnarValue, right: &ColumnarValue) -> Option<ArrayRef>
where
    T: ArrowPrimitiveType<Native: Word>,
{
    let divisor = || Divisor::new(constant::<T>(right)?.into());
    match operation {
        Add => combine::<T>(left, right, Word::add),
        Subtract => combine::<T>(left, right, Word::subtract),
        Multiply => combine::<T>(left, right, Word::multiply),
        Divide => {
            let divisor = divisor()?;
            combine::<T>(left, right, move |value, _| Word::without_alarm(divisor.quotient(value.into())))
        }
        Remainder => {
            let divisor = divisor()?;
            combine::<T>(left, right, move |value, _| Word::without_alarm(divisor.remainder(value.into())))
        }
        Negate => None,
    }
}

fn constant<T: ArrowPrimitiveType>(value: &ColumnarValue) -> Option<T::Native> {
    let ColumnarValue::Scalar(scalar) = value else { return None };
    scalar.to_array().ok()?.as_primitive::<T>().iter().next()?
}

fn combine<T: ArrowPrimitiveType<Native: Word>>(
    left: &ColumnarValue,
    right: &ColumnarValue,
    operate: impl Fn(T::Native, T::Native) -> (T::Native, T::Native),
) -> Option<ArrayRef> {
    use ColumnarValue::{Array, Scalar};
    match (left, right) {
        (Array(left), Array(right)) => {
            let pairs = left.as_primitive::<T>().values().iter().zip(right.as_primitive::<T>().values());
            collect::<T>(pairs.map(|(&a, &b)| operate(a, b)), NullBuffer::union(left.nulls(), right.nulls()))
        }
        (Array(left), Scalar(_)) => {
            let b = constant::<T>(right)?;
            collect::<T>(left.as_primitive::<T>().values().iter().map(|&a| operate(a, b)), left.nulls().cloned())
        }
        (Scalar(_), Array(right)) => {
            let a = constant::<T>(left)?;
            collect::<T>(right.as_primitive::<T>().values().iter().map(|&b| operate(a, b)), right.nulls().cloned())
        }
        (Scalar(_), Scalar(_)) => None,
    }
}

fn collect<T: ArrowPrimitiveType<Native: Word>>(
    results: impl ExactSizeIterator<Item = (T::Native, T::Native)>,
    nulls: Option<NullBuffer>,
) -> Option<ArrayRef> {
    let zero = T::Native::default();
    let mut values = vec![zero; results.len()];
    let mut alarms = zero;
    for (slot, (value, alarm)) in values.iter_mut().zip(results) {
        *slot = value;
        alarms |= alarm;
    }
    (alarms >= zero).then(|| Arc::new(PrimitiveArray::<T>::new(values.into(), nulls)) as ArrayRef)
}

/// Division by a constant of at least 2, as a multiplication and a shift (Granlund and Montgomery, 1994). Smaller
/// constants, among them the two that can fail, are left to Arrow.
#[derive(Clone, Copy)]
struct Divisor {
    value: i64,
    reciprocal: u64,
    shift: u32,
}

impl Divisor {
    fn new(value: i64) -> Option<Self> {
        (value >= 2).then(|| {
            let shift = (value - 1).ilog2();
            Self { value, reciprocal: ((1u128 << (64 + shift)) / value as u128 + 1) as u64, shift }
        })
    }

    fn quotient(self, dividend: i64) -> i64 {
        let high = (u128::from(dividend.unsigned_abs()) * u128::from(self.reciprocal)) >> 64;
        let (magnitude, sign) = ((high as u64 >> self.shift) as i64, dividend >> 63);
        (magnitude ^ sign) - sign
    }

    fn remainder(self, dividend: i64) -> i64 {
        dividend - self.quotient(dividend) * self.value
    }
}
