//! What pinning a table learns from a format: its files, and what a sample of them holds.

use arrow::datatypes::Field;

use crate::File;

/// Counting those inside structs. It bounds what a sample, or one row of text, can ask for.
pub(crate) const MOST_COLUMNS: usize = 1 << 14;

pub(crate) fn too_many_columns() -> String {
    format!("there are more than {MOST_COLUMNS} columns: declare those that you need")
}

/// What a sample says of the stored columns.
pub(crate) struct Survey {
    pub fields: Vec<Field>,
    /// For each field, Arrow bytes for each byte scanned.
    pub shares: Vec<f64>,
    pub grain: u64,
    pub notices: Vec<String>,
}

impl Survey {
    /// A partition column is taken to be as large as the average stored one.
    pub fn shares_of<'a>(&self, columns: impl IntoIterator<Item = &'a Field>) -> Vec<f64> {
        let share_of = |field: &Field| match self.fields.iter().position(|stored| stored.name() == field.name()) {
            Some(stored) => self.shares[stored],
            None => self.shares.iter().sum::<f64>() / self.shares.len().max(1) as f64,
        };
        columns.into_iter().map(share_of).collect()
    }
}

/// A file, and what its folders say about its rows.
#[derive(Clone, PartialEq)]
pub(crate) struct Found {
    pub file: File,
    pub labels: Vec<(String, Option<String>)>,
}

impl Found {
    pub fn label(&self, column: &str) -> Option<&Option<String>> {
        self.labels.iter().rev().find(|(name, _)| name.eq_ignore_ascii_case(column)).map(|(_, value)| value)
    }
}

/// Up to `count` files that have bytes, spread evenly from the first to the last.
pub(crate) fn sample(files: &[File], count: usize) -> Vec<&File> {
    let files: Vec<&File> = files.iter().filter(|file| file.size > 0).collect();
    if files.len() <= count {
        files
    } else {
        (0..count).map(|at| files[at * (files.len() - 1) / (count - 1)]).collect()
    }
}
