//! Labels each `random()` and `uuid()` with the SELECT that it stands in.
//!
//! Once planned, two uses of one `WITH` query look like two subqueries that were written alike, yet the first must
//! share their numbers and the second must not. A `WITH` query is labelled once and then copied, while a view is
//! labelled at each use. Within a SELECT the labels are equal, so that an expression still matches its GROUP BY.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicUsize, Ordering};

use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArguments, Query, Select, Value, VisitMut, VisitorMut,
};

use crate::syntax::name_of_call;

/// Counts in the order of planning, which is the same whenever a script is planned.
#[derive(Default)]
pub struct Labels(AtomicUsize);

impl Labels {
    pub(super) fn attach(&self, statement: &mut impl VisitMut) {
        let _ = statement.visit(&mut Labeller { labels: self, open: Vec::new() });
    }

    fn next(&self) -> usize {
        self.0.fetch_add(1, Ordering::Relaxed)
    }
}

struct Labeller<'a> {
    labels: &'a Labels,
    /// The label of the latest SELECT in each query that has been entered.
    open: Vec<usize>,
}

impl VisitorMut for Labeller<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.open.push(self.labels.next());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.open.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, _: &mut Select) -> ControlFlow<()> {
        *self.open.last_mut().expect("a SELECT is in a query") = self.labels.next();
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let (Expr::Function(call), Some(label)) = (expr, self.open.last())
            && matches!(name_of_call(call).as_str(), "random" | "uuid")
            && let FunctionArguments::List(list) = &mut call.args
            && list.args.is_empty()
        {
            list.args.push(FunctionArg::Unnamed(Expr::value(Value::HexStringLiteral(format!("{label:08x}"))).into()));
        }
        ControlFlow::Continue(())
    }
}
