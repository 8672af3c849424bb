//! The planner places new layouts, and decides each layout's next change of [servers](crate::moves) or [relays](crate::relays).
//!
//! It runs beside the first layout's arbiter. It keeps nothing that a new planner needs, and two at once do no harm.

use std::collections::{BTreeMap, BTreeSet};

use loft_roster::{Request, Roster, Stage, machine_of};

use crate::health::{Health, is_majority};
use crate::moves::{self, Case, Step};
use crate::placing::Loads;
use crate::relays::Relays;
use crate::{Directory, Layout, Life, Placement, Receipt, Report, Wanted};

/// How long a layout that most founders are ready for waits for the rest, which must otherwise copy it from those.
const FOUNDING_GRACE_MS: u64 = 3_000;
/// A step that has not been taken by then is decided afresh.
const STEP_PATIENCE_MS: u64 = 15_000;

/// Decides what runs where. Times are from any steady clock.
pub struct Planner {
    started_ms: u64,
    /// Until every machine has had time to report. The first to do so would otherwise get everything.
    is_new: bool,
    health: Health,
    relays: Relays,
    /// By layout.
    asked: BTreeMap<String, Asked>,
    /// The suspects that each machine is to call.
    calls: BTreeMap<String, BTreeSet<String>>,
    /// The newest roster that a layout's servers have shown, until the directory has it.
    seen: BTreeMap<String, Roster>,
    /// Since when each layout that is being founded could have opened.
    ready_since_ms: BTreeMap<String, u64>,
    /// Since when each machine has had a node that would be better off on another. Its next reports must bear that out.
    uneven_since_ms: BTreeMap<String, u64>,
}

/// A step for servers that has yet to show in the roster.
struct Asked {
    step: Step,
    version: u64,
    at_ms: u64,
}

impl Asked {
    fn request(&self) -> Option<&Request> {
        if let Step::Begin(request) = &self.step { Some(request) } else { None }
    }
}

impl Planner {
    /// One that has heard from nobody.
    pub fn new(now_ms: u64) -> Self {
        let (health, relays, asked, calls, seen, ready_since_ms, uneven_since_ms) = Default::default();
        Self {
            started_ms: now_ms,
            is_new: true,
            health,
            relays,
            asked,
            calls,
            seen,
            ready_since_ms,
            uneven_since_ms,
        }
    }

    /// Takes a machine's report.
    pub fn handle_report(&mut self, now_ms: u64, machine: &str, mut report: Report) -> Receipt {
        std::mem::take(&mut report.rosters)
            .into_iter()
            .for_each(|(id, roster)| self.handle_roster(&id, roster));
        let gives_up = |request: &Request| request.give_up.iter().any(|server| machine_of(server) == machine);
        self.asked.retain(|_, asked| !asked.request().is_some_and(gives_up));
        let mut suspects = self.calls.get(machine).cloned().unwrap_or_default();
        suspects.extend(report.unreachable.iter().filter(|_| self.is_new).cloned());
        Receipt { suspects, memo: self.health.take(now_ms, machine, report, self.is_new) }
    }

    /// Takes a roster that a layout's server has shown, which may be old.
    pub fn handle_roster(&mut self, id: &str, roster: Roster) {
        if self.seen.get(id).is_none_or(|seen| seen.version < roster.version) {
            self.seen.insert(id.into(), roster);
        }
    }

    /// A machine's last report, unless it has fallen silent.
    pub fn report(&self, machine: &str) -> Option<&Report> {
        self.health.report(machine)
    }

    /// What to ask of a layout's servers, as of the last poll. Ask until it changes.
    pub fn step(&self, directory: &Directory, id: &str) -> Option<Step> {
        self.asked
            .get(id)
            .map(|it| it.step.clone())
            .or_else(|| self.relays.request(directory, id).map(Step::Begin))
    }

    /// The directory as it should be next. Call it a few times in each interval between reports.
    pub fn poll(&mut self, now_ms: u64, directory: &Directory) -> Directory {
        self.health.advance(now_ms, directory, self.is_new);
        self.seen.retain(|id, roster| directory.is_behind(id, roster));
        self.asked.retain(|id, asked| {
            now_ms < asked.at_ms + STEP_PATIENCE_MS
                && directory.roster(id).is_some_and(|it| it.version == asked.version)
        });
        self.calls = self.calls_for(directory);
        self.ready_since_ms = self.ready_to_open(now_ms, directory);
        self.is_new &= now_ms < self.started_ms + directory.report_interval_ms() * 3 / 2;
        let is_informed = !self.is_new || directory.machines.keys().all(|machine| self.is_heard(machine));
        let (mut next, mut loads) = (directory.clone(), Loads::new(directory, &self.health));
        let requests = self.asked.iter().filter_map(|(id, asked)| Some((id, asked.request()?)));
        let mut receiving = BTreeSet::new();
        for (id, server) in
            requests.flat_map(|(id, it)| it.add_servers.iter().map(move |server| (id, server)))
        {
            if let Some((machine, _)) = directory.machines.get_key_value(machine_of(&server.name)) {
                loads.add(machine, loads.need(id, &directory.layouts[id]));
                receiving.insert(machine.as_str());
            }
        }
        for ((id, layout), planned) in directory.layouts.iter().zip(next.layouts.values_mut()) {
            let life = match &layout.life {
                Life::Wanted(wanted) if is_informed => self.place(directory, &mut loads, id, wanted),
                Life::Founding(roster, _) => self.open(now_ms, id, roster),
                Life::Placed(placement) => placement.following(self.seen.get(id)).map(Life::Placed),
                _ => None,
            };
            life.into_iter().for_each(|life| planned.life = life);
        }
        next.put_off_excess(directory);
        if !is_informed {
            return next;
        }
        for (id, request) in self.asked.iter().filter_map(|(id, asked)| Some((id, asked.request()?))) {
            let (need, roster) = (loads.need(id, &directory.layouts[id]), directory.roster(id));
            let leaving =
                request.remove.iter().filter(|name| roster.is_some_and(|it| it.index_of(name).is_some()));
            leaving.for_each(|server| loads.release(machine_of(server), need));
        }
        let uneven_since_ms = std::mem::take(&mut self.uneven_since_ms);
        for machine in directory.machines.keys() {
            let Some(id) = loads.relief_for(machine) else { continue };
            let since_ms = *uneven_since_ms.get(machine).unwrap_or(&now_ms);
            self.uneven_since_ms.insert(machine.clone(), since_ms);
            if now_ms >= since_ms + directory.report_interval_ms() * 3 {
                loads.reliefs.insert(machine, id);
            }
        }
        let health = &self.health;
        let cases = directory.layouts.iter();
        let cases = cases.filter_map(|(id, layout)| {
            Some(Case { directory, health, id, layout, placement: layout.placement()? })
        });
        cases.clone().for_each(|case| receiving.extend(case.receivers()));
        let undecided = cases.filter(|it| !self.asked.contains_key(it.id) && !self.seen.contains_key(it.id));
        for (case, step) in moves::decide(undecided, &mut loads, receiving) {
            self.asked.insert(
                case.id.into(),
                Asked { step, version: case.placement.roster.version, at_ms: now_ms },
            );
        }
        self.relays.plan(now_ms, directory, health, &mut loads);
        next
    }

    fn is_heard(&self, server: &str) -> bool {
        self.health.report(machine_of(server)).is_some()
    }

    fn calls_for(&self, directory: &Directory) -> BTreeMap<String, BTreeSet<String>> {
        let mut accusers = BTreeMap::<&str, Vec<&str>>::new();
        for roster in directory.layouts.values().filter_map(Layout::roster) {
            let servers =
                roster.servers(|stage| stage.is_old() || stage.is_new()).map(|it| &roster.seats[it]);
            let servers = servers.map(|it| (machine_of(&it.name), &roster.sites[it.site]));
            let nodes =
                servers.clone().chain(roster.placed_relays().map(|it| (machine_of(&it.name), &it.site)));
            for (suspect, site) in nodes.filter(|(name, _)| self.health.is_overdue(directory, name)) {
                let neighbours = || self.health.neighbours(directory, suspect).collect();
                let peers = servers
                    .clone()
                    .filter(|it| it.1 == site && it.0 != suspect && self.is_heard(it.0))
                    .map(|(name, _)| name);
                accusers.entry(suspect).or_insert_with(neighbours).extend(peers);
            }
        }
        let mut calls = BTreeMap::<String, BTreeSet<String>>::new();
        for (suspect, accusers) in accusers {
            accusers
                .into_iter()
                .for_each(|it| _ = calls.entry(it.into()).or_default().insert(suspect.into()));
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
            let best = loads.apart(loads.ranked(site, need), &[], *count, need);
            chosen.extend_from_slice(best.get(..*count).filter(|best| self.is_heard(best[count / 2]))?);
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
            let at_each_site = |passes: &dyn Fn(&str) -> bool| {
                roster
                    .serving_sites()
                    .all(|site| is_majority(roster, roster.set(site, Stage::is_old), passes))
            };
            // Founders that are gone are given up once it is open, if the rest can do that. Each of those votes only
            // once a majority beside itself has answered it.
            let founded = roster.seats.iter().filter(|seat| has_founded(&seat.name));
            let can_give_up = founded.clone().count() > roster.seats.len() / 2 + 1
                && BTreeSet::from_iter(founded.map(|seat| seat.site)).len() > 1;
            at_each_site(&has_founded)
                || can_give_up && at_each_site(&|it| has_founded(it) || self.health.is_gone(directory, it))
        });
        ready.map(|(id, _)| (id.clone(), self.ready_since_ms.get(id).copied().unwrap_or(now_ms))).collect()
    }

    fn open(&self, now_ms: u64, id: &str, roster: &Roster) -> Option<Life> {
        let is_due = now_ms >= self.ready_since_ms.get(id)? + FOUNDING_GRACE_MS
            || roster.seats.iter().all(|seat| self.has_founded(&seat.name, id));
        is_due.then(|| Life::Placed(Placement::new(roster.clone())))
    }
}
