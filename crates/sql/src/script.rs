//! The shape of a script: declarations of tables, views and functions, then one query.
//!
//! This is the allow-list. A statement that is not named here, such as SET, INSERT or DROP, never reaches DataFusion.

use datafusion::common::{DataFusionError, Result as DataFusionResult, TableReference, plan_err};
use datafusion::sql::parser::{CopyToSource, CopyToStatement, CreateExternalTable, DFParserBuilder, Statement};
use datafusion::sql::planner::{IdentNormalizer, object_name_to_table_reference};
use datafusion::sql::sqlparser::ast::{ObjectName, Statement as Sql, Value};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Word};
use reweave_functions::meter::contained;
use reweave_tables::WriteOptions;

use crate::Result;
use crate::explain::explain;
use crate::macros::Macro;
use crate::size::{Scale, check_nesting};
use crate::source::{Place, SECRET, Source};

#[derive(Debug, Default)]
pub struct Script {
    pub source: Source,
    pub declarations: Vec<Declaration>,
    pub macros: Vec<Macro>,
    pub query: Option<Query>,
}

/// A CREATE EXTERNAL TABLE or a CREATE VIEW.
#[derive(Debug)]
pub struct Declaration {
    pub name: TableReference,
    pub statement: Statement,
    pub place: Place,
}

#[derive(Debug)]
pub struct Query {
    pub asks: Asks,
    pub output: Option<Output>,
    pub place: Place,
}

#[derive(Debug)]
pub enum Asks {
    Rows(Statement),
    /// DESCRIBE: the columns that this query would give.
    Columns(Statement),
}

#[derive(Debug)]
pub struct Output {
    pub location: String,
    pub partition_by: Vec<String>,
    pub options: WriteOptions,
}

impl Script {
    pub fn parse(source: Source) -> Result<Script> {
        let tokens = source.tokens()?;
        source.refuse_unquoted_dates(&tokens)?;
        let mut script = Script { source, ..Script::default() };
        let mut scale = Scale::default();
        for tokens in tokens.split_inclusive(|token| token.token == Token::SemiColon) {
            let mut words = tokens.iter().filter(|token| !matches!(token.token, Token::Whitespace(_)));
            let Some(first) = words.next().filter(|first| first.token != Token::SemiColon) else { continue };
            let place = first.span.into();
            let last = words.next_back().unwrap_or(first).span.into();
            // The parser names no place when it runs out of tokens.
            let statement = parse_one(tokens).map_err(|error| explain(&error, &script.source, last))?;
            let added = scale.check(&statement).and_then(|()| script.add(statement, place));
            added.map_err(|error| explain(&error, &script.source, place))?;
        }
        Ok(script)
    }

    pub fn query(&self) -> Result<&Query> {
        let missing = || self.source.error_at(self.source.end(), "a script must end with a SELECT or a COPY");
        self.query.as_ref().ok_or_else(missing)
    }

    fn add(&mut self, statement: Statement, place: Place) -> DataFusionResult<()> {
        if self.query.is_some() {
            return plan_err!("a script has one SELECT or COPY, and nothing may follow it");
        }
        let (asks, output) = match &statement {
            // Even a table that the query does not use would be kept in the job log, and shown to other users.
            Statement::CreateExternalTable(table) if holds_credentials(table) => {
                return plan_err!("a script must not hold credentials: the cluster takes them from its environment");
            }
            Statement::CreateExternalTable(table) if table.if_not_exists && self.declares(&table.name)? => {
                return Ok(());
            }
            Statement::CreateExternalTable(table) => {
                return self.declare(table.name.clone(), table.or_replace, statement, place);
            }
            Statement::CopyTo(copy) => (Asks::Rows(copied_rows(copy)?), Some(output_of(copy)?)),
            Statement::Statement(sql) => match &**sql {
                Sql::CreateView(view) => return self.declare(view.name.clone(), view.or_replace, statement, place),
                Sql::CreateFunction(function) => {
                    let new = Macro::new(function, self.declarations.len())?;
                    if !function.or_replace && self.macros.iter().any(|known| known.name == new.name) {
                        return plan_err!("{} already exists; say CREATE OR REPLACE to hide the earlier one", new.name);
                    }
                    self.macros.push(new);
                    return Ok(());
                }
                Sql::Query(_) => (Asks::Rows(statement), None),
                Sql::ShowTables { show_options, .. } if show_options.to_string().is_empty() => {
                    (Asks::Rows(select_all("information_schema.tables")?), None)
                }
                Sql::ExplainTable { table_name, .. } => (Asks::Columns(select_all(table_name)?), None),
                Sql::Explain { describe_alias, statement, .. }
                    if describe_alias.to_string() != "EXPLAIN" && matches!(**statement, Sql::Query(_)) =>
                {
                    (Asks::Columns(Statement::Statement(statement.clone())), None)
                }
                _ => return refuse(),
            },
            Statement::Explain(_) => {
                return plan_err!("use `reweave explain`, or a plain EXPLAIN in `reweave sql` or over Flight SQL");
            }
            Statement::Reset(_) => return refuse(),
        };
        self.query = Some(Query { asks, output, place });
        Ok(())
    }

    fn declares(&self, name: &ObjectName) -> DataFusionResult<bool> {
        let name = object_name_to_table_reference(name.clone(), true)?;
        Ok(self.declarations.iter().any(|declaration| declaration.name == name))
    }

    fn declare(
        &mut self,
        name: ObjectName,
        replaces: bool,
        statement: Statement,
        place: Place,
    ) -> DataFusionResult<()> {
        if !replaces && self.declares(&name)? {
            return plan_err!("{name} already exists; say CREATE OR REPLACE to hide the earlier one");
        }
        self.declarations.push(Declaration { name: object_name_to_table_reference(name, true)?, statement, place });
        Ok(())
    }
}

fn holds_credentials(table: &CreateExternalTable) -> bool {
    let options = table.options.iter().map(|(name, _)| format!("{name} 'value'"));
    options.chain(table.locations.iter().cloned()).any(|text| SECRET.is_match(&text))
}

fn refuse<T>() -> DataFusionResult<T> {
    plan_err!(
        "this statement is not allowed: a script is CREATE EXTERNAL TABLE, VIEW and FUNCTION, then a SELECT or a COPY"
    )
}

fn parse_one(tokens: &[TokenWithSpan]) -> DataFusionResult<Statement> {
    check_nesting(tokens)?;
    let mut tokens = without_materialized(tokens);
    // Or `sum(CASE value WHEN ...)` would be read as the pair of a key and a VALUE, which no function here takes.
    for token in &mut tokens {
        if let Token::Word(word @ Word { keyword: Keyword::VALUE, .. }) = &mut token.token {
            word.keyword = Keyword::NoKeyword;
        }
    }
    let mut statements = contained(|| DFParserBuilder::new(tokens).build()?.parse_statements())?;
    statements.pop_front().map_or_else(refuse, Ok)
}

/// Drops the hint of `WITH name AS [NOT] MATERIALIZED (...)`, which the parser does not know. It cannot change an
/// answer, and the planner decides by itself what to compute only once.
fn without_materialized(tokens: &[TokenWithSpan]) -> Vec<TokenWithSpan> {
    let mut kept: Vec<TokenWithSpan> = Vec::new();
    for token in tokens {
        if token.token == Token::LParen {
            let before = kept.iter().enumerate().rev().filter(|(_, it)| !matches!(it.token, Token::Whitespace(_)));
            let keywords = before.take(3).map(|(place, it)| match &it.token {
                Token::Word(word) => (place, word.keyword),
                _ => (place, Keyword::NoKeyword),
            });
            if let [(_, Keyword::MATERIALIZED), (start, Keyword::NOT), (_, Keyword::AS)]
            | [(start, Keyword::MATERIALIZED), (_, Keyword::AS), _] = keywords.collect::<Vec<_>>()[..]
            {
                kept.truncate(start);
            }
        }
        kept.push(token.clone());
    }
    kept
}

/// Without places, since it is not in the script.
fn select_all(table: impl std::fmt::Display) -> DataFusionResult<Statement> {
    let tokens = Source::new(format!("SELECT * FROM {table}")).tokens().unwrap_or_default();
    parse_one(&tokens.into_iter().map(|token| TokenWithSpan::wrap(token.token)).collect::<Vec<_>>())
}

fn copied_rows(copy: &CopyToStatement) -> DataFusionResult<Statement> {
    match &copy.source {
        CopyToSource::Relation(table) => select_all(table),
        CopyToSource::Query(query) => Ok(Statement::Statement(Box::new(Sql::Query(query.clone())))),
    }
}

fn output_of(copy: &CopyToStatement) -> DataFusionResult<Output> {
    if !copy.stored_as.as_ref().is_some_and(|format| format.eq_ignore_ascii_case("DELTA")) {
        return plan_err!(
            "COPY writes a Delta table: end it with STORED AS DELTA. For a CSV file, run the SELECT with --format csv > FILE"
        );
    }
    let text = |value: &Value| value.clone().into_string().unwrap_or_else(|| value.to_string());
    let options = WriteOptions::parse(copy.options.iter().map(|(name, value)| (name.as_str(), text(value))));
    Ok(Output {
        location: copy.target.clone(),
        options: options.map_err(DataFusionError::Plan)?,
        partition_by: copy.partitioned_by.iter().map(|name| column_name(name)).collect(),
    })
}

/// DataFusion's parser leaves the names after PARTITIONED BY as they were written, quotes and all.
pub fn column_name(written: &str) -> String {
    match Source::new(written.to_owned()).tokens().unwrap_or_default().as_slice() {
        [TokenWithSpan { token: Token::Word(word), span }] => {
            IdentNormalizer::new(true).normalize(word.to_ident(*span))
        }
        _ => written.trim_matches('\'').to_owned(),
    }
}
