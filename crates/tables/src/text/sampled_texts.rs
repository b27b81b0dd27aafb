//! The different values in a column's sample, as they are written. If the column turns out to be text, they tell whether
//! it is a [`Lookalike`].

use datafusion::common::HashMap;
use datafusion::common::utils::quote_identifier;
use itertools::Itertools;
use reweave_functions::lookalikes::{Kind, Lookalike, Origin, is_missing};

use super::inferred_type::{InferredType, MAX_NESTED_FIELDS};

/// There is room for some more of those that make text of a column, which may come late.
const MAX_VALUES: usize = 1000;
const MAX_WITH_TEXTS: usize = 1100;
/// And for words such as `NA`, which an error's advice must name.
const MAX_WITH_MISSING: usize = 1112;
/// No number or date is as long as this.
const LONGEST_BYTES: usize = 80;

#[derive(Default)]
pub(crate) struct SampledTexts {
    /// How often each was seen. The items of a list count as its own.
    own: HashMap<String, usize>,
    fields: HashMap<String, SampledTexts>,
}

impl SampledTexts {
    pub fn add(&mut self, text: &str, guess: &InferredType) {
        let text = &text[..text.floor_char_boundary(LONGEST_BYTES)];
        let room = if *guess == InferredType::Text { MAX_WITH_TEXTS } else { MAX_VALUES };
        if let Some(count) = self.own.get_mut(text) {
            *count += 1;
        } else if self.own.len() < room || self.own.len() < MAX_WITH_MISSING && is_missing(text) {
            self.own.insert(text.into(), 1);
        }
    }

    pub fn field(&mut self, name: &str) -> &mut SampledTexts {
        self.fields.entry_ref(name).or_default()
    }

    /// Those of the column whose sample this is.
    pub fn lookalikes(&self, column: &str, guess: &InferredType, origin: Origin) -> Vec<Lookalike> {
        self.find(guess, Lookalike::unseen(vec![column.into()], quote_identifier(column).into(), origin))
    }

    fn find(&self, guess: &InferredType, mut part: Lookalike) -> Vec<Lookalike> {
        match guess {
            InferredType::Unknown | InferredType::Text => Vec::from_iter(
                part.with_sample(self.own.keys().map(String::as_str).sorted().as_slice(), &|text| self.own[text]),
            ),
            InferredType::TimestampInUtc => {
                part.kind = Kind::InUtc;
                vec![part]
            }
            InferredType::List(item) => {
                part.name += "[1]";
                self.find(item, part)
            }
            InferredType::Object(fields) if fields.len() <= MAX_NESTED_FIELDS => {
                let inner = |(name, guess): &(String, InferredType)| {
                    let mut field = part.clone();
                    field.path.push(name.clone());
                    field.name += &format!(".{}", quote_identifier(name));
                    Some(self.fields.get(name)?.find(guess, field))
                };
                fields.iter().filter_map(inner).concat()
            }
            _ => Vec::new(),
        }
    }
}
