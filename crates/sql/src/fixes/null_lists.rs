//! If no list of wanted items in a batch has an item, DataFusion's `array_has_all` gives TRUE and `array_has_any` FALSE
//! for all its rows. A row with a NULL list should get NULL, as it does in any other batch.
//!
//! A CASE around the call says so.

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, when};

pub fn keep_nulls(test: &mut Expr, _: &DFSchema) -> Result<()> {
    if let Expr::ScalarFunction(call) = test
        && matches!(call.name(), "array_has_all" | "array_has_any")
        && let Some(are_lists) = conjunction(call.args.iter().map(|list| list.clone().is_not_null()))
    {
        *test = when(are_lists, std::mem::take(test)).end()?;
    }
    Ok(())
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT array_has_all(a, b) FROM (VALUES ([1], NULL::BIGINT[]), ([2], NULL)) v (a, b)",
        "true; true",
        "NULL; NULL",
    );
}
