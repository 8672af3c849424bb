//! Runs in which most of a site's servers vanish, are given up and replaced, and come back when the storm is long over.
//!
//! They may be dead, or cut off together and still saving. Either way, nothing that they saved may be lost in the end.

use loft_roster::{Request, Roster, Stage};

use crate::blend::Blend;
use crate::changes::{FIRST_CHANGING_SEED, Plan, newcomers};
use crate::checks::{Check, Checked};
use crate::dice::Dice;
use crate::history::Edits;
use crate::network::Network;
use crate::queue::SECOND;
use crate::scenario::Scenario;
use crate::servers::Stop;
use crate::world::{World, note};

/// From this seed on, for ten million seeds, most of a site's servers go missing.
pub const FIRST_MISSING_SEED: u64 = FIRST_CHANGING_SEED + 700_000_000;

pub fn has_missing(seed: u64) -> bool {
    (FIRST_MISSING_SEED..FIRST_MISSING_SEED + 10_000_000).contains(&seed)
}

/// The servers that vanish, and when.
#[derive(Debug, Default)]
pub struct Vanishing {
    pub servers: Vec<usize>,
    at_us: u64,
    are_dead: bool,
    pub is_in_force: bool,
}

pub fn draw_scenario(dice: &mut Dice, blend: Blend) -> Scenario {
    loop {
        let scenario = Scenario::draw(dice, blend.is_ring, blend.is_thin);
        let first = &scenario.server.roster;
        let site = dice.index(first.sites.len());
        let mut servers = Vec::from_iter(first.set(site, Stage::is_old));
        servers.sort_by_cached_key(|_| dice.bits());
        servers.truncate(servers.len() - dice.index(servers.len() / 2 + 1));
        let request = Request {
            give_up: servers.iter().map(|&server| first.seats[server].name.clone()).collect(),
            add_servers: newcomers(first, site, servers.len()),
            ..Request::default()
        };
        if let Some(mut plan) = Plan::of(first, request) {
            let (at_us, are_dead) = (dice.within(0..=scenario.storm_us / 2), dice.percent(50));
            if dice.percent(25) {
                plan.add(Request { close: Some(first.sites[site].clone()), ..Request::default() });
            }
            return Scenario {
                plan,
                vanishing: Vanishing { servers, at_us, are_dead, is_in_force: false },
                ..scenario
            };
        }
    }
}

impl World<'_> {
    /// Has the servers vanish once it is time. Returns whether the administrator must still wait.
    pub fn awaits_vanishing(&mut self) -> bool {
        let now_us = self.now_us();
        let Vanishing { servers, at_us, are_dead, is_in_force } = &mut self.scenario.vanishing;
        if servers.is_empty() || !self.storming {
            return false;
        }
        let must_wait = now_us < *at_us + SECOND;
        if now_us >= *at_us && !std::mem::replace(is_in_force, true) && *are_dead {
            for server in servers.clone() {
                self.administrator.dead.insert(server);
                self.stop_server(server, Stop::PowerCut);
            }
        }
        must_wait
    }

    /// Whether only one of two servers has vanished.
    pub fn are_parted(&self, one: usize, other: usize) -> bool {
        let Vanishing { servers, is_in_force, .. } = &self.scenario.vanishing;
        *is_in_force && servers.contains(&one) != servers.contains(&other)
    }

    /// These saved edits, but for those of which no disk at their site counts any more, or soon will not.
    pub fn unless_vanished(&self, mut edits: Edits) -> Edits {
        let (vanished, roster) = (&self.scenario.vanishing.servers, self.administrator.roster());
        if let Some(&server) = vanished.iter().find(|&&server| !roster.is_retired(server)) {
            let site = self.scenario.servers_at(self.scenario.site_of(server));
            let mut out_of_reach = self.history.saved_through(vanished);
            let survivors = site.into_iter().filter(|it| *it < roster.founders && !vanished.contains(it));
            for status in
                survivors.filter_map(|it| self.status(it)).filter(|_| self.scenario.vanishing.is_in_force)
            {
                out_of_reach.difference_with(&self.history.contents(&status.held).edits);
            }
            edits.difference_with(&out_of_reach);
        }
        edits
    }

    /// With every other fault mended, the site must be rebuilt without them. Voters that restart may have to wait for them, though.
    pub fn do_without_the_vanished(&mut self) -> Checked {
        if !self.scenario.vanishing.is_in_force {
            return Ok(());
        }
        self.network = Network::whole(self.scenario.servers());
        self.run_for(5 * SECOND)?;
        let founders = self.administrator.roster().founders;
        let mut others = (0..founders).filter(|server| !self.scenario.vanishing.servers.contains(server));
        if others.all(|server| self.status(server).is_some_and(|status| status.voting && status.witness)) {
            let is_rebuilt = |roster: &Roster| roster.version > 0 && !roster.is_changing();
            self.wait_until(Check::Liveness, |world| {
                (!is_rebuilt(world.administrator.roster())).then(|| "the site has not been rebuilt".into())
            })?;
            self.tally.check("a site was rebuilt without most of its servers");
        }
        for copy in self.running_copies() {
            self.edit_at_random(copy)?;
            self.sync(copy)?;
        }
        self.run_for(3 * SECOND)?;
        if self.unless_vanished(self.history.saved.clone()) != self.history.saved {
            self.tally.path("a missing server brought back saved edits");
        }
        note!(self, Story, "THE VANISHED RETURN");
        self.scenario.vanishing.is_in_force = false;
        self.wait_until(Check::Liveness, Self::why_changing)
    }
}
