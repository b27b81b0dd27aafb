//! Finds a file's header among its first lines, and checks that it is one of its table.
//!
//! Only a line that is shown to be no row is passed over. Where the lines can be read in two ways, the script must say.

use std::cell::OnceCell;
use std::collections::HashSet;

use arrow::datatypes::Field;
use itertools::Itertools;
use regex::Regex;

use super::line::{Line, Verdict, is_name};
use super::{null_pattern, wrong_width};
use crate::text::TextOptions;
use crate::types::letters;

/// More than these take the option `skip_rows`.
pub(super) const MAX_TITLE_LINES: usize = 30;

/// Which of the lines is the header.
#[derive(Clone, Copy)]
pub(super) enum Place {
    At(usize),
    /// This one, if those above it are a title. But they may be a header and rows.
    Perhaps(usize),
}

/// What is known of a table's header before a file is read.
pub(super) struct Expected<'a> {
    pub options: &'a TextOptions,
    /// There are none while their names are being inferred.
    pub columns: &'a [Field],
    null: OnceCell<Option<Regex>>,
}

impl<'a> Expected<'a> {
    pub fn new(options: &'a TextOptions, columns: &'a [Field]) -> Self {
        Expected { options, columns, null: OnceCell::new() }
    }

    /// Whether the line has the names of all the columns, or those of the table's first header.
    pub fn is_known(&self, line: &Line) -> bool {
        if !self.columns.is_empty() && line.fields.iter().eq(self.columns.iter().map(Field::name)) {
            return true;
        }
        let found = || column_names(&line.fields[..self.columns.len()]).into_iter().map(|name| letters(&name));
        !self.columns.is_empty()
            && line.fits(self.columns.len())
            && (found().eq(self.columns.iter().map(|column| letters(column.name())))
                || found().eq(self.options.header.iter().take(self.columns.len()).map(|name| letters(name))))
    }

    fn known_names(&self, line: &Line) -> usize {
        let known: HashSet<String> = self.columns.iter().map(|column| letters(column.name())).collect();
        line.fields.iter().filter(|text| !text.is_empty() && known.contains(&letters(text))).count()
    }

    pub fn judge(&self, line: &Line, rows: &[Line]) -> Verdict {
        let declared = if self.options.is_inferred { &[] } else { self.columns };
        line.judge(rows, declared, self.null())
    }

    fn null(&self) -> Option<&Regex> {
        self.null.get_or_init(|| null_pattern(self.options)).as_ref()
    }

    /// How many of the lines have the table's width, or the first's if that is not known.
    pub fn lines_that_fit(&self, lines: &[Line]) -> usize {
        let Some(first) = lines.first() else { return 0 };
        let widths = match self.columns.len() {
            0 => first.reach().max(first.fields.len() - 1)..=first.fields.len(),
            width => width..=width,
        };
        let is_short = |line: &Line| self.options.truncated_rows && (2..*widths.end()).contains(&line.fields.len());
        lines.iter().filter(|line| widths.clone().any(|width| line.fits(width)) || is_short(line)).count()
    }

    pub fn find(&self, lines: &[Line]) -> Place {
        let top = &lines[..lines.len().min(MAX_TITLE_LINES + 1)];
        if lines.len() < 2 || self.options.has_header == Some(false) || self.options.skip_rows.is_some() {
            return Place::At(0);
        }
        if let Some(at) = top.iter().position(|line| self.is_known(line)) {
            return self.under_title(lines, at);
        }
        let known_names = top.iter().map(|line| self.known_names(line)).collect_vec();
        if known_names[0] > 0 && known_names[1..].iter().all(|&count| count < known_names[0]) {
            return Place::At(0);
        }

        // A title is narrower than its table. So the header is the last line that is wider than all before it, and no row.
        let rows = &lines[lines.len() / 2..];
        let usual = rows.iter().map(Line::reach).sorted().nth((rows.len() - 1) / 2).unwrap_or(0).max(2);
        let (mut at, mut verdict, mut widest) = (0, Verdict::Unknown, lines[0].reach());
        for (index, line) in top.iter().enumerate() {
            if widest < usual && widest < line.reach() {
                widest = line.reach();
                let found = self.judge(line, &lines[index + 1..]);
                // A header seldom names only one of several columns, so even a line like a row may be the true one.
                let may_follow_title = at == 0 && lines[0].filled() == 1 && (line.follows_gap || widest > 2);
                if !found.is_like_row() || may_follow_title {
                    (at, verdict) = (index, found);
                }
            }
        }
        let table = &lines[at..];
        let is_odd_last_line = table.len() == 1 && !table[0].follows_gap && !lines[0].fits(table[0].fields.len());
        let is_table = 2 * self.lines_that_fit(table) > table.len() && !is_odd_last_line;
        if at == 0 || !is_table {
            self.under_wide_title(lines).unwrap_or(Place::At(0))
        } else if verdict.is_like_row() && known_names[at] == 0 {
            Place::Perhaps(at)
        } else if verdict == Verdict::Header || table[0].follows_gap || known_names[at] > 0 {
            self.under_title(lines, at)
        } else if lines[0].filled() > 1 && lines[1].fits(lines[0].fields.len()) {
            // Its last columns have no names.
            Place::At(0)
        } else {
            Place::Perhaps(at)
        }
    }

    /// A title that is as wide as its table shows only by its prose or the gap under it, and by the names that follow.
    fn under_wide_title(&self, lines: &[Line]) -> Option<Place> {
        let is_prose_over = |line: &Line| lines[0].is_spaced && !line.is_spaced;
        let gap = lines[1..].iter().take(MAX_TITLE_LINES).position(|line| line.follows_gap && line.reach() > 0);
        let at = 1 + gap.or(is_prose_over(&lines[1]).then_some(0))?;
        let verdicts = lines[1..=at].iter().map(|line| self.judge(line, &lines[at + 1..])).collect_vec();
        if verdicts.iter().any(|verdict| verdict.is_like_row()) || lines[at].fields == lines[0].fields {
            return None;
        }
        let is_phrase = lines[0].filled() == 1 && lines[0].fields[0].contains(' ') || is_prose_over(&lines[at]);
        let is_like_title = is_phrase && gap.is_some();
        // In a table of one column any line is a row, and a blank one is a NULL.
        let may_be_rows = lines[at].fields.len() == 1 && !lines[..at].iter().all(|line| line.is_comment);
        match verdicts[at - 1] {
            Verdict::Header if is_like_title && !may_be_rows && !self.may_start_earlier(lines, at) => {
                Some(Place::At(at))
            }
            Verdict::Header => Some(Place::Perhaps(at)),
            _ => is_like_title.then_some(Place::Perhaps(at)),
        }
    }

    /// The header is at `at`, unless a line above it may be a row.
    fn under_title(&self, lines: &[Line], at: usize) -> Place {
        let header = &lines[at];
        let is_title = |line: &Line| {
            let is_narrow = line.reach() < header.reach();
            !line.fits(header.fields.len())
                || match self.judge(line, &lines[at + 1..]) {
                    Verdict::Header => true,
                    Verdict::Unknown => is_narrow || header.follows_gap && at == 1,
                    Verdict::Row | Verdict::RowOrLabels => is_narrow && header.follows_gap,
                }
        };
        if lines[..at].iter().all(is_title) && !self.may_start_earlier(lines, at) {
            Place::At(at)
        } else {
            Place::Perhaps(at)
        }
    }

    /// Whether the lines above `at` may be a table too, as in joined files whose columns changed, or the start of this one.
    fn may_start_earlier(&self, lines: &[Line], at: usize) -> bool {
        let (above @ [first, ..], [header, ..]) = lines.split_at(at) else { return false };
        let is_record =
            |line: &Line| line.filled() > 1 && !line.fields[0].ends_with(':') && (header.is_spaced || !line.is_spaced);
        let are_rows = |pair: &[Line]| pair.iter().all(is_record) && pair[0].fields.len() == pair[1].fields.len();
        let shares_name =
            is_record(first) && first.fields.iter().any(|it| !it.is_empty() && header.fields.contains(it));
        let has_id = |line: &Line| line.fits(header.fields.len()) && line.fields[0].parse::<f64>().is_ok();
        // As `name` over `Lee, Ann`, and `name,,` over `Ann,Leeds,new`.
        let may_be_one_column = first.fields.len() == 1 && header.is_spaced;
        let may_lack_names = first.fits(header.fields.len())
            && first.fields.iter().all(|it| it.is_empty() || is_name(it) && !it.contains(' '))
            && !header.follows_gap;
        above.windows(2).any(are_rows)
            || shares_name
            || above.iter().filter(|line| has_id(line)).count() > 1
            || self.known_names(header) == 0 && (may_be_one_column || may_lack_names)
    }

    /// Since the names may be new, a first row or a server's error message could pass for a header. `text` is its line.
    pub fn check(&self, header: &Line, text: &[u8], rows: &[Line]) -> Result<(), String> {
        let is_declared = !self.options.is_inferred;
        let is_known = self.is_known(header);
        // That alone makes no header, since a value may be its column's name.
        let has_name = is_known || is_declared && self.known_names(header) > 0;
        let (found, wanted) = (header.fields.len(), self.columns.len());
        if is_declared && !(header.fits(wanted) || found < wanted && self.options.truncated_rows && has_name) {
            return Err(format!("in the header {}", wrong_width(found, wanted)));
        }
        if !is_known {
            let line = text.trim_ascii().to_ascii_lowercase();
            let is_document = ["{\"", "<html", "<!doctype", "<?xml"].iter().any(|it| line.starts_with(it.as_bytes()));
            if !has_name && (is_document || line.contains(&0)) {
                return Err("this is not a CSV header, but JSON, a web page or binary data".into());
            }
            let by_option = "set 'has_header' 'false', or 'true' if it is the header";
            let by_skipping = "if it is the header, set 'has_header' 'false' and 'skip_rows' '1'";
            let is_promised = self.options.has_header == Some(true);
            match self.judge(header, rows) {
                _ if is_declared && !has_name && rows.is_empty() && is_sentence(text) => {
                    return Err(format!("this looks like a message, not a header: {by_skipping}"));
                }
                Verdict::Row if is_declared && !has_name => {
                    return Err(format!(
                        "this looks like a row, not a header: set 'has_header' 'false', or {by_skipping}"
                    ));
                }
                Verdict::Row | Verdict::RowOrLabels if !is_promised => {
                    return Err(format!("this looks like a row, not a header: {by_option}"));
                }
                Verdict::Unknown if !is_promised && header.is_null_over_values(rows, self.null()) => {
                    return Err(format!("this may be a row with a missing value: {by_option}"));
                }
                Verdict::Unknown if !is_promised && rows.iter().any(|row| header.shares_value(row)) => {
                    return Err(format!("this may be a row, since a later line has one of its values: {by_option}"));
                }
                Verdict::Unknown if is_declared && !has_name && !is_promised => {
                    return Err(format!("this names no declared column, so it may be a row: {by_option}"));
                }
                _ => {}
            }
        }
        if self.columns.is_empty() { Ok(()) } else { self.check_order(header) }
    }

    /// Declared columns may rename the header's. But nothing in it may suggest that its columns are in another order.
    fn check_order(&self, line: &Line) -> Result<(), String> {
        let header = column_names(&line.fields);
        let declared: Vec<String> = self.columns.iter().map(|column| column.name().clone()).collect();
        let differs = |usual: &[String]| {
            let remedy = "leave this file out, or give it a table of its own";
            Err(format!("the header differs from the table's, which is {}; {remedy}", usual.join(", ")))
        };
        if self.options.is_inferred {
            return if line.fits(declared.len()) && header.starts_with(&declared) {
                Ok(())
            } else {
                differs(&declared)
            };
        }
        let simplified = |names: &[String]| -> Vec<String> {
            let names = names.iter().take(self.columns.len()).map(|name| name.to_lowercase());
            // Only their signs tell `change ($)` from `change (%)`.
            let uses = names.clone().counts_by(|name| letters(&name));
            names.map(|name| Some(letters(&name)).filter(|letters| uses[letters] == 1).unwrap_or(name)).collect()
        };
        let [found, declared, usual] = [&header, &declared, &self.options.header].map(|names| simplified(names));
        let renamed = || found.iter().enumerate().filter(|&(at, name)| declared[at] != *name);
        if renamed().any(|(_, name)| declared.contains(name)) {
            let header = header.join(", ");
            return Err(format!("columns are matched by position, so declare them in the header's order: {header}"));
        }
        let has_moved = found.iter().enumerate().any(|(at, name)| usual.get(at) != Some(name) && usual.contains(name));
        // One new name among known ones has only one place to be in.
        match renamed().filter(|&(at, name)| !usual.is_empty() && usual.get(at) != Some(name)).collect::<Vec<_>>()[..] {
            [] if !has_moved => Ok(()),
            [_] if !has_moved && found.len() > 1 => Ok(()),
            _ => differs(&self.options.header),
        }
    }
}

/// Gives every field of a header a name of its own.
pub(super) fn column_names(fields: &[String]) -> Vec<String> {
    let mut taken = HashSet::new();
    let name_of = |(text, number): (&String, usize)| {
        let mut name = if text.is_empty() { format!("column_{number}") } else { text.clone() };
        while !taken.insert(name.clone()) {
            name = format!("{name}_{number}");
        }
        name
    };
    fields.iter().zip(1..).map(name_of).collect()
}

/// As in `Token expired, please log in again`.
fn is_sentence(text: &[u8]) -> bool {
    text[0].is_ascii_uppercase() && text.windows(3).any(|it| matches!(it, [b',' | b';', b' ', b'a'..=b'z']))
}
