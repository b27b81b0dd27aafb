//! DataFusion computes `1 / x` for every row before it looks at the FILTER of `sum(1 / x) FILTER (WHERE x <> 0)`. The
//! query then fails.
//!
//! The argument is put inside a CASE, which evaluates it only for the rows that pass the condition.

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, when};
use reweave_functions::calls_error;

use crate::rules::failures::may_fail;

pub fn guard_arguments(call: &mut Expr, schema: &DFSchema) -> Result<()> {
    let (arguments, order, filter) = match call {
        Expr::AggregateFunction(call) => {
            (&mut call.params.args, &mut call.params.order_by[..], &mut call.params.filter)
        }
        Expr::WindowFunction(call) => (&mut call.params.args, &mut [][..], &mut call.params.filter),
        _ => return Ok(()),
    };
    let Some(filter) = filter.as_deref_mut().filter(|filter| !filter.is_volatile()) else { return Ok(()) };
    if may_fail(filter, schema) {
        // This says that a part which is NULL settles an AND, as it does in a WHERE.
        *filter = std::mem::take(filter).is_true();
    }
    for value in arguments.iter_mut().chain(order.iter_mut().map(|key| &mut key.expr)) {
        if (value.any_column_refs() || calls_error(value)) && may_fail(value, schema) {
            *value = when(filter.clone(), value.clone()).end()?;
        }
    }
    Ok(())
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT sum(13 % (x - 1)) FILTER (WHERE x > 1) FROM t GROUP BY k > 0",
        "error: Divide by zero",
        "2; NULL",
    );
}
