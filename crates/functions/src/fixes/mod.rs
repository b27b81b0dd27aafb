//! Our fixes for bugs in DataFusion's functions, one file for each. They follow the rules of the `fixes` module in
//! `reweave-sql`.

mod array_has_as_in_list;
mod format_without_fields;
pub mod imprecise_corr;
pub mod min_max_of_floats;
mod overflow_in_round;
mod text_beside_times;

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
pub use format_without_fields::check_time_format;

/// `function` with its fix, if it needs one.
pub fn fixed(function: &Arc<ScalarUDF>) -> Option<Arc<ScalarUDF>> {
    let fix: &'static dyn Fix = match function.name() {
        "array_has" => &array_has_as_in_list::NeverSimplify,
        "coalesce" | "greatest" | "least" => &text_beside_times::ReadAsTime,
        "round" => &overflow_in_round::KeepFinite,
        "to_char" => &format_without_fields::CheckFormat,
        _ => return None,
    };
    Some(Arc::new(Fixed { inner: function.clone(), fix }.into()))
}

/// Replaces one step of a scalar function, and leaves the others to `inner`.
trait Fix: std::fmt::Debug + Sync {
    fn coerce_types(&self, inner: &ScalarUDF, types: &[DataType]) -> Result<Vec<DataType>> {
        inner.coerce_types(types)
    }

    fn simplify(
        &self,
        inner: &ScalarUDF,
        arguments: Vec<Expr>,
        context: &SimplifyContext,
    ) -> Result<ExprSimplifyResult> {
        inner.simplify(arguments, context)
    }

    fn invoke(&self, inner: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        inner.invoke_with_args(call)
    }
}

#[derive(Debug)]
struct Fixed {
    inner: Arc<ScalarUDF>,
    fix: &'static dyn Fix,
}

/// A function has at most one fix, so `inner` alone tells them apart.
impl PartialEq for Fixed {
    fn eq(&self, other: &Self) -> bool {
        self.inner == other.inner
    }
}

impl Eq for Fixed {}

impl std::hash::Hash for Fixed {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.inner.hash(state);
    }
}

impl ScalarUDFImpl for Fixed {
    forward_to_inner!();

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.fix.coerce_types(&self.inner, types)
    }

    fn simplify(&self, arguments: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        self.fix.simplify(&self.inner, arguments, context)
    }

    fn short_circuits(&self) -> bool {
        self.inner.short_circuits()
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.fix.invoke(&self.inner, call)
    }
}
