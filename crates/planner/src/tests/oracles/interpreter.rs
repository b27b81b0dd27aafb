//! Runs a plan as it was written: a row at a time, with nested loops, and each subquery once for each outer row.
//!
//! No optimizer rule and none of Reweave's operators take part. Only the operators and functions of single values are
//! DataFusion's. It knows just enough SQL for the grammar.

use std::cmp::Ordering;
use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::{AsArray, RecordBatch, RecordBatchOptions, make_comparator};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, NullEquality, Result, ScalarValue, exec_datafusion_err, exec_err, not_impl_err};
use datafusion::logical_expr::expr::{SetQuantifier, WindowFunction};
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, ExprSchemable, FetchType, GroupingSet, Join, JoinType, LogicalPlan, Operator, SkipType,
    SortExpr, Subquery, binary_expr, lit,
};
use datafusion::physical_expr::create_physical_expr;
use itertools::Itertools;

pub type Row = Vec<ScalarValue>;

/// The row that an expression is evaluated for, and those of the queries around it.
#[derive(Clone, Copy)]
pub struct Bindings<'a> {
    schema: &'a DFSchema,
    row: &'a [ScalarValue],
    outer: Outer<'a>,
}

type Outer<'a> = Option<&'a Bindings<'a>>;

pub struct Interpreter {
    tables: HashMap<String, Vec<Row>>,
}

/// Equal rows, and only those, have the same text.
pub fn text_of(row: &[ScalarValue]) -> String {
    let options = FormatOptions::new().with_null("NULL");
    let text = |value: &ScalarValue| {
        ArrayFormatter::try_new(&value.to_array().unwrap(), &options).unwrap().value(0).to_string()
    };
    row.iter().map(text).join("|")
}

fn is_true(value: &ScalarValue) -> bool {
    *value == ScalarValue::Boolean(Some(true))
}

fn nulls(schema: &DFSchema) -> Result<Row> {
    schema.fields().iter().map(|field| ScalarValue::try_from(field.data_type())).collect()
}

fn compare(left: &Row, right: &Row, order: &[SortExpr]) -> Ordering {
    let orderings = left.iter().zip(right).zip(order).map(|((left, right), key)| {
        // Inside a struct or a list, a NULL is larger than any value.
        let nulls_first = if left.is_null() || right.is_null() { key.nulls_first } else { !key.asc };
        let options = SortOptions { descending: !key.asc, nulls_first };
        make_comparator(&left.to_array().unwrap(), &right.to_array().unwrap(), options).unwrap()(0, 0)
    });
    orderings.fold(Ordering::Equal, Ordering::then)
}

impl Interpreter {
    pub fn new(tables: HashMap<String, Vec<Row>>) -> Self {
        Interpreter { tables }
    }

    pub fn run(&self, plan: &LogicalPlan, outer: Outer) -> Result<Vec<Row>> {
        let input = match plan {
            LogicalPlan::TableScan(scan) => return Ok(self.tables[scan.table_name.table()].clone()),
            LogicalPlan::Subquery(subquery) => return self.run(&subquery.subquery, outer),
            LogicalPlan::Join(join) => return self.join(join, outer),
            LogicalPlan::Union(union) => {
                return union.inputs.iter().map(|it| self.run(it, outer)).flatten_ok().collect();
            }
            _ => plan.inputs()[0],
        };
        let rows = self.run(input, outer)?;
        let bound = rows.iter().map(|row| Bindings { schema: input.schema(), row, outer }).collect_vec();
        Ok(match plan {
            LogicalPlan::SubqueryAlias(_) => rows,
            LogicalPlan::Projection(values) => bound.iter().map(|row| self.values(&values.expr, row)).try_collect()?,
            LogicalPlan::Filter(filter) => {
                self.filter(&bound, Some(&filter.predicate))?.iter().map(|it| it.row.to_vec()).collect()
            }
            LogicalPlan::Distinct(Distinct::All(_)) => rows.into_iter().unique_by(|row| text_of(row)).collect(),
            LogicalPlan::Sort(sort) => {
                let keys = self.sort_keys(&sort.expr, &bound)?;
                let sorted = keys.iter().zip(rows).sorted_by(|left, right| compare(left.0, right.0, &sort.expr));
                sorted.map(|(_, row)| row).collect()
            }
            LogicalPlan::Limit(limit) => match (limit.get_skip_type()?, limit.get_fetch_type()?) {
                (SkipType::Literal(skip), FetchType::Literal(fetch)) => {
                    rows.into_iter().skip(skip).take(fetch.unwrap_or(usize::MAX)).collect()
                }
                _ => return not_impl_err!("a computed limit"),
            },
            LogicalPlan::Unnest(unnest) => {
                let mut unnested = Vec::new();
                let column = unnest.list_type_columns[0].0;
                for row in &rows {
                    let Some(items) = row[column].to_array()?.as_list::<i32>().iter().next().flatten() else {
                        continue;
                    };
                    for item in 0..items.len() {
                        let item = ScalarValue::try_from_array(&items, item)?;
                        unnested.push([&row[..column], &[item], &row[column + 1..]].concat());
                    }
                }
                unnested
            }
            LogicalPlan::Aggregate(aggregate) => self.aggregate(aggregate, &bound)?,
            LogicalPlan::Window(window) => {
                let mut results = rows.clone();
                for call in &window.window_expr {
                    let kind = call.get_type(input.schema())?;
                    let Expr::WindowFunction(call) = call.clone().unalias() else { unreachable!() };
                    results.iter_mut().zip(self.window(&call, &kind, &bound)?).for_each(|(row, value)| row.push(value));
                }
                results
            }
            other => return not_impl_err!("{}", other.display()),
        })
    }

    fn filter<'a>(&self, rows: &[Bindings<'a>], condition: Option<&Expr>) -> Result<Vec<Bindings<'a>>> {
        let passes = |row| condition.map_or(Ok(true), |condition| self.value(condition, row).map(|it| is_true(&it)));
        rows.iter().map(|row| Ok(passes(row)?.then_some(*row))).flatten_ok().collect()
    }

    fn sort_keys(&self, order: &[SortExpr], rows: &[Bindings]) -> Result<Vec<Row>> {
        rows.iter().map(|row| self.values(order.iter().map(|key| &key.expr), row)).collect()
    }

    fn join(&self, join: &Join, outer: Outer) -> Result<Vec<Row>> {
        let (left, mut joined) = (self.run(&join.left, outer)?, Vec::new());
        if join.null_equality == NullEquality::NullEqualsNull {
            // This is INTERSECT or EXCEPT. Each row on the right cancels one copy, and without ALL there is only one.
            let key = |keys: Vec<&Expr>, schema, row: &Row| {
                self.values(keys, &Bindings { schema, row, outer }).map(|it| text_of(&it))
            };
            let (left_keys, right_keys): (Vec<_>, Vec<_>) = join.on.iter().map(|(left, right)| (left, right)).unzip();
            let right = self.run(&join.right, outer)?;
            let mut right: Vec<_> =
                right.iter().map(|row| key(right_keys.clone(), join.right.schema(), row)).try_collect()?;
            for row in &left {
                let key = key(left_keys.clone(), join.left.schema(), row)?;
                let copy = right.iter().position(|other| *other == key).map(|place| right.remove(place));
                joined.extend((copy.is_some() == (join.join_type == JoinType::LeftSemi)).then(|| row.clone()));
            }
            return Ok(joined);
        }
        let is_lateral = matches!(join.right.inputs()[..], [LogicalPlan::Subquery(_)]);
        let mut right = if is_lateral { Vec::new() } else { self.run(&join.right, outer)? };
        let mut unmatched = vec![true; right.len()];
        for row in &left {
            if is_lateral {
                right = self.run(&join.right, Some(&Bindings { schema: join.left.schema(), row, outer }))?;
                unmatched.resize(right.len(), true);
            }
            let before = joined.len();
            for (other, is_unmatched) in right.iter().zip(&mut unmatched) {
                let pair = [&row[..], other].concat();
                if !self
                    .filter(&[Bindings { schema: &join.schema, row: &pair, outer }], join.filter.as_ref())?
                    .is_empty()
                {
                    joined.push(pair);
                    *is_unmatched = false;
                }
            }
            if joined.len() == before && matches!(join.join_type, JoinType::Left | JoinType::Full) {
                joined.push([row.clone(), nulls(join.right.schema())?].concat());
            }
        }
        if matches!(join.join_type, JoinType::Right | JoinType::Full) {
            for (row, _) in right.into_iter().zip(unmatched).filter(|(_, is_unmatched)| *is_unmatched) {
                joined.push([nulls(join.left.schema())?, row].concat());
            }
        }
        Ok(joined)
    }

    fn aggregate(&self, aggregate: &Aggregate, rows: &[Bindings]) -> Result<Vec<Row>> {
        let (keys, fewest_keys) = match &aggregate.group_expr[..] {
            [Expr::GroupingSet(GroupingSet::Rollup(keys))] => (&keys[..], 0),
            keys => (keys, keys.len()),
        };
        let mut results = Vec::new();
        for used in fewest_keys..=keys.len() {
            let mut groups = std::collections::BTreeMap::from_iter((used == 0).then(<(String, Vec<_>)>::default));
            for row in rows {
                groups.entry(text_of(&self.values(&keys[..used], row)?)).or_default().push(*row);
            }
            for group in groups.values() {
                let mut result = nulls(&aggregate.schema)?;
                for (key, value) in keys[..used].iter().zip(&mut result) {
                    *value = self.value(key, &group[0])?;
                }
                for (call, value) in aggregate.aggr_expr.iter().rev().zip(result.iter_mut().rev()) {
                    let Expr::AggregateFunction(call) = call.clone().unalias() else { unreachable!() };
                    let rows = self.filter(group, call.params.filter.as_deref())?;
                    *value = self.fold(
                        call.func.name(),
                        &call.params.args[0],
                        call.params.distinct,
                        &rows,
                        &value.data_type(),
                    )?;
                }
                results.push(result);
            }
        }
        Ok(results)
    }

    fn fold(
        &self,
        function: &str,
        argument: &Expr,
        distinct: bool,
        rows: &[Bindings],
        kind: &DataType,
    ) -> Result<ScalarValue> {
        let mut values: Row = rows.iter().map(|row| self.value(argument, row)).try_collect()?;
        values.retain(|value| !value.is_null());
        if distinct {
            values = values.into_iter().unique_by(|value| text_of(std::slice::from_ref(value))).collect();
        }
        let order = |left: &ScalarValue, right: &ScalarValue| {
            compare(&vec![left.clone()], &vec![right.clone()], &[lit(0).sort(true, false)])
        };
        let result = match function {
            "count" => Some((values.len() as i64).into()),
            "sum" => values.into_iter().reduce(|sum, value| sum.add(value).unwrap()),
            "min" => values.into_iter().min_by(order),
            "max" => values.into_iter().max_by(order),
            other => return not_impl_err!("{other}"),
        };
        result.unwrap_or(ScalarValue::Null).cast_to(kind)
    }

    /// Knows only the default frame.
    fn window(&self, call: &WindowFunction, kind: &DataType, rows: &[Bindings]) -> Result<Row> {
        let partitions: Vec<Row> = rows.iter().map(|row| self.values(&call.params.partition_by, row)).try_collect()?;
        let partitions = partitions.iter().map(|key| text_of(key)).collect_vec();
        let keys = self.sort_keys(&call.params.order_by, rows)?;
        let result = |row: usize| {
            let order = |other: usize| compare(&keys[other], &keys[row], &call.params.order_by);
            let frame = (0..rows.len()).filter(|&other| partitions[other] == partitions[row] && order(other).is_le());
            let before = match call.fun.name() {
                "rank" => frame.filter(|&other| order(other).is_lt()).count(),
                "dense_rank" => frame.unique_by(|&other| text_of(&keys[other])).count() - 1,
                "row_number" => frame.filter(|&other| order(other).is_lt() || other < row).count(),
                function => {
                    let frame =
                        self.filter(&frame.map(|other| rows[other]).collect_vec(), call.params.filter.as_deref())?;
                    return self.fold(function, &call.params.args[0], call.params.distinct, &frame, kind);
                }
            };
            Ok((before as i64 + 1).into())
        };
        (0..rows.len()).map(result).collect()
    }

    fn values<'a>(&self, exprs: impl IntoIterator<Item = &'a Expr>, row: &Bindings) -> Result<Row> {
        exprs.into_iter().map(|expr| self.value(expr, row)).collect()
    }

    fn value(&self, expr: &Expr, row: &Bindings) -> Result<ScalarValue> {
        match expr {
            Expr::Literal(value, _) => Ok(value.clone()),
            Expr::Alias(alias) => self.value(&alias.expr, row),
            Expr::Column(column) => Ok(row.row[row.schema.index_of_column(column)?].clone()),
            Expr::OuterReferenceColumn(_, column) => std::iter::successors(row.outer, |outer| outer.outer)
                .find_map(|outer| Some(outer.row[outer.schema.maybe_index_of_column(column)?].clone()))
                .ok_or_else(|| exec_datafusion_err!("there is no outer column {column}")),
            Expr::Exists(test) => Ok((self.run(&test.subquery.subquery, Some(row))?.is_empty() == test.negated).into()),
            Expr::ScalarSubquery(subquery) => match &self.run(&subquery.subquery, Some(row))?[..] {
                [] => Ok(nulls(subquery.subquery.schema())?.remove(0)),
                [only] => Ok(only[0].clone()),
                _ => exec_err!("a subquery gave more than one row"),
            },
            Expr::InSubquery(test) if test.negated => {
                self.quantified(&test.expr, Operator::NotEq, false, &test.subquery, row)
            }
            Expr::InSubquery(test) => self.quantified(&test.expr, Operator::Eq, true, &test.subquery, row),
            Expr::SetComparison(test) => {
                self.quantified(&test.expr, test.op, test.quantifier == SetQuantifier::Any, &test.subquery, row)
            }
            Expr::ScalarFunction(call) if call.name() == "coalesce" => {
                Ok(self.values(&call.args, row)?.into_iter().find_or_last(|value| !value.is_null()).unwrap())
            }
            _ => {
                let constant = expr.clone().map_children(|part| Ok(Transformed::yes(lit(self.value(&part, row)?))))?;
                let one_row = RecordBatchOptions::new().with_row_count(Some(1));
                let one_row = RecordBatch::try_new_with_options(Arc::new(Schema::empty()), Vec::new(), &one_row)?;
                let physical =
                    create_physical_expr(&constant.data, &DFSchema::empty(), &Default::default(), &Default::default())?;
                ScalarValue::try_from_array(&physical.evaluate(&one_row)?.into_array(1)?, 0)
            }
        }
    }

    /// `value operator ANY (subquery)`, or else `ALL`.
    fn quantified(
        &self,
        value: &Expr,
        operator: Operator,
        any: bool,
        subquery: &Subquery,
        row: &Bindings,
    ) -> Result<ScalarValue> {
        let (value, mut result) = (self.value(value, row)?, ScalarValue::from(!any));
        for mut other in self.run(&subquery.subquery, Some(row))? {
            let comparison = binary_expr(lit(value.clone()), operator, lit(other.remove(0)));
            result =
                self.value(&binary_expr(lit(result), if any { Operator::Or } else { Operator::And }, comparison), row)?;
        }
        Ok(result)
    }
}
