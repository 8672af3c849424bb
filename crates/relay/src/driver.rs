//! What a relay asks of the process or simulator that drives it, and what it says about itself.

use bytes::Bytes;
use loft_wire::Vector;
use serde::{Deserialize, Serialize};

use crate::{CopyId, Link};

/// What a connection to a server is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The feed and the copies' edits, on [`loft_wire::relay_path`].
    Feed,
    /// One snapshot, on [`loft_wire::copy_path`], so that it holds up no edit.
    Snapshot,
}

/// Something for the driver to do.
#[derive(Debug)]
pub enum Action {
    /// Sends one frame. If the copy is too slow to take it, close the connection and say so with
    /// [`Relay::handle_copy_closed`](crate::Relay::handle_copy_closed).
    ToCopy {
        /// The connection.
        copy: CopyId,
        /// The frame, which other copies share.
        frame: Bytes,
    },
    /// Closes a copy's connection after the frames already given.
    Close(CopyId),
    /// Calls [`vet`](crate::vet) where it holds nothing up, for [`Relay::handle_vetted`](crate::Relay::handle_vetted).
    Vet(CopyId, Vec<Bytes>),
    /// Opens a connection to a server.
    Connect {
        /// Its name from now on.
        link: Link,
        /// The server's index.
        server: usize,
        /// What it is for.
        purpose: Purpose,
        /// The first frame to send.
        hello: Bytes,
    },
    /// Sends one frame to a server. The relay bounds how much is under way.
    Send {
        /// The connection.
        link: Link,
        /// The frame.
        frame: Bytes,
    },
    /// Drops a connection to a server.
    HangUp(Link),
    /// Something worth logging or counting.
    Notice(Notice),
}

/// Something that happened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// It has caught up with the server of this index.
    Connected(usize),
    /// It has left the server of this index, for this cause.
    Left(usize, String),
    /// It has found no server for too long, and sent its copies away.
    GaveUp,
    /// Its server could not continue the feed, so its copies must reload.
    Restarted,
}

/// What [`Relay::status`](crate::Relay::status) returns.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Why it takes no copies, if it takes none.
    pub problem: Option<String>,
    /// The index of the server that it has caught up with.
    pub server: Option<usize>,
    /// The copies that are connected.
    pub copies: usize,
    /// What its copies have been shown (compact).
    pub visible: Vector,
    /// The time of the newest visible edit.
    pub latest_us: u64,
    /// Its copies' edits that are not yet saved.
    pub unsaved: usize,
    /// How often it has caught up with a server, or made its second connection its first.
    pub connections: u64,
    /// The snapshots that it has fetched.
    pub snapshots_fetched: u64,
    /// The copies that it has caught up with a snapshot.
    pub snapshots_served: u64,
    /// The copies that it has caught up from the feed alone.
    pub resumes: u64,
}
