//! Reads one value out of JSON text, by a path such as `$.items[0].name`, a key, or a position counted from 0.
//!
//! The result is NULL if there is no such value, or if the text is malformed anywhere, since a number that was
//! cut off looks like a whole one.

use std::borrow::Cow;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array, StringBuilder};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, exec_err};
use jiter::{Jiter, Peek};
use regex::{Captures, Regex};

use crate::simple::{Body::Arrays, Naming, Simple, cast};

pub(crate) const ALL: [Simple; 3] = [AS_JSON, AS_TEXT, ARRAY_LENGTH];

/// Gives JSON, in which a string keeps its quotes.
const AS_JSON: Simple = Simple {
    name: "json_extract",
    naming: Naming::Call,
    result: |arguments| match arguments {
        [text, path] if text.is_string() || text.is_null() => {
            (path.is_string() || path.is_integer()).then_some(DataType::Utf8)
        }
        _ => None,
    },
    body: Arrays(|values, _| extract(values, false)),
};

/// Gives a string without its quotes, and NULL for JSON's `null`.
const AS_TEXT: Simple =
    Simple { name: "json_extract_string", body: Arrays(|values, _| extract(values, true)), ..AS_JSON };

/// NULL for anything but an array, as in Spark.
const ARRAY_LENGTH: Simple = Simple {
    name: "json_array_length",
    naming: Naming::Call,
    result: |arguments| matches!(arguments, [text] if text.is_string() || text.is_null()).then_some(DataType::Int64),
    body: Arrays(|values, _| {
        let texts = cast(&values[0], &DataType::Utf8)?;
        Ok(Arc::new(
            texts
                .as_string::<i32>()
                .iter()
                .map(|text| array_length(&with_whole_letters(&with_short_numbers(text?))))
                .collect::<Int64Array>(),
        ))
    }),
};

fn array_length(text: &str) -> Option<i64> {
    let (mut json, mut length) = (reader(text), 0);
    let mut item = json.next_array().ok()?;
    while let Some(value) = item {
        skip(&mut json, value)?;
        (item, length) = (json.array_step().ok()?, length + 1);
    }
    json.finish().ok().map(|()| length)
}

/// Python writes `NaN` and `Infinity`, which are not strictly JSON.
fn reader(text: &str) -> Jiter<'_> {
    Jiter::new(text.as_bytes()).with_allow_inf_nan()
}

/// JSON allows half of a surrogate pair, as JavaScript writes it when it cuts a text inside an emoji. The reader does not,
/// so such a half becomes the replacement character.
fn with_whole_letters(text: &str) -> Cow<'_, str> {
    static ESCAPE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"\\u[dD][89abAB]..\\u[dD][c-fC-F]..|(\\u[dD][89a-fA-F][[:xdigit:]]{2})|\\.")
            .expect("a valid pattern")
    });
    if !text.contains('\\') || !(text.contains(r"\ud") || text.contains(r"\uD")) {
        return text.into();
    }
    ESCAPE.replace_all(text, |found: &Captures| found.get(1).map_or(&found[0], |_| r"\ufffd").to_owned())
}

/// The reader takes a number of over 4,300 digits for malformed, so such a number is put in quotes.
fn with_short_numbers(text: &str) -> Cow<'_, str> {
    const LONG: usize = 4_000;
    static STRING_OR_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#""(?:[^"\\]|\\.)*"|(-?[0-9]+(?:\.[0-9]+)?(?:[eE][-+]?[0-9]+)?)"#).expect("a valid pattern")
    });
    if !text.as_bytes().as_chunks::<{ LONG / 2 }>().0.iter().any(|chunk| chunk.iter().all(u8::is_ascii_digit)) {
        return text.into();
    }
    STRING_OR_NUMBER.replace_all(text, |found: &Captures| match found.get(1) {
        Some(number) if number.len() > LONG => format!("\"{}\"", number.as_str()),
        _ => found[0].to_owned(),
    })
}

fn is_well_formed(text: &str) -> bool {
    let mut json = reader(text);
    skip_next(&mut json).is_some() && json.finish().is_ok()
}

fn skip_next(json: &mut Jiter) -> Option<()> {
    let value = json.peek().ok()?;
    skip(json, value)
}

/// Passes over a value. The reader's own way gives up at a depth of 200.
fn skip(json: &mut Jiter, mut value: Peek) -> Option<()> {
    let mut open = Vec::new();
    loop {
        let mut has_more = match value {
            Peek::Array => json.known_array().ok()?.is_some(),
            Peek::Object => json.next_object_bytes().ok()?.is_some(),
            _ => json.known_skip(value).ok().map(|()| false)?,
        };
        open.extend(has_more.then_some(value));
        while !has_more {
            has_more = match open.last() {
                None => return Some(()),
                Some(&Peek::Array) => json.array_step().ok()?.is_some(),
                Some(_) => json.next_key_bytes().ok()?.is_some(),
            };
            open.pop_if(|_| !has_more);
        }
        value = json.peek().ok()?;
    }
}

enum Step<'a> {
    Key(&'a str),
    Position(usize),
}

fn extract(values: &[ArrayRef], as_text: bool) -> Result<ArrayRef> {
    let (texts, paths) = (cast(&values[0], &DataType::Utf8)?, cast(&values[1], &DataType::Utf8)?);
    let (mut results, mut last_path, mut steps) = (StringBuilder::new(), None, Vec::new());
    for row in texts.as_string::<i32>().iter().zip(paths.as_string::<i32>()) {
        let (Some(text), Some(path)) = row else {
            results.append_null();
            continue;
        };
        if last_path.replace(path) != Some(path) {
            steps = parse_path(path, values[1].data_type().is_integer())?;
        }
        let text = with_short_numbers(text);
        let text = &*with_whole_letters(&text);
        let mut json = reader(text);
        results.append_option(match find(&mut json, &steps).filter(|_| is_well_formed(text)) {
            Some(Peek::Null) if as_text => None,
            Some(Peek::String) if as_text => json.known_str().ok().map(Cow::Borrowed),
            Some(value) => {
                let start = json.current_index();
                skip(&mut json, value).map(|()| without_spaces(&text[start..json.current_index()]))
            }
            None => None,
        });
    }
    Ok(Arc::new(results.finish()))
}

/// As in DuckDB and Spark, arrays and objects that differ only in their layout give the same text.
fn without_spaces(json: &str) -> Cow<'_, str> {
    static STRING_OR_SPACE: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r#"("(?:[^"\\]|\\.)*")|\s+"#).expect("a valid pattern"));
    match json.starts_with(['[', '{']) && json.contains([' ', '\t', '\n', '\r']) {
        true => STRING_OR_SPACE.replace_all(json, "$1"),
        false => json.into(),
    }
}

fn parse_path(path: &str, is_number: bool) -> Result<Vec<Step<'_>>> {
    static STEP: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r#"^(?:\.([^.\["*]+)|\."([^"\\]*)"|\[([0-9]{1,9})\])"#).expect("a valid pattern"));
    // DuckDB reads a leading slash as another kind of path, so such a key must be written in full.
    let mut rest = match path.strip_prefix('$') {
        None if is_number && let Ok(position) = path.parse() => return Ok(vec![Step::Position(position)]),
        None if !is_number && !path.starts_with('/') => return Ok(vec![Step::Key(path)]),
        rest => rest.unwrap_or(path),
    };
    let mut steps = Vec::new();
    while !rest.is_empty() {
        let Some(step) = STEP.captures(rest) else {
            return exec_err!(
                "a JSON path is $ and then steps such as .key, .\"a key\" and [0]; it cannot have {rest}"
            );
        };
        steps.push(match step.get(1).or(step.get(2)) {
            Some(key) => Step::Key(key.as_str()),
            None => Step::Position(step[3].parse().expect("these are at most nine digits")),
        });
        rest = &rest[step[0].len()..];
    }
    Ok(steps)
}

/// Leaves `json` at the start of the value that the steps lead to.
fn find(json: &mut Jiter, steps: &[Step]) -> Option<Peek> {
    steps.iter().try_fold(json.peek().ok()?, |value, step| match (value, step) {
        (Peek::Object, Step::Key(wanted)) => {
            let mut is_found = json.known_object().ok()?? == *wanted;
            while !is_found {
                skip_next(json)?;
                is_found = json.next_key().ok()?? == *wanted;
            }
            json.peek().ok()
        }
        (Peek::Array, &Step::Position(position)) => (0..position).try_fold(json.known_array().ok()??, |item, _| {
            skip(json, item)?;
            json.array_step().ok()?
        }),
        _ => None,
    })
}
