//! A script's text after `${name}` filling, and messages that point into it.
//!
//! Messages show the filled line, under the number that it has in the author's file.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::LazyLock;

use chrono::NaiveDate;
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::tokenizer::{Span, Token, TokenWithSpan, Tokenizer};
use regex::Regex;
use serde::{Deserialize, Serialize};

use crate::error::suggest;
use crate::{Error, Result};

/// Parsing takes some hundred times the text's size.
const LONGEST_SCRIPT: usize = 1 << 20;

/// The value of an option such as `aws.secret_access_key`, or the password in a URL.
pub static SECRET: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r#"(?i)(?:secret|token|password|access_key)\w*['"]?\s+'([^']+)'|://[^/'\s:]*:([^'\s]+)@"#;
    Regex::new(pattern).expect("a valid pattern")
});

pub fn check_length(bytes: usize) -> Result<()> {
    let too_long =
        || Error::BadScript("a script may be 1 MiB long, with its parameters: put long lists in a file".into());
    (bytes <= LONGEST_SCRIPT).then_some(()).ok_or_else(too_long)
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Source {
    pub text: String,
    /// The lines that start inside a parameter's value, which the author's file does not have.
    added_lines: Vec<usize>,
}

/// A stretch of one line of the filled text. Lines and columns count from 1, in characters.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct SourceSpan {
    pub line: usize,
    pub column: usize,
    pub width: usize,
}

impl SourceSpan {
    pub const START: SourceSpan = SourceSpan { line: 1, column: 1, width: 1 };

    /// The `width` characters that follow `text`.
    fn after(text: &str, width: usize) -> SourceSpan {
        let last_line = text.rsplit('\n').next().unwrap_or(text);
        SourceSpan { line: text.matches('\n').count() + 1, column: last_line.chars().count() + 1, width }
    }
}

impl From<Span> for SourceSpan {
    fn from(Span { start, end }: Span) -> SourceSpan {
        let width = if start.line == end.line { end.column.saturating_sub(start.column) } else { 1 };
        SourceSpan { line: start.line as usize, column: start.column as usize, width: width as usize }
    }
}

impl Source {
    pub fn new(text: String) -> Source {
        Source { text, added_lines: Vec::new() }
    }

    /// Fills each `${name}` outside comments. A value cannot end the quotes that it is put in.
    pub fn fill(script: &str, parameters: &BTreeMap<String, String>) -> Result<Source> {
        let mut source = Source::default();
        let mut quote = None;
        let mut rest = script.trim_start_matches('\u{feff}');
        while let Some(next) = rest.chars().next() {
            check_length(source.text.len())?;
            if let Some((name, after)) = split_parameter(rest) {
                let Some(value) = parameters.get(name) else {
                    let place = SourceSpan::after(&source.text, name.len() + "${}".len());
                    let hint = suggest(
                        name,
                        parameters.keys().map(String::as_str).filter(|set| !script.contains(&format!("${{{set}}}"))),
                    );
                    source.text.push_str(rest);
                    return Err(
                        source.error_at(place, format!("${{{name}}} is not set (use --set {name}=VALUE){hint}"))
                    );
                };
                source.push_value(value, quote);
                rest = after;
                continue;
            }
            let through = |end: &str| rest[2..].find(end).map_or(rest.len(), |at| 2 + at + end.len());
            let length = match quote {
                None if rest.starts_with("--") => through("\n"),
                None if rest.starts_with("/*") => through("*/"),
                _ => next.len_utf8(),
            };
            quote = match (quote, next) {
                (None, '\'' | '"') => Some(next),
                _ => quote.filter(|&open| open != next),
            };
            source.text.push_str(&rest[..length]);
            rest = &rest[length..];
        }
        Ok(source)
    }

    fn push_value(&mut self, value: &str, quote: Option<char>) {
        let line = SourceSpan::after(&self.text, 0).line;
        self.added_lines.extend((1..=value.matches('\n').count()).map(|added| line + added));
        match quote {
            Some(quote) => self.text.push_str(&value.replace(quote, &format!("{quote}{quote}"))),
            None => self.text.push_str(value),
        }
    }

    /// Each `?` has become `$1`, `$2` and so on.
    pub fn tokens(&self) -> Result<Vec<TokenWithSpan>> {
        check_length(self.text.len())?;
        let mut tokens = Tokenizer::new(&GenericDialect, &self.text)
            .tokenize_with_location()
            .map_err(|error| self.error_at(Span::new(error.location, error.location).into(), error.message))?;
        let unnumbered =
            tokens.iter_mut().filter(|token| matches!(&token.token, Token::Placeholder(name) if name == "?"));
        for (token, number) in unnumbered.zip(1..) {
            token.token = Token::Placeholder(format!("${number}"));
        }
        tokens.dedup_by(join_digits);
        Ok(tokens)
    }

    /// An unquoted `${day}` becomes `2027-01-05`, which is a subtraction that gives 2021.
    pub fn refuse_unquoted_dates(&self, tokens: &[TokenWithSpan]) -> Result<()> {
        let digits = |token: &TokenWithSpan| if let Token::Number(digits, _) = &token.token { digits.len() } else { 0 };
        for tokens in tokens.windows(5).filter(|tokens| tokens.iter().map(digits).eq([4, 0, 2, 0, 2])) {
            let text: String = tokens.iter().map(ToString::to_string).collect();
            if text.parse::<NaiveDate>().is_ok() {
                let message = format!("a date needs quotes: write DATE '{text}'. To subtract, put spaces around the -");
                return Err(self.error_at(tokens[0].span.union(&tokens[4].span).into(), message));
            }
        }
        Ok(())
    }

    /// Where `word` first stands at or after `start`, or else anywhere.
    pub fn find_word(&self, word: &str, start: SourceSpan) -> Option<SourceSpan> {
        let is_word = |token: &Token| matches!(token, Token::Word(found) if found.value.eq_ignore_ascii_case(word));
        let tokens = self.tokens().ok()?;
        let mut places = tokens.iter().filter(|token| is_word(&token.token)).map(|token| SourceSpan::from(token.span));
        places.clone().find(|place| *place >= start).or_else(|| places.next())
    }

    pub fn end(&self) -> SourceSpan {
        SourceSpan::after(self.text.trim_end(), 1)
    }

    /// Makes an error that shows the message, the line of the script, and carets under the place.
    pub fn error_at(&self, place: SourceSpan, message: impl Display) -> Error {
        let line = self.text.lines().nth(place.line.saturating_sub(1)).unwrap_or_default();
        let number = (place.line - self.added_lines.partition_point(|&added| added <= place.line)).to_string();
        let margin = " ".repeat(number.len());
        let before = line.chars().take(place.column.saturating_sub(1));
        let indent: String = before.map(|character| if character == '\t' { '\t' } else { ' ' }).collect();
        let caret = "^".repeat(place.width.max(1));
        let column = place.column;
        let shown = format!(
            "{message}\n{margin}--> line {number}, column {column}\n{number} | {line}\n{margin} | {indent}{caret}"
        );
        // Errors are logged, and shown to other users.
        let secrets = SECRET.captures_iter(&self.text).filter_map(|found| found.get(1).or(found.get(2)));
        Error::BadScript(secrets.fold(shown, |shown, secret| shown.replace(secret.as_str(), &"*".repeat(secret.len()))))
    }
}

/// The tokenizer reads `1_000` as 1 with the alias `_000`. Tells whether `next` was taken into `first`.
fn join_digits(next: &mut TokenWithSpan, first: &mut TokenWithSpan) -> bool {
    match (&mut first.token, &next.token) {
        (Token::Number(digits, _), Token::Word(word)) if word.quote_style.is_none() && word.value.starts_with('_') => {
            digits.push_str(&word.value.replace('_', ""));
            first.span.end = next.span.end;
            true
        }
        _ => false,
    }
}

fn split_parameter(text: &str) -> Option<(&str, &str)> {
    let text = text.strip_prefix("${")?;
    let length = text.find(|character: char| !character.is_alphanumeric() && !"_-.".contains(character))?;
    Some((&text[..length], text[length..].strip_prefix('}')?)).filter(|_| length > 0)
}
