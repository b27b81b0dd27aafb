//! Binds every name in a query to its table, so that DataFusion has none to look for.
//!
//! Its own search takes `orders` for `archive.orders`, and goes on to an outer query if a name is ambiguous. Here each
//! column is written as `table.column`, and tables that could be confused get aliases that differ. Only an `unnest`
//! needs a type, and a name that is not found is left for planning to report.

use std::collections::{HashMap, HashSet};

use datafusion::common::{Result, TableReference, plan_err};
use datafusion::sql::planner::object_name_to_table_reference;
use datafusion::sql::sqlparser::ast::{
    CastKind, Cte, Distinct, Expr, Ident, JoinConstraint, ObjectName, ObjectNamePart, OrderBy, Query, Select,
    SelectItem, SelectItemQualifiedWildcardKind as Qualifier, SetExpr, SetOperator, TableAlias, TableAliasColumnDef,
    TableFactor, TableWithJoins, VisitMut,
};
use itertools::Itertools;

use super::links::may_link_rows;
use super::sight::{Level, Sight, Table, field};
use super::{earlier_aliases, two_cases};
use crate::dialect::division::as_written;
use crate::fixes::duplicate_names::{self, Branch, Item};
use crate::fixes::using_joins::{self, Sides};
use crate::fixes::{
    constant_keys, group_by_keys, order_by_names, qualify_without_window, star_options, unnamed_subqueries,
    unnested_structs,
};
use crate::own_names::MARK;
use crate::syntax::{
    Naming, Output, bare_name, column_name, differ_only_in_case, each_own_expression, identifier, is_by_name,
    last_name, normalized, query_of, select_from, text_of, unbracketed, with_subquery,
};
use crate::{Dialect, asof, edits, file_names, time_travel};

/// What binding must be told about a statement's tables and views.
pub trait Declared {
    /// That of the statement.
    fn dialect(&self) -> Dialect;

    /// An unknown table has no columns.
    fn column_names(&self, table: &ObjectName) -> Result<Vec<String>>;

    /// The fields of the query's column, if it can be planned and that is a struct. The query stands for the `unnest`
    /// that has this `number` in the statement.
    fn field_names(&self, number: usize, query: Query) -> Option<Vec<String>>;
}

/// Returns the names of the query's columns. They are only shown if it `is_result`.
///
/// A table may share its name with one further out, unless a subquery reads that one, which a first walk finds out. To
/// rename every such table would hide from the stage planner that two parts of a query are the same.
pub fn resolve(query: &mut Query, declared: &dyn Declared, is_result: bool) -> Result<Vec<String>> {
    let walk = |query: &mut Query, reserved, hidden| {
        let mut walk = Walk {
            declared,
            named: Vec::new(),
            sight: Sight { dialect: declared.dialect(), ..Sight::default() },
            reserved,
            hidden,
            renamed: 0,
            unnests: 0,
            numbered: HashMap::new(),
            is_result,
        };
        walk.query(query, None, Branch::Alone).map(|columns| (columns, walk.sight))
    };
    let (_, seen) = walk(&mut query.clone(), HashSet::new(), HashSet::new())?;
    Ok(walk(query, seen.read_from_inside, seen.hidden_by_columns)?.0)
}

struct Walk<'a> {
    declared: &'a dyn Declared,
    /// The WITH queries in sight.
    named: Vec<Named>,
    sight: Sight,
    /// The aliases that no table may take from one further out.
    reserved: HashSet<Ident>,
    /// The aliases that no table may have at all.
    hidden: HashSet<Ident>,
    /// How many tables have been given another alias.
    renamed: usize,
    /// How many calls of `unnest` have been looked at.
    unnests: usize,
    /// By the name that a column was given, the one that it had to leave to a namesake.
    numbered: HashMap<String, String>,
    /// Whether the names of the columns are only shown. Otherwise a query may look for them.
    is_result: bool,
}

struct Named {
    name: String,
    columns: Vec<String>,
    /// With its names bound, and under the name that DataFusion is given. Inside a recursion, this is only its first branch.
    definition: Cte,
}

impl Walk<'_> {
    /// Returns the names of the query's columns. If it is recursive, its name is `itself`, which is defined after its
    /// first branch.
    fn query(&mut self, query: &mut Query, itself: Option<&Cte>, branch: Branch) -> Result<Vec<String>> {
        let outside = self.named.len();
        if let Some(with) = &mut query.with {
            if let Some(name) = with.cte_tables.iter().map(|it| normalized(&it.alias.name)).duplicates().next() {
                return plan_err!("this WITH has two queries named {name}");
            }
            for named in &mut with.cte_tables {
                let itself = with.recursive.then(|| named.clone());
                let columns =
                    self.as_table(Some(&named.alias), |walk| walk.query(&mut named.query, itself.as_ref(), branch))?;
                name_the_rest(&mut named.alias, &columns);
                // In brackets, DataFusion takes a query for no recursion, whichever WITH it is later put in.
                let query = if with.recursive {
                    named.query.clone()
                } else {
                    query_of(SetExpr::Query(named.query.clone())).into()
                };
                named.alias.name = self.define(Cte { query, ..named.clone() }, columns);
            }
        }
        let columns = match &mut *query.body {
            SetExpr::Select(select) => self.select(select, &mut query.order_by, branch)?,
            body => {
                let keys = order_by_names::keys(&mut query.order_by);
                let positions = keys.iter().map(|key| order_by_names::position_in_branch(&key.expr, body)).collect();
                let columns = self.body(body, itself, branch)?;
                for name in keys.iter_mut().flat_map(|key| two_cases::bare_names(&mut key.expr, &[])) {
                    two_cases::only_name(&name, &columns, self.sight.dialect)?;
                }
                order_by_names::keep_to_result(keys, positions, &columns)?;
                order_by_names::spell_out_all(&mut query.order_by, columns.len());
                self.expressions(&mut query.order_by, &mut Level { aliases: columns.clone(), ..Level::default() })?;
                columns
            }
        };
        self.expressions(&mut query.limit_clause, &mut Level::default())?;
        self.named.truncate(outside);
        Ok(columns)
    }

    /// Walks a query whose columns another finds by their names, unless its alias gives them others.
    fn as_table<T>(&mut self, alias: Option<&TableAlias>, walk: impl FnOnce(&mut Self) -> T) -> T {
        let was_result = std::mem::replace(&mut self.is_result, alias.is_some_and(|it| !it.columns.is_empty()));
        let outcome = walk(self);
        self.is_result = was_result;
        outcome
    }

    /// Returns the name that DataFusion is given. It lets no WITH query hide another, and reads a name's text again as SQL.
    fn define(&mut self, mut definition: Cte, columns: Vec<String>) -> Ident {
        let alias = &mut definition.alias;
        let name = normalized(&alias.name);
        let plain = name.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "_");
        let numbered = (1..).map(|number| unnamed_subqueries::made_unique(&plain, number));
        let mut free = (plain == name).then(|| name.clone()).into_iter().chain(numbered);
        let given = free
            .find(|it| self.named.iter().all(|known| known.definition.alias.name.value != *it))
            .expect("one is free");
        let given = Ident::with_span(alias.name.span, given);
        alias.name = given.clone();
        name_the_rest(alias, &columns);
        self.named.push(Named { name, columns: renamed(columns, Some(alias)), definition });
        given
    }

    fn body(&mut self, body: &mut SetExpr, itself: Option<&Cte>, branch: Branch) -> Result<Vec<String>> {
        match body {
            SetExpr::Select(select) => self.select(select, &mut None, branch),
            SetExpr::Query(query) => self.query(query, None, branch),
            SetExpr::SetOperation { left, right, op, set_quantifier } => {
                let (is_by_name, was_result) = (is_by_name(set_quantifier), self.is_result);
                self.is_result &= !is_by_name;
                let mut columns = self.body(left, None, branch.max(Branch::Naming))?;
                if let (Some(itself), SetOperator::Union) = (itself, *op) {
                    self.define(Cte { query: query_of((**left).clone()).into(), ..itself.clone() }, columns.clone());
                }
                let second =
                    self.body(right, None, if is_by_name { branch.max(Branch::Naming) } else { Branch::Later })?;
                self.is_result = was_result;
                // DataFusion finds the columns of these by their names.
                for (side, names) in [(left, &columns), (right, &second)] {
                    match names.iter().duplicates().next() {
                        Some(name) if is_by_name => {
                            return plan_err!("one side of this {op} has two columns named {name}; give them aliases");
                        }
                        // The columns of a subquery are numbered where they repeat.
                        Some(_) if *op != SetOperator::Union => {
                            let around = select_from(&format!("(SELECT 1) {}", unnamed_subqueries::name_for(0)));
                            **side = SetExpr::Select(with_subquery(around, query_of((**side).clone())).into());
                        }
                        _ => {}
                    }
                }
                if is_by_name {
                    using_joins::check_matches(&columns, &second, self.sight.dialect)?;
                    columns = columns.into_iter().chain(second).unique().collect();
                }
                Ok(columns)
            }
            SetExpr::Values(values) => {
                self.expressions(values, &mut Level::default())?;
                Ok((1..=values.rows.first().map_or(0, |row| row.len())).map(|n| format!("column{n}")).collect())
            }
            _ => Ok(Vec::new()),
        }
    }

    fn select(&mut self, select: &mut Select, order: &mut Option<OrderBy>, branch: Branch) -> Result<Vec<String>> {
        let mut sides = Sides::new(select.from.iter_mut().any(using_joins::shares_columns), self.sight.dialect);
        select.from.iter_mut().try_for_each(|tables| self.joins(tables, &mut sides))?;
        let mut level = sides.level(0);
        let names = select.projection.iter().map(|item| self.names_of(item)).collect_vec();
        constant_keys::set_apart(select);
        earlier_aliases::write_out(select, |name| self.sight.levels.iter().chain([&level]).any(|it| it.offers(name)))?;
        let items = self.items(std::mem::take(&mut select.projection).into_iter().zip(names), &sides, &mut level)?;
        let items = items.into_iter().flat_map(|item| self.write_out_struct(item, &select.from)).collect();
        let mut items = duplicate_names::write_out_later_stars(items, &sides, branch);
        self.expressions(&mut select.selection, &mut level)?;
        group_by_keys::spell_out_all(select, &items, &sides);
        let outputs = duplicate_names::name_items(&mut items, &sides, branch, order.is_some(), self.is_result);
        select.projection = items.into_iter().map(|item| item.syntax).collect();
        let lost =
            outputs.iter().filter_map(|it| Some((it.name.clone(), it.lost_alias.clone().or(it.lost_name.clone())?)));
        self.numbered.extend(lost);
        edits::refuse_namesakes(&outputs, &self.numbered, self.declared)?;

        let aliases = outputs.iter().filter(|output| output.naming == Naming::Alias);
        level.aliases = aliases.map(|output| output.name.clone()).collect();
        // Where two items have one alias, it is ambiguous.
        for name in outputs.iter().filter_map(|output| output.lost_alias.clone()) {
            level.inputs.entry(name).or_default();
        }
        let mut written_keys = Vec::new();
        group_by_keys::each_key(&mut select.group_by, |key, is_in_set| {
            written_keys.push(key.clone());
            match group_by_keys::as_output(key, is_in_set, &level, &outputs, self.sight.dialect)? {
                Some(output) => *key = output,
                None if bare_name(key).is_some() => self.expressions(key, &mut level)?,
                None => {
                    self.expressions(key, &mut level)?;
                    self.sight.refuse_aliases_that_hide_columns(key, false)?
                }
            }
            Ok(())
        })?;
        if self.sight.dialect != Dialect::Released {
            two_cases::check_clauses(select, order, &mut written_keys, &outputs, &level)?;
        }
        group_by_keys::write_out_sets(&mut select.group_by);
        group_by_keys::bind_having(select, &outputs, &mut level, |condition, level| {
            self.expressions(condition, level)
        })?;
        self.expressions(&mut select.qualify, &mut level)?;
        self.expressions(&mut select.distribute_by, &mut level)?;
        if self.sight.levels.iter().any(|outer| !outer.tables.is_empty()) {
            let mut conditions = select.selection.iter_mut().chain(&mut select.qualify);
            conditions.try_for_each(|it| file_names::refuse_beside_own_column(it, &sides))?;
        }

        let moved = self.sort_keys(select, order, &outputs, &mut level)?;
        constant_keys::stand_in_for_plain(select, order, &outputs, &level);
        duplicate_names::tell_apart(select, order, &level);
        if !self.is_result || order.is_some() {
            unnested_structs::mark(&mut select.projection);
        }
        select.qualify.iter_mut().for_each(|it| qualify_without_window::add_window(it, &outputs));
        order_by_names::hide(select, order, moved)?;
        let name = |it: Output| if it.naming == Naming::Text { it.name.to_lowercase() } else { it.name };
        Ok(outputs.into_iter().map(name).collect())
    }

    /// The text of an item without an alias, and its name if it is a column.
    fn names_of(&self, item: &SelectItem) -> (String, Option<String>) {
        match item {
            SelectItem::UnnamedExpr(expr) if self.is_result => (as_written(expr), column_name(expr)),
            SelectItem::UnnamedExpr(expr) => (plain_text(expr), column_name(expr)),
            _ => Default::default(),
        }
    }

    fn items(
        &mut self,
        written: impl Iterator<Item = (SelectItem, (String, Option<String>))>,
        sides: &Sides,
        level: &mut Level,
    ) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        for (mut syntax, (text, mut column)) in written {
            if let SelectItem::QualifiedWildcard(Qualifier::ObjectName(name), _) = &mut syntax {
                let qualifier = name.0.iter().filter_map(|part| part.as_ident()).map(normalized).collect_vec();
                let Some(table) = level.table(&qualifier, |_| true)? else {
                    return plan_err!("there is no table named {name} in this FROM");
                };
                *name = table.alias.clone().into();
            }
            star_options::respell(sides, level, &mut syntax)?;
            let narrowed = star_options::exclude_by_table(sides, level, &mut syntax)?;
            let sides = narrowed.as_ref().unwrap_or(sides);
            star_options::check(sides, &mut syntax)?;
            level.is_used = false;
            self.expressions(&mut syntax, level)?;
            // A column keeps the spelling that its table gives it.
            if let (SelectItem::UnnamedExpr(value), Some(written)) = (&syntax, &mut column)
                && let Some(own) = column_name(value).filter(|own| differ_only_in_case(own, written))
            {
                *written = own;
            }
            if let SelectItem::ExprWithAlias { expr, alias } = &syntax
                && (level.is_used || column_name(expr) != Some(normalized(alias)))
            {
                level.early_names.push(normalized(alias));
            }
            let item = |syntax| Item { syntax, text: text.clone(), column: column.clone(), varies: level.is_used };
            items.extend(sides.write_out_star(syntax)?.into_iter().map(item));
        }
        Ok(items)
    }

    /// The `unnest` of a struct is an item for each field. Any other item stays as it is.
    fn write_out_struct(&mut self, item: Item, from: &[TableWithJoins]) -> Vec<Item> {
        let Some(value) = unnested_structs::argument_of(&item.syntax) else { return vec![item] };
        let named = self.named.iter().map(|known| known.definition.clone()).collect();
        self.unnests += 1;
        let query = unnested_structs::query_for_type(&value, from, named);
        let Some(names) = self.declared.field_names(self.unnests, query) else { return vec![item] };
        let select = |name: String| {
            let value = Expr::CompoundFieldAccess { root: value.clone().into(), access_chain: vec![field(&name)] };
            Item { syntax: SelectItem::UnnamedExpr(value), text: name.clone(), column: Some(name), varies: item.varies }
        };
        names.into_iter().map(select).collect()
    }

    /// Binds ORDER BY and DISTINCT ON. Returns the keys that have been moved into the SELECT list.
    fn sort_keys(
        &mut self,
        select: &mut Select,
        order: &mut Option<OrderBy>,
        outputs: &[Output],
        level: &mut Level,
    ) -> Result<order_by_names::Moved> {
        order_by_names::spell_out_all(order, outputs.len());
        let keys = order_by_names::keys(order).iter_mut().map(|key| &mut key.expr);
        if let Some(Distinct::On(distinct)) = &mut select.distinct {
            for key in keys.chain(distinct) {
                match order_by_names::output_named(key, level, outputs)? {
                    Some(output) => *key = order_by_names::as_value(output),
                    None => {
                        self.expressions(key, level).and_then(|()| order_by_names::write_out_aliases(key, outputs))?
                    }
                }
            }
            return Ok(order_by_names::lead_with_distinct_keys(select, order));
        }
        let mut computed = Vec::new();
        for key in keys {
            let mut output = order_by_names::output_named(key, level, outputs)?;
            if output.is_none() {
                self.expressions(key, level)?;
                // A field's name has a mark if it was written with capitals.
                let unmarked = |it: &Expr| it.to_string().replace(&format!("{MARK}'"), "'");
                let text = unmarked(key);
                let is_same = |it: &Expr| it == &*key || text.contains(".'") && unmarked(it) == text;
                output = outputs.iter().find(|output| is_same(&output.value) && !matches!(key, Expr::Value(_)));
            }
            match output {
                Some(output) => order_by_names::refer_to(output, key, &mut select.projection),
                None if text_of(key).is_some() => return order_by_names::refuse_text(key),
                None if matches!(key, Expr::Value(_)) => {}
                None => computed.push(key),
            }
        }
        order_by_names::move_keys(computed, &mut select.projection, outputs)
    }

    fn joins(&mut self, tables: &mut TableWithJoins, sides: &mut Sides) -> Result<()> {
        let left = self.table(&mut tables.relation, sides)?;
        for join in &mut tables.joins {
            let right = self.table(&mut join.relation, sides)?;
            let mut was_using = false;
            if let Some((kind, constraint)) = using_joins::parts_of(&mut join.join_operator) {
                match constraint {
                    JoinConstraint::On(condition) => self.expressions(condition, &mut sides.level(left))?,
                    JoinConstraint::Natural if join.global => return plan_err!("an ASOF join needs ON or USING"),
                    _ => was_using = true,
                }
                sides.join(left, right, kind, constraint)?;
            }
            asof::syntax::mark(join, was_using)?;
        }
        Ok(())
    }

    /// Returns its position among the `sides`, or that of the first table in its brackets.
    fn table(&mut self, table: &mut TableFactor, sides: &mut Sides) -> Result<usize> {
        let (position, mut synonyms, mut is_older) = (sides.count(), Vec::new(), false);
        let (columns, alias, reference) = match table {
            TableFactor::NestedJoin { table_with_joins, .. } => {
                return self.joins(table_with_joins, sides).map(|()| position);
            }
            TableFactor::Table { name, args: None, alias, version, .. } => {
                let reference = object_name_to_table_reference(name.clone(), true)?;
                let reference = match (&alias, reference.schema()) {
                    (Some(own), Some(schema)) if reference.table() == edits::TARGET => {
                        Some(TableReference::partial(schema, normalized(&own.name)))
                    }
                    _ => alias.is_none().then_some(reference),
                };
                let named = self.named.iter().rfind(|known| name.0.len() == 1 && known.name == last_name(name));
                match named {
                    Some(Named { name: own, columns, definition }) => {
                        let given = &definition.alias.name;
                        if given.value != *own {
                            *name = given.clone().into();
                            alias.get_or_insert_with(|| table_alias(own));
                        }
                        (columns.clone(), alias, reference)
                    }
                    None => {
                        is_older = version.is_some();
                        time_travel::into_name(name, version);
                        (self.declared.column_names(name)?, alias, reference)
                    }
                }
            }
            // These are `range` and `generate_series`. DuckDB names the column for the function, and PostgreSQL for the alias.
            TableFactor::Table { name, alias, .. } | TableFactor::Function { name, alias, .. } => {
                if alias.as_ref().is_none_or(|it| it.columns.is_empty()) {
                    synonyms.extend(alias.iter().map(|it| normalized(&it.name)).chain([last_name(name)]));
                }
                (vec!["value".into()], alias, None)
            }
            TableFactor::Derived { subquery, lateral, alias, .. } => {
                self.sight.levels.push(sides.level(if *lateral { 0 } else { position }));
                let columns = self.as_table(alias.as_ref(), |walk| walk.query(subquery, None, Branch::Alone))?;
                self.sight.levels.pop();
                (columns, alias, None)
            }
            TableFactor::UNNEST { array_exprs, alias, .. } => {
                self.expressions(array_exprs, &mut sides.level(0))?;
                let columns =
                    &mut alias.get_or_insert_with(|| table_alias(&unnamed_subqueries::name_for(position))).columns;
                if columns.is_empty() {
                    let names = renamed(vec!["unnest".into(); array_exprs.len()], None);
                    columns.extend(
                        names.iter().map(|name| TableAliasColumnDef { name: identifier(name), data_type: None }),
                    );
                }
                (Vec::new(), alias, None)
            }
            _ => return Ok(position),
        };
        alias.iter_mut().for_each(|alias| name_the_rest(alias, &columns));
        let columns = renamed(columns, alias.as_ref());
        let name = match (&alias, &reference) {
            (Some(alias), _) => normalized(&alias.name),
            (None, Some(reference)) => reference.table().to_owned(),
            (None, None) => unnamed_subqueries::name_for(position),
        };
        let mut given = identifier(&name);
        let is_taken = sides.has_table(&given)
            || self.hidden.contains(&given)
            || self.reserved.contains(&given) && self.sight.has_table(&given);
        if is_taken {
            self.renamed += 1;
            given = identifier(&unnamed_subqueries::made_unique(&name, self.renamed));
        }
        if is_taken || alias.is_none() && reference.as_ref().is_none_or(|it| it.schema().is_some() || is_older) {
            let columns = alias.take().map(|alias| alias.columns).unwrap_or_default();
            *alias = Some(TableAlias { name: given.clone(), columns, ..table_alias(&name) });
        }
        sides.add(Table { name, reference, alias: given, columns, synonyms });
        Ok(position)
    }

    /// Binds the names in `tree`, and walks its subqueries.
    fn expressions(&mut self, tree: &mut impl VisitMut, level: &mut Level) -> Result<()> {
        level.may_link = !self.sight.levels.is_empty() && may_link_rows(tree);
        self.sight.levels.push(std::mem::take(level));
        let mut outcome = Ok(());
        each_own_expression(tree, |part| {
            if outcome.is_ok() {
                outcome = self.part(part);
            }
        });
        *level = self.sight.levels.pop().unwrap_or_default();
        outcome
    }

    fn part(&mut self, part: &mut Expr) -> Result<()> {
        match part {
            Expr::Identifier(name) => *part = self.sight.bind(std::slice::from_ref(name))?,
            Expr::CompoundIdentifier(names) => *part = self.sight.bind(names)?,
            Expr::Subquery(subquery) | Expr::Exists { subquery, .. } | Expr::InSubquery { subquery, .. } => {
                self.query(subquery, None, Branch::Alone)?;
            }
            // Keys are compared with items, which must not depend on how a call or a cast is spelled.
            Expr::Function(call) => {
                if let [ObjectNamePart::Identifier(name)] = &mut call.name.0[..] {
                    *name = Ident { span: name.span, ..identifier(&normalized(name)) }
                }
            }
            Expr::Cast { kind: kind @ CastKind::DoubleColon, .. } => *kind = CastKind::Cast,
            _ => {}
        }
        if group_by_keys::is_aggregate(part) { self.sight.refuse_aliases_that_hide_columns(part, true) } else { Ok(()) }
    }
}

/// The text by which an item is matched with another, whichever way its casts are spelled.
fn plain_text(expr: &Expr) -> String {
    let mut plain = unbracketed(expr).clone();
    each_own_expression(&mut plain, |part| {
        if let Expr::Cast { kind: kind @ CastKind::DoubleColon, .. } = part {
            *kind = CastKind::Cast
        }
    });
    as_written(&plain)
}

fn table_alias(name: &str) -> TableAlias {
    TableAlias { explicit: true, name: identifier(name), columns: Vec::new(), at: None }
}

/// An alias may name only the first columns, and DataFusion wants a name for each.
fn name_the_rest(alias: &mut TableAlias, columns: &[String]) {
    let named = alias.columns.len();
    if named > 0 {
        let all =
            alias.columns.iter().map(|column| normalized(&column.name)).chain(columns.iter().skip(named).cloned());
        let rest = renamed(all.collect(), None).into_iter().skip(named);
        alias.columns.extend(rest.map(|name| TableAliasColumnDef { name: identifier(&name), data_type: None }));
    }
}

/// The columns of a table in a FROM. DataFusion calls the second `k` of a subquery `k:1`.
pub fn renamed(columns: Vec<String>, alias: Option<&TableAlias>) -> Vec<String> {
    if let Some(alias) = alias.filter(|alias| !alias.columns.is_empty()) {
        return alias.columns.iter().map(|column| normalized(&column.name)).collect();
    }
    let mut seen = HashSet::new();
    let unique = |name: String| {
        let candidates = std::iter::once(name.clone()).chain((1..).map(|number| format!("{name}:{number}")));
        candidates.into_iter().find(|candidate| seen.insert(candidate.clone())).expect("some number is free")
    };
    columns.into_iter().map(unique).collect()
}
