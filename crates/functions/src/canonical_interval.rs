//! One representation for intervals of one length, with months of 30 days and days of 24 hours, as in PostgreSQL.
//!
//! Arrow compares months, then days, then the rest, so to it 48 hours are less than a day.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit};
use datafusion::common::{Result, exec_datafusion_err};
use datafusion::logical_expr::{ColumnarValue, Expr, ScalarUDF, Volatility, create_udf};

const DAY: i64 = 86_400_000_000_000;

pub fn canonical_interval(value: Expr) -> Expr {
    function().call(vec![value])
}

pub fn function() -> Arc<ScalarUDF> {
    // Built once, because such functions are equal only if they are the same.
    static FUNCTION: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
        let interval = DataType::Interval(IntervalUnit::MonthDayNano);
        create_udf("canonical_interval", vec![interval.clone()], interval, Volatility::Immutable, Arc::new(invoke))
            .into()
    });
    FUNCTION.clone()
}

fn invoke(arguments: &[ColumnarValue]) -> Result<ColumnarValue> {
    let values = ColumnarValue::values_to_arrays(arguments)?;
    let carried =
        values[0].as_primitive::<IntervalMonthDayNanoType>().try_unary::<_, IntervalMonthDayNanoType, _>(carry)?;
    Ok(ColumnarValue::Array(Arc::new(carried) as ArrayRef))
}

fn carry(interval: IntervalMonthDayNano) -> Result<IntervalMonthDayNano> {
    let days = i64::from(interval.months) * 30 + i64::from(interval.days) + interval.nanoseconds.div_euclid(DAY);
    let months = days.div_euclid(30).try_into().map_err(|_| exec_datafusion_err!("an interval overflowed"))?;
    Ok(IntervalMonthDayNano::new(months, days.rem_euclid(30) as i32, interval.nanoseconds.rem_euclid(DAY)))
}
