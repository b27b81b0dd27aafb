//! The only place where facts change.
//!
//! A running scheduler applies each record as it emits it, and a successor applies the same records from the log, so
//! the two cannot disagree. Applying a record decides nothing: it only marks what must be looked at again.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::graph::{Attempt, Job, Setbacks, Stage};
use crate::health::Worker;
use crate::*;

impl Scheduler {
    pub(crate) fn record(&mut self, record: Record) {
        self.apply(&record);
        self.commands.push(Command::Record(record));
    }

    pub(crate) fn apply(&mut self, record: &Record) {
        match *record {
            Record::JobSubmitted { job, ref user, priority } => {
                let turn = self.launches.saturating_sub(1);
                self.jobs.entry(job).or_insert(Job { user: user.clone(), turn, ..Job::default() }).priority = priority;
            }
            Record::StagePlanned { job, stage, ref shape } => self.add_stage(job, stage, shape),
            Record::JobEnded { job } => self.remove_job(job),
            Record::TaskLaunched { attempt, worker } => self.add_attempt(attempt, worker),
            Record::TaskStarted { attempt, run, worker, .. } => self.start_attempt(attempt.task, worker, run),
            Record::TaskFinished { attempt, worker, product, .. } => {
                self.remove_attempt(attempt.task, worker);
                self.add_product(attempt.task, worker, product);
            }
            Record::AttemptEnded { attempt, run, worker, ref ending } => {
                if *ending == Ending::Died {
                    let worker = self.worker_mut(worker);
                    worker.died_in_company |= worker.computing() > 1;
                    self.task_mut(attempt.task).setbacks.shared_deaths += u32::from(worker.died_in_company);
                }
                self.remove_attempt(attempt.task, worker);
                self.note_ending(attempt.task, worker, run.is_some(), ending);
            }
            Record::InputChanged { task } => {
                self.stage_mut(task).set_product(task, None);
                self.task_mut(task).cause = Some(Reason::InputChanged);
                self.stale_tasks.insert(task);
            }
            Record::OutputCopied { task, worker, .. } => self.add_holder(task, worker),
            Record::OutputDropped { task, worker, .. } => {
                self.worker_mut(worker).outputs.remove(&task);
                self.remove_holder(task, worker);
            }
            Record::WorkerLost { worker, .. } => {
                // Its attempts have ended already, by records of their own.
                for task in self.workers.remove(&worker).map(|lost| lost.outputs).unwrap_or_default() {
                    self.remove_holder(task, worker);
                }
            }
            Record::WorkerSuspected { worker, evidence, .. } => self.note_announced(worker, Some(evidence)),
            Record::WorkerReturned { worker } => self.note_announced(worker, None),
            Record::SourceReported { .. } => {}
        }
    }

    fn add_stage(&mut self, job: JobId, stage: StageId, shape: &Arc<StageShape>) {
        let stages = &mut self.jobs.get_mut(&job).expect("the job is live").stages;
        let inputs: BTreeSet<StageId> =
            shape.tasks.iter().flat_map(|task| &task.dependencies).map(|input| input.stage).collect();
        let mut lineage_ms = 0;
        for stage in inputs {
            let input = &mut stages[stage as usize];
            input.has_readers = true;
            lineage_ms = lineage_ms.max(input.lineage_ms + input.pace.mean_ms());
            self.stale_tasks.extend(input.missing.iter().map(|&index| TaskId { job, stage, index }));
        }
        stages.push(Stage::new(shape.clone(), lineage_ms));
        self.stale_tasks.extend((0..shape.tasks.len() as u32).map(|index| TaskId { job, stage, index }));
    }

    fn remove_job(&mut self, id: JobId) {
        let Some(job) = self.jobs.remove(&id) else { return };
        for (stage_id, stage) in (0..).zip(job.stages) {
            for (index, task) in (0..).zip(stage.tasks) {
                let task_id = TaskId { job: id, stage: stage_id, index };
                self.stale_tasks.remove(&task_id);
                for holder in task.holders {
                    self.worker_mut(holder).outputs.remove(&task_id);
                }
                for runner in task.runners {
                    self.worker_mut(runner).attempts.remove(&task_id);
                }
            }
        }
        self.copies.retain(|task, _| task.job != id);
        self.retries.retain(|task, _| task.job != id);
    }

    fn add_attempt(&mut self, id: AttemptId, worker: WorkerId) {
        let fetching_since = self.workers.get(&worker).filter(|it| it.load() < it.slots).map(|_| self.now);
        let attempt = Attempt {
            id,
            worker,
            run: None,
            fetching_since,
            started_at: 0,
            stalled_ms: 0,
            blocked: false,
            is_ready: false,
            slow: false,
        };
        self.involve(worker, id.task).attempts.insert(id.task, attempt);
        self.job_mut(id.task.job).active += 1;
        let task = self.task_mut(id.task);
        task.launches = id.number;
        task.runners.push(worker);
    }

    fn start_attempt(&mut self, task: TaskId, worker: WorkerId, run: u32) {
        self.set_blocked(worker, task, false);
        let now = self.now;
        let attempt = self.attempt_mut(worker, task);
        (attempt.run, attempt.started_at) = (Some(run), now);
        if let Some(since) = attempt.fetching_since {
            let pace = &mut self.stage_mut(task).pace;
            (pace.fetches, pace.fetch_ms) = (pace.fetches + 1, pace.fetch_ms + now - since);
        }
        self.task_mut(task).runs = run;
        self.worker_mut(worker).last_start = now;
        self.stale_tasks.insert(task);
    }

    fn remove_attempt(&mut self, task: TaskId, worker: WorkerId) {
        let attempt = self.worker_mut(worker).attempts.remove(&task).expect("the attempt is live");
        self.task_mut(task).runners.retain(|&runner| runner != worker);
        self.job_mut(task.job).active -= u32::from(!attempt.blocked);
        self.stale_tasks.insert(task);
    }

    fn add_product(&mut self, id: TaskId, worker: WorkerId, product: Product) {
        let task = self.task_mut(id);
        let is_new = task.product.is_none();
        (task.cause, task.setbacks) = (Some(Reason::OutputLost), Setbacks::default());
        self.job_mut(id.job).compute_ms += product.compute_ms;
        let stage = self.stage_mut(id);
        stage.set_product(id, Some(product));
        stage.pace.attempts += 1;
        stage.pace.input_bytes += stage.shape.tasks[id.index as usize].input_bytes;
        stage.pace.output_bytes += product.bytes;
        stage.pace.compute_ms += product.compute_ms;
        if !stage.shape.durable {
            self.job_mut(id.job).shuffle_bytes += if is_new { product.bytes } else { 0 };
            self.add_holder(id, worker);
        }
    }

    fn note_ending(&mut self, id: TaskId, worker: WorkerId, started: bool, ending: &Ending) {
        let task = self.task_mut(id);
        let cause = match ending {
            Ending::Withdrawn => return,
            Ending::Interrupted | Ending::Died => Reason::Interrupted,
            Ending::InputChanged => Reason::InputChanged,
            Ending::Failed(_) => Reason::Failed,
        };
        if started {
            task.cause = Some(cause);
        }
        match ending {
            Ending::Died => task.setbacks.deaths += 1,
            Ending::InputChanged | Ending::Failed(Failure::DiskFull) => task.setbacks.excused += 1,
            Ending::Failed(Failure::NeedsMemory(bytes)) => task.setbacks.needed_memory = *bytes,
            Ending::Failed(Failure::Access(_)) => task.setbacks.denied_on.push(worker),
            Ending::Failed(_) => task.setbacks.failures += 1,
            Ending::Withdrawn | Ending::Interrupted => {}
        }
    }

    fn add_holder(&mut self, task: TaskId, worker: WorkerId) {
        if self.involve(worker, task).outputs.insert(task) {
            self.task_mut(task).holders.push(worker);
        }
    }

    fn remove_holder(&mut self, task: TaskId, worker: WorkerId) {
        self.task_mut(task).holders.retain(|&holder| holder != worker);
        self.stale_tasks.insert(task);
    }

    /// This is also how a successor learns of the workers that it must wait for.
    fn involve(&mut self, worker: WorkerId, task: TaskId) -> &mut Worker {
        self.job_mut(task.job).workers.insert(worker);
        self.stale_tasks.insert(task);
        self.workers.entry(worker).or_insert_with(|| Worker::awaited(self.now));
        self.worker_mut(worker)
    }

    fn note_announced(&mut self, worker: WorkerId, evidence: Option<Evidence>) {
        if let Some(worker) = self.workers.get_mut(&worker) {
            worker.announced = evidence;
        }
    }
}
