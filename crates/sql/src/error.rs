//! Errors, sorted by the exit code that they lead to. Each is a finished message for a person.

use datafusion::common::utils::datafusion_strsim::levenshtein;
pub use reweave_delta::Code;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The script is wrong whatever the storage holds.
    #[error("{0}")]
    BadScript(String),
    /// An input or the output is missing, unreadable or not allowed.
    #[error(transparent)]
    Storage(reweave_tables::Error),
    /// One that programs can tell from others.
    #[error("{1}")]
    Coded(Code, String),
    /// The script reads `system.jobs`, and must be prepared again [with its rows](crate::Catalog::add_jobs).
    #[error("the rows of system.jobs are not at hand")]
    NeedsJobs,
}

impl Error {
    pub fn is_bad_script(&self) -> bool {
        self.code().is_bad_script()
    }

    pub fn code(&self) -> Code {
        match self {
            Error::BadScript(_) => Code::BadScript,
            Error::Storage(_) | Error::NeedsJobs => Code::Failed,
            Error::Coded(code, _) => *code,
        }
    }

    pub(crate) fn with_code(self, code: Code) -> Error {
        if code == Code::BadScript { Error::BadScript(self.to_string()) } else { Error::Coded(code, self.to_string()) }
    }

    /// Whether the storage only failed to answer, so that the same script may succeed later.
    pub fn is_transient(&self) -> bool {
        matches!(self, Error::Storage(error) if error.is_transient())
    }
}

impl From<reweave_tables::Error> for Error {
    fn from(error: reweave_tables::Error) -> Error {
        match error {
            reweave_tables::Error::Coded(code, message) => Error::Coded(code, message),
            error if error.is_bad_script() => Error::BadScript(error.to_string()),
            error => Error::Storage(error),
        }
    }
}

impl From<reweave_storage::Error> for Error {
    fn from(error: reweave_storage::Error) -> Error {
        reweave_tables::Error::from(error).into()
    }
}

/// As `plan_err!`, with a code.
pub(crate) fn coded_err<T>(code: Code, message: String) -> datafusion::common::Result<T> {
    Err(reweave_delta::Error::Coded(code, message).into())
}

/// For a listing, which one broken table must not spoil. An outage says nothing of the table, so it stays an error.
pub(crate) fn unless_broken<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.is_transient() => Err(error),
        outcome => Ok(outcome.ok()),
    }
}

/// Returns the end of a message about an unknown `name`, which suggests the most similar known one.
pub(crate) fn suggest<'a>(name: &str, known: impl IntoIterator<Item = &'a str>) -> String {
    let distance = |other: &&str| levenshtein(&name.to_lowercase(), &other.to_lowercase());
    match known.into_iter().min_by_key(distance) {
        Some(nearest) if nearest.contains([';', '\t', '|']) => {
            format!("; {nearest:?} was read as one column: use CREATE EXTERNAL TABLE with OPTIONS ('delimiter' '...')")
        }
        // Only quotes keep a name's capitals.
        Some(nearest) if nearest != nearest.to_lowercase() => format!("; did you mean \"{nearest}\"?"),
        Some(nearest) => format!("; did you mean {nearest}?"),
        None => String::new(),
    }
}
