//! Chooses the types of times and of arithmetic as DuckDB does, where DataFusion's would lose hours, years or digits.
//!
//! These are steps of the SQL planner, because a later rewrite may not change a column's type.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, TimeUnit};
use datafusion::common::utils::list_ndims;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::planner::{
    ExprPlanner, PlannerResult, RawAggregateExpr, RawBinaryExpr, RawWindowExpr, TypePlanner,
};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, ExprSchemable, Operator, binary_expr, cast, lit};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, ExactNumberInfo, TimezoneInfo};
use reweave_functions::intervals::{INTERVAL, SCALE_INTERVAL};
use reweave_functions::numbers::{DECIMAL_AS_DOUBLE, ROOM_FOR_HALF};
use reweave_functions::strict::concat_lists;
use reweave_functions::times::{DATE_OR_TIME, TIMESTAMP, UTC};

use super::constants;
use crate::syntax::take;

/// A double holds every number of this many digits.
pub const DOUBLE_DIGITS: i8 = 15;
/// Beyond this many places, a product would have little room before its point.
const MOST_PLACES_OF_PRODUCT: i8 = 22;
const IS_DISTINCT_FROM: &str = "IS DISTINCT FROM";

#[derive(Debug)]
pub struct Typing;

impl TypePlanner for Typing {
    fn plan_type_field(&self, written: &ast::DataType) -> Result<Option<FieldRef>> {
        let data_type = match written {
            ast::DataType::Timestamp(None, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => {
                DataType::Timestamp(TimeUnit::Microsecond, Some(UTC.into()))
            }
            ast::DataType::Timestamp(None, _) | ast::DataType::Datetime(None) => TIMESTAMP,
            ast::DataType::Float(ExactNumberInfo::Precision(25..)) => DataType::Float64,
            _ => return Ok(None),
        };
        Ok(Some(Arc::new(Field::new("", data_type, true))))
    }
}

impl ExprPlanner for Typing {
    fn plan_binary_op(&self, operation: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus, StringConcat};
        let mut operation = with_typed_constant(operation, schema);
        if !matches!(operation.op, Plus | Minus | Multiply | Divide | Modulo | StringConcat) {
            return Ok(match with_times_of_one_unit(operation, schema) {
                RawBinaryExpr { op, left, right } if is_distinct_from(&op) => {
                    PlannerResult::Planned(binary_expr(left, Operator::IsDistinctFrom, right))
                }
                other => PlannerResult::Original(other),
            });
        }
        if matches!(operation.op, Plus | Minus) {
            [&mut operation.left, &mut operation.right].into_iter().for_each(|it| put_time_first(it, schema));
        }
        // A choice among constants may be a key of the GROUP BY, and must stay as it is until it has been found there.
        let may_be_key =
            [&operation.left, &operation.right].iter().any(|it| digits_of(it).is_some() && it.any_column_refs());
        if operation.op == Divide && !may_be_key {
            [&mut operation.left, &mut operation.right].into_iter().for_each(|it| constants::in_quotient(it, schema));
        }
        let (Ok(left_type), Ok(right_type)) = (operation.left.get_type(schema), operation.right.get_type(schema))
        else {
            return Ok(PlannerResult::Original(operation));
        };
        let RawBinaryExpr { op, mut left, mut right } = operation;
        if op != StringConcat && !may_be_key {
            constants::in_arithmetic([&mut left, &mut right], [&left_type, &right_type]);
        }
        let scaled = |span, factor| Ok(PlannerResult::Planned(SCALE_INTERVAL.call([span, factor])));
        let joined = |one, other| Ok(PlannerResult::Planned(concat_lists().call(vec![one, other])));
        match op {
            Multiply if is_span(&left_type) && right_type.is_numeric() => return scaled(left, right),
            Multiply if left_type.is_numeric() && is_span(&right_type) => return scaled(right, left),
            Divide if is_span(&left_type) && right_type.is_numeric() => {
                return scaled(left, lit(1.0) / cast(right, DataType::Float64));
            }
            // A quotient of decimals would be cut off four digits after the dividend's last.
            Divide if may_be_decimal(&left, &left_type) || may_be_decimal(&right, &right_type) => {
                (left, right) = (DECIMAL_AS_DOUBLE.call([left]), DECIMAL_AS_DOUBLE.call([right]))
            }
            // To `date_add`, text is a date only where days are added to it.
            Plus | Minus
                if is_span(&right_type)
                    && let Some(text) = text_of_time(&left, schema) =>
            {
                left = cast(text.clone(), TIMESTAMP)
            }
            // A date plus an interval would be a date.
            Plus | Minus if is_date(&left_type) && may_have_hours(&right, &right_type) => left = cast(left, TIMESTAMP),
            Plus if is_date(&right_type) && may_have_hours(&left, &left_type) => right = cast(right, TIMESTAMP),
            Plus | Minus if let Some(finer) = finer_time(&left_type, &right, &right_type) => left = cast(left, finer),
            Plus if let Some(finer) = finer_time(&right_type, &left, &left_type) => right = cast(right, finer),
            // As of texts, the result is NULL if an operand is. A bare NULL is a list here, and not an item.
            StringConcat if left_type.is_list() && list_ndims(&left_type) == list_ndims(&right_type) => {
                return joined(left, right);
            }
            StringConcat if is_bare_null(&left) && right_type.is_list() => {
                return joined(cast(left, right_type), right);
            }
            StringConcat if is_bare_null(&right) && left_type.is_list() => return joined(left, cast(right, left_type)),
            StringConcat if is_number_or_time(&left_type) && is_number_or_time(&right_type) => {
                left = cast(left, DataType::Utf8)
            }
            Plus | Minus | Multiply | Modulo => {
                make_exact(&mut left, &left_type, op == Multiply, &right, &right_type);
                make_exact(&mut right, &right_type, op == Multiply, &left, &left_type);
            }
            _ => {}
        }
        Ok(PlannerResult::Original(RawBinaryExpr { op, left, right }))
    }

    fn plan_aggregate(&self, mut call: RawAggregateExpr) -> Result<PlannerResult<RawAggregateExpr>> {
        call.args = with_room_for_fractions(call.func.name(), call.args);
        Ok(PlannerResult::Original(call))
    }

    fn plan_window(&self, mut call: RawWindowExpr) -> Result<PlannerResult<RawWindowExpr>> {
        call.args = with_room_for_fractions(call.func_def.name(), call.args);
        Ok(PlannerResult::Original(call))
    }
}

/// Reads the constant in `active = 'true'`, `active = 1`, `waited > '2 hours'`, `time + '1 day'` and `day + NULL` as its neighbour needs.
fn with_typed_constant(mut operation: RawBinaryExpr, schema: &DFSchema) -> RawBinaryExpr {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, Multiply, NotEq, Plus, Spaceship};
    let RawBinaryExpr { op, left, right } = &mut operation;
    let (constant, other) = if right.as_literal().is_some() { (right, left) } else { (left, right) };
    let is_text = match constant.as_literal() {
        Some(ScalarValue::Utf8(_)) => true,
        Some(ScalarValue::Int64(Some(0 | 1))) => false,
        Some(ScalarValue::Null) if matches!(op, Plus | Multiply) => false,
        _ => return operation,
    };
    let is_equality = matches!(op, Eq | NotEq | Spaceship) || is_distinct_from(op);
    let is_comparison = is_equality || matches!(op, Lt | LtEq | Gt | GtEq);
    let to = match (op, other.get_type(schema)) {
        (_, Ok(DataType::Boolean)) if is_equality => DataType::Boolean,
        (_, Ok(given)) if is_comparison && is_text && is_span(&given) => INTERVAL,
        (Plus, Ok(DataType::Timestamp(..))) if is_text || is_bare_null(constant) => INTERVAL,
        (Plus, Ok(given)) if is_bare_null(constant) && is_date(&given) => DataType::Int64,
        (Multiply, Ok(given)) if is_bare_null(constant) && is_span(&given) => DataType::Int64,
        _ => return operation,
    };
    *constant = cast(std::mem::take(constant), to);
    operation
}

/// Until coercion a CASE has the type of its first branch, so that `CASE WHEN open THEN '9999-12-31' ELSE due END` is text,
/// to which nothing can be added. It is given a first branch that has the type of its time, and that no row takes.
fn put_time_first(value: &mut Expr, schema: &DFSchema) {
    let is_text = matches!(value, Expr::Case(_)) && value.get_type(schema).is_ok_and(|it| it.is_string());
    let Expr::Case(Case { when_then_expr, else_expr, .. }) = value else { return };
    let results = when_then_expr.iter().map(|(_, result)| result).chain(&*else_expr);
    let times = results.filter_map(|it| it.get_type(schema).ok()).filter(|it| is_text && it.is_temporal());
    if let Some(Ok(time)) = times.min_by_key(is_date).map(|it| ScalarValue::try_new_null(&it)) {
        when_then_expr.insert(0, (lit(ScalarValue::Null).into(), lit(time).into()));
    }
}

fn is_bare_null(value: &Expr) -> bool {
    value.as_literal() == Some(&ScalarValue::Null)
}

/// An integer may yet become a decimal, because until coercion a CASE or a UNION has the type of its first branch.
fn may_be_decimal(value: &Expr, data_type: &DataType) -> bool {
    data_type.is_decimal() || (data_type.is_integer() || data_type.is_null()) && value.any_column_refs()
}

/// A `TIME` has nanoseconds, and most files' have microseconds. DataFusion would refuse to compare them before coercion
/// is reached, wherever it asks for the result's type, as in a select list or under `NOT`.
fn with_times_of_one_unit(operation: RawBinaryExpr, schema: &DFSchema) -> RawBinaryExpr {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq, Spaceship};
    let time_type =
        |value: &Expr| value.get_type(schema).ok().filter(|it| matches!(it, DataType::Time32(_) | DataType::Time64(_)));
    let RawBinaryExpr { op, left, right } = operation;
    let differ = (matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship) || is_distinct_from(&op))
        && time_type(&right).is_some_and(|one| time_type(&left).is_some_and(|other| one != other));
    let finest = |time| if differ { cast(time, DataType::Time64(TimeUnit::Nanosecond)) } else { time };
    RawBinaryExpr { op, left: finest(left), right: finest(right) }
}

/// Makes a binary operator of `IS [NOT] DISTINCT FROM`, since DataFusion shows only their operands to a planner.
pub fn distinct_from_as_operator(expr: &mut ast::Expr) {
    let (left, op, right) = match expr {
        ast::Expr::IsDistinctFrom(left, right) => (left, BinaryOperator::Custom(IS_DISTINCT_FROM.into()), right),
        ast::Expr::IsNotDistinctFrom(left, right) => (left, BinaryOperator::Spaceship, right),
        _ => return,
    };
    *expr = ast::Expr::BinaryOp { left: take(left).into(), op, right: take(right).into() };
}

fn is_distinct_from(operator: &BinaryOperator) -> bool {
    matches!(operator, BinaryOperator::Custom(name) if name == IS_DISTINCT_FROM)
}

/// The first argument of `date_add`, if it is text that may have a time of day.
fn text_of_time<'a>(value: &'a Expr, schema: &DFSchema) -> Option<&'a Expr> {
    let Expr::ScalarFunction(call) = value else { return None };
    let text = call.args.first().filter(|_| DATE_OR_TIME.is_called_by(value))?;
    let is_day = text.as_literal().and_then(|it| it.try_as_str()?).is_some_and(|text| !text.contains(':'));
    (text.get_type(schema).ok()?.is_string() && !is_day).then_some(text)
}

pub fn is_span(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Interval(_) | DataType::Duration(_))
}

pub fn is_date(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Date32 | DataType::Date64)
}

/// Whether its clocks may show another time than the session's, as those of `from_unixtime(n, 'Asia/Tokyo')` do.
pub fn has_own_zone(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(_, Some(zone)) if ![UTC, "+00:00"].contains(&&**zone))
}

fn is_number_or_time(data_type: &DataType) -> bool {
    data_type.is_numeric() || data_type.is_temporal()
}

pub fn may_have_hours(value: &Expr, data_type: &DataType) -> bool {
    match value {
        Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(interval)), _) => interval.nanoseconds != 0,
        _ => is_span(data_type),
    }
}

/// The type that a coarse timestamp needs, if adding `span` to it could lose a part of a second.
pub fn finer_time(time: &DataType, span: &Expr, span_type: &DataType) -> Option<DataType> {
    let DataType::Timestamp(TimeUnit::Second | TimeUnit::Millisecond, zone) = time else { return None };
    let may_have_fraction = match span {
        Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(span)), _) => span.nanoseconds % 1_000_000_000 != 0,
        _ => is_span(span_type),
    };
    may_have_fraction.then(|| DataType::Timestamp(TimeUnit::Microsecond, zone.clone()))
}

/// In `price * 0.070`, `price * (1 + 7e-2)` and `items * 0.07` the constant is a decimal with no more digits than it needs, so that
/// the result is exact, and has room.
pub fn make_exact(value: &mut Expr, value_type: &DataType, is_factor: bool, other: &Expr, other_type: &DataType) {
    let Some((whole, scale)) = digits_of(value) else { return };
    if constants::has_decimal(value) {
        let mut short = value.clone();
        constants::as_doubles(&mut short);
        let doubles = short.clone();
        if digits_of(other).is_none() || !constants::has_decimal(&mut other.clone()) {
            make_exact(&mut short, &DataType::Float64, is_factor, other, other_type);
        }
        match short {
            _ if short == doubles => {}
            Expr::Cast(exact) => *value = cast(std::mem::take(value), exact.field.data_type().clone()),
            literal => *value = literal,
        }
        return;
    }
    let is_short = whole + scale <= DOUBLE_DIGITS;
    let fits = match *other_type {
        DataType::Decimal128(_, places) if is_factor => is_short && scale + places <= MOST_PLACES_OF_PRODUCT,
        DataType::Decimal128(_, places) => scale <= places.max(DOUBLE_DIGITS),
        // `items * 1.0` asks for a double, as the start of a recursion that compounds it needs.
        _ if is_factor && value.as_literal() == Some(&ScalarValue::from(1.0)) => false,
        _ => is_short && other_type.is_integer() && !matches!(other, Expr::Literal(..)),
    };
    if fits && value_type.is_numeric() && !value_type.is_decimal() && (value_type.is_floating() || scale > 0) {
        // The zeros of `5.00` are lost by now, but beside an integer it must still show that it has a fraction.
        let scale = if other_type.is_integer() { scale.max(1) } else { scale };
        let exact = DataType::Decimal128((whole + scale) as u8, scale);
        *value = match std::mem::take(value) {
            Expr::Literal(float, _) if let Ok(decimal) = ScalarValue::try_from_string(float.to_string(), &exact) => {
                lit(decimal)
            }
            other => cast(other, exact),
        };
    }
}

/// The most digits before and after the point, of a number that is made of constants or chosen from them. A literal
/// that is a double has the digits that were written. What is computed from literals has them only if they are few.
pub fn digits_of(value: &Expr) -> Option<(i8, i8)> {
    // Coercion has made doubles of the integers among them.
    let of_part = |part: &Expr| match part {
        Expr::Cast(cast) if cast.field.data_type() == &DataType::Float64 => {
            digits_of(&cast.expr).filter(|it| it.1 == 0)
        }
        other => digits_of(other),
    };
    let of_choice = |mut results: Vec<&Expr>| {
        results.retain(|it| !it.as_literal().is_some_and(ScalarValue::is_null));
        let digits = results.into_iter().map(of_part).collect::<Option<Vec<_>>>()?;
        digits.into_iter().reduce(|most, own| (own.0.max(most.0), own.1.max(most.1)))
    };
    let (whole, scale) = match value {
        _ if let Some((number, _)) = constants::parts_of(value) => return digits_of(&lit(number)),
        Expr::Literal(number @ (ScalarValue::Float64(Some(_)) | ScalarValue::Int64(Some(_))), _) => {
            let text = number.to_string();
            let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
            let (whole, scale) = (whole.trim_start_matches('-').len(), fraction.len());
            let is_finite = text.ends_with(|last: char| last.is_ascii_digit());
            let fits = whole <= DOUBLE_DIGITS as usize && whole + scale <= DECIMAL128_MAX_PRECISION.into();
            return (is_finite && fits).then_some((whole as i8, scale as i8));
        }
        Expr::Negative(operand) => digits_of(operand)?,
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match (op, of_part(right)?, of_part(left)?) {
            (Operator::Multiply, one, other) => (one.0 + other.0, one.1 + other.1),
            (Operator::Plus | Operator::Minus, one, other) => (one.0.max(other.0) + 1, one.1.max(other.1)),
            _ => return None,
        },
        Expr::Case(Case { when_then_expr, else_expr, .. }) => {
            of_choice(when_then_expr.iter().map(|(_, result)| result).chain(else_expr).map(|it| &**it).collect())?
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "nullif" | "greatest" | "least") => {
            of_choice(call.args.iter().collect())?
        }
        _ => return None,
    };
    (whole <= DOUBLE_DIGITS - scale).then_some((whole, scale))
}

/// `0.1 + 0.2` as the double that is nearest to 0.3, where doubles would give 0.30000000000000004.
pub fn computed_as_written(value: &Expr) -> Option<f64> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = value else { return None };
    let exact = |operand: &Expr| {
        let digits = operand.as_literal()?.to_string().replace('.', "").parse::<i128>().ok()?;
        digits_of(operand).filter(|(whole, scale)| whole + scale <= DOUBLE_DIGITS).map(|(_, scale)| (digits, scale))
    };
    let ((left, left_scale), (right, right_scale)) = (exact(left)?, exact(right)?);
    let scale = Some(left_scale.max(right_scale)).filter(|&scale| scale > 0)?;
    let aligned = |digits: i128, own: i8| digits * 10_i128.pow((scale - own) as u32);
    let (digits, scale) = match op {
        Operator::Plus => (aligned(left, left_scale) + aligned(right, right_scale), scale),
        Operator::Minus => (aligned(left, left_scale) - aligned(right, right_scale), scale),
        Operator::Modulo => (aligned(left, left_scale).checked_rem(aligned(right, right_scale))?, scale),
        Operator::Multiply => (left * right, left_scale + right_scale),
        _ => return None,
    };
    format!("{digits}e-{scale}").parse().ok()
}

/// An average is a quotient too. [`super::averages`] later has its sum taken without rounding.
fn with_room_for_fractions(function: &str, arguments: Vec<Expr>) -> Vec<Expr> {
    let widen = |argument| match function {
        "avg" => DECIMAL_AS_DOUBLE.call([argument]),
        "median" => ROOM_FOR_HALF.call([argument]),
        _ => argument,
    };
    arguments.into_iter().map(widen).collect()
}
