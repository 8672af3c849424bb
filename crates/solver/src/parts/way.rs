//! The way from a node to its source, a part at a time. See [`crate::upstream`].

use rustc_hash::FxHashSet;

use super::Parts;
use crate::Priority;
use crate::graph::Graph;

/// What a way has come to.
pub(crate) enum Upstream {
    /// The part or junction with the source.
    Source {
        /// A node there.
        last: u32,
        /// No definition on the way is newer.
        newest: Priority,
    },
    /// One of the vertices that it was to stop at.
    Known,
    /// A part in which some constraint may have another number of nodes to compute than two.
    Choice,
}

impl Parts {
    /// Whether a node's group has several parts.
    #[inline]
    pub fn is_carved(&self, graph: &Graph, node: u32) -> bool {
        self.vertex(graph.nodes[node].part).is_some()
    }

    /// The group of each part that is to be planned.
    pub fn touched_groups(&self) -> impl Iterator<Item = u32> {
        let parts = self.touched.iter().map(|&(part, _)| part);
        parts
            .filter(|&part| self.is_touched(part) && self.vertex(part).is_some())
            .map(|part| self.group(part))
    }

    /// Goes against the flow from a node of such a group, and lists the ends that it passes in `way`.
    pub fn upstream(
        &mut self,
        graph: &Graph,
        node: u32,
        known: &FxHashSet<u32>,
        way: &mut Vec<u32>,
    ) -> Upstream {
        let mut at = self.vertex(graph.nodes[node].part).expect("its group is carved");
        let mut is_junction = self.junction_at(graph, node).is_some();
        let (mut last, mut newest) = (node, Priority::default());
        while !known.contains(&at) {
            if !(is_junction || self.vertices[at].is_tied || self.vertices[at].is_summed) {
                self.walk_and_sum_up(graph, self.vertices[at].part, last);
            }
            let vertex = &self.vertices[at];
            if !is_junction && !vertex.is_tied {
                return Upstream::Choice;
            }
            newest = newest.max(vertex.newest);
            let Some(&end) = vertex.ends.iter().find(|&&end| self.ends[end].takes == is_junction) else {
                return Upstream::Source { last, newest };
            };
            way.push(end);
            (at, is_junction, last) = (self.across(end, at), !is_junction, self.ends[end].node);
        }
        Upstream::Known
    }

    /// Those of an end's part and its junction.
    pub fn vertices_at(&self, end: u32) -> [u32; 2] {
        [self.ends[end].piece, self.ends[end].junction]
    }

    /// Has flow go the other way at each of some ends.
    pub fn turn_ends(&mut self, way: &[u32]) {
        way.iter().for_each(|&end| self.ends[end].takes ^= true);
    }
}
