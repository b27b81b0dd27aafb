//! Remembers the last few tables that were pinned. Analysts ask about the same ones all day, a prepared statement pins
//! its tables twice, and sampling their files is the most expensive part of planning a small query.
//!
//! Invariant: the files are listed afresh every time, and a table is reused only if all are at the same versions.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use arrow::datatypes::Field;

use crate::listing::Listed;
use crate::{Definition, Table};

const MAX_TABLES: usize = 256;
const MAX_FILES_IN_ALL: usize = 40_000;
/// A table with more files is not kept. Listing it costs more than sampling it, and it would take much memory.
const MAX_FILES: usize = 10_000;
/// An entry expires, because some file systems keep times too coarsely to tell two quick writes apart.
const KEPT_FOR: Duration = Duration::from_secs(60);

/// All that a table is made from, apart from the contents of its files.
#[derive(Clone, PartialEq)]
pub(crate) struct Listing {
    pub definition: Definition,
    /// The columns that are declared.
    pub fields: Vec<Field>,
    pub partition_names: Vec<String>,
    pub found: Vec<Listed>,
}

type Recent = VecDeque<(Instant, Listing, Table)>;

fn recent() -> MutexGuard<'static, Recent> {
    static RECENT: Mutex<Recent> = Mutex::new(VecDeque::new());
    let mut recent = RECENT.lock().unwrap_or_else(PoisonError::into_inner);
    recent.retain(|(pinned_at, ..)| pinned_at.elapsed() < KEPT_FOR);
    recent
}

pub(crate) fn recall(listing: &Listing) -> Option<Table> {
    recent().iter().find(|(_, known, _)| known == listing).map(|(.., table)| table.clone())
}

pub(crate) fn remember(listing: Listing, table: &Table) {
    let mut recent = recent();
    if listing.found.len() <= MAX_FILES && recent.iter().all(|(_, known, _)| *known != listing) {
        recent.truncate(MAX_TABLES - 1);
        recent.push_front((Instant::now(), listing, table.clone()));
        let mut files = 0;
        recent.retain(|(_, listing, _)| {
            files += listing.found.len();
            files <= MAX_FILES_IN_ALL
        });
    }
}
