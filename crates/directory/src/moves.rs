//! Which servers should move, and where to.
//!
//! - A request names the version of the roster that it was decided on, so one that is late or repeated does nothing. None is
//!   recorded: a roster says itself that it is changing.
//! - A server moves within its site, to a machine that has no other of that layout's, in a rack that has as few as can be.
//! - No step gives up a saved edit. A missing server stays so until it hands over, or an administrator writes it off.

use std::collections::BTreeSet;

use loft_roster::{Request, Roster, Seat, Stage, machine_of};

use crate::health::Health;
use crate::placing::Loads;
use crate::{Directory, Duty, Layout, Placement};

/// A machine receives one server at a time. At a site, this many do at once, or half of all if that is more.
pub const MOVES_PER_SITE: usize = 4;

/// What to ask of a layout's servers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// To begin this change.
    Begin(Request),
    /// To give up the one in hand.
    Cancel,
}

/// Why a layout's servers change, the most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    LostMajority,
    Dead,
    Unwanted,
    NewSite,
    SharedRack,
    Overload,
}

/// One site's part in a change.
struct Need<'a> {
    cause: Cause,
    site: &'a str,
    leaving: Vec<usize>,
    coming: usize,
}

/// One layout, as the planner knows it.
pub(crate) struct Case<'a> {
    pub directory: &'a Directory,
    pub health: &'a Health,
    pub id: &'a str,
    pub layout: &'a Layout,
    pub placement: &'a Placement,
}

impl<'a> Case<'a> {
    fn roster(&self) -> &'a Roster {
        &self.placement.roster
    }

    fn machine(&self, seat: usize) -> &'a str {
        machine_of(&self.roster().seats[seat].name)
    }

    fn is_heard(&self, seat: usize) -> bool {
        self.health.report(self.machine(seat)).is_some()
    }

    fn is_dead(&self, seat: usize) -> bool {
        let (roster, for_ms) = (self.roster(), self.directory.replace_after_ms);
        self.health.is_dead(roster, roster.seats[seat].site, self.machine(seat), for_ms)
    }

    fn keeps_failing(&self, seat: usize) -> bool {
        self.health.has_failed(self.machine(seat), self.id, self.directory.replace_after_ms)
    }

    fn is_drained(&self, seat: usize) -> bool {
        let (directory, machine) = (self.directory, self.machine(seat));
        // A machine that is the first layout's server itself ends with that.
        directory.machines.get(machine).is_some_and(|it| it.duty == Duty::Draining)
            && (self.id != directory.first || directory.layouts_on(machine).count() == 1)
    }

    /// Otherwise an administrator starts the server, and moving it would end its machine.
    fn is_run_by_machine(&self, seat: usize) -> bool {
        self.id != self.directory.first
            || self.directory.machines.get(self.machine(seat)).is_some_and(|it| it.has_joined)
    }

    fn is_in_work(&self) -> bool {
        self.health.is_in_work(self.id, self.roster())
    }

    /// Whether it rests, and waking it would add to a passing overload, as from other layouts that were woken to move.
    fn should_sleep_on(&self) -> bool {
        let machines = self.roster().present().map(|seat| self.machine(seat));
        let mut reports = machines.filter_map(|machine| Some((machine, self.health.report(machine)?)));
        reports.clone().all(|(_, report)| !report.servers.contains_key(self.id))
            && reports.any(|(machine, report)| {
                report.is_overloaded()
                    && !self.health.has_been_overloaded(machine, self.directory.replace_after_ms)
            })
    }

    fn can_rule(&self) -> bool {
        self.health.hears_most(self.roster(), self.roster().voters().into_iter())
    }

    fn request(&self) -> Request {
        Request { version: Some(self.roster().version), ..Request::default() }
    }

    /// The machines that are receiving one of its servers. A change that cannot go on holds up no other.
    pub fn receivers(&self) -> impl Iterator<Item = &'a str> {
        let roster = self.roster();
        let has_majority = |site| roster.sets(site).all(|set| self.health.hears_most(roster, set));
        let goes_on = move |&seat: &usize| {
            self.is_heard(seat) && self.can_rule() && has_majority(roster.seats[seat].site)
        };
        roster.servers(|stage| stage == Stage::Joining).filter(goes_on).map(|seat| self.machine(seat))
    }

    /// A step that takes no machine.
    fn free_step(&self) -> Option<Step> {
        let roster = self.roster();
        if roster.is_changing() {
            let is_lost = |seat| {
                self.is_run_by_machine(seat)
                    && (self.is_dead(seat) || self.is_gone(seat) || self.keeps_failing(seat))
            };
            let is_hopeless = roster.servers(|stage| stage == Stage::Joining).any(is_lost);
            return (is_hopeless && roster.cancel().is_ok()).then_some(Step::Cancel);
        }
        let close =
            self.placement.unwanted_site().filter(|_| self.placement.lacking_sites().next().is_none())?;
        let is_up = |site| self.health.hears_most(roster, roster.set(site, Stage::is_old));
        roster
            .serving_sites()
            .all(is_up)
            .then(|| Step::Begin(Request { close: Some(close.into()), ..self.request() }))
    }

    fn is_gone(&self, seat: usize) -> bool {
        self.health.is_gone(self.directory, self.machine(seat))
    }

    fn needs(&self, loads: &Loads<'a>) -> Vec<Need<'a>> {
        let roster = self.roster();
        let rebuilding = Vec::from_iter((0..roster.sites.len()).filter_map(|site| self.rebuilding(site)));
        if !rebuilding.is_empty() || roster.is_changing() {
            return rebuilding;
        }
        let moving = roster.servers(Stage::is_old).filter_map(|seat| {
            let site = roster.seats[seat].site;
            let cause = self
                .cause(loads, seat)
                .filter(|_| self.health.hears_most(roster, roster.set(site, Stage::is_old)))?;
            Some(Need { cause, site: &roster.sites[site], leaving: vec![seat], coming: 1 })
        });
        let parting = roster.serving_sites().filter_map(|site| self.parting(site));
        let opening = self.placement.lacking_sites();
        let opening = opening.map(|(site, coming)| Need {
            cause: Cause::NewSite,
            site,
            leaving: Vec::new(),
            coming: *coming,
        });
        let mut needs = Vec::from_iter(moving.chain(opening).chain(parting));
        needs.sort_by_key(|it| it.cause);
        needs
    }

    fn cause(&self, loads: &Loads<'a>, seat: usize) -> Option<Cause> {
        if self.is_dead(seat) {
            Some(Cause::Dead)
        } else if self.is_drained(seat) || self.keeps_failing(seat) && self.is_run_by_machine(seat) {
            Some(Cause::Unwanted)
        } else {
            // One at a time leaves a site, so that no copy loses both its connections.
            let is_due = |&it: &usize| {
                loads.reliefs.get(self.machine(it)) == Some(&self.id) && self.is_run_by_machine(it)
            };
            let first = self.roster().set(self.roster().seats[seat].site, Stage::is_old).find(is_due);
            (first == Some(seat)).then_some(Cause::Overload)
        }
    }

    /// One server should leave the rack that has most of a site's, if that has several and all the site's servers are up.
    fn parting(&self, site: usize) -> Option<Need<'a>> {
        let (roster, servers) = (self.roster(), self.roster().set(site, Stage::is_old));
        let machines = Vec::from_iter(servers.clone().map(|seat| self.machine(seat)));
        let mates = |&seat: &usize| self.directory.rack_mates(self.machine(seat), &machines);
        let movable = servers.clone().filter(|seat| mates(seat) > 0 && self.is_run_by_machine(*seat));
        let seat = movable.max_by_key(mates).filter(|_| servers.clone().all(|seat| self.is_heard(seat)))?;
        Some(Need { cause: Cause::SharedRack, site: &roster.sites[site], leaving: vec![seat], coming: 1 })
            .filter(|it| self.placement.unwanted_site().is_none_or(|unwanted| unwanted != it.site))
    }

    /// The machines that would have a site's other servers, after a request that meets this need too.
    fn peers<'r>(&self, need: &Need<'a>, request: &'r Request) -> Vec<&'r str>
    where
        'a: 'r,
    {
        let roster = self.roster();
        let stays = |&seat: &usize| {
            let Seat { name, site, .. } = &roster.seats[seat];
            roster.sites[*site] == need.site
                && !need.leaving.contains(&seat)
                && !request.remove.contains(name)
        };
        let added = request.add_servers.iter().filter(|it| it.site == need.site);
        let staying = roster.servers(Stage::is_new).filter(stays).map(|seat| self.machine(seat));
        staying.chain(added.map(|it| machine_of(&it.name))).collect()
    }

    /// The machines for a need. It waits for one that is receiving another server, if that is in a better rack than any other.
    fn choose(
        &self,
        need: &Need<'a>,
        request: &Request,
        loads: &Loads<'a>,
        receiving: &BTreeSet<&'a str>,
    ) -> Option<Vec<&'a str>> {
        let (usage, used) = (loads.need(self.id, self.layout), self.layout.machines());
        let (mut peers, from) = (self.peers(need, request), || self.machine(need.leaving[0]));
        let mates = |machine, peers: &[&str]| self.directory.rack_mates(machine, peers);
        let is_worth_it = |to| match need.cause {
            Cause::SharedRack => mates(to, &peers) < mates(from(), &peers) && loads.is_sound(to, usage),
            Cause::Overload => {
                mates(to, &peers) <= mates(from(), &peers)
                    && self.roster().relay_on(to).is_none()
                    && loads.gain(from(), to, usage).is_some()
            }
            _ => true,
        };
        let able = loads.ranked(need.site, usage).into_iter();
        let able =
            able.filter(|it| self.health.can_run(it, self.id) && !used.contains(it) && is_worth_it(it));
        let (busy, mut free): (Vec<_>, _) = able.partition(|it| receiving.contains(it));
        if self.is_in_work() {
            loads.prefer_idle(&mut free, usage);
        }
        let chosen = loads.apart(free, &peers, need.coming, usage);
        for machine in chosen.get(..need.coming)? {
            let is_better = |it| mates(it, &peers) < mates(machine, &peers) && loads.is_sound(it, usage);
            if busy.iter().copied().any(is_better) {
                return None;
            }
            peers.push(machine);
        }
        Some(chosen)
    }

    /// What a site needs if it has lost its majority, and no other change could bring that back.
    fn rebuilding(&self, site: usize) -> Option<Need<'a>> {
        let roster = self.roster();
        let sets =
            roster.sets(site).take(if roster.is_overlapping && roster.cancel().is_err() { 2 } else { 1 });
        let lost = sets.filter(|set| !self.health.hears_most(roster, set.clone()));
        let leaving = BTreeSet::from_iter(lost.flatten().filter(|&seat| !self.is_heard(seat)));
        let has_old_majority = self.health.hears_most(roster, roster.set(site, Stage::is_old));
        let leaving = Vec::from_iter(
            leaving.into_iter().filter(|&seat| !has_old_majority || !roster.seats[seat].stage.is_old()),
        );
        let coming = leaving.iter().filter(|&&seat| roster.seats[seat].stage.is_new()).count();
        let is_sure = !leaving.is_empty() && leaving.iter().all(|&seat| self.is_gone(seat));
        is_sure.then(|| Need { cause: Cause::LostMajority, site: &roster.sites[site], leaving, coming })
    }

    /// Adds a need to a request, if there are machines for all of it now.
    fn meet(
        &self,
        need: &Need<'a>,
        request: &mut Request,
        loads: &mut Loads<'a>,
        receiving: &mut BTreeSet<&'a str>,
    ) {
        let machines = self.directory.working_at(need.site);
        let room = MOVES_PER_SITE.max(machines.clone().count() / 2);
        let busy = machines.filter(|machine| receiving.contains(machine)).count();
        if busy > 0 && busy + need.coming > room {
            return;
        }
        // A move that is not pressing comes alone.
        if need.cause >= Cause::SharedRack && request.add_servers.iter().any(|it| it.site == need.site) {
            return;
        }
        let Some(chosen) = self.choose(need, request, loads, receiving) else { return };
        for machine in chosen {
            loads.add(machine, loads.need(self.id, self.layout));
            receiving.insert(machine);
            request.remove.extend(self.roster().relay_on(machine).map(|relay| relay.name.clone()));
            request.add_servers.extend(self.directory.node_on(machine, self.roster().name_on(machine)));
        }
        let leaving =
            if need.cause == Cause::LostMajority { &mut request.give_up } else { &mut request.remove };
        leaving.extend(need.leaving.iter().map(|&seat| self.roster().seats[seat].name.clone()));
    }
}

/// The next step of each layout that has one. Layouts in work have the first choice of machines.
pub(crate) fn decide<'a>(
    cases: impl Iterator<Item = Case<'a>>,
    loads: &mut Loads<'a>,
    mut receiving: BTreeSet<&'a str>,
) -> Vec<(Case<'a>, Step)> {
    let mut cases = Vec::from_iter(cases.filter(Case::can_rule).map(|case| (case.needs(loads), case)));
    cases.retain(|(needs, case)| needs.is_empty() || !case.should_sleep_on());
    cases.sort_by_cached_key(|(needs, case)| (!case.is_in_work(), needs.iter().map(|it| it.cause).min()));
    let decide = |(needs, case): (Vec<Need<'a>>, Case<'a>)| {
        let mut request = case.request();
        needs.iter().for_each(|need| case.meet(need, &mut request, loads, &mut receiving));
        let step = if request == case.request() { case.free_step()? } else { Step::Begin(request) };
        Some((case, step))
    };
    cases.into_iter().filter_map(decide).collect()
}
