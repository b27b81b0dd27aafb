//! DataFusion does not fold the case of the names after `* EXCLUDE` and `* REPLACE`, and ignores a replacement that
//! matches no column.
//!
//! The names are folded here, and checked against the columns.

use std::cell::LazyCell;
use std::collections::HashSet;

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::{
    ExcludeSelectItem, ObjectNamePart, SelectItem, SelectItemQualifiedWildcardKind as Qualifier,
};

use super::using_joins::Sides;
use crate::desugar::two_cases::only_name;
use crate::desugar::{Level, Table};
use crate::error::suggest;
use crate::syntax::{
    differ_only_in_case, excluded_by, excluded_names, identifier, last_name, normalized, star_without,
};

/// Spells the names after a `*` as its columns do.
pub fn respell(sides: &Sides, level: &Level, item: &mut SelectItem) -> Result<()> {
    let (whole, options) = match item {
        SelectItem::Wildcard(options) => (SelectItem::Wildcard(Default::default()), options),
        SelectItem::QualifiedWildcard(table, options) => {
            (SelectItem::QualifiedWildcard(table.clone(), Default::default()), options)
        }
        _ => return Ok(()),
    };
    let excluded = options.opt_exclude.iter_mut().flat_map(|names| match names {
        ExcludeSelectItem::Single(name) => std::slice::from_mut(name),
        ExcludeSelectItem::Multiple(names) => names,
    });
    let mut bare = Vec::new();
    for written in excluded {
        let Some((ObjectNamePart::Identifier(name), qualifier)) = written.0.split_last_mut() else { continue };
        let qualifier: Vec<String> = qualifier.iter().filter_map(|part| part.as_ident()).map(normalized).collect();
        let has_it = |table: &Table| table.columns.iter().any(|it| differ_only_in_case(it, &name.value));
        match level.table(&qualifier, has_it)? {
            Some(table) => *name = identifier(&only_name(name, &table.columns, sides.dialect)?),
            None => bare.push(name),
        }
    }
    let excepted = options.opt_except.iter_mut();
    let excepted = excepted.flat_map(|all| all.additional_elements.iter_mut().chain([&mut all.first_element]));
    let replaced = options.opt_replace.iter_mut().flat_map(|all| &mut all.items).map(|it| &mut it.column_name);
    let shown = LazyCell::new(|| sides.outputs(&whole, None));
    for name in bare.into_iter().chain(excepted).chain(replaced) {
        *name = identifier(&only_name(name, shown.iter().map(|output| &output.name), sides.dialect)?);
    }
    Ok(())
}

/// Takes names such as `o.id` out of an EXCLUDE. Returns the tables without those columns, if there were any.
pub fn exclude_by_table(sides: &Sides, level: &Level, item: &mut SelectItem) -> Result<Option<Sides>> {
    let (own_table, options) = match item {
        SelectItem::Wildcard(options) => (None, options),
        SelectItem::QualifiedWildcard(table, options) => (Some(&*table), options),
        _ => return Ok(None),
    };
    let (mut narrowed, mut bare) = (None, Vec::new());
    for written in excluded_names(options) {
        let parts: Vec<String> = written.0.iter().filter_map(|part| part.as_ident()).map(normalized).collect();
        let Some((name, qualifier @ [_, ..])) = parts.split_last() else {
            bare.push(last_name(written));
            continue;
        };
        match (level.table(qualifier, |table| table.columns.contains(name))?, own_table) {
            (Some(table), Some(own)) if *own == Qualifier::ObjectName(table.alias.clone().into()) => {
                bare.push(name.clone())
            }
            (Some(_), None) if sides.shares(name) => {
                return plan_err!("a join shares {name}, so write EXCLUDE ({name})");
            }
            (Some(table), None) => narrowed.get_or_insert_with(|| sides.clone()).hide(&table.alias, name),
            _ => return plan_err!("there is no column named {written} to exclude"),
        }
    }
    options.opt_exclude = star_without(&bare).opt_exclude;
    Ok(narrowed)
}

pub fn check(sides: &Sides, item: &mut SelectItem) -> Result<()> {
    if !matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..)) {
        return Ok(());
    }
    let shown: Vec<String> = sides.outputs(item, None).into_iter().map(|output| output.name).collect();
    let (SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options)) = item else { return Ok(()) };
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
