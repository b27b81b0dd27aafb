//! Serves the block store to peers.
//!
//! Every connection is in one of three bounded sets, so neither a large cluster nor a stranger can use up descriptors:
//! - *active*: it has a request, or is new. The new ones are [`Strangers`], and cannot take all the places;
//! - *idle*: a peer keeps it for its next request;
//! - *silent*: it has never sent a byte, as the coordinator's probe never does. It stays until newer ones push it out,
//!   and a probe that is pushed out just connects again.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reweave_protocol::fetch::{self, Answer, Connection, Request, within};
use reweave_protocol::{Listener, Stranger, Strangers};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::Worker;
use crate::block_store::Reading;

const ACTIVE: usize = 256;
pub const STRANGERS: usize = 192;
pub const SILENT: usize = 16;

/// A new connection that sends nothing for this long is silent.
const FIRST_BYTE: Duration = Duration::from_secs(1);
/// How long a peer may take over the TLS handshake and its first request.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a peer may leave its answer unread.
const TIMEOUT: Duration = Duration::from_secs(30);
/// How long a peer may leave its connection unused. In a wide shuffle, a home may come round only once a minute.
const IDLE: Duration = Duration::from_secs(120);
/// While the disk is slow, readers hear this often that we are alive.
const KEEPALIVE: Duration = Duration::from_millis(500);

struct Server {
    worker: Arc<Worker>,
    answers: Semaphore,
    idle: Semaphore,
    strangers: Strangers,
    /// The silent connections, oldest first. Dropping a sender closes its connection.
    silent: Mutex<VecDeque<oneshot::Sender<()>>>,
}

/// Serves for ever. Dropping the future closes every connection.
pub async fn serve(worker: Arc<Worker>, listener: Listener) {
    let answers = Semaphore::new(worker.budget.answers);
    let idle = Semaphore::new(worker.budget.idle);
    let server = Arc::new(Server { worker, answers, idle, strangers: Strangers::default(), silent: Mutex::default() });
    let active = Arc::new(Semaphore::new(ACTIVE));
    let mut connections = JoinSet::new();
    loop {
        let permit = active.clone().acquire_owned().await.expect("it is never closed");
        while connections.try_join_next().is_some() {}
        let tcp = listener.accept().await;
        connections.spawn(server.clone().handle_connection(tcp, server.strangers.enter(STRANGERS).await, permit));
    }
}

impl Server {
    /// Answers one connection's requests. An error only ends the connection, and it is for the reader to report it.
    async fn handle_connection(
        self: Arc<Self>,
        tcp: TcpStream,
        mut stranger: Stranger,
        permit: OwnedSemaphorePermit,
    ) -> io::Result<()> {
        let active = permit.semaphore().clone();
        let mut permit = Some(permit);
        // Tokio calls a new connection readable before it has looked, so only a peek tells.
        let speaks = async || tcp.peek(&mut [0]).await;
        let is_silent = tokio::select! {
            biased;
            spoke = timeout(FIRST_BYTE, speaks()) => spoke.is_err(),
            () = stranger.must_leave() => true,
        };
        if is_silent {
            drop((permit, stranger));
            tokio::select! {
                _ = self.add_silent() => return Ok(()),
                _ = speaks() => permit = Some(active.clone().try_acquire_owned().map_err(io::Error::other)?),
            }
            stranger = self.strangers.enter(STRANGERS).await;
        }
        if self.worker.gate.worker_token().is_none() && !self.worker.gate.trusts_without_token(&tcp) {
            return Ok(());
        }

        let introduce = async {
            let mut connection = Connection::new(self.worker.gate.accept(tcp).await?, TIMEOUT);
            Ok((connection.receive().await?, connection))
        };
        let (mut request, mut connection): (Request, _) = tokio::select! {
            biased;
            introduced = within(HANDSHAKE_TIMEOUT, introduce) => introduced?,
            () = stranger.must_leave() => return Ok(()),
        };
        // A request without the token is refused at once, and its connection closed.
        if self.worker.gate.admits_worker(request.token.as_deref()) {
            stranger.recognize();
        }
        drop(stranger);
        loop {
            self.answer(request, &mut connection).await?;
            let Ok(_idle) = self.idle.try_acquire() else { return Ok(()) };
            drop(permit.take());
            connection.patience = IDLE;
            request = connection.receive().await?;
            connection.patience = TIMEOUT;
            permit = Some(active.clone().try_acquire_owned().map_err(io::Error::other)?);
        }
    }

    /// Adds a connection to the silent ones. The result resolves when newer ones have pushed it out.
    fn add_silent(&self) -> oneshot::Receiver<()> {
        let (sender, pushed_out) = oneshot::channel();
        let mut silent = self.silent.lock();
        silent.retain(|connection| !connection.is_closed());
        if silent.len() == SILENT {
            silent.pop_front();
        }
        silent.push_back(sender);
        pushed_out
    }

    async fn answer(&self, request: Request, connection: &mut Connection) -> io::Result<()> {
        let mut reading = match self.admit(&request) {
            Ok(reading) => reading,
            Err(reason) => {
                connection.send(&Answer::Refused(reason.into()), &[]).await?;
                return Err(io::Error::other(reason));
            }
        };
        let Ok(_answering) = self.answers.try_acquire() else { return connection.send(&Answer::Busy, &[]).await };
        let shared = self.worker.neighbourhood.as_ref().filter(|ours| Some(ours.name()) == request.neighbourhood);
        if let Some(places) = shared.and_then(|neighbourhood| reading.places(neighbourhood)) {
            return connection.send(&Answer::Places(places), &[]).await;
        }
        loop {
            let mut next = std::pin::pin!(within(TIMEOUT, reading.next()));
            let chunk = loop {
                match timeout(KEEPALIVE, &mut next).await {
                    Ok(chunk) => break chunk?,
                    Err(_) => connection.send(&Answer::Chunk(Vec::new()), &[]).await?,
                }
            };
            let Some(chunk) = chunk else { return Ok(()) };
            let parts = chunk.sections.len();
            connection.send(&Answer::Chunk(chunk.sections), &chunk.data).await?;
            self.worker.meter.count_transfer(chunk.data.len(), parts);
        }
    }

    fn admit(&self, request: &Request) -> Result<Reading, &'static str> {
        // This borrow is held while the outputs are looked up, so that they cannot belong to a later job log.
        let coordinator = self.worker.coordinator.borrow();
        if !self.worker.gate.admits_worker(request.token.as_deref()) {
            Err("the worker token is wrong")
        } else if request.incarnation != self.worker.incarnation {
            Err("another process has that address now")
        } else if coordinator.term.is_none_or(|term| term.log != request.log) {
            Err("it works for another cluster")
        } else if request.wants.iter().map(|want| want.producers.len()).sum::<usize>() > fetch::MAX_SEGMENTS {
            Err("the request is too large")
        } else {
            Ok(self.worker.block_store.read(request.job, &request.wants))
        }
    }
}
