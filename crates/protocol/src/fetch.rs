//! The conversation between a worker that reads shuffle data and one that holds it.
//!
//! A reader sends one [`Request`] for all that it wants from a source, and gets the *shares* back in the order that it
//! asked for them. A share is what one producer wrote for one read. Shares travel in chunks of bounded size: a frame
//! that lists the chunk's [`Piece`]s, then the pieces' bytes, bare. So a thousand tiny shares cost one write, and a
//! huge one needs no huge buffer. After the last share the connection may carry another request.

use std::io;
use std::ops::Range;

use bytes::{Buf, BytesMut};
use reweave_scheduler::{Digest, JobId, StageId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_util::codec::{Decoder, Encoder};

use crate::frames::Codec;

/// The most shares in one request, which keeps it within the limit on frames.
pub const MAX_SHARES: usize = 8192;
/// Small, because a request is read before its sender is known.
const FRAME_LIMIT: usize = 256 << 10;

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
    /// Each piece is whole blocks.
    Buckets(Range<u32>),
    /// The whole file, index and all, cut anywhere.
    File,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// With no pieces, it says only that the source is still at work.
    Chunk(Vec<Piece>),
    /// The source is well, but serves all the readers that it can. Ask again soon.
    Busy,
    Refused(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub length: u32,
    /// `None` if the share goes on in the next chunk.
    pub end: Option<End>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    /// The share is complete, and came from this version of the output.
    Whole(#[serde(with = "postcard::fixint::le")] Digest),
    /// The source does not have the output, or cannot read it. The share's earlier pieces are void.
    Bad,
}

/// Sends a frame and the bare bytes that follow it, in one write if they fit.
pub async fn send(stream: &mut (impl AsyncWrite + Unpin), message: &impl Serialize, bare: &[u8]) -> io::Result<()> {
    let mut frame = BytesMut::new();
    Codec::<(), _>::new(FRAME_LIMIT).encode(message, &mut frame)?;
    stream.write_all_buf(&mut Buf::chain(frame, bare)).await?;
    stream.flush().await
}

/// Takes the next frame off `buffer`, which it fills from `stream`. What it reads beyond the frame stays in `buffer`.
pub async fn receive<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    buffer: &mut BytesMut,
) -> io::Result<T> {
    loop {
        if let Some(message) = Codec::<T, ()>::new(FRAME_LIMIT).decode(buffer)? {
            return Ok(message);
        }
        buffer.reserve(8 << 10);
        if stream.read_buf(buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
}
