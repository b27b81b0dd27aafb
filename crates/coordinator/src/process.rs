//! What a coordinator process keeps whether it is active or a standby.

use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use object_store::memory::InMemory;
use parking_lot::Mutex;
use reweave_protocol::Gate;
use reweave_storage::{Access, Stores, parse_location};
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use url::Url;

use crate::catalog::CatalogFile;
use crate::history::Folder;
use crate::metrics::Counters;
use crate::mirror::Mirrored;
use crate::options::{Options, PlannerOptions};
use crate::planning::{Planners, guard_checkpoints};
use crate::state::BrokenInvariant;

pub struct Process {
    pub options: Arc<Options>,
    pub address: SocketAddr,
    pub gate: Gate,
    pub stores: Arc<Stores>,
    pub catalog: CatalogFile,
    pub planners: Planners,
    /// What `--state` names.
    pub location: Url,
    pub state: Folder,
    pub rows: Folder,
    pub snapshots: Arc<Mirrored>,
    pub counters: Mutex<Counters>,
    /// The recent times at which an invariant was broken, by which a repeat is recognized.
    pub panics: Mutex<Vec<(Instant, BrokenInvariant)>>,
    pub drivers: TaskTracker,
    /// Limits the planner processes that explain, describe or list, since the queue of jobs does not count those.
    pub previews: Semaphore,
    /// Limits the planner processes that prepare jobs, so that a burst of submissions does not start hundreds.
    pub preparing: Semaphore,
    /// This is cancelled when no worker is left to write anything, so that ended jobs are cleaned up without a wait.
    pub closing: CancellationToken,
    pub stopped: CancellationToken,
}

impl Process {
    pub fn new(options: Options, gate: Gate, address: SocketAddr) -> Result<Self> {
        let is_confined = !(options.storage.allow_read.is_empty() && options.storage.allow_write.is_empty());
        ensure!(
            is_confined || options.security.insecure || !gate.has_plain_users(),
            "any user could read any file, even the others' tokens: give --allow-read and --allow-write, or --insecure"
        );
        let catalog = CatalogFile::open(options.catalog.clone())?;
        let stores = Stores::new(&options.storage)?;
        let location = options.state.as_deref().context("give --state: a folder or s3:// location for the job log")?;
        let location = parse_location(location)?;
        if location.scheme() == "file"
            && let Ok(folder) = location.to_file_path()
        {
            // It holds everybody's rows. If it cannot be made, the first write will say why.
            let _ = std::fs::create_dir_all(folder.parent().unwrap_or(&folder));
            let _ = std::fs::DirBuilder::new().mode(0o700).create(folder);
        }
        let users_file = options.security.users.iter().filter_map(|file| parse_location(file.to_str()?).ok());
        for private in users_file.chain([location.clone()]).filter(|_| gate.has_plain_users()) {
            if stores.open(&private, Access::Read).is_ok() {
                tracing::warn!("every user can read {private}: move it outside --allow-read and --allow-write");
            }
        }
        let (store, root) = stores.open(&location, Access::Internal)?;
        let rows = Folder { store, root };
        let state =
            if options.throwaway { Folder { store: Arc::new(InMemory::new()), ..rows.clone() } } else { rows.clone() };
        let planner_options = || PlannerOptions { limits: options.planning, storage: options.storage.clone() };
        guard_checkpoints(planner_options());
        Ok(Self {
            planners: Planners::new(planner_options()),
            options: Arc::new(options),
            address,
            gate,
            stores,
            catalog,
            location,
            snapshots: Arc::new(Mirrored::new(state.store.clone(), &state.root, "snapshots")),
            state,
            rows,
            counters: Mutex::default(),
            panics: Mutex::default(),
            drivers: TaskTracker::new(),
            previews: Semaphore::new(64),
            preparing: Semaphore::new(64),
            closing: CancellationToken::new(),
            stopped: CancellationToken::new(),
        })
    }
}
