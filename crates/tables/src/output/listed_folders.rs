//! The folders that a filter lists. It does so by comparing one of their columns, perhaps cast, with constants, as `day IN (3, 4)`
//! and `day::TEXT = '3'` do. Each constant that the filter may let pass must be the value of some folder.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::util::display::array_value_to_string;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Operator, col};
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, InListExpr, Literal, TryCastExpr,
};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use datafusion::scalar::ScalarValue;
use itertools::Itertools;

use super::input_folders::InputFolders;
use crate::listing::Listed;
use crate::partitions;

/// Lists that together name more folders than this count as naming none.
const MAX_LISTED_FOLDERS: usize = 100_000;

/// Listed folders that have neither a file nor a `_SUCCESS`.
pub(super) struct Missing<'a> {
    /// That of the first.
    pub name: String,
    /// Each one's name, and the type of its constants.
    pub columns: Vec<(&'a str, DataType)>,
    /// The constants of each folder.
    pub folders: Vec<Vec<String>>,
}

struct List {
    value: PhysicalExprRef,
    column: usize,
    constants: Vec<ScalarValue>,
    /// Whether no row passes with another value, as one may beside an `OR`.
    is_binding: bool,
}

impl List {
    fn is_cast(&self) -> bool {
        self.value.downcast_ref::<Column>().is_none()
    }
}

impl<'a> InputFolders<'a> {
    /// One for each list or combination of lists that lacks any, and `None` for each that is too large to be checked.
    /// The filter rules out all folders but those that are `read`.
    pub fn missing(&self, read: &[&'a Listed]) -> Vec<Option<Missing<'a>>> {
        let mut lists = self.predicate.map(|it| self.lists_in(it)).unwrap_or_default();
        for list in &mut lists {
            list.constants = list.constants.drain(..).filter(|it| !it.is_null()).unique().collect();
        }
        let settled = lists.iter().filter(|it| it.is_binding && !it.is_cast()).map(|it| it.column).collect_vec();
        lists.retain(|it| !(it.constants.is_empty() || it.is_cast() && settled.contains(&it.column)));
        if lists.is_empty() {
            return Vec::new();
        }
        lists.sort_by_key(|it| it.column);
        let left = self.left_of(read.iter().copied());
        let check = |chosen: Vec<usize>| {
            let chosen = chosen.iter().map(|&at| &lists[at]).collect_vec();
            let Some(wanted) = self.wanted_by(&chosen) else { return Some(None) };
            self.missing_of(&chosen, wanted, &left).map(Some)
        };
        // In a combination with a list that does not bind, the filter might hold for no value of another.
        let binding = lists.iter().positions(|it| it.is_binding).unique_by(|&at| lists[at].column).collect_vec();
        let plain = binding.iter().copied().filter(|&at| !lists[at].is_cast()).collect_vec();
        let alone = (0..lists.len()).filter(|at| !binding.contains(at)).map(|at| vec![at]).collect_vec();
        let choices = [plain, binding].into_iter().chain(alone);
        choices.filter(|it| !it.is_empty()).unique().filter_map(check).collect()
    }

    /// Only a comparison that helps a row to pass is a list. One under a `NOT`, say, excludes folders.
    fn lists_in(&self, test: &PhysicalExprRef) -> Vec<List> {
        if let Some(both) = test.downcast_ref::<BinaryExpr>() {
            match both.op() {
                Operator::And => return joined(self.lists_in(both.left()), self.lists_in(both.right()), true),
                Operator::Or => return joined(self.lists_in(both.left()), self.lists_in(both.right()), false),
                Operator::IsNotDistinctFrom if is_true(both.right()) => return self.lists_in(both.left()),
                _ => {}
            }
        }
        if let Some(case) = test.downcast_ref::<CaseExpr>() {
            let branches = case.when_then_expr().iter().map(|(when, then)| if is_true(then) { when } else { then });
            return branches.chain(case.else_expr()).fold(Vec::new(), |all, it| joined(all, self.lists_in(it), false));
        }
        constants_in(test).map(|(value, constants)| self.lists_of(value, constants)).unwrap_or_default()
    }

    fn lists_of(&self, value: &PhysicalExprRef, constants: Vec<ScalarValue>) -> Vec<List> {
        if let Some(column) =
            column_of(value).filter(|it| self.columns.contains(it) && collect_columns(value).len() == 1)
        {
            return vec![List { value: value.clone(), column, constants, is_binding: true }];
        }
        // As in `(day, id) IN (...)`.
        let uncast = value.downcast_ref::<CastExpr>().map_or(value, CastExpr::expr);
        let row = uncast.downcast_ref::<ScalarFunctionExpr>().filter(|it| it.name() == "struct");
        let mut lists = Vec::new();
        for (at, field) in row.iter().flat_map(|it| it.args()).enumerate() {
            let field_of = |constant: &ScalarValue| {
                let ScalarValue::Struct(row) = constant else { return None };
                let constant = ScalarValue::try_from_array(row.columns().get(at)?, 0).ok()?;
                constant.cast_to(&field.data_type(&self.table.schema).ok()?).ok()
            };
            lists = joined(lists, self.lists_of(field, constants.iter().filter_map(field_of).collect()), true);
        }
        lists
    }

    /// The combinations of the lists' constants for which the filters may hold, as text.
    fn wanted_by(&self, lists: &[&List]) -> Option<Vec<Vec<String>>> {
        let all = lists.iter().map(|it| &it.constants).multi_cartesian_product().take(MAX_LISTED_FOLDERS + 1);
        let all = Some(all.collect_vec()).filter(|it| it.len() <= MAX_LISTED_FOLDERS)?;
        let constants = |at: usize| ScalarValue::iter_to_array(all.iter().map(|it| it[at].clone())).ok();
        let mut arrays = (0..lists.len()).map(constants).collect::<Option<Vec<_>>>()?;
        // A cast's constant tells which date or integer the column has, but not how a text is spelled.
        let mut uncast = Vec::new();
        for (at, list) in lists.iter().enumerate() {
            let own = self.field(list.column).data_type();
            if let Some(values) = cast(&arrays[at], own).ok().filter(|_| own.is_integer() || *own == DataType::Date32) {
                uncast.push(list.column);
                arrays.push(values);
            }
        }
        let known = Vec::from_iter(0..arrays.len());
        let batch = RecordBatch::try_from_iter(arrays.into_iter().map(|it| ("", it))).ok()?;
        let over_batch = self.predicate?.clone().transform_down(|part| {
            let place = |it: &Column| uncast.iter().position(|&at| at == it.index()).unwrap_or(uncast.len());
            let column = part.downcast_ref::<Column>().map(|it| lists.len() + place(it));
            Ok(match lists.iter().position(|it| *it.value == *part).or(column) {
                Some(at) => Transformed::new(Arc::new(Column::new("", at)) as _, true, TreeNodeRecursion::Jump),
                None => Transformed::no(part),
            })
        });
        let may_hold = partitions::may_hold(&over_batch.ok()?.data, &batch, &known);
        let texts = |row| batch.columns()[..lists.len()].iter().map(|it| array_value_to_string(it, row).ok()).collect();
        may_hold.set_indices().map(texts).collect()
    }

    fn missing_of(&self, lists: &[&List], mut wanted: Vec<Vec<String>>, left: &[&'a Listed]) -> Option<Missing<'a>> {
        let columns = lists.iter().map(|it| it.column).collect_vec();
        // Each is computed alone, since a cast may fail for a folder that the query never reads.
        let values_in = |folder| -> Option<Vec<String>> {
            let row = partitions::as_rows(&self.table.schema, &columns, &[folder])?;
            let text = |it: &&List| array_value_to_string(&it.value.evaluate(&row).ok()?.into_array(1).ok()?, 0).ok();
            lists.iter().map(text).collect()
        };
        let values_among = |folders: &[&Listed]| -> HashSet<_> {
            folders.iter().map(|it| self.values_of(it, &columns)).unique().filter_map(values_in).collect()
        };
        let present = values_among(left);
        wanted.retain(|it| !present.contains(it));
        // The filter may rule out a folder by its own spelling, although it lists its cast.
        if !wanted.is_empty() && lists.iter().any(|it| it.is_cast()) {
            let present = values_among(&self.counting(&columns));
            wanted.retain(|it| !present.contains(it));
        }
        let name_of = |list: &List| self.field(list.column).name().as_str();
        let name = lists.iter().zip(wanted.iter().min()?).map(|(it, text)| format!("{}={text}", name_of(it))).join("/");
        let columns = lists.iter().map(|it| (name_of(it), it.constants[0].data_type())).collect();
        Some(Missing { name, columns, folders: wanted })
    }
}

/// The lists of two tests, of which either `both` must hold, or one.
fn joined(mut lists: Vec<List>, others: Vec<List>, both: bool) -> Vec<List> {
    for list in &mut lists {
        list.is_binding &= both || others.iter().any(|it| it.is_binding && *it.value == *list.value);
    }
    for other in others {
        match lists.iter_mut().find(|it| *it.value == *other.value) {
            Some(same) => {
                same.is_binding |= both && other.is_binding;
                same.constants.extend(other.constants);
            }
            None => lists.push(List { is_binding: both && other.is_binding, ..other }),
        }
    }
    lists
}

/// The column that the value is, if perhaps cast.
fn column_of(value: &PhysicalExprRef) -> Option<usize> {
    // The key of a full join is a choice between the two sides' keys.
    if let Some(case) = value.downcast_ref::<CaseExpr>() {
        let column = column_of(case.else_expr()?)?;
        return case.when_then_expr().iter().all(|(_, then)| column_of(then) == Some(column)).then_some(column);
    }
    // The calls that rewrites put around a value, as to prepare or to make a cast, take its name.
    let is_wrapper = |call: &ScalarFunctionExpr| {
        !call.args().is_empty() && call.fun().schema_name(&vec![col("a"); call.args().len()]).is_ok_and(|it| it == "a")
    };
    let is_cast = value.downcast_ref::<CastExpr>().is_some() || value.downcast_ref::<TryCastExpr>().is_some();
    if is_cast || value.downcast_ref::<ScalarFunctionExpr>().is_some_and(is_wrapper) {
        return column_of(value.children()[0]);
    }
    value.downcast_ref::<Column>().map(Column::index)
}

fn is_true(part: &PhysicalExprRef) -> bool {
    part.downcast_ref::<Literal>().is_some_and(|it| *it.value() == ScalarValue::Boolean(Some(true)))
}

/// The value and the constants of a test for equality.
fn constants_in(test: &PhysicalExprRef) -> Option<(&PhysicalExprRef, Vec<ScalarValue>)> {
    let constant = |it: &PhysicalExprRef| Some(it.downcast_ref::<Literal>()?.value().clone());
    if let Some(test) = test.downcast_ref::<InListExpr>() {
        return (!test.negated()).then(|| (test.expr(), test.list().iter().filter_map(constant).collect()));
    }
    if let Some(call) = test.downcast_ref::<ScalarFunctionExpr>().filter(|it| it.name() == "array_has") {
        let list = constant(call.args().first()?)?.to_array().ok()?;
        return Some((call.args().get(1)?, ScalarValue::convert_array_to_scalar_vec(&list).ok()?.pop()??));
    }
    let test = test.downcast_ref::<BinaryExpr>()?;
    // The optimizer has put each constant on the right.
    let constant = constant(test.right()).filter(|_| matches!(test.op(), Operator::Eq | Operator::IsNotDistinctFrom));
    Some((test.left(), vec![constant?]))
}
