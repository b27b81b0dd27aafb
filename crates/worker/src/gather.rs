//! Fetches all of some inputs into a [`Staging`], for one attempt or for a prefetch.
//!
//! The unit is a *segment*: the wanted buckets of one producer's output. Each segment that is still lacking is either
//! in a fetch from its holder, or waiting. It waits while it has no holder, or until it is its holder's
//! [turn](crate::pace). A fetch ends when it has all its segments, or when one that is still to come moves to another
//! holder. What it still lacks is then looked up again.
//!
//! Invariant: a segment counts only once it is whole and verified, so each producer counts exactly once, in one
//! version. Trouble with a source costs time here, and never fails an attempt.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use reweave_protocol::fetch::{End, MAX_SEGMENTS, Part, Want};
use reweave_scheduler::TaskId;
use reweave_shuffle::split_by_bucket;

use crate::Worker;
use crate::block_store::Chunk;
use crate::client::{self, FetchContext, Recipient};
use crate::event::Finding;
use crate::pace::{LONGEST_TURN, Round};
use crate::source::{Source, SourceUse};
use crate::staging::{Staging, Transfer};

/// What one producer wrote for one of the inputs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Segment {
    input: u32,
    producer: u32,
}

#[derive(Clone, Copy)]
struct Gathering<'a> {
    worker: &'a Worker,
    context: FetchContext,
    staging: &'a Arc<Staging>,
}

/// While producers are still running, a source is asked once it has about `batch` new segments. This fails only if
/// this worker's own disk does.
pub async fn gather(worker: &Worker, context: FetchContext, staging: &Arc<Staging>, batch: usize) -> io::Result<()> {
    let gathering = Gathering { worker, context, staging };
    let mut waiting = Vec::new();
    for (input, index) in staging.inputs.iter().zip(0..) {
        waiting.extend(input.producers.clone().map(|producer| Segment { input: index, producer }));
    }
    let mut locations = worker.locations.subscribe();
    let (mut round, mut is_paced) = (Round::new(batch), batch > 1);
    let mut fetches: FuturesUnordered<_> = gathering.assign(&mut waiting, &mut round).map(Fetch::run).collect();
    while !waiting.is_empty() || !fetches.is_empty() {
        tokio::select! {
            Some(lacking) = fetches.next() => {
                let mut lacking: Vec<Segment> = lacking?;
                staging.progress.send_replace(());
                fetches.extend(gathering.assign(&mut lacking, &mut Round::new(1)).map(Fetch::run));
                waiting.append(&mut lacking);
                continue;
            }
            _ = locations.changed(), if !waiting.is_empty() => {}
            () = staging.pacing.cancelled(), if is_paced => (round, is_paced) = (Round::new(1), false),
        }
        fetches.extend(gathering.assign(&mut waiting, &mut round).map(Fetch::run));
    }
    staging.finish(worker).await
}

impl<'a> Gathering<'a> {
    fn task(&self, Segment { input, producer }: Segment) -> TaskId {
        TaskId { job: self.context.job, stage: self.staging.inputs[input as usize].stage, index: producer }
    }

    /// Takes the segments that are due out of `segments`, as one fetch for each holder.
    fn assign(self, segments: &mut Vec<Segment>, round: &mut Round) -> std::vec::IntoIter<Fetch<'a>> {
        let locations = self.worker.locations.borrow();
        let mut by_holder = HashMap::new();
        segments.retain(|&segment| {
            let Some(holder) = locations.holder(self.task(segment)) else { return true };
            by_holder.entry(holder.incarnation).or_insert_with(|| (holder, Vec::new())).1.push(segment);
            false
        });
        let waiting = by_holder.iter().map(|(&source, (_, held))| (source, held.len())).collect();
        let due = round.due(waiting, segments.len()).into_iter().filter_map(|source| by_holder.remove(&source));
        let fetches: Vec<_> =
            due.map(|(holder, held)| Fetch::new(self, holder.clone(), locations.version, held)).collect();
        segments.extend(by_holder.into_values().flat_map(|(_, held)| held));
        fetches.into_iter()
    }
}

/// Segments on their way from one source.
struct Fetch<'a> {
    gathering: Gathering<'a>,
    source: SourceUse,
    /// The version of the locations which said that the segments are at this source.
    version: u64,
    segments: Vec<Segment>,
    /// The segments before this one are whole or bad.
    next: Arc<AtomicUsize>,
    /// The transfer of the next segment, once some of it has come.
    transfer: Option<Transfer>,
    /// Whether some of the next segment has failed its checksum.
    is_corrupt: bool,
    bad: Vec<Segment>,
}

impl<'a> Fetch<'a> {
    fn new(gathering: Gathering<'a>, source: Arc<Source>, version: u64, segments: Vec<Segment>) -> Self {
        let (source, bad) = (SourceUse::new(source), Vec::new());
        Self { gathering, source, version, segments, next: Arc::default(), transfer: None, is_corrupt: false, bad }
    }

    /// Returns the segments that it did not get.
    async fn run(mut self) -> io::Result<Vec<Segment>> {
        let Self { gathering, version, .. } = self;
        let (source, segments, next) = (self.source.0.clone(), self.segments.clone(), self.next.clone());
        let mut locations = gathering.worker.locations.subscribe();
        // A bad segment moves as soon as it is reported. If that ended the fetch, each would cost a round trip.
        let moved = locations.wait_for(|now| {
            let to_come = &segments[next.load(Relaxed)..];
            now.version > version && to_come.iter().any(|&it| now.has_moved_since(gathering.task(it), version))
        });
        let turn = tokio::select! {
            biased;
            () = gathering.staging.pacing.cancelled() => None,
            turn = gathering.worker.prefetch_turns.acquire() => turn.ok(),
        };
        let end_turn = async {
            if let Some(_turn) = turn {
                tokio::time::sleep(LONGEST_TURN).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            _ = async { drop(moved.await) } => {}
            () = end_turn => {}
            fetched = client::fetch(gathering.worker, gathering.context, &source, &mut self) => fetched?,
        }
        self.bad.extend(&self.segments[self.next.load(Relaxed)..]);
        Ok(self.bad)
    }

    /// Makes every reader here wait for a new location, and tells the coordinator, unless that has been done already.
    fn report_bad_output(&self, task: TaskId) {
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
        (self.transfer, self.is_corrupt) = (None, false);
        let next = self.next.load(Relaxed);
        let lacking = &self.segments[next..self.segments.len().min(next + MAX_SEGMENTS)];
        let want = |segments: &[Segment]| {
            let (staging, input) = (self.gathering.staging, segments[0].input as usize);
            let producers = segments.iter().map(|segment| segment.producer).collect();
            Want { stage: staging.inputs[input].stage, part: Part::Buckets(staging.buckets(input).into()), producers }
        };
        lacking.chunk_by(|a, b| a.input == b.input).map(want).collect()
    }

    async fn take(&mut self, Chunk { sections, data }: Chunk) -> io::Result<()> {
        let Gathering { worker, staging, .. } = self.gathering;
        let mut end = 0;
        let split = |length: u32| {
            let start = end;
            end += length as usize;
            (start, split_by_bucket(&data[start..end]))
        };
        let buckets: Vec<_> = sections.iter().map(|section| section.length).map(split).collect();
        let entries = buckets.iter().flat_map(|(_, buckets)| buckets).map(Vec::len).sum();
        let (data, must_spill) = staging.admit(worker, data, entries).await;

        for (section, (start, buckets)) in sections.iter().zip(buckets) {
            let segment = self.segments[self.next.load(Relaxed)];
            let (input, transfer) =
                (segment.input as usize, *self.transfer.get_or_insert_with(|| staging.begin_transfer()));
            self.is_corrupt |= buckets.is_err();
            let blocks = buckets.into_iter().flatten();
            staging.add(
                transfer,
                input,
                blocks.map(|(bucket, at)| (bucket, data.slice(start + at.start..start + at.end))),
            );
            match section.end {
                None => continue,
                Some(End::Whole(digest)) if !self.is_corrupt => {
                    staging.end_transfer(transfer, input, segment.producer, digest)
                }
                Some(_) => {
                    self.bad.push(segment);
                    self.report_bad_output(self.gathering.task(segment));
                }
            }
            self.next.fetch_add(1, Relaxed);
            (self.transfer, self.is_corrupt) = (None, false);
        }
        drop(data);
        if must_spill && entries > 0 { staging.spill(worker).await } else { Ok(()) }
    }

    fn is_awaited(&self) -> bool {
        self.gathering.staging.pacing.is_cancelled()
    }
}
