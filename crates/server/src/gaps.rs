//! Noticing that a peer has something that has not arrived, and asking for it.
//!
//! Pushes are only a short cut: this alone would bring every item to every server. A long absence is made
//! up by merging a patch, which costs no more than the layout however long the absence was.

use std::sync::Arc;

use loft_wire::Vector;

use crate::context::Context;
use crate::item::{BySource, Item};
use crate::message::{Message, Purpose};
use crate::request::{Request, WHOLE_LAYOUT};
use crate::workers::LiveTask;

/// How long a server leaves it to each one before it to get a patch from another site, in request timeouts.
const TURN: u64 = 4;
/// A log that has missed this many deadlines in a row does not stand in for a patch.
const MISSES_BEFORE_A_PATCH: u32 = 3;
/// Each window takes a round trip.
const MAX_WINDOWS: u64 = 128;
/// A gap is filled from a log only if the disk budget has this much for each of its edits.
const BUDGET_BYTES_FOR_AN_EDIT: u64 = 1 << 10;

/// What a peer offered at some moment, and this server has lacked ever since.
#[derive(Clone)]
struct Debt {
    run: Option<u64>,
    offer: Vector,
    since_us: u64,
}

#[derive(Default)]
pub(crate) struct Gaps {
    debts: Vec<Option<Debt>>,
    /// Requests to this site and to others are separate, so that a slow link does not delay saving.
    near: Request,
    far: Request,
    patch: Request,
    /// Since when it has needed a patch.
    patch_needed_us: Option<u64>,
    /// How many edits a batch had, if the last answer filled its window. Otherwise 0.
    batch_edits: u64,
    /// How many items that answer had.
    window_items: Option<u64>,
}

impl Gaps {
    /// The most batches that it is quicker to read from a log than to get by a patch. That goes by their edits. A small
    /// disk budget or a nearly full disk lowers it, since a patch spares this server's log.
    pub fn most_batches(&self, cx: &Context) -> u64 {
        let affordable = (cx.config.disk_budget_bytes / BUDGET_BYTES_FOR_AN_EDIT).max(1);
        let most = cx.config.merge_after_batches.min(affordable) / self.batch_edits.max(1);
        let windows = if cx.is_cramped { 1 } else { MAX_WINDOWS };
        self.window_items.map_or(most, |items| most.min(items * windows))
    }

    /// A nearly full disk takes about a segment of the items at most.
    pub fn answered(&mut self, cx: &Context, peer: usize, id: u64, items: &mut Vec<Arc<Item>>) {
        let edits = |item: &Arc<Item>| if let Item::Batch(batch) = &**item { batch.edits.len() } else { 0 };
        let (mut window_bytes, mut size_bytes) = (Purpose::Gap.window_bytes(&cx.config), 0);
        if cx.is_cramped {
            window_bytes = window_bytes.min(cx.config.segment_bytes as usize);
        }
        items.retain(|item| {
            let is_taken = !cx.is_cramped || size_bytes <= window_bytes;
            size_bytes += item.size_bytes();
            is_taken
        });
        let is_full = size_bytes > window_bytes;
        self.batch_edits =
            if is_full { (items.iter().map(edits).sum::<usize>() / items.len()) as u64 } else { 0 };
        self.window_items = is_full.then_some(items.len() as u64);
        self.near.answered(peer, Some(id));
        self.far.answered(peer, Some(id));
    }

    /// Whether something that a peer offers should have arrived by now.
    pub fn has_old_debt(&self, cx: &Context) -> bool {
        let debt = |peer: usize| self.debts.get(peer)?.as_ref();
        cx.linked().filter_map(debt).any(|debt| cx.since(debt.since_us) >= cx.config.gap_us)
    }

    pub fn patch_came(&mut self, peer: usize) {
        self.patch.answered(peer, None);
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let (mut overdue, needed_us) = (self.overdue(cx), self.patch_needed_us.take());
        if overdue.is_empty() || cx.is_backlogged() || cx.awaits_bulk(true) {
            return;
        }
        if cx.site_awaits_bulk() {
            overdue.retain(|&peer| cx.config.is_near(peer));
        }
        let most_batches = self.most_batches(cx);
        let (by_log, by_patch): (Vec<usize>, Vec<usize>) =
            overdue.iter().partition(|&&peer| log_will_do(cx, peer, most_batches));
        let (near, mut far): (Vec<usize>, Vec<usize>) =
            by_log.iter().partition(|&&peer| cx.config.is_near(peer));
        // Another site is spared only what this one is seen to supply.
        far.retain(|&peer| {
            let debt = self.debts[peer].as_ref().map(|debt| &debt.offer);
            let supplies = |&near: &usize| {
                !cx.peers[near].is_hung && debt.is_some_and(|debt| cx.offer_of(near).covers(debt))
            };
            self.near.missed() > 0 || !near.iter().any(supplies)
        });
        for (request, peers) in [(&mut self.near, near), (&mut self.far, far)] {
            if !request.is_open(cx)
                && let Some(peer) = request.choose(cx, peers.into_iter())
            {
                let (id, after) = (request.open(cx, peer, 1), cx.replica.accepted().clone());
                cx.send(peer, Message::Ask { id, purpose: Purpose::Gap, after, upto: None });
            }
        }
        let mut needed = by_patch;
        let are_logs_read = self.near.missed().max(self.far.missed()) < MISSES_BEFORE_A_PATCH;
        needed.retain(|&peer| !(are_logs_read && another_log_will_do(cx, peer, most_batches)));
        self.patch_needed_us = (!needed.is_empty()).then(|| needed_us.unwrap_or(cx.now_us()));
        needed.retain(|&peer| cx.config.is_near(peer) || self.has_turn(cx));
        if !self.patch.is_open(cx)
            && let Some(peer) = self.patch.choose(cx, needed.into_iter())
        {
            self.patch.open(cx, peer, WHOLE_LAYOUT);
            cx.work(LiveTask::Base { peer, vector: cx.replica.visible().clone() });
        }
    }

    /// One patch serves a whole site, and a peer makes them one after another. So a site's servers ask in turn.
    fn has_turn(&self, cx: &Context) -> bool {
        let goes_first = |&other: &usize| other < cx.config.me && cx.config.is_near(other);
        let wait_us = cx.linked().filter(goes_first).count() as u64 * TURN * cx.config.request_timeout_us;
        self.patch_needed_us.is_some_and(|since_us| cx.since(since_us) >= wait_us)
    }

    /// The peers whose debts are old enough not to be on their way, and who have spoken since.
    fn overdue(&mut self, cx: &Context) -> Vec<usize> {
        self.debts.resize(cx.peers.len(), None);
        let accepted = cx.replica.accepted();
        let is_overdue = |&index: &usize| {
            let (peer, debt) = (&cx.peers[index], &mut self.debts[index]);
            debt.take_if(|debt| debt.run != peer.run || accepted.covers(&debt.offer));
            if debt.is_none() && !accepted.covers(cx.offer_of(index)) {
                *debt =
                    Some(Debt { run: peer.run, offer: cx.offer_of(index).clone(), since_us: cx.now_us() });
            }
            // A lost packet holds up one link between sites for a round trip, and the rest of this site is not held up.
            let gap_us = if cx.config.is_near(index) { cx.config.gap_us / 4 } else { cx.config.gap_us };
            debt.as_ref()
                .is_some_and(|debt| cx.since(debt.since_us) >= gap_us && peer.heard_us > debt.since_us)
        };
        cx.linked().filter(is_overdue).collect()
    }
}

/// Whether the peer's log still has what this server lacks, and reading it is quicker than a merge.
fn log_will_do(cx: &Context, peer: usize, most_batches: u64) -> bool {
    let (accepted, peer) = (cx.replica.accepted(), &cx.peers[peer]);
    accepted.covers(&peer.floor) && peer.visible.lead_over(accepted) <= most_batches
}

/// Whether some other peer's log reaches to where this one's starts, and can be read.
fn another_log_will_do(cx: &Context, peer: usize, most_batches: u64) -> bool {
    let floor = &cx.peers[peer].floor;
    !cx.replica.accepted().covers(floor)
        && cx.linked().any(|other| {
            !cx.peers[other].is_hung
                && log_will_do(cx, other, most_batches)
                && cx.offer_of(other).covers(floor)
        })
}
