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
//! - Copies hear nothing more until a majority of the site has the patch on disk, as for any item. But they are kept
//!   waiting for one silence at most.

use std::sync::Arc;

use loft_wire::Vector;

use super::Server;
use crate::item::{BySource, Item};
use crate::message::Message;
use crate::record::Patch;
use crate::workers::LiveTask;
use crate::{Action, Notice};

/// What copies would have been sent since a patch was merged.
pub(super) struct Embargo {
    patched: Vector,
    since_us: u64,
    actions: Vec<Action>,
}

impl Server {
    /// Keeps back the actions for copies while there is an embargo, and gives them out when it ends.
    pub(super) fn apply_embargo(&mut self) {
        let Some(mut embargo) = self.embargo.take() else { return };
        let cx = &mut self.cx;
        let is_for_copy = |action: &mut Action| matches!(action, Action::ToCopy { .. } | Action::Close(_));
        embargo.actions.extend(cx.actions.extract_if(.., is_for_copy));
        let holds = |server| cx.held_by(server).is_some_and(|held| held.covers(&embargo.patched));
        let is_held = cx.majority_at(cx.config.site(), |server| holds(server).into()) > 0;
        if is_held || cx.since(embargo.since_us) >= cx.config.silence_us {
            cx.actions.append(&mut embargo.actions);
        } else if self.failure.is_some() {
            cx.actions.extend(embargo.actions.into_iter().filter(|it| matches!(it, Action::Close(_))));
        } else {
            self.embargo = Some(embargo);
        }
    }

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
            let (since_us, actions) =
                self.embargo.take().map_or((cx.now_us(), Vec::new()), |it| (it.since_us, it.actions));
            let embargo = Embargo { patched: patch.ledger.vector.clone(), since_us, actions };
            self.embargo = cx.is_member().then_some(embargo);
            let merged = cx.replica.merge(&cx.config, patch);
            let shown = vec![merged.shown.clone()];
            self.office.iter_mut().for_each(|office| office.docket.show_patch(&merged.shown));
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
