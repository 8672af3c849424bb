//! Who the clients are, and when they join, go offline and come back.
//!
//! Clients are numbered: those at desks, who are always online, then laptops, those away, and late joiners.
//! Every client that is open from the start has a line at time 0, so a player knows them all before it starts.

use std::collections::{BTreeSet, VecDeque};

use rand::Rng;

use super::{Options, SECOND_US};

/// Nobody edits a layout that is still opening, so a joiner's first edit comes this long after its `join`.
const OPENING_US: u64 = 10 * SECOND_US;

pub(super) struct People {
    pub desks: u32,
    sites: u32,
    /// The first client after the laptops, and the first joiner.
    away: (u32, u32),
    /// Clients below this have opened the layout.
    open: u32,
    /// When each of the next clients starts work.
    opening: VecDeque<u64>,
    offline_us: u64,
    end_us: u64,
    dragging_until_us: Vec<u64>,
    changes: BTreeSet<(u64, u32, &'static str)>,
}

impl People {
    pub fn new(options: &Options) -> People {
        let first_joiner = options.clients - options.joiners;
        let first_away = first_joiner - options.away;
        let desks = first_away - options.laptops;
        let (end_us, offline_us) = (options.seconds * SECOND_US, options.offline_seconds * SECOND_US);
        let spread_us = |index: u32, of: u32| options.spread_seconds * SECOND_US * index as u64 / of as u64;
        let mut changes: BTreeSet<_> = (0..first_away).map(|client| (0, client, "online")).collect();
        for index in 0..options.laptops {
            let at_us = (offline_us / 2).min(end_us / 12) + spread_us(index, options.laptops);
            changes.extend((at_us < end_us).then_some((at_us, desks + index, "offline")));
        }
        changes.extend((first_away..first_joiner).map(|client| (0, client, "offline")));
        for index in 0..options.joiners {
            let at_us = (end_us / 3 + spread_us(index, options.joiners)).min(end_us);
            changes.insert((at_us, first_joiner + index, "join"));
        }
        People {
            desks,
            sites: options.sites,
            away: (first_away, first_joiner),
            open: first_joiner,
            opening: VecDeque::new(),
            offline_us,
            end_us,
            dragging_until_us: vec![0; options.clients as usize],
            changes,
        }
    }

    /// The next `join`, `offline` or `online` up to a time. Everyone is online at the end.
    pub fn next_change(&mut self, until_us: u64) -> Option<(u64, u32, &'static str)> {
        self.changes.first().filter(|change| change.0 <= until_us)?;
        let (at_us, client, op) = self.changes.pop_first()?;
        let next_us =
            if client < self.away.0 { (at_us + self.offline_us).min(self.end_us) } else { self.end_us };
        if op == "join" {
            self.opening.push_back(at_us + OPENING_US.min(self.end_us / 6));
        } else if op == "offline" {
            self.changes.insert((next_us, client, "online"));
        } else if at_us > 0 && next_us < self.end_us {
            self.changes.insert((next_us, client, "offline"));
        }
        Some((at_us, client, op))
    }

    /// Any client that has the layout open, if possible one that is not dragging, to be busy until a time.
    pub fn anyone(&mut self, random: &mut impl Rng, now_us: u64, until_us: u64) -> u32 {
        while self.opening.pop_front_if(|ready_us| *ready_us <= now_us).is_some() {
            self.open += 1;
        }
        let mut client = 0;
        for _ in 0..8 {
            client = random.random_range(0..self.open);
            // Those who are away do a tenth of the work of the others.
            let passes = (self.away.0..self.away.1).contains(&client) && random.random_ratio(9, 10);
            if !passes && self.dragging_until_us[client as usize] <= now_us {
                break;
            }
        }
        self.dragging_until_us[client as usize] = until_us;
        client
    }

    /// A client at a desk of site `turn mod sites`, or of any site if that has none.
    pub fn at_site(&self, random: &mut impl Rng, turn: u32) -> u32 {
        let site = turn % self.sites.min(self.desks);
        site + self.sites * random.random_range(0..(self.desks - site).div_ceil(self.sites))
    }
}
