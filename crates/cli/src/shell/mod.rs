//! `reweave sql`: runs statements one at a time.
//!
//! The coordinator keeps no sessions. The shell remembers the CREATE statements, and sends them before each query.

mod editor;

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use clap::ValueEnum;
use reweave_protocol::Client;
use reweave_protocol::api::{self, JobState, JobStatus, Submission};
use reweave_storage::StorageOptions;

use crate::credentials::Credentials;
use crate::inspect::print_lines;
use crate::local::{self, LocalCluster};
use crate::progress::Progress;
use crate::rows::Format;
use crate::run::{conclude, follow, name_and_value, print_rows};
use crate::serve::Interrupts;
use crate::{explain, usage};

const HELP: &str = "\
End each statement with a semicolon.
  SELECT * FROM 'some/file.csv';      query a file or a folder by its path
  CREATE EXTERNAL TABLE, CREATE VIEW  remembered until you leave
  SHOW TABLES;  DESCRIBE name;  EXPLAIN SELECT ...;  COPY (...) TO '...' STORED AS DELTA;
  .format table|csv|json              how to print rows
  Up, Down, Ctrl-R                    history
  Ctrl-C                              cancel the query, or clear the line
  Ctrl-D or .quit                     leave";
/// A query that ends sooner shows no progress.
const QUIET_TIME: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// Run these first, such as a file that declares tables
    #[arg(value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Run these statements and exit
    #[arg(short, long, value_name = "QUERY", allow_hyphen_values = true)]
    command: Option<String>,
    /// Fills ${NAME} in statements
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = name_and_value)]
    parameters: Vec<(String, String)>,
    /// As for `run`
    #[arg(long = "option", value_name = "NAME=VALUE", value_parser = name_and_value)]
    options: Vec<(String, String)>,
    /// Run on this cluster, rather than on a local one that ends with the shell
    #[arg(long, env = "REWEAVE_COORDINATOR", value_name = "ADDR[,ADDR]", value_delimiter = ',')]
    #[arg(value_parser = reweave_protocol::parse_address)]
    coordinator: Vec<String>,
    /// How to print rows
    #[arg(long, env = "REWEAVE_FORMAT", value_enum, default_value_t)]
    format: Format,
    #[command(flatten, next_help_heading = "Local cluster")]
    local: local::Options,
    #[command(flatten, next_help_heading = "Storage of a local cluster")]
    storage: StorageOptions,
    #[command(flatten)]
    credentials: Credentials,
}

pub async fn sql(arguments: Arguments) -> Result<()> {
    let Arguments { files, command, parameters, options, coordinator, format, local, storage, credentials } = arguments;
    let converse = async |client| {
        let (parameters, options) = (parameters.into_iter().collect(), options.into_iter().collect());
        let mut session = Session { client, parameters, options, format, declarations: String::new() };
        for file in files {
            let text = std::fs::read_to_string(&file);
            session.run_all(&text.map_err(|error| usage(format!("cannot read {}: {error}", file.display())))?).await?;
        }
        match command {
            Some(text) => session.run_all(&text).await,
            None if std::io::stdin().is_terminal() && std::io::stdout().is_terminal() => session.interact().await,
            None => session.run_all(&std::io::read_to_string(std::io::stdin())?).await,
        }
    };
    if !coordinator.is_empty() {
        return converse(credentials.client(&coordinator, PATIENCE)?).await;
    }
    let (mut cluster, client) = LocalCluster::private(&local, storage).await?;
    let outcome = tokio::select! {
        outcome = converse(client) => outcome,
        () = cluster.deserted() => Err(anyhow!("every local worker has exited")),
    };
    cluster.stop().await;
    outcome
}

struct Session {
    client: Client,
    parameters: BTreeMap<String, String>,
    options: BTreeMap<String, String>,
    format: Format,
    declarations: String,
}

impl Session {
    async fn interact(&mut self) -> Result<()> {
        println!("Reweave {}. Type .help for help.", env!("CARGO_PKG_VERSION"));
        let mut editor = editor::Editor::open();
        let is_whole = |text: &str| is_meta(text) || reweave_sql::split(text).1.is_empty();
        while let Some(text) = editor.read(is_whole)? {
            let outcome = match text.trim().trim_end_matches(';').split_whitespace().collect::<Vec<_>>()[..] {
                _ if !is_meta(&text) => self.run_all(&text).await,
                [".quit" | ".exit" | "\\q" | "quit" | "exit"] => break,
                [".format", name] => Format::from_str(name, true).map(|it| self.format = it).map_err(usage),
                _ => print_lines(vec![HELP.to_owned()]),
            };
            if let Err(error) = outcome {
                eprintln!("error: {error:#}");
            }
        }
        Ok(())
    }

    /// Stops at the first statement that fails. The last one needs no semicolon.
    async fn run_all(&mut self, text: &str) -> Result<()> {
        let (statements, last) = reweave_sql::split(text.trim_start_matches('\u{feff}'));
        for statement in statements.into_iter().chain([last]).filter(|statement| !statement.is_empty()) {
            self.run(statement).await?;
        }
        Ok(())
    }

    async fn run(&mut self, statement: &str) -> Result<()> {
        // Made afresh, so that a Ctrl-C that was meant for an earlier statement cannot cancel this one.
        let mut interrupts = Interrupts::listen()?;
        let (first_word, rest) = statement.split_once(char::is_whitespace).unwrap_or_default();
        if first_word.eq_ignore_ascii_case("EXPLAIN") {
            return print_lines(explain::draw(&self.client.explain(&self.submission(rest)).await?));
        }
        if let Some(declared) = reweave_sql::declared_by(statement, &self.parameters).map_err(usage)? {
            // Describing it finds a wrong path or column now, rather than in every later query.
            let check = self.submission(&format!("{statement}\n;DESCRIBE {}", declared.name));
            let status = self.follow(&check, &mut interrupts).await?;
            if status.state != JobState::Succeeded {
                return conclude(&status);
            }
            self.declarations += &declared.text;
            self.declarations += if declared.text.ends_with(';') { "\n" } else { "\n;" };
            return Ok(());
        }
        let status = self.follow(&self.submission(statement), &mut interrupts).await?;
        tokio::select! {
            printed = print_rows(&self.client, &status, self.format) => printed?,
            () = interrupts.next() => bail!("interrupted"),
        }
        conclude(&status)
    }

    async fn follow(&self, submission: &Submission, interrupts: &mut Interrupts) -> Result<JobStatus> {
        follow(&self.client, submission, interrupts, Progress::after(QUIET_TIME)).await
    }

    /// The declarations go in as a parameter, so that an error counts only the statement's own lines.
    fn submission(&self, statement: &str) -> Submission {
        let mut parameters = self.parameters.clone();
        parameters.insert("shell.declarations".into(), self.declarations.clone());
        Submission {
            id: api::new_job_id(),
            script: format!("${{shell.declarations}}{statement}"),
            parameters,
            options: self.options.clone(),
            folder: std::env::current_dir().ok(),
        }
    }
}

/// Whether it is meant for the shell itself.
fn is_meta(text: &str) -> bool {
    text.trim().starts_with(['.', '\\']) || ["quit", "exit", "help"].contains(&text.trim().trim_end_matches(';'))
}
