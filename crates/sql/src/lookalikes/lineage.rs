//! Follows lookalikes from their scans through a plan, as long as they are text.
//!
//! A cast ends the trail, even one to text. What another function makes of one is checked too, though no sample shows it.

use std::collections::HashMap;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::utils::base_type;
use datafusion::common::{Column, DFSchema, ExprSchema, Result, plan_err};
use datafusion::functions::core;
use datafusion::functions::core::expr_fn::get_field;
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, split_binary};
use datafusion::logical_expr::{BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, Subquery};
use itertools::Itertools;
use reweave_functions::lookalikes::{Kind, Lookalike};
use reweave_tables::Table;

use crate::plans::is_set_operation;
use crate::scanned_table;
use crate::syntax::differ_only_in_case;

/// The lookalikes in one value. Each has the path that leads to it from there.
pub type Marks = Vec<Lookalike>;

/// These give their first argument, or some of its items.
const GIVE_FIRST: &str = "nullif btrim ltrim rtrim upper lower flatten of_one_row sealed spelled_out nullable agreed \
    unchanged_by_cast spelled_as_sql alike_as_values of_one_sort ordered_as_value map_entries";
/// These may give any argument. So may the functions of lists, and all aggregates and window functions.
const GIVE_ANY: &str = "coalesce nvl greatest least make_array concat_lists first_known or_else";
/// The paths into a map are those into the list of its entries.
const ENTRY: [&str; 2] = ["key", "value"];

/// What the expressions of one operator can see.
pub struct Lineage {
    pub schema: DFSchema,
    pub columns: HashMap<Column, Marks>,
    pub subqueries: HashMap<Subquery, Marks>,
}

impl Lineage {
    /// The lookalike that this text is, or that the items of this list are.
    pub fn lookalike(&self, value: &Expr) -> Option<Lookalike> {
        self.marks(value).into_iter().filter(|it| it.path.is_empty() && it.is_readable()).reduce(Lookalike::merged)
    }

    /// The same, even if it holds only codes.
    pub fn any_lookalike(&self, value: &Expr) -> Option<Lookalike> {
        self.marks(value)
            .into_iter()
            .filter(|it| it.path.is_empty() && it.kind != Kind::InUtc)
            .reduce(Lookalike::merged)
    }

    /// The value, or if it is a struct that holds a lookalike, its fields in their order.
    pub fn leaves(&self, value: &Expr) -> Vec<Expr> {
        match value.get_type(&self.schema) {
            Ok(DataType::Struct(fields)) if self.marks(value).iter().any(Lookalike::is_readable) => {
                fields.iter().flat_map(|it| self.leaves(&get_field(value.clone(), it.name()))).collect()
            }
            _ => vec![value.clone()],
        }
    }

    /// A lookalike in this leaf whose order no check can reach, as in a list of structs.
    pub fn hidden(&self, leaf: &Expr) -> Option<Lookalike> {
        self.all_hidden(leaf).next()
    }

    pub fn all_hidden(&self, leaf: &Expr) -> impl Iterator<Item = Lookalike> + use<> {
        self.marks(leaf).into_iter().filter(|it| !it.path.is_empty() && it.kind > Kind::Unseen)
    }

    /// Whether it is the test by which a nested column finds the results of a correlated subquery, which has its very bytes.
    pub fn meets_own_copy(&self, test: &Expr) -> bool {
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::IsNotDistinctFrom, right }) = test else { return false };
        let (Some(one), Some(other)) = (left.try_as_col(), right.try_as_col()) else { return false };
        [one, other].iter().any(|it| it.name.starts_with("__ǂdomain"))
            && self.hidden(left).is_some_and(|mark| Some(mark) == self.hidden(right))
    }

    pub fn refuse_hidden(&self, leaf: &Expr) -> Result<()> {
        match self.hidden(leaf) {
            Some(Lookalike { name, .. }) => plan_err!(
                "{name} was inferred as text, and here it would go by the alphabet, within a struct or a map. Convert it \
                first. If it is meant as text, write CAST({name} AS VARCHAR), or declare the columns"
            ),
            None => Ok(()),
        }
    }

    pub fn marks(&self, value: &Expr) -> Marks {
        match value {
            Expr::Column(column) => {
                let in_full = self.schema.qualified_field_from_column(column).map(Column::from);
                in_full.ok().and_then(|it| self.columns.get(&it)).cloned().unwrap_or_default()
            }
            Expr::OuterReferenceColumn(_, column) => self.columns.get(column).cloned().unwrap_or_default(),
            Expr::ScalarSubquery(subquery) => self.subqueries.get(subquery).cloned().unwrap_or_default(),
            Expr::Alias(alias) => self.marks(&alias.expr),
            // A macro has cast its argument or its result.
            Expr::Cast(outer)
                if let Expr::Cast(inner) = unwrapped(&outer.expr)
                    && outer.field.data_type().is_string()
                    && inner.field.data_type() == outer.field.data_type() =>
            {
                self.marks(&inner.expr).into_iter().filter(|it| it.kind != Kind::InUtc && it.path.is_empty()).collect()
            }
            // Only coercion casts text to another type of text.
            Expr::Cast(cast) => {
                let (mut marks, to) = (self.marks(&cast.expr), cast.field.data_type());
                let is_coerced = || cast.expr.get_type(&self.schema).is_ok_and(|from| from != *to);
                marks.retain(|it| if it.kind == Kind::InUtc { is_local_time(to) } else { has_text_at(&it.path, to) } && is_coerced());
                marks
            }
            Expr::BinaryExpr(BinaryExpr { op: op @ Operator::StringConcat, .. }) => {
                self.edited("concat", &split_binary(value, *op))
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right }) => {
                self.still_in_utc(value, [&**left, &**right])
            }
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr);
                self.marks_of_any(results.map(|result| &**result))
            }
            Expr::ScalarFunction(call) => self.marks_of_call(value, call.name(), &call.args),
            Expr::AggregateFunction(call) => self.marks_of_call(value, call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => self.marks_of_call(value, call.fun.name(), &call.params.args),
            _ => Marks::new(),
        }
    }

    fn marks_of_any<'a>(&self, values: impl IntoIterator<Item = &'a Expr>) -> Marks {
        values.into_iter().flat_map(|value| self.marks(value)).unique().collect()
    }

    /// A time that is computed from one in UTC is in UTC too.
    fn still_in_utc<'a>(&self, result: &Expr, operands: impl IntoIterator<Item = &'a Expr>) -> Marks {
        let mut marks = self.marks_of_any(operands);
        marks.retain(|it| it.kind == Kind::InUtc && result.get_type(&self.schema).is_ok_and(|it| is_local_time(&it)));
        marks
    }

    fn marks_of_call(&self, call: &Expr, name: &str, arguments: &[Expr]) -> Marks {
        let is_among = |names: &str| names.split(' ').contains(&name);
        let marks = match (name, arguments) {
            ("get_field", [value, fields @ ..]) => {
                let (mut marks, mut part) = (self.marks(value), value.clone());
                for field in fields {
                    let is_map = matches!(part.get_type(&self.schema), Ok(DataType::Map(..)));
                    marks = inside(&marks, text_of(field).filter(|_| !is_map).unwrap_or(ENTRY[1]));
                    part = core::get_field().call(vec![part, field.clone()]);
                }
                marks
            }
            ("map", _) => arguments.iter().zip(ENTRY).flat_map(|(it, name)| within(self.marks(it), name)).collect(),
            ("map_keys", [map]) => inside(&self.marks(map), ENTRY[0]),
            ("map_values" | "map_extract", [map, ..]) => inside(&self.marks(map), ENTRY[1]),
            ("struct" | "named_struct", _) if let Ok(DataType::Struct(fields)) = call.get_type(&self.schema) => {
                let values = arguments.chunks(if name == "struct" { 1 } else { 2 }).filter_map(<[_]>::last);
                fields.iter().zip(values).flat_map(|(field, value)| within(self.marks(value), field.name())).collect()
            }
            ("nvl2", [_, results @ ..]) => self.marks_of_any(results),
            ("array_to_string" | "string_agg" | "md5" | "encode" | "arrow_typeof", _) => Marks::new(),
            (_, [first, ..]) if is_among(GIVE_FIRST) => self.marks(first),
            _ if is_among(GIVE_ANY) || name.starts_with("array_") || !matches!(call, Expr::ScalarFunction(_)) => {
                self.marks_of_any(arguments)
            }
            ("timezone", _) => Marks::new(),
            _ if call.get_type(&self.schema).is_ok_and(|it| is_local_time(&it)) => self.still_in_utc(call, arguments),
            // Any text in the result of any other function may have been made of the lookalike.
            _ => {
                let edited = self.edited(name, &arguments.iter().collect_vec());
                let result = edited.first().and_then(|_| call.get_type(&self.schema).ok());
                result.map(|result| in_each_text(&edited, &result)).unwrap_or_default()
            }
        };
        let is_other_value = |it: DataType| it.is_numeric() || it == DataType::Boolean || name == "array_positions";
        if marks.is_empty() || call.get_type(&self.schema).is_ok_and(is_other_value) { Marks::new() } else { marks }
    }

    /// What a function makes of a lookalike may still be values, as `replace(amount, '$', '')` and `day || ' ' || hour` are.
    fn edited(&self, function: &str, arguments: &[&Expr]) -> Marks {
        // The parts of an id are no numbers.
        let cleans = matches!(function, "replace" | "translate" | "regexp_replace");
        let applies = |it: &Lookalike| !it.is_empty && (cleans || !it.has_ids || it.kind == Kind::Measures);
        let sources = arguments.iter().map(|it| self.lookalike(it).filter(applies)).collect_vec();
        let Some(source) = sources.iter().flatten().next() else { return Marks::new() };
        let written = arguments.iter().zip(&sources).map(|(&argument, source)| {
            let argument = if let Expr::Cast(cast) = argument { &*cast.expr } else { argument };
            let constant = || text_of(argument).map(|it| format!("'{}'", it.replace('\'', "''")));
            source
                .as_ref()
                .map(|it| it.name.clone())
                .or_else(constant)
                .unwrap_or_else(|| argument.human_display().to_string())
        });
        let written = written.collect_vec();
        let is_start = match (function, &written[..]) {
            ("substr", [_, place, ..]) | ("split_part", [_, _, place]) => place == "1",
            _ => function == "left",
        };
        vec![source.clone().edited(format!("{function}({})", written.join(", ")), is_start)]
    }

    /// The marks of each of the operator's columns, given those of each input's.
    pub fn of_columns(&self, node: &LogicalPlan, inputs: &[Vec<Marks>]) -> Result<Vec<Marks>> {
        let fields = node.schema().fields();
        let each = |values: &[Expr]| values.iter().map(|value| self.marks(value)).collect_vec();
        Ok(match node {
            LogicalPlan::TableScan(scan) if let Some(table) = scanned_table(scan) => {
                let name = scan.table_name.to_string();
                let marks = marks_of_table(table).into_iter().map(|it| it.scanned_in(&name)).collect_vec();
                fields.iter().map(|field| inside(&marks, field.name())).collect()
            }
            LogicalPlan::Values(step) => {
                (0..fields.len()).map(|at| self.marks_of_any(step.values.iter().map(|row| &row[at]))).collect()
            }
            LogicalPlan::Projection(step) => each(&step.expr),
            LogicalPlan::Distinct(Distinct::On(step)) => each(&step.select_expr),
            LogicalPlan::Window(step) => [inputs[0].clone(), each(&step.window_expr)].concat(),
            LogicalPlan::Aggregate(step) => {
                let keys = grouping_set_to_exprlist(&step.group_expr)?.into_iter().map(|key| self.marks(key));
                keys.pad_using(fields.len() - step.aggr_expr.len(), |_| Marks::new())
                    .chain(each(&step.aggr_expr))
                    .collect()
            }
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
                let of_any = |at| inputs.iter().filter_map(|input| input.get(at)).flatten().unique().cloned().collect();
                (0..fields.len()).map(of_any).collect()
            }
            // Numbers and times become text to meet a lookalike, and are then one too, as in a UNION.
            LogicalPlan::Join(join) if is_set_operation(join) => {
                let mut marks = inputs[0].clone();
                for (left, right) in &join.on {
                    if let Some(at) = left.try_as_col().and_then(|it| join.left.schema().maybe_index_of_column(it))
                        && let Some(theirs) =
                            right.try_as_col().and_then(|it| join.right.schema().maybe_index_of_column(it))
                        && at == theirs
                        && join.right.schema().field(at).data_type().is_string()
                        && was_no_text(&join.left, at)
                    {
                        marks[at].extend(inputs[1][at].iter().cloned());
                    }
                }
                marks
            }
            LogicalPlan::Unnest(step) => {
                let columns = fields.iter().zip(&step.dependency_indices).map(|(field, &source)| {
                    let own_name = field.name().strip_prefix(&format!("{}.", step.input.schema().field(source).name()));
                    own_name.map_or(inputs[0][source].clone(), |name| inside(&inputs[0][source], name))
                });
                columns.collect()
            }
            _ => node.schema().columns().iter().map(|it| self.columns.get(it).cloned().unwrap_or_default()).collect(),
        })
    }
}

/// Another program may have converted a column and kept its note, or spelled its name in another case.
pub fn marks_of_table(table: &Table) -> Marks {
    let row = DataType::Struct(table.schema.fields().clone());
    let fitted = |it: Lookalike| if it.origin.is_stored() { as_spelled_in(&row, it) } else { Some(it) };
    table.lookalikes.iter().cloned().filter_map(fitted).collect()
}

/// Whether the side of an EXCEPT or an INTERSECT has another type in this column, or had one before it was coerced.
fn was_no_text(side: &LogicalPlan, at: usize) -> bool {
    match side {
        _ if !side.schema().field(at).data_type().is_string() => true,
        LogicalPlan::Distinct(Distinct::All(rows)) => was_no_text(rows, at),
        LogicalPlan::Window(step) if at < step.input.schema().fields().len() => was_no_text(&step.input, at),
        // Coercion adds its casts on top of the side's result. Those below are the script's own, and mean text.
        LogicalPlan::Projection(step) if is_result(&step.input) => step.expr[at]
            .column_refs()
            .into_iter()
            .all_equal_value()
            .is_ok_and(|it| step.input.schema().data_type(it).is_ok_and(|it| it.is_numeric() || it.is_temporal())),
        _ => false,
    }
}

/// Whether a query may end in this step, which no SELECT then reads without an alias between them.
fn is_result(step: &LogicalPlan) -> bool {
    use LogicalPlan::{Distinct, Join, Limit, Projection, Sort, Union, Values};
    matches!(step, Projection(_) | Distinct(_) | Union(_) | Sort(_) | Limit(_) | Values(_))
        || matches!(step, Join(join) if is_set_operation(join))
}

pub fn inside(marks: &[Lookalike], field: &str) -> Marks {
    let own = marks.iter().filter(|it| it.path.first().is_some_and(|first| first == field));
    own.cloned().update(|it| drop(it.path.remove(0))).collect()
}

/// The marks of a field, as those of the struct or the table that has it.
pub fn within(marks: Marks, field: &str) -> Marks {
    marks.into_iter().update(|it| it.path.insert(0, field.into())).collect()
}

/// The marks of a text, for each text in a value of this type.
fn in_each_text(marks: &Marks, data_type: &DataType) -> Marks {
    match data_type {
        DataType::List(item) | DataType::Map(item, _) => in_each_text(marks, item.data_type()),
        DataType::Struct(fields) => {
            fields.iter().flat_map(|it| within(in_each_text(marks, it.data_type()), it.name())).collect()
        }
        _ if data_type.is_string() => marks.clone(),
        _ => Marks::new(),
    }
}

/// The mark with its path as this type spells it, if that leads to a value of its kind.
pub fn as_spelled_in(data_type: &DataType, mut mark: Lookalike) -> Option<Lookalike> {
    let mut part = data_type;
    for name in &mut mark.path {
        while let DataType::List(item) | DataType::Map(item, _) = part {
            part = item.data_type();
        }
        let DataType::Struct(fields) = part else { return None };
        let in_other_case = || fields.iter().find(|it| differ_only_in_case(it.name(), name));
        let field = fields.find(name).map(|(_, field)| field).or_else(in_other_case)?;
        (*name, part) = (field.name().clone(), field.data_type());
    }
    if mark.kind == Kind::InUtc { is_local_time(&base_type(part)) } else { has_text_at(&[], part) }.then_some(mark)
}

fn is_local_time(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(_, None))
}

/// The value without the call that only gives it a name of its own.
pub fn unwrapped(value: &Expr) -> &Expr {
    match value {
        Expr::ScalarFunction(call) if call.name() == "spelled_out" => &call.args[0],
        _ => value,
    }
}

pub fn has_text_at(path: &[String], data_type: &DataType) -> bool {
    match (data_type, path) {
        (DataType::List(item) | DataType::Map(item, _), _) => has_text_at(path, item.data_type()),
        (DataType::Struct(fields), [name, rest @ ..]) => {
            fields.find(name).is_some_and(|(_, it)| has_text_at(rest, it.data_type()))
        }
        _ => path.is_empty() && data_type.is_string(),
    }
}

pub fn text_of(constant: &Expr) -> Option<&str> {
    constant.as_literal()?.try_as_str()?
}
