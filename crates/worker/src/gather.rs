//! Gathers all of an attempt's input before it takes a slot.
//!
//! Each segment that the attempt lacks is either in the one fetch from its holder, or *homeless* because it has no
//! holder. A fetch ends when it has all its segments or when one of them moves; what it still lacks is then looked up
//! again. A segment counts only once it is whole and verified, so each producer counts exactly once, in one version.
//! Trouble with a source costs time here, and never fails the attempt.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use reweave_protocol::fetch::{End, MAX_SEGMENTS, Part, Want};
use reweave_scheduler::{Digest, TaskId, input_term};
use reweave_shuffle::{Read, Staged, verify};

use crate::Worker;
use crate::block_store::Chunk;
use crate::client::{self, FetchContext, Recipient};
use crate::event::Finding;
use crate::source::{Need, Source};
use crate::staging::{Staging, Stored};

pub struct Input {
    /// One for each read.
    pub staged: Vec<Staged>,
    pub digest: Digest,
}

/// What one producer wrote for one of the attempt's reads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Segment {
    read: u32,
    producer: u32,
}

struct Gathering<'a> {
    worker: &'a Worker,
    fetch_context: FetchContext,
    reads: &'a [Read],
    staging: Staging,
}

/// Fails only if this worker's own disk does.
pub async fn gather(worker: &Worker, fetch_context: FetchContext, reads: &[Read]) -> io::Result<Input> {
    let gathering = Gathering { worker, fetch_context, reads, staging: Staging::default() };
    let segments_of =
        |(read, index): (&Read, u32)| read.producers.clone().map(move |producer| Segment { read: index, producer });
    let mut homeless: Vec<Segment> = reads.iter().zip(0..).flat_map(segments_of).collect();
    let mut locations = worker.locations.subscribe();
    let mut fetches: FuturesUnordered<_> = gathering.place(&mut homeless).map(Fetch::run).collect();
    let (mut pieces, mut digest) = (Vec::with_capacity(reads.iter().map(|read| read.producers.len()).sum()), 0u64);

    while !homeless.is_empty() || !fetches.is_empty() {
        tokio::select! {
            Some(fetch) = fetches.next() => {
                let mut fetch = fetch?;
                fetch.forget_partial_segment();
                pieces.append(&mut fetch.pieces);
                digest = digest.wrapping_add(fetch.digest);
                fetch.bad.extend(&fetch.segments[fetch.next..]);
                fetches.extend(gathering.place(&mut fetch.bad).map(Fetch::run));
                homeless.append(&mut fetch.bad);
            }
            _ = locations.changed(), if !homeless.is_empty() => {
                fetches.extend(gathering.place(&mut homeless).map(Fetch::run));
            }
        }
    }

    // The sort is stable, so the pieces of one segment stay in order.
    pieces.sort_by_key(|(segment, _)| *segment);
    let mut by_read: Vec<Vec<Stored>> = reads.iter().map(|_| Vec::new()).collect();
    for (segment, stored) in pieces {
        by_read[segment.read as usize].push(stored);
    }
    let staged = by_read.into_iter().map(|pieces| Box::new(pieces.into_iter().map(Stored::load)) as Staged).collect();
    Ok(Input { staged, digest })
}

impl<'a> Gathering<'a> {
    fn task(&self, segment: Segment) -> TaskId {
        TaskId { job: self.fetch_context.job, stage: self.reads[segment.read as usize].stage, index: segment.producer }
    }

    /// Takes the segments that have a holder out of `segments`, as one fetch for each holder.
    fn place(&'a self, segments: &mut Vec<Segment>) -> std::vec::IntoIter<Fetch<'a>> {
        let locations = self.worker.locations.borrow();
        let mut by_holder = HashMap::new();
        segments.retain(|&segment| {
            let Some(holder) = locations.holder(self.task(segment)) else { return true };
            let new_fetch = || Fetch::new(self, holder.clone(), locations.version);
            by_holder.entry(holder.incarnation).or_insert_with(new_fetch).segments.push(segment);
            false
        });
        let mut fetches: Vec<_> = by_holder.into_values().collect();
        // Readers that all began with the same source would queue there.
        fetches.shuffle(&mut rand::rng());
        fetches.into_iter()
    }
}

/// What one attempt gets from one source.
struct Fetch<'a> {
    gathering: &'a Gathering<'a>,
    source: Need,
    /// Of the locations, when they said that the segments were at this source.
    version: u64,
    segments: Vec<Segment>,
    /// The segments before this one are whole or bad.
    next: usize,
    /// Whether a piece of that segment has failed its checksum.
    is_corrupt: bool,
    pieces: Vec<(Segment, Stored)>,
    /// The sum of the whole segments' input terms.
    digest: Digest,
    bad: Vec<Segment>,
}

impl<'a> Fetch<'a> {
    fn new(gathering: &'a Gathering<'a>, source: Arc<Source>, version: u64) -> Self {
        let (source, segments, pieces, bad) = (Need::new(source), Vec::new(), Vec::new(), Vec::new());
        Self { gathering, source, version, segments, next: 0, is_corrupt: false, pieces, digest: 0, bad }
    }

    async fn run(mut self) -> io::Result<Self> {
        let Self { gathering, version, .. } = self;
        let (source, segments) = (self.source.0.clone(), self.segments.clone());
        let mut locations = gathering.worker.locations.subscribe();
        let moved = locations.wait_for(|now| {
            now.version > version
                && segments.iter().any(|&segment| now.has_moved_since(gathering.task(segment), version))
        });
        tokio::select! {
            biased;
            _ = async { drop(moved.await) } => {}
            fetched = client::fetch(gathering.worker, gathering.fetch_context, &source, &mut self) => fetched?,
        }
        Ok(self)
    }

    fn forget_partial_segment(&mut self) {
        let partial = self.segments.get(self.next);
        while self.pieces.pop_if(|(segment, _)| Some(&*segment) == partial).is_some() {}
        self.is_corrupt = false;
    }

    /// Makes every reader here wait for a new location, and tells the coordinator, unless that has been done already.
    fn condemn(&self, task: TaskId) {
        self.gathering.worker.locations.send_if_modified(|locations| {
            let is_news = !locations.has_moved_since(task, self.version);
            if is_news {
                locations.set(task, None);
                self.source.0.report(Finding::BadOutput(task));
            }
            is_news
        });
    }
}

impl Recipient for Fetch<'_> {
    fn wants(&mut self) -> Vec<Want> {
        self.forget_partial_segment();
        let lacking = &self.segments[self.next..self.segments.len().min(self.next + MAX_SEGMENTS)];
        let want = |segments: &[Segment]| {
            let read = &self.gathering.reads[segments[0].read as usize];
            let producers = segments.iter().map(|segment| segment.producer).collect();
            Want { stage: read.stage, part: Part::Buckets(read.buckets.clone()), producers }
        };
        lacking.chunk_by(|a, b| a.read == b.read).map(want).collect()
    }

    async fn take(&mut self, Chunk { pieces, data }: Chunk) -> io::Result<()> {
        let spans = || {
            pieces.iter().scan(0, |end, piece| {
                let start = std::mem::replace(end, *end + piece.length as usize);
                Some(start..*end)
            })
        };
        let sound: Vec<bool> = spans().map(|span| verify(&data[span]).is_ok()).collect();
        let stored = self.gathering.staging.store(self.gathering.worker, data).await?;

        for ((piece, span), is_sound) in pieces.iter().zip(spans()).zip(sound) {
            let segment = self.segments[self.next];
            let task = self.gathering.task(segment);
            self.is_corrupt |= !is_sound;
            if !span.is_empty() {
                self.pieces.push((segment, stored.slice(span)));
            }
            match piece.end {
                None => continue,
                Some(End::Whole(digest)) if !self.is_corrupt => {
                    self.digest = self.digest.wrapping_add(input_term(task.stage, task.index, digest));
                }
                Some(_) => {
                    self.forget_partial_segment();
                    self.bad.push(segment);
                    self.condemn(task);
                }
            }
            self.next += 1;
        }
        Ok(())
    }
}
