//! DataFusion evaluates the items of an IN list on no rows, and takes the list for constant if each gives a single
//! value. A CASE does that even if it uses columns.
//!
//! One item that uses a column is wrapped in a function that never gives a single value.

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Expr;
use reweave_functions::Marker::Sealed;

pub fn seal_varying_items(part: &mut Expr, _: &DFSchema) -> Result<()> {
    if let Expr::InList(test) = part
        && let Some(item) = test.list.iter_mut().find(|item| item.any_column_refs())
    {
        *item = Sealed.around(std::mem::take(item));
    }
    Ok(())
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT count(*) FROM t WHERE x + 0 IN (7, CASE WHEN k > 1 THEN 1 END)", "4", "2");
}
