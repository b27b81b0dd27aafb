//! DataFusion forgets that a subquery without rows gives NULL, and folds `(SELECT 1 FROM t) IS NULL` to FALSE.
//!
//! Each such subquery is wrapped in a function that may be NULL. Even a subquery whose column
//! may be NULL needs that, since the column can be folded to a constant.

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable};
use reweave_functions::Marker::Nullable;

/// This must come after correlated subqueries have become joins, and before a coercion, which updates the schemas
/// above.
pub fn make_nullable(part: &mut Expr, _: &DFSchema) -> Result<()> {
    if let Expr::ScalarSubquery(subquery) = part {
        // These may still list what a LATERAL join inside the subquery took from its own left side.
        subquery.outer_ref_columns.clear();
        *part = Nullable.around(std::mem::take(part));
    }
    Ok(())
}

/// Unwraps the subqueries that are still known to be nullable, so that the stage planner can see their values.
pub fn unwrap(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    if let Expr::ScalarFunction(call) = part
        && let [subquery @ Expr::ScalarSubquery(_)] = &call.args[..]
        && subquery.nullable(schema)?
    {
        *part = Nullable.remove(std::mem::take(part)).data;
    }
    Ok(())
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT (SELECT 1 FROM u WHERE y > 9) IS NULL", "false", "true");
    crate::tests::assert_fixed("SELECT (SELECT abs(1) FROM u WHERE y > 9) IS NULL", "false", "true");
}
