//! Declared text goes by the alphabet. But a statement that removes or changes rows must not go by an order of dates or
//! amounts that their values contradict.

use datafusion::arrow::array::ArrayRef;
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use super::checks::{setting, with_setting};
use super::nested::texts_in;
use super::reading::{Value, has_digit, is_foreign_date};
use super::{Constant, Reading, starts_with_year};
use crate::simple::{Body, Naming, Simple, as_first};

/// SQL's spelling of a time, with a zero for each digit.
const SHAPES: [&str; 2] = ["0000-00-00 00:00:00.000000000", "0000-00-00T00:00:00.000000000"];
const DAY_BYTES: usize = "0000-00-00".len();
const IN_UTC: [&str; 3] = ["Z", "+00", "+00:00"];

/// The `text`, which fails where the alphabet puts it on the wrong side of a bound.
pub fn ordered_as_value(text: Expr, bounds: &[Expr], name: &str) -> Expr {
    let are_columns = bounds.iter().all(|it| it.any_column_refs() || it.contains_scalar_subquery());
    ORDERED_AS_VALUE.call([&[text], bounds, &[setting(&(name, are_columns))]].concat())
}

/// The `text`, which fails for a value that the alphabet could put on the wrong side of another.
pub fn ordered_as_any_value(text: Expr) -> Expr {
    ordered_as_value(text, &[], "")
}

pub(super) const ORDERED_AS_VALUE: Simple = Simple {
    name: "ordered_as_value",
    naming: Naming::Argument,
    result: as_first,
    body: Body::Call(|call| with_setting(call, compare_orders)),
};

fn compare_orders(values: &[ArrayRef], (name, are_columns): (String, bool)) -> Result<ArrayRef> {
    if let [texts] = values {
        return refuse_other_spellings(texts).map(|()| texts.clone());
    }
    let pairs = (0..values[0].len()).flat_map(|row| {
        let bounds = values[1..].iter().flat_map(|it| texts_in(it, row..row + 1)).collect_vec();
        texts_in(&values[0], row..row + 1).into_iter().cartesian_product(bounds)
    });
    // Any order will do among ids, as in choosing one of several rows. But beside a constant, digits may be an amount.
    let are_ids = |text, bound| is_id(text) && is_id(bound) && (are_columns || !are_digits(text) || !are_digits(bound));
    let needs_reading = |&(text, bound): &_| has_digit(text) && !are_plain(text, bound) && !are_ids(text, bound);
    let is_wrong =
        |&(text, bound): &_| has_no_order(text, bound) || is_misplaced(text, bound) || is_misplaced(bound, text);
    match pairs.filter(needs_reading).unique().find(is_wrong) {
        None => Ok(values[0].clone()),
        Some((text, bound)) => exec_err!(
            "{name} is text, and the alphabet may put '{text}' on another side of '{bound}' than its value, so this statement \
            could take the wrong rows. Convert it, as in to_date({name}, '%d/%m/%Y'), or list its values with IN. \
            To go by the alphabet, write CAST({name} AS VARCHAR)"
        ),
    }
}

fn refuse_other_spellings(texts: &ArrayRef) -> Result<()> {
    let is_plain = |text: &str| {
        let time = IN_UTC.iter().find_map(|zone| text.strip_suffix(zone)).unwrap_or(text);
        SHAPES.iter().any(|shape| starts(shape, time)) || starts(&SHAPES[0][DAY_BYTES + 1..], time)
    };
    let texts = texts_in(texts, 0..texts.len()).into_iter().filter(|it| has_digit(it) && !is_id(it) && !is_plain(it));
    match texts.unique().find(|it| has_value(it) || is_foreign_date(it)) {
        None => Ok(()),
        Some(text) => exec_err!(
            "'{text}' is text, and a subquery or an ASOF join compares it by the alphabet, so this statement could take the \
            wrong rows. Convert both sides, as in to_date(day, '%d/%m/%Y'). To go by the alphabet, CAST both AS VARCHAR"
        ),
    }
}

/// The alphabet is right among SQL's own times and their starts, if they are spelled alike, and among digits of one length.
fn are_plain(text: &str, bound: &str) -> bool {
    let is_as_long = text.len() == bound.len();
    let without_zone = IN_UTC.iter().find_map(|zone| text.strip_suffix(zone).zip(bound.strip_suffix(zone)));
    let (one, other) = without_zone.filter(|_| is_as_long).unwrap_or((text, bound));
    // Beside a day, the rest of a time does not count.
    let counted = if one.len().min(other.len()) <= DAY_BYTES { DAY_BYTES } else { usize::MAX };
    let fits = |shape: &str, it: &str| it.len() >= 4 && starts(shape, it.get(..counted).unwrap_or(it));
    SHAPES.iter().any(|shape| fits(shape, one) && fits(shape, other))
        || is_as_long && are_digits(text) && are_digits(bound)
}

fn starts(shape: &str, text: &str) -> bool {
    let fits = |(own, wanted): (u8, u8)| if wanted == b'0' { own.is_ascii_digit() } else { own == wanted };
    text.len() <= shape.len() && text.bytes().zip(shape.bytes()).all(fits)
}

fn are_digits(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_digit())
}

/// Whether it is a number, a hash or a telephone number that has no mark of a date or an amount.
fn is_id(text: &str) -> bool {
    text.strip_prefix('+').unwrap_or(text).bytes().all(|it| it.is_ascii_hexdigit())
}

fn has_value(text: &str) -> bool {
    !matches!(Constant::of(text), Constant::Word | Constant::Fragment)
}

/// A date, a time or an amount is neither before nor after a bound that has no value, such as `today` or `7 days ago`.
fn has_no_order(text: &str, bound: &str) -> bool {
    !is_id(text) && !bound.is_empty() && (is_foreign_date(text) || !has_value(bound) && has_value(text))
}

fn is_misplaced(text: &str, bound: &str) -> bool {
    let key = |value: Value| {
        let mut key = String::new();
        value.write_key(&mut key);
        key
    };
    Reading::ALL.into_iter().any(|reading| match (reading.read(text), reading.prefer(bound)) {
        // The bound is a year, or a date without dashes.
        (Some(Value::Date { format, .. }), Some(Value::Number { .. })) => bound.len() != 4 || !format.starts_with("%Y"),
        (Some(own), Some(other)) => key(own).cmp(&key(other)) != text.cmp(bound),
        (Some(date), None) => {
            date.is_full_date() && bound.starts_with(|it: char| it.is_ascii_digit()) && !starts_with_year(text)
        }
        _ => false,
    })
}
