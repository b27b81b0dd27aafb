//! The options that say how a table spells its numbers and dates. A value is put into the usual spelling, and then read as any other.

use chrono::{Datelike, FixedOffset, NaiveTime};
use reweave_functions::lookalikes::is_whole_number;
use reweave_functions::parsing::by_format;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Spelling {
    pub decimal_separator: Option<char>,
    pub thousands_separator: Option<char>,
    /// Those of dates and of timestamps.
    pub formats: Vec<String>,
}

impl Spelling {
    /// Returns `None` if a separator is out of place, as the point of `1.5` is beside decimal commas.
    pub fn number(&self, text: &str) -> Option<String> {
        let mark = self.decimal_separator.unwrap_or('.');
        let (whole, fraction) = text.split_at(text.find(mark).unwrap_or(text.len()));
        let whole = match self.thousands_separator.filter(|separator| whole.contains(*separator)) {
            Some(separator) if !is_whole_number(whole.trim_start_matches(['-', '+']), |it| it == separator) => {
                return None;
            }
            Some(separator) => whole.replace(separator, ""),
            None => whole.to_owned(),
        };
        (!whole.contains('.')).then(|| whole + &fraction.replacen(mark, ".", 1))
    }

    /// Returns `None` if no format fits. The text may then be in the usual spelling, which has only one reading.
    pub fn time(&self, text: &str) -> Option<String> {
        self.formats.iter().find_map(|format| {
            // `%Y` would take the `27` of `25/01/27` for a year of the first century.
            let (shown, in_utc) = by_format(text, format)
                .ok()
                .filter(|(shown, _)| shown.year() >= 100 || text.contains(&format!("{:04}", shown.year())))?;
            let has = |fields: &str| {
                format
                    .split('%')
                    .skip(1)
                    .any(|it| it.trim_start_matches(['-', '#', ':']).starts_with(|it| fields.contains(it)))
            };
            Some(match FixedOffset::east_opt((shown - in_utc).num_seconds() as i32)? {
                offset if has("zZ+") => format!("{shown}{offset}"),
                _ if has("HIklRTXrcs") || shown.time() != NaiveTime::MIN => shown.to_string(),
                _ => shown.date().to_string(),
            })
        })
    }
}
