//! Window functions, over whole keys or over one piece of a key.
//!
//! A hot key is cut into pieces along its order. Each piece first writes a *summary*: its sorted rows, with each
//! stretch that no other piece can see into collapsed to one weighted row.
//!
//! ```text
//!  piece 1           piece 2            piece 3
//!  a a b c d d   |   d d e f g h    |   h h i j k        rows, by their order value
//!  a2 b2 d2          d2 e3 h1           h2 i2 k1         summaries: first peers, the middle, last peers
//!
//!  a2 b2 d2          d d e f g h        h2 i2 k1         what piece 2 evaluates
//! ```
//!
//! Then each piece evaluates the window over the summaries before it, its own rows and the summaries after it, and
//! keeps the results for its own rows. So there is one evaluator, in which a row has a weight, and no function has
//! code of its own for the carry. Whole keys are the case with no summaries.
//!
//! A summary of neighbouring summaries is a summary of all their pieces, and no larger than one piece's would be.
//! That keeps what a piece reads small, however many pieces there are.

mod extremes;
mod frames;
mod functions;
mod leaders;
mod ranges;
mod sorted;
mod summary;
#[cfg(test)]
mod tests;
mod whole_keys;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use reweave_shuffle::SortKey;
use serde::{Deserialize, Serialize};

use crate::batches::{Batches, joined};
use crate::expression::narrow;
use crate::memory::{Memory, collect, collect_parts};
use crate::picks::{Picks, Stretches, side_by_side};
use crate::selection::Selection;
use crate::{Expression, Function, fuse};
use sorted::{Carries, Sorted};

const INPUT: &str = "the input of a window";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Window {
    pub keys: Vec<usize>,
    pub order: Vec<SortKey>,
    pub calls: Vec<WindowCall>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WindowCall {
    pub function: WindowFunction,
    pub arguments: Vec<usize>,
    pub filter: Option<usize>,
    pub frame: Frame,
    /// Without an ORDER BY of its own, all the rows of a key are peers.
    pub ordered: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile(u64),
    /// `lead`, or `lag` if `by` is negative.
    Shift {
        by: i64,
        default: Expression,
        ignore_nulls: bool,
    },
    /// `first_value` or `last_value`.
    Edge {
        last: bool,
        ignore_nulls: bool,
    },
    /// One whose states are small, and merge in any order.
    Aggregate(Function),
    /// Anything else, which needs the whole key.
    WholeKey(Function),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame {
    pub units: Units,
    pub start: Bound,
    pub end: Bound,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Units {
    Rows,
    Range,
    Groups,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Bound {
    Unbounded,
    Preceding(Expression),
    Current,
    Following(Expression),
}

impl Window {
    /// Returns the columns that the window looks at, which are all that a summary needs, and makes it expect only those.
    pub fn narrow(&mut self) -> Vec<usize> {
        let arguments = self.calls.iter_mut().flat_map(|call| call.arguments.iter_mut().chain(&mut call.filter));
        narrow(self.keys.iter_mut().chain(self.order.iter_mut().map(|key| &mut key.column)).chain(arguments))
    }

    /// A summary's columns: the keys, the order, what each call carries, and then how many rows and how many further
    /// peer groups each of its rows stands for.
    pub fn summary_types(&self, input: &[DataType]) -> Result<Vec<DataType>> {
        let mut types: Vec<DataType> = self.sort_keys().map(|key| input[key.column].clone()).collect();
        for call in &self.calls {
            types.extend(call.carried_types(|column| input[column].clone())?);
        }
        types.extend([DataType::Int64, DataType::Int64]);
        Ok(types)
    }

    fn sort_keys(&self) -> impl Iterator<Item = SortKey> {
        self.keys.iter().map(|&key| SortKey::ascending(key)).chain(self.order.iter().copied())
    }

    /// Whether some call looks a given distance from each row.
    pub fn slides(&self) -> bool {
        self.calls.iter().any(|call| matches!(call.function, WindowFunction::Shift { .. }) || call.frame.slides())
    }

    /// The window as far as the pieces on one side can tell. Later ones do not look forwards into a summary, nor earlier
    /// ones backwards, so a summary for one side alone can leave out the rows at its other end.
    pub fn seen_from(&self, later: bool) -> Self {
        let mut window = self.clone();
        for call in &mut window.calls {
            if let WindowFunction::Shift { by, .. } = &mut call.function {
                *by = if later { (*by).min(0) } else { (*by).max(0) };
            }
            for bound in [&mut call.frame.start, &mut call.frame.end] {
                if matches!((&bound, later), (Bound::Following(_), true) | (Bound::Preceding(_), false)) {
                    *bound = Bound::Current;
                }
            }
        }
        window
    }

    /// For each call, its columns of the summaries.
    fn carries<'a>(&self, own: &RecordBatch, summaries: &'a Summaries) -> Result<Vec<Carries<'a>>> {
        let mut columns = 0..self.sort_keys().count();
        let next = |call: &WindowCall| {
            let width = call.carried_types(|column| own.column(column).data_type().clone())?.len();
            columns = columns.end..columns.end + width;
            Ok(summaries.as_ref().map(|both| both.each_ref().map(|summary| &summary.columns()[columns.clone()])))
        };
        self.calls.iter().map(next).collect()
    }

    pub(crate) fn evaluate(
        &self,
        mut inputs: Vec<Batches>,
        schemas: &[SchemaRef],
        output: Selection,
        memory: Memory,
    ) -> Result<Batches> {
        // Only the columns that the window looks at need to be in one piece.
        let (mut parts, count) = collect_parts(inputs.remove(0), &schemas[0], memory, INPUT)?;
        let join = |index: usize, parts: &[ArrayRef]| joined(parts, schemas[0].field(index).data_type());
        let mut window = self.clone();
        let columns = window.narrow();
        let rows = Selection { schema: schemas[0].project(&columns)?.into(), columns }.build(count, |index| {
            parts[index] = vec![join(index, &parts[index])?];
            Ok(parts[index][0].clone())
        })?;
        let summaries = gather_summaries(inputs, schemas, memory)?;
        let sorted = Sorted::new(&window, &rows, summaries.as_ref())?;
        let mut results = Vec::new();
        for (call, carries) in window.calls.iter().zip(window.carries(&rows, &summaries)?) {
            fuse::check()?;
            results.push(call.evaluate(&sorted, &rows, carries, memory)?);
        }
        drop(rows);

        let order = UInt32Array::from(sorted.into_own_order());
        if self.should_move_results(&output, parts.len()) {
            let mut places = vec![0; count];
            order.values().iter().zip(0..).for_each(|(&source, place)| places[source as usize] = place);
            let places = UInt32Array::from(places);
            for result in &mut results {
                let sorted = result.next().expect("it comes whole")?;
                *result = if sorted.is_constant() { sorted } else { sorted.at(&places)? }.whole();
            }
        } else {
            // Each column is freed once it has been put in order, so that the rows are never held twice.
            for (index, parts) in parts.iter_mut().enumerate().filter(|(index, _)| output.columns.contains(index)) {
                let unsorted = join(index, &std::mem::take(parts))?;
                *parts = vec![take(&unsorted, &order, None)?];
            }
        }
        let columns = parts.into_iter().map(|parts| Box::new(parts.into_iter().map(Picks::all).map(Ok)) as Stretches);
        Ok(side_by_side(columns.chain(results).collect(), count, output))
    }

    /// Whether it is cheaper to put the results in the order in which the rows arrived than the rows in sorted order.
    /// Either costs a cache miss for each value. The results of a call on whole keys come only in sorted order.
    fn should_move_results(&self, output: &Selection, input_columns: usize) -> bool {
        let passed_on = (0..input_columns).filter(|column| output.columns.contains(column)).count();
        let comes_whole = |call: &WindowCall| !matches!(call.function, WindowFunction::WholeKey(_));
        passed_on > self.calls.len() + 1 && self.calls.iter().all(comes_whole)
    }
}

impl Frame {
    fn slides(&self) -> bool {
        [&self.start, &self.end].iter().any(|bound| matches!(bound, Bound::Preceding(_) | Bound::Following(_)))
    }
}

/// Of what comes before a piece, and of what comes after it.
type Summaries = Option<[RecordBatch; 2]>;

/// The first input is a piece's own rows. Any others are summaries, in order: half before those rows, half after.
fn gather(mut inputs: Vec<Batches>, schemas: &[SchemaRef], memory: Memory) -> Result<(RecordBatch, Summaries)> {
    Ok((collect(inputs.remove(0), &schemas[0], memory, INPUT)?, gather_summaries(inputs, schemas, memory)?))
}

fn gather_summaries(mut inputs: Vec<Batches>, schemas: &[SchemaRef], memory: Memory) -> Result<Summaries> {
    let Some(schema) = schemas.get(1) else { return Ok(None) };
    let after = inputs.split_off(inputs.len() / 2);
    let side = |inputs: Vec<Batches>| collect(inputs.into_iter().flatten(), schema, memory, "a sliding window frame");
    Ok(Some([side(inputs)?, side(after)?]))
}

impl WindowCall {
    pub(crate) fn working_bytes_per_row(&self) -> usize {
        let has_nested_state = |function: &Function| function.state_types().iter().flatten().any(DataType::is_nested);
        match &self.function {
            WindowFunction::Aggregate(function) if has_nested_state(function) => ranges::STATE_BYTES,
            _ => 16,
        }
    }

    /// The first argument, for all sources.
    fn argument(&self, own: &RecordBatch, carries: Carries) -> Result<ArrayRef> {
        sorted::by_source(own.column(self.arguments[0]), carries.map(|both| both.map(|carry| &carry[0])))
    }

    fn carried_types(&self, type_of: impl Fn(usize) -> DataType) -> Result<Vec<DataType>> {
        match &self.function {
            WindowFunction::Shift { .. } | WindowFunction::Edge { .. } => Ok(vec![type_of(self.arguments[0])]),
            WindowFunction::Aggregate(function) => function.state_types(),
            _ => Ok(Vec::new()),
        }
    }
}
