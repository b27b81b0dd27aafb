//! The real size without the data: a real coordinator, with its planner, job log and sockets, against stand-in workers
//! that finish every task at once. The coordinator is killed half-way through the stage that reads the maps, when its
//! log is long and every output is needed.
//!
//! ```text
//! cargo build --release --workspace --bins --examples && target/release/examples/real_size
//! ```

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::path::Path;
use std::process::Stdio;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Parser;
use futures::{SinkExt, TryStreamExt};
use reweave_operators::{Report, Sink, StagePlan, Task};
use reweave_protocol::api::{JobState, JobStatus, Submission};
use reweave_protocol::control::{FromWorker, Hello, Term, ToWorker};
use reweave_protocol::http::open_control;
use reweave_protocol::{Client, Gate, VERSION};
use reweave_scheduler::{AttemptId, Inventory, News, Order, Product, TaskId, input_term};
use reweave_shuffle::{Census, Point, Sample, Spread};
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::task::JoinHandle;
use tokio::time::{interval, sleep};

/// The files are holes, each as large as the most that one task reads.
const FILE_BYTES: u64 = 1 << 30;
/// With 400,000 maps this makes the shuffle about 5 TB, like the nightly job's.
const READ_PER_SHUFFLED_BYTE: u64 = 90;
const DIGEST: u64 = 1;
const JOB: &str = "real-size";
const SCRIPT: &str = "
    CREATE EXTERNAL TABLE t (k BIGINT, v BIGINT) STORED AS JSON LOCATION 'input/';
    SELECT k, rank() OVER (PARTITION BY k ORDER BY v) FROM t";

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 600)]
    workers: usize,
    #[arg(long, default_value_t = 400_000)]
    maps: u32,
    #[arg(long, default_value_t = 10_000)]
    pieces: u32,
    /// Kill this many workers at once, in place of the coordinator
    #[arg(long, default_value_t = 0)]
    lose: usize,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { workers, maps, pieces, lose } = Arguments::parse();
    let folder = tempfile::tempdir()?;
    std::fs::create_dir(folder.path().join("input"))?;
    for number in 0..maps {
        std::fs::File::create(folder.path().join(format!("input/{number}.json")))?.set_len(FILE_BYTES)?;
    }
    let address = TcpListener::bind("127.0.0.1:0").await?.local_addr()?.to_string();
    let client = Client::new(vec![address.clone()], Gate::default(), None, Duration::from_secs(600));
    let mut coordinator = start_coordinator(&address, folder.path())?;
    // Until the coordinator has its port, a stand-in could be given it.
    client.workers().await?;

    let began = Instant::now();
    let stand_ins: Vec<_> =
        (0..workers).map(|number| tokio::spawn(StandIn::live(format!("w{number}"), address.clone()))).collect();
    while client.workers().await?.len() < workers {
        sleep(Duration::from_millis(10)).await;
    }
    println!("{workers} workers joined in {:.1?}", began.elapsed());

    let began = Instant::now();
    let options = [("partitions".into(), pieces.to_string()), ("task_bytes".into(), FILE_BYTES.to_string())].into();
    let folder_of_script = Some(folder.path().into());
    let submission =
        Submission { id: JOB.into(), script: SCRIPT.into(), options, folder: folder_of_script, ..Default::default() };
    client.submit(&submission).await?;
    let is_half_way = |status: &JobStatus| {
        status.stages.last().is_some_and(|last| !last.inputs.is_empty() && last.finished >= last.tasks / 2)
    };
    wait_until(&client, is_half_way).await?;
    println!("first coordinator, after {:.1?}: {}", began.elapsed(), usage(&coordinator)?);

    let killed = Instant::now();
    if lose > 0 {
        stand_ins[..lose].iter().for_each(JoinHandle::abort);
        wait_until(&client, |status| status.lost_workers.len() == lose).await?;
    } else {
        coordinator.kill().await?;
        coordinator = start_coordinator(&address, folder.path())?;
    }
    let finished = |status: &JobStatus| status.stages.iter().map(|stage| stage.finished).sum::<u32>();
    let before = finished(&wait_until(&client, |_| true).await?);
    wait_until(&client, |status| finished(status) > before).await?;
    println!("tasks finish again {:.1?} after the kill", killed.elapsed());

    let status = wait_until(&client, |_| false).await?;
    println!("last coordinator, {:.1?} after the kill: {}", killed.elapsed(), usage(&coordinator)?);
    ensure!(status.resumed == 1 || !status.lost_workers.is_empty(), "the job was over before the kill");
    for stage in &status.stages {
        let seconds = (stage.finished_ms.unwrap_or_default() - stage.planned_ms) as f64 / 1e3;
        println!(
            "stage {}: {} tasks, {} rerun, {seconds:.1} s: {}",
            stage.stage, stage.tasks, stage.rerun, stage.title
        );
    }
    println!("the job took {:.1?}, the kill included", began.elapsed());
    Ok(())
}

fn start_coordinator(address: &str, folder: &Path) -> Result<Child> {
    let program = std::env::current_exe()?.ancestors().nth(2).context("not in a target folder")?.join("reweave");
    let mut command = Command::new(&program);
    command.args(["coordinator", "--log=warn", "--listen", address, "--state"]).arg(folder.join("state"));
    command.stdin(Stdio::null()).kill_on_drop(true).spawn().with_context(|| format!("build {}", program.display()))
}

/// Returns at the job's end too.
async fn wait_until(client: &Client, is_reached: impl Fn(&JobStatus) -> bool) -> Result<JobStatus> {
    loop {
        let status = client.status(JOB, Duration::from_millis(20)).await?;
        ensure!(status.error.is_none(), "the job failed: {:?}", status.error);
        if is_reached(&status) || status.state == JobState::Succeeded {
            return Ok(status);
        }
    }
}

/// As Linux counts it.
fn usage(process: &Child) -> Result<String> {
    let read = |file| std::fs::read_to_string(format!("/proc/{}/{file}", process.id().unwrap_or_default()));
    let (status, stat) = (read("status")?, read("stat")?);
    let peak_kib: u64 =
        status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).context("no peak")?.parse()?;
    let ticks: u64 = stat.split(' ').skip(13).take(2).flat_map(str::parse::<u64>).sum();
    Ok(format!("{:.1} s of CPU, and at most {}", ticks as f64 / 100.0, ByteSize::kib(peak_kib)))
}

/// Keeps the promises that a worker makes to its coordinator, and does none of the work.
struct StandIn {
    name: String,
    address: String,
    term: Option<Term>,
    outputs: BTreeMap<TaskId, u64>,
    unlogged: BTreeMap<AttemptId, [FromWorker; 2]>,
}

impl StandIn {
    /// Its port is open to probes for as long as this runs.
    async fn live(name: String, coordinator: String) {
        let listener = TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
        let address = listener.local_addr().expect("it is bound").to_string();
        let hold_probes = async {
            let mut probes = Vec::new();
            while let Ok(probe) = listener.accept().await {
                probes.push(probe);
            }
        };
        let stand_in = Self { name, address, term: None, outputs: BTreeMap::new(), unlogged: BTreeMap::new() };
        tokio::join!(hold_probes, stand_in.work(coordinator));
    }

    async fn work(mut self, coordinator: String) {
        loop {
            let _ = self.converse(&coordinator).await;
            sleep(Duration::from_millis(rand::random_range(100..300))).await;
        }
    }

    async fn converse(&mut self, coordinator: &str) -> Result<()> {
        let mut link = open_control(&Gate::default(), coordinator).await?;
        let outputs = self.outputs.iter().map(|(task, digest)| (*task, *digest)).collect();
        let inventory = Inventory { running: self.unlogged.keys().copied().collect(), outputs, draining: false };
        let (version, name, address) = (VERSION.into(), self.name.clone(), self.address.clone());
        let hello = Hello {
            version,
            name,
            incarnation: 1,
            address,
            slots: 1,
            slot_memory: 3 << 30,
            term: self.term,
            inventory,
        };
        link.send(FromWorker::Hello(hello)).await?;

        let (mut plans, mut heartbeat) = (HashMap::new(), interval(Duration::from_millis(500)));
        loop {
            let message = tokio::select! {
                message = link.try_next() => message?.context("closed")?,
                _ = heartbeat.tick() => {
                    link.send(FromWorker::News(News::Heartbeat(Default::default()))).await?;
                    continue;
                }
            };
            let mut replies = Vec::new();
            match message {
                ToWorker::Welcome { term, .. } => {
                    self.term = Some(term);
                    replies.extend(self.unlogged.values().flatten().cloned());
                }
                ToWorker::Stage { stage, plan, .. } => drop(plans.insert(stage, StagePlan::decode(&plan)?)),
                ToWorker::Task { attempt, task } => {
                    let plan = &plans[&attempt.task.stage];
                    let (report, product) = pretend(plan, &Task::decode(&task)?);
                    self.outputs.extend((!plan.is_durable()).then_some((attempt.task, DIGEST)));
                    let result = [
                        FromWorker::Report { attempt, report: report.encode() },
                        FromWorker::News(News::Finished(attempt, product)),
                    ];
                    replies.push(FromWorker::News(News::Computing(attempt)));
                    replies.extend(result.clone());
                    self.unlogged.insert(attempt, result);
                }
                ToWorker::Logged(attempt) => drop(self.unlogged.remove(&attempt)),
                ToWorker::Order(Order::Copy { task, .. }) => {
                    self.outputs.insert(task, DIGEST);
                    replies.push(FromWorker::News(News::Copied { task, digest: DIGEST }));
                }
                ToWorker::Order(Order::Drop(task)) => drop(self.outputs.remove(&task)),
                _ => {}
            }
            link.send_all(&mut futures::stream::iter(replies.into_iter().map(Ok))).await?;
        }
    }
}

/// What the task would report if its keys were even.
fn pretend(plan: &StagePlan, task: &Task) -> (Report, Product) {
    let bytes = if task.reads.is_empty() { task.bytes / READ_PER_SHUFFLED_BYTE } else { task.bytes };
    let mut census = Census { bytes, rows: bytes / 32, ..Default::default() };
    if let Sink::Shuffle { routing, sample_bytes, .. } | Sink::Pilot { routing, sample_bytes } =
        &plan.branches[task.branch as usize].sink
    {
        let count = bytes.div_ceil((*sample_bytes).max(1));
        let sample = |_| {
            let point = Point { hash: rand::random(), order: rand::random::<[u8; 9]>().into() };
            let bucket = match &routing.spread {
                Spread::Even(buckets) => rand::random_range(0..*buckets as usize),
                Spread::Cuts(cuts) => cuts.partition_point(|cut| cut.point <= point),
            };
            Sample { bucket: bucket as u16, point, bytes: (bytes / count) as f32, rows: (bytes / count / 32) as f32 }
        };
        census.samples = (0..count).map(sample).collect();
    }
    let input_digest =
        task.reads.iter().map(|read| digest_of(read.stage, read.producers.clone())).fold(0, u64::wrapping_add);
    let product = Product { digest: DIGEST, input_digest, bytes: bytes / 3, compute_ms: 2_000 };
    (Report { digest: DIGEST, bytes_out: product.bytes, census, ..Default::default() }, product)
}

fn digest_of(stage: u32, producers: Range<u32>) -> u64 {
    type Known = HashMap<(u32, Range<u32>), u64>;
    static KNOWN: LazyLock<Mutex<Known>> = LazyLock::new(Mutex::default);
    let sum = || producers.clone().map(|producer| input_term(stage, producer, DIGEST)).fold(0, u64::wrapping_add);
    *KNOWN.lock().expect("nobody panics").entry((stage, producers.clone())).or_insert_with(sum)
}
