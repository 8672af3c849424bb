//! Faults that take away what a server had on disk, or make it doubt that.
//!
//! They are limited to a minority of each site, counting each server until it has caught up and votes again.

use crate::dice::Topic;
use crate::disk::SimDisk;
use crate::faults::Fault;
use crate::network::Network;
use crate::queue::{MS, SECOND};
use crate::servers::Stop;
use crate::world::{Event, World, note};

impl World<'_> {
    /// The servers of a site that have lost state and not yet made up for it.
    pub fn recovering_at(&mut self, site: usize) -> Vec<usize> {
        let mut servers = self.scenario.servers_at(site);
        servers.retain(|&server| {
            if self.machines[server].lost_unseen && self.has_missing_at(site) {
                return true;
            }
            let recovered = self.status(server).is_some_and(|status| {
                status.witness && status.serving && status.voting && status.unfinished.is_none()
            });
            self.machines[server].lost_state &= !recovered;
            self.machines[server].lost_unseen &= !recovered;
            self.machines[server].lost_state && !self.administrator.roster().is_retired(server)
        });
        servers
    }

    /// Whether a site has a missing server, which may alone have what a disk there lost without a trace.
    pub fn has_missing_at(&self, site: usize) -> bool {
        self.administrator.roster().missing().any(|server| self.scenario.site_of(server) == site)
    }

    /// How many servers a site can do without.
    pub fn minority_at(&self, site: usize) -> usize {
        (self.scenario.plan.least_at(site) - 1) / 2
    }

    pub fn may_lose_state(&mut self, server: usize) -> bool {
        let site = self.scenario.site_of(server);
        self.scenario.vanishing.servers.iter().all(|&it| self.scenario.site_of(it) != site)
            && self.recovering_at(site).iter().filter(|&&other| other != server).count()
                < self.minority_at(site)
    }

    pub fn lose_state(&mut self, fault: Fault, server: usize) {
        // After a power cut, damage to the last commit cannot be told from a torn write.
        let unseen = self.scenario.allows_unseen_loss() && self.dice.of(Topic::Faults).percent(50);
        self.stop_server(server, if unseen { Stop::PowerCut } else { Stop::Killed });
        let machine = &mut self.machines[server];
        machine.lost_state = true;
        machine.lost_unseen |= fault == Fault::RollBackUnseen || fault == Fault::Damage && unseen;
        match (fault, self.dice.of(Topic::Faults).choose(&machine.backups).cloned()) {
            (Fault::Damage, _) => {
                let file = machine.disk.damage();
                note!(self, Story, "      {file:?}");
            }
            (Fault::Restore | Fault::RollBackUnseen, Some(backup)) => {
                machine.disk =
                    SimDisk::restored(backup, fault == Fault::Restore, self.dice.of(Topic::Faults).fork());
            }
            _ => machine.disk = SimDisk::new(self.dice.of(Topic::Faults).fork()),
        }
    }

    /// Every server stops, and starts again on a fresh copy of its folder. Nothing is lost, but none can know that.
    pub fn move_cluster(&mut self) {
        for server in 0..self.machines.len() {
            self.stop_server(server, Stop::PowerCut);
            let machine = &mut self.machines[server];
            machine.disk = SimDisk::restored(machine.disk.backup(), true, self.dice.of(Topic::Faults).fork());
            machine.lost_state = true;
        }
    }

    /// The worst case for consensus. A bare majority that includes `server` commits rulings. Then `server` forgets
    /// them, and finds itself with all the servers that never heard of them, which is a majority too.
    pub fn begin_defection(&mut self, server: usize) {
        let mut left_out: Vec<_> = (0..self.machines.len()).filter(|&other| other != server).collect();
        left_out.sort_by_cached_key(|&other| {
            (
                self.scenario.site_of(other) != self.scenario.site_of(server),
                self.dice.of(Topic::Faults).bits(),
            )
        });
        left_out.truncate(self.machines.len() / 2);
        note!(self, Story, "      left out: {left_out:?}");
        let until_us = self.now_us() + self.dice.of(Topic::Faults).within(200 * MS..=2 * SECOND);
        self.network.cut(&left_out, true, until_us);
        left_out.push(server);
        self.queue.at(until_us, Event::Defect { server, side: left_out });
    }

    pub fn defect(&mut self, server: usize, side: &[usize]) {
        if self.machines[server].process.is_none() || !self.may_lose_state(server) {
            return;
        }
        let last = if self.scenario.allows_unseen_loss() { Fault::RollBackUnseen } else { Fault::Damage };
        let fault = self.dice.of(Topic::Faults).pick(&[Fault::Wipe, Fault::Restore, last]);
        note!(self, Story, "FAULT s{server} changes sides, after {fault:?}");
        self.tally.fault("server lost its disk and changed sides");
        self.lose_state(fault, server);
        self.network = Network::whole(self.machines.len());
        let until_us = self.now_us() + self.dice.of(Topic::Faults).within(SECOND..=4 * SECOND);
        self.network.cut(side, true, until_us);
    }
}
