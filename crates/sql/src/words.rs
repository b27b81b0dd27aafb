//! Reads the statements that change tables, word by word.
//!
//! The library's parser takes the clauses of every dialect, and would leave us to refuse each. Here a clause that nobody asks
//! for is an error. Queries, expressions and types are still left to the library.

use datafusion::common::{Diagnostic, Result, Span, TableReference, plan_datafusion_err};
use datafusion::sql::parser::Statement;
use datafusion::sql::planner::object_name_to_table_reference;
use datafusion::sql::sqlparser::ast::Statement as Sql;
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::script::{parse_one, refuse_unclear_location};
use crate::source::Source;
use crate::statements::offset;

/// What is left of one statement. A copy looks ahead.
#[derive(Clone, Copy)]
pub struct Words<'a> {
    /// They neither start nor end with a space, a comment or a semicolon.
    pub tokens: &'a [TokenWithSpan],
    source: &'a Source,
}

impl<'a> Words<'a> {
    pub fn new(tokens: &'a [TokenWithSpan], source: &'a Source) -> Self {
        let is_solid = |it: &TokenWithSpan| !matches!(it.token, Token::Whitespace(_) | Token::SemiColon);
        let end = tokens.iter().rposition(is_solid).map_or(0, |last| last + 1);
        Words { tokens: &tokens[tokens.iter().position(is_solid).unwrap_or(0)..end], source }
    }

    /// Other tokens of the same script.
    pub fn with(self, tokens: &'a [TokenWithSpan]) -> Self {
        Words::new(tokens, self.source)
    }

    fn skip(&mut self, count: usize) {
        *self = Words::new(self.tokens.get(count..).unwrap_or_default(), self.source);
    }

    /// Takes these words or signs, such as `IF NOT EXISTS`, if all of them come next.
    pub fn eat(&mut self, words: &str) -> bool {
        let mut rest = *self;
        for word in words.split(' ') {
            if !rest.tokens.first().is_some_and(|next| next.to_string().eq_ignore_ascii_case(word)) {
                return false;
            }
            rest.skip(1);
        }
        *self = rest;
        true
    }

    pub fn starts_with(mut self, words: &str) -> bool {
        self.eat(words)
    }

    pub fn expect(&mut self, words: &str) -> Result<()> {
        if self.eat(words) { Ok(()) } else { self.expected(words) }
    }

    pub fn expect_end(self) -> Result<()> {
        if self.tokens.is_empty() { Ok(()) } else { self.expected("the end of the statement") }
    }

    pub fn expected<T>(self, wanted: &str) -> Result<T> {
        let next = self.tokens.first();
        let found = next.map_or("the end of the statement".into(), ToString::to_string);
        let place = Diagnostic::new_error("", next.and_then(|next| Span::try_from_sqlparser_span(next.span)));
        Err(plan_datafusion_err!("expected {wanted}, but found {found}").with_diagnostic(place))
    }

    /// Lets the library's parser take what comes next.
    pub fn parse<T>(&mut self, take: impl FnOnce(&mut Parser) -> Result<T, ParserError>) -> Result<T> {
        let mut parser = Parser::new(&GenericDialect).with_tokens_with_locations(self.tokens.to_vec());
        let taken = take(&mut parser)?;
        self.skip(parser.index());
        Ok(taken)
    }

    /// Takes an expression or a table. It ends before any of these words or a closing bracket, outside its own brackets and CASEs.
    pub fn until(&mut self, ends: &[&str]) -> Result<Vec<TokenWithSpan>> {
        let (all, mut brackets, mut cases, mut before) = (self.tokens, 0, 0, String::new());
        while let Some(next) = self.tokens.first().map(|next| next.to_string().to_uppercase()) {
            match next.as_str() {
                "(" | "[" | "{" => brackets += 1,
                ")" | "]" | "}" if brackets == 0 => break,
                ")" | "]" | "}" => brackets -= 1,
                _ if brackets > 0 || before == "." || before == "DISTINCT" => {}
                "CASE" => cases += 1,
                "END" if cases > 0 => cases -= 1,
                word if cases == 0 && ends.contains(&word) => break,
                _ => {}
            }
            before = next;
            self.skip(1);
        }
        match Words::new(&all[..all.len() - self.tokens.len()], self.source).tokens {
            [] => self.expected("an expression"),
            taken => Ok(taken.to_vec()),
        }
    }

    pub fn table_name(&mut self) -> Result<TableReference> {
        let name = self.parse(|it| it.parse_object_name(false))?;
        refuse_unclear_location(&name)?;
        object_name_to_table_reference(name, true)
    }

    /// Items with commas between them.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    pub fn list_in_brackets<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.expect("(")?;
        let items = self.list(item)?;
        self.expect(")").map(|()| items)
    }

    pub fn starts_query(mut self) -> bool {
        while self.eat("(") {}
        ["SELECT", "WITH", "VALUES (", "FROM"].iter().any(|word| self.starts_with(word))
    }

    pub fn rest_as_query(self) -> Result<Statement> {
        match self.starts_query().then(|| parse_one(self.tokens)).transpose()? {
            Some(Statement::Statement(sql)) if matches!(*sql, Sql::Query(_)) => Ok(Statement::Statement(sql)),
            _ => self.expected("SELECT or VALUES"),
        }
    }

    /// The words as they were written, up to the `rest` that is left of them.
    pub fn text_before(self, rest: Words) -> &'a str {
        Words::new(&self.tokens[..self.tokens.len() - rest.tokens.len()], self.source).text()
    }

    pub fn text(self) -> &'a str {
        let (text, ends) = (&self.source.text, self.tokens.first().zip(self.tokens.last()));
        ends.map_or("", |(first, last)| &text[offset(text, first.span.start)..offset(text, last.span.end)])
    }
}
