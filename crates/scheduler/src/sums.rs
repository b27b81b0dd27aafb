//! Sums over ranges of tasks in logarithmic time, so that nothing costs producers times readers.

use std::collections::BTreeMap;
use std::ops::Range;

/// A Fenwick tree. Its arithmetic wraps.
pub(crate) struct Sums(Vec<u64>);

impl Sums {
    pub fn new(len: usize) -> Self {
        Sums(vec![0; len])
    }

    /// Does nothing past the end.
    pub fn add(&mut self, index: u32, amount: u64) {
        let mut node = index as usize;
        while let Some(sum) = self.0.get_mut(node) {
            *sum = sum.wrapping_add(amount);
            node |= node + 1;
        }
    }

    pub fn over(&self, range: &Range<u32>) -> u64 {
        self.before(range.end).wrapping_sub(self.before(range.start))
    }

    fn before(&self, end: u32) -> u64 {
        let mut sum = 0u64;
        let mut end = end as usize;
        while end > 0 {
            sum = sum.wrapping_add(self.0[end - 1]);
            end &= end - 1;
        }
        sum
    }
}

/// Which of a stage's outputs some reader has still to fetch.
pub(crate) struct Demand {
    /// Most readers share a range, so only its first and its last change anything.
    readers: BTreeMap<(u32, u32), u32>,
    /// One up where a range starts, and one down where it ends.
    steps: Sums,
}

impl Demand {
    pub fn new(len: usize) -> Self {
        Demand { readers: BTreeMap::new(), steps: Sums::new(len) }
    }

    pub fn covers(&self, producer: u32) -> bool {
        self.steps.before(producer + 1) != 0
    }

    /// Adds or removes a reader, and says whether [`Demand::covers`] may have changed.
    pub fn change(&mut self, range: &Range<u32>, adding: bool) -> bool {
        let readers = self.readers.entry((range.start, range.end)).or_default();
        *readers = if adding { *readers + 1 } else { *readers - 1 };
        let changed = *readers == u32::from(adding);
        if changed {
            let step = if adding { 1 } else { u64::MAX };
            self.steps.add(range.start, step);
            self.steps.add(range.end, step.wrapping_neg());
        }
        changed
    }
}
