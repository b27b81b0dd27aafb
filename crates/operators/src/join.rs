//! Joins two inputs with DataFusion's hash join, or its nested loop if there are no keys.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec, PartitionMode};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Expression;
use crate::batches::{Batches, at_most, bytes_of, rows_that_fit};
use crate::expression::{column, narrow, schema_of};
use crate::memory::Memory;
use crate::pipeline::{Selection, as_plan, execute};

/// Semi, anti and mark joins always give the rows of the left side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
    Semi,
    Anti,
    Mark,
}

impl JoinKind {
    /// Whether it gives pairs of rows, with the columns of both sides.
    pub fn gives_pairs(self) -> bool {
        !matches!(self, Self::Semi | Self::Anti | Self::Mark)
    }

    /// Whether what it gives for a row of this side (0 or 1) depends on *all* the rows of the other.
    pub fn judges(self, side: usize) -> bool {
        match self {
            Self::Inner => false,
            Self::Full => true,
            Self::Right => side == 1,
            Self::Left | Self::Semi | Self::Anti | Self::Mark => side == 0,
        }
    }
}

/// What a pair must satisfy besides equal keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Condition {
    /// Over the columns listed for one side, then those for the other.
    pub predicate: Expression,
    pub columns: [Vec<usize>; 2],
    /// The side whose columns the predicate has first.
    pub first: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    pub kind: JoinKind,
    pub keys: [Vec<usize>; 2],
    pub null_equals_null: bool,
    pub condition: Option<Condition>,
    /// The side that is held in memory.
    pub build: usize,
}

impl Join {
    /// The same test of pairs, for inputs that have changed places.
    pub fn mirrored(&self) -> Self {
        let mut mirrored = self.clone();
        mirrored.keys.reverse();
        if let Some(condition) = &mut mirrored.condition {
            condition.columns.reverse();
            condition.first = 1 - condition.first;
        }
        mirrored
    }

    /// Returns the columns of the right side that the join tests, and makes it expect only those.
    pub fn narrow_right(&mut self) -> Vec<usize> {
        let tested = self.condition.iter_mut().flat_map(|condition| &mut condition.columns[1]);
        narrow(self.keys[1].iter_mut().chain(tested))
    }

    pub(crate) fn open(
        &self,
        mut inputs: Vec<Batches>,
        schemas: &[SchemaRef],
        output: Selection,
        memory: Memory,
    ) -> Result<Batches> {
        // DataFusion builds on its left.
        let (build, probe) = (self.build, 1 - self.build);
        // Any row may be repeated to fill a batch. The first of the other side must stand for the rest.
        let mut seen = [Vec::new(), Vec::new()];
        seen[build] = within(memory, &mut inputs[build]).try_collect()?;
        seen[probe].extend(inputs[probe].next().transpose()?);
        let batch_rows = rows_that_fit(&seen[0]).min(rows_that_fit(&seen[1]));
        let mut plans = Vec::new();
        for ((seen, rest), schema) in seen.into_iter().zip(inputs).zip(schemas) {
            // A nested loop pairs a row with a whole batch at once, whatever it is told.
            let batches = at_most(batch_rows, Box::new(seen.into_iter().map(Ok).chain(rest)));
            plans.push(as_plan(schema.clone(), batches)?);
        }
        let swapped = build == 1;
        let kind = if swapped { self.join_type().swap() } else { self.join_type() };
        let [left_width, right_width] = [0, 1].map(|side| schemas[side].fields().len());
        let position = |&column: &usize| match swapped && self.kind.gives_pairs() {
            true => (column + right_width) % (left_width + right_width),
            false => column,
        };
        let wanted: Vec<usize> = output.columns.iter().copied().unique().collect();
        let projection = Some(wanted.iter().map(position).collect());

        let filter = self.condition.as_ref().map(|condition| self.filter(condition, schemas)).transpose()?;
        let (left, right) = (plans[build].clone(), plans[probe].clone());
        let on: Vec<_> =
            self.keys[build].iter().zip(&self.keys[probe]).map(|(&l, &r)| (column(l), column(r))).collect();
        let join: Arc<dyn ExecutionPlan> = if on.is_empty() {
            Arc::new(NestedLoopJoinExec::try_new(left, right, filter, &kind, projection)?)
        } else {
            let nulls =
                if self.null_equals_null { NullEquality::NullEqualsNull } else { NullEquality::NullEqualsNothing };
            let mode = PartitionMode::CollectLeft;
            Arc::new(HashJoinExec::try_new(left, right, on, filter, &kind, projection, mode, nulls, false)?)
        };
        Ok(output.among(&wanted).of_each(execute(join, batch_rows)?))
    }

    fn join_type(&self) -> JoinType {
        match self.kind {
            JoinKind::Inner => JoinType::Inner,
            JoinKind::Left => JoinType::Left,
            JoinKind::Right => JoinType::Right,
            JoinKind::Full => JoinType::Full,
            JoinKind::Semi => JoinType::LeftSemi,
            JoinKind::Anti => JoinType::LeftAnti,
            JoinKind::Mark => JoinType::LeftMark,
        }
    }

    fn filter(&self, condition: &Condition, schemas: &[SchemaRef]) -> Result<JoinFilter> {
        let columns = || {
            [condition.first, 1 - condition.first]
                .into_iter()
                .flat_map(|side| condition.columns[side].iter().map(move |&index| (side, index)))
        };
        let schema = schema_of(columns().map(|(side, index)| schemas[side].field(index).data_type()));
        let indices = columns().map(|(side, index)| ColumnIndex {
            index,
            side: if side == self.build { JoinSide::Left } else { JoinSide::Right },
        });
        Ok(JoinFilter::new(condition.predicate.bind(&schema)?, indices.collect(), schema))
    }
}

fn within(memory: Memory, input: &mut Batches) -> impl Iterator<Item = Result<RecordBatch>> {
    let mut bytes = 0;
    input.map(move |batch| {
        bytes += batch.as_ref().map_or(0, bytes_of);
        memory.must_hold(bytes, "the smaller side of a join").and(batch)
    })
}
