//! Finds out whether the store or the reader is at fault, when a saved output cannot be read.
//!
//! A reader's own keys, mount or link may be wrong, so a few other workers are asked to read that output. That takes no slot,
//! so a busy worker answers as soon as an idle one. If one of them can, the reader's tasks move. If none can, all that this
//! reader has reported is redone.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use crate::backoff::Backoff;
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::{Attempt, Reachability};
use crate::{attempts, homes, overflow, retries};

/// Workers that were started together may share a fault.
const WITNESSES: usize = 4;

#[derive(Default)]
pub(crate) struct Doubts {
    /// What each reader has not got, in the order in which they first said so.
    reports: VecDeque<(WorkerId, BTreeSet<TaskId>)>,
    /// It is for the first of those readers.
    check: Option<Check>,
    /// The readers that were at fault before. They are the last to be asked.
    refuted: BTreeSet<WorkerId>,
}

struct Check {
    output: TaskId,
    /// Those that have yet to answer.
    witnesses: Vec<WorkerId>,
    due: Millis,
}

impl Doubts {
    pub fn handle_report(&mut self, state: &mut State, reader: WorkerId, output: TaskId) {
        match self.reports.iter_mut().find(|(id, _)| *id == reader) {
            Some((_, outputs)) => _ = outputs.insert(output),
            None => self.reports.push_back((reader, [output].into())),
        }
        self.advance(state);
    }

    pub fn handle_answer(
        &mut self,
        state: &mut State,
        backoff: &mut Backoff,
        id: WorkerId,
        of: TaskId,
        is_sound: bool,
    ) {
        let Some(check) = self.check.as_mut().filter(|it| it.output == of && it.witnesses.contains(&id)) else {
            return;
        };
        check.witnesses.retain(|&other| other != id);
        if is_sound {
            let (reader, outputs) = self.close(state);
            self.refuted.retain(|other| *other != id && state.workers.contains_key(other));
            self.refuted.insert(reader);
            do_without(state, backoff, reader, outputs);
        }
        self.advance(state);
    }

    /// Believes the readers whose check is over and has not refuted them, until one has witnesses to wait for.
    pub fn advance(&mut self, state: &mut State) {
        while !self.reports.is_empty() {
            let check = self.check.take().or_else(|| self.begin_check(state));
            let answers =
                |&id: &WorkerId| state.is_connected(id) && state.reachability(id) != Reachability::Unreachable;
            self.check = check.filter(|it| state.now < it.due && it.witnesses.iter().any(answers));
            if self.check.is_some() {
                return;
            }
            self.close(state).1.into_iter().for_each(|output| overflow::handle_lost_output(state, output));
        }
    }

    fn begin_check(&self, state: &mut State) -> Option<Check> {
        let (reader, outputs) = self.reports.front()?;
        let output = *outputs.iter().find(|&&it| is_saved(state, it))?;
        let Product { digest, bytes, .. } = state.task(output).product?;
        let mut witnesses = state.workers_where(|it| it.liveness.is_connected && !it.is_leaving());
        witnesses.retain(|id| id != reader && state.reachability(*id) != Reachability::Unreachable);
        witnesses.sort_by_key(|id| {
            let has_reported = self.reports.iter().any(|(other, _)| other == id);
            (self.refuted.contains(id), has_reported, Reverse(state.workers[id].saves.last_success))
        });
        witnesses.truncate(WITNESSES);
        witnesses.iter().for_each(|&id| state.order(id, Order::CheckSaved(output, Saved { digest, bytes })));
        Some(Check { output, witnesses, due: state.now + state.config.holdup_ms() })
    }

    /// Returns the first reader, and what is still saved of its outputs.
    fn close(&mut self, state: &State) -> (WorkerId, BTreeSet<TaskId>) {
        self.check = None;
        let (reader, mut outputs) = self.reports.pop_front().expect("a check is of a report");
        outputs.retain(|&it| is_saved(state, it));
        (reader, outputs)
    }
}

fn is_saved(state: &State, output: TaskId) -> bool {
    state.find_task(output).is_some_and(|task| task.is_saved)
}

/// Takes back what waits on the worker for these outputs, and lets it look again for the sake of later tasks.
fn do_without(state: &mut State, backoff: &mut Backoff, worker: WorkerId, outputs: BTreeSet<TaskId>) {
    if !state.workers.contains_key(&worker) {
        return;
    }
    let waits = |it: &Attempt| {
        let job = it.id.task.job;
        let names_one = |&Dependency { stage, ref producers, .. }: &Dependency| {
            let [start, end] = [producers.start, producers.end].map(|index| TaskId { job, stage, index });
            outputs.range(start..end).next().is_some()
        };
        !it.has_started() && !it.is_ready && state.shape(it.id.task).dependencies.iter().any(names_one)
    };
    let waiting: Vec<Attempt> = state.attempts_on(worker).into_iter().filter(waits).collect();
    // The sound workers may be busy for hours. A task that has waited for them in vain has its input redone.
    let has_come_back = |it: &Attempt| {
        let failures = &state.task(it.id.task).failures;
        failures.held_up_on.contains(&worker) && state.now >= failures.last_setback + state.config.holdup_ms()
    };
    // A witness may be wrong too, and once each has failed as a reader, nobody is left to move to.
    let has_failed_everywhere = |it: &Attempt| {
        let tried = &state.task(it.id.task).failures.held_up_on;
        let mut others = state.workers.iter().filter(|(_, it)| it.liveness.is_connected && !it.is_leaving());
        others.all(|(id, _)| *id == worker || tried.contains(id))
    };
    if waiting.iter().any(|it| has_come_back(it) || has_failed_everywhere(it)) {
        return outputs.into_iter().for_each(|output| overflow::handle_lost_output(state, output));
    }
    for attempt in waiting {
        retries::note_holdup(state, attempt);
        attempts::withdraw(state, attempt);
        backoff.count_failure(state, worker);
    }
    homes::release_worker(state, worker);
    outputs.into_iter().for_each(|output| state.stage_mut(output).locations.repeat(output.index));
}
