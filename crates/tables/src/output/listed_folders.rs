//! The folders that a filter lists. It does so by comparing a value with constants, as `day IN (3, 4)` and `day::TEXT = '3'` do,
//! if only the names of folders make that value. Each constant that the filter may let pass must be the value of some folder.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema};
use arrow::util::display::array_value_to_string;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, Column, InListExpr, Literal};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::scalar::ScalarValue;
use itertools::Itertools;

use super::input_folders::InputFolders;
use crate::partitions;

/// Lists that together name more folders than this count as naming none.
const MAX_LISTED_FOLDERS: usize = 100_000;

/// A listed folder that has neither a file nor a `_SUCCESS`.
pub(super) struct Missing<'a> {
    pub name: String,
    pub columns: Vec<&'a str>,
}

struct List {
    value: PhysicalExprRef,
    /// Those of the table that make the value.
    columns: Vec<usize>,
    constants: Vec<ScalarValue>,
}

impl<'a> InputFolders<'a> {
    /// One for each combination of lists that lacks any, and `None` for each that is too large to be checked.
    pub fn missing(&self) -> Vec<Option<Missing<'a>>> {
        let lists = self.lists();
        // Two values of one column, such as a day and its cast, depend on each other. So they are never combined.
        let led_by = |first: usize| {
            let mut taken = HashSet::new();
            let is_apart = |&at: &usize| lists[at].columns.iter().all(|it| taken.insert(it));
            [first].into_iter().chain(0..lists.len()).filter(is_apart).sorted().collect_vec()
        };
        let check = |chosen: Vec<usize>| {
            let chosen = chosen.iter().map(|&at| &lists[at]).collect_vec();
            let Some(wanted) = self.wanted_by(&chosen) else { return Some(None) };
            self.first_missing(&chosen, wanted).map(Some)
        };
        (0..lists.len()).map(led_by).unique().filter_map(check).collect()
    }

    fn lists(&self) -> Vec<List> {
        let (mut lists, mut parts) = (Vec::new(), Vec::from_iter(self.predicate));
        let is_condition = |part: &PhysicalExprRef| is_condition(part, &self.table.schema);
        while let Some(part) = parts.pop() {
            match constants_in(part) {
                Some((value, constants)) if !is_condition(value) => self.add_list(value, constants, &mut lists),
                _ if is_condition(part) => parts.extend(part.children().into_iter().rev()),
                _ => {}
            }
        }
        for list in &mut lists {
            list.constants = list.constants.drain(..).filter(|it| !it.is_null()).unique().collect();
        }
        lists.retain(|it| !it.constants.is_empty());
        lists.sort_by_key(|it| it.columns[0]);
        lists
    }

    fn add_list(&self, value: &PhysicalExprRef, constants: Vec<ScalarValue>, lists: &mut Vec<List>) {
        let columns = collect_columns(value).iter().map(Column::index).sorted().dedup().collect_vec();
        let uncast = value.downcast_ref::<CastExpr>().map_or(value, CastExpr::expr);
        if let Some(same) = lists.iter_mut().find(|it| *it.value == **value) {
            same.constants.extend(constants);
        } else if !columns.is_empty() && columns.iter().all(|it| self.columns.contains(it)) && !is_volatile(value) {
            lists.push(List { value: value.clone(), columns, constants });
        } else if let Some(row) = uncast.downcast_ref::<ScalarFunctionExpr>().filter(|it| it.name() == "struct") {
            // As in `(day, id) IN (...)`.
            for (at, field) in row.args().iter().enumerate() {
                let field_of = |constant: &ScalarValue| {
                    let ScalarValue::Struct(row) = constant else { return None };
                    let constant = ScalarValue::try_from_array(row.columns().get(at)?, 0).ok()?;
                    constant.cast_to(&field.data_type(&self.table.schema).ok()?).ok()
                };
                self.add_list(field, constants.iter().filter_map(field_of).collect(), lists);
            }
        }
    }

    /// The combinations of the lists' constants for which the filters may hold, as text.
    fn wanted_by(&self, lists: &[&List]) -> Option<Vec<Vec<String>>> {
        let all = lists.iter().map(|it| &it.constants).multi_cartesian_product().take(MAX_LISTED_FOLDERS + 1);
        let all = Some(all.collect_vec()).filter(|it| it.len() <= MAX_LISTED_FOLDERS)?;
        let column = |at: usize| Some(("", ScalarValue::iter_to_array(all.iter().map(|it| it[at].clone())).ok()?));
        let batch = RecordBatch::try_from_iter((0..lists.len()).map(column).collect::<Option<Vec<_>>>()?).ok()?;
        let over_batch = self.predicate?.clone().transform_down(|part| {
            let unknown = part.downcast_ref::<Column>().map(|_| lists.len());
            Ok(match lists.iter().position(|it| *it.value == *part).or(unknown) {
                Some(at) => Transformed::new(Arc::new(Column::new("", at)) as _, true, TreeNodeRecursion::Jump),
                None => Transformed::no(part),
            })
        });
        let may_hold = partitions::may_hold(&over_batch.ok()?.data, &batch, &Vec::from_iter(0..lists.len()));
        let texts = |row| batch.columns().iter().map(|it| array_value_to_string(it, row).ok()).collect();
        may_hold.set_indices().map(texts).collect()
    }

    fn first_missing(&self, lists: &[&List], wanted: Vec<Vec<String>>) -> Option<Missing<'a>> {
        let columns = lists.iter().flat_map(|it| it.columns.clone()).collect_vec();
        let folders = self.counting(&columns).into_iter().map(|it| self.values_of(it, &columns)).unique().collect_vec();
        // Each is computed alone, since a cast may fail for a folder that the query never reads.
        let values_in = |folder| -> Option<Vec<String>> {
            let row = partitions::as_rows(&self.table.schema, &columns, &[folder])?;
            let text = |it: &&List| array_value_to_string(&it.value.evaluate(&row).ok()?.into_array(1).ok()?, 0).ok();
            lists.iter().map(text).collect()
        };
        let present: HashSet<_> = folders.into_iter().filter_map(values_in).collect();
        let missing = wanted.into_iter().filter(|it| !present.contains(it)).min()?;
        let names_of = |columns: &[usize]| columns.iter().map(|&at| self.field(at).name().as_str()).collect_vec();
        let name = |(list, text): (&&List, String)| match list.value.downcast_ref::<Column>() {
            Some(column) => format!("{}={text}", column.name()),
            None => format!("a {} that gives {text}", names_of(&list.columns).join("/")),
        };
        Some(Missing { name: lists.iter().zip(missing).map(name).join("/"), columns: names_of(&columns) })
    }
}

fn is_condition(part: &PhysicalExprRef, schema: &Schema) -> bool {
    // The type of a long chain would take a walk through all of it at each link.
    part.downcast_ref::<BinaryExpr>().is_some_and(|it| matches!(it.op(), Operator::And | Operator::Or))
        || !part.children().is_empty() && part.data_type(schema).is_ok_and(|it| it == DataType::Boolean)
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
