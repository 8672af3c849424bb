//! All that reaches the engine.
//!
//! The channel has no bound of its own. Each message from a socket carries a share of its connection's
//! allowance, the server bounds its workers' jobs, and the rest is bounded by the number of connections.

use std::sync::mpsc;
use std::time::Instant;

use bytes::Bytes;
use loft_server::{Change, CopyId, Done, Lane, PeerMessage, Server, Status};
use loft_wire::{Hello, ToServer};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::lanes::Visit;
use crate::outbox::Outbox;
use crate::register::Reply;
use crate::relay::RelayInput;

pub type Inbox = mpsc::Sender<Input>;

pub enum Input {
    Hello(CopyId, Box<Hello>, CopyLink),
    RelayHello(CopyId, Box<Hello>, CopyLink),
    FromCopy(CopyId, ToServer, OwnedSemaphorePermit),
    CopyClosed(CopyId),
    FromPeer(Arrival),
    /// Part of a large message from this peer has arrived.
    Piece(usize),
    LinkUp(usize),
    Change(Change, Reply),
    Done(Vec<Done>),
    Visit(Lane, Visit),
    Inspect(Box<dyn FnOnce(&mut Server) + Send>),
    Status(oneshot::Sender<Status>),
    Relay(RelayInput),
}

/// The engine's end of a copy's connection. Dropping it closes the connection after what is queued.
pub struct CopyLink {
    pub outbox: Outbox<Vec<Bytes>>,
    /// Closes it at once.
    pub abort: oneshot::Sender<()>,
}

pub struct Arrival {
    pub from: usize,
    pub message: PeerMessage,
    /// When the server may see it, if that is not at once.
    pub due: Option<Instant>,
    pub _share: OwnedSemaphorePermit,
}
