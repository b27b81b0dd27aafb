//! What an ADBC driver has been through, carried by the driver itself, since it connects anew without a word.
//!
//! That driver repeats, in all later calls, the `authorization` header of any answer. So answers put its standing after the token.
//! A driver that has none never learned that there are transactions, and only warns that it cannot begin one.
//!
//! It takes the header of a streamed answer on another thread, and so at times after that of a later answer. Hence a standing only
//! rises, and no streamed answer gives one that admits writes.

use axum::http::header::{AUTHORIZATION, USER_AGENT};
use axum::http::{HeaderMap, HeaderValue};
use reweave_protocol::http::token;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// No coordinator answered as it connected.
    Uninformed,
    Autocommit,
    /// It has begun a transaction at some time. Only its connection can know that it is in none now.
    HasBegun,
}

impl Standing {
    /// Other clients have none.
    pub fn of(request: &HeaderMap) -> Option<Standing> {
        request.get(USER_AGENT)?.to_str().ok().filter(|agent| agent.contains("ADBC Flight SQL Driver"))?;
        let is_said = |standing: &Standing| {
            let mut values = request.get_all(AUTHORIZATION).iter().filter_map(|it| it.to_str().ok());
            values.any(|value| value.split(' ').nth(2) == Some(standing.word()))
        };
        Some([Standing::HasBegun, Standing::Autocommit].into_iter().find(is_said).unwrap_or(Standing::Uninformed))
    }

    /// The `authorization` header that gives the sender of this request this standing.
    pub fn header_for(self, request: &HeaderMap) -> Option<HeaderValue> {
        format!("Bearer {} {}", token(request).as_deref().unwrap_or("none"), self.word()).parse().ok()
    }

    fn word(self) -> &'static str {
        match self {
            Standing::Uninformed => "uninformed",
            Standing::Autocommit => "autocommit",
            Standing::HasBegun => "transaction",
        }
    }
}
