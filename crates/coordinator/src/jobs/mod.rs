//! One job, from its submission through its stages and its commit to the history.

pub(crate) mod commit;
pub(crate) mod demand;
pub(crate) mod driver;
pub(crate) mod event;
pub(crate) mod history;
pub(crate) mod ledger;
mod limits;
mod listing;
pub(crate) mod lookups;
mod makers;
pub(crate) mod overflow;
pub(crate) mod refusals;
pub(crate) mod retries;
pub(crate) mod rights;
pub(crate) mod spans;
pub(crate) mod submission;
pub(crate) mod time_left;
pub mod uploads;
pub(crate) mod vacuum;
pub(crate) mod volumes;
pub(crate) mod waits;
