//! Tells statements apart, for clients that take them one at a time and must remember those that declare something.

use std::collections::BTreeMap;

use datafusion::sql::sqlparser::tokenizer::{Location, Token};

use crate::Result;
use crate::fixes::comments::hides_a_line;
use crate::script::Script;
use crate::source::{Source, masked};
use crate::warehouse::{ddl, in_quotes};
use crate::words::Words;

/// A chain of operators nests as deeply as it is long, and the shell parses in its own process, which must outlive any statement.
const STACK_PER_BYTE: usize = 1 << 10;
const LEAST_STACK_BYTES: usize = 8 << 20;

/// The statements that a semicolon has ended, and the unfinished one after them, which may be empty.
pub fn split(text: &str) -> (Vec<&str>, &str) {
    // Only an open quote or comment keeps text from being tokens.
    let Ok(tokens) = Source::new(masked(text)).tokens() else { return (Vec::new(), text) };
    let (mut statements, mut start) = (Vec::new(), None);
    // The tokens come in order, so the text is passed over once.
    let (mut rest, mut here) = (text.chars(), Location::new(1, 1));
    let mut reach = |place: Location| {
        while here < place
            && let Some(next) = rest.next()
        {
            here =
                if next == '\n' { Location::new(here.line + 1, 1) } else { Location::new(here.line, here.column + 1) };
        }
        text.len() - rest.as_str().len()
    };
    // A comment that hides a line is kept, so that it is refused.
    for token in tokens.iter().filter(|it| !matches!(it.token, Token::Whitespace(_)) || hides_a_line(&it.token)) {
        match token.token {
            Token::SemiColon => statements.extend(start.take().map(|start| &text[start..reach(token.span.end)])),
            _ => start = start.or_else(|| Some(reach(token.span.start))),
        }
    }
    (statements, start.map_or("", |start| &text[start..]))
}

pub(crate) fn offset(text: &str, at: Location) -> usize {
    let line: usize = text.split_inclusive('\n').take(at.line as usize - 1).map(str::len).sum();
    line + text[line..].chars().take(at.column as usize - 1).map(char::len_utf8).sum::<usize>()
}

/// A CREATE statement.
pub struct Declared {
    /// A query that fails if what was declared cannot be used.
    pub check: String,
    /// The statement's text, with its `${names}` filled.
    pub text: String,
    /// Whether a warehouse would store it, if it ended a script.
    pub may_be_stored: bool,
}

/// What a statement does. Its first words tell, so a client can ask this of any text, however deeply that nests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statement {
    Query,
    /// DESCRIBE, SHOW or EXPLAIN.
    Describe,
    /// It writes to a location.
    Copy,
    /// It changes a table that has a name, or the catalog. What is no statement at all counts as this.
    Change,
}

impl Statement {
    /// That of a script's last statement, since only declarations may come before it.
    pub fn of(script: &str, parameters: &BTreeMap<String, String>) -> Statement {
        let source = Source::fill(script, parameters).unwrap_or_default();
        let tokens = source.tokens().unwrap_or_default();
        let all = Words::new(&tokens, &source);
        let mut words = all.with(all.tokens.rsplit(|it| it.token == Token::SemiColon).next().unwrap_or_default());
        crate::insert::take_with(&mut words);
        match () {
            () if words.starts_query() => Statement::Query,
            () if ["EXPLAIN", "DESCRIBE", "DESC", "SHOW"].iter().any(|it| words.starts_with(it)) => Statement::Describe,
            () if words.starts_with("COPY") => Statement::Copy,
            () => Statement::Change,
        }
    }

    pub fn writes(self) -> bool {
        matches!(self, Statement::Copy | Statement::Change)
    }
}

pub fn declared_by(statement: &str, parameters: &BTreeMap<String, String>) -> Result<Option<Declared>> {
    let source = Source::fill(statement, parameters)?;
    let thread = std::thread::Builder::new().stack_size(LEAST_STACK_BYTES + STACK_PER_BYTE * source.text.len());
    let parsing = thread.spawn(|| declared_in(source)).expect("a thread can be started");
    parsing.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn declared_in(source: Source) -> Result<Option<Declared>> {
    let may_be_stored = ddl::parse_last(Words::new(&source.tokens()?, &source)).is_ok_and(|it| it.is_some());
    let Script { source, declarations, macros, .. } = match Script::parse_declarations(source.clone()) {
        // Only the warehouse has CREATE FUNCTION IF NOT EXISTS.
        Err(_) if Words::new(&source.tokens()?, &source).starts_with("CREATE FUNCTION IF") => return Ok(None),
        script => script?,
    };
    let check = declarations.first().map(|declared| format!("DESCRIBE {}", in_quotes(&declared.name)));
    let check = check.or(macros.first().map(|_| "SELECT 1".into()));
    Ok(check.map(|check| Declared { check, text: source.text, may_be_stored }))
}

#[test]
fn the_first_words_of_the_last_statement_say_what_a_script_does() {
    for (script, expected) in [
        ("CREATE VIEW v AS SELECT 'insert; drop' AS copy; (FROM v); -- ; DELETE", Statement::Query),
        ("WITH updates AS (SELECT 1) FROM updates", Statement::Query),
        ("explain COPY t TO 'u' STORED AS DELTA", Statement::Describe),
        ("/* SELECT */ copy (SELECT 1) TO 'u' STORED AS DELTA;;", Statement::Copy),
        ("WITH r AS (SELECT 1) INSERT INTO t FROM r", Statement::Change),
        ("CREATE VIEW v AS SELECT 1", Statement::Change),
        ("${verb} FROM t", Statement::Change),
        ("SELECT '", Statement::Change),
    ] {
        assert_eq!(Statement::of(script, &[("verb".into(), "DELETE".into())].into()), expected, "{script}");
    }
}

#[test]
fn only_a_semicolon_outside_quotes_and_comments_ends_a_statement() {
    let text = "-- first;\nSELECT 'é;' ;; /* ; */ SELECT\n${n}; SELECT 3";
    assert_eq!(split(text), (vec!["SELECT 'é;' ;", "SELECT\n${n};"], "SELECT 3"));
    assert_eq!(split("SELECT 1; -- done"), (vec!["SELECT 1;"], ""));
    assert_eq!(split("${query}; /*! ; */ -- then\rSELECT 2"), (vec!["${query};"], "-- then\rSELECT 2"));
    assert_eq!(split("SELECT $${;}$$; SELECT 2"), (vec!["SELECT $${;}$$;"], "SELECT 2"));
    assert_eq!(split("SELECT ';"), (vec![], "SELECT ';"));
}
