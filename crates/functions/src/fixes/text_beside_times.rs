//! DataFusion refuses text beside a date or a time in `coalesce`, `greatest` and `least`, as in `coalesce(day,
//! '2027-01-04')`, or turns the date into text.
//!
//! Here the text is read as a value of the other's type.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::ScalarUDF;

#[derive(Debug)]
pub struct ReadAsTime;

impl super::Fix for ReadAsTime {
    fn coerce_types(&self, inner: &ScalarUDF, types: &[DataType]) -> Result<Vec<DataType>> {
        let time = types.iter().find(|given| given.is_temporal());
        let as_time = |given| time.filter(|_| DataType::is_string(given)).unwrap_or(given).clone();
        inner.coerce_types(&types.iter().map(as_time).collect::<Vec<_>>())
    }
}

#[cfg(test)]
#[tokio::test]
async fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT coalesce(NULL::DATE, '2027-01-04')", "error", "2027-01-04").await;
}
