//! What a task would report, made up from its plan. The statistics have the workload's hot keys.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{LazyLock, Mutex};

use reweave_operators::{Branch, Node, Operator, Report, Sink, StagePlan, Task};
use reweave_scheduler::{Product, input_term};
use reweave_shuffle::{OutputStatistics, Point, Routing, Sample, Spread, typical_width};

pub const DIGEST: u64 = 1;
/// What a line of scans takes uncompressed.
const BYTES_PER_SCAN: u64 = 200;
const HUBS: u32 = 400;
/// What each step of the nightly job's aggregate is taken to keep of its rows.
const AGGREGATE_SHARE: f64 = 0.04;

fn width(node: &Node) -> u64 {
    // The workload's strings are short.
    node.types.iter().map(|it| if it.is_string() { 13 } else { typical_width(it) }).sum::<u64>().max(1)
}

/// How many rows the operator gives, if the task's largest input has `bytes`.
fn rows_out(node: &Node, bytes: u64) -> f64 {
    let first_input = || rows_out(&node.inputs[0], bytes);
    match &node.operator {
        Operator::Scan { .. } => (bytes / if is_text(node) { BYTES_PER_SCAN } else { width(node) }) as f64,
        Operator::Read { stored } => (bytes / width(&Node { types: stored.clone(), ..node.clone() })) as f64,
        Operator::Aggregate(_) | Operator::BlankRepeats { .. } => first_input() * AGGREGATE_SHARE,
        Operator::Summarize(_) => 3.0,
        Operator::AddTallies(work) => first_input().min(work.pieces.into()),
        _ => first_input(),
    }
}

fn is_text(node: &Node) -> bool {
    match &node.operator {
        Operator::Scan { layout, .. } => format!("{:?}", layout.format) == "Json",
        _ => node.inputs.first().is_some_and(is_text),
    }
}

/// A row's place in the shuffle, and the name of its key if that is a common one.
fn draw(node: &Node, routing: &Routing) -> (Point, Option<u32>) {
    let common = if !routing.order.is_empty() {
        // One hub has 30% of the rows, and the others roughly follow Zipf's law.
        Some(if rand::random_bool(0.3) { 1 } else { 1 + f64::from(HUBS).powf(rand::random()) as u32 })
    } else {
        (is_text(node) && rand::random_bool(0.02)).then_some(0)
    };
    let hash = common.map_or_else(rand::random, |key| (key + 1).wrapping_mul(0x9E37_79B9));
    let order = match routing.order.is_empty() {
        true => Box::default(),
        // A delay in milliseconds, as Arrow encodes it. Some are exactly 0.
        false if rand::random_bool(0.05) => [1, 0x80, 0, 0, 0, 0, 0, 0, 0].into(),
        false => [&[1, 0x80, 0, 0, 0, 0][..], &rand::random::<[u8; 3]>()].concat().into(),
    };
    (Point { hash, order }, common)
}

/// What the task would report on the workload's data.
pub fn pretend(plan: &StagePlan, task: &Task) -> (Report, Product) {
    let Branch { node, sink } = &plan.branches[task.branch as usize];
    let (rows, width) = (rows_out(node, task.bytes) as u64, width(node));
    let bytes = rows * width;
    let mut statistics = OutputStatistics { bytes, rows, ..Default::default() };
    if let Sink::Shuffle { routing, sample_bytes, .. } | Sink::Sample { routing, sample_bytes } = sink {
        let stride = (*sample_bytes).max(1);
        for _ in 0..(bytes + rand::random_range(0..stride)) / stride {
            let ((point, common), tie) = (draw(node, routing), rand::random::<u32>());
            let bucket = match &routing.spread {
                Spread::Even(buckets) => ((u64::from(point.hash) * u64::from(*buckets)) >> 32) as usize,
                // A repartition reads only a part of the range.
                Spread::Cuts(cuts) if matches!(node.operator, Operator::Read { .. }) => {
                    rand::random_range(0..=cuts.len())
                }
                Spread::Cuts(cuts) => cuts.partition_point(|cut| (&cut.point, cut.tie) <= (&point, tie)),
            };
            if statistics.key_names.len() < 4 {
                statistics.key_names.push((point.hash, common.unwrap_or(point.hash).to_string()));
            }
            let (bytes, rows) = (stride as f32, stride as f32 / width as f32);
            statistics.samples.push(Sample { bucket: bucket as u16, point, bytes, rows });
        }
    }
    let input_digest =
        task.reads.iter().map(|read| digest_of(read.stage, read.producers.clone())).fold(0, u64::wrapping_add);
    let product = Product { digest: DIGEST, input_digest, bytes: bytes / 3, compute_ms: 2_000, shrinks: 0 };
    (Report { digest: DIGEST, rows_out: rows, bytes_out: product.bytes, statistics, ..Default::default() }, product)
}

fn digest_of(stage: u32, producers: Range<u32>) -> u64 {
    type Known = HashMap<(u32, Range<u32>), u64>;
    static KNOWN: LazyLock<Mutex<Known>> = LazyLock::new(Mutex::default);
    let sum = || producers.clone().map(|producer| input_term(stage, producer, DIGEST)).fold(0, u64::wrapping_add);
    *KNOWN.lock().expect("nobody panics").entry((stage, producers.clone())).or_insert_with(sum)
}
