//! Messages between a parent and its child. Each may be followed by a payload, which is copied only by the kernel.
//!
//! A frame is two little-endian `u64` lengths, the message in postcard, and the payload. Both ends are the same program,
//! so the lengths are trusted.

use std::io::{self, IoSlice};
use std::marker::PhantomData;

use bytes::{BufMut, Bytes};
use futures::stream::{self, BoxStream, StreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::mpsc;

/// Each time that the socket fills, the two processes must take turns. The system may grant less than this.
const SOCKET_BYTES: usize = 1 << 20;

/// Messages with their payloads. It ends when the other process has.
pub type Receiver<In> = BoxStream<'static, (In, Bytes)>;

/// Sending never waits, and works from any thread. If the other process has ended, only the receiver tells of it.
pub struct Sender<Out>(mpsc::UnboundedSender<Vec<Bytes>>, PhantomData<fn(Out)>);

impl<Out> Clone for Sender<Out> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

impl<Out: Serialize> Sender<Out> {
    pub fn send(&self, message: &Out) {
        self.send_with(message, Vec::new());
    }

    /// The pieces of the payload arrive joined together.
    pub fn send_with(&self, message: &Out, mut payload: Vec<Bytes>) {
        let message = postcard::to_stdvec(message).expect("plain data always encodes");
        let lengths = [message.len(), payload.iter().map(Bytes::len).sum()];
        let header = lengths.iter().flat_map(|&length| (length as u64).to_le_bytes()).collect();
        payload.splice(..0, [header, message.into()]);
        let _ = self.0.send(payload);
    }
}

pub(crate) fn open<In: DeserializeOwned + Send + 'static, Out>(
    socket: std::os::unix::net::UnixStream,
) -> io::Result<(Sender<Out>, Receiver<In>)> {
    socket.set_nonblocking(true)?;
    socket2::SockRef::from(&socket).set_send_buffer_size(SOCKET_BYTES)?;
    let ((reader, writer), (sender, frames)) = (UnixStream::from_std(socket)?.into_split(), mpsc::unbounded_channel());
    tokio::spawn(write_frames(writer, frames));
    let next = async |mut reader| Some((read_frame(&mut reader).await.ok()?, reader));
    Ok((Sender(sender, PhantomData), stream::unfold(BufReader::new(reader), next).fuse().boxed()))
}

async fn write_frames(mut socket: OwnedWriteHalf, mut frames: mpsc::UnboundedReceiver<Vec<Bytes>>) -> io::Result<()> {
    while let Some(pieces) = frames.recv().await {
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

async fn read_frame<In: DeserializeOwned>(socket: &mut BufReader<OwnedReadHalf>) -> io::Result<(In, Bytes)> {
    let (message_bytes, payload_bytes) = (socket.read_u64_le().await? as usize, socket.read_u64_le().await? as usize);
    let mut frame = Vec::with_capacity(message_bytes + payload_bytes).limit(message_bytes + payload_bytes);
    while frame.has_remaining_mut() {
        if socket.read_buf(&mut frame).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let frame = Bytes::from(frame.into_inner());
    let message = postcard::from_bytes(&frame[..message_bytes]).expect("both ends are the same program");
    Ok((message, frame.slice(message_bytes..)))
}
