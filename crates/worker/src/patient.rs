//! A stream that fails when it has moved no byte for too long. A slow peer is fine; a silent one is not.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep, timeout};

/// If this process was itself paused, its timers may fire before it has looked at its sockets.
const SECOND_LOOK: Duration = Duration::from_millis(100);

/// Fails with `TimedOut` if `work` takes much longer than `patience`.
pub async fn within<T>(patience: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let mut work = std::pin::pin!(work);
    match timeout(patience, &mut work).await {
        Ok(result) => result,
        Err(_) => timeout(SECOND_LOOK, work).await?,
    }
}

pub struct Patient<S> {
    pub stream: S,
    pub patience: Duration,
    timer: Pin<Box<Sleep>>,
    wait: Wait,
}

#[derive(Clone, Copy)]
enum Wait {
    None,
    First,
    SecondLook,
}

impl<S: Unpin> Patient<S> {
    pub fn new(stream: S, patience: Duration) -> Self {
        Self { stream, patience, timer: Box::pin(sleep(patience)), wait: Wait::None }
    }

    fn poll<T>(
        &mut self,
        context: &mut Context,
        operation: impl FnOnce(Pin<&mut S>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if let Poll::Ready(result) = operation(Pin::new(&mut self.stream), context) {
            self.wait = Wait::None;
            return Poll::Ready(result);
        }
        loop {
            if !matches!(self.wait, Wait::None) {
                ready!(self.timer.as_mut().poll(context));
            }
            let (wait, length) = match self.wait {
                Wait::None => (Wait::First, self.patience),
                Wait::First => (Wait::SecondLook, SECOND_LOOK),
                Wait::SecondLook => return Poll::Ready(Err(io::ErrorKind::TimedOut.into())),
            };
            self.wait = wait;
            self.timer.as_mut().reset(Instant::now() + length);
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Patient<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.get_mut().poll(context, |stream, context| stream.poll_read(context, buffer))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Patient<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().poll(context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(self: Pin<&mut Self>, context: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        self.get_mut().poll(context, |stream, context| stream.poll_write_vectored(context, parts))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().poll(context, |stream, context| stream.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().poll(context, |stream, context| stream.poll_shutdown(context))
    }
}
