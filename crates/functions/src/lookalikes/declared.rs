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
const CLOCK: &str = "00:00:00";
const IN_UTC: [&str; 6] = ["", "Z", "UTC", "+00", "+0000", "+00:00"];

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
    let are_ids = |text, bound| are_columns && are_digits(text) && are_digits(bound);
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

/// A text does not show what it is compared with, so any two values that pass must be in order, as `20270101` and `2027-06-01` are not.
fn refuse_other_spellings(texts: &ArrayRef) -> Result<()> {
    let is_plain = |text: &str| {
        let (time, zone) = split_zone(text);
        IN_UTC.contains(&zone) && !are_digits(time) && SHAPES.iter().any(|shape| starts(shape, time))
            || text.len() == CLOCK.len() && starts(CLOCK, text)
    };
    let texts = texts_in(texts, 0..texts.len()).into_iter().filter(|it| has_digit(it) && !is_plain(it));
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
    let ((one, zone), (other, other_zone)) = (split_zone(text), split_zone(bound));
    let (one, other) = if is_as_long && zone == other_zone { (one, other) } else { (text, bound) };
    // Beside a day, the rest of a time does not count.
    let counted = if one.len().min(other.len()) <= DAY_BYTES { DAY_BYTES } else { usize::MAX };
    let fits = |shape: &str, it: &str| it.len() >= 4 && starts(shape, it.get(..counted).unwrap_or(it));
    SHAPES.iter().any(|shape| fits(shape, one) && fits(shape, other))
        || is_as_long && are_digits(text) && are_digits(bound)
}

/// Parts a time from an ending such as `+01:00` or `UTC`, which is empty if it has none.
fn split_zone(text: &str) -> (&str, &str) {
    match text.get(DAY_BYTES..).and_then(|rest| rest.find(['+', '-', 'Z', 'U'])) {
        Some(at) => (text[..DAY_BYTES + at].trim_end(), &text[DAY_BYTES + at..]),
        None => (text, ""),
    }
}

fn starts(shape: &str, text: &str) -> bool {
    let fits = |(own, wanted): (u8, u8)| if wanted == b'0' { own.is_ascii_digit() } else { own == wanted };
    text.len() <= shape.len() && text.bytes().zip(shape.bytes()).all(fits)
}

fn are_digits(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_digit())
}

fn has_value(text: &str) -> bool {
    !matches!(Constant::of(text), Constant::Word | Constant::Fragment)
}

/// A date, a time or an amount is neither before nor after a bound that has no value, such as `today` or `7 days ago`.
fn has_no_order(text: &str, bound: &str) -> bool {
    !are_digits(text) && !bound.is_empty() && (is_foreign_date(text) || !has_value(bound) && has_value(text))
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

#[cfg(test)]
mod tests {
    use super::are_plain;

    /// Reading them makes a MERGE some 40 times slower.
    #[test]
    fn times_with_one_ending_need_no_reading() {
        let passes =
            |one, other| are_plain(&format!("2027-01-04 12:30:00{one}"), &format!("2027-01-04 01:30:00{other}"));
        for ending in ["", "Z", "+01:00", "-0500", "+0000", " UTC"] {
            assert!(passes(ending, ending), "{ending}");
        }
        assert!(!passes("+01:00", "+02:00") && !passes(" PM", " PM") && !passes(" PM +01", " PM +01"));
    }
}
