//! Among names that differ only in case, the one in lower case comes first. So the alias `amount` would hide the column `Amount`
//! where it does not hide a column `amount`, and a header's case would change the answer.
//!
//! Invariant: a name without quotes is refused if the query would be sound with either meaning. An alias that is computed from
//! that very column in quotes, as in `trim("Name") AS name`, has been told apart by its author, and keeps its name.

use std::collections::HashMap;

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::JoinConstraint::On;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, JoinOperator, OrderBy, Select, TableFactor, TableWithJoins,
};

use super::sight::Level;
use crate::fixes::group_by_keys::{each_key, is_aggregate};
use crate::syntax::{
    Naming, Output, differ_only_in_case, each_own_expression, has_part, normalized, position, unbracketed,
};

pub fn refuse<T>(alias: &str, column: &str) -> Result<T> {
    plan_err!("{alias} is ambiguous; write \"{column}\" for the column, or \"{alias}\" for the alias")
}

fn aliases(outputs: &[Output]) -> impl Iterator<Item = &Output> {
    outputs.iter().filter(|it| it.naming == Naming::Alias && it.name == it.name.to_lowercase())
}

/// The names in lower case that follow a column which they could mean as well: `hub` in `SELECT *, upper(hub) AS hub` if the column
/// is `Hub`, or in `SELECT *` if an earlier table has that. The two keys of an inner join have one value.
pub fn beside_their_columns(outputs: &[Output], select: &Select, level: &Level) -> Vec<String> {
    let follows_its_column = |alias: &&Output| {
        let earlier = outputs.iter().take_while(|it| it.name != alias.name);
        let mut twins = earlier.filter(|it| it.naming == Naming::Column && differ_only_in_case(&it.name, &alias.name));
        let is_meant = |it: &Output| match level.inputs.get(&alias.name) {
            Some(Some(value)) => *value == it.value,
            _ => alias.naming == Naming::Column && level.in_quotes.contains_key(&alias.name),
        };
        let is_joined = |it: &Output| equal_to(&alias.value, select).contains(&&it.value);
        twins.any(|it| it.value != alias.value && is_meant(it) && !is_joined(it))
    };
    let known = outputs.iter().filter(|it| level.inputs.contains_key(&it.name) && it.name == it.name.to_lowercase());
    known.filter(follows_its_column).map(|it| it.name.clone()).collect()
}

/// What the inner joins and the WHERE clause equate with the value, also by way of others.
fn equal_to<'a>(value: &'a Expr, select: &'a Select) -> Vec<&'a Expr> {
    let (mut tests, mut joins) = (Vec::from_iter(&select.selection), Vec::from_iter(&select.from));
    while let Some(TableWithJoins { relation, joins: others }) = joins.pop() {
        for table in others.iter().map(|join| &join.relation).chain([relation]) {
            if let TableFactor::NestedJoin { table_with_joins, .. } = table {
                joins.push(table_with_joins);
            }
        }
        tests.extend(others.iter().filter_map(|join| match &join.join_operator {
            JoinOperator::Join(On(test)) | JoinOperator::Inner(On(test)) => Some(test),
            _ => None,
        }));
    }
    let mut pairs = Vec::new();
    while let Some(test) = tests.pop() {
        match unbracketed(test) {
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => tests.extend([&**left, right]),
            Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => {
                pairs.push([unbracketed(left), unbracketed(right)])
            }
            _ => {}
        }
    }
    let mut equal = vec![value];
    while let Some(at) = pairs.iter().position(|pair| pair.iter().any(|it| equal.contains(it))) {
        equal.extend(pairs.swap_remove(at));
    }
    equal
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

/// A grouping may leave a name only the alias's meaning: if nothing else groups that, or if the column is in no key, and so could
/// only be meant in a total's arguments. The `written` keys are those of the `select` before they were bound.
pub fn settle_by_keys(
    written: &[Expr],
    select: &mut Select,
    order: &mut Option<OrderBy>,
    outputs: &[Output],
    level: &mut Level,
) -> Result<()> {
    if level.hidden_columns.is_empty() {
        return Ok(());
    }
    let mut keys = Vec::new();
    let mut totals = Vec::new();
    let mut note_total = |part: &mut Expr| totals.extend(is_aggregate(part).then(|| part.clone()));
    each_own_expression(&mut select.having, &mut note_total);
    each_own_expression(&mut select.qualify, &mut note_total);
    each_own_expression(order, &mut note_total);
    each_key(&mut select.group_by, |key, _| {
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
            false if has_part(&mut value.clone(), is_aggregate) => !level.inputs[column].as_ref().is_some_and(is_key),
            false => {
                let is_column = |part: &Expr| level.inputs[column].as_ref().is_none_or(|it| it == part);
                !keys.is_empty()
                    && !keys.iter().any(|key| has_part(&mut key.clone(), is_column))
                    && !totals.iter_mut().any(|total| has_part(total, is_named))
            }
        };
        if is_only_alias {
            level.hidden_columns.remove(name);
        }
    }
    Ok(())
}
