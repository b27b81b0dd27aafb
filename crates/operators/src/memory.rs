//! What a task may hold, and how an operator that is handed more gets by.
//!
//! The planner sizes tasks from samples, and knows little of what an operator will make of its rows. So an operator
//! may overrun. It is then dropped, its input goes to a scratch file, and it runs once for each part of that, by
//! ranges of (key, order): the planner's recut, inside one task. No operator has code of its own for spilling.
//!
//! Invariant: the limit is the plan's and not the worker's, so a rerun spills at the same row and gives the same bytes.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{io, iter};

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use bytesize::ByteSize;
use datafusion::common::{DataFusionError, Result, exec_datafusion_err};
use itertools::Itertools;
use reweave_shuffle::{Cut, MAX_SAMPLED_ORDER_BYTES, Output, OutputStatistics, Point, Reader, Routing, Spread, Writer};

use crate::Error;
use crate::batches::{Batches, bytes_of, is_overrun, joined, later};
use crate::selection::Selection;

/// A part that is still too large is divided again.
const MOST_PARTS: u64 = 1024;
const SAMPLES_PER_PART: u64 = 64;

#[derive(Clone, Copy)]
pub(crate) struct Memory {
    /// What the stage was planned for.
    pub planned: u64,
    /// What this worker has for the task.
    pub actual: u64,
}

impl Memory {
    pub fn new(planned: u64, actual: u64, must_make_do: bool) -> Self {
        Self { planned: if must_make_do { planned.min(actual) } else { planned }, actual }
    }

    /// An operator's working space is up to twice the rows that it holds. A worker with less than was planned could
    /// go on only by giving other bytes than its peers would, so it gives the task up.
    pub fn can_hold(self, bytes: usize) -> Result<bool> {
        match bytes as u64 * 3 {
            needed if needed > self.planned => Ok(false),
            needed if needed > self.actual => Err(DataFusionError::External(Error::NeedsMemory(self.planned).into())),
            _ => Ok(true),
        }
    }

    pub fn must_hold(self, bytes: usize, what: &str) -> Result<()> {
        self.can_hold(bytes)?.then_some(()).ok_or_else(|| DataFusionError::ResourcesExhausted(what.to_owned()))
    }

    /// Runs an operator on `rows` that cannot be divided. It risks the working space before it fails the job.
    pub fn indivisible(self, open: impl FnOnce(Self) -> Result<Batches> + Send + 'static, rows: String) -> Batches {
        let explain = move |error: DataFusionError| match error.find_root() {
            DataFusionError::ResourcesExhausted(what) => exec_datafusion_err!(
                "{rows} cannot be split, and does not fit in {} as {what}; \
                 filter those rows out, or give workers more --memory",
                ByteSize(self.planned)
            ),
            _ => error,
        };
        let output = later(move || open(Self { planned: self.planned * 2, actual: self.actual * 2 }));
        Box::new(output.map(move |batch| batch.map_err(&explain)))
    }
}

/// Reads `batches` to the end, into one. It frees each column's parts as it joins them.
pub(crate) fn collect(
    batches: impl Iterator<Item = Result<RecordBatch>>,
    schema: &SchemaRef,
    memory: Memory,
    what: &str,
) -> Result<RecordBatch> {
    let (mut parts, rows) = collect_parts(batches, schema, memory, what)?;
    Selection::all(schema.clone())
        .build(rows, |index| joined(&std::mem::take(&mut parts[index]), schema.field(index).data_type()))
}

/// Reads `batches` to the end. Returns the parts of each column, none of them empty, and the number of rows.
pub(crate) fn collect_parts(
    batches: impl Iterator<Item = Result<RecordBatch>>,
    schema: &SchemaRef,
    memory: Memory,
    what: &str,
) -> Result<(Vec<Vec<ArrayRef>>, usize)> {
    let mut parts: Vec<Vec<ArrayRef>> = vec![Vec::new(); schema.fields().len()];
    let (mut rows, mut bytes) = (0, 0);
    for batch in batches.filter_ok(|batch| batch.num_rows() > 0) {
        let batch = batch?;
        rows += batch.num_rows();
        bytes += bytes_of(&batch);
        memory.must_hold(bytes, what)?;
        parts.iter_mut().zip(batch.columns()).for_each(|(parts, column)| parts.push(column.clone()));
    }
    Ok((parts, rows))
}

/// Opens an operator on its inputs. The flag says that all the held rows are equal in key and order.
pub(crate) type Open = dyn Fn(Vec<Batches>, Memory, bool) -> Result<Batches> + Send + Sync;

/// An operator that holds one input whole, before it reads any other or gives a row.
pub(crate) struct Divisible {
    pub open: Box<Open>,
    pub held: usize,
    /// For each input, its schema and the columns by which it may be divided.
    pub inputs: Vec<(SchemaRef, Routing)>,
    pub working_bytes_per_row: usize,
    pub memory: Memory,
    pub scratch: PathBuf,
}

impl Divisible {
    pub fn run(self: Arc<Self>, inputs: Vec<Batches>) -> Batches {
        later(move || {
            let tapes = inputs.into_iter().map(Tape::new).collect_vec();
            let play = |(index, tape): (usize, &Tape)| tape.play((index == self.held).then(|| self.clone()));
            let (operator, inputs) = (self.clone(), tapes.iter().enumerate().map(play).collect());
            let mut output = later(move || (operator.open)(inputs, operator.memory, false));
            match output.next() {
                Some(Err(error)) if is_overrun(&error) && !tapes[self.held].lock().has_ended => {
                    drop(output);
                    let part_bytes = tapes[self.held].lock().bytes as u64 / 2;
                    self.run_in_parts(tapes.iter().map(Tape::rewind).collect(), part_bytes.max(1))
                }
                first => Ok(Box::new(first.into_iter().chain(output))),
            }
        })
    }

    fn run_in_parts(self: Arc<Self>, mut inputs: Vec<Batches>, part_bytes: u64) -> Result<Batches> {
        // The rows that were read need not be typical of the rest, so all are sampled before any is placed.
        let held = std::mem::replace(&mut inputs[self.held], Box::new(iter::empty()));
        let (whole, statistics) = self.write(self.held, held, Spread::Even(1), part_bytes / SAMPLES_PER_PART)?;
        inputs[self.held] = whole.read(0);
        drop(whole);
        // The one part would be the whole again, for ever.
        if statistics.samples.is_empty() {
            return Ok(self
                .memory
                .indivisible(move |memory| (self.open)(inputs, memory, false), "a task's input".into()));
        }

        let cuts = cuts(&statistics, statistics.bytes.div_ceil(part_bytes).clamp(2, MOST_PARTS));
        let write = |(index, input)| Ok(self.write(index, input, Spread::Cuts(cuts.clone()), u64::MAX >> 1)?.0);
        let files: Vec<_> = inputs.into_iter().enumerate().map(write).collect::<Result<_>>()?;
        let names = statistics.key_names;
        Ok(Box::new((0..=cuts.len()).flat_map(move |part| {
            let inputs = files.iter().map(|file| file.read(part as u32)).collect();
            match cuts[..part].last().zip(cuts.get(part)).filter(|(start, end)| after(&start.point) == **end) {
                Some((start, _)) => {
                    let name = names.iter().find(|(hash, _)| *hash == start.point.hash).map(|(_, name)| name);
                    let key = name.map_or("one key".to_owned(), |name| format!("the key ({name})"));
                    let (operator, all_equal) = (self.clone(), start.point.order.len() < MAX_SAMPLED_ORDER_BYTES);
                    self.memory.indivisible(move |memory| (operator.open)(inputs, memory, all_equal), key)
                }
                None => self.clone().run(inputs),
            }
        })))
    }

    fn write(
        &self,
        index: usize,
        input: Batches,
        spread: Spread,
        sample_bytes: u64,
    ) -> Result<(Arc<Spilled>, OutputStatistics)> {
        let (schema, routing) = &self.inputs[index];
        let routing = Routing { spread, ..routing.clone() };
        std::fs::create_dir_all(&self.scratch)?;
        let (file, path) = tempfile::NamedTempFile::new_in(&self.scratch)?.into_parts();
        let mut writer = Writer::new(&file, &routing, self.memory.planned / 16, sample_bytes, 0);
        for batch in input {
            writer.write(batch?)?;
        }
        let (statistics, ..) = writer.finish()?;
        Ok((Arc::new(Spilled { index: Output::open(&path)?, file, schema: schema.clone() }), statistics))
    }
}

/// Cuts into about `parts`. A point that fills a part gets one to itself, so every other part is smaller than the whole.
fn cuts(statistics: &OutputStatistics, parts: u64) -> Vec<Cut> {
    let points = statistics.samples.iter().map(|sample| &sample.point).sorted().collect_vec();
    let marks = (0..parts as usize).filter_map(|part| points.get(part * points.len() / parts as usize));
    let around = |(count, &point): (usize, &&Point)| {
        iter::once(Cut { point: point.clone(), tie: 0 }).chain((count > 1).then(|| after(point)))
    };
    marks.dedup_with_count().flat_map(around).dedup().collect()
}

/// The cut that ends the rows at this point, and those whose order it is the start of.
fn after(point: &Point) -> Cut {
    let order = match point.order.iter().rposition(|&byte| byte < u8::MAX) {
        Some(last) => [&point.order[..last], &[point.order[last] + 1]].concat(),
        None => [&*point.order, &[0]].concat(),
    };
    Cut { point: Point { hash: point.hash, order: order.into() }, tie: 0 }
}

/// An input that can be read again from its start, until it has ended once.
struct Tape(Arc<Mutex<Recording>>);

struct Recording {
    played: Vec<RecordBatch>,
    rest: Batches,
    bytes: usize,
    rows: usize,
    has_ended: bool,
}

impl Tape {
    fn new(rest: Batches) -> Self {
        Self(Arc::new(Mutex::new(Recording { played: Vec::new(), rest, bytes: 0, rows: 0, has_ended: false })))
    }

    fn lock(&self) -> MutexGuard<'_, Recording> {
        self.0.lock().expect("a panic ends the task")
    }

    /// Only an input that the operator holds is recorded, and counted against it.
    fn play(&self, holder: Option<Arc<Divisible>>) -> Batches {
        let tape = Self(self.0.clone());
        Box::new(iter::from_fn(move || {
            let mut tape = tape.lock();
            let batch = tape.rest.next();
            match (&batch, &holder) {
                (_, None) => {}
                (Some(Ok(batch)), Some(holder)) => {
                    tape.played.push(batch.clone());
                    tape.bytes += bytes_of(batch);
                    tape.rows += batch.num_rows();
                    let bytes = tape.bytes + tape.rows * holder.working_bytes_per_row / 2;
                    if let Err(error) = holder.memory.must_hold(bytes, "an operator") {
                        return Some(Err(error));
                    }
                }
                // The operator may now free the rows as it goes.
                _ => (tape.played, tape.has_ended) = (Vec::new(), true),
            }
            batch
        }))
    }

    fn rewind(&self) -> Batches {
        let mut tape = self.lock();
        let rest = std::mem::replace(&mut tape.rest, Box::new(iter::empty()));
        Box::new(std::mem::take(&mut tape.played).into_iter().map(Ok).chain(rest))
    }
}

/// A shuffle file that has no name, and so goes with its last reader.
struct Spilled {
    file: File,
    index: Output,
    schema: SchemaRef,
}

impl Spilled {
    fn read(self: &Arc<Self>, bucket: u32) -> Batches {
        let spilled = self.clone();
        let load = move |span: std::ops::Range<u64>| {
            let mut blocks = vec![0; (span.end - span.start) as usize];
            spilled.file.read_exact_at(&mut blocks, span.start)?;
            reweave_shuffle::verify(&blocks).map_err(io::Error::other)?;
            Ok(blocks.into())
        };
        let staged = Box::new(self.index.spans(bucket..bucket + 1).collect_vec().into_iter().map(load));
        let types = self.schema.fields().iter().map(|field| field.data_type().clone()).collect_vec();
        let reader = Reader::new(staged, &types, &(0..types.len()).collect_vec(), self.schema.clone(), 0..u64::MAX);
        Box::new(reader.map(|batch| Ok(batch?)))
    }
}
