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

mod frames;
mod functions;
mod ranges;
mod sorted;
mod summary;
#[cfg(test)]
mod tests;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use reweave_shuffle::SortKey;
use serde::{Deserialize, Serialize};

use crate::batches::Batches;
use crate::memory::Memory;
use crate::pipeline::{Selection, collect};
use crate::{Expression, Function};
use sorted::Sorted;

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
    /// Anything else. DataFusion evaluates it, and needs the whole key.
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
    /// The input columns that the window looks at, which are all that a summary needs to read.
    pub fn columns_mut(&mut self) -> impl Iterator<Item = &mut usize> {
        let arguments = self.calls.iter_mut().flat_map(|call| call.arguments.iter_mut().chain(&mut call.filter));
        self.keys.iter_mut().chain(self.order.iter_mut().map(|key| &mut key.column)).chain(arguments)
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

    pub(crate) fn evaluate(
        &self,
        inputs: Vec<Batches>,
        schemas: &[SchemaRef],
        output: Selection,
        memory: Memory,
    ) -> Result<RecordBatch> {
        let mut inputs = inputs.into_iter().zip(schemas);
        let mut next = |what| inputs.next().map(|(input, schema)| collect(input, schema, memory, what)).transpose();
        let rows = next("the input of a window")?.expect("a window has an input");
        let too_wide = "a sliding window frame that reaches over many tasks";
        let summaries = next(too_wide)?.zip(next(too_wide)?).map(|(before, after)| [before, after]);

        let sorted = Sorted::new(self, &rows, summaries.as_ref())?;
        let mut carried = self.sort_keys().count();
        let mut results = Vec::new();
        for call in &self.calls {
            let width = call.carried_types(|column| rows.column(column).data_type().clone())?.len();
            let carries =
                summaries.as_ref().map(|both| both.each_ref().map(|summary| &summary.columns()[carried..][..width]));
            results.push(sorted.own_only(call.evaluate(&sorted, &rows, carries)?)?);
            carried += width;
        }

        let order = UInt32Array::from(sorted.into_own_order());
        // Each column is freed once it has been put in order, so that the rows are never held twice.
        let (_, unsorted, _) = rows.into_parts();
        let in_order = |(index, column): (usize, ArrayRef)| match output.columns.contains(&index) {
            true => take(&column, &order, None),
            false => Ok(column),
        };
        let mut columns = unsorted.into_iter().enumerate().map(in_order).collect::<Result<Vec<_>, _>>()?;
        columns.extend(results);
        output.build(order.len(), |index| Ok(columns[index].clone()))
    }
}

impl WindowCall {
    fn carried_types(&self, type_of: impl Fn(usize) -> DataType) -> Result<Vec<DataType>> {
        match &self.function {
            WindowFunction::Shift { .. } | WindowFunction::Edge { .. } => Ok(vec![type_of(self.arguments[0])]),
            WindowFunction::Aggregate(function) => function.state_types(),
            _ => Ok(Vec::new()),
        }
    }
}
