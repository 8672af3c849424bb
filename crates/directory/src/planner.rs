//! The planner places new layouts, and moves servers off machines that are dead or draining.
//!
//! - It runs beside the first layout's arbiter. All that it decides is in the directory before anybody acts on it,
//!   so a new planner needs nothing from the last, and two at once do no harm.
//! - A layout has one move at a time, within a site, to a machine that has none of its servers.
//! - A server is taken for dead only if a majority of its site's servers are on machines that report, and have all
//!   failed to reach its machine for the whole time. A site that is cut off has no such majority.

use std::collections::{BTreeMap, BTreeSet};

use loft_roster::{Request, Roster, Seat, Stage, machine_of};

use crate::health::{Health, is_majority};
use crate::placing::Loads;
use crate::relays::Relays;
use crate::{Directory, Duty, Layout, Life, Move, Placement, Report, Wanted};

/// The most moves under way at one site. A machine receives one server at a time.
pub const MOVES_PER_SITE: usize = 4;
/// Seats are never used again, and with more than these a record might not fit in the register.
const MAX_SEATS_USED: usize = 400;
/// How long a layout that most founders are ready for waits for the rest, which must otherwise copy it from those.
const FOUNDING_GRACE_MS: u64 = 3_000;

/// What to do next about a move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Ask the layout's servers to begin it. They refuse to do so twice.
    Begin(Request),
    /// Ask them to give it up.
    Cancel,
    /// Leave it to them.
    Wait,
}

/// Decides what runs where. Times are from any steady clock.
pub struct Planner {
    started_ms: u64,
    health: Health,
    relays: Relays,
    /// The suspects that each machine is to call.
    calls: BTreeMap<String, BTreeSet<String>>,
    /// The newest roster that a layout's servers have shown, until the directory has it.
    seen: BTreeMap<String, Roster>,
    /// Since when each layout that is being founded could have opened.
    ready_since_ms: BTreeMap<String, u64>,
}

impl Planner {
    /// One that has heard from nobody.
    pub fn new(now_ms: u64) -> Self {
        Self {
            started_ms: now_ms,
            health: Health::default(),
            relays: Relays::default(),
            calls: BTreeMap::new(),
            seen: BTreeMap::new(),
            ready_since_ms: BTreeMap::new(),
        }
    }

    /// Takes a machine's report, and gives the suspects that it is to call before its next.
    pub fn handle_report(&mut self, now_ms: u64, machine: &str, mut report: Report) -> BTreeSet<String> {
        std::mem::take(&mut report.rosters).into_iter().for_each(|(id, roster)| self.see(&id, roster));
        self.health.take(now_ms, machine, report);
        self.calls.get(machine).cloned().unwrap_or_default()
    }

    /// A machine's last report, unless it has fallen silent.
    pub fn report(&self, machine: &str) -> Option<&Report> {
        self.health.report(machine)
    }

    /// Whether a layout's servers should be asked for their roster, and [told what to do](Self::handle_roster).
    pub fn is_steering(&self, id: &str, layout: &Layout) -> bool {
        layout.moving().is_some() || layout.placement().is_some() && self.relays.has_plan(id)
    }

    /// Takes the roster that a server of such a layout has shown, which may be old.
    pub fn handle_roster(&mut self, directory: &Directory, id: &str, roster: Roster) -> Step {
        let Some(placement) = directory.layouts.get(id).and_then(Layout::placement) else {
            return Step::Wait;
        };
        let is_lost = |seat: usize| {
            roster.seats[seat].stage == Stage::Joining
                && self.is_dead(&roster, seat, directory.replace_after_ms)
        };
        let of_move = placement.moving.as_ref().and_then(|moving| match roster.index_of(&moving.to.name) {
            None => Some(Step::Begin(moving.request(&roster))),
            Some(seat) => is_lost(seat).then_some(Step::Cancel),
        });
        let of_relays = self
            .relays
            .request(directory, id, &roster)
            .filter(|_| roster.version == placement.roster.version);
        let step = of_move.or(of_relays.map(Step::Begin)).unwrap_or(Step::Wait);
        self.see(id, roster);
        step
    }

    fn see(&mut self, id: &str, roster: Roster) {
        if self.seen.get(id).is_none_or(|seen| seen.version < roster.version) {
            self.seen.insert(id.into(), roster);
        }
    }

    /// The directory as it should be next. Call it a few times in each interval between reports.
    pub fn poll(&mut self, now_ms: u64, directory: &Directory) -> Directory {
        let interval_ms = directory.report_interval_ms();
        self.health.expire(now_ms, interval_ms);
        self.seen.retain(|id, roster| directory.is_behind(id, roster));
        self.calls = self.calls_for(directory);
        self.ready_since_ms = self.ready_to_open(now_ms, directory);
        // Otherwise the first machines to report would get everything.
        let is_informed = now_ms >= self.started_ms + interval_ms * 3 / 2
            || directory.machines.keys().all(|machine| self.is_heard(machine));
        let (mut next, mut loads) = (directory.clone(), Loads::new(directory, &self.health));
        for ((id, layout), planned) in directory.layouts.iter().zip(next.layouts.values_mut()) {
            let life = match &layout.life {
                Life::Wanted(wanted) if is_informed => self.place(directory, &mut loads, id, wanted),
                Life::Founding(roster, _) => self.open(now_ms, id, roster),
                Life::Placed(placement) => self.follow(id, placement),
                _ => None,
            };
            life.into_iter().for_each(|life| planned.life = life);
        }
        if is_informed {
            for (id, new) in self.moves(directory, &mut loads) {
                if let Some(Layout { life: Life::Placed(placement), .. }) = next.layouts.get_mut(id) {
                    placement.moving = Some(new);
                }
            }
            self.relays.plan(now_ms, directory, &self.health, &mut loads);
        }
        next.put_off_excess(directory);
        next
    }

    fn is_heard(&self, server: &str) -> bool {
        self.health.report(machine_of(server)).is_some()
    }

    fn is_dead(&self, roster: &Roster, seat: usize, for_ms: u64) -> bool {
        let Seat { name, site, .. } = &roster.seats[seat];
        self.health.is_dead(roster, *site, machine_of(name), for_ms)
    }

    fn calls_for(&self, directory: &Directory) -> BTreeMap<String, BTreeSet<String>> {
        let mut calls = BTreeMap::<String, BTreeSet<String>>::new();
        for Placement { roster, .. } in directory.layouts.values().filter_map(Layout::placement) {
            let servers =
                roster.present().map(|it| (&roster.seats[it].name, &roster.sites[roster.seats[it].site]));
            let nodes = servers.clone().chain(roster.placed_relays().map(|it| (&it.name, &it.site)));
            for (suspect, site) in nodes.filter(|(name, _)| !self.is_heard(name)) {
                let witnesses = servers.clone().filter(|it| it.1 == site).map(|(name, _)| name);
                for witness in witnesses.filter(|it| self.is_heard(it)) {
                    calls.entry(machine_of(witness).into()).or_default().insert(machine_of(suspect).into());
                }
            }
        }
        calls
    }

    /// A site with too few machines that report gets some that do not, as long as those are a minority.
    fn place<'a>(
        &self,
        directory: &Directory,
        loads: &mut Loads<'a>,
        id: &str,
        wanted: &'a Wanted,
    ) -> Option<Life> {
        let (need, mut chosen) = (loads.need(id, &directory.layouts[id]), Vec::new());
        for (site, count) in &wanted.sites {
            let ranked = loads.ranked(site, need);
            chosen.extend_from_slice(ranked.get(..*count).filter(|best| self.is_heard(best[count / 2]))?);
        }
        chosen.iter().for_each(|machine| loads.add(machine, need));
        let rank =
            |name: &str| wanted.sites.iter().position(|(site, _)| *site == directory.machines[name].site);
        chosen.sort_by_key(|&name| (rank(name), name));
        let servers = chosen.into_iter().filter_map(|machine| directory.node_on(machine, machine.into()));
        Some(Life::Founding(Roster::founding(servers, []), wanted.source.clone()))
    }

    fn has_founded(&self, machine: &str, id: &str) -> bool {
        self.health.report(machine).is_some_and(|it| it.founded.contains(id))
    }

    fn ready_to_open(&self, now_ms: u64, directory: &Directory) -> BTreeMap<String, u64> {
        let ready = directory.layouts.iter().filter(|(id, layout)| {
            let Life::Founding(roster, _) = &layout.life else { return false };
            let has_founded = |machine: &str| self.has_founded(machine, id);
            roster
                .serving_sites()
                .all(|site| is_majority(roster, roster.set(site, Stage::is_old), has_founded))
        });
        ready.map(|(id, _)| (id.clone(), self.ready_since_ms.get(id).copied().unwrap_or(now_ms))).collect()
    }

    fn open(&self, now_ms: u64, id: &str, roster: &Roster) -> Option<Life> {
        let is_due = now_ms >= self.ready_since_ms.get(id)? + FOUNDING_GRACE_MS
            || roster.seats.iter().all(|seat| self.has_founded(&seat.name, id));
        is_due.then(|| Life::Placed(Placement::new(roster.clone())))
    }

    /// Records a newer roster. A move whose old server has gone by other means can never begin, so it ends too.
    fn follow(&self, id: &str, placement: &Placement) -> Option<Life> {
        let roster = self.seen.get(id).unwrap_or(&placement.roster);
        let has_ended = |moving: &Move| {
            roster.index_of(&moving.to.name).is_some() && !roster.is_changing()
                || roster.index_of(&moving.from).is_some_and(|seat| roster.is_retired(seat))
        };
        let moving = placement.moving.clone().filter(|moving| !has_ended(moving));
        let is_news = self.seen.contains_key(id) || moving != placement.moving;
        is_news.then(|| Life::Placed(Placement { roster: roster.clone(), moving, ..*placement }))
    }

    /// Whether enough of a layout's servers are up for a change at this site to end.
    fn can_change(&self, roster: &Roster, site: usize) -> bool {
        self.health.hears_most(roster, roster.set(site, Stage::is_old))
            && self.health.hears_most(roster, roster.servers(Stage::is_old))
    }

    /// The servers that should move, the dead ones first.
    fn leavers<'a>(&self, directory: &'a Directory) -> Vec<(&'a str, &'a Roster, usize)> {
        let (mut dead, mut drained) = (Vec::new(), Vec::new());
        for (id, layout) in &directory.layouts {
            let Some(Placement { roster, moving: None, .. }) = layout.placement() else { continue };
            for seat in roster.present().filter(|_| roster.seats.len() < MAX_SEATS_USED) {
                let machine = machine_of(&roster.seats[seat].name);
                // A machine that is the first layout's server itself ends with that.
                let is_due = || *id != directory.first || directory.layouts_on(machine).count() == 1;
                if self.is_dead(roster, seat, directory.replace_after_ms) {
                    dead.push((id.as_str(), roster, seat));
                } else if directory.machines.get(machine).is_some_and(|it| it.duty == Duty::Draining)
                    && is_due()
                {
                    drained.push((id.as_str(), roster, seat));
                }
            }
        }
        dead.append(&mut drained);
        dead.retain(|&(_, roster, seat)| {
            !roster.is_changing() && self.can_change(roster, roster.seats[seat].site)
        });
        dead
    }

    fn moves<'a>(&self, directory: &'a Directory, loads: &mut Loads<'a>) -> BTreeMap<&'a str, Move> {
        // The machines of each site that are receiving a server. A move that cannot go on holds up no other.
        let mut receiving = BTreeMap::<&str, Vec<&str>>::new();
        for Placement { roster, moving, .. } in directory.layouts.values().filter_map(Layout::placement) {
            if let Some(Move { from, to }) = moving
                && self.is_heard(&to.name)
                && roster.index_of(from).is_some_and(|seat| self.can_change(roster, roster.seats[seat].site))
            {
                receiving.entry(&to.site).or_default().push(machine_of(&to.name));
            }
        }
        let mut moves = BTreeMap::new();
        for (id, roster, seat) in self.leavers(directory) {
            let (layout, site) = (&directory.layouts[id], &roster.sites[roster.seats[seat].site]);
            let busy = receiving.entry(site).or_default();
            if busy.len() >= MOVES_PER_SITE || moves.contains_key(id) {
                continue;
            }
            let (need, used) = (loads.need(id, layout), layout.machines());
            let is_free =
                |machine: &&str| self.is_heard(machine) && !used.contains(machine) && !busy.contains(machine);
            if let Some(machine) = loads.ranked(site, need).into_iter().find(is_free)
                && let Some(to) = directory.node_on(machine, roster.name_on(machine))
            {
                loads.add(machine, need);
                busy.push(machine);
                moves.insert(id, Move { from: roster.seats[seat].name.clone(), to });
            }
        }
        moves
    }
}
