//! Messages between a parent and its child. Each may be followed by a payload.
//!
//! A frame is three little-endian `u64`s, the message in postcard, and the payload. The numbers are the two lengths, and the
//! [buffer](crate::buffers) that has the payload instead, if one has. Both ends are the same program, so they are trusted.

use std::io::{self, IoSlice};
use std::marker::PhantomData;
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use futures::stream::{self, BoxStream, StreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{mpsc, oneshot};

use crate::buffers::Buffers;

/// Each time that the socket fills, the two processes must take turns. The system may grant less than this.
const SOCKET_BYTES: usize = 1 << 20;
const NO_BUFFER: usize = usize::MAX;

/// Messages with their payloads. It ends when the other process has.
pub type Receiver<In> = BoxStream<'static, (In, Bytes)>;

/// Sending never waits, and works from any thread. If the other process has ended, only the receiver tells of it.
pub struct Sender<Out>(mpsc::UnboundedSender<Outgoing>, Option<Arc<Buffers>>, PhantomData<fn(Out)>);

enum Outgoing {
    Frame(Vec<Bytes>),
    Flush(oneshot::Sender<()>),
}

impl<Out> Clone for Sender<Out> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1.clone(), PhantomData)
    }
}

impl<Out: Serialize> Sender<Out> {
    pub fn send(&self, message: &Out) {
        self.send_with(message, Vec::new());
    }

    /// The pieces of the payload arrive joined together.
    pub fn send_with(&self, message: &Out, mut payload: Vec<Bytes>) {
        let message = postcard::to_stdvec(message).expect("plain data always encodes");
        let payload_bytes = payload.iter().map(Bytes::len).sum();
        let buffer = self.1.as_ref().and_then(|buffers| buffers.put(&payload, payload_bytes));
        if buffer.is_some() {
            payload.clear();
        }
        let numbers = [message.len(), payload_bytes, buffer.unwrap_or(NO_BUFFER)];
        let header = numbers.iter().flat_map(|&number| (number as u64).to_le_bytes()).collect();
        payload.splice(..0, [header, message.into()]);
        let _ = self.0.send(Outgoing::Frame(payload));
    }

    /// Returns once all that has been sent would outlast this process.
    pub async fn flush(&self) {
        let (flushed, done) = oneshot::channel();
        let _ = self.0.send(Outgoing::Flush(flushed));
        let _ = done.await;
    }

    /// The memory that the shared buffers take. It is not among either process's [private bytes](crate::private_bytes).
    pub fn buffer_bytes(&self) -> u64 {
        self.1.as_ref().map_or(0, |buffers| buffers.resident_bytes())
    }
}

/// The parent's end may have `outgoing` buffers, which are then the child's `incoming` ones.
pub(crate) fn open<In: DeserializeOwned + Send + 'static, Out>(
    socket: std::os::unix::net::UnixStream,
    outgoing: Option<Arc<Buffers>>,
    incoming: Option<Arc<Buffers>>,
) -> io::Result<(Sender<Out>, Receiver<In>)> {
    socket.set_nonblocking(true)?;
    socket2::SockRef::from(&socket).set_send_buffer_size(SOCKET_BYTES)?;
    let ((reader, writer), (sender, frames)) = (UnixStream::from_std(socket)?.into_split(), mpsc::unbounded_channel());
    tokio::spawn(write_frames(writer, frames));
    let next = async |(mut reader, buffers)| Some((read_frame(&mut reader, &buffers).await.ok()?, (reader, buffers)));
    Ok((Sender(sender, outgoing, PhantomData), stream::unfold((BufReader::new(reader), incoming), next).fuse().boxed()))
}

async fn write_frames(mut socket: OwnedWriteHalf, mut frames: mpsc::UnboundedReceiver<Outgoing>) -> io::Result<()> {
    while let Some(next) = frames.recv().await {
        let pieces = match next {
            Outgoing::Frame(pieces) => pieces,
            Outgoing::Flush(flushed) => {
                let _ = flushed.send(());
                continue;
            }
        };
        let mut slices: Vec<IoSlice> = pieces.iter().map(|piece| IoSlice::new(piece)).collect();
        let mut unwritten = &mut slices[..];
        while !unwritten.is_empty() {
            let written = socket.write_vectored(unwritten).await?;
            IoSlice::advance_slices(&mut unwritten, written);
        }
    }
    // The other process takes the end of the stream for the end of this one, so only dropping both halves may close it.
    socket.forget();
    Ok(())
}

async fn read_frame<In: DeserializeOwned>(
    socket: &mut BufReader<OwnedReadHalf>,
    buffers: &Option<Arc<Buffers>>,
) -> io::Result<(In, Bytes)> {
    let (message_bytes, payload_bytes) = (socket.read_u64_le().await? as usize, socket.read_u64_le().await? as usize);
    let buffer = socket.read_u64_le().await? as usize;
    let lent = buffers.as_ref().filter(|_| buffer != NO_BUFFER).map(|buffers| buffers.take(buffer, payload_bytes));
    let frame_bytes = message_bytes + if lent.is_some() { 0 } else { payload_bytes };
    let mut frame = Vec::with_capacity(frame_bytes).limit(frame_bytes);
    while frame.has_remaining_mut() {
        if socket.read_buf(&mut frame).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let frame = Bytes::from(frame.into_inner());
    let message = postcard::from_bytes(&frame[..message_bytes]).expect("both ends are the same program");
    Ok((message, lent.unwrap_or_else(|| frame.slice(message_bytes..))))
}
