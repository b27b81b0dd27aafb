//! The blocks of one of a task's reads, as the worker hands them to the task's process.
//!
//! Most tasks of a small query read a few kilobytes. Asking for those would cost more than decoding them, so they go with
//! the order to run. The rest is asked for a chunk at a time.

use std::io;

use bytes::Bytes;
use reweave_shuffle::Staged;

pub struct Feed {
    blocks: Staged,
    /// An upper bound on its size.
    most_bytes: u64,
    /// If it is, taking from it never blocks or fails.
    pub is_in_memory: bool,
}

impl Feed {
    pub fn new(blocks: Staged, most_bytes: u64, is_in_memory: bool) -> Self {
        Self { blocks: Box::new(blocks.fuse()), most_bytes, is_in_memory }
    }

    pub fn chain(feeds: Vec<Self>) -> Self {
        let most_bytes = feeds.iter().map(|feed| feed.most_bytes).sum();
        let is_in_memory = feeds.iter().all(|feed| feed.is_in_memory);
        Self::new(Box::new(feeds.into_iter().flat_map(|feed| feed.blocks)), most_bytes, is_in_memory)
    }

    /// Takes at least `least_bytes`, or all that is left, and says whether that was all.
    pub fn next_chunk(&mut self, least_bytes: usize) -> io::Result<(Vec<Bytes>, bool)> {
        let (mut chunk, mut bytes) = (Vec::new(), 0);
        while bytes < least_bytes {
            let Some(more) = self.blocks.next().transpose()? else { return Ok((chunk, true)) };
            bytes += more.len();
            chunk.push(more);
        }
        Ok((chunk, false))
    }
}

/// Takes all of the feeds that are at hand and fit `room` together. Returns the length of each that it took, and their blocks.
pub fn take_small(feeds: &mut [Feed], mut room: usize) -> (Vec<Option<usize>>, Vec<Bytes>) {
    let mut blocks = Vec::new();
    let take = |feed: &mut Feed| {
        if !feed.is_in_memory || feed.most_bytes > room as u64 {
            return None;
        }
        let (whole, _) = feed.next_chunk(usize::MAX).expect("it is in memory");
        let length = whole.iter().map(Bytes::len).sum();
        room -= length;
        blocks.extend(whole);
        Some(length)
    };
    (feeds.iter_mut().map(take).collect(), blocks)
}
