//! INSERT is a COPY to the table's location, once the query's columns have been given the names of the table's.
//!
//! Invariant: as in a COPY, a value is stored exactly or fails the job.

use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, cast, lit};
use datafusion::sql::sqlparser::ast::{Ident, Value};
use datafusion::sql::sqlparser::tokenizer::TokenWithSpan;
use itertools::Itertools;
use reweave_tables::WriteOptions;

use crate::script::{Output, Privilege, Query, QueryKind, Target, parse_one, parse_text, tokens_of};
use crate::syntax::name_among;
use crate::warehouse::in_quotes;
use crate::words::Words;

/// Which of the table's columns get which values. The others get NULL.
#[derive(Debug)]
pub struct Assignment {
    /// Those that the query's columns go to, if the statement lists them.
    listed: Vec<Ident>,
    is_by_name: bool,
    /// Those that a PARTITION clause names, with the value that it gives them, if any.
    partition: Vec<(Ident, Option<Value>)>,
}

pub fn parse(mut words: Words) -> Result<Option<Query>> {
    if words.eat("TRUNCATE") {
        words.eat("TABLE");
        let table = words.table_name()?;
        let no_rows = QueryKind::Rows(parse_text(&format!("SELECT * FROM {} WHERE false", in_quotes(&table)))?);
        words.expect_end()?;
        return Ok(Some(Query::new(no_rows, Some(Output::new(Target::Table(table), &[Privilege::Delete])))));
    }
    let with = take_with(&mut words);
    if !words.eat("INSERT") {
        return Ok(None);
    }
    let overwrites = words.eat("OVERWRITE");
    if !words.eat("INTO") && !overwrites {
        return words.expected("INTO or OVERWRITE");
    }
    words.eat("TABLE");
    let table = words.table_name()?;
    let partition = if words.eat("PARTITION") { words.list_in_brackets(partition_value)? } else { Vec::new() };
    let listed = match words.starts_with("(") && !words.starts_query() {
        true => words.list_in_brackets(|it| it.parse(|it| it.parse_identifier()))?,
        false => Vec::new(),
    };
    let is_by_name = listed.is_empty() && words.eat("BY NAME");
    let option = match overwrites {
        false if words.eat("REPLACE WHERE") => {
            let condition = words;
            words.parse(|it| it.parse_expr())?;
            ("replace_where", condition.text_before(words).to_owned())
        }
        false => ("mode", "append".into()),
        true if partition.is_empty() => ("mode", "overwrite".into()),
        true => match partition.iter().map(as_condition).collect::<Option<Vec<_>>>() {
            Some(conditions) => ("replace_where", conditions.join(" AND ")),
            None => ("mode", "overwrite_partitions".into()),
        },
    };
    let options = WriteOptions::parse([option]).or_else(|problem| plan_err!("{problem}"))?;
    let needs = options.needs();
    let output = Output {
        options,
        assignment: Some(Assignment { listed, is_by_name, partition }),
        ..Output::new(Target::Table(table), needs)
    };
    let rows = match with {
        Some(with) if words.starts_query() => {
            parse_one(&[&with, &tokens_of("("), words.tokens, &tokens_of(")")].concat())?
        }
        _ => words.rest_as_query()?,
    };
    Ok(Some(Query::new(QueryKind::Rows(rows), Some(output))))
}

/// Takes a WITH clause that comes before an INSERT. It belongs to that one's query.
pub fn take_with(words: &mut Words) -> Option<Vec<TokenWithSpan>> {
    let mut rest = Some(*words).filter(|it| it.starts_with("WITH"))?;
    let with = rest.until(&["INSERT", "SELECT"]).ok()?;
    *words = Some(rest).filter(|it| it.starts_with("INSERT INTO") || it.starts_with("INSERT OVERWRITE"))?;
    Some(with)
}

fn partition_value(words: &mut Words) -> Result<(Ident, Option<Value>)> {
    let column = words.parse(|it| it.parse_identifier())?;
    if !words.eat("=") {
        return Ok((column, None));
    }
    let (_, is_negative) = (words.eat("DATE"), words.eat("-"));
    match words.parse(|it| it.parse_value())?.value {
        Value::Number(digits, _) if is_negative => Ok((column, Some(Value::Number(format!("-{digits}"), false)))),
        _ if is_negative => words.expected("a number"),
        value => Ok((column, Some(value))),
    }
}

fn as_condition((column, value): &(Ident, Option<Value>)) -> Option<String> {
    Some(match (value.as_ref()?, value.clone()?.into_string()) {
        (Value::Null, _) => format!("{column} IS NULL"),
        (_, Some(text)) => format!("{column} = '{}'", text.replace('\'', "''")),
        (other, None) => format!("{column} = {other}"),
    })
}

impl Assignment {
    /// Refuses a PARTITION clause that names another column than one of these.
    pub fn check_partitioning(&self, partition_by: &[String]) -> Result<()> {
        let is_key = |column: &Ident| name_among(column, partition_by).is_ok_and(|it| partition_by.contains(&it));
        match self.partition.iter().find(|(column, _)| !is_key(column)) {
            Some((column, _)) => plan_err!("the table is not partitioned by {column}"),
            None => Ok(()),
        }
    }

    /// The rows, with the table's columns.
    pub fn apply(&self, rows: LogicalPlan, table: &Schema) -> Result<LogicalPlan> {
        let all = table.fields().iter().map(|field| field.name().clone()).collect_vec();
        let known = |written: &Ident| match name_among(written, &all)? {
            name if all.contains(&name) => Ok(name),
            _ => plan_err!("the table has no column {written}"),
        };
        let mut values = Vec::new();
        for (column, value) in self.partition.iter().filter_map(|(column, value)| Some((column, value.clone()?))) {
            let name = known(column)?;
            let text = (value != Value::Null).then(|| value.clone().into_string().unwrap_or(value.to_string()));
            values.push((cast(lit(ScalarValue::Utf8(text)), table.field_with_name(&name)?.data_type().clone()), name));
        }
        let given = rows.schema().columns();
        let names: Vec<_> = match &self.listed[..] {
            _ if self.is_by_name => given.iter().map(|column| known(&Ident::new(&column.name))).try_collect()?,
            [] => all.iter().filter(|&name| values.iter().all(|(_, fixed)| fixed != name)).cloned().collect(),
            listed => listed.iter().map(known).try_collect()?,
        };
        if names.len() != given.len() {
            let (wanted, given) = (names.len(), given.len());
            return plan_err!("the INSERT needs {wanted} columns ({}), but is given {given}", names.join(", "));
        }
        values.extend(given.into_iter().map(Expr::Column).zip(names));
        if let Some(name) = values.iter().map(|(_, name)| name).duplicates().next() {
            return plan_err!("the column {name} is given twice");
        }
        let columns = table.fields().iter().map(|field| {
            let value = values.iter().find(|(_, name)| name == field.name());
            let value = value.map_or(lit(ScalarValue::Null), |(value, _)| value.clone());
            Ok(stored_as(value, &rows, field.data_type()).alias(field.name()))
        });
        let columns = columns.collect::<Result<Vec<_>>>()?;
        LogicalPlanBuilder::from(rows).project(columns)?.build()
    }
}

/// A time is commonly given as text, and a constant such as 0.1 is no more a DOUBLE than a FLOAT. The writer makes every other
/// cast, and checks that it loses nothing.
pub fn stored_as(value: Expr, rows: &LogicalPlan, to: &DataType) -> Expr {
    let is_constant = || rows.exists(|it| Ok(matches!(it, LogicalPlan::TableScan(_)))).is_ok_and(|scans| !scans);
    match (value.get_type(rows.schema()), to) {
        (Ok(from), DataType::Timestamp(..)) if from.is_string() => cast(value, to.clone()),
        (Ok(DataType::Float64), DataType::Float32) if is_constant() => cast(value, to.clone()),
        _ => value,
    }
}
