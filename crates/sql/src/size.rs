//! Refuses a script that would take too much of the coordinator to plan.
//!
//! Planning writes out a view or a WITH query wherever it is used, so forty short lines can stand for a trillion. The
//! size is therefore counted on the syntax, before any planning, with each name weighing what it stands for.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::{CopyToSource, Statement};
use datafusion::sql::sqlparser::ast::{Expr, ObjectName, Query, Select, Statement as Sql, Visit, Visitor};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use itertools::Itertools;

/// In parts of expressions.
const LARGEST: usize = 300_000;
/// What a SELECT weighs, apart from its expressions.
const SELECT: usize = 100;
/// A chain of operators is as deep as it is long, and each link is named for all below it.
const DEEPEST: usize = 2_000;
/// In one column's type, at all its levels.
const MOST_FIELDS: usize = 10_000;

/// The parser limits how deeply most things nest, but not `INT[][]...` nor `INTERVAL INTERVAL ...`.
pub fn check_nesting(tokens: &[TokenWithSpan]) -> Result<()> {
    let is_interval = |token: &Token| matches!(token, Token::Word(word) if word.keyword == Keyword::INTERVAL);
    let nests = |&(one, next): &(&Token, &Token)| {
        (one, next) == (&Token::RBracket, &Token::LBracket) || is_interval(one) && is_interval(next)
    };
    let tokens = tokens.iter().map(|token| &token.token).filter(|token| !matches!(token, Token::Whitespace(_)));
    if tokens.tuple_windows().filter(nests).count() > DEEPEST {
        return plan_err!("this statement nests too deeply");
    }
    Ok(())
}

/// A type is shared and not copied, so each `struct(s, s)` doubles it for nothing, until something walks it.
pub fn check_types(plan: &LogicalPlan) -> Result<()> {
    /// The room that is left.
    fn fit(room: usize, data_type: &DataType) -> Option<usize> {
        match data_type {
            DataType::Struct(fields) => {
                fields.iter().try_fold(room, |room, field| fit(room.checked_sub(1)?, field.data_type()))
            }
            DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
                fit(room, item.data_type())
            }
            DataType::Map(entry, _) => fit(room, entry.data_type()),
            _ => Some(room),
        }
    }
    let check = |step: &LogicalPlan| {
        if step.schema().fields().iter().any(|column| fit(MOST_FIELDS, column.data_type()).is_none()) {
            return plan_err!("a column would have over {MOST_FIELDS} nested fields; use fewer or smaller structs");
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(check).map(drop)
}

/// Weighs the statements of one script, in order.
#[derive(Default)]
pub struct Scale {
    /// Scopes are ignored: a name weighs the most that it has stood for.
    named: HashMap<String, usize>,
    /// The name of each WITH query, by its address.
    names: HashMap<usize, String>,
    /// The size at which each open query began.
    starts: Vec<usize>,
    size: usize,
    /// For each open expression, how many times planning writes out its operands.
    copies: Vec<usize>,
}

impl Scale {
    pub fn check(&mut self, statement: &Statement) -> Result<()> {
        self.size = 0;
        self.names.clear();
        let outcome = match statement {
            Statement::Statement(sql) => sql.visit(self),
            Statement::CopyTo(copy) if let CopyToSource::Query(query) = &copy.source => query.visit(self),
            Statement::CreateExternalTable(table) => table.columns.visit(self),
            _ => ControlFlow::Continue(()),
        };
        if let Statement::Statement(sql) = statement
            && let Sql::CreateView(view) = &**sql
        {
            self.remember(key(&view.name), self.size);
        }
        outcome.break_value().map_or(Ok(()), |complaint| plan_err!("{complaint}"))
    }

    fn remember(&mut self, name: String, size: usize) {
        let known = self.named.entry(name).or_default();
        *known = size.max(*known);
    }

    fn add(&mut self, size: usize) -> ControlFlow<&'static str> {
        self.size = self.size.saturating_add(size.saturating_mul(*self.copies.last().unwrap_or(&1)));
        if self.size > LARGEST {
            return ControlFlow::Break(
                "this is too large to plan, once its views, WITH queries, CUBEs and coalesces are written out",
            );
        }
        ControlFlow::Continue(())
    }
}

fn key(name: &ObjectName) -> String {
    name.0.last().and_then(|part| part.as_ident()).map(|name| name.value.to_lowercase()).unwrap_or_default()
}

fn address(query: &Query) -> usize {
    std::ptr::from_ref(query).addr()
}

impl Visitor for Scale {
    type Break = &'static str;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Self::Break> {
        let with = query.with.iter().flat_map(|with| &with.cte_tables);
        self.names.extend(with.map(|named| (address(&named.query), named.alias.name.value.to_lowercase())));
        self.starts.push(self.size);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<Self::Break> {
        let start = self.starts.pop().expect("the query was entered");
        if let Some(name) = self.names.remove(&address(query)) {
            self.remember(name, self.size - start);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, _: &Select) -> ControlFlow<Self::Break> {
        self.add(SELECT)
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<Self::Break> {
        self.add(self.named.get(&key(name)).copied().unwrap_or(SELECT))
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Self::Break> {
        if self.copies.len() >= DEEPEST {
            return ControlFlow::Break("this expression has too long a chain of operators; try IN (...) or a join");
        }
        self.add(1)?;
        let copies = self.copies.last().unwrap_or(&1);
        self.copies.push(copies.saturating_mul(copies_of_operands(expr)));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<Self::Break> {
        self.copies.pop();
        ControlFlow::Continue(())
    }
}

/// `coalesce(a, b)` becomes `CASE WHEN a IS NOT NULL THEN a ELSE b END`, and BETWEEN two comparisons.
fn copies_of_operands(expr: &Expr) -> usize {
    match expr {
        Expr::Function(call) if matches!(key(&call.name).as_str(), "coalesce" | "ifnull" | "nvl") => 2,
        Expr::Function(call) if matches!(key(&call.name).as_str(), "max_by" | "min_by" | "arg_max" | "arg_min") => 2,
        Expr::Between { .. } => 2,
        Expr::Cube(keys) => 2usize.saturating_pow(keys.len() as u32),
        Expr::Rollup(keys) => keys.len() + 1,
        _ => 1,
    }
}
