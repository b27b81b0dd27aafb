//! How much memory the results of functions may hold on one thread: a task's, or the one that plans a query.
//!
//! Operators count only what they keep, and one expression can make any amount before an operator sees it. So large
//! results are remembered here, by weak references, and count until they are freed or handed on. Constants cannot be
//! followed like that, so all that one plan folds are added up.

use std::cell::RefCell;
use std::sync::{Arc, Weak};

use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::common::{Result, exec_err, plan_err, resources_err};

const MIB: usize = 1 << 20;
/// Smaller results are too many to remember.
const LARGE_BYTES: usize = 16 << 10;
/// A constant is copied into every plan, and into the job log.
const CONSTANT_BYTES: usize = MIB;
const BYTES_OF_ALL_CONSTANTS: usize = 32 * MIB;

struct Budget {
    limit: usize,
    results: Vec<(Weak<dyn Array>, usize)>,
    /// The bytes of constants so far, while a plan is being optimized.
    folded: Option<usize>,
}

impl Budget {
    const fn of(limit: usize) -> Budget {
        Budget { limit, results: Vec::new(), folded: None }
    }
}

thread_local! {
    static BUDGET: RefCell<Budget> = const { RefCell::new(Budget::of(64 * MIB)) };
}

/// Starts a new budget, for the task that this thread is about to run.
pub fn limit_this_thread(bytes: usize) {
    BUDGET.set(Budget::of(bytes));
}

/// The results so far have been handed to an operator, which counts what it keeps.
pub fn forget_results() {
    BUDGET.with_borrow_mut(|budget| *budget = Budget::of(budget.limit));
}

/// Runs the optimizer, and fails if it folds constants that are too large together.
pub fn folding_constants<T>(optimize: impl FnOnce() -> Result<T>) -> Result<T> {
    let before = BUDGET.replace(Budget { folded: Some(0), ..Budget::of(BYTES_OF_ALL_CONSTANTS) });
    let outcome = optimize();
    if BUDGET.replace(before).folded > Some(BYTES_OF_ALL_CONSTANTS) {
        return plan_err!("the query's constants would need more than {} MiB of memory", BYTES_OF_ALL_CONSTANTS / MIB);
    }
    outcome
}

/// Fails unless there is room for `bytes` more. A task then tries again with fewer rows at a time.
pub fn demand(what: &str, bytes: usize) -> Result<()> {
    BUDGET.with_borrow_mut(|budget| {
        budget.results.retain(|(result, _)| result.strong_count() > 0);
        let needed = budget.results.iter().map(|(_, bytes)| bytes).sum::<usize>().saturating_add(bytes);
        if needed <= budget.limit && budget.folded <= Some(BYTES_OF_ALL_CONSTANTS) {
            return Ok(());
        }
        let (needed, limit) = (needed.div_ceil(MIB), budget.limit / MIB);
        resources_err!("with {what}, the values of expressions may need {needed} MiB of memory, and can have {limit}")
    })
}

pub(crate) fn count_result(result: &ArrayRef) {
    let bytes = result.get_buffer_memory_size();
    if bytes >= LARGE_BYTES {
        BUDGET.with_borrow_mut(|budget| budget.results.push((Arc::downgrade(result), bytes)));
    }
}

pub(crate) fn count_constant(what: &str, bytes: usize) -> Result<()> {
    BUDGET.with_borrow_mut(|budget| budget.folded = budget.folded.map(|folded| folded + bytes));
    if bytes > CONSTANT_BYTES {
        return exec_err!("{what} makes a constant of more than {} MiB", CONSTANT_BYTES / MIB);
    }
    Ok(())
}
