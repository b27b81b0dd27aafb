//! Input that the scheduler has told this worker to fetch ahead, because it is the *home* of those buckets.
//!
//! An attempt takes what it can from the prefetches, waits for those that are still under way, and fetches the rest for
//! itself.
//!
//! A *broadcast*, which many tasks read, has no home. The attempts that are on a worker together share one fetch of it,
//! which is kept until the last of them ends.
//!
//! Invariant: nothing depends on a prefetch. If one fails, the attempt fetches everything for itself. Prefetched input
//! is never served to other workers.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use futures::future::join_all;
use reweave_scheduler::{Dependency, Digest, JobId, REQUEST_BYTES, StageId, agreed_digest};
use reweave_shuffle::Read;
use tokio_util::task::AbortOnDropHandle;

use crate::Worker;
use crate::client::FetchContext;
use crate::feed::Feed;
use crate::folder::is_disk_full;
use crate::gather::gather;
use crate::staging::{StagedRange, Staging};

/// One input of a prefetch. The fetching goes on for as long as any clone is kept.
#[derive(Clone)]
struct Prefetch {
    job: JobId,
    staging: Arc<Staging>,
    input: usize,
    _fetching: Arc<AbortOnDropHandle<()>>,
}

#[derive(Clone, Default)]
pub struct Prefetches(Vec<Prefetch>);

pub struct Input {
    /// The blocks of each of the task's reads.
    pub feeds: Vec<Feed>,
    /// The sum by which the scheduler checks that the attempt read the current version of every input.
    pub digest: Digest,
}

/// Some buckets of an input, and the prefetch that has them, if any has.
type Part<'a> = (Range<u32>, Option<&'a Prefetch>);

impl Prefetches {
    /// Begins to fetch whatever earlier prefetches lack of these inputs.
    pub fn start(
        &mut self,
        worker: &Arc<Worker>,
        context: FetchContext,
        inputs: &[Dependency],
        expected_bytes: Option<u64>,
    ) {
        let gaps = |input: &Dependency| {
            let gaps = self.cover(context.job, input).into_iter().filter(|(_, prefetch)| prefetch.is_none());
            gaps.map(|(buckets, _)| Dependency { buckets, ..input.clone() }).collect::<Vec<_>>()
        };
        let staging = Staging::new(inputs.iter().flat_map(gaps).collect(), true, expected_bytes);
        let segments: usize = staging.inputs.iter().map(|input| input.producers.len()).sum();
        let batch = expected_bytes.map_or(1, |bytes| REQUEST_BYTES * segments as u64 / bytes.max(1));
        self.fill(worker, context, staging, batch as usize);
    }

    /// Gives a new attempt the broadcasts that these prefetches lack: from the `others` that have them, or else newly begun.
    pub fn broadcasts<'a>(
        &self,
        worker: &Arc<Worker>,
        context: FetchContext,
        inputs: Vec<Dependency>,
        others: impl Iterator<Item = &'a Self> + Clone,
    ) -> Self {
        let mut shared = Self::default();
        for input in inputs {
            let is_same = |it: &&Prefetch| {
                it.job == context.job
                    && it.staging.inputs[it.input] == input
                    && !it.staging.buckets(it.input).is_empty()
            };
            if let Some(prefetch) = others.clone().flat_map(|other| &other.0).chain(&shared.0).find(is_same).cloned() {
                shared.0.push(prefetch);
            } else if self.cover(context.job, &input).iter().all(|(_, prefetch)| prefetch.is_none()) {
                shared.fill(worker, context, Staging::new(vec![input], false, None), 1);
            }
        }
        shared
    }

    pub fn and(&self, others: &Self) -> Self {
        Self([&self.0[..], &others.0].concat())
    }

    fn fill(&mut self, worker: &Arc<Worker>, context: FetchContext, staging: Arc<Staging>, batch: usize) {
        let (worker, filled) = (worker.clone(), staging.clone());
        let fetching = Arc::new(AbortOnDropHandle::new(tokio::spawn(async move {
            // A panic must not leave attempts waiting either.
            let mut failure = FailOnDrop(Some(&filled));
            match gather(&worker, context, &filled, batch).await {
                Ok(()) => failure.0 = None,
                Err(error) if is_disk_full(&error) => worker.folder.overflowed(),
                Err(error) => tracing::warn!("cannot keep prefetched input: {error}"),
            }
        })));
        let prefetch =
            |input| Prefetch { job: context.job, staging: staging.clone(), input, _fetching: fetching.clone() };
        self.0.extend((0..staging.inputs.len()).map(prefetch));
    }

    /// What is here or on its way. The rest is dropped, since a coordinator that is not told of it would never release it.
    pub fn take_inventory(&mut self) -> Vec<(JobId, Dependency)> {
        let mut inventory = Vec::new();
        self.0.retain(|Prefetch { job, staging, input, .. }| {
            let (ranges, whole) = (staging.buckets(*input), &staging.inputs[*input]);
            inventory
                .extend(ranges.iter().map(|buckets| (*job, Dependency { buckets: buckets.clone(), ..whole.clone() })));
            !ranges.is_empty()
        });
        inventory
    }

    pub fn retain(&mut self, is_wanted: impl Fn(JobId, StageId) -> bool) {
        self.0.retain(|prefetch| is_wanted(prefetch.job, prefetch.staging.inputs[prefetch.input].stage));
    }

    /// Gives up these buckets, and forgets the prefetches that then have none.
    pub fn release(&mut self, worker: &Worker, job: JobId, stage: StageId, buckets: Range<u32>) {
        self.0.retain(|Prefetch { job: own_job, staging, input, .. }| {
            let is_concerned = (*own_job, staging.inputs[*input].stage) == (job, stage);
            if is_concerned {
                staging.release(worker, *input, buckets.clone());
            }
            !is_concerned || !staging.buckets(*input).is_empty()
        });
    }

    /// What releasing them all would free on the disk.
    pub fn disk_bytes(&self) -> u64 {
        self.0.iter().map(|prefetch| prefetch.staging.disk_bytes(prefetch.input)).sum()
    }

    /// Divides an input's buckets, in order, into those that some prefetch has and those that none has.
    fn cover(&self, job: JobId, input: &Dependency) -> Vec<Part<'_>> {
        let has_the_producers = |prefetch: &&Prefetch| {
            let Dependency { stage, producers, .. } = &prefetch.staging.inputs[prefetch.input];
            (prefetch.job, *stage) == (job, input.stage)
                && producers.start <= input.producers.start
                && input.producers.end <= producers.end
        };
        let mut held = Vec::new();
        for prefetch in self.0.iter().filter(has_the_producers) {
            held.extend(prefetch.staging.buckets(prefetch.input).into_iter().map(|buckets| (buckets, prefetch)));
        }
        held.sort_by_key(|(buckets, _)| buckets.start);
        let (mut parts, mut next) = (Vec::new(), input.buckets.start);
        for (buckets, prefetch) in held {
            let useful = buckets.start.max(next)..buckets.end.min(input.buckets.end);
            if !useful.is_empty() {
                parts.extend((next < useful.start).then_some((next..useful.start, None)));
                next = useful.end;
                parts.push((useful, Some(prefetch)));
            }
        }
        parts.extend((next < input.buckets.end || parts.is_empty()).then_some((next..input.buckets.end, None)));
        parts
    }

    /// Gets all of an attempt's input. It fails only if this worker's own disk does.
    pub async fn input(self, worker: &Worker, context: FetchContext, reads: &[Read]) -> io::Result<Input> {
        match self.try_input(worker, context, reads).await? {
            Some(input) => Ok(input),
            None => Self::default().try_input(worker, context, reads).await?.ok_or_else(|| io::ErrorKind::Other.into()),
        }
    }

    /// Gets an attempt's input with the help of these prefetches. Returns `None` if one fails, or gives up a bucket
    /// meanwhile.
    async fn try_input(self, worker: &Worker, context: FetchContext, reads: &[Read]) -> io::Result<Option<Input>> {
        let input_of = |Read { stage, producers, buckets, .. }| Dependency { stage, producers, buckets };
        let inputs: Vec<Dependency> = reads.iter().cloned().map(input_of).collect();
        let parts: Vec<Vec<Part>> = inputs.iter().map(|input| self.cover(context.job, input)).collect();
        let gaps = inputs.iter().zip(&parts).flat_map(|(input, parts)| {
            let gaps = parts.iter().filter(|(_, prefetch)| prefetch.is_none());
            gaps.map(|(buckets, _)| Dependency { buckets: buckets.clone(), ..input.clone() })
        });
        let own = Staging::new(gaps.collect(), false, None);
        gather(worker, context, &own, 1).await?;

        let (mut own_inputs, mut all) = (0.., Input { feeds: Vec::new(), digest: 0 });
        for (input, parts) in inputs.iter().zip(parts) {
            let range = |(buckets, prefetch): Part| {
                let (staging, index) = match prefetch {
                    Some(prefetch) => (prefetch.staging.clone(), prefetch.input),
                    None => (own.clone(), own_inputs.next().expect("the range has no end")),
                };
                StagedRange { staging, input: index, buckets, producers: input.producers.clone() }
            };
            let ranges: Vec<StagedRange> = parts.into_iter().map(range).collect();
            let sums: Option<Vec<Digest>> =
                join_all(ranges.iter().map(StagedRange::wait_until_whole)).await.into_iter().collect();
            let Some(sums) = sums else { return Ok(None) };
            all.digest = all.digest.wrapping_add(agreed_digest(sums));
            let mut opened = Vec::new();
            for range in ranges {
                let Some(blocks) = range.open(worker).await? else { return Ok(None) };
                opened.push(blocks);
            }
            all.feeds.push(Feed::chain(opened));
        }
        Ok(Some(all))
    }
}

struct FailOnDrop<'a>(Option<&'a Staging>);

impl Drop for FailOnDrop<'_> {
    fn drop(&mut self) {
        self.0.inspect(|staging| staging.fail());
    }
}
