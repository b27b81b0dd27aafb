//! Finds the workers that are *late*: paused, or behind a link that has stalled, at this very moment.
//!
//! Of hundreds of workers some always are, each for a few seconds. That is too short for any verdict, but a stage that
//! needs them all waits for the last. So lateness is only a price, and redoes nothing. A worker that has been late for
//! some time is expected to stay so for as long again, and from that it follows that:
//!
//! - readers are sent to another copy of its outputs, if there is one;
//! - it is the last to be offered a task, and those that it has not started move to workers that would finish them sooner;
//! - no task moves away from its input for less than the wait for that input's late holders;
//! - while any worker is late, a stage fetches its input in one round, since each round waits for the last of them;
//! - then, and for some seconds after a pause, the outputs of a small stage are copied.
//!
//! A task that has started stays where it is, because a stall must rerun nothing.

use std::collections::{BTreeMap, BTreeSet};

use crate::config::{HEARTBEAT_MS, MOST_OVERDUE_SOURCES};
use crate::state::State;
use crate::vocabulary::*;

/// In a small cluster with frequent pauses, often nobody is late just now.
const REMEMBERED_MS: Millis = 10_000;

pub(crate) fn handle_check(state: &mut State) {
    let mut late = stalled_links(state);
    late.extend(state.workers_where(|it| it.is_quiet(state.now)));
    // A worker that has no connection goes on with its tasks, and nobody is late beside most of the others.
    let is_common = late.len() * 2 > state.workers.len();
    late.retain(|&id| state.is_connected(id) && !is_common);
    // A link that has stalled may be broken for good, which says nothing of the other workers.
    if late.iter().any(|id| state.workers[id].is_quiet(state.now)) {
        state.expects_lateness_until = state.now + REMEMBERED_MS;
    }
    let known: BTreeSet<WorkerId> = state.late_since.keys().copied().collect();
    for &id in late.symmetric_difference(&known) {
        set(state, id, late.contains(&id));
    }
}

/// The ends of overdue fetches that move no bytes at all. That is the source, unless its reader waits for many others too.
fn stalled_links(state: &State) -> BTreeSet<WorkerId> {
    let talks = |id: &WorkerId| state.workers.get(id).is_some_and(|it| !it.is_quiet(state.now));
    let heartbeat = |id: &WorkerId| &state.workers[id].vitals.heartbeat;
    let waits = |&reader| heartbeat(&reader).overdue_sources.iter().copied().filter(talks).map(move |it| (reader, it));
    let waits: Vec<(WorkerId, WorkerId)> = state.workers.keys().filter(|id| talks(id)).flat_map(waits).collect();
    let mut counts = BTreeMap::<WorkerId, usize>::new();
    waits.iter().flat_map(|&(reader, source)| [reader, source]).for_each(|end| *counts.entry(end).or_default() += 1);
    let ends =
        waits.iter().map(
            |&(reader, source)| {
                if counts[&reader] > counts[&source].max(MOST_OVERDUE_SOURCES / 2) { reader } else { source }
            },
        );
    ends.filter(|end| heartbeat(end).transferred_bytes == 0).collect()
}

pub(crate) fn set(state: &mut State, id: WorkerId, is_late: bool) {
    // It takes about a heartbeat to show.
    let was_late = match is_late {
        true => state.late_since.insert(id, state.now.saturating_sub(HEARTBEAT_MS)),
        false => state.late_since.remove(&id),
    };
    if let Some(worker) = state.workers.get(&id).filter(|_| was_late.is_some() != is_late) {
        let copied: Vec<_> = worker.outputs.iter().filter(|&&it| state.task(it).holders.len() > 1).collect();
        state.stale_tasks.extend(copied);
        state.stale_workers.insert(id);
    }
}

impl State {
    /// Whether a worker is late, or one has paused so recently that the next is likely to soon.
    pub fn expects_lateness(&self) -> bool {
        !self.late_since.is_empty() || self.now < self.expects_lateness_until
    }

    pub fn is_late(&self, worker: WorkerId) -> bool {
        self.late_since.contains_key(&worker)
    }

    /// For how much longer the worker is expected to be late.
    pub fn late_ms(&self, worker: WorkerId) -> Millis {
        self.late_since.get(&worker).map_or(0, |since| self.now - since)
    }

    /// For how long a worker that began to fetch the task's input now would wait for late holders.
    pub fn late_input_ms(&self, task: TaskId) -> Millis {
        let wait_ms = |&Dependency { stage, ref producers, .. }: &Dependency| {
            let [start, end] = [producers.start, producers.end].map(|index| TaskId { stage, index, ..task });
            let locations = &self.stage(start).locations;
            // Hundreds of workers may be late at once, and a narrow input has only a few holders.
            if producers.len() <= self.late_since.len() {
                let holders = producers.clone().filter_map(|producer| locations.get(producer));
                return holders.map(|holder| self.late_ms(holder)).max().unwrap_or(0);
            }
            let serves = |holder: &WorkerId| {
                self.count_look();
                let mut held = self.workers.get(holder).into_iter().flat_map(|it| it.outputs.range(start..end));
                held.any(|output| locations.get(output.index) == Some(*holder))
            };
            self.late_since.iter().fold(0, |longest_ms, (holder, since)| {
                let ms = self.now - since;
                if ms > longest_ms && serves(holder) { ms } else { longest_ms }
            })
        };
        let inputs = self.shape(task).dependencies.iter().filter(|_| !self.late_since.is_empty());
        inputs.map(wait_ms).max().unwrap_or(0)
    }
}
