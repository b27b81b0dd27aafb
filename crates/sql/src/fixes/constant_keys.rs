//! Above a GROUP BY, DataFusion puts a key's column in the place of each expression that equals the key. With the key `1`, that
//! is every 1 of the SELECT, even the one that `count(*)` is planned with, and the column is NULL in a total.
//!
//! So an item that is a constant and a key of a grouping set is wrapped in a call, which nothing else equals. One that is a plain key
//! may have to stay a constant, as the places of `round` must. It is never NULL, so another constant stands in for the key.
//!
//! It also takes two equal constants for one key, so `ROLLUP (k, j)` would lack its subtotal by `k`. The later gets a name of its own.

use datafusion::sql::sqlparser::ast::{Expr, OrderBy, Select, SelectItem, UnaryOperator, Value};
use itertools::Itertools;

use super::group_by_keys::each_key;
use crate::desugar::Level;
use crate::own_names::MARK;
use crate::syntax::{
    Naming, Output, bare_name, column_name, differ_only_in_case, each_own_expression, fill, has_part, has_subquery,
    is_call_of, plain_arguments, position, text_of, unbracketed,
};

pub const WRAPPER: &str = "constant_key";
/// Starts what makes the name of a key that equals an earlier one unique.
const TWIN: &str = "item ";

/// This comes before aliases are written out, since their uses mean the key.
pub fn set_apart(select: &mut Select) {
    let mut keys = Vec::new();
    let _ = each_key(&mut select.group_by, |key, is_in_set| {
        keys.push((unbracketed(key).clone(), is_in_set));
        Ok(())
    });
    if !keys.iter().any(|(_, is_in_set)| *is_in_set) {
        return;
    }
    let (mut is_after_star, mut constants) = (false, Vec::new());
    for (item, place) in select.projection.iter_mut().zip(1..) {
        let (value, alias) = match item {
            SelectItem::UnnamedExpr(value) => (value, None),
            SelectItem::ExprWithAlias { expr, alias } => (expr, Some(&alias.value)),
            _ => {
                is_after_star = true;
                continue;
            }
        };
        let is_named =
            |key: &Expr| bare_name(key).zip(alias).is_some_and(|(it, alias)| differ_only_in_case(&it, alias));
        let may_be_at = |key: &Expr| position(key).is_some_and(|it| it == place || is_after_star && it > place);
        let own = keys.iter().filter(|(key, _)| is_named(key) || may_be_at(key)).collect_vec();
        if own.is_empty() || has_part(value, |part| column_name(part).is_some()) || has_subquery(value) {
            continue;
        }
        let is_twin = constants.contains(unbracketed(value));
        constants.push(unbracketed(value).clone());
        if is_literal(value) && own.iter().any(|(_, is_in_set)| *is_in_set) {
            *value = fill(&format!("{WRAPPER}($1)"), [&mut *value]);
        }
        if is_twin {
            *value = fill(&format!("spelled_out($1, '{TWIN}{place}')"), [&mut *value]);
        }
    }
}

/// This comes after the keys have been bound. `grouping` must still find its keys.
pub fn stand_in_for_plain(select: &mut Select, order: &mut Option<OrderBy>, outputs: &[Output], inputs: &Level) {
    let mut asks_for_keys = false;
    let mut look = |part: &mut Expr| asks_for_keys |= is_call_of(part, &["grouping", "grouping_id"]);
    each_own_expression(&mut select.projection, &mut look);
    each_own_expression(&mut select.having, &mut look);
    each_own_expression(&mut select.qualify, &mut look);
    each_own_expression(order, look);
    let _ = each_key(&mut select.group_by, |key, is_in_set| {
        let value = match (position(key), bare_name(key)) {
            (Some(place), _) => outputs.get(place.wrapping_sub(1)).map(|it| &it.value),
            (_, Some(name)) if !inputs.inputs.contains_key(&name) => {
                outputs.iter().find(|it| it.naming == Naming::Alias && it.name == name).map(|it| &it.value)
            }
            _ => Some(&*key),
        };
        let is_constant = |value: &Expr| match unbracketed(value) {
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => is_literal(expr),
            value => is_literal(value),
        };
        if !is_in_set && !asks_for_keys && value.is_some_and(is_constant) {
            *key = fill(&format!("{WRAPPER}('{MARK}key')"), []);
        }
        Ok(())
    });
}

/// Whether this call of `spelled_out` is all that tells its key from another.
pub fn marks_twin(call: &mut Expr) -> bool {
    let Expr::Function(call) = call else { return false };
    plain_arguments(&mut call.args).into_iter().nth(1).and_then(text_of).is_some_and(|it| it.starts_with(TWIN))
}

/// A number with a point is a call already, and NULL has no type to give one.
fn is_literal(value: &Expr) -> bool {
    let Expr::Value(constant) = unbracketed(value) else { return false };
    position(value).is_some() || matches!(constant.value, Value::SingleQuotedString(_) | Value::Boolean(_))
}

#[test]
fn datafusion_has_this_bug() {
    let query = "SELECT 1 AS v, count(y) + 1 FROM u WHERE y = 3 GROUP BY ROLLUP (v)";
    crate::tests::assert_fixed(query, "1 2; NULL NULL", "1 2; NULL 2");
}
