//! The output of a job: one commit to a Delta table, which adds the job's files and removes those that they replace.
//!
//! Workers [`write`] files whose names say which job and attempt made them. No reader sees a file until a commit
//! lists it, so an attempt may die or be repeated freely, and what it leaves can be found by name and deleted.

mod change;
mod claims;
mod cleanup;
mod column_change;
mod condition;
pub mod export;
mod failed_downloads;
mod header;
mod input_folders;
mod listed_folders;
mod missing_partitions;
mod named;
mod nesting;
mod options;
mod padding;
mod rights;
mod run_log;
mod schema;
mod statement;
mod statistics;
mod upkeep;
mod vacuum;
mod volumes;
mod write;

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::logical_expr::Expr;
use itertools::Itertools;
use object_store::ObjectStoreExt;
use reweave_delta::commit::{LOG_RETENTION, PartitionDigests, Site, WrittenFile, check_writable, stake_name};
use reweave_storage::{Access, Stores, show_location};
use reweave_warehouse::Privilege;
use serde::{Deserialize, Serialize};
use url::Url;

pub use claims::{Sign, has_begun};
pub use column_change::ColumnChange;
pub use condition::ConditionKind;
pub use header::with_notes;
pub use named::{CATALOG_COLUMN, Columns};
pub use options::WriteOptions;
pub use run_log::{RunLog, abort_run, find_commit, may_have_committed, probe_storage};
pub use schema::cast_exactly;
pub use statement::{Clause, Verb, Work, check_assignment};
pub use vacuum::{CommittedVacuum, PendingVacuum, has_deleted_early};
pub use volumes::{VOLUMES_FOLDER, Volumes};
pub use write::{full_file_bytes, write};

use crate::delta::{LOG_FOLDER, Log, PinnedVersion};
use crate::listing::enclosing_table;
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
    /// The names of its columns by then, unless the job defines them anew.
    #[serde(default)]
    found_columns: Vec<String>,
    /// Whether the table may keep its commits for less than the usual month.
    has_own_log_retention: bool,
    /// See [`Site::stake`].
    stake: Option<String>,
    /// Which run of its id the job is.
    run: u32,
    #[serde(with = "as_json")]
    write: Write,
    replace_where: Option<Condition>,
    /// The table's CHECK constraints, which the workers enforce.
    constraints: Vec<Condition>,
    /// The version that the job read, if it reads the table that it writes.
    read_version: Option<PinnedVersion>,
    /// For each scan of that table, the partitions that it reads.
    read_partitions: Vec<Condition>,
    /// The table's files at `read_version`, since its log may lose that version while the job runs.
    read_files: Option<PartitionDigests>,
    #[serde(default)]
    doubts: failed_downloads::Doubts,
    /// What the user should know of the table. It is told when the job is prepared, and so is not stored.
    #[serde(skip)]
    pub notice: Option<String>,
}

/// What kind of statement a job is. All but an export are committed as a version of a Delta table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Write {
    /// A COPY or an INSERT.
    Rows,
    /// An edit of rows, or the upkeep of a table, with the privileges that it takes.
    Work(Work, Vec<Privilege>),
    /// It replaces a named table, or alters its columns.
    Definition(named::Definition),
    /// It edits the catalog, which gives its verdict, and may first write a new table.
    Catalog(named::Definition, Box<named::CatalogCommit>),
    Export(export::Export),
}

/// Plans are sent without the names of fields, and the JSON within a catalog's edit or a RESTORE cannot be read without them.
mod as_json {
    use serde::{Deserialize, Deserializer, Serializer, de, ser};

    pub fn serialize<S: Serializer>(write: &super::Write, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&serde_json::to_string(write).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<super::Write, D::Error> {
        serde_json::from_str(&String::deserialize(from)?).map_err(de::Error::custom)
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
        if export::is_site(location) {
            return Err(Error::about(location, "this name is kept for the drafts of exports"));
        }
        let header = async {
            match log.load(None).await? {
                Some(newest) => Ok(Some(newest.header)),
                None => nesting::check_empty(&log).await.map(|()| None),
            }
        };
        let (writable, outer, table) = tokio::join!(check_writable(&log), enclosing_table(location, stores), header);
        // A VACUUM frees the inodes that it needs.
        if !(writable.is_err() && options.mode == Mode::Statement(Verb::Vacuum) && log.lacks_inodes().await) {
            writable?;
        }
        if let Some(outer) = outer? {
            let outer = show_location(&outer);
            let remedy = "to write some of its partitions, COPY to that table with the option replace_where";
            return Err(Error::about(location, format!("it is inside the Delta table {outer}; {remedy}")));
        }
        let table = table?;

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

        let declared = padding::with_declared_types(&schema, &header);
        let constraints = header::constraints(&header).map(|(name, text)| {
            Condition::of_constraint(&name, &text, plan(&text, ConditionKind::Constraint, &declared))
        });
        let constraints = constraints.collect::<Result<_, _>>().map_err(refuse)?;
        let replace_where = options.replace_where.as_ref();
        let replace_where = replace_where.map(|text| {
            let planned = plan(text, ConditionKind::ReplaceWhere, &header::as_noted(&schema, &header));
            Condition::of_replace_where(text, planned, &partition_by)
        });
        let notice = header::notice_of_names(table.as_ref(), &schema);
        let kept = table.as_ref().filter(|_| !options.overwrite_schema).map(header::schema);
        let kept = kept.transpose().map_err(refuse)?.unwrap_or_else(Schema::empty);
        Ok(Destination {
            location: location.clone(),
            found_columns: kept.fields().iter().map(|it| it.name().clone()).collect(),
            replace_where: replace_where.transpose().map_err(Error::Script)?,
            schema: Arc::new(header::as_written(schema, rows)),
            partition_by,
            options: options.clone(),
            has_own_log_retention: header.property(LOG_RETENTION).is_some(),
            table_id: table.and_then(|table| Some(table.metadata["id"].as_str()?.to_owned())),
            stake: None,
            run: 1,
            write: Write::Rows,
            notice,
            constraints,
            read_version: None,
            read_partitions: Vec::new(),
            read_files: None,
            doubts: Default::default(),
        })
    }

    /// Whether there was a table when the job was prepared.
    pub fn had_table(&self) -> bool {
        self.table_id.is_some()
    }

    pub fn found_columns(&self) -> &[String] {
        &self.found_columns
    }

    pub fn site(&self) -> Site<'_> {
        let Destination { location, table_id, .. } = self.judge();
        Site { location, table_id: table_id.as_deref(), stake: self.stake.as_deref(), run: self.run }
    }

    /// Numbers the run. One that `may_have_successor` gets a stake, which [`Site::claim`] must then make.
    pub fn begin_run(&mut self, job_id: &str, run: u32, may_have_successor: bool) {
        self.stake = may_have_successor.then(|| stake_name(job_id, run));
        self.run = run;
        if let Write::Catalog(_, commit) = &mut self.write {
            commit.job_id = Some(job_id.into());
        }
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
        let found = input.head(&input.root.clone().join(name)).await;
        // A policy may allow writing but not deleting.
        let _ = output.store.delete(&probe).await;
        Ok(found?.is_some())
    }
}
