//! The messages of one connection between a copy and a server.
//!
//! ```text
//! copy:   Hello                                    Edits..  Sync
//! server:       Welcome [Snapshot] Feed.. CaughtUp Feed..  Saved..  Synced   (Heartbeat at any time)
//! ```
//!
//! - A server sends `Welcome` once it serves and has all that the hello's vectors cover.
//! - The feed is in causal order, holds only saved batches, and includes the copy's own edits.
//! - A snapshot may be older than what the copy has seen. Snapshot and feed together, at the next
//!   `CaughtUp`, may not; the copy shows none of it until then.
//! - A slow copy is sent `Snapshot Feed.. CaughtUp` again, or is simply disconnected.
//! - A copy's *second* connection, to another node, is sent the same feed a few milliseconds later, and no snapshot
//!   or mark. Its edits are *spares*, which are saved only if they do not turn up by another way.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::frame::{bounded_list, decode_whole};
use crate::{Last, Level, MAX_HELLO_BYTES, MAX_HELLO_WRITERS, Position, StreamId, Tally, Vector, WireError};

/// The first frame from a copy. It has its own encoding, which starts with its [`Level`].
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// That of the copy's program.
    #[serde(skip, default = "Level::own")]
    pub level: Level,
    /// A user's token, or the cluster's secret.
    pub secret: String,
    /// The layout's name.
    pub layout: String,
    /// The writers whose edits the copy may send on this connection: earlier ones, then its own.
    pub writers: Vec<u64>,
    /// Other writers, whose last edits the copy is to be told with a snapshot, since that leaves out the retired.
    /// They end the frame, if there are any.
    #[serde(skip)]
    pub makers: Vec<u64>,
    /// What the node's driver has found that the user may do. It is never sent. A relay and the API have none: they have
    /// checked what they pass on.
    #[serde(skip)]
    pub permit: Option<crate::Permit>,
    /// What the copy has applied (compact). `None` asks for a snapshot.
    pub have: Option<Vector>,
    /// What else the server must have first (compact): acknowledged edits that the feed has not
    /// brought yet, and whatever the unsaved edits depend on.
    pub needs: Vector,
    /// What the connection starts as.
    pub purpose: Dialled,
}

/// Why a copy has dialled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dialled {
    /// For its first connection, while it shows no layout.
    Opening,
    /// For its second.
    Second,
    /// For its first, while it shows a layout. It is given none that may lack what its writers and makers have saved.
    Returning,
    /// To have edits saved by a server that cannot serve it. It is sent [`ToCopy::Deposited`] in place of the welcome, and no
    /// feed. It sends only `After` and `Edits`.
    Depositing,
}

impl Hello {
    /// The frame.
    pub fn encode(&self) -> Bytes {
        match &self.makers[..] {
            [] => postcard::to_stdvec(&(self.level, self)),
            makers => postcard::to_stdvec(&(self.level, self, makers)),
        }
        .expect("a hello is plain data")
        .into()
    }

    /// Reads a first frame, checking its length and level before anything else.
    pub fn decode(frame: &[u8]) -> Result<Hello, WireError> {
        if frame.len() > MAX_HELLO_BYTES {
            return Err(WireError::TooLong(MAX_HELLO_BYTES));
        }
        let (level, body) = Level::split_from(frame)?;
        let hello: Hello = match decode_whole::<(Hello, Vec<u64>)>(body) {
            Ok((hello, makers)) if !makers.is_empty() => Hello { makers, ..hello },
            _ => decode_whole(body)?,
        };
        if hello.writers.len().max(hello.makers.len()) > MAX_HELLO_WRITERS {
            return Err(WireError::Malformed(format!("it names more than {MAX_HELLO_WRITERS} writers")));
        }
        Ok(Hello { level, ..hello })
    }
}

/// Leaves the secret out, so that a hello can be logged.
impl std::fmt::Debug for Hello {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Hello { secret: _, layout, writers, have, needs, .. } = self;
        write!(formatter, "Hello {{ {layout:?}, writers: {writers:?}, have: {have:?}, needs: {needs:?} }}")
    }
}

/// What a copy sends once it has caught up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToServer {
    /// Encoded edits in the order they were made. They depend on the hello's vectors, on what this
    /// connection has fed, on any `After`, and on the edits before them. Any of them may be a duplicate.
    Edits(#[serde(deserialize_with = "bounded_list")] Vec<Bytes>),
    /// Asks for all that any site has saved by now, with its verdicts and corrections.
    Sync {
        /// Never falls on a connection. Answering one answers all before it.
        id: u64,
    },
    /// From a relay only.
    Relay(crate::FromRelay),
    /// What follows must wait until the node shows this (compact), which the copy has from another.
    After(Vector),
    /// The copy's two connections have changed places.
    Become {
        /// Whether this one is now the second.
        second: bool,
    },
    /// Asks whether the node shows all of this (compact). A copy cannot tell a sealed stream from a lost one.
    Has(Vector),
    /// About the inbox.
    Inbox(crate::InboxRequest),
    /// The answer to a [`ToCopy::Probe`].
    Echo,
    /// Its answer from a copy that cannot give one promptly. It is probed no more.
    Unpaced,
    /// On a second connection that has been probed: withhold the feed, since the first brings it.
    Doze(Nap),
    /// Send the feed again. It must come before `Become`.
    Wake {
        /// The count in the last [`ToCopy::Withheld`] of this nap that the first had brought all of, or 0. Those are left out.
        passed: u64,
    },
}

/// A time for which a second connection is sent no feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nap {
    /// It rises with each on a connection.
    pub number: u64,
    /// How much later than this node's feed the first connection's may be.
    pub grace_us: u64,
}

/// What a server sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToCopy {
    /// The server is about to close the connection. Every level encodes this alike.
    Error {
        /// What the copy should do about it.
        kind: ErrorKind,
        /// The cause, for a person.
        message: String,
    },
    /// The answer to the hello.
    Welcome {
        /// The server's time.
        time_us: u64,
        /// For each of the hello's writers, retired or not, the number of its last saved edit, or 0.
        /// The catch-up that follows covers them.
        #[serde(deserialize_with = "bounded_list")]
        last_seqs: Vec<u64>,
    },
    /// A state to start again from.
    Snapshot {
        /// What it covers (compact).
        vector: Vector,
        /// The encoded layout.
        layout: Bytes,
        /// The number of a ruling. It has every side of every fork among the batches which that depends on.
        mended_upto: u64,
    },
    /// Saved batches and rulings, in causal order.
    Feed(#[serde(deserialize_with = "bounded_list")] Vec<FeedItem>),
    /// What has been sent covers the hello's vectors, `Welcome`'s edits, and every earlier `Saved`
    /// and `Feed` of this connection.
    CaughtUp,
    /// Edits of the hello's writers are saved. A copy also takes its own edit's very bytes in the feed as saved.
    Saved {
        /// The batch that holds them.
        at: Position,
        /// The [`print`](crate::print) of each. A number would not do, since a clone of the copy uses the same.
        #[serde(deserialize_with = "bounded_list")]
        prints: Vec<u64>,
    },
    /// Sent after [`crate::HEARTBEAT_US`] of silence, and at least once a second. Before `Welcome`,
    /// it says that the server is alive and the hello is waiting.
    Heartbeat {
        /// The server's time.
        time_us: u64,
        /// Whether the server has lost touch with the arbiter, so definitions stay pending.
        cut_off: bool,
    },
    /// The feed so far answers this `Sync`.
    Synced {
        /// The request's id.
        id: u64,
        /// Unless this is 0, there has been a fork. The feed then answers only a copy whose snapshot was mended this far, and
        /// that has merged no patch since. Any other reloads, and asks again.
        mended_upto: u64,
    },
    /// The server will send the digest of the layout at exactly this point of the feed.
    Mark {
        /// Names the point.
        id: u64,
        /// The one slice of the layout that the digest will cover, if not all of it.
        slice: Option<u32>,
    },
    /// The server's digest at a mark.
    Digest {
        /// The mark's id.
        id: u64,
        /// The digest.
        digest: [u8; 32],
    },
    /// A `Feed` in compact form, for the connection's [`Unpacker`](crate::Unpacker).
    Packed(Bytes),
    /// To a relay only.
    Relay(crate::ToRelay),
    /// It may come at any time, even before the welcome.
    Nodes(crate::NodeList),
    /// How far a writer has got in what this connection has sent, where that may not show: a snapshot leaves retired
    /// writers out, and the feed duplicates. It does not say that those edits are this copy's.
    Reached {
        /// One of the hello's writers.
        writer: u64,
        /// Its last edit.
        last: Last,
    },
    /// Another node of the site has clearly fewer copies, so this copy should move.
    Crowded,
    /// The answer to [`ToServer::Has`]. A no waits while some server is missing, since that may have the rest.
    Has(bool),
    /// Unless it has nothing to say, it comes before each `Synced`.
    Forked(crate::Forked),
    /// The next page of an inbox.
    Inbox {
        /// The id of the request to follow it.
        id: u64,
        /// The page.
        page: crate::Page,
    },
    /// The next edit is from the node's future. It is held, with all after it, until its time comes or the connection
    /// ends. This is repeated as often as heartbeats are.
    Early {
        /// The edit's time.
        time_us: u64,
        /// How much longer it must wait, unless the node's time moves.
        left_us: u64,
        /// How long it has waited on this connection.
        waited_us: u64,
    },
    /// The cluster's level. It may come at any time, even before the welcome, and comes again when that is raised.
    Level(Level),
    /// An administrator has forbidden stored copies. It may come at any time, even before the welcome.
    KeepNothing,
    /// What the connection may do. It comes just before the welcome.
    Permit(crate::Permit),
    /// The user may not make an edit. The connection is about to close.
    Forbidden {
        /// The edit's writer.
        writer: u64,
        /// Its time.
        time_us: u64,
        /// Why not.
        cause: String,
    },
    /// Holds the tag of a message that level 6 had.
    Unused,
    /// The answer to a [depositing](Dialled::Depositing) hello, and then to its edits.
    Deposited {
        /// The last saved edit of some of the hello's writers, visible or not.
        #[serde(deserialize_with = "bounded_list")]
        lasts: Vec<(u64, Last)>,
        /// A node that shows this (compact) has them, or their deposit.
        within: Vector,
        /// Whether another site than the server's has saved them.
        by_proxy: bool,
        /// Whether the site that has saved them may lack what they rest on.
        is_unseen: bool,
    },
    /// Asks for an [`Echo`](ToServer::Echo) as soon as it is read. The node paces the feed by how long that takes.
    Probe,
    /// What a [dozing](ToServer::Doze) connection has not been sent since the last of these.
    Withheld {
        /// The nap's number.
        nap: u64,
        /// The last of each stream, and of the rulings.
        vector: Vector,
        /// How many sendings of the feed that makes in this nap.
        sendings: u64,
    },
    /// Whether the user is only a viewer of this layout. It comes before the welcome, and before a demotion ends the connection.
    Viewing(bool),
    /// Whether the server may lack edits that it had saved before it started, since a neighbour that could tell is away. It comes
    /// before `CaughtUp` if so, and again when that changes.
    Unvouched(bool),
}

/// One step of the feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedItem {
    /// A saved batch, perhaps with duplicates left out, or a piece of one.
    Batch {
        /// The stream.
        stream: StreamId,
        /// The stream's position once these edits are applied.
        seq: u64,
        /// Encoded edits.
        #[serde(deserialize_with = "bounded_list")]
        edits: Vec<Bytes>,
    },
    /// A committed ruling.
    Ruling {
        /// Its number, from 1.
        number: u64,
        /// The layout's part of it in postcard form, or empty if it has none.
        ruling: Bytes,
        /// The streams that it seals.
        #[serde(deserialize_with = "bounded_list")]
        sealed: Vec<Position>,
    },
    /// Batches and rulings that the server did not get singly, after a long partition or absence.
    Patch {
        /// Its vector lists only what the patch raises. Its seals are those of the whole feed up to its end.
        tally: Box<Tally>,
        /// Whether any of its new rulings retires writers.
        retires: bool,
        /// The layout's patch, for any layout that has the feed before it.
        patch: Bytes,
    },
}

impl FeedItem {
    /// Whether it is a patch.
    pub fn is_patch(&self) -> bool {
        matches!(self, FeedItem::Patch { .. })
    }

    /// Moves a compact vector past this item.
    pub fn advance(&self, vector: &mut Vector) {
        match self {
            FeedItem::Batch { stream, seq, .. } => vector.advance(*stream, *seq),
            FeedItem::Ruling { number, sealed, .. } => {
                vector.rulings = vector.rulings.max(*number);
                sealed.iter().for_each(|&seal| vector.seal(seal));
            }
            FeedItem::Patch { tally, .. } => {
                vector.join(&tally.vector);
                *vector = tally.seals.compact(vector);
            }
        }
    }
}

/// Why a server closes a connection. New kinds go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// The two programs have no level in common.
    Version,
    /// The secret or token is no good, or does not allow what the copy did.
    Secret,
    /// The server has no layout of that name.
    Layout,
    /// The copy sent something malformed or out of order.
    Protocol,
    /// The server cannot serve or save now (catching up, cut off from its site, disk trouble, too
    /// many copies, this copy too slow): try another.
    Unavailable,
}

impl ErrorKind {
    /// Whether trying again with the same settings is pointless.
    pub fn is_permanent(self) -> bool {
        matches!(self, ErrorKind::Version | ErrorKind::Secret | ErrorKind::Layout)
    }
}
