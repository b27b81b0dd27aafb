//! Sizes that no test can run, planned from made-up output statistics.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use datafusion::prelude::SessionContext;
use reweave_operators::{Report, Sink, Task};
use reweave_shuffle::{OutputStatistics, Point, Sample, Spread};
use reweave_storage::Stores;
use twox_hash::XxHash3_64;

use super::runner::{prepared, settings};
use crate::cuts::Distribution;
use crate::exchange::{Exchange, SizedRead, by_hash};
use crate::fragment::{Fragment, TaskGroup, unshrunk};
use crate::nodes::reader;
use crate::partition::KeyGroups;
use crate::{Finished, Planner, Runner, Settings, Stage, drive};

const TERABYTE: u64 = 1 << 40;

/// Says that the first stage wrote 12 TB of one key and the second 1,000 rows of it, and runs nothing.
#[derive(Default)]
struct HugeHub(Mutex<Vec<Stage>>);

#[async_trait]
impl Runner for HugeHub {
    async fn run(&self, stage: Stage) -> Arc<Finished> {
        let mut stages = self.0.lock().unwrap();
        let rows = [12 * TERABYTE / 8, 1000, 0][stages.len().min(2)];
        let sample =
            Sample { bucket: 0, point: Point::default(), bytes: (rows * 8 / 100) as f32, rows: (rows / 100) as f32 };
        let shuffles = matches!(stage.plan.branches[0].sink, Sink::Shuffle { .. });
        let samples = vec![sample; if shuffles { 100 } else { 0 }];
        let statistics = OutputStatistics { rows, bytes: rows * 8, samples, key_names: vec![(0, "1".into())] };
        let report = Arc::new(Report { statistics, ..Report::default() });
        let reports = vec![report; stage.tasks.len()];
        stages.push(stage);
        Arc::new(Finished { stage: stages.len() as u32 - 1, reports, slots: 0 })
    }
}

#[tokio::test]
async fn a_huge_join_is_announced_before_it_runs() {
    let query = "SELECT * FROM range(1) a(hub) JOIN range(2) b(hub) ON a.hub = b.hub";
    let (prepared, runner) = (prepared(query, &Stores::new(&Default::default()).unwrap()).await, HugeHub::default());
    drive(&prepared, &settings("broadcast_limit=0", 600, 2 << 30), &runner).await.unwrap();

    let join = runner.0.lock().unwrap().pop().unwrap();
    let expected = format!(
        "hub = 1 held 100% of stage 0, split into {} pieces; joining it gives about 2e15 rows",
        join.tasks.len()
    );
    assert_eq!(join.splits[0].to_string(), expected);
    assert!(join.tasks.iter().all(|task| task.bytes < 1 << 30));
    assert!(join.tasks.iter().any(|task| task.reads[0].rows.start > 1 << 32));
}

/// Says that every task wrote nothing, and counts the stages.
#[derive(Default)]
struct Idle(AtomicU32);

#[async_trait]
impl Runner for Idle {
    async fn run(&self, stage: Stage) -> Arc<Finished> {
        let reports = vec![Arc::default(); stage.tasks.len()];
        Arc::new(Finished { stage: self.0.fetch_add(1, Relaxed), reports, slots: 0 })
    }
}

#[tokio::test]
async fn rows_that_are_only_stored_are_not_repartitioned_however_many_partitions_are_asked_for() {
    let (state, settings) = (&SessionContext::new().state(), &settings("partitions=10000", 16, 2 << 30));
    let (runner, repeated, costs) = (&Idle::default(), &Default::default(), &Default::default());
    let planner = Planner {
        state,
        settings,
        slot_memory: 2 << 30,
        runner,
        query: &Default::default(),
        repeated,
        costs,
        value_bytes: 0,
        work_tables: Vec::new(),
        operator: None,
    };
    let tasks = TaskGroup::new(reader(&[]), vec![Task::default(); 10_000], unshrunk);
    planner.store(Fragment::new(vec![tasks], 1 << 30)).await.unwrap();
    assert_eq!(runner.0.load(Relaxed), 1);
}

/// What the coordinator holds for a shuffle is its statistics and a few ranges for each task, never maps x buckets.
#[test]
fn a_shuffle_of_40000_maps_and_32768_buckets_is_described_by_few_samples() {
    const MAPS: u64 = 40_000;
    let (settings, total) = (settings("", 600, 2 << 30), 10 * TERABYTE);
    let (buckets, stride) = (32_768, settings.sample_bytes(total));
    let per_map = total / MAPS / stride;
    assert!(per_map <= 40, "{per_map} samples a map");

    let report = |map: u64| {
        let sample = |index: u64| {
            let bucket = ((map * per_map + index).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 49) as u16;
            Sample { bucket, point: Point::default(), bytes: stride as f32, rows: 1.0 }
        };
        let statistics = OutputStatistics {
            bytes: total / MAPS,
            samples: (0..per_map).map(sample).collect(),
            ..OutputStatistics::default()
        };
        Arc::new(Report { statistics, ..Report::default() })
    };
    let finished = Arc::new(Finished { stage: 0, reports: (0..MAPS).map(report).collect(), slots: 0 });
    let exchange =
        Exchange::new(finished, vec![0..MAPS as u32; buckets as usize], Vec::new(), by_hash(vec![0], buckets), 0);
    let even = total / u64::from(buckets);
    assert!(exchange.bucket_bytes().iter().all(|bytes| bytes.abs_diff(even) < even / 4));
}

/// Says that each task wrote what it read, and that its keys were drawn at random.
#[derive(Default)]
struct RandomKeys(AtomicU32);

#[async_trait]
impl Runner for RandomKeys {
    async fn run(&self, stage: Stage) -> Arc<Finished> {
        let id = self.0.fetch_add(1, Relaxed);
        let mut draws = (0u64..).map(|draw| XxHash3_64::oneshot_with_seed(id.into(), &draw.to_le_bytes()));
        let report = |task: &Task| {
            let (Sink::Shuffle { routing, sample_bytes, .. } | Sink::Sample { routing, sample_bytes }) =
                &stage.plan.branches[task.branch as usize].sink
            else {
                unreachable!("the test runs only shuffles")
            };
            let sample = |draw: u64| {
                let point = Point { hash: draw as u32, order: Box::default() };
                let bucket = match &routing.spread {
                    Spread::Even(buckets) => (u64::from(point.hash) * u64::from(*buckets)) >> 32,
                    Spread::Cuts(cuts) => cuts.partition_point(|cut| cut.point <= point) as u64,
                };
                Sample { bucket: bucket as u16, point, bytes: *sample_bytes as f32, rows: 1.0 }
            };
            let samples = draws.by_ref().take((task.bytes / sample_bytes) as usize).map(sample).collect();
            Arc::new(Report {
                statistics: OutputStatistics { bytes: task.bytes, samples, ..OutputStatistics::default() },
                ..Report::default()
            })
        };
        Arc::new(Finished { stage: id, reports: stage.tasks.iter().map(report).collect(), slots: 0 })
    }
}

async fn partition_of(bytes: u64, settings: &Settings) -> KeyGroups {
    let state = &SessionContext::new().state();
    let (runner, repeated, costs) = (&RandomKeys::default(), &Default::default(), &Default::default());
    let slot_memory = settings.slot_memory;
    let planner = Planner {
        state,
        settings,
        slot_memory,
        runner,
        query: &Default::default(),
        repeated,
        costs,
        value_bytes: 0,
        work_tables: Vec::new(),
        operator: None,
    };
    let tasks = TaskGroup::new(reader(&[]), vec![Task { bytes: bytes / 1000, ..Task::default() }; 1000], unshrunk);
    let distribution = Distribution { keys: vec![0], ..Distribution::default() };
    planner.partition(Fragment::new(vec![tasks], bytes), &distribution).await.unwrap()
}

/// These are the windows of the nightly job and of late-scans at 40 TB.
#[tokio::test]
async fn a_huge_even_shuffle_is_hardly_repartitioned_and_its_pieces_fit_their_tasks() {
    for bytes in [7 * TERABYTE, 17 * TERABYTE] {
        let settings = &settings("", 600, 1750 << 20);
        let partitions = partition_of(bytes, settings).await;
        let was_moved = |piece: &&SizedRead| piece.read.stage != partitions.exchange.finished.stage;
        let moved_bytes: u64 = partitions.groups.iter().flatten().filter(was_moved).map(|piece| piece.bytes).sum();
        assert!(moved_bytes < bytes / 1000, "{moved_bytes} of {bytes} bytes were repartitioned");
        assert!(partitions.whole_tasks().iter().all(|task| task.bytes <= settings.max_held_bytes()));
    }
}

#[tokio::test]
async fn a_shuffle_that_outgrows_its_buckets_has_few_in_its_first_hop() {
    let partitions = partition_of(14 << 30, &settings("", 600, 1 << 20)).await;
    assert!((200..500).contains(&partitions.exchange.routing.buckets()));
    assert!(partitions.groups.iter().flatten().all(|piece| piece.read.stage != partitions.exchange.finished.stage));
}
