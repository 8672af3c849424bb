//! Runs whose sites are joined by thin and lossy lines, each with a round trip of its own.

use loft_wan::{Passage, Quality, Wan, spread};

use crate::changes::FIRST_CHANGING_SEED;
use crate::dice::Topic;
use crate::queue::MS;
use crate::rings::FIRST_RING_SEED;
use crate::world::{Event, World, note};

/// From this seed up to [`FIRST_RING_SEED`], within each [`FIRST_CHANGING_SEED`] seeds, the lines are limited.
pub const FIRST_THIN_SEED: u64 = 998_500_000;
/// The servers at each site.
pub const FAR_FLUNG: &[&[usize]] =
    &[&[3, 3], &[1, 1, 1], &[3, 3, 3], &[3, 3, 3], &[5, 3, 1], &[1, 3, 1, 1, 3, 1], &[3, 3, 3, 3, 3, 3]];

pub fn is_thin(seed: u64) -> bool {
    (FIRST_THIN_SEED..FIRST_RING_SEED).contains(&(seed % FIRST_CHANGING_SEED))
}

impl World<'_> {
    /// Limits the lines until the network is next made whole.
    pub fn limit_lines(&mut self) {
        let mut wan = Wan::default();
        wan.lacks_quic = self.dice.of(Topic::Lines).percent(30);
        let most_us = self.dice.of(Topic::Lines).pick(&[80 * MS, 300 * MS]);
        for (sites, round_trip_us) in spread(self.scenario.sites(), 20 * MS, most_us) {
            let mbit = Some(self.dice.of(Topic::Lines).pick(&[0.05, 0.2, 0.5, 1.0, 10.0]));
            let quality = Quality {
                round_trip_us,
                mbit,
                loss_percent: self.dice.of(Topic::Lines).pick(&[0.0, 1.0, 10.0]),
            };
            note!(self, Story, "the line between sites {sites:?}: {quality:?}");
            wan.set(sites, quality);
        }
        self.tally.fault("thin lines");
        self.network.wan = Some(wan);
    }

    /// Moves what waits for a line, and a new message if there is one.
    pub fn advance_lines(&mut self, new: Option<Passage>) {
        let Some(wan) = &mut self.network.wan else { return };
        let (now_us, awaited_us) = (self.queue.now_us(), wan.deadline_us());
        new.into_iter().for_each(|passage| wan.send(passage));
        for (due_us, Passage { from, to, message, .. }) in wan.advance(now_us) {
            self.queue.at(due_us, Event::Peer { from, to, message });
        }
        if let Some(due_us) = wan.deadline_us().filter(|&it| Some(it) != awaited_us) {
            self.queue.at(due_us, Event::Lines);
        }
    }
}
