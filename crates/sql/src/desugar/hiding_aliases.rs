//! Among names that differ only in case, the one in lower case comes first. So the alias `amount` would hide the column `Amount`
//! where it does not hide a column `amount`, and a header's case would change the answer.
//!
//! Invariant: a name without quotes is refused if the query would be sound with either meaning. An alias that is computed from
//! that very column in quotes, as in `trim("Name") AS name`, has been told apart by its author, and keeps its name.

use std::collections::HashMap;

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::JoinConstraint::On;
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, GroupByExpr, JoinOperator, TableWithJoins};

use super::sight::Level;
use crate::fixes::group_by_keys::{each_key, is_aggregate};
use crate::syntax::{Naming, Output, differ_only_in_case, has_part, normalized, position, unbracketed};

pub fn refuse<T>(alias: &str, column: &str) -> Result<T> {
    plan_err!("{alias} is ambiguous; write \"{column}\" for the column, or \"{alias}\" for the alias")
}

fn aliases(outputs: &[Output]) -> impl Iterator<Item = &Output> {
    outputs.iter().filter(|it| it.naming == Naming::Alias && it.name == it.name.to_lowercase())
}

/// The names in lower case that follow a column which they could mean as well: `hub` in `SELECT *, upper(hub) AS hub` if the column
/// is `Hub`, or in `SELECT *` if an earlier table has that. The two keys of an inner join have one value.
pub fn beside_their_columns(outputs: &[Output], from: &[TableWithJoins], level: &Level) -> Vec<String> {
    let follows_its_column = |alias: &&Output| {
        let earlier = outputs.iter().take_while(|it| it.name != alias.name);
        let mut twins = earlier.filter(|it| it.naming == Naming::Column && differ_only_in_case(&it.name, &alias.name));
        let is_meant = |it: &Output| match level.inputs.get(&alias.name) {
            Some(Some(value)) => *value == it.value,
            _ => alias.naming == Naming::Column && level.in_quotes.contains_key(&alias.name),
        };
        let is_joined = |it: &Output| {
            from.iter().flat_map(|tables| &tables.joins).any(|join| match &join.join_operator {
                JoinOperator::Join(On(test)) | JoinOperator::Inner(On(test)) => {
                    equates(test, [&it.value, &alias.value])
                }
                _ => false,
            })
        };
        twins.any(|it| it.value != alias.value && is_meant(it) && !is_joined(it))
    };
    let known = outputs.iter().filter(|it| level.inputs.contains_key(&it.name) && it.name == it.name.to_lowercase());
    known.filter(follows_its_column).map(|it| it.name.clone()).collect()
}

fn equates(test: &Expr, values @ [one, other]: [&Expr; 2]) -> bool {
    match unbracketed(test) {
        Expr::BinaryOp { left, op: BinaryOperator::And, right } => equates(left, values) || equates(right, values),
        Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => {
            [values, [other, one]].contains(&[unbracketed(left), unbracketed(right)])
        }
        _ => false,
    }
}

/// Each alias that hides a column which it is not computed from, with the name of that.
pub fn over_unused_columns(outputs: &[Output], level: &Level) -> HashMap<String, String> {
    let hidden = |alias: &Output| {
        let (name, value) = level.inputs.iter().filter(|it| differ_only_in_case(it.0, &alias.name)).min()?;
        let mut columns = level.tables.iter().map(|table| table.column(name)).chain(value.clone());
        let is_used = columns.any(|column| has_part(&mut alias.value.clone(), |part| *part == column));
        (!is_used).then(|| (alias.name.clone(), name.clone()))
    };
    aliases(outputs).filter(|it| !level.inputs.contains_key(&it.name)).filter_map(hidden).collect()
}

/// A grouping may leave a name only the alias's meaning: if nothing else groups that, or if it is a total and the column no key.
/// The `written` keys are those of `group_by` before it was bound.
pub fn settle_by_keys(
    written: &[Expr],
    group_by: &mut GroupByExpr,
    outputs: &[Output],
    level: &mut Level,
) -> Result<()> {
    if level.hidden_columns.is_empty() {
        return Ok(());
    }
    let mut keys = Vec::new();
    each_key(group_by, |key, _| {
        let output = position(key).and_then(|it| outputs.get(it.wrapping_sub(1)));
        keys.push(output.map_or(unbracketed(key), |it| &it.value).clone());
        Ok(())
    })?;
    for Output { name, value, .. } in aliases(outputs) {
        let Some(column) = level.hidden_columns.get(name) else { continue };
        let is_named = |key: &Expr| matches!(unbracketed(key), Expr::Identifier(it) if it.quote_style.is_none() && normalized(it) == *name);
        let is_key = |part: &Expr| keys.iter().zip(written).any(|(key, written)| key == part && !is_named(written));
        let is_loose = |part: &Expr| matches!(part, Expr::CompoundIdentifier(_)) && !is_key(part);
        let is_only_alias = match written.iter().any(is_named) {
            true if is_key(value) || !has_part(&mut value.clone(), is_loose) => return refuse(name, column),
            true => true,
            false => has_part(&mut value.clone(), is_aggregate) && !level.inputs[column].as_ref().is_some_and(is_key),
        };
        if is_only_alias {
            level.hidden_columns.remove(name);
        }
    }
    Ok(())
}
