//! The names and types of `percentile_disc` and `mode`, which DataFusion lacks. They have no accumulators, because
//! `reweave-sql` rewrites them as windows and plain aggregates.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, not_impl_err, plan_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};

pub fn functions() -> [Arc<AggregateUDF>; 2] {
    let signature = Signature::user_defined(Volatility::Immutable);
    ["percentile_disc", "mode"].map(|name| Arc::new(Rewritten { name, signature: signature.clone() }.into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Rewritten {
    name: &'static str,
    signature: Signature,
}

impl AggregateUDFImpl for Rewritten {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        match (self.name, arguments) {
            ("mode", [value]) if !value.is_nested() => Ok(vec![value.clone()]),
            ("mode", _) => plan_err!("mode takes one plain value"),
            (_, [value, fraction]) if !value.is_nested() && fraction.is_numeric() => {
                Ok(vec![value.clone(), DataType::Float64])
            }
            _ => plan_err!("percentile_disc takes a plain value and a fraction"),
        }
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn supports_within_group_clause(&self) -> bool {
        true
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        not_impl_err!("{} works only over a group or a whole partition", self.name)
    }
}
