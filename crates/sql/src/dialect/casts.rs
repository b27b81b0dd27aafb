//! Casts, written or implied, that give what DuckDB's and PostgreSQL's give. Arrow's cut off a fraction where those
//! round, and spell times in another way. Each such cast stays, and is handed a value that it gets right.

use datafusion::arrow::compute::kernels::cast_utils::IntervalUnit;
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::utils::base_type;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions::datetime::expr_fn::to_local_time;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, Operator, TryCast, cast, lit};
use itertools::Itertools;
use reweave_functions::casts;
use reweave_functions::intervals::{AS_INTERVAL, INTERVAL_BETWEEN, INTERVAL_EPOCH, INTERVAL_TICKS};
use reweave_functions::nested::WITHOUT_HIDDEN_VALUES;
use reweave_functions::numbers::{DECIMAL_AS_DOUBLE, ROOM_FOR_HALF};
use reweave_functions::texts::WITHOUT_EXPONENT;
use reweave_functions::times::NANOSECONDS;

use super::typing::{DOUBLE_DIGITS, digits_of, has_own_zone, is_date, is_span, may_have_hours};

pub fn prepare_values(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    // No hash is UTF-8, so every one would be NULL. In DuckDB and PostgreSQL no bytes are.
    if let Expr::TryCast(TryCast { expr, field }) = part
        && base_type(&expr.get_type(schema)?).is_binary()
        && base_type(field.data_type()).is_string()
    {
        *part = cast(std::mem::take(&mut **expr), field.data_type().clone());
    }
    let converts_decimals = DECIMAL_AS_DOUBLE.is_called_by(part) || ROOM_FOR_HALF.is_called_by(part);
    match part {
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
            **expr = prepared(std::mem::take(expr), field.data_type(), schema)?
        }
        Expr::ScalarFunction(call) if call.name() == "date_part" && is_span(&call.args[1].get_type(schema)?) => {
            call.args[1] = AS_INTERVAL.call([std::mem::take(&mut call.args[1])]);
            if let Some(ours) = part_of_span(call.args.clone()) {
                *part = ours.cast_to(&part.get_type(schema)?, schema)?;
            }
        }
        // Now that types are known, it is clear where this does nothing.
        Expr::ScalarFunction(call) if converts_decimals && !call.args[0].get_type(schema)?.is_decimal() => {
            *part = call.args.remove(0)
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right }) => {
            refuse_lost_hours(left, right, schema)?;
            refuse_lost_hours(right, left, schema)?;
        }
        _ => {}
    }
    Ok(())
}

/// Makes an interval straight from two times, where their difference in nanoseconds is only wanted as one. That holds both
/// a nanosecond and the way to the year 9999. This must come after [`prepare_values`].
pub fn subtract_exactly(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    if AS_INTERVAL.is_called_by(part)
        && let Expr::ScalarFunction(call) = part
        && call.args[0].get_type(schema)? == DataType::Duration(TimeUnit::Nanosecond)
        && let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Minus, right }) = &call.args[0]
        && matches!(right.get_type(schema)?, DataType::Timestamp(..))
    {
        let count = |time: &Expr| match time {
            Expr::Cast(Cast { expr, field })
                if let DataType::Timestamp(TimeUnit::Nanosecond, zone) = field.data_type()
                    && expr.get_type(schema).is_ok_and(|it| is_coarse_time(&it)) =>
            {
                NANOSECONDS.call([cast((**expr).clone(), DataType::Timestamp(TimeUnit::Microsecond, zone.clone()))])
            }
            _ => NANOSECONDS.call([time.clone()]),
        };
        *part = INTERVAL_BETWEEN.call([count(left), count(right)]);
    }
    Ok(())
}

fn is_coarse_time(given: &DataType) -> bool {
    is_date(given) || matches!(given, DataType::Timestamp(unit, _) if *unit < TimeUnit::Nanosecond)
}

/// A call of `date_part` on an interval, or on a difference of timestamps.
fn part_of_span(mut arguments: Vec<Expr>) -> Option<Expr> {
    let unit = arguments[0].as_literal()?.try_as_str()??.trim_matches(['\'', '"']).to_lowercase();
    let tick: i64 = match unit.parse() {
        Ok(IntervalUnit::Millisecond) => 1_000_000,
        Ok(IntervalUnit::Microsecond) => 1_000,
        Ok(IntervalUnit::Nanosecond) => 1,
        _ => return (unit == "epoch").then(|| INTERVAL_EPOCH.call(arguments)),
    };
    Some(INTERVAL_TICKS.call([arguments.pop()?, lit(tick)]))
}

fn prepared(mut value: Expr, to: &DataType, schema: &DFSchema) -> Result<Expr> {
    prepare_constants(vec![&mut value], to, true, schema)?;
    // Arrow would give the time in UTC, although the cast back, and those to a date or a text, go by the zone's clocks.
    if has_own_zone(&value.get_type(schema)?) && matches!(to, DataType::Timestamp(_, None)) {
        value = to_local_time(vec![value]);
    }
    // Arrow has no such cast. No decimal but zero becomes a double that is zero.
    if *to == DataType::Boolean && value.get_type(schema)?.is_decimal() {
        value = DECIMAL_AS_DOUBLE.call([value]);
    }
    // Nor has it the reverse.
    if to.is_decimal() && value.get_type(schema)? == DataType::Boolean {
        value = cast(value, DataType::Int8);
    }
    let from = value.get_type(schema)?;
    // Arrow would make a list of one item, even of '[1, 2]' and of a NULL.
    let is_one_value = |from: &DataType, to: &DataType| to.is_list() && !from.is_nested() && !from.is_null();
    let is_refused_inside = |from: &DataType, to: &DataType| {
        to.is_list() && !from.is_nested() && !from.is_null() && !casts::nests_text(from, to)
    };
    if is_one_value(&from, to) || casts::has_part(&from, to, is_refused_inside) {
        return plan_err!("{from} cannot be cast to a list; write [x] for a list of one item, or split(text, ',')");
    }
    casts::prepared(value, &from, to)
}

/// Looks at the constants that are cast to one type, also inside lists and structs. They must keep a type in common, and
/// so their own unless they `are_all` that have it.
fn prepare_constants(values: Vec<&mut Expr>, to: &DataType, mut are_all: bool, schema: &DFSchema) -> Result<()> {
    let has_escapes = |value: &Expr| text_of(value).is_some_and(|it| it.contains(r"\x"));
    match to {
        DataType::List(items) => {
            let lists = arguments_of(values, "make_array", &mut are_all).into_iter().flatten();
            let values = lists.map(|item| as_listed(item, &mut are_all, schema)).collect();
            prepare_constants(values, items.data_type(), are_all, schema)?
        }
        DataType::Struct(fields) => {
            let mut structs = arguments_of(values, "named_struct", &mut are_all);
            for field in fields {
                let is_it = |name: &Expr| text_of(name).is_some_and(|it| it.eq_ignore_ascii_case(field.name()));
                if fields.iter().filter(|it| it.name().eq_ignore_ascii_case(field.name())).count() == 1 {
                    let parts = structs.iter_mut().flat_map(|it| it.iter_mut().tuples());
                    let parts = parts.filter_map(|(name, part)| is_it(name).then_some(part));
                    prepare_constants(parts.collect(), field.data_type(), are_all, schema)?
                }
            }
        }
        // PostgreSQL and DuckDB read such escapes, each in its own way, and Arrow would keep them as they are.
        _ if to.is_binary() && values.iter().any(|it| has_escapes(it)) => {
            return plan_err!(r"text has no escapes such as \x00\xFF; write bytes as X'00FF'");
        }
        _ if are_all
            && values.iter().any(|it| is_rounded_as_written(it, to))
            && values.iter().all(|it| is_number_or_null(it)) =>
        {
            values.into_iter().for_each(as_written)
        }
        _ => values.into_iter().for_each(|value| round_beforehand(value, to)),
    }
    Ok(())
}

fn text_of(value: &Expr) -> Option<&str> {
    value.as_literal()?.try_as_str()?
}

/// The arguments of those values that call the function.
fn arguments_of<'a>(values: Vec<&'a mut Expr>, function: &str, are_all: &mut bool) -> Vec<&'a mut Vec<Expr>> {
    *are_all &= values.iter().all(|it| matches!(it, Expr::ScalarFunction(call) if call.name() == function));
    let arguments = values.into_iter().filter_map(|value| match value {
        Expr::ScalarFunction(call) if call.name() == function => Some(&mut call.args),
        _ => None,
    });
    arguments.collect()
}

/// Without the calls that planning has added, which hand it on as it is.
fn unwrapped(value: &mut Expr) -> &mut Expr {
    match ([WITHOUT_HIDDEN_VALUES, casts::UNCHANGED_BY_CAST].iter().any(|it| it.is_called_by(value)), value) {
        (true, Expr::ScalarFunction(call)) => unwrapped(&mut call.args[0]),
        (_, value) => value,
    }
}

/// A nested item without the cast that gives it the type of its neighbours, which leaves its doubles as they are.
fn as_listed<'a>(item: &'a mut Expr, are_all: &mut bool, schema: &DFSchema) -> &'a mut Expr {
    let item = unwrapped(item);
    let changes_doubles = |from: &DataType, to: &DataType| from.is_floating() && from != to;
    let widens = |Cast { expr, field }: &Cast| {
        expr.get_type(schema)
            .is_ok_and(|it| it.is_nested() && !casts::has_part(&it, field.data_type(), changes_doubles))
    };
    match (matches!(item, Expr::Cast(it) if widens(it)), item) {
        (true, Expr::Cast(widened)) => {
            *are_all = false;
            as_listed(&mut widened.expr, are_all, schema)
        }
        (_, item) => item,
    }
}

/// Whether it is a constant that its text gives in full, although coercion may have made a double of it.
fn is_number_or_null(value: &Expr) -> bool {
    match value {
        Expr::Cast(Cast { expr, .. }) => {
            digits_of(expr).is_some_and(|(_, places)| places == 0) || **expr == lit(ScalarValue::Null)
        }
        _ => value.as_literal().is_some(),
    }
}

/// The constant stays a double, but one of so few digits that the cast does not change it.
fn round_beforehand(value: &mut Expr, to: &DataType) {
    if is_rounded_as_written(value, to)
        && let Some(((whole, places), kept)) = digits_of(value).zip(casts::scale(to))
        && (0..places).contains(&kept)
        && whole + kept <= DOUBLE_DIGITS
    {
        as_written(value);
        *value = DECIMAL_AS_DOUBLE.call([cast(std::mem::take(value), DataType::Decimal128(38, kept))]);
    }
}

/// 1.005 rounds as it is written, not as the double just below it.
fn is_rounded_as_written(value: &Expr, to: &DataType) -> bool {
    matches!(value, Expr::Literal(ScalarValue::Float64(Some(_)), _)) && (to.is_integer() || to.is_decimal())
}

/// Another literal would change the name of the column, which a grouping set cannot restore.
fn as_written(number: &mut Expr) {
    *number = WITHOUT_EXPONENT.call([cast(std::mem::take(number), DataType::Utf8)]);
}

/// A date to which hours are added has been cast to a timestamp by now, unless its type was not yet known when the sum
/// was planned.
fn refuse_lost_hours(date: &Expr, span: &Expr, schema: &DFSchema) -> Result<()> {
    // A number of days has been cast to an interval.
    let is_days = matches!(span, Expr::Cast(_));
    if !is_days
        && date.get_type(schema).is_ok_and(|it| is_date(&it))
        && span.get_type(schema).is_ok_and(|it| may_have_hours(span, &it))
    {
        return plan_err!(
            "{} is a date, and would lose the hours added to it; cast it to TIMESTAMP",
            date.human_display()
        );
    }
    Ok(())
}
