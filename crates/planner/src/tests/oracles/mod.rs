//! Looks for wrong answers without another engine to compare with, as SQLancer does. Each oracle asks a random question
//! in two ways that must agree.
//!
//! A case is a function of its seed. `ORACLE_SEEDS=5000:9000` tries others than CI's, and `17:18` repeats one and prints its plan.

mod grammar;
mod interpreter;

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, StringArray};
use datafusion::arrow::compute::{cast, sort_to_indices, take_record_batch};
use datafusion::arrow::csv::Writer;
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;
use futures::FutureExt;
use grammar::{COLUMNS, Grammar, Random, STORED_COLUMNS, Type};
use interpreter::{Interpreter, text_of};
use itertools::Itertools;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use reweave_storage::Stores;

use super::runner::{answer, prepared};

const SEEDS_FOR_EACH_SET_OF_TABLES: u64 = 20;
/// Tasks of a few rows, with nothing broadcast.
const SPLIT: &str = "task_bytes=100 broadcast_limit=0";
/// Words of the errors that some of the grammar's queries deserve. Any other error is a finding.
const FAIR_ERRORS: [&str; 3] = ["more than one row", "cannot be turned into a join", "must be in GROUP BY"];

/// The same random rows as Parquet with tiny row groups, as CSV, and in the interpreter's memory.
struct Tables {
    _folder: tempfile::TempDir,
    parquet: String,
    csv: String,
    interpreter: Interpreter,
}

impl Tables {
    fn new(seed: u64) -> Tables {
        let (folder, mut random) = (tempfile::tempdir().unwrap(), Random(!seed, 0));
        let (mut parquet, mut csv, mut in_memory) = (String::new(), String::new(), HashMap::new());
        let columns = COLUMNS[..STORED_COLUMNS].iter().map(|(name, kind)| format!("{name} {}", kind.name())).join(", ");
        for (name, rows) in [("t", 7), ("u", random.pick(&[1, 4, 5, 5])), ("v", 24)] {
            let batch = random_rows(&mut random, rows, name == "v");
            let path = folder.path().join(name).display().to_string();
            let properties = WriterProperties::builder().set_max_row_group_row_count(Some(3)).build();
            let mut writer =
                ArrowWriter::try_new(File::create(&path).unwrap(), batch.schema(), Some(properties)).unwrap();
            writer.write(&batch).unwrap();
            writer.close().unwrap();
            Writer::new(File::create(format!("{path}.csv")).unwrap()).write(&batch).unwrap();
            parquet += &format!("CREATE EXTERNAL TABLE {name} STORED AS PARQUET LOCATION '{path}';");
            csv += &format!("CREATE EXTERNAL TABLE {name} ({columns}) STORED AS CSV LOCATION '{path}.csv';");
            let row = |row| batch.columns().iter().map(|it| ScalarValue::try_from_array(it, row).unwrap()).collect();
            in_memory.insert(name.to_owned(), (0..rows).map(row).collect());
        }
        Tables { _folder: folder, parquet, csv, interpreter: Interpreter::new(in_memory) }
    }
}

/// They are sorted by one column, so that its statistics can rule out row groups.
fn random_rows(random: &mut Random, rows: usize, has_odd_doubles: bool) -> RecordBatch {
    let columns = COLUMNS[..STORED_COLUMNS].iter().map(|&(name, kind)| {
        let odd: &[_] = if has_odd_doubles && kind == Type::Double { &["NaN", "-0.0", "0.0", "inf"] } else { &[] };
        let (values, null_percent) = ([kind.values(), odd].concat(), random.pick(&[0, 20, 20, 40]));
        let texts: StringArray =
            (0..rows).map(|_| Some(random.pick(&values)).filter(|_| !random.percent(null_percent))).collect();
        let data_type = match kind {
            Type::Integer => DataType::Int64,
            Type::Double => DataType::Float64,
            Type::Decimal => DataType::Decimal128(5, 2),
            Type::Boolean => DataType::Boolean,
            Type::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Type::Date => DataType::Date32,
            _ => DataType::Utf8,
        };
        (name, cast(&(Arc::new(texts) as ArrayRef), &data_type).unwrap(), true)
    });
    let batch = RecordBatch::try_from_iter_with_nullable(columns.collect_vec()).unwrap();
    let order = sort_to_indices(batch.column(random.below(STORED_COLUMNS)), None, None).unwrap();
    take_record_batch(&batch, &order).unwrap()
}

type Answer = Result<Vec<String>, String>;

/// One question, and the two answers to it.
struct Case {
    query: String,
    is_ordered: bool,
    expected: Answer,
    actual: Answer,
}

/// Through the whole engine but the network. A panic counts as an error.
async fn run(tables: &str, query: &str, options: &str) -> Answer {
    match AssertUnwindSafe(answer(&format!("{tables}\n{query}"), options)).catch_unwind().await {
        Ok(outcome) => outcome.map(|(rows, _)| rows),
        Err(panic) => Err(panic.downcast_ref::<String>().cloned().unwrap_or_else(|| "a panic".into())),
    }
}

async fn interpret(tables: &Tables, query: &str) -> Answer {
    let (script, stores) = (format!("{}\n{query}", tables.parquet), Stores::new(&Default::default()).unwrap());
    let plan = reweave_sql::unoptimized_plan(&script, &stores).await.map_err(|error| error.to_string())?;
    let rows =
        TypeCoercion::new().analyze(plan, &Default::default()).and_then(|plan| tables.interpreter.run(&plan, None));
    Ok(rows.map_err(|error| error.to_string())?.iter().map(|row| text_of(row)).collect())
}

/// Runs `case` for each seed, and fails with the shortest findings.
async fn check(seeds_in_ci: u64, case: impl AsyncFn(u64, &Tables) -> Case) {
    let seeds = std::env::var("ORACLE_SEEDS").unwrap_or(format!("0:{seeds_in_ci}"));
    let (first, end): (u64, u64) = seeds.split(':').map(|seed| seed.parse().unwrap()).collect_tuple().unwrap();
    let (mut counts, mut findings) = (BTreeMap::<&str, u64>::new(), Vec::new());
    let mut tables = Tables::new(first / SEEDS_FOR_EACH_SET_OF_TABLES);
    for seed in first..end {
        if seed % SEEDS_FOR_EACH_SET_OF_TABLES == 0 {
            tables = Tables::new(seed / SEEDS_FOR_EACH_SET_OF_TABLES);
        }
        let Case { query, is_ordered, mut expected, mut actual } = case(seed, &tables).await;
        if end - first == 1 {
            let stores = Stores::new(&Default::default()).unwrap();
            let plan = prepared(&format!("{}{query}", tables.parquet), &stores).await.plan().await.unwrap().1;
            println!("{query}\n{}", plan.display_indent());
        }
        if !is_ordered {
            expected.iter_mut().chain(&mut actual).for_each(|rows| rows.sort());
        }
        let first_line = |error: &str| error.lines().next().unwrap_or_default().to_owned();
        let (verdict, finding) = match (expected, actual) {
            (Err(error), _) => {
                println!("NO REFERENCE seed {seed}: {query} ==> {}", first_line(&error));
                ("without a reference", None)
            }
            (Ok(_), Err(error)) if FAIR_ERRORS.iter().any(|words| error.contains(words)) => ("refused", None),
            (Ok(_), Err(error)) => ("FAILED", Some(first_line(&error))),
            (Ok(expected), Ok(actual)) if expected != actual => {
                ("WRONG", Some(format!("{actual:?}, not {expected:?}")))
            }
            (Ok(rows), Ok(_)) => (if rows.is_empty() { "agreed on no rows" } else { "agreed" }, None),
        };
        *counts.entry(verdict).or_default() += 1;
        findings.extend(finding.map(|finding| (query.len(), format!("{verdict} seed {seed}: {query} ==> {finding}"))));
    }
    println!("{counts:?}");
    assert!(findings.is_empty(), "\n{}", findings.into_iter().sorted().map(|(_, finding)| finding).join("\n"));
    let agreed = counts.get("agreed").unwrap_or(&0);
    assert!(end - first < 100 || agreed * 2 > end - first, "too few cases have rows to compare");
}

fn options_for(grammar: &mut Grammar) -> &'static str {
    grammar.random.pick(&["", "", SPLIT])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_optimized_plan_gives_the_rows_of_the_unoptimized_one() {
    check(1500, async |seed, tables| {
        let mut grammar = Grammar::new(seed, false);
        let (query, is_ordered) = grammar.query();
        let actual = run(&tables.parquet, &query, options_for(&mut grammar)).await;
        Case { expected: interpret(tables, &query).await, actual, query, is_ordered }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn pruned_parquet_gives_the_rows_of_csv() {
    check(1500, async |seed, tables| {
        let mut grammar = Grammar::new(seed, true);
        let depth = grammar.random.pick(&[0, 0, 1, 2]);
        let query = format!("SELECT * FROM v WHERE {}", grammar.pruning_condition(depth));
        let (expected, actual) = (run(&tables.csv, &query, "").await, run(&tables.parquet, &query, "").await);
        Case { query, is_ordered: false, expected, actual }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_true_false_and_null_parts_of_a_condition_make_up_the_whole() {
    check(500, async |seed, tables| {
        let mut grammar = Grammar::new(seed, true);
        let (whole, condition) = grammar.rows_and_condition();
        let options = options_for(&mut grammar);
        let mut parts = Vec::new();
        for part in [condition.clone(), format!("NOT {condition}"), format!("{condition} IS NULL")] {
            parts.push(run(&tables.parquet, &format!("{whole} WHERE {part}"), options).await);
        }
        let (expected, actual) = (run(&tables.parquet, &whole, "").await, parts.into_iter().flatten_ok().collect());
        Case { query: format!("{whole} WHERE {condition}"), is_ordered: false, expected, actual }
    })
    .await;
}
