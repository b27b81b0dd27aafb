//! The reweave command.

mod generate;

use clap::Parser;

#[derive(Parser)]
#[command(name = "reweave", version)]
enum Command {
    /// Make the nightly job's input: parcel scans and parcels
    Generate(generate::Arguments),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Generate(arguments) => generate::run(arguments),
    }
}
