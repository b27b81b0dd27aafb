//! Functions that return their argument, and only change how DataFusion plans it, or check it.

use std::sync::Arc;

use datafusion::arrow::array::AsArray;
use datafusion::arrow::compute::max;
use datafusion::arrow::datatypes::{DataType, FieldRef, Int64Type};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};

use crate::numbers::DECIMAL_AS_DOUBLE;
use crate::simple::{Body::Arrays, Naming, Simple, as_first};

/// A subquery's value, given with the number of rows that it had.
pub const OF_ONE_ROW: Simple = Simple {
    name: "of_one_row",
    naming: Naming::Call,
    result: as_first,
    body: Arrays(|values, _| match values.last().and_then(|counts| max(counts.as_primitive_opt::<Int64Type>()?)) {
        Some(2..) => exec_err!("a subquery that is used as a value gave more than one row"),
        _ => Ok(values[0].clone()),
    }),
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Marker {
    /// It never passes for a constant.
    Sealed,
    /// A call is named by its argument in full, with casts and brackets. A second argument is a number that makes the
    /// name unique, and a third is the name once it is settled. The simplifier removes the call.
    SpelledOut,
    /// The call's type says that it may be NULL, whatever its argument's says.
    Nullable,
    /// For a row whose value fails, a task takes the second argument, which is a constant of the same type.
    OrElse,
    /// The dividend of a `//`, which is planned as a `/`. The simplifier removes the call.
    Whole,
}

impl Marker {
    pub fn around(self, value: Expr) -> Expr {
        self.function().call(vec![value])
    }

    pub fn function(self) -> Arc<ScalarUDF> {
        let signature = match self {
            Marker::SpelledOut => Signature::variadic_any(Volatility::Immutable),
            Marker::OrElse => Signature::any(2, Volatility::Immutable),
            _ => Signature::any(1, Volatility::Immutable),
        };
        Arc::new(Marked(self, signature).into())
    }

    /// Takes this marker off `expr`, if it is around it.
    pub fn remove(self, expr: Expr) -> Transformed<Expr> {
        match expr {
            Expr::ScalarFunction(mut call)
                if call.func.inner().downcast_ref::<Marked>().is_some_and(|it| it.0 == self) =>
            {
                Transformed::yes(call.args.remove(0))
            }
            other => Transformed::no(other),
        }
    }
}

/// Whether its last operand has brackets that DataFusion never writes, as in `a - (b - c)` and `NOT (a AND b)`.
pub fn has_unwritten_brackets(expr: &Expr) -> bool {
    match expr {
        Expr::BinaryExpr(outer) => {
            matches!(&*outer.right, Expr::BinaryExpr(inner) if inner.op.precedence() == outer.op.precedence())
        }
        Expr::Not(operand) => matches!(&**operand, Expr::BinaryExpr(inner) if inner.op.is_logic_operator()),
        _ => false,
    }
}

/// A call whose name is then struck out leaves its brackets.
fn in_full(value: Expr) -> Result<String> {
    let bracket = |part: Expr| {
        let mut part = Marker::SpelledOut.remove(part).data;
        if has_unwritten_brackets(&part)
            && let Expr::BinaryExpr(BinaryExpr { right: operand, .. }) | Expr::Not(operand) = &mut part
        {
            **operand = DECIMAL_AS_DOUBLE.call([std::mem::take(operand.as_mut())]);
        }
        Ok(Transformed::yes(part))
    };
    Ok(value.transform_up(bracket)?.data.to_string().replace(DECIMAL_AS_DOUBLE.name, ""))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Marked(Marker, Signature);

impl ScalarUDFImpl for Marked {
    fn name(&self) -> &str {
        match self.0 {
            Marker::Sealed => "sealed",
            Marker::SpelledOut => "spelled_out",
            Marker::Nullable => "nullable",
            Marker::OrElse => "or_else",
            Marker::Whole => "whole",
        }
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        Ok(match self.0 {
            Marker::Sealed | Marker::Nullable => arguments[0].schema_name().to_string(),
            Marker::OrElse => format!("or_else({}, {})", arguments[0].schema_name(), arguments[1]),
            Marker::Whole => format!("whole({})", arguments[0].schema_name()),
            Marker::SpelledOut => match arguments {
                [_, _, Expr::Literal(name, _)] => name.to_string(),
                [value, Expr::Literal(number, _)] => format!("{}__ǂunique_{number}", in_full(value.clone())?),
                _ => in_full(arguments[0].clone())?,
            },
        })
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        let field = &arguments.arg_fields[0];
        let adds_nulls = matches!(self.0, Marker::Nullable | Marker::OrElse);
        Ok(if adds_nulls { Arc::new((**field).clone().with_nullable(true)) } else { field.clone() })
    }

    fn simplify(&self, mut arguments: Vec<Expr>, _: &SimplifyContext) -> Result<ExprSimplifyResult> {
        Ok(match self.0 {
            Marker::Sealed | Marker::Nullable | Marker::OrElse => ExprSimplifyResult::Original(arguments),
            Marker::SpelledOut | Marker::Whole => ExprSimplifyResult::Simplified(arguments.remove(0)),
        })
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let value = call.args.remove(0);
        Ok(if self.0 == Marker::Sealed { value.into_array(call.number_rows)?.into() } else { value })
    }
}
