//! OPTIMIZE, VACUUM and RESTORE, and what any statement that changes a table's files settles as it is prepared.
//!
//! Each is a job with one commit, like a DELETE. Its query only says which files an OPTIMIZE may take.

use chrono::TimeDelta;
use datafusion::arrow::datatypes::Fields;
use datafusion::common::{DataFusionError, Result as DataFusionResult};
use datafusion::logical_expr::LogicalPlan;
use reweave_storage::Stores;
use reweave_tables::places::PLACE;
use reweave_tables::{Clause, Destination, Table, Verb, Work, check_assignment};
use reweave_warehouse::Privilege::{Delete, Insert, Update};

use crate::Result;
use crate::edits::{Actions, TARGET, condition_to_end, statement};
use crate::limits::lifted_for;
use crate::scan::Pinned;
use crate::scope::Scope;
use crate::script::{Query, for_parser};
use crate::syntax::parser;
use crate::words::Words;

/// What the statement says, before its table is known.
#[derive(Debug)]
pub enum Intent {
    Edit(Actions),
    Compact,
    Vacuum {
        retention: Option<TimeDelta>,
        is_forced: bool,
    },
    /// The option of a declared table that would read the wanted version, and its value.
    Restore {
        option: &'static str,
        value: String,
        is_forced: bool,
    },
}

pub fn parse(mut words: Words) -> DataFusionResult<Option<Query>> {
    let verbs = [("OPTIMIZE", Verb::Optimize), ("VACUUM", Verb::Vacuum), ("RESTORE", Verb::Restore)];
    let Some((_, verb)) = verbs.into_iter().find(|(word, _)| words.eat(word)) else { return Ok(None) };
    words.eat("TABLE");
    let table = words.table_name()?;
    let intent = match verb {
        Verb::Optimize => Intent::Compact,
        Verb::Vacuum => {
            let retention = words.eat("RETAIN").then(|| hours(&mut words)).transpose()?;
            Intent::Vacuum { retention, is_forced: words.eat("FORCE") }
        }
        _ => {
            words.eat("TO");
            let (option, value) = if words.eat("VERSION AS OF") {
                ("version", words.parse(|it| it.parse_literal_uint())?.to_string())
            } else if words.eat("TIMESTAMP AS OF") {
                ("timestamp", words.parse(|it| it.parse_literal_string())?)
            } else {
                return words.expected("TO VERSION AS OF or TO TIMESTAMP AS OF");
            };
            Intent::Restore { option, value, is_forced: words.eat("FORCE") }
        }
    };
    let mut rows = parser(&format!("SELECT {PLACE}, 0::BIGINT FROM {TARGET} WHERE false")).parse_select()?;
    match intent {
        Intent::Compact => rows.selection = condition_to_end(words.with(&for_parser(words.tokens)?))?,
        _ => words.expect_end()?,
    }
    Ok(Some(statement(table, verb, &[Insert, Update, Delete], intent, rows)))
}

fn hours(words: &mut Words) -> DataFusionResult<TimeDelta> {
    let start = *words;
    let hours = words.parse(|it| it.parse_number_value())?.to_string().parse::<f64>().ok();
    let time = hours.and_then(|hours| TimeDelta::try_milliseconds((hours * 3_600_000.0) as i64));
    words.expect("HOURS")?;
    time.map_or_else(|| start.expected("a number of hours"), Ok)
}

/// The columns of a table with places, without that one.
pub fn own_columns(table: &Table) -> Fields {
    table.schema.fields().iter().filter(|field| field.name() != PLACE).cloned().collect()
}

impl Intent {
    /// `plan` is the statement's optimized query.
    pub async fn settle(
        &self,
        plan: &LogicalPlan,
        scope: &Scope<'_>,
        tables: &Pinned,
        table: &mut Destination,
        stores: &Stores,
    ) -> Result<Work> {
        let refuse = |problem| scope.diagnose(&DataFusionError::Plan(problem));
        Ok(match self {
            Intent::Edit(_) => {
                let clauses = scope.clauses.get().expect("the query has been planned").clone();
                let offered =
                    crate::lookalikes::offered_columns(plan, scope.state).map_err(|it| scope.diagnose(&it))?;
                for clause in &clauses {
                    let Clause::Assign(pairs) = clause else { continue };
                    for &(column, value) in pairs {
                        let column = tables[TARGET].schema.field(column);
                        let given = crate::dialect::valueless::offered_to(
                            column.data_type(),
                            &offered.fields()[value],
                            plan,
                            value,
                        );
                        check_assignment(column, &given).map_err(refuse)?;
                    }
                }
                Work::Edit(clauses)
            }
            Intent::Compact => {
                let is_allowed = |name: &String| name == PLACE || table.partition_by.contains(name);
                let reads_more = |step: &LogicalPlan| {
                    Ok(matches!(step, LogicalPlan::TableScan(_))
                        && step.schema().has_column_with_unqualified_name(PLACE)
                        && !step.schema().fields().iter().all(|field| is_allowed(field.name())))
                };
                if crate::find_node(plan, reads_more).is_ok_and(|scan| scan.is_some()) {
                    return Err(refuse("the condition of an OPTIMIZE may use only partition columns".into()));
                }
                Work::Compact
            }
            &Intent::Vacuum { retention, is_forced } => {
                lifted_for(table.plan_vacuum(retention, is_forced, stores)).await?
            }
            Intent::Restore { option, value, is_forced } => {
                lifted_for(table.plan_restore(option, value, *is_forced, stores)).await?
            }
        })
    }
}
