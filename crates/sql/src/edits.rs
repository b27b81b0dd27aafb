//! MERGE, UPDATE and DELETE become a query that gives their [edits](reweave_tables::Work::Edit):
//!
//! ```sql
//! SELECT place, CASE WHEN matched AND ... THEN 0 ... END, value, value, ... FROM target RIGHT JOIN source ON ...
//! ```
//!
//! So their conditions and values mean what they do in any query, and their join splits hot keys like any other. A value is
//! computed only for the rows that its clause takes. No column of the table is read unless the statement names it.

use datafusion::arrow::datatypes::{DataType, Fields};
use datafusion::common::{Result, TableReference, plan_err};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, cast};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, Ident, Statement as Sql, TableFactor};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use itertools::Itertools;
use reweave_tables::places::PLACE;
use reweave_tables::{Clause, Verb};
use reweave_warehouse::Privilege::{self, Delete, Insert, Update};

use crate::insert::stored_as;
use crate::script::{Output, Query, QueryKind, Target, parse_one, tokens_of};
use crate::syntax::{each_own_expression, identifier, name_among, normalized};
use crate::upkeep::Intent;
use crate::words::Words;

/// What the query calls the table with its places.
pub const TARGET: &str = "__reweave_target";
/// A column that is added to the source, and so is NULL where the join found no row of it.
const IN_SOURCE: &str = "__reweave_in_source";

type Tokens = Vec<TokenWithSpan>;

/// What a clause does. Values are given by their positions among the query's columns.
#[derive(Debug)]
pub enum Action {
    Delete,
    /// If it names no columns, the values are for all of them.
    Assign(Vec<Ident>, Vec<usize>),
    /// Each column gets the source's of the same name.
    Star,
}

#[derive(Debug, Default)]
pub struct Actions {
    list: Vec<Action>,
    /// The number of each value's clause, and its expression. They follow the query's first two columns.
    values: Vec<(usize, Tokens)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Case {
    Matched,
    OnlyInSource,
    OnlyInTarget,
}

pub fn parse(mut words: Words) -> Result<Option<Query>> {
    if words.eat("MERGE") {
        words.eat("INTO");
        return merge(words).map(Some);
    }
    let deletes = words.eat("DELETE");
    if deletes {
        words.expect("FROM")?;
    } else if !words.eat("UPDATE") {
        return Ok(None);
    }
    let ((table, alias), mut actions) = (target(&mut words)?, Actions::default());
    let action = if deletes { Action::Delete } else { actions.set(&mut words, &alias)? };
    if matches!(action, Action::Star) || words.starts_with("FROM") || words.starts_with("USING") {
        return plan_err!("to change a table by the rows of another, write a MERGE or a subquery");
    }
    actions.list.push(action);
    let values = actions.values.iter().flat_map(|(_, value)| fill(", (?)", &[value])).collect_vec();
    let query = format!("SELECT {PLACE}, 0 ? FROM {TARGET} AS ? WHERE (?)");
    let query = fill(&query, &[&named(values), &spelled(&alias), &condition_to_end(words)?]);
    let (verb, needs): (_, &[_]) = if deletes { (Verb::Delete, &[Delete]) } else { (Verb::Update, &[Update]) };
    statement(table, verb, needs, Intent::Edit(actions), &query).map(Some)
}

pub fn statement(
    table: TableReference,
    verb: Verb,
    needs: &'static [Privilege],
    intent: Intent,
    query: &[TokenWithSpan],
) -> Result<Query> {
    let output = Output { options: verb.into(), intent: Some(intent), ..Output::new(Target::Table(table), needs) };
    Ok(Query::new(QueryKind::Rows(parse_one(query)?), Some(output)))
}

/// The condition of a last WHERE, if there is one.
pub fn condition_to_end(mut words: Words) -> Result<Tokens> {
    let condition = if words.eat("WHERE") { words.until(&[])? } else { tokens_of("true") };
    words.expect_end().map(|()| condition)
}

fn merge(mut words: Words) -> Result<Query> {
    let (table, alias) = target(&mut words)?;
    words.expect("USING")?;
    let source = words.until(&["ON"])?;
    let source_alias = spelled(&alias_of(&source)?);
    words.expect("ON")?;
    let on = words.until(&["WHEN"])?;

    let (mut actions, mut cases, mut closed, mut needs) = (Actions::default(), Vec::new(), Vec::new(), Vec::new());
    let mut choice = tokens_of("CASE ");
    while cases.is_empty() || !words.tokens.is_empty() {
        let (case, test) = if words.eat("WHEN MATCHED") {
            (Case::Matched, format!("{PLACE} IS NOT NULL AND {IN_SOURCE} IS NOT NULL"))
        } else if words.eat("WHEN NOT MATCHED BY SOURCE") {
            (Case::OnlyInTarget, format!("{IN_SOURCE} IS NULL"))
        } else if words.eat("WHEN NOT MATCHED BY TARGET") || words.eat("WHEN NOT MATCHED") {
            (Case::OnlyInSource, format!("{PLACE} IS NULL"))
        } else {
            return words.expected("WHEN MATCHED or WHEN NOT MATCHED");
        };
        if closed.contains(&case) {
            return plan_err!("only the last WHEN of its kind may have no condition, since no row gets past it");
        }
        cases.push(case);
        let in_scope = |expression: Tokens| match case {
            Case::Matched => expression,
            Case::OnlyInSource => qualified(expression, &source_alias),
            Case::OnlyInTarget => qualified(expression, &spelled(&alias)),
        };
        let earlier_values = actions.values.len();
        let test = if words.eat("AND") {
            fill(&format!("CASE WHEN {test} THEN (?) ELSE false END"), &[&in_scope(words.until(&["THEN"])?)])
        } else {
            closed.push(case);
            tokens_of(&test)
        };
        words.expect("THEN")?;
        let (action, privilege) = match case {
            _ if words.eat("DO NOTHING") => {
                choice.extend(fill("WHEN ? THEN NULL ", &[&test]));
                continue;
            }
            Case::OnlyInSource => (actions.insert(&mut words, &alias)?, Insert),
            _ if words.eat("DELETE") => (Action::Delete, Delete),
            _ if words.eat("UPDATE") => (actions.set(&mut words, &alias)?, Update),
            _ => return words.expected("UPDATE or DELETE"),
        };
        choice.extend(fill(&format!("WHEN ? THEN {} ", actions.list.len()), &[&test]));
        actions.list.push(action);
        needs.push(privilege);
        for (_, value) in &mut actions.values[earlier_values..] {
            *value = in_scope(std::mem::take(value));
        }
    }
    choice.extend(tokens_of("END"));

    // A column cannot fail, and so needs no guard. Clauses can then share it.
    let values =
        actions.values.iter().flat_map(|(clause, value)| match value.iter().map(|it| &it.token).collect_vec()[..] {
            [Token::Word(_)] | [Token::Word(_), Token::Period, Token::Word(_)] => fill(", (?)", &[value]),
            _ => fill(&format!(", (CASE WHEN ? = {clause} THEN (?) END)"), &[&choice, value]),
        });
    let mut values = named(values.collect());
    if actions.list.iter().any(|action| matches!(action, Action::Star)) {
        values.extend(fill(", ?.*", &[&source_alias]));
    }
    let join = match [Case::OnlyInTarget, Case::OnlyInSource].map(|case| cases.contains(&case)) {
        [true, true] => "FULL",
        [true, false] => "LEFT",
        [false, true] => "RIGHT",
        [false, false] => "INNER",
    };
    let query = format!(
        "SELECT {PLACE}, ? ? FROM {TARGET} AS ? {join} JOIN (SELECT *, true AS {IN_SOURCE} FROM ?) AS ? ON (?)"
    );
    let query = fill(&query, &[&choice, &values, &spelled(&alias), &source, &source_alias, &on]);
    let verb = Verb::Merge { only_inserts: needs.iter().all(|it| *it == Insert) };
    let needs: &[_] = match [Insert, Update, Delete].map(|it| needs.contains(&it)) {
        [_, false, false] => &[Insert],
        [false, true, false] => &[Update],
        [false, false, true] => &[Delete],
        [true, true, false] => &[Insert, Update],
        [true, false, true] => &[Insert, Delete],
        [false, true, true] => &[Update, Delete],
        [true, true, true] => &[Insert, Update, Delete],
    };
    statement(table, verb, needs, Intent::Edit(actions), &query)
}

/// The template, with one of the `parts` for each `?`. Those keep their positions in the script.
pub fn fill(template: &str, parts: &[&[TokenWithSpan]]) -> Tokens {
    template.split('?').map(tokens_of).interleave(parts.iter().map(|part| part.to_vec())).flatten().collect()
}

/// Gives a name to the column before `, (a), (b)` and to each of those, so that none can clash with another.
fn named(values: Tokens) -> Tokens {
    let (mut named, mut depth) = (tokens_of(" AS __reweave_clause"), 0);
    for token in values {
        let is_closing = token.token == Token::RParen;
        depth += i32::from(token.token == Token::LParen) - i32::from(is_closing);
        named.push(token);
        if is_closing && depth == 0 {
            named.extend(tokens_of(&format!(" AS __reweave_value_{}", named.len())));
        }
    }
    named
}

/// Puts the table's name before each bare column, since a clause for rows without a match sees only their own side. Subqueries
/// are left as they are, and an expression that cannot be parsed is reported with the whole query.
fn qualified(expression: Tokens, table: &[TokenWithSpan]) -> Tokens {
    let mut bare = Vec::new();
    if let Ok(Statement::Statement(sql)) = parse_one(&fill("SELECT 1 WHERE (?)", &[&expression]))
        && let Sql::Query(query) = *sql
        && let Some(mut parsed) = query.body.as_select().and_then(|select| select.selection.clone())
    {
        each_own_expression(&mut parsed, |part| {
            if let ast::Expr::Identifier(name) = part {
                bare.push(name.span);
            }
        });
    }
    let with_table = |token: TokenWithSpan| match bare.contains(&token.span) {
        true => fill("?.?", &[table, &[token]]),
        false => vec![token],
    };
    expression.into_iter().flat_map(with_table).collect()
}

fn spelled(name: &Ident) -> Tokens {
    vec![TokenWithSpan::new(Token::make_word(&name.value, name.quote_style), name.span)]
}

/// The table, and what the statement calls it.
fn target(words: &mut Words) -> Result<(TableReference, Ident)> {
    let table = words.table_name()?;
    let is_bare = words.tokens.is_empty() || ["USING", "SET", "WHERE"].iter().any(|word| words.starts_with(word));
    let alias = match words.eat("AS") || !is_bare {
        true => words.parse(|it| it.parse_identifier())?,
        false => identifier(table.table()),
    };
    Ok((table, alias))
}

fn alias_of(source: &[TokenWithSpan]) -> Result<Ident> {
    if let Statement::Statement(sql) = parse_one(&fill("SELECT * FROM ?", &[source]))?
        && let Sql::Query(query) = *sql
        && let Some([only]) = query.body.as_select().map(|select| &select.from[..])
        && only.joins.is_empty()
    {
        match &only.relation {
            TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } => {
                return Ok(alias.name.clone());
            }
            TableFactor::Table { name, .. } => return Ok(identifier(&crate::syntax::last_name(name))),
            TableFactor::Derived { .. } => return Ok(identifier("__reweave_source")),
            _ => {}
        }
    }
    plan_err!("the source of a MERGE is one table, or a query in brackets")
}

/// A column's name, which may follow the table's.
fn assigned_column(words: &mut Words, table: &Ident) -> Result<Ident> {
    let mut column = words.parse(|it| it.parse_identifier())?;
    if normalized(&column) == normalized(table) && words.eat(".") {
        column = words.parse(|it| it.parse_identifier())?;
    }
    if words.starts_with(".") {
        return plan_err!("only a whole column of {} can be assigned, and no field of {column}", table.value);
    }
    Ok(column)
}

impl Actions {
    fn value(&mut self, words: &mut Words) -> Result<usize> {
        self.values.push((self.list.len(), words.until(&[",", "WHEN", "WHERE", "FROM"])?));
        Ok(self.values.len() + 1)
    }

    fn set(&mut self, words: &mut Words, table: &Ident) -> Result<Action> {
        words.expect("SET")?;
        if words.eat("*") {
            return Ok(Action::Star);
        }
        let pairs = words.list(|words| {
            let column = assigned_column(words, table)?;
            words.expect("=")?;
            Ok((column, self.value(words)?))
        });
        let (columns, values) = pairs?.into_iter().unzip();
        Ok(Action::Assign(columns, values))
    }

    fn insert(&mut self, words: &mut Words, table: &Ident) -> Result<Action> {
        words.expect("INSERT")?;
        if words.eat("*") {
            return Ok(Action::Star);
        }
        let has_list = words.starts_with("(");
        let columns = if has_list { words.list_in_brackets(|it| assigned_column(it, table))? } else { Vec::new() };
        words.expect("VALUES")?;
        Ok(Action::Assign(columns, words.list_in_brackets(|words| self.value(words))?))
    }

    /// The edits that the query's `rows` stand for, and the clauses that they refer to. `table` has the table's own columns.
    pub fn bind(&self, rows: LogicalPlan, table: &Fields) -> Result<(LogicalPlan, Vec<Clause>)> {
        if let LogicalPlan::Projection(top) = &rows {
            // The choice of a clause is written out again for each value.
            if top.expr[1].is_volatile() {
                return plan_err!("the condition of a WHEN must not be random: draw the value in the source");
            }
            let mut below = std::iter::successors(Some(&*top.input), |step| match step {
                LogicalPlan::Projection(it) => Some(&*it.input),
                _ => None,
            });
            if below.any(|step| matches!(step, LogicalPlan::Window(_) | LogicalPlan::Unnest(_))) {
                return plan_err!("a window function or unnest cannot be assigned: put it in the source of a MERGE");
            }
        }
        let given = rows.schema().columns();
        let (own, source) = (table.iter().map(|it| it.name().clone()).collect_vec(), &given[self.values.len() + 2..]);
        let position = |written: &Ident| {
            let name = name_among(written, &own)?;
            own.iter().position(|it| *it == name).map_or_else(|| plan_err!("the table has no column {written}"), Ok)
        };
        let namesake = |name: &String| {
            let alike = source.iter().filter(|it| it.name.to_lowercase() == name.to_lowercase());
            alike.exactly_one().or_else(|_| plan_err!("* needs the source to have one column named {name}"))
        };
        let mut kept = vec![Expr::Column(given[0].clone()), cast(Expr::Column(given[1].clone()), DataType::Int64)];
        let mut clauses = Vec::new();
        for action in &self.list {
            let all = (0..own.len()).collect();
            let (columns, values): (Vec<usize>, Vec<_>) = match action {
                Action::Delete => {
                    clauses.push(Clause::Delete);
                    continue;
                }
                Action::Star => (all, own.iter().map(namesake).try_collect()?),
                Action::Assign(names, values) => {
                    let columns = if names.is_empty() { all } else { names.iter().map(position).try_collect()? };
                    (columns, values.iter().map(|&value| &given[value]).collect())
                }
            };
            if columns.len() != values.len() {
                return plan_err!("the INSERT needs {} values, but is given {}", columns.len(), values.len());
            }
            if let Some(&twice) = columns.iter().duplicates().next() {
                return plan_err!("the column {} is given twice", own[twice]);
            }
            let pairs = columns.into_iter().zip(values).map(|(column, value)| {
                let value = stored_as(Expr::Column(value.clone()), &rows, table[column].data_type());
                let known = kept.iter().position(|it| *it == value);
                kept.extend(known.is_none().then_some(value));
                (column, known.unwrap_or(kept.len() - 1))
            });
            clauses.push(Clause::Assign(pairs.collect()));
        }
        let kept = kept.into_iter().enumerate().map(|(position, value)| value.alias(format!("edit_{position}")));
        let edits = LogicalPlanBuilder::from(rows).filter(Expr::Column(given[1].clone()).is_not_null())?;
        Ok((edits.project(kept)?.build()?, clauses))
    }
}
