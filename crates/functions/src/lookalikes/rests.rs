//! Texts that start as a date or a time, and go on with something that no reading knows, as `25/01/2027 09:30 IST` does.
//!
//! They go by their start, and then by their rest. But a last word after a time of day, its *tail*, may be a zone or a half
//! of the day. No tail is known, and none need be: as with [measures](super::measures), two readings order the tails in
//! opposite ways, so that texts with different ones have no known order.

use std::sync::LazyLock;

use regex::{Captures, Regex};

use super::measures::{is_measure, write_words};
use super::reading::{Value, ZONES};
use super::{Reading, starts_as_iso_date};

/// An hour, any minutes and seconds, and the half of the day.
static HALF: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\b([01]?[0-9])((?:[:.][0-9]+)*)\s?([AP]M|[ap]m)\b").expect("a valid pattern"));

pub(super) struct Started<'a> {
    pub start: &'a str,
    pub value: Value,
    rest: &'a str,
}

impl<'a> Started<'a> {
    /// The longest start of a text that has no value as a whole. Names and lines of a log that start with SQL's spelling
    /// of a date have none, since the alphabet is right for them.
    pub fn of(text: &'a str) -> Option<Self> {
        static END: LazyLock<Regex> =
            LazyLock::new(|| Regex::new(r"(?:[-/.: ][0-9]+|[AP]M|[ap]m)").expect("a valid pattern"));
        let goes_on_with_half = |text: &str| HALF.find(&text[10..]).is_some_and(|it| it.start() <= " at ".len());
        let text =
            Some(text.trim()).filter(|it| !starts_as_iso_date(it) || tail_of(it).is_some() || goes_on_with_half(it))?;
        let ends: Vec<_> = END.find_iter(&text[..text.floor_char_boundary(48)]).map(|it| it.end()).collect();
        ends.into_iter().rev().filter(|&end| end < text.len()).find_map(|end| {
            let (start, rest) = text.split_at(end);
            let value = Value::of(start).filter(|value| match value {
                Value::Number { .. } => false,
                // A device's address goes on with colons.
                Value::Clock { .. } => rest.starts_with([' ', '-', '+', '–']) || !rest.contains(':'),
                Value::Date { format, .. } => value.is_full_date() || format.contains("%M"),
            })?;
            Some(Started { start, value, rest })
        })
    }

    /// Ends a key with the rest, in which `9h30` is as `09h30`, and `1 PM` as `13`.
    pub fn write_rest(&self, key: &mut String) {
        static NUMBER: LazyLock<Regex> = LazyLock::new(|| Regex::new("[0-9]+").expect("a valid pattern"));
        let rest = HALF.replace_all(self.rest, |it: &Captures| {
            let hour =
                it[1].parse::<u8>().unwrap_or_default() % 12 + if it[3].starts_with(['P', 'p']) { 12 } else { 0 };
            format!("{hour}{}", &it[2])
        });
        key.extend([" ", &NUMBER.replace_all(&rest, |it: &Captures| format!("{:0>2}", &it[0]))]);
    }
}

pub fn tail_of(text: &str) -> Option<&str> {
    static TAIL: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"[0-9][:.h][0-9]{2}(?:[.,][0-9]+)?\s?(?:[AaPp][Mm]\s)?\(?(\pL(?:[\pL/_]|\.\s?)*)\)?(?: [0-9]{4})?$")
            .expect("a valid pattern")
    });
    static OFFSET: LazyLock<Regex> = LazyLock::new(|| {
        // A bare minus after minutes makes a range, as in `09:30-11:00`.
        let marked = r"[0-9][:.h][0-9]{2}(?:[.,][0-9]+)?\s?(?:[AaPp][Mm]\s)?(\(?(?:GMT|UTC) ?[-+−]|\([-+−]|\+)";
        let after_seconds = r":[0-9]{2}:[0-9]{2}(?:[.,][0-9]+)?\s?([-−])";
        let before_zone = r":[0-9.]{2,}([-+Z])[0-9:]*\[[^\]]+\]";
        Regex::new(&format!(r"(?:(?:{marked}|{after_seconds})[0-9]{{1,2}}(?::?[0-9]{{2}})?\)?|{before_zone})$"))
            .expect("a valid pattern")
    });
    // An offset is a tail only where no reading takes it into the value.
    if let Some(offset) = OFFSET.captures(text.trim()).filter(|_| Value::of(text).is_none()) {
        return Some(text.trim()[offset.iter().flatten().nth(1)?.start()..].trim_matches(['(', ')']));
    }
    let is_read = |tail: &str| ZONES[..4].contains(&tail) || matches!(tail, "AM" | "PM" | "am" | "pm");
    Some(TAIL.captures(text.trim())?.get(1)?.as_str()).filter(|tail| !is_read(tail))
}

/// The two readings of dates or times among which some have a tail, or may have, since none has been seen.
pub(super) fn readings_of(texts: &[&str]) -> Option<[Reading; 2]> {
    (texts.is_empty() || texts.iter().any(|it| tail_of(it).is_some()))
        .then(|| [false, true].map(|is_reversed| Reading::Tail { is_reversed }))
}

/// A text that the alphabet orders by the tail, and then as the text itself, whose value is left to the other readings.
pub(super) fn key_of(text: &str, is_reversed: bool) -> Option<String> {
    let tail = match Value::of(text).is_some() || Started::of(text).is_some() {
        true => tail_of(text).unwrap_or_default(),
        false => is_measure(text).then_some("")?,
    };
    let mut key = String::new();
    write_words(tail, is_reversed, &mut key);
    // Before `a.m.` or the like, 12 o'clock is the earliest.
    Some(key + &text.replacen("12:", "00:", usize::from(is_reversed && tail.contains('.') && is_at_twelve(text))))
}

fn is_at_twelve(text: &str) -> bool {
    text.split(':').next().is_some_and(|start| start.ends_with("12"))
}
