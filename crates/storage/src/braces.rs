//! Brace expansion as in a shell: `in{0..2}` and `{a,b}/c` each stand for several names, in that order.

use crate::{Error, Result};

/// This is more than anyone lists on purpose, and few enough that a typing error cannot exhaust the coordinator.
const MAX_NAMES: usize = 100_000;
const MAX_BRACES: usize = 256;
/// This bounds all the names that are made, those that still have braces included.
const MAX_BYTES: usize = 64 << 20;

/// Expands `{a,b}`, `{0..59}` and `{00..59}`. Other braces stand for themselves.
pub fn expand_braces(pattern: &str) -> Result<Vec<String>> {
    let too_many = || Error::Invalid(format!("these braces stand for more than {MAX_NAMES} names"));
    if pattern.matches('{').count() > MAX_BRACES {
        return Err(too_many());
    }
    let (mut names, mut pending, mut bytes) = (Vec::new(), vec![pattern.to_owned()], 0);
    while let Some(text) = pending.pop() {
        let group = text.match_indices('{').find_map(|(open, _)| {
            let close = open + closing_brace(&text[open..])?;
            Some((open, close, choices(&text[open + 1..close])?))
        });
        let Some((open, close, choices)) = group else {
            names.push(text);
            continue;
        };
        if names.len() + pending.len() + choices.len() > MAX_NAMES {
            return Err(too_many());
        }
        bytes += choices.iter().map(|choice| text.len() - (close + 1 - open) + choice.len()).sum::<usize>();
        if bytes > MAX_BYTES {
            return Err(Error::Invalid(format!("these braces stand for more than {} MiB of names", MAX_BYTES >> 20)));
        }
        pending.extend(choices.iter().rev().map(|choice| [&text[..open], choice, &text[close + 1..]].concat()));
    }
    Ok(names)
}

/// Splits at the separators that are not inside braces.
pub(crate) fn split_outside_braces(text: &str, is_separator: impl Fn(char) -> bool) -> Vec<&str> {
    let mut depth = 0;
    text.split(|character| {
        depth += nesting(character);
        depth <= 0 && is_separator(character)
    })
    .collect()
}

fn nesting(character: char) -> i32 {
    i32::from(character == '{') - i32::from(character == '}')
}

fn closing_brace(text: &str) -> Option<usize> {
    let mut depth = 0;
    text.find(|character| {
        depth += nesting(character);
        depth == 0
    })
}

fn choices(inside: &str) -> Option<Vec<String>> {
    let listed = split_outside_braces(inside, |character| character == ',');
    if listed.len() > 1 {
        return Some(listed.into_iter().map(str::to_owned).collect());
    }
    let (first, last) = inside.split_once("..")?;
    let width = [first, last].iter().filter(|end| end.starts_with('0')).map(|end| end.len()).max().unwrap_or(0);
    let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
    let numbers = (0..=first.abs_diff(last)).map(|step| if first <= last { first + step } else { first - step });
    Some(numbers.take(MAX_NAMES + 1).map(|number| format!("{number:0width$}", width = width.min(20))).collect())
}
