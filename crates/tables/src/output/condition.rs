//! Conditions on a table's rows or partitions: its CHECK constraints, `replace_where`, and the filters of a scan.
//!
//! Other programs write constraints in their own SQL, so only expressions that mean the same everywhere are accepted.
//! Columns are matched in any case, as Delta matches them.

use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

use arrow::array::RecordBatch;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Schema};
use arrow::util::display::array_value_to_string;
use bytes::Bytes;
use datafusion::common::cast::as_boolean_array;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::execution::{SessionState, SessionStateBuilder, TaskContext};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, ident, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::sql::sqlparser::{ast, dialect::GenericDialect, parser::Parser, tokenizer::Token};
use datafusion_proto::bytes::Serializeable;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::types::find;

const PORTABLE_FUNCTIONS: [&str; 7] = ["abs", "btrim", "character_length", "date_part", "get_field", "lower", "upper"];
/// Planning and evaluating an expression recurse as deeply as it nests.
const LONGEST_TEXT: usize = 16 << 10;

static STATE: LazyLock<SessionState> = LazyLock::new(|| SessionStateBuilder::new_with_default_features().build());
static FUNCTIONS: LazyLock<Arc<TaskContext>> = LazyLock::new(|| STATE.task_ctx());

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Condition {
    /// What messages call it. It holds the whole text, so two constraints are the same if their titles are.
    pub title: String,
    /// An encoded `Expr`, whose columns are in lower case.
    expression: Bytes,
}

impl Condition {
    pub fn constraint_title(name: &str, text: &str) -> String {
        format!("the table's constraint {name} ({text})")
    }

    pub fn of_constraint(name: &str, text: &str, schema: &Schema) -> Result<Self, String> {
        let title = Self::constraint_title(name, text);
        let expression = match text.contains(['"', '\\']) {
            true => plan_err!("Spark reads double quotes and backslashes in its own way"),
            false => parse(text, schema).and_then(|expression| expression.to_bytes()),
        };
        let expression = expression.map_err(|error| format!("Reweave cannot enforce {title}: {}", error.message()))?;
        Ok(Condition { title, expression })
    }

    pub fn of_replace_where(text: &str, schema: &Schema, partition_by: &[String]) -> Result<Self, String> {
        let title = format!("replace_where ({text})");
        let expression = parse(text, schema).and_then(|expression| {
            let is_partition = |name: &str| partition_by.iter().any(|column| column.to_lowercase() == name);
            match expression.column_refs().into_iter().find(|column| !is_partition(&column.name)) {
                Some(column) => plan_err!("it may use only partition columns, and {column} is not one"),
                None => expression.to_bytes(),
            }
        });
        Ok(Condition { expression: expression.map_err(|error| format!("{title}: {}", error.message()))?, title })
    }

    /// Holds for every partition in which some row may pass the filters, and perhaps for more.
    pub fn of_filters(filters: &[Expr], is_partition_column: impl Fn(&str) -> bool) -> Self {
        let usable = filters.iter().flat_map(split_conjunction).filter(|filter| {
            filter.column_refs().iter().all(|column| is_partition_column(&column.name))
                // A query's functions are Reweave's own, which are not known here.
                && matches!(filter.exists(|part| Ok(matches!(part, Expr::ScalarFunction(_)))), Ok(false))
        });
        let in_lower_case = conjunction(usable.cloned()).unwrap_or(lit(true)).transform(|part| match part {
            Expr::Column(column) => Ok(Transformed::yes(ident(column.name.to_lowercase()))),
            other => Ok(Transformed::no(other)),
        });
        let expression = in_lower_case.and_then(|it| it.data.to_bytes()).or_else(|_| lit(true).to_bytes());
        Condition { title: "the query's filter".into(), expression: expression.expect("a literal can be encoded") }
    }

    /// The rows for which it is true. In Delta a constraint that gives NULL is broken, too.
    pub fn evaluate(&self, rows: &RecordBatch) -> Result<BooleanBuffer> {
        let expression = Expr::from_bytes_with_ctx(&self.expression, &FUNCTIONS)?;
        let expression = STATE.create_physical_expr(expression, &in_lower_case(rows.schema_ref())?)?;
        let verdicts = expression.evaluate(rows)?.into_array(rows.num_rows())?;
        let (verdicts, nulls) = as_boolean_array(&verdicts)?.clone().into_parts();
        Ok(nulls.map_or(verdicts.clone(), |nulls| &verdicts & nulls.inner()))
    }

    /// Fails with the first row for which it is not true.
    pub fn enforce(&self, rows: &RecordBatch) -> Result<()> {
        let Some(row) = (!&self.evaluate(rows)?).set_indices().next() else { return Ok(()) };
        let expression = Expr::from_bytes_with_ctx(&self.expression, &FUNCTIONS)?;
        let values = expression.column_refs().into_iter().sorted().filter_map(|column| {
            let values = rows.column(find(rows.schema_ref().fields(), &column.name)?);
            let value = if values.is_null(row) { "NULL".into() } else { array_value_to_string(values, row).ok()? };
            Some(format!("{column} = {value:.100}"))
        });
        Err(Error::Data(format!("a row with {} does not satisfy {}", values.format(", "), self.title)).into())
    }
}

fn in_lower_case(schema: &Schema) -> Result<DFSchema> {
    let fields = schema.fields().iter().map(|field| field.as_ref().clone().with_name(field.name().to_lowercase()));
    Schema::new(fields.collect_vec()).try_into()
}

fn parse(text: &str, schema: &Schema) -> Result<Expr> {
    if text.len() > LONGEST_TEXT {
        return plan_err!("it is longer than {LONGEST_TEXT} bytes");
    }
    let mut parser = Parser::new(&GenericDialect).try_with_sql(text)?;
    let mut syntax = parser.parse_expr()?;
    parser.expect_token(&Token::EOF)?;
    let _ = ast::visit_expressions_mut(&mut syntax, |part| {
        if let ast::Expr::Identifier(name) = part {
            name.value = name.value.to_lowercase();
        }
        ControlFlow::<()>::Continue(())
    });
    let schema = in_lower_case(schema)?;
    let expression =
        STATE.create_logical_expr_from_sql_expr(ast::ExprWithAlias { expr: syntax, alias: None }, &schema)?;
    let expression = ExprSimplifier::new(SimplifyContext::default()).coerce(expression, &schema)?;
    if expression.get_type(&schema)? != DataType::Boolean {
        return plan_err!("it is not a condition");
    }
    expression.exists(|part| check_portable(part, &schema).map(|()| false))?;
    // A literal that is no date, say, fails here and not in the middle of the job.
    let context = SimplifyContext::builder().with_schema(Arc::new(schema)).build();
    ExprSimplifier::new(context).simplify(expression)
}

fn check_portable(part: &Expr, schema: &DFSchema) -> Result<()> {
    match part {
        Expr::BinaryExpr(binary) if binary.op == Operator::Divide => plan_err!("it divides"),
        Expr::ScalarFunction(call) if !PORTABLE_FUNCTIONS.contains(&call.name()) => {
            plan_err!("it calls {}", call.name())
        }
        // Without quotes, `day >= 2027-01-04` is a subtraction, whose cast to a date would select every day.
        Expr::Cast(cast) if !matches!(&*cast.expr, Expr::Literal(value, _) if !value.data_type().is_numeric()) => {
            let (from, to) = (cast.expr.get_type(schema)?, cast.field.data_type());
            match from.is_numeric() == to.is_numeric() {
                true => Ok(()),
                false => plan_err!("it treats {from} as {to}; put dates and texts in quotes"),
            }
        }
        _ => Ok(()),
    }
}
