//! A node's *rank*: that of the wish at whose step it is taken.
//!
//! Ranks are not stored, because one write can change a whole group's. They are worked out from the sources upstream.

use rustc_hash::FxHashMap;

use crate::bodies::{reroot, towards_root};
use crate::slab::NONE;
use crate::walk::Nodes;
use crate::{Rank, Solver};

/// The ranks of the entries of driven bodies, as far as one change has needed them.
pub(crate) type EntryRanks = FxHashMap<u32, Rank>;

impl Solver {
    pub(crate) fn wish_rank(&self, node: u32) -> Rank {
        self.attributes.wish(self.graph.nodes[node].attr).0
    }

    /// The adjustable node of lowest rank, leaving out `except`.
    pub(crate) fn weakest(&mut self, constraint: u32, except: u32, ranks: &mut EntryRanks) -> u32 {
        let open = |&node: &u32| node != except;
        let choices: Nodes = self.graph.adjustable(constraint).filter(open).collect();
        match choices[..] {
            [only] => only,
            _ => choices
                .into_iter()
                .min_by_key(|&node| self.planned_rank(node, ranks))
                .expect("a node is free"),
        }
    }

    pub(crate) fn rank(&mut self, node: u32, ranks: &mut EntryRanks) -> Rank {
        if self.graph.is_locked(node) { Rank::LOCKED } else { self.planned_rank(node, ranks) }
    }

    /// The node's rank according to the plan alone, worked out from the sources upstream.
    fn planned_rank(&mut self, node: u32, ranks: &mut EntryRanks) -> Rank {
        let mut upstream = Nodes::from_slice(&[self.graph.nodes[node].body]);
        let mut done = 0;
        while let Some(&handle) = upstream.get(done) {
            let body = &self.bodies.slab[handle];
            if body.driver != NONE && !ranks.contains_key(&handle) {
                let inputs = self.graph.adjustable(body.driver).filter(|&input| input != body.entry);
                upstream.extend(inputs.map(|input| self.graph.nodes[input].body));
            }
            done += 1;
        }
        self.plan_steps += done;
        for handle in upstream.into_iter().rev() {
            let (entry, driver) = (self.bodies.slab[handle].entry, self.bodies.slab[handle].driver);
            if driver == NONE || ranks.contains_key(&handle) {
                continue;
            }
            let inputs: Nodes = self.graph.adjustable(driver).filter(|&input| input != entry).collect();
            let last_input = inputs.into_iter().map(|input| self.rank_in_body(input, ranks)).min();
            ranks.insert(handle, self.raised(last_input.unwrap_or(Rank::LOCKED), driver, entry));
        }
        self.rank_in_body(node, ranks)
    }

    /// The rank of a node whose body's entry has a known rank.
    fn rank_in_body(&mut self, node: u32, ranks: &EntryRanks) -> Rank {
        let handle = self.graph.nodes[node].body;
        let body = &self.bodies.slab[handle];
        let mut rank = if body.driver == NONE { self.wish_rank(body.entry) } else { ranks[&handle] };
        if rank.wish.time() <= body.newest_definition {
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
    pub(crate) fn raised(&self, rank: Rank, constraint: u32, output: u32) -> Rank {
        let follows = self.graph.node(constraint, 0) == output;
        if follows { rank.max(self.graph.constraints[constraint].priority.into()) } else { rank }
    }
}
