//! A write notes a lookalike in the metadata of its column or its Parquet file, so that later queries check it too.
//!
//! Tables outlive builds, so a note that cannot be read is passed over. It holds no value, which would outlive its row.

use std::collections::BTreeMap;

use datafusion::arrow::datatypes::Field;
use datafusion::common::utils::quote_identifier;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::reading::{Value, has_digit};
use super::{
    Constant, Kind, Lookalike, Origin, Reading, has_one_reading, is_bare_digits, is_code, is_measure, is_missing,
};

/// The key in a column's metadata. Its value is a JSON list, whose paths start below the column.
pub const KEY: &str = "reweave.inferred_text";

/// The note for a column with these lookalikes, if it needs one. Of each example only the spelling is kept.
pub fn note(lookalikes: Vec<Lookalike>) -> Option<String> {
    let masked = |text: &String| match has_digit(text) {
        true => Some(text.replace(char::is_numeric, "1")).filter(|it| Value::of(it).is_some()),
        false => is_missing(text).then(|| text.clone()),
    };
    let stored = lookalikes.into_iter().filter(|it| it.kind != Kind::Codes).map(|it| Lookalike {
        name: String::new(),
        origin: if it.origin.has_added() { it.origin } else { Origin::Table },
        is_empty: false,
        examples: match it.is_empty {
            true => vec![String::new()],
            false => it.examples.iter().filter(|_| !it.is_cut).filter_map(masked).unique().collect(),
        },
        ..it
    });
    encoded(&stored.unique().collect_vec())
}

/// 31fb1c37 passes over a whole note for one origin or reading that it does not know, but not for an unknown field.
/// So a note lists what that version can read, and where this is not all, the first entry holds the full list.
#[derive(Serialize, Deserialize)]
struct Entry {
    #[serde(flatten)]
    lookalike: Lookalike,
    #[serde(skip_serializing_if = "Option::is_none")]
    in_full: Option<Vec<Lookalike>>,
}

fn encoded(lookalikes: &[Lookalike]) -> Option<String> {
    let known = lookalikes.iter().filter(|it| it.origin != Origin::Added).cloned().update(|it| {
        it.origin = Origin::Table;
        it.readings.retain(|it| !matches!(it, Reading::Tail { .. }));
    });
    let known = known.collect_vec();
    let listed = if known.is_empty() { lookalikes } else { &known };
    let mut entries = listed.iter().map(|it| Entry { lookalike: it.clone(), in_full: None }).collect_vec();
    entries.first_mut()?.in_full = (listed != lookalikes).then(|| lookalikes.to_vec());
    Some(serde_json::to_string(&entries).expect("a lookalike is plain data"))
}

fn decoded(note: &str) -> Option<Vec<Lookalike>> {
    let mut entries: Vec<Entry> = serde_json::from_str(note).ok()?;
    let in_full = entries.first_mut().and_then(|it| it.in_full.take());
    Some(in_full.unwrap_or_else(|| entries.into_iter().map(|it| it.lookalike).collect()))
}

/// What a write has stored in a column.
pub struct Addition<'a> {
    pub note: Option<&'a str>,
    /// The least and the greatest text of each file, or `None` where those are not known. A file with a
    /// [fraction](is_fraction) that its sample [may have missed](may_hide_fractions) adds one.
    pub bounds: &'a dyn Fn() -> Vec<Option<String>>,
    /// Whether none of the earlier rows is left.
    pub is_whole: bool,
    /// Whether the column's type has text anywhere.
    pub has_text: bool,
}

impl Addition<'_> {
    /// The column's note after the write. It gains what it does not yet check, as [`Origin::Added`].
    pub fn note_after(&self, before: Option<&str>) -> Option<String> {
        let [Some(old), Some(new)] = [before, self.note].map(|it| decoded(it.unwrap_or("[]"))) else {
            return before.map(String::from);
        };
        let mut kept = old.clone();
        let goes_with_rows = |it: &Lookalike| it.origin == Origin::Added || it.kind == Kind::InUtc;
        kept.retain(|it| !self.is_whole || !goes_with_rows(it) || new.iter().any(|new| covers(it, new)));
        for new in new.into_iter().filter(|it| self.has_text && it.is_readable()) {
            if !kept.iter().any(|it| covers(it, &new)) && self.may_have_values(&new) {
                // Plain times would be sorted by their values.
                let kind = if new.kind == Kind::PlainTimes { Kind::Dates } else { new.kind };
                kept.push(Lookalike { origin: Origin::Added, kind, spares_digits: kind == Kind::Unseen, ..new });
            }
        }
        if kept == old { before.map(String::from) } else { encoded(&kept) }
    }

    /// Text whose sample had only NULLs must show a value, or a word for NULL that the sample missed and that may hide one.
    /// What a function has made of values must show that it is none.
    fn may_have_values(&self, new: &Lookalike) -> bool {
        let is_sign = |bound: &Option<String>| match bound {
            Some(word) if is_missing(word) => !new.examples.contains(word),
            Some(text) if is_bare_digits(text) || is_code(text) => false,
            Some(text) => matches!(Constant::of(text), Constant::Number | Constant::OtherTime) || is_measure(text),
            None => new.examples.is_empty(),
        };
        if has_only_digits(new) {
            return (self.bounds)().iter().flatten().any(|it| is_fraction(it));
        }
        new.kind != Kind::Unseen || (self.bounds)().iter().any(is_sign)
    }
}

/// Whether only its rows can tell if it holds amounts or ids.
pub fn may_hide_fractions(lookalike: &Lookalike) -> bool {
    lookalike.kind == Kind::Unseen || has_only_digits(lookalike)
}

/// Whether it is a number with a point or a comma, as no id is.
pub fn is_fraction(text: &str) -> bool {
    text.contains(['.', ',']) && !text.contains(char::is_alphabetic) && Constant::of(text) == Constant::Number
}

/// Whether its sample has no values but bare digits, which in a column of text are ids.
fn has_only_digits(lookalike: &Lookalike) -> bool {
    let values = lookalike.examples.iter().filter(|it| has_digit(it)).collect_vec();
    lookalike.kind == Kind::Numbers && !values.is_empty() && values.iter().all(|it| is_bare_digits(it) || is_code(it))
}

/// Whether the checks of the one will do for the other. As in one sample of both, `25/01/2027` settles how `03/02/2027` is read.
fn covers(old: &Lookalike, new: &Lookalike) -> bool {
    let are_times = [old, new].iter().all(|it| matches!(it.kind, Kind::PlainTimes | Kind::Dates));
    let is_settled = new.kind != Kind::Unseen
        && old.examples.iter().any(|it| has_digit(it) && !has_one_reading(it))
        && new
            .examples
            .iter()
            .all(|it| !has_digit(it) || old.readings.iter().any(|reading| reading.read(it).is_some()))
        && new.readings.iter().any(|it| Reading::ALL.contains(it) && old.readings.contains(it));
    old.path == new.path
        && (old.kind == new.kind || are_times || old.kind == Kind::Unseen || new.kind == Kind::Unseen)
        && !(old.spares_digits && new.kind == Kind::Numbers)
        && (new.has_ids || !old.has_ids)
        && new.readings.iter().all(|it| old.readings.contains(it) || is_settled && Reading::ALL.contains(it))
}

/// The lookalikes that are noted for this column of a table.
pub fn noted_in(column: &Field) -> Vec<Lookalike> {
    column.metadata().get(KEY).map(|note| read(note, column.name())).unwrap_or_default()
}

/// The lookalikes of a Parquet file or of the rows for one, whose [`KEY`] has a JSON object with the note of each column.
pub fn noted_in_file(notes: &str) -> Vec<Lookalike> {
    let notes: BTreeMap<String, String> = serde_json::from_str(notes).unwrap_or_default();
    notes.iter().flat_map(|(column, note)| read(note, column)).collect()
}

fn read(note: &str, column: &str) -> Vec<Lookalike> {
    let named = decoded(note).into_iter().flatten().update(|it| {
        it.path.insert(0, column.into());
        it.name = it.path.iter().map(|part| quote_identifier(part)).join(".");
    });
    named.collect()
}
