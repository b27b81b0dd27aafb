//! A write notes a lookalike in the metadata of its column or its Parquet file, so that later queries check it too.
//!
//! Tables outlive builds, so a note that cannot be read is passed over. It holds no value, which would outlive its row.

use std::collections::BTreeMap;

use datafusion::arrow::datatypes::Field;
use datafusion::common::utils::quote_identifier;
use itertools::Itertools;

use super::reading::{Value, has_digit};
use super::{Lookalike, Origin, is_missing};

/// The key in a column's metadata. Its value is a JSON list, whose paths start below the column.
pub const KEY: &str = "reweave.inferred_text";

/// The note for a column with these lookalikes, if it needs one. Of each example only the spelling is kept.
pub fn note(lookalikes: Vec<Lookalike>) -> Option<String> {
    let masked = |text: &String| match has_digit(text) {
        true => Some(text.replace(|it: char| it.is_ascii_digit(), "1")).filter(|it| Value::of(it).is_some()),
        false => is_missing(text).then(|| text.clone()),
    };
    let stored = lookalikes.into_iter().filter(Lookalike::is_readable).map(|it| Lookalike {
        name: String::new(),
        origin: Origin::Table,
        is_empty: false,
        examples: it.examples.iter().filter(|_| !it.is_cut).filter_map(masked).unique().collect(),
        ..it
    });
    let stored = stored.unique().collect_vec();
    (!stored.is_empty()).then(|| serde_json::to_string(&stored).expect("a lookalike is plain data"))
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
    let noted = serde_json::from_str::<Vec<Lookalike>>(note).ok();
    let named = noted.into_iter().flatten().update(|it| {
        it.path.insert(0, column.into());
        it.name = it.path.iter().map(|part| quote_identifier(part)).join(".");
    });
    named.collect()
}
