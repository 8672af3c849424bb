//! Asking for items that are not settled yet: this server's log first, and then each peer that may have them.

use std::collections::BTreeSet;

use loft_wire::Vector;

use super::Sources;
use crate::context::Context;
use crate::fetch::{Choice, Purpose, Want};
use crate::item::BySource;
use crate::spool::Spool;
use crate::workers::Need;

#[derive(Default)]
pub(crate) struct Round {
    is_reading: bool,
    /// The servers that have been asked.
    tried: BTreeSet<usize>,
}

pub(crate) enum Asked {
    /// This server had them in memory.
    Here(Spool),
    /// An answer, or its turn, is still to come.
    Later,
    /// Nobody is left to ask.
    Nobody,
}

impl Round {
    pub fn is_waiting(&self, cx: &Context, purpose: Purpose) -> bool {
        self.is_reading || cx.awaits(purpose)
    }

    pub fn answered(&mut self, cx: &Context, server: usize) {
        self.is_reading &= server != cx.config.me;
    }

    pub fn start_again(&mut self) {
        self.tried.clear();
    }

    /// Asks the next server.
    pub fn ask(&mut self, cx: &mut Context, sources: &mut Sources, purpose: Purpose, need: &Need) -> Asked {
        let Need { starved, after, upto, .. } = need.clone();
        let may_help =
            |server, upto: &Vector| !self.tried.contains(&server) && upto.at(starved) > after.at(starved);
        let (me, here) = (cx.config.me, cx.unreadable().reach(&after, &upto));
        if may_help(me, &here) {
            self.tried.insert(me);
            let spool = sources.supply.read(cx, sources.shelf, purpose, after, here);
            self.is_reading = spool.is_none();
            return spool.map_or(Asked::Later, Asked::Here);
        }
        let peers = cx.reachable().filter(|&peer| may_help(peer, &cx.past_at(peer, &after, &upto)));
        match cx.choose(purpose, &Vec::from_iter(peers)) {
            Choice::Peer(peer) => {
                self.tried.insert(peer);
                let upto = cx.past_at(peer, &after, &upto);
                cx.ask(purpose, peer, Want::Spool { after: after.at_those_of(&upto), upto });
                Asked::Later
            }
            Choice::Later => Asked::Later,
            Choice::Nobody => Asked::Nobody,
        }
    }
}
