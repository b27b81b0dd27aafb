//! What a client has asked for that rules writes out: a transaction, or a session that only reads.
//!
//! Reweave refuses much that PostgreSQL takes, and clients such as psql go on after an error. So a batch that fails still leaves
//! the connection as restrained as it asked to be. A statement is judged by its words, since it may be the one that has no parse.

use crate::connection::Connection;
use crate::settings::truth_of;

const READ_ONLY: &str = "default_transaction_read_only";

#[derive(Clone, Copy, Default)]
pub struct Restraints {
    /// The last that was asked, if anything.
    is_in_transaction: Option<bool>,
    /// No later statement of a failed batch takes this back, since that one may not have run.
    is_read_only: bool,
}

impl Restraints {
    pub fn of(statement: &str) -> Self {
        let words = || statement.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|it| !it.is_empty());
        let has = |wanted: &str| words().any(|it| it.eq_ignore_ascii_case(wanted));
        let verb = words().next().unwrap_or_default().to_ascii_lowercase();
        let is_in_transaction = match &*verb {
            "begin" | "start" => Some(true),
            "commit" | "end" | "rollback" | "abort" if !has("to") && !has("chain") => Some(false),
            _ => None,
        };
        let is_read_only = match &*verb {
            "set" if has("characteristics") => has("only"),
            _ if verb == "set" || verb == "select" && has("set_config") => {
                let mut rest = words().skip_while(|it| !it.eq_ignore_ascii_case(READ_ONLY));
                let is_off = |value: &str| truth_of(value) == Some(false) || value.eq_ignore_ascii_case("default");
                // Any other word may be the value, since a comment's words are among them.
                rest.next().is_some() && !rest.all(|it| it.eq_ignore_ascii_case("to") || is_off(it))
            }
            _ => false,
        };
        Restraints { is_in_transaction, is_read_only }
    }

    pub fn add(&mut self, later: Restraints) {
        self.is_in_transaction = later.is_in_transaction.or(self.is_in_transaction);
        self.is_read_only |= later.is_read_only;
    }
}

impl Connection {
    /// Call it at the end of a batch that has failed.
    pub fn restrain(&mut self, asked: Restraints) {
        if asked.is_in_transaction == Some(true) {
            self.session.begin();
            self.session.transaction.has_failed = true;
        }
        if asked.is_read_only {
            self.session.forbid_writes();
        }
    }
}
