//! Machines, sites and layouts around the real planner, directory and rosters, in virtual time.
//!
//! A layout's servers are reduced to their roster, which takes each step only when the real ones could.

use std::collections::{BTreeMap, BTreeSet};

use loft_directory::{
    Change, Crowd, Directory, Duty, Life, MOVES_PER_SITE, Planner, Receipt, Report, Step, Usage,
};
use loft_roster::{Node, Request, Roster, Stage, machine_of};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const MINUTE_MS: u64 = 60_000;
const STEP_MS: u64 = 1_000;
/// As measured on a layout of 250,000 shapes.
const CATCHING_UP_MS: u64 = 6_000;
pub const CAPACITY: Usage = Usage { memory_mib: 4_096, millicores: 1_000 };

#[derive(Default)]
pub struct Machine {
    pub site: String,
    pub down_until_ms: u64,
    /// It reaches its own site, and not the planner.
    pub unheard_until_ms: u64,
    pub has_disk_failed: bool,
    /// How much longer than elsewhere work takes on it.
    pub slowness_percent: u32,
    pub failing: BTreeSet<String>,
    /// Whether it was up at each step so far.
    was_up: Vec<bool>,
    next_report_ms: u64,
    receipt: Receipt,
    pub reports: u64,
    pub calls: u64,
    /// The changes that it was told of at once.
    pub news: u64,
}

impl Machine {
    /// Whether, for the whole time up to some report that is still fresh, it was never up from one call to the next.
    fn was_dead(&self, directory: &Directory) -> bool {
        let [time, interval] =
            [directory.replace_after_ms, directory.report_interval_ms()].map(|it| (it / STEP_MS) as usize);
        let was_never_up = |steps: &[bool]| steps.windows(interval).all(|it| it.contains(&false));
        self.was_up.windows(time).rev().take(3 * interval).any(was_never_up)
    }
}

pub struct Servers {
    roster: Roster,
    stepped_ms: u64,
}

impl Servers {
    pub fn roster(&self) -> &Roster {
        &self.roster
    }
}

pub struct World {
    pub random: ChaCha8Rng,
    pub now_ms: u64,
    pub directory: Directory,
    pub machines: BTreeMap<String, Machine>,
    pub layouts: BTreeMap<String, Servers>,
    /// The layouts that are not at rest.
    pub usage: BTreeMap<String, Usage>,
    /// The copies of a layout at a site.
    pub crowds: BTreeMap<(String, String), Crowd>,
    /// Until when each site is cut off from the others and the planner.
    pub cut_until_ms: BTreeMap<String, u64>,
    /// The chance that a write fails, an answer is old, or a request is late.
    pub mishaps: f64,
    /// How many sites a new layout is at.
    pub sites_each: usize,
    pub writes: u64,
    pub moves: u64,
    planner: Planner,
    /// The last that each layout was asked to begin.
    steps: BTreeMap<String, Step>,
    /// Requests on their way to layouts, with when each arrives.
    requests: Vec<(u64, String, Step)>,
}

impl World {
    /// Machines are `s0-0`, `s0-1` and so on. The first layout is on the first three of the first three sites.
    pub fn new(seed: u64, sites: usize, machines: usize) -> Self {
        let node = |number: usize| {
            let (site, index) = (format!("s{}", number % sites), number / sites);
            Node { name: format!("{site}-{index}"), address: format!("{site}-{index}:1"), site }
        };
        let first = Roster::founding((0..9).map(|it| node(it / 3 + it % 3 * sites)), []);
        let mut world = Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            now_ms: 0,
            directory: Directory::read("main", first, []).unwrap(),
            machines: BTreeMap::new(),
            layouts: BTreeMap::new(),
            usage: BTreeMap::new(),
            crowds: BTreeMap::new(),
            cut_until_ms: BTreeMap::new(),
            mishaps: 0.0,
            sites_each: 3,
            writes: 0,
            moves: 0,
            planner: Planner::new(0),
            steps: BTreeMap::new(),
            requests: Vec::new(),
        };
        for Node { name, site, address } in (0..machines).map(node) {
            let next_report_ms = world.random.random_range(0..world.directory.report_interval_ms());
            world
                .machines
                .insert(name.clone(), Machine { site: site.clone(), next_report_ms, ..Machine::default() });
            world.directory.apply(&Change::JoinMachine { machine: name, site, address, rack: None }).unwrap();
        }
        world
    }

    /// Asks for a layout.
    pub fn create(&mut self, name: &str) {
        let sites = BTreeSet::from_iter(self.machines.values().map(|it| it.site.clone()));
        let sites = Some(sites.into_iter().choose_multiple(&mut self.random, self.sites_each));
        self.directory
            .apply(&Change::CreateLayout { name: name.into(), sites, servers: Some(3), from: None })
            .unwrap();
    }

    /// The machines that have a layout's relays.
    pub fn relays(&self, id: &str) -> Vec<String> {
        self.layouts[id].roster().relays.iter().map(|it| machine_of(&it.name).into()).collect()
    }

    pub fn open_copies(&mut self, id: &str, site: &str, copies: u32, edits_per_s: u32) {
        self.crowds.insert((id.into(), site.into()), Crowd { copies, edits_per_s });
    }

    pub fn any_machine(&mut self) -> String {
        self.machines.keys().choose(&mut self.random).unwrap().clone()
    }

    pub fn machine(&mut self, name: &str) -> &mut Machine {
        self.machines.get_mut(name).unwrap()
    }

    /// What `loft machine write-off` does.
    pub fn write_off(&mut self, machine: &str) {
        for Servers { roster, .. } in self.layouts.values_mut() {
            let names = roster.missing().map(|seat| roster.seats[seat].name.clone());
            if let Ok(next) = roster.let_go(&Vec::from_iter(names.filter(|it| machine_of(it) == machine))) {
                *roster = next.finish();
            }
        }
    }

    pub fn replace_planner(&mut self) {
        self.planner = Planner::new(self.now_ms);
    }

    pub fn run(&mut self, duration_ms: u64) {
        (0..duration_ms / STEP_MS).for_each(|_| self.step());
    }

    /// Whether every layout has three servers at each of its sites, all on working machines that are up, as the directory says.
    pub fn is_whole(&self) -> bool {
        self.directory.layouts.keys().all(|id| self.is_layout_whole(id))
    }

    pub fn is_layout_whole(&self, id: &str) -> bool {
        let (Some(placement), Some(Servers { roster, .. })) =
            (self.directory.layouts[id].placement(), self.layouts.get(id))
        else {
            return false;
        };
        let servers = roster.servers(Stage::is_old).map(|seat| &roster.seats[seat].name);
        let mut machines = servers.chain(roster.relays.iter().map(|it| &it.name)).map(|it| machine_of(it));
        placement.roster == *roster
            && placement.sites.is_none()
            && !roster.is_changing()
            && roster.serving_sites().all(|site| roster.set(site, Stage::is_old).count() == 3)
            && roster.serving_sites().count() >= 3
            && machines.all(|it| self.is_up(it) && self.directory.machines[it].duty == Duty::Working)
    }

    /// Gives how long that took.
    pub fn run_until_whole(&mut self, limit_ms: u64) -> u64 {
        let began_ms = self.now_ms;
        while let Some(id) = self.directory.layouts.keys().find(|id| !self.is_layout_whole(id)) {
            assert!(self.now_ms - began_ms < limit_ms, "{id} is not whole: {:?}", self.directory.roster(id));
            self.step();
        }
        self.now_ms - began_ms
    }

    fn is_up(&self, server: &str) -> bool {
        self.machines[machine_of(server)].down_until_ms <= self.now_ms
    }

    fn is_reached(&self, server: &str) -> bool {
        let site = &self.machines[machine_of(server)].site;
        self.is_up(server) && self.cut_until_ms.get(site).is_none_or(|&until_ms| until_ms <= self.now_ms)
    }

    fn reaches_most(&self, roster: &Roster, seats: impl Iterator<Item = usize> + Clone) -> bool {
        2 * seats.clone().filter(|&seat| self.is_reached(&roster.seats[seat].name)).count() > seats.count()
    }

    fn step(&mut self) {
        self.now_ms += STEP_MS;
        self.machines.values_mut().for_each(|it| it.was_up.push(it.down_until_ms <= self.now_ms));
        self.report();
        self.plan();
        self.steer();
        self.advance_rosters();
    }

    fn report(&mut self) {
        let mut reports = BTreeMap::new();
        for (name, machine) in self.machines.iter_mut().filter(|(_, it)| it.down_until_ms <= self.now_ms) {
            if machine.next_report_ms <= self.now_ms {
                machine.next_report_ms = self.now_ms + self.directory.report_interval_ms();
                (machine.reports, machine.calls) =
                    (machine.reports + 1, machine.calls + machine.receipt.suspects.len() as u64);
                let Receipt { suspects: unreachable, memo } = std::mem::take(&mut machine.receipt);
                reports.insert(
                    name.clone(),
                    Report {
                        capacity: CAPACITY,
                        unreachable,
                        memo,
                        has_disk_failed: machine.has_disk_failed,
                        failing: machine.failing.clone(),
                        ..Report::default()
                    },
                );
            }
        }
        for (id, layout) in &self.directory.layouts {
            for machine in layout.machines() {
                match (reports.get_mut(machine), &layout.life) {
                    (Some(report), Life::Founding(..)) => _ = report.founded.insert(id.clone()),
                    (Some(report), _) => {
                        let mut seats = self.directory.roster(id).into_iter().flat_map(|it| &it.seats);
                        let is_joining =
                            seats.any(|it| it.stage == Stage::Joining && machine_of(&it.name) == machine);
                        let percent =
                            100 + self.machines[machine].slowness_percent + 100 * u32::from(is_joining);
                        let usage = self
                            .usage
                            .get(id)
                            .map(|it| Usage { millicores: it.millicores * percent / 100, ..*it });
                        report.servers.extend(usage.map(|it| (id.clone(), it)));
                        let crowd = self.crowds.get(&(id.clone(), self.machines[machine].site.clone()));
                        report
                            .crowds
                            .extend(crowd.map(|it| (id.clone(), Crowd { copies: it.copies / 3, ..*it })));
                        let roster = self.layouts.get(id).map(Servers::roster);
                        let roster = roster.filter(|it| self.directory.is_behind(id, it));
                        report.rosters.extend(roster.map(|it| (id.clone(), it.clone())));
                    }
                    (None, _) => {}
                }
            }
        }
        for (name, mut report) in reports {
            report.unreachable.retain(|suspect| !self.is_up(suspect));
            if self.is_reached(&name) && self.machines[&name].unheard_until_ms <= self.now_ms {
                self.machine(&name).receipt = self.planner.handle_report(self.now_ms, &name, report);
            }
        }
    }

    fn plan(&mut self) {
        let next = self.planner.poll(self.now_ms, &self.directory);
        if next == self.directory || self.random.random_bool(self.mishaps) {
            return;
        }
        for (id, layout) in &next.layouts {
            let machines = layout.machines();
            assert_eq!(
                BTreeSet::from_iter(&machines).len(),
                machines.len(),
                "{id} has two servers on one machine"
            );
        }
        let changes = next.changes_since(&self.directory);
        assert!(
            changes.values().flatten().map(Vec::len).sum::<usize>() < 200 << 10,
            "the register would refuse it"
        );
        for (name, machine) in &mut self.machines {
            machine.news +=
                u64::from(changes.keys().any(|key| key.starts_with("layouts/") && next.concerns(key, name)));
        }
        (self.directory, self.writes) = (next, self.writes + 1);
    }

    fn steer(&mut self) {
        for id in self.directory.layouts.keys() {
            let Some(step) = self.planner.step(&self.directory, id) else { continue };
            if let Step::Begin(request) = &step
                && self.steps.insert(id.clone(), step.clone()).as_ref() != Some(&step)
            {
                self.check_cause(id, request);
            }
            let delay_ms = if self.random.random_bool(self.mishaps) {
                self.random.random_range(0..MINUTE_MS)
            } else {
                0
            };
            self.requests.push((self.now_ms + delay_ms, id.clone(), step));
        }
    }

    fn check_cause(&self, id: &str, request: &Request) {
        let (directory, roster) = (&self.directory, self.directory.roster(id).unwrap());
        assert!(!request.remove.iter().any(|it| roster.is_missing(it)), "the planner gives up saved edits");
        for name in
            request.remove.iter().filter(|name| roster.index_of(name).is_some()).map(|it| machine_of(it))
        {
            let (machine, is_drained) =
                (&self.machines[name], directory.machines[name].duty == Duty::Draining);
            let has_trouble =
                machine.has_disk_failed || machine.failing.contains(id) || self.usage.contains_key(id);
            let place = |it: &str| Some((&directory.machines[it].site, directory.racks.get(it)?));
            let mut others = directory.layouts[id].machines().into_iter().filter(|&it| it != name);
            let shares_rack = others.any(|it| place(it).is_some() && place(it) == place(name));
            assert!(
                is_drained || has_trouble || shares_rack || machine.was_dead(directory),
                "{name} was taken for dead"
            );
        }
        for name in &request.give_up {
            assert!(self.machines[machine_of(name)].was_dead(directory), "{name} was given up");
        }
    }

    fn advance_rosters(&mut self) {
        for (id, placement) in
            self.directory.layouts.iter().filter_map(|(id, it)| Some((id, it.placement()?)))
        {
            if !self.layouts.contains_key(id) {
                self.layouts.insert(id.clone(), Servers { roster: placement.roster.clone(), stepped_ms: 0 });
            }
        }
        let arrived = Vec::from_iter(self.requests.extract_if(.., |(at_ms, ..)| *at_ms <= self.now_ms));
        let changing = self.layouts.iter().filter(|(_, it)| {
            it.roster.seats.iter().any(|it| !matches!(it.stage, Stage::Serving | Stage::Retired))
        });
        let changing = Vec::from_iter(changing.map(|(id, _)| (id.clone(), None)));
        for (id, step) in arrived.into_iter().map(|(_, id, step)| (id, Some(step))).chain(changing) {
            if let Some(next) = self.next_roster(&self.layouts[&id], &step) {
                if let Some(Step::Begin(request)) = &step {
                    self.moves += request.add_servers.len() as u64;
                }
                // Machines report a new roster at once.
                if !self.random.random_bool(self.mishaps) {
                    self.planner.handle_roster(&id, next.clone());
                }
                let servers = self.layouts.get_mut(&id).unwrap();
                if next.seats != servers.roster.seats || next.is_overlapping != servers.roster.is_overlapping
                {
                    servers.stepped_ms = self.now_ms;
                }
                servers.roster = next;
            }
        }
        // A move that is held up makes way for another, and counts again once it can go on.
        if self.mishaps == 0.0 {
            let mut counts = BTreeMap::<&str, usize>::new();
            for roster in self.layouts.values().map(Servers::roster) {
                let joining = roster.seats.iter().filter(|it| it.stage == Stage::Joining);
                joining.for_each(|seat| *counts.entry(&roster.sites[seat.site]).or_default() += 1);
            }
            let limit =
                |site| MOVES_PER_SITE.max(self.machines.values().filter(|it| it.site == site).count() / 2);
            assert!(counts.into_iter().all(|(site, count)| count <= limit(site)), "too many moves at once");
        }
    }

    fn next_roster(&self, servers: &Servers, step: &Option<Step>) -> Option<Roster> {
        let roster = Some(servers.roster()).filter(|it| self.reaches_most(it, it.voters().into_iter()))?;
        let is_ready =
            roster.changing_sites().all(|site| roster.sets(site).all(|set| self.reaches_most(roster, set)));
        let has_caught_up = servers.stepped_ms + CATCHING_UP_MS <= self.now_ms
            && roster
                .servers(|it| it == Stage::Joining)
                .all(|seat| self.is_reached(&roster.seats[seat].name));
        match step {
            Some(Step::Begin(request)) => roster.begin(request).ok(),
            Some(Step::Cancel) => roster.cancel().ok(),
            None if !roster.is_changing() => {
                let back =
                    roster.seats.iter().find(|it| it.stage == Stage::Missing && self.is_reached(&it.name))?;
                roster.let_go(std::slice::from_ref(&back.name)).ok()
            }
            None if roster.changing_sites().any(|site| roster.is_rebuilding(site)) && !has_caught_up => None,
            None if !is_ready || servers.stepped_ms == self.now_ms => None,
            None if roster.is_overlapping || roster.has_withdrawn() => Some(roster.finish()),
            None => has_caught_up.then(|| roster.overlap()),
        }
    }
}
