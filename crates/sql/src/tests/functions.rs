//! Only here can all functions be listed. `tests/sql/test_every_function.py` runs their cases on a cluster.

use std::collections::HashSet;

use itertools::Itertools;
use regex::Regex;

use crate::dialect::spellings::{definition, synonym};

#[test]
fn every_function_has_a_case() {
    let cases: &str = std::fs::read_to_string("../../tests/sql/every_function.toml").unwrap().leak();
    let words = |pattern: &str, text: &'static str| {
        Regex::new(pattern).unwrap().captures_iter(text).map(|it| it.get(1).unwrap().as_str()).collect_vec()
    };
    let internal = words(r#"internal = """([^"]*)"#, cases)[0].split_whitespace();
    let covered: HashSet<_> = internal.chain(words(r"(\w+)\(", cases)).collect();

    // Each name comes with the function's first, whose case will do.
    let state = reweave_functions::session_state();
    let mut names = state.scalar_functions().iter().map(|(name, it)| (&**name, it.name())).collect_vec();
    names.extend(state.aggregate_functions().iter().map(|(name, it)| (&**name, it.name())));
    names.extend(state.window_functions().iter().map(|(name, it)| (&**name, it.name())));
    let is_spelling = |name: &&str| synonym(name).is_some() || (0..4).any(|count| definition(name, count).is_some());
    let quoted = words(r#""(\w+)""#, include_str!("../dialect/spellings.rs"));
    names.extend(quoted.into_iter().filter(is_spelling).map(|name| (name, name)));

    let names = names.into_iter().unique_by(|(name, _)| *name).map(|(_, first)| first);
    let missing = names.filter(|name| !covered.contains(name)).sorted().dedup().join(" ");
    assert_eq!(missing, "", "these functions need a case in tests/sql/every_function.toml");
}
