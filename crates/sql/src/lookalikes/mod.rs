//! Keeps [lookalikes](reweave_functions::lookalikes), which are inferred text that looks like numbers, dates or times,
//! from going by the alphabet.
//!
//! [`lineage`] finds where they are used. [`comparisons`] then checks what compares them within a row, [`orders`]
//! what orders rows by them, [`groups`] what groups rows by them, and [`spellings`] what expects them in SQL's spelling.
//! [`calls`] lists the uses that are safe, and checks or refuses every other. [`confirmations`] has each row confirm
//! the reading that those checks rely on. A plan whose tables have no lookalike is left as it is.

mod calls;
mod comparisons;
mod confirmations;
mod declared;
mod groups;
mod lineage;
mod orders;
mod spellings;

use std::collections::{HashMap, HashSet};

use comparisons::Checker;
use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::{find_out_reference_exprs, merge_schema};
use datafusion::logical_expr::{Expr, FetchType, LogicalPlan, RecursiveQuery, SkipType};
use itertools::Itertools;
use lineage::{Lineage, Marks, as_spelled_in, inside, text_of, within};
use reweave_functions::lookalikes::{Lookalike, is_hidden, stored};
use reweave_tables::{Clause, Format, Table};

use crate::edits;
use crate::plans::find_node;
use crate::scan::{Pinned, for_each_scan, scanned_table};
use crate::scope::Scope;

/// Adds the checks. Types must have been coerced, and subqueries turned into joins.
pub fn check(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let is_target =
        |node: &LogicalPlan| Ok(matches!(node, LogicalPlan::TableScan(it) if it.table_name.table() == edits::TARGET));
    let is_edit = find_node(&plan, is_target)?.is_some();
    if !has_lookalikes(&plan) && !is_edit {
        return Ok(plan);
    }
    let plan = Walk { is_edit, ..Walk::new(&plan, state)? }.visit(plan)?.0;
    let premises = confirmations::premises_of(&plan)?;
    confirmations::add(plan, &premises, |_| true)
}

/// For a write that notes the readings of its columns. The rows that would refute one may not be among those that it stores.
pub fn confirm_notes(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let columns = in_columns(&plan, state)?;
    let premises = columns.iter().flatten().map(Lookalike::premise).collect_vec();
    // What a table holds was confirmed as it was written.
    confirmations::add(plan, &premises, |table| table.layout.format != Format::Delta)
}

/// The lookalikes in each of the plan's columns.
fn in_columns(plan: &LogicalPlan, state: &SessionState) -> Result<Vec<Marks>> {
    if !has_lookalikes(plan) {
        return Ok(vec![Marks::new(); plan.schema().fields().len()]);
    }
    Ok(Walk { adds_checks: false, ..Walk::new(plan, state)? }.visit(plan.clone())?.1)
}

/// A table that stands in for the rows, whose columns it calls as in `fields`.
pub fn stand_in(fields: Vec<Field>, rows: &LogicalPlan, state: &SessionState) -> Result<Table> {
    let lookalikes =
        fields.iter().zip(in_columns(rows, state)?).flat_map(|(field, marks)| within(marks, field.name())).collect();
    let mut table = Table::without_rows(fields);
    table.lookalikes = lookalikes;
    Ok(table)
}

/// The columns that a COPY offers to its table. One, or a part of one, that is text only for want of any value fits every type, as NULL
/// does. Should it have a value after all, that is stored exactly or fails the job.
pub fn offered_columns(plan: &LogicalPlan, state: &SessionState) -> Result<Schema> {
    let columns = plan.schema().fields().iter().zip(in_columns(plan, state)?).map(|(field, marks)| {
        with_leaves(field, &marks, |own, marks| match marks {
            [only] if only.is_untyped() && own.is_string() => Some(DataType::Null),
            _ => None,
        })
    });
    Ok(Schema::new(columns.collect_vec()))
}

/// The field with the types that `retype` gives to it, or to the values in its lists and structs, by their marks.
fn with_leaves(field: &Field, marks: &[Lookalike], retype: fn(&DataType, &[Lookalike]) -> Option<DataType>) -> Field {
    field.clone().with_data_type(match field.data_type() {
        DataType::List(item) => DataType::List(with_leaves(item, marks, retype).into()),
        DataType::Struct(fields) => {
            DataType::Struct(fields.iter().map(|it| with_leaves(it, &inside(marks, it.name()), retype)).collect())
        }
        own => return retype(own, marks).map_or_else(|| field.clone(), |it| Field::new(field.name(), it, true)),
    })
}

/// The columns that a statement writes, with the notes for [`stored`] lookalikes in their schema's metadata. Those are found
/// in the query as it was written, since the optimizer drops the cast by which a script says that it means text, and the
/// scan under a `LIMIT 0`.
pub fn with_notes(columns: Schema, scope: &Scope, tables: &Pinned) -> crate::Result<Schema> {
    // Each column, with those of the query that fill it.
    let sources: HashMap<usize, Vec<usize>> = match scope.clauses.get() {
        Some(clauses) => {
            let pairs = clauses.iter().flat_map(|it| if let Clause::Assign(pairs) = it { &pairs[..] } else { &[] });
            pairs.copied().into_group_map()
        }
        None if tables.contains_key(edits::TARGET) => HashMap::new(),
        None => (0..columns.fields().len()).map(|at| (at, vec![at])).collect(),
    };
    if sources.is_empty() || tables.values().all(|table| table.lookalikes.is_empty()) {
        return Ok(columns);
    }
    let marks = in_columns(&scope.plan_query(tables)?, scope.state).map_err(|it| scope.diagnose(&it))?;
    let notes = sources.into_iter().filter_map(|(column, values)| {
        let field = columns.fields().get(column)?;
        let marks = values.iter().filter_map(|&at| marks.get(at)).flatten();
        // That is how text without any value is [offered](offered_columns).
        let field = with_leaves(field, &[], |own, _| own.is_null().then_some(DataType::Utf8));
        let marks = marks.filter_map(|it| as_spelled_in(field.data_type(), it.clone()));
        Some((field.name().clone(), stored::note(marks.collect())?))
    });
    let notes = notes.collect();
    Ok(reweave_tables::with_notes(columns, &notes))
}

fn has_lookalikes(plan: &LogicalPlan) -> bool {
    let mut is_found = false;
    for_each_scan(plan, |table, _| is_found |= !table.lookalikes.is_empty());
    is_found
}

#[derive(Clone)]
struct Walk<'a> {
    state: &'a SessionState,
    adds_checks: bool,
    /// Then [`declared`] text is checked too.
    is_edit: bool,
    /// The texts that the query has as constants.
    mentioned: HashSet<String>,
    /// The marks of the rows of each recursive query that is being visited.
    work_tables: HashMap<String, Vec<Marks>>,
    /// The latest marks of each column, for a subquery that has not yet become a join.
    outer: HashMap<Column, Marks>,
    /// How many of the next operator's first rows a LIMIT takes.
    wanted: Option<usize>,
}

impl<'a> Walk<'a> {
    fn new(plan: &LogicalPlan, state: &'a SessionState) -> Result<Self> {
        let mut mentioned = HashSet::new();
        plan.apply_with_subqueries(|node| {
            node.apply_expressions(|expression| {
                expression.apply(|part| {
                    mentioned.extend(text_of(part).map(String::from));
                    Ok(TreeNodeRecursion::Continue)
                })
            })
        })?;
        Ok(Walk {
            state,
            adds_checks: true,
            is_edit: false,
            mentioned,
            work_tables: HashMap::new(),
            outer: HashMap::new(),
            wanted: None,
        })
    }

    fn visit(&mut self, node: LogicalPlan) -> Result<(LogicalPlan, Vec<Marks>)> {
        let enclosing = self.work_tables.clone();
        if let LogicalPlan::RecursiveQuery(query) = &node {
            let marks = self.marks_of_rounds(query)?;
            self.work_tables.insert(query.name.clone(), marks);
        }
        let (mut inputs, mut columns, mut subqueries) = (Vec::new(), HashMap::new(), HashMap::new());
        let wanted = self.wanted.take();
        let wanted_below = match &node {
            LogicalPlan::Limit(limit) => match (limit.get_skip_type(), limit.get_fetch_type()) {
                (Ok(SkipType::Literal(skip)), Ok(FetchType::Literal(Some(fetch @ 1..)))) => skip.checked_add(fetch),
                _ => None,
            },
            LogicalPlan::Projection(_) => wanted,
            _ => None,
        };
        let node = node.map_children(|input| {
            self.wanted = wanted_below;
            let names = input.schema().columns();
            let (input, marks) = self.visit(input)?;
            self.outer.extend(names.iter().cloned().zip(marks.clone()).filter(|_| !self.adds_checks));
            columns.extend(names.into_iter().zip(marks.clone()).filter(|(_, marks)| !marks.is_empty()));
            inputs.push(marks);
            Ok(Transformed::yes(input))
        })?;
        self.work_tables = enclosing;
        let node = node.data.map_subqueries(|subquery| {
            let (subquery, marks) = self.visit(subquery)?;
            if let (LogicalPlan::Subquery(subquery), Some(marks @ [_, ..])) =
                (&subquery, marks.first().map(Vec::as_slice))
            {
                subqueries.insert(subquery.clone(), marks.to_vec());
            }
            Ok(Transformed::yes(subquery))
        })?;
        let node = node.data;
        for reference in node.expressions().iter().flat_map(find_out_reference_exprs) {
            if let Expr::OuterReferenceColumn(_, column) = reference
                && let Some(marks) = self.outer.get(&column)
            {
                columns.entry(column).or_insert_with(|| marks.clone());
            }
        }
        let lineage = Lineage { schema: merge_schema(&node.inputs()), columns, subqueries };
        let mut marks = match &node {
            LogicalPlan::TableScan(scan)
                if scanned_table(scan).is_none()
                    && let Some(marks) = self.work_tables.get(scan.table_name.table()) =>
            {
                marks.clone()
            }
            _ => lineage.of_columns(&node, &inputs)?,
        };
        if matches!(node, LogicalPlan::TableScan(_))
            && self.mentioned.iter().any(|it| is_hidden(it) || it.starts_with("#%"))
        {
            marks.iter_mut().flatten().for_each(|it| it.expects_hidden = true);
        }
        let checker = Checker { lineage, state: self.state, mentioned: &self.mentioned };
        let node = if self.adds_checks && self.is_edit { declared::check(node, &checker.lineage)? } else { node };
        if !self.adds_checks || checker.lineage.columns.is_empty() && checker.lineage.subqueries.is_empty() {
            return Ok((node, marks));
        }
        let keys = groups::keys_of(&node)?;
        let node = orders::check(groups::check_input(checker.in_operator(node)?, &checker)?, wanted, &checker)?;
        Ok((groups::check_output(node, &marks[..keys])?, marks))
    }

    /// The marks that the rows of any round may have. Each round may hand one on to another column.
    fn marks_of_rounds(&self, query: &RecursiveQuery) -> Result<Vec<Marks>> {
        let mut walk = Walk { adds_checks: false, ..self.clone() };
        let mut marks = walk.visit((*query.static_term).clone())?.1;
        loop {
            let before = marks.clone();
            walk.work_tables.insert(query.name.clone(), marks.clone());
            for (known, mut found) in marks.iter_mut().zip(walk.visit((*query.recursive_term).clone())?.1) {
                // An edited text has a longer name in each round.
                found.retain(|new| {
                    !known.iter().any(|it| (&it.path, it.kind, &it.readings) == (&new.path, new.kind, &new.readings))
                });
                known.extend(found);
            }
            if marks == before {
                return Ok(marks);
            }
        }
    }
}
