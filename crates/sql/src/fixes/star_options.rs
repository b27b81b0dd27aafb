//! DataFusion does not fold the case of the names after `* EXCLUDE` and `* REPLACE`, and ignores a replacement that
//! matches no column.
//!
//! The names are folded here, and checked against the columns.

use std::collections::HashSet;

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::SelectItem;

use super::using_joins::Sides;
use crate::error::suggest;
use crate::syntax::{excluded_by, excluded_names, identifier, normalized, star_without};

pub fn check(sides: &Sides, item: &mut SelectItem) -> Result<()> {
    if !matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..)) {
        return Ok(());
    }
    let shown: Vec<String> = sides.outputs(item, None).into_iter().map(|output| output.name).collect();
    let (SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options)) = item else { return Ok(()) };
    if excluded_names(options).any(|name| name.0.len() > 1) {
        return plan_err!("EXCLUDE takes bare names; write t.* EXCLUDE (x) for one table's column");
    }
    (options.opt_exclude, options.opt_except) = (star_without(&excluded_by(options)).opt_exclude, None);
    let mut replaced = HashSet::new();
    for replacement in options.opt_replace.iter_mut().flat_map(|all| &mut all.items) {
        let name = normalized(&replacement.column_name);
        if !shown.contains(&name) {
            let hint = suggest(&name, shown.iter().map(String::as_str));
            return plan_err!("there is no column named {name} to replace{hint}");
        }
        replacement.column_name = identifier(&name);
        if let Some(name) = replaced.replace(name) {
            return plan_err!("{name} is replaced twice");
        }
    }
    Ok(())
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT * REPLACE (y + 1 AS Y) FROM u WHERE y = 3", "1 3", "1 4");
    crate::tests::assert_fixed("SELECT * REPLACE (0 AS z) FROM u WHERE y = 3", "1 3", "error: no column named z");
}
