//! Asks the tables that may know of an id. A name in the warehouse may have had several.

use futures::{StreamExt, TryStreamExt, stream};
use reweave_commit::Verdict;
use reweave_commit::id::Found;
use reweave_delta::commit::stake_name;
use reweave_delta::log::Log;
use reweave_sql::{Outputs, Result, limits};
use reweave_storage::{Access, Stores, parse_location, show_location};
use reweave_tables::JobIdentity;
use reweave_warehouse::Warehouse;

pub const TABLES_ASKED_AT_ONCE: usize = 16;

/// As [`find_verdict`], but the id is in doubt while a cluster's run of it has its stake at a table that has lost the name.
/// That only spares the run, which a job that went on would abort at its [venue](reweave_warehouse::Run).
pub async fn await_verdict(outputs: &Outputs, job: &JobIdentity, stores: &Stores) -> Result<Found> {
    let others: Vec<_> = outputs.all.iter().filter(|&table| Some(table) != outputs.present.as_ref()).collect();
    let next_run = match find_verdict(&outputs.all, job, stores).await? {
        found if others.is_empty() => return Ok(found),
        found @ Some((_, Verdict::Committed(_) | Verdict::IdTaken)) => return Ok(found),
        Some((_, Verdict::Aborted(runs) | Verdict::Barred(runs))) => runs.saturating_add(1),
        None => 1,
    };
    let check = async |table: &String| -> Result<()> {
        let log = Log::open(&parse_location(table)?, Access::Read, stores).await?;
        let stake = stake_name(&job.at(&log.location).id, next_run);
        if log.head(&log.root.clone().join(stake)).await?.is_some() {
            let remedy = "to take its place, cancel this job and send it with --retry";
            let doubt = format!("another run of job {} may yet commit to {table}; {remedy}", job.id);
            return Err(reweave_tables::Error::InDoubt(doubt).into());
        }
        Ok(())
    };
    stream::iter(others).map(check).buffered(TABLES_ASKED_AT_ONCE).try_collect::<()>().await?;
    // A stake goes only after its verdict.
    find_verdict(&outputs.all, job, stores).await
}

/// What the tables that a script may have committed to have on record of the job. No input is touched.
pub async fn find_verdict(outputs: &[String], job: &JobIdentity, stores: &Stores) -> Result<Found> {
    let find = async |output: &String| -> Result<_> {
        let table = parse_location(output)?;
        let verdict = stores.watch_mount(&table, reweave_tables::find_commit(&table, job, stores)).await?;
        Ok(verdict.map(|verdict| (show_location(&table), verdict)))
    };
    let verdicts = stream::iter(outputs).map(find).buffered(TABLES_ASKED_AT_ONCE).try_collect::<Vec<_>>();
    Ok(limits::lifted_for(verdicts).await?.into_iter().flatten().rev().max_by_key(|(_, verdict)| verdict.reach()))
}

/// What was `found` in the `asked` tables, unless the id has committed to another, with a script that is no longer on record.
pub async fn or_commit_elsewhere(
    found: Found,
    warehouse: Option<&Warehouse>,
    asked: &[String],
    job: &JobIdentity,
    stores: &Stores,
) -> Result<Found> {
    let Some(warehouse) = warehouse.filter(|_| !matches!(found, Some((_, Verdict::Committed(_))))) else {
        return Ok(found);
    };
    let catalog = warehouse.root.catalog();
    let finding = stores.watch_mount(&catalog, warehouse.commit_elsewhere(job, asked, stores));
    Ok(limits::lifted_for(finding).await?.or(found))
}

/// See [`reweave_tables::abort_run`].
pub async fn abort_run(table: &str, job: &JobIdentity, run: u32, stores: &Stores) -> Result<Verdict> {
    let table = parse_location(table)?;
    let aborting = reweave_tables::abort_run(&table, job, run, stores);
    Ok(limits::lifted_for(stores.watch_mount(&table, aborting)).await?)
}

/// Whether the log of any of those tables may name the job. The logs are searched, and not replayed.
pub async fn may_have_committed(outputs: &[String], job: &JobIdentity, stores: &Stores) -> Result<bool> {
    for output in outputs {
        if limits::lifted_for(reweave_tables::may_have_committed(&parse_location(output)?, job, stores)).await? {
            return Ok(true);
        }
    }
    Ok(false)
}
