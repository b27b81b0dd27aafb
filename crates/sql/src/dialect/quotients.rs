//! A quotient of integers is an integer, as in PostgreSQL, where Spark's and DuckDB's has a fraction. So that nobody
//! loses a fraction unseen, what the script does with it decides:
//!
//! | Written as | Is |
//! |---|---|
//! | `floor(x / y)` | Rounded down |
//! | `x / y` where a fraction is expected, as in `(x / 100)::DOUBLE` | Refused |
//! | `3600 / 60`, or another that constants make exact | The same in every system |
//! | Any other `x / y`, and `x // y` anywhere | Cut off |
//!
//! [`super::coercion`] calls the check, since only there are the types final while a written cast can still be told
//! from an implied one. See `journal/quotients-of-integers.md`.

use std::collections::HashSet;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::Operator::{Divide, Minus, Multiply, Plus};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Cast, Distinct, Expr, ExprSchemable, LogicalPlan, TryCast, lit};
use itertools::Itertools;
use reweave_functions::casts::{UNCHANGED_BY_CAST, items_of, namesake, scale};
use reweave_functions::numbers::DECIMAL_AS_DOUBLE;
use reweave_functions::quotients::FLOOR_DIVIDE;

use super::error_context::names_in;
use crate::plans::{columns_of, compared_parts};

/// These give the same for a quotient whether or not it has kept its fraction, or ask for a whole number. Any other function
/// that gives a number, or holds some, is taken to pass the fraction on.
const DROP_FRACTIONS: &str = "approx_distinct array_length array_position array_positions bit_and bit_or bit_xor \
    cardinality count date_diff factorial floor floor_divide gcd generate_series grouping lcm ntile range round trunc whole";
/// The second argument of these is a position, a count or an exponent.
const COUNT_BY_SECOND: &str = "array_element array_repeat array_resize lag lead map_extract nth_value power";

/// Looks at what `part` does with a quotient. Its operands must have been coerced, and it must not.
pub fn check_use(part: &mut Expr, schema: &DFSchema, inputs: &[&LogicalPlan]) -> Result<()> {
    let becomes_fraction = |call: &Expr| has_fractions(call, schema) && is_any_cut(terms(call, schema), schema, inputs);
    let is_test = !matches!(part, Expr::AggregateFunction(_) | Expr::WindowFunction(_));
    let is_compared = is_test
        && compared_parts(part).split_first().is_some_and(|(value, others)| {
            meets_fraction(value, others.iter().map(|it| &**it).collect(), schema, inputs)
        });
    let is_lost = match part {
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
            is_cut_for(field.data_type(), expr, schema, inputs)
                || has_fraction(field.data_type()) && names_cut_sum(expr, inputs)
        }
        Expr::ScalarFunction(call) => match (call.func.name(), &mut call.args[..]) {
            ("floor", [value]) => {
                round_down(value, schema);
                matches!(value, Expr::BinaryExpr(BinaryExpr { op: Multiply, .. })) && is_cut(value, schema, &[])
            }
            ("round" | "trunc", [value, places]) => !is_negative(places) && is_cut(value, schema, inputs),
            ("trunc", [_]) => false,
            ("round" | "ceil", [value]) => is_cut(value, schema, inputs),
            ("power", [_, root]) if operands(root, schema).is_some_and(|[one, _]| *plain(one) == lit(1_i64)) => true,
            _ => becomes_fraction(part),
        },
        Expr::AggregateFunction(_) | Expr::WindowFunction(_) => becomes_fraction(part),
        Expr::Case(_) => {
            let results = terms(part, schema);
            results.iter().any(|it| has_fractions(it, schema)) && is_any_cut(results, schema, inputs)
        }
        Expr::InSubquery(InSubquery { expr, subquery, .. })
        | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
            let rows = &subquery.subquery;
            may_be_fraction(expr, schema, inputs) && has_cut_column(rows, &[0])
                || any_origin(rows, 0, &may_be_fraction) && is_cut(expr, schema, inputs)
        }
        // Whole hours may well be multiplied by a rate, once they are a column. So the inputs are not searched.
        Expr::BinaryExpr(BinaryExpr { left, op: Multiply | Divide, right }) => {
            [left.get_type(schema)?, right.get_type(schema)?].iter().any(has_fraction)
                && is_any_cut(vec![left, right], schema, &[])
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Plus | Minus, right }) => {
            [&**left, right].iter().any(|it| plain(it).as_literal().is_some() && has_fractions(it, schema))
                && is_any_cut(vec![left, right], schema, &[])
        }
        _ => false,
    };
    if is_lost || is_compared { refuse(part) } else { Ok(()) }
}

/// The same for the values that an operator is about to give one type.
pub fn check_operator(node: &LogicalPlan) -> Result<()> {
    let (inputs, mut positions) = (node.inputs(), 0..node.schema().fields().len());
    match node {
        LogicalPlan::Union(_) => positions.try_for_each(|at| {
            let mut types = inputs.iter().map(|rows| rows.schema().field(at).data_type()).unique();
            types.try_for_each(|to| inputs.iter().try_for_each(|rows| check_column(rows, at, to)))
        }),
        LogicalPlan::Values(rows) => positions.try_for_each(|at| {
            let (nothing, mut values) = (DFSchema::empty(), rows.values.iter().map(|row| &row[at]));
            let types = values.clone().filter_map(|it| it.get_type(&nothing).ok()).unique().collect_vec();
            values.find(|it| types.iter().any(|to| is_cut_for(to, it, &nothing, &[]))).map_or(Ok(()), refuse)
        }),
        LogicalPlan::Join(join) => join.on.iter().try_for_each(|(left, right)| {
            let meets = |(value, own): (&Expr, &LogicalPlan), (other, rows): (&Expr, &LogicalPlan)| {
                may_be_fraction(other, rows.schema(), &[rows]) && is_cut(value, own.schema(), &[own])
            };
            let (one, other) = ((left, inputs[0]), (right, inputs[1]));
            if meets(one, other) || meets(other, one) { refuse(left) } else { Ok(()) }
        }),
        _ => Ok(()),
    }
}

/// The same for a column that is about to be cast.
fn check_column(rows: &LogicalPlan, position: usize, to: &DataType) -> Result<()> {
    let column = Expr::Column(rows.schema().qualified_field(position).into());
    if is_cut_for(to, &column, rows.schema(), &[rows]) { refuse(&column) } else { Ok(()) }
}

fn refuse(part: &Expr) -> Result<()> {
    let place = names_in(part).map_or_else(String::new, |names| format!(" (in a use of {names})"));
    plan_err!(
        "a quotient of integers is used as a fraction, but 7 / 2 is 3; write x * 1.0 / y for a fraction, or \
         x // y for a whole number{place}"
    )
}

/// In `floor(x / 60 / 60)` both quotients are rounded down, which gives the same as rounding once.
fn round_down(value: &mut Expr, schema: &DFSchema) {
    if DECIMAL_AS_DOUBLE.is_called_by(value)
        && let Expr::ScalarFunction(call) = value
    {
        return round_down(&mut call.args[0], schema);
    }
    let Some([mut dividend, divisor]) = operands(value, schema).map(|both| both.map(Expr::clone)) else { return };
    if constant(&divisor) > Some(0) {
        round_down(&mut dividend, schema);
    }
    *value = FLOOR_DIVIDE.call([dividend, divisor]);
}

pub fn has_fraction(given: &DataType) -> bool {
    given.is_floating() || scale(given) > Some(0)
}

fn is_negative(number: &Expr) -> bool {
    matches!(plain(number).as_literal(), Some(ScalarValue::Int64(Some(..0)) | ScalarValue::Int32(Some(..0))))
}

fn has_fractions(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|it| has_fraction(&it))
}

/// Whether a comparison of `value` with any of the `others` has a quotient on one side, and a fraction on the other.
fn meets_fraction(value: &Expr, others: Vec<&Expr>, schema: &DFSchema, inputs: &[&LogicalPlan]) -> bool {
    others.iter().any(|it| may_be_fraction(it, schema, inputs)) && is_cut(value, schema, inputs)
        || may_be_fraction(value, schema, inputs) && is_any_cut(others, schema, inputs)
}

/// Whether it may lie between two integers, as 0.5 and a rate do, but not 1.0 or `floor(x)`.
fn may_be_fraction(number: &Expr, schema: &DFSchema, inputs: &[&LogicalPlan]) -> bool {
    match number {
        Expr::Literal(constant, _) => {
            constant.cast_to(&DataType::Float64).and_then(f64::try_from).is_ok_and(|it| it.fract() != 0.0)
        }
        _ if !has_fractions(number, schema) => false,
        Expr::ScalarFunction(call) => {
            !matches!((call.name(), call.args.len()), ("floor" | "ceil" | "round" | "trunc", 1))
        }
        Expr::AggregateFunction(call) if matches!(call.func.name(), "min" | "max" | "sum") => {
            may_be_fraction(&call.params.args[0], schema, inputs)
        }
        Expr::Alias(named) => may_be_fraction(&named.expr, schema, inputs),
        _ => place_of(number, inputs).is_none_or(|(rows, at)| any_origin(rows, at, &may_be_fraction)),
    }
}

/// Whether a cast of `value` would make a fraction of a quotient, which may be an item of a list or a field of a struct.
fn is_cut_for(to: &DataType, value: &Expr, schema: &DFSchema, inputs: &[&LogicalPlan]) -> bool {
    if !to.is_nested() {
        return has_fraction(to) && is_cut(value, schema, inputs);
    }
    if let Some((rows, at)) = place_of(value, inputs) {
        return any_origin(rows, at, &|value, schema, inputs| is_cut_for(to, value, schema, inputs));
    }
    if let (DataType::Struct(fields), Expr::ScalarFunction(call)) = (to, value)
        && call.name() == "named_struct"
        && let Ok(DataType::Struct(given)) = value.get_type(schema)
    {
        return call.args.iter().tuples().zip(&given).any(|((_, part), field)| {
            namesake(field, &given, fields).is_some_and(|to| is_cut_for(to.data_type(), part, schema, inputs))
        });
    }
    let items = |mut list: DataType| items_of(&mut list).map(|it| it.data_type().clone());
    let own = value.get_type(schema).ok();
    terms(value, schema).into_iter().unique().any(|part| match part.get_type(schema).ok() {
        given if given == own => is_cut_for(to, part, schema, inputs),
        _ => items(to.clone()).is_some_and(|to| is_cut_for(&to, part, schema, inputs)),
    })
}

fn as_column(value: &Expr) -> Option<&Column> {
    if let Expr::OuterReferenceColumn(_, column) = value { Some(column) } else { value.try_as_col() }
}

/// The input that has the value as a column, and its position there.
pub fn place_of<'a>(value: &Expr, inputs: &[&'a LogicalPlan]) -> Option<(&'a LogicalPlan, usize)> {
    inputs.iter().find_map(|&rows| Some((rows, rows.schema().maybe_index_of_column(as_column(value)?)?)))
}

/// A question about a value, which is given with the columns and the inputs that it sees.
type Test<'a> = &'a dyn Fn(&Expr, &DFSchema, &[&LogicalPlan]) -> bool;

/// Whether the test holds for any of the values from which this one operator makes a column.
pub fn any_origin(rows: &LogicalPlan, at: usize, test: Test) -> bool {
    let (inputs, column) = (rows.inputs(), Expr::Column(rows.schema().qualified_field(at).into()));
    let value = match rows {
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
            return inputs.iter().any(|input| any_origin(input, at, test));
        }
        LogicalPlan::Values(step) => return step.values.iter().any(|row| test(&row[at], &DFSchema::empty(), &[])),
        LogicalPlan::Projection(step) => &step.expr[at],
        LogicalPlan::Distinct(Distinct::On(step)) => &step.select_expr[at],
        LogicalPlan::Aggregate(step)
            if let Some(call) = (at + step.aggr_expr.len()).checked_sub(step.schema.fields().len()) =>
        {
            &step.aggr_expr[call]
        }
        LogicalPlan::Aggregate(step) if !matches!(step.group_expr[..], [Expr::GroupingSet(_)]) => {
            step.group_expr.get(at).unwrap_or(&column)
        }
        _ => return test(&column, rows.schema(), if let LogicalPlan::Unnest(_) = rows { &[] } else { &inputs }),
    };
    test(value, inputs[0].schema(), &inputs)
}

/// The dividend and the divisor, if integers are divided with `/` and that may leave a remainder.
fn operands<'a>(value: &'a Expr, schema: &DFSchema) -> Option<[&'a Expr; 2]> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Divide, right }) = value else { return None };
    let both = [&**left, right];
    let is_whole = matches!(plain(both[0]), Expr::ScalarFunction(call) if call.name() == "whole");
    let is_exact = || Some(factor_of(left, schema)?.checked_rem(constant(right)?)? == 0);
    (!is_whole && is_exact() != Some(true) && both.iter().all(|it| it.get_type(schema).is_ok_and(|it| it.is_integer())))
        .then_some(both)
}

/// The value of integer constants, as in `24 * 60`.
fn constant(value: &Expr) -> Option<i64> {
    match plain(value) {
        Expr::Literal(number, _) if number.data_type().is_integer() => {
            number.cast_to(&DataType::Int64).ok()?.try_into().ok()
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            Plus => constant(left)?.checked_add(constant(right)?),
            Minus => constant(left)?.checked_sub(constant(right)?),
            Multiply => constant(left)?.checked_mul(constant(right)?),
            Divide => constant(left)?.checked_div(constant(right)?),
            _ => None,
        },
        _ => None,
    }
}

/// A number of which an integer is always a multiple, as `hours * 3600` is of 3600.
fn factor_of(value: &Expr, schema: &DFSchema) -> Option<i64> {
    match plain(value) {
        product @ Expr::BinaryExpr(BinaryExpr { left, op: Multiply, right })
            if product.get_type(schema).ok()?.is_integer() =>
        {
            factor_of(left, schema)?.checked_mul(factor_of(right, schema)?)
        }
        _ => constant(value).or(Some(1)),
    }
}

/// Without what planning puts around an operand.
fn plain(value: &Expr) -> &Expr {
    match value {
        Expr::Cast(cast) => plain(&cast.expr),
        Expr::ScalarFunction(call)
            if [DECIMAL_AS_DOUBLE, UNCHANGED_BY_CAST].iter().any(|it| it.is_called_by(value)) =>
        {
            plain(&call.args[0])
        }
        _ => value,
    }
}

/// Whether `value` is an integer only because a `/` has cut off a fraction, in it or in the `inputs`.
fn is_cut(value: &Expr, schema: &DFSchema, inputs: &[&LogicalPlan]) -> bool {
    is_any_cut(vec![value], schema, inputs) || names_quotient(value, inputs)
}

/// Whether it is a column that only hands on a quotient, even through the keys of a GROUP BY.
fn names_quotient(value: &Expr, inputs: &[&LogicalPlan]) -> bool {
    if let Expr::Alias(named) = value {
        return names_quotient(&named.expr, inputs);
    }
    place_of(value, inputs).is_some_and(|(rows, at)| {
        rows.schema().field(at).data_type().is_integer()
            && any_origin(rows, at, &|value, schema, inputs| {
                is_cut(value, schema, &[]) || names_quotient(value, inputs)
            })
    })
}

/// Whether it is a column that hands on a value such as `amount + cents / 100`, which is no integer.
fn names_cut_sum(value: &Expr, inputs: &[&LogicalPlan]) -> bool {
    if let Expr::Alias(named) = value {
        return names_cut_sum(&named.expr, inputs);
    }
    place_of(value, inputs).is_some_and(|(rows, at)| {
        rows.schema().field(at).data_type().is_numeric()
            && any_origin(rows, at, &|value, schema, inputs| is_cut(value, schema, &[]) || names_cut_sum(value, inputs))
    })
}

/// All the columns of an input are followed at once, so that no operator is visited twice.
fn is_any_cut(mut values: Vec<&Expr>, schema: &DFSchema, inputs: &[&LogicalPlan]) -> bool {
    let mut columns = HashSet::new();
    while let Some(value) = values.pop() {
        // An implied cast does not bring a fraction back. A column under one is taken for whole, as hours are beside a rate.
        let is_widened =
            || !std::ptr::eq(plain(value), value) && value.get_type(schema).is_ok_and(|it| !it.is_integer());
        if operands(value, schema).is_some() || is_widened() && is_cut(plain(value), schema, &[]) {
            return true;
        }
        if let Expr::ScalarSubquery(subquery) = value
            && has_cut_column(&subquery.subquery, &[0])
        {
            return true;
        }
        columns.extend(as_column(value).filter(|_| value.get_type(schema).is_ok_and(|it| it.is_integer())));
        values.extend(terms(value, schema));
    }
    inputs.iter().any(|rows| {
        let positions: Vec<_> = columns.iter().filter_map(|it| rows.schema().maybe_index_of_column(it)).collect();
        !positions.is_empty() && has_cut_column(rows, &positions)
    })
}

/// Whether any of its columns is such a quotient.
pub fn gives_quotient(rows: &LogicalPlan) -> bool {
    has_cut_column(rows, &Vec::from_iter(0..rows.schema().fields().len()))
}

fn has_cut_column(rows: &LogicalPlan, positions: &[usize]) -> bool {
    let (inputs, columns) = (rows.inputs(), columns_of(rows.schema()).collect::<Vec<_>>());
    // These are its last columns. The others come from its inputs.
    let computed: &[Expr] = match rows {
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
            return inputs.iter().any(|input| has_cut_column(input, positions));
        }
        LogicalPlan::Values(step) => {
            let values = step.values.iter().flat_map(|row| positions.iter().map(|&at| &row[at]));
            return is_any_cut(values.collect(), &DFSchema::empty(), &[]);
        }
        LogicalPlan::Projection(step) => &step.expr,
        LogicalPlan::Distinct(Distinct::On(step)) => &step.select_expr,
        // A quotient that is a key is a bucket, with which one may compute.
        LogicalPlan::Aggregate(step) => &step.aggr_expr,
        LogicalPlan::Window(step) => &step.window_expr,
        _ => &[],
    };
    let values: Vec<_> = columns[..columns.len() - computed.len()].iter().chain(computed).collect();
    is_any_cut(positions.iter().map(|&at| values[at]).collect(), &merge_schema(&inputs), &inputs)
}

/// The parts of `value` whose fractions it would keep.
fn terms<'a>(value: &'a Expr, schema: &DFSchema) -> Vec<&'a Expr> {
    let of_call = |name: &str, arguments: &'a [Expr]| {
        let is_among = |names: &str| names.split(' ').any(|it| it == name);
        if is_among(DROP_FRACTIONS) || !value.get_type(schema).is_ok_and(|it| it.is_numeric() || it.is_nested()) {
            return Vec::new();
        }
        let is_count = |at: usize| at == 1 && is_among(COUNT_BY_SECOND) || at > 0 && name == "array_slice";
        arguments.iter().enumerate().filter(|(at, _)| !is_count(*at)).map(|(_, it)| it).collect()
    };
    let undoes = |factor: &Expr, quotient: &Expr| {
        operands(quotient, schema).is_some_and(|[_, divisor]| plain(divisor) == plain(factor))
    };
    match value {
        // A date moves by whole days.
        Expr::BinaryExpr(_) if matches!(value.get_type(schema), Ok(DataType::Date32)) => Vec::new(),
        // `x / 10 * 10` is the start of a bucket.
        Expr::BinaryExpr(BinaryExpr { left, op: Multiply, right }) if undoes(left, right) || undoes(right, left) => {
            Vec::new()
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Plus | Minus | Multiply, right }) => vec![left, right],
        Expr::Alias(named) => vec![&named.expr],
        Expr::Negative(operand) => vec![operand],
        Expr::Case(case) => case.when_then_expr.iter().map(|it| &*it.1).chain(case.else_expr.as_deref()).collect(),
        Expr::ScalarFunction(call) => of_call(call.name(), &call.args),
        Expr::AggregateFunction(call) => of_call(call.func.name(), &call.params.args),
        Expr::WindowFunction(call) => of_call(call.fun.name(), &call.params.args),
        _ => Vec::new(),
    }
}
