//! What clients and operators reach: the one port, its routes, and the calls behind them.

mod cancel;
mod demand;
pub(crate) mod drain;
pub(crate) mod grpc;
pub(crate) mod handle;
mod ids;
pub(crate) mod metrics;
mod names;
mod reports;
pub(crate) mod routes;
pub(crate) mod server;
mod sessions;
pub(crate) mod visitors;
