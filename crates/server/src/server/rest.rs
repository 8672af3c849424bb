//! Coming to rest, and waking.
//!
//! A server rests by writing a [`Bookmark`] as the last record of its log, and ending. Its driver keeps the bookmark in
//! memory, and gives it to the next start alone. A disk that has gone back cannot end with it. So that start has forgotten
//! nothing, and is a witness and a voter to its peers, as if it had only paused. What it has missed, it [learns](crate::join) from them.
//!
//! Nothing else here bears on safety. A server is *drowsy* once it has been unused and well for a while. It rests when all
//! in its reach are drowsy too. Until then its calls wake its peers, and from then on they do not.

use bytes::Bytes;
use loft_consensus::Consensus;
use loft_wire::ToCopy;
use serde::{Deserialize, Serialize};

use super::Server;
use crate::Notice;
use crate::ledger::Ledger;
use crate::stored::Logged;

/// All must be drowsy for this many silences, so that each has heard so before the first goes.
const PARTING_SILENCES: u64 = 2;
/// Callers wait for this many while a server and its peers wake.
const WAKING_SILENCES: u64 = 10;

/// Proof that a data folder is just as a server left it when it came to rest. It must never be kept on a disk, which
/// could go back with the folder, nor be given to two starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// It has had nothing to do since then.
    Awake {
        idle_since_us: u64,
    },
    /// Only a peer keeps it up.
    Drowsy,
    /// All are drowsy, and it writes the checkpoints that make waking quick.
    Parting {
        since_us: u64,
    },
    /// Its bookmark is on the way to the disk. It says and promises nothing more.
    Closing,
    Resting,
}

pub(super) struct Rest {
    state: State,
    /// When it last began to wake its peers, until it serves.
    waking_since_us: Option<u64>,
    /// The time of the newest edit, and the number of rulings.
    progress: [u64; 2],
}

impl Rest {
    /// Reading the folder may have taken any time, so its waits begin at the first poll.
    fn beginning(now_us: u64) -> Self {
        Self {
            state: State::Awake { idle_since_us: now_us },
            waking_since_us: Some(now_us),
            progress: [0; 2],
        }
    }
}

impl Server {
    /// Notes that somebody needs the layout. Copies count without this.
    pub fn note_use(&mut self) {
        let now_us = self.cx.now_us();
        let Some(rest) = &mut self.rest else { return };
        match rest.state {
            State::Awake { .. } | State::Drowsy => rest.state = State::Awake { idle_since_us: now_us },
            State::Parting { .. } => *rest = Rest::beginning(now_us),
            State::Closing | State::Resting => {}
        }
    }

    /// Whether its messages should wake peers that rest.
    pub fn wakes_peers(&self) -> bool {
        matches!(self.state(), None | Some(State::Awake { .. } | State::Drowsy))
    }

    /// Whether a caller does better to wait until it serves than to be turned away.
    pub fn is_waking(&self) -> bool {
        let is_recent = |since_us| self.cx.since(since_us) < WAKING_SILENCES * self.cx.config.silence_us;
        self.rest.as_ref().and_then(|rest| rest.waking_since_us).is_some_and(is_recent)
            && !self.is_resting()
            && !self.is_serving()
    }

    /// Whether it has stopped, in order to rest.
    pub fn is_resting(&self) -> bool {
        matches!(self.state(), Some(State::Closing | State::Resting))
    }

    /// Lets a checkpoint do as the first snapshot, unless a fork may have made it differ from the layout since.
    pub(crate) fn offer_checkpoint(&mut self, ledger: &Ledger, layout: Bytes) {
        if !ledger.doubts.is_open && ledger.doubts.raised == self.cx.replica.ledger().doubts.raised {
            let (vector, mended_upto) = (&ledger.vector, ledger.doubts.mended_upto(ledger.vector.rulings));
            let frames =
                loft_wire::encode(&ToCopy::Snapshot { vector: ledger.compact(vector), layout, mended_upto });
            self.copies.snapshot_made(&mut self.cx, vector.clone(), mended_upto, frames);
        }
    }

    pub(super) fn is_drowsy(&self) -> bool {
        !matches!(self.state(), None | Some(State::Awake { .. }))
    }

    fn state(&self) -> Option<State> {
        self.rest.as_ref().map(|rest| rest.state)
    }

    /// Call it at each tick, after all else has gone to the log.
    pub(super) fn tick_rest(&mut self) {
        let Some(rest_after_us) = self.cx.config.rest_after_us else { return };
        let (now_us, ledger) = (self.cx.now_us(), self.cx.replica.ledger());
        let progress = [ledger.latest_us, ledger.rulings.count];
        let before = self.rest.get_or_insert_with(|| Rest::beginning(now_us)).progress;
        if progress != before || self.copies.has_connections() || !self.is_at_ease() {
            self.note_use();
        }
        let (is_serving, cx) = (self.is_serving(), &self.cx);
        let are_all_drowsy = || cx.reachable().all(|peer| cx.peers[peer].is_drowsy);
        let rest = self.rest.as_mut().expect("it was just made");
        rest.progress = progress;
        rest.waking_since_us.take_if(|_| is_serving);
        rest.state = match rest.state {
            State::Awake { idle_since_us } if cx.since(idle_since_us) >= rest_after_us => State::Drowsy,
            State::Drowsy if are_all_drowsy() => State::Parting { since_us: now_us },
            State::Parting { .. } if !are_all_drowsy() => State::Drowsy,
            State::Parting { since_us }
                if cx.since(since_us) >= PARTING_SILENCES * cx.config.silence_us
// A checkup is no use, or asking for the status would keep the layout awake.
&& !self.audit.is_at_work()
                    && self.shelf.is_packed(cx, &self.settlement.place().done) =>
            {
                self.log.records.push(Logged::Bookmark(Bookmark(cx.stream.run)));
                State::Closing
            }
            state => state,
        };
        self.shelf.is_packing = matches!(rest.state, State::Parting { .. });
        self.write_log();
    }

    /// Hands the bookmark over, once it is on disk.
    pub(super) fn close(&mut self) {
        if let Some(rest) = self.rest.as_mut().filter(|it| it.state == State::Closing)
            && self.cx.backlog_bytes == 0
            && self.log.is_empty()
        {
            rest.state = State::Resting;
            self.cx.notice(Notice::Rested(Bookmark(self.cx.stream.run)));
        }
    }

    /// Whether it is well, and has nothing to finish. That stays so when its peers go.
    fn is_at_ease(&self) -> bool {
        let (cx, ledger) = (&self.cx, self.cx.replica.ledger());
        cx.is_witness
            && self.chain.consensus().is_some_and(Consensus::is_voting)
            && !cx.config.roster.is_changing()
            && self.next_roster.is_none()
            && !cx.cannot_log()
            && cx.replica.pending().is_empty()
            && cx.reachable().all(|peer| ledger.vector.covers(&cx.peers[peer].visible))
            && ledger.rulings.released.covers(&ledger.reach())
            && self.settlement.place().done.rulings == ledger.rulings.count
            && !ledger.doubts.is_open
            && ledger.deposits.is_empty()
            && !self.cx.has_due_sequel()
            && !self.is_damaged()
            && self.damage.is_none()
            && self.whole().is_ok()
    }
}
