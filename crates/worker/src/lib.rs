//! Fetches input, runs tasks and serves their output.
//!
//! ```text
//!  coordinator <-dial-> session --launches--> attempt: gather --> staging --> slots --> shelf --> server --> peers
//!                          |                             |                                ^
//!                          +--updates--> locations <-----+--> client --> source           +-- copy
//! ```
//!
//! A worker decides nothing about recovery. It does as it is told, waits where it must, and reports each piece of
//! evidence once. All that it keeps can be recomputed, so it starts with an empty folder and never syncs.

mod attempt;
mod budget;
mod client;
mod copy;
mod dial;
mod folder;
mod gather;
mod locations;
mod options;
mod patient;
mod server;
mod session;
mod shelf;
mod slots;
mod source;
mod staging;
#[cfg(test)]
mod tests;
mod turnstile;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::RwLock;
use reweave_protocol::Gate;
use reweave_protocol::api::{Problem, ProblemKind};
use reweave_storage::Stores;
use tokio::net::{TcpListener, TcpSocket, UdpSocket, lookup_host};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::attempt::{Engine, Operators};
use crate::budget::Budget;
use crate::client::Client;
use crate::folder::Folder;
use crate::locations::Locations;
pub use crate::options::Options;
use crate::session::{Event, Events, Identity, Session};
use crate::shelf::Shelf;
use crate::slots::Slots;

/// Every reader in a cluster may connect at once.
const BACKLOG: u32 = 4096;
/// More than all the bounds on busy connections together.
const RESERVED_DESCRIPTORS: usize = 680;
/// How many threads write staged input and copies at once.
const DISK_WRITERS: usize = 4;

/// Works until it is interrupted, or has drained after a SIGTERM. A second SIGTERM ends it at once.
pub async fn run(options: Options) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let (worker, events) = Worker::new(&options, Arc::new(Operators)).map_err(bad_usage)?;
    let stopped = async {
        terminate.recv().await;
        tracing::info!("draining; another SIGTERM ends the worker at once");
        worker.events.send(Event::Drain);
        terminate.recv().await;
    };
    let outcome = tokio::select! {
        outcome = work(worker.clone(), events, &options) => outcome,
        _ = stopped => Ok(()),
        _ = interrupt.recv() => Ok(()),
    };
    worker.folder.vacate().unwrap_or_else(|error| tracing::warn!("cannot empty the worker's folder: {error}"));
    outcome
}

fn bad_usage(error: anyhow::Error) -> Problem {
    Problem::new(ProblemKind::BadRequest, format!("{error:#}"))
}

/// Fails if a worker could not run one task in this much.
pub fn check_memory(memory: bytesize::ByteSize) -> anyhow::Result<()> {
    Budget::new(memory, Some(1)).map(drop)
}

/// What the parts of a worker share.
struct Worker {
    incarnation: u64,
    budget: Budget,
    gate: Gate,
    stores: Arc<Stores>,
    engine: Arc<dyn Engine>,
    events: Events,
    /// The job log that its outputs belong to.
    log: RwLock<Option<u64>>,
    /// The address of the coordinator that last welcomed it.
    coordinator: watch::Sender<String>,
    locations: watch::Sender<Locations>,
    folder: Folder,
    shelf: Shelf,
    client: Client,
    slots: Slots,
    staging_bytes: Arc<Semaphore>,
    disk_writers: Arc<Semaphore>,
}

impl Worker {
    fn new(options: &Options, engine: Arc<dyn Engine>) -> anyhow::Result<(Arc<Self>, mpsc::UnboundedReceiver<Event>)> {
        let budget = Budget::new(options.memory, options.slots)?;
        let (events, receiver) = Events::channel();
        let worker = Self {
            incarnation: rand::random(),
            budget,
            gate: options.security.load()?,
            stores: Stores::new(&options.storage)?,
            engine,
            events,
            log: RwLock::default(),
            coordinator: watch::Sender::default(),
            locations: watch::Sender::default(),
            folder: Folder::claim(&options.dir)
                .with_context(|| format!("cannot use --dir {}", options.dir.display()))?,
            shelf: Shelf::new(
                budget.index_bytes,
                descriptor_limit().saturating_sub(RESERVED_DESCRIPTORS + budget.pooled + budget.idle()),
            ),
            client: Client::new(budget.fetches, budget.pooled),
            slots: Slots::start(budget.slots)?,
            staging_bytes: Arc::new(Semaphore::new(budget.staging_bytes)),
            disk_writers: Arc::new(Semaphore::new(DISK_WRITERS)),
        };
        Ok((Arc::new(worker), receiver))
    }

    /// Writes on a thread that may block.
    async fn on_disk<T: Send + 'static>(
        &self,
        write: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let writer = self.disk_writers.clone().acquire_owned().await;
        tokio::task::spawn_blocking(move || {
            let _writer = writer;
            write()
        })
        .await?
    }
}

async fn work(worker: Arc<Worker>, events: mpsc::UnboundedReceiver<Event>, options: &Options) -> anyhow::Result<()> {
    let listener = listen(&options.listen)
        .await
        .with_context(|| format!("cannot listen on {}", options.listen))
        .map_err(bad_usage)?;
    let bound = listener.local_addr()?;
    worker.gate.check_worker_listener(bound).map_err(bad_usage)?;
    let address = match &options.advertise {
        Some(address) => address.clone(),
        None => reachable_at(bound, &options.coordinator).await.to_string(),
    };
    let name = options.name.clone().unwrap_or_else(|| address.clone());
    let _server = AbortOnDropHandle::new(tokio::spawn(server::serve(worker.clone(), listener)));
    let session = Session::new(worker, Identity { name, address, coordinators: options.coordinator.clone() });
    // Among the runtime's own tasks, handing over to an attempt does not have to wake another thread.
    AbortOnDropHandle::new(tokio::spawn(session.run(events))).await?
}

async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// For a listener on all interfaces, the address of the one that faces a coordinator.
async fn reachable_at(bound: SocketAddr, coordinators: &[String]) -> SocketAddr {
    if !bound.ip().is_unspecified() {
        return bound;
    }
    // Connecting a UDP socket only looks up the route.
    let facing = async |coordinator: &String| {
        let socket = UdpSocket::bind((bound.ip(), 0)).await?;
        socket.connect(coordinator).await?;
        socket.local_addr()
    };
    let mut is_first_round = true;
    loop {
        for coordinator in coordinators {
            match facing(coordinator).await {
                Ok(local) => return SocketAddr::new(local.ip(), bound.port()),
                Err(error) if is_first_round => tracing::warn!("waiting for a route to {coordinator}: {error}"),
                Err(_) => {}
            }
        }
        is_first_round = false;
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

/// How many files this process may have open.
fn descriptor_limit() -> usize {
    // SAFETY: it only reads a setting.
    usize::try_from(unsafe { libc::sysconf(libc::_SC_OPEN_MAX) }).unwrap_or(0)
}
