//! A connection that goes with its task from one runtime to another.

use std::io::{ErrorKind, IoSlice, Result};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, UnixStream};
use tokio::runtime::{Handle, Id};

/// A connection is told to acknowledge sparingly once in so many reads.
const READS_PER_REMINDER: u64 = 8;

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Sized {
    /// The same connection, watched by the current runtime.
    fn moved_here(self) -> Result<Self>;

    fn acknowledge_sparingly(&self) {}
}

impl Stream for TcpStream {
    fn moved_here(self) -> Result<Self> {
        Self::from_std(self.into_std()?)
    }

    fn acknowledge_sparingly(&self) {
        crate::prompt::acknowledge_sparingly(self);
    }
}

impl Stream for UnixStream {
    fn moved_here(self) -> Result<Self> {
        Self::from_std(self.into_std()?)
    }
}

#[derive(Clone, Copy)]
enum Way {
    In,
    Out,
}

/// It is watched by the runtime that last used it, so its packets wake no other thread.
pub struct Roaming<S = TcpStream> {
    /// Gone if a move has failed.
    stream: Option<S>,
    runtime: Id,
    reads: u64,
    /// A move drops the wakers that the old runtime had. So whoever last used it the other way is woken, to leave another.
    wakers: [Waker; 2],
}

impl<S: Stream> Roaming<S> {
    pub fn new(stream: S) -> Self {
        let wakers = [Waker::noop(); 2].map(Waker::clone);
        Self { stream: Some(stream), runtime: Handle::current().id(), reads: 0, wakers }
    }

    pub(crate) fn get_ref(&self) -> Result<&S> {
        self.stream.as_ref().ok_or(ErrorKind::NotConnected.into())
    }

    fn here(&mut self, way: Way, cx: &Context) -> Result<Pin<&mut S>> {
        self.wakers[way as usize].clone_from(cx.waker());
        let runtime = Handle::current().id();
        if let Some(stream) = self.stream.take_if(|_| runtime != self.runtime) {
            self.wakers[1 - way as usize].wake_by_ref();
            (self.stream, self.runtime) = (Some(stream.moved_here()?), runtime);
        }
        self.stream.as_mut().map(Pin::new).ok_or(ErrorKind::NotConnected.into())
    }
}

impl<S: Stream> AsyncRead for Roaming<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<Result<()>> {
        ready!(self.here(Way::In, cx)?.poll_read(cx, into))?;
        self.reads += 1;
        if self.reads.is_multiple_of(READS_PER_REMINDER) {
            self.get_ref()?.acknowledge_sparingly();
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: Stream> AsyncWrite for Roaming<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        self.here(Way::Out, cx)?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        all: &[IoSlice],
    ) -> Poll<Result<usize>> {
        self.here(Way::Out, cx)?.poll_write_vectored(cx, all)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        self.here(Way::Out, cx)?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        self.here(Way::Out, cx)?.poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use std::sync::Arc;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::woken::Bell;

    fn runtime() -> tokio::runtime::Runtime {
        tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap()
    }

    #[test]
    fn it_is_read_while_its_first_runtime_stands_still() {
        let (listener, first) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), runtime());
        let address = listener.local_addr().unwrap();
        let mut stream = first.block_on(async { Roaming::new(TcpStream::connect(address).await.unwrap()) });
        listener.accept().unwrap().0.write_all(&[7]).unwrap();
        assert_eq!(runtime().block_on(stream.read_u8()).unwrap(), 7);
    }

    #[test]
    fn a_reader_that_waits_is_woken_when_a_write_moves_it() {
        let (first, reader) = (runtime(), Arc::<Bell>::default());
        let (mut stream, _other) = first.block_on(async {
            let (stream, other) = UnixStream::pair().unwrap();
            let (mut stream, waker) = (Roaming::new(stream), reader.clone().into());
            let read = Pin::new(&mut stream)
                .poll_read(&mut Context::from_waker(&waker), &mut ReadBuf::new(&mut [0]));
            assert!(read.is_pending() && !reader.has_rung());
            (stream, other)
        });
        runtime().block_on(stream.write_u8(7)).unwrap();
        assert!(reader.has_rung());
    }
}
