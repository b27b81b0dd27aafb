//! The codes of errors. A message is for people and may be reworded, so a program that must tell errors apart goes by these.
//!
//! Statuses and the history spell them in `snake_case`. Add codes freely, but rename none.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The script cannot be parsed.
    Syntax,
    UnknownTable,
    UnknownColumn,
    UnknownFunction,
    /// A name could mean more than one column.
    AmbiguousColumn,
    /// The script writes, but was sent as one that only reads.
    ReadOnly,
    /// A view or a function cannot be stored, since only its own script could use it.
    NotStored,
    /// The id's table has the commit of another job with this id.
    IdTaken,
    /// The script is wrong in some other way.
    BadScript,
    /// Something is in the place of an export.
    OutputExists,
    /// The job's table could not be asked whether another run of its id has committed.
    TableNotAsked,
    /// The job's table had the abort of another run of its id, which may have been cancelled.
    FoundAbort,
    Cancelled,
    /// The job did not end within its `timeout`.
    Timeout,
    /// The job used more than its `max_cpu`, or was sure to.
    MaxCpu,
    /// The cluster has no job with this id, or has forgotten it.
    UnknownJob,
    /// A cancel came after the job had succeeded.
    TooLateToCancel,
    /// The script is sound, but its job failed in some other way. A later release's codes are read as this one.
    #[serde(other)]
    Failed,
}

impl Code {
    /// Whether the script would be refused again, whatever the storage holds.
    pub fn is_bad_script(self) -> bool {
        use Code::*;
        match self {
            Syntax | UnknownTable | UnknownColumn | UnknownFunction | AmbiguousColumn => true,
            ReadOnly | NotStored | IdTaken | BadScript => true,
            OutputExists | TableNotAsked | FoundAbort | Cancelled | UnknownJob | TooLateToCancel | Failed => false,
            Timeout | MaxCpu => false,
        }
    }
}
