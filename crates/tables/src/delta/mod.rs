//! What a scan makes of a Delta table's log: the rows that it leaves out, and the files that it skips.

mod deletion_vector;
mod skipping;

pub(crate) use deletion_vector::DeletedRows;
pub(crate) use reweave_delta::log::*;
pub(crate) use skipping::FileStatistics;
