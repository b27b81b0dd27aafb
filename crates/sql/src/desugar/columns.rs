//! Works out the names of the columns in each FROM, for the steps that must know what a bare name means.
//!
//! DataFusion finds them only as it plans, which is too late to change the syntax. No types are needed here, and a
//! mistake in the query is left for planning to report.

use datafusion::common::Result;
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, JoinConstraint, ObjectName, OrderBy, Query, Select, SelectItem, SetExpr, SetQuantifier, TableAlias,
    TableFactor, TableWithJoins, VisitMut,
};
use itertools::Itertools;

use crate::fixes::using_joins::{self, Sides};
use crate::fixes::{group_by_keys, order_by_names, star_options, unnamed_subqueries};
use crate::syntax::{Names, each_own_expression, normalized};

/// The columns of a table or view. An unknown one has none.
pub type Declared<'a> = &'a dyn Fn(&ObjectName) -> Vec<String>;

/// Returns the names of the query's columns.
pub fn resolve(query: &mut Query, declared: Declared) -> Result<Vec<String>> {
    Walk { declared, named: Vec::new(), open: Vec::new() }.query(query, None)
}

struct Walk<'a> {
    declared: Declared<'a>,
    /// The WITH queries in sight, and their columns.
    named: Vec<(String, Vec<String>)>,
    /// The SELECTs that a name may come from, innermost last.
    open: Vec<Names>,
}

impl Walk<'_> {
    /// Returns the names of the query's columns. If it is recursive, its name is `itself`, which is defined after its
    /// first branch.
    fn query(&mut self, query: &mut Query, itself: Option<&TableAlias>) -> Result<Vec<String>> {
        let outside = self.named.len();
        if let Some(with) = &mut query.with {
            for named in &mut with.cte_tables {
                let columns = self.query(&mut named.query, with.recursive.then_some(&named.alias))?;
                self.define(&named.alias, columns);
            }
        }
        let columns = self.body(&mut query.body, &mut query.order_by, itself);
        self.named.truncate(outside);
        columns
    }

    fn define(&mut self, alias: &TableAlias, columns: Vec<String>) {
        self.named.push((normalized(&alias.name), renamed(columns, Some(alias))));
    }

    fn body(
        &mut self,
        body: &mut SetExpr,
        order: &mut Option<OrderBy>,
        itself: Option<&TableAlias>,
    ) -> Result<Vec<String>> {
        match body {
            SetExpr::Select(select) => self.select(select, order),
            SetExpr::Query(query) => self.query(query, itself),
            SetExpr::SetOperation { left, right, set_quantifier, .. } => {
                use SetQuantifier::{AllByName, ByName, DistinctByName};
                let first = self.body(left, &mut None, None)?;
                itself.into_iter().for_each(|alias| self.define(alias, first.clone()));
                let mut second = self.body(right, &mut None, None)?;
                second.retain(|_| matches!(set_quantifier, ByName | AllByName | DistinctByName));
                Ok([first, second].concat())
            }
            SetExpr::Values(values) => {
                self.expressions(values, Names::new())?;
                Ok((1..=values.rows.first().map_or(0, |row| row.len())).map(|n| format!("column{n}")).collect())
            }
            _ => Ok(Vec::new()),
        }
    }

    fn select(&mut self, select: &mut Select, order: &mut Option<OrderBy>) -> Result<Vec<String>> {
        let mut from = std::mem::take(&mut select.from);
        let mut sides = Sides::new(from.iter_mut().any(using_joins::shares_columns));
        from.iter_mut().try_for_each(|tables| self.joins(tables, &mut sides))?;
        star_options::check(&sides, &mut select.projection)?;
        let outputs = sides.outputs(&select.projection);
        let mut names = sides.names(0);
        group_by_keys::name_positions(select, &names)?;
        let moved = order_by_names::move_keys(select, order, &names, &outputs);

        // An alias comes after the input in most clauses, and before it in ORDER BY and DISTINCT ON.
        let mut sorted_names = names.clone();
        for item in &select.projection {
            if let SelectItem::ExprWithAlias { alias, .. } = item {
                names.entry(normalized(alias)).or_default();
                sorted_names.insert(normalized(alias), None);
            }
        }
        let mut distinct = select.distinct.take();
        if !matches!(distinct, Some(Distinct::On(_))) {
            sorted_names.extend(outputs.iter().map(|name| (name.clone(), None)));
        }
        self.expressions(&mut distinct, sorted_names.clone())?;
        self.expressions(order, sorted_names)?;
        sides.name_shared_items(&mut select.projection);
        self.expressions(select, names)?;
        sides.write_out_stars(&mut select.projection)?;
        (select.from, select.distinct) = (from, distinct);
        order_by_names::hide(select, moved)?;
        Ok(outputs)
    }

    fn joins(&mut self, tables: &mut TableWithJoins, sides: &mut Sides) -> Result<()> {
        let left = self.table(&mut tables.relation, sides)?;
        for join in &mut tables.joins {
            let right = self.table(&mut join.relation, sides)?;
            let Some((kind, constraint)) = using_joins::parts_of(&mut join.join_operator) else { continue };
            if let JoinConstraint::On(condition) = constraint {
                self.expressions(condition, sides.names(left))?;
            }
            sides.join(left, right, kind, constraint)?;
        }
        Ok(())
    }

    /// Returns its position among the `sides`, or that of the first table in its brackets.
    fn table(&mut self, table: &mut TableFactor, sides: &mut Sides) -> Result<usize> {
        let position = sides.count();
        let is_subquery = matches!(table, TableFactor::Derived { .. });
        let (columns, alias, own_name) = match table {
            TableFactor::NestedJoin { table_with_joins, .. } => {
                return self.joins(table_with_joins, sides).map(|()| position);
            }
            TableFactor::Table { name, args: None, alias, .. } => {
                (self.columns_of(name), alias, name.0.last().and_then(|last| last.as_ident()).cloned())
            }
            // These are `range` and `generate_series`.
            TableFactor::Table { alias, .. } | TableFactor::Function { alias, .. } => {
                (vec!["value".into()], alias, None)
            }
            TableFactor::Derived { subquery, lateral, alias, .. } => {
                self.open.push(if *lateral { sides.names(0) } else { Names::new() });
                let columns = self.query(subquery, None)?;
                self.open.pop();
                (columns, alias, None)
            }
            TableFactor::UNNEST { array_exprs, alias, .. } => {
                self.expressions(array_exprs, sides.names(0))?;
                (Vec::new(), alias, None)
            }
            _ => return Ok(position),
        };
        let name = alias.as_ref().map(|alias| alias.name.clone()).or(own_name).unwrap_or_else(|| {
            let name = unnamed_subqueries::name_for(position);
            let given = TableAlias { explicit: true, name: name.clone(), columns: Vec::new(), at: None };
            *alias = (sides.are_written_out || is_subquery).then_some(given);
            name
        });
        sides.add(name, renamed(columns, alias.as_ref()));
        Ok(position)
    }

    fn columns_of(&self, table: &ObjectName) -> Vec<String> {
        let name = table.0.iter().filter_map(|part| part.as_ident()).map(normalized).join(".");
        let named = self.named.iter().rfind(|(known, _)| *known == name);
        named.map_or_else(|| (self.declared)(table), |(_, columns)| columns.clone())
    }

    /// Writes out the shared columns in `tree`, and walks its subqueries.
    fn expressions(&mut self, tree: &mut impl VisitMut, names: Names) -> Result<()> {
        self.open.push(names);
        let mut outcome = Ok(());
        each_own_expression(tree, |part| match part {
            Expr::Identifier(name) => {
                let name = normalized(name);
                if let Some(Some(value)) = self.open.iter().rev().find_map(|names| names.get(&name)) {
                    *part = value.clone();
                }
            }
            Expr::Subquery(subquery) | Expr::Exists { subquery, .. } | Expr::InSubquery { subquery, .. }
                if outcome.is_ok() =>
            {
                outcome = self.query(subquery, None).map(drop)
            }
            _ => {}
        });
        self.open.pop();
        outcome
    }
}

fn renamed(columns: Vec<String>, alias: Option<&TableAlias>) -> Vec<String> {
    match alias {
        Some(alias) if !alias.columns.is_empty() => alias.columns.iter().map(|it| normalized(&it.name)).collect(),
        _ => columns.into_iter().unique().collect(),
    }
}
