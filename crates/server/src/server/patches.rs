//! Catching up by a patch, which costs what has changed and not how long the absence was.
//!
//! ```text
//! behind: live lane states the base, and asks           merges, and passes it to its site and its copies
//! ahead:                               live lane makes it
//! ```
//!
//! - A patch is merged only where all of its base is visible, and once the [files](crate::safe) of its deposits are here.
//! - A site's servers merge the same patch at nearly the same time, so none waits for another before it can save,
//!   and a copy that moves between them is not sent a second.
//! - Copies hear nothing more until a majority of the site has the patch on disk, as for any item. One that is sent
//!   away meanwhile hears only why.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use loft_wire::Vector;

use super::Server;
use crate::fetch::Purpose;
use crate::item::{BySource, Item};
use crate::message::Message;
use crate::safe::Offer;
use crate::stored::Patch;
use crate::workers::LiveTask;
use crate::{Action, CopyId, Notice};

/// What copies would have been sent since a patch was merged.
#[derive(Default)]
pub(super) struct Embargo {
    patched: Vector,
    frames: BTreeMap<CopyId, Vec<Bytes>>,
}

impl Server {
    /// Keeps back the actions for copies while there is an embargo, and gives them out when it ends.
    pub(super) fn apply_embargo(&mut self) {
        let Some(mut embargo) = self.embargo.take() else { return };
        let cx = &mut self.cx;
        let is_for_copy = |action: &mut Action| matches!(action, Action::ToCopy { copy, .. } | Action::Close(copy) if !self.copies.is_depositor(*copy));
        for action in Vec::from_iter(cx.actions.extract_if(.., is_for_copy)) {
            match action {
                Action::ToCopy { copy, frame } => embargo.frames.entry(copy).or_default().push(frame),
                Action::Close(copy) => {
                    let cause = embargo.frames.remove(&copy).and_then(|mut frames| frames.pop());
                    cx.actions.extend(
                        cause.map(|frame| Action::ToCopy { copy, frame }).into_iter().chain([action]),
                    );
                }
                _ => unreachable!("it is not for a copy"),
            }
        }
        if !cx.site_holds_all(&embargo.patched) {
            self.embargo = Some(embargo);
            return;
        }
        for (copy, frames) in embargo.frames {
            cx.actions.extend(frames.into_iter().map(|frame| Action::ToCopy { copy, frame }));
        }
    }

    /// Drops what was kept back for a connection that has ended.
    pub(super) fn discard_embargoed(&mut self, copy: CopyId) {
        self.embargo.iter_mut().for_each(|embargo| drop(embargo.frames.remove(&copy)));
    }

    pub(super) fn take_patch(&mut self, from: usize, patch: Arc<Patch>, pending: Vec<Arc<Item>>) {
        let cx = &mut self.cx;
        if cx.is_backlogged() {
            return;
        }
        let is_long =
            |accepted: &Vector| patch.ledger.vector.lead_over(accepted) > self.gaps.most_batches(cx) / 2;
        let accepted = cx.replica.accepted();
        let is_past_log = !accepted.covers(&cx.peers[from].floor) && !accepted.covers(&patch.ledger.vector);
        let is_needed = is_past_log || is_long(accepted);
        if is_needed && cx.replica.visible().covers(&patch.base) {
            let near = cx.linked().filter(|&peer| cx.config.is_near(peer) && !cx.config.is_near(from));
            for peer in near.filter(|&peer| is_long(&cx.peers[peer].accepted)).collect::<Vec<_>>() {
                cx.send(peer, Message::Patch(patch.clone()));
            }
            cx.withdraw(Purpose::Patch);
            self.merge(Offer { from, patch, pending });
        } else if cx.config.is_near(from) {
            cx.replica.offer(&cx.config, pending);
        }
    }

    pub(super) fn poll_waiting_patch(&mut self) {
        self.safe.fetch(&mut self.cx).into_iter().for_each(|offer| self.merge(offer));
    }

    fn merge(&mut self, offer: Offer) {
        let Some(Offer { from, patch, pending }) = self.safe.admit(offer) else { return };
        let cx = &mut self.cx;
        self.embargo.get_or_insert_default().patched.join(&patch.ledger.vector);
        let mut merged = cx.replica.merge(&cx.config, patch);
        cx.actions.extend(merged.overtaken.drain(..).filter_map(|item| cx.config.observation(item)));
        let shown = vec![merged.shown.clone()];
        cx.work(LiveTask::Apply(shown));
        self.with_docket(|docket, cx| docket.show_patch(cx, &merged.shown));
        let cx = &mut self.cx;
        cx.notice(Notice::Merged(from));
        self.copies.show_patch(cx, merged);
        self.is_answered = true;
        if cx.config.is_near(from) {
            cx.replica.offer(&cx.config, pending);
        }
    }
}
