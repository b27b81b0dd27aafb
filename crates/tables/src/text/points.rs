//! Spreadsheets write semicolons where the comma is the decimal mark, and there `1.500` is fifteen hundred.

use std::collections::HashMap;

use reweave_functions::lookalikes::is_whole_number;
use url::Url;

use super::csv::is_missing;
use crate::{Error, Result};

/// What the sampled files with semicolons have in one column.
#[derive(Clone, Default)]
pub(super) struct Points<'a> {
    example: Option<(&'a Url, String)>,
    /// Whether some point can only be a decimal one.
    pub has_fraction: bool,
    numbers: usize,
    /// How often each value without digits comes.
    words: HashMap<String, usize>,
    /// Whether some value has digits and is no plain number. Such a column is not read as numbers without an option.
    has_other_digits: bool,
}

impl<'a> Points<'a> {
    pub fn add(&mut self, value: &str, file: &'a Url) {
        if !value.contains(|it: char| it.is_ascii_digit()) {
            *self.words.entry(value.to_owned()).or_default() += 1;
        } else if value.trim_ascii().parse::<f64>().is_err() {
            self.has_other_digits = true;
        } else {
            self.numbers += 1;
            if may_mark_thousands(value) {
                self.example.get_or_insert_with(|| (file, value.to_owned()));
            } else {
                self.has_fraction |= value.contains('.');
            }
        }
    }

    /// A word that may stand for NULL counts once: one such as `NA`, and the commonest of the others if it stands beside
    /// several numbers.
    fn count_words(&self) -> usize {
        let repeats = self.words.iter().filter(|(word, _)| !is_missing(word.trim_ascii())).map(|(_, count)| count - 1);
        self.words.len() + repeats.clone().sum::<usize>() - repeats.max().filter(|_| self.numbers > 1).unwrap_or(0)
    }

    pub fn check(&self, column: &str) -> Result<()> {
        let are_numbers = !self.has_other_digits && 2 * self.numbers >= self.count_words();
        match &self.example {
            Some((file, value)) if are_numbers && !self.has_fraction => Err(Error::about(file, doubt(value, column))),
            _ => Ok(()),
        }
    }
}

pub(super) fn may_mark_thousands(value: &str) -> bool {
    value.contains('.') && is_whole_number(value.trim_ascii().trim_start_matches(['-', '+']), |it| it == '.')
}

pub(super) fn doubt(value: &str, column: &str) -> String {
    let remedy = "set 'thousands_separator' '.' and 'decimal_separator' ',' if so, or else 'decimal_separator' '.'";
    format!("the point of {value} in column {column} may mark thousands: {remedy}")
}
