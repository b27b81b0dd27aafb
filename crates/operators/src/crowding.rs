//! Tells a partial aggregate for a `DISTINCT` when its keys are *crowded*: when each has many values.
//!
//! Such an aggregate groups by the keys and the values, although its calls need only the keys. One table does for both while
//! the values are few for each key. Otherwise every value would carry all the calls' states through the shuffle, so those are
//! better kept in a table of the keys alone.
//!
//! Invariant: the verdict depends only on the rows, and decides only which groups hold the states.

use arrow::array::RecordBatch;
use datafusion::common::Result;
use reweave_shuffle::{Routing, Spread};

/// Fewer groups than this stay in the cache, and cost little in the shuffle.
const MIN_GROUPS: usize = 1 << 14;
const VALUES_PER_KEY: usize = 8;
/// Each key marks one of so many cells. Once half are marked, the keys are too many for their own table to be quick.
const CELLS: usize = 1 << 17;

pub(crate) enum Crowding {
    /// The cells that the keys of so many groups have marked.
    Unknown {
        cells: Vec<u64>,
        groups: usize,
    },
    /// How many groups have been made since: of the keys alone, and with their values.
    Crowded {
        keys: usize,
        groups: usize,
    },
    Uncrowded,
}

impl Crowding {
    pub fn unknown() -> Self {
        Self::Unknown { cells: Vec::new(), groups: 0 }
    }

    pub fn is_crowded(&self) -> bool {
        matches!(self, Self::Crowded { .. })
    }

    /// Takes note of rows that made `new_groups`, and also `new_keys` if the `keys` have a table of their own.
    pub fn note(&mut self, rows: &RecordBatch, keys: &[usize], new_groups: usize, new_keys: usize) -> Result<()> {
        match self {
            // Rows that mostly merge are not worth hashing once more.
            Self::Unknown { cells, groups } if new_groups * VALUES_PER_KEY >= rows.num_rows() => {
                cells.resize(CELLS / 64, 0);
                for hash in Routing::new(keys.to_vec(), Vec::new(), Spread::Even(1)).hashes(rows)? {
                    cells[hash as usize % CELLS / 64] |= 1 << (hash % 64);
                }
                *groups += new_groups;
                let marked: usize = cells.iter().map(|word| word.count_ones() as usize).sum();
                if marked > CELLS / 2 {
                    *self = Self::Uncrowded;
                } else if *groups >= MIN_GROUPS.max(marked * VALUES_PER_KEY) {
                    *self = Self::Crowded { keys: 0, groups: *groups };
                }
            }
            // Later rows may have other keys, and must not come out twice each.
            Self::Crowded { keys, groups } => {
                (*keys, *groups) = (*keys + new_keys, *groups + new_groups);
                if *keys * VALUES_PER_KEY / 2 > *groups {
                    *self = Self::Uncrowded;
                }
            }
            _ => {}
        }
        Ok(())
    }
}
