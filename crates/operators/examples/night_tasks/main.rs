//! The CPU and the bytes of the nightly job's tasks at 40 TB. The plans are the planner's, and the [rows] are made up.
//!
//! ```text
//! cargo build --release --workspace --bins --examples && mkdir plans
//! target/release/examples/real_size jobs/nightly.sql --workers 178 --plans plans
//! MIMALLOC_PURGE_DELAY=30000 target/release/examples/night_tasks plans scan join window merge
//! ```
//!
//! `scan` is only what follows a scan's filter. `window` is the mean of pieces that are spread evenly over the hubs and ranks.

mod rows;

use std::path::Path;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use bytes::Bytes;
use itertools::Itertools;
use reweave_operators::{Branch, Context, Limits, Node, Operator, Report, Sink, StagePlan, Task};
use reweave_shuffle::{Read, Routing, Spread, Staged, Writer};
use reweave_storage::Stores;

use crate::rows::{BUCKETS, SCAN_TASKS, World, batch};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REPEATS: usize = 7;
const PIECES: usize = 20;
const MERGED_BLOCKS: usize = 15_000;

fn main() {
    let arguments = std::env::args().skip(1).collect_vec();
    let plans = std::fs::read_dir(&arguments[0]).unwrap().map(|file| std::fs::read(file.unwrap().path()).unwrap());
    let plans = plans.map(|plan| StagePlan::decode(&plan).unwrap()).collect_vec();
    let find = |is_wanted: fn(&Branch) -> bool| {
        let mut branches = plans.iter().flat_map(|plan| plan.branches.iter().map(move |branch| (plan, branch)));
        let (plan, branch) = branches.find(|(_, branch)| is_wanted(branch)).expect("the plans are the nightly job's");
        StagePlan { branches: vec![branch.clone()], ..*plan }
    };
    for name in &arguments[1..] {
        match name.as_str() {
            "scan" => scan(find(|it| matches!(it.node.operator, Operator::Filter(_)) && reads(&it.node).is_empty())),
            "join" => {
                join(find(|it| matches!(it.sink, Sink::Shuffle { tally: Some(_), .. }) && reads(&it.node).len() == 2))
            }
            "window" => {
                window(find(|it| matches!(it.node.operator, Operator::Aggregate(_)) && reads(&it.node).len() == 3))
            }
            "merge" => merge(find(
                |it| matches!(&it.node.inputs[..], [input] if matches!(input.operator, Operator::BlankRepeats { .. })),
            )),
            other => panic!("there is no task '{other}'"),
        }
    }
}

fn scan(mut plan: StagePlan) {
    let node = &mut plan.branches[0].node;
    (node.operator, node.inputs, node.columns) =
        (Operator::Read { stored: node.types.clone() }, vec![], (0..5).collect());
    let input = blocks(false, [batch(&World::new().scans(None), &node.types)]);
    print("scan", &[measure(&plan, &[input], REPEATS)]);
}

fn join(mut plan: StagePlan) {
    let (mut world, Branch { node, sink }) = (World::new(), &mut plan.branches[0]);
    let Sink::Shuffle { routing, .. } = sink else { unreachable!() };
    routing.spread = Spread::Cuts(world.cuts(routing));
    let types = reads(node);
    let scans = blocks(false, (0..SCAN_TASKS).map(|_| batch(&world.scans(Some(12_345)), &types[0])));
    let parcels = blocks(false, world.parcels(12_345).chunks(85).map(|rows| batch(rows, &types[1])));
    print("join", &[measure(&plan, &[scans, parcels], REPEATS)]);
}

fn window(plan: StagePlan) {
    let (mut world, types) = (World::new(), reads(&plan.branches[0].node));
    let piece = |number: usize| {
        let middle = |number: usize| (number as f64 + 0.5) / PIECES as f64;
        let (hub, rank) = (world.hub_at(middle((7 * number + 9) % PIECES)), middle(number));
        let own = blocks(true, (0..BUCKETS).map(|bucket| batch(&world.delays(bucket, hub, rank), &types[0])));
        let [before, after] = world.summaries(hub, rank).map(|row| blocks(false, [batch(&[row], &types[1])]));
        let report = measure(&plan, &[own, before, after], 2);
        print(&format!("  hub {hub} at {rank:.3}"), std::slice::from_ref(&report));
        report
    };
    print("window", &(0..PIECES).map(piece).collect_vec());
}

fn merge(plan: StagePlan) {
    let (mut world, types) = (World::new(), reads(&plan.branches[0].node));
    let input = blocks(false, (0..MERGED_BLOCKS).map(|_| batch(&world.groups(), &types[0])));
    print("merge", &[measure(&plan, &[input], REPEATS)]);
}

/// The stored types of each read.
fn reads(node: &Node) -> Vec<Vec<DataType>> {
    match &node.operator {
        Operator::Read { stored } => vec![stored.clone()],
        _ => node.inputs.iter().flat_map(reads).collect(),
    }
}

/// Each batch as the blocks of one producer.
fn blocks(may_reorder: bool, batches: impl IntoIterator<Item = RecordBatch>) -> Bytes {
    let (routing, mut blocks) =
        (Routing { may_reorder, ..Routing::new(Vec::new(), Vec::new(), Spread::Even(1)) }, Vec::new());
    for batch in batches {
        let start = blocks.len();
        let mut writer = Writer::new(&mut blocks, &routing, u64::MAX, u64::MAX >> 1, 0);
        writer.write(batch).unwrap();
        writer.finish().unwrap();
        blocks.truncate(start + reweave_shuffle::whole_blocks(&blocks[start..]));
    }
    blocks.into()
}

/// The report of the run that took the least CPU.
#[inline(never)]
fn measure(plan: &StagePlan, inputs: &[Bytes], repeats: usize) -> Report {
    let task = Task { reads: vec![Read::new(0, 0..1, 0..1); inputs.len()], ..Task::default() };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let stores = runtime.block_on(async { Stores::with_lender(&Default::default(), None).unwrap() });
    let run = |folder: &Path| {
        let context = Context {
            staged: inputs.iter().map(|blocks| Box::new([Ok(blocks.clone())].into_iter()) as Staged).collect(),
            head_start: None,
            index: 0,
            attempt_tag: String::new(),
            output: folder.join("output"),
            scratch: folder.join("scratch"),
            limits: Limits { memory: plan.memory, ..Limits::default() },
            stores: stores.clone(),
            store_rows: Box::new(|_, _| unreachable!("the rows are shuffled")),
        };
        reweave_operators::run(plan, &task, context).unwrap()
    };
    // The thread is named for the time, so that a profile can leave out the making of the input.
    let name = |name| std::fs::write("/proc/thread-self/comm", name).unwrap_or(());
    name("task");
    let report = (0..repeats).map(|_| run(tempfile::tempdir().unwrap().path())).min_by_key(|report| report.cpu_ms);
    name("input");
    report.unwrap()
}

/// The operators' times are elapsed ones, from the sink down to the reads.
fn print(name: &str, reports: &[Report]) {
    let sum = |of: &dyn Fn(&Report) -> u64| reports.iter().map(of).sum::<u64>() as f64;
    let each = |of: &dyn Fn(&Report) -> u64| sum(of) / sum(&|it| it.rows_in);
    let (cpu, bytes) = (each(&|it| it.cpu_ms * 1_000_000), each(&|it| it.bytes_out));
    let operators =
        (0..reports[0].profile.operators.len()).map(|at| each(&|it| it.profile.operators[at].time_us * 1000));
    println!("{name}: {cpu:.1} ns and {bytes:.2} bytes a row; operators {:.1}", operators.format(" "));
}
