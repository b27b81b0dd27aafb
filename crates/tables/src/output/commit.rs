//! The one commit of a job: it adds the job's files, and removes those of the version before it that they replace.
//!
//! A version is tried only on top of a table that has no [verdict](super::witness) on the job, and is created only if
//! absent. So any number of coordinators, late ones included, may try at once, and at most one commit counts.
//!
//! A name that was free proves nothing, since other writers delete the commits below their checkpoints. Only a fresh
//! reading of the table decides.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, FieldRef, Float32Type, Float64Type, Schema};
use arrow::row::{RowConverter, SortField};
use futures::future::OptionFuture;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};
use reweave_storage::{Access, Stores, create_if_absent};
use serde_json::{Value, json};
use tokio::task::spawn_blocking;
use twox_hash::XxHash3_64;

use super::condition::Condition;
use super::marker::Marker;
use super::options::Mode;
use super::witness::{FoundCommit, JobIdentity, Verdict};
use super::{Destination, WrittenFile, check_log_folder, header, marker, nesting, undo};
use crate::delta::{
    Commit, HAS_READ_TAG, Header, LOG_FOLDER, LiveFile, Log, MARKER_TAG, MAX_REPLAY_BYTES, Replay, Version,
    check_decoding,
};
use crate::types::find;
use crate::{Error, Result, partitions};

const VERSIONS_BETWEEN_CHECKPOINTS: u64 = 32;
/// A commit of this size gets a checkpoint at once, so that our own commits never add up to a log too heavy to replay.
const LARGE_COMMIT_BYTES: usize = 8 << 20;
/// A commit of ours that is smaller than this is never too heavy to decode.
const SAFE_COMMIT_BYTES: usize = 32 << 20;
const FILES_CHECKED_AT_ONCE: usize = 64;
/// A check of the job's files that is older than this is repeated, so that a VACUUM has little time to go unnoticed.
const FILE_CHECK_LASTS: Duration = Duration::from_secs(2);
/// Digests go into the job log and into a stage's plan. More are kept only for a table that is likely to need them.
const MAX_DIGESTS: usize = 20_000;
const COMMITS_READ_AT_ONCE: u64 = 32;
/// How many times others' new commits are read before a try, which is then made even if it is likely to lose.
const CATCH_UP_ROUNDS: u32 = 12;
/// How long lost races are repeated on the strength of one reading of the table.
const RACE_TIME: Duration = Duration::from_secs(5);
pub(super) const LOG_RETENTION: &str = "delta.logRetentionDuration";
pub(super) const JOB_TAG: &str = "reweaveJob";
pub(super) const ENGINE: &str = concat!("Reweave ", env!("CARGO_PKG_VERSION"));

/// What a fresh reading of the table means for a commit.
#[derive(Debug)]
pub enum CommitCheck {
    /// [`PendingCommit::try_commit`] may follow.
    Open,
    Decided(Verdict),
    /// The table has no verdict on the job, and the commit cannot be made.
    Refused(Error),
    /// The commit may have been made, and this is not the table that could tell. Its storage may not be mounted.
    TableMissing,
    /// The commit was made, but the table lacks this file of it. If that `can_be_undone`, [`PendingCommit::try_commit`] tries to.
    Broken {
        file: String,
        can_be_undone: bool,
    },
}

/// A commit that is not yet known to be made, and what it knows of the table.
pub struct PendingCommit<'a> {
    to: &'a Destination,
    job: &'a JobIdentity,
    files: &'a [WrittenFile],
    stores: &'a Stores,
    is_abort: bool,
    /// Whether some try, here or by another coordinator, may have reached the table or may yet.
    pub may_have_landed: bool,
    /// When another of Reweave's jobs was last seen to take a version that this one was about to try for.
    pub last_saw_a_job: Option<Instant>,
    /// What the next try builds on. There is none while the table must be read again.
    base: Option<TableState>,
    /// The version and the actions of the commit that would undo the job's, if the next try is for that.
    undo: Option<(u64, Vec<Value>)>,
    /// The name of the marker that the commit will name.
    marker: String,
    may_have_log_marker: bool,
    has_begun_tries: bool,
    is_known_to_decode: bool,
    files_checked: Instant,
    /// The store's own time for when the job began. This machine's clock is behind if it shows an earlier one.
    began_ms: i64,
    /// The version that was last created here, and whether it is large.
    created: Option<(u64, bool)>,
}

/// The table as it is just before `next_version`.
#[derive(Default)]
struct TableState {
    next_version: u64,
    header: Option<Header>,
    /// The table's files, by path. An append that did not read the table does not load them.
    files: BTreeMap<String, LiveFile>,
    anchor: Anchor,
    /// This holds the job's turn, if its files are so many that it needed one.
    replay: Option<Arc<Replay>>,
}

/// What shows that the commits after a version that was loaded are the table's own.
///
/// A late writer may fill a name that was cleaned away, with a commit that no reader sees. Whoever follows that one misses
/// the true one. A log is cleaned from its oldest commit on, so nothing after a commit that is still there has gone.
#[derive(Default)]
enum Anchor {
    /// The table keeps its commits for the usual month.
    Needless,
    Commit(ObjectMeta),
    #[default]
    Missing,
}

impl Anchor {
    async fn of(log: &Log, version: &Version) -> Result<Anchor> {
        if version.header.property(LOG_RETENTION).is_none() {
            return Ok(Anchor::Needless);
        }
        Ok(head(log, &log.commit_path(version.snapshot.version())).await?.map_or(Anchor::Missing, Anchor::Commit))
    }

    async fn holds(&self, log: &Log) -> Result<bool> {
        Ok(match self {
            Anchor::Needless => true,
            Anchor::Commit(commit) => head(log, &commit.location).await?.as_ref() == Some(commit),
            Anchor::Missing => false,
        })
    }
}

/// For the values of each partition, as JSON, a digest of the files that hold its rows.
pub(super) type PartitionDigests = BTreeMap<String, u64>;

fn digests<'a>(files: impl IntoIterator<Item = &'a LiveFile>) -> PartitionDigests {
    let mut digests = PartitionDigests::new();
    for file in files {
        let digest = digests.entry(json!(file.partition_values).to_string()).or_default();
        *digest =
            digest.wrapping_add(XxHash3_64::oneshot(json!([file.path, file.deletion_vector]).to_string().as_bytes()));
    }
    digests
}

impl Destination {
    /// Lets the commit find what has changed since the job read the table, even if the log is cleaned meanwhile. Call it after
    /// [`Destination::add_scan`].
    pub async fn note_read_files(&mut self, stores: &Stores) -> Result<()> {
        let Some(read) = self.read_version.as_ref() else { return Ok(()) };
        let log = Log::open(&self.location, Access::Write, stores).await?;
        let files = async {
            OptionFuture::from(log.load(Some(read.number)).await?.as_ref().map(|it| log.files(it))).await.transpose()
        };
        self.read_files = match files.await {
            Err(error) if error.is_transient() => return Err(error),
            files => files.ok().flatten().as_ref().map(digests),
        };
        self.read_files.take_if(|digests| digests.len() > MAX_DIGESTS && !self.has_own_log_retention);
        Ok(())
    }

    /// Whether the partitions that the job read or would replace are known to have the very files that it saw.
    fn has_same_files(&self, table: &TableState, written: &[WrittenFile]) -> bool {
        let Some(before) = &self.read_files else { return false };
        let now = digests(table.files.values());
        let changed = before.keys().chain(now.keys()).filter(|values| before.get(*values) != now.get(*values));
        let changed = changed
            .map(|values| LiveFile {
                partition_values: serde_json::from_str(values).unwrap_or_default(),
                ..Default::default()
            })
            .collect_vec();
        !self.conflicts_with(&changed.iter().collect_vec(), written)
    }

    fn is_blind_append(&self) -> bool {
        self.options.mode == Mode::Append && self.read_version.is_none()
    }

    /// The table's header after this commit. The files were written for the table as it was when the job began, so they
    /// must still suit it.
    fn header_after(&self, base: &TableState) -> Result<Header, String> {
        let header = header::after_write(base.header.as_ref(), &self.schema, &self.partition_by, &self.options)?;
        let schema = header::schema(&header)?;
        let differs = |field: &&FieldRef| match self.schema.fields().find(field.name()) {
            Some((_, written)) => written != *field,
            None => !field.is_nullable() || find(self.schema.fields(), field.name()).is_some(),
        };
        let is_new = |title: &String| self.constraints.iter().all(|known| known.title != *title);
        let new_constraint =
            header::constraints(&header).map(|(name, text)| Condition::constraint_title(name, text)).find(is_new);
        if let Some(field) = schema.fields().iter().find(differs) {
            Err(format!("its column {} is not as it was", field.name()))
        } else if header.partition_columns() != self.partition_by {
            Err("it is partitioned in another way".into())
        } else if let Some(new) = new_constraint {
            Err(format!("{new} is new"))
        } else {
            Ok(header)
        }
    }

    fn actions(
        &self,
        base: &TableState,
        job: &JobIdentity,
        files: &[WrittenFile],
        marker: &str,
        now: i64,
    ) -> Result<Vec<Value>> {
        let header = self.header_after(base).map_err(|problem| {
            Error::about(&self.location, format!("the table was changed while the job ran: {problem}"))
        })?;
        let mut info = json!({
            "timestamp": now,
            "operation": "WRITE",
            "operationParameters": {"mode": if self.options.mode == Mode::Append { "Append" } else { "Overwrite" }},
            "isBlindAppend": self.is_blind_append(),
            "engineInfo": ENGINE,
            JOB_TAG: job.id,
            MARKER_TAG: marker,
            HAS_READ_TAG: self.read_version.is_some(),
        });
        if let Some(condition) = &self.options.replace_where {
            info["operationParameters"]["predicate"] = json!(condition);
        }
        let mut actions = vec![json!({"commitInfo": info})];
        // These two are written only if they change, because either makes every other writer's open transaction fail.
        if base.header.as_ref().is_none_or(|old| old.protocol != header.protocol) {
            actions.push(json!({"protocol": header.protocol}));
        }
        if base.header.as_ref().is_none_or(|old| old.metadata != header.metadata) {
            actions.push(json!({"metaData": header.metadata}));
        }
        actions.extend(job.commit_actions(base.next_version, files));
        let live = base.files.values().collect_vec();
        actions
            .extend(self.replaces(&live, files)?.set_indices().map(|index| live[index]).map(|file| removal(file, now)));
        actions.extend(files.iter().map(|file| {
            let values = self.partition_by.iter().cloned().zip(file.partition_values.iter().map(|value| json!(value)));
            json!({"add": {
                "path": file.uri(),
                "partitionValues": Value::Object(values.collect()),
                "size": file.bytes,
                "modificationTime": now,
                "dataChange": true,
                "stats": file.statistics,
            }})
        }));
        Ok(actions)
    }

    /// A commit that changes no row, and bars the job from committing. If there is no table yet, it makes an empty one.
    fn abort_actions(&self, base: &TableState, job: &JobIdentity) -> Result<Vec<Value>> {
        let now = chrono::Utc::now().timestamp_millis();
        let info = json!({"timestamp": now, "operation": "ABORT", "isBlindAppend": true, "engineInfo": ENGINE});
        let mut actions = vec![json!({"commitInfo": info})];
        let header = match &base.header {
            Some(header) => header.clone(),
            None => {
                let header = self.header_after(base).map_err(|problem| Error::about(&self.location, problem))?;
                actions.extend([json!({"protocol": header.protocol}), json!({"metaData": header.metadata})]);
                header
            }
        };
        if let Some(feature) = header.unknown_feature() {
            return Err(Error::about(&self.location, format!("this Delta table now uses {feature}")));
        }
        actions.push(job.abort_action(base.next_version));
        Ok(actions)
    }

    /// Which of the table's files lie in the partitions that this write replaces.
    fn replaces(&self, live: &[&LiveFile], written: &[WrittenFile]) -> Result<BooleanBuffer> {
        let replaced = || match (self.options.mode, &self.replace_where) {
            (Mode::Append, _) => Ok(BooleanBuffer::new_unset(live.len())),
            (Mode::Overwrite, None) => Ok(BooleanBuffer::new_set(live.len())),
            (Mode::Overwrite, Some(condition)) => condition.evaluate_partitions(&self.partitions_of_live(live)?),
            (Mode::OverwritePartitions, _) => {
                // Writers spell one timestamp or number in several ways, so the values are compared, not their texts.
                let theirs = self.partitions_of_live(live)?;
                let ours = self.partitions(written, |file, column| file.partition_values[column].clone())?;
                let types = ours.columns().iter().map(|column| SortField::new(column.data_type().clone()));
                let converter = RowConverter::new(types.collect())?;
                let keys = |rows: &RecordBatch| {
                    converter.convert_columns(&rows.columns().iter().map(with_plain_floats).collect_vec())
                };
                let ours = keys(&ours)?;
                let ours: HashSet<_> = ours.iter().collect();
                Ok(keys(&theirs)?.iter().map(|row| ours.contains(&row)).collect())
            }
        };
        replaced().map_err(|error| Error::caused(&self.location, &error))
    }

    fn partitions_of_live(&self, files: &[&LiveFile]) -> datafusion::error::Result<RecordBatch> {
        self.partitions(files, |file, column| file.partition_value(&self.partition_by[column]))
    }

    /// A row for each file, with its partition values in their types.
    fn partitions<F>(
        &self,
        files: &[F],
        value_of: impl Fn(&F, usize) -> Option<String>,
    ) -> datafusion::error::Result<RecordBatch> {
        let fields: Vec<_> = self.partition_by.iter().map(|name| self.schema.field_with_name(name)).try_collect()?;
        let columns = fields.iter().enumerate().map(|(column, field)| {
            partitions::parse(&files.iter().map(|file| value_of(file, column)).collect_vec(), field.data_type())
        });
        let schema = Schema::new(fields.iter().map(|&it| it.clone().with_nullable(true)).collect_vec());
        let options = RecordBatchOptions::new().with_row_count(Some(files.len()));
        Ok(RecordBatch::try_new_with_options(Arc::new(schema), columns.try_collect()?, &options)?)
    }

    /// Whether a job that read the table has read, or would replace, the partition of any of these files.
    fn conflicts_with(&self, changed: &[&LiveFile], written: &[WrittenFile]) -> bool {
        let is_read = |scan: &Condition| {
            let read = self.partitions_of_live(changed).and_then(|partitions| scan.evaluate_partitions(&partitions));
            read.ok().is_none_or(|read| read.count_set_bits() > 0)
        };
        self.read_version.is_some()
            && !changed.is_empty()
            && (self.replaces(changed, written).ok().is_none_or(|replaced| replaced.count_set_bits() > 0)
                || self.read_partitions.iter().any(is_read))
    }
}

impl<'a> PendingCommit<'a> {
    pub fn new(to: &'a Destination, job: &'a JobIdentity, files: &'a [WrittenFile], stores: &'a Stores) -> Self {
        let (is_abort, may_have_landed, files_checked) = (false, false, Instant::now());
        PendingCommit {
            to,
            job,
            files,
            stores,
            is_abort,
            may_have_landed,
            last_saw_a_job: None,
            base: None,
            undo: None,
            marker: to.marker.clone().unwrap_or_else(marker::new_name),
            may_have_log_marker: false,
            has_begun_tries: false,
            is_known_to_decode: false,
            began_ms: 0,
            files_checked,
            created: None,
        }
    }

    /// From now on it tries for a commit that changes no row, and bars every coordinator from committing the job.
    pub fn abort(&mut self) {
        (self.is_abort, self.base) = (true, None);
    }

    /// Reads the table afresh, and makes every check. An error decides nothing, and the call may be repeated.
    pub async fn read_table(&mut self) -> Result<CommitCheck> {
        (self.base, self.undo) = (None, None);
        let log = Log::open(&self.to.location, Access::Write, self.stores).await?;
        let refuse = |problem: String| Ok(CommitCheck::Refused(Error::about(&log.location, problem)));
        let newest = log.load(None).await?;
        if let Some(newest) = &newest
            && let Some(verdict) = self.job.verdict(&log, newest).await?
        {
            return self.conclude(&log, newest, verdict).await;
        }

        // The search for a verdict has read all of the log, as the one after the commit will.
        let room = newest.as_ref().map_or(MAX_REPLAY_BYTES, Version::room);
        let table_id = newest.as_ref().map(|newest| newest.snapshot.metadata().id());
        let is_gone = table_id.is_none() && self.to.table_id.is_some();
        let is_same_table = table_id.is_some() && table_id == self.to.table_id.as_deref();
        let missing = if self.is_abort && is_same_table { None } else { missing_file(&log, self.files).await? };
        self.files_checked = Instant::now();
        let marker = self.to.marker(&log);
        let marked = OptionFuture::from(marker.as_ref().map(Marker::find)).await.transpose()?.flatten();
        self.began_ms = marked.as_ref().map_or(0, |file| file.last_modified.timestamp_millis());
        // The job's own files show that this is the place where it ran, even if the table is new.
        let has_new_folder = self.to.table_id.is_none() && (marker.is_none() || self.to.has_own_folder(&log).await);
        let is_same_place = marked.is_some() || if self.files.is_empty() { has_new_folder } else { missing.is_none() };
        if self.may_have_landed && (is_gone || !(is_same_table || is_same_place)) {
            return Ok(CommitCheck::TableMissing);
        }
        if is_gone {
            return refuse("the table was deleted while the job ran, or its storage is not mounted".into());
        }
        if let Some(path) = missing.filter(|_| !self.is_abort) {
            return refuse(format!(
                "the job's new file {path} was deleted or changed before the commit, as by a VACUUM"
            ));
        }
        let read = self.to.read_version.as_ref().filter(|_| !self.is_abort);
        if read.is_some_and(|read| Some(read.table_id.as_str()) != table_id) {
            return refuse("the table was deleted and made again after the job read it".into());
        }
        match &marker {
            Some(marker) if self.is_abort && marker.bar_tries().await? => {
                // The markers are also gone if another coordinator has committed the job since the table was read.
                if let Some(newest) = log.load(None).await?
                    && let Some(verdict) = self.job.verdict(&log, &newest).await?
                {
                    return self.conclude(&log, &newest, verdict).await;
                }
                return Ok(CommitCheck::Decided(Verdict::Aborted));
            }
            // The marker went with the table that this one has replaced.
            Some(marker)
                if marked.is_none() && !self.may_have_landed && self.to.table_id.is_some() && !is_same_table =>
            {
                marker.put().await?
            }
            Some(_) if !self.is_abort && marked.is_none() => {
                return refuse(
                    "the job's marker is gone: the table's folder was emptied while the job ran, or the job had ended \
                     and --state is older than that"
                        .into(),
                );
            }
            _ => {}
        }
        check_log_folder(&log).await?;
        if !self.is_abort
            && is_new(&log, newest.as_ref()).await?
            && let Some(problem) = nesting(&log, self.stores).await?
        {
            return refuse(problem);
        }

        let end = newest.as_ref().map_or(0, |newest| newest.snapshot.version() + 1);
        let base = match read.filter(|read| read.number + 1 != end) {
            None => self.state_at(&log, newest).await?,
            Some(read) => match self.follow(&log, read.number, end).await? {
                Some(Ok(base)) => base,
                Some(Err(conflict)) => return Ok(CommitCheck::Refused(conflict)),
                None => match self.state_at(&log, newest).await? {
                    base if self.to.has_same_files(&base, self.files) => base,
                    _ => {
                        return refuse(format!(
                            "its log no longer has version {} and all since, which may have changed what the job read",
                            read.number
                        ));
                    }
                },
            },
        };
        let lines = match self.actions(&base) {
            Ok(actions) => lines_of(&actions),
            Err(unsuitable) => return Ok(CommitCheck::Refused(unsuitable)),
        };
        // Only a reading can confirm a commit. One that cannot be read would leave the job unknown, and the table closed to all.
        if !self.is_abort && lines.len() as u64 > room {
            return refuse(
                "its log would be too large to replay with this commit; compact its files and write a checkpoint, or \
                 write fewer files"
                    .into(),
            );
        }
        if lines.len() >= SAFE_COMMIT_BYTES && !self.is_known_to_decode {
            match check_decoding("the job's own commit, which was not made", lines.into()).await {
                Err(Error::Data(problem)) => return refuse(problem),
                checked => self.is_known_to_decode = checked.map(|_| true)?,
            }
        }
        self.base = Some(base);
        Ok(CommitCheck::Open)
    }

    /// Goes from the version that the job read to the one before `end`, or to a conflict. It gives `None` if the log has been
    /// cleaned of any of them.
    async fn follow(&self, log: &Log, read: u64, end: u64) -> Result<Option<Result<TableState>>> {
        let mut base = match log.load(Some(read)).await {
            Err(Error::Data(_)) => return Ok(None),
            loaded => self.state_at(log, loaded?).await?,
        };
        let cache = log.new_cache();
        while base.next_version < end {
            // The table has no verdict, so a commit that names the job only stands in for one that was cleaned away.
            let commit = log.commit_at(base.next_version, &cache).await?;
            let Some(commit) = commit.filter(|it| !self.job.is_named_in(it)) else { return Ok(None) };
            if let Err(conflict) = self.apply(&mut base, commit) {
                return Ok(Some(Err(conflict)));
            }
        }
        Ok(base.anchor.holds(log).await?.then_some(Ok(base)))
    }

    async fn state_at(&self, log: &Log, version: Option<Version>) -> Result<TableState> {
        let Some(version) = version else { return Ok(TableState::default()) };
        let files = if self.is_abort || self.to.is_blind_append() { Vec::new() } else { log.files(&version).await? };
        let files = files.into_iter().map(|file| (file.path.clone(), file)).collect();
        let anchor = Anchor::of(log, &version).await?;
        Ok(TableState {
            next_version: version.snapshot.version() + 1,
            header: Some(version.header),
            files,
            anchor,
            replay: log.replay.clone(),
        })
    }

    fn actions(&self, base: &TableState) -> Result<Vec<Value>> {
        if self.is_abort {
            return self.to.abort_actions(base, self.job);
        }
        // A VACUUM counts the retention of the files that are replaced from this time.
        self.to.actions(
            base,
            self.job,
            self.files,
            &self.marker,
            chrono::Utc::now().timestamp_millis().max(self.began_ms),
        )
    }

    /// Tries for the table's next version, a few times if others get there first. Whatever comes of it,
    /// [`PendingCommit::read_table`] must follow, which also finds again any obstacle that was met here.
    ///
    /// `confirm_term` is awaited before the tries of a job with a [marker]. It must never end if, by the time that it is
    /// first polled, another coordinator has taken the job over.
    pub async fn try_commit(&mut self, confirm_term: impl Future<Output = ()>) -> Result<()> {
        let mut log = Log::open(&self.to.location, Access::Write, self.stores).await?;
        if let Some((version, actions)) = self.undo.take() {
            create_if_absent(&*log.store, &log.commit_path(version), lines_of(&actions).into()).await?;
        }
        let Some(mut base) = self.base.take() else { return Ok(()) };
        log.replay = base.replay.take().or(log.replay);
        if let Some(marker) = Marker::named(&log, &self.marker).filter(|_| !self.is_abort && !self.has_begun_tries) {
            // This comes before the try marker, since an abort after that makes a table too.
            if base.next_version == 0 {
                // The volume may have gone since the table was read, and a log's folder on its mount point would pass for the table.
                if self.to.marker.is_some() && marker.find().await?.is_none() {
                    return Ok(());
                }
                self.may_have_log_marker = true;
                marker.put_log_marker().await?;
                if nesting(&log, self.stores).await?.is_some() {
                    return Ok(());
                }
            }
            self.has_begun_tries = match self.to.marker {
                Some(_) => marker.begin_tries(confirm_term).await?,
                None => marker.put().await.map(|()| true)?,
            };
            if !self.has_begun_tries {
                return Ok(());
            }
        } else if let Some(marker) = self.to.marker(&log).filter(|_| !self.is_abort) {
            confirm_term.await;
            // That may take seconds, in which the table may have been made anew.
            if marker.find().await?.is_none() {
                return Ok(());
            }
        }
        let is_stale = !self.is_abort && self.files_checked.elapsed() > FILE_CHECK_LASTS;
        if is_stale && missing_file(&log, self.files).await?.is_some() {
            return Ok(());
        }
        let (began, mut lost) = (Instant::now(), None);
        while self.catch_up(&log, &mut base).await? && lost != Some(base.next_version) {
            let Ok(actions) = self.actions(&base) else { break };
            let lines = lines_of(&actions);
            let (version, is_large) = (base.next_version, lines.len() >= LARGE_COMMIT_BYTES);
            let earlier = std::mem::replace(&mut self.may_have_landed, true);
            if create_if_absent(&*log.store, &log.commit_path(version), lines.into()).await? {
                self.created = Some((version, is_large));
                break;
            }
            (self.may_have_landed, lost) = (earlier, Some(version));
            if began.elapsed() > RACE_TIME {
                break;
            }
        }
        Ok(())
    }

    /// Follows the commits that have been made since `base`, unless one of them stands in the job's way. It reads
    /// several at once, or a busy writer would outrun it on a slow store.
    async fn catch_up(&mut self, log: &Log, base: &mut TableState) -> Result<bool> {
        let start = base.next_version;
        'rounds: for round in 0..CATCH_UP_ROUNDS {
            let versions = base.next_version..base.next_version + COMMITS_READ_AT_ONCE.min(4_u64.pow(round));
            let cache = log.new_cache();
            for commit in futures::future::try_join_all(versions.map(|it| log.commit_at(it, &cache))).await? {
                let Some(commit) = commit else { break 'rounds };
                if JobIdentity::is_any_named_in(&commit) {
                    self.last_saw_a_job = Some(Instant::now());
                }
                // A VACUUM may have taken the job's files, which a fresh reading checks.
                let is_vacuum = commit.operation.as_ref().is_some_and(|name| name.starts_with("VACUUM"));
                // A successor may have failed the job without an abort under a protocol that has been replaced since.
                let has_new_protocol = !self.is_abort && commit.protocol.is_some();
                if is_vacuum || has_new_protocol || self.job.is_named_in(&commit) || self.apply(base, commit).is_err() {
                    return Ok(false);
                }
            }
        }
        Ok(base.next_version == start || base.anchor.holds(log).await?)
    }

    /// Makes the verdict durable, checks that readers can read a commit, and writes a checkpoint if it was made here and one
    /// is due.
    async fn conclude(&mut self, log: &Log, newest: &Version, verdict: Verdict) -> Result<CommitCheck> {
        sync_log_folder(log).await?;
        if let Verdict::Committed(found) = verdict
            && let Some(broken) = self.check_commit(log, newest, found).await?
        {
            return Ok(broken);
        }
        if let (Verdict::Committed(found), Some((version, is_large))) = (verdict, self.created.take())
            && found.version == version
            && (is_large || (version > 0 && version.is_multiple_of(VERSIONS_BETWEEN_CHECKPOINTS)))
        {
            // The commit is valid whether or not the checkpoint is written.
            let _ = log.write_checkpoint().await;
        }
        Ok(CommitCheck::Decided(verdict))
    }

    /// Gives [`CommitCheck::Broken`] unless the commit may be confirmed.
    async fn check_commit(&mut self, log: &Log, newest: &Version, found: FoundCommit) -> Result<Option<CommitCheck>> {
        let was_made_here = self.created.is_some_and(|(version, _)| version == found.version);
        let logged = if was_made_here { None } else { undo::read_commit(log, self.job, found).await? };
        let (files, name) = logged.as_ref().map_or((self.files, &self.marker), |(files, name)| (files, name));
        let (marker, is_ours) = (Marker::named(log, name), *name == self.marker);
        if let Some(file) = undo::lost_file(log, self.job, found, files, marker.as_ref()).await? {
            if let Some(marker) = marker.filter(|_| is_ours)
                && marker.note_broken().await?
            {
                let actions = undo::actions(log, newest, self.job, found.version).await?;
                self.undo = actions.map(|actions| (newest.snapshot.version() + 1, actions));
            }
            return Ok(Some(CommitCheck::Broken { file, can_be_undone: self.undo.is_some() }));
        }
        let Some(marker) = marker else { return Ok(None) };
        match marker.remove_if_there().await {
            // A policy that lets no file be deleted or replaced must not keep every job from ending.
            Err(error) if is_ours && error.is_denied() => tracing::warn!("cannot remove a job's marker: {error}"),
            removed => removed?,
        }
        undo::bar(log, self.job, found, &marker).await.map(|()| None)
    }

    /// Whether some try has created a version that is not yet confirmed.
    pub fn has_created_version(&self) -> bool {
        self.created.is_some()
    }

    /// Removes the markers that a job without one got for its commit.
    pub async fn finish(self) {
        if self.to.marker.is_none()
            && (self.has_begun_tries || self.may_have_log_marker)
            && let Ok(log) = Log::open(&self.to.location, Access::Write, self.stores).await
            && let Some(marker) = Marker::named(&log, &self.marker)
        {
            let _ = marker.remove_if_there().await;
            if self.may_have_log_marker {
                let _ = marker.remove_log_marker().await;
            }
        }
    }

    /// Whether the job's commit is proved to hold these very files, and not those of another run of its id.
    pub async fn has_our_files(&self, found: FoundCommit) -> bool {
        let Ok(log) = Log::open(&self.to.location, Access::Write, self.stores).await else { return false };
        let Ok(Some(commit)) = log.commit_at(found.version, &log.new_cache()).await else { return false };
        let added = commit.added.iter().map(|(file, _)| file.path.as_str());
        self.job.is_named_in(&commit) && added.eq(self.files.iter().map(WrittenFile::uri))
    }

    /// Follows another writer's commit, unless the job's result depends on rows that it changed. A compaction changes
    /// none, and says so with `dataChange`.
    fn apply(&self, base: &mut TableState, commit: Commit) -> Result<()> {
        if let Some(flaw) = commit.flaw {
            return Err(Error::caused(&self.to.location, &flaw));
        }
        let mut changed = Vec::new();
        for (path, changes_rows) in commit.removed {
            changed.extend(base.files.remove(&path).filter(|_| changes_rows));
        }
        for (file, changes_rows) in commit.added {
            changed.extend(changes_rows.then(|| file.clone()));
            base.files.insert(file.path.clone(), file);
        }
        if !self.is_abort && self.to.conflicts_with(&changed.iter().collect_vec(), self.files) {
            let operation = commit.operation.as_deref().unwrap_or("a commit");
            let problem = format!(
                "the table was changed while the job ran: version {} ({operation}) conflicts with the rows that the job \
                 read or replaces; run it again",
                base.next_version
            );
            return Err(Error::about(&self.to.location, problem));
        }
        let (protocol, metadata) = base.header.take().map(|header| (header.protocol, header.metadata)).unzip();
        let (protocol, metadata) = (commit.protocol.or(protocol), commit.metadata.or(metadata));
        base.header = protocol.zip(metadata).map(|(protocol, metadata)| Header { protocol, metadata });
        base.next_version += 1;
        Ok(())
    }
}

/// Whether there is no table, or only the empty one that an abort has made.
async fn is_new(log: &Log, newest: Option<&Version>) -> Result<bool> {
    match newest.map(|newest| newest.snapshot.version()) {
        None => Ok(true),
        Some(0) => match log.commit_at(0, &log.new_cache()).await {
            Err(Error::Data(_)) => Ok(false),
            first => Ok(first?.is_some_and(|first| first.operation.as_deref() == Some("ABORT"))),
        },
        Some(_) => Ok(false),
    }
}

/// SQL knows one zero and one NaN, whatever their signs.
fn with_plain_floats(values: &ArrayRef) -> ArrayRef {
    let plain = |value: f64| if value.is_nan() { f64::NAN } else { value + 0.0 };
    match values.data_type() {
        DataType::Float32 => {
            Arc::new(values.as_primitive::<Float32Type>().unary::<_, Float32Type>(|it| plain(it.into()) as f32))
        }
        DataType::Float64 => Arc::new(values.as_primitive::<Float64Type>().unary::<_, Float64Type>(plain)),
        _ => values.clone(),
    }
}

pub(super) fn lines_of(actions: &[Value]) -> String {
    actions.iter().map(|action| format!("{action}\n")).collect()
}

pub(super) fn removal(file: &LiveFile, now: i64) -> Value {
    json!({"remove": {
        "path": file.path,
        "deletionTimestamp": now,
        "dataChange": true,
        "extendedFileMetadata": true,
        "partitionValues": file.partition_values.clone().unwrap_or_default(),
        "size": file.size,
        "deletionVector": file.deletion_vector,
    }})
}

/// Whoever wrote a commit may have died between naming the file and syncing its folder.
pub(super) async fn sync_log_folder(log: &Log) -> Result<()> {
    let Some(table) = log.folder() else { return Ok(()) };
    sync_folder(log, table.join(LOG_FOLDER)).await
}

pub(super) async fn sync_folder(log: &Log, folder: std::path::PathBuf) -> Result<()> {
    let sync = move || std::fs::File::open(folder)?.sync_all();
    let synced = spawn_blocking(sync).await.map_err(|error| log.explain(error))?;
    synced.map_err(|error| Error::Transient(log.explain(error).to_string()))
}

pub(super) async fn head(log: &Log, file: &Path) -> Result<Option<ObjectMeta>> {
    match log.store.head(file).await {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        found => found.map(Some).map_err(|error| log.explain(error)),
    }
}

/// The path of one of the job's files that is no longer as it was written.
async fn missing_file<'a>(log: &'a Log, files: &'a [WrittenFile]) -> Result<Option<&'a str>> {
    Ok(missing_files(log, files).try_next().await?.map(|file| file.path.as_str()))
}

pub(super) fn missing_files<'a>(log: &'a Log, files: &'a [WrittenFile]) -> BoxStream<'a, Result<&'a WrittenFile>> {
    let check = move |index: usize| async move {
        let file = &files[index];
        let target = Path::parse(format!("{}/{}", log.root, file.path)).map_err(|error| log.explain(error))?;
        Ok(head(log, &target).await?.is_none_or(|found| found.size != file.bytes).then_some(file))
    };
    let checks = stream::iter(0..files.len()).map(check).buffer_unordered(FILES_CHECKED_AT_ONCE);
    checks.try_filter_map(|missing| std::future::ready(Ok(missing))).boxed()
}
