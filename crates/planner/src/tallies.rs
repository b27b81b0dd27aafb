//! Makes the summaries of a window that needs only counts, without reading its rows.
//!
//! The tasks that shuffled the rows have left their [tallies](reweave_operators::Tally) in one more bucket. Tasks add up
//! those of neighbouring producers, round after round, and the last gives each piece two buckets of its own: the summary of
//! all that comes before it, and of all that comes after.
//!
//! Invariant: each producer's tallies are read once, in one piece, and none reaches the planner.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, UInt32Array};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use itertools::Itertools;
use reweave_operators::{AddTallies, Node, Operator, Task, Window};
use reweave_shuffle::{Cut, MAX_BUCKETS, Point, Read, Routing, SortKey, Spread, encode_order};

use crate::Planner;
use crate::exchange::{SizedRead, task_of};
use crate::fragment::{Fragment, TaskGroup, unshrunk};
use crate::nodes::{node, reader, select, width_of};
use crate::partition::KeyGroups;
use crate::summaries::Neighbourhood;

/// Every worker waits for these stages, so their tasks are small.
const MAX_TASK_BYTES: u64 = 64 << 20;
/// A piece has a tally for the tie at each of its ends, and one for the rest.
const TALLIES_PER_PIECE: u64 = 3;

impl Planner<'_> {
    /// Returns for each piece of a hot key one summary of all before it, and one of all after.
    ///
    /// Returns `None` if the rows must be read after all: a piece has only some of the rows that one producer wrote to
    /// a bucket, or the sums for all pieces would be more than one task should read.
    pub(crate) async fn summarize_tallies(
        &self,
        key_groups: &KeyGroups,
        window: &Window,
    ) -> Result<Option<Neighbourhood>> {
        let (exchange, pieces) =
            (&key_groups.exchange, key_groups.hot_keys().flatten().map(|it| &it.read).collect_vec());
        let types = window.tally_types(&exchange.types);
        let has_fixed_width = types.iter().all(DataType::is_primitive);
        let width = width_of(&types) + if has_fixed_width { 0 } else { exchange.bytes / exchange.rows.max(1) };
        let sums_bytes = pieces.len() as u64 * TALLIES_PER_PIECE * width;
        let task_bytes = self.settings.task_bytes(exchange.bytes).min(MAX_TASK_BYTES);
        let is_part = |piece: &&Read| piece.rows != (0..u64::MAX);
        if pieces.is_empty() || pieces.iter().any(is_part) || sums_bytes > task_bytes {
            return Ok(None);
        }

        let adding = |reads| {
            let work = AddTallies { window: window.clone(), pieces: pieces.len() as u32, reads };
            node(Operator::AddTallies(work), vec![reader(&types)], types.clone())
        };
        let mut work = Vec::new();
        // The tallies' bucket comes after the others, and each repartitioned bucket has its own number of those.
        let sources = key_groups.sources.iter().map(|source| (source.read_all().read, source.rows));
        let sources = sources.sorted_by_key(|(all, _)| (all.stage, all.producers.start)).collect_vec();
        let source_of = |piece: &Read| {
            sources.partition_point(|(all, _)| (all.stage, all.producers.start) <= (piece.stage, piece.producers.start))
                - 1
        };
        let by_source = (0..).zip(&pieces).map(|(number, &read)| (number, read.clone()));
        let mut by_source = by_source.into_group_map_by(|(_, read)| source_of(read));
        for (position, (source, rows)) in sources.iter().enumerate() {
            let Some(reads) = by_source.remove(&position) else { continue };
            let blocks: u64 = reads.iter().map(|(_, it)| it.buckets.len() as u64 * it.producers.len() as u64).sum();
            let each = (blocks.min(*rows) * width).div_ceil(source.producers.len().max(1) as u64).max(1);
            let step = ((task_bytes / each) as usize).max(1);
            let task = |first: u32| {
                let producers = first..first.saturating_add(step as u32).min(source.producers.end);
                let (bytes, tallies) = (each * producers.len() as u64, source.buckets.end..source.buckets.end + 1);
                task_of([&SizedRead { read: Read::new(source.stage, producers, tallies), bytes }])
            };
            work.push((adding(Some(reads)), source.producers.clone().step_by(step).map(task).collect_vec()));
        }
        while work.iter().map(|(_, tasks)| tasks.len()).sum::<usize>() > 1 {
            let sums = self.store_auxiliary("add up counts", work).await?;
            let groups = sums.producer_groups(sums.read_all().read.producers, task_bytes);
            work = vec![(adding(None), groups.into_iter().map(|group| task_of([&sums.written_by(group)])).collect())];
        }
        let (sums, task) = work.remove(0);
        self.hand_out(window, &exchange.types, sums, task, pieces.len() as u32).await.map(Some)
    }

    /// Runs the stage that writes each piece's two summaries. It has one task, unless those are more than its buckets.
    async fn hand_out(
        &self,
        window: &Window,
        row_types: &[DataType],
        sums: Node,
        task: Vec<Task>,
        count: u32,
    ) -> Result<Neighbourhood> {
        let mut types = window.summary_types(row_types)?;
        let (width, each) = (types.len(), count.div_ceil(count.div_ceil(MAX_BUCKETS / 2)));
        types.push(DataType::UInt32);
        let group = |first: u32| {
            let operator = Operator::SummarizeTallies { window: window.clone(), pieces: first..first + each };
            TaskGroup::new(node(operator, vec![sums.clone()], types.clone()), task.clone(), unshrunk)
        };
        let groups = (0..count).step_by(each as usize).map(group).collect();
        let fragment = Fragment::new(groups, 0).step("summarize counts");
        let routing = by_number(width, 1..2 * each)?;
        let sink = |_| self.shuffle_sink(&routing, self.settings.slot_memory, None);
        let stage = self.run(fragment, "shuffle", sink).await?.stage;

        let side = |piece: u32, side: u32| {
            let (producer, bucket) = (piece / each, piece % each * 2 + side);
            SizedRead { read: Read::new(stage, producer..producer + 1, bucket..bucket + 1), bytes: width_of(&types) }
        };
        let reads = (0..count).map(|piece| vec![side(piece, 0), side(piece, 1)]).collect();
        Ok(Neighbourhood { reader: select(reader(&types), &(0..width).collect_vec()), reads })
    }
}

/// A routing with a cut before each of these values of a column.
fn by_number(column: usize, values: Range<u32>) -> Result<Routing> {
    let (key, values) = (SortKey::ascending(column), Arc::new(UInt32Array::from_iter_values(values)) as ArrayRef);
    let encoded = encode_order([(&values, key.options())])?;
    let cuts = encoded.iter().map(|value| Cut { point: Point { hash: 0, order: value.data().into() }, tie: 0 });
    Ok(Routing::new(Vec::new(), vec![key], Spread::Cuts(cuts.collect())))
}
