//! How a modelled worker finds and reads its input.
//!
//! A reader knows only the locations that its worker was told, and gets only what is really on the source's disk.

use std::collections::BTreeMap;
use std::rc::Rc;

use reweave_scheduler::*;

use crate::locations::{Changes, Want, group};
use crate::machines::Death;
use crate::world::World;

/// How long a fetch hangs before the worker reports its source.
const REPORT_AFTER_MS: Millis = 2_000;

impl World<'_> {
    pub fn wants(&mut self, id: WorkerId, task: TaskId) -> Vec<Want> {
        let mut wants = Vec::new();
        for Dependency { stage, producers: range } in &self.setup.shape(task).dependencies {
            let Some(&table) = self.worker(id).tables.get(&(task.job, *stage)) else {
                self.oracle.broken = Some(format!("protocol: {task:?} came before the locations of stage {stage}"));
                break;
            };
            let count = self.setup.stage(TaskId { stage: *stage, ..task }).work.len();
            for (&source, producers) in self.tables.by_source(table, count) {
                let position = |bound: u32| producers.partition_point(|&producer| producer < bound);
                let part = position(range.start)..position(range.end);
                if !part.is_empty() {
                    wants.push(Want { stage: *stage, source, producers: producers.clone(), part });
                }
            }
        }
        wants
    }

    pub fn relocate(&mut self, id: WorkerId, job: JobId, stage: StageId, changes: Changes) {
        let worker = &mut self.workers[id as usize];
        let table = self.tables.extend(worker.tables.get(&(job, stage)).copied(), changes.clone());
        worker.tables.insert((job, stage), table);
        for (_, attempt) in worker.attempts.iter_mut().filter(|(attempt, _)| attempt.task.job == job) {
            for want in std::mem::take(&mut attempt.wants) {
                let change = |producer: &u32| changes.binary_search_by_key(producer, |change| change.0).ok();
                let is_touched = if changes.len() < want.part.len() {
                    changes.iter().any(|(producer, _)| want.producers().binary_search(producer).is_ok())
                } else {
                    want.producers().iter().any(|producer| change(producer).is_some())
                };
                if want.stage == stage && is_touched {
                    let source = |producer: &u32| change(producer).map_or(want.source, |found| changes[found].1);
                    let groups = group(want.producers().iter().map(|producer| (*producer, source(producer))));
                    attempt.wants.extend(groups.into_iter().map(|(source, list)| Want::whole(stage, source, list)));
                } else {
                    attempt.wants.push(want);
                }
            }
        }
    }

    pub fn reaches(&self, reader: WorkerId, source: WorkerId) -> bool {
        let is_too_large = reader != source && (self.drops_large_packets(reader) || self.drops_large_packets(source));
        self.is_awake(source) && self.passes(reader, source) && !is_too_large
    }

    /// Reads what can be read for each attempt whose transfer time has passed, and reports the sources that fail.
    pub fn fetch(&mut self, id: WorkerId) {
        let now = self.now;
        let mut failing = BTreeMap::new();
        let mut attempts = std::mem::take(&mut self.worker(id).attempts);
        for (attempt_id, attempt) in attempts.iter_mut().filter(|(_, attempt)| attempt.due <= now) {
            let shape = self.setup.shape(attempt_id.task);
            let producers: usize = shape.dependencies.iter().map(|input| input.producers.len()).sum();
            for want in std::mem::take(&mut attempt.wants) {
                let bytes = shape.input_bytes * want.part.len() as u64 / producers as u64;
                match want.source {
                    Some(source) if self.reaches(id, source) && self.lets_through(id, source, bytes) => {
                        if self.worker(id).reported.remove(&source) {
                            self.say(id, News::SourceReachable { source });
                        }
                        let (digest, bad) = self.read(attempt_id.task.job, source, &want);
                        attempt.input_digest = attempt.input_digest.wrapping_add(digest);
                        for index in bad {
                            let task = TaskId { job: attempt_id.task.job, stage: want.stage, index };
                            self.say(id, News::OutputBad { task, holder: source });
                            attempt.wants.push(Want::whole(want.stage, None, [index].into()));
                        }
                    }
                    Some(source) => {
                        failing.insert(source, self.worker(id).failing.get(&source).copied().unwrap_or(now));
                        attempt.wants.push(want);
                    }
                    None => attempt.wants.push(want),
                }
            }
        }
        self.worker(id).attempts = attempts;

        for (&source, &since) in &failing {
            let refuses = self.worker(source).death == Some(Death::Process);
            let hangs = now - since >= REPORT_AFTER_MS && !self.reaches(id, source);
            if (refuses || hangs) && self.worker(id).reported.insert(source) {
                self.say(id, News::SourceUnreachable { source, retries: 1 });
            }
        }
        self.worker(id).failing = failing;
    }

    /// Returns the digest of the outputs that are there, and the producers of those that are not.
    fn read(&mut self, job: JobId, source: WorkerId, want: &Want) -> (Digest, Vec<u32>) {
        let source = &self.workers[source as usize];
        let key = (want.producers.as_ptr(), want.part.clone(), source.deletions);
        if let Some((digest, _)) = self.tables.reads.get(&key) {
            return (*digest, Vec::new());
        }
        let (mut digest, mut bad) = (0u64, Vec::new());
        for &index in want.producers() {
            match source.disk.get(&TaskId { job, stage: want.stage, index }).filter(|output| !output.corrupt) {
                Some(output) => digest = digest.wrapping_add(input_term(want.stage, index, output.product.digest)),
                None => bad.push(index),
            }
        }
        if bad.is_empty() && Rc::strong_count(&want.producers) > 1 {
            self.tables.reads.insert(key, (digest, want.producers.clone()));
        }
        (digest, bad)
    }
}
