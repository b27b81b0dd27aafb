//! The columns of a table of text, from the values in its sample: their types, and which are [`Lookalike`]s.

use arrow::datatypes::Field;
use itertools::Itertools;
use jiter::{Jiter, Peek};
use reweave_functions::lookalikes::{Lookalike, Origin};

use super::TextOptions;
use super::inference::Sample;
use super::inferred_type::InferredType;
use super::sampled_texts::SampledTexts;
use crate::Format;
use crate::sample::MAX_COLUMNS;

/// Returns `None` if there are too many.
pub(super) fn columns(
    format: Format,
    sample: &Sample,
    options: &TextOptions,
    lookalikes: &mut Vec<Lookalike>,
) -> Option<Vec<Field>> {
    let mut texts = SampledTexts::default();
    let (guesses, origin) = match format {
        Format::Csv => (infer_csv(sample, options, &mut texts), Origin::Csv),
        _ => (infer_json(sample, options, &mut texts)?, Origin::Json),
    };
    lookalikes.extend(guesses.iter().flat_map(|(name, guess)| texts.field(name).lookalikes(name, guess, origin)));
    Some(InferredType::fields(&guesses))
}

fn infer_csv(sample: &Sample, options: &TextOptions, texts: &mut SampledTexts) -> Vec<(String, InferredType)> {
    let mut columns = sample.csv_names.iter().map(|name| (name.clone(), InferredType::Unknown)).collect_vec();
    sample.each_csv_value(options, |index, value| {
        let (name, guess) = &mut columns[index];
        let own = options
            .spelling
            .as_ref()
            .map_or_else(|| InferredType::of_text(value), |it| InferredType::of_spelled(value, it));
        texts.field(name).add(value, &own);
        *guess = std::mem::take(guess).or(own);
    });
    columns
}

/// Returns the columns, or `None` if there are too many.
fn infer_json(sample: &Sample, options: &TextOptions, texts: &mut SampledTexts) -> Option<Vec<(String, InferredType)>> {
    let objects = sample.json_lines(options).filter_map(|line| {
        let mut parser = Jiter::new(line).with_allow_inf_nan();
        (parser.peek().ok()? == Peek::Object).then_some(())?;
        InferredType::of_json(&mut parser, 0, options.spelling.as_ref(), texts).ok().filter(|_| parser.finish().is_ok())
    });
    match objects.fold(InferredType::Unknown, InferredType::or) {
        InferredType::Unknown => Some(Vec::new()),
        InferredType::Object(fields) if fields.iter().map(|(_, guess)| guess.width()).sum::<usize>() <= MAX_COLUMNS => {
            Some(fields)
        }
        _ => None,
    }
}
