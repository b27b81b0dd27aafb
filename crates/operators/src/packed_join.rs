//! A hash join for the commonest case: keys that [pack](crate::packed_keys), no other condition, and no held row that
//! must come out without a match.
//!
//! Most streamed rows have one match, as a foreign key has. So a batch is first given with each row's first match, which
//! leaves its own columns as they are unless rows drop out. Any further matches follow in batches of their own.

use std::iter;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::common::Result;

use crate::batches::{BATCH_ROWS, Batches, without_small_batches};
use crate::packed_keys::{NONE, PackedTable};
use crate::picks::{Picks, side_by_side};
use crate::selection::Selection;
use crate::{Join, JoinKind};

pub(crate) struct PackedJoin {
    join: Join,
    held: RecordBatch,
    table: Box<dyn PackedTable>,
    /// The first held row of each group of the table, and for each held row the next with its key, or `NONE`.
    first: Vec<u32>,
    next: Vec<u32>,
    output: Selection,
}

impl PackedJoin {
    pub fn supports(join: &Join) -> bool {
        join.condition.is_none() && join.kind.gives_pairs() && !join.kind.judges(join.build)
    }

    pub fn new(join: &Join, mut table: Box<dyn PackedTable>, held: RecordBatch, output: Selection) -> Result<Self> {
        let (mut next, mut groups) = (Vec::with_capacity(held.num_rows()), Vec::new());
        let keys = keys_of(&held, &join.keys[join.build]);
        for start in (0..held.num_rows()).step_by(BATCH_ROWS) {
            let rows = BATCH_ROWS.min(held.num_rows() - start);
            table.intern(&keys.iter().map(|key| key.slice(start, rows)).collect::<Vec<_>>(), &mut groups)?;
            next.extend(groups.iter().map(|&group| group as u32));
        }
        // Each row's group gives way to its link. Going backwards leaves the chains in the order of the rows.
        let nulls = keys.iter().fold(None, |nulls, key| NullBuffer::union(nulls.as_ref(), key.nulls()));
        let mut first = vec![NONE; table.len()];
        for (row, link) in next.iter_mut().enumerate().rev() {
            if join.null_equals_null || nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                *link = std::mem::replace(&mut first[*link as usize], row as u32);
            }
        }
        Ok(Self { join: join.clone(), held, table, first, next, output })
    }

    pub fn stream(self, streamed: Batches) -> Batches {
        if self.held.num_rows() == 0 && self.join.kind == JoinKind::Inner {
            return Box::new(iter::empty());
        }
        let join = Arc::new(self);
        without_small_batches(Box::new(streamed.flat_map(move |batch| match batch {
            Ok(batch) => join.clone().probe(batch),
            Err(error) => Box::new(iter::once(Err(error))),
        })))
    }

    fn probe(self: Arc<Self>, batch: RecordBatch) -> Batches {
        let side = 1 - self.join.build;
        let mut matches = self.table.groups_of(&keys_of(&batch, &self.join.keys[side]));
        matches.iter_mut().for_each(|found| *found = self.first.get(*found as usize).copied().unwrap_or(NONE));
        let has_more = |found: u32| self.next.get(found as usize).is_some_and(|&next| next != NONE);
        let repeated: Vec<(u32, u32)> = (0..).zip(matches.iter().copied()).filter(|&(_, at)| has_more(at)).collect();

        let is_matched = NullBuffer::new(BooleanBuffer::collect_bool(matches.len(), |row| matches[row] != NONE));
        let firsts = if is_matched.null_count() == 0 {
            self.pairs(&batch, None, matches.into())
        } else if self.join.kind == JoinKind::Inner {
            matches.retain(|&found| found != NONE);
            self.pairs(&batch, Some(is_matched.inner().set_indices_u32().collect()), matches.into())
        } else {
            // Arrow copies fastest when even the places of NULLs are in bounds.
            matches.iter_mut().for_each(|found| *found = if *found == NONE { 0 } else { *found });
            self.pairs(&batch, None, UInt32Array::new(matches.into(), Some(is_matched)))
        };

        let join = self.clone();
        let mut further = repeated.into_iter().flat_map(move |(row, mut found)| {
            let join = join.clone();
            iter::from_fn(move || {
                found = join.next[found as usize];
                (found != NONE).then_some((row, found))
            })
        });
        let later = iter::from_fn(move || {
            let (rows, matches): (Vec<u32>, Vec<u32>) = further.by_ref().take(BATCH_ROWS).unzip();
            (!rows.is_empty()).then(|| self.pairs(&batch, Some(rows.into()), matches.into()))
        });
        Box::new(firsts.chain(later.flatten()))
    }

    /// These rows of the batch, or all of them, each beside the held row that it matches.
    fn pairs(&self, batch: &RecordBatch, rows: Option<UInt32Array>, matches: UInt32Array) -> Batches {
        let (mut sides, count) = ([(&self.held, Some(matches.clone())), (batch, rows)], matches.len());
        sides.rotate_left(self.join.build);
        let columns = sides.iter().flat_map(|(side, places)| {
            side.columns().iter().map(|values| Picks { values: values.clone(), places: places.clone() }.whole())
        });
        side_by_side(columns.collect(), count, self.output.clone())
    }
}

fn keys_of(batch: &RecordBatch, columns: &[usize]) -> Vec<ArrayRef> {
    columns.iter().map(|&column| batch.column(column).clone()).collect()
}
