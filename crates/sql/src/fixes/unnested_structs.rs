//! The `unnest` of a struct is a column for each field, whatever its alias, and DataFusion names those `t.s.k`. A query
//! around it would miss them by their names and miscount its columns, and only types can tell such an `unnest` from that of
//! a list.
//!
//! So the argument is first planned alone, and the `unnest` of a struct is written out as its fields. That fails if it
//! needs an outer row or a GROUP BY. Where columns are found by name or position, planning then refuses the struct by a mark.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::ExprSchemable;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Cte, Expr, FunctionArguments, Query, Select, SelectItem, SetExpr, TableWithJoins, With,
};

use crate::syntax::{
    each_own_expression, has_part, has_subquery, is_call_of, is_draw, number, plain_arguments, query_of, select_from,
    take, unbracketed,
};

/// What the item unnests, if that may be a struct and may be copied for each field.
pub fn argument_of(item: &SelectItem) -> Option<Expr> {
    let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else { return None };
    let mut call = match unbracketed(expr) {
        whole @ Expr::Function(call) if is_call_of(whole, &["unnest"]) => call.clone(),
        _ => return None,
    };
    let is_alone = matches!(&call.args, FunctionArguments::List(list) if list.args.len() == 1);
    let [argument] = &mut plain_arguments(&mut call.args)[..] else { return None };
    // A subquery may draw too, in a view that it reads.
    (is_alone && !has_part(argument, is_draw) && !has_subquery(argument)).then(|| take(argument))
}

/// A query whose one column has the type of `value`. All the names in these parts must be bound.
pub fn query_for_type(value: &Expr, from: &[TableWithJoins], named: Vec<Cte>) -> Query {
    let projection = vec![SelectItem::UnnamedExpr(value.clone())];
    let select = Select { projection, from: from.to_vec(), ..select_from("any_table") };
    let with = With { with_token: AttachedToken::empty(), recursive: true, cte_tables: named };
    Query { with: Some(with), ..query_of(SetExpr::Select(select.into())) }
}

/// The mark is an operator, since only an operator's planner is shown types and can leave nothing behind.
const MARK: &str = "must be a list";

pub fn mark(items: &mut Vec<SelectItem>) {
    each_own_expression(items, |part| {
        if is_call_of(part, &["unnest", "unnest_outer"])
            && let Expr::Function(call) = part
            && let [list, ..] = &mut plain_arguments(&mut call.args)[..]
        {
            let (left, op) = (Expr::Nested(take(list).into()).into(), BinaryOperator::Custom(MARK.into()));
            **list = Expr::BinaryOp { left, op, right: number(0).into() };
        }
    });
}

#[derive(Debug)]
pub struct RefuseMarked;

impl ExprPlanner for RefuseMarked {
    fn plan_binary_op(&self, marked: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        if !matches!(&marked.op, BinaryOperator::Custom(name) if name == MARK) {
            return Ok(PlannerResult::Original(marked));
        }
        match marked.left.get_type(schema) {
            Ok(DataType::Struct(_)) => plan_err!(
                "the fields of an unnested struct cannot be found by name here; select each, as in s.k, or name the \
                 columns, as in (SELECT ...) AS t (a, b)"
            ),
            _ => Ok(PlannerResult::Planned(marked.left)),
        }
    }
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT k FROM (SELECT unnest(named_struct('k', 1)), 2 AS k) v", "2", "1");
}
