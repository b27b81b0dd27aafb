//! How a modelled worker fetches the buckets that it is the home of, and how its attempts then use them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use reweave_scheduler::*;

use crate::locations::{Changes, Want};
use crate::machines::Gathering;
use crate::world::World;

/// Shared with the attempts that read it, which keep it going even after it is released.
pub type SharedPrefetch = Rc<RefCell<Prefetch>>;

pub struct Prefetch {
    pub job: JobId,
    pub input: Dependency,
    pub is_released: bool,
    pub gathering: Gathering,
    /// The producers whose location has not been given yet, and how many they are.
    is_unlocated: Vec<bool>,
    unlocated: usize,
    /// For each source, the outputs that are still too few to be worth a request.
    batches: BTreeMap<WorkerId, Vec<u32>>,
}

impl Prefetch {
    pub fn is_complete(&self, now: Millis) -> bool {
        self.unlocated == 0 && self.gathering.is_complete(now)
    }
}

impl World<'_> {
    pub fn prefetch(&mut self, id: WorkerId, job: JobId, inputs: &[Dependency], is_early: bool) {
        let mut is_first = true;
        for input in inputs {
            for buckets in self.cover(id, job, input).1 {
                let stage = self.setup.stage(TaskId { job, stage: input.stage, index: 0 });
                let work = &stage.work[input.producers.start as usize..input.producers.end as usize];
                let written: u64 = work.iter().map(|work| work.output_bytes).sum();
                let bytes = written * buckets.len() as u64 / u64::from(stage.shape.buckets.max(1));
                let input = Dependency { buckets, ..input.clone() };
                let mut wants = self.wants(id, job, &input);
                let (mut is_unlocated, mut unlocated) = (vec![false; if is_early { work.len() } else { 0 }], 0);
                for want in wants.extract_if(.., |want| is_early && want.source.is_none()) {
                    want.producers().iter().for_each(|&producer| is_unlocated[producer as usize] = true);
                    unlocated += want.part.len();
                }
                let segment_bytes = bytes / work.len().max(1) as u64;
                // All the inputs of one order share their requests.
                let requests = if std::mem::take(&mut is_first) { wants.len() } else { 0 };
                let due = self.transfer(id, bytes - segment_bytes * unlocated as u64, requests, true);
                let (gathering, batches) = (Gathering { due, wants, segment_bytes, digest: 0 }, BTreeMap::new());
                let prefetch = Prefetch { job, input, is_released: false, gathering, is_unlocated, unlocated, batches };
                self.worker(id).prefetches.push(Rc::new(RefCell::new(prefetch)));
            }
        }
    }

    /// The prefetches that hold a part of this input, and the buckets that none of them holds.
    pub fn cover(&self, id: WorkerId, job: JobId, input: &Dependency) -> (Vec<SharedPrefetch>, Vec<Range<u32>>) {
        let overlaps = |prefetch: &&SharedPrefetch| {
            let Prefetch { job: own_job, input: own, is_released, .. } = &*prefetch.borrow();
            (*own_job, own.stage, &own.producers, *is_released) == (job, input.stage, &input.producers, false)
                && own.buckets.start.max(input.buckets.start) < own.buckets.end.min(input.buckets.end)
        };
        let mut parts: Vec<SharedPrefetch> =
            self.workers[id as usize].prefetches.iter().filter(overlaps).cloned().collect();
        parts.sort_by_key(|part| part.borrow().input.buckets.start);
        let (mut gaps, mut next) = (Vec::new(), input.buckets.start);
        for buckets in parts.iter().map(|part| part.borrow().input.buckets.clone()) {
            gaps.push(next..buckets.start);
            next = buckets.end;
        }
        gaps.push(next..input.buckets.end);
        gaps.retain(|gap| !gap.is_empty());
        (parts, gaps)
    }

    pub fn release(&mut self, id: WorkerId, is_unwanted: impl Fn(&Prefetch) -> bool) {
        for prefetch in &self.worker(id).prefetches {
            let mut prefetch = prefetch.borrow_mut();
            prefetch.is_released |= is_unwanted(&prefetch);
        }
        self.worker(id).prefetches.retain(|prefetch| !prefetch.borrow().is_released || Rc::strong_count(prefetch) > 1);
    }

    /// Asks each source for its new outputs once they are worth a request, as the real worker does.
    pub fn relocate_prefetches(&mut self, id: WorkerId, job: JobId, stage: StageId, changes: &Changes) {
        for prefetch in self.worker(id).prefetches.clone() {
            let prefetch = &mut *prefetch.borrow_mut();
            if (prefetch.job, prefetch.input.stage) != (job, stage) {
                continue;
            }
            let mut some_moved = false;
            for &(producer, source) in changes.iter() {
                match (source, prefetch.is_unlocated.get_mut(producer as usize)) {
                    (Some(source), Some(is_unlocated)) if *is_unlocated => {
                        (*is_unlocated, prefetch.unlocated) = (false, prefetch.unlocated - 1);
                        prefetch.batches.entry(source).or_default().push(producer);
                    }
                    (None, Some(true)) => {}
                    _ => some_moved = true,
                }
            }
            let worth_a_request = (REQUEST_BYTES / prefetch.gathering.segment_bytes.max(1)) as usize;
            let batch = worth_a_request.min(1 + prefetch.unlocated / self.setup.workers as usize);
            let has_moved = |producer: &u32| changes.binary_search_by_key(producer, |change| change.0).is_ok();
            let is_due = |_: &WorkerId, producers: &mut Vec<u32>| {
                producers.len() >= batch || some_moved && producers.iter().any(has_moved)
            };
            for (source, mut producers) in prefetch.batches.extract_if(.., is_due) {
                producers.sort_unstable();
                let due = self.transfer(id, prefetch.gathering.segment_bytes * producers.len() as u64, 1, true);
                prefetch.gathering.due = prefetch.gathering.due.max(due);
                prefetch.gathering.wants.push(Want::whole(stage, Some(source), producers.into()));
            }
            if some_moved {
                prefetch.gathering.relocate(stage, changes);
            }
        }
    }
}
