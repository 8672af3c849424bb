//! Convoys: moving a body together with all that merely follows it, by changing one number.
//!
//! Labels and fittings hang on a pipe run by one-way constraints, so they are bodies of their own. When a body that
//! is worth the trouble moves, it becomes the *carrier* of every body that would move by exactly as much. A rider's
//! values are relative to its carrier's base, and only the constraints that the move can upset, the *ports*, are
//! evaluated again.
//!
//! - A convoy is only a cache. It is disbanded when any constraint on a member is attached or detached, or a
//!   member turns wild. It does not depend on the plan.
//! - A rider carries nothing itself.

use crate::Solver;
use crate::bodies::{Bodies, is_tame, list_members};
use crate::slab::NONE;

#[derive(Clone, Default)]
pub(crate) struct Convoy {
    riders: Vec<u32>,
    /// How many nodes the riders have.
    pub nodes: usize,
    pub ports: Vec<u32>,
}

impl Bodies {
    /// Disbands the convoy that a body carries or rides in, if any, without changing a value.
    #[inline]
    pub fn disband(&mut self, member: u32) {
        let body = &self.slab[member];
        let carrier = if body.convoy == NONE { body.carrier } else { member };
        if carrier == NONE {
            return;
        }
        let convoy = std::mem::replace(&mut self.slab[carrier].convoy, NONE);
        let base = self.slab[carrier].base;
        self.convoys.remove(convoy);
        for rider in std::mem::take(&mut self.convoys[convoy]).riders {
            let rider = &mut self.slab[rider];
            (rider.carrier, rider.base) = (NONE, rider.base.wrapping_add(base));
            rider.wild |= !is_tame(rider.base);
        }
    }
}

impl Solver {
    /// Gathers the convoy of a tame body that neither carries nor rides.
    pub(crate) fn form_convoy(&mut self, carrier: u32, members: &mut Vec<(u32, u32)>) {
        let mut convoy = Convoy::default();
        let (mut next, mut done) = (Some(carrier), 0);
        while let Some(body) = next {
            let first = convoy.ports.len();
            list_members(&self.graph, self.bodies.slab[body].entry, members);
            members.iter().for_each(|&(node, _)| convoy.ports.extend(self.graph.ports_at(node)));
            for index in first..convoy.ports.len() {
                if let Some(rider) = self.board(convoy.ports[index], carrier) {
                    convoy.riders.push(rider);
                    convoy.nodes += self.bodies.slab[rider].size as usize;
                }
            }
            next = convoy.riders.get(done).copied();
            done += 1;
        }
        convoy.ports.sort_unstable();
        convoy.ports.dedup();
        convoy.ports.retain(|&constraint| self.imbalance(constraint, carrier, 0) != Some(0));
        convoy.ports.shrink_to_fit();
        self.bodies.slab[carrier].convoy = self.bodies.convoys.insert(convoy);
    }

    /// Makes a rider of the body that a constraint computes, if it can only ever follow the convoy exactly.
    fn board(&mut self, constraint: u32, carrier: u32) -> Option<u32> {
        if self.graph.constraints[constraint].adjustable != 1 {
            return None;
        }
        let handle = self.graph.nodes[self.graph.node(constraint, 0)].body;
        let body = &self.bodies.slab[handle];
        let base = body.base.wrapping_sub(self.bodies.slab[carrier].base);
        let free = handle != carrier && body.carrier == NONE && !body.wild && is_tame(base);
        (free && self.imbalance(constraint, carrier, 1) == Some(0)).then(|| {
            self.bodies.disband(handle);
            (self.bodies.slab[handle].carrier, self.bodies.slab[handle].base) = (carrier, base);
            handle
        })
    }

    /// How far a linear constraint goes out of balance for each micrometre that the convoy moves, taking its first
    /// `aboard` terms to move with it.
    fn imbalance(&self, constraint: u32, carrier: u32, aboard: usize) -> Option<i64> {
        let coefficients = self.relation(self.graph.constraints[constraint].relation).coefficients()?;
        let moves = |index: usize| {
            let body = self.graph.nodes[self.graph.node(constraint, index)].body;
            index < aboard || body == carrier || self.bodies.slab[body].carrier == carrier
        };
        Some(coefficients.iter().enumerate().filter(|&(index, _)| moves(index)).map(|(_, &c)| c).sum())
    }
}
