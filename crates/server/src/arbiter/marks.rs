//! How far a cut may go, worked out without any wall clock.
//!
//! A server's *mark* is the time of the newest edit that it was showing a grace period ago. Its copies have
//! seen that edit, so all that they have made since is later. Any earlier edit that was not held up for
//! longer than the grace period is among those that the server reports with its mark. Every server keeps
//! track, so that a new arbiter knows which site is away.

use std::collections::{BTreeMap, VecDeque};

use loft_wire::Vector;

use crate::context::Context;

/// A site is behind if its mark is older than this server's was this many grace periods ago. A cut would then keep all that
/// is newer in memory.
const BEHIND_GRACE_PERIODS: u64 = 30;
/// How many of a server's marks wait for their edits. They are a silence apart.
const MAX_AWAITED: usize = 32;

#[derive(Clone, Default)]
struct Tally {
    /// The server's newest mark whose edits are all visible here.
    mark_us: u64,
    /// Newer marks, each with the edits reported with it and when that was. Those may be slow to be saved, or never be.
    awaited: VecDeque<(u64, Vector, u64)>,
}

#[derive(Clone, Copy, Default)]
struct Site {
    mark_us: u64,
    is_behind: bool,
}

#[derive(Default)]
pub(crate) struct Marks {
    /// When the newest visible edit changed, and its time, since this server became a member.
    history: VecDeque<(u64, u64)>,
    /// By server.
    tallies: Vec<Tally>,
    /// The sites that serve, by number.
    sites: BTreeMap<usize, Site>,
    /// The same limit by the peers' marks, since a server that has just caught up cannot tell from its own past.
    least_bound_us: u64,
    /// The earliest deposited edit. A cut that passed it would make it overdue.
    deposited_us: Option<u64>,
    /// The time that copies are told.
    time_us: u64,
}

impl Marks {
    pub fn own_mark_us(&self, cx: &Context) -> u64 {
        if !cx.is_witness {
            return 0;
        }
        let old_enough = self.history.partition_point(|&(at_us, _)| cx.since(at_us) >= cx.config.grace_us);
        old_enough.checked_sub(1).map_or(0, |index| self.history[index].1)
    }

    /// The time that a cut of all that is visible may go up to. `None` while a site must be waited for.
    pub fn bound_us(&self) -> Option<u64> {
        let marks_us = self.sites.values().map(|site| (!site.is_behind).then_some(site.mark_us));
        marks_us.min()?.filter(|it| (self.least_bound_us..self.deposited_us.unwrap_or(u64::MAX)).contains(it))
    }

    /// The earliest time that an edit on its way may have, unless all such are well after the newest here.
    pub fn awaited_us(&self, cx: &Context) -> Option<u64> {
        let latest_us = cx.replica.ledger().latest_us;
        // While the time is behind, new edits count on from the newest.
        let is_behind = self.time_us <= latest_us.saturating_add(cx.config.grace_us);
        self.bound_us().filter(|&bound_us| bound_us < latest_us || is_behind).map(|bound_us| bound_us + 1)
    }

    /// The sites that cuts wait for.
    pub fn behind(&self) -> impl Iterator<Item = usize> {
        self.sites.iter().filter(|(_, site)| site.is_behind).map(|(&index, _)| index)
    }

    pub fn tick(&mut self, cx: &Context, time_us: u64) {
        self.time_us = time_us;
        let oldest_us = self.remember(cx);
        self.deposited_us = cx.replica.ledger().deposits.earliest_us();
        self.tallies.resize(cx.peers.len(), Default::default());
        self.sites.retain(|site, _| cx.members.serving_sites.contains(site));
        cx.members.serving_sites.iter().for_each(|&site| _ = self.sites.entry(site).or_default());
        let own_mark_us = self.own_mark_us(cx);
        for (server, tally) in self.tallies.iter_mut().enumerate() {
            if server == cx.config.me {
                tally.update(cx, own_mark_us, cx.replica.accepted());
            } else {
                tally.update(cx, cx.peers[server].mark_us, &cx.peers[server].accepted);
            }
        }
        let newest_us = cx.reachable().map(|peer| cx.peers[peer].mark_us).max().unwrap_or(0);
        self.least_bound_us = newest_us
            .min(cx.replica.ledger().latest_us)
            .saturating_sub(BEHIND_GRACE_PERIODS * cx.config.grace_us);
        for (&index, site) in &mut self.sites {
            site.mark_us = cx.majority_at(index, |server| self.tallies[server].mark_us);
            // Only a peer's wrong number can be later than every visible edit.
            site.mark_us = site.mark_us.min(cx.replica.ledger().latest_us);
            site.is_behind = site.mark_us < oldest_us;
        }
    }

    /// Extends the history, and returns the edit time at its far end.
    fn remember(&mut self, cx: &Context) -> u64 {
        let latest_us = cx.replica.ledger().latest_us;
        if self.history.back().is_none_or(|&(_, last_us)| last_us < latest_us) {
            self.history.push_back((cx.now_us(), latest_us));
        }
        let span_us = BEHIND_GRACE_PERIODS * cx.config.grace_us;
        while self.history.get(1).is_some_and(|&(at_us, _)| cx.since(at_us) >= span_us) {
            self.history.pop_front();
        }
        self.history[0].1
    }
}

impl Tally {
    fn update(&mut self, cx: &Context, mark_us: u64, accepted: &Vector) {
        let is_due = |&(last_us, _, since_us): &(u64, _, u64)| {
            mark_us > last_us && cx.since(since_us) > cx.config.silence_us
        };
        if mark_us > self.mark_us && self.awaited.back().is_none_or(is_due) {
            self.awaited.drain(..self.awaited.len().saturating_sub(MAX_AWAITED - 1));
            self.awaited.push_back((mark_us, accepted.clone(), cx.now_us()));
        }
        if let Some(index) = self.awaited.iter().rposition(|(_, edits, _)| cx.replica.visible().covers(edits))
        {
            self.mark_us = self.mark_us.max(self.awaited[index].0);
            self.awaited.drain(..=index);
        }
    }
}
