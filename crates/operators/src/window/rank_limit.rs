//! Drops rows before a window's shuffle, when only the first few of each key are wanted, as with `rank <= 10`.
//!
//! Each chunk of rows is ranked by itself. A row's rank among some of its key's rows is never above its rank among all
//! of them. So a row that is beyond the limit in its own chunk can be dropped, and the ranks within the limit do not
//! change.

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::{Int64Type, SchemaRef};
use datafusion::common::Result;
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use itertools::Itertools;

use super::Window;
use super::sorted::Sorted;
use crate::batches::{Batches, bytes_of};
use crate::memory::{Memory, collect};

impl Window {
    pub(crate) fn rank_limit(
        self,
        input: Batches,
        schema: SchemaRef,
        most: i64,
        chunk_bytes: u64,
        memory: Memory,
    ) -> Batches {
        // A smaller worker than was planned for may be the last.
        let chunk_bytes = chunk_bytes.min(memory.planned / 16).max(1);
        let chunks = input.fuse().batching(move |input| {
            let (mut chunk, mut bytes) = (Vec::new(), 0);
            while bytes < chunk_bytes
                && let Some(batch) = input.next()
            {
                bytes += batch.as_ref().map_or(chunk_bytes, |batch| bytes_of(batch) as u64);
                chunk.push(batch);
            }
            (!chunk.is_empty()).then(|| self.top_rows_of(chunk.into_iter().try_collect()?, &schema, most, memory))
        });
        Box::new(chunks.flatten_ok())
    }

    fn top_rows_of(
        &self,
        chunk: Vec<RecordBatch>,
        schema: &SchemaRef,
        most: i64,
        memory: Memory,
    ) -> Result<Vec<RecordBatch>> {
        if !self.is_worth_sorting(&chunk, schema, most)? {
            return Ok(chunk);
        }
        let rows = collect(chunk.into_iter().map(Ok), schema, memory, "the input of a window")?;
        let sorted = Sorted::new(self, &rows, None)?;
        let ranks = self.calls[0].evaluate(&sorted, &rows, None, memory)?.next().expect("ranks come whole")?.copy()?;
        let kept = ranks.as_primitive::<Int64Type>().values().iter().positions(|&rank| rank <= most);
        let sources: UInt32Array = kept.map(|row| sorted.source(row) as u32).collect();
        Ok(vec![take_record_batch(&rows, &sources)?])
    }

    /// Whether ranking the chunk would drop at least half of it. It would not if nearly every key has one row, and
    /// counting the keys is far cheaper than a sort.
    fn is_worth_sorting(&self, chunk: &[RecordBatch], schema: &SchemaRef, most: i64) -> Result<bool> {
        let most_keys = chunk.iter().map(RecordBatch::num_rows).sum::<usize>() / 2 / most.max(1) as usize;
        if self.keys.is_empty() {
            return Ok(most_keys > 0);
        }
        let (mut keys, mut groups) =
            (new_group_values(schema.project(&self.keys)?.into(), &GroupOrdering::None)?, Vec::new());
        for batch in chunk {
            keys.intern(batch.project(&self.keys)?.columns(), &mut groups)?;
            if keys.len() > most_keys {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
