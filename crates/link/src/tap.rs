//! A WebSocket that the engine may write to itself, while the connection's task has nothing to write.
//!
//! That spares each packet a queue, a task's turn and a dozen layers of futures. See journal/what-a-packet-costs.md.

use std::future::poll_fn;
use std::io::{ErrorKind, IoSlice, Result};
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::thread::{self, ThreadId};

use axum::body::Bytes;
use futures_util::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::coop::unconstrained;
use tokio_tungstenite::tungstenite::protocol::Role;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};

use crate::woken::Bell;

struct Shared<S: ?Sized> {
    role: Role,
    /// The thread on which the task waits for something to write, if it does.
    lender: Option<ThreadId>,
    /// It rings when the task has something, and when there is room for the rest.
    bell: Arc<Bell>,
    /// Whether all that was written is out, so that the stream is between frames.
    is_flushed: bool,
    /// What a tap's write has left over. It goes before anything else.
    rest: Vec<u8>,
    /// Whether that, or what TLS has made of it, has yet to be flushed.
    has_rest: bool,
    stream: S,
}

impl<S: AsyncWrite + Unpin + ?Sized> Shared<S> {
    fn poll_rest(&mut self, cx: &mut Context) -> Poll<Result<()>> {
        while !self.rest.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(cx, &self.rest))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                count => self.rest.drain(..count),
            };
        }
        if self.has_rest {
            ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
            self.has_rest = false;
        }
        Poll::Ready(Ok(()))
    }

    /// Sends what there is room for. The task meets an error at its next write.
    fn send_rest(&mut self) {
        if self.has_rest {
            let waker = Waker::from(self.bell.clone());
            unconstrained(poll_fn(|_| self.poll_rest(&mut Context::from_waker(&waker)))).now_or_never();
        }
    }
}

fn lock<S: ?Sized>(shared: &Mutex<S>) -> MutexGuard<'_, S> {
    shared.lock().expect("a panic ends the process")
}

/// The stream under a WebSocket.
pub struct Tapped<S>(Arc<Mutex<Shared<S>>>);

/// A way to write to that stream. The default leads to none.
#[derive(Clone, Default)]
pub struct Tap(Option<Weak<Mutex<Shared<dyn AsyncWrite + Send + Unpin>>>>);

impl<S: AsyncWrite + Send + Unpin + 'static> Tapped<S> {
    pub(crate) fn new(stream: S, role: Role) -> Self {
        let (lender, bell, is_flushed, rest, has_rest) = Default::default();
        Self(Arc::new(Mutex::new(Shared { role, lender, bell, is_flushed, rest, has_rest, stream })))
    }

    /// It does not keep the connection open.
    pub fn tap(&self) -> Tap {
        let shared = Arc::downgrade(&self.0);
        Tap(Some(shared))
    }

    pub(crate) fn inspect<T>(&self, look: impl FnOnce(&S) -> T) -> T {
        look(&lock(&self.0).stream)
    }
}

impl Tap {
    /// More than this is left to the task, since the buffer for it is kept.
    pub const MAX_BYTES: usize = 16 << 10;

    /// For the task: waits for the next thing to write, having flushed the last. Until that wait is woken, the stream may be
    /// [written to](Self::write). So such a write never overtakes what the task has been given.
    pub async fn lend_during<T>(&self, wait: impl Future<Output = T>) -> T {
        struct Loan(Arc<Mutex<Shared<dyn AsyncWrite + Send + Unpin>>>);
        impl Drop for Loan {
            fn drop(&mut self) {
                lock(&self.0).lender = None;
            }
        }
        let Some(loan) = self.0.as_ref().and_then(Weak::upgrade).map(Loan) else { return wait.await };
        let bell = lock(&loan.0).bell.clone();
        // Tokio could otherwise put off a wait that is over, and its waking too.
        let (mut wait, waker) = (pin!(unconstrained(wait)), Waker::from(bell.clone()));
        poll_fn(|cx| {
            lock(&loan.0).lender = None;
            bell.answer(cx);
            let step = wait.as_mut().poll(&mut Context::from_waker(&waker));
            if step.is_pending() {
                let mut shared = lock(&loan.0);
                shared.send_rest();
                shared.lender = Some(thread::current().id());
            }
            step
        })
        .await
    }

    /// Writes a binary message for each payload, if the stream is lent by a task on this thread and they are small.
    /// Otherwise it writes none and returns false. It never waits.
    pub fn write(&self, payloads: &[Bytes]) -> bool {
        let Some(shared) = self.0.as_ref().and_then(Weak::upgrade) else { return false };
        let shared = &mut *lock(&shared);
        let is_lent = shared.lender == Some(thread::current().id()) && !shared.bell.has_rung();
        let is_small = payloads.iter().map(Bytes::len).sum::<usize>() <= Self::MAX_BYTES;
        if !(is_lent && is_small && shared.is_flushed) || shared.has_rest {
            return false;
        }
        for payload in payloads {
            let mut frame = Frame::message(payload.clone(), OpCode::Data(Data::Binary), true);
            frame.header_mut().mask = (shared.role == Role::Client).then(rand::random);
            frame.format(&mut shared.rest).expect("memory takes any frame");
        }
        shared.has_rest = true;
        shared.send_rest();
        true
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Tapped<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<Result<()>> {
        Pin::new(&mut lock(&self.0).stream).poll_read(cx, into)
    }
}

impl<S: AsyncWrite + Unpin> Tapped<S> {
    /// Takes a step of the task's own writing, after the rest.
    fn step<T>(
        &self,
        cx: &mut Context,
        is_flush: bool,
        step: impl FnOnce(Pin<&mut S>, &mut Context) -> Poll<Result<T>>,
    ) -> Poll<Result<T>> {
        let mut shared = lock(&self.0);
        shared.is_flushed = false;
        ready!(shared.poll_rest(cx))?;
        let outcome = ready!(step(Pin::new(&mut shared.stream), cx))?;
        shared.is_flushed = is_flush;
        Poll::Ready(Ok(outcome))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Tapped<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        self.step(cx, false, |stream, cx| stream.poll_write(cx, bytes))
    }

    fn poll_write_vectored(self: Pin<&mut Self>, cx: &mut Context, all: &[IoSlice]) -> Poll<Result<usize>> {
        self.step(cx, false, |stream, cx| stream.poll_write_vectored(cx, all))
    }

    fn is_write_vectored(&self) -> bool {
        lock(&self.0).stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        self.step(cx, true, AsyncWrite::poll_flush)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        self.step(cx, false, AsyncWrite::poll_shutdown)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{SinkExt, StreamExt};
    use tokio::io::{DuplexStream, duplex};
    use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
    use tokio::task::yield_now;
    use tokio_tungstenite::WebSocketStream;
    use tokio_tungstenite::tungstenite::Message;

    use super::*;

    /// A connection with so much room, whose task writes what is queued and answers pings. It has been lent.
    async fn open(
        role: Role,
        room_bytes: usize,
    ) -> (Tap, UnboundedSender<Bytes>, WebSocketStream<DuplexStream>) {
        let ((near, far), (queue, mut queued)) = (duplex(room_bytes), unbounded_channel());
        let near = Tapped::new(near, role);
        let (tap, lent) = (near.tap(), near.tap());
        let (mut sink, source) = WebSocketStream::from_raw_socket(near, role, None).await.split();
        let write = async move {
            sink.flush().await.unwrap();
            while let Some(payload) = lent.lend_during(queued.recv()).await {
                sink.send(Message::Binary(payload)).await.unwrap();
            }
        };
        tokio::spawn(async { tokio::join!(crate::when_woken(write), source.count()) });
        yield_now().await;
        let other = if role == Role::Client { Role::Server } else { Role::Client };
        (tap, queue, WebSocketStream::from_raw_socket(far, other, None).await)
    }

    #[tokio::test]
    async fn messages_arrive_whole_and_in_order_by_either_way_among_pongs_however_little_room_there_is() {
        let payload =
            |nth: usize| Bytes::from(vec![nth as u8; nth * nth % (Tap::MAX_BYTES + 999) / (1 + nth % 50)]);
        for (role, room_bytes) in [(Role::Server, 61), (Role::Client, 61), (Role::Server, 9_999)] {
            let (tap, queue, mut far) = open(role, room_bytes).await;
            let (mut tapped, mut read) = (0, 0);
            for nth in 0..2_000 {
                match tap.write(&[payload(nth)]) {
                    true => tapped += 1,
                    false => queue.send(payload(nth)).unwrap(),
                }
                if nth % 7 == 0 {
                    far.send(Message::Ping(vec![0; 100].into())).await.unwrap();
                }
                while nth % 3 == 1 && read <= nth {
                    if let Message::Binary(found) = far.next().await.unwrap().unwrap() {
                        assert_eq!(found, payload(read));
                        read += 1;
                    }
                }
            }
            assert!((100..1_990).contains(&tapped), "{tapped}");
        }
    }

    #[tokio::test]
    async fn it_is_not_written_to_while_its_task_has_work_or_from_another_thread() {
        let ((tap, queue, _far), message) = (open(Role::Server, 999).await, [Bytes::from("a")]);
        assert!(tap.write(&message));
        assert!(!thread::scope(|scope| scope.spawn(|| tap.write(&message)).join().unwrap()));
        queue.send("b".into()).unwrap();
        assert!(!tap.write(&message));
        yield_now().await;
        assert!(tap.write(&message));
        drop(queue);
        yield_now().await;
        assert!(!tap.write(&message));
    }

    #[tokio::test]
    async fn what_found_no_room_arrives_with_no_further_write() {
        let ((tap, _queue, mut far), payload) = (open(Role::Server, 10).await, Bytes::from(vec![7; 999]));
        assert!(tap.write(std::slice::from_ref(&payload)));
        assert_eq!(far.next().await.unwrap().unwrap(), Message::Binary(payload));
    }
}
