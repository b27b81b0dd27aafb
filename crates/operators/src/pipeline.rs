//! Opens a tree of nodes as an iterator of batches. The operators that need only a few lines are here too.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::{BatchCoalescer, filter_record_batch};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{Result, internal_datafusion_err};
use itertools::Itertools;
use reweave_shuffle::{Read, Reader, Routing, SortKey, Spread, Staged};
use tokio_util::sync::CancellationToken;

use crate::batches::{BATCH_BYTES, BATCH_ROWS, Batches, Pace, at_most, bytes_of, rows_for_constants};
use crate::expression::{DATAFUSION, evaluate, schema_of};
use crate::files::Files;
use crate::memory::{Divisible, Memory};
use crate::selection::Selection;
use crate::streams::execute;
use crate::{Emit, Expression, Node, Operator, fuse, sort};

/// What the leaves of a task's tree draw on.
pub(crate) struct Sources {
    pub files: Option<Files>,
    pub reads: std::vec::IntoIter<(Read, Staged)>,
    pub memory: Memory,
    pub scratch: PathBuf,
    pub cancel: CancellationToken,
    pub rows_in: Arc<AtomicU64>,
}

pub(crate) fn open(node: &Node, sources: &mut Sources) -> Result<Batches> {
    let mut inputs: Vec<Batches> = node.inputs.iter().map(|input| open(input, sources)).try_collect()?;
    if let Operator::Sort { .. } | Operator::Aggregate(_) | Operator::Window(_) | Operator::Leaders { .. } =
        node.operator
    {
        inputs = inputs.into_iter().map(fuse::before_encoding).collect();
    }
    let input_schemas: Vec<SchemaRef> = node.inputs.iter().map(|input| schema_of(&input.types)).collect();
    let output = Selection { columns: node.columns.clone(), schema: schema_of(&node.types) };
    let memory = sources.memory;

    let batches: Batches = match node.operator.clone() {
        Operator::Scan { .. } => {
            let files = sources.files.take().ok_or_else(|| internal_datafusion_err!("a second scan"))?;
            output.among(&node.columns.iter().copied().sorted().dedup().collect_vec()).of_each(Box::new(files))
        }
        Operator::Read { stored } => {
            let (read, staged) = sources.reads.next().ok_or_else(|| internal_datafusion_err!("too few reads"))?;
            Box::new(Reader::new(staged, &stored, &node.columns, output.schema, read.rows).map(|batch| Ok(batch?)))
        }
        Operator::Values(encoded) => {
            let plan = datafusion_proto::bytes::physical_plan_from_bytes(&encoded, &DATAFUSION)?;
            output.of_each(execute(&*plan, 0, BATCH_ROWS)?)
        }
        Operator::Unnest(unnest) => unnest.open(inputs.remove(0), output),
        Operator::Project(lists) => project(inputs.remove(0), &lists, &input_schemas[0], output)?,
        Operator::Filter(predicate) => {
            // A column that is wanted twice is copied once.
            let wanted = node.columns.iter().copied().unique().collect_vec();
            let once = Selection { schema: input_schemas[0].project(&wanted)?.into(), columns: wanted.clone() };
            output.among(&wanted).of_each(filter(inputs.remove(0), &predicate, &input_schemas[0], once)?)
        }
        Operator::Number => number(inputs.remove(0), output),
        Operator::BuildBloomFilter(bloom) => bloom.build(inputs.remove(0), output),
        Operator::TestBloomFilter(bloom) => bloom.test(inputs.remove(0), inputs.remove(0), output)?,
        Operator::Limit { skip, fetch } => output.of_each(limit(inputs.remove(0), skip, fetch)),
        Operator::Sort { keys, fetch: Some(fetch) } => {
            let candidates = sort::candidates(inputs.remove(0), &input_schemas[0], &keys, fetch as usize, memory);
            limit(open_holder(&node.operator, vec![candidates], input_schemas, output, sources), 0, Some(fetch))
        }
        Operator::Aggregate(aggregate) if matches!(aggregate.emit, Emit::Partial { .. }) => {
            aggregate.open(inputs.remove(0), &input_schemas[0], output, memory)?
        }
        Operator::Leaders { window, most, chunk_bytes } => {
            output.of_each(window.leaders(inputs.remove(0), input_schemas[0].clone(), most, chunk_bytes, memory))
        }
        _ => open_holder(&node.operator, inputs, input_schemas, output, sources),
    };

    let (cancel, rows_in) = (sources.cancel.clone(), node.inputs.is_empty().then(|| sources.rows_in.clone()));
    Ok(Box::new(at_most(BATCH_ROWS, batches).map(move |batch| {
        if cancel.is_cancelled() {
            return Err(internal_datafusion_err!("cancelled"));
        }
        let batch = batch?;
        if let Some(rows_in) = &rows_in {
            rows_in.fetch_add(batch.num_rows() as u64, Ordering::Relaxed);
        }
        if batch.num_rows() == 1 {
            // Longer batches are bounded, but one row can have any size.
            fuse::check_room_for(batch.columns().iter().map(|column| fuse::working_bytes(column)).sum())?;
        }
        Ok(batch)
    })))
}

/// Opens an operator that holds rows, so that it runs in parts if they prove too many.
fn open_holder(
    operator: &Operator,
    inputs: Vec<Batches>,
    schemas: Vec<SchemaRef>,
    output: Selection,
    sources: &Sources,
) -> Batches {
    let by = |keys: &[usize], order: &[SortKey]| Routing::new(keys.to_vec(), order.to_vec(), Spread::Even(1));
    let division = match operator {
        Operator::Sort { keys, .. } => Some((0, vec![by(&[], keys)])),
        Operator::Join(join) => Some((join.build, join.keys.iter().map(|keys| by(keys, &[])).collect())),
        Operator::Aggregate(aggregate) => Some((0, vec![by(&aggregate.keys, &[])])),
        Operator::Window(window) if inputs.len() == 1 => Some((0, vec![by(&window.keys, &[])])),
        _ => None,
    };
    let (working_bytes_per_row, memory) = (operator.working_bytes_per_row(), sources.memory);
    let (operator, own_schemas) = (operator.clone(), schemas.clone());
    let open = move |mut inputs: Vec<Batches>, memory, all_equal: bool| {
        let (schemas, output) = (&own_schemas, output.clone());
        let whole = match &operator {
            Operator::Sort { .. } if all_equal => return Ok(output.of_each(inputs.remove(0))),
            Operator::Join(join) => return join.open(inputs, schemas, output, memory),
            Operator::Aggregate(it) => return it.clone().open(inputs.remove(0), &schemas[0], output, memory),
            Operator::Sort { keys, .. } => sort::sort(inputs.remove(0), &schemas[0], keys, usize::MAX, &output, memory),
            Operator::Window(window) => return window.evaluate(inputs, schemas, output, memory),
            Operator::Summarize(window) => window.summarize(inputs, schemas, output, memory),
            other => Err(internal_datafusion_err!("{other:?} holds no rows")),
        };
        Ok(Box::new(std::iter::once(whole)) as Batches)
    };
    match division.filter(|(_, routings)| !routings[0].keys.is_empty() || !routings[0].order.is_empty()) {
        Some((held, routings)) => {
            let (divisions, scratch) = (schemas.into_iter().zip(routings).collect(), sources.scratch.clone());
            let open = Box::new(open);
            Arc::new(Divisible { open, held, inputs: divisions, working_bytes_per_row, memory, scratch }).run(inputs)
        }
        None => memory.indivisible(move |memory| open(inputs, memory, false), "a task's input".to_owned()),
    }
}

fn project(input: Batches, lists: &[Vec<Expression>], schema: &SchemaRef, output: Selection) -> Result<Batches> {
    let bind =
        |list: &Vec<Expression>| list.iter().map(|expression| expression.bind(schema)).collect::<Result<Vec<_>>>();
    let lists = lists.iter().map(bind).collect::<Result<Vec<_>>>()?;
    // A pace gives no empty batches, so a constant that would fail is not evaluated unless a row reaches it.
    let mut pace = Pace::new(input, rows_for_constants(lists.iter().flatten()));
    let projections = move |rows: &RecordBatch| {
        let of = |list: &Vec<_>| output.build(rows.num_rows(), |index| evaluate(&list[index], rows));
        let batches = lists.iter().map(of).collect::<Result<Vec<_>>>()?;
        let bytes = batches.iter().map(bytes_of).sum();
        Ok((batches, bytes))
    };
    Ok(Box::new(std::iter::from_fn(move || pace.step(&projections).transpose()).flatten_ok()))
}

fn filter(input: Batches, predicate: &Expression, schema: &SchemaRef, output: Selection) -> Result<Batches> {
    let predicate = predicate.bind(schema)?;
    let mut pace = Pace::new(input, rows_for_constants([&predicate]));
    let mut kept = BatchCoalescer::new(output.schema.clone(), BATCH_ROWS / 2)
        .with_biggest_coalesce_batch_size(Some(BATCH_ROWS / 8));
    let passing = move |rows: &RecordBatch| {
        let mask = arrow::compute::cast(&evaluate(&predicate, rows)?, &DataType::Boolean)?;
        Ok((filter_record_batch(&output.of(rows)?, mask.as_boolean())?, 0))
    };
    let mut next = move || {
        let mut bytes = 0;
        while !kept.has_completed_batch() {
            let Some(batch) = (bytes < BATCH_BYTES / 2).then(|| pace.step(&passing)).transpose()?.flatten() else {
                kept.finish_buffered_batch()?;
                break;
            };
            if batch.num_columns() == 0 {
                return Ok(Some(batch));
            }
            bytes += bytes_of(&batch);
            kept.push_batch(batch)?;
        }
        Ok(kept.next_completed_batch())
    };
    Ok(Box::new(std::iter::from_fn(move || next().transpose())))
}

fn number(input: Batches, output: Selection) -> Batches {
    let mut end = 0;
    Box::new(input.map(move |batch| {
        let batch = batch?;
        let start = end;
        end += batch.num_rows() as i64;
        let positions = || Arc::new(Int64Array::from_iter_values(start..end)) as ArrayRef;
        output.build(batch.num_rows(), |index| Ok(batch.columns().get(index).cloned().unwrap_or_else(positions)))
    }))
}

fn limit(mut input: Batches, mut skip: u64, fetch: Option<u64>) -> Batches {
    let mut wanted = fetch.unwrap_or(u64::MAX);
    Box::new(std::iter::from_fn(move || {
        let batch = (wanted > 0).then(|| input.next())??;
        Some(batch.map(|batch| {
            let skipped = skip.min(batch.num_rows() as u64);
            let taken = wanted.min(batch.num_rows() as u64 - skipped);
            skip -= skipped;
            wanted -= taken;
            batch.slice(skipped as usize, taken as usize)
        }))
    }))
}
