//! Chooses the boundaries of a range partitioning from a sample of rows.
//!
//! Rows are ranged by the hash of their key, and then by their order. A *cut* is a boundary in that range. Small keys
//! are kept whole, with cuts only between them. A hot key gets buckets of its own, with cuts inside it. If many of its
//! rows have the same order value, a cut falls inside that tie, and sends a given fraction of those rows to each side.
//! Where the rows of a tie must keep their order, it gets a bucket of its own instead, which can be read in slices.
//!
//! Invariant: the cuts are in order, and leave one of `MAX_BUCKETS` free for tallies. Any such cuts give right answers,
//! so a poor sample costs only balance.

use reweave_operators::Window;
use reweave_shuffle::{Cut, MAX_BUCKETS, Point, SortKey};

/// How an operator needs its input divided among tasks: by these keys, and within a key by this order.
#[derive(Default)]
pub struct Distribution {
    pub keys: Vec<usize>,
    /// The keys' names in the query, for messages.
    pub key_names: Vec<String>,
    pub order: Vec<SortKey>,
    /// If a key must not be split, the name of what needs all its rows in one task, such as `array_agg`.
    pub whole_keys_for: Option<String>,
    /// Whether rows that tie must stay in the order in which they came.
    pub keeps_order_of_ties: bool,
    /// The window for which the pieces of hot keys are [tallied](crate::tallies) as they are written.
    pub tallied_for: Option<Window>,
}

/// A sampled row's place in the range, and how many bytes of rows it stands for.
pub struct Weighted<'a> {
    /// The first bytes of the point. Millions of points are sorted while every worker waits, and this settles most
    /// comparisons without following the pointer.
    prefix: u128,
    point: &'a Point,
    bytes: f64,
}

impl<'a> Weighted<'a> {
    pub fn new(point: &'a Point, bytes: f64) -> Self {
        Self { prefix: point.prefix(), point, bytes }
    }
}

pub fn total_bytes(points: &[Weighted]) -> f64 {
    points.iter().map(|it| it.bytes).sum()
}

/// Returns a cut for about every `step` bytes, or for every larger step if there would be too many buckets. A key of
/// over `heavy` bytes is hot.
pub fn cuts(mut points: Vec<Weighted>, step: u64, heavy: u64, distribution: &Distribution) -> Vec<Cut> {
    points.sort_unstable_by_key(|it| (it.prefix, it.point));
    let mut step = (step as f64).max(total_bytes(&points) / f64::from(MAX_BUCKETS)).max(1.0);
    loop {
        // A hot key makes up to three more cuts than its bytes call for, so the count is known only by trying.
        let cuts = cuts_every(&points, step, (heavy as f64).max(step), distribution);
        if cuts.len() + 1 < MAX_BUCKETS as usize {
            assert!(cuts.is_sorted(), "rows are routed by a binary search of the cuts");
            return cuts;
        }
        step *= (cuts.len() as f64 / f64::from(MAX_BUCKETS)).clamp(1.02, 1.25);
    }
}

/// A key of over `heavy` bytes gets buckets of its own, and is cut inside unless it must stay whole.
fn cuts_every(points: &[Weighted], step: f64, heavy: f64, distribution: &Distribution) -> Vec<Cut> {
    let (mut cuts, mut filled) = (Vec::new(), 0.0);
    for key in points.chunk_by(|a, b| a.prefix >> 96 == b.prefix >> 96) {
        let (hash, bytes) = (key[0].point.hash, total_bytes(key));
        if filled > 0.0 && filled + bytes > step || bytes > heavy {
            cuts.push(Cut::before_key(hash));
            filled = 0.0;
        }
        if bytes <= heavy {
            filled += bytes;
            continue;
        }
        let parts = if distribution.whole_keys_for.is_none() { (bytes / step).ceil() } else { 1.0 };
        let mut marks = (1..parts as u32).map(|part| bytes * f64::from(part) / parts).peekable();
        let mut passed = 0.0;
        for tie in key.chunk_by(|a, b| (a.prefix, a.point) == (b.prefix, b.point)) {
            let tied = total_bytes(tie);
            while let Some(mark) = marks.next_if(|&mark| mark < passed + tied) {
                // A small tie is not worth dividing. Also, the fractions compress badly, and would double the size of
                // the plan.
                let fraction = if tied < step / 8.0 { 0.0 } else { (mark - passed) / tied };
                if distribution.keeps_order_of_ties && fraction > 0.0 {
                    cuts.extend([Cut { point: tie[0].point.clone(), tie: 0 }, Cut::after(tie[0].point)]);
                    while marks.next_if(|&mark| mark < passed + tied).is_some() {}
                } else {
                    cuts.push(Cut { point: tie[0].point.clone(), tie: (fraction * f64::from(u32::MAX)) as u32 });
                }
            }
            passed += tied;
        }
        cuts.extend(hash.checked_add(1).map(Cut::before_key));
    }
    // With no key every row has the same hash, so a cut between keys would only make an empty bucket.
    cuts.retain(|cut| !distribution.keys.is_empty() || cut.is_inside_key());
    cuts.dedup();
    cuts
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn a_huge_shuffle_gets_as_many_cuts_as_a_routing_can_have() {
        let distribution = Distribution { keys: vec![0], ..Distribution::default() };
        // A few hot keys, and then so many that are just heavy that their own cuts are too many.
        for (keys, bytes) in [(400, 7500.0), (28_000, 107.0)] {
            let points = (0..keys).map(|key| Point { hash: key * 2, order: Box::default() }).collect_vec();
            let count =
                cuts(points.iter().map(|point| Weighted::new(point, bytes)).collect(), 100, 100, &distribution).len();
            assert!((27_000..MAX_BUCKETS as usize).contains(&count), "{count} cuts for {keys} keys");
        }
    }
}
