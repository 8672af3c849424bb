//! Choosing a machine for a server: one in a rack apart from its peers, and of those the one that will have most of its memory and processor left.

use std::collections::BTreeMap;

use loft_roster::{Seat, Stage, machine_of};

use crate::health::Health;
use crate::{Directory, Layout, Usage};

/// In choosing a machine, each server counts for this much more than it takes, so that resting ones are spread too.
const SMALLEST: Usage = Usage { memory_mib: 64, millicores: 20 };
pub(crate) const RELAY: Usage = Usage { memory_mib: 128, millicores: 300 };
/// The unit of shares.
pub(crate) const PERCENT: u64 = 10_000;
const WHOLE: u64 = 100 * PERCENT;
/// A server leaves a machine only if more than this is taken of its memory, or else of its processor.
const BUSY: [u64; 2] = [FULL, 30 * PERCENT];
pub(crate) const FULL: u64 = 85 * PERCENT;
/// The machine that gets it must be less busy by this much even then, so that none goes to and fro.
const MARGIN: u64 = 10 * PERCENT;
/// So it must be by one part in this many. While measurements stay within a tenth of what layouts need, each move then lowers
/// the sum of the squares of the machines' true loads, and so levelling ends.
const DOUBT: u64 = 4;
/// It is not worth moving one that takes less.
const TRIFLE: u64 = 3 * PERCENT;

/// What each machine carries, with the servers that are on their way to it.
pub(crate) struct Loads<'a> {
    directory: &'a Directory,
    health: &'a Health,
    carried: BTreeMap<&'a str, Usage>,
    /// How many servers that is.
    counts: BTreeMap<&'a str, u32>,
    /// By machine, the [layout](Self::relief_for) whose server is due to leave it.
    pub reliefs: BTreeMap<&'a str, &'a str>,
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
        let mut loads = Self {
            directory,
            health,
            carried: BTreeMap::new(),
            counts: BTreeMap::new(),
            reliefs: BTreeMap::new(),
        };
        for (id, layout) in &directory.layouts {
            let need = loads.need(id, layout);
            layout.machines().into_iter().for_each(|machine| loads.add(machine, need));
            for seat in layout
                .placement()
                .into_iter()
                .flat_map(|it| &it.roster.seats)
                .filter(|it| it.stage == Stage::Leaving)
            {
                loads.release(machine_of(&seat.name), need);
            }
            let relays = layout.placement().into_iter().flat_map(|it| it.roster.placed_relays());
            let machines = Vec::from_iter(relays.map(|relay| machine_of(&relay.name)));
            let need = loads.need_on(id, &machines).combine(RELAY, u32::max);
            machines.into_iter().for_each(|machine| loads.carry(machine, need));
        }
        loads
    }

    /// What each server of a layout counts for.
    pub fn need(&self, id: &str, layout: &Layout) -> Usage {
        self.need_on(id, &layout.machines())
    }

    /// The most memory of any of these nodes, since another may have to take over from that, and their median of processor time.
    /// One on a slow machine, or one that is catching up after a move, says nothing of what the layout needs.
    fn need_on(&self, id: &str, machines: &[&str]) -> Usage {
        let mut reported =
            Vec::from_iter(machines.iter().filter_map(|it| self.health.report(it)?.servers.get(id)));
        reported.sort_unstable_by_key(|it| it.millicores);
        Usage {
            memory_mib: reported.iter().map(|it| it.memory_mib).max().unwrap_or(0),
            millicores: reported.get(reported.len().saturating_sub(1) / 2).map_or(0, |it| it.millicores),
        }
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
        self.prefer_idle(&mut machines, RELAY);
        machines
    }

    /// The parts of a machine's memory and of its processor that would be taken, with this much more.
    fn shares(&self, machine: &str, more: Usage) -> [u64; 2] {
        let after = self.carried.get(machine).map_or(more, |it| it.plus(more));
        after.shares_of(self.health.report(machine).map_or(SMALLEST, |it| it.capacity))
    }

    /// Takes off a server that is leaving.
    pub fn release(&mut self, machine: &str, need: Usage) {
        self.carried.get_mut(machine).into_iter().for_each(|it| *it = it.combine(need, u32::saturating_sub));
    }

    /// Whether a machine reports, has not failed lately, and has the memory for one more server.
    pub fn is_sound(&self, machine: &str, need: Usage) -> bool {
        self.health.report(machine).is_some()
            && !self.health.has_failed_lately(machine)
            && self.shares(machine, need)[0] <= FULL
    }

    /// Up to so many of these ranked machines. Each is the first sound one whose rack has the fewest peers, with those before it.
    pub fn apart(&self, mut ranked: Vec<&'a str>, peers: &[&str], count: usize, need: Usage) -> Vec<&'a str> {
        let mut peers = peers.to_vec();
        let next = |_| self.take_apart(&mut ranked, &peers, need).inspect(|it| peers.push(it));
        (0..count).map_while(next).collect()
    }

    /// Whether a machine is fit to take a relay that need not move.
    pub fn can_take_relay(&self, machine: &str) -> bool {
        self.health.report(machine).is_some() && self.is_sound(machine, RELAY)
    }

    fn take_apart(&self, ranked: &mut Vec<&'a str>, peers: &[&str], need: Usage) -> Option<&'a str> {
        let rank = |it: &str| {
            (self.health.report(it).is_none(), !self.is_sound(it, need), self.directory.rack_mates(it, peers))
        };
        (0..ranked.len()).min_by_key(|&at| rank(ranked[at])).map(|at| ranked.remove(at))
    }

    /// By how much moving a node would lower the busier of two machines, if that is worth a move.
    pub fn gain(&self, from: &str, to: &str, need: Usage) -> Option<u64> {
        let (before, after) = (self.shares(from, Usage::default()), self.shares(to, need));
        let scarce = (0..BUSY.len()).find(|&it| before[it] > BUSY[it])?;
        let own = need.shares_of(self.health.report(from)?.capacity)[scarce];
        let is_sound = self.health.is_fit(to) && !self.health.has_failed_lately(to);
        (is_sound
            && own > TRIFLE
            && after[scarce] + MARGIN.max(after[scarce] / DOUBT) < before[scarce]
            && after[0] + MARGIN < FULL)
            .then(|| own.min(before[scarce] - after[scarce]))
    }

    /// The layout whose server it would do most good to move off a machine. One that is only awake for a moment stays, and so
    /// do relays, whose copies would have to move too.
    pub fn relief_for(&self, machine: &str) -> Option<&'a str> {
        let (report, site) = (self.health.report(machine)?, &self.directory.machines.get(machine)?.site);
        let gains = report.servers.keys().filter_map(|id| {
            let (layout, roster) = (self.directory.layouts.get(id)?, self.directory.roster(id)?);
            let used = layout.machines();
            let stays = |seat: &&Seat| seat.stage == Stage::Serving && machine_of(&seat.name) == machine;
            let seat = roster.seats.iter().find(stays).filter(|_| self.health.is_in_work(id, roster))?;
            let peers = roster.set(seat.site, Stage::is_new).map(|it| machine_of(&roster.seats[it].name));
            let peers = Vec::from_iter(peers.filter(|&it| it != machine));
            let (need, mates) = (self.need(id, layout), |it| self.directory.rack_mates(it, &peers));
            let free = self.directory.working_at(site).filter(|it| {
                !used.contains(it) && roster.relay_on(it).is_none() && mates(it) <= mates(machine)
            });
            Some((free.filter_map(|to| self.gain(machine, to, need)).max()?, id.as_str()))
        });
        gains.max().map(|(_, id)| id)
    }

    /// Puts the least busy first, however many resting servers they have.
    pub fn prefer_idle(&self, machines: &mut [&str], need: Usage) {
        machines.sort_by_cached_key(|machine| {
            let [memory, processor] = self.shares(machine, need);
            (self.health.has_failed_lately(machine), memory > FULL, processor / TRIFLE)
        });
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
