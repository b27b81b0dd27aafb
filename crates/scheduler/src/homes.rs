//! Moves a shuffle's bytes to where they will be read, before they are read.
//!
//! A range of buckets can have a *home*: a worker that prefetches it from every producer, and is offered the tasks that
//! read it. The home asks each source once for many tasks, so requests grow with pairs of workers. It keeps what it
//! has, so a second stage that reads the same buckets fetches nothing, and a lost producer holds up none of its tasks.
//!
//! A large shuffle gets its homes while its producers still run, so that the transfer overlaps with computing. Any
//! other task gets one when it is handed out, together with its neighbours. A worker that has run out of its own tasks
//! steals from the home that is furthest behind, if it could fetch and finish them sooner.
//!
//! A home is only a cache. It is not logged, any worker can run any task, and `need` decides reruns as if there were
//! no homes. So a mistake here costs time, and never an answer.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::graph::{Attempt, Stage, Ticket};
use crate::health::Worker;
use crate::outputs::COPY_BYTES_PER_MS;
use crate::*;

/// Fewer workers than this make few requests anyway, and much of what they read is on their own disks.
const LEAST_WORKERS: usize = 4;
/// A stage's output and the workers' speeds are taken as known once one of its tasks in this many has finished.
const SAMPLE_ONE_IN: u64 = 5;
/// With less than this for each pair of workers, fetching early would only divide one small request into several.
const LEAST_PAIR_BYTES: u64 = REQUEST_BYTES / 2;
/// Tasks are sized by their decoded input, which is about this many times the bytes that are fetched.
const DECODED_PER_FETCHED_BYTE: u64 = 3;
/// What a request takes, apart from its bytes.
const REQUEST_MS: Millis = 1;

/// A worker's speed is mostly that of its last tasks, this many of them.
const REMEMBERED_TASKS: f64 = 16.0;
/// A worker is taken to have worked this long at the usual speed, so that a few short tasks prove nothing.
const PRIOR_MS: f64 = 500.0;

/// How fast a worker computes, beside its peers. Cheap machines differ severalfold, and if their homes were equal the
/// fast would have to steal a fifth of every shuffle, which would then move twice.
#[derive(Default)]
pub(crate) struct Speed {
    /// How long its latest tasks would have taken at their stages' mean pace, and how long they took.
    usual_ms: f64,
    own_ms: f64,
}

impl Speed {
    /// 1 is the usual speed.
    fn factor(&self) -> f64 {
        ((self.usual_ms + PRIOR_MS) / (self.own_ms + PRIOR_MS)).clamp(0.1, 3.0)
    }

    pub fn is_very_slow(&self) -> bool {
        self.factor() < 1.0 / 3.0
    }

    /// Workers of one class are as good as equally fast.
    pub fn class(&self) -> u32 {
        (self.factor() * 8.0).round() as u32
    }
}

impl Worker {
    /// In slots of the usual speed.
    fn capacity(&self) -> f64 {
        f64::from(self.slots) * self.speed.factor()
    }
}

/// Where a stage's output is being prefetched.
#[derive(Clone, Default)]
pub(crate) struct Homes {
    /// Empty until some bucket has a home.
    by_bucket: Vec<Option<WorkerId>>,
    /// Every worker that was told to prefetch some of it, even if others have since taken its buckets over.
    workers: BTreeSet<WorkerId>,
}

impl Homes {
    /// The worker that is the home of at least half of these buckets.
    fn of(&self, buckets: &Range<u32>) -> Option<WorkerId> {
        let homes = self.by_bucket.get(buckets.start as usize..buckets.end as usize)?;
        let middle = *homes.get(homes.len() / 2)?;
        middle.filter(|_| homes.iter().filter(|&&home| home == middle).count() * 2 >= homes.len())
    }

    /// Each run of neighbouring buckets that have the same home.
    fn ranges(&self) -> Vec<(Range<u32>, WorkerId)> {
        let (mut ranges, mut end) = (Vec::new(), 0);
        for run in self.by_bucket.chunk_by(|a, b| a == b) {
            let start = end;
            end += run.len() as u32;
            ranges.extend(run[0].map(|home| (start..end, home)));
        }
        ranges
    }
}

/// The inputs that several of a stage's tasks read, such as a broadcast table or a hot bucket that is read in slices.
/// They get no home, since all those tasks would then go to one worker.
#[derive(Default)]
pub(crate) struct SharedInputs(BTreeSet<(StageId, u32, u32)>);

impl SharedInputs {
    pub fn of(shape: &StageShape) -> Self {
        let (mut first_readers, mut shared) = (BTreeMap::new(), Self::default());
        for (index, task) in shape.tasks.iter().enumerate() {
            for key in task.dependencies.iter().map(Self::key) {
                if *first_readers.entry(key).or_insert(index) != index {
                    shared.0.insert(key);
                }
            }
        }
        shared
    }

    fn key(input: &Dependency) -> (StageId, u32, u32) {
        (input.stage, input.buckets.start, input.buckets.end)
    }
}

impl Stage {
    /// What a task reads that no other task of this stage does.
    fn own_inputs(&self, index: u32) -> impl Iterator<Item = &Dependency> {
        let inputs = self.shape.tasks[index as usize].dependencies.iter();
        inputs.filter(|input| !self.shared_inputs.0.contains(&SharedInputs::key(input)))
    }

    /// Its output's size in the end, judged by the tasks that have finished.
    fn expected_bytes(&self) -> Option<u64> {
        let (finished, tasks) = (self.pace.attempts, self.tasks.len() as u64);
        (finished > 0 && finished * SAMPLE_ONE_IN >= tasks).then(|| self.pace.output_bytes / finished * tasks)
    }

    fn could_get_homes_early(&self) -> bool {
        !self.has_readers && self.homes.workers.is_empty() && self.expected_bytes().is_some()
    }
}

impl Scheduler {
    pub(crate) fn measure_speed(&mut self, worker: WorkerId, task: TaskId, compute_ms: Millis) {
        let usual_ms = self.stage(task).pace.ms_for(self.shape(task).input_bytes);
        let speed = &mut self.worker_mut(worker).speed;
        speed.usual_ms += usual_ms as f64 - speed.usual_ms / REMEMBERED_TASKS;
        speed.own_ms += compute_ms as f64 - speed.own_ms / REMEMBERED_TASKS;
    }

    fn cluster_capacity(&self) -> f64 {
        self.workers.values().filter(|worker| worker.is_in_rotation()).map(Worker::capacity).sum()
    }

    /// About how long the worker would compute for this task.
    pub(crate) fn compute_ms(&self, worker: &Worker, task: TaskId) -> Millis {
        (self.stage(task).pace.ms_for(self.shape(task).input_bytes) as f64 / worker.speed.factor()) as Millis
    }

    /// About how long a worker with a free slot would take to fetch the task's input and to compute it.
    pub(crate) fn time_if_moved_ms(&self, thief: &Worker, task: TaskId) -> Millis {
        let (shape, pace) = (self.shape(task), &self.stage(task).pace);
        let bytes = shape.input_bytes / DECODED_PER_FETCHED_BYTE;
        let sources =
            shape.dependencies.iter().map(|input| input.producers.len()).sum::<usize>().min(self.workers.len());
        let fetch_ms = if sources == 0 { 0 } else { bytes / COPY_BYTES_PER_MS + sources as u64 * REQUEST_MS };
        // Fetching is mostly CPU, so it is slower on a slow core too.
        let fetch_ms = ((fetch_ms as f64 / thief.speed.factor()) as Millis).max(pace.fetch_ms / pace.fetches.max(1));
        fetch_ms + self.compute_ms(thief, task)
    }

    /// About how long it will be until one of the worker's slots stops computing.
    pub(crate) fn time_to_free_slot_ms(&self, worker: &Worker) -> Millis {
        // An attempt that is overdue is taken to need as long again as it is late.
        let left_ms = |it: &Attempt| self.compute_ms(worker, it.id.task).abs_diff(self.now - it.started_at);
        let soonest_ms = worker.attempts.values().filter(|it| it.has_started()).map(left_ms).min();
        // With none, aborted attempts have its slots, and nobody knows for how long.
        if worker.computing() < worker.slots { 0 } else { soonest_ms.unwrap_or(Millis::MAX / 2) }
    }

    /// About how long the worker would take for its attempts, and then for `count` tasks like this one.
    fn time_to_finish_ms(&self, worker: &Worker, task: TaskId, count: usize) -> Millis {
        let running_ms = if worker.computing() > 0 { self.now - worker.last_start } else { 0 };
        let task_ms = (self.stage(task).pace.mean_ms() as f64 / worker.speed.factor()) as Millis;
        let rounds = (count as u64 + u64::from(worker.load())).div_ceil(u64::from(worker.slots));
        // One that is overdue shows that the worker has slowed down.
        (task_ms.max(running_ms) * rounds).saturating_sub(running_ms.min(task_ms))
    }

    /// Called when a task has finished. Gives homes to its stage's output, if that is going to be large.
    pub(crate) fn assign_homes_early(&mut self, task: TaskId) {
        let stage = self.stage(task);
        if !stage.could_get_homes_early() {
            return;
        }
        // The two sides of a join have the same buckets. They must have the same homes, however small one of them is.
        let is_sibling = |other: &Stage| !other.has_readers && other.shape.buckets == stage.shape.buckets;
        let siblings: Vec<_> = (0..).zip(&self.jobs[&task.job].stages).filter(|(_, it)| is_sibling(it)).collect();
        let ranges = match siblings.iter().find(|(_, sibling)| !sibling.homes.workers.is_empty()) {
            Some((_, sibling)) => sibling.homes.ranges(),
            None => self.even_homes(stage),
        };
        let siblings = siblings.into_iter().filter(|(_, sibling)| sibling.could_get_homes_early());
        let siblings: Vec<_> = siblings.map(|(id, it)| (id, it.tasks.len() as u32, it.expected_bytes())).collect();
        let all_buckets = u64::from(stage.shape.buckets);
        for (stage, producers, expected_bytes) in siblings {
            for (buckets, home) in ranges.iter().cloned() {
                let expected_bytes = expected_bytes.map(|bytes| bytes * buckets.len() as u64 / all_buckets);
                self.prefetch(
                    home,
                    task.job,
                    vec![Dependency { stage, producers: 0..producers, buckets }],
                    expected_bytes,
                );
            }
        }
    }

    /// Divides a stage's buckets among the workers by their speed, unless it is too small to be fetched early.
    fn even_homes(&self, stage: &Stage) -> Vec<(Range<u32>, WorkerId)> {
        let (workers, buckets) = (self.workers.len() as u64, u64::from(stage.shape.buckets));
        let is_large = stage.expected_bytes() >= Some(LEAST_PAIR_BYTES * workers * workers);
        if !is_large || self.workers.len() < LEAST_WORKERS || buckets < 2 * workers {
            return Vec::new();
        }
        let (mut ranges, mut passed, all) = (Vec::new(), 0.0, self.cluster_capacity());
        let bound = |passed: f64| (passed / all * buckets as f64).round() as u32;
        for worker in self.rotation() {
            let start = bound(passed);
            passed += self.workers[&worker].capacity();
            ranges.push((start..bound(passed), worker));
        }
        ranges.retain(|(buckets, _)| !buckets.is_empty());
        ranges
    }

    /// Called when a stage has been planned. Each task is kept for the home of its largest input, if that has one.
    pub(crate) fn send_tasks_home(&mut self, job: JobId, stage: StageId) {
        let mut by_home = BTreeMap::<WorkerId, Vec<TaskId>>::new();
        for index in 0..self.jobs[&job].stages[stage as usize].tasks.len() as u32 {
            let task = TaskId { job, stage, index };
            if let Some(home) = self.home_of_input(task) {
                by_home.entry(home).or_default().push(task);
            }
        }
        by_home.into_iter().for_each(|(home, tasks)| self.adopt_tasks(home, &tasks));
    }

    fn home_of_input(&self, task: TaskId) -> Option<WorkerId> {
        let producer = |input: &Dependency| self.stage(TaskId { stage: input.stage, ..task });
        let largest = self.stage(task).own_inputs(task.index).max_by_key(|it| producer(it).pace.output_bytes)?;
        producer(largest).homes.of(&largest.buckets)
    }

    /// Keeps these tasks of one stage for a worker, which fetches whatever it lacks of their input.
    fn adopt_tasks(&mut self, home: WorkerId, tasks: &[TaskId]) {
        let own_inputs = |task: &TaskId| self.stage(*task).own_inputs(task.index).cloned();
        let mut inputs: Vec<Dependency> = tasks.iter().flat_map(own_inputs).collect();
        inputs.sort_by_key(|input| (input.stage, input.buckets.start));
        inputs.dedup_by(|next, merged| {
            let adjoins = next.stage == merged.stage && next.buckets.start <= merged.buckets.end;
            if adjoins {
                merged.buckets.end = merged.buckets.end.max(next.buckets.end);
                merged.producers =
                    merged.producers.start.min(next.producers.start)..merged.producers.end.max(next.producers.end);
            }
            adjoins
        });
        self.prefetch(home, tasks[0].job, inputs, None);
        tasks.iter().for_each(|&task| self.set_home(task, Some(home)));
    }

    fn prefetch(&mut self, home: WorkerId, job: JobId, inputs: Vec<Dependency>, expected_bytes: Option<u64>) {
        self.job_mut(job).workers.insert(home);
        for Dependency { stage, buckets, .. } in &inputs {
            self.subscribe_to_stage(home, job, *stage);
            let Homes { by_bucket, workers } = &mut self.job_mut(job).stages[*stage as usize].homes;
            by_bucket.resize(by_bucket.len().max(buckets.end as usize), None);
            by_bucket[buckets.start as usize..buckets.end as usize].fill(Some(home));
            workers.insert(home);
        }
        // It ranks after every attempt, so that a small query's input never waits behind a large job's.
        let rank = 3 << 62 | self.launches;
        self.order(home, Order::Prefetch { job, inputs, rank, expected_bytes });
    }

    pub(crate) fn set_home(&mut self, task: TaskId, home: Option<WorkerId>) {
        let queued = self.task(task).queued;
        self.set_queued(task, None);
        self.task_mut(task).home = home;
        self.set_queued(task, queued);
    }

    /// Called before a task that has no home is launched. Its worker becomes the home of the next few tasks as well.
    pub(crate) fn claim_bundle(&mut self, first: TaskId, worker: WorkerId) {
        let stage = self.stage(first);
        let may_join = |task: &TaskId| {
            task.stage == first.stage && self.task(*task).launches == 0 && stage.own_inputs(task.index).next().is_some()
        };
        if self.workers.len() < LEAST_WORKERS || self.is_small(first.job) || !may_join(&first) {
            return;
        }
        let Some(homeless) = self.jobs[&first.job].by_home.get(&None) else { return };
        // If nobody is idle, everybody will soon want some. A lost home's few tasks must not queue on one link.
        let takers = Some(self.market.workers_with_a_free_slot()).filter(|&idle| idle > 0);
        let each = homeless.len().div_ceil(takers.unwrap_or(self.workers.len()));
        let size =
            self.bundle_size(first, worker).min((each as f64 * self.workers[&worker].speed.factor()).ceil() as usize);
        let bundle: Vec<TaskId> = homeless.iter().map(|ticket| ticket.task).take(size).filter(may_join).collect();
        if bundle.first() == Some(&first) && (bundle.len() > 1 || stage.shape.is_preliminary) {
            self.adopt_tasks(worker, &bundle);
        }
    }

    /// Enough tasks like this one to fill a request to each source, but no more than this slot's part of what is left.
    fn bundle_size(&self, task: TaskId, worker: WorkerId) -> usize {
        let (job, worker) = (&self.jobs[&task.job], &self.workers[&worker]);
        let unfinished = job.queue.len() + job.active as usize;
        let fair = unfinished as f64 * worker.speed.factor() / self.cluster_capacity();
        let fair = (fair.ceil() as usize).saturating_sub((worker.load() / worker.slots) as usize);
        let full_requests = REQUEST_BYTES * self.workers.len() as u64 * DECODED_PER_FETCHED_BYTE;
        let filling = full_requests.div_ceil(self.shape(task).input_bytes.max(1)) as usize;
        filling.min(fair).max(1)
    }

    /// Takes the last tasks from the home that is furthest behind, for an underloaded worker. Says whether it did.
    pub(crate) fn steal(&mut self, job: JobId, thief: WorkerId) -> bool {
        let last_of = |tickets: &BTreeSet<Ticket>| tickets.last().expect("no list of tickets is empty").task;
        let home_ms = |home: WorkerId, tickets: &BTreeSet<Ticket>| match self.workers.get(&home) {
            // Small jobs may keep the express lane full for ever.
            Some(_) if self.is_in_lane(home) => Millis::MAX,
            Some(home) if home.is_in_rotation() => self.time_to_finish_ms(home, last_of(tickets), tickets.len()),
            _ => Millis::MAX,
        };
        let homes = self.jobs[&job].by_home.iter().filter_map(|(&home, tickets)| Some((home?, tickets)));
        let homes = homes.filter(|&(home, _)| home != thief).map(|(home, tickets)| (home_ms(home, tickets), tickets));
        let Some((home_ms, tickets)) = homes.min_by_key(|&(home_ms, _)| Reverse(home_ms)) else { return false };

        let last = last_of(tickets);
        let each_ms = self.time_if_moved_ms(&self.workers[&thief], last);
        let thief_ms = self.time_to_finish_ms(&self.workers[&thief], last, 0) + each_ms;
        // While a producer is lost, only the home may have its output.
        if home_ms != Millis::MAX && (home_ms <= thief_ms || self.blocker(last).is_some()) {
            return false;
        }
        // Each further task makes the thief later and the home earlier.
        let more = home_ms.saturating_sub(thief_ms) / (each_ms + self.compute_ms(&self.workers[&thief], last)).max(1);
        let count = self.bundle_size(last, thief).min(tickets.len().div_ceil(2)).min((more as usize).saturating_add(1));
        let stolen: Vec<TaskId> = tickets.iter().rev().take(count).map(|ticket| ticket.task).collect();
        stolen.into_iter().for_each(|task| self.set_home(task, None));
        true
    }

    /// Called when a task has finished, so that a home's disk empties of one shuffle as it fills with the next.
    pub(crate) fn release_own_inputs(&mut self, worker: WorkerId, task: TaskId) {
        let (job, stage) = (task.job, self.stage(task));
        let is_prefetched =
            |input: &&Dependency| self.jobs[&job].stages[input.stage as usize].homes.workers.contains(&worker);
        let spent = stage.own_inputs(task.index).filter(|_| !stage.shape.is_preliminary).filter(is_prefetched);
        for Dependency { stage, buckets, .. } in spent.cloned().collect::<Vec<_>>() {
            self.order(worker, Order::Release { job, stage, buckets: Some(buckets) });
        }
    }

    /// Called when a stage has finished. Its reruns, if there are any, will read from the producers.
    pub(crate) fn release_inputs(&mut self, job: JobId, stage: StageId) {
        let shape = self.jobs[&job].stages[stage as usize].shape.clone();
        for input in shape.tasks.iter().flat_map(|task| &task.dependencies).filter(|_| !shape.is_preliminary) {
            for home in std::mem::take(&mut self.job_mut(job).stages[input.stage as usize].homes).workers {
                self.order(home, Order::Release { job, stage: input.stage, buckets: None });
            }
        }
    }

    /// Makes the worker the home of nothing, because what it prefetched is gone, out of date or in the way.
    pub(crate) fn release_home(&mut self, worker: WorkerId) {
        let (mut releases, mut orphans) = (Vec::new(), Vec::new());
        for (&id, job) in &mut self.jobs {
            orphans.extend(job.by_home.get(&Some(worker)).into_iter().flatten().map(|ticket| ticket.task));
            for (stage, Stage { homes, .. }) in (0..).zip(&mut job.stages) {
                if homes.workers.remove(&worker) {
                    homes.by_bucket.iter_mut().for_each(|home| _ = home.take_if(|home| *home == worker));
                    releases.push(Order::Release { job: id, stage, buckets: None });
                }
            }
        }
        releases.into_iter().for_each(|order| self.order(worker, order));
        orphans.into_iter().for_each(|task| self.set_home(task, None));
    }
}
