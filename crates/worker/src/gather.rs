//! Gathers all of an attempt's input before it takes a slot.
//!
//! Each share that the attempt lacks is either in the one fetch from its holder, or *homeless* because it has no
//! holder. A fetch ends when it has all its shares or when one of them moves; what it still lacks is then looked up
//! again. A share counts only once it is whole and verified, so each producer counts exactly once, in one version.
//! Trouble with a source costs time here, and never fails the attempt.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use reweave_protocol::fetch::{End, MAX_SHARES, Part, Want};
use reweave_scheduler::{Digest, TaskId, input_term};
use reweave_shuffle::{Read, Staged, verify};

use crate::Worker;
use crate::client::{self, Errand, Recipient};
use crate::event::Finding;
use crate::shelf::Chunk;
use crate::source::{Need, Source};
use crate::staging::{Staging, Stored};

pub struct Input {
    /// One for each read.
    pub staged: Vec<Staged>,
    pub digest: Digest,
}

/// What one producer wrote for one of the attempt's reads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Share {
    read: u32,
    producer: u32,
}

struct Gathering<'a> {
    worker: &'a Worker,
    errand: Errand,
    reads: &'a [Read],
    staging: Staging,
}

/// Fails only if this worker's own disk does.
pub async fn gather(worker: &Worker, errand: Errand, reads: &[Read]) -> io::Result<Input> {
    let gathering = Gathering { worker, errand, reads, staging: Staging::default() };
    let shares_of =
        |(read, index): (&Read, u32)| read.producers.clone().map(move |producer| Share { read: index, producer });
    let mut homeless: Vec<Share> = reads.iter().zip(0..).flat_map(shares_of).collect();
    let mut locations = worker.locations.subscribe();
    let mut fetches: FuturesUnordered<_> = gathering.place(&mut homeless).map(Fetch::run).collect();
    let (mut pieces, mut digest) = (Vec::with_capacity(reads.iter().map(|read| read.producers.len()).sum()), 0u64);

    while !homeless.is_empty() || !fetches.is_empty() {
        tokio::select! {
            Some(fetch) = fetches.next() => {
                let mut fetch = fetch?;
                fetch.forget_partial_share();
                pieces.append(&mut fetch.pieces);
                digest = digest.wrapping_add(fetch.digest);
                fetch.bad.extend(&fetch.shares[fetch.next..]);
                fetches.extend(gathering.place(&mut fetch.bad).map(Fetch::run));
                homeless.append(&mut fetch.bad);
            }
            _ = locations.changed(), if !homeless.is_empty() => {
                fetches.extend(gathering.place(&mut homeless).map(Fetch::run));
            }
        }
    }

    // The sort is stable, so the pieces of one share stay in order.
    pieces.sort_by_key(|(share, _)| *share);
    let mut by_read: Vec<Vec<Stored>> = reads.iter().map(|_| Vec::new()).collect();
    for (share, stored) in pieces {
        by_read[share.read as usize].push(stored);
    }
    let staged = by_read.into_iter().map(|pieces| Box::new(pieces.into_iter().map(Stored::load)) as Staged).collect();
    Ok(Input { staged, digest })
}

impl<'a> Gathering<'a> {
    fn task(&self, share: Share) -> TaskId {
        TaskId { job: self.errand.job, stage: self.reads[share.read as usize].stage, index: share.producer }
    }

    /// Takes the shares that have a holder out of `shares`, as one fetch for each holder.
    fn place(&'a self, shares: &mut Vec<Share>) -> std::vec::IntoIter<Fetch<'a>> {
        let locations = self.worker.locations.borrow();
        let mut by_holder = HashMap::new();
        shares.retain(|&share| {
            let Some(holder) = locations.holder(self.task(share)) else { return true };
            let new_fetch = || Fetch::new(self, holder.clone(), locations.version);
            by_holder.entry(holder.incarnation).or_insert_with(new_fetch).shares.push(share);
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
    /// Of the locations, when they said that the shares were at this source.
    version: u64,
    shares: Vec<Share>,
    /// The shares before this one are whole or bad.
    next: usize,
    /// Whether a piece of that share has failed its checksum.
    is_corrupt: bool,
    pieces: Vec<(Share, Stored)>,
    /// The sum of the whole shares' input terms.
    digest: Digest,
    bad: Vec<Share>,
}

impl<'a> Fetch<'a> {
    fn new(gathering: &'a Gathering<'a>, source: Arc<Source>, version: u64) -> Self {
        let (source, shares, pieces, bad) = (Need::new(source), Vec::new(), Vec::new(), Vec::new());
        Self { gathering, source, version, shares, next: 0, is_corrupt: false, pieces, digest: 0, bad }
    }

    async fn run(mut self) -> io::Result<Self> {
        let Self { gathering, version, .. } = self;
        let (source, shares) = (self.source.0.clone(), self.shares.clone());
        let mut locations = gathering.worker.locations.subscribe();
        let moved = locations.wait_for(|now| {
            now.version > version && shares.iter().any(|&share| now.has_moved_since(gathering.task(share), version))
        });
        tokio::select! {
            biased;
            _ = async { drop(moved.await) } => {}
            fetched = client::fetch(gathering.worker, gathering.errand, &source, &mut self) => fetched?,
        }
        Ok(self)
    }

    fn forget_partial_share(&mut self) {
        let partial = self.shares.get(self.next);
        while self.pieces.pop_if(|(share, _)| Some(&*share) == partial).is_some() {}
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
        self.forget_partial_share();
        let lacking = &self.shares[self.next..self.shares.len().min(self.next + MAX_SHARES)];
        let want = |shares: &[Share]| {
            let read = &self.gathering.reads[shares[0].read as usize];
            let producers = shares.iter().map(|share| share.producer).collect();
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
            let share = self.shares[self.next];
            let task = self.gathering.task(share);
            self.is_corrupt |= !is_sound;
            if !span.is_empty() {
                self.pieces.push((share, stored.slice(span)));
            }
            match piece.end {
                None => continue,
                Some(End::Whole(digest)) if !self.is_corrupt => {
                    self.digest = self.digest.wrapping_add(input_term(task.stage, task.index, digest));
                }
                Some(_) => {
                    self.forget_partial_share();
                    self.bad.push(share);
                    self.condemn(task);
                }
            }
            self.next += 1;
        }
        Ok(())
    }
}
