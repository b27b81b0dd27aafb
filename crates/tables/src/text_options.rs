//! The `OPTIONS` of a table, under DataFusion's names. One that would be ignored is refused instead.

use std::collections::BTreeMap;

use arrow::datatypes::Field;
use chrono::format::StrftimeItems;
use serde::{Deserialize, Serialize};

use crate::text::Spelling;
use crate::{Error, Format, Result};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TextOptions {
    pub compression: Option<Compression>,
    /// What the script says of a CSV file's layout. Where it says nothing, the start of each file decides.
    pub delimiter: Option<u8>,
    pub has_header: Option<bool>,
    /// How many lines are above the header, or above the first row if there is none.
    pub skip_rows: Option<usize>,
    /// Whether a later line with the header's names is a header too.
    pub repeats_header: Option<bool>,
    /// Whether the columns were inferred from a sample. Then every header must be the same, and no value may be cut to fit its type.
    pub is_inferred: bool,
    /// The header of the first file that was sampled, which the others are compared with. For declared Parquet,
    /// the [names](crate::renames::noted) of each sampled file. For Delta, the path and then the problem of each
    /// [misspelling](crate::types::misspellings).
    #[serde(default)]
    pub header: Vec<String>,
    /// The unit of each column of durations in the sampled Parquet files, which the others are compared with.
    #[serde(default)]
    pub duration_units: BTreeMap<String, String>,
    /// The columns of which the sampled Parquet files have no value, or none of some part. Those have the type `Null` here.
    /// In text, the parts whose sample leaves open what a zone or a point would mean, each named by its path.
    #[serde(default)]
    pub untyped: Vec<Field>,
    pub quote: u8,
    pub escape: Option<u8>,
    pub comment: Option<u8>,
    // This reads quoted values that span lines. It is off, unless the sample has such a value, because a file can then
    // not be divided between tasks, and a quote that is never closed costs the rest of it. What that costs in time was
    // not measured. Turn it on for files that may have such values. See
    // journal/bugs/skipping-made-rows-of-inner-lines.md.
    pub newlines_in_values: bool,
    // With this, `on_malformed=skip` leaves out a line that is cut inside a quote, where it might otherwise fail the
    // job in doubt. That gain was not measured. It is off because the inner lines of a real value could pass for rows.
    // Set `newlines_in_values` to false only if no value spans lines. See
    // journal/bugs/skipping-made-rows-of-inner-lines.md.
    /// Whether the script itself says that no value spans lines.
    #[serde(default)]
    pub forbids_newlines: bool,
    // This reads a line that lacks its last fields, and has no gain to measure. It is off because a line that was cut
    // would pass for a good one. Turn it on for files whose writer leaves out empty fields at the end. The journal has
    // no page on it, and journal/bad-lines-and-bad-workers.md says how bad lines are judged.
    pub truncated_rows: bool,
    /// What stands for null, besides an empty field.
    pub null_regex: Option<String>,
    /// How many records of each sampled file the columns are inferred from.
    pub inference_records: usize,
    /// How numbers and dates are written, unless that is the usual way.
    #[serde(default)]
    pub spelling: Option<Spelling>,
    // This lets files that may be failed downloads remove a table's rows, and has no gain to measure. Turn it on for input
    // that is blank or missing on a day without rows. See journal/blank-and-missing-input.md.
    /// It counts only while a job is prepared, and so is not stored.
    #[serde(skip)]
    pub may_be_empty: bool,
    /// A task refuses a file of at least this size if it shows no column. Smaller ones were judged when the job was prepared.
    #[serde(default)]
    pub judged_from_bytes: Option<u64>,
}

impl TextOptions {
    pub fn parse(format: Format, given: &BTreeMap<String, String>) -> Result<TextOptions> {
        let mut options = TextOptions {
            compression: None,
            delimiter: None,
            has_header: None,
            skip_rows: None,
            repeats_header: None,
            is_inferred: false,
            header: Vec::new(),
            duration_units: BTreeMap::new(),
            untyped: Vec::new(),
            quote: b'"',
            escape: None,
            comment: None,
            newlines_in_values: false,
            forbids_newlines: false,
            truncated_rows: false,
            null_regex: None,
            inference_records: 10_000,
            spelling: None,
            may_be_empty: false,
            judged_from_bytes: None,
        };
        for (key, value) in given {
            let name = key.to_ascii_lowercase();
            let name = name.strip_prefix("format.").unwrap_or(&name);
            let set = options.set(format, name, value);
            // The value is not repeated: under an unknown name it may be a credential.
            set.map_err(|problem| Error::Script(format!("the option '{name}' {problem}")))?;
        }
        if options.spelling.as_ref().is_some_and(|it| it.thousands_separator == it.decimal_separator.or(Some('.'))) {
            return Err(Error::Script("'thousands_separator' needs another 'decimal_separator'".into()));
        }
        Ok(options)
    }

    fn add_nulls(&mut self, pattern: String) {
        self.null_regex = Some(self.null_regex.take().map(|earlier| format!("{earlier}|{pattern}")).unwrap_or(pattern));
    }

    fn set(&mut self, format: Format, name: &str, value: &str) -> Result<(), &'static str> {
        use Format::*;
        let flag = || value.to_ascii_lowercase().parse::<bool>().map_err(|_| "must be true or false");
        let character = || match value.as_bytes() {
            br"\t" => Ok(b'\t'),
            &[byte] if byte != b'\n' => Ok(byte),
            _ => Err("must be one ASCII character"),
        };
        match (format, name) {
            (Json | Csv, "compression") => {
                self.compression = Some(Compression::named(value).ok_or("must be gzip, zstd or uncompressed")?)
            }
            (Json | Csv, "schema_infer_max_rec") => {
                self.inference_records = value.parse().map_err(|_| "must be a number")?
            }
            (Json, "newline_delimited") | (Csv, "double_quote") => flag()?.then_some(()).ok_or("can only be true")?,
            (Json | Csv | Parquet, "may_be_empty") => self.may_be_empty = flag()?,
            (Csv, "has_header") => self.has_header = Some(flag()?),
            (Csv, "skip_rows") => self.skip_rows = Some(value.parse().map_err(|_| "must be a number")?),
            (Csv, "repeats_header") => self.repeats_header = Some(flag()?),
            (Csv, "delimiter") => self.delimiter = Some(character()?),
            (Csv, "quote") => self.quote = character()?,
            (Csv, "escape") => self.escape = Some(character()?),
            (Csv, "comment") => self.comment = Some(character()?),
            (Csv, "newlines_in_values") => (self.newlines_in_values, self.forbids_newlines) = (flag()?, !flag()?),
            (Csv, "truncated_rows") => self.truncated_rows = flag()?,
            (Csv, "null_value") => self.add_nulls(format!("^{}$", regex::escape(value))),
            (Csv, "null_regex") => {
                // `NA|NULL` is not meant for CANADA.
                let whole = format!("^(?:{value})$");
                regex::Regex::new(&whole).map_err(|_| "must be a regular expression")?;
                self.add_nulls(whole);
            }
            (Csv, "decimal_separator") => {
                let mark =
                    value.parse().ok().filter(|it| matches!(it, '.' | ',')).ok_or("must be a point or a comma")?;
                self.spelling.get_or_insert_default().decimal_separator = Some(mark);
            }
            (Csv, "thousands_separator") => {
                let mark = value.parse().ok().filter(|it: &char| !it.is_alphanumeric() && *it != '-');
                self.spelling.get_or_insert_default().thousands_separator =
                    Some(mark.ok_or("must be one mark or space")?);
            }
            (Json | Csv, "date_format" | "timestamp_format") => {
                // What looks like ISO's spelling is always read as that.
                if !value.contains('%') || value.starts_with("%Y-%d") || StrftimeItems::new(value).parse().is_err() {
                    return Err("must be a format such as '%d/%m/%Y' or '%m/%d/%Y %H:%M'");
                }
                if value.contains("%I") && !value.to_lowercase().contains("%p") {
                    return Err("needs %p beside %I, or %H for hours up to 23");
                }
                self.spelling.get_or_insert_default().formats.push(value.into());
            }
            // A Parquet file says how it is compressed.
            (Parquet, "compression") => {}
            (Csv, _) => {
                return Err(
                    "is not known for this format, which takes has_header, delimiter, skip_rows, repeats_header, \
                    quote, escape, comment, null_value, null_regex, decimal_separator, thousands_separator, \
                    date_format, timestamp_format, newlines_in_values, truncated_rows, compression, \
                    may_be_empty and schema_infer_max_rec",
                );
            }
            (Json, _) => {
                return Err("is not known for this format, which takes date_format, timestamp_format, compression, \
                    may_be_empty and schema_infer_max_rec");
            }
            (Parquet, _) => return Err("is not known for this format, which takes only may_be_empty"),
            _ => return Err("is not known for this format, which needs none"),
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Compression {
    Plain,
    Gzip,
    Zstd,
}

impl Compression {
    /// The compression that an option or a file's ending names.
    pub fn named(name: &str) -> Option<Compression> {
        match name.to_ascii_lowercase().as_str() {
            "" | "none" | "uncompressed" => Some(Compression::Plain),
            "gz" | "gzip" => Some(Compression::Gzip),
            "zst" | "zstd" => Some(Compression::Zstd),
            _ => None,
        }
    }

    /// The compression that a file's first bytes show. Text never starts with these.
    pub fn announced_by(start: &[u8]) -> Result<Option<Compression>, &'static str> {
        match start {
            [0x1f, 0x8b, ..] => Ok(Some(Compression::Gzip)),
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Ok(Some(Compression::Zstd)),
            [0xfd, b'7', b'z', b'X', b'Z', ..]
            | [b'B', b'Z', b'h', _, b'1', b'A', b'Y', b'&', ..]
            | [b'P', b'K', 3, 4, ..]
            | [0x04, 0x22, 0x4d, 0x18, ..] => Err("it is compressed, but not with gzip or zstd: unpack it first"),
            [b'P', b'A', b'R', b'1', 0x15, ..] => Err("it is a Parquet file"),
            _ => Ok(None),
        }
    }
}
