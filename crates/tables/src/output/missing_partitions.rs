//! Keeps a missing folder from erasing a stored partition, however the query picks its days.
//!
//! A write that deletes rows, or replaces some partitions, may not leave a stored partition empty if an input that is partitioned by
//! the same columns has no folder for it. A partition that the scan's constant filters rule out needs no folder.
//!
//! Which partitions lack one is noted as the job is prepared. Which are left empty shows only at the commit.

use std::collections::{BTreeSet, HashSet};

use arrow::util::display::array_value_to_string;
use datafusion::physical_expr::PhysicalExprRef;
use itertools::Itertools;
use reweave_storage::{Access, Stores};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{Clause, Destination, Work, WrittenFile};
use crate::delta::{LiveFile, Log};
use crate::listing::Listed;
use crate::text::REMEDY;
use crate::types::is_same_name;
use crate::{File, Layout, Result, Table, partitions};

/// The values of some partition columns, as a folder or a log spells them.
type Values = Vec<Option<String>>;

/// The stored partitions that one scan would read, and has no folder for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct MissingPartitions {
    input: String,
    /// The positions, among the output's partition columns, of those that the input has too.
    columns: Vec<usize>,
    /// The hash of each one's [name](Destination::partition_name).
    hashes: BTreeSet<u64>,
}

impl Destination {
    /// `folders` is the input's layout, with each column that its folders name among the partition columns.
    pub(super) async fn note_missing_partitions(
        &mut self,
        table: &Table,
        folders: &Layout,
        predicate: Option<&PhysicalExprRef>,
        stores: &Stores,
    ) -> Result<()> {
        let deletes = matches!(self.work(), Some(Work::Edit(clauses)) if clauses.contains(&Clause::Delete));
        let in_input = |name: &str| {
            folders.partition_columns.iter().position(|&at| is_same_name(table.schema.field(at).name(), name))
        };
        let shared = self.partition_by.iter().enumerate().filter_map(|(ours, name)| Some((ours, in_input(name)?)));
        let (columns, theirs): (Vec<_>, Vec<_>) = shared.unzip();
        if columns.is_empty() || !deletes && self.replace_where.is_none() {
            return Ok(());
        }
        let log = Log::open(&self.location, Access::Write, stores).await?;
        let Some(newest) = log.load(None).await? else { return Ok(()) };
        let live = log.replay_files(&newest, false).await?;

        let of_file = |file: &File| theirs.iter().map(|&at| file.partition_values[at].clone()).collect_vec();
        let of_receipt = |receipt: &Listed| -> Option<Values> {
            columns.iter().map(|&at| receipt.label(&self.partition_by[at]).cloned()).collect()
        };
        let present = table.files.iter().map(of_file).chain(table.beside.receipts.iter().filter_map(of_receipt));
        let present = self.partition_names(&columns, present);

        let as_file = |values| File { partition_values: values, ..File::new(self.location.clone(), 0, None) };
        let stored = live.iter().map(|file| self.stored_values(&columns, file)).unique().map(as_file).collect_vec();
        let partition_columns = theirs.iter().map(|&at| folders.partition_columns[at]).collect();
        let layout = Layout { partition_columns, ..folders.clone() };
        let verdicts = predicate.and_then(|it| partitions::may_match(&layout, &stored, it));
        let wanted = stored.into_iter().enumerate().filter(|(at, _)| verdicts.as_ref().is_none_or(|it| it[*at]));
        let wanted = self.partition_names(&columns, wanted.map(|(_, file)| file.partition_values));

        let hashes: BTreeSet<_> = wanted.difference(&present).map(|name| hash(name)).collect();
        if !hashes.is_empty() {
            self.missing_partitions.push(MissingPartitions { input: folders.location.clone(), columns, hashes });
        }
        Ok(())
    }

    pub(super) fn refuse_erased_partitions(
        &self,
        live: &[&LiveFile],
        removed: &[&LiveFile],
        added: &[WrittenFile],
    ) -> Result<(), String> {
        for MissingPartitions { input, columns, hashes } in &self.missing_partitions {
            let paths: HashSet<_> = removed.iter().map(|file| &file.path).collect();
            let kept = live.iter().filter(|it| !paths.contains(&it.path)).map(|it| self.stored_values(columns, it));
            let of_added = |file: &WrittenFile| columns.iter().map(|&at| file.partition_values[at].clone()).collect();
            let left = self.partition_names(columns, kept.chain(added.iter().filter(|it| it.rows > 0).map(of_added)));
            let touched = self.partition_names(columns, removed.iter().map(|it| self.stored_values(columns, it)));
            if let Some(erased) = touched.difference(&left).filter(|name| hashes.contains(&hash(name))).min() {
                return Err(format!("the job would empty {erased}, for which {input} has no file, {REMEDY}"));
            }
        }
        Ok(())
    }

    fn stored_values(&self, columns: &[usize], file: &LiveFile) -> Values {
        columns.iter().map(|&at| file.partition_value(&self.partition_by[at])).collect()
    }

    fn partition_names(&self, columns: &[usize], partitions: impl Iterator<Item = Values>) -> HashSet<String> {
        partitions.unique().filter_map(|values| self.partition_name(columns, &values)).collect()
    }

    /// As in `day=2027-01-04/hub=7`, with one spelling of each value. Values that the output could not hold have none.
    fn partition_name(&self, columns: &[usize], values: &Values) -> Option<String> {
        let name = |(&at, value): (&usize, _)| {
            let field = self.schema.field_with_name(&self.partition_by[at]).ok()?;
            let value = partitions::parse([value], field.data_type()).ok()?;
            Some(format!("{}={}", field.name(), array_value_to_string(&value, 0).ok()?))
        };
        Some(columns.iter().zip(values).map(name).collect::<Option<Vec<_>>>()?.join("/"))
    }
}

fn hash(name: &str) -> u64 {
    XxHash3_64::oneshot(name.as_bytes())
}
