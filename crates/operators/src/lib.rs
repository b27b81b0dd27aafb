//! What a task computes.
//!
//! The planner sends a [`StagePlan`] once a stage and a [`Task`] once a task. The worker stages the task's reads, and
//! a slot's process calls [`run`], which pulls batches through a tree of [`Node`]s into a [`Sink`] on the calling thread.
//!
//! Expressions, accumulators and joins are DataFusion's, except where `narrow`, `totals`, `packed_join` and `pair_join` are quicker. Sorting, grouping and windows are ours, because they must
//! work on a *piece* of a key, and must not depend on how much memory happens to be free. So is unnesting, which
//! must not copy a row for a whole list at once.
//!
//! Invariant: a task's output is a function of its plan and its input, byte for byte and row order included. The
//! planner sizes each task to fit. `spill` handles an operator that outgrows its task, and `batches` and `indexed` keep
//! wide rows in short batches. Nothing here bounds what an expression takes. If that is too much, the worker kills the
//! task's process, and the next attempt has smaller [`Limits`].

mod aggregate;
mod ascending_keys;
mod background;
mod batches;
mod bloom_filter;
mod by_day;
mod by_value;
mod codec;
mod crowding;
mod direct_groups;
mod disk;
mod encoded;
mod equal_texts;
mod error;
mod expression;
mod files;
mod filter;
mod first_rows;
mod held_keys;
mod indexed;
mod inline_rows;
mod join;
mod lazy_calls;
mod like;
mod memory;
mod narrow;
mod packed_join;
mod packed_keys;
pub mod packed_rows;
mod pair_join;
mod patch;
mod pipeline;
mod plan;
mod profile;
mod range_index;
mod range_join;
mod range_keys;
mod recursion;
mod repeats;
mod selection;
mod sink;
mod sort;
mod sorted_lists;
mod spill;
mod streams;
mod task;
#[cfg(test)]
mod tests;
mod text_keys;
mod totals;
mod unnest;
mod window;

pub use aggregate::{Aggregate, Call, Emit, Feed};
pub use background::STACK_BYTES;
pub use bloom_filter::BloomFilter;
pub use disk::observe_disk;
pub use error::Error;
pub use expression::{Argument, Expression, Function, narrow, schema_of};
pub use files::HeadStart;
pub use join::{Condition, Join, JoinKind};
pub use memory::Limits;
pub use patch::Patch;
pub use plan::{Branch, Node, Operator, Report, Rows, Sink, StagePlan, Task};
pub use profile::{OperatorMetrics, Profile};
pub use recursion::Recursion;
pub use task::{Context, run};
pub use unnest::Unnest;
pub use window::tally::{AddTallies, Tally};
pub use window::{Bound, Frame, Units, Window, WindowCall, WindowFunction};
