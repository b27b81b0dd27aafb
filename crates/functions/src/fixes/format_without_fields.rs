//! DataFusion's `to_char`, which is also called `date_format`, returns a format in Spark's or PostgreSQL's notation as
//! it stands. All days then become one group.
//!
//! Here a format without a `%` is an error.

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF};

#[derive(Debug)]
pub struct CheckFormat;

impl super::Fix for CheckFormat {
    fn invoke(&self, inner: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let formats = call.args[1].cast_to(&DataType::Utf8, None)?.into_array(1)?;
        formats.as_string::<i32>().iter().flatten().try_for_each(check_time_format)?;
        inner.invoke_with_args(call)
    }
}

/// The two words are DataFusion's formats for a duration.
pub fn check_time_format(format: &str) -> Result<()> {
    if format.contains('%') || ["pretty", "ISO8601"].contains(&format) {
        return Ok(());
    }
    plan_err!("the format '{format}' has no %; write it as for strftime, such as '%Y-%m-%d %H:%M:%S'")
}

#[cfg(test)]
#[tokio::test]
async fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT date_format(DATE '2027-01-04', 'yyyy')", "yyyy", "error").await;
}
