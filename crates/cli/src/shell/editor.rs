//! Reads a statement from the terminal. All its lines are one buffer, and one entry of the history.

use std::fs::OpenOptions;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use liner::{BasicCompleter, Context, Emacs, KeyMap, Prompt};
use termion::event::Key;
use termion::input::{Keys, TermRead};
use termion::raw::IntoRawMode;

const PROMPT: &str = "reweave> ";

pub struct Editor {
    context: Context,
    /// It reads ahead, so it must last from one statement to the next.
    keys: Keys<io::Stdin>,
    /// One JSON string a line. The shell works without it.
    history: Option<PathBuf>,
}

impl Editor {
    pub fn open() -> Self {
        let history = std::env::home_dir().map(|home| home.join(".reweave_history"));
        let saved = history.iter().flat_map(std::fs::read_to_string).collect::<String>();
        let mut context = Context::new();
        for entry in saved.lines().flat_map(serde_json::from_str::<String>) {
            let _ = context.history.push(entry.into());
        }
        Self { context, keys: io::stdin().keys(), history }
    }

    /// Enter starts another line until the text `is_whole`. Returns `None` at the end of the input.
    pub fn read(&mut self, is_whole: impl Fn(&str) -> bool) -> io::Result<Option<String>> {
        let terminal = io::stdout().into_raw_mode()?;
        let mut editor = liner::Editor::new(terminal, Prompt::from(PROMPT), None, &mut self.context)?;
        let (mut emacs, mut completer) = (Emacs::new(), BasicCompleter::new(Vec::<String>::new()));
        emacs.init(&mut editor);
        let mut is_searching = false;
        loop {
            let Some(key) = self.keys.next().transpose()? else { return Ok(None) };
            is_searching = key == Key::Ctrl('r') || is_searching && matches!(key, Key::Char(_) | Key::Backspace);
            let handled = match key {
                Key::Char('\n') if !is_searching && !is_whole(&editor.current_buffer().to_string()) => {
                    editor.insert_after_cursor('\n').and_then(|()| editor.flush()).map(|()| false)
                }
                // Pasted text may be indented with tabs.
                Key::Char('\t') => emacs.handle_key(Key::Char(' '), &mut editor, &mut completer),
                _ => emacs.handle_key(key, &mut editor, &mut completer),
            };
            match handled {
                Ok(false) => {}
                Ok(true) => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(Some(String::new())),
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
                Err(error) => return Err(error),
            }
        }
        let text = String::from(editor);
        if !text.trim().is_empty() {
            let _ = self.remember(&text);
        }
        Ok(Some(text))
    }

    fn remember(&mut self, text: &str) -> io::Result<()> {
        self.context.history.push(text.into())?;
        let Some(path) = &self.history else { return Ok(()) };
        let line = format!("{}\n", serde_json::to_string(text)?);
        OpenOptions::new().append(true).create(true).mode(0o600).open(path)?.write_all(line.as_bytes())
    }
}
