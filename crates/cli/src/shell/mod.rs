//! `reweave sql`: runs statements one at a time.
//!
//! The coordinator keeps no sessions. The shell remembers the CREATE statements, and sends them before each query.

mod editor;
mod names;

use std::io::IsTerminal;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use clap::ValueEnum;
use reweave_protocol::Client;
use reweave_protocol::api::{JobState, JobStatus, Submission};

use crate::inspect::print_lines;
use crate::interrupts::Interrupts;
use crate::local::LocalCluster;
use crate::progress::{Progress, QUIET_TIME};
use crate::rows::Format;
use crate::run::{conclude, follow, print_rows};
use crate::script::{self, Settings};
use crate::target::Target;
use crate::usage;

const HELP: &str = "\
End each statement with a semicolon.
  SELECT * FROM 'some/file.csv';      query a file or a folder by its path
  CREATE EXTERNAL TABLE, CREATE VIEW  remembered until you leave
  SHOW TABLES;  DESCRIBE name;  EXPLAIN [ANALYZE] SELECT ...;  COPY (...) TO '...' STORED AS DELTA;
  .format table|csv|json              how to print rows
  Tab                                 complete the name of a table or a column
  Up, Down, Ctrl-R                    history
  Ctrl-C                              cancel the query, or clear the line
  Ctrl-D or .quit                     leave";
/// How many rows of a table are printed on a terminal.
const MAX_ROWS_SHOWN: usize = 100;
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// Run these first, such as a file that declares tables
    #[arg(value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Run these statements and exit
    #[arg(short, long, value_name = "QUERY", allow_hyphen_values = true)]
    command: Option<String>,
    #[command(flatten)]
    settings: Settings,
    /// How to print rows
    #[arg(long, env = "REWEAVE_FORMAT", value_enum, default_value_t)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

pub async fn sql(arguments: Arguments) -> Result<()> {
    let Arguments { files, command, settings, format, target } = arguments;
    let texts = files.iter().map(|file| script::read(file)).collect::<Result<Vec<_>>>()?;
    if let Some(command) = &command {
        settings.warn_of_unused(&(texts.concat() + command));
    }
    let converse = async |client| {
        let mut session =
            Session { client, settings, format, declarations: String::new(), known_names: Default::default() };
        for text in &texts {
            session.run_all(text).await?;
        }
        match command {
            Some(text) => session.run_all(&text).await,
            None if std::io::stdin().is_terminal() && std::io::stdout().is_terminal() => session.interact().await,
            None => session.run_all(&std::io::read_to_string(std::io::stdin())?).await,
        }
    };
    if let Some(client) = target.remote(PATIENCE)? {
        return converse(client).await;
    }
    let (mut cluster, client) = LocalCluster::private(&target.local, target.storage).await?;
    let outcome = tokio::select! {
        outcome = converse(client) => outcome,
        () = cluster.all_workers_exited() => Err(anyhow!("every local worker has exited")),
    };
    cluster.stop().await;
    outcome
}

struct Session {
    client: Client,
    settings: Settings,
    format: Format,
    declarations: String,
    known_names: names::Known,
}

impl Session {
    async fn interact(&mut self) -> Result<()> {
        println!("Reweave {}. Type .help for help.", reweave_protocol::VERSION);
        let mut editor = editor::Editor::open();
        let is_whole = |text: &str| is_meta(text) || reweave_sql::split(text).1.is_empty();
        while let Some(text) = editor.read(is_whole, async |text| self.names(text).await).await? {
            let outcome = match text.trim().trim_end_matches(';').split_whitespace().collect::<Vec<_>>()[..] {
                _ if !is_meta(&text) => self.run_all(&text).await,
                [".quit" | ".exit" | "\\q" | "quit" | "exit"] => break,
                [".format", name] => Format::from_str(name, true).map(|it| self.format = it).map_err(usage),
                _ => print_lines(vec![HELP.to_owned()]),
            };
            if let Err(error) = outcome {
                say!("error: {error:#}");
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
        // The listener is new, so that a Ctrl-C that was meant for an earlier statement cannot cancel this one.
        let mut interrupts = Interrupts::listen()?;
        let parameters = self.settings.parameters.iter().cloned().collect();
        if let Some(declared) = reweave_sql::declared_by(statement, &parameters).map_err(usage)? {
            // Describing it finds a wrong path or column now, rather than in every later query.
            let check = self.submission(&format!("{statement}\n;{}", declared.check));
            let status = self.follow(&check, &mut interrupts).await?;
            if status.state != JobState::Succeeded {
                return conclude(&status);
            }
            self.known_names.clear();
            self.declarations += &declared.text;
            self.declarations += if declared.text.ends_with(';') { "\n" } else { "\n;" };
            return Ok(());
        }
        let status = self.follow(&self.submission(statement), &mut interrupts).await?;
        let is_watched = matches!(self.format, Format::Table) && std::io::stdout().is_terminal();
        tokio::select! {
            printed = print_rows(&self.client, &status, self.format, is_watched.then_some(MAX_ROWS_SHOWN)) => printed?,
            () = interrupts.next() => bail!("interrupted"),
        }
        conclude(&status)
    }

    async fn follow(&self, submission: &Submission, interrupts: &mut Interrupts) -> Result<JobStatus> {
        follow(&self.client, submission, interrupts, Progress::after(QUIET_TIME)).await
    }

    /// The declarations go in as a parameter, so that an error counts only the statement's own lines.
    fn submission(&self, statement: &str) -> Submission {
        let mut submission = self.settings.submission(format!("${{shell.declarations}}{statement}"));
        submission.parameters.insert("shell.declarations".into(), self.declarations.clone());
        submission
    }
}

/// Whether it is meant for the shell itself.
fn is_meta(text: &str) -> bool {
    text.trim().starts_with(['.', '\\']) || ["quit", "exit", "help"].contains(&text.trim().trim_end_matches(';'))
}
