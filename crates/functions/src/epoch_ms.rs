//! DuckDB's `epoch_ms`: a timestamp or date as milliseconds since 1970, or such a count as a timestamp.

use std::sync::Arc;

use datafusion::arrow::array::AsArray;
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{DataType, Int64Type, TimeUnit};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};

const MILLISECONDS: DataType = DataType::Timestamp(TimeUnit::Millisecond, None);

pub fn function() -> Arc<ScalarUDF> {
    Arc::new(EpochMs(Signature::user_defined(Volatility::Immutable)).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct EpochMs(Signature);

impl ScalarUDFImpl for EpochMs {
    fn name(&self) -> &str {
        "epoch_ms"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        Ok(vec![match arguments {
            [DataType::Timestamp(TimeUnit::Second, zone)] => DataType::Timestamp(TimeUnit::Millisecond, zone.clone()),
            [timestamp @ DataType::Timestamp(..)] => timestamp.clone(),
            [DataType::Date32 | DataType::Date64 | DataType::Null] => MILLISECONDS,
            [integer] if integer.is_integer() => DataType::Int64,
            _ => return plan_err!("epoch_ms takes one timestamp, date or integer"),
        }])
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(if arguments[0].is_integer() { MILLISECONDS } else { DataType::Int64 })
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = call.args[0].to_array(call.number_rows)?;
        let cast = cast_with_options(&values, call.return_type(), &CastOptions { safe: false, ..Default::default() })?;
        let milliseconds = match values.data_type() {
            DataType::Timestamp(TimeUnit::Microsecond, _) => {
                cast.as_primitive::<Int64Type>().unary::<_, Int64Type>(|ticks| ticks / 1_000)
            }
            DataType::Timestamp(TimeUnit::Nanosecond, _) => {
                cast.as_primitive::<Int64Type>().unary::<_, Int64Type>(|ticks| ticks / 1_000_000)
            }
            _ => return Ok(cast.into()),
        };
        Ok(ColumnarValue::Array(Arc::new(milliseconds)))
    }
}
