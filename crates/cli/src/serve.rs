//! The commands that run until they are stopped.

use std::path::PathBuf;

use anyhow::Result;
use reweave_coordinator::{Coordinator, Options};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::local::{self, LocalCluster};
use crate::progress::plural;
use crate::usage;

#[derive(clap::Args)]
pub struct UpArguments {
    #[command(flatten)]
    local: local::Options,
    #[command(flatten)]
    coordinator: Options,
}

#[derive(clap::Args)]
pub struct WorkerArguments {
    /// When standard input closes, remove this folder and exit
    #[arg(long, hide = true)]
    pub end_with_parent: Option<PathBuf>,
    #[command(flatten)]
    pub options: reweave_worker::Options,
}

pub async fn start_coordinator(options: Options) -> Result<Coordinator> {
    Coordinator::start(options, |it| reweave_web::routes(it).merge(reweave_flight::routes(it))).await.map_err(usage)
}

/// It has nothing to save when it is told to stop: the job log already holds all that anybody was told.
pub async fn coordinator(options: Options) -> Result<()> {
    let mut interrupts = Interrupts::listen()?;
    let coordinator = start_coordinator(options).await?;
    tokio::select! {
        error = coordinator.failure() => Err(error),
        () = interrupts.next() => Ok(()),
    }
}

pub async fn worker(arguments: WorkerArguments) -> Result<()> {
    crate::allocator::keep_within(arguments.options.memory.as_u64());
    if let Some(folder) = &arguments.end_with_parent {
        local::end_with_parent(folder);
    }
    reweave_worker::run(arguments.options).await
}

pub async fn up(UpArguments { local, coordinator }: UpArguments) -> Result<()> {
    let mut interrupts = Interrupts::listen()?;
    let scheme = if coordinator.security.tls_cert.is_some() { "https" } else { "http" };
    let cluster = LocalCluster::start(&local, local.make_folder()?, coordinator).await?;
    let (workers, address) = (plural(local.count().into(), "worker"), cluster.coordinator.local_address());
    eprintln!("{workers} started. Run a job with `reweave run --coordinator {address} FILE`.");
    eprintln!("Watch it at {scheme}://{address}/, and stop the cluster with Ctrl-C.");
    let outcome = tokio::select! {
        error = cluster.coordinator.failure() => Err(error),
        () = interrupts.next() => Ok(()),
    };
    // First, so that it does not take the end of its workers for a loss.
    cluster.coordinator.stop();
    cluster.stop().await;
    outcome
}

/// Ctrl-C, and the SIGTERM with which a scheduler such as Airflow stops a task.
pub struct Interrupts([Signal; 2]);

impl Interrupts {
    pub fn listen() -> Result<Self> {
        Ok(Self([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]))
    }

    pub async fn next(&mut self) {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}
