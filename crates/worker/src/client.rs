//! Fetches segments from one source, for as long as that takes.
//!
//! It never gives up by itself. Its caller drops it when the coordinator names another holder. The connections that it
//! opens are bounded by three limits: on fetches in flight, on retries in flight, and on idle connections in the pool.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use reweave_protocol::control::Incarnation;
use reweave_protocol::fetch::{Answer, Connection, Request, Want, within};
use reweave_scheduler::JobId;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::block_store::{Chunk, Reading};
use crate::neighbours::Neighbourhood;
use crate::priority_semaphore::PrioritySemaphore;
use crate::source::{Source, backoff};
use crate::{Worker, overflow};

/// A source that sends no byte for this long has hung.
const TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout doubles with each hang, up to this many times, so that even a very bad link gets a segment across.
const DOUBLINGS: u32 = 3;
/// Firewalls and tunnels forget a connection that carries nothing, and tell neither end.
const KEEPALIVE: Duration = Duration::from_secs(25);
const RETRIES_IN_FLIGHT: usize = 32;

/// Takes in what a source sends.
pub trait Recipient {
    /// Returns what the recipient still lacks, up to `MAX_SEGMENTS`. It must forget any segment of which it has only a
    /// part.
    fn wants(&mut self) -> Vec<Want>;
    /// Takes the next chunk of what it last asked for.
    async fn take(&mut self, chunk: Chunk) -> io::Result<()>;
    /// Whether it is in a hurry, so that a failure must soon be reported.
    fn is_awaited(&self) -> bool {
        true
    }
}

/// On whose behalf segments are fetched.
#[derive(Clone, Copy)]
pub struct FetchContext {
    pub log: u64,
    pub job: JobId,
    pub rank: u64,
}

pub struct Client {
    fetches: PrioritySemaphore,
    /// Retries have their own limit, so that hosts which never answer cannot keep fetches from healthy ones waiting.
    retries: PrioritySemaphore,
    /// Idle connections, least recently used first.
    pool: Mutex<VecDeque<(Incarnation, Connection)>>,
    pooled: usize,
}

/// Why a request was not answered in full.
enum FetchError {
    Busy,
    Source(io::Error),
    /// The recipient could not store a chunk.
    Ours(io::Error),
}

impl From<io::Error> for FetchError {
    fn from(error: io::Error) -> Self {
        Self::Source(error)
    }
}

impl Client {
    pub fn new(fetches: usize, pooled: usize) -> Self {
        Self {
            fetches: PrioritySemaphore::new(fetches),
            retries: PrioritySemaphore::new(RETRIES_IN_FLIGHT),
            pool: Mutex::default(),
            pooled,
        }
    }

    fn take_pooled(&self, source: &Source) -> Option<Connection> {
        let mut pool = self.pool.lock();
        if source.is_failing() {
            // After a cut has healed, an old connection may go on backing off for many seconds. A new one does not.
            pool.retain(|(incarnation, _)| *incarnation != source.incarnation);
        }
        let position = pool.iter().rposition(|(incarnation, _)| *incarnation == source.incarnation)?;
        pool.remove(position).map(|(_, connection)| connection)
    }

    fn give_back(&self, source: &Source, connection: Connection) {
        let mut pool = self.pool.lock();
        if pool.len() == self.pooled {
            pool.pop_front();
        }
        pool.push_back((source.incarnation, connection));
    }
}

/// Gives `recipient` all that it wants from `source`. It fails only if this worker's own disk does.
pub async fn fetch(
    worker: &Worker,
    fetch_context: FetchContext,
    source: &Source,
    recipient: &mut impl Recipient,
) -> io::Result<()> {
    if source.incarnation == overflow::INCARNATION {
        return Box::pin(overflow::fetch(worker, fetch_context, recipient)).await;
    }
    let (mut hangs, mut busy_answers, mut call) = (0, 0, None);
    loop {
        let wants = recipient.wants();
        if wants.is_empty() {
            return Ok(());
        }
        let mut head_of_line = source.wait_in_line().await;
        let semaphore = if head_of_line.is_some() { &worker.client.retries } else { &worker.client.fetches };
        let permit = semaphore.acquire(fetch_context.rank).await;
        // The meter charges the source with the time of its busy answers and its failures, but not with the wait for a
        // permit.
        call.get_or_insert_with(|| worker.meter.fetches.begin(source.incarnation));
        if source.incarnation == worker.incarnation {
            take_from_disk(worker, worker.block_store.read(fetch_context.job, &wants), recipient).await?;
            call = None;
            continue;
        }
        if head_of_line.is_none() && source.is_failing() {
            continue;
        }

        let token = worker.gate.worker_token().map(str::to_owned);
        let neighbourhood = worker.neighbourhood.as_ref().map(Neighbourhood::name);
        let FetchContext { log, job, .. } = fetch_context;
        let request = Request { token, log, incarnation: source.incarnation, job, wants, neighbourhood };
        let patience = TIMEOUT * (1 << DOUBLINGS.min(hangs));
        let answered = || {
            source.answered();
            head_of_line = None;
        };
        // The future is boxed, so that the thousand fetches that wait for a permit stay small.
        let outcome = Box::pin(exchange(worker, source, &request, patience, answered, recipient)).await;
        drop(permit);
        match outcome {
            Ok(()) => (hangs, busy_answers, call) = (0, 0, None),
            Err(FetchError::Busy) => {
                sleep(backoff(busy_answers)).await;
                busy_answers += 1;
            }
            Err(FetchError::Source(error)) => {
                hangs += u32::from(error.kind() == io::ErrorKind::TimedOut);
                source.failed(head_of_line.is_some(), recipient.is_awaited(), &error);
            }
            Err(FetchError::Ours(error)) => return Err(error),
        }
    }
}

async fn take_from_disk(worker: &Worker, mut reading: Reading, recipient: &mut impl Recipient) -> io::Result<()> {
    while let Some(chunk) = reading.next().await? {
        worker.meter.count_transfer(chunk.data.len(), chunk.sections.len());
        recipient.take(chunk).await?;
    }
    Ok(())
}

/// Sends one request, and gives its answer to the recipient. `answered` is called as soon as the source is known to be
/// there.
async fn exchange(
    worker: &Worker,
    source: &Source,
    request: &Request,
    patience: Duration,
    answered: impl FnOnce(),
    recipient: &mut impl Recipient,
) -> Result<(), FetchError> {
    let mut pooled = worker.client.take_pooled(source);
    let (mut connection, mut answer) = loop {
        let is_fresh = pooled.is_none();
        let mut connection = match pooled.take() {
            Some(connection) => connection,
            None => within(TIMEOUT, connect(worker, source)).await?,
        };
        connection.patience = patience;
        match connection.ask(request).await {
            Ok(answer) => break (connection, answer),
            Err(error) if is_fresh || error.kind() == io::ErrorKind::TimedOut => return Err(error.into()),
            // The source may close an idle connection at any time.
            Err(_) => {}
        }
    };
    if !matches!(answer, Answer::Refused(_)) {
        answered();
    }

    let mut segments_left: usize = request.wants.iter().map(|want| want.producers.len()).sum();
    loop {
        let sections = match answer {
            Answer::Chunk(sections) => sections,
            Answer::Busy => return Err(FetchError::Busy),
            Answer::Refused(reason) => return Err(io::Error::other(reason).into()),
            Answer::Places(places) => {
                let asked = worker.neighbourhood.as_ref().filter(|_| places.len() == segments_left);
                let neighbourhood = asked.ok_or_else(|| io::Error::other("it named places that were not asked for"))?;
                worker.client.give_back(source, connection);
                let reading = worker.block_store.read_places(neighbourhood, places);
                return take_from_disk(worker, reading, recipient).await.map_err(FetchError::Ours);
            }
        };
        let ends = sections.iter().filter(|section| section.end.is_some()).count();
        let begun = ends + usize::from(sections.last().is_some_and(|section| section.end.is_none()));
        if begun > segments_left {
            return Err(io::Error::other("it sent more than was asked for").into());
        }
        segments_left -= ends;
        let data = connection.receive_chunk(&sections).await?;
        worker.meter.count_transfer(data.len(), sections.len());
        if source.is_in_another_zone.load(Relaxed) {
            *worker.meter.cross_zone_bytes.lock().entry(request.job).or_default() += data.len() as u64;
        }
        recipient.take(Chunk { sections, data }).await.map_err(FetchError::Ours)?;
        if segments_left == 0 {
            worker.client.give_back(source, connection);
            return Ok(());
        }
        answer = connection.receive().await?;
    }
}

async fn connect(worker: &Worker, source: &Source) -> io::Result<Connection> {
    let tcp = TcpStream::connect(&source.address).await?;
    // Closing with a reset leaves no TIME_WAIT, which would use up the host's ports in a large shuffle.
    SockRef::from(&tcp).set_linger(Some(Duration::ZERO))?;
    SockRef::from(&tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE))?;
    Ok(Connection::new(worker.gate.secure(tcp, &source.address).await?, TIMEOUT))
}
