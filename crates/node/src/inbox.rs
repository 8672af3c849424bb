//! All that reaches the engine.
//!
//! The channel has no bound of its own. Each message from a socket carries a share of its connection's
//! allowance, the server bounds its workers' jobs, and the rest is bounded by the number of connections.

use std::time::Instant;

use bytes::Bytes;
use loft_server::{Change, CopyId, Done, Lane, PeerMessage, Server, Status};
use loft_wire::{Hello, ToServer};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use crate::alarm::Alarm;
use crate::lanes::Visit;
use crate::outbox::Outbox;
use crate::register::Reply;
use crate::relay::RelayInput;

/// However busy it is, the engine polls after this many inputs.
const INPUTS_PER_POLL: usize = 512;

pub type Inbox = mpsc::UnboundedSender<Input>;

/// The engine's end.
pub struct Inputs {
    receiver: mpsc::UnboundedReceiver<Input>,
    ready: Vec<Input>,
    alarm: Alarm,
}

/// Call it in the engine's runtime.
pub fn inbox() -> std::io::Result<(Inbox, Inputs)> {
    let (inbox, receiver) = mpsc::unbounded_channel();
    Ok((inbox, Inputs { receiver, ready: Vec::new(), alarm: Alarm::new()? }))
}

impl Inputs {
    /// Waits for an input or the deadline, and gives those that are ready. The thread's connections have a turn first.
    pub async fn until(&mut self, deadline: Instant) -> impl Iterator<Item = Input> {
        if !self.receiver.is_empty() || deadline <= Instant::now() {
            tokio::task::yield_now().await;
        }
        tokio::select! {
            biased;
            _ = self.receiver.recv_many(&mut self.ready, INPUTS_PER_POLL) => {}
            () = self.alarm.sleep_until(deadline) => {}
        }
        self.ready.drain(..)
    }
}

pub enum Input {
    Hello(CopyId, Box<Hello>, CopyLink),
    RelayHello(CopyId, Box<Hello>, CopyLink),
    FromCopy(CopyId, ToServer, OwnedSemaphorePermit),
    CopyClosed(CopyId),
    FromPeer(Arrival),
    LinkUp(usize),
    Change(Change, Reply),
    Done(Vec<Done>),
    Visit(Lane, Visit),
    Inspect(Box<dyn FnOnce(&mut Server) + Send>),
    Status(oneshot::Sender<Status>),
    /// The server must stop, for this cause.
    Failed(String),
    Relay(RelayInput),
}

/// The engine's end of a copy's connection. Dropping it closes the connection after what is queued.
pub struct CopyLink {
    pub outbox: Outbox<Vec<Bytes>>,
    /// Closes it at once.
    pub abort: oneshot::Sender<()>,
    pub tap: loft_link::Tap,
}

pub struct Arrival {
    pub from: usize,
    pub message: PeerMessage,
    /// When the server may see it, if that is not at once.
    pub due: Option<Instant>,
    pub _share: OwnedSemaphorePermit,
}
