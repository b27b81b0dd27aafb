//! What lasts from one term of office to the next.

use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use object_store::memory::InMemory;
use parking_lot::Mutex;
use reweave_protocol::Gate;
use reweave_storage::{Access, Slots, Stores, parse_location};
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use url::Url;

use crate::catalog::CatalogFile;
use crate::history::Folder;
use crate::metrics::Counters;
use crate::options::Options;
use crate::state::SchedulerPanic;

pub struct Process {
    pub options: Arc<Options>,
    pub address: SocketAddr,
    pub gate: Gate,
    pub stores: Arc<Stores>,
    pub catalog: CatalogFile,
    /// What `--state` names.
    pub location: Url,
    pub state: Folder,
    pub rows: Folder,
    pub snapshots: Arc<Slots>,
    pub counters: Mutex<Counters>,
    /// When the scheduler has panicked.
    pub panics: Mutex<Vec<(Instant, SchedulerPanic)>>,
    pub drivers: TaskTracker,
    /// Scripts that are only explained or described take a thread each, and the queue of jobs does not count them.
    pub previews: Semaphore,
    /// Cancelled when no worker is left to write anything, and ended jobs should be put away at once.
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
        Ok(Self {
            options: Arc::new(options),
            address,
            gate,
            stores,
            catalog,
            location,
            snapshots: Arc::new(Slots::new(state.store.clone(), state.root.clone().join("snapshots"))),
            state,
            rows,
            counters: Mutex::default(),
            panics: Mutex::default(),
            drivers: TaskTracker::new(),
            previews: Semaphore::new(64),
            closing: CancellationToken::new(),
            stopped: CancellationToken::new(),
        })
    }
}
