//! Makes a [decimal](super::constants) of each number that is written with a point, and without an exponent.
//!
//! The parser's flag for a long number, which changes no type, marks a constant that is to be left as it is.

use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DECIMAL128_MAX_PRECISION;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Cte, DataType, Expr, Query, Select, SelectItem, SetExpr, TableFactor, TableWithJoins,
    UnaryOperator, Value, ValueWithSpan, VisitMut, VisitorMut, WindowFrameBound, WindowType, visit_relations,
};
use itertools::Itertools;
use reweave_functions::constants::DECIMAL_CONSTANT;

use super::spellings::{is_text, long_as_decimal, row_as_struct};
use crate::fixes::operator_precedence;
use crate::syntax::{
    column_name, each_expression, fill, has_part, is_call_of, last_name, normalized, number, plain_arguments, take,
    unbracketed,
};

pub fn as_decimals(tree: &mut impl VisitMut) {
    let template = fill(&format!("{DECIMAL_CONSTANT}(0, 0)"), []);
    let _ = tree.visit(&mut AsDecimals { template });
}

pub fn has_decimal(tree: &mut impl VisitMut) -> bool {
    let mut is_found = false;
    each_expression(tree, |part| is_found = is_found || is_call_of(part, &[DECIMAL_CONSTANT]));
    is_found
}

/// Has a function's body keep the types of 0.1.0, in a statement that does not.
pub fn as_released(body: &mut Expr, parameters: &[(String, DataType)]) {
    use BinaryOperator::{Minus, Modulo, Multiply, Plus};
    let text = format!("{body} {}", parameters.iter().map(|(_, it)| it).join(" ")).to_uppercase();
    let has_float = text.contains("FLOAT") || text.contains("REAL");
    if has_float {
        each_expression(body, operator_precedence::correct);
    }
    each_expression(body, |part| match part {
        Expr::Value(ValueWithSpan { value: Value::Number(digits, is_left), .. }) => *is_left = digits.contains('.'),
        Expr::BinaryOp { left, op: Plus | Minus | Multiply | Modulo, right } if has_float => {
            let mut operands = [left, right].into_iter();
            let is_computed = |part: &Expr| matches!(part, Expr::Identifier(_) | Expr::Cast { .. });
            if let Some(operand) = operands.find_map(|it| has_part(it, is_computed).then_some(it)) {
                **operand = fill("meets_as_float($1)", [&mut **operand]);
            }
        }
        _ => {}
    });
}

struct AsDecimals {
    template: Expr,
}

impl VisitorMut for AsDecimals {
    type Break = ();

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        match expr {
            Expr::Value(ValueWithSpan { value: Value::Number(digits, is_left @ false), .. }) => {
                if let Some(places) = places_of(digits) {
                    *is_left = true;
                    let mut call = self.template.clone();
                    for (argument, value) in arguments_of(&mut call).into_iter().zip([take(expr), number(places)]) {
                        *argument = value;
                    }
                    *expr = call;
                }
            }
            // The sign is a part of the constant.
            Expr::UnaryOp { op: op @ (UnaryOperator::Minus | UnaryOperator::Plus), expr: operand } => {
                if let [digits @ Expr::Value(_), _] = &mut arguments_of(operand)[..] {
                    **digits = Expr::UnaryOp { op: *op, expr: take(digits).into() };
                    *expr = take(operand);
                }
            }
            // In these places a constant takes the type of its neighbour, with the digits that are written.
            Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right } => {
                [left, right].into_iter().for_each(|it| leave(it))
            }
            Expr::Between { expr, low, high, .. } => [expr, low, high].into_iter().for_each(|it| leave(it)),
            Expr::InList { expr, list, .. } => list.iter_mut().chain([&mut **expr]).for_each(leave),
            Expr::Cast { expr, data_type, .. } if !is_text(data_type) => leave(expr),
            Expr::Tuple(_) => row_as_struct(expr),
            Expr::Interval(interval) => leave(&mut interval.value),
            Expr::Function(call) => {
                if let Some(WindowType::WindowSpec(window)) = &mut call.over
                    && let Some(frame) = &mut window.window_frame
                {
                    for bound in frame.end_bound.iter_mut().chain([&mut frame.start_bound]) {
                        if let WindowFrameBound::Preceding(Some(it)) | WindowFrameBound::Following(Some(it)) = bound {
                            leave(it)
                        }
                    }
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let named = query.with.iter_mut().filter(|with| with.recursive).flat_map(|with| &mut with.cte_tables);
        named.for_each(start_with_doubles);
        ControlFlow::Continue(())
    }
}

/// `None` for a whole number, a double, and a number that has been made a decimal for its length.
fn places_of(digits: &str) -> Option<usize> {
    let (whole, fraction) = digits.split_once('.').filter(|_| !digits.contains(['e', 'E']))?;
    let [whole, places] = [whole, fraction].map(|part| part.bytes().filter(u8::is_ascii_digit).count());
    (whole.max(1) + places <= DECIMAL128_MAX_PRECISION.into() && long_as_decimal(digits).is_none()).then_some(places)
}

/// The number and its places, if this is a decimal constant.
fn arguments_of(constant: &mut Expr) -> Vec<&mut Expr> {
    match (is_call_of(constant, &[DECIMAL_CONSTANT]), constant) {
        (true, Expr::Function(call)) => plain_arguments(&mut call.args),
        _ => Vec::new(),
    }
}

fn leave(value: &mut Expr) {
    if let Expr::Nested(inner) = value {
        return leave(inner);
    }
    if let [number, _] = &mut arguments_of(value)[..] {
        *value = take(number);
    }
    // DataFusion takes no long number for the offset of a frame.
    if let Expr::Value(ValueWithSpan { value: Value::Number(_, is_left), .. }) = value {
        *is_left = false;
    }
}

/// A recursive query has the types of its first rows, and no number of places would hold what its rounds make of them. So
/// the constants there are doubles, except in a column that the rounds only hand on.
fn start_with_doubles(query: &mut Cte) {
    let SetExpr::SetOperation { left: start, right: rounds, .. } = &mut *query.query.body else { return };
    let (name, mut is_recursive) = (normalized(&query.alias.name), false);
    let _ = visit_relations(&**rounds, |table| {
        is_recursive |= table.0.len() == 1 && last_name(table) == name;
        ControlFlow::<()>::Continue(())
    });
    if !is_recursive {
        return;
    }
    let (listed, rounds) = (&query.alias.columns, &**rounds);
    let leave_unless_handed_on = |at: usize, own_name: Option<String>, value: &mut Expr| {
        let column = listed.get(at).map(|it| normalized(&it.name)).or(own_name);
        if !matches!((rounds, column), (SetExpr::Select(round), Some(it)) if hands_on(round, &name, &it, at)) {
            each_expression(value, leave)
        }
    };
    match &mut **start {
        SetExpr::Select(select) if select.projection.iter().all(|it| value_of(it).is_some()) => {
            for (at, item) in select.projection.iter_mut().enumerate() {
                match item {
                    SelectItem::ExprWithAlias { expr, alias } => {
                        leave_unless_handed_on(at, Some(normalized(alias)), expr)
                    }
                    SelectItem::UnnamedExpr(expr) => leave_unless_handed_on(at, column_name(expr), expr),
                    _ => {}
                }
            }
        }
        SetExpr::Values(rows) => {
            let items = rows.rows.iter_mut().flat_map(|row| row.content.iter_mut().enumerate());
            items.for_each(|(at, value)| leave_unless_handed_on(at, None, value))
        }
        other => each_expression(other, leave),
    }
}

/// Whether the item at this position is that column of the `table`.
fn hands_on(round: &Select, table: &str, column: &str, at: usize) -> bool {
    let mut names = round.from.iter().flat_map(|tables| names_for(table, tables));
    match round.projection.get(at).and_then(value_of).map(unbracketed) {
        Some(Expr::Identifier(it)) => normalized(it) == column && names.next().is_some(),
        Some(Expr::CompoundIdentifier(it)) => {
            it.iter().map(normalized).collect_tuple().is_some_and(|(of, it)| it == column && names.contains(&of))
        }
        _ => false,
    }
}

/// The names under which the `table` is read.
fn names_for(table: &str, tables: &TableWithJoins) -> Vec<String> {
    let names = tables.joins.iter().map(|join| &join.relation).chain([&tables.relation]).flat_map(|it| match it {
        TableFactor::NestedJoin { table_with_joins, .. } => names_for(table, table_with_joins),
        TableFactor::Table { name, alias, .. } if last_name(name) == table => {
            vec![alias.as_ref().map_or(table.into(), |it| normalized(&it.name))]
        }
        _ => Vec::new(),
    });
    names.collect()
}

fn value_of(item: &SelectItem) -> Option<&Expr> {
    if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item { Some(expr) } else { None }
}
