//! DataFusion's own functions, with one step of their planning changed.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

pub fn mend(function: &Arc<ScalarUDF>) -> Option<Arc<ScalarUDF>> {
    let flaw = match function.name() {
        "coalesce" | "greatest" | "least" => Flaw::RefusesTextBesideTimes,
        "array_has" => Flaw::SimplifiesWrongly,
        _ => return None,
    };
    Some(Arc::new(Mended { inner: function.clone(), flaw }.into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
enum Flaw {
    /// As in `coalesce(day, '2027-01-04')`.
    RefusesTextBesideTimes,
    /// To an IN list, which gives NULL for a miss if the list holds a NULL.
    SimplifiesWrongly,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Mended {
    inner: Arc<ScalarUDF>,
    flaw: Flaw,
}

impl ScalarUDFImpl for Mended {
    forward_to_inner!();

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let time = types.iter().find(|given| given.is_temporal());
        let as_time = |given| time.filter(|_| DataType::is_string(given)).unwrap_or(given).clone();
        self.inner.coerce_types(&types.iter().map(as_time).collect::<Vec<_>>())
    }

    fn simplify(&self, arguments: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        match self.flaw {
            Flaw::SimplifiesWrongly => Ok(ExprSimplifyResult::Original(arguments)),
            Flaw::RefusesTextBesideTimes => self.inner.simplify(arguments, context),
        }
    }

    fn short_circuits(&self) -> bool {
        self.inner.short_circuits()
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.inner.invoke_with_args(call)
    }
}
