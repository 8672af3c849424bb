//! Servers that come to rest in the lulls of a storm, and are woken by a call, as a machine's children are.

use crate::changes::FIRST_CHANGING_SEED;
use crate::checks::{Check, Checked};
use crate::dice::Topic;
use crate::network::Network;
use crate::queue::{MS, SECOND};
use crate::world::{Event, World, note};

/// From this seed on, within each [`FIRST_CHANGING_SEED`] seeds, ten million have servers that rest.
pub const FIRST_RESTING_SEED: u64 = 200_000_000;
const RESTING_SEEDS: u64 = 10_000_000;

pub fn has_rest(seed: u64) -> bool {
    (FIRST_RESTING_SEED..FIRST_RESTING_SEED + RESTING_SEEDS).contains(&(seed % FIRST_CHANGING_SEED))
}

impl World<'_> {
    /// Makes the storm long and thin enough for lulls. Relays would keep the servers awake.
    pub fn plan_rest(&mut self) {
        self.scenario.server.rest_after_us = Some(self.dice.of(Topic::Lulls).pick(&[300 * MS, SECOND]));
        self.scenario.storm_us = self.dice.of(Topic::Lulls).within(10 * SECOND..=30 * SECOND);
        self.scenario.fault_gap_us *= 4;
        self.has_relays = false;
        self.queue.after(SECOND, Event::Lull);
    }

    /// Everybody leaves, and comes back before, while or after the servers come to rest.
    pub fn lull(&mut self) -> Checked {
        self.dice.turn(Topic::Lulls);
        self.lull_until_us = self.now_us() + self.dice.of(Topic::Lulls).within(2 * SECOND..=9 * SECOND);
        for copy in self.running_copies() {
            self.set_online(copy, false)?;
            let back_us = self.lull_until_us + self.dice.of(Topic::Lulls).scale(1..=2 * SECOND);
            self.queue.at(back_us, Event::Online { copy });
        }
        let next_us = self.lull_until_us + self.dice.of(Topic::Lulls).within(500 * MS..=3 * SECOND);
        self.queue.at(next_us, Event::Lull);
        Ok(())
    }

    pub fn saw_rest(&mut self, server: usize, bookmark: loft_server::Bookmark) {
        self.end_process(server, crate::servers::Stop::Killed);
        let machine = &mut self.machines[server];
        (machine.bookmark, machine.is_resting) = (Some(bookmark), true);
        // The hardest disk to tell from the right one is that of an earlier rest.
        machine.backups.push(machine.disk.backup());
    }

    /// Wakes a server at the time that a call reaches it, if it rests now.
    pub fn call(&mut self, server: usize, delay_us: u64) {
        if self.machines[server].is_resting {
            self.queue.after(delay_us, Event::Start { server });
        }
    }

    /// The servers must come to rest by themselves. Then a minority of each site dies, and the others must do all the work.
    pub fn check_rest_and_waking(&mut self) -> Checked {
        note!(self, Story, "EVERYBODY LEAVES");
        self.have_all_left = true;
        self.running_copies().into_iter().try_for_each(|copy| self.set_online(copy, false))?;
        self.wait_until(Check::Liveness, |world| {
            let awake = world.present().into_iter().find(|&it| !world.machines[it].is_resting)?;
            Some(format!("s{awake} does not rest"))
        })?;
        self.have_all_left = false;
        let dead = self.minorities();
        note!(self, Story, "FOR GOOD: {dead:?} cannot be reached");
        dead.iter().for_each(|&server| self.network.cut(&[server], true, u64::MAX));
        self.running_copies().into_iter().try_for_each(|copy| self.set_online(copy, true))?;
        self.edit_and_sync_everywhere()?;
        if !dead.is_empty() {
            self.tally.check("woke and synced without a minority of every site");
        }
        self.network = Network::whole(self.scenario.servers());
        self.wait_until(Check::Liveness, Self::why_not_at_rest)
    }
}
