//! How a start comes to vote: asking its peers, catching up with what they report, and saving that.

use raft::StateRole;
use rand::RngCore;

use super::Consensus;
use crate::log::EntryId;
use crate::message::Body;
use crate::rejoin::{Report, Round, Standing, incarnation_above};

const ASK_AGAIN_TICKS: u64 = 10;
const REPEAT_ROUND_TICKS: u64 = 100;

/// How far this start has come in rejoining.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// Takes no part in Raft.
    Asking,
    /// Follows, and votes only for logs that reach the floor.
    Behind {
        floor: EntryId,
    },
    /// Has reached the floor, and waits for that to be on disk.
    Saving {
        ticket: u64,
    },
    Voting,
}

impl Consensus {
    /// Merges a peer's incarnations, and stops counting on whatever older ones have said.
    pub(super) fn learn(&mut self, theirs: &[u64]) {
        let known = &self.replica.header().incarnations;
        let newer: Vec<usize> = (0..known.len()).filter(|&server| theirs[server] > known[server]).collect();
        if newer.is_empty() {
            return;
        }
        // An earlier start of ours, which our disk forgot, took a higher incarnation. We go above it, and
        // ask again, since that is what makes enough servers know the new one.
        let is_outranked = newer.contains(&self.me);
        if is_outranked || self.replica.role() != StateRole::Leader {
            self.replica.stand_down();
        }
        let own = is_outranked.then(|| incarnation_above(theirs[self.me], self.rng.next_u32()));
        self.replica.amend(|header| {
            newer.iter().for_each(|&server| header.incarnations[server] = theirs[server]);
            header.incarnations[self.me] = own.unwrap_or(header.incarnations[self.me]);
        });
        for &server in &newer {
            self.replica.forget_progress(server);
            self.holders[server] = EntryId::default();
        }
        if is_outranked {
            self.phase = Phase::Asking;
            self.first_standing = self.first_standing.and(Some(Standing::New));
        }
        if is_outranked || self.round.is_some() {
            self.begin_round();
        }
    }

    pub(super) fn report(&self) -> Report {
        let standing = match self.phase {
            Phase::Voting => Standing::Confirmed,
            _ => self.first_standing.unwrap_or(self.replica.header().standing),
        };
        Report { standing, term: self.term(), last: self.replica.last() }
    }

    pub(super) fn begin_round(&mut self) {
        self.round = Some(Round::new(self.rng.next_u64(), self.sites.len()));
        self.next_ask_tick = self.ticks;
    }

    pub(super) fn ask(&mut self) {
        if self.round.is_none() && matches!(self.phase, Phase::Behind { .. }) {
            self.begin_round();
        }
        self.next_ask_tick = self.ticks + ASK_AGAIN_TICKS;
        let me = self.me;
        (0..self.sites.len()).filter(|&peer| peer != me).for_each(|peer| self.ask_one(peer));
    }

    pub(super) fn ask_one(&mut self, peer: usize) {
        if let Some(round) = self.round.as_ref().filter(|round| round.wants(peer)) {
            self.replica.send(peer, Body::Ask { round: round.number });
        }
    }

    pub(super) fn advance_phase(&mut self) {
        #[cfg(feature = "planted")]
        if self.trusts_any_disk {
            (self.phase, self.round) = (Phase::Voting, None);
        }
        let own = self.report();
        if let Some(round) = &mut self.round {
            round.note(self.me, own);
            if let Some((term, floor)) = round.outcome(&self.sites, self.me, self.forgone) {
                self.replica.abstain_through(term);
                (self.phase, self.round) = (Phase::Behind { floor }, None);
                self.next_ask_tick = self.ticks + REPEAT_ROUND_TICKS;
            }
        }
        if matches!(self.phase, Phase::Behind { floor } if self.replica.last() >= floor) {
            self.replica.amend(|header| header.standing = Standing::Unconfirmed);
            (self.phase, self.round) = (Phase::Saving { ticket: self.replica.outbox.issued() }, None);
        }
        if matches!(self.phase, Phase::Saving { ticket } if self.replica.outbox.synced() >= ticket) {
            (self.phase, self.first_standing, self.forgone) = (Phase::Voting, None, None);
        }
    }
}
