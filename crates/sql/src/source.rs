//! A script's text after `${name}` filling, and messages that point into it.
//!
//! Messages show the filled line, under the number that it has in the author's file.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::LazyLock;

use chrono::NaiveDate;
use datafusion::sql::parser::DFParserBuilder;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{
    Location, Span, Token, TokenWithSpan, Tokenizer, TokenizerError, Whitespace,
};
use itertools::{Itertools, Position};
use regex::{Captures, Match, Regex};
use serde::{Deserialize, Serialize};

use crate::error::suggest;
use crate::fixes::comments::PlainComments;
use crate::{Error, Result};

/// Parsing takes some hundred times the text's size.
const LONGEST_SCRIPT: usize = 1 << 20;

/// The value of an option such as `aws.secret_access_key`, or the password or key in a URL.
pub static SECRET: LazyLock<Regex> = LazyLock::new(|| {
    let option = r#"(?:secret|token|password|access_key|account[_.]key)[\w.]*['"]?\s+'([^']+)'"#;
    let in_url = r"://[^/'\s:]*:([^'\s]+)@|\?(?:[^'\s]*&)?\w*(?:secret|token)\w*=([^&'\s]+)";
    Regex::new(&format!("(?i){option}|{in_url}")).expect("a valid pattern")
});

/// The ways in which other engines take a key. A comparison with a column can look the same, so these are only hidden,
/// and only if they are long enough not to be a word of the error.
static LIKELY_SECRET: LazyLock<Regex> = LazyLock::new(|| {
    let name = r"(?:secret|password|access_key|account[_.]?key|credentials|connection_string)[\w.]*";
    let quoted = format!(r#"(?:{name}|token\w*)['"]?\s*(?:=>?|:=|\s)\s*['"]([^'"]{{8,}})"#);
    let bare = format!(r#"(?:{name}=|access_key['"]?[\s=]+)([^\s'";&,()]{{8,}})"#);
    Regex::new(&format!("(?i){quoted}|{bare}")).expect("a valid pattern")
});

static PARAMETER: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\$\{([\w.-]+)\}").expect("a valid pattern"));

/// The value that a SET gives. No such statement is allowed, but other engines take their keys that way.
static SETTING: LazyLock<Regex> = LazyLock::new(|| {
    let start = r#"\bSET(?:\s+[-\w.:@'"`]+){1,2}?(?:\s*=|\s+TO\b)|(?:^|;)\s*(?:SET|PRAGMA)\s[^=;\n]*="#;
    Regex::new(&format!(r"(?im)(?:{start})\s*((?:'[^']*'|[^;])+)")).expect("a valid pattern")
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
        Source { text, ..Source::default() }
    }

    /// Fills each `${name}` outside comments. A value cannot end the quotes that it is put in.
    ///
    /// The tokenizer says where the quotes and comments are, since any rules of our own would differ from its.
    pub fn fill(script: &str, parameters: &BTreeMap<String, String>) -> Result<Source> {
        check_length(script.len())?;
        let written = Source::new(script.trim_start_matches('\u{feff}').to_owned());
        if !PARAMETER.is_match(&written.text) {
            return Ok(written);
        }
        let mut source = Source::default();
        let (mut is_condition, mut follows_value) = (false, false);
        for (token, text, start) in written.pieces().map_err(|error| written.unreadable(error))? {
            let problem = |(before, width, message): (usize, usize, String)| {
                written.error_at(SourceSpan::after(&written.text[..start + before], width), message)
            };
            let filled = fill_token(&token, text, is_condition, parameters, &written.text).map_err(problem)?;
            source.push(&filled, text, std::mem::replace(&mut follows_value, filled != text));
            check_length(source.text.len())?;
            let last = if filled == text { Some(token) } else { last_token(&filled) };
            if let Some(last) = last.filter(|last| !matches!(last, Token::Whitespace(_))) {
                is_condition = names_condition(last);
            }
        }
        Ok(source)
    }

    /// Each token with its text and the byte at which that starts. A `${name}` counts as a word, or a part of one.
    fn pieces(&self) -> Result<Vec<(Token, &str, usize)>, TokenizerError> {
        let tokens = Tokenizer::new(&PlainComments, &masked(&self.text)).tokenize_with_location()?;
        let (mut characters, mut at, mut start) = (self.text.chars(), Location::new(1, 1), 0);
        let mut pieces = Vec::new();
        for (position, TokenWithSpan { token, span }) in tokens.into_iter().with_position() {
            let is_last = matches!(position, Position::Last | Position::Only);
            while (at < span.end || is_last)
                && let Some(next) = characters.next()
            {
                at = if next == '\n' { Location::new(at.line + 1, 1) } else { Location::new(at.line, at.column + 1) };
            }
            let end = self.text.len() - characters.as_str().len();
            pieces.push((token, &self.text[start..end], start));
            start = end;
        }
        Ok(pieces)
    }

    /// Appends a token that was `written` before it was filled.
    fn push(&mut self, filled: &str, written: &str, follows_value: bool) {
        // `2-${n}` with -1 must not become a comment, nor any other two signs a third.
        let is_sign = |character: char| "-+*/<>=|&~!^%#@".contains(character);
        let (last, first) = (self.text.chars().next_back(), filled.chars().next());
        if last.is_some_and(is_sign) && first.is_some_and(is_sign) && (follows_value || filled != written) {
            self.text.push(' ');
        }
        let added = filled.matches('\n').count().saturating_sub(written.matches('\n').count());
        if added > 0 {
            let line = SourceSpan::after(&self.text, 0).line;
            self.added_lines.extend((1..=added).map(|added| line + added));
        }
        self.text.push_str(filled);
    }

    /// Each `?` has become `$1`, `$2` and so on.
    pub fn tokens(&self) -> Result<Vec<TokenWithSpan>> {
        check_length(self.text.len())?;
        let mut tokens = Tokenizer::new(&PlainComments, &self.text)
            .tokenize_with_location()
            .map_err(|error| self.unreadable(error))?;
        let kinds = tokens.iter().filter_map(|token| match &token.token {
            Token::Placeholder(name) => Some((name == "?", token.span)),
            _ => None,
        });
        if let Some(((_, place), _)) = kinds.tuple_windows().find(|(one, next)| one.0 != next.0) {
            return Err(self.error_at(place.into(), "write all parameters as ?, or all as $1, $2 and so on"));
        }
        let unnumbered =
            tokens.iter_mut().filter(|token| matches!(&token.token, Token::Placeholder(name) if name == "?"));
        for (token, number) in unnumbered.zip(1..) {
            token.token = Token::Placeholder(format!("${number}"));
        }
        tokens.dedup_by(join_digits);
        open_counts_of_intervals(&mut tokens);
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

    fn unreadable(&self, error: TokenizerError) -> Error {
        self.error_at(Span::new(error.location, error.location).into(), error.message)
    }

    /// The text with blanks for each SET that follows UPDATE and at most a table's name, and so is no [`SETTING`].
    fn without_assignments(&self) -> String {
        let Ok(pieces) = self.pieces() else { return self.text.clone() };
        let mut follows_update = false;
        let blanked = pieces.into_iter().map(|(token, text, _)| {
            match token {
                Token::Word(it) if it.keyword == Keyword::SET && std::mem::take(&mut follows_update) => return "   ",
                Token::Word(it) => follows_update |= it.keyword == Keyword::UPDATE,
                Token::Whitespace(_) | Token::Period | Token::SingleQuotedString(_) => {}
                _ => follows_update = false,
            }
            text
        });
        blanked.collect()
    }

    /// Makes an error that shows the message, the line of the script, and carets under the place.
    pub fn error_at(&self, place: SourceSpan, message: impl Display) -> Error {
        let (mut text, searched) = (self.text.clone(), self.without_assignments());
        let values: Vec<_> = SETTING.captures_iter(&searched).filter_map(|found| found.get(1)).collect();
        for value in values.into_iter().rev() {
            let hidden: String = value.as_str().chars().map(|it| if it == '\n' { it } else { '*' }).collect();
            text.replace_range(value.range(), &hidden);
        }
        let line = text.lines().nth(place.line.saturating_sub(1)).unwrap_or_default();
        let number = (place.line - self.added_lines.partition_point(|&added| added <= place.line)).to_string();
        let margin = " ".repeat(number.len());
        let before = line.chars().take(place.column.saturating_sub(1));
        let indent: String = before.map(|character| if character == '\t' { '\t' } else { ' ' }).collect();
        let caret = "^".repeat(place.width.max(1));
        let column = place.column;
        let shown = format!(
            "{message}\n{margin}--> line {number}, column {column}\n{number} | {line}\n{margin} | {indent}{caret}"
        );
        // The message may quote the secret too.
        let hide = |shown: String, secret: Match| shown.replace(secret.as_str(), &"*".repeat(secret.len()));
        Error::BadScript(self.secrets().fold(shown, hide))
    }

    pub fn text_without_secrets(&self) -> String {
        let mut text = self.text.clone().into_bytes();
        self.secrets().for_each(|secret| text[secret.range()].fill(b'*'));
        String::from_utf8(text).expect("whole characters were replaced")
    }

    /// Whatever the text spells as other engines spell a key, even in a comment.
    fn secrets(&self) -> impl Iterator<Item = Match<'_>> {
        let found = SECRET.captures_iter(&self.text).chain(LIKELY_SECRET.captures_iter(&self.text));
        found.filter_map(|found| found.iter().skip(1).flatten().next())
    }
}

/// The text with a word of as many characters for each `${name}`.
pub fn masked(text: &str) -> String {
    PARAMETER.replace_all(text, |found: &Captures| "_".repeat(found[0].chars().count())).into_owned()
}

/// Fails if a parameter outside quotes would be more than one value or one name. Other mistakes are left to [`Source::fill`].
pub fn check_single_values(script: &str, parameters: &BTreeMap<String, String>) -> Result<()> {
    check_length(script.len())?;
    let written = Source::new(script.trim_start_matches('\u{feff}').to_owned());
    let mut is_condition = false;
    for (token, text, start) in written.pieces().unwrap_or_default() {
        let Ok(filled) = fill_token(&token, text, is_condition, parameters, script) else { break };
        // A prefix such as E would change the rules of the quotes that follow it.
        let is_prefix = written.text[start + text.len()..].starts_with(['\'', '"', '&']);
        let is_bare =
            !text.ends_with(['\'', '"', '`', '$']) || matches!(&token, Token::Word(it) if it.quote_style.is_none());
        if is_bare && filled != text && (is_prefix || !is_single_value(&filled)) {
            let place = SourceSpan::after(&written.text[..start], text.chars().count());
            let advice = "put text in quotes, as '${name}', and write other SQL into the script";
            return Err(written.error_at(place, format!("{text} must be one value or one name: {advice}")));
        }
        if let Some(last) = if filled == text { Some(token) } else { last_token(&filled) }
            && !matches!(last, Token::Whitespace(_))
        {
            if is_condition && let Some(condition) = last_token(text).and_then(as_option) {
                check_single_values(&condition, parameters)?;
            }
            is_condition = names_condition(last);
        }
    }
    Ok(())
}

fn is_single_value(text: &str) -> bool {
    use Token::{Minus, Number, Period, Plus, SingleQuotedString, Word};
    match &Tokenizer::new(&PlainComments, text).tokenize().unwrap_or_default()[..] {
        [Number(..) | SingleQuotedString(_)] | [Minus | Plus, Number(..)] => true,
        [Word(_), rest @ ..] => rest.chunks(2).all(|part| matches!(part, [Period, Word(_)])),
        _ => false,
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

/// To the parser, the brackets of `INTERVAL (3) DAY`, which `INTERVAL ? DAY` becomes, hold a precision.
fn open_counts_of_intervals(tokens: &mut [TokenWithSpan]) {
    let is_word = |token: &Token, words: &str| matches!(token, Token::Word(it) if words.split(' ').any(|word| it.value.to_lowercase().trim_end_matches('s') == word));
    let solid = tokens.iter().positions(|it| !matches!(it.token, Token::Whitespace(_))).collect_vec();
    for (first, open, count, close, unit) in solid.into_iter().tuple_windows() {
        if let [first, Token::LParen, Token::Number(..), Token::RParen, unit] =
            [first, open, count, close, unit].map(|at| &tokens[at].token)
            && is_word(first, "interval")
            && is_word(unit, "year month week day hour minute second millisecond microsecond")
        {
            [open, close].into_iter().for_each(|at| tokens[at].token = Token::Whitespace(Whitespace::Space));
        }
    }
}

fn last_token(text: &str) -> Option<Token> {
    let tokens = Tokenizer::new(&PlainComments, text).tokenize().ok()?;
    tokens.into_iter().rfind(|token| !matches!(token, Token::Whitespace(_)))
}

/// The text that a token gives as an option's name or value. The parser says so, since it takes several kinds of quotes.
fn as_option(token: Token) -> Option<String> {
    let mut parser = DFParserBuilder::new(vec![TokenWithSpan::wrap(token)]).build().ok()?;
    parser.parse_option_value().ok()?.into_string()
}

fn names_condition(token: Token) -> bool {
    // The first test spares a long script a parser for each of its tokens.
    token.to_string().to_lowercase().contains("replace_where")
        && as_option(token).is_some_and(|name| name.eq_ignore_ascii_case("replace_where"))
}

/// An error has the byte of `text` at which it starts, its width and its message.
fn fill_token(
    token: &Token,
    text: &str,
    is_condition: bool,
    parameters: &BTreeMap<String, String>,
    script: &str,
) -> std::result::Result<String, (usize, usize, String)> {
    if matches!(token, Token::Whitespace(_)) || !PARAMETER.is_match(text) {
        return Ok(text.to_owned());
    }
    let quote = text.chars().next_back().filter(|last| "'\"`$".contains(*last));
    let escape = |value: &str| match (token, quote) {
        (Token::EscapedStringLiteral(_) | Token::UnicodeStringLiteral(_), _) => {
            value.replace('\\', "\\\\").replace('\'', "''")
        }
        (_, None | Some('$')) => value.to_owned(),
        (_, Some(quote)) => value.replace(quote, &format!("{quote}{quote}")),
    };
    // The value of `replace_where` is SQL in its turn. So it is taken out of its quotes, filled, and put back in them.
    if is_condition
        && let Some(quote) = quote.filter(|quote| *quote != '$')
        && let Some((prefix, _)) = text.split_once(quote)
        && let Some(condition) = last_token(text).and_then(as_option)
    {
        let reason = |error: Error| (0, 1, error.to_string().lines().next().unwrap_or_default().to_owned());
        let condition = Source::fill(&condition, parameters).map_err(reason)?;
        return Ok(format!("{prefix}{quote}{}{quote}", escape(&condition.text)));
    }
    let (mut filled, mut done) = (String::new(), 0);
    for found in PARAMETER.captures_iter(text) {
        let (whole, name) = (found.get_match(), &found[1]);
        let problem = |message| (whole.start(), whole.as_str().chars().count(), message);
        let value = parameters.get(name).ok_or_else(|| {
            let unused = parameters.keys().map(String::as_str).filter(|set| !script.contains(&format!("${{{set}}}")));
            problem(format!("${{{name}}} is not set (use --set {name}=VALUE){}", suggest(name, unused)))
        })?;
        filled.extend([&text[done..whole.start()], &escape(value)]);
        check_length(filled.len()).map_err(|error| problem(error.to_string()))?;
        done = whole.end();
    }
    filled.push_str(&text[done..]);
    // A comment at the end of a value must not take the rest of the script's line.
    if quote.is_none() && filled.rsplit('\n').next().is_some_and(|line| line.contains("--")) {
        let last = Tokenizer::new(&PlainComments, &filled).tokenize().unwrap_or_default().pop();
        filled.extend(matches!(last, Some(Token::Whitespace(Whitespace::SingleLineComment { .. }))).then_some('\n'));
    }
    let is_one_token = || Tokenizer::new(&PlainComments, &filled).tokenize().is_ok_and(|tokens| tokens.len() == 1);
    match quote.is_none() || is_one_token() {
        true => Ok(filled),
        false => Err((0, 1, "a parameter's value would end these quotes: put the parameter in '...'".into())),
    }
}
