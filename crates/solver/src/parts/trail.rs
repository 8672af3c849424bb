//! Paths through a group, of which only the constraints that someone wants are listed.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::Parts;
use crate::graph::Graph;
use crate::slab::NONE;
use crate::tree::Tree;
use crate::{Naming, Priority, Rank};

/// Some constraints.
#[derive(Default)]
pub(crate) struct Trail {
    pub named: Vec<u32>,
    /// Parts that are crossed from one end to the other, each with its newest definition.
    crossed: Vec<(Priority, u32)>,
    /// How many constraints that takes.
    pub unnamed: usize,
    tree: Tree,
}

impl Trail {
    pub fn len(&self) -> usize {
        self.named.len() + self.unnamed
    }

    /// Adds the path between two nodes of a part.
    pub(super) fn add_stretch(&mut self, parts: &Parts, graph: &Graph, part: u32, nodes: [u32; 2]) {
        let is_end = |&end: &u32| nodes.contains(&parts.ends[end].node);
        let piece = parts.vertex(part).map(|piece| &parts.vertices[piece]);
        let (length, newest) = match piece.filter(|it| it.ends.len() == 2 && it.ends.iter().all(is_end)) {
            Some(piece) if piece.length > 0 => (piece.length, piece.newest),
            // Thousands of long loops may be traced before the next solve sums it up.
            Some(piece) if self.len() > graph.tuning.part_edges.into() => *piece.measured.get_or_init(|| {
                parts.hang(graph, part, nodes[0], &mut self.tree);
                let newest = self.tree.branches.iter().map(|branch| graph.priority(branch.constraint)).max();
                (self.tree.length(), newest.expect("it has a constraint"))
            }),
            _ => return self.name(parts, graph, part, nodes),
        };
        self.crossed.push((newest, part));
        self.unnamed += usize::from(length);
    }

    /// The constraints between two nodes of a part.
    fn path<'a>(
        tree: &'a mut Tree,
        parts: &Parts,
        graph: &Graph,
        part: u32,
        nodes: [u32; 2],
    ) -> impl Iterator<Item = u32> + use<'a> {
        parts.hang(graph, part, nodes[0], tree);
        let last = tree.members.iter().position(|member| member.node == nodes[1]);
        tree.path([0, last.expect("it is in the part")])
    }

    fn name(&mut self, parts: &Parts, graph: &Graph, part: u32, nodes: [u32; 2]) {
        self.named.extend(Self::path(&mut self.tree, parts, graph, part, nodes));
    }

    /// Names at least the constraints that are asked for.
    pub fn name_newest(&mut self, parts: &Parts, graph: &Graph, naming: Naming) {
        let crossed = std::mem::take(&mut self.crossed);
        self.crossed = self.name_from(parts, graph, crossed, naming, |_| true);
    }

    /// Names at least so many of the newest constraints that are marked.
    pub fn name_marked(
        &mut self,
        parts: &Parts,
        graph: &Graph,
        newest: usize,
        is_marked: impl Fn(Priority) -> bool,
    ) {
        parts.has_marks.get_or_init(|| ());
        let mut marked = Vec::new();
        for (_, part) in std::mem::take(&mut self.crossed) {
            let piece = &parts.vertices[parts.vertex(part).expect("it has ends")];
            let bound = piece.newest_marked.get_or_init(|| {
                let path = Self::path(&mut self.tree, parts, graph, part, parts.both_ends(part));
                path.map(|constraint| graph.priority(constraint)).filter(|&it| is_marked(it)).max()
            });
            marked.extend(bound.map(|bound| (bound, part)));
        }
        self.name_from(parts, graph, marked, Naming { since: Rank::LOCKED.wish, newest }, is_marked);
    }

    /// Takes crossed parts, each with a bound on the constraints that count, and returns those that need not be named.
    fn name_from(
        &mut self,
        parts: &Parts,
        graph: &Graph,
        crossed: Vec<(Priority, u32)>,
        naming: Naming,
        counts: impl Fn(Priority) -> bool,
    ) -> Vec<(Priority, u32)> {
        let mut crossed = BinaryHeap::from(crossed);
        // The priorities of the newest that are named, the oldest of them on top, and how many have been looked at.
        let (mut newest, mut ranked) =
            (BinaryHeap::from(vec![Reverse(Priority::default()); naming.newest]), 0);
        while let Some(&(bound, part)) = crossed.peek() {
            if bound < naming.since {
                for &constraint in &self.named[std::mem::replace(&mut ranked, self.named.len())..] {
                    let priority = graph.priority(constraint);
                    newest
                        .peek_mut()
                        .filter(|oldest| oldest.0 < priority && counts(priority))
                        .into_iter()
                        .for_each(|mut it| it.0 = priority);
                }
                if newest.peek().is_none_or(|oldest| oldest.0 > bound) {
                    break;
                }
            }
            crossed.pop();
            let before = self.named.len();
            self.name(parts, graph, part, parts.both_ends(part));
            self.unnamed -= self.named.len() - before;
        }
        crossed.into_vec()
    }
}

impl Parts {
    fn both_ends(&self, part: u32) -> [u32; 2] {
        [0, 1].map(|side| self.ends[self.ends_of(part)[side]].node)
    }

    /// The path between two nodes of one group.
    pub fn trace_path(&self, graph: &Graph, nodes: [u32; 2]) -> Trail {
        let mut trail = Trail::default();
        let parts = nodes.map(|node| graph.nodes[node].part);
        let [Some(start), Some(goal)] = parts.map(|part| self.vertex(part)) else {
            trail.add_stretch(self, graph, parts[0], nodes);
            return trail;
        };
        // Each vertex reached, the end that led to it, and the index of the vertex before.
        let (mut reached, mut at) = (vec![(start, NONE, 0)], 0);
        while reached[at].0 != goal {
            let (vertex, via, _) = reached[at];
            let onward = self.vertices[vertex].ends.iter().filter(|&&end| end != via);
            reached.extend(onward.map(|&end| (self.across(end, vertex), end, at)));
            at += 1;
        }
        let mut last = nodes[1];
        loop {
            let (vertex, via, before) = reached[at];
            let first = if via == NONE { nodes[0] } else { self.ends[via].node };
            if first != last {
                trail.add_stretch(self, graph, self.vertices[vertex].part, [last, first]);
            }
            if via == NONE {
                return trail;
            }
            (last, at) = (first, before);
        }
    }
}
