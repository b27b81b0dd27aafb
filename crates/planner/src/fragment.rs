//! Tasks that have not run yet, to which operators can still be added.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::physical_expr::PhysicalExprRef;
use itertools::Itertools;
use reweave_operators::{Expression, Node, Operator, Task};
use reweave_shuffle::Read;

use crate::Split;
use crate::columns::column;
use crate::nodes::{extend, node, project, select, width_of};
use crate::settings::BUCKETS_PER_TASK;

/// A sampling stage runs a smaller copy of one task in this many.
const SAMPLING_STRIDE: usize = 8;
const MOST_SAMPLING_TASKS: usize = 64;

#[derive(Clone, Default)]
pub struct Fragment {
    /// At least one, each with at least one task. They all give the same types.
    pub strands: Vec<Strand>,
    /// A guess at the size of the output, on the high side.
    pub bytes: u64,
    /// The largest shuffle that led here.
    pub peak_bytes: u64,
    /// What each task already holds of broadcast tables.
    pub held_bytes: u64,
    /// Whether the query asked for the order that the rows have, task after task.
    pub ordered: bool,
    /// See [`Stage::last_operator`](crate::Stage).
    pub last_operator: Option<usize>,
    /// Whether a later stage will read the same input again.
    pub is_preliminary: bool,
    pub steps: Vec<&'static str>,
    /// See [`Stage::details`](crate::Stage).
    pub details: Vec<String>,
    pub splits: Vec<Split>,
    pub bucket_bytes: Vec<u64>,
}

/// Tasks that run the same operators.
#[derive(Clone)]
pub struct Strand {
    pub node: Node,
    pub tasks: Vec<Task>,
    /// Cheap tasks that give a true subset of the rows, each with how many rows one of its own stands for.
    pub sampling_tasks: Vec<(Task, f64)>,
}

impl Strand {
    /// `slim` makes a task smaller, if it can, and says by what factor.
    pub fn new(node: Node, tasks: Vec<Task>, slim: impl Fn(&mut Task) -> f64) -> Self {
        let count = sampling_task_count(&tasks);
        let sampling_tasks = evenly_spaced(&tasks, count).map(|task| {
            let mut task = task.clone();
            let factor = slim(&mut task);
            task.bytes = (task.bytes as f64 / factor) as u64;
            (task, factor * tasks.len() as f64 / count as f64)
        });
        Self { node, sampling_tasks: sampling_tasks.collect(), tasks }
    }

    /// `smaller` covers the same rows as `tasks`, or an even sample of them.
    pub fn with_sampling_tasks_from(node: Node, tasks: Vec<Task>, smaller: &[Task]) -> Self {
        let sampling_tasks =
            evenly_spaced(smaller, sampling_task_count(&tasks).min(smaller.len())).cloned().collect_vec();
        let bytes = |tasks: &[Task]| tasks.iter().map(|task| task.bytes).sum::<u64>().max(1) as f64;
        let scale = bytes(&tasks) / bytes(&sampling_tasks);
        Self { node, tasks, sampling_tasks: sampling_tasks.into_iter().map(|task| (task, scale)).collect() }
    }

    pub fn all_tasks(&mut self) -> impl Iterator<Item = &mut Task> {
        self.tasks.iter_mut().chain(self.sampling_tasks.iter_mut().map(|(task, _)| task))
    }
}

fn sampling_task_count(tasks: &[Task]) -> usize {
    tasks.len().div_ceil(SAMPLING_STRIDE).min(MOST_SAMPLING_TASKS)
}

fn evenly_spaced<T>(items: &[T], count: usize) -> impl Iterator<Item = &T> {
    (0..count).map(move |index| &items[(2 * index + 1) * items.len() / (2 * count)])
}

/// For a task whose result depends on all that it reads.
pub fn whole(_: &mut Task) -> f64 {
    1.0
}

/// For a task that reads a range of hash buckets, any one of which can be computed alone.
pub fn first_bucket(task: &mut Task) -> f64 {
    let count = task.reads[0].buckets.len();
    task.reads.iter_mut().for_each(|read| read.buckets.end = read.buckets.start + 1);
    count as f64
}

/// For a task that treats each row of one of its reads alone. It keeps the first of that read's producers.
pub fn first_producers(task: &mut Task, read: usize) -> f64 {
    let Read { producers, rows, .. } = &mut task.reads[read];
    let (all, is_part) = (producers.len() as u32, *rows != (0..u64::MAX));
    let kept = if is_part { all } else { all.div_ceil(BUCKETS_PER_TASK as u32) };
    producers.end = producers.start + kept;
    f64::from(all.max(1)) / f64::from(kept.max(1))
}

impl Fragment {
    pub fn new(strands: Vec<Strand>, bytes: u64) -> Self {
        Self { strands, bytes, peak_bytes: bytes, ..Self::default() }
    }

    pub fn types(&self) -> &[DataType] {
        &self.strands[0].node.types
    }

    pub fn task_count(&self) -> u64 {
        self.strands.iter().map(|strand| strand.tasks.len() as u64).sum()
    }

    /// Names what the stage does, for its title.
    pub fn step(mut self, step: &'static str) -> Self {
        if !self.steps.contains(&step) {
            self.steps.push(step);
        }
        self
    }

    /// Adds an operator to every task. The size is guessed to change with the width of the rows.
    pub fn try_map(mut self, add: impl Fn(Node) -> Result<Node>) -> Result<Self> {
        let width = width_of(self.types());
        let add = |strand: Strand| Ok(Strand { node: add(strand.node)?, ..strand });
        self.strands = self.strands.into_iter().map(add).collect::<Result<_>>()?;
        self.bytes = (self.bytes as f64 * width_of(self.types()) as f64 / width as f64) as u64;
        Ok(self)
    }

    pub fn map(self, add: impl Fn(Node) -> Node) -> Self {
        self.try_map(|input| Ok(add(input))).expect("nothing failed")
    }

    pub fn select(self, columns: &[usize]) -> Self {
        self.map(|input| select(input, columns))
    }

    pub fn project(self, expressions: Vec<PhysicalExprRef>) -> Result<Self> {
        let lists = [expressions];
        self.try_map(|input| project(input, &lists))
    }

    /// Keeps the first `count` columns.
    pub fn truncate(self, count: usize) -> Self {
        self.select(&(0..count).collect_vec())
    }

    pub fn filter(self, predicate: &PhysicalExprRef) -> Result<Self> {
        let predicate = Expression::new(predicate)?;
        Ok(self.map(|input| extend(input, Operator::Filter(predicate.clone()), &[])))
    }

    pub fn union(mut self, mut other: Self) -> Result<Self> {
        if other.types() != self.types() {
            // They can differ in the names of nested fields. A projection casts to the types that it is given.
            let columns =
                (0..self.types().len()).map(|index| Expression::new(&column(index))).collect::<Result<_>>()?;
            let operator = Operator::Project(vec![columns]);
            other = other.map(|input| node(operator.clone(), vec![input], self.types().to_vec()));
        }
        self.strands.append(&mut other.strands);
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.ordered = false;
        self.peak_bytes = self.peak_bytes.max(other.peak_bytes);
        self.held_bytes = self.held_bytes.max(other.held_bytes);
        self.details.extend(other.details);
        self.splits.extend(other.splits);
        self.bucket_bytes.extend(other.bucket_bytes);
        Ok(other.steps.into_iter().fold(self, Self::step))
    }
}
