//! Functions that take text apart.

use std::sync::Arc;

use datafusion::arrow::array::{AsArray, ListBuilder, StringBuilder};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{exec_datafusion_err, exec_err};
use itertools::izip;
use regex::Regex;

use crate::simple::{Body::Arrays, Naming, Simple, cast};

pub(crate) const ALL: [Simple; 2] = [REGEXP_EXTRACT, SPLIT];

fn is_text(given: &DataType) -> bool {
    given.is_string() || given.is_null()
}

/// `regexp_extract(text, pattern, group)`: that group of the first match, or else empty text. The group may be left out
/// if the pattern has none.
const REGEXP_EXTRACT: Simple = Simple {
    name: "regexp_extract",
    naming: Naming::Call,
    result: |arguments| match arguments {
        [text, pattern, group @ ..] if group.len() < 2 && group.iter().all(DataType::is_integer) => {
            (is_text(text) && is_text(pattern)).then_some(DataType::Utf8)
        }
        _ => None,
    },
    body: Arrays(|values, _| {
        let (texts, patterns) = (cast(&values[0], &DataType::Utf8)?, cast(&values[1], &DataType::Utf8)?);
        let groups = values.get(2).map(|groups| cast(groups, &DataType::Int64)).transpose()?;
        let groups = groups.iter().flat_map(|it| it.as_primitive::<Int64Type>()).chain(std::iter::repeat(Some(0)));
        let (mut results, mut compiled) = (StringBuilder::new(), None::<Regex>);
        for row in izip!(texts.as_string::<i32>(), patterns.as_string::<i32>(), groups) {
            let (Some(text), Some(pattern), Some(group)) = row else {
                results.append_null();
                continue;
            };
            let regex = match &mut compiled {
                Some(regex) if regex.as_str() == pattern => regex,
                other => other.insert(Regex::new(pattern).map_err(|error| exec_datafusion_err!("{error}"))?),
            };
            if values.len() == 2 && regex.captures_len() > 1 {
                return exec_err!(
                    "give regexp_extract a group: 1 for the first, as in Spark, or 0 for the whole match"
                );
            }
            let Some(group) = usize::try_from(group).ok().filter(|&group| group < regex.captures_len()) else {
                return exec_err!("the pattern of regexp_extract has no group {group}");
            };
            let found = regex.captures(text).and_then(|groups| groups.get(group));
            results.append_value(found.map_or("", |found| found.as_str()));
        }
        Ok(Arc::new(results.finish()))
    }),
};

/// `split(text, separator)`. The separator is plain text, and an empty one splits between all letters. Unlike with
/// `string_to_array`, empty text has one part.
const SPLIT: Simple = Simple {
    name: "split",
    naming: Naming::Call,
    result: |arguments| {
        (arguments.len() == 2 && arguments.iter().all(is_text)).then(|| DataType::new_list(DataType::Utf8, true))
    },
    body: Arrays(|values, _| {
        let (texts, separators) = (cast(&values[0], &DataType::Utf8)?, cast(&values[1], &DataType::Utf8)?);
        let mut lists = ListBuilder::new(StringBuilder::new());
        for (text, separator) in texts.as_string::<i32>().iter().zip(separators.as_string::<i32>()) {
            match text.zip(separator) {
                Some((text, "")) if !text.is_empty() => lists.append_value(text.split_inclusive(|_| true).map(Some)),
                Some(("", _)) => lists.append_value([Some("")]),
                Some((text, separator)) => lists.append_value(text.split(separator).map(Some)),
                None => lists.append_null(),
            }
        }
        Ok(Arc::new(lists.finish()))
    }),
};
