//! Conditions on a table's rows or partitions: its CHECK constraints, `replace_where`, and the filters of a scan.
//!
//! They are planned by whoever knows SQL, and only evaluated here.

use std::fmt::Display;
use std::sync::{Arc, LazyLock};

use arrow::array::{AsArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::Schema;
use arrow::util::display::array_value_to_string;
use bytes::Bytes;
use datafusion::common::cast::as_boolean_array;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, DataFusionError, Result, plan_err};
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Operator, ident, lit};
use datafusion_proto::bytes::Serializeable;
use itertools::Itertools;
use reweave_functions::lookalikes::checks::is_plain_check;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::types::find;

static STATE: LazyLock<SessionState> = LazyLock::new(reweave_functions::session_state);
static FUNCTIONS: LazyLock<Arc<TaskContext>> = LazyLock::new(|| STATE.task_ctx());

/// Decoding and evaluating recurse as deeply as a condition nests. This is twice the stack that it was planned on.
const STACK_BYTES: usize = 256 << 20;
/// About what one intermediate result may take while partitions are tested.
const STEP_BYTES: usize = 16 << 20;
const MAX_CONCATENATIONS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ConditionKind {
    /// It is in Spark's SQL.
    Constraint,
    ReplaceWhere,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Condition {
    /// What messages call it. It holds the whole text, so two constraints are the same if their titles are.
    pub title: String,
    /// An encoded `Expr`, whose columns are in lower case.
    expression: Bytes,
}

impl Condition {
    pub fn constraint_title(name: impl Display, text: impl Display) -> String {
        format!("the table's constraint {name} ({text})")
    }

    pub fn of_constraint(name: &str, text: &str, planned: Result<Expr>) -> Result<Self, String> {
        let (title, expression) = (Self::constraint_title(name, text), planned.and_then(|it| it.to_bytes()));
        let expression = expression.map_err(|error| format!("Reweave cannot enforce {title}: {}", describe(&error)))?;
        Ok(Condition { title, expression })
    }

    pub fn of_replace_where(text: &str, planned: Result<Expr>, partition_by: &[String]) -> Result<Self, String> {
        let title = format!("replace_where ({text})");
        let expression = planned.and_then(|expression| {
            let is_partition = |name: &str| partition_by.iter().any(|column| column.to_lowercase() == name);
            match expression.column_refs().into_iter().find(|column| !is_partition(&column.name)) {
                Some(column) => plan_err!("it may use only partition columns, and {column} is not one"),
                None if concatenations_in(&expression) > MAX_CONCATENATIONS => {
                    plan_err!("it may use || only {MAX_CONCATENATIONS} times")
                }
                None => expression.to_bytes(),
            }
        });
        Ok(Condition { expression: expression.map_err(|error| format!("{title}: {}", describe(&error)))?, title })
    }

    /// Holds for every partition in which some row may pass the filters, and perhaps for more.
    pub fn of_filters(filters: &[Expr], is_partition_column: impl Fn(&str) -> bool) -> Self {
        let usable = filters.iter().flat_map(split_conjunction).filter(|filter| {
            filter.column_refs().iter().all(|column| is_partition_column(&column.name))
                && matches!(filter.exists(|part| Ok(may_be_costly(part) || makes_floats(part))), Ok(false))
        });
        let in_lower_case = conjunction(usable.cloned()).unwrap_or(lit(true)).transform(|part| match part {
            Expr::Column(column) => Ok(Transformed::yes(ident(column.name.to_lowercase()))),
            other => Ok(Transformed::no(other)),
        });
        let expression = in_lower_case.and_then(|it| it.data.to_bytes()).or_else(|_| lit(true).to_bytes());
        Condition { title: "the query's filter".into(), expression: expression.expect("a literal can be encoded") }
    }

    /// Gives a function that finds the rows for which it is true. In Delta a constraint that gives NULL is broken, too.
    fn compile(&self, schema: &Schema) -> Result<impl Fn(&RecordBatch) -> Result<BooleanBuffer> + use<>> {
        let expression = Expr::from_bytes_with_ctx(&self.expression, &FUNCTIONS)?;
        let expression = STATE.create_physical_expr(expression, &in_lower_case(schema)?)?;
        Ok(move |rows: &RecordBatch| {
            let verdicts = expression.evaluate(rows)?.into_array(rows.num_rows())?;
            let (verdicts, nulls) = as_boolean_array(&verdicts)?.clone().into_parts();
            Ok(nulls.map_or(verdicts.clone(), |nulls| &verdicts & nulls.inner()))
        })
    }

    /// The partitions for which it is true. The coordinator must survive any condition. A constant in it may be copied
    /// for each row, and a table may have a million files, so those are taken a few at a time.
    pub fn evaluate_partitions(&self, partitions: &RecordBatch) -> Result<BooleanBuffer> {
        let in_steps = || {
            let texts = partitions.columns().iter().filter_map(|column| column.as_string_opt::<i32>());
            let widest = texts.flat_map(|texts| texts.offsets().lengths()).max().unwrap_or(0);
            let step = (STEP_BYTES / (self.expression.len() + 1 + widest * (MAX_CONCATENATIONS + 1))).max(1);
            let (evaluate, rows) = (self.compile(partitions.schema_ref())?, partitions.num_rows());
            let mut verdicts = BooleanBufferBuilder::new(rows);
            for start in (0..rows).step_by(step) {
                append_verdicts(&evaluate, &partitions.slice(start, step.min(rows - start)), &mut verdicts)?;
            }
            Ok(verdicts.finish())
        };
        std::thread::scope(|scope| {
            let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, in_steps)?;
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    /// Fails with the first row for which it is not true.
    pub fn enforce(&self, rows: &RecordBatch) -> Result<()> {
        let mut verdicts = BooleanBufferBuilder::new(rows.num_rows());
        let outcome = append_verdicts(&self.compile(rows.schema_ref())?, rows, &mut verdicts);
        let Some(row) = (!&verdicts.finish()).set_indices().next() else { return outcome };
        let expression = Expr::from_bytes_with_ctx(&self.expression, &FUNCTIONS)?;
        let values = expression.column_refs().into_iter().sorted().filter_map(|column| {
            let values = rows.column(find(rows.schema_ref().fields(), &column.name)?);
            let value = if values.is_null(row) { "NULL".into() } else { array_value_to_string(values, row).ok()? };
            Some(format!("{column} = {value:.100}"))
        });
        Err(Error::Data(format!("a row with {} does not satisfy {}", values.format(", "), self.title)).into())
    }
}

/// The right side of an OR or an AND is computed for a whole batch if any row needs it, and may overflow for a row that does
/// not. So a batch that fails is halved, until the error is that of a row by itself.
fn append_verdicts(
    evaluate: &impl Fn(&RecordBatch) -> Result<BooleanBuffer>,
    rows: &RecordBatch,
    verdicts: &mut BooleanBufferBuilder,
) -> Result<()> {
    let half = rows.num_rows() / 2;
    match evaluate(rows) {
        Err(_) if half > 0 => {
            append_verdicts(evaluate, &rows.slice(0, half), verdicts)?;
            append_verdicts(evaluate, &rows.slice(half, rows.num_rows() - half), verdicts)
        }
        found => found.map(|found| verdicts.append_buffer(&found)),
    }
}

/// Whether it could take the coordinator any amount of time or memory.
fn may_be_costly(part: &Expr) -> bool {
    use Operator::*;
    match part {
        Expr::BinaryExpr(it) => {
            matches!(it.op, StringConcat | RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch)
        }
        Expr::Cast(cast) => cast.field.data_type().is_nested(),
        Expr::TryCast(cast) => cast.field.data_type().is_nested(),
        Expr::ScalarFunction(_) => !is_plain_check(part),
        _ => matches!(part, Expr::HigherOrderFunction(_) | Expr::SimilarTo(_)),
    }
}

/// A scan's filters compare floats by their bits, and arithmetic can make -0.0 of any number.
fn makes_floats(part: &Expr) -> bool {
    match part {
        Expr::Cast(cast) => cast.field.data_type().is_floating(),
        Expr::TryCast(cast) => cast.field.data_type().is_floating(),
        Expr::Literal(value, _) => value.data_type().is_floating(),
        _ => false,
    }
}

fn concatenations_in(expression: &Expr) -> usize {
    let mut count = 0;
    let _ = expression.exists(|part| {
        count += usize::from(matches!(part, Expr::BinaryExpr(it) if it.op == Operator::StringConcat));
        Ok(false)
    });
    count
}

fn in_lower_case(schema: &Schema) -> Result<DFSchema> {
    let fields = schema.fields().iter().map(|field| field.as_ref().clone().with_name(field.name().to_lowercase()));
    Schema::new(fields.collect_vec()).try_into()
}

fn describe(error: &DataFusionError) -> String {
    error.find_root().message().into_owned()
}
