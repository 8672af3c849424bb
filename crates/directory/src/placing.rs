//! Choosing a machine for a server: the one that will have most of its memory and processor left.

use std::collections::BTreeMap;

use crate::health::Health;
use crate::{Directory, Layout, Usage};

/// The least that a server counts for, so that idle ones are spread too.
const SMALLEST: Usage = Usage { memory_mib: 64, millicores: 20 };
const WHOLE: u64 = 1_000_000;

/// What each machine carries, with the servers that are on their way to it.
pub(crate) struct Loads<'a> {
    directory: &'a Directory,
    health: &'a Health,
    carried: BTreeMap<&'a str, Usage>,
}

impl Usage {
    fn combine(self, other: Self, with: fn(u32, u32) -> u32) -> Self {
        Self {
            memory_mib: with(self.memory_mib, other.memory_mib),
            millicores: with(self.millicores, other.millicores),
        }
    }

    /// Both together.
    pub fn plus(self, other: Self) -> Self {
        self.combine(other, u32::saturating_add)
    }
}

impl<'a> Loads<'a> {
    pub fn new(directory: &'a Directory, health: &'a Health) -> Self {
        let mut loads = Self { directory, health, carried: BTreeMap::new() };
        for (id, layout) in &directory.layouts {
            let need = loads.need(id, layout);
            layout.machines().into_iter().for_each(|machine| loads.add(machine, need));
        }
        loads
    }

    /// Each server of a layout counts for as much as its busiest, since it may have to take over from that.
    pub fn need(&self, id: &str, layout: &Layout) -> Usage {
        let reported = layout.machines().into_iter().filter_map(|it| self.health.report(it)?.servers.get(id));
        reported.fold(SMALLEST, |most, usage| most.combine(*usage, u32::max))
    }

    pub fn add(&mut self, machine: &'a str, need: Usage) {
        let carried = self.carried.entry(machine).or_default();
        *carried = carried.plus(need);
    }

    /// The working machines of a site, the best first. Those whose memory would not do come after the rest, and suspects last.
    pub fn ranked(&self, site: &'a str, need: Usage) -> Vec<&'a str> {
        let mut machines = Vec::from_iter(self.directory.working_at(site));
        machines.sort_by_cached_key(|machine| {
            let after = self.carried.get(machine).map_or(need, |it| it.plus(need));
            let report = self.health.report(machine);
            let capacity = report.map_or(SMALLEST, |it| it.capacity);
            let share = |part: u32, all: u32| WHOLE * u64::from(part) / u64::from(all.max(1));
            let memory = share(after.memory_mib, capacity.memory_mib);
            (report.is_none(), memory > WHOLE, memory + share(after.millicores, capacity.millicores))
        });
        machines
    }
}
