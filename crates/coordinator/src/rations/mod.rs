//! Shares out what a coordinator can run short of, so that no burst of requests takes what the job log needs.

pub(crate) mod budgets;
pub(crate) mod descriptors;
pub(crate) mod file_lists;
pub(crate) mod intake;
pub(crate) mod listings;
pub(crate) mod room;
pub(crate) mod turns;
