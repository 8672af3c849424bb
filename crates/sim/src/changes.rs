//! An administrator who changes the cluster's servers during the storm.
//!
//! Every seat that the run will need has a machine from the start. A server starts with any roster that has ever
//! listed it, as from an old cluster file. A server that is being removed may be dead, and may come back.

use std::collections::BTreeSet;
use std::sync::Arc;

use loft_roster::{Node, Request, Roster, Stage};
use loft_server::Change;

use crate::checks::{Check, Checked, ensure};
use crate::dice::{Dice, Topic};
use crate::faults::Fault;
use crate::queue::{MS, SECOND};
use crate::servers::{Process, Stop};
use crate::world::{Event, World, note};

/// From this seed on, runs change their servers.
pub const FIRST_CHANGING_SEED: u64 = 1_000_000_000;
/// From this seed on, for ten million seeds, the changes use seats again, and may close a site.
pub const FIRST_RESEATING_SEED: u64 = FIRST_CHANGING_SEED + 710_000_000;
/// A change takes this many versions of the roster, unless it is cancelled or leaves a server missing.
const STEPS: u64 = 3;

pub fn reseats(seed: u64) -> bool {
    (FIRST_RESEATING_SEED..FIRST_RESEATING_SEED + 10_000_000).contains(&seed)
}

/// The changes of one run.
#[derive(Debug)]
pub struct Plan {
    requests: Vec<Request>,
    /// The first roster, and the one after each request.
    rosters: Vec<Roster>,
    cancels_last: bool,
    /// The versions of the rosters on which the requests so far were made.
    made_on: BTreeSet<u64>,
}

impl Plan {
    pub fn none(first: &Roster) -> Self {
        Self {
            requests: Vec::new(),
            rosters: vec![first.clone()],
            cancels_last: false,
            made_on: BTreeSet::new(),
        }
    }

    pub fn draw(dice: &mut Dice, first: &Roster) -> Self {
        let (mut plan, count) = (Self::none(first), dice.within(1..=4) as usize);
        while plan.requests.len() < count {
            let request = request(dice, plan.last());
            if let Ok(begun) = plan.last().begin(&request) {
                plan.cancels_last = begun.sites == plan.last().sites && dice.percent(15);
                plan.rosters.push(begun.overlap().finish());
                plan.requests.push(request);
            }
        }
        plan
    }

    /// One change, if it is allowed.
    pub fn of(first: &Roster, request: Request) -> Option<Self> {
        let mut plan = Self::none(first);
        plan.add(request).then_some(plan)
    }

    /// One server is moved again and again, as a machine's would be.
    pub fn draw_moves(dice: &mut Dice, first: &Roster) -> Self {
        let (mut plan, mut last) = (Self::none(first), first.node(dice.index(first.seats.len())));
        for _ in 0..dice.within(3..=5) {
            let name = format!("m.{}", plan.last().version);
            let next = Node { address: name.clone(), name, site: last.site.clone() };
            let remove = vec![std::mem::replace(&mut last, next.clone()).name];
            plan.add(Request { add_servers: vec![next], remove, ..Request::default() });
        }
        if dice.percent(40) {
            plan = Self::none(first);
            plan.add(Request { close: Some(last.site), ..Request::default() });
        }
        plan
    }

    /// Returns whether it is allowed.
    pub fn add(&mut self, request: Request) -> bool {
        let Ok(begun) = self.last().begin(&request) else { return false };
        self.rosters.push(begun.overlap().finish());
        self.requests.push(request);
        true
    }

    /// The site of its first change.
    pub fn first_site(&self) -> usize {
        let begun = self.rosters[0].begin(&self.requests[0]).expect("it was tried in planning");
        begun.changing_sites().next().expect("it changes a server")
    }

    pub fn closes(&self, site: usize) -> bool {
        self.last().serving_sites().all(|it| it != site)
    }

    /// It has every seat.
    pub fn last(&self) -> &Roster {
        self.rosters.last().expect("there is a first")
    }

    /// The fewest servers that a site has at any time when it has some.
    pub fn least_at(&self, site: usize) -> usize {
        let sizes = self.rosters.iter().map(|roster| roster.set(site, Stage::is_old).count());
        sizes.filter(|&size| size > 0).min().expect("every site has servers at some time")
    }

    /// The fewest sites that serve at any time.
    pub fn least_sites(&self) -> usize {
        self.rosters.iter().map(|roster| roster.serving_sites().count()).min().expect("there is a first")
    }

    /// The roster that the administrator wants to follow `roster`.
    fn step_from(&self, roster: &Roster) -> Option<Roster> {
        if !roster.is_changing() {
            self.request_on(roster).map(|request| roster.begin(&request).expect("it was tried in planning"))
        } else {
            roster.cancel().ok().filter(|_| {
                self.is_unwanted(roster) && (roster.is_overlapping || roster.seats.len().is_multiple_of(2))
            })
        }
    }

    fn begun_before(&self, roster: &Roster) -> usize {
        self.made_on.range(..roster.version).count()
    }

    /// The next request, with its servers named after the versions that the run has really had.
    fn request_on(&self, roster: &Roster) -> Option<Request> {
        let begun = self.begun_before(roster);
        let mut request = self.requests.get(begun)?.clone();
        // Until an unplanned missing server has handed over, the seats are not as planned.
        if roster.missing().any(|seat| self.rosters[begun].seats[seat].stage != Stage::Missing) {
            return None;
        }
        for name in request.remove.iter_mut().chain(request.add_servers.iter_mut().map(|it| &mut it.name)) {
            if let Some(planned) = loft_roster::seated_at(name) {
                let version = self.made_on.iter().nth((planned / STEPS) as usize);
                *name = format!("m.{}", version.unwrap_or(&roster.version));
            }
        }
        Some(request)
    }

    /// Whether the change in hand is to be given up. Half of those first get as far as the overlap.
    fn is_unwanted(&self, roster: &Roster) -> bool {
        self.cancels_last && self.begun_before(roster) == self.requests.len()
    }
}

/// Any request, sensible or not.
fn request(dice: &mut Dice, roster: &Roster) -> Request {
    let is_new_site = roster.sites.len() < 4 && dice.percent(20);
    let site = if is_new_site { roster.sites.len() } else { dice.index(roster.sites.len()) };
    let (added, removed) = match is_new_site {
        true => (dice.pick(&[1, 3]), 0),
        false => dice.pick(&[(1, 1), (1, 1), (1, 1), (3, 3), (2, 2), (1, 0), (2, 0), (0, 1), (0, 2)]),
    };
    let mut old: Vec<usize> = roster.set(site, Stage::is_old).collect();
    old.sort_by_cached_key(|_| dice.bits());
    Request {
        add_servers: newcomers(roster, site, added),
        remove: old.iter().take(removed).map(|&server| roster.seats[server].name.clone()).collect(),
        ..Request::default()
    }
}

pub fn newcomers(roster: &Roster, site: usize, count: usize) -> Vec<Node> {
    let node =
        |server| Node { name: format!("s{server}"), site: site.to_string(), address: format!("s{server}") };
    (roster.seats.len()..).take(count).map(node).collect()
}

/// What has come of the plan so far.
pub struct Administrator {
    /// Every roster that a server has gone by, in order.
    rosters: Vec<Arc<Roster>>,
    /// Servers that stay down for the rest of the storm.
    pub dead: BTreeSet<usize>,
    /// Servers that have stopped on being retired.
    dismissed: BTreeSet<usize>,
    /// Newcomers whose folders do not yet say that they have caught up. A crash may leave those half made.
    pub blank: BTreeSet<usize>,
}

impl Administrator {
    pub fn new(first: Arc<Roster>) -> Self {
        Self {
            rosters: vec![first],
            dead: BTreeSet::new(),
            dismissed: BTreeSet::new(),
            blank: BTreeSet::new(),
        }
    }

    /// Whether the cluster has ever gone on without a server.
    pub fn has_missed(&self, server: usize) -> bool {
        self.rosters
            .iter()
            .any(|roster| roster.servers(|it| it == loft_roster::Stage::Missing).any(|it| it == server))
    }

    pub fn roster(&self) -> &Roster {
        self.rosters.last().expect("there is a first")
    }
}

impl World<'_> {
    /// The servers that the cluster has now.
    pub fn present(&self) -> Vec<usize> {
        self.administrator.roster().present().collect()
    }

    /// Whether all of a site's servers run, and know that they count and that no change is under way.
    pub fn has_joined(&self, site: usize) -> bool {
        let roster = self.administrator.roster();
        let knows = |server: usize| {
            let process = self.machines[server].process.as_ref();
            process.is_some_and(|process| process.server.roster().version == roster.version)
        };
        site < roster.sites.len() && !roster.is_changing() && roster.set(site, Stage::is_old).all(knows)
    }

    pub fn may_start(&self, server: usize) -> bool {
        let Administrator { dead, dismissed, .. } = &self.administrator;
        server < self.administrator.roster().seats.len()
            && !if self.storming { dead } else { dismissed }.contains(&server)
    }

    /// The roster in a starting server's cluster file.
    pub fn roster_for(&mut self, server: usize) -> Arc<Roster> {
        match &self.administrator.rosters[..] {
            [only] => only.clone(),
            all => {
                let name = &self.administrator.roster().seats[server].name;
                let listed = &all[all.partition_point(|roster| roster.index_of(name).is_none())..];
                listed[self.dice.of(Topic::Restarts(server)).index(listed.len())].clone()
            }
        }
    }

    pub fn schedule_administration(&mut self) {
        if self.why_changing().is_some() {
            let gap_us = self.dice.of(Topic::Administrator).scale(20 * MS..=SECOND);
            self.queue.after(gap_us, Event::Administer);
        }
    }

    /// Asks some server for the next step, as far as that server knows.
    pub fn administer(&mut self) {
        self.dice.turn(Topic::Administrator);
        self.schedule_administration();
        if self.awaits_vanishing() || self.awaits_lapse() {
            return;
        }
        let (server, id) = (
            self.dice.of(Topic::Administrator).index(self.machines.len()),
            self.dice.of(Topic::Administrator).bits(),
        );
        let (first, true_us) = (self.administrator.rosters[0].clone(), self.now_us());
        let now = self.machines[server].now_at(true_us);
        let asks = |&it: &usize| {
            self.status(it).and_then(|it| it.problem).is_some_and(|it| it.contains("write-off"))
        };
        let known = self.administrator.roster();
        let wiped = Vec::from_iter(known.missing().filter(asks).map(|it| known.seats[it].name.clone()));
        let running = self.machines[server].process.as_mut().filter(|process| process.paused.is_none());
        if let Some(process) = running
            && let Some(register) = process.server.register()
        {
            let (plan, roster) =
                (&mut self.scenario.plan, register.roster().unwrap_or_else(|| Roster::clone(&first)));
            let write = match wiped.iter().find(|&name| register.written_off().all(|it| it != name)) {
                Some(name) => register.writing_off(name),
                None => {
                    let Some(next) = plan.step_from(&roster) else { return };
                    plan.made_on.extend((!roster.is_changing()).then_some(roster.version));
                    register.replacing_roster(&next)
                }
            };
            process.server.handle_change(now, Change { id, writes: vec![write] });
        }
    }

    pub fn saw_roster(&mut self, server: usize, roster: &Arc<Roster>) -> Checked {
        let rosters = &mut self.administrator.rosters;
        let place = rosters.partition_point(|known| known.version < roster.version);
        if let Some(known) = rosters.get(place).filter(|known| known.version == roster.version) {
            ensure!(known == roster, Check::Convergence, "s{server} has another roster {}", roster.version);
            return Ok(());
        }
        let seated = rosters.last().map_or(0, |last| last.seats.len());
        let is_new = |server: &usize| {
            loft_roster::seated_at(&roster.seats[*server].name) > rosters.last().map(|it| it.version)
        };
        let reseated = Vec::from_iter((0..seated.min(roster.seats.len())).filter(is_new));
        rosters.insert(place, roster.clone());
        note!(self, Story, "ROSTER {roster:?}");
        for &server in &reseated {
            self.tally.path("a seat was used again");
            self.stop_server(server, Stop::PowerCut);
            self.administrator.dead.remove(&server);
            self.administrator.dismissed.remove(&server);
            let machine = &mut self.machines[server];
            (machine.disk, machine.backups) =
                (crate::disk::SimDisk::new(self.dice.of(Topic::Newcomers).fork()), Vec::new());
        }
        for server in reseated.into_iter().chain(seated..roster.seats.len()) {
            self.administrator.blank.insert(server);
            let delay_us = self.dice.of(Topic::Newcomers).scale(MS..=SECOND);
            self.queue.after(delay_us, Event::Start { server });
        }
        for server in roster.servers(|stage| stage == Stage::Leaving) {
            if self.storming && self.dice.of(Topic::Newcomers).percent(25) && self.may_lose_state(server) {
                self.tally.fault("a server that was being removed died");
                self.administrator.dead.insert(server);
                let fault = self.dice.of(Topic::Newcomers).pick(&[Fault::Wipe, Fault::PowerCut]);
                self.queue.after(0, Event::Fault { fault, server });
            }
        }
        if roster.missing().any(|seat| self.scenario.plan.last().seats[seat].stage != Stage::Missing) {
            self.tally.path("a server left with too few witnesses to retire it");
        }
        if roster.has_withdrawn() {
            self.tally.path("a change of servers was cancelled");
        }
        if self.storming && !roster.is_changing() {
            self.tally.path("a change of servers ended in the storm");
        }
        Ok(())
    }

    pub fn saw_dismissal(&mut self, server: usize) -> Checked {
        let is_retired = self.administrator.roster().is_retired(server);
        ensure!(is_retired, Check::Liveness, "s{server} stopped, and has not been retired");
        self.administrator.dismissed.insert(server);
        self.stop_server(server, Stop::Killed);
        Ok(())
    }

    pub fn why_changing(&self) -> Option<String> {
        let roster = self.administrator.roster();
        // One that knows only other retired servers has nobody to tell it, and must just not serve.
        let should_stop = |&server: &usize| {
            self.machines[server].process.as_ref().is_some_and(|Process { server, .. }| {
                server.is_serving() || server.roster().present().any(|known| !roster.is_retired(known))
            })
        };
        let has_missing = roster.missing().next().is_some();
        if roster.is_changing() || has_missing || self.scenario.plan.step_from(roster).is_some() {
            return Some(format!("the servers are still changing: {roster:?}"));
        }
        let retired = roster.servers(|stage| stage == Stage::Retired).find(should_stop);
        retired.map(|server| format!("s{server} is retired, and still runs"))
    }
}
