//! Patterns that match what they do in PostgreSQL and DuckDB. A literal that needs no change is left as it is.

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Like, Operator};
use reweave_functions::Simple;
use reweave_functions::texts::{PLAIN_CAPITAL_I, WITHOUT_EXTENSIONS, without_extensions};

pub fn respell(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    use Operator::{ILikeMatch, NotILikeMatch, RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    let pattern = match part {
        Expr::Like(Like { expr: text, pattern, case_insensitive: true, .. })
        | Expr::BinaryExpr(BinaryExpr { left: text, op: ILikeMatch | NotILikeMatch, right: pattern }) => {
            wrap(text, PLAIN_CAPITAL_I, |text| text.contains('İ'), schema)?;
            return wrap(pattern, PLAIN_CAPITAL_I, |text| text.contains('İ'), schema);
        }
        Expr::BinaryExpr(BinaryExpr {
            op: RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch, right, ..
        }) => &mut **right,
        Expr::ScalarFunction(call) if call.name().starts_with("regexp_") => &mut call.args[1],
        _ => return Ok(()),
    };
    wrap(pattern, WITHOUT_EXTENSIONS, |pattern| without_extensions(pattern) != pattern, schema)
}

fn wrap(text: &mut Expr, function: Simple, changes: fn(&str) -> bool, schema: &DFSchema) -> Result<()> {
    if text.as_literal().is_none_or(|value| value.try_as_str().flatten().is_some_and(changes)) {
        let given = text.get_type(schema)?;
        *text = function.call([std::mem::take(text)]).cast_to(&given, schema)?;
    }
    Ok(())
}
