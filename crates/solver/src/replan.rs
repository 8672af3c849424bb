//! Planning a whole group afresh, in two passes over its tree and with no sorting.
//!
//! Hang the tree from any node. Going up, each node learns the strongest claim on it from below. Going down,
//! each constraint either won the node above it, or computes the weakest node below it.

use std::ops::Range;

use crate::bodies::LARGE_BODY;
use crate::slab::NONE;
use crate::{Rank, Solver};

/// A group of this many nodes gets its convoys as soon as it is built.
const LARGE_GROUP: usize = 8 * LARGE_BODY as usize;

pub(crate) struct Member {
    pub node: u32,
    /// The strongest claim on the node from itself and below.
    rank: Rank,
    /// The constraint that computes the node, or `NONE`.
    pub taker: u32,
    /// How many nodes below it would be in its body.
    hung: u32,
}

/// A constraint, with the indices of its nodes among the members.
pub(crate) struct Branch {
    pub constraint: u32,
    pub above: usize,
    pub below: Range<usize>,
}

impl Solver {
    pub(crate) fn replan_groups(&mut self) {
        let (mut members, mut branches) = (Vec::new(), Vec::new());
        for node in std::mem::take(&mut self.groups.unplanned) {
            if self.groups.is_unplanned(&self.graph, node) {
                self.groups.set_unplanned(&self.graph, node, false);
                self.hang(node, &mut members, &mut branches);
                self.choose_takers(&mut members, &branches);
                self.choose_rigid(&mut members, &branches);
                self.rebuild_bodies(&members, &branches);
                self.enter_bodies(&members);
            }
        }
        self.plan_steps = 0;
    }

    /// Plans afresh a group whose bodies are sound, after the wish of its source `node` has weakened.
    pub(crate) fn replan_in_place(&mut self, node: u32) {
        let (mut members, mut branches) = (Vec::new(), Vec::new());
        self.hang(node, &mut members, &mut branches);
        self.choose_takers(&mut members, &branches);
        self.enter_bodies(&members);
        self.plan_steps += members.len();
    }

    pub(crate) fn hang(&self, root: u32, members: &mut Vec<Member>, branches: &mut Vec<Branch>) {
        // Until the passes begin, `taker` holds the constraint that a member hangs from.
        let member = |node, taker| Member { node, rank: Rank::LOCKED, taker, hung: 0 };
        members.clear();
        branches.clear();
        members.push(member(root, NONE));
        let mut above = 0;
        while let Some(next) = members.get_mut(above) {
            let (node, via) = (next.node, std::mem::replace(&mut next.taker, NONE));
            for constraint in self.graph.adjusters(node) {
                if constraint == via {
                    continue;
                }
                let first = members.len();
                for other in self.graph.adjustable(constraint) {
                    if other != node {
                        members.push(member(other, constraint));
                    }
                }
                branches.push(Branch { constraint, above, below: first..members.len() });
            }
            above += 1;
        }
        // Apart from the walk, these reads do not wait for each other.
        members.iter_mut().for_each(|member| member.rank = self.wish_rank(member.node));
    }

    pub(crate) fn choose_takers(&self, members: &mut [Member], branches: &[Branch]) {
        let definition = |branch: &Branch| Rank::from(self.graph.priority(branch.constraint));
        let follows = |branch: &Branch, member: &Member| self.graph.node(branch.constraint, 0) == member.node;
        // A follower that hangs below comes first there. Its definition takes it unless a stronger claim has.
        let takes_follower = |branch: &Branch, members: &[Member]| {
            let first = members[branch.below.clone()].first();
            first.is_some_and(|first| follows(branch, first) && definition(branch) > first.rank)
        };
        for branch in branches.iter().rev() {
            if takes_follower(branch, members) {
                continue;
            }
            let mut claim =
                branch.below.clone().map(|below| members[below].rank).min().unwrap_or(Rank::LOCKED);
            let above = &mut members[branch.above];
            if follows(branch, above) {
                claim = claim.max(definition(branch));
            }
            if claim > above.rank {
                (above.rank, above.taker) = (claim, branch.constraint);
            }
        }
        for branch in branches {
            if members[branch.above].taker != branch.constraint {
                let output = if takes_follower(branch, members) {
                    branch.below.start
                } else {
                    branch
                        .below
                        .clone()
                        .min_by_key(|&below| members[below].rank)
                        .expect("no conflict is active")
                };
                members[output].taker = branch.constraint;
            }
        }
    }

    /// Going up, leaves loose each constraint that would join a large body to the rest.
    pub(crate) fn choose_rigid(&mut self, members: &mut [Member], branches: &[Branch]) {
        for branch in branches.iter().rev() {
            let below = members.get(branch.below.start).map_or(0, |member| member.hung + 1);
            let rigid = below < LARGE_BODY && self.could_be_rigid(branch.constraint);
            self.graph.constraints[branch.constraint].set_rigid(rigid);
            members[branch.above].hung += if rigid { below } else { 0 };
        }
    }

    pub(crate) fn rebuild_bodies(&mut self, members: &[Member], branches: &[Branch]) {
        members.iter().for_each(|member| self.bodies.disband(self.graph.nodes[member.node].body));
        self.start_body(members[0].node);
        for branch in branches {
            if self.graph.constraints[branch.constraint].is_rigid() {
                let body = self.graph.nodes[members[branch.above].node].body;
                let defined = self.graph.priority(branch.constraint).time();
                self.bodies.slab[body].newest_definition =
                    defined.max(self.bodies.slab[body].newest_definition);
                let node = &mut self.graph.nodes[members[branch.below.start].node];
                node.up = branch.constraint;
                self.bodies.transfer(node, body);
            } else {
                members[branch.below.clone()].iter().for_each(|member| self.start_body(member.node));
            }
        }
        if members.len() >= LARGE_GROUP {
            let nodes = members.iter().map(|member| &self.graph.nodes[member.node]);
            self.bodies.rebuilt.extend(nodes.filter(|node| node.up == NONE).map(|node| node.body));
        }
    }

    /// Gives each body its entry and driver.
    pub(crate) fn enter_bodies(&mut self, members: &[Member]) {
        for &Member { node, taker, .. } in members {
            if taker != NONE && self.graph.constraints[taker].is_rigid() {
                continue;
            }
            let handle = self.graph.nodes[node].body;
            let body = &mut self.bodies.slab[handle];
            if (body.entry, body.driver) != (node, taker) {
                (body.entry, body.driver) = (node, taker);
                self.bodies.mark_dirty(handle);
                if taker != NONE {
                    self.set_output(taker, node);
                }
            }
        }
    }

    fn start_body(&mut self, node: u32) {
        let body = self.bodies.add_empty(node);
        self.bodies.mark_dirty(body);
        self.graph.nodes[node].up = NONE;
        self.bodies.transfer(&mut self.graph.nodes[node], body);
    }
}
