//! What serving copies needs from the node that does it, which is a server or a relay.

use bytes::Bytes;
use loft_wire::{ErrorKind, Forked, Reading, ToCopy, Vector, Writers};

use super::intake::Vetted;
use crate::{CopyId, Entry};

/// The sizes and times that an [`Audience`](super::Audience) works by. [`Config`](crate::Config) describes each.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "they are Config's fields")]
pub struct Limits {
    pub tick_us: u64,
    pub beat: crate::Beat,
    pub feed_interval_per_copy_us: u64,
    pub feed_interval_us: u64,
    pub reuse_us: u64,
    pub max_copies: usize,
    pub feed_bytes: usize,
    pub backlog_bytes: usize,
    pub inline_bytes: usize,
}

/// A node, as its [`Audience`](super::Audience) sees it.
pub trait Host {
    /// Its settings.
    fn limits(&self) -> Limits;
    /// The monotonic clock.
    fn now_us(&self) -> u64;
    /// The time that copies are told.
    fn time_us(&self) -> u64;
    /// The time of the newest edit that a copy here could have built on.
    fn latest_us(&self) -> u64;
    /// All that copies can be shown, in full. The feed ends there.
    fn visible(&self) -> &Vector;
    /// Lists the sealed streams in a compact vector.
    fn expand(&self, vector: &Vector) -> Vector;
    /// Each writer's last visible edit.
    fn writers(&self) -> &Writers;
    /// A level that the cluster has reached.
    fn level(&self) -> loft_wire::Level;
    /// The cluster's record of forks.
    fn forked(&self) -> Forked;
    /// Whether its server [may lack](ToCopy::Unvouched) edits that it had saved.
    fn is_unvouched(&self) -> bool;
    /// Whether so much waits to be saved that no more is taken.
    fn is_behind(&self) -> bool;
    /// How long an edit that was sent to another node may take to be heard of here, before its spare is saved.
    fn spare_us(&self) -> u64;

    /// Sends one frame.
    fn send(&mut self, copy: CopyId, frame: Bytes);
    /// Closes a connection after the frames already given.
    fn close(&mut self, copy: CopyId);
    /// Has an edit saved, after all that were given before it.
    fn save(&mut self, edit: Vetted);
    /// Has a large message [vetted](super::vet) elsewhere, for [`Audience::vetted`](super::Audience::vetted).
    fn vet_later(&mut self, copy: CopyId, edits: Vec<Bytes>);
    /// Takes a copy's `Sync`, to be answered through [`Audience::synced`](super::Audience::synced).
    fn ask_sync(&mut self, copy: CopyId, id: u64);
    /// Has a page of an inbox read, for [`Audience::page_read`](super::Audience::page_read).
    fn read_inbox(&mut self, copy: CopyId, reading: Reading);
    /// Has a snapshot made that covers what is visible now, or that the feed still reaches back to, for
    /// [`Audience::snapshot_made`](super::Audience::snapshot_made).
    fn ask_snapshot(&mut self);
    /// Hears of something that only some hosts act on.
    fn note(&mut self, news: News);

    /// The number of a writer's last visible edit, or 0.
    fn last_seq(&self, writer: u64) -> u64 {
        self.writers().last(writer).seq
    }

    /// Whether the visible edit with this one's writer and number may be another.
    fn has_another(&self, _edit: &Entry) -> bool {
        false
    }

    /// Whether a batch that has this edit's writer and number is known to be on its way to being saved.
    fn is_saving(&self, _edit: &Entry) -> bool {
        false
    }

    /// Whether all that is visible may be shown to a new copy.
    fn may_welcome(&self) -> bool {
        true
    }

    /// Has an edit saved that rests on `after`, which need not be visible. Only a server admits such connections.
    fn deposit(&mut self, _copy: CopyId, _after: &Vector, _edit: Entry) {}

    /// Encodes and sends one message.
    fn tell(&mut self, copy: CopyId, message: &ToCopy) {
        loft_wire::encode(message).into_iter().for_each(|frame| self.send(copy, frame));
    }

    /// Tells a copy why, and closes its connection.
    fn refuse(&mut self, copy: CopyId, kind: ErrorKind, message: String) {
        self.tell(copy, &ToCopy::Error { kind, message });
        self.close(copy);
    }
}

/// What an audience tells its [`Host`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum News {
    /// The feed has been sent on.
    Fed,
    /// A copy has been sent all that is visible.
    CaughtUp {
        /// Whether that took a snapshot.
        by_snapshot: bool,
    },
    /// An edit is from the future, and must wait for this many microseconds.
    Early(u64),
}
