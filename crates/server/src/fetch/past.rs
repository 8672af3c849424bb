//! Reading from peers the items that a patch has kept out of this server's log.
//!
//! Most are not stored here, so what comes from another site stays in memory for a moment, for the rest of this site.

use std::borrow::Cow;
use std::collections::VecDeque;

use loft_wire::Vector;

use super::{Choice, Purpose, Want};
use crate::Config;
use crate::context::Context;
use crate::holes::Holes;
use crate::item::BySource;
use crate::spool::Spool;

/// The last spools from other sites.
#[derive(Default)]
pub(crate) struct Passing {
    spools: VecDeque<Spool>,
    kept_us: u64,
}

impl Passing {
    pub fn keep(&mut self, config: &Config, now_us: u64, spool: Spool) {
        while self.spools.iter().map(|it| it.size_bytes).fold(0, usize::saturating_add)
            > 2 * config.window_bytes
        {
            self.spools.pop_front();
        }
        self.spools.push_back(spool);
        self.kept_us = now_us;
    }

    pub fn expire(&mut self, config: &Config, now_us: u64) {
        if now_us > self.kept_us + config.reuse_us {
            self.spools.clear();
        }
    }

    /// Items that follow on from `after` and are in `upto`, if it has any.
    pub fn read(&self, after: &Vector, upto: &Vector) -> Option<Spool> {
        self.spools.iter().filter_map(|spool| spool.part(after, upto).ok()).find(|part| part.count() > 0)
    }
}

impl Context {
    /// The accepted items that this server cannot give to a trailing copy.
    pub fn unreadable(&self) -> Cow<'_, Holes> {
        let mut holes = Cow::Borrowed(self.replica.missing());
        self.passing.spools.iter().flat_map(Spool::stretches).for_each(|it| holes.to_mut().fill(it));
        holes
    }

    /// The part of `upto` that a peer may be able to go on with from `after`.
    pub fn past_at(&self, peer: usize, after: &Vector, upto: &Vector) -> Vector {
        let mut part = self.peers[peer].missing.reach(after, upto);
        part.meet(self.offer_of(peer));
        part
    }

    /// Asks a peer for as much of `upto` as it can go on with from `after`, if any can.
    pub fn ask_for_past(&mut self, purpose: Purpose, after: Vector, upto: &Vector) -> Choice {
        if after.covers(upto) {
            return Choice::Nobody;
        }
        let may_help = |&peer: &usize| !after.covers(&self.past_at(peer, &after, upto));
        let choice = self.choose(purpose, &Vec::from_iter(self.reachable().filter(may_help)));
        if let Choice::Peer(peer) = choice {
            let upto = self.past_at(peer, &after, upto);
            self.ask(purpose, peer, Want::Spool { after: after.at_those_of(&upto), upto });
        }
        choice
    }
}
