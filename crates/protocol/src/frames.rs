//! Messages on a byte stream: a little-endian `u32` length, then that many bytes of postcard.
//!
//! A reader never buffers more than its limit, and believes a length only as fast as the bytes arrive.

use std::io::{self, Cursor, ErrorKind};
use std::marker::PhantomData;

use bytes::{Buf, BufMut, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, Chain, ReadHalf, WriteHalf};
use tokio_util::codec::{Decoder, Encoder, Framed, FramedParts, FramedRead, FramedWrite};

const PREFIX: usize = size_of::<u32>();

/// A `Stream` of `In` and a `Sink` of `Out`. Its `next` is safe to cancel.
pub type Frames<S, In, Out> = Framed<S, Codec<In, Out>>;

pub type Reader<S, In, Out> = FramedRead<Chain<Cursor<BytesMut>, ReadHalf<S>>, Codec<In, Out>>;
pub type Writer<S, In, Out> = FramedWrite<WriteHalf<S>, Codec<In, Out>>;

/// Frames of at most `limit` bytes, each way.
pub fn frames<S: AsyncRead + AsyncWrite, In, Out>(stream: S, limit: usize) -> Frames<S, In, Out> {
    Framed::new(stream, Codec::new(limit))
}

/// Two halves that can wait apart. Unlike a `SplitSink`, the writer also takes frames that are encoded already.
pub fn split<S: AsyncRead + AsyncWrite, In, Out>(
    frames: Frames<S, In, Out>,
) -> (Writer<S, In, Out>, Reader<S, In, Out>) {
    let FramedParts { io, codec, read_buf, write_buf, .. } = frames.into_parts();
    let (reader, writer) = tokio::io::split(io);
    // A `FramedRead` would not look at the frames in a buffer that it was given until more bytes came.
    let reader = FramedRead::new(AsyncReadExt::chain(Cursor::new(read_buf), reader), Codec::new(codec.limit));
    let mut writer = FramedWrite::new(writer, codec);
    *writer.write_buffer_mut() = write_buf;
    (writer, reader)
}

pub struct Codec<In, Out> {
    limit: usize,
    messages: PhantomData<fn(Out) -> In>,
}

impl<In, Out> Codec<In, Out> {
    pub fn new(limit: usize) -> Self {
        Self { limit: limit.min(u32::MAX as usize), messages: PhantomData }
    }

    fn check(&self, length: usize) -> io::Result<()> {
        if length > self.limit {
            return Err(invalid(format!("a frame of {length} bytes is over the limit of {}", self.limit)));
        }
        Ok(())
    }
}

impl<In: DeserializeOwned, Out> Decoder for Codec<In, Out> {
    type Item = In;
    type Error = io::Error;

    fn decode(&mut self, buffer: &mut BytesMut) -> io::Result<Option<In>> {
        let Some(prefix) = buffer.first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*prefix) as usize;
        self.check(length)?;
        let Some(frame) = buffer.get(PREFIX..PREFIX + length) else { return Ok(None) };
        let message = postcard::from_bytes(frame).map_err(invalid)?;
        buffer.advance(PREFIX + length);
        Ok(Some(message))
    }
}

impl<In, Out: Serialize> Encoder<Out> for Codec<In, Out> {
    type Error = io::Error;

    fn encode(&mut self, message: Out, buffer: &mut BytesMut) -> io::Result<()> {
        let frame = postcard::serialize_with_flavor(&message, Frame(Vec::new())).map_err(invalid)?;
        self.check(frame.len())?;
        buffer.put_u32_le(frame.len() as u32);
        buffer.put_slice(&frame);
        Ok(())
    }
}

impl<In, Out: Serialize> Codec<In, Out> {
    /// For a message that ends in an empty `Bytes`: encodes all that comes before the bytes, as if it had `tail` of them.
    /// The caller writes those itself, so that thousands of connections need not each keep a buffer as large.
    pub fn encode_head(&self, message: &Out, tail: usize) -> io::Result<Vec<u8>> {
        let mut head = postcard::to_stdvec(message).map_err(invalid)?;
        assert_eq!(head.pop(), Some(0), "the message ends in the length of no bytes");
        let head = postcard::to_extend(&tail, head).map_err(invalid)?;
        self.check(head.len() + tail)?;
        Ok([&((head.len() + tail) as u32).to_le_bytes(), &head[..]].concat())
    }
}

/// Postcard's own buffer calls `memcpy` for each number, and a list of locations has very many.
struct Frame(Vec<u8>);

impl postcard::ser_flavors::Flavor for Frame {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [a] => self.0.push(a),
            [a, b] => self.0.extend_from_slice(&[a, b]),
            [a, b, c] => self.0.extend_from_slice(&[a, b, c]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

fn invalid(reason: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason.to_string())
}
