//! Noticing that a peer has something that has not arrived, and asking for it.
//!
//! Pushes are only a short cut: this alone would bring every item to every server. A long absence is made
//! up by merging a patch, which costs no more than the layout however long the absence was.

use std::sync::Arc;

use loft_wire::Vector;

use crate::context::Context;
use crate::fetch::{Choice, Purpose, Want};
use crate::holes::Holes;
use crate::item::{BySource, Item};
use crate::workers::LiveTask;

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
    pub fn answered(&mut self, cx: &Context, items: &mut Vec<Arc<Item>>) {
        let edits = |item: &Arc<Item>| if let Item::Batch(batch) = &**item { batch.edits.len() } else { 0 };
        let (mut window_bytes, mut size_bytes) = (cx.config.gap_window_bytes(), 0);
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
    }

    /// Whether something that a peer offers should have arrived by now.
    pub fn has_old_debt(&self, cx: &Context) -> bool {
        let debt = |peer: usize| self.debts.get(peer)?.as_ref();
        cx.linked().filter_map(debt).map(|debt| cx.since(debt.since_us)).max() >= Some(cx.far_gap_us())
    }

    pub fn poll(&mut self, cx: &mut Context, has_waiting_patch: bool) {
        let overdue = self.overdue(cx);
        if overdue.is_empty() || cx.is_backlogged() {
            return;
        }
        let most_batches = self.most_batches(cx);
        let (by_log, by_patch): (Vec<usize>, Vec<usize>) =
            overdue.iter().partition(|&&peer| log_will_do(cx, peer, most_batches));
        let (near, mut far): (Vec<usize>, Vec<usize>) =
            by_log.iter().partition(|&&peer| cx.config.is_near(peer));
        // Another site is spared only what this one is seen to supply.
        far.retain(|&peer| {
            let supplies =
                |&near: &usize| !cx.peers[near].is_hung && cx.offer_of(near).covers(self.owed_by(peer));
            cx.missed(Purpose::NearGap) > 0 || !near.iter().any(supplies)
        });
        let far_purpose = far_purpose(cx, &mut far);
        for (purpose, mut peers) in [(Purpose::NearGap, near), (far_purpose, far)] {
            if peers.is_empty() || cx.awaits(purpose) {
                continue;
            }
            let early = cx.replica.early();
            peers.retain(|&peer| !is_arriving(cx, peer, self.owed_by(peer), &early));
            if let Choice::Peer(peer) = cx.choose(purpose, &peers) {
                cx.ask(purpose, peer, want(cx, peer, self.owed_by(peer), early));
            }
        }
        let mut needed = by_patch;
        let are_logs_read =
            cx.missed(Purpose::NearGap).max(cx.missed(Purpose::FarGap)) < MISSES_BEFORE_A_PATCH;
        needed.retain(|&peer| !(are_logs_read && another_log_will_do(cx, peer, most_batches)));
        if !cx.awaits(Purpose::Patch)
            && !cx.is_patch_arriving()
            && !has_waiting_patch
            && let Choice::Peer(peer) = cx.choose(Purpose::Patch, &needed)
        {
            let ticket = cx.open(Purpose::Patch, peer);
            cx.work(LiveTask::Base { peer, ticket, vector: cx.replica.visible().clone() });
        }
    }

    fn owed_by(&self, peer: usize) -> &Vector {
        &self.debts[peer].as_ref().expect("an overdue peer has a debt").offer
    }

    /// The peers whose debts are old enough not to be on their way, and who have spoken since.
    fn overdue(&mut self, cx: &Context) -> Vec<usize> {
        self.debts.resize(cx.peers.len(), None);
        let (accepted, far_gap_us) = (cx.replica.accepted(), cx.far_gap_us());
        let is_overdue = |&index: &usize| {
            let (peer, debt) = (&cx.peers[index], &mut self.debts[index]);
            debt.take_if(|debt| debt.run != peer.run || accepted.covers(&debt.offer));
            if debt.is_none() && !accepted.covers(cx.offer_of(index)) {
                *debt =
                    Some(Debt { run: peer.run, offer: cx.offer_of(index).clone(), since_us: cx.now_us() });
            }
            // A lost packet holds up one link between sites for a round trip, and the rest of this site is not held up.
            let gap_us = if cx.config.is_near(index) { cx.config.gap_us / 4 } else { far_gap_us };
            debt.as_ref()
                .is_some_and(|debt| cx.since(debt.since_us) >= gap_us && peer.heard_us > debt.since_us)
        };
        cx.linked().filter(is_overdue).collect()
    }
}

/// The purpose for which to ask another site. While a full line brings one answer, a third site may be asked for the rest.
/// Only those of `peers` that may be asked are left.
fn far_purpose(cx: &Context, peers: &mut Vec<usize>) -> Purpose {
    let (open, free) = match cx.awaits(Purpose::OtherFarGap) {
        true => (Purpose::OtherFarGap, Purpose::FarGap),
        false if cx.awaits(Purpose::FarGap) => (Purpose::FarGap, Purpose::OtherFarGap),
        false => return Purpose::FarGap,
    };
    // The second answer may have to wait in memory for the first.
    let may_ask = cx.is_answering(open) && cx.replica.early_bytes() < cx.config.early_bytes / 2;
    let slow = cx.asked(open).filter(|&peer| may_ask && cx.is_line_full(peer));
    let site = |server: usize| cx.config.roster.seats[server].site;
    peers.retain(|&peer| slow.is_some_and(|slow| site(slow) != site(peer)));
    free
}

/// Whether the transfers on their way here will pay a debt.
fn is_arriving(cx: &Context, peer: usize, owed: &Vector, early: &Holes) -> bool {
    let (mut rest, arriving) = (Holes::default(), || cx.arriving(cx.config.is_near(peer)));
    rest.add(cx.replica.accepted(), owed);
    let is_awaited = arriving().any(|items| items.meets(&rest));
    arriving().chain([early]).flat_map(Holes::stretches).for_each(|stretch| rest.fill(stretch));
    is_awaited && rest.is_empty()
}

/// What a peer offers, and any later items that have been overtaken or that no push will bring, but for what has come or is
/// arriving. While pushes may be queued, only what is owed is overdue.
fn want(cx: &Context, peer: usize, owed: &Vector, mut had: Holes) -> Want {
    let (after, mut upto) = (cx.replica.accepted().clone(), owed.clone());
    if !cx.linked().any(|other| cx.peers[other].lateness_us > cx.config.request_timeout_us) {
        upto.join(cx.offer_of(peer));
    }
    had.stretches().for_each(|early| upto.raise(early.source, early.after));
    let site_of = |server: usize| cx.config.roster.seats.get(server).map(|seat| seat.site);
    for at in owed.beyond(&after).iter() {
        if !cx.linked().any(|other| site_of(other) == site_of(at.stream.server.into())) {
            upto.advance(at.stream, at.seq + cx.config.gap_window_bytes() as u64);
        }
    }
    cx.arriving(cx.config.is_near(peer)).flat_map(Holes::stretches).for_each(|stretch| had.insert(stretch));
    let ledger = cx.replica.ledger();
    // The peer expands both, by the seals that it has. Those may be fewer.
    let (upto, mut short) = (upto.beyond(&after), ledger.compact(&after));
    short.join(&after.at_those_of(&upto));
    Want::Items { after: short, upto, had }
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
