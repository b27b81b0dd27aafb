//! Where a script goes: to a cluster that is running, or to a local one that ends with the command.

use std::time::Duration;

use anyhow::Result;
use reweave_protocol::Client;
use reweave_storage::StorageOptions;

use crate::credentials::Credentials;
use crate::local;

#[derive(clap::Args)]
pub struct Target {
    /// Use this cluster, rather than a local one that ends with the command
    #[arg(long, env = "REWEAVE_COORDINATOR", value_name = "ADDR[,ADDR]", value_delimiter = ',')]
    #[arg(value_parser = reweave_protocol::parse_address)]
    pub coordinator: Vec<String>,
    #[command(flatten, next_help_heading = "Local cluster")]
    pub local: local::Options,
    #[command(flatten, next_help_heading = "Storage of a local cluster")]
    pub storage: StorageOptions,
    #[command(flatten)]
    pub credentials: Credentials,
}

impl Target {
    /// A client of the cluster that is running, if one was named.
    pub fn remote(&self, patience: Duration) -> Result<Option<Client>> {
        if self.coordinator.is_empty() {
            return Ok(None);
        }
        if self.local.workers.is_some() || self.local.memory.is_some() {
            say!("warning: --workers and --memory are for a local cluster, and do nothing beside --coordinator");
        }
        self.credentials.client(&self.coordinator, patience).map(Some)
    }
}
