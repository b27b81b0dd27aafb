//! The staging area, where fetched input waits for its tasks: in memory while the budget lasts, and then in a scratch
//! file.
//!
//! Input arrives source by source, but tasks read it bucket by bucket. So blocks are sorted into buckets as they
//! arrive, and a spill writes each bucket's blocks together, as one *extent*. A task then needs a few large reads, and
//! not one for each producer.
//!
//! Invariant: a task reads its buckets in order, and each bucket's producers in order, whichever [`Staging`]s hold
//! them. So it gets the same rows in the same order, however they were fetched.
//!
//! Nothing ever waits for the budget, so an attempt that is stuck with much input cannot hold up another.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hasher};
use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use reweave_scheduler::{Dependency, Digest, input_term};
use reweave_shuffle::{Chain, Corrupt, Staged, extend_chain, verify};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio_util::sync::CancellationToken;

use crate::Worker;
use crate::feed::Feed;
use crate::folder::TempPath;
use crate::scratch::Scratch;

/// A bucket is left at its producers once it has this many times its expected size. It is probably a hot key, which
/// many workers will read in slices, and all of it might not fit on one disk.
const OVERSIZED: u64 = 8;
/// A spill bypasses the page cache only if it is at least this large. Smaller ones make extents too small to read
/// without it.
const MIN_UNCACHED_SPILL_BYTES: usize = 16 << 20;
/// An extent begins with an index that gives each entry's transfer, length and [`Chain`], as three `u32`s.
const INDEX_ENTRY_BYTES: usize = 12;

/// The number of one try at fetching a segment. If a try breaks off, its blocks stay where they are, and readers skip
/// them.
pub type Transfer = u32;

/// Some neighbouring blocks of one bucket, and the transfer that brought them.
type Entry = (Transfer, Bytes);

pub struct Staging {
    pub inputs: Vec<Dependency>,
    /// Whether it is kept for attempts that may be far in the future.
    is_prefetch: bool,
    /// For a prefetch that began before any attempt needed it, an estimate of its final size.
    expected_bytes: Option<u64>,
    max_bucket_bytes: u64,
    state: Mutex<State>,
    /// Changes when more segments are whole, or it has failed.
    pub progress: watch::Sender<()>,
    /// The fetching is [paced](crate::pace) until this is cancelled, which an attempt does when it waits.
    pub pacing: CancellationToken,
    /// This lock is held during a spill, so that only one runs at a time.
    spilling: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct State {
    /// For each transfer, the producer whose segment it brought. It is `None` until that segment is whole and verified.
    producers: Vec<Option<u32>>,
    /// For each input and each of its producers, the digest of the output that was fetched, once its segment is whole.
    digests: Vec<Vec<Option<Digest>>>,
    /// The blocks that have arrived, by input and bucket.
    buckets: BTreeMap<(usize, u32), Bucket>,
    /// The buckets that proved oversized, or were released.
    given_up: BTreeSet<(usize, u32)>,
    /// What has come into memory since the last spill began.
    unspilled_bytes: usize,
    scratch: Option<Arc<Scratch>>,
    /// Whether the worker's disk has failed to keep this input. New attempts then fetch it for themselves.
    has_failed: bool,
}

#[derive(Clone, Default)]
struct Bucket {
    bytes: u64,
    /// The extents are in the order in which their blocks arrived. The entries that are still in memory came later.
    on_disk: Vec<Extent>,
    in_memory: Vec<Entry>,
    /// Each attempt that may still read the extents holds a clone of this. Their disk space is freed only if none does.
    readers: Arc<()>,
}

#[derive(Clone, Copy)]
struct Extent {
    start: u64,
    entries: usize,
    /// The size of the extent, with its index.
    bytes: usize,
    index_hash: u64,
}

/// A chunk in memory, which counts against the budget until its last block has been spilled or dropped.
struct Counted {
    data: Vec<u8>,
    _permits: Vec<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Staging {
    pub fn new(inputs: Vec<Dependency>, is_prefetch: bool, expected_bytes: Option<u64>) -> Arc<Self> {
        let buckets: usize = inputs.iter().map(|input| input.buckets.len()).sum();
        let digests = inputs.iter().map(|input| vec![None; input.producers.len()]).collect();
        let pacing = CancellationToken::new();
        if expected_bytes.is_none() {
            pacing.cancel();
        }
        Arc::new(Self {
            inputs,
            is_prefetch,
            expected_bytes,
            max_bucket_bytes: expected_bytes.map_or(u64::MAX, |bytes| OVERSIZED * bytes / buckets.max(1) as u64),
            state: Mutex::new(State { digests, ..State::default() }),
            progress: watch::Sender::default(),
            pacing,
            spilling: Arc::default(),
        })
    }

    /// The buckets of an input that are here or on their way, which is all but those that were given up.
    pub fn buckets(&self, input: usize) -> Vec<Range<u32>> {
        let (state, all) = (self.state.lock(), &self.inputs[input].buckets);
        let given_up = state.given_up.range((input, 0)..(input + 1, 0)).map(|&(_, bucket)| bucket);
        let (mut ranges, mut start) = (Vec::new(), all.start);
        for end in given_up.chain([all.end]).filter(|_| !state.has_failed) {
            ranges.extend((start < end).then_some(start..end));
            start = end.saturating_add(1);
        }
        ranges
    }

    pub fn disk_bytes(&self, input: usize) -> u64 {
        let state = self.state.lock();
        let extents = state.buckets.range((input, 0)..(input + 1, 0)).flat_map(|(_, bucket)| &bucket.on_disk);
        extents.map(|extent| extent.bytes as u64).sum()
    }

    /// Gives up these buckets, and frees their memory and their part of the scratch file.
    pub fn release(&self, worker: &Worker, input: usize, buckets: Range<u32>) {
        let (all, mut state) = (&self.inputs[input].buckets, self.state.lock());
        let mut holes = Vec::new();
        for number in buckets.start.max(all.start)..buckets.end.min(all.end) {
            state.given_up.insert((input, number));
            let unread = state.buckets.remove(&(input, number)).filter(|it| Arc::strong_count(&it.readers) == 1);
            holes.extend(unread.into_iter().flat_map(|bucket| bucket.on_disk));
        }
        if let Some(scratch) = state.scratch.clone().filter(|_| !holes.is_empty()) {
            worker
                .folder
                .in_background(move || holes.iter().for_each(|extent| scratch.punch_hole(extent.start, extent.bytes)));
        }
        self.progress.send_replace(());
    }

    pub fn fail(&self) {
        self.state.lock().has_failed = true;
        self.progress.send_replace(());
    }

    pub fn begin_transfer(&self) -> Transfer {
        let producers = &mut self.state.lock().producers;
        producers.push(None);
        producers.len() as Transfer - 1
    }

    /// Records that the transfer has brought a whole segment. Only from now on are its blocks given to readers.
    pub fn end_transfer(&self, transfer: Transfer, input: usize, producer: u32, digest: Digest) {
        let mut state = self.state.lock();
        let earlier = state.digests[input][(producer - self.inputs[input].producers.start) as usize].replace(digest);
        assert!(earlier.is_none(), "the segment of producer {producer} was fetched twice");
        state.producers[transfer as usize] = Some(producer);
    }

    /// Counts a chunk that has this many entries against the budget. Returns the chunk, and whether the caller must
    /// spill once it has added the blocks.
    pub async fn admit(&self, worker: &Worker, data: Vec<u8>, entries: usize) -> (Bytes, bool) {
        let size = data.capacity() + entries * size_of::<Entry>();
        let budgets =
            [&worker.staging_bytes, &worker.prefetch_bytes].into_iter().take(1 + usize::from(self.is_prefetch));
        let reserve = || -> Option<Vec<_>> {
            budgets.clone().map(|budget| budget.clone().try_acquire_many_owned(size.try_into().ok()?).ok()).collect()
        };
        let mut permits = reserve();
        if permits.is_none() {
            // A spill that is under way will make room.
            drop(self.spilling.lock().await);
            permits = reserve();
        }
        let mut state = self.state.lock();
        state.unspilled_bytes += size;
        let must_spill = permits.is_none() || self.is_prefetch && state.unspilled_bytes >= worker.budget.spill_bytes;
        if must_spill {
            state.unspilled_bytes = 0;
        }
        (Bytes::from_owner(Counted { data, _permits: permits.unwrap_or_default() }), must_spill)
    }

    /// Adds verified blocks, each with its bucket.
    pub fn add(&self, transfer: Transfer, input: usize, blocks: impl Iterator<Item = (u32, Bytes)>) {
        let state = &mut *self.state.lock();
        for (number, blocks) in blocks {
            if state.given_up.contains(&(input, number)) {
                continue;
            }
            let bucket = state.buckets.entry((input, number)).or_default();
            bucket.bytes += blocks.len() as u64;
            bucket.in_memory.push((transfer, blocks));
            if bucket.bytes > self.max_bucket_bytes {
                state.given_up.insert((input, number));
            }
        }
    }

    /// Is called when all has been fetched. A large prefetch spills the rest too, since it may wait minutes for its
    /// tasks.
    pub async fn finish(self: &Arc<Self>, worker: &Worker) -> io::Result<()> {
        let is_large = self.is_prefetch && self.state.lock().scratch.is_some();
        if is_large { self.spill(worker).await } else { Ok(()) }
    }

    /// Moves what is in memory to the disk. It can be read meanwhile, and nothing is lost if the caller stops waiting.
    pub async fn spill(self: &Arc<Self>, worker: &Worker) -> io::Result<()> {
        let (spilling, staging) = (self.spilling.clone().lock_owned().await, self.clone());
        let temp = self.state.lock().scratch.is_none().then(|| worker.folder.temp_path("staged"));
        let is_uncached = self.expected_bytes > Some(worker.budget.prefetch_bytes as u64)
            && worker.budget.spill_bytes >= MIN_UNCACHED_SPILL_BYTES;
        worker.writers.run(move || staging.write_extents(temp, is_uncached).inspect(|()| drop(spilling))).await
    }

    fn write_extents(&self, new_temp: Option<TempPath>, is_uncached: bool) -> io::Result<()> {
        if let Some(temp) = new_temp {
            let scratch = Scratch::create(temp, is_uncached)?;
            self.state.lock().scratch = Some(Arc::new(scratch));
        }
        let (scratch, spilled): (_, Vec<_>) = {
            let state = self.state.lock();
            let filled = state.buckets.iter().filter(|(_, bucket)| !bucket.in_memory.is_empty());
            (state.scratch.clone(), filled.map(|(&key, bucket)| (key, bucket.in_memory.clone())).collect())
        };
        let scratch = scratch.expect("the first spill creates the file");
        let ((mut start, mut file), mut extents) = (scratch.append()?, Vec::new());
        for (_, entries) in &spilled {
            let mut index = Vec::new();
            for (transfer, blocks) in entries {
                let chain = extend_chain(0, blocks).map_err(io::Error::other)?;
                index.extend([*transfer, blocks.len() as u32, chain].into_iter().flat_map(u32::to_le_bytes));
            }
            file.write_all(&index)?;
            entries.iter().try_for_each(|(_, blocks)| file.write_all(blocks))?;
            let bytes = index.len() + entries.iter().map(|(_, blocks)| blocks.len()).sum::<usize>();
            extents.push(Extent { start, entries: entries.len(), bytes, index_hash: hash_of(&index) });
            start += bytes as u64;
        }
        file.flush()?;
        let mut state = self.state.lock();
        for ((key, _), extent) in spilled.iter().zip(extents) {
            // The bucket may have been released meanwhile. It cannot have been filled again, since a released one never
            // is.
            let Some(bucket) = state.buckets.get_mut(key) else { continue };
            bucket.in_memory = bucket.in_memory.split_off(extent.entries);
            bucket.on_disk.push(extent);
        }
        Ok(())
    }
}

fn hash_of(bytes: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(bytes);
    hasher.finish()
}

/// Some buckets and producers of one of a staging's inputs.
#[derive(Clone)]
pub struct StagedRange {
    pub staging: Arc<Staging>,
    pub input: usize,
    pub buckets: Range<u32>,
    pub producers: Range<u32>,
}

/// Blocks that are in memory, or where in the scratch file they are.
enum Stored {
    Memory(Bytes),
    Disk(Arc<Scratch>, u64, usize, Chain),
}

impl StagedRange {
    /// Waits until every producer's segment is whole, and returns the sum that proves which versions were read. Returns
    /// `None` if the staging has failed, or has given up one of the buckets.
    pub async fn wait_until_whole(&self) -> Option<Digest> {
        let Dependency { stage, producers: all, .. } = &self.staging.inputs[self.input];
        let (mut progress, mut lacking, mut sum) = (self.staging.progress.subscribe(), self.producers.clone(), 0u64);
        loop {
            {
                let state = self.staging.state.lock();
                if state.has_failed || state.given_up.range(self.keys()).next().is_some() {
                    return None;
                }
                let digest_of = |producer: u32| state.digests[self.input][(producer - all.start) as usize];
                while let Some(digest) = lacking.clone().next().and_then(digest_of) {
                    sum = sum.wrapping_add(input_term(*stage, lacking.start, digest));
                    lacking.start += 1;
                }
            }
            if lacking.is_empty() {
                return Some(sum);
            }
            self.staging.pacing.cancel();
            progress.changed().await.expect("the staging has the sender");
        }
    }

    fn keys(&self) -> Range<(usize, u32)> {
        (self.input, self.buckets.start)..(self.input, self.buckets.end)
    }

    /// The blocks in the order that tasks read them. If the budget allows, they are read off the disk now, while
    /// another task has the slot. Otherwise the task reads them as it goes. It is `None` if a bucket was given up.
    pub async fn open(self, worker: &Worker) -> io::Result<Option<Feed>> {
        let buckets: Vec<Bucket> = {
            let state = self.staging.state.lock();
            if state.given_up.range(self.keys()).next().is_some() {
                return Ok(None);
            }
            state.buckets.range(self.keys()).map(|(_, bucket)| bucket.clone()).collect()
        };
        let readers: Vec<Arc<()>> = buckets.iter().map(|bucket| bucket.readers.clone()).collect();
        let on_disk: usize = buckets.iter().flat_map(|bucket| &bucket.on_disk).map(|extent| extent.bytes).sum();
        let most_bytes = buckets.iter().map(|bucket| bucket.bytes).sum();
        let permit = u32::try_from(on_disk).ok().filter(|&bytes| bytes > 0);
        let permit = permit.and_then(|bytes| worker.staging_bytes.clone().try_acquire_many_owned(bytes).ok());
        let (is_loaded_now, staging) = (permit.is_some(), self.staging.clone());
        // A task has memory to spare for one ordinary bucket, still compressed. A larger one is read a few blocks at a
        // time.
        let max_bytes = if is_loaded_now { u64::MAX } else { worker.budget.slot_memory / 32 };
        let blocks = buckets.into_iter().flat_map(move |bucket| {
            let reads_whole_extents = bucket.bytes <= max_bytes;
            match self.in_producer_order(bucket, reads_whole_extents) {
                Ok(stored) => Box::new(stored.into_iter().map(Stored::load)) as Staged,
                Err(error) => Box::new(std::iter::once(Err(error))),
            }
        });
        let blocks = blocks.inspect(move |blocks| {
            let _keeps_the_extents = &readers;
            if blocks.is_err() {
                staging.fail();
            }
        });
        if !is_loaded_now {
            return Ok(Some(Feed::new(Box::new(blocks), most_bytes, on_disk == 0)));
        }
        let blocks: Vec<Bytes> = worker.writers.run(move || blocks.collect()).await?;
        let blocks = blocks.into_iter().map(move |blocks| {
            let _counted_until_dropped = &permit;
            Ok(blocks)
        });
        Ok(Some(Feed::new(Box::new(blocks), most_bytes, true)))
    }

    fn in_producer_order(&self, bucket: Bucket, reads_whole_extents: bool) -> io::Result<Vec<Stored>> {
        let mut entries = Vec::new();
        for extent in &bucket.on_disk {
            let scratch = self.staging.state.lock().scratch.clone().expect("an extent is in the scratch file");
            let mut offset = extent.entries * INDEX_ENTRY_BYTES;
            let bytes = scratch.read(extent.start, if reads_whole_extents { extent.bytes } else { offset })?;
            if hash_of(&bytes[..offset]) != extent.index_hash {
                return Err(io::Error::other(Corrupt));
            }
            for entry in bytes[..offset].as_chunks::<4>().0.as_chunks::<3>().0 {
                let [transfer, length, chain] = entry.map(u32::from_le_bytes);
                let stored = match reads_whole_extents {
                    true => Stored::Memory(verified(bytes.slice(offset..offset + length as usize), chain)?),
                    false => Stored::Disk(scratch.clone(), extent.start + offset as u64, length as usize, chain),
                };
                entries.push((transfer, stored));
                offset += length as usize;
            }
        }
        entries.extend(bucket.in_memory.into_iter().map(|(transfer, blocks)| (transfer, Stored::Memory(blocks))));

        let state = self.staging.state.lock();
        let wanted = |transfer: Transfer| state.producers[transfer as usize].filter(|it| self.producers.contains(it));
        let mut entries: Vec<_> = entries.into_iter().filter_map(|(it, stored)| Some((wanted(it)?, stored))).collect();
        drop(state);
        // The sort is stable, so the blocks of one producer stay in order.
        entries.sort_by_key(|(producer, _)| *producer);
        Ok(entries.into_iter().map(|(_, stored)| stored).collect())
    }
}

impl Stored {
    /// Returns the blocks. It may block on the disk.
    fn load(self) -> io::Result<Bytes> {
        match self {
            Self::Memory(blocks) => Ok(blocks),
            Self::Disk(scratch, start, length, chain) => verified(scratch.read(start, length)?, chain),
        }
    }
}

/// The blocks were sound when they were written, but our own disk can damage them as well as the source's can.
fn verified(blocks: Bytes, chain: Chain) -> io::Result<Bytes> {
    let is_sound = verify(&blocks).and_then(|()| extend_chain(0, &blocks)) == Ok(chain);
    if is_sound { Ok(blocks) } else { Err(io::Error::other(Corrupt)) }
}
