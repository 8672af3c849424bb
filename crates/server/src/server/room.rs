//! When a server that is short of room stops logging, so that its disk can take the cut that ends the wait.
//!
//! It sheds items only while no cut could come if it took them. So it never keeps itself waiting.

use super::Server;
use super::phase::Phase;
use crate::context::Context;
use crate::shelf::Room;

/// Whether most of some site are out of reach, or are not witnesses. No cut can come then.
fn is_a_site_awaited(cx: &Context) -> bool {
    cx.members.serving_sites.iter().any(|&site| cx.majority_at(site, |it| cx.reaches_witness(it).into()) == 0)
}

impl Server {
    pub(super) fn tick_room(&mut self) {
        let cx = &mut self.cx;
        // It becomes a witness by taking what its peers had when they first heard of it.
        let is_joining = || matches!(&self.phase, Phase::CatchingUp(join) | Phase::OnProbation(join) if join.is_behind(cx));
        cx.is_full = self.shelf.room == Room::Full && is_a_site_awaited(cx) && !is_joining();
        cx.is_cramped = self.shelf.room >= Room::Cramped;
    }
}
