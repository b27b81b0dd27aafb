//! The columns of a table of text, from the values in its sample.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Field};
use itertools::Itertools;
use jiter::{Jiter, Peek};

use super::TextOptions;
use super::inference::Sample;
use super::inferred_type::{InferredType, notices_of_times};
use crate::Format;
use crate::sample::MAX_COLUMNS;

/// How other programs write a missing value. Each may also be meant as text, so we only point it out.
const NULL_WORDS: [&str; 7] = ["NA", "N/A", "NULL", "null", "None", r"\N", "-"];

/// Returns `None` if there are too many.
pub(super) fn columns(
    format: Format,
    sample: &Sample,
    options: &TextOptions,
    notices: &mut Vec<String>,
) -> Option<Vec<Field>> {
    let guesses = match format {
        Format::Csv => infer_csv(sample, options, notices),
        _ => infer_json(sample, options)?,
    };
    notices.extend(notices_of_times(&guesses));
    let unseen = guesses.iter().filter(|(_, guess)| guess.contains(&InferredType::Unknown));
    let unseen = unseen
        .map(|(name, guess)| if *guess == InferredType::Unknown { name.clone() } else { format!("a part of {name}") })
        .join(", ");
    if sample.is_partial && !unseen.is_empty() {
        notices
            .push(format!("the sample has no value of {unseen}; any is read as text, unless the columns are declared"));
    }
    Some(InferredType::fields(&guesses))
}

fn infer_csv(sample: &Sample, options: &TextOptions, notices: &mut Vec<String>) -> Vec<(String, InferredType)> {
    let mut columns = sample.csv_names(options).into_iter().map(|name| (name, InferredType::Unknown)).collect_vec();
    let mut null_words = BTreeMap::new();
    sample.each_csv_value(options, |index, value, _delimiter| {
        let guess = &mut columns[index].1;
        match NULL_WORDS.into_iter().find(|&word| word == value) {
            Some(word) => _ = null_words.insert(index, word),
            None => *guess = std::mem::take(guess).or(InferredType::of_text(value)),
        }
    });
    let mut spoiled = BTreeMap::<&str, Vec<String>>::new();
    for (index, word) in null_words {
        let (name, guess) = &mut columns[index];
        if guess.data_type() != DataType::Utf8 {
            spoiled.entry(word).or_default().push(name.clone());
        }
        if *guess != InferredType::TimeAsText {
            *guess = InferredType::Text;
        }
    }
    let remedy = |option, value| format!("use CREATE EXTERNAL TABLE with OPTIONS ('{option}' '{value}')");
    for (word, names) in spoiled {
        let (names, remedy) = (names.join(", "), remedy("null_value", word));
        notices.push(format!("{word} makes text of {names}; if it means a missing value, {remedy}"));
    }
    columns
}

/// Returns the columns, or `None` if there are too many.
fn infer_json(sample: &Sample, options: &TextOptions) -> Option<Vec<(String, InferredType)>> {
    let objects = sample.json_lines(options).filter_map(|line| {
        let mut parser = Jiter::new(line);
        (parser.peek().ok()? == Peek::Object).then_some(())?;
        InferredType::of_json(&mut parser, 0).ok().filter(|_| parser.finish().is_ok())
    });
    match objects.fold(InferredType::Unknown, InferredType::or) {
        InferredType::Unknown => Some(Vec::new()),
        InferredType::Object(fields) if fields.iter().map(|(_, guess)| guess.width()).sum::<usize>() <= MAX_COLUMNS => {
            Some(fields)
        }
        _ => None,
    }
}
