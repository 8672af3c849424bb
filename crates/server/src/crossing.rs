//! How new items get to other sites, so that no one server, link or packet can hold them up.
//!
//! Every server sends all that its site saves, whichever server it came from, to its *opposite* at each other site. That
//! one hands it round its own site. So three paths that share no server carry each item, for the bytes that it would
//! take its origin to send it to all three. A crowded [line](crate::line) has fewer.
//! All of this is only a short cut: [`gaps`](crate::gaps) asks for what is lost.
//!
//! An item leaves in the poll that shows it, so a copy can go on at another site if this one dies. On a busy line a batch
//! therefore becomes visible only at the end of a [round](crate::cadence). Neither holds for a large item, or a full line.

use std::sync::Arc;

use crate::Action;
use crate::context::Context;
use crate::item::{Item, Source};
use crate::message::Message;

/// Between sites with fewer servers than this at work, every server sends to every other.
pub(crate) const PATHS: usize = 3;
/// Items from another site are handed round this one with any other message, and wait no longer than this for one.
const HANDOUT_WAIT_US: u64 = 2_000;
/// They do not wait if none have been handed round for this long, or for that long if the neighbours await them.
const HANDOUT_INTERVAL_US: u64 = 20_000;
const AWAITED_INTERVAL_US: u64 = 1_000;

/// Items to be handed round the site. Its other servers mostly have them, so they seldom get a packet of their own.
#[derive(Default)]
pub(crate) struct Handouts {
    items: Vec<Arc<Item>>,
    pub are_awaited: bool,
    came_us: u64,
    handed_us: u64,
}

impl Context {
    /// Sends items that have become visible here to the other sites.
    pub fn send_across(&mut self, shown: Vec<Arc<Item>>) {
        let is_from_here = |item: &Arc<Item>| match item.source() {
            Source::Stream(stream) => self.config.is_near(stream.server.into()),
            Source::Rulings => true,
        };
        let (large, small): (Vec<_>, Vec<_>) =
            shown.into_iter().filter(is_from_here).partition(|item| self.is_large(item));
        for item in large {
            if item.source() == Source::Stream(self.stream) {
                self.push_large(item);
            }
        }
        // A server that is catching up shows a great deal at once, and the others have sent it long ago.
        if small.is_empty() || !self.is_member() {
            return;
        }
        let (own, senders) = (self.config.site(), self.at_work(self.config.site()));
        let place = |server: usize| senders.iter().position(|&it| it == server);
        // Which of an item's paths this server is. All stand in for an origin that is not at work.
        let path = |item: &Arc<Item>| {
            let first =
                if let Source::Stream(stream) = item.source() { place(stream.server.into())? } else { 0 };
            Some((place(self.config.me)? + senders.len() - first) % senders.len())
        };
        let paths = Vec::from_iter(small.iter().map(|item| path(item).unwrap_or(0)));
        let far_sites = (0..self.config.roster.sites.len()).filter(|&site| site != own);
        let opposites = Vec::from_iter(far_sites.flat_map(|site| self.opposites_at(site)));
        for &peer in &opposites {
            for (item, &path) in small.iter().zip(&paths) {
                if path < self.degree(peer).paths && !item.is_in(&self.peers[peer].accepted) {
                    self.bundle_item(peer, item);
                }
            }
        }
        // The consensus log brings every site its rulings too.
        if small.iter().any(|item| item.source() != Source::Rulings) {
            self.dispatch(opposites);
        }
    }

    /// The round that syncs them brings a message for them to go with.
    pub fn handouts_deadline_us(&self) -> Option<u64> {
        let Handouts { items, are_awaited, came_us, handed_us } = &self.handouts;
        (!items.is_empty()).then(|| match are_awaited {
            true => (handed_us + AWAITED_INTERVAL_US).max(came_us + self.config.beat.period_us),
            false => (came_us + self.period_us() + HANDOUT_WAIT_US)
                .min(handed_us + HANDOUT_INTERVAL_US)
                .max(came_us + self.config.beat.period_us * 3 / 2),
        })
    }

    /// Hands items that have come from another site to the rest of this one, unless they have come before.
    pub fn hand_round(&mut self, items: &[Arc<Item>]) {
        if self.handouts.items.is_empty() {
            self.handouts.came_us = self.now_us();
        }
        let new = items.iter().filter(|item| !self.replica.has(item)).cloned();
        let (large, small): (Vec<_>, Vec<_>) = new.partition(|item| self.is_large(item));
        self.handouts.items.extend(small);
        // No other path brings these.
        if !large.is_empty() {
            self.send_each(|config, peer| config.is_near(peer), &Message::Push(large));
        }
    }

    /// Sends those that a neighbour may still lack, if this poll sends anything within the site or they are due.
    pub fn poll_handouts(&mut self) {
        let Some(due_us) = self.handouts_deadline_us() else { return };
        let goes_near =
            |action: &Action| matches!(action, Action::ToPeer { to, .. } if self.config.is_near(*to));
        if self.now_us() < due_us && !self.actions.iter().any(goes_near) {
            return;
        }
        let items = std::mem::take(&mut self.handouts.items);
        (self.handouts.handed_us, self.handouts.are_awaited) = (self.now_us(), false);
        for peer in Vec::from_iter(self.config.peers().filter(|&peer| self.config.is_near(peer))) {
            let lacking =
                Vec::from_iter(items.iter().filter(|it| !it.is_in(&self.peers[peer].accepted)).cloned());
            if !lacking.is_empty() {
                self.send(peer, Message::Push(lacking));
            }
        }
    }

    /// One that is catching up sends nothing, but is sent to: it may have no neighbour that is further on.
    fn at_work(&self, site: usize) -> Vec<usize> {
        let is_at_work = |&server: &usize| {
            server == self.config.me
                || self.is_linked(server) && (self.config.is_far(server) || self.peers[server].is_member())
        };
        let roster = &self.config.roster;
        roster.present().filter(|&it| roster.seats[it].site == site).filter(is_at_work).collect()
    }

    /// The servers of another site that this one sends to.
    pub fn opposites_at(&self, site: usize) -> Vec<usize> {
        let (near, far) = (self.at_work(self.config.site()), self.at_work(site));
        let place = near.iter().take_while(|&&it| it != self.config.me).count();
        let is_opposite = |&(other, &peer): &(usize, &usize)| match self.degree(peer).paths {
            PATHS => pairs(place, near.len(), other, far.len()),
            _ => other == place % far.len(),
        };
        far.iter().enumerate().filter(is_opposite).map(|(_, &peer)| peer).collect()
    }
}

/// Whether server `from` of `near` sends to server `to` of `far`.
fn pairs(from: usize, near: usize, to: usize, far: usize) -> bool {
    let fewer = near.min(far);
    fewer < PATHS || from % fewer == to % fewer
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_server_sends_and_is_sent_to_and_sites_of_three_use_three_links() {
        for (near, far) in (1..=5).flat_map(|near| (1..=5).map(move |far| (near, far))) {
            assert!((0..near).all(|from| (0..far).any(|to| pairs(from, near, to, far))));
            assert!((0..far).all(|to| (0..near).any(|from| pairs(from, near, to, far))));
        }
        assert_eq!((0..9).filter(|link| pairs(link / 3, 3, link % 3, 3)).count(), 3);
    }
}
