//! Joins a bucket that is too large for one task.
//!
//! It becomes a *grid*: each slice of the left side meets each slice of the right, so every pair is seen once. That is
//! all an inner join needs. The other kinds also *judge* rows, by whether anything matched them. A cell can do that
//! only if it sees the whole of the other side. If not, an extra stage has each cell list the positions of the rows
//! that it matched, and one task for each slice gives the *verdicts*.

use std::ops::Range;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, plan_err};
use itertools::Itertools;
use reweave_operators::{Join, JoinKind, Operator};

use crate::columns::{column, null};
use crate::exchange::{Exchange, Portion, end_to_end, task_of};
use crate::fragment::{Strand, whole};
use crate::nodes::{distinct, extend, join_node, project, reader, select, width_of};
use crate::{Planner, Split};

/// Making a row costs about this much less than shuffling one.
const JOINED_BYTES_PER_READ_BYTE: f64 = 8.0;
const MOST_CELLS: u64 = 1_000_000;

/// The slices of an oversized bucket's two sides.
pub type Grid = [Vec<Portion>; 2];

impl Planner<'_> {
    /// Slices the bucket if it is too much work for one task.
    pub(super) fn grid(
        &self,
        sides: [&Exchange; 2],
        bucket: u32,
        join: &Join,
        target: u64,
        names: &[String],
    ) -> Result<Option<(Grid, Split)>> {
        let bytes = sides.map(|side| side.portion(bucket..bucket + 1).bytes);
        let pairs = likely_pairs(sides, bucket, join);
        let width = width_of(&sides[0].types) + width_of(&sides[1].types);
        let cells_for_pairs = pairs * width as f64 / JOINED_BYTES_PER_READ_BYTE / target as f64;
        // Pairs take time but no memory, so a few rounds of tasks are enough for any number.
        let cells_for_pairs = (cells_for_pairs as u64).min(16 * u64::from(self.settings.slots));
        let total = sides[0].bytes + sides[1].bytes;
        let tolerated = self.settings.tolerated_bytes(total, 150).max(self.settings.chance_bytes(total));
        if bytes[0] + bytes[1] <= tolerated && cells_for_pairs < 2 {
            return Ok(None);
        }

        let large = usize::from(bytes[1] > bytes[0]);
        let small = 1 - large;
        // Each slice of one side reads the whole of the other, so the smaller side stays whole for as long as it fits.
        let room = self.settings.options.task_bytes.map_or(self.settings.most_task_bytes(), |_| target).div_ceil(2);
        let mut counts = [1; 2];
        counts[small] = bytes[small].div_ceil(room).max(1);
        let beside = bytes[small] / counts[small];
        counts[large] = bytes[large].div_ceil(target.saturating_sub(beside).max(beside));
        counts[large] = counts[large].max(cells_for_pairs.div_ceil(counts[small]));

        let mut split = sides[large].split(bucket..bucket + 1, 0, names);
        split.joined_rows = Some(pairs).filter(|&pairs| join.kind.gives_pairs() && pairs > 2.0 * split.rows as f64);
        if counts[0] * counts[1] > MOST_CELLS {
            let key = split.key.as_deref().unwrap_or("one key");
            return plan_err!(
                "{key} is so large on both sides of a join that it needs {} tasks",
                counts[0] * counts[1]
            );
        }
        let grid = [0, 1].map(|side| sides[side].slices(bucket, counts[side]));
        split.pieces = (grid[0].len() * grid[1].len()) as u32;
        Ok((split.pieces > 1).then_some((grid, split)))
    }

    /// The tasks that judge the rows of `side` where no cell could.
    pub(super) async fn verdicts(
        &self,
        sides: [&Exchange; 2],
        grids: &[Grid],
        join: &Join,
        side: usize,
    ) -> Result<Option<Strand>> {
        let other = 1 - side;
        let grids = grids.iter().filter(|grid| join.kind.judges(side) && grid[other].len() > 1).collect_vec();
        if grids.is_empty() {
            return Ok(None);
        }
        let (types, width) = (&sides[side].types, sides[side].types.len());
        let numbered = extend(reader(types), Operator::Number, &[DataType::Int64]);

        let mut matching =
            Join { kind: JoinKind::Semi, build: 1, ..if side == 0 { join.clone() } else { join.mirrored() } };
        let others = select(reader(&sides[other].types), &matching.narrow_right());
        let matched = select(join_node([numbered.clone(), others], matching, true), &[width]);
        let cells = grids.iter().flat_map(|grid| grid[side].iter().cartesian_product(&grid[other]));
        let cells = cells.map(|(judged, other)| task_of([judged, other])).collect();
        let lines = end_to_end(grids.iter().flat_map(|grid| grid[side].iter().map(|_| grid[other].len())));
        let matches = self.without_many_repeats(self.note("match", vec![(matched, cells)]).await?, lines).await?;

        let slices = grids.iter().flat_map(|grid| &grid[side]);
        let tasks = slices.zip(&matches).map(|(slice, matches)| task_of([slice, matches])).collect();
        let kind = if join.kind.gives_pairs() { JoinKind::Anti } else { join.kind };
        let by_position =
            Join { kind, keys: [vec![width], vec![0]], null_equals_null: false, condition: None, build: 1 };
        let judged = join_node([numbered, reader(&[DataType::Int64])], by_position, true);

        let own = (0..width).map(|index| Ok(column(index)));
        let mark = (kind == JoinKind::Mark).then(|| Ok(column(width + 1)));
        let padding = sides[other].types.iter().filter(|_| join.kind.gives_pairs()).map(null);
        let row: Result<_> =
            if side == 0 { own.chain(mark).chain(padding).collect() } else { padding.chain(own).collect() };
        Ok(Some(Strand::new(project(judged, &[row?])?, tasks, whole)))
    }

    /// Every cell in a line of the grid may have matched the same rows. Merges what they noted until each line has
    /// little enough for one task.
    async fn without_many_repeats(&self, mut matches: Exchange, mut lines: Vec<Range<u32>>) -> Result<Vec<Portion>> {
        let task_bytes = self.settings.task_bytes(matches.bytes);
        while lines.iter().any(|line| line.len() > 2 && matches.written_by(line.clone()).bytes > task_bytes) {
            let groups = lines.into_iter().map(|line| matches.groups(line, task_bytes)).collect_vec();
            lines = end_to_end(groups.iter().map(Vec::len));
            let tasks = groups.into_iter().flatten().map(|group| task_of([&matches.written_by(group)])).collect();
            matches = self.note("merge matches", vec![(distinct(reader(&matches.types), None), tasks)]).await?;
        }
        Ok(lines.into_iter().map(|line| matches.written_by(line)).collect())
    }
}

/// The join that a grid's cells run, if they have anything to give. They judge a side only if the other is whole.
pub fn kind_in_cells(kind: JoinKind, grid: &Grid) -> Option<JoinKind> {
    match [0, 1].map(|side| kind.judges(side) && grid[1 - side].len() == 1) {
        [judged, _] if !kind.gives_pairs() => judged.then_some(kind),
        [false, false] => Some(JoinKind::Inner),
        [true, false] => Some(JoinKind::Left),
        [false, true] => Some(JoinKind::Right),
        [true, true] => Some(JoinKind::Full),
    }
}

/// Counts the keys that both samples met often enough to trust.
fn likely_pairs(sides: [&Exchange; 2], bucket: u32, join: &Join) -> f64 {
    if !join.kind.gives_pairs() && join.condition.is_none() {
        return 0.0;
    }
    if join.keys[0].is_empty() {
        return sides[0].rows as f64 * sides[1].rows as f64 * super::share_of_pairs_tried(join);
    }
    if sides.iter().any(|side| side.size(bucket..bucket + 1).samples < 2) {
        return 0.0;
    }
    let [left, right] = sides.map(|side| side.key_sizes(bucket..bucket + 1));
    let both = left.iter().filter_map(|(hash, left)| Some((left, right.get(hash)?)));
    both.filter(|(left, right)| left.samples.min(right.samples) >= 2).map(|(left, right)| left.rows * right.rows).sum()
}
