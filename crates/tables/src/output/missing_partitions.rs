//! Keeps a missing folder from erasing a stored partition, however the query picks its days.
//!
//! A write that reads `key=value` folders may not empty a stored partition, unless the input has a file or a `_SUCCESS` in that
//! partition's folder. An output without partitions counts as one, which no folder names. If a folder that the query lists is
//! missing, the write may empty no partition at all, nor change that folder's.
//!
//! Which folders the input has is noted as the job is prepared. Which partitions are left empty shows only at the commit.

use std::collections::{BTreeSet, HashSet};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::input_folders::{InputFolders, Values, partition_name, spelled};
use super::listed_folders::Missing;
use super::{Destination, WrittenFile};
use crate::delta::LiveFile;
use crate::text::REMEDY;
use crate::types::is_same_name;

/// The output's partitions for which one scan has a folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct PresentPartitions {
    input: String,
    /// The positions, among the output's partition columns, of those that the input's folders name.
    columns: Vec<usize>,
    /// The hash of each one's [name](partition_name).
    hashes: BTreeSet<u64>,
    /// Listed folders that it lacks. It then vouches for no emptied partition, since the query may store their rows under other values.
    #[serde(default)]
    missing: Vec<MissingPartitions>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct MissingPartitions {
    /// As above. A column in which the output spells its values in another way is left out, so that any value matches.
    columns: Vec<usize>,
    hashes: BTreeSet<u64>,
}

impl Destination {
    pub(super) fn present_partitions(
        &self,
        input: &str,
        folders: &InputFolders,
        missing: &[Missing],
    ) -> PresentPartitions {
        let columns = self.partition_by.iter().positions(|name| folders.have_column(name)).collect_vec();
        let names = columns.iter().map(|&at| self.partition_by[at].as_str()).collect_vec();
        let hashes = folders.present(&names).iter().map(|it| hash(&self.partition_name(&columns, it))).collect();
        let missing = missing.iter().map(|it| self.missing_partitions(it)).collect();
        PresentPartitions { input: input.into(), columns, hashes, missing }
    }

    fn missing_partitions(&self, missing: &Missing) -> MissingPartitions {
        let places = missing.columns.iter().enumerate().filter_map(|(list, (name, listed_as))| {
            let at = self.partition_by.iter().position(|it| is_same_name(it, name))?;
            let field = self.schema.field_with_name(&self.partition_by[at]).ok()?;
            let fits = missing.folders.iter().all(|it| spelled(&Some(it[list].clone()), field).is_some());
            (fits && (listed_as.is_string() || !field.data_type().is_string())).then_some((list, at))
        });
        let (lists, columns): (Vec<_>, Vec<_>) = places.unzip();
        let values = missing.folders.iter().map(|it| lists.iter().map(|&list| Some(it[list].clone())).collect_vec());
        let hashes = values.map(|it| hash(&self.partition_name(&columns, &it))).collect();
        MissingPartitions { columns, hashes }
    }

    pub(super) fn refuse_erased_partitions(
        &self,
        live: &[&LiveFile],
        removed: &[&LiveFile],
        added: &[WrittenFile],
    ) -> Result<(), String> {
        let Some(first) = removed.first().filter(|_| !self.doubts.partitions.is_empty()) else { return Ok(()) };
        // The write may partition the table anew.
        let old_columns = first.partition_values.iter().flat_map(|it| it.keys()).collect_vec();
        let is_old = |name: &String| old_columns.iter().any(|it| is_same_name(it, name));
        let columns = self.partition_by.iter().positions(is_old).collect_vec();
        let name = |values: &Values, columns: &[usize]| {
            self.partition_name(columns, &columns.iter().map(|&at| values[at].clone()).collect_vec())
        };

        let of_stored = |file: &&LiveFile| self.partition_by.iter().map(|it| file.partition_value(it)).collect_vec();
        let paths: HashSet<_> = removed.iter().map(|file| &file.path).collect();
        let kept = live.iter().filter(|it| !paths.contains(&it.path)).map(of_stored);
        let filled = added.iter().filter(|it| it.rows > 0).map(|it| it.partition_values.clone());
        let left: HashSet<_> = kept.chain(filled).unique().map(|it| name(&it, &columns)).collect();
        let touched: BTreeSet<_> = removed.iter().map(of_stored).collect();
        for changed in &touched {
            let is_emptied = !left.contains(&name(changed, &columns));
            let is_among = |missing: &MissingPartitions| {
                missing.columns.iter().any(|at| !columns.contains(at))
                    || missing.hashes.contains(&hash(&name(changed, &missing.columns)))
            };
            for input in self.doubts.partitions.iter().filter(|it| is_emptied || it.missing.iter().any(is_among)) {
                if input.columns.is_empty() || input.columns.iter().any(|at| !columns.contains(at)) {
                    return Err(input.refusal_to_empty(&name(changed, &columns)));
                }
                let folder = name(changed, &input.columns);
                if !input.hashes.contains(&hash(&folder)) || is_emptied && !input.missing.is_empty() {
                    let verb = if is_emptied { "empty" } else { "change" };
                    return Err(format!(
                        "the job would {verb} {folder}, for which {} has no file, {REMEDY}",
                        input.input
                    ));
                }
            }
        }
        Ok(())
    }

    fn partition_name(&self, columns: &[usize], values: &[Option<String>]) -> String {
        let fields = columns.iter().filter_map(|&at| self.schema.field_with_name(&self.partition_by[at]).ok());
        partition_name(&fields.collect_vec(), values)
    }
}

impl PresentPartitions {
    /// For a partition that none of the input's folders names. That of the whole output has no name.
    pub fn refusal_to_empty(&self, partition: &str) -> String {
        format!(
            "the job would empty {}, and a folder of {} may be missing, as after a failed download: \
            if it is meant to be so, declare that table with OPTIONS ('may_be_empty' 'true')",
            if partition.is_empty() { "its output" } else { partition },
            self.input
        )
    }
}

fn hash(name: &str) -> u64 {
    XxHash3_64::oneshot(name.as_bytes())
}
