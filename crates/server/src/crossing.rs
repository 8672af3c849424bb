//! How new items get to other sites, so that no one server, link or packet can hold them up.
//!
//! Every server sends all that its site saves, whichever server it came from, to its *opposite* at each other site. That
//! one hands it round its own site. So three paths that share no server carry each item, for the bytes that it would
//! take its origin to send it to all three. All of this is only a short cut: [`gaps`](crate::gaps) asks for what is lost.

use std::sync::Arc;

use crate::Action;
use crate::context::Context;
use crate::item::{Item, Source};
use crate::message::Message;

/// Between sites with fewer servers than this at work, every server sends to every other.
const PATHS: usize = 3;
/// Items from another site are handed round this one at most this often, but with any other message.
const HANDOUT_INTERVAL_US: u64 = 2_000;

/// Items to be handed round the site. Its other servers nearly always have them, so under load they get no packet of their own.
#[derive(Default)]
pub(crate) struct Handouts {
    items: Vec<Arc<Item>>,
    next_us: u64,
}

impl Handouts {
    pub fn deadline_us(&self) -> Option<u64> {
        (!self.items.is_empty()).then_some(self.next_us)
    }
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
        if small.is_empty() {
            return;
        }
        for peer in self.opposites() {
            let mut lacking = small.clone();
            lacking.retain(|item| !item.is_in(&self.peers[peer].accepted));
            // A server that is catching up shows a great deal at once, and the others have sent it long ago.
            let push = Some(lacking).filter(|it| !it.is_empty()).map(Message::Push);
            if let Some(push) =
                push.filter(|it| self.is_member() && it.size_bytes() <= self.config.bulk_bytes)
            {
                self.send(peer, push);
            }
        }
    }

    /// Hands items that have come from another site to the rest of this one, unless they have come before.
    pub fn hand_round(&mut self, items: &[Arc<Item>]) {
        self.handouts.items.extend(items.iter().filter(|item| !self.replica.has(item)).cloned());
    }

    /// Sends those that a neighbour may still lack, if this poll sends anything within the site or they are due.
    pub fn poll_handouts(&mut self) {
        let Some(due_us) = self.handouts.deadline_us() else { return };
        let goes_near =
            |action: &Action| matches!(action, Action::ToPeer { to, .. } if self.config.is_near(*to));
        if self.now_us() < due_us && !self.actions.iter().any(goes_near) {
            return;
        }
        let items = std::mem::take(&mut self.handouts.items);
        self.handouts.next_us = self.now_us() + HANDOUT_INTERVAL_US;
        for peer in Vec::from_iter(self.config.peers().filter(|&peer| self.config.is_near(peer))) {
            let lacking =
                Vec::from_iter(items.iter().filter(|it| !it.is_in(&self.peers[peer].accepted)).cloned());
            if !lacking.is_empty() {
                self.send(peer, Message::Push(lacking));
            }
        }
    }

    /// The servers at other sites that this one sends to.
    fn opposites(&self) -> Vec<usize> {
        // One that is catching up sends nothing, but is sent to: it may have no neighbour that is further on.
        let is_at_work = |&server: &usize| {
            server == self.config.me
                || self.is_linked(server) && (self.config.is_far(server) || self.peers[server].is_member())
        };
        let roster = &self.config.roster;
        let at = |site| roster.present().filter(move |&it| roster.seats[it].site == site).filter(is_at_work);
        let own = self.config.site();
        let (place, near) = (at(own).take_while(|&it| it != self.config.me).count(), at(own).count());
        let mut opposites = Vec::new();
        for site in (0..roster.sites.len()).filter(|&site| site != own) {
            let far = at(site).count();
            opposites.extend(
                at(site).enumerate().filter(|&(other, _)| pairs(place, near, other, far)).map(|it| it.1),
            );
        }
        opposites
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
