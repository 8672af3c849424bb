//! The way to a peer whose link is down, through other servers.
//!
//! Two servers are *linked* while each gets the other's reports directly. Every report lists the peers that its sender is not
//! linked to. So a server knows its neighbours' links, can report to their neighbours, hears of those links in turn, and so on.
//!
//! - A message to a linked peer, or to one with no route, goes directly. With every link up, nothing is worked out or added.
//! - The sender chooses the whole route, so no message can go round in a loop.
//! - The rest of the server sees only whom it [reaches](Context::reaches). But new batches and rulings move only over links,
//!   so that each crosses a link once.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::PeerMessage;
use crate::context::Context;
use crate::message::{Message, Report};

/// A link between sites counts for this many inside one.
const FAR_COST: u64 = 16;

/// A message on its way through other servers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parcel {
    from: usize,
    /// The servers after the one that has it. The last is the one that it is for.
    onward: Vec<usize>,
    /// An encoded [`PeerMessage`].
    pub contents: Bytes,
}

/// The direct link with one peer, and the way round it.
#[derive(Clone, Default)]
pub(crate) struct Link {
    /// When a report last came over it. The newest one's `sent_us`, and whether it said that the link works the other way too.
    heard_us: Option<u64>,
    sent_us: u64,
    is_two_way: bool,
    /// The peers that the other end is not linked to.
    pub unlinked: Vec<usize>,
    /// While it is down, the servers that messages go through, in order.
    pub go_betweens: Vec<usize>,
}

impl Link {
    /// Takes a report that has come over it.
    pub fn take_report(&mut self, report: &Report, now_us: u64) {
        if report.sent_us >= self.sent_us {
            (self.heard_us, self.sent_us, self.is_two_way) =
                (Some(now_us), report.sent_us, report.hears_directly);
        }
    }
}

impl Context {
    pub fn hears_directly(&self, peer: usize) -> bool {
        self.peers[peer].link.heard_us.is_some_and(|at_us| self.since(at_us) <= self.config.silence_us)
    }

    pub fn is_linked(&self, peer: usize) -> bool {
        self.peers[peer].link.is_two_way && self.hears_directly(peer) && self.reaches(peer)
    }

    pub fn linked(&self) -> impl Iterator<Item = usize> + '_ {
        self.config.peers().filter(|&peer| self.is_linked(peer))
    }

    /// Works out the cheapest route to each peer that is not linked, and returns those peers.
    pub fn find_routes(&mut self) -> Vec<usize> {
        self.peers.iter_mut().for_each(|peer| peer.link.go_betweens.clear());
        let unlinked = Vec::from_iter(self.config.peers().filter(|&peer| !self.is_linked(peer)));
        if unlinked.is_empty() {
            return unlinked;
        }
        let (me, seats) = (self.config.me, &self.config.roster.seats);
        let cost = |from: usize, to: usize| if seats[from].site == seats[to].site { 1 } else { FAR_COST };
        let mut best = vec![None; seats.len()];
        self.linked().for_each(|peer| best[peer] = Some((cost(me, peer), Vec::new())));
        // Of equal routes each server prefers its own, so that they share the work.
        let turn = |server: usize| (server + seats.len() - me) % seats.len();
        let mut untried = Vec::from_iter(self.reachable());
        while let Some((so_far, _, via)) =
            untried.iter().filter_map(|&it| Some((best[it].as_ref()?.0, turn(it), it))).min()
        {
            untried.retain(|&it| it != via);
            for &to in unlinked.iter().filter(|to| !self.peers[via].link.unlinked.contains(to)) {
                if best[to].as_ref().is_none_or(|(known, _)| so_far + cost(via, to) < *known) {
                    let before = best[via].iter().flat_map(|(_, before)| before.iter().copied());
                    best[to] = Some((so_far + cost(via, to), before.chain([via]).collect()));
                }
            }
        }
        for (peer, route) in self.peers.iter_mut().zip(best) {
            peer.link.go_betweens = route.map_or_else(Vec::new, |(_, go_betweens)| go_betweens);
        }
        unlinked
    }

    /// Sends a message by the route to a peer. Returns it if it must go directly, instead or as well.
    pub fn send_round(&mut self, to: usize, message: Message) -> Option<Message> {
        let route = self.peers.get(to).and_then(|peer| peer.link.go_betweens.split_first());
        let Some((&first, rest)) = route.filter(|_| !matches!(message, Message::Push(_))) else {
            return Some(message);
        };
        let wrapped = PeerMessage(message, self.origin());
        let contents = postcard::to_stdvec(&wrapped).expect("a message is plain data").into();
        let parcel = Parcel { from: self.config.me, onward: [rest, &[to]].concat(), contents };
        self.send_directly(first, Message::Parcel(parcel));
        // That is how the link is seen to work again.
        matches!(wrapped.0, Message::Report(_)).then_some(wrapped.0)
    }

    /// Passes a parcel on. If it is for this server, returns its sender and its message.
    pub fn open_or_pass_on(&mut self, mut parcel: Parcel) -> Option<(usize, PeerMessage)> {
        if parcel.onward.is_empty() {
            return Some((parcel.from, postcard::from_bytes(&parcel.contents).ok()?));
        }
        let next = parcel.onward.remove(0);
        if self.config.peers().any(|peer| peer == next) {
            self.send_directly(next, Message::Parcel(parcel));
        }
        None
    }
}
