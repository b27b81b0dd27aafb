//! DataFusion's `to_char`, which is also called `date_format`, returns a format in Spark's or PostgreSQL's notation as
//! it stands. All days then become one group.
//!
//! Here a format without a `%` is an error. So is one with a `%` for a difference of times, which DataFusion ignores.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::{Expr, ExprSchemable};
use reweave_functions::times::{CHECKED_FORMAT, check_format};

/// A format that is not a constant can be checked only as the query runs.
pub fn check(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    if let Expr::ScalarFunction(call) = part
        && let ("to_char", [value, format]) = (call.func.name(), &mut call.args[..])
    {
        match format.as_literal().and_then(|value| value.try_as_str()) {
            Some(Some(text)) if text.contains('%') && matches!(value.get_type(schema)?, DataType::Duration(_)) => {
                return plan_err!("a difference of times has no format '{text}'; take its parts with date_part");
            }
            Some(text) => text.map_or(Ok(()), check_format)?,
            None => *format = CHECKED_FORMAT.call([std::mem::take(format)]),
        }
    }
    Ok(())
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT date_format(DATE '2027-01-04', 'yyyy')", "yyyy", "error: has no %");
}
