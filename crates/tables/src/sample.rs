//! What is learnt about a table from a sample of its files: its columns, and how large they are.

use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::{Field, FieldRef, Schema};
use itertools::Itertools;
use reweave_functions::lookalikes::Lookalike;
use serde::{Deserialize, Serialize};

use crate::File;

/// The fields of structs count as columns too. It bounds what a sample, or one row of text, can ask for.
pub(crate) const MAX_COLUMNS: usize = 1 << 14;

pub(crate) fn too_many_columns() -> String {
    format!("there are more than {MAX_COLUMNS} columns: declare those that you need")
}

/// What a sample says of the stored columns.
#[derive(Default)]
pub(crate) struct Inferred {
    pub fields: Vec<Field>,
    /// For each field, how many bytes it takes in Arrow for each byte that is scanned.
    pub weights: Vec<f64>,
    pub row_group_bytes: u64,
    pub value_ranges: BTreeMap<String, ValueRange>,
    pub duration_units: BTreeMap<String, String>,
    /// See [`crate::text_options::TextOptions::untyped`].
    pub untyped: Vec<Field>,
    /// The declared columns that no sampled Parquet file has.
    pub absent: Vec<String>,
    /// The [names](crate::renames::noted) of the sampled Parquet files, if the columns are declared.
    pub names: BTreeSet<String>,
    pub notices: Vec<String>,
    pub lookalikes: Vec<Lookalike>,
}

impl Inferred {
    /// A partition column is taken to be as large as the average stored one.
    pub fn weights_of(&self, schema: &Schema) -> Vec<f64> {
        let weight_of = |field: &FieldRef| match self.fields.iter().position(|stored| stored.name() == field.name()) {
            Some(stored) => self.weights[stored],
            None => self.weights.iter().sum::<f64>() / self.weights.len().max(1) as f64,
        };
        schema.fields().iter().map(weight_of).collect()
    }
}

/// What the statistics of some row groups say about a column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValueRange {
    /// How many integers there are from the least value to the greatest.
    pub values: u64,
    /// Whether a row group has less than nine tenths of that range on average, so that a condition may skip some.
    pub is_clustered: bool,
}

impl ValueRange {
    /// Makes it from the least and the greatest value of each row group.
    pub(crate) fn of(groups: &[[f64; 2]]) -> Option<Self> {
        let (least, greatest) = groups.iter().flatten().minmax().into_option()?;
        let mean = groups.iter().map(|[least, greatest]| greatest - least).sum::<f64>() / groups.len() as f64;
        let is_clustered = groups.len() == 1 || mean <= 0.9 * (greatest - least);
        Some(Self { values: (greatest - least + 1.0) as u64, is_clustered })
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
