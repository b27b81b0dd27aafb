//! Runs the scheduler against real workers, a job log and clients.
//!
//! ```text
//!  clients --> handle --> state <-- link <-- workers      The state decides, ahead of the log.
//!               ^  driver-^ |        ^
//!               |    ^      v        |                    Nobody hears of a decision
//!               |    |     log ------+                    until it is durable.
//!               |    |      v
//!               +----+-- ledger --> history               The ledger is the log, added up.
//! ```
//!
//! A process is a standby until it gets the [`log`]. All that it does from then on belongs to one [`active::Active`],
//! which is thrown away if the log is lost. Each job has a [`driver`], which takes it from wherever the ledger says it
//! is to its end, so resuming a job is the same as running it. Its SQL is [planned](planning) in a child process.
//!
//! A job is described three times, once for each reader. The log's `record`s are for a successor, and their format is
//! fixed. The `ledger` adds them up for the drivers and for clients' questions. `event`s are for users, and go into the
//! `history`.
//!
//! What a broken invariant costs depends on where it is found:
//!
//! | Where | What follows |
//! |---|---|
//! | In a planner process, or in a job's driver | That job fails |
//! | In the ledger | That job is set aside, and the others are resumed from the log |
//! | In the state or the scheduler | All jobs are resumed from the log. If one job keeps causing it, [`replay`] fails that |
//!
//! Each file uses only those after it: `server`, `routes`, `handle`, `driver`, `time_left`, `commit`, `link`, `active`,
//! `replay`, `process`, `catalog`, `planning`, `state`, `history`, `ledger`, `log`, `snapshot`, `mirror`, `record`, and the rest.

mod active;
mod catalog;
mod commit;
mod descriptors;
mod driver;
mod event;
mod file_lists;
mod handle;
mod history;
mod holder;
mod intake;
mod ledger;
mod link;
mod log;
mod lookups;
mod metrics;
mod mirror;
mod options;
mod planning;
mod probe;
mod process;
mod record;
mod refusals;
mod replay;
mod room;
mod routes;
mod server;
mod snapshot;
mod state;
mod submission;
mod time_left;
mod turns;

pub use event::{Event, EventKind, PlannedRead, PlannedTask};
pub use handle::Coordinator;
pub use options::{DEFAULT_ADDRESS, Options, PlannerOptions};
pub use planning::{explain_alone, serve_as_planner};
pub use server::start;
