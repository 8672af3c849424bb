//! The cluster's level. Most runs begin at this release's. The others begin at the one before, and are raised on the way.
//!
//! As in a real node, a server's driver notes the first level, learns of it from its register, and tells its copies.

use bytes::Bytes;
use loft_server::Change;
use loft_wire::{Level, ToCopy};

use crate::connections::{Callee, Caller, Direction};
use crate::dice::{Dice, Topic};
use crate::queue::MS;
use crate::world::{Event, World, note};

/// The share of runs that are upgraded.
const UPGRADED_PERCENT: u32 = 25;

/// From when on the cluster is to be at this release's level.
pub fn draw_upgrade_us(dice: &mut Dice, storm_us: u64) -> u64 {
    if dice.percent(UPGRADED_PERCENT) { dice.within(0..=storm_us) } else { 0 }
}

pub fn frame(level: Level) -> Bytes {
    loft_wire::encode(&ToCopy::Level(level)).remove(0)
}

impl World<'_> {
    /// Each server that knows an arbiter asks for the level that is due, until one has the newest.
    pub fn tend_level(&mut self) {
        self.dice.turn(Topic::Level);
        if self.history.level == Some(Level::NEWEST) {
            return;
        }
        let (true_us, gap_us) = (self.now_us(), self.dice.of(Topic::Level).scale(20 * MS..=300 * MS));
        self.queue.after(gap_us, Event::Level);
        let level = if true_us < self.upgrade_us { Level::NEWEST.lowest_spoken() } else { Level::NEWEST };
        for machine in &mut self.machines {
            let now = machine.now_at(true_us);
            if let Some(process) = machine.process.as_mut().filter(|it| it.paused.is_none())
                && let Some(register) = process.server.register().filter(|it| it.level() < Some(level))
                && process.server.status().arbiter.is_some()
            {
                let writes = vec![register.setting_level(level)];
                process.server.handle_change(now, Change { id: self.dice.of(Topic::Level).bits(), writes });
            }
        }
    }

    /// What a node knows the cluster to have reached. A relay hears it from its site's servers.
    pub fn level_at(&self, node: Callee) -> Level {
        let servers = match node {
            Callee::Server(server) => vec![server],
            Callee::Relay(relay) => self.scenario.servers_at(self.posts[relay].site),
        };
        let known = servers.into_iter().filter_map(|it| self.machines[it].process.as_ref()?.level);
        known.max().unwrap_or(Level::NEWEST.lowest_spoken())
    }

    pub fn hear_level(&mut self, server: usize, heard: Option<Level>) {
        let Some(level) = heard.filter(|_| heard > self.process(server).level) else { return };
        note!(self, Story, "s{server} is at level {level}");
        self.process(server).level = heard;
        self.history.level = self.history.level.max(heard);
        let relays = self.relays_at(self.scenario.site_of(server)).into_iter().map(Callee::Relay);
        let nodes = Vec::from_iter(relays.chain([Callee::Server(server)]));
        for id in self.open_connections() {
            if nodes.contains(&self.connections[id].callee) && self.connections[id].accepted_by.is_some() {
                self.tell_level(id);
            }
        }
    }

    pub fn tell_level(&mut self, connection: usize) {
        if let Caller::Copy(_) = self.connections[connection].caller {
            let level = self.level_at(self.connections[connection].callee);
            self.transmit(connection, Direction::ToCopy, Some(frame(level)));
        }
    }
}
