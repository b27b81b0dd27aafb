//! What coordinators, workers and clients say to each other.

pub mod api;
mod bulk;
mod client;
pub mod control;
pub mod fetch;
pub mod frames;
pub mod http;
mod limits;
mod listener;
mod long_writes;
pub mod outline;
mod peer;
mod security;
mod strangers;
#[cfg(test)]
mod tests;
mod users;

pub use client::Client;
pub use limits::{Limits, parse_span_ms};
pub use listener::Listener;
pub use long_writes::LongWrites;
pub use security::{Gate, Security, Stream};
pub use strangers::{Stranger, Strangers};
pub use users::{ANONYMOUS, User};

/// Checks a flag's `host:port`, which would otherwise be retried as if its server were down.
pub fn parse_address(text: &str) -> Result<String, &'static str> {
    match text.trim().rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
            Ok(text.trim().to_owned())
        }
        _ => Err("write it as host:port, such as 127.0.0.1:7420"),
    }
}

/// A worker and its coordinator must agree on this, since plans and shuffle blocks have no versions of their own. The
/// number alone would let two builds of one release meet, and they might put the same key in different buckets.
pub const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), "+", env!("FINGERPRINT"));
