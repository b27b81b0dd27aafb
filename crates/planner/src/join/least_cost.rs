//! The CPU time that a stage is sure to need, by which a job may be failed before it has used up its `max_cpu`.
//!
//! Only the pairs of a join's hot keys count, since nothing else can be out of all proportion to the input.

use reweave_operators::{Node, Operator};

use crate::Stage;

/// The cheapest join takes several times this for each pair. That leaves room for fast machines and for errors of sampling.
const LEAST_NS_PER_PAIR: f64 = 0.2;

impl Stage {
    pub fn least_cpu_ms(&self) -> u64 {
        let pairs: f64 = self.splits.iter().map(|split| split.sure_pairs).sum();
        let is_made_in_full = || self.plan.branches.iter().all(|branch| may_stop_early(&branch.node) <= 1);
        if pairs > 0.0 && is_made_in_full() { (pairs * LEAST_NS_PER_PAIR / 1e6) as u64 } else { 0 }
    }
}

/// How many operators need not read all their input. The join itself is one, since its other side may be empty.
fn may_stop_early(node: &Node) -> usize {
    let own = matches!(node.operator, Operator::Join(_) | Operator::Limit { .. } | Operator::Recurse(_));
    usize::from(own) + node.inputs.iter().map(may_stop_early).sum::<usize>()
}
