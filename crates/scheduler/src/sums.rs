//! Sums and counts over ranges of tasks in logarithmic time, so that nothing costs producers times readers.

use std::collections::BTreeSet;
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
///
/// It is a segment tree: node 1 spans every output, and nodes `2n` and `2n + 1` each span half of what `n` does.
pub(crate) struct Demand(Vec<Node>);

#[derive(Clone, Copy, Default)]
struct Node {
    /// The readers that want all of its span, and not all of its parent's.
    readers: u32,
    /// Whether those and the readers below leave nothing of its span unwanted.
    is_covered: bool,
}

impl Demand {
    pub fn new(len: usize) -> Self {
        Demand(vec![Node::default(); 2 * len.next_power_of_two()])
    }

    pub fn covers(&self, producer: u32) -> bool {
        let leaf = self.0.len() / 2 + producer as usize;
        (0..=leaf.ilog2()).any(|levels_up| self.0[leaf >> levels_up].readers > 0)
    }

    /// Adds or removes a reader. Returns those of the `missing` outputs that no other reader wants, since only their
    /// need has changed.
    pub fn change(&mut self, range: &Range<u32>, adding: bool, missing: &BTreeSet<u32>) -> Vec<u32> {
        let mut affected = Vec::new();
        if !adding {
            self.count_readers(range, -1);
        }
        self.find_unwanted(1, range, missing, &mut affected);
        if adding {
            self.count_readers(range, 1);
        }
        affected
    }

    /// Adds or removes readers. It works from the leaves up, so that a narrow range touches only a few nodes.
    pub fn count_readers(&mut self, range: &Range<u32>, more: i32) {
        let [mut start, mut end] = [range.start, range.end].map(|bound| self.0.len() / 2 + bound as usize);
        while start < end {
            if start % 2 == 1 {
                self.count_at(start, more);
            }
            if end % 2 == 1 {
                self.count_at(end - 1, more);
            }
            (start, end) = (start.div_ceil(2), end / 2);
        }
    }

    fn count_at(&mut self, mut node: usize, more: i32) {
        self.0[node].readers = self.0[node].readers.wrapping_add_signed(more);
        while node > 0 {
            let is_covered = |half: usize| self.0.get(half).is_some_and(|half| half.is_covered);
            let is_covered = self.0[node].readers > 0 || (is_covered(2 * node) && is_covered(2 * node + 1));
            if std::mem::replace(&mut self.0[node].is_covered, is_covered) == is_covered {
                return;
            }
            node /= 2;
        }
    }

    fn find_unwanted(&self, node: usize, range: &Range<u32>, among: &BTreeSet<u32>, found: &mut Vec<u32>) {
        let leaves = self.0.len() / 2;
        let width = leaves >> node.ilog2();
        let start = (node * width - leaves) as u32;
        let part = range.start.max(start)..range.end.min(start + width as u32);
        if part.is_empty() || self.0[node].is_covered {
            return;
        }
        match among.range(part).next() {
            None => {}
            Some(&output) if 2 * node >= self.0.len() => found.push(output),
            Some(_) => (2 * node..=2 * node + 1).for_each(|half| self.find_unwanted(half, range, among, found)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demand_agrees_with_a_list_of_readers() {
        for len in 1..=7 {
            let ranges: Vec<_> = (0..len).flat_map(|start| (start..=len).map(move |end| start..end)).collect();
            let (mut demand, all) = (Demand::new(len as usize), (0..len).collect());
            for case in 0..ranges.len().pow(3) {
                let readers = [0, 1, 2].map(|digit| &ranges[case / ranges.len().pow(digit) % ranges.len()]);
                for (at, adding) in [(0, true), (1, true), (2, true), (0, false), (1, false), (2, false)] {
                    let others = if adding { &readers[..at] } else { &readers[at + 1..] };
                    let is_wanted = |output: &u32| others.iter().any(|range| range.contains(output));
                    let affected: Vec<_> = readers[at].clone().filter(|it| !is_wanted(it)).collect();
                    assert_eq!(demand.change(readers[at], adding, &all), affected);
                    assert!(adding || (0..len).all(|output| demand.covers(output) == is_wanted(&output)));
                }
            }
        }
    }
}
