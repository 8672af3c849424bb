//! What the connections of copies and of peers have in common.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use bytes::Bytes;
use futures_util::future::OptionFuture;
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use loft_access::{Denied, Pass};
use loft_link::{Caller, READ_BUFFER_BYTES};
use loft_wire::{Decoder, ErrorKind, Level, MAX_FRAME_BYTES, ToCopy, WireError};
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::engine_thread::make_way_for;

/// How long the other end may take to send its first frame.
pub const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the other end may take no bytes, or send none in the middle of a message.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// Loft sends no pings. It reads those of others no faster than this.
const PING_INTERVAL: Duration = Duration::from_millis(1);
const WRITE_BUFFER_BYTES: usize = 64 << 10;
/// What a waiting message costs beyond its encoding.
pub const MESSAGE_OVERHEAD_BYTES: usize = 256;

/// Why a connection is turned away, as its other end is told.
#[derive(Debug)]
pub struct Refusal(pub ErrorKind, pub String);

impl Refusal {
    fn of_level(theirs: Level) -> Self {
        let ours = Level::own();
        // An older page shows this under a heading that says that it is signed out.
        let advice = "Loft has been upgraded, and your sign-in still holds. Reload the page, or install the new program: ";
        let advice = if theirs < ours { advice } else { "" };
        Self(ErrorKind::Version, format!("{advice}the server speaks protocol version {ours}, not {theirs}"))
    }
}

impl From<WireError> for Refusal {
    fn from(error: WireError) -> Self {
        match error {
            WireError::Level(theirs) => Self::of_level(theirs),
            error => Self(ErrorKind::Protocol, error.to_string()),
        }
    }
}

impl From<Denied> for Refusal {
    fn from(denied: Denied) -> Self {
        Self(denied.kind(), denied.to_string())
    }
}

/// A node's first frame to another, which starts with its level.
pub fn encode_hello(hello: &impl serde::Serialize) -> Bytes {
    postcard::to_stdvec(&(Level::own(), hello)).expect("a hello is plain data").into()
}

/// Reads what [`encode_hello`] wrote.
pub fn decode_hello<T: DeserializeOwned>(frame: &[u8]) -> Result<T, WireError> {
    postcard::from_bytes(Level::split_from(frame)?.1).map_err(|error| WireError::Malformed(error.to_string()))
}

/// Limits a socket's frames and buffers.
pub fn bounded(upgrade: WebSocketUpgrade) -> WebSocketUpgrade {
    upgrade
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(WRITE_BUFFER_BYTES)
        .max_write_buffer_size(WRITE_BUFFER_BYTES + 2 * MAX_FRAME_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_message_size(MAX_FRAME_BYTES)
}

/// The next binary frame, or `None` once the other end has closed the connection.
async fn next_frame(
    source: &mut (impl Stream<Item = Result<Message, axum::Error>> + Unpin),
) -> Result<Option<Bytes>> {
    loop {
        match source.next().await.transpose()? {
            Some(Message::Binary(frame)) => {
                make_way_for(frame.len()).await;
                return Ok(Some(frame));
            }
            Some(Message::Text(_)) => bail!("a text frame, where all are binary"),
            Some(Message::Ping(_) | Message::Pong(_)) => sleep(PING_INTERVAL).await,
            Some(Message::Close(_)) | None => return Ok(None),
        }
    }
}

/// Waits for the hello.
pub async fn first_frame(socket: &mut WebSocket) -> Result<Bytes, Refusal> {
    let frame = async { timeout(HELLO_TIMEOUT, next_frame(socket)).await??.context("the connection closed") };
    frame.await.map_err(|error| Refusal(ErrorKind::Unavailable, format!("no hello: {error}")))
}

/// Refuses a hello. That is logged, unless the cause is one that passes.
pub async fn turn_away(caller: &Caller, socket: WebSocket, refusal: Refusal) {
    let Refusal(kind, problem) = &refusal;
    if *kind != ErrorKind::Unavailable {
        loft_link::warn_sparingly(format_args!("refused {}: {problem}", caller.address));
    }
    refuse(socket, refusal).await
}

/// Tells the other end why, and closes. It reads on for a moment, since closing a socket with unread bytes
/// resets it, and the reason could be lost.
pub async fn refuse(mut socket: WebSocket, Refusal(kind, message): Refusal) {
    let frames = loft_wire::encode(&ToCopy::Error { kind, message });
    if timeout(CLOSE_TIMEOUT, feed(&mut socket, frames)).await.is_ok() {
        close(socket).await;
    }
}

/// Closes, without waiting long for the other end.
pub async fn close(mut socket: WebSocket) {
    let close = async {
        socket.close().await?;
        while next_frame(&mut socket).await?.is_some() {}
        anyhow::Ok(())
    };
    _ = timeout(CLOSE_TIMEOUT, close).await;
}

/// Buffers frames, writing only when the buffer is full. Follow it with [`flush`].
pub async fn feed<M: From<Bytes>>(
    sink: &mut (impl Sink<M, Error: std::error::Error + Send + Sync + 'static> + Unpin),
    frames: impl IntoIterator<Item = Bytes>,
) -> Result<()> {
    for frame in frames {
        make_way_for(frame.len()).await;
        unless_stalled(sink.feed(frame.into())).await??;
    }
    Ok(())
}

/// Writes what is buffered.
pub async fn flush<M>(
    sink: &mut (impl Sink<M, Error: std::error::Error + Send + Sync + 'static> + Unpin),
) -> Result<()> {
    Ok(unless_stalled(sink.flush()).await??)
}

async fn unless_stalled<T>(step: impl Future<Output = T>) -> Result<T> {
    timeout(STALL_TIMEOUT, step).await.ok().with_context(|| format!("stalled for {STALL_TIMEOUT:?}"))
}

/// How much of one connection's input may wait for the engine.
#[derive(Clone)]
pub struct Allowance {
    free: Arc<Semaphore>,
    total_bytes: usize,
}

impl Allowance {
    /// One with all its room free.
    pub fn new(total_bytes: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(total_bytes)), total_bytes }
    }

    /// Waits for room for a message of this size.
    pub async fn share(&self, size_bytes: usize) -> OwnedSemaphorePermit {
        let share = (size_bytes + MESSAGE_OVERHEAD_BYTES).min(self.total_bytes) as u32;
        self.free.clone().acquire_many_owned(share).await.expect("it is never closed")
    }
}

/// Reads whole messages, and stops reading while too many of them wait for the engine.
pub struct Reader<S> {
    /// Its frames.
    pub source: S,
    decoder: Decoder,
    /// What its messages are counted against.
    pub allowance: Allowance,
    /// Limits how many connections put a message of many frames together at once.
    large_turns: Arc<Semaphore>,
}

impl<S: Stream<Item = Result<Message, axum::Error>> + Unpin> Reader<S> {
    /// For a copy's connection.
    pub fn new(source: S, allowance_bytes: usize, large_turns: Arc<Semaphore>) -> Self {
        Self { source, decoder: Decoder::default(), allowance: Allowance::new(allowance_bytes), large_turns }
    }

    /// The same for another node, whose messages may have any size.
    pub fn from_node(source: S, allowance_bytes: usize) -> Self {
        Self {
            decoder: Decoder::from_node(),
            ..Self::new(source, allowance_bytes, Arc::new(Semaphore::new(1)))
        }
    }

    /// The next message with its share of the allowance, or `None` once the connection has closed.
    pub async fn next<T: DeserializeOwned + Send + 'static>(
        &mut self,
    ) -> Result<Option<(T, OwnedSemaphorePermit)>> {
        let Some((message, size_bytes)) = self.message_from(None).await? else { return Ok(None) };
        Ok(Some((message, self.allowance.share(size_bytes).await)))
    }

    /// The next message and its size in bytes, within a user's limits on large ones.
    pub async fn message_from<T: DeserializeOwned + Send + 'static>(
        &mut self,
        pass: Option<&Pass>,
    ) -> Result<Option<(T, usize)>> {
        let Some(mut frame) = next_frame(&mut self.source).await? else { return Ok(None) };
        let mut size_bytes = frame.len();
        let mut decoded = self.decoder.push(&frame)?;
        let mut turns = None;
        loop {
            if let Some(message) = decoded {
                return Ok(Some((message, size_bytes)));
            }
            ensure!(frame.len() == MAX_FRAME_BYTES, "a short frame in the middle of a message");
            if turns.is_none() {
                let own = OptionFuture::from(pass.map(Pass::large_turn)).await.transpose()?;
                turns = Some((own, self.large_turns.acquire().await?));
            }
            let Some(next) = unless_stalled(next_frame(&mut self.source)).await?? else { return Ok(None) };
            frame = next;
            size_bytes += frame.len();
            pass.inspect(|pass| pass.count_large(frame.len()));
            // The last frame costs a decoding of them all, and this task also sends the connection's heartbeats.
            let (mut decoder, piece) = (std::mem::take(&mut self.decoder), frame.clone());
            let (outcome, decoder) = spawn_blocking(move || (decoder.push(&piece), decoder)).await?;
            (decoded, self.decoder) = (outcome?, decoder);
        }
    }
}

/// Logs why a connection ended.
pub fn log_end(who: impl Display, outcome: &Result<()>) {
    match outcome {
        Ok(()) => tracing::debug!("{who} left"),
        Err(error) if error.is::<axum::Error>() => tracing::debug!("{who} left: {error}"),
        Err(error) if error.is::<Denied>() || error.is::<WireError>() => {
            loft_link::warn_sparingly(format_args!("disconnected {who}: {error:#}"));
        }
        Err(error) => tracing::warn!("disconnected {who}: {error:#}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_older_copy_is_told_to_reload() {
        let advises = |version| Refusal::from(WireError::Level(Level(version))).1.contains("Reload the page");
        assert_eq!([Level::NEWEST.0 - 1, Level::NEWEST.0 + 1].map(advises), [true, false]);
    }
}
