//! The type that a column of text gets from the values in a sample.

use arrow::datatypes::{DataType, Field, TimeUnit};
use jiter::{Jiter, JiterResult, Peek};
use reweave_functions::times::UTC;

use super::column::{clock_and_zone, timestamp};
use super::sampled_texts::SampledTexts;
use super::spelling::Spelling;
use crate::sample::MAX_COLUMNS;
use crate::types::is_same_name;

/// An object with more keys than this is data in its keys, and stays text.
pub(super) const MAX_NESTED_FIELDS: usize = 256;
/// Anything nested deeper stays text.
const DEEPEST_FIELD: usize = 64;

/// The narrowest type that holds the values seen so far.
#[derive(Debug, Default, PartialEq)]
pub(crate) enum InferredType {
    #[default]
    Unknown,
    Boolean,
    Integer,
    HugeInteger,
    Float,
    Date,
    Timestamp,
    /// Times that are written with a zone, which the type drops, as DuckDB's does for the same text.
    TimestampInUtc,
    TimestampWithZone,
    /// No time of day is inferred as `TIME`, since a Delta table cannot hold one, and a later row may be a duration such as `25:10`.
    Text,
    List(Box<InferredType>),
    Object(Vec<(String, InferredType)>),
}

impl InferredType {
    pub fn of_text(text: &str) -> InferredType {
        let text = text.trim_ascii();
        let unsigned = text.strip_prefix('-').unwrap_or(text);
        match unsigned.as_bytes() {
            // A leading zero makes a code, such as a postcode, that would not survive being a number.
            [b'0', b'0'..=b'9', ..] => InferredType::of_string(text),
            _ if !text.starts_with('+') && text.parse::<i64>().is_ok() => InferredType::Integer,
            digits if !digits.is_empty() && digits.iter().all(u8::is_ascii_digit) => {
                if digits.len() <= 38 {
                    InferredType::HugeInteger
                } else {
                    InferredType::Text
                }
            }
            [b'0'..=b'9' | b'.', ..] if text.parse().is_ok_and(f64::is_finite) => InferredType::Float,
            b"NaN" | b"nan" | b"inf" | b"Inf" | b"Infinity" => InferredType::Float,
            _ if matches!(text, "true" | "True" | "TRUE" | "false" | "False" | "FALSE") => InferredType::Boolean,
            _ => InferredType::of_string(text),
        }
    }

    fn of_string(text: &str) -> InferredType {
        if text.trim() != text || timestamp(&chrono::Utc, text).is_none() {
            return InferredType::Text;
        }
        match clock_and_zone(text) {
            ("", _) => InferredType::Date,
            (_, "") => InferredType::Timestamp,
            (_, "UTC") => InferredType::TimestampInUtc,
            _ => InferredType::TimestampWithZone,
        }
    }

    /// The same as [`InferredType::of_text`], for a table whose options say how it spells its values.
    pub(super) fn of_spelled(text: &str, spelling: &Spelling) -> InferredType {
        let text = text.trim_ascii();
        match spelling.time(text).or_else(|| spelling.number(text)).map(|usual| InferredType::of_text(&usual)) {
            Some(guess) if guess != InferredType::Text => guess,
            _ => InferredType::of_string(text),
        }
    }

    /// What this guess for `text` becomes in JSON or in a folder's name. There DuckDB infers no zone and no date with slashes.
    /// A query that is written for its types would silently get other times from `AT TIME ZONE` if ours differed.
    pub fn outside_csv(self, text: &str) -> InferredType {
        match self {
            _ if self.has_date() && text.bytes().take(8).any(|byte| byte == b'/') => InferredType::Text,
            InferredType::TimestampWithZone => InferredType::TimestampInUtc,
            other => other,
        }
    }

    pub fn has_date(&self) -> bool {
        use InferredType::*;
        matches!(self, Date | Timestamp | TimestampInUtc | TimestampWithZone)
    }

    pub(super) fn of_json(
        parser: &mut Jiter,
        depth: usize,
        spelling: Option<&Spelling>,
        texts: &mut SampledTexts,
    ) -> JiterResult<InferredType> {
        Ok(match parser.peek()? {
            Peek::Null => parser.known_null().map(|()| InferredType::Unknown)?,
            Peek::True | Peek::False => parser.next_bool().map(|_| InferredType::Boolean)?,
            Peek::String => {
                let text = parser.known_str()?;
                let usual = spelling.and_then(|it| it.time(text));
                let usual = usual.as_deref().unwrap_or(text);
                let guess = InferredType::of_string(usual).outside_csv(usual);
                texts.add(text, &guess);
                guess
            }
            Peek::Array | Peek::Object if depth > DEEPEST_FIELD => parser.next_skip().map(|()| InferredType::Text)?,
            Peek::Array => {
                let (mut items, mut item) = (InferredType::Unknown, parser.known_array()?);
                while item.is_some() {
                    items = items.or(InferredType::of_json(parser, depth + 1, spelling, texts)?);
                    item = parser.array_step()?;
                }
                InferredType::List(Box::new(items))
            }
            Peek::Object => {
                let (mut fields, mut key) = (Vec::new(), parser.known_object()?.map(str::to_owned));
                while let Some(name) = key {
                    let guess = InferredType::of_json(parser, depth + 1, spelling, texts.field(&name))?;
                    if fields.len() <= MAX_COLUMNS {
                        fields.push((name, guess));
                    }
                    key = parser.next_key()?.map(str::to_owned);
                }
                // This joins a key that is there twice.
                InferredType::Object(Vec::new()).or(InferredType::Object(fields))
            }
            _ => {
                let digits = std::str::from_utf8(parser.next_number_bytes()?).unwrap_or_default();
                let guess = match digits.parse::<i128>() {
                    Ok(number) if i64::try_from(number).is_ok() => InferredType::Integer,
                    Ok(number) if number.unsigned_abs() < 10_u128.pow(38) => InferredType::HugeInteger,
                    _ => InferredType::Float,
                };
                texts.add(digits, &guess);
                guess
            }
        })
    }

    /// How many columns its type is made of.
    pub(super) fn width(&self) -> usize {
        1 + match self {
            InferredType::List(item) => item.width(),
            InferredType::Object(fields) if fields.len() <= MAX_NESTED_FIELDS => {
                fields.iter().map(|(_, guess)| guess.width()).sum()
            }
            _ => 0,
        }
    }

    pub fn or(self, other: InferredType) -> InferredType {
        use InferredType::*;
        match (self, other) {
            (Unknown, guess) | (guess, Unknown) => guess,
            (List(a), List(b)) => List(Box::new(a.or(*b))),
            (Object(mut fields), Object(mut more)) => {
                for at in 0..more.len() {
                    let (guess, name) = (std::mem::take(&mut more[at].1), &more[at].0);
                    // Keys that differ only in case are one column, unless an object has both.
                    let is_variant = |known: &String| is_same_name(known, name) && more.iter().all(|it| it.0 != *known);
                    let exact = fields.iter().position(|(known, _)| known == name);
                    match exact.or_else(|| fields.iter().position(|(known, _)| is_variant(known))) {
                        Some(known) => fields[known].1 = std::mem::take(&mut fields[known].1).or(guess),
                        None => fields.push((name.clone(), guess)),
                    }
                }
                if fields.len() > MAX_COLUMNS { Text } else { Object(fields) }
            }
            (a, b) if a == b => a,
            (Integer | HugeInteger, Integer | HugeInteger) => HugeInteger,
            (Integer | HugeInteger | Float, Integer | HugeInteger | Float) => Float,
            (Date | Timestamp, Date | Timestamp) => Timestamp,
            (Date | Timestamp | TimestampInUtc, Date | Timestamp | TimestampInUtc) => TimestampInUtc,
            (a, b) if a.has_date() && b.has_date() => TimestampWithZone,
            _ => Text,
        }
    }

    pub fn data_type(&self) -> DataType {
        match self {
            InferredType::Boolean => DataType::Boolean,
            InferredType::Integer => DataType::Int64,
            InferredType::HugeInteger => DataType::Decimal128(38, 0),
            InferredType::Float => DataType::Float64,
            InferredType::Date => DataType::Date32,
            // Nanoseconds end in 2262, and files are fond of the year 9999.
            InferredType::Timestamp | InferredType::TimestampInUtc => DataType::Timestamp(TimeUnit::Microsecond, None),
            InferredType::TimestampWithZone => DataType::Timestamp(TimeUnit::Microsecond, Some(UTC.into())),
            InferredType::List(item) => DataType::new_list(item.data_type(), true),
            InferredType::Object(fields) if (1..=MAX_NESTED_FIELDS).contains(&fields.len()) => {
                DataType::Struct(InferredType::fields(fields).into())
            }
            InferredType::Unknown | InferredType::Text | InferredType::Object(_) => DataType::Utf8,
        }
    }

    pub(super) fn fields(guesses: &[(String, InferredType)]) -> Vec<Field> {
        guesses.iter().map(|(name, guess)| Field::new(name, guess.data_type(), true)).collect()
    }
}
