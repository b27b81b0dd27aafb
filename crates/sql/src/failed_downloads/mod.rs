//! Refuses a write if one of its inputs looks like a failed download, unless that input's [lack] of rows is known to cost none.

mod lack;

use std::sync::Arc;

use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use itertools::Itertools;
use reweave_storage::Stores;
use reweave_tables::Destination;
use reweave_warehouse::Privilege;

use self::lack::{Lack, has_edited_table};
use crate::Result;
use crate::limits::lifted_for;
use crate::scan::{for_each_scan, predicate_of, scanned_table};
use crate::script::Script;

/// `declared` has the views that the script may use.
pub async fn refuse(
    plan: &LogicalPlan,
    [script, declared]: [&Script; 2],
    to: &mut Destination,
    state: &SessionState,
    stores: &Stores,
) -> Result<()> {
    let overwrites = to.overwrites() || to.overwrites_partitions();
    let Some(output) = script.query()?.output.as_ref().filter(|_| overwrites || has_edited_table(plan)) else {
        return Ok(());
    };
    let by_position = output.assignment.is_some().then_some([&*script.source.text, &*declared.source.text]);
    let (mut scans, mut suspects) = (Vec::new(), Vec::new());
    for_each_scan(plan, |table, filters| scans.push((table.clone(), filters.to_vec())));
    let is_read = to.is_read() || scans.iter().any(|(table, _)| table.files.iter().any(|it| to.exports_over(it)));
    for (table, filters) in scans.into_iter().filter(|(table, _)| table.layout.may_be_failed_download()) {
        // The planner will report a filter that cannot be planned.
        let files = table.files_matching(predicate_of(&table, &filters, state).ok().flatten().as_ref());
        let mut found = lifted_for(to.find_failed_download(&table.layout, &files, by_position, stores)).await?;
        let is_wholly_blank = found.is_some();
        if !is_wholly_blank {
            let files = lifted_for(to.files_of_chosen_partitions(&table.layout, &files, stores)).await?;
            found = lifted_for(to.find_failed_download(&table.layout, &files, by_position, stores)).await?;
        }
        suspects.extend(found.map(|suspect| (table.clone(), filters, suspect, is_wholly_blank)));
    }
    // A scan that has sound files too may give their rows or none, and the write must be harmless either way.
    let wholly_blank = suspects.iter().filter(|(.., is_wholly_blank)| *is_wholly_blank).collect_vec();
    let cases = [wholly_blank, suspects.iter().collect()];
    for (suspects, (table, _, suspect, _)) in cases.iter().flat_map(|case| case.iter().map(move |it| (case, it))) {
        let is_empty = |scan: &TableScan| {
            scanned_table(scan).is_some_and(|it| std::ptr::eq(it, &**table))
                && suspects.iter().any(|(other, filters, ..)| Arc::ptr_eq(other, table) && *filters == scan.filters)
        };
        let [inserts, deletes] = [Privilege::Insert, Privilege::Delete].map(|it| output.needs.contains(&it));
        let can_be_redone = overwrites && !is_read;
        let rows = Lack { is_empty: &is_empty, overwrites, inserts, deletes, can_be_redone, state }.rows(plan);
        if to.overwrites_partitions() && !suspect.is_read_as_row {
            if rows.has_empty_total || rows.may_be_fewer() {
                to.forbid_replacing(suspect);
            }
        } else if if overwrites { rows.may_be_fewer() } else { rows.may_be_new() } {
            return Err(suspect.refusal().into());
        }
    }
    Ok(())
}
