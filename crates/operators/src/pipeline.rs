//! Opens a tree of nodes as an iterator of batches. The operators that need only a few lines are here too.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::{PhysicalExprRef, split_conjunction};
use itertools::Itertools;
use reweave_shuffle::{Read, Reader, Routing, SortKey, Spread, Staged};

use crate::aggregate::true_rows;
use crate::batches::{BATCH_ROWS, Batches, Pace, at_most, bytes_of, coalesced};
use crate::by_day::by_day;
use crate::encoded::expand;
use crate::equal_texts::by_words;
use crate::expression::{DATAFUSION, evaluate, schema_of};
use crate::files::Files;
use crate::like::by_pieces;
use crate::memory::Memory;
use crate::narrow::Program;
use crate::profile::Profiler;
use crate::selection::Selection;
use crate::spill::Spillable;
use crate::streams::execute;
use crate::window::tally;
use crate::{Aggregate, Emit, Expression, Node, Operator, sort};

/// Once a filter's conditions have left one row in this many, the next is tested on those rows alone.
const FEW_ROWS_ONE_IN: usize = 5;

/// What the leaves of a task's tree draw on.
pub(crate) struct Sources {
    pub files: Option<Files>,
    pub reads: std::vec::IntoIter<(Read, Staged)>,
    pub held: Vec<RecordBatch>,
    pub memory: Memory,
    pub scratch: PathBuf,
    pub rows_in: Arc<AtomicU64>,
    pub profiler: Profiler,
}

pub(crate) fn open(node: &Node, sources: &mut Sources) -> Result<Batches> {
    let schema = schema_of(&node.types);
    Ok(Box::new(open_with_encodings(node, sources)?.map(move |batch| expand(batch?, &schema))))
}

fn open_with_encodings(node: &Node, sources: &mut Sources) -> Result<Batches> {
    sources.profiler.clone().measure(|| open_operator(node, sources))
}

fn open_operator(node: &Node, sources: &mut Sources) -> Result<Batches> {
    let open_input = match &node.operator {
        Operator::Filter(_) | Operator::Project(_) | Operator::TestBloomFilter(_) => open_with_encodings,
        Operator::Aggregate(Aggregate { emit: Emit::Partial { .. }, .. }) => open_with_encodings,
        _ => open,
    };
    let mut inputs: Vec<Batches> = node.inputs.iter().map(|input| open_input(input, sources)).try_collect()?;
    let input_schemas: Vec<SchemaRef> = node.inputs.iter().map(|input| schema_of(&input.types)).collect();
    let output = Selection { columns: node.columns.clone(), schema: schema_of(&node.types) };
    let memory = sources.memory;
    let paced = |input| Pace::new(input, memory.batch_rows());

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
            output.of_each(execute(&*plan, BATCH_ROWS)?)
        }
        Operator::Recurse(recursion) => recursion.run(node, inputs, output, sources)?,
        Operator::Held(input) => output.of_each(Box::new(std::iter::once(Ok(sources.held[input].clone())))),
        Operator::Unnest(unnest) => unnest.open(inputs.remove(0), output),
        Operator::Project(lists) => project(paced(inputs.remove(0)), &lists, &input_schemas[0], output)?,
        Operator::Filter(predicate) => {
            // A column that is wanted twice is copied once.
            let wanted = node.columns.iter().copied().unique().collect_vec();
            let once = Selection { schema: input_schemas[0].project(&wanted)?.into(), columns: wanted.clone() };
            output.among(&wanted).of_each(filter(paced(inputs.remove(0)), &predicate, &input_schemas[0], once)?)
        }
        Operator::Patch(patch) => patch.open(inputs, output),
        Operator::Number => number(inputs.remove(0), output),
        Operator::BuildBloomFilter(bloom) => bloom.build(inputs.remove(0), output),
        Operator::TestBloomFilter(bloom) => {
            bloom.test(inputs.remove(0), &input_schemas[0], inputs.remove(0), output)?
        }
        Operator::Limit { skip, fetch } => output.of_each(limit(inputs.remove(0), skip, fetch)),
        Operator::Sort { keys, fetch: Some(fetch) } => {
            let candidates = sort::candidates(inputs.remove(0), &input_schemas[0], &keys, fetch as usize, memory);
            limit(open_holder(&node.operator, vec![candidates], input_schemas, output, sources), 0, Some(fetch))
        }
        Operator::Aggregate(aggregate) if matches!(aggregate.emit, Emit::Partial { .. }) => {
            let copies = keys_of_copies(&node.inputs[0], &aggregate.keys)?;
            aggregate.open(inputs.remove(0), &input_schemas[0], copies, output, memory)?
        }
        Operator::RankLimit { window, most, chunk_bytes } => {
            output.of_each(window.rank_limit(inputs.remove(0), input_schemas[0].clone(), most, chunk_bytes, memory))
        }
        _ => open_holder(&node.operator, inputs, input_schemas, output, sources),
    };

    // An operator that holds its input would spend more on tiny batches than on their rows.
    let batches = if memory.shrinks > 0 { coalesced(batches, schema_of(&node.types)) } else { batches };
    let rows_in = node.inputs.is_empty().then(|| sources.rows_in.clone());
    Ok(Box::new(at_most(BATCH_ROWS, batches).map(move |batch| {
        let batch = batch?;
        if let Some(rows_in) = &rows_in {
            rows_in.fetch_add(batch.num_rows() as u64, Ordering::Relaxed);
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
            Operator::Aggregate(it) => {
                return it.clone().open(inputs.remove(0), &schemas[0], Vec::new(), output, memory);
            }
            Operator::Sort { keys, .. } => sort::sort(inputs.remove(0), &schemas[0], keys, usize::MAX, &output, memory),
            Operator::Window(window) => return window.evaluate(inputs, schemas, output, memory),
            Operator::Summarize(window) => window.summarize(inputs, schemas, output, memory),
            Operator::AddTallies(work) => tally::add_up(work, inputs.remove(0), &schemas[0], output),
            Operator::SummarizeTallies { window, pieces } => {
                tally::summarize(window, pieces, inputs.remove(0), &schemas[0], output, memory)
            }
            other => Err(internal_datafusion_err!("{other:?} holds no rows")),
        };
        Ok(Box::new(std::iter::once(whole)) as Batches)
    };
    match division.filter(|(_, routings)| !routings[0].keys.is_empty() || !routings[0].order.is_empty()) {
        Some((held, routings)) => {
            let (divisions, scratch) = (schemas.into_iter().zip(routings).collect(), sources.scratch.clone());
            let (open, profiler) = (Box::new(open), sources.profiler.clone());
            Arc::new(Spillable { open, held, inputs: divisions, working_bytes_per_row, memory, scratch, profiler })
                .run(inputs)
        }
        None => memory.indivisible(move |memory| open(inputs, memory, false), "a task's input".to_owned()),
    }
}

/// If the node makes several copies of each row, returns for each copy those of the `keys` that it does not set to NULL.
fn keys_of_copies(node: &Node, keys: &[usize]) -> Result<Vec<Vec<usize>>> {
    let (Operator::Project(lists), [input]) = (&node.operator, &node.inputs[..]) else { return Ok(Vec::new()) };
    let schema = schema_of(&input.types);
    let shown = |list: &Vec<Expression>| {
        let if_shown = |&key: &usize| Ok((!is_null(&list[node.columns[key]].decode(&schema)?)).then_some(key));
        keys.iter().map(if_shown).flatten_ok().collect()
    };
    lists.iter().filter(|_| lists.len() > 1).map(shown).collect()
}

fn is_null(expression: &PhysicalExprRef) -> bool {
    expression.downcast_ref::<Literal>().is_some_and(|literal| literal.value().is_null())
}

/// The expression with its costly parts in forms that keep their work from one batch to the next.
fn prepared(expression: PhysicalExprRef, schema: &SchemaRef) -> Result<PhysicalExprRef> {
    by_day(by_words(by_pieces(expression, schema)?, schema)?, schema)
}

/// A pace gives no empty batches, so a constant that would fail is not evaluated unless a row reaches it.
fn project(mut input: Pace, lists: &[Vec<Expression>], schema: &SchemaRef, output: Selection) -> Result<Batches> {
    // A column may be chosen twice, and `uuid()` must give both the same values.
    let wanted = output.columns.iter().copied().unique().collect_vec();
    let output = output.among(&wanted);
    let bind = |list: &Vec<Expression>| {
        let list: Vec<_> = wanted.iter().map(|&index| prepared(list[index].decode(schema)?, schema)).try_collect()?;
        let computed = Program::new(list.iter().filter(|it| !is_null(it)).cloned().collect(), schema);
        Ok((list, computed))
    };
    let mut lists = lists.iter().map(bind).collect::<Result<Vec<_>>>()?;
    let mut projections = move |rows: &RecordBatch| {
        // The copies of a row share their NULLs.
        let mut nulls: Vec<Option<ArrayRef>> = vec![None; wanted.len()];
        let of = |(list, program): &mut (Vec<PhysicalExprRef>, Program)| {
            let mut computed = program.evaluate(rows)?.into_iter();
            let column = |(expression, null): (&PhysicalExprRef, &mut Option<ArrayRef>)| match null {
                _ if !is_null(expression) => Ok(computed.next().expect("the program has the others")),
                Some(null) => Ok(null.clone()),
                None => Ok(null.insert(evaluate(expression, rows)?).clone()),
            };
            let columns = list.iter().zip(&mut nulls).map(column).collect::<Result<Vec<_>>>()?;
            output.build(rows.num_rows(), |index| Ok(columns[index].clone()))
        };
        let batches = lists.iter_mut().map(of).collect::<Result<Vec<_>>>()?;
        let bytes = batches.iter().map(bytes_of).sum();
        Ok((batches, bytes))
    };
    Ok(Box::new(std::iter::from_fn(move || input.step(&mut projections).transpose()).flatten_ok()))
}

fn filter(mut input: Pace, predicate: &Expression, schema: &SchemaRef, output: Selection) -> Result<Batches> {
    let predicate = predicate.decode(schema)?;
    let bind = |condition: &PhysicalExprRef| Ok(Program::new(vec![prepared(condition.clone(), schema)?], schema));
    let mut conditions = split_conjunction(&predicate).into_iter().map(bind).collect::<Result<Vec<_>>>()?;
    let kept = output.schema.clone();
    let mut passing = move |rows: &RecordBatch| {
        let (mut rows, mut passed) = (rows.clone(), BooleanBuffer::new_set(rows.num_rows()));
        for condition in &mut conditions {
            let count = passed.count_set_bits();
            if count == 0 {
                break;
            } else if !condition.is_cheap() && count * FEW_ROWS_ONE_IN <= rows.num_rows() {
                (rows, passed) = (filter_record_batch(&rows, &passed.into())?, BooleanBuffer::new_set(count));
            }
            let holds = arrow::compute::cast(&condition.evaluate(&rows)?[0], &DataType::Boolean)?;
            passed = &passed & true_rows(&holds).values();
        }
        Ok((filter_record_batch(&output.of(&rows)?, &passed.into())?, 0))
    };
    Ok(coalesced(Box::new(std::iter::from_fn(move || input.step(&mut passing).transpose())), kept))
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
