//! Carries what the filters on one side of a join have found over to the other, before that side has run.
//!
//! The filtered side runs first, and its keys make a *sieve*. That sinks through the other side's plan as a filter
//! would, often to a scan, and the joins that it passes count it as a filter in turn. So one selective table thins
//! all that are joined to it, in whatever order the query names them.
//!
//! Invariant: a sieve is a fixed test of a key, and passes every key that can match. Guesses only choose which side
//! goes first.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, JoinType, Result};
use datafusion::logical_expr::{Expr, Join, LogicalPlan};
use itertools::Itertools;
use reweave_operators::{Node, Operator, Sieve};
use reweave_shuffle::Read;

use crate::Planner;
use crate::columns::column;
use crate::exchange::{Exchange, merge};
use crate::fragment::{Fragment, Strand};
use crate::guess::Guess;
use crate::nodes::{node, reader, select};

/// A side that kept more than this of its table is likely to match too much of the other.
pub const MOST_SHARE: f64 = 0.6;
/// Every task reads the whole sieve, so each slot must have this much to sift for each key.
const LEAST_BYTES_PER_KEY: u64 = 8;
/// Each task weaves a sieve of this many bytes of rows by itself, sooner than wait for a stage to do it.
const MOST_UNWOVEN_BYTES: u64 = 256 << 10;
/// A sieve lets 3% through by mistake. One that fits the processor's cache anyway can afford to be finer.
const KEYS_PER_WORD: u64 = 8;
const CACHED_WORDS: u64 = 32 << 10;

/// A sieve, and the columns of some plan that it tests.
#[derive(Clone)]
pub struct Sifting {
    pub keys: Vec<usize>,
    woven: Arc<Woven>,
}

struct Woven {
    node: Node,
    read: Read,
    words: u32,
    /// What its side kept of its table, and so a guess at what it will pass.
    share: f64,
}

impl Planner<'_> {
    /// A sieve of the keys by which `side` was routed, if it turned out selective enough. It tests no columns yet.
    pub(crate) async fn weave(&self, side: &Exchange, own: Guess, other: Guess) -> Result<Option<Sifting>> {
        let share = side.rows as f64 / own.unfiltered_rows.max(1.0);
        let for_each_slot = other.unfiltered_bytes() / u64::from(self.settings.slots.max(1));
        if share > MOST_SHARE || side.rows * LEAST_BYTES_PER_KEY > for_each_slot.min(self.settings.broadcast_limit()) {
            return Ok(None);
        }
        let words = (side.rows / KEYS_PER_WORD).max(side.rows.clamp(1, CACHED_WORDS)) as u32;
        let weave = |rows| {
            let rows = select(rows, &side.routing.keys);
            let sieve = Sieve { keys: (0..rows.types.len()).collect(), words };
            node(Operator::Weave(sieve), vec![rows], Sieve::TYPES.to_vec())
        };
        let (node, read) = if side.bytes <= MOST_UNWOVEN_BYTES.min(self.settings.task_bytes(0)) {
            (weave(reader(&side.types)), side.everything().read)
        } else {
            let groups = merge(&side.bucket_bytes(), self.settings.task_bytes(side.bytes)).into_iter();
            let portions = groups.map(|buckets| side.portion(buckets.start as u32..buckets.end as u32)).collect_vec();
            let parts = Fragment { bytes: u64::from(words) * 12, ..side.read_by(&portions).map(weave).step("sieve") };
            (reader(&Sieve::TYPES), self.store(parts).await?.everything().read)
        };
        Ok(Some(Sifting { keys: Vec::new(), woven: Arc::new(Woven { node, read, words, share }) }))
    }
}

impl Sifting {
    pub fn of(&self, keys: Vec<usize>) -> Self {
        Self { keys, woven: self.woven.clone() }
    }

    pub fn share(&self) -> f64 {
        self.woven.share
    }

    /// The same test on the columns of one of the plan's inputs, if dropping rows there changes no row that passes.
    pub fn below(&self, plan: &LogicalPlan, input: usize) -> Option<Self> {
        let source = |&column: &usize| match plan {
            LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => Some(column),
            LogicalPlan::Projection(projection) => position(&projection.expr[column], projection.input.schema()),
            LogicalPlan::Aggregate(aggregate) if !matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]) => {
                position(aggregate.group_expr.get(column)?, aggregate.input.schema())
            }
            LogicalPlan::Join(join) => source_in_join(join, input, column),
            _ => None,
        };
        Some(self.of(self.keys.iter().map(source).collect::<Option<_>>()?))
    }
}

/// The column of `input` that equals this column of the join in every row that the two have a part in.
fn source_in_join(join: &Join, input: usize, column: usize) -> Option<usize> {
    use JoinType::*;
    let schemas = [join.left.schema(), join.right.schema()];
    let [left, right] = schemas.map(|schema| schema.fields().len());
    // Not a side that is padded with NULLs, which a row that was dropped would turn into.
    let (owner, own) = match join.join_type {
        Inner | Left | LeftSemi | LeftAnti | LeftMark if column < left => (0, column),
        Inner | Right => (1, column.checked_sub(left)?),
        RightSemi | RightAnti | RightMark if column < right => (1, column),
        _ => return None,
    };
    if owner == input {
        return Some(own);
    }
    let mut keys = join.on.iter().map(|(left, right)| [position(left, schemas[0]), position(right, schemas[1])]);
    keys.find(|key| key[owner] == Some(own))?[input]
}

/// Where the column is, if the expression is only a column.
fn position(expression: &Expr, schema: &DFSchema) -> Option<usize> {
    match expression {
        Expr::Alias(alias) => position(&alias.expr, schema),
        Expr::Column(column) => schema.maybe_index_of_column(column),
        _ => None,
    }
}

impl Fragment {
    /// The finest sieve goes first. The guess at the size stays as it was, since one key may be most of the rows.
    pub fn sifted<'a>(mut self, sieves: impl IntoIterator<Item = &'a Sifting>) -> Result<Self> {
        let (width, bytes) = (self.types().len(), self.bytes);
        for Sifting { keys, woven } in sieves.into_iter().sorted_by(|a, b| a.woven.share.total_cmp(&b.woven.share)) {
            self.strands.iter_mut().flat_map(Strand::all_tasks).for_each(|task| task.reads.push(woven.read.clone()));
            self.held_bytes += u64::from(woven.words) * 8;
            let sift = Operator::Sift(Sieve { keys: keys.clone(), words: woven.words });
            let types = [self.types(), &[DataType::Boolean]].concat();
            self = self.map(|rows| node(sift.clone(), vec![rows, woven.node.clone()], types.clone()));
            self = self.filter(&column(width))?.truncate(width).step("sift");
        }
        Ok(Self { bytes, ..self })
    }
}
