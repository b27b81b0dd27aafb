//! An event costs in proportion to what it changed, however large the cluster is. The cost is [`Scheduler::looks`].

use std::collections::BTreeMap;
use std::sync::Arc;

use reweave_scheduler::*;

const TASKS_PER_WORKER: u32 = 12;
const TASK_MS: Millis = 1_000;

/// One shuffle on one-slot workers. A reader finishes only while every map output has a holder.
#[derive(Default)]
struct Cluster {
    scheduler: Scheduler,
    now: Millis,
    log: Vec<Record>,
    workers: BTreeMap<WorkerId, Inventory>,
    tasks: u32,
    /// The looks and the commands of all steps.
    work: u64,
    most_looks_for_a_heartbeat: u64,
}

impl Cluster {
    /// The readers have just been launched. They have homes if the map outputs are large.
    fn reading(workers: u32, output_bytes: u64) -> Self {
        let mut cluster = Self::mapped(workers, output_bytes);
        cluster.plan_readers();
        cluster
    }

    fn mapped(workers: u32, output_bytes: u64) -> Self {
        let tasks = workers * TASKS_PER_WORKER;
        let workers = (0..workers).map(|id| (id, Inventory::default())).collect();
        let mut cluster = Cluster { workers, tasks, ..Cluster::default() };
        cluster.map(output_bytes);
        cluster
    }

    fn map(&mut self, output_bytes: u64) {
        self.connect();
        self.tell(Event::JobSubmitted { job: 0, user: "ann".into(), priority: 0 });
        self.plan(0, |_| Vec::new());
        self.finish_stage(0, output_bytes);
    }

    fn plan_readers(&mut self) {
        let tasks = self.tasks;
        self.plan(1, |index| vec![Dependency { stage: 0, producers: 0..tasks, buckets: index..index + 1 }]);
    }

    fn connect(&mut self) {
        for (worker, inventory) in self.workers.clone() {
            self.tell(Event::Connected { worker, slots: 1, memory: 1 << 30, zone: String::new(), inventory });
        }
    }

    fn plan(&mut self, stage: StageId, reads: impl Fn(u32) -> Vec<Dependency>) {
        let tasks = (0..self.tasks).map(|index| TaskShape { dependencies: reads(index), input_bytes: 1 }).collect();
        let shape = Arc::new(StageShape { tasks, durable: stage == 1, buckets: self.tasks, is_preliminary: false });
        self.tell(Event::StagePlanned { job: 0, stage, shape: shape.into() });
    }

    fn tell(&mut self, event: Event) {
        let (before, is_heartbeat) = (self.scheduler.looks(), matches!(event, Event::News(_, News::Heartbeat(_))));
        let commands = self.scheduler.step(self.now, event);
        let looks = self.scheduler.looks() - before;
        self.work += looks + commands.len() as u64;
        if is_heartbeat {
            self.most_looks_for_a_heartbeat = self.most_looks_for_a_heartbeat.max(looks);
        }
        for command in commands {
            match command {
                Command::Record(record) => self.log.push(record),
                Command::Order(worker, order) => self.obey(worker, order),
                _ => {}
            }
        }
    }

    fn obey(&mut self, worker: WorkerId, order: Order) {
        let Some(worker) = self.workers.get_mut(&worker) else { return };
        match order {
            Order::Launch { attempt, .. } => worker.running.push(attempt),
            Order::Abort(attempt) => worker.running.retain(|&other| other != attempt),
            Order::Prefetch { job, inputs, .. } => worker.prefetched.extend(inputs.into_iter().map(|it| (job, it))),
            _ => {}
        }
    }

    fn finish_stage(&mut self, stage: StageId, bytes: u64) {
        let all_maps = (0..self.tasks).map(|index| input_term(0, index, 1)).fold(0, u64::wrapping_add);
        while !self.scheduler.is_finished(0, stage) {
            assert!(self.now < 100 * TASK_MS, "stage {stage} does not end");
            self.wait_for_tasks();
            let is_whole = self.workers.values().map(|it| it.outputs.len()).sum::<usize>() >= self.tasks as usize;
            for id in self.workers.keys().copied().collect::<Vec<_>>() {
                let worker = self.workers.get_mut(&id).unwrap();
                let Some(&attempt) = worker.running.iter().find(|it| it.task.stage == 0 || is_whole) else { continue };
                let is_map = attempt.task.stage == 0;
                worker.running.retain(|&other| other != attempt);
                worker.outputs.extend(is_map.then_some((attempt.task, 1)));
                let input_digest = if is_map { 0 } else { all_maps };
                let product = Product { digest: 1, input_digest, bytes, compute_ms: TASK_MS, shrinks: 0 };
                self.tell(Event::News(id, News::Finished(attempt, product)));
                if let Some(&next) = self.workers[&id].running.iter().find(|it| it.task.stage == 0 || is_whole) {
                    self.tell(Event::News(id, News::Computing(next)));
                }
            }
        }
    }

    fn wait_for_tasks(&mut self) {
        for _ in 0..2 {
            self.now += TASK_MS / 2;
            self.tell(Event::Tick);
            for worker in self.workers.keys().copied().collect::<Vec<_>>() {
                self.tell(Event::News(worker, News::Heartbeat(Heartbeat::default())));
            }
        }
    }

    fn lose_a_worker(&mut self) {
        let (worker, _) = self.workers.pop_first().unwrap();
        self.tell(Event::Probe(worker, Probe::Gone));
    }

    fn take_over(&mut self) {
        self.scheduler = Scheduler::restore(Config::default(), self.now, self.log.clone());
        self.connect();
    }
}

/// Plays the faults on 100 workers and on 1,600, with homes and without.
fn assert_in_proportion(faults: impl Fn(&mut Cluster)) {
    for output_bytes in [10 << 20, 1 << 30] {
        let [small, large] = [100, 1_600].map(|workers| {
            let mut cluster = Cluster::reading(workers, output_bytes * u64::from(workers) / 1_600);
            faults(&mut cluster);
            cluster.finish_stage(1, 0);
            assert!(cluster.most_looks_for_a_heartbeat <= 20, "{} looks", cluster.most_looks_for_a_heartbeat);
            cluster.work / u64::from(cluster.tasks)
        });
        println!("{small} and {large} looks or commands for each reader");
        assert!(large * 2 <= small * 3);
    }
}

#[test]
fn a_calm_job_costs_the_same_for_each_task_in_any_cluster() {
    assert_in_proportion(|_| {});
}

#[test]
fn so_does_one_with_a_loss() {
    assert_in_proportion(Cluster::lose_a_worker);
}

#[test]
fn so_does_one_that_loses_a_tenth_of_its_workers() {
    assert_in_proportion(|cluster| (0..cluster.workers.len() / 10).for_each(|_| cluster.lose_a_worker()));
}

#[test]
fn so_does_one_with_a_takeover_after_a_loss() {
    assert_in_proportion(|cluster| {
        cluster.lose_a_worker();
        cluster.take_over();
    });
}

#[test]
fn a_worker_that_returns_with_many_outputs_wakes_each_reader_once() {
    let mut cluster = Cluster::reading(100, 1 << 20);
    cluster.tell(Event::Disconnected(0));
    cluster.wait_for_tasks();
    let readers: usize = cluster.workers.values().map(|worker| worker.running.len()).sum();
    let (before, inventory) = (cluster.scheduler.reviews(), cluster.workers[&0].clone());
    cluster.tell(Event::Connected { worker: 0, slots: 1, memory: 1 << 30, zone: String::new(), inventory });
    let reviews = (cluster.scheduler.reviews() - before) as usize;
    assert!((readers..2 * readers).contains(&reviews), "{reviews} reviews for {readers} readers");
}

#[test]
fn a_large_clusters_slots_are_filled_at_once_and_its_queues_over_several_steps() {
    let mut cluster = Cluster::reading(1_600, 1 << 30);
    let launched = |cluster: &Cluster| cluster.workers.values().map(|worker| worker.running.len()).sum::<usize>();
    assert_eq!(launched(&cluster), 1_600);
    let (id, first) = cluster.workers.iter().find_map(|(&id, it)| Some((id, *it.running.first()?))).unwrap();
    cluster.tell(Event::News(id, News::Computing(first)));
    cluster.tell(Event::Tick);
    assert_eq!(launched(&cluster), 2 * 1_600);
}

#[test]
fn a_huge_stage_is_launched_by_the_step_after_its_own() {
    let mut cluster = Cluster { workers: [(0, Inventory::default())].into(), tasks: 60_000, ..Cluster::default() };
    cluster.connect();
    cluster.tell(Event::JobSubmitted { job: 0, user: "ann".into(), priority: 0 });
    cluster.plan(0, |_| Vec::new());
    cluster.scheduler.check_invariants();
    assert_eq!(cluster.workers[&0].running.len(), 0);
    cluster.tell(Event::News(0, News::Heartbeat(Heartbeat::default())));
    assert_eq!(cluster.workers[&0].running.len(), 2);
}

#[test]
fn a_newcomer_that_is_the_home_of_nothing_does_not_lift_the_limit_on_a_steps_launches() {
    let mut cluster = Cluster::mapped(1_600, 1 << 30);
    cluster.workers.insert(1_600, Inventory::default());
    let inventory = Inventory::default();
    cluster.tell(Event::Connected { worker: 1_600, slots: 1, memory: 1 << 30, zone: String::new(), inventory });
    cluster.plan_readers();
    let launched = |cluster: &Cluster| cluster.workers.values().map(|worker| worker.running.len()).sum::<usize>();
    assert!((1_600..=1_601).contains(&launched(&cluster)), "{} launches", launched(&cluster));
    cluster.wait_for_tasks();
    assert!(launched(&cluster) >= 2 * 1_600);
}

#[test]
fn no_worker_is_searched_for_a_copy_while_all_have_enough_on_its_way() {
    let [without, with] = [Copies::None, Copies::All].map(|copies| {
        let scheduler = Scheduler::new(Config { copies, ..Config::default() }, 0);
        let workers = (0..400).map(|id| (id, Inventory::default())).collect();
        let mut cluster = Cluster { scheduler, workers, tasks: 400 * TASKS_PER_WORKER, ..Cluster::default() };
        cluster.map(10 << 20);
        cluster.work
    });
    assert!(with < without * 3 / 2, "{with} looks or commands, against {without}");
}

#[test]
fn a_narrow_readers_wait_for_late_holders_is_found_without_a_look_at_each_late_worker() {
    let [small, large] = [200, 1_600].map(|workers| {
        let mut cluster = Cluster::mapped(workers, 1 << 10);
        cluster.tasks = 2 * workers;
        cluster.plan(1, |index| vec![Dependency { stage: 0, producers: index..index + 1, buckets: index..index + 1 }]);
        // A quarter of the workers pause, and the others run dry, so they take back what has not started there.
        cluster.workers.retain(|id, _| id % 4 != 0);
        for (id, worker) in cluster.workers.clone() {
            cluster.tell(Event::News(id, News::Computing(worker.running[0])));
        }
        (0..2).for_each(|_| cluster.wait_for_tasks());
        let before = cluster.work;
        for (id, worker) in cluster.workers.clone() {
            for attempt in worker.running {
                let input_digest = input_term(0, attempt.task.index, 1);
                let product = Product { digest: 1, input_digest, bytes: 0, compute_ms: TASK_MS, shrinks: 0 };
                cluster.tell(Event::News(id, News::Finished(attempt, product)));
            }
        }
        (cluster.work - before) / u64::from(workers)
    });
    assert!(large * 2 <= small * 3, "{small} and {large} looks or commands for each worker");
}
