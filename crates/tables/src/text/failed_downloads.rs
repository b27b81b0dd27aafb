//! Tells whether a file has only what a failed download leaves: no text, or a server's message.

use arrow::datatypes::Field;
use itertools::Itertools;
use jiter::{Jiter, JiterError};
use reweave_storage::Stores;

use super::csv::CsvLayout;
use super::lines::Lines;
use crate::fetch::Source;
use crate::types::letters;
use crate::{File, FilePart, Format, Layout, Result};

/// A message may have a stack trace.
const LONGEST_MESSAGE_BYTES: u64 = 1 << 20;
/// A longer one must be a single line.
const SHORT_MESSAGE_BYTES: usize = 4 << 10;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Sign {
    Blank,
    Message,
}

/// Says what makes the file look so. A header or an object that has a declared name is no message.
pub(crate) async fn failed_download(file: &File, layout: &Layout, stores: &Stores) -> Result<Option<Sign>> {
    if file.size == 0 {
        return Ok(Some(Sign::Blank));
    } else if file.size > LONGEST_MESSAGE_BYTES {
        return Ok(None);
    }
    let mut lines = Lines::new(Source::open(file, stores)?, &FilePart::whole(file), layout.options.compression);
    let is_one_line = |text: &[u8]| !text.trim_ascii().contains(&b'\n');
    let is_too_long = |text: &[u8]| {
        text.len() as u64 > LONGEST_MESSAGE_BYTES || text.len() > SHORT_MESSAGE_BYTES && !is_one_line(text)
    };
    let start = lines.read_until(is_too_long).await?;
    let names = match layout.format {
        _ if !start.is_last || is_too_long(start.text) => return Ok(None),
        _ if start.text.trim_ascii().is_empty() => return Ok(Some(Sign::Blank)),
        Format::Json if layout.options.is_inferred => None,
        Format::Json => start.text.split(|&byte| byte == b'\n').flat_map(keys_of).exactly_one().ok(),
        _ => {
            let fields: Vec<Field> = layout.stored_columns().map(|at| layout.schema.field(at).clone()).collect();
            let csv = CsvLayout::decide(start.text, start.line_end, &layout.options, &fields).ok();
            csv.filter(|it| it.rows_start >= start.text.trim_ascii_end().len()).map(|it| it.header)
        }
    };
    let Some(names) = names else { return Ok(None) };
    if names.is_empty() {
        // Without a header, a line that is skipped need name nothing.
        let needs_names = layout.options.has_header != Some(false);
        return Ok((needs_names && is_one_line(start.text)).then_some(Sign::Message));
    }
    let is_known = |name: &String| {
        !layout.options.is_inferred && layout.schema.fields().iter().any(|it| letters(it.name()) == letters(name))
    };
    Ok((!names.iter().any(is_known)).then_some(Sign::Message))
}

fn keys_of(line: &[u8]) -> Result<Vec<String>, JiterError> {
    let (mut parser, mut keys) = (Jiter::new(line).with_allow_inf_nan(), Vec::new());
    let mut key = parser.next_object()?.map(str::to_lowercase);
    while let Some(name) = key {
        keys.push(name);
        parser.next_skip()?;
        key = parser.next_key()?.map(str::to_lowercase);
    }
    Ok(keys)
}
