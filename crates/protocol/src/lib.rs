//! What coordinators, workers and clients say to each other.

pub mod api;
mod client;
pub mod control;
pub mod fetch;
pub mod frames;
pub mod http;
mod security;
#[cfg(test)]
mod tests;

pub use client::Client;
pub use security::{Gate, Security, Stream, User};

/// A worker and its coordinator must agree on this, since plans and shuffle blocks have no versions of their own.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");
