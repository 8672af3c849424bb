//! A node's *rank*: that of the wish at whose step it is taken.
//!
//! Ranks are not stored, because one write can change a whole group's. They are worked out from the sources upstream.

use crate::bodies::{reroot, towards_root};
use crate::slab::NONE;
use crate::{Rank, Solver};

/// The ranks of the entries of driven bodies, as far as one change has needed them. A body's `ranked` is its place
/// here, if the body is found there.
#[derive(Default)]
pub(crate) struct EntryRanks(Vec<(u32, Rank)>);

impl Solver {
    #[inline]
    pub(crate) fn wish_rank(&self, node: u32) -> Rank {
        self.graph.attributes.wish(self.graph.nodes[node].attr()).0
    }

    /// The adjustable node of lowest rank, leaving out `except`.
    pub(crate) fn weakest(&mut self, constraint: u32, except: u32, ranks: &mut EntryRanks) -> u32 {
        let stored = &self.graph.constraints[constraint];
        let (count, is_choice) = (stored.adjustable.into(), stored.adjustable > 1 + u8::from(except != NONE));
        let mut weakest = (Rank::LOCKED, NONE);
        for index in 0..count {
            let node = self.graph.node(constraint, index);
            if node != except {
                let rank = if is_choice { self.planned_rank(node, ranks) } else { Rank::LOCKED };
                weakest = weakest.min((rank, node));
            }
        }
        weakest.1
    }

    pub(crate) fn rank(&mut self, node: u32, ranks: &mut EntryRanks) -> Rank {
        if self.graph.is_locked(node) { Rank::LOCKED } else { self.planned_rank(node, ranks) }
    }

    /// The node's rank according to the plan alone, worked out from the sources upstream.
    fn planned_rank(&mut self, node: u32, ranks: &mut EntryRanks) -> Rank {
        let known = ranks.0.len();
        self.list_unranked(node, ranks);
        let mut done = known;
        while let Some(&(handle, _)) = ranks.0.get(done) {
            let (entry, driver) = (self.bodies.slab[handle].entry, self.bodies.slab[handle].driver);
            for index in 0..self.graph.constraints[driver].adjustable.into() {
                let input = self.graph.node(driver, index);
                if input != entry {
                    self.list_unranked(input, ranks);
                }
            }
            done += 1;
        }
        self.plan_steps += done - known + 1;
        for place in (known..done).rev() {
            let body = &self.bodies.slab[ranks.0[place].0];
            let (entry, driver, mut last_input) = (body.entry, body.driver, Rank::LOCKED);
            for index in 0..self.graph.constraints[driver].adjustable.into() {
                let input = self.graph.node(driver, index);
                if input != entry {
                    last_input = last_input.min(self.rank_in_body(input, ranks));
                }
            }
            ranks.0[place].1 = self.raised(last_input, driver, entry);
        }
        self.rank_in_body(node, ranks)
    }

    #[inline]
    fn list_unranked(&mut self, node: u32, ranks: &mut EntryRanks) {
        let handle = self.graph.nodes[node].body;
        let body = &mut self.bodies.slab[handle];
        if body.driver != NONE && ranks.0.get(body.ranked as usize).is_none_or(|found| found.0 != handle) {
            body.ranked = ranks.0.len() as u32;
            ranks.0.push((handle, Rank::LOCKED));
        }
    }

    /// The rank of a node whose body's entry has a known rank.
    #[inline]
    fn rank_in_body(&mut self, node: u32, ranks: &EntryRanks) -> Rank {
        let body = &self.bodies.slab[self.graph.nodes[node].body];
        let mut rank =
            if body.driver == NONE { self.wish_rank(body.entry) } else { ranks.0[body.ranked as usize].1 };
        if body.size > 1 && rank.wish.time() <= body.newest_definition {
            let mut steps = reroot(&mut self.graph, body.entry);
            for (output, constraint) in towards_root(&self.graph, node) {
                rank = self.raised(rank, constraint, output);
                steps += 1;
            }
            self.plan_steps += steps;
        }
        rank
    }

    /// The rank at which a constraint takes `output`, if its last input is taken at `rank`: its definition's
    /// own wish may get there first.
    #[inline]
    pub(crate) fn raised(&self, rank: Rank, constraint: u32, output: u32) -> Rank {
        let follows = self.graph.node(constraint, 0) == output;
        if follows { rank.max(self.graph.priority(constraint).into()) } else { rank }
    }
}
