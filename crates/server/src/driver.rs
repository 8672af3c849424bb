//! What a server asks of the process or simulator that drives it.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use loft_store::Condition;
use loft_wire::Position;

use crate::{FileKind, Fork, Item, Job, Lane, PeerMessage, RegisterError, Roster};

/// Both of the driver's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// From any origin. It never goes back.
    pub monotonic_us: u64,
    /// Since 1970. It may jump, or be wrong.
    pub wall_us: u64,
}

/// The driver's name for one connection from a copy. It is never used twice in one run.
pub type CopyId = u64;

/// Something for the driver to do. Actions for one copy, and for one lane, must keep their order.
#[derive(Debug)]
pub enum Action {
    /// Sends a message. It may be lost, repeated or reordered, so drop it if the link is down or full.
    ToPeer {
        /// The server's index.
        to: usize,
        /// The message.
        message: PeerMessage,
    },
    /// Sends one frame. If the copy is too slow to take it, close the connection and say so with
    /// [`Server::handle_copy_closed`](crate::Server::handle_copy_closed).
    ToCopy {
        /// The connection.
        copy: CopyId,
        /// The frame, which other copies share.
        frame: Bytes,
    },
    /// Closes a connection after the frames already given. The server has forgotten it.
    Close(CopyId),
    /// Queues a job for a lane's [`Worker`](crate::Worker). The server bounds these queues itself.
    Work(Lane, Job),
    /// Something worth logging or counting.
    Notice(Notice),
}

/// Something that happened. `Display` gives a line for a log.
#[derive(Clone, Debug)]
pub enum Notice {
    /// The data folder was opened in this condition.
    Recovered(Condition),
    /// This peer has seen the server further on than its disk is.
    Contradicted(usize),
    /// The server has caught up, and now acknowledges, serves and votes.
    Serving,
    /// The server has stopped for good, for this reason.
    Failed(String),
    /// The server has gone over to this roster. Messages may now be for its new servers.
    Roster(Arc<Roster>),
    /// The server has stopped for good, because it has been retired.
    Dismissed,
    /// The server has come to rest, and its process may end. This is for [the next start](crate::Config::bookmark).
    Rested(crate::Bookmark),
    /// The server became the arbiter, or ceased to be.
    Arbiter(bool),
    /// This many missing batches and rulings came from a peer.
    GapFilled(usize),
    /// This peer's checkpoint was merged.
    Merged(usize),
    /// This peer's trailing copy was taken over.
    FetchedTrailing(usize),
    /// This many batches were read from a peer's log for the trailing copy.
    ReadForTrailing(usize),
    /// A volume of past edits was copied from a peer.
    CopiedVolume,
    /// A file was copied from this peer.
    CopiedFile(FileKind, usize),
    /// What came of a [`Server::seek_file`](crate::Server::seek_file).
    Sought {
        /// What was asked for.
        name: String,
        /// A sound file, unless no peer in reach gave one. The cabinet may have failed to store it.
        file: Option<Bytes>,
    },
    /// A checkpoint of the live layout is on disk.
    Checkpointed,
    /// A segment of the log that settlement holds up has been packed.
    PackedLog,
    /// It has moved the edits of deposits from memory to files.
    FiledDeposits,
    /// It has copied such a file for a patch.
    CopiedDeposits,
    /// Its interim goes on from where an earlier run had stored it.
    ResumedInterim,
    /// The last checkpoint or the log could not be read, for this reason, so the next is written without a scrub.
    Unscrubbed(String),
    /// The log was trimmed.
    Trimmed {
        /// Whether the disk budget took edits that a peer still needed.
        forced: bool,
    },
    /// A copy's edit is from the future, and must wait for this many microseconds.
    EditEarly(u64),
    /// So many deposited edits follow or name edits that no site has.
    DepositsOrphaned(usize),
    /// A ruling reported this many overdue edits.
    Overdue(u64),
    /// For a `Sync`, the arbiter has cut up to this time, ahead of the marks.
    Hurried(u64),
    /// The same for a reader of a settled layout that is torn.
    CutInFull(u64),
    /// A ruling restarted settlement from the live layout.
    Rebased,
    /// An edit may have been sent in two forms, so the live layout will be audited.
    Doubted,
    /// No server in reach has the log that would show the arbiter both sides of a fork, so verdicts wait.
    VerdictsWait,
    /// The live layout was compared with one rebuilt from the trailing copy.
    Audited {
        /// Whether they differed, and it was replaced.
        mended: bool,
    },
    /// The layout was mended, and this writer may be the cause. This server has no proof against any.
    Suspected(u64),
    /// The cluster has recorded that a writer sent different edits under one number.
    Forked(Fork),
    /// Every copy and relay is to reload, after a fork.
    Reloading,
    /// A ruling sealed this stream.
    Sealed(Position),
    /// A batch turned up past its stream's seal.
    Relisted(Position),
    /// A ruling retired this many writers.
    Retired(usize),
    /// What came of a [`Server::handle_change`](crate::Server::handle_change).
    Changed {
        /// The change's id.
        id: u64,
        /// The register's version after it.
        outcome: Result<u64, RegisterError>,
    },
    /// A batch or ruling became visible. One that came in a patch may be told of late, twice or never.
    /// Given only with [`Config::observe`](crate::Config::observe).
    Visible(Arc<Item>),
}

impl Notice {
    /// Whether an operator should hear of it without asking.
    pub fn is_warning(&self) -> bool {
        use Notice::*;
        matches!(
            self,
            Recovered(Condition::Empty | Condition::Copied | Condition::Damaged)
                | Contradicted(_)
                | Failed(_)
                | Unscrubbed(_)
                | Rebased
                | VerdictsWait
                | Audited { mended: true }
                | Suspected(_)
                | Forked(_)
        )
    }

    /// Whether it can happen many times a second in a healthy cluster.
    pub fn is_routine(&self) -> bool {
        matches!(
            self,
            Notice::GapFilled(_)
                | Notice::DepositsOrphaned(_)
                | Notice::ReadForTrailing(_)
                | Notice::CopiedVolume
                | Notice::Sought { .. }
                | Notice::Hurried(_)
                | Notice::CutInFull(_)
                | Notice::Visible(_)
        )
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Notice::Recovered(condition) => write!(f, "opened the data folder: {condition:?}"),
            Notice::Contradicted(peer) => write!(f, "server {peer} shows that the data folder is an old one"),
            Notice::Serving => write!(f, "caught up, and serving"),
            Notice::Failed(cause) => write!(f, "stopped acknowledging edits: {cause}"),
            Notice::Roster(roster) => {
                write!(f, "went over to version {} of the list of nodes", roster.version)
            }
            Notice::Dismissed => write!(f, "retired from the cluster"),
            Notice::Rested(_) => write!(f, "came to rest"),
            Notice::Arbiter(true) => write!(f, "became the arbiter"),
            Notice::Arbiter(false) => write!(f, "no longer the arbiter"),
            Notice::GapFilled(count) => write!(f, "filled a gap of {count} batches"),
            Notice::Merged(peer) => write!(f, "merged a patch from server {peer}"),
            Notice::FetchedTrailing(peer) => write!(f, "took over the trailing copy of server {peer}"),
            Notice::ReadForTrailing(count) => write!(f, "read {count} batches from a peer for settlement"),
            Notice::CopiedVolume => write!(f, "copied a volume of past edits from a peer"),
            Notice::CopiedFile(FileKind::Release, peer) => write!(f, "copied a release from server {peer}"),
            Notice::CopiedFile(FileKind::History, peer) => {
                write!(f, "copied the history of some batches from server {peer}")
            }
            Notice::Sought { name, file } => write!(f, "asked peers for {name}; found: {}", file.is_some()),
            Notice::Unscrubbed(cause) => {
                write!(f, "cannot check the layout against the data folder: {cause}")
            }
            Notice::Checkpointed => write!(f, "wrote a checkpoint"),
            Notice::FiledDeposits => write!(f, "moved unseen edits to files"),
            Notice::CopiedDeposits => write!(f, "copied a file of unseen edits from a peer"),
            Notice::ResumedInterim => write!(f, "took up its answer without the absent sites from its disk"),
            Notice::PackedLog => write!(f, "packed a segment of the log, which settlement holds up"),
            Notice::Trimmed { forced: false } => write!(f, "trimmed the log"),
            Notice::Trimmed { forced: true } => write!(f, "trimmed the log early, for the disk budget"),
            Notice::EditEarly(us) => {
                write!(f, "an edit has come {} s too early, and waits: check the clocks", us / 1_000_000)
            }
            Notice::DepositsOrphaned(count) => write!(
                f,
                "{count} edits that were saved unseen take effect without the lost ones that they follow or name"
            ),
            Notice::Overdue(count) => write!(f, "{count} edits missed their cut"),
            Notice::Hurried(bound_us) | Notice::CutInFull(bound_us) => {
                write!(f, "cut up to {bound_us} without waiting for the marks")
            }
            Notice::Rebased => write!(f, "settlement restarted from the live layout, as ordered"),
            Notice::VerdictsWait => {
                write!(f, "verdicts wait for edits that may be one side of a fork: see `loft status`")
            }
            Notice::Doubted => write!(f, "an edit may have come in two forms: auditing the layout"),
            Notice::Audited { mended: false } => write!(f, "the layout passed its audit"),
            Notice::Audited { mended: true } => {
                write!(f, "the layout differed from the settled one, and is mended")
            }
            Notice::Forked(Fork { writer, seq, .. }) => {
                write!(f, "writer {writer} sent different edits under number {seq}, and both are kept")
            }
            Notice::Suspected(writer) => {
                write!(f, "writer {writer} may have sent different edits under one number")
            }
            Notice::Reloading => write!(f, "every copy reloads, after a fork or damage"),
            Notice::Sealed(at) => write!(f, "sealed stream {} at {}", at.stream, at.seq),
            Notice::Relisted(at) => write!(f, "batch {} of sealed stream {} turned up", at.seq, at.stream),
            Notice::Retired(count) => write!(f, "retired {count} idle writers"),
            Notice::Changed { id, outcome } => write!(f, "change {id:x} to the register: {outcome:?}"),
            Notice::Visible(item) => write!(f, "{:?} {} is visible", item.source(), item.seq()),
        }
    }
}
