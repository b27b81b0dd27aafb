//! Counts malformed lines, each of them once, however often its file is read.
//!
//! A job may read a file in several stages, cut into other pieces each time, and may stop early for a LIMIT. So a
//! piece counts for the most that any reader found in it, and a file for the most that any way of cutting it adds up to.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::FilePart;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SkippedLines(BTreeMap<Piece, u64>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Piece {
    /// A hash of its URL, since reports are kept in the job log.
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
    /// Takes in what another reader found, and returns by how much the total grew.
    pub fn merge(&mut self, other: &SkippedLines) -> u64 {
        other.0.iter().map(|(&piece, &lines)| self.note(piece, lines)).sum()
    }

    pub(crate) fn note(&mut self, piece: Piece, lines: u64) -> u64 {
        let before = self.of_file(piece.file);
        let known = self.0.entry(piece).or_default();
        *known = lines.max(*known);
        self.of_file(piece.file) - before
    }

    fn of_file(&self, file: u64) -> u64 {
        let mut cuttings = BTreeMap::new();
        let from_here = self.0.range(Piece { file, pieces: 0, piece: 0 }..);
        for (piece, lines) in from_here.take_while(|(piece, _)| piece.file == file) {
            *cuttings.entry(piece.pieces).or_insert(0) += lines;
        }
        cuttings.into_values().max().unwrap_or(0)
    }
}

#[test]
fn a_file_counts_once_however_it_is_cut() {
    let mut skipped = SkippedLines::default();
    let reads = [(1, 2, 0, 3), (1, 2, 0, 3), (1, 1, 0, 5), (1, 2, 1, 4), (1, 1, 0, 7), (2, 1, 0, 1)];
    let growth = reads.map(|(file, pieces, piece, lines)| skipped.note(Piece { file, pieces, piece }, lines));
    assert_eq!(growth, [3, 0, 2, 2, 0, 1]);
}
