//! Having pages of inboxes read, for this server's followers and for relays'.
//!
//! A page is read only from a trailing copy that has worked through every ruling which was visible when it was asked for.
//! So a server that is behind, or has yet to take over a copy and its volumes, gives its pages late, and never wrong.

use std::collections::{BTreeMap, BTreeSet};

use loft_record::Inboxes;
use loft_wire::{Bookmark, Growth, Reading};

use crate::CopyId;
use crate::context::Context;
use crate::settlement::Settlement;
use crate::workers::InboxTask;

/// Word of more writers than this would be longer than it is worth.
const MAX_WRITERS: usize = 4096;

#[derive(Default)]
pub(super) struct Readings {
    inboxes: Inboxes,
    end: Bookmark,
    /// Each with the number of rulings that were visible when it came.
    waiting: Vec<(CopyId, Reading, u64)>,
    /// Those whose volumes were dropped while they were being read. They are made again at the next tick.
    outdated: Vec<(CopyId, Reading, u64)>,
    /// How far each relay has been told that the record has come.
    told: BTreeMap<CopyId, Bookmark>,
}

impl Readings {
    pub fn ask(&mut self, cx: &Context, copy: CopyId, reading: Reading) {
        self.waiting.push((copy, reading, cx.replica.visible().rulings));
    }

    pub fn ask_again(&mut self, copy: CopyId, reading: Reading) {
        self.outdated.push((copy, reading, 0));
    }

    /// Takes the trailing copy's inboxes, with the writers whose have changed, and says how the record has grown, if it has.
    pub fn take(&mut self, epoch: u64, inboxes: Inboxes, writers: Option<BTreeSet<u64>>) -> Option<Growth> {
        let upto = inboxes.end(epoch);
        let after = std::mem::replace(&mut self.end, upto);
        self.inboxes = inboxes;
        (after != upto).then(|| Growth { after, upto, writers: writers.filter(|it| it.len() <= MAX_WRITERS) })
    }

    /// What a relay that is live has yet to be told, given the latest growth.
    pub fn news_for(&mut self, relay: CopyId, latest: Option<&Growth>) -> Option<Growth> {
        let after = self.told.insert(relay, self.end).unwrap_or_default();
        let unknown = || Growth { after, upto: self.end, writers: None };
        (after != self.end).then(|| latest.filter(|it| it.after == after).cloned().unwrap_or_else(unknown))
    }

    pub fn tick(&mut self, is_relay: impl Fn(CopyId) -> bool, is_wanted: impl Fn(CopyId, u64) -> bool) {
        self.waiting.append(&mut self.outdated);
        self.told.retain(|&relay, _| is_relay(relay));
        self.waiting.retain(|(copy, reading, _)| is_relay(*copy) || is_wanted(*copy, reading.ticket));
    }

    pub fn poll(&mut self, cx: &mut Context, settlement: &Settlement) {
        if self.waiting.is_empty() || !settlement.is_current(cx) {
            return;
        }
        let (end, done) = (self.end, settlement.place().done.rulings);
        for (copy, reading, _) in
            self.waiting.extract_if(.., |(_, it, rulings)| *rulings <= done && it.least <= end)
        {
            cx.work(InboxTask { copy, reading, epoch: end.epoch, inboxes: self.inboxes.clone() });
        }
    }
}
