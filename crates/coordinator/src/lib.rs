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
//! which is thrown away if the log is lost. Each job has a [`jobs::driver`], which takes it from wherever the ledger says it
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
//! | In the state or the scheduler | All jobs are resumed from the log. If one job keeps causing it, [`log::replay`] fails that |
//!
//! | Module | Holds |
//! |---|---|
//! | `api` | The port, its routes, and the calls behind them |
//! | `jobs` | One job's driver, commit, ledger, events, uploads and history |
//! | `workers` | Each worker's control connection, and the probe of its kernel |
//! | `state`, `active`, `process` | The decisions, one term as the active coordinator, and what outlives a term |
//! | `planning` | The planner processes, and the catalog that they read |
//! | `log` | The job log: its lease, records, copies, snapshots and replay |
//! | `rations` | The limits on memory, disk, descriptors and planners |

mod active;
mod api;
mod jobs;
mod log;
mod options;
mod planning;
mod process;
mod rations;
mod state;
mod workers;

pub use api::grpc::grpc_status;
pub use api::handle::Coordinator;
pub use api::routes::Peer;
pub use api::server::start;
pub use api::visitors::Visitor;
pub use jobs::event::{Event, EventKind, PlannedRead, PlannedTask};
pub use options::{DEFAULT_ADDRESS, Options, PlannerOptions};
pub use planning::{explain_alone, serve_as_planner};
pub use rations::intake::{Ration, Received};
