//! Joins: which side runs first, and whether it is then broadcast or joined [bucket by bucket](buckets).
//!
//! A side runs first if it may turn out small. Its real size then decides, so a wrong guess costs only some waiting.

mod buckets;
mod grid;
pub(crate) mod order;

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{JoinType, NullEquality, Result, not_impl_err};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{self, BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::CastExpr;
use futures::try_join;
use itertools::Itertools;
use reweave_operators::{Condition, Expression, Join, JoinKind};
use reweave_shuffle::{NullKeys, Routing};

use crate::Planner;
use crate::columns::{Columns, columns_in, name_of, narrowed, position_of};
use crate::exchange::{Exchange, by_hash};
use crate::fragment::{Fragment, Strand};
use crate::guess::{Guess, guess};
use crate::nodes::{distinct, join_node, reader, types_of};
use crate::runtime_filter::{MOST_SHARE, RuntimeFilter};

/// A side whose estimate is within this factor of the limit is run first, in case its filters make it small.
const MAY_SHRINK: u64 = 64;
/// Putting a byte into a join's table costs about this much more than shuffling one that may yet be filtered out.
const BUILD_COST: u64 = 8;

/// A side of a join, before it has been planned.
struct Input<'a> {
    plan: &'a LogicalPlan,
    filters: Vec<RuntimeFilter>,
    guess: Guess,
    /// What the join reads of it: its own columns, and then any keys or ends of intervals that must be computed.
    expressions: Vec<PhysicalExprRef>,
    /// Whether all that counts is which keys it has.
    is_set: bool,
}

impl Input<'_> {
    /// The plan's columns that these keys are, if all are plain columns. An integer may have been widened, which changes
    /// neither its hash nor its order.
    fn columns_of(&self, keys: &[usize]) -> Option<Vec<usize>> {
        let column_of = |&key: &usize| {
            let Some(cast) = self.expressions[key].downcast_ref::<CastExpr>() else {
                return position_of(&self.expressions[key]);
            };
            let column = position_of(cast.expr())?;
            let (from, to) = (self.plan.schema().field(column).data_type(), cast.cast_type());
            let are_signed = from.is_signed_integer() && to.is_signed_integer();
            (are_signed && from.primitive_width() <= to.primitive_width()).then_some(column)
        };
        keys.iter().map(column_of).collect()
    }
}

impl Planner<'_> {
    pub(crate) async fn lower_join(
        &self,
        plan: &logical_expr::Join,
        filters: &[Vec<RuntimeFilter>],
    ) -> Result<Fragment> {
        let (join, inputs, names) = self.read_join(plan, filters)?;
        let guesses = inputs.each_ref().map(|input| input.guess);
        let joined = if let Some(side) = self.filtering_side(&join, &inputs) {
            let first = Arc::new(self.shuffle_input(&inputs, side, &join).await?);
            let filter = self.runtime_filter(&first, &join, side, guesses).await?;
            let other = self.lower_input(&inputs[1 - side], Some(filter)).await?;
            self.join_to(&first, side, other, &join, &names).await?
        } else if let Some(side) = self.tiny_side(&join, guesses) {
            let (first, other) =
                try_join!(self.shuffle_input(&inputs, side, &join), self.lower_input(&inputs[1 - side], None))?;
            self.join_to(&first, side, other, &join, &names).await?
        } else {
            let sides = try_join!(self.lower_input(&inputs[0], None), self.lower_input(&inputs[1], None))?;
            self.join(sides.into(), &join, &names).await?
        };

        // Leaves out the keys that were computed.
        let [left, right] = inputs.each_ref().map(|input| input.plan.schema().fields().len());
        let added = if join.kind.gives_pairs() { right } else { usize::from(join.kind == JoinKind::Mark) };
        Ok(joined.select(&(0..left).chain((inputs[0].expressions.len()..).take(added)).collect_vec()))
    }

    /// The join by positions, its inputs, and its keys' names. One that gives the rows of its right side is mirrored.
    fn read_join<'a>(
        &self,
        plan: &'a logical_expr::Join,
        filters: &[Vec<RuntimeFilter>],
    ) -> Result<(Join, [Input<'a>; 2], Vec<String>)> {
        if plan.null_aware {
            return not_impl_err!("this form of NOT IN cannot be spread over workers; write it with NOT EXISTS");
        }
        let (kind, order) = match plan.join_type {
            JoinType::Inner => (JoinKind::Inner, [0, 1]),
            JoinType::Left => (JoinKind::Left, [0, 1]),
            JoinType::Right => (JoinKind::Right, [0, 1]),
            JoinType::Full => (JoinKind::Full, [0, 1]),
            JoinType::LeftSemi => (JoinKind::Semi, [0, 1]),
            JoinType::LeftAnti => (JoinKind::Anti, [0, 1]),
            JoinType::LeftMark => (JoinKind::Mark, [0, 1]),
            JoinType::RightSemi => (JoinKind::Semi, [1, 0]),
            JoinType::RightAnti => (JoinKind::Anti, [1, 0]),
            JoinType::RightMark => (JoinKind::Mark, [1, 0]),
        };
        let plans = order.map(|side| &**[&plan.left, &plan.right][side]);
        let on = order.map(|side| plan.on.iter().map(|(left, right)| [left, right][side]).collect_vec());
        let ends = plan.filter.as_ref().filter(|_| plan.on.is_empty()).and_then(|filter| interval_ends(filter, plans));
        let input = |side: usize| -> Result<(Vec<usize>, Input)> {
            let (plan, filters) = (plans[side], filters[order[side]].clone());
            let mut columns = Columns::all(self, plan.schema(), &types_of(plan.schema().fields()));
            let keys = columns.add_all(ends.as_ref().map_or(&on[side][..], |ends| &ends[side]).iter().copied())?;
            let guess = filters.iter().map(RuntimeFilter::share).fold(guess(plan, self.state)?, Guess::thinned);
            Ok((keys, Input { plan, filters, guess, expressions: columns.expressions, is_set: false }))
        };
        let ((left_keys, left), (right_keys, mut right)) = (input(0)?, input(1)?);
        let mut join = Join {
            kind,
            keys: [left_keys, right_keys],
            null_equals_null: plan.null_equality == NullEquality::NullEqualsNull,
            condition: plan.filter.as_ref().map(|filter| self.condition(filter, plans)).transpose()?,
            build: 1,
        };
        if let (Some(condition), Some(_)) = (&mut join.condition, ends) {
            condition.intervals = Some(std::mem::take(&mut join.keys).map(|ends| [ends[0], ends[1]]));
        }
        // Where only the existence of a match counts, the right side needs no other columns.
        if !kind.gives_pairs() {
            right.expressions = join.narrow_right().into_iter().map(|kept| right.expressions[kept].clone()).collect();
            right.is_set = join.condition.is_none();
        }
        Ok((join, [left, right], on[0].iter().copied().map(name_of).collect()))
    }

    fn condition(&self, filter: &Expr, [left, right]: [&LogicalPlan; 2]) -> Result<Condition> {
        let predicate = self.compile(filter, &left.schema().join(right.schema())?)?;
        let (used, width) = (columns_in([&predicate]), left.schema().fields().len());
        let (left, right) = used.split_at(used.partition_point(|&index| index < width));
        let columns = [left.to_vec(), right.iter().map(|index| index - width).collect()];
        Ok(Condition { predicate: Expression::new(&narrowed(&predicate, &used)?)?, columns, first: 0, intervals: None })
    }

    /// The side to run before the other is even planned, if a runtime filter may come of it.
    fn filtering_side(&self, join: &Join, inputs: &[Input; 2]) -> Option<usize> {
        let (limit, guesses) = (self.settings.broadcast_limit(), inputs.each_ref().map(|input| input.guess));
        // A share counts twice: it makes its own side small, and then the other.
        let cost = |guess: Guess| (guess.unfiltered_bytes() > limit, guess.unfiltered_rows * guess.share.powi(2));
        let side = usize::from(cost(guesses[1]) <= cost(guesses[0]));
        let (first, other) = (guesses[side], guesses[1 - side]);
        let is_selective = first.share <= MOST_SHARE && !join.keys[0].is_empty();
        let bytes = (first.unfiltered_bytes() as f64 * first.share) as u64;
        let other_is_large = other.unfiltered_bytes() > self.settings.task_bytes(0);
        let may_drop_rows = is_selective && bytes < limit * MAY_SHRINK && other_is_large;
        // A short list of days has no filter of its own, and yet rules out most partitions.
        let columns =
            inputs[1 - side].columns_of(&join.keys[1 - side]).filter(|_| bytes <= self.settings.task_bytes(0));
        let may_skip_partitions = columns.is_some_and(|keys| self.reaches_partitions(inputs[1 - side].plan, &keys));
        ((may_drop_rows || may_skip_partitions) && !keeps_unmatched(join, 1 - side)).then_some(side)
    }

    /// A side that is almost sure to be broadcast need not wait until the other has been planned, which may take stages.
    fn tiny_side(&self, join: &Join, guesses: [Guess; 2]) -> Option<usize> {
        let bytes = guesses.map(|guess| guess.unfiltered_bytes());
        let side = usize::from(bytes[1] <= bytes[0]);
        let most = self.settings.broadcast_limit().min(self.settings.task_bytes(0));
        ((1..=most).contains(&bytes[side]) && !join.kind.judges(side)).then_some(side)
    }

    /// `filter` tests the input's `expressions`. It sinks into the plan only if those that it tests are plain columns.
    async fn lower_input(&self, input: &Input<'_>, filter: Option<RuntimeFilter>) -> Result<Fragment> {
        let sunk = filter.as_ref().and_then(|filter| Some(filter.on(input.columns_of(&filter.keys)?)));
        let staying = filter.filter(|_| sunk.is_none());
        let filters = input.filters.iter().cloned().chain(sunk).collect_vec();
        let mut rows = self.lower_filtered(input.plan, &filters).await?.project(input.expressions.clone())?;
        if input.is_set {
            rows = rows.map(|rows| distinct(rows, Some(self.settings.flush_bytes())));
        }
        rows.with_runtime_filters(&staying)
    }

    /// Shuffles one side while only a guess is known of the other.
    async fn shuffle_input(&self, inputs: &[Input<'_>; 2], side: usize, join: &Join) -> Result<Exchange> {
        let rows = self.lower_input(&inputs[side], None).await?;
        let total = rows.bytes.saturating_add(inputs[1 - side].guess.unfiltered_bytes());
        let routing = routing_of(join, side, self.settings.buckets(total, rows.peak_bytes));
        self.exchange(rows, routing, total).await
    }

    /// Joins two sides that have both been planned.
    pub(crate) async fn join(&self, [left, right]: [Fragment; 2], join: &Join, names: &[String]) -> Result<Fragment> {
        let total = left.bytes.saturating_add(right.bytes);
        let buckets = self.settings.buckets(total, left.peak_bytes.max(right.peak_bytes));
        let shuffle = |side: usize, rows| self.exchange(rows, routing_of(join, side, buckets), total);

        let (bytes, limit) = ([left.bytes, right.bytes], self.settings.broadcast_limit());
        let candidates = [1, 0].into_iter().filter(|&side| !join.kind.judges(side) && bytes[side] < limit * MAY_SHRINK);
        let Some(small) = candidates.min_by_key(|&side| bytes[side]) else {
            let (left, right) = try_join!(shuffle(0, left), shuffle(1, right))?;
            return self.join_buckets([&left, &right], join, names).await;
        };
        let (first, other) = if small == 0 { (left, right) } else { (right, left) };
        self.join_to(&shuffle(small, first).await?, small, other, join, names).await
    }

    /// Finishes a join of which one `side` has been shuffled.
    async fn join_to(
        &self,
        first: &Exchange,
        side: usize,
        other: Fragment,
        join: &Join,
        names: &[String],
    ) -> Result<Fragment> {
        if !join.kind.judges(side) && self.worth_broadcasting(first, &other, join) {
            return Ok(broadcast(first, other, Join { build: side, ..join.clone() }));
        }
        let (routing, total) =
            (routing_of(join, 1 - side, first.routing.buckets()), first.bytes.saturating_add(other.bytes));
        let other = self.exchange(other, routing, total).await?;
        self.join_buckets(if side == 0 { [first, &other] } else { [&other, first] }, join, names).await
    }

    fn worth_broadcasting(&self, small: &Exchange, large: &Fragment, join: &Join) -> bool {
        let fits = small.bytes <= self.settings.broadcast_limit()
            && small.bytes + large.held_bytes <= self.settings.most_task_bytes();
        // Every task builds the whole table, where a shuffle would write and read the large side once.
        let cheaper =
            small.bytes * (large.task_count() - 1) <= (large.bytes / BUILD_COST).max(self.settings.broadcast_limit());
        // Without keys every pair is tried, which may be work for more tasks than the large side has.
        let explodes = join.keys[0].is_empty() && small.rows as f64 * share_of_pairs_tried(join) > 1000.0;
        fits && cheaper && !explodes
    }
}

/// The low and the high end of an interval on each side, if the condition holds only where those overlap.
fn interval_ends<'a>(condition: &'a Expr, sides: [&LogicalPlan; 2]) -> Option<[[&'a Expr; 2]; 2]> {
    let is_end = |value: &Expr, side: usize| {
        let schema = sides[side].schema();
        let is_ordered = |it: DataType| it.is_numeric() || matches!(it, DataType::Date32 | DataType::Timestamp(..));
        let is_own = value.any_column_refs() && value.column_refs().iter().all(|column| schema.has_column(column));
        is_own && !value.is_volatile() && value.get_type(schema).is_ok_and(is_ordered)
    };
    let comparisons = split_conjunction(condition).into_iter().filter_map(|part| match part {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Lt | Operator::LtEq, right }) => Some((&**left, &**right)),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Gt | Operator::GtEq, right }) => Some((&**right, &**left)),
        _ => None,
    });
    let from = |side: usize| comparisons.clone().filter(move |(low, high)| is_end(low, side) && is_end(high, 1 - side));
    let both = from(0).cartesian_product(from(1).collect_vec());
    let intervals =
        both.map(|((left_low, right_high), (right_low, left_high))| [[left_low, left_high], [right_low, right_high]]);
    // The two halves of a BETWEEN test one value, and belong together.
    intervals.min_by_key(|sides| sides.iter().all(|[low, high]| low != high))
}

/// A guess, for a join with no keys.
fn share_of_pairs_tried(join: &Join) -> f64 {
    if join.is_range_join() { 0.001 } else { 1.0 }
}

/// The two sides' NULL keys must not share a bucket unless they match, since a grid costs the product of its sides.
fn routing_of(join: &Join, side: usize, buckets: u32) -> Routing {
    let null_keys = if join.null_equals_null {
        NullKeys::Hashed
    } else if !keeps_unmatched(join, side) {
        NullKeys::Dropped
    } else {
        [NullKeys::Hashed, NullKeys::Inverted][side]
    };
    Routing { null_keys, ..by_hash(join.keys[side].clone(), buckets) }
}

/// Whether a row of this side is in the result even if nothing matches it.
fn keeps_unmatched(join: &Join, side: usize) -> bool {
    join.kind.judges(side) && join.kind != JoinKind::Semi
}

fn broadcast(small: &Exchange, mut large: Fragment, join: Join) -> Fragment {
    let all = small.everything().read;
    for task in large.strands.iter_mut().flat_map(Strand::all_tasks) {
        task.reads.insert(if join.build == 0 { 0 } else { task.reads.len() }, all.clone());
    }
    large.held_bytes += small.bytes;
    large.ordered = false;
    if join.keys[0].is_empty() && join.kind.gives_pairs() {
        large.bytes = large.bytes.saturating_mul((small.rows as f64 * share_of_pairs_tried(&join)).max(1.0) as u64);
    }
    let sides = |rows| if join.build == 0 { [reader(&small.types), rows] } else { [rows, reader(&small.types)] };
    large.map(|rows| join_node(sides(rows), join.clone(), false)).step("join")
}
