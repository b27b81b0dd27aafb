//! MERGE, UPDATE and DELETE become a query that gives their [edits](reweave_tables::Work::Edit). It is [parsed](parse) as
//!
//! ```sql
//! SELECT place, is_in_source, condition, value, value, ... FROM target RIGHT JOIN source ON ...
//! ```
//!
//! So their conditions and values mean what they do in any query, and their join splits hot keys like any other. No column of the
//! table is read unless the statement names it. Once planned, that list is taken apart: one step chooses each row's clause, and
//! the next computes the values.
//!
//! Invariant: a row's clause is chosen once, and a value is computed only for the rows that its clause takes.

mod parse;

use std::collections::HashMap;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::{Case, Expr, LogicalPlan, LogicalPlanBuilder, Projection, lit, when};
use datafusion::sql::sqlparser::ast::Ident;
use itertools::Itertools;
pub use parse::{condition_to_end, parse, statement};
use reweave_tables::Clause;

use crate::desugar::Declared;
use crate::fixes::copied_ctes::outer_columns;
use crate::plans::columns_of;
use crate::stored::stored_as;
use crate::syntax::{Output, differ_only_in_case};
use crate::target::TargetColumns;

/// What the query calls the table with its places.
pub const TARGET: &str = "__ǂtarget";
const CLAUSE: &str = "__ǂclause";

/// The clauses of a statement. Conditions and values are given by their positions in its query's list.
#[derive(Debug)]
pub struct Actions {
    whens: Vec<When>,
    /// Where the source's columns start in that list. They are there only if a clause has a `*`.
    start_of_source: usize,
}

#[derive(Debug)]
struct When {
    rows: Rows,
    condition: Option<usize>,
    action: Action,
}

/// The rows that a clause is for.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rows {
    /// Those that the WHERE of an UPDATE or a DELETE leaves.
    All,
    Matched,
    OnlyInSource,
    OnlyInTarget,
}

#[derive(Debug, PartialEq)]
enum Action {
    Nothing,
    Delete,
    /// If it names no columns, the values are for all of them.
    Assign(Vec<Ident>, Vec<usize>),
    /// Each column gets the source's of the same name.
    Star,
}

impl Actions {
    /// The edits that the planned `query` stands for, and the clauses that they refer to.
    pub fn bind(&self, query: LogicalPlan, table: &TargetColumns) -> Result<(LogicalPlan, Vec<Clause>)> {
        let (list, rows) = taken_apart(query, self.start_of_source)?;
        self.whens.iter().try_for_each(|it| it.check(&list, &rows))?;
        let clause = Expr::Column(Column::from_name(CLAUSE));
        let with_clause = columns_of(rows.schema()).chain([self.choice(&list)?.alias(CLAUSE)]).collect();
        let rows = LogicalPlan::Projection(Projection::try_new(with_clause, rows.into())?);
        let rows = LogicalPlanBuilder::from(rows).filter(clause.clone().is_not_null())?.build()?;

        let (mut kept, mut clauses) = (vec![list[0].clone(), clause.clone()], Vec::<Clause>::new());
        let actions = self.whens.iter().map(|it| &it.action).filter(|it| **it != Action::Nothing).collect_vec();
        for action in &actions {
            // Clauses with a `*` share their values.
            let alike = actions.iter().positions(|other| other == action).collect_vec();
            if let Some(earlier) = clauses.get(alike[0]) {
                clauses.push(earlier.clone());
                continue;
            }
            let is_taken = clause.clone().in_list(alike.iter().map(|&it| lit(it as i64)).collect(), false);
            let mut pairs = Vec::new();
            for (column, value) in self.assignments(action, &list, table)? {
                let value = stored_as(value, &rows, table.stored[column].data_type());
                pairs.push((column, kept.len()));
                kept.push(match value {
                    Expr::Column(_) => value,
                    _ if self.whens[0].rows == Rows::All => value,
                    _ => when(is_taken.clone(), value).end()?,
                });
            }
            clauses.push(if **action == Action::Delete { Clause::Delete } else { Clause::Assign(pairs) });
        }
        let kept = kept.into_iter().enumerate().map(|(position, value)| value.alias(format!("edit_{position}")));
        Ok((LogicalPlan::Projection(Projection::try_new(kept.collect(), rows.into())?), clauses))
    }

    /// The number of a row's clause, among those that do something, or NULL.
    fn choice(&self, list: &[Expr]) -> Result<Expr> {
        let (mut numbers, mut branches) = (0_i64.., Vec::new());
        for When { rows, condition, action } in &self.whens {
            let (place, in_source) = (list[0].clone(), list[1].clone());
            let test = match rows {
                Rows::All => return Ok(lit(0_i64)),
                Rows::Matched => place.is_not_null().and(in_source.is_not_null()),
                Rows::OnlyInSource => place.is_null(),
                Rows::OnlyInTarget => place.is_not_null().and(in_source.is_null()),
            };
            let test = match *condition {
                Some(condition) => when(test, list[condition].clone().is_true()).otherwise(lit(false))?,
                None => test,
            };
            let number = if *action == Action::Nothing { None } else { numbers.next() };
            branches.push((test.into(), lit(ScalarValue::Int64(number)).into()));
        }
        Ok(Expr::Case(Case::new(None, branches, None)))
    }

    /// Each column that the action assigns, with its value.
    fn assignments(&self, action: &Action, list: &[Expr], table: &TargetColumns) -> Result<Vec<(usize, Expr)>> {
        let namesake = |column: usize| {
            let (name, source) = (table.stored[column].name(), &list[self.start_of_source..]);
            match source.iter().filter(|it| differ_only_in_case(&it.qualified_name().1, name)).exactly_one() {
                Ok(value) => Ok((column, value.clone())),
                Err(_) => plan_err!("* needs the source to have one column named {name}"),
            }
        };
        let (columns, values) = match action {
            Action::Nothing | Action::Delete => return Ok(Vec::new()),
            Action::Star => return table.unlisted()?.into_iter().sorted().map(namesake).collect(),
            Action::Assign(names, values) if names.is_empty() => (table.unlisted()?, values),
            Action::Assign(names, values) => (names.iter().map(|it| table.position(it)).try_collect()?, values),
        };
        if columns.len() != values.len() {
            return plan_err!("the INSERT needs {} values, but is given {}", columns.len(), values.len());
        }
        if let Some(&twice) = columns.iter().duplicates().next() {
            return plan_err!("the column {} is given twice", table.stored[twice].name());
        }
        Ok(columns.into_iter().zip(values.iter().map(|&value| list[value].clone())).collect())
    }
}

/// If this is the list of a MERGE, refuses a `*` that has two of the source's columns to choose from. Once it is planned, the
/// second has another name: one of the `numbered`, or one such as `n:1`.
pub fn refuse_namesakes(list: &[Output], numbered: &HashMap<String, String>, tables: &dyn Declared) -> Result<()> {
    if list.first().is_none_or(|it| it.name != name_of_item(0)) {
        return Ok(());
    }
    let columns = tables.column_names(&vec![Ident::new(TARGET)].into())?;
    let written = list.iter().map(|it| match it.name.rsplit_once(':') {
        Some((name, number)) if number.parse::<u32>().is_ok() && !columns.contains(&it.name) => name,
        _ => numbered.get(&it.name).unwrap_or(&it.name),
    });
    match written.duplicates().find(|name| columns.iter().any(|it| differ_only_in_case(it, name))) {
        Some(name) => plan_err!("* needs the source to have one column named {name}"),
        None => Ok(()),
    }
}

/// The query's list, and the rows that it is computed from. It was written with so many `items` before any `*`.
fn taken_apart(query: LogicalPlan, items: usize) -> Result<(Vec<Expr>, LogicalPlan)> {
    // The unnest of a struct becomes an item for each field.
    let is_as_written =
        query.schema().fields().iter().take(items).map(|it| it.name().clone()).eq((0..items).map(name_of_item));
    match &query {
        LogicalPlan::Projection(top)
            if is_as_written
                && !matches!(below_projections(&query), LogicalPlan::Window(_) | LogicalPlan::Unnest(_)) =>
        {
            Ok((top.expr.iter().cloned().map(Expr::unalias).collect(), (*top.input).clone()))
        }
        _ => plan_err!("a window function or unnest cannot be assigned: put it in the source of a MERGE"),
    }
}

fn name_of_item(position: usize) -> String {
    format!("__ǂvalue_{position}")
}

fn below_projections(rows: &LogicalPlan) -> &LogicalPlan {
    if let LogicalPlan::Projection(step) = rows { below_projections(&step.input) } else { rows }
}

impl When {
    fn check(&self, list: &[Expr], rows: &LogicalPlan) -> Result<()> {
        if self.condition.is_some_and(|condition| list[condition].is_volatile()) {
            return plan_err!("the condition of a WHEN must not be random: draw the value in the source");
        }
        let (absent, words) = match (self.rows, below_projections(rows)) {
            (Rows::OnlyInSource, LogicalPlan::Join(join)) => (&join.left, "WHEN NOT MATCHED has no row of the table"),
            (Rows::OnlyInTarget, LogicalPlan::Join(join)) => {
                (&join.right, "WHEN NOT MATCHED BY SOURCE has no row of the source")
            }
            _ => return Ok(()),
        };
        let values = if let Action::Assign(_, values) = &self.action { &values[..] } else { &[] };
        for &at in values.iter().chain(&self.condition) {
            if let Some(column) = use_of(absent.schema(), &list[at])? {
                return plan_err!("{words}, so it cannot use {column}");
            }
        }
        Ok(())
    }
}

/// One of these columns that the value uses, by itself or in a subquery.
fn use_of(columns: &DFSchema, value: &Expr) -> Result<Option<Column>> {
    use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
    let mut used = Vec::new();
    value.apply(|part| {
        match part {
            Expr::Column(column) => used.push(column.clone()),
            Expr::ScalarSubquery(subquery)
            | Expr::Exists(Exists { subquery, .. })
            | Expr::InSubquery(InSubquery { subquery, .. })
            | Expr::SetComparison(SetComparison { subquery, .. }) => {
                used.extend(outer_columns(&subquery.subquery)?.into_iter().sorted())
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(used.into_iter().find(|it| columns.has_column(it)))
}
