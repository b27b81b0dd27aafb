//! For many groups, DataFusion's `corr` subtracts sums of squares. That leaves only noise where values are large and
//! close, as times in seconds are.
//!
//! This `corr` always uses its accumulator for a single group, which keeps means instead.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::functions_aggregate::correlation::Correlation;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};

pub fn function() -> Arc<AggregateUDF> {
    Arc::new(ByMeans(Correlation::new()).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ByMeans(Correlation);

impl AggregateUDFImpl for ByMeans {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(arguments)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(arguments)
    }
}

#[cfg(test)]
#[tokio::test]
async fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT round(corr(value + 1e9, value % 3 + 1e9), 2) FROM range(6) GROUP BY value < 9",
        "",
        "0.48",
    )
    .await;
}
