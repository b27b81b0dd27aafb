//! Joins: broadcast if one side turns out small, and otherwise bucket by bucket.
//!
//! An oversized bucket becomes a *grid*: each slice of the left side meets each slice of the right, so every pair is
//! seen once. That is all an inner join needs. The other kinds also *judge* rows, by whether anything matched them.
//! A cell can do that only if it sees the whole of the other side. If not, an extra stage has each cell list the
//! positions of the rows that it matched, and one task for each slice gives the *verdicts*.

use std::collections::BTreeMap;
use std::ops::Range;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{JoinType, NullEquality, Result, not_impl_err, plan_err};
use datafusion::logical_expr;
use futures::try_join;
use itertools::Itertools;
use reweave_operators::{Condition, Expression, Join, JoinKind, Node, Operator, Task};

use crate::aggregate::distinct;
use crate::columns::{Columns, column, columns_in, name_of, narrowed, null};
use crate::exchange::{Exchange, Portion, by_hash, end_to_end, merge, task_of};
use crate::fragment::{
    Fragment, Strand, extend, first_bucket, first_producers, node, project, reader, select, whole, width_of,
};
use crate::sieve::{Guess, Sifting, position};
use crate::{Planner, Split};

/// A side whose estimate is within this factor of the limit is run first, in case its filters make it small.
pub const MAY_SHRINK: u64 = 64;
/// Making a row costs about this much less than shuffling one.
const JOINED_BYTES_PER_READ_BYTE: f64 = 8.0;
/// Putting a byte into a join's table costs about this much more than shuffling one that may yet be filtered out.
const BUILD_COST: u64 = 8;
const MOST_CELLS: u64 = 1_000_000;

/// The slices of an oversized bucket's two sides.
type Grid = [Vec<Portion>; 2];

impl Planner<'_> {
    pub(crate) async fn lower_join(
        &self,
        plan: &logical_expr::Join,
        mut sieves: Vec<Vec<Sifting>>,
    ) -> Result<Fragment> {
        if plan.null_aware {
            return not_impl_err!("this form of NOT IN cannot be spread over workers; write it with NOT EXISTS");
        }
        let (kind, swapped) = match plan.join_type {
            JoinType::Inner => (JoinKind::Inner, false),
            JoinType::Left => (JoinKind::Left, false),
            JoinType::Right => (JoinKind::Right, false),
            JoinType::Full => (JoinKind::Full, false),
            JoinType::LeftSemi | JoinType::RightSemi => (JoinKind::Semi, plan.join_type == JoinType::RightSemi),
            JoinType::LeftAnti | JoinType::RightAnti => (JoinKind::Anti, plan.join_type == JoinType::RightAnti),
            JoinType::LeftMark | JoinType::RightMark => (JoinKind::Mark, plan.join_type == JoinType::RightMark),
        };
        let inputs = if swapped { [&plan.right, &plan.left] } else { [&plan.left, &plan.right] };
        let on =
            |side: usize| plan.on.iter().map(move |(left, right)| if (side == 0) != swapped { left } else { right });
        if swapped {
            sieves.reverse();
        }
        let widths = inputs.map(|input| input.schema().fields().len());

        let mut condition = None;
        if let Some(filter) = &plan.filter {
            let predicate = self.compile(filter, &inputs[0].schema().join(inputs[1].schema())?)?;
            let used = columns_in([&predicate]);
            let (left, right) = used.split_at(used.partition_point(|&index| index < widths[0]));
            let columns = [left.to_vec(), right.iter().map(|index| index - widths[0]).collect()];
            condition =
                Some(Condition { predicate: Expression::new(&narrowed(&predicate, &used)?)?, columns, first: 0 });
        }
        let null_equals_null = plan.null_equality == NullEquality::NullEqualsNull;
        let mut join = Join { kind, keys: Default::default(), null_equals_null, condition, build: 1 };
        let keyed = |side: usize, rows: Fragment, join: &mut Join| {
            let mut columns = Columns::all(self, inputs[side].schema(), rows.types());
            join.keys[side] = columns.add_all(on(side))?;
            rows.project(columns.expressions).map(|rows| if side == 1 { self.trim_right(rows, join) } else { rows })
        };
        let names = on(0).map(name_of).collect_vec();
        let guesses = [self.guess(inputs[0], &sieves[0])?, self.guess(inputs[1], &sieves[1])?];
        let sifting = self.sifting_side(kind, guesses).filter(|_| !plan.on.is_empty());
        let joined = if let Some(side) = sifting.or_else(|| self.tiny_side(kind, guesses)) {
            let other = 1 - side;
            let (mut for_other, mut sieve) = (sieves[other].clone(), None);
            let first = async {
                let rows = keyed(side, self.lower_sifted(inputs[side], &sieves[side]).await?, &mut join)?;
                let total = rows.bytes.saturating_add(guesses[other].unfiltered_bytes());
                let routing = by_hash(join.keys[side].clone(), self.bucket_count(total, rows.peak_bytes));
                self.exchange(rows, routing, total).await
            };
            let (first, rest) = if sifting.is_some() {
                let first = first.await?;
                sieve = self.weave(&first, guesses[side], guesses[other]).await?;
                // A sieve sinks only by plain columns. Keys that are computed meet it below.
                if let Some(keys) = on(other).map(|key| position(key, inputs[other].schema())).collect() {
                    for_other.extend(sieve.take().map(|sieve| sieve.of(keys)));
                }
                (first, self.lower_sifted(inputs[other], &for_other).await?)
            } else {
                try_join!(first, self.lower_sifted(inputs[other], &for_other))?
            };
            let rest = keyed(other, rest, &mut join)?;
            let rest = rest.sifted(&sieve.map(|sieve| sieve.of(join.keys[other].clone())))?;
            self.join_to(first, side, rest, &join, &names).await?
        } else {
            let [left, right] = [0, 1].map(|side| self.lower_sifted(inputs[side], &sieves[side]));
            let (left, right) = try_join!(left, right)?;
            self.join([keyed(0, left, &mut join)?, keyed(1, right, &mut join)?], &join, &names).await?
        };

        // Computed keys follow their side's own columns.
        let after_left = join.keys[0].iter().fold(widths[0], |width, key| width.max(key + 1));
        let more = if kind.gives_pairs() { widths[1] } else { usize::from(kind == JoinKind::Mark) };
        Ok(joined.select(&(0..widths[0]).chain(after_left..after_left + more).collect_vec()))
    }

    /// A side that is almost sure to be broadcast need not wait until the other has been planned, which may take stages.
    fn tiny_side(&self, kind: JoinKind, guesses: [Guess; 2]) -> Option<usize> {
        let bytes = guesses.map(|guess| guess.unfiltered_bytes());
        let (side, most) =
            (usize::from(bytes[1] <= bytes[0]), self.settings.broadcast_limit().min(self.settings.task_bytes(0)));
        ((1..=most).contains(&bytes[side]) && !kind.judges(side)).then_some(side)
    }

    /// Where only the existence of a match counts, the right side needs no other columns, and no duplicates.
    fn trim_right(&self, right: Fragment, join: &mut Join) -> Fragment {
        if join.kind.gives_pairs() {
            return right;
        }
        let right = right.select(&narrow_right(join));
        match join.condition {
            None => right.map(|rows| distinct(rows, Some(self.settings.flush_bytes()))),
            Some(_) => right,
        }
    }

    pub(crate) async fn join(&self, [left, right]: [Fragment; 2], join: &Join, names: &[String]) -> Result<Fragment> {
        let total = left.bytes.saturating_add(right.bytes);
        let buckets = self.bucket_count(total, left.peak_bytes.max(right.peak_bytes));
        let shuffle = |side: usize, rows| self.exchange(rows, by_hash(join.keys[side].clone(), buckets), total);

        let (bytes, limit) = ([left.bytes, right.bytes], self.settings.broadcast_limit());
        let candidates = [1, 0].into_iter().filter(|&side| !join.kind.judges(side) && bytes[side] < limit * MAY_SHRINK);
        let Some(small) = candidates.min_by_key(|&side| bytes[side]) else {
            let (left, right) = try_join!(shuffle(0, left), shuffle(1, right))?;
            return self.join_buckets([&left, &right], join, names).await;
        };
        let (first, other) = if small == 0 { (left, right) } else { (right, left) };
        self.join_to(shuffle(small, first).await?, small, other, join, names).await
    }

    /// Finishes a join of which one `side` has been shuffled.
    async fn join_to(
        &self,
        first: Exchange,
        side: usize,
        other: Fragment,
        join: &Join,
        names: &[String],
    ) -> Result<Fragment> {
        if !join.kind.judges(side) && self.worth_broadcasting(&first, &other, join) {
            return Ok(broadcast(&first, other, Join { build: side, ..join.clone() }));
        }
        let (routing, total) =
            (by_hash(join.keys[1 - side].clone(), first.routing.buckets()), first.bytes.saturating_add(other.bytes));
        let other = self.exchange(other, routing, total).await?;
        self.join_buckets(if side == 0 { [&first, &other] } else { [&other, &first] }, join, names).await
    }

    fn worth_broadcasting(&self, small: &Exchange, large: &Fragment, join: &Join) -> bool {
        let fits = small.bytes <= self.settings.broadcast_limit()
            && small.bytes + large.held_bytes <= self.settings.most_task_bytes();
        // Every task builds the whole table, where a shuffle would write and read the large side once.
        let cheaper =
            small.bytes * (large.task_count() - 1) <= (large.bytes / BUILD_COST).max(self.settings.broadcast_limit());
        // Without keys every pair is tried, which may be work for more tasks than the large side has.
        let explodes = join.keys[0].is_empty() && small.rows > 1000;
        fits && cheaper && !explodes
    }

    async fn join_buckets(&self, sides: [&Exchange; 2], join: &Join, names: &[String]) -> Result<Fragment> {
        let rehashed = self.rehash(sides).await?;
        let sides = rehashed.as_ref().map_or(sides, |sides| sides.each_ref());
        let total = sides[0].bytes + sides[1].bytes;
        let target = self.settings.task_bytes(total);
        let forced = self.settings.forced_buckets(total, sides[0].peak_bytes.max(sides[1].peak_bytes)).is_some();
        let sizes = sides.map(Exchange::bucket_bytes);
        let grids: Vec<_> =
            sides[0].buckets().map(|bucket| self.grid(sides, bucket, join, target, names)).try_collect()?;

        // Tasks by the join that they run: its kind, the side that it builds on, and whether it is a grid's cell.
        let mut tasks = BTreeMap::<(JoinKind, usize, bool), Vec<Task>>::new();
        let mut add = |kind, in_grid, portions: [&Portion; 2]| {
            let build = usize::from(portions[1].bytes <= portions[0].bytes);
            tasks.entry((kind, build, in_grid)).or_default().push(task_of(portions));
        };
        for (is_grid, buckets) in &(0..grids.len()).chunk_by(|&bucket| grids[bucket].is_some()) {
            let buckets = buckets.collect_vec();
            let bytes = buckets.iter().map(|&bucket| sizes[0][bucket] + sizes[1][bucket]).collect_vec();
            let groups =
                if forced { (0..buckets.len()).map(|one| one..one + 1).collect() } else { merge(&bytes, target) };
            for group in groups.into_iter().filter(|_| !is_grid) {
                let range = buckets[group.start] as u32..buckets[group.end - 1] as u32 + 1;
                add(join.kind, false, sides.map(|side| side.portion(range.clone())).each_ref());
            }
        }
        let (grids, splits): (Vec<Grid>, Vec<Split>) = grids.into_iter().flatten().unzip();
        for grid in &grids {
            if let Some(kind) = kind_in_cells(join.kind, grid) {
                grid[0].iter().cartesian_product(&grid[1]).for_each(|(left, right)| add(kind, true, [left, right]));
            }
        }

        let strand = |((kind, build, in_grid), tasks)| {
            let join = Join { kind, build, ..join.clone() };
            let node = join_node(sides.map(|side| reader(&side.types)), join, in_grid);
            match in_grid {
                false => Strand::new(node, tasks, first_bucket),
                true if kind.judges(build) => Strand::new(node, tasks, whole),
                true => Strand::new(node, tasks, |task| first_producers(task, 1 - build)),
            }
        };
        let mut strands = tasks.into_iter().map(strand).collect_vec();
        let (left, right) = try_join!(self.verdicts(sides, &grids, join, 0), self.verdicts(sides, &grids, join, 1))?;
        strands.extend(left.into_iter().chain(right));

        let width = width_of(&strands[0].node.types);
        let joined_rows: f64 = splits.iter().filter_map(|split| split.joined_rows).sum();
        let rows =
            if join.kind.gives_pairs() { sides[0].rows.max(sides[1].rows) + joined_rows as u64 } else { sides[0].rows };
        let bucket_bytes = sizes[0].iter().zip(&sizes[1]).map(|(left, right)| left + right).collect();
        let peak_bytes = sides[0].peak_bytes.max(sides[1].peak_bytes);
        Ok(Fragment { splits, bucket_bytes, peak_bytes, ..Fragment::new(strands, rows.saturating_mul(width)) }
            .step("join"))
    }

    /// Shuffles both sides again if the guess at their size was so low that even the usual bucket would become a grid,
    /// whose cost is the square of its size.
    async fn rehash(&self, sides: [&Exchange; 2]) -> Result<Option<[Exchange; 2]>> {
        let (total, routing) = (sides[0].bytes + sides[1].bytes, &sides[0].routing);
        let usual = sides[0].bytes.min(sides[1].bytes) / u64::from(routing.buckets());
        let buckets = self.bucket_count(total, sides[0].peak_bytes.max(sides[1].peak_bytes));
        if routing.keys.is_empty() || usual <= self.settings.task_bytes(total) || buckets < 2 * routing.buckets() {
            return Ok(None);
        }
        let again =
            |side: &Exchange| self.exchange(self.relay(side).0, by_hash(side.routing.keys.clone(), buckets), total);
        Ok(Some(try_join!(again(sides[0]), again(sides[1]))?.into()))
    }

    /// Slices the bucket if it is too much work for one task.
    fn grid(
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
        let tolerated = self.settings.tolerated_bytes(sides[0].bytes + sides[1].bytes, 150);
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
    async fn verdicts(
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
        let others = select(reader(&sides[other].types), &narrow_right(&mut matching));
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

/// Returns the columns of the right side that the join tests, and makes it expect only those.
fn narrow_right(join: &mut Join) -> Vec<usize> {
    let tested = join.condition.iter_mut().flat_map(|condition| &mut condition.columns[1]);
    let used = join.keys[1].iter_mut().chain(tested).collect_vec();
    let kept = used.iter().map(|column| **column).sorted().dedup().collect_vec();
    used.into_iter().for_each(|column| *column = kept.partition_point(|other| other < column));
    kept
}

/// The join that a grid's cells run, if they have anything to give. They judge a side only if the other is whole.
fn kind_in_cells(kind: JoinKind, grid: &Grid) -> Option<JoinKind> {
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
        return sides[0].rows as f64 * sides[1].rows as f64;
    }
    let [left, right] = sides.map(|side| side.key_sizes(bucket..bucket + 1));
    let both = left.iter().filter_map(|(hash, left)| Some((left, right.get(hash)?)));
    both.filter(|(left, right)| left.samples.min(right.samples) >= 2).map(|(left, right)| left.rows * right.rows).sum()
}

fn broadcast(small: &Exchange, mut large: Fragment, join: Join) -> Fragment {
    let all = small.everything().read;
    for task in large.strands.iter_mut().flat_map(Strand::all_tasks) {
        task.reads.insert(if join.build == 0 { 0 } else { task.reads.len() }, all.clone());
    }
    large.held_bytes += small.bytes;
    large.ordered = false;
    if join.keys[0].is_empty() && join.kind.gives_pairs() {
        large.bytes = large.bytes.saturating_mul(small.rows.max(1));
    }
    let sides = |rows| if join.build == 0 { [reader(&small.types), rows] } else { [rows, reader(&small.types)] };
    large.map(|rows| join_node(sides(rows), join.clone(), false)).step("join")
}

fn join_node([left, mut right]: [Node; 2], join: Join, is_hot: bool) -> Node {
    let mut types = left.types.clone();
    match join.kind {
        JoinKind::Mark => types.push(DataType::Boolean),
        kind if kind.gives_pairs() => types.extend_from_slice(&right.types),
        _ => {}
    }
    // A hash join visits every matching pair, even if one would do.
    if !join.kind.gives_pairs() && (join.condition.is_none() || is_hot) {
        right = distinct(right, None);
    }
    node(Operator::Join(join), vec![left, right], types)
}
