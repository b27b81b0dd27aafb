//! A VACUUM deletes its files here, just before its commit, because only the coordinator knows which files live jobs are using.
//!
//! Its time was fixed when it was prepared. So a successor may repeat this, and a deposed coordinator may go on with it: neither
//! takes a file that a later job has written, or reads as a part of the table's newest version.

use backon::Retryable;
use itertools::Itertools;
use reweave_protocol::api::{JobState, Problem};
use reweave_sql::Prepared;
use reweave_tables::{Error, FilesInUse};
use tokio::time::Instant;

use crate::active::Active;
use crate::jobs::commit::PAUSES;
use crate::jobs::driver::STORAGE_PATIENCE;
use crate::jobs::ledger::{Job, wait_for};
use crate::jobs::submission::failed;
use crate::log::record::decode_prepared;

/// Does nothing unless the job is a VACUUM.
pub async fn delete_old_files(active: &Active, job: &Job) -> Result<(), Problem> {
    let (Some(table), began) = (job.borrow().target(), Instant::now()) else { return Ok(()) };
    if !table.is_vacuum() {
        return Ok(());
    }
    let process = &active.process;
    let vacuum = || process.clean_alone(&table.location, table.vacuum(files_in_use(active), &process.stores));
    vacuum.retry(PAUSES).when(|error| error.is_transient() && began.elapsed() < STORAGE_PATIENCE).await.map_err(failed)
}

async fn files_in_use(active: &Active) -> Result<FilesInUse, Error> {
    let (jobs, mut in_use) = (active.ledger.lock().jobs.values().cloned().collect_vec(), FilesInUse::default());
    for job in jobs {
        // It may have chosen its files already.
        wait_for(&job, |progress| (progress.status.state != JobState::Preparing).then_some(())).await;
        let script = {
            let progress = job.borrow();
            let is_live = !progress.status.state.has_ended();
            progress.settings.iter().filter(|_| is_live).for_each(|settings| in_use.add_output(&settings.job_tag));
            progress.script.clone().filter(|_| is_live)
        };
        let Some(script) = script else { continue };
        let prepared = tokio::task::spawn_blocking(move || decode_prepared(&script.prepared).ok()).await.ok().flatten();
        let unknown =
            || Error::Data(format!("the files of job {} are not known: let it end first", job.borrow().status.id));
        Prepared::input_files(&prepared.ok_or_else(unknown)?).for_each(|file| in_use.add_input(file));
    }
    Ok(in_use)
}
