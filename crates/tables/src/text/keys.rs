//! The keys of a JSON file's first lines, which stand in for a schema where [renamed columns](crate::renames) are looked for.
//!
//! A missing key is also how a NULL is written, so only keys that all of those lines have, or none, count as a sign.

use std::collections::BTreeSet;

use arrow::datatypes::Field;
use itertools::Itertools;
use jiter::{Jiter, JiterError, Peek};

use crate::Layout;
use crate::renames::{self, Kind, Name};

const FIRST_LINES: usize = 100;

/// The keys of each of the first lines that is an object.
pub(super) fn first_objects(text: &[u8]) -> impl Iterator<Item = Vec<Name>> {
    text.split(|&byte| byte == b'\n').take(FIRST_LINES).filter_map(|line| keys_of(line).ok())
}

fn keys_of(line: &[u8]) -> Result<Vec<Name>, JiterError> {
    let (mut parser, mut keys) = (Jiter::new(line).with_allow_inf_nan(), Vec::new());
    let mut key = parser.next_object()?.map(str::to_lowercase);
    while let Some(name) = key {
        let kind = match parser.peek()? {
            Peek::Null => Kind::Null,
            Peek::True | Peek::False => Kind::Boolean,
            Peek::String => Kind::Text,
            Peek::Array | Peek::Object => Kind::Nested,
            _ => Kind::Number,
        };
        keys.push((name, kind));
        parser.next_skip()?;
        key = parser.next_key()?.map(str::to_lowercase);
    }
    Ok(keys)
}

fn has(object: &[Name], name: &str) -> bool {
    object.iter().any(|(key, _)| key == name)
}

/// The names of the files with these starts, without the `declared` ones that come and go within a file.
pub(super) fn noted<'a>(starts: impl Iterator<Item = &'a [u8]>, declared: &[Field]) -> BTreeSet<String> {
    let files = starts.map(|text| first_objects(text).collect_vec()).collect_vec();
    let is_optional = |name: &String| files.iter().any(|file| !file.iter().map(|it| has(it, name)).all_equal());
    let optional: BTreeSet<_> = declared.iter().map(|it| it.name().to_lowercase()).filter(is_optional).collect();
    files.iter().map(|file| renames::noted(file.iter().flatten().filter(|(key, _)| !optional.contains(key)))).collect()
}

/// Refuses a file with this start if it seems to have one of the `wanted` columns under another name.
pub(super) fn check_renames(start: &[u8], wanted: &[usize], layout: &Layout) -> Result<(), String> {
    let declared = layout.schema.fields();
    let mut missing = wanted.iter().filter_map(|&column| renames::names([&declared[column]]).pop()).collect_vec();
    let mut objects = Vec::new();
    for object in first_objects(start) {
        missing.retain(|(name, _)| !has(&object, name));
        if missing.is_empty() {
            return Ok(());
        }
        objects.push(object);
    }
    missing.iter_mut().filter(|(_, kind)| *kind == Kind::Time).for_each(|(_, kind)| *kind = Kind::Text);
    let counts = objects.iter().flatten().counts_by(|(key, _)| key);
    let steady =
        objects.iter().flatten().filter(|(key, _)| counts[key] >= objects.len()).unique().cloned().collect_vec();
    renames::check(&missing, &steady, &renames::names(declared), &layout.options.header)
}
