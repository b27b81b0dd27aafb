//! One worker's control connection. It reads and writes on its own, so a stalled worker holds up nobody else.
//!
//! The desk deals in ids. What they stand for (a plan, a task, a peer's address) is added here, on the way out, to the
//! first order on this connection that needs it.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::{Sink, SinkExt, Stream, StreamExt, TryStreamExt};
use reweave_operators::Report;
use reweave_protocol::VERSION;
use reweave_protocol::control::{FromWorker, Peer, ToWorker};
use reweave_protocol::http::CoordinatorEnd;
use reweave_scheduler::{HEARTBEAT_MS, JobId, News, Order, StageId, TaskId, WorkerId};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::active::Active;
use crate::desk::Link;

const HELLO_TIME: Duration = Duration::from_secs(10);
/// Every connection keeps a buffer as large as its largest frame, so a long table goes out in parts.
const LOCATIONS_PER_FRAME: usize = 8192;

pub async fn serve(active: Arc<Active>, mut connection: CoordinatorEnd) -> Result<()> {
    let Some(FromWorker::Hello(hello)) = timeout(HELLO_TIME, connection.try_next()).await?? else {
        bail!("it did not begin with a hello")
    };
    let name = hello.name.clone();
    if hello.version != VERSION {
        let reason = format!("worker {name} is version {}, and the coordinator is version {VERSION}", hello.version);
        connection.send(ToWorker::Refused(reason.clone())).await?;
        bail!(reason);
    }
    let ((sender, receiver), closed) = (unbounded_channel(), CancellationToken::new());
    let link = Link { sender: sender.clone(), _open: closed.clone().drop_guard() };
    let worker = active.decide(|desk| desk.connect(hello, link)).map_err(anyhow::Error::msg).context(name.clone())?;
    tracing::info!(worker = name, "worker connected");
    active.probe(worker);

    let (outgoing, incoming) = connection.split();
    let ending = tokio::select! {
        ending = read(&active, worker, &sender, incoming) => ending,
        ending = write(&active, receiver, outgoing) => ending,
        () = closed.cancelled() => Ok(()),
    };
    active.decide(|desk| desk.disconnect(worker, &sender));
    tracing::info!(worker = name, error = ending.err().map(|error| error.to_string()), "worker disconnected");
    Ok(())
}

async fn read(
    active: &Active,
    worker: WorkerId,
    sender: &UnboundedSender<ToWorker>,
    mut incoming: impl Stream<Item = std::io::Result<FromWorker>> + Unpin,
) -> Result<()> {
    let mut last_report = None;
    while let Some(message) = incoming.try_next().await? {
        match message {
            FromWorker::Hello(_) => bail!("a second hello"),
            FromWorker::Report { attempt, report } => {
                // Once it was in the log, a damaged report would stop every successor.
                Report::decode(&report)?;
                last_report = Some((attempt, report));
            }
            FromWorker::News(news) => {
                let report = match &news {
                    News::Finished(attempt, _) => {
                        let reported = last_report.take().filter(|(reported, _)| reported == attempt);
                        Some(reported.context("an attempt finished without a report")?.1)
                    }
                    _ => None,
                };
                active.decide(|desk| desk.hear(worker, sender, news, report));
            }
        }
    }
    Ok(())
}

async fn write(
    active: &Active,
    mut receiver: UnboundedReceiver<ToWorker>,
    mut outgoing: impl Sink<ToWorker, Error = std::io::Error> + Unpin,
) -> Result<()> {
    // Nothing may come before the welcome, not even a heartbeat.
    outgoing.send(receiver.recv().await.context("closed")?).await?;
    let mut told = Told::default();
    loop {
        let next = timeout(Duration::from_millis(HEARTBEAT_MS), receiver.recv()).await;
        // Silence sends the worker looking for a successor.
        if next.is_err() && !active.has_lease() {
            continue;
        }
        let message = next.unwrap_or(Some(ToWorker::Heartbeat)).context("closed")?;
        if let ToWorker::Order(Order::Locations { job, stage, changes }) = &message
            && changes.len() > LOCATIONS_PER_FRAME
        {
            for part in changes.chunks(LOCATIONS_PER_FRAME) {
                let part = Order::Locations { job: *job, stage: *stage, changes: part.into() };
                feed(&mut outgoing, told.complete(active, ToWorker::Order(part))).await?;
                // Hundreds of connections do this at once, and heartbeats must be read meanwhile.
                tokio::task::yield_now().await;
            }
        } else {
            feed(&mut outgoing, told.complete(active, message)).await?;
        }
        if receiver.is_empty() {
            outgoing.flush().await?;
        }
    }
}

async fn feed<S: Sink<ToWorker> + Unpin>(outgoing: &mut S, messages: Vec<ToWorker>) -> Result<(), S::Error> {
    for message in messages {
        outgoing.feed(message).await?;
    }
    Ok(())
}

/// What this connection has carried.
#[derive(Default)]
struct Told {
    stages: HashSet<(JobId, StageId)>,
    /// By worker id. A table of locations names a peer for every task, so this must be quick.
    peers: Vec<bool>,
}

impl Told {
    /// The message, after whatever the worker needs to understand it.
    fn complete(&mut self, active: &Active, message: ToWorker) -> Vec<ToWorker> {
        let mut messages = Vec::new();
        match &message {
            &ToWorker::Order(Order::Launch { attempt, .. }) => {
                let TaskId { job, stage, index } = attempt.task;
                let story = active.ledger.lock().jobs.get(&job).cloned();
                let Some(story) = story else { return messages };
                let planned = story.borrow().stages[stage as usize].planned.clone();
                if self.stages.insert((job, stage)) {
                    messages.push(ToWorker::Stage { job, stage, plan: planned.plan.clone() });
                }
                messages.push(ToWorker::Task { attempt, task: planned.tasks[index as usize].clone() });
            }
            ToWorker::Order(Order::Locations { changes, .. }) => {
                messages.extend(self.introduce(active, changes.iter().filter_map(|(_, holder)| *holder)))
            }
            ToWorker::Order(Order::Copy { from, .. }) => messages.extend(self.introduce(active, [*from].into_iter())),
            ToWorker::Order(Order::ForgetJob(ended)) => self.stages.retain(|(job, _)| job != ended),
            _ => {}
        }
        messages.push(message);
        messages
    }

    fn introduce(&mut self, active: &Active, workers: impl Iterator<Item = WorkerId>) -> Option<ToWorker> {
        let is_stranger = |&worker: &WorkerId| {
            if self.peers.len() <= worker as usize {
                self.peers.resize(worker as usize + 1, false);
            }
            !std::mem::replace(&mut self.peers[worker as usize], true)
        };
        let strangers: Vec<WorkerId> = workers.filter(is_stranger).collect();
        if strangers.is_empty() {
            return None;
        }
        Some(ToWorker::Peers(active.decide(|desk| {
            let peers = strangers.into_iter().map(|id| (id, desk.identity(id)));
            peers.map(|(id, it)| Peer { id, incarnation: it.incarnation, address: it.address.clone() }).collect()
        })))
    }
}
