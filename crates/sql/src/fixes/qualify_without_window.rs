//! DataFusion refuses a QUALIFY that uses no window, although the SELECT list has one. That is how one shows only the last days
//! of a running total. So it is given a window that decides nothing, and that the optimizer drops.

use datafusion::sql::sqlparser::ast::Expr;

use crate::syntax::{Output, bare_name, fill, has_part};

/// The `condition` must have been bound, so that only an alias is bare.
pub fn add_window(condition: &mut Expr, outputs: &[Output]) {
    let is_window = |part: &Expr| matches!(part, Expr::Function(call) if call.over.is_some());
    let windows: Vec<_> = outputs.iter().filter(|it| has_part(&mut it.value.clone(), is_window)).collect();
    let names_window = |part: &Expr| bare_name(part).is_some_and(|name| windows.iter().any(|it| it.name == name));
    if !windows.is_empty() && !has_part(condition, |part| is_window(part) || names_window(part)) {
        *condition = fill("($1) AND (true OR row_number() OVER () IS NULL)", [&mut *condition]);
    }
}

#[test]
fn datafusion_has_this_bug() {
    let query = "SELECT value, sum(value) OVER (ORDER BY value) FROM range(4) QUALIFY value = 3";
    crate::tests::assert_fixed(query, "error: QUALIFY clause requires", "3 6");
}
