//! What a copy asks its driver to do, and what it tells its user.

use bytes::Bytes;
use loft_layout::{Edit, Verdict, Writer};
use loft_record::Report;
use loft_settlement::lost::Key;
use loft_wire::Vector;
use serde::{Deserialize, Serialize};

use crate::{Held, Keep, Memo};

/// Names one connection. A copy has up to three at a time, and ignores input from those that it has closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link(pub u64);

/// Work for the driver, to be started in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Open a connection, and send `hello` as its first frame.
    Connect {
        /// The new connection.
        link: Link,
        /// The server's index.
        server: usize,
        /// The first frame.
        hello: Bytes,
    },
    /// Send a frame.
    Send {
        /// The connection.
        link: Link,
        /// The frame.
        frame: Bytes,
    },
    /// Drop a connection, with whatever it has not sent.
    Close {
        /// The connection.
        link: Link,
    },
    /// Change the journal, and call [`handle_stored`](crate::LocalCopy::handle_stored) once that is
    /// durable. Until then the copy asks for no other change, and by default does not send those edits.
    Store(Store),
    /// Change the stored copy, if the copy [keeps one](crate::LocalCopy::resume).
    Keep(Keep),
}

/// A change to the journal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Store {
    /// Add these at the end.
    Append(Vec<Record>),
    /// Replace all of it with these, in one step.
    Replace(Vec<Record>),
}

/// Edits that may be unsaved, for a later run to deliver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// What they depend on, besides the records before them.
    pub needs: Vector,
    /// The encoded edits.
    pub edits: Vec<Bytes>,
}

/// An own edit, applied and solved on this copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    /// Numbers this copy's edits from 1, restored ones first.
    pub ticket: u64,
    /// Its writer.
    pub writer: Writer,
    /// Its number among the writer's edits.
    pub seq: u64,
    /// Its time, which is part of the identity of all that it makes.
    pub time_us: u64,
    /// How many ops it has.
    pub ops: usize,
    /// How many of those await verdicts.
    pub definitions: usize,
    /// How many attributes it changed.
    pub changed: usize,
    /// How many of its definitions did not hold, and so moved their follower.
    pub moved: usize,
    /// In words, each tie that a mending could not bring back, or had to remove.
    pub left_out: Vec<String>,
    /// The attributes that a `set` or a `move` could not give their values, since they are locked or frozen.
    pub held: Vec<String>,
    /// The encoded edit.
    pub edit: Bytes,
}

/// Something that has happened. The layout already shows it, solved.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// A freeze of this copy's user has lost shapes, or had when the layout was opened.
    Breach {
        /// Its identity.
        freeze: loft_layout::Id,
    },
    /// The layout is open. Edits restored from the journal show in it.
    Ready,
    /// No node serves, so the layout opens from the stored copy alone. It comes before [`Ready`](Self::Ready).
    OpensApart {
        /// The machine's date when that was last brought up to date, in microseconds since 1970.
        stored_us: u64,
    },
    /// Own edits up to this one are in the journal, or saved.
    Stored {
        /// The last edit stored.
        ticket: u64,
    },
    /// An own edit is saved. Edits are saved in the order they were made.
    Saved {
        /// Its ticket.
        ticket: u64,
        /// Its writer.
        writer: Writer,
        /// Its number among the writer's edits.
        seq: u64,
        /// Another site has it on disk, and this one may not yet.
        is_elsewhere: bool,
        /// It rests on something that only a site out of reach has. Nobody sees it until that is back.
        is_unseen: bool,
    },
    /// In place of [`Saved`](Self::Saved), for an edit that may have been saved and cannot be sent: a clone has taken its
    /// number, or its writer has gone on elsewhere and the layout does not show it, or it follows or names an edit
    /// that is lost, or a wrong clock has dated it too far ahead.
    Unconfirmed {
        /// Its ticket.
        ticket: u64,
        /// The edit, which is not sent again. [`Layout::restate`](loft_layout::Layout::restate) makes requests of it.
        edit: Box<Edit>,
    },
    /// The restored edits rest on something that no server in reach has, so the layout opens without them. They are kept,
    /// and give up their tickets. It comes before [`Ready`](Self::Ready).
    SetAside {
        /// How many.
        edits: usize,
    },
    /// The copy has made an edit unasked, to keep those that were handed back or set aside, or has failed to.
    Shelved {
        /// The branch that they are on. There is none if it has only posted them again, or ended that branch.
        branch: Option<String>,
        /// The edit's ticket.
        outcome: Result<u64, Box<loft_layout::Refusal>>,
    },
    /// Every site has been heard from, and the edits that were set aside have the next tickets. They show after a reload.
    TakenUp,
    /// A definition has its final verdict.
    Verdict {
        /// The verdict.
        verdict: Box<Verdict>,
        /// Whether this copy made the definition, or one that it recalls.
        own: bool,
    },
    /// Own work, or a colleague's, fell to an edit whose author had not seen it, or something own has lost its id. Each
    /// entry is told once, to the copy whose edit it is about. A rejection is told by its verdict.
    Notice {
        /// What happened.
        report: Box<Report>,
        /// The own edit, if it is among this copy's latest.
        ticket: Option<u64>,
    },
    /// Entries that were told as provisional do not hold, or no longer do.
    Withdrawn {
        /// Their keys.
        entries: Vec<Key>,
    },
    /// For a copy with a journal: keep this for the next, once the events before it have been passed on.
    Memo(Memo),
    /// An edit from another copy is applied.
    Applied {
        /// Its writer.
        writer: Writer,
        /// Its number among the writer's edits.
        seq: u64,
    },
    /// The layout was replaced from a snapshot. Edits that came inside it are not reported singly.
    Reloaded,
    /// A patch was merged, after a long partition. Edits that came inside it are not reported singly.
    Patched,
    /// This [`sync`](crate::LocalCopy::sync), and every earlier one, is done, and the notices for all that it covers have come.
    Synced {
        /// The id that `sync` returned.
        id: u64,
    },
    /// Own edits were older than servers could go back, and were settled by the last resort.
    Belated {
        /// How many.
        edits: u64,
    },
    /// The digest was compared with a server's. After a mismatch the copy reloads.
    Checked {
        /// Whether they were equal.
        matched: bool,
    },
    /// The copy has caught up with a server, or its second connection has become its first.
    Connected {
        /// The server's index.
        server: usize,
    },
    /// A connection, or an attempt at one, has ended. Unless it is offline, the copy tries another.
    Disconnected {
        /// The server's index.
        server: usize,
        /// Why, for a person.
        cause: String,
        /// Whether the server refused the secret, the layout's name or the protocol version.
        permanent: bool,
    },
    /// A node says which nodes the cluster has. See [`set_nodes`](crate::LocalCopy::set_nodes).
    Nodes(loft_wire::NodeList),
    /// The cluster has been raised past this program's level. The copy goes on until it is sent something new, so start
    /// the newer program before then.
    Outdated,
    /// The site has lost, or regained, touch with the arbiter.
    CutOff(bool),
    /// Own edits have waited for three seconds, and none has been saved. Until one is, it comes again only with a new cause.
    NotSaving {
        /// Why, for a person.
        cause: String,
    },
    /// For ten seconds, servers have been serving without edits that this copy has seen, and none takes its deposits. See [`STRANDED`].
    Stranded,
    /// A large import has come to show, or has been given up.
    ImportJudged,
    /// Every site has been heard from, so the fate of a [held](crate::LocalCopy::hold) copy is known.
    Fate {
        /// It may be dropped, but if it has lost edits, only once the user has its layout in a file.
        held: Box<Held>,
        /// Whether the cluster has lost some of its edits.
        is_lost: bool,
    },
}

/// What to tell a person after [`Event::Stranded`].
pub const STRANDED: &str = "no server of this site has all that this copy has seen, so its edits cannot be saved. \
    That ends when the site has caught up. If the cluster was restored from a backup or has lost data, this copy is \
    put in a file once every site has answered, and then reloaded";

/// What to tell a person after [`Event::SetAside`].
pub fn set_aside_message(edits: usize) -> String {
    format!(
        "{edits} unsaved edits rest on changes that no server in reach has. They are kept, out of sight, and are \
         sent once every site has been heard from."
    )
}
