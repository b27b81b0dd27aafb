//! DataFusion's `to_char`, which is also called `date_format`, returns a format in Spark's or PostgreSQL's notation as
//! it stands. All days then become one group.
//!
//! Here a format without a `%` is an error.

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Expr;
use reweave_functions::times::{CHECKED_FORMAT, check_format};

/// A format that is not a constant can be checked only as the query runs.
pub fn check(part: &mut Expr, _: &DFSchema) -> Result<()> {
    if let Expr::ScalarFunction(call) = part
        && let ("to_char", [_, format]) = (call.func.name(), &mut call.args[..])
    {
        match format.as_literal().and_then(|value| value.try_as_str()) {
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
