//! What an ADBC driver's connection is in, carried by the driver itself, since it connects anew without a word.
//!
//! That driver repeats, in all later calls, the `authorization` header of any answer. So the answers that change its standing put
//! that after the token. A driver that has none never learned that there are transactions, and only warns that it cannot begin one.

use axum::http::header::{AUTHORIZATION, USER_AGENT};
use axum::http::{HeaderMap, HeaderValue};
use reweave_protocol::http::token;

#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    /// No coordinator answered as it connected.
    Uninformed,
    Autocommit,
    InTransaction,
}

impl Standing {
    /// Other clients have none.
    pub fn of(request: &HeaderMap) -> Option<Standing> {
        request.get(USER_AGENT)?.to_str().ok().filter(|agent| agent.contains("ADBC Flight SQL Driver"))?;
        let is_said = |standing: &Standing| {
            let mut values = request.get_all(AUTHORIZATION).iter().filter_map(|it| it.to_str().ok());
            values.any(|value| value.split(' ').nth(2) == Some(standing.word()))
        };
        Some([Standing::InTransaction, Standing::Autocommit].into_iter().find(is_said).unwrap_or(Standing::Uninformed))
    }

    /// The `authorization` header that gives the sender of this request this standing.
    pub fn header_for(self, request: &HeaderMap) -> Option<HeaderValue> {
        format!("Bearer {} {}", token(request).as_deref().unwrap_or("none"), self.word()).parse().ok()
    }

    fn word(self) -> &'static str {
        match self {
            Standing::Uninformed => "uninformed",
            Standing::Autocommit => "autocommit",
            Standing::InTransaction => "transaction",
        }
    }
}
