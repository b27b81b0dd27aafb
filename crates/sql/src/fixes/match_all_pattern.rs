//! DataFusion folds `x ~ '.*'` to `x IS NOT NULL`. It should be NULL for a NULL x, which shows under NOT and in a
//! SELECT list.
//!
//! A CASE around the test says so before it is folded.

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, lit, when};

pub fn keep_nulls(test: &mut Expr, _: &DFSchema) -> Result<()> {
    if let Some(value) = tested_value(test).filter(|value| !value.is_volatile()).cloned() {
        *test = when(value.is_not_null(), std::mem::take(test)).end()?;
    }
    Ok(())
}

fn tested_value(test: &Expr) -> Option<&Expr> {
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    let (text, pattern) = match test {
        Expr::BinaryExpr(BinaryExpr { left, op: RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch, right }) => {
            (&**left, &**right)
        }
        // The simplifier makes an operator of it.
        Expr::ScalarFunction(call) if call.name() == "regexp_like" => (call.args.first()?, call.args.get(1)?),
        _ => return None,
    };
    (*pattern == lit(".*")).then_some(text)
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT y::TEXT ~ '.*' FROM u WHERE k = 2", "false; true", "NULL; true");
}
