//! How a follower finds that an entry is committed, half a round trip before its leader could tell it.
//!
//! Every server tells the others how far it holds the log of its present term, and each counts as the leader does:
//! - Only an entry of the teller's own term counts. A majority may hold an older one, and it may still be overwritten.
//! - What an older incarnation said is forgotten, and a server that is still asking says and counts nothing.

use raft::StateRole;

use super::{Consensus, Phase};
use crate::log::EntryId;
use crate::message::Body;

impl Consensus {
    pub(super) fn note_holder(&mut self, server: usize, last: EntryId) {
        if self.phase != Phase::Asking {
            self.holders[server] = self.holders[server].max(last);
        }
    }

    pub(super) fn count_holders(&mut self) {
        let (me, own) = (self.me, self.replica.last_on_disk());
        if self.phase == Phase::Asking || own.term != self.term() {
            return;
        }
        if own > self.holders[me] {
            self.holders[me] = own;
            let leader = self.leader();
            for peer in (0..self.sites.len()).filter(|&peer| peer != me && Some(peer) != leader) {
                self.replica.send_now(peer, Body::Holds(own));
            }
        }
        if self.replica.role() != StateRole::Leader {
            let in_term = self.holders.iter().filter(|held| held.term == own.term);
            let mut indexes: Vec<u64> = in_term.map(|held| held.index.min(own.index)).collect();
            indexes.sort_unstable();
            if let Some(&index) = indexes.iter().rev().nth(self.sites.len() / 2) {
                self.replica.commit(EntryId { index, ..own });
            }
        }
    }
}
