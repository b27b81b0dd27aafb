//! Opens a tree of nodes as an iterator of batches. The operators that need only a few lines are here too.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Literal;
use itertools::Itertools;
use reweave_cache::{Lazy, LazyBatch};
use reweave_shuffle::{Read, Reader, Routing, SortKey, Spread, Staged};
use reweave_tables::encoded::batch_with_encodings;

use crate::batches::{BATCH_ROWS, Batches, Pace, at_most, bytes_of, coalesced};
use crate::by_day::by_day;
use crate::encoded::expand;
use crate::equal_texts::by_words;
use crate::expression::{DATAFUSION, evaluate, schema_of};
use crate::files::Files;
use crate::filter::{Thinned, ThinnedBatches, copied, filter};
use crate::like::by_pieces;
use crate::memory::{Memory, collect};
use crate::narrow::Program;
use crate::profile::Profiler;
use crate::selection::Selection;
use crate::spill::Spillable;
use crate::streams::execute;
use crate::text_keys::TextKeys;
use crate::window::tally;
use crate::{Aggregate, Emit, Expression, Node, Operator, repeats, sort};

/// What the leaves of a task's tree draw on.
pub(crate) struct Sources {
    pub index: u32,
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
    sources.profiler.clone().measure(|| open_operator(node, sources), RecordBatch::num_rows)
}

fn scan(node: &Node, sources: &mut Sources) -> Result<impl Iterator<Item = Result<LazyBatch>> + use<>> {
    let files = sources.files.take().ok_or_else(|| internal_datafusion_err!("a second scan"))?;
    let output = Selection { columns: node.columns.clone(), schema: schema_of(&node.types) };
    let output = output.among(&node.columns.iter().copied().sorted().dedup().collect_vec());
    Ok(files.map(move |batch| output.of_lazy(batch?)))
}

/// Opens the input of a filter.
fn open_thinned(node: &Node, sources: &mut Sources) -> Result<ThinnedBatches> {
    let (profiler, rows_in, count) =
        (sources.profiler.clone(), sources.rows_in.clone(), |it: &Thinned| it.chosen.count());
    match node.operator {
        Operator::Filter(_) | Operator::TestBloomFilter(_) => profiler.measure(|| open_filter(node, sources), count),
        Operator::Scan { .. } if sources.memory.shrinks == 0 => {
            let counted = move |batch: LazyBatch| {
                rows_in.fetch_add(batch.rows as u64, Ordering::Relaxed);
                Thinned::whole(batch)
            };
            profiler.measure(|| Ok(Box::new(scan(node, sources)?.map_ok(counted))), count)
        }
        _ => Ok(Box::new(open_with_encodings(node, sources)?.map_ok(|batch| Thinned::whole(batch.into())))),
    }
}

fn open_filter(node: &Node, sources: &mut Sources) -> Result<ThinnedBatches> {
    let (input, schema) = (open_thinned(&node.inputs[0], sources)?, schema_of(&node.inputs[0].types));
    let batches = match &node.operator {
        Operator::Filter(predicate) => {
            filter(input, &predicate.decode(&schema)?, &schema, sources.memory.batch_rows())?
        }
        Operator::TestBloomFilter(bloom) => bloom.clone().test(input, schema, open(&node.inputs[1], sources)?)?,
        other => return Err(internal_datafusion_err!("{other:?} is no filter")),
    };
    let columns = node.columns.clone();
    Ok(Box::new(batches.map_ok(move |batch| batch.select(&columns))))
}

fn open_operator(node: &Node, sources: &mut Sources) -> Result<Batches> {
    if let Operator::Filter(_) | Operator::TestBloomFilter(_) = node.operator {
        return Ok(at_most(BATCH_ROWS, copied(open_filter(node, sources)?, &node.columns, schema_of(&node.types))));
    }
    let open_input = |(index, input)| match &node.operator {
        Operator::Project(_) | Operator::Aggregate(Aggregate { emit: Emit::Partial { .. }, .. }) => {
            open_with_encodings(input, sources)
        }
        Operator::Join(join) if index != join.build => open_with_encodings(input, sources),
        _ => open(input, sources),
    };
    let mut inputs: Vec<Batches> = node.inputs.iter().enumerate().map(open_input).try_collect()?;
    let input_schemas: Vec<SchemaRef> = node.inputs.iter().map(|input| schema_of(&input.types)).collect();
    let output = Selection { columns: node.columns.clone(), schema: schema_of(&node.types) };
    let memory = sources.memory;
    let paced = |input| Pace::new(input, memory.batch_rows());

    let batches: Batches = match node.operator.clone() {
        Operator::Scan { .. } => {
            let unpack = move |batch: Result<LazyBatch>| {
                let LazyBatch { rows, columns } = batch?;
                Ok(batch_with_encodings(&output.schema, columns.iter().map(Lazy::all).try_collect()?, rows)?)
            };
            Box::new(scan(node, sources)?.map(unpack))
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
        Operator::Patch(patch) => patch.open(inputs, output),
        Operator::UntilSecondEdit => output.of_each(crate::patch::until_second_edit(inputs.remove(0))),
        Operator::Number => number(inputs.remove(0), output),
        Operator::TaskIndex => {
            let index = ScalarValue::from(sources.index);
            Box::new(inputs.remove(0).map(move |batch| {
                let batch = batch?;
                let indexes = || index.to_array_of_size(batch.num_rows());
                output.build(batch.num_rows(), |column| batch.columns().get(column).cloned().map_or_else(indexes, Ok))
            }))
        }
        Operator::BuildBloomFilter(bloom) => bloom.build(inputs.remove(0), output),
        Operator::Limit { skip, fetch } => output.of_each(limit(inputs.remove(0), skip, fetch)),
        Operator::Sort { keys, fetch: Some(fetch) } => {
            let candidates = sort::candidates(inputs.remove(0), &input_schemas[0], &keys, fetch as usize, memory);
            limit(open_holder(&node.operator, vec![candidates], input_schemas, output, sources), 0, Some(fetch))
        }
        Operator::Aggregate(aggregate @ Aggregate { emit: Emit::Partial { flush_bytes, .. }, .. }) => {
            let copies = keys_of_copies(&node.inputs[0], &aggregate.keys)?;
            let (input, most_bytes) = (input_schemas[0].clone(), flush_bytes as usize / 2);
            TextKeys { aggregate, input, copies, output, memory, most_bytes }.open(inputs.remove(0))?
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
        Operator::BlankRepeats { keys, values } => Some((0, vec![by(&(0..keys + values).collect_vec(), &[])])),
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
            &Operator::BlankRepeats { keys, values } => {
                let rows = output.of_each(repeats::blank(inputs.remove(0), &schemas[0], [keys, values], memory)?);
                // No row may come out while it could still have to spill.
                return Ok(if all_equal {
                    rows
                } else {
                    Box::new(rows.collect::<Result<Vec<_>>>()?.into_iter().map(Ok))
                });
            }
            Operator::Sort { keys, .. } => sort::sort(inputs.remove(0), &schemas[0], keys, usize::MAX, &output, memory),
            Operator::Window(window) => return window.evaluate(inputs, schemas, output, memory),
            Operator::Summarize(window) => window.summarize(inputs, schemas, output, memory),
            Operator::LocateReaches(window) => {
                window.locate_reaches(&collect(inputs.remove(0), &schemas[0], memory, "a window's outlines")?, output)
            }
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
    let copies: Vec<Vec<usize>> = lists.iter().filter(|_| lists.len() > 1).map(shown).collect::<Result<_>>()?;
    Ok(copies.into_iter().unique().collect())
}

fn is_null(expression: &PhysicalExprRef) -> bool {
    expression.downcast_ref::<Literal>().is_some_and(|literal| literal.value().is_null())
}

/// The expression with its costly parts in forms that keep their work from one batch to the next.
pub(crate) fn prepared(expression: PhysicalExprRef, schema: &SchemaRef) -> Result<PhysicalExprRef> {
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
