//! After `a JOIN b USING (k)`, a bare `k` is whichever side has a value, and `*` shows it once.
//!
//! DataFusion takes the left side's for a bare name, finds it ambiguous in WHERE and in a later USING, and for `*`
//! takes that of the table whose name sorts first. So such joins are written out with ON, and their columns with
//! qualifiers. No schemas are known here, so that is not always possible. What is left is refused if a wrong side could
//! show.

use std::collections::HashMap;

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, ExcludeSelectItem, Expr, Ident, JoinConstraint, JoinOperator, ObjectName, OrderBy,
    ReplaceSelectElement, ReplaceSelectItem, Select, SelectItem, SelectItemQualifiedWildcardKind, TableAlias,
    TableFactor, TableWithJoins, WildcardAdditionalOptions,
};

use super::{each_own_expression, fill, normalized, take};

pub fn resolve(select: &mut Select, order: &mut Option<OrderBy>) -> Result<()> {
    if select.from.iter_mut().all(|tables| sharing_joins(tables).is_empty()) {
        return Ok(());
    }
    let stars = select.projection.iter().filter_map(|item| match item {
        SelectItem::Wildcard(options) => Some(options.to_string()),
        _ => None,
    });
    let stars: Vec<String> = stars.collect();
    let (mut sides, mut from) = (Sides::default(), select.from.clone());
    // Nothing tells which side has the columns that `* EXCLUDE` names.
    if stars.iter().all(String::is_empty) && from.iter_mut().all(|tables| sides.add(tables).is_some()) {
        select.from = Vec::new();
        sides.qualify(select, order, !stars.is_empty());
        select.from = from;
        return Ok(());
    }
    let is_unsafe = |keeps| keeps == Keeps::Left && !stars.is_empty() || matches!(keeps, Keeps::Right | Keeps::Both);
    if select.from.iter_mut().flat_map(sharing_joins).any(is_unsafe) {
        return plan_err!("this outer join cannot have USING or NATURAL; join with ON, and write coalesce(a.k, b.k)");
    }
    Ok(())
}

/// Which side's rows a join keeps when they have no match.
#[derive(Clone, Copy, PartialEq)]
enum Keeps {
    Neither,
    Left,
    Right,
    Both,
}

/// Only for a join that shows both sides.
fn parts_of(join: &mut JoinOperator) -> Option<(Keeps, &mut JoinConstraint)> {
    use JoinOperator::*;
    match join {
        Join(constraint) | Inner(constraint) | CrossJoin(constraint) => Some((Keeps::Neither, constraint)),
        Left(constraint) | LeftOuter(constraint) => Some((Keeps::Left, constraint)),
        Right(constraint) | RightOuter(constraint) => Some((Keeps::Right, constraint)),
        FullOuter(constraint) => Some((Keeps::Both, constraint)),
        _ => None,
    }
}

/// Those with USING or NATURAL.
fn sharing_joins(tables: &mut TableWithJoins) -> Vec<Keeps> {
    let nested = |table: &mut TableFactor| match table {
        TableFactor::NestedJoin { table_with_joins, .. } => sharing_joins(table_with_joins),
        _ => Vec::new(),
    };
    let mut found = nested(&mut tables.relation);
    for join in &mut tables.joins {
        found.extend(nested(&mut join.relation));
        if let Some((keeps, JoinConstraint::Using(_) | JoinConstraint::Natural)) = parts_of(&mut join.join_operator) {
            found.push(keeps);
        }
    }
    found
}

/// The tables of one FROM.
#[derive(Default)]
struct Sides {
    /// Each table's name, and what `*` shows of it.
    tables: Vec<(Ident, WildcardAdditionalOptions)>,
    shared: HashMap<String, Shared>,
}

struct Shared {
    /// The columns of which it is the first that is not NULL.
    columns: Vec<Expr>,
    /// The table among whose columns `*` shows it, if that is known.
    shown_by: Option<usize>,
}

impl Shared {
    fn value(&self) -> Expr {
        let places: Vec<_> = (1..=self.columns.len()).map(|place| format!("${place}")).collect();
        let template = if places.len() == 1 { "$1".into() } else { format!("coalesce({})", places.join(", ")) };
        fill(&template, &mut self.columns.clone())
    }
}

impl Sides {
    /// Turns USING into ON wherever the left column is known. Gives `None` if the joins cannot be followed.
    fn add(&mut self, tables: &mut TableWithJoins) -> Option<()> {
        // A join does not see the tables before a comma.
        let earlier = std::mem::take(&mut self.shared);
        let first = self.add_table(&mut tables.relation)?;
        for join in &mut tables.joins {
            let right = self.add_table(&mut join.relation)?;
            let (keeps, constraint) = parts_of(&mut join.join_operator)?;
            match constraint {
                JoinConstraint::Natural => return None,
                JoinConstraint::None => {}
                JoinConstraint::On(condition) => each_own_expression(condition, |part| self.substitute(part)),
                JoinConstraint::Using(names) => {
                    let mut tests = Vec::new();
                    for name in names.iter() {
                        let only_left = (right == first + 1).then_some(first);
                        tests.push(self.share(name.0.last()?.as_ident()?, only_left, right, keeps)?);
                    }
                    if let Some(tests) = tests.into_iter().collect::<Option<Vec<_>>>() {
                        let both = |left, right| binary(left, BinaryOperator::And, right);
                        *constraint = JoinConstraint::On(tests.into_iter().reduce(both)?);
                    }
                }
            }
        }
        for (name, shared) in earlier {
            // A name that both have is left ambiguous.
            if self.shared.remove(&name).is_none() {
                self.shared.insert(name, shared);
            }
        }
        Some(())
    }

    fn add_table(&mut self, table: &mut TableFactor) -> Option<usize> {
        let place = self.tables.len();
        let name = match table {
            TableFactor::Table { name, alias: None, args: None, .. } => name.0.last()?.as_ident()?.clone(),
            TableFactor::Table { alias, .. }
            | TableFactor::Derived { alias, .. }
            | TableFactor::UNNEST { alias, .. } => {
                let name = Ident::new(format!("__side_{place}"));
                alias.get_or_insert(TableAlias { explicit: true, name, columns: Vec::new(), at: None }).name.clone()
            }
            _ => return None,
        };
        self.tables.push((name, Default::default()));
        Some(place)
    }

    /// Notes that the table `right` shares the column `name`, and gives the test for that if it can be written.
    fn share(&mut self, name: &Ident, only_left: Option<usize>, right: usize, keeps: Keeps) -> Option<Option<Expr>> {
        let of = |table: usize| Expr::CompoundIdentifier(vec![self.tables[table].0.clone(), name.clone()]);
        let first_use = only_left.map(|left| Shared { columns: vec![of(left)], shown_by: Some(left) });
        let (before, column) = (self.shared.remove(&normalized(name)).or(first_use), of(right));
        let test = before.as_ref().map(|left| binary(left.value(), BinaryOperator::Eq, column.clone()));
        let after = match (keeps, before) {
            (Keeps::Neither, None) => Some(Shared { columns: vec![column], shown_by: None }),
            (Keeps::Neither | Keeps::Left, before) => before,
            (Keeps::Right | Keeps::Both, before) => {
                let mut shared = before?;
                shared.columns.retain(|_| keeps == Keeps::Both);
                shared.columns.push(column);
                let shown = &mut self.tables[shared.shown_by?].1;
                let replaced = &mut shown.opt_replace.get_or_insert(ReplaceSelectItem { items: Vec::new() }).items;
                replaced.retain(|earlier| normalized(&earlier.column_name) != normalized(name));
                let element =
                    ReplaceSelectElement { expr: shared.value(), column_name: name.clone(), as_keyword: true };
                replaced.push(element.into());
                Some(shared)
            }
        };
        self.shared.extend(after.map(|shared| (normalized(name), shared)));
        if let ExcludeSelectItem::Multiple(hidden) =
            self.tables[right].1.opt_exclude.get_or_insert(ExcludeSelectItem::Multiple(Vec::new()))
        {
            hidden.push(name.clone().into());
        }
        Some(test)
    }

    fn substitute(&self, part: &mut Expr) {
        if let Expr::Identifier(name) = part
            && let Some(shared) = self.shared.get(&normalized(name))
        {
            *part = shared.value();
        }
    }

    fn qualify(mut self, select: &mut Select, order: &mut Option<OrderBy>, has_star: bool) {
        let qualified = select.projection.iter().filter_map(|item| match item {
            SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) => parts.last().map(normalized),
            _ => None,
        });
        let qualified: Vec<String> = qualified.collect();
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && let Expr::Identifier(name) = expr
                && self.shared.get(&normalized(name)).is_some_and(|shared| has_star || shared.columns.len() > 1)
            {
                let value = if has_star { format!("{}_1", name.value) } else { name.value.clone() };
                *item = SelectItem::ExprWithAlias { alias: Ident { value, ..name.clone() }, expr: take(expr) };
            }
        }
        each_own_expression(select, |part| self.substitute(part));
        // In ORDER BY, a name means the output's column first.
        for item in std::mem::take(&mut select.projection) {
            if let SelectItem::ExprWithAlias { alias, .. } = &item {
                self.shared.remove(&normalized(alias));
            }
            match item {
                SelectItem::Wildcard(_) => select.projection.extend(self.tables.iter().cloned().map(all_of)),
                other => select.projection.push(other),
            }
        }
        self.shared.retain(|name, _| !qualified.contains(name));
        if !has_star {
            each_own_expression(order, |part| self.substitute(part));
        }
    }
}

fn all_of((table, options): (Ident, WildcardAdditionalOptions)) -> SelectItem {
    SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(ObjectName::from(table)), options)
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: left.into(), op, right: right.into() }
}
