//! Reads a statement from the terminal. All its lines are one buffer, and one entry of the history.

use std::collections::BTreeSet;
use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail};
use rustyline::completion::Completer;
use rustyline::error::ReadlineError;
use rustyline::history::DefaultHistory;
use rustyline::validate::{ValidationContext, ValidationResult, Validator};
use rustyline::{Cmd, CompletionType, Config, Context, KeyCode, KeyEvent, Modifiers};
use tokio::signal::unix::Signal;
use tokio::sync::{Mutex, mpsc, oneshot};

use super::is_whole;
use super::names::is_in_name;

const PROMPT: &str = "reweave> ";
/// The library has the terminal mark pasted text while it reads, and cannot undo that if the program ends meanwhile.
const PASTE_MODE_OFF: &str = "\x1b[?2004l";
const END_OF_PASTE_DECISECONDS: u8 = 2;
const STATEMENTS_RECALLED: usize = 1000;

/// Some text, and where to send the names that suit it.
type Question = (String, oneshot::Sender<Vec<String>>);

pub struct Editor {
    /// It blocks, so it reads on a thread of its own.
    lines: Arc<Mutex<rustyline::Editor<Helper, DefaultHistory>>>,
    questions: mpsc::Receiver<Question>,
    _unbuffered: Option<Unbuffered>,
    /// The file of earlier statements, one JSON string a line. The shell works without it.
    history: Option<PathBuf>,
}

impl Editor {
    pub fn open() -> Result<Self> {
        let history = std::env::home_dir().map(|home| home.join(".reweave_history"));
        let saved = history.iter().flat_map(std::fs::read_to_string).collect::<String>();
        Self::new(history, saved.lines().flat_map(serde_json::from_str::<String>).collect())
    }

    fn new(history: Option<PathBuf>, entries: Vec<String>) -> Result<Self> {
        let config = Config::builder().completion_type(CompletionType::List).max_history_size(STATEMENTS_RECALLED)?;
        let mut lines = rustyline::Editor::with_config(config.build())?;
        let (ask, questions) = mpsc::channel(1);
        lines.set_helper(Some(Helper(ask)));
        // The library's Up and Down would first pass through each line of a statement.
        lines.bind_sequence(KeyEvent(KeyCode::Up, Modifiers::NONE), Cmd::PreviousHistory);
        lines.bind_sequence(KeyEvent(KeyCode::Down, Modifiers::NONE), Cmd::NextHistory);
        for entry in entries {
            lines.add_history_entry(entry)?;
        }
        Ok(Self { lines: Arc::new(lines.into()), questions, _unbuffered: Unbuffered::begin(), history })
    }

    /// Forgets what has been typed ahead, which is how a paste comes if the terminal does not mark it. The library has
    /// read some of that already, and lets go of it only with its editor.
    pub async fn without_waiting_input(mut self) -> Result<Self> {
        let (history, entries) = (self.history.take(), self.lines.lock().await.history().iter().cloned().collect());
        tokio::task::spawn_blocking(discard_input).await?;
        drop(self);
        Self::new(history, entries)
    }

    /// Enter starts another line until the text is whole. Returns `None` at the end of the input.
    /// Tab completes one of the `names` that suit the text. It fails if the signal to `terminate` comes, or has come.
    pub async fn read(
        &mut self,
        terminate: &mut Signal,
        names: impl AsyncFnMut(&str) -> Vec<String>,
    ) -> Result<Option<String>> {
        tokio::select! {
            biased;
            _ = terminate.recv() => writeln!(io::stdout(), "{PASTE_MODE_OFF}")?,
            text = self.edit(names) => return text,
        }
        bail!("interrupted")
    }

    async fn edit(&mut self, mut names: impl AsyncFnMut(&str) -> Vec<String>) -> Result<Option<String>> {
        let mut lines = self.lines.clone().lock_owned().await;
        let mut reading = tokio::task::spawn_blocking(move || lines.readline(PROMPT));
        let text = loop {
            tokio::select! {
                Some((text, reply)) = self.questions.recv() => drop(reply.send(names(&text).await)),
                text = &mut reading => match text? {
                    Err(ReadlineError::Eof) => return Ok(None),
                    Err(ReadlineError::Interrupted) => break String::new(),
                    text => break text?,
                },
            }
        };
        if !text.trim().is_empty() {
            let _ = self.remember(&text).await;
        }
        Ok(Some(text))
    }

    async fn remember(&self, text: &str) -> Result<()> {
        self.lines.lock().await.add_history_entry(text)?;
        let Some(path) = &self.history else { return Ok(()) };
        let line = format!("{}\n", serde_json::to_string(text)?);
        Ok(OpenOptions::new().append(true).create(true).mode(0o600).open(path)?.write_all(line.as_bytes())?)
    }
}

/// Reads until the terminal is quiet, since a long paste comes in pieces. It also empties the buffer of `io::stdin`,
/// through which the library reads a dumb terminal.
fn discard_input() {
    let ending_when_quiet = Unbuffered::begin_with(|settings| {
        settings.c_cc[libc::VMIN] = 0;
        settings.c_cc[libc::VTIME] = END_OF_PASTE_DECISECONDS;
    });
    if ending_when_quiet.is_some() {
        let _ = io::copy(&mut io::stdin().lock(), &mut io::sink());
    }
}

/// What Tab and Enter do.
struct Helper(mpsc::Sender<Question>);

impl Completer for Helper {
    type Candidate = String;

    /// Punctuation parts words, so that a name is completed after `sum(` or `t.` too. Outside a word, Tab is a tab.
    fn complete(&self, text: &str, cursor: usize, _: &Context) -> rustyline::Result<(usize, Vec<String>)> {
        let start = text[..cursor].trim_end_matches(is_in_name).len();
        if start == cursor {
            return Ok((cursor, vec!["\t".into()]));
        }
        let (reply, names) = oneshot::channel();
        let _ = self.0.blocking_send((text.into(), reply));
        let names = BTreeSet::from_iter(names.blocking_recv().unwrap_or_default());
        Ok((start, names.into_iter().filter(|name| name.starts_with(&text[start..cursor])).collect()))
    }
}

impl Validator for Helper {
    fn validate(&self, context: &mut ValidationContext) -> rustyline::Result<ValidationResult> {
        Ok(if is_whole(context.input()) { ValidationResult::Valid(None) } else { ValidationResult::Incomplete })
    }
}

impl rustyline::hint::Hinter for Helper {
    type Hint = String;
}

impl rustyline::highlight::Highlighter for Helper {}

impl rustyline::Helper for Helper {}

/// Keeps the terminal from gathering lines while a statement runs, since it would drop all but 4,095 bytes of each.
struct Unbuffered(libc::termios);

impl Unbuffered {
    fn begin() -> Option<Self> {
        Self::begin_with(|_| {})
    }

    fn begin_with(adjust: impl FnOnce(&mut libc::termios)) -> Option<Self> {
        // SAFETY: zeros are valid settings, and the calls touch no memory but those settings.
        unsafe {
            let mut before = std::mem::zeroed();
            (libc::tcgetattr(libc::STDIN_FILENO, &mut before) == 0).then_some(())?;
            let mut during = libc::termios { c_lflag: before.c_lflag & !libc::ICANON, ..before };
            adjust(&mut during);
            (libc::tcsetattr(libc::STDIN_FILENO, libc::TCSANOW, &during) == 0).then_some(Self(before))
        }
    }
}

impl Drop for Unbuffered {
    fn drop(&mut self) {
        // SAFETY: it only reads the settings.
        unsafe { libc::tcsetattr(libc::STDIN_FILENO, libc::TCSANOW, &self.0) };
    }
}
