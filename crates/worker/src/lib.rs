//! Fetches input, runs tasks and serves their output.

mod options;

pub use options::Options;

/// Works until told to leave.
pub async fn run(options: Options) -> anyhow::Result<()> {
    options.security.load()?;
    anyhow::bail!("the worker cannot run tasks yet")
}
