//! Parts: large groups in pieces, so that cutting or joining them need not visit every node.
//!
//! - An *edge* joins a constraint's follower to one of its other adjustable terms, and is named by that term.
//! - A part is a connected piece of a group, of at most [`PART_NODES`] nodes. An edge between two parts is a *seam*.
//! - A group of one part has that part's number. Any other has a number of its own, which no node has.

use std::collections::BTreeSet;

use smallvec::smallvec;

use crate::Slab;
use crate::graph::{Graph, PASSIVE};
use crate::slab::NONE;
use crate::walk::{Nodes, Reach};

/// Debug builds use a low number, so that tests on small layouts are full of seams.
pub(crate) const PART_NODES: u16 = if cfg!(debug_assertions) { 4 } else { 512 };

/// A part, a group, or both.
#[derive(Clone, Copy)]
pub(crate) struct Part {
    /// Of a group.
    pub order: i64,
    group: u32,
    nodes: u16,
    /// Of a group.
    pub unplanned: bool,
}

#[derive(Clone)]
pub(crate) struct Parts {
    pub slab: Slab<Part>,
    /// Each seam, under the part at each of its ends.
    seams: BTreeSet<(u32, u32)>,
}

impl Default for Parts {
    fn default() -> Self {
        let mut parts = Self { slab: Slab::default(), seams: BTreeSet::new() };
        let passive = parts.add(i64::MIN);
        debug_assert_eq!(passive, PASSIVE);
        parts
    }
}

impl Graph {
    /// The nodes at the ends of an edge, the follower first.
    pub fn ends(&self, edge: u32) -> [u32; 2] {
        [self.node(self.constraint_of(edge), 0), self.terms[edge].target]
    }

    /// The attached edges at a node.
    fn edges_at(&self, node: u32) -> impl Iterator<Item = u32> + '_ {
        self.terms_at(node).flat_map(|(term, constraint)| {
            let constraint = &self.constraints[constraint];
            let joined = constraint.leading(constraint.adjustable.min(constraint.attached));
            if term == joined.start { term + 1..joined.end } else { term..joined.end.min(term + 1) }
        })
    }
}

impl Parts {
    /// A group and part for one node.
    pub fn add(&mut self, order: i64) -> u32 {
        self.slab.insert(Part { order, group: self.slab.vacancy(), nodes: 1, unplanned: false })
    }

    /// A part of so many nodes that is a group too, whose order is yet to be set.
    pub fn add_of(&mut self, nodes: u16) -> u32 {
        self.slab.insert(Part { order: 0, group: self.slab.vacancy(), nodes, unplanned: false })
    }

    /// Notes one end of a seam, whose part is then in a group of several.
    pub fn add_seam(&mut self, part: u32, edge: u32, group: u32) {
        self.seams.insert((part, edge));
        self.slab[part].group = group;
    }

    #[inline]
    pub fn group(&self, part: u32) -> u32 {
        self.slab[part].group
    }

    pub fn is_alone(&self, part: u32) -> bool {
        self.group(part) == part && self.slab[part].nodes == 1
    }

    /// Joins the groups at the ends of an edge that is about to be attached, and returns the group that they make.
    pub fn join(&mut self, graph: &mut Graph, edge: u32) -> u32 {
        let mut ends = graph.ends(edge).map(|node| (node, graph.nodes[node].part));
        ends.sort_by_key(|&(_, part)| self.slab[part].nodes);
        let [(node, small), (_, large)] = ends;
        let unplanned = [small, large].iter().any(|&part| self.slab[self.group(part)].unplanned);
        let fits = self.slab[small].nodes + self.slab[large].nodes <= PART_NODES;
        let has_seams = self.group(small) != small;
        if has_seams || !fits {
            self.unite(graph, small, large);
        }
        if fits {
            let nodes =
                if self.slab[small].nodes == 1 { smallvec![node] } else { graph.reached(node, Reach::Part) };
            self.slab[large].nodes += self.slab[small].nodes;
            self.relabel(graph, &nodes, large, has_seams);
            self.slab.remove(small);
        } else {
            self.seams.extend([(small, edge), (large, edge)]);
        }
        let group = self.group(large);
        self.slab[group].unplanned = unplanned;
        group
    }

    /// Parts a group at an edge that has just been detached.
    pub fn split(&mut self, graph: &mut Graph, edge: u32) {
        let ends = graph.ends(edge);
        let [first, second] = ends.map(|node| graph.nodes[node].part);
        let group = self.group(first);
        if first == second {
            let side = graph.smaller_side(ends[0], ends[1], Reach::Part);
            self.slab[first].nodes -= side.len() as u16;
            let own = if group == first { self.slab.vacancy() } else { group };
            let part = self.slab.insert(Part { group: own, nodes: side.len() as u16, ..self.slab[group] });
            self.relabel(graph, &side, part, group != first);
        } else {
            self.seams.remove(&(first, edge));
            self.seams.remove(&(second, edge));
        }
        if group != first {
            let ends = ends.map(|node| graph.nodes[node].part);
            let parted = self.slab.insert(self.slab[group]);
            self.smaller_side(graph, ends).into_iter().for_each(|part| self.slab[part].group = parted);
            ends.into_iter().for_each(|part| self.free_number_if_whole(part));
        }
    }

    /// Gives the groups of two parts one number, which no part has.
    fn unite(&mut self, graph: &Graph, first: u32, second: u32) {
        let side = self.smaller_side(graph, [first, second]);
        let (gone, other) = (self.group(side[0]), first ^ second ^ side[0]);
        if self.group(other) == other {
            self.slab[other].group = self.slab.insert(self.slab[other]);
        }
        if gone != side[0] {
            self.slab.remove(gone);
        }
        side.into_iter().for_each(|part| self.slab[part].group = self.slab[other].group);
    }

    fn free_number_if_whole(&mut self, part: u32) {
        if self.seams_of(part).next().is_none() {
            let group = self.group(part);
            self.slab[part] = Part { group: part, nodes: self.slab[part].nodes, ..self.slab[group] };
            self.slab.remove(group);
        }
    }

    /// Moves nodes to another part, with any seams that end at them.
    fn relabel(&mut self, graph: &mut Graph, nodes: &[u32], part: u32, has_seams: bool) {
        for &node in nodes {
            let old = std::mem::replace(&mut graph.nodes[node].part, part);
            if has_seams {
                for edge in graph.edges_at(node) {
                    if self.seams.remove(&(old, edge)) {
                        self.seams.insert((part, edge));
                    }
                }
            }
        }
    }

    fn seams_of(&self, part: u32) -> impl Iterator<Item = u32> + '_ {
        self.seams.range((part, 0)..(part, NONE)).map(|&(_, edge)| edge)
    }

    /// The parts that seams join to one of two parts, starting with that one: whichever are all found first.
    fn smaller_side(&self, graph: &Graph, starts: [u32; 2]) -> Nodes {
        let mut walks = starts.map(|start| (vec![(start, NONE)], 0, self.seams_of(start)));
        loop {
            for (found, done, seams) in &mut walks {
                let (part, via) = found[*done];
                if let Some(edge) = seams.find(|&edge| edge != via) {
                    let [first, second] = graph.ends(edge).map(|node| graph.nodes[node].part);
                    found.push((first ^ second ^ part, edge));
                    continue;
                }
                *done += 1;
                match found.get(*done) {
                    Some(&(next, _)) => *seams = self.seams_of(next),
                    None => return found.iter().map(|&(part, _)| part).collect(),
                }
            }
        }
    }
}
