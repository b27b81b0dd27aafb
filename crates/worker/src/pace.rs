//! Spreads the requests of a prefetch whose producers still run, so that no source is asked by many homes at once.
//!
//! All homes hear of a new output at the same moment. So they must not ask the worker that made it. Each keeps a backlog
//! instead, and goes round the sources in an order of its own, as fast as new outputs appear. See journal/pacing-prefetches.md.

use std::time::Duration;

use reweave_protocol::control::Incarnation;

/// How many such requests a worker has under way. More would only lengthen the queues of the links.
pub const TURNS: usize = 4;
/// A request that takes longer gives up its turn and goes on, so that a few slow sources cannot stop a prefetch.
pub const LONGEST_TURN: Duration = Duration::from_secs(1);
/// With more sources than this, requests get smaller and the backlog no larger. A source has as large a backlog as a home,
/// and must keep twice that in its page cache.
const MOST_FULL_BATCHES: usize = 256;

pub struct Round {
    /// How many segments a request should ask for.
    batch: usize,
    /// Sources are taken in the order of their incarnations, with these bits flipped.
    order: u64,
    /// The place in that order of the source that was asked last.
    last: u64,
}

impl Round {
    pub fn new(batch: usize) -> Self {
        Self { batch, order: rand::random(), last: 0 }
    }

    /// Returns the sources to ask now, given how many segments wait at each, and how many have yet to be made.
    pub fn due(&mut self, mut waiting: Vec<(Incarnation, usize)>, unmade: usize) -> Vec<Incarnation> {
        // The backlog shrinks as the producers come to an end, so that little is left to fetch when the readers begin.
        let backlog = (self.batch.saturating_sub(1) * waiting.len().min(MOST_FULL_BATCHES)).min(unmade) / 2;
        let mut left: usize = waiting.iter().map(|(_, segments)| segments).sum();
        waiting.sort_by_key(|(source, _)| (source ^ self.order).wrapping_sub(self.last).wrapping_sub(1));
        let mut due = Vec::new();
        for (source, segments) in waiting {
            if left > backlog {
                (left, self.last) = (left - segments, source ^ self.order);
                due.push(source);
            }
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn the_backlog_stops_growing_with_the_sources() {
        let backlog = |sources: usize| {
            let waiting = (0..sources).map(|source| (source as Incarnation, 8)).collect();
            8 * (sources - Round::new(9).due(waiting, usize::MAX).len())
        };
        assert_eq!([100, 256, 1000].map(backlog), [400, 1024, 1024]);
    }

    #[test]
    fn homes_that_hear_the_same_news_ask_different_sources_for_full_batches() {
        const WORKERS: usize = 200;
        const BATCH: usize = 12;
        let scattered = |number: usize| (number as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let home = |number| (Round { order: scattered(number), ..Round::new(BATCH) }, BTreeMap::new());
        let mut homes: Vec<_> = (0..WORKERS).map(home).collect();
        let outputs: Vec<Incarnation> = (0..WORKERS).map(scattered).cycle().take(60 * WORKERS).collect();
        let (mut unmade, mut requests) = (outputs.len(), 0);
        for news in outputs.chunks(WORKERS / 4) {
            unmade -= news.len();
            let mut asked = BTreeMap::<Incarnation, usize>::new();
            for (round, waiting) in &mut homes {
                news.iter().for_each(|&source| *waiting.entry(source).or_default() += 1);
                for source in round.due(waiting.clone().into_iter().collect(), unmade) {
                    *asked.entry(source).or_default() += waiting.remove(&source).unwrap();
                    requests += 1;
                }
            }
            assert!(asked.values().all(|&segments| segments <= WORKERS * 5 / 4), "{unmade} to go: {asked:?}");
        }
        assert!(homes.iter().all(|(_, waiting)| waiting.is_empty()));
        assert!(requests * BATCH / 2 < WORKERS * outputs.len(), "{requests}");
    }
}
