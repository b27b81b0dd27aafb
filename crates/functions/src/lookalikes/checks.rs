//! The functions by which a plan asks its question of a lookalike's values, and compares the answers.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, make_comparator};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::compute::kernels::zip::zip;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::utils::base_type;
use datafusion::common::{Result, ScalarValue, exec_datafusion_err, exec_err};
use datafusion::logical_expr::{ColumnarValue, Expr, Operator, ScalarFunctionArgs, TryCast, binary_expr, lit};
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::declared::ORDERED_AS_VALUE;
use super::nested::{map_texts, map_texts_at, texts_at, texts_in};
use super::reading::{Value, has_digit, is_foreign_date, is_plain_integer, write_key_of_integer};
use super::rests::{self, Started};
use super::sorts::OF_ONE_SORT;
use super::sources::{CONFIRMED, Premise, has_two_values};
use super::{
    Kind, Lookalike, Origin, Reading, advice, is_hidden, is_lost, is_missing, measures, starts_as_iso_date,
    starts_with_year,
};
use crate::simple::{Body, Naming, Simple, are_constants, as_first};

pub(crate) const ALL: [Simple; 10] = [
    VALUE_KEY,
    LOOSE_KEY,
    AGREED,
    READ_IN_FULL,
    SPELLED_AS_SQL,
    UNLESS_MISSING,
    ALIKE_AS_VALUES,
    CONFIRMED,
    OF_ONE_SORT,
    ORDERED_AS_VALUE,
];

/// A text that stands for a value. The alphabet orders keys as their values are ordered.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Key {
    /// It is NULL for a text that has no value.
    Bare,
    /// The same, followed by the text, which [`Key::BackToText`] gets out again.
    WithText,
    BackToText,
    /// A text that has no value comes before all that have.
    WordsFirst,
    WordsLast,
    /// Only for equality: a text that has no value is equal to itself, even if it looks like a date.
    WordsAsText,
}

impl Key {
    /// For an order. It fails for a text such as `1200 kg` among numbers, which has no value but is no word either.
    pub fn of(self, text: Expr, reading: Reading, lookalike: &Lookalike) -> Expr {
        self.call(text, reading, lookalike, !lookalike.may_have_words())
    }

    pub fn for_equality(self, text: Expr, reading: Reading, lookalike: &Lookalike) -> Expr {
        self.call(text, reading, lookalike, false)
    }

    fn call(self, text: Expr, reading: Reading, lookalike: &Lookalike, needs_value: bool) -> Expr {
        let (name, path, is_unseen) = (lookalike.name.clone(), lookalike.path.clone(), lookalike.kind == Kind::Unseen);
        let refuses_hidden = !lookalike.may_have_words() && !lookalike.expects_hidden;
        let is_settled = lookalike.settled_order() == Some(reading);
        let premise = lookalike.premise();
        let all = (self, reading, name, is_unseen, refuses_hidden, path, is_settled, needs_value, premise);
        VALUE_KEY.call([text, setting(&all)])
    }
}

/// What this step relies on, if it makes keys.
pub fn premise_of(part: &Expr) -> Option<Premise> {
    let Expr::ScalarFunction(call) = part else { return None };
    let setting = call.args.last().filter(|_| VALUE_KEY.is_called_by(part))?.as_literal()?;
    Some(serde_json::from_str::<KeySetting>(&setting.to_string()).ok()?.premise)
}

/// It is written as a list, of which a job log may hold a shorter one.
#[derive(Deserialize)]
struct KeySetting {
    form: Key,
    reading: Reading,
    name: String,
    /// Then each text must show if it is a quantity.
    #[serde(default)]
    is_unseen: bool,
    #[serde(default)]
    refuses_hidden: bool,
    #[serde(default)]
    path: Vec<String>,
    /// Then a date that only another reading has shows that the sample has misled.
    #[serde(default)]
    is_settled: bool,
    #[serde(default)]
    needs_value: bool,
    #[serde(default)]
    premise: Premise,
}

/// A key that is equal for any two texts that some reading finds equal, and for few others. A join can pair rows by it.
pub fn loose_key(text: Expr) -> Expr {
    LOOSE_KEY.call([text])
}

/// What an answer is used for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Use {
    Result,
    /// NULL is as good as false.
    Condition,
    /// The same, and only the text's answer will do, since rows have been sorted or grouped by the text.
    Proof,
}

/// The first of the answers, which is the text's, if those of the lookalike's readings agree. `texts` are what was compared.
pub fn agreed(answers: Vec<Expr>, texts: Vec<Expr>, lookalike: &Lookalike, used_as: Use) -> Expr {
    let setting = setting(&(answers.len(), used_as, lookalike));
    AGREED.call([answers, texts, vec![setting]].concat())
}

/// One call of [`agreed`] for `left op right`, if both are such calls for the same lookalike and use.
pub fn agreed_together(left: &Expr, op: Operator, right: &Expr) -> Option<Expr> {
    let [left, right] = [left, right].map(|side| match side {
        Expr::ScalarFunction(call) if AGREED.is_called_by(side) => call.args.split_last(),
        _ => None,
    });
    let ((setting, left), (_, right)) = left.zip(right).filter(|(left, right)| left.0 == right.0)?;
    let (count, used_as, lookalike) = serde_json::from_str(&setting.as_literal()?.to_string()).ok()?;
    let answers = left.iter().zip(right).take(count).map(|(left, right)| binary_expr(left.clone(), op, right.clone()));
    let texts = left.iter().skip(count).chain(right.iter().skip(count)).unique().cloned();
    Some(agreed(answers.collect(), texts.collect(), &lookalike, used_as))
}

/// Whether it is a call that only asks a question of values, or compares the answers. Its cost is bounded by its texts.
pub fn is_plain_check(part: &Expr) -> bool {
    let Expr::ScalarFunction(call) = part else { return false };
    // A key of a key may be twice as long.
    let is_of_leaf = matches!(call.args.first(), Some(Expr::Column(_) | Expr::Literal(..)));
    [AGREED, OF_ONE_SORT, ORDERED_AS_VALUE].iter().any(|it| it.is_called_by(part))
        || VALUE_KEY.is_called_by(part) && is_of_leaf
}

/// The cast, which fails where it would give NULL for a value of its type that is only spelled in another way.
pub fn read_in_full(cast: &TryCast, lookalike: &Lookalike) -> Expr {
    let (to, result) = (cast.field.data_type(), Expr::TryCast(cast.clone()));
    let is_day = matches!(to, DataType::Date32 | DataType::Timestamp(..));
    match is_day || lookalike.is_readable() && (base_type(to).is_numeric() || base_type(to).is_temporal()) {
        true => READ_IN_FULL.call([result, (*cast.expr).clone(), setting(lookalike)]),
        false => result,
    }
}

/// The text, which fails for a date that does not start as `2027-01-25` does, or among numbers for a point between thousands.
pub fn spelled_as_sql(text: Expr, lookalike: &Lookalike) -> Expr {
    SPELLED_AS_SQL.call([text, setting(lookalike)])
}

/// The text, which fails for a date whose format has another start.
pub fn starting_as(text: Expr, start: &str, lookalike: &Lookalike) -> Expr {
    SPELLED_AS_SQL.call([text, lit(start), setting(lookalike)])
}

/// The text, or NULL for a word that probably stands for that and is not `expected`.
pub fn unless_missing(text: Expr, expected: &[&String]) -> Expr {
    UNLESS_MISSING.call([text, setting(&expected)])
}

const UNLESS_MISSING: Simple = Simple {
    name: "unless_missing",
    naming: Naming::Call,
    result: as_first,
    body: Body::Call(|call| {
        with_setting(call, |values, expected: Vec<String>| {
            map_texts(&values[0], &|text, same| {
                same.push_str(text);
                Ok(text.is_empty() || !is_missing(text) || expected.iter().any(|it| it == text))
            })
        })
    }),
};

/// For each of the lookalike's readings, keys that are equal for two of the texts if those spell one value.
pub fn keys_by_reading(texts: &ArrayRef, lookalike: &Lookalike) -> Result<Vec<(Reading, ArrayRef)>> {
    let keys_in = |reading: Reading| {
        map_texts(texts, &|text, key| {
            match reading.prefer(text) {
                Some(value) => value.write_key(key),
                None => key.extend([" ", text]),
            }
            Ok(true)
        })
    };
    let readings = lookalike.readings.iter().filter(|it| !lookalike.has_ids && Reading::ALL.contains(it));
    readings.map(|&reading| Ok((reading, keys_in(reading)?))).collect()
}

/// What a function may ask of the texts that it is given.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    Equality,
    Order,
}

/// The `value`, if in each row the question has one answer for any two of the `texts`, which may be lists, and for their values.
pub fn alike_as_values(value: Expr, texts: &[Expr], question: Question, lookalike: &Lookalike) -> Expr {
    let keys = lookalike.readings.iter().cartesian_product(texts);
    let keys = keys.map(|(&reading, text)| Key::WordsAsText.of(text.clone(), reading, lookalike)).collect();
    ALIKE_AS_VALUES.call([vec![value], texts.to_vec(), keys, vec![setting(&(question, lookalike))]].concat())
}

const ALIKE_AS_VALUES: Simple = Simple {
    name: "alike_as_values",
    naming: Naming::Argument,
    result: as_first,
    body: Body::Call(|call| with_setting(call, compare_pairs)),
};

fn compare_pairs(values: &[ArrayRef], (question, lookalike): (Question, Lookalike)) -> Result<ArrayRef> {
    let mut parts = values[1..].chunks(((values.len() - 1) / (lookalike.readings.len() + 1)).max(1));
    let texts = parts.next().unwrap_or_default();
    for (keys, row) in parts.cartesian_product(0..values[0].len()) {
        let path = &lookalike.path;
        let [texts, keys] =
            [texts, keys].map(|it| it.iter().flat_map(move |values| texts_at(path, values, row..row + 1)));
        let pairs = keys.zip(texts).filter(|(key, _)| !key.starts_with(' ')).sorted().dedup();
        for (less, more) in pairs.tuple_windows() {
            if less.0 == more.0 || question == Question::Order && less.1 > more.1 {
                return exec_err!("{}", advice::for_disagreement(&lookalike, &[less.1, more.1]));
            }
        }
    }
    Ok(values[0].clone())
}

const READ_IN_FULL: Simple = Simple {
    name: "read_in_full",
    naming: Naming::Argument,
    result: as_first,
    body: Body::Call(|call| {
        with_setting(call, |values, lookalike| {
            refuse_unread(&values[0], &values[1], &lookalike).map(|()| values[0].clone())
        })
    }),
};

fn refuse_unread(results: &ArrayRef, texts: &ArrayRef, lookalike: &Lookalike) -> Result<()> {
    if let (Some(results), Some(texts)) = (results.as_list_opt::<i32>(), texts.as_list_opt::<i32>()) {
        let mut pairs = results.iter().zip(texts.iter()).filter_map(|(results, texts)| results.zip(texts));
        return pairs.try_for_each(|(results, texts)| refuse_unread(&results, &texts, lookalike));
    }
    if results.null_count() == texts.null_count() {
        return Ok(());
    }
    let (to, lacks_dates) = (results.data_type(), lookalike.lacks_dates());
    let is_day = matches!(to, DataType::Date32 | DataType::Timestamp(..));
    let is_value = |text: &&str| match Value::of(text) {
        // Where the sample has no date that is known, whatever has a digit may be one.
        _ if is_day && lacks_dates => has_digit(text) || is_lost(text),
        _ if is_hidden(text) => !lookalike.may_have_words(),
        // A number that the cast can read is out of its range.
        Some(Value::Number { .. }) => to.is_numeric() && text.trim().parse::<f64>().is_err(),
        Some(clock @ Value::Clock { .. }) => to.is_temporal() && !is_day && !clock.is_duration(),
        Some(Value::Date { format, .. }) => is_day || to.is_temporal() && format.contains("%M"),
        None if to.is_temporal() && Started::of(text).is_some() => true,
        None if is_day && is_foreign_date(text) => true,
        None => {
            lookalike.kind == Kind::Measures && has_digit(text)
                || !lookalike.may_have_words() && measures::is_measure(text)
        }
    };
    let unread = (0..results.len()).filter(|&row| results.is_null(row)).flat_map(|row| texts_in(texts, row..row + 1));
    match unread.unique().find(is_value) {
        Some(text) => exec_err!("{}", advice::for_unread(lookalike, "TRY_CAST", text)),
        None => Ok(()),
    }
}

const SPELLED_AS_SQL: Simple = Simple {
    name: "spelled_as_sql",
    naming: Naming::Argument,
    result: as_first,
    body: Body::Call(|call| {
        with_setting(call, |values, lookalike: Lookalike| {
            let texts = texts_in(&values[0], 0..values[0].len()).into_iter();
            let (reader, misread) = if lookalike.kind == Kind::Numbers {
                ("a cast", texts.filter(|it| it.contains('.')).find(|it| Reading::European.read(it).is_some()))
            } else {
                let value_of = |text: &str| Value::of(text).or_else(|| Some(Started::of(text)?.value));
                let start = values.get(1).and_then(|it| texts_in(it, 0..it.len().min(1)).pop());
                let is_date = |it: &&str| match value_of(it) {
                    Some(Value::Date { format, .. }) => start.is_none_or(|start| !format.starts_with(start)),
                    _ => is_foreign_date(it),
                };
                ("a pattern like '2027-01%'", texts.filter(|it| !starts_with_year(it)).unique().find(is_date))
            };
            match misread {
                Some(text) => exec_err!("{}", advice::for_unread(&lookalike, reader, text)),
                None => Ok(values[0].clone()),
            }
        })
    }),
};

const VALUE_KEY: Simple = Simple {
    name: "value_key",
    naming: Naming::Call,
    result: as_first,
    body: Body::Call(|call| {
        with_setting(call, |values, setting: KeySetting| {
            let KeySetting { form, reading, name, is_unseen, refuses_hidden, path, is_settled, needs_value, premise } =
                setting;
            map_texts_at(&path, &values[0], &|text, key| {
                if form == Key::BackToText {
                    key.push_str(text.split_once('\0').map_or(text, |(_, text)| text));
                    return Ok(true);
                }
                if premise.is_false() && has_two_values(text) {
                    return exec_err!("{}", advice::for_two_values(&name, text));
                }
                let written = match reading {
                    Reading::Measure { has_comma, is_reversed } => {
                        measures::key_of(text, has_comma, is_reversed).map(|it| *key = it)
                    }
                    Reading::Tail { is_reversed } => rests::key_of(text, is_reversed).map(|it| *key = it),
                    _ if is_settled && form != Key::WordsAsText && is_in_other_order(text, reading) => {
                        return exec_err!("{}", advice::for_other_reading(&name, text));
                    }
                    _ if is_plain_integer(text) && text != "0" => {
                        write_key_of_integer(text, key);
                        Some(())
                    }
                    _ => {
                        let (value, is_european) = (reading.prefer(text), reading == Reading::European);
                        // `25 Jan` may be a month of 2025. One reading takes it so, and the other two as a day.
                        let may_be_day = |it: &Value| it.is_partial_date() && reading != Reading::American;
                        match is_unseen && value.as_ref().is_none_or(may_be_day) && measures::is_measure(text) {
                            _ if let Some(started) = value.is_none().then(|| Started::of(text)).flatten() => {
                                reading.prefer(started.start).map(|value| {
                                    value.write_key(key);
                                    started.write_rest(key)
                                })
                            }
                            true => measures::key_of(text, is_european, is_european).map(|it| *key = it),
                            false => value.map(|value| value.write_key(key)),
                        }
                    }
                };
                match (written, form) {
                    (Some(()), _) => {}
                    (None, Key::WordsAsText) => key.extend([" ", text]),
                    (None, _) if is_foreign_date(text) => {
                        return exec_err!("{}", advice::for_foreign_date(&name, text));
                    }
                    (None, _) if refuses_hidden && is_hidden(text) => {
                        return exec_err!("{}", advice::for_hidden(&name, text));
                    }
                    (None, _) if needs_value && has_digit(text) && !is_missing(text) => {
                        return exec_err!("{}", advice::for_no_value(&name, text));
                    }
                    (None, Key::WordsFirst) => key.extend([" ", text]),
                    (None, Key::WordsLast) => key.extend(["\u{ffff}", text]),
                    (None, _) => return Ok(false),
                }
                if form == Key::WithText {
                    key.extend(["\0", text]);
                }
                Ok(true)
            })
        })
    }),
};

fn is_in_other_order(text: &str, reading: Reading) -> bool {
    reading.read(text).is_none() && matches!(Value::of(text), Some(Value::Date { .. }))
}

const LOOSE_KEY: Simple = Simple {
    name: "loose_key",
    naming: Naming::Call,
    result: as_first,
    body: Body::Arrays(|values, _| {
        map_texts(&values[0], &|text, key| {
            match Value::of(text) {
                Some(value) => value.write_loose_key(key),
                None if let Some(started) = Started::of(text) => {
                    started.value.write_loose_key(key);
                    started.write_rest(key);
                }
                None => key.push_str(text),
            }
            Ok(true)
        })
    }),
};

const AGREED: Simple = Simple {
    name: "agreed",
    naming: Naming::Argument,
    result: as_first,
    body: Body::Call(|call| with_setting(call, compare_answers)),
};

fn compare_answers(values: &[ArrayRef], (count, used_as, lookalike): (usize, Use, Lookalike)) -> Result<ArrayRef> {
    let Some((answers @ [of_text, of_values, ..], compared)) = values.split_at_checked(count) else {
        return exec_err!("agreed needs two answers");
    };
    let comparable = |answer: &ArrayRef| match (answer.as_boolean_opt(), answer.nulls()) {
        (Some(flags), Some(nulls)) if used_as != Use::Result => {
            Arc::new(BooleanArray::from(flags.values() & nulls.inner()))
        }
        _ => answer.clone(),
    };
    let comparators =
        answers[1..].iter().map(|it| make_comparator(&comparable(of_text), &comparable(it), SortOptions::default()));
    let comparators: Vec<_> = comparators.try_collect()?;
    let may_take_values =
        used_as != Use::Proof && lookalike.origin != Origin::Added && !lookalike.readings.contains(&Reading::Stopwatch);
    let mut takes_values = vec![false; of_text.len()];
    let is_settled = lookalike.settled_order().is_some();
    let has_one_meaning = |value: Value| value.is_plain() || is_settled && value.is_whole_day();
    let is_plain = |text| Value::of(text).map(has_one_meaning).or_else(|| Started::of(text).map(|_| false));
    let mut plainness = HashMap::new();
    for row in (0..of_text.len()).filter(|&row| comparators.iter().any(|compare| compare(row, row).is_ne())) {
        let texts = compared.iter().flat_map(|values| texts_in(values, row..row + 1)).collect_vec();
        // `None` is for a text that has no value.
        let are_plain = texts.iter().map(|&it| *plainness.entry(it).or_insert_with(|| is_plain(it)));
        let are_plain = are_plain.collect_vec();
        let is_ordinary_text = || {
            let words = texts.iter().zip(&are_plain).filter(|(_, is_plain)| is_plain.is_none());
            let (missing, words): (Vec<&str>, Vec<&str>) = words.map(|(word, _)| *word).partition(|it| is_missing(it));
            let are_quantities =
                || words.iter().all(|it| measures::is_measure(it)) && measures::readings_of(&words).is_some();
            let are_dates_among_measures = lookalike.readings.iter().all(|it| matches!(it, Reading::Measure { .. }))
                && texts.iter().any(|it| starts_as_iso_date(it));
            missing.len() == texts.len().max(1) || are_dates_among_measures || !words.is_empty() && !are_quantities()
        };
        if may_take_values && !texts.is_empty() && are_plain.iter().all(|it| *it == Some(true)) {
            takes_values[row] = true;
        } else if !(lookalike.may_have_words() && is_ordinary_text()) {
            return exec_err!("{}", advice::for_disagreement(&lookalike, &texts));
        }
    }
    if !takes_values.contains(&true) {
        return Ok(of_text.clone());
    }
    Ok(zip(&BooleanArray::from(takes_values), of_values, of_text)?)
}

/// A task finds a function by its name, so all else that it must know is a constant in its last argument.
pub(super) fn setting(value: &impl Serialize) -> Expr {
    lit(serde_json::to_string(value).expect("a setting is plain data"))
}

pub(super) fn with_setting<Setting: DeserializeOwned>(
    call: ScalarFunctionArgs,
    body: fn(&[ArrayRef], Setting) -> Result<ArrayRef>,
) -> Result<ColumnarValue> {
    let Some((ColumnarValue::Scalar(setting), values @ [_, ..])) = call.args.split_last() else {
        return exec_err!("this function is only for the planner");
    };
    let setting = serde_json::from_str(&setting.to_string()).map_err(|error| exec_datafusion_err!("{error}"))?;
    let result = body(&ColumnarValue::values_to_arrays(values)?, setting)?;
    Ok(if are_constants(values) { ScalarValue::try_from_array(&result, 0)?.into() } else { result.into() })
}
