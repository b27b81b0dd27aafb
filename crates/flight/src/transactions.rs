//! Transactions that only read. Each write commits at once, so none is admitted in one, and a rollback is always true.
//!
//! A statement names its transaction, but ADBC's ingest does not. So the connection remembers whether one is open, and
//! that driver must have the [standing](crate::standing) to write.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use arrow_flight::sql::{ActionBeginTransactionResult, ActionEndTransactionRequest, Command, EndTransaction};
use reweave_coordinator::Peer;
use reweave_protocol::api::new_job_id;
use reweave_session::Session;
use tonic::Status;

use crate::query::Call;
use crate::replies::{Result, invalid, unsupported};
use crate::standing::{AUTOCOMMIT, IN_DOUBT, Standing};

#[derive(Clone, Default)]
pub struct Connection(Arc<Mutex<Option<Known>>>);

/// The user and the options come with each call, so the session has none.
struct Known {
    session: Session<()>,
    /// Since its last transaction began or ended.
    has_written: bool,
    /// Whether a transaction has ended here. Its driver cannot have been in autocommit, and may begin the next.
    has_seen_end: bool,
    /// Whether a transaction was asked for here, even in vain.
    has_seen_begin: bool,
    opening: Option<Opening>,
    /// The id of the ADBC driver that connected by it. The late header of a login can wipe that from the driver.
    driver: Option<String>,
}

/// ADBC asks as it connects whether there are transactions. If it misses the answer, it falls back to autocommit with only a
/// warning. So it must be known to have had that: on this very connection, and before its timeout.
struct Opening {
    asked: Instant,
    has_fetched: bool,
    has_answer: bool,
}

impl Connection {
    pub fn of(peer: &Peer) -> Self {
        peer.kept.lock().expect("nothing panics under this lock").get_or_insert_default::<Self>().clone()
    }

    fn with<T>(&self, step: impl FnOnce(&mut Known) -> T) -> T {
        let new = || Known {
            session: Session::new((), Default::default()),
            has_written: false,
            has_seen_end: false,
            has_seen_begin: false,
            opening: None,
            driver: None,
        };
        step(self.0.lock().expect("nothing panics under this lock").get_or_insert_with(new))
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
}

impl Call {
    /// The driver has asked whether there are transactions, as it does when it connects.
    pub fn welcome(&self) {
        let opening = Opening { asked: Instant::now(), has_fetched: false, has_answer: false };
        let id = self.unused_ids.add();
        self.connection.with(|known| (known.driver, known.opening) = (Some(id), Some(opening)));
    }

    /// The driver fetches the answer. It does so twice, so a second call within the timeout shows that the first did not time out.
    pub fn note_fetch(&self, timeout: Option<Duration>) {
        self.connection.with(|known| {
            if let Some(it) = &mut known.opening {
                it.has_answer = timeout.is_none_or(|timeout| it.has_fetched && it.asked.elapsed() < timeout);
                it.has_fetched = true;
            }
        })
    }

    /// The word that the driver should bear from now on.
    pub fn next_word(&self) -> Option<String> {
        match self.standing()? {
            Standing::Autocommit => self.driver().map(|id| format!("{AUTOCOMMIT}{id}")),
            _ if self.connection.with(|known| known.has_seen_begin) => Some(IN_DOUBT.into()),
            _ => self.driver(),
        }
    }

    fn driver(&self) -> Option<String> {
        let id = self.word.as_deref().map(|word| word.trim_start_matches(AUTOCOMMIT).to_owned());
        id.or_else(|| self.connection.with(|known| known.driver.clone()))
    }

    /// Other clients than ADBC have none.
    fn standing(&self) -> Option<Standing> {
        let has_word = self.word.as_ref().is_some_and(|it| it.starts_with(AUTOCOMMIT));
        let is_in_autocommit = || self.driver().and_then(|id| self.drivers.is_in_autocommit(&id)).unwrap_or(has_word);
        let (has_answer, has_begun) = self.connection.with(|known| {
            (known.opening.as_ref().is_some_and(|it| it.has_answer), known.has_seen_begin || known.has_seen_end)
        });
        self.is_adbc.then(|| match (has_begun, has_answer) {
            (false, _) if is_in_autocommit() => Standing::Autocommit,
            (false, true) => Standing::Undecided,
            _ => Standing::InDoubt,
        })
    }

    /// The driver has gone on without a transaction.
    fn decide(&self) {
        if let (Some(Standing::Undecided), Some(id)) = (self.standing(), self.driver()) {
            self.drivers.set(&id, true);
        }
    }

    fn note_request_to_begin(&self) {
        self.driver().inspect(|id| self.drivers.set(id, false));
        self.connection.with(|known| known.has_seen_begin = true);
    }

    /// The id is never looked at, so it stays good on another connection or coordinator.
    pub fn begin(&self) -> Result<ActionBeginTransactionResult> {
        let is_new = self.standing().is_none_or(|it| it == Standing::Undecided);
        self.note_request_to_begin();
        let has_seen_end = self.connection.with(|known| known.has_seen_end);
        if !is_new && !has_seen_end {
            return Err(invalid(
                "no transaction was begun, since autocommit cannot be turned off once it may have been used: connect again",
            ));
        }
        self.connection.with(|known| {
            known.session.begin();
            known.has_written = false;
        });
        Ok(ActionBeginTransactionResult { transaction_id: new_job_id().into() })
    }

    /// A driver connects anew without a word, as after a restart. Its next statement then tells of the transaction.
    pub fn notice(&self, command: &Command) -> Result<()> {
        let (id, statement) = match command {
            Command::CommandStatementQuery(it) => (&it.transaction_id, &*it.query),
            Command::CommandStatementUpdate(it) => (&it.transaction_id, &*it.query),
            Command::CommandStatementIngest(it) => (&it.transaction_id, ""),
            Command::ActionCreatePreparedStatementRequest(it) => (&it.transaction_id, &*it.query),
            _ => return Ok(()),
        };
        // A BEGIN in SQL is refused, but its program may go on as if it were not.
        let begins = |statement: &str| {
            let verb = statement.split(|it: char| !it.is_alphanumeric()).next().unwrap_or_default();
            ["begin", "start"].iter().any(|it| verb.eq_ignore_ascii_case(it))
        };
        let (ended, last) = reweave_sql::split(statement);
        let has_begin = ended.into_iter().chain([last]).any(begins);
        if has_begin {
            self.note_request_to_begin();
        }
        if id.as_ref().is_some_and(|id| !id.is_empty()) {
            self.connection.with(|known| known.session.begin());
        } else {
            self.decide();
        }
        // If preparing is refused with this code, a cursor tries to run the statement unprepared. The answer to that is no stream,
        // so the driver takes its word.
        if has_begin {
            Err(unsupported("BEGIN here: nothing was run, and ADBC must connect again to write"))
        } else {
            Ok(())
        }
    }

    /// Returns the id that its job must have, if it is a driver's first write.
    pub async fn admit_write(&self) -> Result<Option<String>> {
        if let (Some(Standing::InDoubt), Some(id)) = (self.standing(), self.driver())
            && self.drivers.is_in_autocommit(&id).is_none()
            && self.coordinator.own_status(&id, &self.user).await.is_ok()
        {
            self.drivers.set(&id, true);
        }
        self.decide();
        let is_in_doubt = self.standing() == Some(Standing::InDoubt);
        self.connection.with(|known| match known.session.admit_write() {
            Err(_) => Err(invalid(
                "nothing was run, since a transaction is open and could not undo a write: connect with autocommit=True",
            )),
            Ok(()) if is_in_doubt => Err(invalid(
                "nothing was run, since this coordinator cannot tell whether the driver is in a transaction, which could not \
                 undo a write: connect with autocommit=True, or connect again if you did",
            )),
            Ok(()) => {
                known.has_written = true;
                Ok(self.word.clone().or(known.driver.clone()).filter(|id| self.is_adbc && self.unused_ids.remove(id)))
            }
        })
    }
}
