//! What a coordinator and a planner process say to each other.

use std::sync::Arc;

use bytes::Bytes;
use reweave_delta::Decoding;
use reweave_planner::{CostModel, Settings};
use reweave_protocol::api::{Problem, Submission};
use reweave_tables::{Destination, JobIdentity};
use serde::{Deserialize, Serialize};

use crate::stage::PlannedStage;

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The numbers are those of the [trials](Reply::Trying) that are to be left out.
    Ask(Box<Question>, reweave_warehouse::User, CatalogText, Vec<u64>),
    /// Plans the stages of a prepared script, which is the payload. It ends with the job's last stage, or a failure.
    Plan(Settings),
    /// The stage with this fingerprint and id has finished. The payload is the list of its tasks' encoded reports.
    Finished { fingerprint: u128, stage: u32, slots: u32 },
    /// Decodes a file of a Delta log, which is the payload, to see whether that can be survived with the memory for such
    /// a decoding.
    TryLogFile(Decoding),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CatalogText {
    pub text: Arc<str>,
    /// See [`reweave_sql::Catalog::is_outdated`].
    pub is_outdated: bool,
    pub dialect: reweave_sql::Dialect,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    /// The answer is a [`PreparedScript`], and its payload is the encoded [`reweave_sql::Prepared`]. It is null
    /// if the script reads `system.jobs`, and no files were given for that.
    Prepare {
        submission: Submission,
        run: u32,
        may_have_successor: bool,
        user: reweave_warehouse::User,
        /// The files of each of the submission's frames.
        frames: Vec<Vec<reweave_tables::File>>,
        jobs: Option<Vec<reweave_tables::File>>,
    },
    /// The answer is the table and its verdict on the job, if it has one.
    FindCommit(Table, JobIdentity),
    /// It is refused as `Forbidden` if the log of that table may name the job. Otherwise the answer is that of a table
    /// without a verdict.
    SearchLog(Table, JobIdentity),
    /// The answer is those of these jobs, which have all committed to this output, whose commits are gone.
    LostCommits(Output, Vec<JobIdentity>),
    /// Leaves the [sign](reweave_tables::Sign) of a retry. The answer is whether the user may.
    LeaveSign {
        table: String,
        name: String,
        user: reweave_warehouse::User,
    },
    /// The answer is the table that the script commits to, if that depends on the submission's folder.
    RelativeOutput(Submission),
    /// The answer is an input that the script names by a relative path, if that led elsewhere from this other folder.
    MovedInput(Submission, std::path::PathBuf),
    Explain(Submission, Settings),
    Describe(String, reweave_sql::Dialect),
    /// A script, and its values as an Arrow IPC stream.
    Bind(String, Bytes),
    ListTables(reweave_sql::Wanted),
    /// A statement of a session of PostgreSQL's protocol.
    Understand(String, reweave_sql::SearchPath),
    /// The answer is the query's rows, as an Arrow IPC stream.
    PgCatalog(String, reweave_pg_catalog::Inquirer),
    CheckCatalog,
    /// The answer is an [`Output`]. The script is only parsed.
    Output(Submission),
    /// The answer is the files that this prepared script needs. To decode it may take a deep stack.
    InputFiles(Bytes),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Table {
    /// The one that this script commits to, if any.
    Of(Submission),
    /// The same, once no other cluster runs the job on a table that had its name.
    Awaited(Submission),
    /// This one, once this run has been aborted there, unless the job commits first.
    Aborting(String, u32),
    /// That of an earlier run, and the venues of the id's other runs.
    Recorded(Output),
    /// The same, or else any other that has the id's commit, if the warehouse knows that the id was sent there.
    Failed(Output),
    /// The same, once it has been told of the id's cancel.
    Cancelling(Output, Cancel),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Cancel {
    pub by: reweave_warehouse::User,
    pub order: reweave_commit::id::abort::Order,
}

/// See the same fields of [`reweave_protocol::api::JobStatus`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Output {
    pub table: Option<String>,
    pub name: Option<(String, String)>,
    /// See [`reweave_sql::Outputs::makes_or_appends`].
    pub makes_or_appends: bool,
}

impl Output {
    pub fn bucket(&self) -> Option<String> {
        url::Url::parse(self.table.as_ref()?).ok()?.host_str().map(str::to_owned)
    }
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// It is in JSON, whose decoder limits nesting. So a deeply nested type cannot overflow the coordinator's stack.
    Answer(String),
    Failed(Problem),
    WaitingFor(Option<Awaited>),
    /// See [`reweave_sql::limits::Trials`].
    Trying(Option<u64>),
    Costs(CostModel),
    /// Asks for a stage to be run. Only the job's last stage has a result.
    Stage(Box<PlannedStage>, Option<ResultKind>),
}

/// The storage that a question is waiting for.
#[derive(Serialize, Deserialize)]
pub struct Awaited {
    pub shown: String,
    /// Unlike a server, a mount that hangs never gives an error.
    pub is_mount: bool,
}

/// What the coordinator itself must know of a prepared script.
#[derive(Serialize, Deserialize)]
pub struct PreparedScript {
    pub text: String,
    pub notices: Vec<String>,
    pub destination: Option<Destination>,
    pub is_small_query: bool,
    /// The run's venue and number, if another coordinator has prepared it for another table. It must not start here then.
    pub elsewhere: Option<(String, u32)>,
}

#[derive(Serialize, Deserialize)]
pub struct ResultKind {
    /// An Arrow IPC stream without rows.
    pub schema: Bytes,
    pub is_table: bool,
}
