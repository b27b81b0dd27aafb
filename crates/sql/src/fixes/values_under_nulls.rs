//! In Arrow, a NULL struct, list or map may still have values under it, as it does after a CASE. Several of
//! DataFusion's functions read those: a field of a NULL struct gives the hidden value. They are cleared first.

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable};
use reweave_functions::nested::WITHOUT_HIDDEN_VALUES;

pub fn clear_in_arguments(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    let Expr::ScalarFunction(call) = part else { return Ok(()) };
    for argument in call.args.iter_mut().filter(|argument| argument.as_literal().is_none()) {
        if argument.get_type(schema)?.is_nested() {
            *argument = WITHOUT_HIDDEN_VALUES.call([std::mem::take(argument)]);
        }
    }
    Ok(())
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT c['x'] FROM (SELECT CASE WHEN b THEN s END AS c FROM (VALUES (true, {'x': 1}), (false, {'x': 2}))
         v (b, s))",
        "1; 2",
        "1; NULL",
    );
    crate::tests::assert_fixed(
        "SELECT array_append(CASE WHEN b THEN l END, 0) FROM (VALUES (true, [1]), (false, [2])) v (b, l)",
        "[1, 0]; [2, 0]",
        "[0]; [1, 0]",
    );
}
