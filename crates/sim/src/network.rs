//! The links between servers. They lose, repeat and reorder messages, and can be cut in either direction.

use std::ops::RangeInclusive;

use loft_server::PeerMessage;
use loft_wan::{Passage, Wan};

use crate::dice::Topic;
use crate::queue::{MS, SECOND};
use crate::world::{Event, World};

/// The time that a message takes within a site.
pub const LAN_US: RangeInclusive<u64> = 50..=600;

/// Until when each link is cut, and how badly the others behave.
pub struct Network {
    /// By sender, then receiver.
    cut_until_us: Vec<Vec<u64>>,
    pub weather: Weather,
    /// The lines between sites, while they are [limited](crate::lines).
    pub wan: Option<Wan>,
}

/// A spell in which every link misbehaves.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub until_us: u64,
    pub loss_percent: u32,
    pub repeat_percent: u32,
    pub delay_percent: u32,
}

impl Network {
    pub fn whole(servers: usize) -> Self {
        Self { cut_until_us: vec![vec![0; servers]; servers], weather: Weather::default(), wan: None }
    }

    /// Loses all that the servers in `from` send to the others, and with `both_ways` the reverse too.
    pub fn cut(&mut self, from: &[usize], both_ways: bool, until_us: u64) {
        for outside in (0..self.cut_until_us.len()).filter(|server| !from.contains(server)) {
            for &inside in from {
                self.cut_link(inside, outside, until_us);
                if both_ways {
                    self.cut_link(outside, inside, until_us);
                }
            }
        }
    }

    pub fn cut_between(&mut self, one: usize, other: usize, until_us: u64) {
        self.cut_link(one, other, until_us);
        self.cut_link(other, one, until_us);
    }

    /// Makes every link that is cut now stay cut.
    pub fn prolong(&mut self, now_us: u64) {
        self.cut_until_us
            .iter_mut()
            .flatten()
            .filter(|until_us| **until_us > now_us)
            .for_each(|it| *it = u64::MAX);
    }

    pub fn cut_link(&mut self, from: usize, to: usize, until_us: u64) {
        self.cut_until_us[from][to] = self.cut_until_us[from][to].max(until_us);
    }
}

impl World<'_> {
    pub fn send_to_peer(&mut self, from: usize, to: usize, mut message: PeerMessage) {
        let now_us = self.now_us();
        let weather =
            Some(self.network.weather).filter(|weather| weather.until_us > now_us).unwrap_or_default();
        if self.network.cut_until_us[from][to] > now_us || self.are_parted(from, to) {
            return;
        }
        if self.dice.of(Topic::Link(from, to)).percent(weather.loss_percent) {
            return self.tally.fault("message lost");
        }
        if self.scenario.encode_peer_messages {
            let mut decoder = loft_wire::Decoder::default();
            let decoded =
                loft_wire::encode(&message).into_iter().find_map(|frame| decoder.push(&frame).transpose());
            message = decoded.expect("the last frame ends a message").expect("a peer's message decodes");
        }
        let sites = [from, to].map(|server| self.scenario.site_of(server));
        let far = sites[0] != sites[1];
        let wakes = self.machines[from].process.as_ref().is_some_and(|it| it.server.wakes_peers());
        if far && self.network.wan.is_some() {
            if wakes {
                self.call(to, self.scenario.wan_us);
            }
            return self.advance_lines(Some(Passage { from, to, sites, message }));
        }
        let mut delay_us =
            self.dice.of(Topic::Link(from, to)).within(LAN_US) + if far { self.scenario.wan_us } else { 0 };
        if wakes {
            self.call(to, delay_us);
        }
        if self.dice.of(Topic::Link(from, to)).percent(weather.repeat_percent) {
            self.tally.fault("message repeated");
            let again_us = delay_us + self.dice.of(Topic::Link(from, to)).scale(100..=2 * SECOND);
            self.queue.after(again_us, Event::Peer { from, to, message: message.clone() });
        }
        if self.dice.of(Topic::Link(from, to)).percent(weather.delay_percent) {
            self.tally.fault("message held back");
            delay_us += self.dice.of(Topic::Link(from, to)).scale(MS..=2 * SECOND);
        }
        self.queue.after(delay_us, Event::Peer { from, to, message });
    }
}
