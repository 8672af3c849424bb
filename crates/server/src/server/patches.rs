//! Catching up by a patch, which costs what has changed and not how long the absence was.
//!
//! ```text
//! behind: live lane states the base, AskPatch           merges, and passes it to its site and its copies
//! ahead:                               live lane makes it, Patch
//! ```
//!
//! - A patch is merged only where all of its base is visible.
//! - A site's servers merge the same patch at nearly the same time, so none waits for another before it can save,
//!   and a copy that moves between them is not sent a second.

use std::sync::Arc;

use loft_wire::Vector;

use super::Server;
use crate::Notice;
use crate::item::{BySource, Item};
use crate::message::Message;
use crate::record::Patch;
use crate::workers::LiveTask;

impl Server {
    pub(super) fn take_patch(&mut self, from: usize, patch: Arc<Patch>, pending: Vec<Arc<Item>>) {
        let cx = &mut self.cx;
        self.gaps.patch_came(from);
        if cx.is_backlogged() {
            return;
        }
        let is_long =
            |accepted: &Vector| patch.ledger.vector.lead_over(accepted) > self.gaps.most_batches(cx) / 2;
        let accepted = cx.replica.accepted();
        let is_past_log = !accepted.covers(&cx.peers[from].floor) && !accepted.covers(&patch.ledger.vector);
        let is_needed = is_past_log || is_long(accepted);
        if is_needed && cx.replica.visible().covers(&patch.base) {
            let near = cx.reachable().filter(|&peer| cx.config.is_near(peer) && !cx.config.is_near(from));
            for peer in near.filter(|&peer| is_long(&cx.peers[peer].accepted)).collect::<Vec<_>>() {
                cx.send(peer, Message::Patch { patch: patch.clone(), pending: Vec::new() });
            }
            let merged = cx.replica.merge(&cx.config, patch);
            let shown = vec![merged.shown.clone()];
            self.office.iter_mut().for_each(|office| office.docket.show(&shown));
            cx.work(LiveTask::Apply(shown));
            cx.notice(Notice::Merged(from));
            self.copies.show_patch(cx, merged);
            self.is_answered = true;
        }
        if cx.config.is_near(from) {
            cx.replica.offer(&cx.config, pending);
        }
    }
}
