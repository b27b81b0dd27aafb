//! The coordinator's connections to its workers.

pub(crate) mod link;
pub(crate) mod locations;
pub(crate) mod probe;
