//! Bringing values up to date: order the bodies downstream of the dirty ones, then evaluate each once.

use std::ops::Range;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::Solver;
use crate::bodies::{is_tame, list_members};
use crate::slab::NONE;
use crate::walk::Reach;

/// A larger body remembers its ports instead of visiting its nodes to find them.
const SMALL_BODY_NODES: u32 = 8;

/// With more strained constraints than this, one pass over a body beats shifting a side for each.
const MOST_SHIFTS: usize = 4;

/// A constraint by which a body depends on another.
#[derive(Clone, Copy)]
struct Edge {
    constraint: u32,
    target: u32,
}

#[derive(Default)]
struct Schedule {
    /// Bodies with their outgoing edges, each after all that depend on it.
    order: Vec<(u32, Range<u32>)>,
    edges: Vec<Edge>,
    strained: FxHashMap<u32, SmallVec<[u32; MOST_SHIFTS + 1]>>,
    members: Vec<(u32, u32)>,
}

impl Solver {
    /// Brings every value up to date. Returns how many attributes have changed since the last solve, where a
    /// rigid group that moves counts whole.
    pub fn solve(&mut self) -> usize {
        self.replan_groups();
        let mut schedule = Schedule::default();
        for constraint in std::mem::take(&mut self.bodies.strained) {
            let stored = &self.graph.constraints[constraint];
            if stored.rigid && stored.attached != 0 {
                self.strain(constraint, self.graph.nodes[self.graph.node(constraint, 0)].body, &mut schedule);
            }
        }
        let mut dirty = std::mem::take(&mut self.bodies.dirty);
        dirty.retain(|&body| self.needs_evaluating(body, &schedule));
        self.order_from(&dirty, &mut schedule);
        while let Some((body, edges)) = schedule.order.pop() {
            self.bodies.slab[body].scheduled = false;
            if !std::mem::take(&mut self.bodies.slab[body].dirty) {
                continue;
            }
            let changed = self.evaluate(body, &mut schedule);
            self.changed += changed;
            for index in if changed > 0 { edges } else { 0..0 } {
                let Edge { constraint, target } = schedule.edges[index as usize];
                self.bodies.slab[target].dirty = true;
                if self.graph.constraints[constraint].rigid {
                    self.strain(constraint, target, &mut schedule);
                }
            }
        }
        self.sweep_texts();
        std::mem::take(&mut self.changed)
    }

    fn strain(&mut self, constraint: u32, body: u32, schedule: &mut Schedule) {
        if !self.bodies.slab[body].wild {
            let strained = schedule.strained.entry(body).or_default();
            strained.push(constraint);
            self.bodies.slab[body].wild = strained.len() > MOST_SHIFTS;
        }
    }

    /// Clears a body whose source has not moved, so that all downstream of it need not even be ordered.
    fn needs_evaluating(&mut self, handle: u32, schedule: &Schedule) -> bool {
        let body = &self.bodies.slab[handle];
        if body.dirty && !body.wild && body.driver == NONE && !schedule.strained.contains_key(&handle) {
            let entry = &self.graph.nodes[body.entry];
            self.bodies.slab[handle].dirty = self.attributes.wish(entry.attr).1 != self.bodies.value(entry);
        }
        self.bodies.slab[handle].dirty
    }

    /// A depth-first search, on an explicit stack, that lists bodies as it leaves them.
    fn order_from(&mut self, roots: &[u32], schedule: &mut Schedule) {
        let mut stack: Vec<(u32, Range<u32>, u32)> = Vec::new();
        for &root in roots {
            let mut visit = Some(root);
            loop {
                if let Some(body) = visit.take()
                    && !std::mem::replace(&mut self.bodies.slab[body].scheduled, true)
                {
                    let first = schedule.edges.len() as u32;
                    self.list_edges(body, schedule);
                    stack.push((body, first..schedule.edges.len() as u32, first));
                }
                let Some((body, edges, next)) = stack.last_mut() else { break };
                if *next < edges.end {
                    visit = Some(schedule.edges[*next as usize].target);
                    *next += 1;
                } else {
                    schedule.order.push((*body, edges.clone()));
                    stack.pop();
                }
            }
        }
    }

    fn list_edges(&mut self, handle: u32, schedule: &mut Schedule) {
        let (graph, body) = (&self.graph, &self.bodies.slab[handle]);
        let Schedule { edges, members, .. } = schedule;
        let is_port =
            |&(term, c): &(u32, u32)| !(graph.constraints[c].rigid && graph.constraints[c].adjusts(term));
        let mut add = |constraint: u32| {
            if constraint != body.driver {
                let output = graph.node(constraint, graph.constraints[constraint].output.into());
                edges.push(Edge { constraint, target: graph.nodes[output].body });
            }
        };
        if body.size == 1 {
            return graph.terms_at(body.entry).for_each(|(_, constraint)| add(constraint));
        }
        let mut ports = || {
            list_members(graph, body.entry, members);
            let terms = members.iter().flat_map(|&(node, _)| graph.terms_at(node));
            terms.filter(is_port).map(|(_, constraint)| constraint).collect::<SmallVec<[u32; 16]>>()
        };
        if body.size <= SMALL_BODY_NODES {
            ports().into_iter().for_each(add);
        } else {
            self.bodies
                .ports
                .entry(handle)
                .or_insert_with(|| ports().into_vec())
                .iter()
                .copied()
                .for_each(add);
        }
    }

    /// The value that a constraint gives to its term number `output`.
    #[inline]
    fn compute(&mut self, constraint: u32, output: usize) -> i64 {
        let (graph, bodies) = (&self.graph, &self.bodies);
        let stored = &graph.constraints[constraint];
        let term =
            |index: usize| bodies.value(&graph.nodes[graph.terms[stored.first_term + index as u32].node]);
        let relation = self.relations[stored.relation].as_ref().expect("a stored relation");
        relation.compute(output, stored.gap, term, &mut self.texts)
    }

    /// Updates one body, and returns how many of its values changed.
    fn evaluate(&mut self, handle: u32, schedule: &mut Schedule) -> usize {
        let (entry, driver) = (self.bodies.slab[handle].entry, self.bodies.slab[handle].driver);
        let before = self.bodies.value(&self.graph.nodes[entry]);
        let after = match driver {
            NONE => self.attributes.wish(self.graph.nodes[entry].attr).1,
            _ => self.compute(driver, self.graph.constraints[driver].output.into()),
        };
        let mut shifted = 0;
        if !schedule.strained.is_empty() {
            for constraint in schedule.strained.remove(&handle).unwrap_or_default() {
                shifted += self.shift(constraint, handle);
            }
        }
        let base = after.wrapping_sub(self.graph.nodes[entry].offset);
        let body = &mut self.bodies.slab[handle];
        let size = body.size as usize;
        if body.wild || !is_tame(after) || !is_tame(base) {
            return size.min(shifted + self.spread(handle, after, &mut schedule.members));
        }
        body.base = base;
        if after == before { shifted.min(size) } else { size }
    }

    /// Satisfies a rigid constraint by shifting the offsets on its smaller side. Returns how many nodes that
    /// moves relative to the entry, or leaves the body wild.
    fn shift(&mut self, constraint: u32, handle: u32) -> usize {
        if self.bodies.slab[handle].wild {
            return 0;
        }
        let (first, second) = (self.graph.node(constraint, 0), self.graph.node(constraint, 1));
        let wanted = self.compute(constraint, 0);
        if !is_tame(wanted) {
            self.bodies.slab[handle].wild = true;
            return 0;
        }
        let error = wanted - self.bodies.value(&self.graph.nodes[first]);
        if error == 0 {
            return 0;
        }
        let side =
            self.without_rigid(constraint, |solver| solver.graph.smaller_side(first, second, Reach::Body));
        let distance = if side[0] == first { error } else { -error };
        let body = &mut self.bodies.slab[handle];
        for &node in &side {
            self.graph.nodes[node].offset += distance;
            body.wild |= !is_tame(self.graph.nodes[node].offset);
        }
        if side.contains(&body.entry) { body.size as usize - side.len() } else { side.len() }
    }

    /// Evaluates a body node by node from its entry's value, and returns how many values changed.
    fn spread(&mut self, handle: u32, entry_value: i64, members: &mut Vec<(u32, u32)>) -> usize {
        let base = std::mem::take(&mut self.bodies.slab[handle].base);
        list_members(&self.graph, self.bodies.slab[handle].entry, members);
        let (mut changed, mut wild) = (0, false);
        for &(node, constraint) in members.iter() {
            let value = match constraint {
                NONE => entry_value,
                _ => self.compute(constraint, usize::from(self.graph.node(constraint, 1) == node)),
            };
            let offset = std::mem::replace(&mut self.graph.nodes[node].offset, value);
            changed += usize::from(value != base.wrapping_add(offset));
            wild |= !is_tame(value);
        }
        self.bodies.slab[handle].wild = wild;
        changed
    }
}
