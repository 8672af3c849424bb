//! Clusters of four to six sites, in which none reaches all the others: they stand in a ring or a line.

use crate::changes::FIRST_CHANGING_SEED;
use crate::dice::Topic;
use crate::world::World;

/// From this seed on, within each [`FIRST_CHANGING_SEED`] seeds, the sites form a ring or a line until the storm ends.
pub const FIRST_RING_SEED: u64 = 999_000_000;
/// The servers at each site.
pub const RINGS: &[&[usize]] = &[
    &[1, 1, 1, 1],
    &[3, 1, 1, 1],
    &[3, 1, 3, 1],
    &[3, 3, 3, 3],
    &[1, 1, 1, 1, 1],
    &[3, 1, 1, 1, 3],
    &[1, 1, 1, 1, 1, 1],
    &[1, 3, 1, 1, 3, 1],
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    Ring,
    Line,
}

pub fn is_ring(seed: u64) -> bool {
    seed % FIRST_CHANGING_SEED >= FIRST_RING_SEED
}

impl World<'_> {
    /// Leaves only the links between neighbouring sites. In a line the first and the last are not neighbours.
    pub fn cut_across_the_ring(&mut self, until_us: u64) -> Shape {
        // A line would fall apart where a site is closed.
        let open = Vec::from_iter((0..self.scenario.sites()).filter(|&it| !self.scenario.plan.closes(it)));
        let (sites, shape) = (open.len(), self.dice.of(Topic::Lines).pick(&[Shape::Ring, Shape::Line]));
        for (site, far) in (0..sites).flat_map(|site| (site + 2..sites).map(move |far| (site, far))) {
            if shape == Shape::Line || far - site < sites - 1 {
                for one in self.scenario.servers_at(open[site]) {
                    let others = self.scenario.servers_at(open[far]);
                    others.into_iter().for_each(|other| self.network.cut_between(one, other, until_us));
                }
            }
        }
        shape
    }
}
