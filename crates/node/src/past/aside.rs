//! Long work, on threads that give way to the path of an edit. It keeps its request's place until it ends.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use loft_api::{Chore, Place, while_awaited};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};

const NICENESS: i32 = 10;
const CHUNK_BYTES: usize = 256 << 10;
/// A download that takes nothing for this long is ended, so that it does not hold a layout for ever.
const STALL: Duration = Duration::from_secs(30);
const DISK_PATIENCE: Duration = Duration::from_secs(20);

/// Starts a thread of low priority.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) {
    let (runtime, place) = (Handle::current(), Place::current());
    let started = thread::Builder::new().name(name.into()).spawn(move || {
        let (_context, _place) = (runtime.enter(), place);
        // Only Linux gives each thread a priority of its own.
        #[cfg(target_os = "linux")]
        let _ = rustix::process::nice(NICENESS);
        work();
    });
    started.expect("a thread can be started");
}

/// Does blocking work that should not wait for idle processors.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let place = Place::current();
    let work = move || {
        let _place = place;
        work()
    };
    tokio::task::spawn_blocking(work).await.expect("a panic ends the process")
}

/// Does blocking work that a sound disk soon finishes. On one that hangs it fails, and the work keeps its turn, so
/// that threads do not pile up.
pub async fn on_disk<T: Send + 'static>(
    turns: &Arc<Semaphore>,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let done = async {
        let turn = turns.clone().acquire_owned().await;
        blocking(move || (work(), turn).0).await
    };
    let hung =
        |_| io::Error::new(io::ErrorKind::TimedOut, format!("no answer from the disk in {DISK_PATIENCE:?}"));
    tokio::time::timeout(DISK_PATIENCE, done).await.map_err(hung)?
}

/// Does work at low priority.
pub async fn light<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (reply, answer) = oneshot::channel();
    spawn("past", || _ = reply.send(work()));
    answer.await.expect("a panic ends the process")
}

/// The same for work on layouts, whose searches end if this is dropped.
pub async fn searching<T: Send + 'static>(what: &str, work: impl FnOnce(&Chore) -> T + Send + 'static) -> T {
    while_awaited(what, |chore| light(move || work(&chore))).await
}

/// A file that is sent as it is written. If writing fails the connection is broken, so it never looks whole.
pub fn download(
    name: &str,
    media_type: &str,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send + 'static,
) -> Response {
    let (chunks, mut sent) = mpsc::channel(2);
    let (done, outcome) = oneshot::channel();
    let mut output = BufWriter::with_capacity(CHUNK_BYTES, Chunks(chunks, Handle::current()));
    spawn("past", move || {
        let written = write(&mut output).and_then(|()| output.flush());
        drop(output);
        _ = done.send(written);
    });
    let chunks = futures_util::stream::poll_fn(move |context| sent.poll_recv(context).map(|it| it.map(Ok)));
    let end = async { outcome.await.expect("a panic ends the process").map(|()| Bytes::new()) };
    let body = Body::from_stream(futures_util::StreamExt::chain(chunks, futures_util::stream::once(end)));
    let disposition = format!("attachment; filename=\"{name}\"");
    ([(CONTENT_TYPE, media_type), (CONTENT_DISPOSITION, &disposition)], body).into_response()
}

struct Chunks(mpsc::Sender<Bytes>, Handle);

impl Write for Chunks {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = Bytes::copy_from_slice(&bytes[..bytes.len().min(CHUNK_BYTES)]);
        let size_bytes = chunk.len();
        self.1.block_on(self.0.send_timeout(chunk, STALL)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(size_bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_on_a_hung_disk_fails_and_holds_up_no_second_thread() {
        let (turns, (_release, hang)) = (Arc::new(Semaphore::new(1)), std::sync::mpsc::channel::<()>());
        let first = on_disk(&turns, move || Ok(hang.recv()));
        let second = on_disk(&turns, || -> io::Result<()> { unreachable!() });
        let hasten = async {
            tokio::time::pause();
            tokio::time::advance(2 * DISK_PATIENCE).await;
        };
        let (first, second, ()) = tokio::join!(biased; first, second, hasten);
        assert_eq!([first.unwrap_err().kind(), second.unwrap_err().kind()], [io::ErrorKind::TimedOut; 2]);
    }
}
