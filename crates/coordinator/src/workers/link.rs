//! One worker's control connection. It reads and writes on its own, so a stalled worker holds up nobody else.
//!
//! A stage's plan and a peer's address are sent only with the first order on this connection that needs them.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::stream::{SplitSink, SplitStream};
use futures::{SinkExt, StreamExt, TryStreamExt};
use reweave_operators::Report;
use reweave_protocol::VERSION;
use reweave_protocol::control::{FromWorker, ToWorker};
use reweave_protocol::http::CoordinatorEnd;
use reweave_scheduler::{HEARTBEAT_MS, JobId, News, Order, Place, STORE, StageId, TICK_MS, WorkerId};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::active::Active;
use crate::state::Link;

const HELLO_TIME: Duration = Duration::from_secs(10);
/// Every connection keeps a buffer as large as its largest frame, so a long table goes out in parts.
const LOCATIONS_PER_FRAME: usize = 8192;

pub async fn serve(active: Arc<Active>, mut connection: CoordinatorEnd) -> Result<()> {
    let hello = match timeout(HELLO_TIME, connection.try_next()).await? {
        Ok(Some(FromWorker::Hello(hello))) => hello,
        Err(error) if error.kind() == std::io::ErrorKind::InvalidData => {
            let reason = format!("the worker's hello is of another version, and the coordinator is version {VERSION}");
            connection.send(ToWorker::Refused(reason.clone())).await?;
            bail!(reason);
        }
        Err(error) => bail!(error),
        Ok(_) => bail!("it did not begin with a hello"),
    };
    let name = hello.name.clone();
    if hello.version != VERSION {
        let reason = format!("worker {name} is version {}, and the coordinator is version {VERSION}", hello.version);
        connection.send(ToWorker::Refused(reason.clone())).await?;
        bail!(reason);
    }
    let ((sender, receiver), closed) = (unbounded_channel(), CancellationToken::new());
    let link = Link { sender: sender.clone(), _open: closed.clone().drop_guard() };
    let worker =
        active.desk.ask(|state| state.connect(hello, link)).await.map_err(anyhow::Error::msg).context(name.clone())?;
    tracing::info!(worker = name, "worker connected");
    active.probe(worker);

    let (sink, incoming) = connection.split();
    let outgoing = Outgoing { active: &active, sink, stages: HashSet::new(), peers: Vec::new() };
    let ending = tokio::select! {
        ending = read(&active, worker, &sender, incoming) => ending,
        ending = outgoing.write(receiver) => ending,
        () = closed.cancelled() => Ok(()),
    };
    active.desk.post(move |state| state.disconnect(worker, &sender));
    tracing::info!(worker = name, error = ending.err().map(|error| error.to_string()), "worker disconnected");
    Ok(())
}

async fn read(
    active: &Active,
    worker: WorkerId,
    sender: &UnboundedSender<ToWorker>,
    mut incoming: SplitStream<CoordinatorEnd>,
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
            FromWorker::Crossed(jobs) => {
                let ledger = active.ledger.lock();
                for (job, bytes) in jobs.iter().filter_map(|(job, bytes)| Some((ledger.jobs.get(job)?, bytes))) {
                    job.send_if_modified(|progress| {
                        progress.status.cross_zone_bytes += bytes;
                        false
                    });
                }
            }
            FromWorker::News(news) => {
                let report = match &news {
                    News::Finished(attempt, _) => {
                        let reported = last_report.take().filter(|(reported, _)| reported == attempt);
                        Some(reported.context("an attempt finished without a report")?.1)
                    }
                    _ => None,
                };
                let sender = sender.clone();
                active.desk.post(move |state| state.handle_news(worker, &sender, news, report));
            }
        }
    }
    Ok(())
}

/// The sending half of the connection, which remembers the stages and peers that it has already sent.
struct Outgoing<'a> {
    active: &'a Active,
    sink: SplitSink<CoordinatorEnd, ToWorker>,
    stages: HashSet<(JobId, StageId)>,
    /// Whether each worker's address has been sent, by worker id. It is looked up for every task in a table of
    /// locations, so it must be quick.
    peers: Vec<bool>,
}

impl Outgoing<'_> {
    async fn write(mut self, mut receiver: UnboundedReceiver<ToWorker>) -> Result<()> {
        // The welcome waits for the log, and not even a heartbeat may precede it.
        let mut early = Vec::new();
        let welcome = loop {
            match receiver.recv().await.context("closed")? {
                welcome @ ToWorker::Welcome { .. } => break welcome,
                message => early.push(message),
            }
        };
        self.sink.feed(welcome).await?;
        for message in early {
            self.feed(message).await?;
        }
        self.sink.flush().await?;
        let mut told_entry = 0;
        loop {
            let message = timeout(Duration::from_millis(HEARTBEAT_MS), receiver.recv()).await;
            // Without a lease nothing is sent, so that the worker looks for a successor.
            while !self.active.has_lease() {
                sleep(Duration::from_millis(TICK_MS)).await;
            }
            self.feed(message.unwrap_or(Some(ToWorker::Heartbeat)).context("closed")?).await?;
            if receiver.is_empty() {
                let newest = self.active.newest_entry.load(Ordering::Relaxed);
                if std::mem::replace(&mut told_entry, newest) != newest {
                    self.sink.feed(ToWorker::LogReached(newest)).await?;
                }
                self.sink.flush().await?;
            }
        }
    }

    /// Sends the message after whatever the worker needs to understand it.
    async fn feed(&mut self, message: ToWorker) -> std::io::Result<()> {
        match message {
            ToWorker::Stage { job, stage, .. } if !self.stages.insert((job, stage)) => return Ok(()),
            ToWorker::Order(Order::Locations { job, stage, changes }) if changes.len() > LOCATIONS_PER_FRAME => {
                for part in changes.chunks(LOCATIONS_PER_FRAME) {
                    self.send_unknown_peers(part).await?;
                    self.sink.feed(ToWorker::Order(Order::Locations { job, stage, changes: part.into() })).await?;
                    // Hundreds of connections do this at once, and heartbeats must be read meanwhile.
                    tokio::task::yield_now().await;
                }
                return Ok(());
            }
            ToWorker::Order(Order::Locations { ref changes, .. }) => self.send_unknown_peers(changes).await?,
            ToWorker::Order(Order::Copy { task, from }) => {
                self.send_unknown_peers(&[(task.index, Some(Place::Worker(from)))]).await?
            }
            ToWorker::Order(Order::ForgetJob(ended)) => self.stages.retain(|&(job, _)| job != ended),
            _ => {}
        }
        self.sink.feed(message).await
    }

    /// Gives the addresses of the holders that the worker has not heard of.
    async fn send_unknown_peers(&mut self, locations: &[(u32, Option<Place>)]) -> std::io::Result<()> {
        let is_unknown = |&worker: &WorkerId| {
            if self.peers.len() <= worker as usize {
                self.peers.resize(worker as usize + 1, false);
            }
            !std::mem::replace(&mut self.peers[worker as usize], true)
        };
        let holders = locations.iter().filter_map(|(_, place)| place.map(Place::holder));
        let unknown: Vec<WorkerId> = holders.filter(|&holder| holder != STORE).filter(is_unknown).collect();
        if unknown.is_empty() {
            return Ok(());
        }
        let peers = {
            let peers = self.active.peers.read();
            unknown.iter().map(|id| peers[id].clone()).collect()
        };
        self.sink.feed(ToWorker::Peers(peers)).await
    }
}
