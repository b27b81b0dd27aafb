//! Tells a declared column that a file has under another name from one that it merely lacks, and which is NULL.
//!
//! A name may be the new one if it is not declared, has values of the declared kind or of the old name's, and no sampled file has it beside the old
//! one. So a column that was only added, or only dropped, raises no doubt once the sample has a file with it.

use std::collections::HashSet;

use arrow::datatypes::{DataType, FieldRef};
use itertools::Itertools;

const SEPARATOR: &str = "\0";
/// pandas stores this with some frames, such as filtered ones.
const PANDAS_INDEX: &str = "__index_level_";

/// The path of a column or of a struct's field, in lower case, and the kind of its values.
pub(crate) type Name = (String, Kind);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Kind {
    Number,
    Boolean,
    Time,
    Nested,
    Text,
    Null,
}

pub(crate) fn names<'a>(fields: impl IntoIterator<Item = &'a FieldRef>) -> Vec<Name> {
    fn within(data_type: &DataType) -> Vec<Name> {
        match data_type {
            DataType::Struct(fields) => names(fields),
            DataType::List(item) | DataType::LargeList(item) => within(item.data_type()),
            _ => Vec::new(),
        }
    }
    let mut found = Vec::new();
    for field in fields {
        let name = field.name().to_lowercase();
        found.extend(within(field.data_type()).into_iter().map(|(inner, kind)| (format!("{name}.{inner}"), kind)));
        let kind = match field.data_type() {
            DataType::Null => Kind::Null,
            DataType::Boolean => Kind::Boolean,
            other if other.is_numeric() => Kind::Number,
            other if other.is_temporal() => Kind::Time,
            other if other.is_nested() => Kind::Nested,
            _ => Kind::Text,
        };
        found.push((name, kind));
    }
    found
}

/// The names of one sampled file, alone and with their kinds, as a table's options hold them.
pub(crate) fn noted<'a>(names: impl IntoIterator<Item = &'a Name>) -> String {
    names.into_iter().flat_map(|(name, kind)| [name.clone(), with_kind(name, *kind)]).unique().join(SEPARATOR)
}

fn with_kind(name: &str, kind: Kind) -> String {
    format!("{name}\u{1}{kind:?}")
}

/// Refuses a file that lacks the `missing` names, if one of those that it has `stored` may stand for one of them.
pub(crate) fn check(missing: &[Name], stored: &[Name], declared: &[Name], sampled: &[String]) -> Result<(), String> {
    let sampled: Vec<HashSet<&str>> = sampled.iter().map(|names| names.split(SEPARATOR).collect()).collect();
    let declared: HashSet<&str> = declared.iter().map(|(name, _)| name.as_str()).collect();
    let parent = |path: &str| path.rsplit_once('.').map(|(parent, _)| parent.to_owned());
    for (name, kind) in missing {
        let with_name = sampled.iter().filter(|file| file.contains(name.as_str())).collect_vec();
        let may_replace = |(other, other_kind): &&Name| {
            let as_stored = with_kind(name, *other_kind);
            (other_kind == kind || *other_kind != Kind::Null && with_name.iter().any(|it| it.contains(&*as_stored)))
                && !other.starts_with(PANDAS_INDEX)
                && !declared.contains(other.as_str())
                && parent(other) == parent(name)
                && with_name.iter().all(|file| !file.contains(other.as_str()))
        };
        if let Some((other, _)) = stored.iter().find(may_replace) {
            let remedy = format!("declare both, and take coalesce({name}, {other}) if they are one column");
            let doubt = format!("it has no {name}, but {other}, which no sampled file has beside it");
            return Err(format!("{doubt}: {remedy}"));
        }
    }
    Ok(())
}
