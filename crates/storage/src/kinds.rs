//! Gives an error its kind where it leaves a store.
//!
//! Invariant: no kind is read from a message that holds a path, since users choose those. A disk's error has a number. The client
//! library keeps the type of a bucket's answer private, but that answer is the error's innermost cause, and says nothing else.

use std::io::{self, ErrorKind};

use object_store::Error;

use crate::messages::{BAD_CERTIFICATE, REDIRECT, root_cause};

/// How the library begins to tell of an answer, whose body our client has cut down to its code.
const ANSWERED: &str = "Server returned non-2xx status code: ";
/// The same for a 501, which our client keeps the library from retrying.
pub(crate) const LACKS_REQUEST: &str = "the store lacks this request, status code: ";
/// A role's token is renewed by the next request.
const PASSING: [&str; 5] = ["RequestTimeout", "ExpiredToken", "InternalError", "SlowDown", "ServiceUnavailable"];
const NO_BUCKET: [&str; 4] = ["NoSuchBucket", "InvalidBucketName", "ContainerNotFound", "InvalidResourceName"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The same request may succeed later: the store was unreachable, overloaded or failing.
    Outage,
    /// The store withholds what it may well hold.
    Denied,
    /// The allowed prefixes exclude what was asked for, or the place that a link leads to.
    OutsidePrefixes,
    /// The store has said that there is no such file, folder or bucket.
    Absent,
    /// This process cannot set the store up.
    Misconfigured,
    Other,
}

impl Kind {
    pub fn of(error: &Error) -> Kind {
        match error {
            Error::NotFound { .. } => Kind::Absent,
            Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => Kind::Denied,
            Error::Generic { store: "S3" | "GCS" | "MicrosoftAzure", .. } => Kind::in_bucket(error),
            Error::Generic { .. } => {
                let mut causes = std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
                let kind = causes.find_map(|cause| {
                    cause.downcast_ref().map(Kind::on_disk).or_else(|| cause.downcast_ref().map(crate::Error::kind))
                });
                kind.unwrap_or(Kind::Other)
            }
            Error::JoinError { .. } => Kind::Outage,
            _ => Kind::Other,
        }
    }

    /// A file system on a network mends itself when its server is back, and a full one when somebody makes room.
    pub fn on_disk(error: &io::Error) -> Kind {
        use ErrorKind::*;
        match (error.kind(), error.raw_os_error()) {
            (_, Some(libc::EIO | libc::ENFILE | libc::EMFILE)) => Kind::Outage,
            (StaleNetworkFileHandle | TimedOut | Interrupted | WouldBlock | ResourceBusy, _) => Kind::Outage,
            (NotConnected | ConnectionAborted | ConnectionReset | ConnectionRefused, _) => Kind::Outage,
            (HostUnreachable | NetworkUnreachable | NetworkDown, _) => Kind::Outage,
            (OutOfMemory | StorageFull | QuotaExceeded, _) => Kind::Outage,
            (PermissionDenied, _) | (_, Some(libc::ELOOP)) => Kind::Denied,
            (NotFound | NotADirectory | InvalidFilename, _) => Kind::Absent,
            _ => Kind::Other,
        }
    }

    fn in_bucket(error: &Error) -> Kind {
        let Some(answer) = Answer::behind(error) else {
            let (cause, text) = (root_cause(error), root_cause(error).to_string());
            let is_untrusted = cause.is::<io::Error>() && text.contains(BAD_CERTIFICATE);
            return if is_untrusted || text.starts_with(REDIRECT) { Kind::Denied } else { Kind::Outage };
        };
        match answer.status {
            Some(501) => Kind::Denied,
            Some(408 | 429 | 500..) => Kind::Outage,
            _ if answer.has_code(&PASSING) => Kind::Outage,
            _ if answer.has_code(&NO_BUCKET) => Kind::Absent,
            _ => Kind::Denied,
        }
    }
}

pub fn is_transient(error: &Error) -> bool {
    Kind::of(error) == Kind::Outage
}

/// What a bucket's server has said.
pub(crate) struct Answer {
    pub status: Option<u16>,
    code: String,
}

impl Answer {
    pub fn behind(error: &Error) -> Option<Answer> {
        let text = root_cause(error).to_string();
        let (status, code) = match text.strip_prefix(ANSWERED).or(text.strip_prefix(LACKS_REQUEST)) {
            Some(answer) => answer.split_once(": ").unwrap_or((answer, "")),
            // The deletion of a key is refused inside an answer of 200: by S3 with a word, and by Azure with a status.
            None => text.strip_suffix(')')?.rsplit_once("(code: ").map(|(_, code)| (code, code))?,
        };
        Some(Answer { status: status.get(..3).and_then(|digits| digits.parse().ok()), code: code.into() })
    }

    pub fn has_code(&self, codes: &[&str]) -> bool {
        codes.iter().any(|code| self.code.starts_with(code))
    }
}
