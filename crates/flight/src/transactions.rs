//! Transactions that only read. Each write commits at once, so none is admitted in one, and a rollback is always true.
//!
//! A statement names its transaction, but ADBC's ingest does not. So the connection remembers whether one is open, and
//! that driver is made to tell its [standing](crate::standing).

use std::sync::{Arc, Mutex};

use arrow_flight::sql::{ActionBeginTransactionResult, ActionEndTransactionRequest, Command, EndTransaction};
use reweave_coordinator::Peer;
use reweave_protocol::api::new_job_id;
use reweave_session::Session;
use reweave_sql::Statement;
use tonic::Status;

use crate::query::Call;
use crate::replies::{Result, invalid};
use crate::standing::Standing;

#[derive(Clone, Default)]
pub struct Connection(Arc<Mutex<Option<Known>>>);

/// The user and the options come with each call, so the session has none.
struct Known {
    session: Session<()>,
    /// Since its last transaction began or ended.
    has_written: bool,
    /// As far as this connection has seen it.
    standing: Standing,
    /// Whether a transaction has ended here, so that `session` knows whether another is open.
    has_seen_end: bool,
}

impl Connection {
    pub fn of(peer: &Peer) -> Self {
        peer.kept.lock().expect("nothing panics under this lock").get_or_insert_default::<Self>().clone()
    }

    fn with<T>(&self, step: impl FnOnce(&mut Known) -> T) -> T {
        let new = || Known {
            session: Session::new((), Default::default()),
            has_written: false,
            standing: Standing::Uninformed,
            has_seen_end: false,
        };
        step(self.0.lock().expect("nothing panics under this lock").get_or_insert_with(new))
    }

    pub fn inform(&self) {
        self.with(|known| known.standing = known.standing.max(Standing::Autocommit));
    }

    /// The id is never looked at, so it stays good on another connection or coordinator.
    pub fn begin(&self) -> ActionBeginTransactionResult {
        self.with(|known| {
            known.session.begin();
            (known.has_written, known.standing) = (false, Standing::HasBegun);
        });
        ActionBeginTransactionResult { transaction_id: new_job_id().into() }
    }

    pub fn end(&self, request: &ActionEndTransactionRequest) -> Result<()> {
        let has_written = self.with(|known| {
            known.session.commit();
            known.has_seen_end = true;
            std::mem::take(&mut known.has_written)
        });
        if has_written && request.action() == EndTransaction::Rollback {
            return Err(Status::failed_precondition(
                "nothing was undone: the driver has connected anew since the transaction began, and a write has run since",
            ));
        }
        Ok(())
    }

    /// A driver connects anew without a word, as after a restart. Its next statement then tells of the transaction.
    pub fn notice(&self, command: &Command) {
        let id = match command {
            Command::CommandStatementQuery(it) => &it.transaction_id,
            Command::CommandStatementUpdate(it) => &it.transaction_id,
            Command::CommandStatementIngest(it) => &it.transaction_id,
            Command::ActionCreatePreparedStatementRequest(it) => &it.transaction_id,
            _ => return,
        };
        if id.as_ref().is_some_and(|id| !id.is_empty()) {
            self.with(|known| known.session.begin());
        }
    }
}

impl Call {
    /// The driver may have yet to take the one that it was given.
    pub fn true_standing(&self) -> Option<Standing> {
        self.standing.map(|told| told.max(self.connection.with(|known| known.standing)))
    }

    pub fn admit(&self, script: &str) -> Result<()> {
        if Statement::of(script, &Default::default()).writes() { self.admit_write() } else { Ok(()) }
    }

    pub fn admit_write(&self) -> Result<()> {
        let refusal =
            "nothing was run, since a transaction is open and could not undo a write: connect with autocommit=True";
        match self.true_standing() {
            Some(Standing::HasBegun) if !self.connection.with(|known| known.has_seen_end) => Err(invalid(refusal)),
            Some(Standing::Uninformed) => Err(invalid(
                "nothing was run, since no coordinator answered as this driver connected, and it may take itself to be in a \
                 transaction: connect again",
            )),
            _ => self
                .connection
                .with(|known| known.session.admit_write().map(|()| known.has_written = true))
                .map_err(|_| invalid(refusal)),
        }
    }
}
