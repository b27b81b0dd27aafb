//! The output of a job: one commit to a Delta table, which adds the job's files and removes those that they replace.
//!
//! Workers [`write`] files whose names say which job and attempt made them. No reader sees a file until a commit
//! lists it, so an attempt may die or be repeated freely, and what it leaves can be found by name and deleted.

mod cleanup;
mod commit;
mod condition;
mod header;
mod marker;
mod options;
mod schema;
mod statistics;
mod undo;
mod witness;
mod write;

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::logical_expr::Expr;
use itertools::Itertools;
use object_store::{ObjectMeta, ObjectStoreExt};
use reweave_storage::{Access, Stores, is_hidden, show_location};
use serde::{Deserialize, Serialize};
use url::Url;

pub use commit::{CommitCheck, PendingCommit};
pub use condition::ConditionKind;
pub use options::WriteOptions;
pub use witness::{FoundCommit, JobIdentity, Verdict, find_commit, may_have_committed};
pub use write::write;

use crate::delta::{LOG_FOLDER, Log, PinnedVersion};
use crate::listing::{enclosing_table, objects_at};
use crate::types::find;
use crate::{Error, Result, Table};
use condition::Condition;
use options::Mode;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Destination {
    pub location: Url,
    /// The columns that the table will have. The query's are matched to them by name.
    pub schema: SchemaRef,
    pub partition_by: Vec<String>,
    options: WriteOptions,
    /// The id of the table that was there when the job was prepared.
    table_id: Option<String>,
    /// Whether the table may keep its commits for less than the usual month.
    has_own_log_retention: bool,
    /// The name of the job's [marker], if it has one.
    marker: Option<String>,
    /// The folder that the marker was made in. It tells a folder without a table from a bare mount point.
    folder_id: Option<marker::FolderId>,
    replace_where: Option<Condition>,
    /// The table's CHECK constraints, which the workers enforce.
    constraints: Vec<Condition>,
    /// The version that the job read, if it reads the table that it writes.
    read_version: Option<PinnedVersion>,
    /// For each scan of that table, the partitions that it reads.
    read_partitions: Vec<Condition>,
    /// The table's files at `read_version`, since its log may lose that version while the job runs.
    read_files: Option<commit::PartitionDigests>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenFile {
    /// The path relative to the table's folder.
    pub path: String,
    pub bytes: u64,
    pub rows: u64,
    pub partition_values: Vec<Option<String>>,
    /// The JSON that the log is to hold.
    pub statistics: String,
}

impl WrittenFile {
    /// The most that a job's files may [weigh](Self::weight). Nobody here could replay a log with more.
    pub const MAX_WEIGHT: u64 = crate::delta::MAX_REPLAY_BYTES;

    /// About what its entry adds to a replay of the log.
    pub fn weight(&self) -> u64 {
        let values: usize = self.partition_values.iter().flatten().map(String::len).sum();
        (crate::delta::FILE_BYTES + 2 * (self.path.len() + values) + self.statistics.len()) as u64
    }

    /// The log holds URIs, and this is the only character of our paths that a URI escapes.
    fn uri(&self) -> String {
        self.path.replace('%', "%25")
    }
}

impl Destination {
    /// Checks, before any work is done, that a commit could succeed. It leaves nothing behind.
    ///
    /// `plan` turns a condition's text into an expression over a schema, whose columns it names in lower case.
    pub async fn prepare(
        location: &Url,
        rows: &Schema,
        partition_by: &[String],
        options: &WriteOptions,
        plan: impl Fn(&str, ConditionKind, &Schema) -> datafusion::error::Result<Expr>,
        stores: &Stores,
    ) -> Result<Self> {
        schema::for_delta(rows, partition_by).map_err(Error::Script)?;
        let log = Log::open(location, Access::Write, stores).await?;
        // The library reads no commit below such a folder, so the job's could never be confirmed.
        if log.root.parts().any(|name| name.as_ref() == LOG_FOLDER) {
            return Err(Error::about(location, format!("a table cannot be in a folder named {LOG_FOLDER}")));
        }
        check_writable(&log).await?;
        if let Some(outer) = enclosing_table(location, stores).await? {
            let outer = show_location(&outer);
            let remedy = "to write some of its partitions, COPY to that table with the option replace_where";
            return Err(Error::about(location, format!("it is inside the Delta table {outer}; {remedy}")));
        }
        let table = log.load(None).await?.map(|version| version.header);
        if table.is_none() {
            check_empty(&log).await?;
        }

        let refuse = |problem: String| Error::about(location, problem);
        let header = header::after_write(table.as_ref(), rows, partition_by, options).map_err(refuse)?;
        let (schema, partition_by) = (header::schema(&header).map_err(refuse)?, header.partition_columns());
        let absent = schema.fields().iter().filter(|field| find(rows.fields(), field.name()).is_none());
        let absent =
            absent.filter(|field| !options.merge_schema || !field.is_nullable() || partition_by.contains(field.name()));
        let absent = absent.map(|field| field.name()).join(", ");
        if !absent.is_empty() {
            let remedy = "select NULL for it, or redefine the table with OPTIONS ('overwrite_schema' 'true')";
            return Err(refuse(format!("the query has no column {absent}, which the table has; {remedy}")));
        }
        if partition_by.is_empty() && options.mode == Mode::OverwritePartitions {
            return Err(Error::Script("overwrite_partitions needs a table that is PARTITIONED BY some column".into()));
        }

        let constraints = header::constraints(&header).map(|(name, text)| {
            Condition::of_constraint(&name, &text, plan(&text, ConditionKind::Constraint, &schema))
        });
        let constraints = constraints.collect::<Result<_, _>>().map_err(refuse)?;
        let replace_where = options.replace_where.as_ref();
        let replace_where = replace_where.map(|text| {
            Condition::of_replace_where(text, plan(text, ConditionKind::ReplaceWhere, &schema), &partition_by)
        });
        Ok(Destination {
            location: location.clone(),
            replace_where: replace_where.transpose().map_err(Error::Script)?,
            schema: Arc::new(schema),
            partition_by,
            options: options.clone(),
            has_own_log_retention: header.property(commit::LOG_RETENTION).is_some(),
            table_id: table.and_then(|table| Some(table.metadata["id"].as_str()?.to_owned())),
            marker: None,
            folder_id: None,
            constraints,
            read_version: None,
            read_partitions: Vec::new(),
            read_files: None,
        })
    }

    /// Whether there was a table when the job was prepared.
    pub fn had_table(&self) -> bool {
        self.table_id.is_some()
    }

    /// Notes that the job reads `table` with these filters. If that is the table which it writes, the commit will check
    /// that those rows have not changed.
    pub async fn add_scan(&mut self, table: &Table, filters: &[Expr], stores: &Stores) -> Result<()> {
        let Some(pinned) = &table.delta_version else { return Ok(()) };
        if !self.is_same_table(pinned, stores).await? {
            return Ok(());
        }
        if self.read_version.as_ref().is_none_or(|known| pinned.number < known.number) {
            self.read_version = Some(pinned.clone());
        }
        // A script may declare a column with another type than the table gives it. A scan's filters compare floats by their
        // bits, which places -0.0 and some NaNs otherwise than the query does.
        let is_partition_column = |name: &str| {
            let [ours, theirs] = [&self.schema, &table.schema].map(|it| find(it.fields(), name).map(|at| it.field(at)));
            ours.zip(theirs).is_some_and(|(ours, theirs)| {
                self.partition_by.contains(ours.name())
                    && ours.data_type() == theirs.data_type()
                    && !ours.data_type().is_floating()
            })
        };
        let partitions = Condition::of_filters(filters, is_partition_column);
        self.read_partitions.push(partitions);
        Ok(())
    }

    /// Links, second mounts and gateways give one table several locations, while a copy of a table has its id too.
    async fn is_same_table(&self, read: &PinnedVersion, stores: &Stores) -> Result<bool> {
        let inode = |url: &Url| url.to_file_path().ok()?.metadata().ok().map(|it| (it.dev(), it.ino()));
        if read.location == self.location || inode(&read.location).is_some_and(|it| Some(it) == inode(&self.location)) {
            return Ok(true);
        }
        if self.table_id.as_ref() != Some(&read.table_id) {
            return Ok(false);
        }
        let output = Log::open(&self.location, Access::Write, stores).await?;
        let input = Log::open(&read.location, Access::Read, stores).await?;
        let name = format!(".probe-{}", uuid::Uuid::new_v4());
        let probe = output.root.clone().join(name.as_str());
        output.store.put(&probe, "".into()).await.map_err(|error| output.explain(error))?;
        let found = commit::head(&input, &input.root.clone().join(name)).await;
        // A policy may allow writing but not deleting.
        let _ = output.store.delete(&probe).await;
        Ok(found?.is_some())
    }
}

/// Refuses to make a table of a folder that holds anything but the files of jobs that are making one.
async fn check_empty(log: &Log) -> Result<()> {
    let files = objects_at(&log.store, &log.location, &log.root).await?.unwrap_or_default();
    let is_foreign = |file: &&ObjectMeta| {
        let name = file.location.filename().unwrap_or_default();
        // A first job that runs beside this one may have committed since the log was listed.
        let is_commit = file.location.prefix_matches(&log.root.clone().join(LOG_FOLDER));
        let is_marker = file.size == 0 && file.location == log.root && log.location.has_host();
        (cleanup::job_of(name).is_none() && !is_hidden(name) && !is_commit && !is_marker)
            || is_of_inner_table(log, file)
    };
    let Some(file) = files.iter().find(is_foreign) else { return Ok(()) };
    let problem = format!("it is not a Delta table, and not empty: it holds /{}; write to a new folder", file.location);
    Err(Error::about(&log.location, problem))
}

/// Why a new table cannot be made after all, if another has been made above or below it since its job was prepared, or is being
/// made below it. A VACUUM of the outer one would delete the inner.
async fn nesting(log: &Log, stores: &Stores) -> Result<Option<String>> {
    let (outer, files) =
        tokio::try_join!(enclosing_table(&log.location, stores), objects_at(&log.store, &log.location, &log.root))?;
    let outer = outer.map(|outer| show_location(&outer));
    let inner = files.into_iter().flatten().find(|file| is_of_inner_table(log, file)).map(|file| file.location);
    Ok(outer
        .map(|outer| format!("it is inside the Delta table {outer}, which was made while the job ran"))
        .or(inner.map(|file| format!("another table was begun inside it while the job ran: it holds /{file}"))))
}

/// Whether a file below a table's folder is in the log of another table, or shows that a job is making one.
fn is_of_inner_table(log: &Log, file: &ObjectMeta) -> bool {
    let names = file.location.prefix_match(&log.root).into_iter().flatten().collect_vec();
    let Some((name, folders)) = names.split_last() else { return false };
    match folders.iter().position(|folder| is_hidden(folder.as_ref())) {
        Some(hidden) => hidden > 0 && folders[hidden].as_ref() == LOG_FOLDER,
        None if marker::is_live(file) => !folders.is_empty(),
        None => cleanup::job_of(name.as_ref()).is_some() && folders.iter().any(|it| !it.as_ref().contains('=')),
    }
}

/// Tries the kind of write that a commit needs, so that a store which lacks it is refused before any work.
async fn check_writable(log: &Log) -> Result<()> {
    let refuse = |why: String| Error::about(&log.location, format!("it cannot take a Delta table's commits: {why}"));
    let Some(folder) = log.folder() else {
        return match reweave_storage::probe_create_if_absent(&*log.store, &log.root).await {
            Err(reweave_storage::Error::Invalid(why)) => Err(refuse(why)),
            probed => probed.map_err(|error| log.explain(error)),
        };
    };
    // It has a thread of its own, so that its caller can still tell of a mount that hangs.
    let probe = tokio::task::spawn_blocking(move || {
        // The probe must not make the table's folder, so it takes the nearest one that exists.
        let existing = nearest_existing(&folder);
        let link = existing.join(format!(".probe-{}", uuid::Uuid::new_v4()));
        let file = tempfile::Builder::new().prefix(".probe-").tempfile_in(&existing);
        file.map(|file| std::fs::hard_link(&file, &link).map(|()| drop(std::fs::remove_file(&link))))
    });
    match probe.await.map_err(|error| log.explain(error))?.map_err(|error| unwritable(log, error))? {
        Ok(()) => Ok(()),
        Err(error) if may_pass(&error) => Err(unwritable(log, error)),
        Err(error) => Err(refuse(format!("its file system has no hard links ({error})"))),
    }
}

async fn check_log_folder(log: &Log) -> Result<()> {
    let Some(table) = log.folder() else { return Ok(()) };
    let probe = tokio::task::spawn_blocking(move || tempfile::tempfile_in(nearest_existing(&table)).map(drop));
    probe.await.map_err(|error| log.explain(error))?.map_err(|error| unwritable(log, error))
}

fn nearest_existing(table: &std::path::Path) -> std::path::PathBuf {
    let folder = table.join(LOG_FOLDER);
    folder.ancestors().find(|ancestor| ancestor.exists()).unwrap_or(&folder).to_owned()
}

fn unwritable(log: &Log, error: std::io::Error) -> Error {
    let refusal = Error::about(&log.location, format!("it is not writable: {}", error.kind()));
    if may_pass(&error) { Error::Transient(format!("{}: {error}", show_location(&log.location))) } else { refusal }
}

/// Whether the error is one of a disk that is failing or full, and no refusal.
fn may_pass(error: &std::io::Error) -> bool {
    use std::io::ErrorKind::*;
    let refusals =
        [PermissionDenied, ReadOnlyFilesystem, NotADirectory, NotFound, Unsupported, InvalidInput, InvalidFilename];
    !refusals.contains(&error.kind())
}
