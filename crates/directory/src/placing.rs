//! Choosing a machine for a server: the one that will have most of its memory and processor left.

use std::collections::BTreeMap;

use loft_roster::machine_of;

use crate::health::Health;
use crate::{Directory, Layout, Usage};

/// In choosing a machine, each server counts for this much more than it takes, so that resting ones are spread too.
const SMALLEST: Usage = Usage { memory_mib: 64, millicores: 20 };
const RELAY: Usage = Usage { memory_mib: 128, millicores: 300 };
/// The unit of shares.
pub(crate) const PERCENT: u64 = 10_000;
const WHOLE: u64 = 100 * PERCENT;
/// A server leaves an overloaded machine only for one that it would fill no further than this.
const AMPLE: u64 = 70 * PERCENT;
/// It is not worth moving one that takes less.
const TRIFLE: u64 = 3 * PERCENT;

/// What each machine carries, with the servers that are on their way to it.
pub(crate) struct Loads<'a> {
    directory: &'a Directory,
    health: &'a Health,
    carried: BTreeMap<&'a str, Usage>,
    /// How many servers that is.
    counts: BTreeMap<&'a str, u32>,
}

impl Usage {
    fn combine(self, other: Self, with: fn(u32, u32) -> u32) -> Self {
        Self {
            memory_mib: with(self.memory_mib, other.memory_mib),
            millicores: with(self.millicores, other.millicores),
        }
    }

    /// Of memory, and of processor.
    pub(crate) fn shares_of(self, all: Self) -> [u64; 2] {
        let share = |part: u32, all: u32| WHOLE * u64::from(part) / u64::from(all.max(1));
        [share(self.memory_mib, all.memory_mib), share(self.millicores, all.millicores)]
    }

    /// Both together.
    pub fn plus(self, other: Self) -> Self {
        self.combine(other, u32::saturating_add)
    }
}

impl<'a> Loads<'a> {
    pub fn new(directory: &'a Directory, health: &'a Health) -> Self {
        let mut loads = Self { directory, health, carried: BTreeMap::new(), counts: BTreeMap::new() };
        for (id, layout) in &directory.layouts {
            let need = loads.need(id, layout);
            layout.machines().into_iter().for_each(|machine| loads.add(machine, need));
            for relay in layout.placement().into_iter().flat_map(|it| it.roster.placed_relays()) {
                let machine = machine_of(&relay.name);
                let reported = health.report(machine).and_then(|it| it.servers.get(id));
                loads.carry(machine, reported.map_or(RELAY, |it| it.combine(RELAY, u32::max)));
            }
        }
        loads
    }

    /// Each server of a layout counts for as much as its busiest, since it may have to take over from that.
    pub fn need(&self, id: &str, layout: &Layout) -> Usage {
        let reported = layout.machines().into_iter().filter_map(|it| self.health.report(it)?.servers.get(id));
        reported.fold(Usage::default(), |most, usage| most.combine(*usage, u32::max))
    }

    pub fn add(&mut self, machine: &'a str, need: Usage) {
        *self.counts.entry(machine).or_default() += 1;
        self.carry(machine, need);
    }

    pub fn add_relay(&mut self, machine: &'a str) {
        self.carry(machine, RELAY);
    }

    /// The working machines of a site that can take one, the least busy first.
    pub fn with_room_for_a_relay(&self, site: &'a str) -> Vec<&'a str> {
        let mut machines = self.ranked(site, RELAY);
        machines.retain(|it| {
            self.health.is_fit(it)
                && !self.health.has_failed_lately(it)
                && self.shares(it, RELAY).iter().all(|&it| it <= WHOLE)
        });
        machines.sort_by_cached_key(|machine| self.shares(machine, RELAY)[1]);
        machines
    }

    /// The parts of a machine's memory and of its processor that would be taken, with this much more.
    fn shares(&self, machine: &str, more: Usage) -> [u64; 2] {
        let after = self.carried.get(machine).map_or(more, |it| it.plus(more));
        after.shares_of(self.health.report(machine).map_or(SMALLEST, |it| it.capacity))
    }

    pub fn has_ample_room(&self, machine: &str, need: Usage) -> bool {
        self.health.is_fit(machine) && self.shares(machine, need).iter().all(|&share| share <= AMPLE)
    }

    /// The layout whose server should leave an overloaded machine: the largest that another machine has room for.
    pub fn relief_for(&self, machine: &str) -> Option<&'a str> {
        let (report, site) = (self.health.report(machine)?, &self.directory.machines.get(machine)?.site);
        let scarce = report.overloads().iter().position(|&is_overloaded| is_overloaded)?;
        let can_move = |id: &str, layout: &Layout| {
            let (used, need) = (layout.machines(), self.need(id, layout));
            used.contains(&machine)
                && self
                    .directory
                    .working_at(site)
                    .any(|it| !used.contains(&it) && self.has_ample_room(it, need))
        };
        let shares =
            report.servers.iter().map(|(id, usage)| (usage.shares_of(report.capacity)[scarce], id.as_str()));
        let movable = shares.filter(|&(share, id)| {
            share > TRIFLE && self.directory.layouts.get(id).is_some_and(|it| can_move(id, it))
        });
        movable.max().map(|(_, id)| id)
    }

    fn carry(&mut self, machine: &'a str, need: Usage) {
        let carried = self.carried.entry(machine).or_default();
        *carried = carried.plus(need);
    }

    /// The working machines of a site, the best first. Those whose memory would not do come after the rest, then those that have failed, and suspects last.
    pub fn ranked(&self, site: &'a str, need: Usage) -> Vec<&'a str> {
        let mut machines = Vec::from_iter(self.directory.working_at(site));
        machines.sort_by_cached_key(|machine| {
            let count = 1 + self.counts.get(machine).unwrap_or(&0);
            let margin =
                Usage { memory_mib: count * SMALLEST.memory_mib, millicores: count * SMALLEST.millicores };
            let taken: u64 = self.shares(machine, need.plus(margin)).iter().sum();
            (
                self.health.report(machine).is_none(),
                self.health.has_failed_lately(machine),
                self.shares(machine, need)[0] > WHOLE,
                taken,
            )
        });
        machines
    }
}
