//! Runs whose first change of servers comes at the worst moment: when one dead server of its site may alone have saved edits.
//!
//! A bare majority of the site is cut off, saves, and loses power. All but one of those go back to before the cut, without a
//! trace. That one stays down for the rest of the storm.

use loft_roster::Stage;

use crate::blend::Blend;
use crate::changes::{FIRST_CHANGING_SEED, Plan};
use crate::dice::Dice;
use crate::faults::Fault;
use crate::network::Network;
use crate::queue::SECOND;
use crate::scenario::Scenario;
use crate::servers::Stop;
use crate::world::{World, note};

/// From this seed on, for ten million seeds, servers are changed after a lapse.
pub const FIRST_LAPSING_SEED: u64 = FIRST_CHANGING_SEED + 720_000_000;
const CUT_US: u64 = 2 * SECOND;

pub fn has_lapse(seed: u64) -> bool {
    (FIRST_LAPSING_SEED..FIRST_LAPSING_SEED + 10_000_000).contains(&seed)
}

/// What is still to come. The first of the servers keeps its disk.
#[derive(Debug, Default)]
pub enum Lapse {
    Cut {
        servers: Vec<usize>,
        at_us: u64,
    },
    Loss {
        servers: Vec<usize>,
        at_us: u64,
    },
    #[default]
    Nothing,
}

pub fn draw_scenario(dice: &mut Dice, blend: Blend) -> Scenario {
    loop {
        let scenario = Scenario::draw(dice, blend.is_ring, blend.is_thin);
        let plan = Plan::draw(dice, &scenario.server.roster);
        let site = plan.first_site();
        let mut servers = Vec::from_iter(scenario.server.roster.set(site, Stage::is_old));
        if servers.len() >= 3 {
            servers.sort_by_cached_key(|_| dice.bits());
            servers.truncate(servers.len() / 2 + 1);
            let lapse = Lapse::Cut { servers, at_us: dice.within(SECOND..=2 * SECOND) };
            return Scenario { plan, lapse, storm_us: scenario.storm_us + 6 * SECOND, ..scenario };
        }
    }
}

impl World<'_> {
    /// Takes the lapse's next step once it is time. Returns whether the administrator must still wait.
    pub fn awaits_lapse(&mut self) -> bool {
        let now_us = self.now_us();
        self.scenario.lapse = match std::mem::take(&mut self.scenario.lapse) {
            Lapse::Nothing => return false,
            _ if !self.storming => return false,
            Lapse::Cut { servers, at_us } if at_us <= now_us => {
                for &server in &servers {
                    self.machines[server].backups = vec![self.machines[server].disk.backup()];
                }
                // The administrator comes by within a second.
                self.network.cut(&servers, true, now_us + CUT_US + SECOND);
                Lapse::Loss { servers, at_us: now_us + CUT_US }
            }
            Lapse::Loss { servers, at_us } if at_us <= now_us => {
                self.lapse(&servers);
                Lapse::Nothing
            }
            later => later,
        };
        true
    }

    fn lapse(&mut self, servers: &[usize]) {
        note!(self, Story, "FAULT of {servers:?}, the first dies and the others go back");
        self.administrator.dead.insert(servers[0]);
        self.stop_server(servers[0], Stop::PowerCut);
        for &server in &servers[1..] {
            if self.may_lose_state(server) {
                self.machines[server].backups.truncate(1);
                self.lose_state(Fault::RollBackUnseen, server);
            }
        }
        self.network = Network::whole(self.machines.len());
    }
}
