//! DataFusion's `round` and `trunc` multiply a float by a power of ten on the way, and so can turn a number into
//! infinity or NaN.
//!
//! A float is rounded by a function of our own, which leaves it as it is with that many digits, and gives zero with
//! that few.

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable};
use reweave_functions::numbers::{ROUND_FLOAT, TRUNC_FLOAT};

pub fn keep_finite(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    if let Expr::ScalarFunction(call) = part
        && let (name @ ("round" | "trunc"), [value, _]) = (call.name(), &call.args[..])
        && value.get_type(schema)?.is_floating()
    {
        let ours = if name == "round" { ROUND_FLOAT } else { TRUNC_FLOAT };
        *part = ours.call(std::mem::take(&mut call.args));
    }
    Ok(())
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT round(1e300, 20)", "inf", "1e300");
}
