//! In a location, `*` stands for any part of one name, and `**` for any number of folders.

use glob::{MatchOptions, Pattern};

/// For each number of the patterns, whether the names can match just so many. What is below a match matches too.
pub fn patterns_reached(patterns: &[Option<Pattern>], names: &[&str]) -> Vec<bool> {
    let mut reached = vec![false; patterns.len() + 1];
    reached[0] = true;
    for name in names {
        let before = std::mem::replace(&mut reached, vec![false; patterns.len() + 1]);
        let mut is_reached = false;
        for (at, pattern) in patterns.iter().enumerate() {
            // A `**` may stand for no folder at all.
            is_reached = before[at] || is_reached && patterns[at - 1].is_none();
            match pattern {
                Some(pattern) => reached[at + 1] |= is_reached && pattern.matches_with(name, MatchOptions::new()),
                None if is_reached => reached[at..=at + 1].fill(true),
                None => {}
            }
        }
        reached[patterns.len()] |= before[patterns.len()];
    }
    reached
}

/// Returns `None` for `**`.
pub fn wildcard(name: &str) -> Option<Pattern> {
    let mut pattern = name.split('*').map(Pattern::escape).collect::<Vec<_>>().join("*");
    while pattern.contains("**") {
        pattern = pattern.replace("**", "*");
    }
    (name != "**").then(|| Pattern::new(&pattern).expect("all else is escaped"))
}
