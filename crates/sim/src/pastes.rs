//! Runs in which people also paste. With the small tuning a few shapes are a large edit, which copies take in slices.

use loft_layout::Request;

use crate::FIRST_CHANGING_SEED;
use crate::dice::Topic;
use crate::workload;
use crate::world::World;

/// Within each [`FIRST_CHANGING_SEED`] seeds, ten million from here on have pastes.
pub const FIRST_PASTING_SEED: u64 = 500_000_000;
const PASTING_SEEDS: u64 = 10_000_000;

pub fn has_pastes(seed: u64) -> bool {
    (FIRST_PASTING_SEED..FIRST_PASTING_SEED + PASTING_SEEDS).contains(&(seed % FIRST_CHANGING_SEED))
}

impl World<'_> {
    /// Now and then, gives a paste in a request's place.
    pub fn with_pasting(&mut self, copy: usize, request: Request) -> Request {
        let dice = self.dice.of(Topic::Person(copy));
        if !dice.percent(10) {
            return request;
        }
        workload::paste(dice, &self.scenario.habits, self.desks[copy].copy().layout())
    }
}
