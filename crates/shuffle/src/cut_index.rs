//! Finds each row's place among tens of thousands of cuts, by its [prefix](crate::Point::prefix).
//!
//! A binary search of them all would miss the processor's cache at most steps. So a prefix is first turned into the number of a
//! *cell* by arithmetic, and only that cell's few cuts are searched. The hash's highest bits choose a *scale*, and the prefix's
//! distance from that scale's middle cut chooses the cell. The scale is logarithmic, which suits both even values and long tails.
//!
//! Invariant: a greater prefix never has an earlier cell. So cuts that crowd into one cell only make the search longer.

use std::ops::Range;

/// Enough that two hot keys seldom share a scale.
const MAX_SCALE_BITS: u32 = 12;
/// So few prefixes stay in the nearest cache, where searching them costs less than a distance. Each scale is then one cell.
const FEW_PREFIXES: usize = 2048;
/// Most cells lie at distances that no row has, and are never looked at.
const CELLS_PER_CUT: usize = 8;
/// A signed logarithm of 64 bits, as a float's exponent and fraction, has this many bits.
const LOGARITHM_BITS: u32 = 59;
/// A distance leaves out the bits that follow a NULL flag and 64 bits of order.
const IGNORED_BITS: u32 = 24;
/// So many rows are searched at once, so that none waits for its last comparison.
const LANES: usize = 8;

pub struct CutIndex {
    scales: Vec<Scale>,
    /// For each cell, how many of the prefixes are in earlier ones. Then the number of all.
    cells: Vec<u16>,
    /// The cuts' distinct prefixes, and then `u128::MAX` up to a power of two that is over twice their number.
    prefixes: Vec<u128>,
    /// For each of those, how many cuts have a lower one. Then the number of all.
    cuts_before: Vec<u16>,
}

struct Scale {
    middle: i128,
    first_cell: u32,
    shift: u32,
}

impl CutIndex {
    pub fn new(cuts: &[u128]) -> Self {
        assert!(cuts.is_sorted() && cuts.len() <= u16::MAX.into(), "rows would be misrouted");
        let (mut prefixes, mut cuts_before) = (Vec::new(), vec![0]);
        for equal in cuts.chunk_by(u128::eq) {
            cuts_before.push(cuts_before[prefixes.len()] + equal.len() as u16);
            prefixes.push(equal[0]);
        }
        cuts_before.push(cuts.len() as u16);

        let scale_bits = ((prefixes.len() + 1).ilog2() + 5).min(MAX_SCALE_BITS);
        let cells_per_cut = if prefixes.len() > FEW_PREFIXES { CELLS_PER_CUT } else { 0 };
        let (mut rest, mut cell_count) = (&prefixes[..], 0);
        let scale = |high_bits: u128| {
            let own;
            let is_own = |prefix: &&u128| *prefix >> (u128::BITS - scale_bits) == high_bits;
            (own, rest) = rest.split_at(rest.iter().take_while(is_own).count());
            let (first_cell, cells) = (cell_count as u32, (own.len() * cells_per_cut).next_power_of_two());
            cell_count += cells;
            let middle = own.get(own.len() / 2).map_or(0, |middle| (middle >> IGNORED_BITS) as i128);
            Scale { middle, first_cell, shift: LOGARITHM_BITS - cells.ilog2() }
        };
        let scales: Vec<Scale> = (0..1 << scale_bits).map(scale).collect();
        let mut cells = Vec::with_capacity(cell_count + 1);
        for (earlier, &prefix) in prefixes.iter().enumerate() {
            cells.resize(cell_of(&scales, prefix) + 1, earlier as u16);
        }
        cells.resize(cell_count + 1, prefixes.len() as u16);
        prefixes.resize((2 * prefixes.len() + 1).next_power_of_two(), u128::MAX);
        Self { scales, cells, prefixes, cuts_before }
    }

    /// How many cuts come before each row. Where some cuts have a row's very prefix, `settle` is given the row and those cuts,
    /// and says how many of them do.
    pub fn locate(&self, rows: &[u128], settle: impl Fn(usize, Range<usize>) -> usize) -> Vec<u16> {
        let last = self.prefixes.len() - 1;
        let prefixes = &self.prefixes[..=last];
        // Each step has a loop of its own, so that its misses of the cache overlap.
        let (cells, scales, is_large) = (&self.cells[..], &self.scales[..], self.cells.len() > self.scales.len() + 1);
        let mut spans = vec![[0u16; 2]; rows.len().next_multiple_of(LANES)];
        for (span, &row) in spans.iter_mut().zip(rows) {
            let cell = if is_large { cell_of(scales, row) } else { scale_of(scales, row) };
            *span = [cells[cell], cells[cell + 1]];
        }
        let (spans, (groups, rest)) = (spans.as_chunks::<LANES>().0, rows.as_chunks::<LANES>());
        let padded = std::array::from_fn(|lane| rest.get(lane).copied().unwrap_or(0));
        let (mut found, mut ties) = (Vec::with_capacity(spans.len()), Vec::with_capacity(spans.len()));
        for (group, (rows, own)) in groups.iter().chain([&padded]).zip(spans).enumerate() {
            for &[start, _] in spans.get(group + 2).filter(|_| is_large).into_iter().flatten() {
                crate::prefetch(&prefixes[usize::from(start) & last]);
            }
            let mut passed = own.map(|[start, _]| usize::from(start));
            let most = own.iter().fold(0, |most, [start, end]| most | (end - start));
            for level in (0..u16::BITS - most.leading_zeros()).rev() {
                // Otherwise the compiler tries to keep the rows in registers too, and there are too few.
                for (passed, row) in passed.iter_mut().zip(std::hint::black_box(rows)) {
                    // The mask spares a check of the bounds. A choice in place of the shift would become a branch.
                    *passed += usize::from(prefixes[(*passed + (1 << level) - 1) & last] < *row) << level;
                }
            }
            let is_tied = |lane: usize| prefixes[passed[lane] & last] == rows[lane];
            ties.push((0..LANES).fold(0, |ties, lane| ties | u8::from(is_tied(lane)) << lane));
            found.push(passed.map(|passed| passed as u16));
        }
        let found = &found.as_flattened()[..rows.len()];
        let before = |prefix: usize| usize::from(self.cuts_before[prefix]);
        let mut cuts: Vec<u16> = found.iter().map(|&prefix| before(prefix.into()) as u16).collect();
        for row in arrow::util::bit_iterator::BitIndexIterator::new(&ties, 0, rows.len()) {
            cuts[row] += settle(row, cuts[row].into()..before(usize::from(found[row]) + 1)) as u16;
        }
        cuts
    }
}

#[inline(always)]
fn scale_of(scales: &[Scale], prefix: u128) -> usize {
    (((prefix >> 96) as u64 * scales.len() as u64) >> 32) as usize
}

#[inline(always)]
fn cell_of(scales: &[Scale], prefix: u128) -> usize {
    let scale = &scales[scale_of(scales, prefix)];
    let distance = (prefix >> IGNORED_BITS) as i128 - scale.middle;
    let sign = (distance >> 127) as i64;
    let magnitude = ((distance ^ i128::from(sign)) as u128).min(i64::MAX as u128) as i64;
    // The bits of a positive float rise with it, and about as its logarithm does.
    let logarithm = (((magnitude | 1) as f64).to_bits() - 1f64.to_bits()) as i64 ^ sign;
    scale.first_cell as usize + ((logarithm + (1 << (LOGARITHM_BITS - 1))) >> scale.shift) as usize
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_agrees_with_counting() {
        let random = &mut StdRng::seed_from_u64(0);
        for count in (0..70).chain((2000..6000).step_by(100)).chain([u16::MAX.into()]) {
            // Prefixes lie at every scale of distance from a few centres, among them both ends of the range.
            let centres = [0, u128::MAX, random.random(), random.random(), random.random::<u128>() << 96];
            let mut draw = |_| {
                let distance = random.random::<i128>() >> random.random_range(0..128);
                centres.choose(random).unwrap().saturating_add_signed(distance)
            };
            let mut cuts: Vec<u128> = (0..count).map(&mut draw).collect();
            cuts.sort_unstable();
            let near = cuts.iter().flat_map(|&cut| [cut.saturating_sub(1), cut, cut.saturating_add(1)]);
            let rows: Vec<u128> = near.chain((0..500).map(draw)).collect();
            let index = CutIndex::new(&cuts);
            let (before, through) = (index.locate(&rows, |_, _| 0), index.locate(&rows, |_, tied| tied.len()));
            for (at, row) in rows.iter().enumerate() {
                assert_eq!(usize::from(before[at]), cuts.partition_point(|cut| cut < row));
                assert_eq!(usize::from(through[at]), cuts.partition_point(|cut| cut <= row));
            }
        }
    }

    #[test]
    fn every_bucket_can_have_a_prefix_of_its_own() {
        let rows = Vec::from_iter((0..=u16::MAX).map(|row| u128::from(row) << 40));
        assert!(CutIndex::new(&rows[1..]).locate(&rows, |_, tied| tied.len()).into_iter().eq(0..=u16::MAX));
    }
}
