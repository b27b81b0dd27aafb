//! What ends the lines of a file. Parsers know only line feeds, so in a file of carriage returns the two are exchanged.

use memchr::memchr3_iter;

/// So much of a file's text decides, which every task that reads a piece of it can fetch.
pub(super) const DECIDING_BYTES: usize = 64 << 10;
pub(super) const MIXED_LINE_ENDS: &str = "some of its lines end in a carriage return alone; convert them to line feeds";

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum LineEnd {
    /// With or without returns before it.
    #[default]
    Feed,
    /// As in Excel's "CSV (Macintosh)".
    Return,
}

impl LineEnd {
    /// What the start of a file has outside quotes. One line feed with text after it settles it, so only that answer holds
    /// for any longer start. It is a guess, since the dialect is not known yet: the parsers refuse lines that belie it.
    pub fn of(start: &[u8]) -> Option<LineEnd> {
        let start = &start[..start.len().min(DECIDING_BYTES)];
        let (mut is_quoted, mut found) = (false, None);
        for at in memchr3_iter(b'"', b'\n', b'\r', start) {
            match start[at..] {
                // An inch mark, as in `5"`, opens no value.
                [b'"', ..] => is_quoted = !is_quoted && !start[..at].last().is_some_and(u8::is_ascii_alphanumeric),
                _ if is_quoted => {}
                [b'\n', ..] if found.is_some() && start[at..].trim_ascii().is_empty() => break,
                [b'\n', ..] => return Some(LineEnd::Feed),
                // A line feed may follow.
                [_] | [_, b'\r' | b'\n', ..] => {}
                _ => found = Some(LineEnd::Return),
            }
        }
        found
    }

    /// Turns a file's text into what the parsers take, or back.
    pub fn exchange(self, text: &mut [u8]) {
        if self == LineEnd::Return {
            for byte in text {
                *byte = match *byte {
                    b'\r' => b'\n',
                    b'\n' => b'\r',
                    other => other,
                };
            }
        }
    }
}
