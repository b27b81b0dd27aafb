//! Counts the lines that were read and those that were skipped as malformed, each once, however often its file is read.
//!
//! A job may read a file in several stages, cut into other pieces each time, and may stop early for a LIMIT. So a
//! piece counts for the most that any reader found in it, and a file for the most that any way of cutting it adds up to.
//!
//! Each table is judged by itself. Otherwise a large, clean table would excuse a small one that is all malformed.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::FilePart;

/// This many of a table's lines may be skipped whatever their fraction, as long as some line is good.
const ALWAYS_ALLOWED: u64 = 10;
/// How many examples of skipped lines are kept for each table.
pub(crate) const MAX_EXAMPLES: usize = 3;

/// The counts of each table, by its location.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SkippedLines(BTreeMap<String, TableLines>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TableLines {
    pub skipped: LineCount,
    pub good: LineCount,
    examples: BTreeSet<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LineCount {
    pieces: BTreeMap<Piece, u64>,
    total: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Piece {
    /// A hash of the file's URL. It is shorter than the URL, and reports are kept in the job log.
    file: u64,
    pieces: u64,
    piece: u64,
}

impl Piece {
    pub fn of(part: &FilePart) -> Piece {
        let mut file = DefaultHasher::new();
        part.file.url.hash(&mut file);
        Piece { file: file.finish(), pieces: part.pieces, piece: part.piece }
    }
}

impl SkippedLines {
    /// Takes in what another reader found, and returns how many more lines are now known to be skipped.
    pub fn merge(&mut self, other: &SkippedLines) -> u64 {
        let mut growth = 0;
        for (location, theirs) in &other.0 {
            let ours = self.of_table(location);
            growth += ours.skipped.merge(&theirs.skipped);
            ours.good.merge(&theirs.good);
            ours.add_examples(theirs.examples.iter().cloned());
        }
        growth
    }

    /// Where a few skipped lines are, and what is wrong with them.
    pub fn examples(&self) -> impl Iterator<Item = &String> {
        self.0.values().flat_map(|lines| &lines.examples)
    }

    /// Fails if more than `max_share` of some table's lines were skipped.
    pub fn check(&self, max_share: f64) -> Result<(), String> {
        for (location, TableLines { skipped, good, examples }) in &self.0 {
            let (skipped, lines) = (skipped.total, skipped.total + good.total);
            if skipped as f64 > max_share * lines as f64 && (skipped > ALWAYS_ALLOWED || skipped == lines) {
                return Err(format!(
                    "{location}: {skipped} of {lines} lines are malformed, and max_malformed allows a share of \
                     {max_share}. For example:\n  {}",
                    examples.iter().join("\n  ")
                ));
            }
        }
        Ok(())
    }

    pub(crate) fn of_table(&mut self, location: &str) -> &mut TableLines {
        self.0.entry(location.to_owned()).or_default()
    }
}

impl TableLines {
    /// Keeps the first in alphabetical order, so that the choice does not depend on the order in which tasks finish.
    pub fn add_examples(&mut self, examples: impl IntoIterator<Item = String>) {
        self.examples.extend(examples);
        while self.examples.len() > MAX_EXAMPLES {
            self.examples.pop_last();
        }
    }
}

impl LineCount {
    fn merge(&mut self, other: &LineCount) -> u64 {
        other.pieces.iter().map(|(&piece, &lines)| self.note(piece, lines)).sum()
    }

    /// Returns by how much the total grew.
    pub fn note(&mut self, piece: Piece, lines: u64) -> u64 {
        if lines <= self.pieces.get(&piece).copied().unwrap_or(0) {
            return 0;
        }
        let before = self.of_file(piece.file);
        self.pieces.insert(piece, lines);
        let growth = self.of_file(piece.file) - before;
        self.total += growth;
        growth
    }

    fn of_file(&self, file: u64) -> u64 {
        let mut divisions = BTreeMap::new();
        let from_here = self.pieces.range(Piece { file, pieces: 0, piece: 0 }..);
        for (piece, lines) in from_here.take_while(|(piece, _)| piece.file == file) {
            *divisions.entry(piece.pieces).or_insert(0) += lines;
        }
        divisions.into_values().max().unwrap_or(0)
    }
}

#[test]
fn a_file_counts_once_however_it_is_cut() {
    let mut count = LineCount::default();
    let reads = [(1, 2, 0, 3), (1, 2, 0, 3), (1, 1, 0, 5), (1, 2, 1, 4), (1, 1, 0, 7), (2, 1, 0, 1)];
    let growth = reads.map(|(file, pieces, piece, lines)| count.note(Piece { file, pieces, piece }, lines));
    assert_eq!(growth, [3, 0, 2, 2, 0, 1]);
}
