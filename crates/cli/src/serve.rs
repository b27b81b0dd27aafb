//! The commands that run until they are stopped.

use std::path::PathBuf;

use anyhow::Result;
use reweave_coordinator::Options;
use reweave_protocol::api::plural;

use crate::interrupts::Interrupts;
use crate::local::{self, LocalCluster, start_coordinator};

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
    say!("{workers} started. Run a job with `reweave run --coordinator {address} FILE`.");
    say!("Watch it at {scheme}://{address}/, and stop the cluster with Ctrl-C.");
    let outcome = tokio::select! {
        error = cluster.coordinator.failure() => Err(error),
        () = interrupts.next() => Ok(()),
    };
    // First, so that it does not take the end of its workers for a loss.
    cluster.coordinator.stop();
    cluster.stop().await;
    outcome
}
