//! A part of a group hung from one of its nodes, and planning it in two passes with no sorting.
//!
//! Going up, each node learns the strongest [claim](crate::claim) on it from below. Going down, each constraint either
//! won the node above it, or computes the weakest node below it.

use std::ops::Range;

use crate::claim::Claim;
use crate::graph::Graph;
use crate::slab::NONE;

#[cfg(test)]
thread_local! {
    /// How many nodes have been hung.
    pub static WALKED: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

#[derive(Clone)]
pub(crate) struct Member {
    pub node: u32,
    /// The branch that it hangs from, or `NONE`.
    pub via: u32,
    /// The part's end here, if the node is a junction. Otherwise `NONE`.
    pub end: u32,
    /// The constraint that computes the node, or `NONE`.
    pub taker: u32,
    /// For whoever is dividing the tree: how much hangs from it undivided.
    pub hung: u32,
    /// The strongest claim on the node from itself and below.
    pub claim: Claim,
}

/// A constraint, with the indices of its nodes among the members.
#[derive(Clone)]
pub(crate) struct Branch {
    pub constraint: u32,
    pub above: usize,
    pub below: Range<usize>,
    /// Whether its follower is the node above. Otherwise that is the first below.
    pub follows_above: bool,
    pub definition: Claim,
}

/// Members and branches, each after those that it hangs from. The branches of one member are together.
#[derive(Clone, Default)]
pub(crate) struct Tree {
    pub members: Vec<Member>,
    pub branches: Vec<Branch>,
}

impl Tree {
    /// Starts again from a root. `branch_out` is then called for each member in turn.
    #[inline]
    pub fn hang(&mut self, root: u32, mut branch_out: impl FnMut(&mut Self, usize)) {
        self.members.clear();
        self.branches.clear();
        self.add_member(root, NONE);
        let mut above = 0;
        while above < self.members.len() {
            branch_out(self, above);
            above += 1;
        }
        #[cfg(test)]
        WALKED.set(WALKED.get() + above);
    }

    /// Hangs constraints from a member, but for the one that it hangs from itself.
    #[inline]
    pub fn add_branches(&mut self, graph: &Graph, above: usize, constraints: impl Iterator<Item = u32>) {
        let Member { node, via, .. } = self.members[above];
        let parent = self.branches.get(via as usize).map_or(NONE, |branch| branch.constraint);
        for constraint in constraints.filter(|&constraint| constraint != parent) {
            let (first, via) = (self.members.len(), self.branches.len() as u32);
            graph.joined(constraint).filter(|&it| it != node).for_each(|it| self.add_member(it, via));
            self.branches.push(Branch {
                constraint,
                above,
                below: first..self.members.len(),
                follows_above: graph.node(constraint, 0) == node,
                definition: Claim::NOTHING,
            });
        }
    }

    #[inline]
    fn add_member(&mut self, node: u32, via: u32) {
        self.members.push(Member { node, via, end: NONE, taker: NONE, hung: 0, claim: Claim::NOTHING });
    }

    /// Looks up every wish, and what is offered at each end. Apart from the walk, these reads do not wait for each other.
    #[inline]
    pub fn weigh(&mut self, graph: &Graph, offer_at: impl Fn(u32) -> Claim) {
        for member in &mut self.members {
            member.claim = if member.end == NONE { graph.wish(member.node) } else { offer_at(member.end) };
        }
        self.branches.iter_mut().for_each(|branch| branch.definition = graph.definition(branch.constraint));
    }

    /// The constraints between two members.
    pub fn path(&self, mut members: [usize; 2]) -> impl Iterator<Item = u32> + '_ {
        std::iter::from_fn(move || {
            members.sort_unstable();
            let branch =
                (members[0] != members[1]).then(|| &self.branches[self.members[members[1]].via as usize])?;
            members = members.map(|it| if branch.below.contains(&it) { branch.above } else { it });
            Some(branch.constraint)
        })
    }

    /// How many constraints lie between its ends, if it has two. Otherwise 0.
    pub fn length(&self) -> u16 {
        let mut ends = (0..self.members.len()).filter(|&member| self.members[member].end != NONE);
        match (ends.next(), ends.next(), ends.next()) {
            (Some(first), Some(second), None) => self.path([first, second]).count() as u16,
            _ => 0,
        }
    }

    /// Whether a branch's definition takes a follower that hangs below it.
    #[inline]
    fn takes_follower(&self, branch: &Branch) -> bool {
        !branch.follows_above && branch.definition > self.members[branch.below.start].claim
    }

    /// A branch's claim on the node above it.
    #[inline]
    pub fn claim_of(&self, branch: &Branch) -> Claim {
        if self.takes_follower(branch) {
            return Claim::NOTHING;
        }
        let offers = self.members[branch.below.clone()].iter().map(|member| &member.claim);
        let weakest = offers.min().unwrap_or(&Claim::LOCKED);
        *if branch.follows_above { weakest.max(&branch.definition) } else { weakest }
    }

    /// The pass upwards, over the branches whose indices are chosen.
    #[inline]
    pub fn claim_upwards(&mut self, mut is_chosen: impl FnMut(usize) -> bool) {
        for index in (0..self.branches.len()).rev().filter(|&index| is_chosen(index)) {
            let branch = &self.branches[index];
            let claim = self.claim_of(branch);
            let above = &mut self.members[branch.above];
            if claim > above.claim {
                (above.claim, above.taker) = (claim, branch.constraint);
            }
        }
    }

    /// Both passes.
    pub fn choose_takers(&mut self) {
        self.claim_upwards(|_| true);
        for branch in &self.branches {
            if self.members[branch.above].taker != branch.constraint {
                let output = if self.takes_follower(branch) {
                    branch.below.start
                } else {
                    let weakest = branch.below.clone().min_by_key(|&below| &self.members[below].claim);
                    weakest.expect("no conflict is active")
                };
                self.members[output].taker = branch.constraint;
            }
        }
    }
}
