//! Errors, sorted by what the caller does next. Each names the file or location that it is about.

use std::fmt::Display;

use datafusion::error::DataFusionError;
pub use reweave_codes::Code;
use reweave_storage::{Kind, describe, show_location};
use url::Url;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The script is wrong whatever the storage holds: an unknown option, say.
    #[error("{0}")]
    Script(String),
    /// What the storage holds is malformed or out of bounds. Trying again would not help.
    #[error("{0}")]
    Data(String),
    /// A file is missing, changed or forbidden, as this process sees it. One with other keys or mounts may fare better.
    #[error("{0}")]
    Access(String, Kind),
    /// The storage did not answer, or not well. It may later.
    #[error("{0}")]
    Transient(String),
    /// A table cannot be read, but it may hold a commit of the job that asks.
    #[error("{0}")]
    InDoubt(String),
    /// As `Script` or `Data`, whichever its code says.
    #[error("{1}")]
    Coded(Code, String),
}

impl Error {
    pub fn is_transient(&self) -> bool {
        matches!(self, Error::Transient(_))
    }

    /// Whether the storage withholds what it may well hold.
    pub fn is_denied(&self) -> bool {
        matches!(self, Error::InDoubt(_) | Error::Access(_, Kind::Denied))
    }

    /// Whether the allowed prefixes exclude what was asked for, or the place that a link leads to.
    pub fn is_outside_prefixes(&self) -> bool {
        matches!(self, Error::Access(_, Kind::OutsidePrefixes))
    }

    /// Whether the storage has said that there is no such file, folder or bucket.
    pub fn is_absent(&self) -> bool {
        matches!(self, Error::Access(_, Kind::Absent))
    }

    pub fn is_bad_script(&self) -> bool {
        matches!(self, Error::Script(_) | Error::Access(_, Kind::Misconfigured))
            || matches!(self, Error::Coded(code, _) if code.is_bad_script())
    }

    pub fn about(url: &Url, problem: impl Display) -> Error {
        Error::Data(format!("{}: {problem}", show_location(url)))
    }

    /// Wraps a library's error, and keeps the kind of whatever caused it.
    pub fn caused(url: &Url, error: &(dyn std::error::Error + 'static)) -> Error {
        let message = format!("{}: {}", show_location(url), describe(error));
        match error {
            _ if has_transient_cause(error) => Error::Transient(message),
            _ if let Some(kind) = access_cause(error) => Error::Access(message, kind),
            _ => Error::Data(message),
        }
    }

    pub fn inaccessible(url: &Url, problem: impl Display) -> Error {
        Error::Access(format!("{}: {problem}", show_location(url)), Kind::Other)
    }
}

impl From<reweave_storage::Error> for Error {
    fn from(error: reweave_storage::Error) -> Error {
        match error {
            reweave_storage::Error::Invalid(message) => Error::Script(message),
            error if error.is_transient() => Error::Transient(describe(&error)),
            error => Error::Access(describe(&error), error.kind()),
        }
    }
}

impl From<Error> for DataFusionError {
    fn from(error: Error) -> DataFusionError {
        DataFusionError::External(Box::new(error))
    }
}

/// Whether a task failed only because storage was unavailable, however DataFusion has wrapped that.
pub fn is_transient(error: &DataFusionError) -> bool {
    has_transient_cause(error)
}

/// Whether a task failed because storage refused this process, or lacks a file for it. Ask [`is_transient`] first.
pub fn is_inaccessible(error: &DataFusionError) -> bool {
    access_cause(error).is_some()
}

/// The error and all that led to it. Delta's kernel does not give a store's error as the source of its own.
fn causes<'a>(
    error: &'a (dyn std::error::Error + 'static),
) -> impl Iterator<Item = &'a (dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error), |error| match error.downcast_ref() {
        Some(delta_kernel::Error::ObjectStore(cause)) => Some(cause),
        Some(delta_kernel::Error::Backtraced { source, .. }) => Some(&**source),
        _ => error.source(),
    })
}

fn access_cause(error: &(dyn std::error::Error + 'static)) -> Option<Kind> {
    causes(error).find_map(|cause| match cause.downcast_ref() {
        Some(Error::Access(_, kind)) => Some(*kind),
        _ => cause.downcast_ref().map(reweave_storage::Error::kind).or_else(|| cause.downcast_ref().map(Kind::of)),
    })
}

fn has_transient_cause(error: &(dyn std::error::Error + 'static)) -> bool {
    causes(error).any(|cause| {
        cause.downcast_ref().is_some_and(Error::is_transient)
            || cause.downcast_ref().is_some_and(reweave_storage::Error::is_transient)
            || cause.downcast_ref().is_some_and(reweave_storage::is_transient)
    })
}
