//! The *place* of a row in a pinned Delta table: the number of its file, and its number in that file, as one integer.
//!
//! A statement that changes rows reads its table with one more column, which has the places. To the planner that is a partition
//! column, whose value is the place of a file's first row. So only tests for NULL may be pushed into a scan of it.
//!
//! Invariant: places rise within a file, and from each of the table's files to the next. Deleted rows keep theirs.

use std::ops::Range;

use crate::delta::LiveFile;
use crate::{File, Layout};

/// The name of that column, which is the last.
pub const PLACE: &str = "__ǂplace";
/// A file has room for this many rows.
pub const PLACES_IN_A_FILE: i64 = 1 << 36;

impl Layout {
    pub fn place_column(&self) -> Option<usize> {
        self.partition_columns.last().copied().filter(|&column| self.schema.field(column).name() == PLACE)
    }
}

/// What follows the partition values of the file with this number: its first place, its entry in the log, and the
/// [stretch](File::stretches) of its rows that is to be read, if not all.
pub(crate) fn values_of(number: usize, file: &LiveFile) -> [Option<String>; 3] {
    [Some((number as i64 * PLACES_IN_A_FILE).to_string()), serde_json::to_string(file).ok(), None]
}

/// These are for the files of a table with places.
impl File {
    fn place_values(&self) -> (&[Option<String>], [&str; 3]) {
        let (own, added) = self.partition_values.split_last_chunk().expect("the table has places");
        (own, added.each_ref().map(|value| value.as_deref().unwrap_or_default()))
    }

    pub fn first_place(&self) -> i64 {
        self.place_values().1[0].parse().expect("a place is a number")
    }

    /// What a commit needs in order to remove the file, as JSON.
    pub fn log_entry(&self) -> &str {
        self.place_values().1[1]
    }

    /// Divides a file of about so many `rows`, and gives each stretch with its first place. Those of a [part](crate::FilePart)
    /// are known only to its reader. The last stretch has no end, so a wrong estimate only makes them uneven.
    pub fn stretches(&self, rows: u64, count: u64) -> impl Iterator<Item = (i64, File)> {
        let step = rows.div_ceil(count).clamp(1, PLACES_IN_A_FILE as u64 / count);
        (0..count).map(move |number| {
            let rows = number * step..if number + 1 < count { (number + 1) * step } else { u64::MAX };
            let mut file = File { scan_bytes: self.scan_bytes / count, ..self.clone() };
            *file.partition_values.last_mut().expect("the table has places") =
                Some(serde_json::json!(rows).to_string());
            (self.first_place() + rows.start as i64, file)
        })
    }

    pub(crate) fn stretch(&self) -> Option<Range<u64>> {
        Some(serde_json::from_str(self.partition_values.last()?.as_ref()?).expect("a stretch is a range"))
    }

    pub fn partition(&self) -> &[Option<String>] {
        self.place_values().0
    }

    pub fn has_deleted_rows(&self) -> bool {
        self.deletion_vector.is_some()
    }
}
