//! Scripts, prepared and run in one process.

mod functions;
mod queries;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Filter, LogicalPlan};
use datafusion::physical_plan::collect;
use datafusion::prelude::{SessionConfig, SessionContext};
use itertools::Itertools;
use reweave_storage::{StorageOptions, Stores};

use crate::{Catalog, Prepared, Result, bind, describe, guarded, prepare};

pub const TABLES: &str = "
    CREATE VIEW t (k, x) AS VALUES (1, 1), (1, 2), (1, NULL), (2, 1), (2, 5), (3, 7), (3, NULL), (NULL, 1);
    CREATE VIEW u (k, y) AS VALUES (1, 1), (1, 3), (2, 1), (2, NULL), (NULL, 7);
    CREATE VIEW f (v) AS SELECT CAST(column1 AS DOUBLE) FROM (VALUES ('0'), ('-0'), ('NaN'), ('-NaN'), ('1'));";

/// The coordinator spawns these futures, hence `Send`.
fn block_on<T, F: Future<Output = T> + Send>(work: impl FnOnce(Arc<Stores>) -> F) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { work(Stores::new(&StorageOptions::default()).unwrap()).await })
}

fn prepare_in(folder: Option<&Path>, catalog: &Catalog, script: &str) -> Result<Prepared> {
    let parameters = [("input", "."), ("name", "it's"), ("lines", "1 +\n1 +\n1")];
    let parameters = BTreeMap::from(parameters.map(|(name, value)| (name.to_owned(), value.to_owned())));
    block_on(|stores| async move { prepare(script, &parameters, folder, catalog, &stores).await })
}

fn run(prepared: &Prepared) -> Vec<String> {
    lines(&block_on(|_| async {
        let (state, plan) = prepared.plan().await.unwrap();
        // The stage planner guards conditions as it compiles them.
        let guard = |node| match node {
            LogicalPlan::Filter(Filter { predicate, input, .. }) => {
                let filter = Filter::try_new(guarded(predicate, true, input.schema())?, input)?;
                Ok(Transformed::yes(LogicalPlan::Filter(filter)))
            }
            other => Ok(Transformed::no(other)),
        };
        let plan = plan.transform_up_with_subqueries(guard).unwrap().data;
        let physical = state.query_planner().create_physical_plan(&plan, &state).await.unwrap();
        collect(physical, state.task_ctx()).await.unwrap()
    }))
}

/// The answer of DataFusion as it is released.
pub fn stock_rows(query: &str) -> Result<Vec<String>, String> {
    let stock = block_on(|_| async {
        let context = SessionContext::new_with_config(SessionConfig::new().with_target_partitions(1));
        for view in TABLES.split_terminator(';') {
            context.sql(view).await?;
        }
        context.sql(query).await?.collect().await
    });
    stock.map(|batches| lines(&batches)).map_err(|error| error.to_string())
}

/// The optimized plan of DataFusion as it is released.
pub fn stock_plan(query: &str) -> LogicalPlan {
    block_on(|_| async { SessionContext::new().sql(query).await?.into_optimized_plan() }).unwrap()
}

/// Shows a bug on DataFusion as it is released, and that Reweave is without it. An outcome is the rows, separated by
/// `;` and sorted unless the query ends with an ORDER BY, or else `error: ` and some words of the message.
#[track_caller]
pub fn assert_fixed(query: &str, by_datafusion: &str, by_reweave: &str) {
    let stock = stock_rows(query);
    let ours = prepare_in(None, &Catalog::default(), &format!("{TABLES} {query}"));
    let ours = ours.map(|prepared| run(&prepared)).map_err(|error| error.to_string());
    let is_ordered = query
        .rsplit_once("ORDER BY")
        .is_some_and(|(_, end)| end.matches('(').count() == end.matches(')').count() && !end.contains("FROM"));
    let described = |outcome: Result<Vec<String>, String>, expected: &str| match outcome {
        Ok(rows) if is_ordered => rows.join("; "),
        Ok(rows) => rows.iter().sorted().join("; "),
        Err(error) if expected.strip_prefix("error: ").is_some_and(|words| error.contains(words)) => expected.into(),
        Err(error) => format!("error: {error}"),
    };
    assert_ne!(by_datafusion, by_reweave);
    assert_eq!(described(ours, by_reweave), by_reweave, "Reweave's answer to {query}");
    assert_eq!(described(stock, by_datafusion), by_datafusion, "DataFusion may have mended this bug: {query}");
}

fn lines(batches: &[RecordBatch]) -> Vec<String> {
    let options = FormatOptions::new().with_null("NULL");
    let mut rows = Vec::new();
    for batch in batches {
        let columns =
            batch.columns().iter().map(|column| ArrayFormatter::try_new(column, &options).unwrap()).collect_vec();
        rows.extend((0..batch.num_rows()).map(|row| columns.iter().map(|column| column.value(row)).join(" ")));
    }
    rows
}

#[track_caller]
fn prepared(script: &str) -> Prepared {
    prepare_in(None, &Catalog::default(), script).unwrap_or_else(|error| panic!("{error}"))
}

#[track_caller]
pub fn rows_of(script: &str) -> Vec<String> {
    run(&prepared(script))
}

pub fn plan_of(script: &str) -> LogicalPlan {
    prepared(script).plan.unwrap()
}

#[track_caller]
pub fn error_of(script: &str) -> String {
    let error = prepare_in(None, &Catalog::default(), script).unwrap_err();
    assert!(error.is_bad_script(), "{error}");
    error.to_string()
}

fn folder_with_tables() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir_all(folder.path().join("sales/day=1")).unwrap();
    fs::write(folder.path().join("sales/day=1/a.csv"), "item,price\ntea,3\n").unwrap();
    folder
}

#[test]
fn parameters_are_filled_outside_comments() {
    assert_eq!(rows_of("-- it's ${unset}\nSELECT /* ${unset} */ '${name} -- ${name}', ${lines}"), ["it's -- it's 3"]);
    assert_eq!(
        error_of("SELECT ${lines},\n  '${nane}'"),
        "${nane} is not set (use --set nane=VALUE); did you mean name?\n --> line 2, column 4\n2 |   '${nane}'\n  |    ^^^^^^^"
    );
}

#[test]
fn errors_point_at_the_mistake_and_name_the_nearest() {
    let view = "CREATE VIEW parcels AS\nSELECT 1 AS weight;\n";
    assert_eq!(
        error_of(&format!("{view}SELECT wieght FROM parcels")),
        "there is no column named wieght; did you mean weight?\n --> line 3, column 8\n3 | SELECT wieght FROM parcels\n  |        ^^^^^^"
    );
    for (query, parts) in [
        ("SELECT * FROM parcel", ["did you mean parcels?", "line 3, column 15"]),
        ("SELECT p.wait FROM parcels p", ["did you mean weight?", "line 3"]),
        ("SELECT 1,\n summ(weight) FROM parcels", ["sum", "line 4, column 2"]),
        ("SELECT * FROM parcels\nWHERE weight = = 1", ["Expected", "line 4, column 16"]),
        ("SELECT * FROM parcels\nWHERE (weight", ["Expected", "line 4"]),
        ("SELECT 'open", ["Unterminated", "line 3, column 8"]),
        ("CREATE VIEW v AS\nSELECT wait FROM parcels;\nSELECT * FROM v", ["did you mean weight?", "line 4, column 8"]),
        ("", ["must end with a SELECT", "line 1"]),
    ] {
        let error = error_of(&format!("{view}{query}"));
        assert!(parts.iter().all(|part| error.contains(part)), "{error}");
    }
}

#[test]
fn is_distinct_from_binds_tighter_than_not_and_or() {
    for (condition, expected) in [
        ("1 IS NOT DISTINCT FROM 1 AND 2 IS DISTINCT FROM 3", "true"),
        ("true IS DISTINCT FROM false AND false", "false"),
        ("true IS DISTINCT FROM (false AND false)", "true"),
        ("false AND true IS DISTINCT FROM true AND true OR true", "true"),
        ("NOT true IS DISTINCT FROM true AND false", "false"),
    ] {
        assert_eq!(rows_of(&format!("SELECT {condition}")), [expected], "{condition}");
    }
}

#[test]
fn only_the_listed_statements_are_allowed() {
    for script in [
        "SET datafusion.execution.batch_size = 1; SELECT 1",
        "CREATE TABLE t AS SELECT 1; SELECT 1",
        "SELECT 1 AS a INTO t",
        "DROP TABLE t",
        "SELECT 1; SELECT 2",
        "COPY (SELECT 1) TO 'out' STORED AS AVRO",
        "CREATE VIEW v AS SELECT 1; CREATE VIEW v AS SELECT 2; SELECT * FROM v",
        "CREATE VIEW v AS SELECT * FROM v; SELECT * FROM v",
        "SELECT $1",
    ] {
        error_of(script);
    }
}

#[test]
fn a_missing_location_is_a_failure_but_only_if_it_is_used() {
    let table = "CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '/no/such/folder/';";
    assert!(!prepare_in(None, &Catalog::default(), &format!("{table} SELECT * FROM t")).unwrap_err().is_bad_script());
    assert_eq!(rows_of(&format!("{table} SELECT 1")), ["1"]);
}

#[test]
fn a_successor_makes_the_same_plan_without_the_files() {
    let folder = folder_with_tables();
    let script = "CREATE VIEW sample AS SELECT item FROM 'sales/day=1/a.csv' WHERE random() < 0.5;
        SELECT now(), median(price) FROM 'sales/' WHERE item NOT IN (FROM sample UNION ALL FROM sample)";
    let first = prepare_in(Some(folder.path()), &Catalog::default(), script).unwrap();
    folder.close().unwrap();
    let second: Prepared = postcard::from_bytes(&postcard::to_stdvec(&first).unwrap()).unwrap();
    let [first, second] =
        [first, second].map(|prepared| block_on(|_| prepared.plan()).unwrap().1.display_indent().to_string());
    assert_eq!(first, second);
}

#[test]
fn a_catalog_is_listed_described_and_not_changed_by_scripts() {
    let folder = folder_with_tables();
    let catalog = Catalog::parse(
        &format!(
            "CREATE EXTERNAL TABLE sales STORED AS CSV PARTITIONED BY (Day) LOCATION '{}/sales';
         CREATE EXTERNAL TABLE gone STORED AS CSV LOCATION '/no/such/folder/';
         CREATE VIEW one AS SELECT 1 AS n;
         CREATE VIEW two AS SELECT n + 1 AS n FROM one;",
            folder.path().display()
        ),
        Default::default(),
    )
    .unwrap();
    let rows = |script| run(&prepare_in(None, &catalog, script).unwrap());
    assert_eq!(rows("SHOW TABLES")[..2], ["reweave public gone BASE TABLE", "reweave public one VIEW"]);
    assert_eq!(rows("DESCRIBE public.two"), ["n Int64 NO"]);
    assert_eq!(rows("SELECT column_name FROM information_schema.columns"), ["n", "item", "price", "day", "n"]);
    assert_eq!(rows("CREATE VIEW one AS SELECT 10 AS n; SELECT * FROM one, two"), ["10 2"]);
    let listed = block_on(|stores| async move {
        catalog.list(&crate::Wanted { with_columns: true, ..Default::default() }, &stores).await
    })
    .unwrap()
    .1;
    assert_eq!(listed.iter().map(|table| table.schema.is_some()).collect_vec(), [false, true, true, true]);
    assert!(rows_of("SHOW TABLES").is_empty());
}

#[test]
fn placeholders_are_described_and_bound() {
    let script = "SELECT '?', n, ? FROM (VALUES (1), (2)) AS v (n) WHERE n > ? LIMIT ?";
    let description = block_on(|stores| async move { describe(script, &Catalog::default(), &stores).await }).unwrap();
    assert_eq!(description.rows.fields().len(), 3);
    assert_eq!(description.parameters.field(1).data_type().to_string(), "Int64");
    let values = ["x'); --".into(), ScalarValue::Float32(Some(1.5)), 5i64.into()];
    let bound = bind(script, &values).unwrap();
    assert_eq!(rows_of(&bound), ["? 2 x'); --"]);
    let values = [ScalarValue::from(-1i64), 1i32.into()];
    assert_eq!(rows_of(&bind("SELECT $2-$1", &values).unwrap()), ["2"]);
    assert!(bind(script, &[]).is_err());
}
