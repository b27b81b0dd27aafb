//! After `a JOIN b USING (k)`, a bare `k` is whichever side has a value, and `*` shows it once. DataFusion takes the
//! left side's for a bare name, finds it ambiguous in WHERE and in a later USING, and for `*` takes that of the table
//! whose name sorts first.
//!
//! So it never sees USING or NATURAL. Such joins are written out with ON, and their columns with their tables.

use std::collections::HashMap;

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, JoinConstraint, JoinOperator, ObjectName, ReplaceSelectElement, ReplaceSelectItem, SelectItem,
    SelectItemQualifiedWildcardKind as Qualifier, TableFactor, TableWithJoins, WildcardAdditionalOptions,
};
use itertools::Itertools;

use crate::syntax::{Names, column_name, excluded_by, fill, identifier, last_name, normalized, star_without, take};

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    InnerOrLeft,
    Right,
    Full,
    /// A semi or anti join, which keeps only the columns of one side.
    OnlyLeft,
    OnlyRight,
}

pub fn parts_of(join: &mut JoinOperator) -> Option<(Kind, &mut JoinConstraint)> {
    use JoinOperator::*;
    Some(match join {
        Join(on) | Inner(on) | Left(on) | LeftOuter(on) => (Kind::InnerOrLeft, on),
        Right(on) | RightOuter(on) => (Kind::Right, on),
        FullOuter(on) => (Kind::Full, on),
        LeftSemi(on) | LeftAnti(on) => (Kind::OnlyLeft, on),
        RightSemi(on) | RightAnti(on) => (Kind::OnlyRight, on),
        _ => return None,
    })
}

pub fn shares_columns(tables: &mut TableWithJoins) -> bool {
    let inside = |table: &mut TableFactor| match table {
        TableFactor::NestedJoin { table_with_joins, .. } => shares_columns(table_with_joins),
        _ => false,
    };
    inside(&mut tables.relation)
        || tables.joins.iter_mut().any(|join| {
            let constraint = parts_of(&mut join.join_operator).map(|(_, constraint)| constraint);
            matches!(constraint, Some(JoinConstraint::Using(_) | JoinConstraint::Natural)) || inside(&mut join.relation)
        })
}

/// The tables of one FROM.
pub struct Sides {
    /// Without USING or NATURAL, DataFusion is left to read the names.
    pub are_written_out: bool,
    tables: Vec<(Ident, Vec<String>)>,
    /// What `*` shows.
    columns: Vec<Column>,
}

struct Column {
    name: String,
    /// The table among whose columns it is shown.
    table: usize,
    /// If a USING join has merged this column, its value is the first of these that is not NULL.
    shared: Vec<Expr>,
}

impl Sides {
    pub fn new(are_written_out: bool) -> Self {
        Sides { are_written_out, tables: Vec::new(), columns: Vec::new() }
    }

    pub fn count(&self) -> usize {
        self.tables.len()
    }

    pub fn add(&mut self, name: Ident, columns: Vec<String>) {
        let table = self.count();
        self.columns.extend(columns.iter().map(|name| Column { name: name.clone(), table, shared: Vec::new() }));
        self.tables.push((name, columns));
    }

    /// The bare names of the columns of the tables from `first` on. As in DuckDB, a column that a join shares hides
    /// others of its name, unless one of them is shared too.
    pub fn names(&self, first: usize) -> Names {
        let columns = self.columns.iter().filter(|column| column.table >= first);
        let by_name = columns.into_group_map_by(|column| column.name.clone()).into_iter();
        let value = |namesakes: Vec<&Column>| {
            let only = namesakes.into_iter().filter(|column| !column.shared.is_empty()).exactly_one().ok()?;
            Some(first_of(only.shared.clone()))
        };
        by_name.map(|(name, namesakes)| (name, value(namesakes))).collect()
    }

    /// Joins the tables from `left` on with those from `right` on, and leaves a constraint that shares no column.
    pub fn join(&mut self, left: usize, right: usize, kind: Kind, constraint: &mut JoinConstraint) -> Result<()> {
        let (left, right) = (left..right, right..self.count());
        let named = |tables: &std::ops::Range<usize>, name: &str, columns: &[Column]| -> Vec<usize> {
            columns.iter().positions(|column| column.name == name && tables.contains(&column.table)).collect()
        };
        let keys: Vec<String> = match constraint {
            JoinConstraint::Using(names) => names.iter().map(last_name).unique().collect(),
            JoinConstraint::Natural => {
                *constraint = JoinConstraint::None;
                let names = self.columns.iter().filter(|it| right.contains(&it.table)).map(|it| it.name.clone());
                names.filter(|name| !named(&left, name, &self.columns).is_empty()).collect()
            }
            _ => Vec::new(),
        };
        let mut tests = Vec::new();
        for key in keys {
            let (&[kept], &[other]) = (&named(&left, &key, &self.columns)[..], &named(&right, &key, &self.columns)[..])
            else {
                return plan_err!("each side of this join must have exactly one column named {key}");
            };
            let [first, second] = [kept, other].map(|position| self.sources(&self.columns[position]));
            tests.push(fill("$1 = $2", [&mut first_of(first.clone()), &mut first_of(second.clone())]));
            self.columns[kept].shared = match kind {
                Kind::InnerOrLeft => first,
                Kind::Right => second,
                Kind::Full => [first, second].concat(),
                Kind::OnlyLeft | Kind::OnlyRight => continue,
            };
            self.columns.remove(other);
        }
        if let Some(all) = tests.into_iter().reduce(|mut all, mut test| fill("$1 AND $2", [&mut all, &mut test])) {
            *constraint = JoinConstraint::On(all);
        }
        self.columns.retain(|column| match kind {
            Kind::OnlyLeft => !right.contains(&column.table),
            Kind::OnlyRight => !left.contains(&column.table),
            _ => true,
        });
        Ok(())
    }

    fn own(&self, column: &Column) -> Expr {
        Expr::CompoundIdentifier(vec![self.tables[column.table].0.clone(), identifier(&column.name)])
    }

    fn sources(&self, column: &Column) -> Vec<Expr> {
        if column.shared.is_empty() { vec![self.own(column)] } else { column.shared.clone() }
    }

    /// The names of a SELECT's columns. An expression goes by its text, so that NATURAL does not overlook it.
    pub fn outputs<'a>(&self, items: impl IntoIterator<Item = &'a SelectItem>) -> Vec<String> {
        let without = |names: Vec<&String>, options| {
            let excluded = excluded_by(options);
            names.into_iter().filter(|name| !excluded.contains(name)).cloned().collect()
        };
        let names = items.into_iter().flat_map(|item| match item {
            SelectItem::UnnamedExpr(expr) => vec![column_name(expr).unwrap_or_else(|| expr.to_string().to_lowercase())],
            SelectItem::ExprWithAlias { alias, .. } => vec![normalized(alias)],
            SelectItem::Wildcard(options) => without(self.columns.iter().map(|column| &column.name).collect(), options),
            SelectItem::QualifiedWildcard(Qualifier::ObjectName(table), options) => {
                let meant = self.tables.iter().filter(|(name, _)| normalized(name) == last_name(table));
                without(meant.flat_map(|(_, columns)| columns).collect(), options)
            }
            _ => Vec::new(),
        });
        names.collect()
    }

    /// A shared column keeps its name when it is written out. Its namesakes are numbered, as in `k, a.k, b.k`.
    pub fn name_shared_items(&self, items: &mut [SelectItem]) {
        let names = self.names(0);
        let others = items.iter().filter(|item| !matches!(item, SelectItem::UnnamedExpr(_)));
        let mut uses: HashMap<String, usize> = self.outputs(others).into_iter().counts();
        for item in items {
            if let SelectItem::UnnamedExpr(expr) = item
                && let Some(name) = column_name(expr)
                && let Some(Some(value)) = names.get(&name)
            {
                let earlier = *uses.entry(name.clone()).and_modify(|uses| *uses += 1).or_insert(1) - 1;
                if earlier > 0 || column_name(value).is_none() && !matches!(expr, Expr::CompoundIdentifier(_)) {
                    let alias = identifier(&if earlier > 0 { format!("{name}_{earlier}") } else { name });
                    *item = SelectItem::ExprWithAlias { alias, expr: take(expr) };
                }
            }
        }
    }

    /// `*` becomes `a.* REPLACE (coalesce(a.k, b.k) AS k), b.* EXCLUDE (k)`.
    pub fn write_out_stars(&self, items: &mut Vec<SelectItem>) -> Result<()> {
        for item in std::mem::take(items) {
            match item {
                SelectItem::Wildcard(options) if self.are_written_out => items.extend(self.stars(&options)?),
                other => items.push(other),
            }
        }
        Ok(())
    }

    fn stars(&self, options: &WildcardAdditionalOptions) -> Result<Vec<SelectItem>> {
        let (excluded, replaced) = (excluded_by(options), options.opt_replace.iter().flat_map(|all| &all.items));
        let replaced: HashMap<_, _> = replaced.map(|item| (normalized(&item.column_name), &item.expr)).collect();
        let is_unknown = |name: &&String| !self.columns.iter().any(|column| column.name == **name);
        if let Some(name) = excluded.iter().find(is_unknown) {
            return plan_err!("there is no column named {name}");
        }
        let tables = self.tables.iter().enumerate().filter_map(|(position, (table, all))| {
            let shown = self.columns.iter().filter(|it| it.table == position && !excluded.contains(&it.name));
            let hidden = all.iter().filter(|name| !shown.clone().any(|column| column.name == **name)).collect_vec();
            let changed = shown.clone().filter_map(|column| {
                let expr = replaced.get(&column.name).map_or_else(|| first_of(self.sources(column)), |&it| it.clone());
                let item = ReplaceSelectElement { expr, column_name: identifier(&column.name), as_keyword: true };
                (item.expr != self.own(column)).then(|| item.into())
            });
            let replace = Some(ReplaceSelectItem { items: changed.collect() }).filter(|all| !all.items.is_empty());
            let own = WildcardAdditionalOptions {
                opt_replace: replace,
                opt_rename: options.opt_rename.clone(),
                ..star_without(&hidden)
            };
            let star = SelectItem::QualifiedWildcard(Qualifier::ObjectName(ObjectName::from(table.clone())), own);
            (all.is_empty() || hidden.len() < all.len()).then_some(star)
        });
        Ok(tables.collect())
    }
}

fn first_of(mut columns: Vec<Expr>) -> Expr {
    let positions = (1..=columns.len()).map(|position| format!("${position}")).join(", ");
    fill(&if columns.len() == 1 { positions } else { format!("coalesce({positions})") }, &mut columns)
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT count(k) FROM u FULL JOIN t USING (k)", "10", "12");
}
