//! The memory that patterns take: while they are read, once they are compiled, and while they match.

use std::iter;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use itertools::Itertools;
use regex_automata::nfa::thompson::{Compiler, Config};
use regex_syntax::hir::{Hir, HirKind};

use crate::fuse::check_room_for;

/// What a class such as `\w` compiles to, and what the library allows a whole pattern.
const CLASS_BYTES: usize = 64 << 10;
const MOST_PATTERN_BYTES: usize = 10 << 20;
/// What a character of a pattern takes while it is being read.
const READ_BYTES: usize = 256;
/// While it matches, each state of a pattern has two copies of where each group starts and ends.
const GROUP_BYTES_PER_STATE: usize = 32;

/// A pattern of LIKE becomes a regular expression, unless it is plain text with a `%` at either end.
pub(crate) fn check_likes(patterns: &ArrayRef, ignores_case: bool) -> Result<()> {
    let is_plain = |pattern: &str| {
        let pattern = pattern.strip_prefix('%').unwrap_or(pattern);
        !ignores_case && !pattern.strip_suffix('%').unwrap_or(pattern).contains(['%', '_', '\\'])
    };
    let patterns = cast(patterns, &DataType::Utf8)?;
    let compiled = patterns.as_string::<i32>().iter().flatten().filter(|pattern| !is_plain(pattern));
    check_room_for(compiled.map(str::len).max().unwrap_or(0) * READ_BYTES * if ignores_case { 2 } else { 1 })
}

/// `copied` is the size of the texts, if the step gives what each group matched in them.
pub(crate) fn check_regexes(patterns: &ArrayRef, flags: Option<&ArrayRef>, copied: usize) -> Result<()> {
    let texts = |array: &ArrayRef| cast(array, &DataType::Utf8).map(|texts| texts.as_string::<i32>().clone());
    let (patterns, flags) = (texts(patterns)?, flags.map(texts).transpose()?);
    let rows = flags.as_ref().map_or(0, Array::len).max(patterns.len());
    let flags = flags.iter().flatten().map(Option::unwrap_or_default).cycle().chain(iter::repeat(""));
    let pairs = patterns.iter().map(Option::unwrap_or_default).cycle().zip(flags).take(rows).unique().collect_vec();

    // The library limits what a pattern compiles to, but only once it has read all of it. Flags are read as part of it.
    let reading = |text: &str| text.len() * READ_BYTES + text.matches(['\\', '[']).count() * CLASS_BYTES / 8;
    check_room_for(pairs.iter().map(|(pattern, flags)| reading(pattern) + reading(flags)).max().unwrap_or(0))?;
    let whole = || {
        pairs.iter().map(|(pattern, flags)| match flags.replace('g', "") {
            flags if flags.is_empty() => pattern.to_string(),
            flags => format!("(?{flags}){pattern}"),
        })
    };
    // All of a batch's patterns are kept until it ends. One with too many is tried again with fewer rows.
    if pairs.len() > 1 {
        let bytes = whole().map(|pattern| compiled_bytes(&pattern)).sum();
        reweave_functions::budget::demand("regular expressions from a column", bytes)?;
    }
    let check = |groups: fn(&str) -> Groups| {
        let (bytes, depth) =
            whole().map(|it| groups(&it)).fold((0, 0), |(bytes, depth), it| (bytes + it.bytes, it.depth.max(depth)));
        check_room_for(bytes + 2 * depth * copied)
    };
    // Measuring means compiling once more, so it waits until the guess would stop the task.
    check(Groups::guessed).or_else(|_| check(Groups::measured))
}

/// What the groups of a pattern take while it matches, and how many of them can hold the same text.
#[derive(Default)]
struct Groups {
    bytes: usize,
    depth: usize,
}

impl Groups {
    fn guessed(pattern: &str) -> Self {
        let brackets = pattern.matches('(').count();
        Self { bytes: brackets * 8 * compiled_bytes(pattern), depth: brackets }
    }

    /// A pattern that does not compile takes nothing, and is left for the function to report.
    fn measured(pattern: &str) -> Self {
        fn depth(tree: &Hir) -> usize {
            let deepest = tree.kind().subs().iter().map(depth).max().unwrap_or(0);
            deepest + usize::from(matches!(tree.kind(), HirKind::Capture(_)))
        }
        let Ok(tree) = regex_syntax::parse(pattern) else { return Self::default() };
        let limit = Config::new().nfa_size_limit(Some(MOST_PATTERN_BYTES));
        let states = Compiler::new().configure(limit).build_from_hir(&tree).map_or(0, |nfa| nfa.states().len());
        Self { bytes: states * tree.properties().explicit_captures_len() * GROUP_BYTES_PER_STATE, depth: depth(&tree) }
    }
}

/// A high guess: every count in braces is taken to repeat the whole pattern.
fn compiled_bytes(pattern: &str) -> usize {
    let once = (pattern.matches(['\\', '[']).count() * CLASS_BYTES) + (pattern.len() + 64) * 64;
    let count = |braced: &str| braced.split('}').next()?.split(',').filter_map(|n| n.trim().parse().ok()).max();
    let counts = pattern.split('{').skip(1).filter_map(count);
    counts.fold(once, |bytes, count: usize| bytes.saturating_mul(count.max(1))).min(MOST_PATTERN_BYTES)
}
