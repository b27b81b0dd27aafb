//! Functions that return their argument, and only change how DataFusion plans it, or check it.

use std::sync::Arc;

use datafusion::arrow::array::AsArray;
use datafusion::arrow::compute::max;
use datafusion::arrow::datatypes::{DataType, FieldRef, Int64Type};
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use crate::numbers::DECIMAL_AS_DOUBLE;
use crate::simple::{Naming, Simple, as_first};

/// A subquery's value, given with the number of rows that it had.
pub const OF_ONE_ROW: Simple = Simple {
    name: "of_one_row",
    naming: Naming::Call,
    result: as_first,
    body: |values, _| match values.last().and_then(|counts| max(counts.as_primitive_opt::<Int64Type>()?)) {
        Some(2..) => exec_err!("a subquery that is used as a value gave more than one row"),
        _ => Ok(values[0].clone()),
    },
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Marker {
    /// The simplifier works on its argument, but cannot combine it with anything outside.
    Opaque,
    /// Like `Opaque`, but stays in the plan, so that pruning cannot see through it either. It never passes for a
    /// constant.
    Sealed,
    /// Is named by its argument in full, with casts and brackets. The simplifier removes it.
    SpelledOut,
}

impl Marker {
    pub fn around(self, value: Expr) -> Expr {
        self.function().call(vec![value])
    }

    pub(crate) fn function(self) -> Arc<ScalarUDF> {
        Arc::new(Marked(self, Signature::any(1, Volatility::Immutable)).into())
    }

    pub fn is_around(self, expr: &Expr) -> bool {
        let Expr::ScalarFunction(call) = expr else { return false };
        call.func.inner().downcast_ref::<Marked>().is_some_and(|marked| marked.0 == self)
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Marked(Marker, Signature);

impl ScalarUDFImpl for Marked {
    fn name(&self) -> &str {
        match self.0 {
            Marker::Opaque => "opaque",
            Marker::Sealed => "sealed",
            Marker::SpelledOut => "spelled_out",
        }
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        Ok(match self.0 {
            Marker::Opaque | Marker::Sealed => arguments[0].schema_name().to_string(),
            Marker::SpelledOut => arguments[0].to_string().replace(DECIMAL_AS_DOUBLE.name, ""),
        })
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Arc::clone(&arguments.arg_fields[0]))
    }

    fn simplify(&self, mut arguments: Vec<Expr>, _: &SimplifyContext) -> Result<ExprSimplifyResult> {
        Ok(match self.0 {
            Marker::Opaque | Marker::Sealed => ExprSimplifyResult::Original(arguments),
            Marker::SpelledOut => ExprSimplifyResult::Simplified(arguments.remove(0)),
        })
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let value = call.args.remove(0);
        Ok(if self.0 == Marker::Sealed { value.into_array(call.number_rows)?.into() } else { value })
    }
}
