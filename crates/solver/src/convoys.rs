//! Convoys: moving a body together with all that merely follows it, by changing one number.
//!
//! Labels and fittings hang on a pipe run by one-way constraints, so they are bodies of their own. When a body that
//! is worth the trouble moves, it becomes the *carrier* of every body that would move by exactly as much. A rider's
//! values are relative to its carrier's base, and only the constraints that the move can upset, the *ports*, are
//! evaluated again.
//!
//! - Every constraint on a member is among the ports, or cannot be upset by the move. Extra ports do no harm.
//! - A rider is computed one way from other members, and carries nothing itself.
//! - A convoy is only a cache, and does not depend on the plan. A change takes off the riders that it
//!   affects, and they board again at the next move. It is disbanded when a member turns wild or is rebuilt.

use crate::Solver;
use crate::bodies::{Bodies, is_tame};
use crate::slab::NONE;
use crate::walk::Nodes;

/// A convoy that stands still is pruned once its ports have doubled and gained this many.
const SPARE_PORTS: usize = 8;

/// Whether a body should have a convoy when it next moves.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Hauls {
    No,
    /// It is small, but has moved lately, and a drag moves it many times.
    ForNow,
    /// It is large, or takes part in large moves.
    Always,
}

#[derive(Clone, Default)]
pub(crate) struct Convoy {
    /// The riders, and bodies that once were.
    riders: Vec<u32>,
    /// How many nodes the riders have.
    pub nodes: usize,
    /// The ports, and constraints that once were.
    pub ports: Vec<u32>,
    most_ports: usize,
    /// It has gained ports since riders last boarded.
    pub patched: bool,
}

impl Bodies {
    /// The carrier of the convoy that a body carries or rides in, or `NONE`.
    #[inline]
    pub fn carrier_of(&self, member: u32) -> u32 {
        if self.slab[member].convoy == NONE { self.slab[member].carrier().unwrap_or(NONE) } else { member }
    }

    /// How many nodes a body has, with its riders'.
    #[inline]
    pub fn nodes_moved_by(&self, body: u32) -> usize {
        let body = &self.slab[body];
        body.size as usize + if body.convoy == NONE { 0 } else { self.convoys[body.convoy].nodes }
    }

    /// Disbands the convoy that a body carries or rides in, if any, without changing a value.
    #[inline]
    pub fn disband(&mut self, member: u32) {
        let carrier = self.carrier_of(member);
        if carrier == NONE {
            return;
        }
        let convoy = std::mem::replace(&mut self.slab[carrier].convoy, NONE);
        self.convoys.remove(convoy);
        self.vacate(carrier);
        for rider in std::mem::take(&mut self.convoys[convoy]).riders {
            if self.slab[rider].anchor == carrier {
                self.alight(rider);
            }
        }
    }

    /// Disbands the convoys of the small bodies that began to haul longest ago, if there are too many.
    #[inline]
    pub fn forget_old_drags(&mut self, most_dragged: usize) {
        while self.dragged.len() > most_dragged
            && let Some(body) = self.dragged.pop_front()
        {
            if self.slab[body].hauls == Hauls::ForNow {
                self.slab[body].hauls = Hauls::No;
                if self.slab[body].convoy != NONE {
                    self.disband(body);
                }
            }
        }
    }

    /// The bodies that ride in a body's convoy, some perhaps twice.
    pub fn riders(&self, carrier: u32) -> impl Iterator<Item = u32> {
        let convoy = Some(self.slab[carrier].convoy).filter(|&convoy| convoy != NONE);
        let listed = convoy.into_iter().flat_map(|convoy| &self.convoys[convoy].riders);
        listed.copied().filter(move |&rider| self.slab[rider].carrier() == Some(carrier))
    }

    fn alight(&mut self, rider: u32) {
        self.log.reshaped(rider);
        let carried = self.carried(&self.slab[rider]);
        let rider = &mut self.slab[rider];
        (rider.anchor, rider.base) = (NONE, rider.base.wrapping_add(carried));
        rider.wild |= !is_tame(rider.base);
    }
}

impl Solver {
    /// Starts the convoy of a tame body that neither carries nor rides.
    pub(crate) fn form_convoy(&mut self, carrier: u32, members: &mut Vec<(u32, u32)>) {
        let mut convoy = Convoy::default();
        self.list_ports_of_members(carrier, members, &mut convoy.ports);
        self.bodies.slab[carrier].convoy = self.bodies.convoys.insert(convoy);
        self.board_riders(carrier, members);
    }

    /// Takes on every body that could ride in a carrier's convoy. The plan must be current.
    pub(crate) fn board_riders(&mut self, carrier: u32, members: &mut Vec<(u32, u32)>) {
        let handle = self.bodies.slab[carrier].convoy;
        let mut convoy = std::mem::take(&mut self.bodies.convoys[handle]);
        let (mut done, mut kept) = (0, 0);
        while let Some(&port) = convoy.ports.get(done) {
            if let Some(rider) = self.board(port, carrier) {
                convoy.riders.push(rider);
                convoy.nodes += self.bodies.slab[rider].size as usize;
                // The rider's driver moves with the convoy, so it is no port, from either side.
                let known = convoy.ports.len();
                self.list_ports_of_members(rider, members, &mut convoy.ports);
                let driver = convoy.ports[known..].iter().position(|&other| other == port);
                driver.into_iter().for_each(|place| _ = convoy.ports.swap_remove(known + place));
            } else {
                convoy.ports[kept] = port;
                kept += 1;
            }
            done += 1;
        }
        convoy.ports.truncate(kept);
        if convoy.riders.len() > 2 * convoy.nodes {
            convoy.riders.retain(|&rider| self.bodies.slab[rider].anchor == carrier);
            convoy.riders.sort_unstable();
            convoy.riders.dedup();
        }
        convoy.patched = false;
        self.bodies.convoys[handle] = convoy;
        self.prune_ports(carrier);
    }

    /// Adds the ports at each of a body's nodes to a list, in the one walk that finds those nodes.
    pub(crate) fn list_ports_of_members(
        &self,
        body: u32,
        members: &mut Vec<(u32, u32)>,
        ports: &mut Vec<u32>,
    ) {
        let graph = &self.graph;
        members.clear();
        members.push((self.bodies.slab[body].entry, NONE));
        let mut done = 0;
        while let Some(&(node, via)) = members.get(done) {
            for (term, constraint) in graph.terms_at(node).filter(|&(_, constraint)| constraint != via) {
                if graph.is_rigid_end(term, constraint) {
                    members.push((graph.across(constraint, node), constraint));
                } else {
                    ports.push(constraint);
                }
            }
            done += 1;
        }
    }

    fn prune_ports(&mut self, carrier: u32) {
        let handle = self.bodies.slab[carrier].convoy;
        let mut ports = std::mem::take(&mut self.bodies.convoys[handle].ports);
        ports.retain(|&port| {
            self.graph.constraints[port].attached != 0 && self.imbalance(port, carrier, 0) != Some(0)
        });
        ports.sort_unstable();
        ports.dedup();
        ports.shrink_to_fit();
        let convoy = &mut self.bodies.convoys[handle];
        (convoy.most_ports, convoy.ports) = (2 * ports.len() + SPARE_PORTS, ports);
    }

    /// Makes a constraint a port of the convoys of its terms, and tells the pages of it.
    pub(crate) fn add_port(&mut self, constraint: u32) {
        self.bodies.pages.rewire(constraint);
        let mut last = NONE;
        for index in 0..self.graph.constraints[constraint].terms {
            let carrier =
                self.bodies.carrier_of(self.graph.nodes[self.graph.any_node(constraint, index.into())].body);
            if carrier == NONE || std::mem::replace(&mut last, carrier) == carrier {
                continue;
            }
            if self.imbalance(constraint, carrier, 0) != Some(0) {
                let convoy = &mut self.bodies.convoys[self.bodies.slab[carrier].convoy];
                convoy.ports.push(constraint);
                convoy.patched = true;
                if convoy.ports.len() > convoy.most_ports {
                    self.prune_ports(carrier);
                }
            }
        }
    }

    /// Patches a body's convoy and page, if it has them, after these nodes have joined or left it.
    pub(crate) fn patch_convoy(&mut self, carrier: u32, mut nodes: Nodes) {
        if self.bodies.slab[carrier].convoy == NONE {
            if self.bodies.slab[carrier].slot().is_some() {
                let ports = nodes.iter().flat_map(|&node| self.graph.ports_at(node));
                ports.for_each(|port| self.bodies.pages.rewire(port));
            }
            return;
        }
        if nodes.len() > self.bodies.slab[carrier].size as usize {
            return self.bodies.disband(carrier);
        }
        let (mut ports, mut members) = (Vec::new(), Vec::new());
        while let Some(node) = nodes.pop() {
            for constraint in self.graph.ports_at(node) {
                ports.push(constraint);
                let follower = self.graph.nodes[self.graph.node(constraint, 0)].body;
                let body = &self.bodies.slab[follower];
                if body.anchor == carrier && body.driver == constraint {
                    self.bodies.convoys[self.bodies.slab[carrier].convoy].nodes -= body.size as usize;
                    self.list_members(follower, &mut members);
                    nodes.extend(members.iter().map(|&(node, _)| node));
                    self.bodies.alight(follower);
                }
            }
        }
        ports.sort_unstable();
        ports.dedup();
        ports.into_iter().for_each(|constraint| self.add_port(constraint));
    }

    /// Takes a node's body out of the convoy that it rides in, if any, with the riders that hang on it.
    pub(crate) fn leave_convoy(&mut self, node: u32) {
        let body = &self.bodies.slab[self.graph.nodes[node].body];
        if let Some(carrier) = body.carrier() {
            // A rider's driver is among the ports at its entry, so the patch takes the rider itself off too.
            self.patch_convoy(carrier, Nodes::from_slice(&[body.entry]));
        }
    }

    /// Makes a rider of the body that a constraint computes, if it can only ever follow the convoy exactly.
    fn board(&mut self, constraint: u32, carrier: u32) -> Option<u32> {
        let stored = &self.graph.constraints[constraint];
        if stored.adjustable != 1 || stored.attached == 0 {
            return None;
        }
        let handle = self.graph.nodes[self.graph.node(constraint, 0)].body;
        let body = &self.bodies.slab[handle];
        let base = body.base.wrapping_sub(self.bodies.slab[carrier].base);
        let free = handle != carrier && body.anchor == NONE && !body.wild && is_tame(base);
        (free && self.imbalance(constraint, carrier, 1) == Some(0)).then(|| {
            self.bodies.disband(handle);
            (self.bodies.slab[handle].anchor, self.bodies.slab[handle].base) = (carrier, base);
            self.bodies.log.reshaped(handle);
            handle
        })
    }

    /// How far a linear constraint goes out of balance for each micrometre that the convoy moves, taking its first
    /// `aboard` terms to move with it.
    pub(crate) fn imbalance(&self, constraint: u32, carrier: u32, aboard: usize) -> Option<i64> {
        let coefficients = self.relation(self.graph.constraints[constraint].relation()).coefficients()?;
        let moves = |index: usize| {
            let body = self.graph.nodes[self.graph.any_node(constraint, index)].body;
            index < aboard || body == carrier || self.bodies.slab[body].anchor == carrier
        };
        Some(coefficients.iter().enumerate().filter(|&(index, _)| moves(index)).map(|(_, &c)| c).sum())
    }
}
