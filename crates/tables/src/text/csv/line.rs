//! A record at the start of a CSV file, and whether it looks like a header or like the rows beneath it.

use std::ops::Range;

use arrow::datatypes::Field;
use itertools::Itertools;
use regex::Regex;

use super::fields::Fields;
use crate::text::TextOptions;
use crate::text::column::{Column, Kind};
use crate::text::line_end::LineEnd;

/// These say nothing about their line, whatever the table makes of them.
const MISSING: [&str; 11] = ["", "NA", "N/A", "#N/A", "NaN", "NULL", "None", r"\N", "-", "?", "."];
const YEARS: Range<f64> = 1900.0..2101.0;
/// Among amounts of this size, one that looks like a year is no surprise.
const NEAR_YEARS: Range<f64> = 1000.0..4000.0;
/// Two columns seldom compare years that are further apart.
const MAX_YEARS_APART: f64 = 25.0;

#[derive(Clone, Default)]
pub(super) struct Line {
    pub place: Range<usize>,
    /// Without quotes, and without the spaces round them.
    pub fields: Vec<String>,
    pub fault: Option<String>,
    /// Whether the line above is blank, has only delimiters, or ends a comment such as `# Exported today`.
    pub follows_gap: bool,
    pub is_comment: bool,
    /// Whether a space follows each delimiter, as it does a comma in prose.
    pub is_spaced: bool,
    /// Quotes inside a field suggest that the line was cut at the wrong character.
    pub stray_quotes: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Verdict {
    /// It has names where the rows have values.
    Header,
    /// It has values as the rows do, but such as might label columns: `size,10,20,50`.
    RowOrLabels,
    Row,
    /// All is text.
    Unknown,
}

impl Verdict {
    pub fn is_like_row(self) -> bool {
        matches!(self, Verdict::Row | Verdict::RowOrLabels)
    }
}

impl Line {
    /// The records from `at` on, but for blank ones.
    pub fn all(text: &[u8], mut at: usize, delimiter: u8, options: &TextOptions) -> impl Iterator<Item = Line> {
        let (mut record, mut last_filled_end) = (Fields::new(options, delimiter), at);
        std::iter::from_fn(move || {
            let (place, fault) = record.next_record(text, &mut at, true)?;
            let raw = String::from_utf8_lossy(&text[place.clone()]);
            let texts = match fault {
                None => record.texts().collect_vec(),
                Some(_) => raw.splitn(record.count() + 1, char::from(delimiter)).map(|text| (text, false)).collect(),
            };
            let is_stray = |(text, is_quoted): &&(&str, bool)| !is_quoted && text.contains(char::from(options.quote));
            let is_comment = texts.len() == 1 && raw.starts_with("# ");
            let line = Line {
                fields: texts.iter().map(|(text, _)| text.trim().to_owned()).collect(),
                follows_gap: place.start > last_filled_end && !is_comment,
                is_spaced: texts.len() > 1
                    && texts[1..].iter().all(|(text, is_quoted)| !is_quoted && text.starts_with(' ')),
                is_comment,
                stray_quotes: texts.iter().filter(is_stray).count(),
                place,
                fault,
            };
            if line.reach() > 0 && !is_comment {
                last_filled_end = line.place.end;
            }
            Some(line)
        })
    }

    /// Gives its fields the line ends that their file has.
    pub fn restore_line_ends(&mut self, line_end: LineEnd) {
        for field in &mut self.fields {
            let mut bytes = std::mem::take(field).into_bytes();
            line_end.exchange(&mut bytes);
            *field = String::from_utf8(bytes).expect("only ASCII was exchanged");
        }
    }

    /// How many of its fields are names with nothing but values beneath them, such as numbers and dates.
    pub fn names_over_values(&self, rows: &[Line]) -> usize {
        let has_only_values = |at: usize| {
            let mut beneath = rows.iter().filter_map(|row| row.fields.get(at)).filter(|it| !is_missing(it)).peekable();
            beneath.peek().is_some() && beneath.all(|text| !matches!(Look::of(text), Look::Word | Look::Numbered(_)))
        };
        self.fields.iter().enumerate().filter(|&(at, text)| is_name(text) && has_only_values(at)).count()
    }

    /// How many fields it has up to its last text. Spreadsheets pad every line to the table's width.
    pub fn reach(&self) -> usize {
        self.fields.iter().rposition(|field| !field.is_empty()).map_or(0, |last| last + 1)
    }

    pub fn filled(&self) -> usize {
        self.fields.iter().filter(|field| !field.is_empty()).count()
    }

    /// Whether it has this many fields, with or without a delimiter after them.
    pub fn fits(&self, width: usize) -> bool {
        self.fields.len() == width || self.fields.len() == width + 1 && self.reach() <= width
    }

    /// Compares each field with those beneath it, and with its column's type if that is `declared`.
    pub fn judge(&self, rows: &[Line], declared: &[Field], null: Option<&Regex>) -> Verdict {
        let is_present = |text: &&String| !is_missing(text) && !null.is_some_and(|null| null.is_match(text));
        let rows = rows.iter().filter(|row| row.fields != self.fields).collect_vec();
        let (mut names, mut values) = (0, Vec::new());
        for (at, text) in self.fields.iter().enumerate().filter(|(_, text)| is_present(text)) {
            let beneath = rows.iter().filter_map(|row| row.fields.get(at)).filter(is_present);
            let (look, beneath) = (Look::of(text), beneath.map(|text| Look::of(text)).collect_vec());
            let typed = declared.get(at).and_then(|field| Column::new(field, true, false).ok());
            let fits = typed.filter(|column| column.kind != Kind::Text).map(|mut it| it.push_text(text).is_some());
            let is_alike = match look {
                Look::Word => false,
                _ if beneath.is_empty() => !is_name(text),
                Look::Numbered(_) => beneath.iter().all(|other| *other == look),
                _ => beneath.contains(&look),
            };
            let is_over_values = 2 * beneath.iter().filter(|other| **other != Look::Word).count() > beneath.len();
            if is_alike || fits == Some(true) {
                values.push(at);
            } else if is_over_values && !matches!((&look, &beneath[0]), (Look::Numbered(_), Look::Numbered(_)))
                || fits == Some(false)
            {
                names += 1;
            }
        }
        if values.is_empty() {
            return if names > 0 { Verdict::Header } else { Verdict::Unknown };
        }

        let series = self.series(&values).unwrap_or_default();
        let has_years = are_years(&series) && years_stand_out(&series, &values, &rows, names > 0);
        // pandas numbers the columns that have no names, and leaves the name of its index empty.
        let is_from_pandas = self.fields[0].is_empty()
            && self.fields[1..].iter().zip(0..).all(|(text, number)| text.parse() == Ok(number))
            && rows.iter().all(|row| !row.fields[0].is_empty());
        // Any two numbers rise or fall.
        let is_series = match series[..] {
            [first, second] => has_years || second == first + 1.0 || second == first * 2.0,
            _ => series.len() > 2,
        };
        let signs = usize::from(is_series) + usize::from(has_years || is_from_pandas) + names.min(1);
        // Labels follow the names in a header, whereas a row often starts with its id.
        let starts_with_id = values[0] == 0 && values.len() < self.filled();
        if signs > 1 || names > values.len() {
            Verdict::Header
        } else if starts_with_id || !values.iter().map(|&at| Look::of(&self.fields[at])).all_equal() {
            Verdict::Row
        } else {
            Verdict::RowOrLabels
        }
    }

    /// Whether it is like `Ann,` or `Ann,NA` over `Bo,5`. An empty first field does not count: pandas and R write their index so.
    pub fn is_null_over_values(&self, rows: &[Line], null: Option<&Regex>) -> bool {
        let has_value =
            |at: usize| rows.iter().filter_map(|row| row.fields.get(at)).any(|it| Look::of(it) != Look::Word);
        let is_null = |at: usize, text: &str| {
            (at > 0 || !text.is_empty()) && (is_missing(text) || null.is_some_and(|it| it.is_match(text)))
        };
        self.fields.iter().enumerate().any(|(at, text)| is_null(at, text) && has_value(at))
    }

    /// Whether it is like `Ann,Leeds` over `Cy,Leeds`. A survey's ticked boxes, as in `Email,`, are only names and gaps.
    pub fn shares_value(&self, row: &Line) -> bool {
        let pairs = || self.fields.iter().zip(&row.fields).filter(|(_, text)| !text.is_empty());
        pairs().any(|(own, text)| own == text) && pairs().any(|(own, text)| !own.eq_ignore_ascii_case(text))
    }

    /// The numbers in these fields, if they only rise or only fall.
    fn series(&self, places: &[usize]) -> Option<Vec<f64>> {
        let numbers = places.iter().map(|&at| self.fields.get(at)?.trim_end_matches('%').parse().ok());
        let numbers: Vec<f64> = numbers.collect::<Option<_>>()?;
        (numbers.is_sorted_by(|a, b| a < b) || numbers.is_sorted_by(|a, b| a > b)).then_some(numbers)
    }
}

fn are_years(series: &[f64]) -> bool {
    !series.is_empty() && series.iter().all(|it| YEARS.contains(it) && it.fract() == 0.0)
}

/// Whether a row would hardly have these `years` by chance, in these `places`, if it were like the others.
fn years_stand_out(years: &[f64], places: &[usize], rows: &[&Line], is_beside_name: bool) -> bool {
    let are_neighbours = |years: &[f64]| years.windows(2).all(|pair| (pair[0] - pair[1]).abs() == 1.0);
    let mut in_rows = rows.iter().filter_map(|row| row.series(places)).filter(|it| are_years(it));
    if are_neighbours(years) {
        return !in_rows.any(|it| are_neighbours(&it));
    }
    let beneath = rows.iter().flat_map(|row| places.iter().filter_map(|&at| row.fields.get(at)?.parse().ok()));
    let (near, far): (Vec<f64>, Vec<f64>) = beneath.partition(|it| NEAR_YEARS.contains(it));
    let are_far_apart = matches!(years, [first, second] if (first - second).abs() > MAX_YEARS_APART);
    in_rows.next().is_none() && (is_beside_name || !are_far_apart && near.len() <= far.len())
}

pub(in crate::text) fn is_missing(text: &str) -> bool {
    MISSING.iter().any(|word| word.eq_ignore_ascii_case(text))
}

/// Whether a field, taken alone, is rather a name than a value.
pub(super) fn is_name(text: &str) -> bool {
    text.contains(char::is_alphabetic) && !matches!(Look::of(text), Look::Number | Look::Boolean)
}

/// What a field looks like. Unlike a type, it is the same in any country's spelling.
#[derive(PartialEq)]
enum Look {
    Word,
    Boolean,
    Number,
    /// A code such as `A-17` or a name such as `q1_2027`, with what is left of it without digits.
    Numbered(String),
    /// A date, a time, an address or an id: something with several numbers in it, or with an `@`.
    Compound,
}

impl Look {
    fn of(text: &str) -> Look {
        let is_digit = |it: char| it.is_ascii_digit();
        let bare =
            text.trim_start_matches(['+', '-', '−', '(', '$', '€', '£', ' ']).trim_end_matches(['%', ')', '€', ' ']);
        let is_grouped = || bare.chars().all(|it| is_digit(it) || it.is_whitespace() || ".,'".contains(it));
        match text.split(|it| !is_digit(it)).filter(|digits| !digits.is_empty()).count() {
            _ if text.rfind('@').is_some_and(|at| at > 0) => Look::Compound,
            0 if ["true", "false"].iter().any(|word| word.eq_ignore_ascii_case(text)) => Look::Boolean,
            0 => Look::Word,
            _ if is_grouped() || bare.parse::<f64>().is_ok() => Look::Number,
            runs if runs == 1 || runs == 2 && text.starts_with(char::is_alphabetic) && !text.contains(' ') => {
                Look::Numbered(text.replace(is_digit, ""))
            }
            _ => Look::Compound,
        }
    }
}
