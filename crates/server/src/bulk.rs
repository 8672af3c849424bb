//! Messages that take seconds to cross a link, such as an import or the patch for a whole large layout.
//!
//! The sender announces one, and the receiver's driver says as its pieces arrive. Meanwhile nobody asks for it again.
//! It goes to one server of each other site, which hands it on. All of this only saves traffic: a server that hears
//! nothing more for a few seconds asks as for any other gap.

use std::sync::Arc;

use crate::context::Context;
use crate::item::Item;
use crate::message::Message;

/// How long a message that has been announced may bring no piece, in request timeouts.
const PATIENCE: u64 = 16;

/// A bulky message that is on its way from a peer.
#[derive(Clone, Copy)]
pub(crate) struct Arriving {
    /// When it was announced, or last brought a piece.
    pub moved_us: u64,
    pub fills_gap: bool,
}

impl Context {
    pub fn is_bulky(&self, message: &Message) -> bool {
        !matches!(message, Message::Coming { .. }) && message.size_bytes() > self.config.bulk_bytes
    }

    /// Tells the site of `to` that it is about to be sent this message.
    pub fn announce_bulk(&mut self, to: usize, message: &Message) {
        let fills_gap = matches!(message, Message::Push(_) | Message::Items { .. } | Message::Patch { .. });
        let site = self.config.roster.seats.get(to).map(|seat| seat.site);
        self.send_each(
            |config, peer| peer == to || config.is_far(peer) && Some(config.roster.seats[peer].site) == site,
            &Message::Coming { to, fills_gap },
        );
    }

    /// What is arriving from a peer, unless it has stalled.
    pub fn arriving_from(&self, peer: usize) -> Option<Arriving> {
        let patience_us = PATIENCE * self.config.request_timeout_us;
        self.peers[peer].arriving.filter(|it| self.since(it.moved_us) < patience_us && self.is_linked(peer))
    }

    /// Whether something that this server lacks is arriving from a peer of this site, or from one of another.
    pub fn awaits_bulk(&self, is_near: bool) -> bool {
        let mut peers = self.config.peers().filter(|&peer| self.config.is_near(peer) == is_near);
        peers.any(|peer| self.arriving_from(peer).is_some_and(|it| it.fills_gap))
    }

    /// Whether this server, or another of its site, awaits something from another site.
    pub fn site_awaits_bulk(&self) -> bool {
        let awaits =
            |peer: usize| self.config.is_near(peer) && self.now_us() < self.peers[peer].awaits_until_us;
        self.awaits_bulk(false) || self.linked().any(awaits)
    }

    /// Notes that a peer of this site awaits something from another site. Its reports go on saying so.
    pub fn note_awaiting(&mut self, peer: usize) {
        self.peers[peer].awaits_until_us = self.now_us() + self.config.request_timeout_us;
    }

    /// Sends a bulky batch of this server's, which is saved, to the other sites.
    pub fn push_bulky(&mut self, item: Arc<Item>) {
        let chosen = self.one_at_each_far_site();
        self.send_each(|_, peer| chosen.contains(&peer), &Message::Push(vec![item]));
    }

    /// Announces a bulky batch of this server's to the other sites while it is still being saved. They would otherwise
    /// ask a neighbour of this server that showed it sooner.
    pub fn forewarn_far(&mut self, push: &Message) {
        if self.is_bulky(push) {
            self.one_at_each_far_site().into_iter().for_each(|peer| self.announce_bulk(peer, push));
        }
    }

    fn one_at_each_far_site(&self) -> Vec<usize> {
        let mut chosen: Vec<usize> = self.linked().filter(|&peer| self.config.is_far(peer)).collect();
        chosen.sort_by_key(|&peer| (self.config.roster.seats[peer].site, !self.peers[peer].is_member()));
        chosen.dedup_by_key(|peer| self.config.roster.seats[*peer].site);
        chosen
    }

    /// Notes that a bulky message has come, and hands new items from another site to the rest of this one.
    pub fn bulk_came(&mut self, from: usize, message: &Message) {
        self.peers[from].arriving = None;
        if let Message::Push(items) | Message::Items { items, .. } = message
            && self.config.is_far(from)
            && !items.iter().all(|item| item.is_in(self.replica.accepted()))
        {
            let lacks = |peer: usize| !items.iter().all(|item| item.is_in(&self.peers[peer].accepted));
            let near: Vec<usize> =
                self.linked().filter(|&peer| self.config.is_near(peer) && lacks(peer)).collect();
            self.send_each(|_, peer| near.contains(&peer), &Message::Push(items.clone()));
        }
    }
}
