//! The job log: one sequence of create-if-absent slots, which is also the lock that makes a coordinator the active one.
//!
//! Whoever writes the next slot is active. A successor writes a *claim* there, so the old holder's next write fails
//! and it learns that it was fenced. Every slot names a *floor*, below which no live job has records, or else a
//! [`Snapshot`] has them. Slots below the floor are deleted, except claims: a holder may sleep for any length of time,
//! and must still hit its fence.
//!
//! A slot that is missing or fails its checksum is a *gap*. It does not stop the slots after it from being read.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use reweave_protocol::control::Term;
use reweave_storage::Slots;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use twox_hash::XxHash3_64;

use crate::holder::Holder;
use crate::snapshot::Snapshot;

/// An idle holder writes an empty slot this often.
pub const LEASE_INTERVAL: Duration = Duration::from_millis(1500);
/// A standby takes over once it has seen no new slot for this long.
pub const TAKEOVER_AFTER: Duration = Duration::from_secs(6);
/// A holder whose write takes this long has probably been replaced, and must let its workers go.
const WRITE_TIMEOUT: Duration = Duration::from_secs(12);
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
/// A larger batch is spread over several slots, so that standbys see progress while it is written.
const SLOT_BYTES: usize = 4 << 20;
/// The newest slots outlive the floor, so that a listing made during deletions still finds some.
const SLOTS_SPARED: u64 = 32;
const PARALLEL_REQUESTS: usize = 64;
/// Changes whenever an older coordinator's records can no longer be read.
const FORMAT: u32 = 4;

#[derive(Clone, Serialize, Deserialize)]
struct Slot {
    format: u32,
    log: u64,
    holder: Holder,
    floor: u64,
    /// It ends at the floor.
    snapshot: Option<Snapshot>,
    content: Content,
}

#[derive(Clone, Serialize, Deserialize)]
enum Content {
    /// The number makes two claims differ, so that each claimant can tell whose was stored.
    Claim(u64),
    /// Some of a batch. A batch without its last part was never acted on, and is ignored.
    Part { bytes: Bytes, last: bool },
}

#[derive(Debug, thiserror::Error)]
#[error("slot {0} of the job log is from another version of Reweave")]
pub struct Unreadable(pub u64);

#[derive(Debug, thiserror::Error)]
#[error("another coordinator has taken over")]
pub struct Fenced;

/// The slot that a batch starts in, and its bytes. A gap has none.
pub type StoredBatch = (u64, Option<Vec<u8>>);

/// The right to append, until somebody else claims it.
pub struct Log {
    slots: Arc<Slots>,
    header: Slot,
    epoch: u64,
    next: u64,
    /// The slots that are still to be discarded. Those below `epoch` were left by earlier holders.
    stored: BTreeSet<u64>,
}

impl Log {
    /// Waits as a standby until the holder is gone or silent, then takes its place. A coordinator that has just been
    /// fenced passes `patient`, and believes a refusal only after it has seen that port open: two that each think the
    /// other gone must not take turns for ever.
    pub async fn acquire(slots: Arc<Slots>, me: Holder, mut patient: bool) -> Result<Log> {
        loop {
            let stored = slots.list().await?;
            let (mut last, mut newest) = (stored.last().copied(), None);
            for &number in stored.iter().rev() {
                newest = read(&slots, number).await?;
                if newest.is_some() {
                    break;
                }
            }
            let (Some(last), Some(slot)) = (last.as_mut(), newest.as_mut()) else {
                let first = last.map_or(0, |last| last + 1);
                match Self::claim(&slots, first, &me, rand::random(), first, None).await? {
                    Some(log) => return Ok(log),
                    None => continue,
                }
            };
            // A long job leaves too many slots to list them each time. Listing again mends any wrong turn from here.
            let mut since = Instant::now();
            while let Some(bytes) = slots.get(*last).await? {
                // The holder and the floor of an earlier slot can stand in for those of a damaged one.
                if let Some(newer) = decode(*last, &bytes)? {
                    *slot = newer;
                }
                let listens = slot.holder.listens(&me).await;
                patient &= listens != Some(true);
                if since.elapsed() >= TAKEOVER_AFTER || (!patient && listens == Some(false)) {
                    match Self::claim(&slots, *last + 1, &me, slot.log, slot.floor, slot.snapshot).await? {
                        Some(log) => return Ok(log),
                        None => break,
                    }
                }
                sleep(WATCH_INTERVAL).await;
                let newest = skip_ahead(&slots, *last).await?;
                if newest > *last {
                    (*last, since) = (newest, Instant::now());
                }
            }
        }
    }

    async fn claim(
        slots: &Arc<Slots>,
        number: u64,
        me: &Holder,
        log: u64,
        floor: u64,
        snapshot: Option<Snapshot>,
    ) -> Result<Option<Log>> {
        let header =
            Slot { format: FORMAT, log, holder: me.clone(), floor, snapshot, content: Content::Claim(rand::random()) };
        if !slots.create(number, encode(&header)?).await? {
            return Ok(None);
        }
        // A claimant that slept may have filled a slot that was written and deleted meanwhile. Then there are later ones.
        let mut stored: BTreeSet<u64> = slots.list().await?.into_iter().collect();
        let is_last = stored.pop_last() == Some(number);
        Ok(is_last.then_some(Log { slots: slots.clone(), header, epoch: number, next: number + 1, stored }))
    }

    pub fn term(&self) -> Term {
        Term { log: self.header.log, epoch: self.epoch }
    }

    /// The slots that a successor would read, after the snapshot.
    pub fn span(&self) -> Range<u64> {
        self.header.floor..self.next
    }

    pub fn snapshot(&self) -> Option<Snapshot> {
        self.header.snapshot
    }

    /// From the next append on, the snapshot stands for the slots before its end, unless the floor has passed them.
    pub fn use_snapshot(&mut self, snapshot: Snapshot) {
        if snapshot.end > self.header.floor {
            (self.header.floor, self.header.snapshot) = (snapshot.end, Some(snapshot));
        }
    }

    /// Every batch from the floor until now.
    pub fn history(&self) -> impl Stream<Item = Result<StoredBatch>> + use<> {
        let slots = self.slots.clone();
        let mut batch: Option<(u64, Vec<u8>)> = None;
        stream::iter(self.span())
            .map(move |number| {
                let slots = slots.clone();
                async move { Ok((number, read(&slots, number).await?)) }
            })
            .buffered(PARALLEL_REQUESTS)
            .try_filter_map(move |(number, slot)| {
                let whole = match slot.map(|slot| slot.content) {
                    None => Some((batch.take().map_or(number, |(first, _)| first), None)),
                    Some(Content::Claim(_)) => batch.take().and(None),
                    Some(Content::Part { bytes, last }) => {
                        batch.get_or_insert((number, Vec::new())).1.extend_from_slice(&bytes);
                        batch.take_if(|_| last).map(|(first, bytes)| (first, Some(bytes)))
                    }
                };
                std::future::ready(Ok(whole))
            })
    }

    /// Makes a batch durable, and returns the slot that it starts in. An empty batch renews the lease.
    ///
    /// `oldest_needed` is where the records of the oldest unfinished job start, if there is one. After an error the
    /// batch may or may not be in the log, and the caller must stop acting as the coordinator.
    pub async fn append(&mut self, mut batch: Bytes, oldest_needed: Option<u64>) -> Result<u64> {
        let first = self.next;
        let floor = oldest_needed.unwrap_or(first);
        if floor >= self.header.floor {
            (self.header.floor, self.header.snapshot) = (floor, None);
        }
        loop {
            let bytes = batch.split_to(batch.len().min(SLOT_BYTES));
            let slot = Slot { content: Content::Part { bytes, last: batch.is_empty() }, ..self.header.clone() };
            let write = self.slots.create(self.next, encode(&slot)?);
            let ours = timeout(WRITE_TIMEOUT, write).await.context("the job log's storage does not answer")??;
            ensure!(ours, Fenced);
            self.stored.insert(self.next);
            self.next += 1;
            if batch.is_empty() {
                self.discard_old_slots();
                return Ok(first);
            }
        }
    }

    /// Deletes in the background. Whatever is missed is inherited by the next holder.
    fn discard_old_slots(&mut self) {
        let limit = self.header.floor.min(self.next.saturating_sub(SLOTS_SPARED));
        let kept = self.stored.split_off(&limit);
        let (old, slots, epoch) = (std::mem::replace(&mut self.stored, kept), self.slots.clone(), self.epoch);
        tokio::spawn(async move {
            let is_part =
                async |n| matches!(read(&slots, n).await, Ok(Some(Slot { content: Content::Part { .. }, .. })));
            let delete = async |number| {
                if number > epoch || is_part(number).await {
                    let _ = slots.delete(number).await;
                }
            };
            stream::iter(old).for_each_concurrent(4, delete).await
        });
    }
}

/// The last of the taken slots that follow `taken`, found by doubling the step and then halving it.
async fn skip_ahead(slots: &Slots, mut taken: u64) -> Result<u64> {
    let mut step = 1;
    while slots.get(taken + step).await?.is_some() {
        (taken, step) = (taken + step, step * 2);
    }
    while step > 1 {
        step /= 2;
        if slots.get(taken + step).await?.is_some() {
            taken += step;
        }
    }
    Ok(taken)
}

/// Gives `None` if the slot is missing or damaged.
async fn read(slots: &Slots, number: u64) -> Result<Option<Slot>> {
    slots.get(number).await?.map_or(Ok(None), |bytes| decode(number, &bytes))
}

fn encode(slot: &Slot) -> Result<Bytes> {
    let mut bytes = postcard::to_stdvec(slot)?;
    bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
    Ok(bytes.into())
}

/// Another version's slots are an error, since taking them for damage would forget every live job.
fn decode(number: u64, bytes: &[u8]) -> Result<Option<Slot>> {
    let intact = bytes.split_last_chunk().filter(|(body, sum)| XxHash3_64::oneshot(body).to_le_bytes() == **sum);
    // Format 2 had no checksum, and this layout.
    let is_format_2 = || matches!(postcard::from_bytes::<(u32, u64, Holder, u64, Content)>(bytes), Ok((2, ..)));
    match intact.map(|(body, _)| postcard::from_bytes::<Slot>(body)) {
        Some(Ok(slot)) if slot.format == FORMAT => Ok(Some(slot)),
        None if !is_format_2() => Ok(None),
        _ => Err(Unreadable(number).into()),
    }
}

#[cfg(test)]
mod tests;
