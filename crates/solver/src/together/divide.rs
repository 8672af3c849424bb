//! Dividing nodes into groups, by union and find.

use crate::batches::{in_batches, try_in_batches};
use crate::graph::Graph;
use crate::parts::Parts;
use crate::slab::NONE;

/// Disjoint sets, each led by its lowest member.
struct Sets(Vec<u32>);

impl Sets {
    #[inline]
    fn leader(&mut self, mut member: u32) -> u32 {
        while self.0[member as usize] != member {
            self.0[member as usize] = self.0[self.0[member as usize] as usize];
            member = self.0[member as usize];
        }
        member
    }

    /// The leaders of two members, the lower first. `None` if they are in one set.
    #[inline]
    fn leaders(&mut self, members: [u32; 2]) -> Option<[usize; 2]> {
        let [first, second] = members.map(|member| self.leader(member) as usize);
        (first != second).then_some([first.min(second), first.max(second)])
    }
}

/// The nodes that are to be divided, numbered from 1.
pub(super) trait Numbered {
    /// One more than the last number.
    fn end(&self, graph: &Graph) -> u32;
    fn node(&self, number: u32) -> u32;
    fn number(&self, graph: &Graph, node: u32) -> u32;
}

/// Every node, by its handle.
pub(super) struct All;

impl Numbered for All {
    fn end(&self, graph: &Graph) -> u32 {
        graph.nodes.slots()
    }

    #[inline]
    fn node(&self, number: u32) -> u32 {
        number
    }

    #[inline]
    fn number(&self, _: &Graph, node: u32) -> u32 {
        node
    }
}

/// Gives each group one part, which may be too large. Returns the parts, and by number a node of each, or `NONE`
/// where a number is not a group's. `None` if a group would not be a tree.
pub(super) fn divide(
    graph: &mut Graph,
    nodes: &impl Numbered,
    chosen: impl Iterator<Item = u32>,
) -> Option<(Parts, Vec<u32>)> {
    let count = nodes.end(graph);
    let (mut sets, mut edges) = (Sets((0..count).collect()), vec![0u16; count as usize]);
    try_in_batches(chosen.map(|constraint| &graph.constraints[constraint]), |constraint| {
        for edge in constraint.leading(constraint.adjustable).skip(1) {
            let ends = [constraint.first_term, edge].map(|it| nodes.number(graph, graph.terms[it].target));
            let [low, high] = sets.leaders(ends).ok_or(())?;
            (sets.0[high], edges[low]) =
                (low as u32, edges[low].saturating_add(edges[high]).saturating_add(1));
        }
        Ok::<_, ()>(())
    })
    .ok()?;
    let groups = (1..count).filter(|&number| sets.0[number as usize] == number).count();
    let (mut parts, mut roots) = (Parts::default(), Vec::with_capacity(1 + groups));
    // Carving adds a part and a junction for every few dozen edges.
    parts.slab.reserve(groups + (count as usize - groups) / 24);
    roots.push(NONE);
    in_batches(1..count, |number| {
        graph.nodes[nodes.node(number)].part = match sets.0[number as usize] {
            lower if lower != number => graph.nodes[nodes.node(lower)].part,
            _ => {
                roots.push(nodes.node(number));
                parts.add(0, edges[number as usize])
            }
        };
    });
    Some((parts, roots))
}
