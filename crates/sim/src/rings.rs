//! Clusters of four sites, in which none reaches all the others: each is cut off from the one opposite.

use crate::changes::FIRST_CHANGING_SEED;
use crate::world::World;

/// From this seed on, within each [`FIRST_CHANGING_SEED`] seeds, the sites form a ring until the storm ends.
pub const FIRST_RING_SEED: u64 = 999_000_000;
/// The servers at each site. Some site reaches a majority of them all.
pub const RINGS: &[&[usize]] = &[&[1, 1, 1, 1], &[1, 1, 1, 1], &[3, 1, 1, 1], &[3, 1, 3, 1], &[3, 3, 3, 3]];

pub fn is_ring(seed: u64) -> bool {
    seed % FIRST_CHANGING_SEED >= FIRST_RING_SEED
}

impl World<'_> {
    pub fn cut_across_the_ring(&mut self, until_us: u64) {
        for site in 0..2 {
            for one in self.scenario.servers_at(site) {
                let opposite = self.scenario.servers_at(site + 2);
                opposite.into_iter().for_each(|other| self.network.cut_between(one, other, until_us));
            }
        }
    }
}
