//! The conversation between a worker that reads shuffle data and one that holds it.
//!
//! A reader sends one [`Request`] for all that it wants from a source, and gets the *segments* back in the order that
//! it asked for them. A segment is what one producer wrote for one read. Shares travel in chunks of bounded size: a
//! frame that lists the chunk's [`Section`]s, then the sections' bytes, bare. So a thousand tiny segments cost one write,
//! and a huge one needs no huge buffer. After the last segment the connection may carry another request.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use reweave_scheduler::{Digest, JobId, StageId};
use reweave_shuffle::Span;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::codec::{Decoder, Encoder};
use tokio_util::either::Either;

use crate::frames::Codec;
use crate::{Stream, bulk};

/// The most segments in one request, which keeps it within the limit on frames.
pub const MAX_SEGMENTS: usize = 8192;
/// What one chunk carries at most, unless a single block is larger.
pub const CHUNK_BYTES: usize = 512 << 10;
/// Small, because a request is read before its sender is known.
const FRAME_LIMIT: usize = 256 << 10;
/// TLS may have taken this much from the socket already.
const TLS_BUFFER_BYTES: usize = 32 << 10;
/// If this process was itself paused, its timers may fire before it has looked at its sockets.
const SECOND_LOOK: Duration = Duration::from_millis(100);

/// Has no `Debug`, because of the token.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub token: Option<String>,
    /// Which job log `job` belongs to.
    pub log: u64,
    /// Which process the reader means. Another may have taken over its address.
    pub incarnation: u64,
    pub job: JobId,
    pub wants: Vec<Want>,
    /// Names the workers whose files the reader can read by itself, if there are any.
    pub neighbourhood: Option<String>,
}

/// The same part of several outputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    pub stage: StageId,
    pub part: Part,
    pub producers: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// Each section is whole blocks.
    Buckets(Arc<[Range<u32>]>),
    /// The whole file, index and all, cut anywhere.
    File,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// With no sections, it says only that the source is still at work.
    Chunk(Vec<Section>),
    /// The source is well, but serves all the readers that it can. Ask again soon.
    Busy,
    Refused(String),
    /// The whole answer to a neighbour: where each segment lies, unless the source does not have it.
    Places(Vec<Option<Place>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// A path inside the neighbours' folder.
    pub file: String,
    pub digest: Digest,
    pub spans: Vec<Span>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    pub length: u32,
    /// `None` if the segment goes on in the next chunk.
    pub end: Option<End>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    /// The segment is complete, and came from this version of the output.
    Whole(#[serde(with = "postcard::fixint::le")] Digest),
    /// The source does not have the output, or cannot read it. The segment's earlier sections are void.
    Bad,
}

/// Either end. It fails with `TimedOut` when no byte has moved for too long: a slow peer is fine, a silent one is not.
pub struct Connection<S = Stream> {
    stream: S,
    /// What has been read beyond the last frame.
    buffer: BytesMut,
    pub patience: Duration,
}

impl<S> Connection<S> {
    pub fn new(stream: S, patience: Duration) -> Self {
        Self { stream, buffer: BytesMut::new(), patience }
    }
}

/// The reader's end.
impl Connection {
    pub async fn ask(&mut self, request: &Request) -> io::Result<Answer> {
        bulk::delay_acknowledgements(self.socket().0);
        self.send(request, &[]).await?;
        self.receive().await
    }

    /// As [`Self::receive_bare`], but it wakes once for all the bytes, if they come quickly.
    pub async fn receive_chunk(&mut self, sections: &[Section]) -> io::Result<Vec<u8>> {
        let (tcp, taken) = self.socket();
        bulk::gather(tcp, length_of(sections).min(CHUNK_BYTES).saturating_sub(taken)).await?;
        self.receive_bare(sections).await
    }

    /// The socket, and the most that may have been taken from it but not yet received.
    fn socket(&self) -> (&TcpStream, usize) {
        match &self.stream {
            Either::Left(tcp) => (tcp, self.buffer.len()),
            Either::Right(tls) => (tls.get_ref().0, self.buffer.len() + TLS_BUFFER_BYTES),
        }
    }
}

impl<S: AsyncWrite + Unpin> Connection<S> {
    /// Sends a frame and the bare bytes that follow it, in one write if they fit.
    pub async fn send(&mut self, message: &impl Serialize, bare: &[u8]) -> io::Result<()> {
        let mut frame = BytesMut::new();
        Codec::<(), _>::new(FRAME_LIMIT).encode(message, &mut frame)?;
        let mut unsent = Buf::chain(frame, bare);
        while unsent.has_remaining() {
            moved(self.patience, self.stream.write_buf(&mut unsent)).await?;
        }
        within(self.patience, self.stream.flush()).await
    }
}

impl<S: AsyncRead + Unpin> Connection<S> {
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some(message) = Codec::<T, ()>::new(FRAME_LIMIT).decode(&mut self.buffer)? {
                return Ok(message);
            }
            self.buffer.reserve(8 << 10);
            moved(self.patience, self.stream.read_buf(&mut self.buffer)).await?;
        }
    }

    /// The bytes that follow a chunk's frame.
    pub async fn receive_bare(&mut self, sections: &[Section]) -> io::Result<Vec<u8>> {
        let length = length_of(sections);
        // A chunk is longer only for an outsized block. Such a length is believed as the bytes arrive.
        let mut data = Vec::with_capacity(length.min(CHUNK_BYTES));
        data.extend_from_slice(&self.buffer.split_to(length.min(self.buffer.len())));
        while data.len() < length {
            let missing = length - data.len();
            data.reserve_exact(missing.min(data.len()));
            moved(self.patience, self.stream.read_buf(&mut (&mut data).limit(missing))).await?;
        }
        Ok(data)
    }
}

fn length_of(sections: &[Section]) -> usize {
    sections.iter().map(|section| section.length as usize).sum()
}

async fn moved(patience: Duration, transfer: impl Future<Output = io::Result<usize>>) -> io::Result<()> {
    match within(patience, transfer).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(()),
    }
}

/// Fails with `TimedOut` if `work` takes much longer than `patience`.
pub async fn within<T>(patience: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let mut work = std::pin::pin!(work);
    match timeout(patience, &mut work).await {
        Ok(result) => result,
        Err(_) => timeout(SECOND_LOOK, work).await?,
    }
}
