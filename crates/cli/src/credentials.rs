//! What a client needs to be let in.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use reweave_protocol::{Client, Security};

#[derive(clap::Args)]
#[command(next_help_heading = "Security")]
pub struct Credentials {
    /// Your token, from the coordinator's --users file
    #[arg(long, env = "REWEAVE_TOKEN", hide_env_values = true, value_name = "SECRET")]
    token: Option<String>,
    /// Connect with TLS, and trust these PEM certificates
    #[arg(long, env = "REWEAVE_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// Expect this name in the coordinator's certificate [default: the host connected to]
    #[arg(long, env = "REWEAVE_TLS_NAME", value_name = "NAME")]
    tls_name: Option<String>,
}

impl Credentials {
    pub fn client(&self, coordinators: &[String], patience: Duration) -> Result<Client> {
        let security = Security { tls_ca: self.tls_ca.clone(), tls_name: self.tls_name.clone(), ..Default::default() };
        let client =
            Client::new(coordinators.to_vec(), security.load().map_err(crate::usage)?, self.token.clone(), patience);
        Ok(client.notifying(|words| say!("{words}")))
    }
}
