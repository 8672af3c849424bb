//! Breadth-first walks that advance one term at a time, so that two can race.
//!
//! A race costs twice the smaller walk. That keeps joining, splitting and cycle checks cheap whenever one
//! side is small, however large the other is. A walk marks the nodes that it reaches until it ends.

use smallvec::{SmallVec, smallvec};

use crate::graph::{Graph, MARKS, PASSIVE};
use crate::slab::NONE;

pub(crate) type Nodes = SmallVec<[u32; 16]>;

/// Which way a walk crosses constraints.
#[derive(Clone, Copy)]
pub(crate) enum Reach {
    /// Between adjustable terms of rigid constraints.
    Body,
    /// Between all adjustable terms.
    Group,
    /// The group, and all groups that depend on it.
    Dependants,
    /// The group, and all groups that it depends on.
    Inputs,
}

pub(crate) struct Walk {
    reach: Reach,
    mark: u32,
    pub nodes: Nodes,
    /// How many of `nodes` have been started on.
    started: usize,
    term: u32,
    /// It has reached a node that the other walk had.
    pub met: bool,
}

impl Walk {
    pub fn new(graph: &mut Graph, start: u32, reach: Reach, mark: u32) -> Self {
        graph.nodes[start].tag |= mark;
        Self { reach, mark, nodes: smallvec![start], started: 0, term: NONE, met: false }
    }

    /// Takes the marks off, and returns the nodes reached.
    pub fn end(self, graph: &mut Graph) -> Nodes {
        self.nodes.iter().for_each(|&node| graph.nodes[node].tag &= !self.mark);
        self.nodes
    }

    /// Crosses one term, or gives `None` when the walk is over.
    #[inline(always)]
    fn step(&mut self, graph: &mut Graph) -> Option<()> {
        while self.term == NONE {
            self.start_on(graph, *self.nodes.get(self.started)?);
            self.started += 1;
        }
        self.cross(graph)
    }

    #[inline(always)]
    pub fn start_on(&mut self, graph: &Graph, node: u32) {
        self.term = graph.nodes[node].first_term;
    }

    /// Crosses the next term of the node that it has started on, if there is one.
    #[inline(always)]
    pub fn cross(&mut self, graph: &mut Graph) -> Option<()> {
        (self.term != NONE).then_some(())?;
        let (term, handle) = (self.term, graph.constraint_of(self.term));
        self.term = graph.terms[term].next;
        let constraint = &graph.constraints[handle];
        let count = match (self.reach, graph.is_adjustable(term)) {
            (Reach::Body, true) if constraint.is_rigid() => 2,
            (Reach::Group, true) | (Reach::Dependants, _) => constraint.adjustable,
            (Reach::Inputs, true) => constraint.terms,
            _ => 0,
        };
        for other in constraint.leading(count.min(constraint.attached)) {
            if other == term {
                continue;
            }
            let node = graph.node_in(&graph.terms[other]);
            if node == PASSIVE {
                continue;
            }
            let tag = &mut graph.nodes[node].tag;
            if *tag & self.mark == 0 {
                self.met |= *tag & (MARKS[0] | MARKS[1]) != 0;
                *tag |= self.mark;
                self.nodes.push(node);
            }
        }
        Some(())
    }
}

impl Graph {
    /// Every node reached from `start`.
    pub fn reached(&mut self, start: u32, reach: Reach) -> Nodes {
        let mut walk = Walk::new(self, start, reach, MARKS[0]);
        while walk.step(self).is_some() {}
        walk.end(self)
    }

    /// The smaller side of a tree that has been cut between two nodes. It starts with one of the two.
    pub fn smaller_side(&mut self, first: u32, second: u32, reach: Reach) -> Nodes {
        let mut first = Walk::new(self, first, reach, MARKS[0]);
        let mut second = Walk::new(self, second, reach, MARKS[1]);
        let first_ran_out = loop {
            let first_ran_out = first.step(self).is_none();
            if first_ran_out || second.step(self).is_none() {
                break first_ran_out;
            }
        };
        let (met, first, second) = (first.met || second.met, first.end(self), second.end(self));
        assert!(!met, "every group is a tree");
        if first_ran_out { first } else { second }
    }
}
