//! Opens a tree of nodes as an iterator of batches. The operators that need only a few lines are here too.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, RecordBatchOptions, new_empty_array};
use arrow::compute::{BatchCoalescer, concat, filter_record_batch};
use arrow::datatypes::{DataType, SchemaRef};
use bytesize::ByteSize;
use datafusion::common::{Result, internal_datafusion_err, resources_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::execution_plan::{ExecutionPlan, replace_children_if_necessary};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::StreamExt;
use itertools::Itertools;
use reweave_shuffle::{Read, Reader, Staged};
use reweave_storage::Stores;
use reweave_tables::{FilePart, Scan, SkippedLines};
use tokio_util::sync::CancellationToken;

use crate::expression::{DATAFUSION, evaluate, schema_of};
use crate::{Expression, Node, Operator};

pub(crate) const BATCH_ROWS: usize = 8192;

pub(crate) type Batches = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

/// What the leaves of a task's tree draw on.
pub(crate) struct Sources {
    pub files: Vec<FilePart>,
    pub reads: std::vec::IntoIter<(Read, Staged)>,
    pub stores: Arc<Stores>,
    pub memory: Memory,
    pub cancel: CancellationToken,
    pub rows_in: Arc<AtomicU64>,
    pub skipped_lines: Arc<Mutex<SkippedLines>>,
}

pub(crate) fn open(node: &Node, sources: &mut Sources) -> Result<Batches> {
    let mut inputs: Vec<Batches> = node.inputs.iter().map(|input| open(input, sources)).try_collect()?;
    let input_schemas: Vec<SchemaRef> = node.inputs.iter().map(|input| schema_of(&input.types)).collect();
    let output = Selection { columns: node.columns.clone(), schema: schema_of(&node.types) };
    let memory = sources.memory;

    let batches: Batches = match node.operator.clone() {
        Operator::Scan { layout, predicate, skip_malformed } => {
            let predicate = predicate.map(|predicate| predicate.bind(&layout.schema)).transpose()?;
            let projection: Vec<usize> = node.columns.iter().copied().sorted().dedup().collect();
            let output = output.among(&projection);
            let scan = Scan { layout, projection, predicate, skip_malformed };
            let (files, stores) = (std::mem::take(&mut sources.files), sources.stores.clone());
            output.of_each(from_stream(reweave_tables::read(scan, files, stores, sources.skipped_lines.clone())))
        }
        Operator::Read { stored } => {
            let (read, staged) = sources.reads.next().ok_or_else(|| internal_datafusion_err!("too few reads"))?;
            Box::new(Reader::new(staged, &stored, &node.columns, output.schema, read.rows).map(|batch| Ok(batch?)))
        }
        Operator::DataFusion(encoded) => {
            let mut plan = datafusion_proto::bytes::physical_plan_from_bytes(&encoded, &DATAFUSION)?;
            if let Some(input) = inputs.pop() {
                plan = with_leaf(plan, input)?;
            }
            output.of_each(execute(plan)?)
        }
        Operator::Project(lists) => project(inputs.remove(0), &lists, &input_schemas[0], output)?,
        Operator::Filter(predicate) => filter(inputs.remove(0), &predicate, &input_schemas[0], output)?,
        Operator::Number => number(inputs.remove(0), output),
        Operator::Limit { skip, fetch } => output.of_each(limit(inputs.remove(0), skip, fetch)),
        Operator::Sort { keys, fetch } => {
            lazily(move || crate::sort::sort(inputs.remove(0), &input_schemas[0], &keys, fetch, output, memory))
        }
        Operator::Join(join) => join.open(inputs, &input_schemas, output, memory)?,
        Operator::Aggregate(aggregate) => aggregate.open(inputs.remove(0), &input_schemas[0], output, memory)?,
        Operator::Window(window) => lazily(move || window.evaluate(inputs, &input_schemas, output, memory)),
        Operator::Summarize(window) => {
            lazily(move || window.summarize(inputs.remove(0), &input_schemas[0], output, memory))
        }
    };

    let (cancel, rows_in) = (sources.cancel.clone(), node.inputs.is_empty().then(|| sources.rows_in.clone()));
    Ok(Box::new(batches.map(move |batch| {
        if cancel.is_cancelled() {
            return Err(internal_datafusion_err!("cancelled"));
        }
        if let (Some(rows_in), Ok(batch)) = (&rows_in, &batch) {
            rows_in.fetch_add(batch.num_rows() as u64, Ordering::Relaxed);
        }
        batch
    })))
}

/// The columns that a node passes on.
#[derive(Clone)]
pub(crate) struct Selection {
    pub columns: Vec<usize>,
    pub schema: SchemaRef,
}

impl Selection {
    pub fn all(schema: SchemaRef) -> Self {
        Self { columns: (0..schema.fields().len()).collect(), schema }
    }

    /// The same selection, from batches that have only the `present` columns.
    pub fn among(self, present: &[usize]) -> Self {
        let columns = self.columns.iter().filter_map(|column| present.iter().position(|other| other == column));
        Self { columns: columns.collect(), schema: self.schema }
    }

    /// Casts where types differ, as when a function names the fields of a list in its own way.
    pub fn build(&self, rows: usize, mut column: impl FnMut(usize) -> Result<ArrayRef>) -> Result<RecordBatch> {
        let strict = arrow::compute::CastOptions { safe: false, ..Default::default() };
        let columns = self.columns.iter().zip(self.schema.fields()).map(|(&index, field)| {
            let array = column(index)?;
            let same = array.data_type() == field.data_type();
            Ok(if same { array } else { arrow::compute::cast_with_options(&array, field.data_type(), &strict)? })
        });
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(RecordBatch::try_new_with_options(self.schema.clone(), columns.collect::<Result<_>>()?, &options)?)
    }

    pub fn of(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        self.build(batch.num_rows(), |index| Ok(batch.column(index).clone()))
    }

    pub fn of_each(self, batches: Batches) -> Batches {
        Box::new(batches.map(move |batch| self.of(&batch?)))
    }
}

/// What the operators of one task may hold.
#[derive(Clone, Copy)]
pub(crate) struct Memory(pub u64);

impl Memory {
    /// An operator's working space is up to twice the rows that it holds.
    pub fn must_hold(self, bytes: usize, what: &str) -> Result<()> {
        if bytes as u64 > self.0 / 3 {
            return resources_err!("{what} does not fit in a task's {}; give workers more --memory", ByteSize(self.0));
        }
        Ok(())
    }
}

pub(crate) fn bytes_of(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| column.to_data().get_slice_memory_size().unwrap_or(0)).sum()
}

/// Reads `batches` to the end, into one. It frees each column's parts as it joins them.
pub(crate) fn collect(
    batches: impl Iterator<Item = Result<RecordBatch>>,
    schema: &SchemaRef,
    memory: Memory,
    what: &str,
) -> Result<RecordBatch> {
    let mut parts: Vec<Vec<ArrayRef>> = vec![Vec::new(); schema.fields().len()];
    let (mut rows, mut bytes) = (0, 0);
    for batch in batches {
        let batch = batch?;
        rows += batch.num_rows();
        bytes += bytes_of(&batch);
        memory.must_hold(bytes, what)?;
        parts.iter_mut().zip(batch.columns()).for_each(|(parts, column)| parts.push(column.clone()));
    }
    Selection::all(schema.clone())
        .build(rows, |index| joined(&std::mem::take(&mut parts[index]), schema.field(index).data_type()))
}

pub(crate) fn joined(parts: &[ArrayRef], data_type: &DataType) -> Result<ArrayRef> {
    let parts: Vec<&dyn Array> = parts.iter().filter(|part| !part.is_empty()).map(AsRef::as_ref).collect();
    Ok(if parts.is_empty() { new_empty_array(data_type) } else { concat(&parts)? })
}

pub(crate) fn in_batches(whole: RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> + Send {
    let rows = whole.num_rows();
    (0..rows).step_by(BATCH_ROWS).map(move |start| Ok(whole.slice(start, BATCH_ROWS.min(rows - start))))
}

/// For an operator that must see all its input before it gives any.
fn lazily(compute: impl FnOnce() -> Result<RecordBatch> + Send + 'static) -> Batches {
    Box::new(std::iter::once_with(compute).map_ok(in_batches).flatten_ok().map(|batch| batch?))
}

fn project(input: Batches, lists: &[Vec<Expression>], schema: &SchemaRef, output: Selection) -> Result<Batches> {
    let bind =
        |list: &Vec<Expression>| list.iter().map(|expression| expression.bind(schema)).collect::<Result<Vec<_>>>();
    let lists = Arc::new(lists.iter().map(bind).collect::<Result<Vec<_>>>()?);
    let output = Arc::new(output);
    let projections = move |batch: RecordBatch| {
        let (lists, output) = (lists.clone(), output.clone());
        (0..lists.len()).map(move |list| output.build(batch.num_rows(), |index| evaluate(&lists[list][index], &batch)))
    };
    // A constant that would fail, in a branch that no row reaches, must not be evaluated.
    let input = input.filter_ok(|batch| batch.num_rows() > 0);
    Ok(Box::new(input.map_ok(projections).flatten_ok().map(|batch| batch?)))
}

fn filter(mut input: Batches, predicate: &Expression, schema: &SchemaRef, output: Selection) -> Result<Batches> {
    let predicate = predicate.bind(schema)?;
    let mut kept = BatchCoalescer::new(output.schema.clone(), BATCH_ROWS / 2)
        .with_biggest_coalesce_batch_size(Some(BATCH_ROWS / 8));
    let mut next = move || {
        while !kept.has_completed_batch() {
            let Some(batch) = input.next().transpose()? else {
                kept.finish_buffered_batch()?;
                break;
            };
            let mask = arrow::compute::cast(&evaluate(&predicate, &batch)?, &DataType::Boolean)?;
            let batch = filter_record_batch(&output.of(&batch)?, mask.as_boolean())?;
            if batch.num_columns() == 0 {
                return Ok(Some(batch));
            }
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

// Between our iterators and DataFusion's streams. Blocking inside a poll is fine: the thread has no other work.

fn from_stream(mut stream: SendableRecordBatchStream) -> Batches {
    Box::new(std::iter::from_fn(move || pollster::block_on(stream.next())).fuse())
}

pub(crate) fn as_stream(schema: SchemaRef, batches: Batches) -> SendableRecordBatchStream {
    Box::pin(RecordBatchStreamAdapter::new(schema, futures::stream::iter(batches)))
}

pub(crate) fn execute(plan: Arc<dyn ExecutionPlan>) -> Result<Batches> {
    Ok(from_stream(plan.execute(0, DATAFUSION.clone())?))
}

fn with_leaf(plan: Arc<dyn ExecutionPlan>, input: Batches) -> Result<Arc<dyn ExecutionPlan>> {
    match plan.children().first().map(|&child| child.clone()) {
        Some(child) => replace_children_if_necessary(plan, vec![with_leaf(child, input)?]),
        None => as_plan(plan.schema(), Selection::all(plan.schema()).of_each(input)),
    }
}

pub(crate) fn as_plan(schema: SchemaRef, batches: Batches) -> Result<Arc<dyn ExecutionPlan>> {
    struct Once(SchemaRef, Mutex<Option<Batches>>);

    impl std::fmt::Debug for Once {
        fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            f.write_str("input")
        }
    }

    impl PartitionStream for Once {
        fn schema(&self) -> &SchemaRef {
            &self.0
        }

        fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
            let batches = self.1.lock().ok().and_then(|mut batches| batches.take());
            let twice = || Box::new(std::iter::once(Err(internal_datafusion_err!("an input was read twice")))) as _;
            as_stream(self.0.clone(), batches.unwrap_or_else(twice))
        }
    }

    let partition = Arc::new(Once(schema.clone(), Some(batches).into()));
    Ok(Arc::new(StreamingTableExec::try_new(schema, vec![partition], None, [], false, None)?))
}
