//! What a task computes.
//!
//! The planner sends a [`StagePlan`] once a stage and a [`Task`] once a task. The worker stages the task's reads and
//! calls [`run`], which pulls batches through a tree of [`Node`]s into a [`Sink`] on the calling thread.
//!
//! Expressions, accumulators and joins are DataFusion's. Sorting, grouping and windows are ours, because they must
//! work on a *piece* of a key, and must not depend on how much memory happens to be free. So is unnesting, which
//! must not copy a row for a whole list at once.
//!
//! Invariant: a task's output is a function of its plan and its input, byte for byte and row order included. The
//! planner sizes each task to fit. `memory` answers an overrun, and `batches` and `picks` keep wide rows from
//! causing one. What none of them foresees blows the `fuse`.

mod aggregate;
mod appetite;
mod batches;
mod bloom_filter;
mod error;
mod expression;
mod files;
pub mod fuse;
mod fused;
mod join;
mod memory;
mod packed_join;
mod packed_keys;
mod patterns;
mod picks;
mod pipeline;
mod plan;
mod range_join;
mod sealed;
mod selection;
mod sink;
mod sort;
mod streams;
mod task;
#[cfg(test)]
mod tests;
mod unnest;
mod window;

pub use aggregate::{Aggregate, Call, Emit, Feed};
pub use bloom_filter::BloomFilter;
pub use error::Error;
pub use expression::{Argument, Expression, Function, schema_of};
pub use files::HeadStart;
pub use join::{Condition, Join, JoinKind};
pub use plan::{Branch, Node, Operator, Report, Rows, Sink, StagePlan, Task};
pub use task::{Context, STACK_BYTES, run};
pub use unnest::Unnest;
pub use window::{Bound, Frame, Units, Window, WindowCall, WindowFunction};
