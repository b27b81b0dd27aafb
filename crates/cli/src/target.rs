//! Where a script goes: to a cluster that is running, or to a local one that ends with the command.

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
