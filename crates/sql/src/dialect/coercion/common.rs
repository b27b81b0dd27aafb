//! The types in which values of different types meet.
//!
//! | These | Meet as |
//! |---|---|
//! | A decimal and a double that is a constant, such as `1e-1` | Decimals |
//! | A decimal and any other float | Doubles |
//! | A FLOAT and a constant that it is compared with | FLOATs, as in DuckDB. Otherwise a stored 0.7 would be less than 0.7 |
//! | A number and a number in quotes | Numbers, as if the quotes were not there |
//! | A number and other text that it is compared with | Numbers that have room for a fraction |
//! | A date, and a timestamp or text that may have a time of day | Timestamps, in microseconds unless one is finer |
//! | An interval or a difference of times, and text that it is compared with | Intervals |
//! | Bytes, and text that may spell bytes in hexadecimal | Text, so that a hash fails where it would equal nothing |
//! | Nanoseconds, and a coarser time that may have the year 9999 | Microseconds, if they become one result |

use std::sync::Arc;

use datafusion::arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Fields, TimeUnit};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::binary::type_union_resolution;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use itertools::Itertools;
use reweave_functions::casts::{items_of, scale};
use reweave_functions::intervals::INTERVAL;
use reweave_functions::precision::digits_and_scale;
use reweave_functions::texts::without_exponent;
use reweave_functions::times::TIMESTAMP;

use crate::dialect::constants;
use crate::dialect::typing::{DOUBLE_DIGITS, digits_of, is_date, is_span};
use crate::rules::simplify::Simplifier;

const MOST_DIGITS: i8 = DECIMAL128_MAX_PRECISION as i8;
/// The places that text gets beside an exact number. They leave room for any integer.
const PLACES_OF_TEXT: i8 = 18;
const TIME: DataType = DataType::Time64(TimeUnit::Nanosecond);

#[derive(Clone, Copy, PartialEq)]
pub enum Meeting {
    Compared,
    /// One of them is the result, as in `coalesce`, or all are, as in a list.
    Chosen,
    /// The results of a CASE, which may be numbers and words.
    Branches,
    /// A column of a set operation. As in DuckDB, it is text if one branch is, but for a date or a time in quotes
    /// among its like.
    United,
}

#[derive(Clone)]
pub struct Operand {
    pub data_type: DataType,
    /// The digits before and after the point, of a number that is made of constants.
    digits: Option<(i8, i8)>,
    /// The value, if it is a literal.
    literal: Option<ScalarValue>,
    /// The expression, if it is a constant that may be a time or a number.
    constant: Option<Expr>,
    /// Whether it comes from rows, so that nothing is known of its value.
    is_column: bool,
    /// Whether it is a call of `sha256` or the like.
    is_hash: bool,
}

impl Operand {
    fn new(data_type: &DataType) -> Operand {
        Operand {
            data_type: data_type.clone(),
            digits: None,
            literal: None,
            constant: None,
            is_column: true,
            is_hash: false,
        }
    }

    pub fn of(value: &Expr, schema: &DFSchema) -> Result<Operand> {
        if let Expr::Alias(named) = value {
            return Operand::of(&named.expr, schema);
        }
        let mut operand = Operand {
            data_type: value.get_type(schema)?,
            digits: digits_of(value),
            literal: value.as_literal().cloned().or(constants::parts_of(value).map(|(number, _)| number.into())),
            constant: None,
            is_column: value.any_column_refs() || value.contains_outer() || value.contains_scalar_subquery(),
            is_hash: matches!(value, Expr::ScalarFunction(it) if it.name().starts_with("sha") || it.name() == "digest"),
        };
        operand.constant = (!operand.is_column && (operand.may_be_timestamp() || operand.data_type.is_numeric()))
            .then(|| value.clone());
        Ok(operand)
    }

    /// A column of a query, which may be a constant there.
    pub fn in_rows(rows: &LogicalPlan, position: usize) -> Operand {
        let mut operand = Operand::new(rows.schema().field(position).data_type());
        match rows {
            LogicalPlan::Projection(values)
                if let Ok(it) = Operand::of(&values.expr[position], values.input.schema()) =>
            {
                // The constant is a double by the time that it is cast.
                let digits = it.digits.filter(|(whole, scale)| whole + scale <= DOUBLE_DIGITS);
                operand = Operand { digits, data_type: operand.data_type, ..it };
            }
            LogicalPlan::Union(union) => {
                let all = union.inputs.iter().map(|rows| Operand::in_rows(rows, position).digits);
                let most = all.reduce(|most, own| Some((most?.0.max(own?.0), most?.1.max(own?.1)))).flatten();
                operand.digits = most.filter(|(whole, scale)| whole + scale <= DOUBLE_DIGITS);
            }
            _ => {}
        }
        operand
    }

    fn innermost_type(&self) -> DataType {
        let mut given = self.data_type.clone();
        while let Some(items) = items_of(&mut given) {
            given = items.data_type().clone();
        }
        given
    }

    fn text(&self) -> Option<&str> {
        self.literal.as_ref()?.try_as_str()?.map(str::trim)
    }

    pub fn is_literal(&self) -> bool {
        self.literal.is_some()
    }

    pub fn is_float_constant(&self) -> bool {
        self.data_type.is_floating() && self.digits.is_some()
    }

    pub fn is_in_nanoseconds(&self) -> bool {
        matches!(self.data_type, DataType::Timestamp(TimeUnit::Nanosecond, _))
    }

    /// Whether it is a constant whose year nanoseconds cannot reach, however it is spelled.
    fn is_far(&self) -> bool {
        let year = |constant: &Expr| {
            let written = if let Expr::Cast(cast) = constant { &cast.expr } else { constant };
            let text = match written.as_literal() {
                Some(text) if text.data_type().is_string() => text.clone(),
                _ => folded(constant, &DataType::Utf8)?,
            };
            text.try_as_str()??.trim().get(..4)?.parse::<i16>().ok()
        };
        !self.is_in_nanoseconds() && self.constant.as_ref().and_then(year).is_some_and(|it| !(1678..2262).contains(&it))
    }

    /// Whether it is a constant, such as a bound value, among whose neighbours doubles hold every integer.
    fn is_short_constant(&self) -> bool {
        let double = self.constant.as_ref().and_then(|it| f64::try_from(folded(it, &DataType::Float64)?).ok());
        double.is_some_and(|it| it.abs() < 10_f64.powi(DOUBLE_DIGITS.into()))
    }

    fn is_long_integer(&self) -> bool {
        matches!(self.innermost_type(), DataType::Int64 | DataType::UInt64)
            && self.digits.is_none()
            && !self.is_short_constant()
    }

    fn is_long_float(&self) -> bool {
        // A constant such as 1.700000000123e18 has been rounded, so the integer that it spells must be rounded alike.
        let is_written = matches!(self.constant, Some(Expr::Literal(..) | Expr::BinaryExpr(_) | Expr::Negative(_)));
        self.innermost_type().is_floating() && !is_written && self.digits.is_none() && !self.is_short_constant()
    }

    pub fn may_be_far(&self) -> bool {
        self.is_far() || self.is_column && !self.is_in_nanoseconds() && !self.data_type.is_null()
    }

    pub fn may_be_timestamp(&self) -> bool {
        let given = &self.data_type;
        matches!(given, DataType::Timestamp(..) | DataType::Null) || is_date(given) || given.is_string()
    }
}

fn folded(constant: &Expr, to: &DataType) -> Option<ScalarValue> {
    let simplifier = Simplifier::new(DFSchema::empty().into(), &reweave_functions::session_state());
    simplifier.simplify(constant.clone()).ok()?.as_literal()?.cast_to(to).ok()
}

/// Whether the first is a float, which is compared both with an integer that a double could round and with other numbers.
pub fn is_float_among_mixed(operands: &[Operand]) -> bool {
    let is_plain = |it: &Operand| it.data_type.is_numeric() || it.data_type.is_string() || it.data_type.is_null();
    operands.len() > 2
        && operands.iter().all(is_plain)
        && operands[0].is_long_float()
        && operands.iter().any(Operand::is_long_integer)
}

/// Whether the first is compared with the others as an integer with floats, or the reverse, and doubles could make equals of
/// numbers that differ. They cannot if one side is a constant of few digits. A list counts as its items.
pub fn may_round_to_equal(operands: &[Operand]) -> bool {
    let Some((value, others)) = operands.split_first() else { return false };
    let is_whole =
        |it: &Operand| it.innermost_type().is_integer() || it.data_type.is_null() && !value.data_type.is_nested();
    match value.is_long_integer() {
        true => {
            others.iter().any(Operand::is_long_float)
                && others.iter().all(|it| is_whole(it) || it.innermost_type().is_floating())
        }
        false => value.is_long_float() && others.iter().any(Operand::is_long_integer) && others.iter().all(is_whole),
    }
}

/// Changes each operand's type to the one that it is to be cast to.
pub fn choose_types(operands: &mut [Operand], meeting: Meeting) -> Result<()> {
    if operands.iter().map(|it| &it.data_type).filter(|given| !given.is_null()).all_equal() {
        return Ok(());
    }
    if operands.iter_mut().any(|it| items_of(&mut it.data_type).is_some()) {
        return for_items(operands, meeting);
    }
    if operands.iter().any(|it| matches!(it.data_type, DataType::Struct(_))) {
        return for_fields(operands, meeting);
    }
    if meeting == Meeting::United && are_united_as_text(operands) {
        operands.iter_mut().filter(|it| !it.data_type.is_string()).for_each(|it| it.data_type = DataType::Utf8);
    } else if do_bytes_meet_digits(operands) {
        operands.iter_mut().filter(|it| is_bytes(it)).for_each(|it| it.data_type = DataType::Utf8);
    } else if operands.iter().all(Operand::may_be_timestamp) {
        for_times(operands, meeting);
    } else if operands.iter().all(|it| is_time_of_day(it) || it.data_type.is_string() || it.data_type.is_null()) {
        // DataFusion would cut text to the unit of a coarse time.
        if operands.iter().any(is_time_of_day) {
            operands.iter_mut().for_each(|it| it.data_type = TIME);
        }
    } else if meeting == Meeting::Compared && operands.iter().any(|it| is_span(&it.data_type)) {
        operands.iter_mut().filter(|it| it.data_type.is_string()).for_each(|it| it.data_type = INTERVAL);
    } else if operands.iter().any(|it| it.data_type.is_numeric()) {
        for_texts(operands, meeting)?;
        if meeting == Meeting::Compared {
            narrow_constants(operands);
        }
        for_numbers(operands, meeting);
    }
    Ok(())
}

fn is_bytes(operand: &Operand) -> bool {
    matches!(operand.data_type, DataType::Binary | DataType::LargeBinary | DataType::BinaryView)
}

/// Whether text may spell the bytes in hexadecimal. A constant with fewer digits than any hash does so only beside a hash.
fn do_bytes_meet_digits(operands: &[Operand]) -> bool {
    let has_hash = operands.iter().any(|it| it.is_hash);
    let may_be_digits = |text: &str| has_hash || text.bytes().filter(u8::is_ascii_hexdigit).count() >= 32;
    operands.iter().any(is_bytes)
        && operands.iter().any(|it| it.data_type.is_string() && it.text().is_none_or(may_be_digits))
}

fn are_united_as_text(operands: &[Operand]) -> bool {
    let is_written_day = |it: &&Operand| {
        let day = it.text().and_then(|text| text.split([' ', 'T']).next());
        day.is_some_and(|day| ScalarValue::try_from_string(day.into(), &DataType::Date32).is_ok())
    };
    // Arrow would take a bare number for so many nanoseconds.
    let is_written_time = |it: &&Operand| {
        let time = it.text().filter(|text| text.contains(':'));
        time.is_some_and(|time| ScalarValue::try_from_string(time.into(), &TIME).is_ok())
    };
    let texts = operands.iter().filter(|it| it.data_type.is_string()).collect_vec();
    if operands.iter().all(Operand::may_be_timestamp) {
        return !texts.iter().all(is_written_day);
    }
    if operands.iter().any(|it| it.data_type.is_numeric() || it.data_type == DataType::Boolean) {
        return !texts.is_empty();
    }
    operands.iter().any(is_time_of_day) && !texts.iter().all(is_written_time)
}

/// The same, for values of which only the types are known.
pub fn types_of_columns(types: &mut [DataType], meeting: Meeting) -> Result<()> {
    let mut operands = types.iter().map(Operand::new).collect_vec();
    choose_types(&mut operands, meeting)?;
    types.iter_mut().zip(operands).for_each(|(data_type, operand)| *data_type = operand.data_type);
    Ok(())
}

/// An operand that is no list meets the items of the others, as in `list_contains`.
fn for_items(operands: &mut [Operand], meeting: Meeting) -> Result<()> {
    let mut lists = Vec::new();
    for operand in operands.iter_mut() {
        let items = items_of(&mut operand.data_type).map(|items| Operand::new(items.data_type()));
        lists.push(items.map(|items| std::mem::replace(operand, items).data_type));
    }
    choose_types(operands, meeting)?;
    for (operand, list) in operands.iter_mut().zip(lists) {
        if let Some(mut list) = list {
            Arc::make_mut(items_of(&mut list).expect("it had items")).set_data_type(operand.data_type.clone());
            operand.data_type = list;
        }
    }
    Ok(())
}

fn for_fields(operands: &mut [Operand], meeting: Meeting) -> Result<()> {
    let structs = operands.iter_mut().filter_map(|operand| match &mut operand.data_type {
        DataType::Struct(fields) => Some(fields),
        _ => None,
    });
    let mut structs: Vec<&mut Fields> = structs.collect();
    let names = |fields: &Fields| fields.iter().map(|field| field.name().clone()).sorted().collect_vec();
    // A cast finds fields by their names, and makes the others NULL.
    let Ok(names) = structs.iter().map(|fields| names(fields)).all_equal_value() else {
        return plan_err!("these structs or rows must have fields of the same names");
    };
    for name in names {
        let found = structs.iter().map(|fields| fields.find(&name).expect("each has every name"));
        let (positions, mut parts): (Vec<_>, Vec<_>) = found.map(|(at, it)| (at, Operand::new(it.data_type()))).unzip();
        choose_types(&mut parts, meeting)?;
        for ((fields, position), part) in structs.iter_mut().zip(positions).zip(parts) {
            let mut changed = fields.to_vec();
            Arc::make_mut(&mut changed[position]).set_data_type(part.data_type);
            **fields = changed.into();
        }
    }
    Ok(())
}

fn is_time_of_day(operand: &Operand) -> bool {
    matches!(operand.data_type, DataType::Time32(_) | DataType::Time64(_))
}

fn for_times(operands: &mut [Operand], meeting: Meeting) {
    let stamps = operands.iter().filter_map(|operand| match &operand.data_type {
        DataType::Timestamp(unit, zone) => Some((*unit, zone.clone())),
        _ => None,
    });
    let finest = stamps.reduce(|(unit, zone), (other_unit, other_zone)| (unit.max(other_unit), zone.or(other_zone)));
    let has_text = operands.iter().any(|it| it.data_type.is_string());
    // Text that is not a constant stays a date where it is the result. A time of day in it is then an error.
    let may_have_hours = |it: &Operand| {
        it.data_type.is_string() && it.text().map_or(meeting == Meeting::Compared, |text| text.contains(':'))
    };
    // No type holds both. Files have the year 9999 far more often than a part of a microsecond, for which the cast fails.
    let needs_years =
        |it: &Operand| it.is_far() || meeting != Meeting::Compared && it.may_be_far() && !it.data_type.is_string();
    let common = match finest {
        Some((TimeUnit::Nanosecond, zone)) if operands.iter().any(needs_years) => {
            DataType::Timestamp(TimeUnit::Microsecond, zone)
        }
        Some((unit, zone)) if has_text => DataType::Timestamp(unit.max(TimeUnit::Microsecond), zone),
        Some((unit, zone)) => DataType::Timestamp(unit, zone),
        None if !operands.iter().any(|it| is_date(&it.data_type)) => return,
        None if operands.iter().any(may_have_hours) => TIMESTAMP,
        None if has_text => DataType::Date32,
        None => return,
    };
    operands.iter_mut().filter(|it| !it.data_type.is_null()).for_each(|it| it.data_type = common.clone());
}

pub fn in_microseconds(time: &DataType) -> DataType {
    match time {
        DataType::Timestamp(_, zone) => DataType::Timestamp(TimeUnit::Microsecond, zone.clone()),
        _ => TIMESTAMP,
    }
}

/// Gives each text a type of number.
fn for_texts(operands: &mut [Operand], meeting: Meeting) -> Result<()> {
    let (mut texts, others): (Vec<_>, Vec<_>) = operands.iter_mut().partition(|it| it.data_type.is_string());
    let numbers = others.into_iter().filter(|it| it.data_type.is_numeric()).collect_vec();
    let has_word = texts.iter().any(|it| it.text().is_some_and(|text| type_of_number(text).is_none()));
    match meeting {
        Meeting::Branches if has_word => return Ok(()),
        Meeting::Branches if texts.iter().any(|it| it.text().is_none()) => {
            return plan_err!("this CASE gives a number in one branch and text in another; CAST one of them");
        }
        _ => {}
    }
    let float =
        numbers.iter().map(|it| &it.data_type).filter(|it| it.is_floating()).max_by_key(|it| it.primitive_width());
    let are_short = numbers.iter().all(|it| it.digits.is_some_and(|(whole, scale)| whole + scale <= DOUBLE_DIGITS));
    let places = numbers.iter().filter_map(|it| scale(&it.data_type)).max().unwrap_or(0);
    let whole = numbers.iter().filter_map(|it| digits_and_scale(&it.data_type)).map(|(all, scale)| all as i8 - scale);
    let room = MOST_DIGITS - whole.max().unwrap_or(0);
    let first = &numbers[0].data_type;
    for text in &mut texts {
        text.data_type = match (text.text(), float) {
            (Some(_), Some(float)) if !are_short => float.clone(),
            (Some(text), _) => match type_of_number(text) {
                Some(DataType::Int64) if ScalarValue::try_from_string(text.into(), first).is_ok() => first.clone(),
                Some(number) => number,
                // The cast reports it.
                None => float.unwrap_or(first).clone(),
            },
            (None, Some(float)) => float.clone(),
            // A double is on the same side of a short constant as the text is, and can hold more.
            (None, None) if meeting == Meeting::Compared && are_short => DataType::Float64,
            (None, None) if meeting == Meeting::Compared => {
                DataType::Decimal128(MOST_DIGITS as u8, places.max(PLACES_OF_TEXT.min(room)))
            }
            (None, None) if numbers.iter().all(|it| it.data_type.is_integer()) => DataType::Int64,
            (None, None) => DataType::Decimal128(MOST_DIGITS as u8, places),
        };
    }
    Ok(())
}

/// The type that holds a number which is written as text.
fn type_of_number(text: &str) -> Option<DataType> {
    if text.parse::<i64>().is_ok() {
        return Some(DataType::Int64);
    }
    text.parse::<f64>().ok().filter(|number| number.is_finite())?;
    let plain = without_exponent(text);
    let (whole, fraction) = plain.split_once('.').unwrap_or((&plain, ""));
    let digits = whole.trim_start_matches(['-', '+', '0']).len().max(1) + fraction.len();
    let fits = digits <= MOST_DIGITS as usize;
    Some(if fits { DataType::Decimal128(digits as u8, fraction.len() as i8) } else { DataType::Float64 })
}

/// A constant beside a FLOAT becomes one, unless it also meets a double or is out of a FLOAT's range.
pub fn narrow_constants(operands: &mut [Operand]) {
    let is_narrow = |it: &Operand| match it.literal {
        Some(ScalarValue::Float64(Some(constant))) => (constant as f32).is_normal() || constant == 0.0,
        _ => false,
    };
    if operands.iter().any(|it| it.data_type == DataType::Float32)
        && operands.iter().all(|it| it.data_type != DataType::Float64 || is_narrow(it))
    {
        for constant in operands.iter_mut().filter(|it| is_narrow(it)) {
            (constant.data_type, constant.digits) = (DataType::Float32, None);
        }
    }
}

/// The positions of those that would become FLOATs if the first were compared with each of the others alone. They must be rounded
/// so before a third makes doubles of all, as `id` does in `f IN (id, 0.15)`.
pub fn floats_in_pairs(operands: &[Operand]) -> Result<Vec<usize>> {
    let [first, others @ ..] = operands else { return Ok(Vec::new()) };
    let is_float = |it: &Operand| it.data_type == DataType::Float32;
    let mut positions = Vec::new();
    if others.len() > 1 && is_float(first) {
        for (other, at) in others.iter().zip(1..) {
            let mut pair = [first.clone(), other.clone()];
            choose_types(&mut pair, Meeting::Compared)?;
            positions.extend(is_float(&pair[1]).then_some(at));
        }
    } else if let Some(ScalarValue::Float64(Some(constant))) = first.literal {
        // While it keeps a fraction, it has passed no integer.
        let stays_between = (constant as f32).is_normal() && (constant as f32).fract() != 0.0;
        let applies = others.iter().any(is_float) && others.iter().all(|it| is_float(it) || it.data_type.is_integer());
        positions.extend((others.len() > 1 && applies && stays_between).then_some(0));
    }
    Ok(positions)
}

fn for_numbers(operands: &mut [Operand], meeting: Meeting) {
    let has = |operands: &[Operand], data_type| operands.iter().any(|it| it.data_type == data_type);
    let is_count = |it: &Operand| matches!(it.literal, Some(ScalarValue::Int64(Some(0..))));
    if has(operands, DataType::UInt64) {
        operands.iter_mut().filter(|it| is_count(it)).for_each(|it| it.data_type = DataType::UInt64);
    }
    let decimals = operands.iter().filter_map(|it| digits_and_scale(&it.data_type));
    let places = decimals.map(|(_, scale)| scale).max();
    // DataFusion makes decimals of these two.
    let places = places.or((has(operands, DataType::UInt64) && has(operands, DataType::Int64)).then_some(0));
    let is_long = |it: &Operand| it.data_type.is_integer() && it.literal.is_some() && it.digits.is_none();
    let places = places.or(operands.iter().any(is_long).then_some(0));
    let as_decimal = |it: &Operand| {
        let (whole, scale) = it.digits?;
        let fits = scale <= places?.max(DOUBLE_DIGITS) && whole <= MOST_DIGITS - places?.max(scale);
        fits.then_some(DataType::Decimal128((whole + scale) as u8, scale))
    };
    if !operands.iter().any(|it| it.data_type.is_floating()) {
        let types = operands.iter().map(|it| it.data_type.clone()).filter(DataType::is_numeric).collect_vec();
        let Some(widest) = type_union_resolution(&types).filter(DataType::is_decimal) else { return };
        return operands.iter_mut().filter(|it| it.data_type.is_numeric()).for_each(|it| it.data_type = widest.clone());
    }
    if operands.iter().all(|it| !it.data_type.is_floating() || as_decimal(it).is_some()) {
        for float in operands.iter_mut().filter(|it| it.data_type.is_floating()) {
            float.data_type = as_decimal(float).expect("all have been tried");
        }
        return;
    }
    // A FLOAT holds integers of seven digits.
    let is_narrow = |it: &Operand| it.data_type.primitive_width() <= Some(2) || it.digits.is_some_and(|it| it.0 <= 7);
    let fits_float = |it: &Operand| match &it.data_type {
        DataType::Float32 | DataType::Null => true,
        other => other.is_integer() && is_narrow(it),
    };
    let float = if operands.iter().all(fits_float) { DataType::Float32 } else { DataType::Float64 };
    // A comparison that rounding could change has been made exact by now. The cast for any other is left to DataFusion.
    let is_left =
        |it: &Operand| meeting == Meeting::Compared && float == DataType::Float64 && it.data_type.is_integer();
    operands
        .iter_mut()
        .filter(|it| it.data_type.is_numeric() && !is_left(it))
        .for_each(|it| it.data_type = float.clone());
}
