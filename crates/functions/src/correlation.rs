//! DataFusion's `corr`, without its shortcut for many groups.
//!
//! That one subtracts sums of squares, which leaves only noise where values are large and close, as times in seconds
//! are. The accumulator for a single group keeps means instead.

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
