//! Messages on a byte stream: a little-endian `u32` length, then that many bytes of postcard.
//!
//! A reader never buffers more than its limit, and believes a length only as fast as the bytes arrive.

use std::io::{self, ErrorKind};
use std::marker::PhantomData;

use bytes::{Buf, BufMut, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::codec::{Decoder, Encoder, Framed};

const PREFIX: usize = size_of::<u32>();

/// A `Stream` of `In` and a `Sink` of `Out`. Its `next` is safe to cancel.
pub type Frames<S, In, Out> = Framed<S, Codec<In, Out>>;

/// Frames of at most `limit` bytes, each way.
pub fn frames<S: AsyncRead + AsyncWrite, In, Out>(stream: S, limit: usize) -> Frames<S, In, Out> {
    Framed::new(stream, Codec::new(limit))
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

/// Postcard's own buffer calls `memcpy` for each number, and a large cluster is sent billions of them as locations.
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
