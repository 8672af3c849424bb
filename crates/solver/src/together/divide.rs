//! Dividing all the nodes into parts and groups, by union and find.

use rustc_hash::FxHashMap;

use crate::batches::{in_batches, try_in_batches};
use crate::graph::Graph;
use crate::parts::{PART_NODES, Parts};
use crate::slab::NONE;

/// Disjoint sets, each led by its lowest member.
struct Sets(Vec<u32>);

impl Sets {
    fn new(count: u32) -> Self {
        Self((0..count).collect())
    }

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

/// Gives each node its part. Returns the parts, and by number a node of each group, or `NONE` where a number is
/// not a group's. `None` if a group would not be a tree.
pub(super) fn divide(graph: &mut Graph, chosen: impl Iterator<Item = u32>) -> Option<(Parts, Vec<u32>)> {
    let count = graph.nodes.slots();
    let (mut sets, mut sizes, mut seams) = (Sets::new(count), vec![1u16; count as usize], Vec::new());
    try_in_batches(chosen.map(|constraint| &graph.constraints[constraint]), |constraint| {
        for edge in constraint.leading(constraint.adjustable).skip(1) {
            let [low, high] =
                sets.leaders([constraint.first_term, edge].map(|it| graph.terms[it].target)).ok_or(())?;
            if sizes[low] + sizes[high] <= PART_NODES {
                (sets.0[high], sizes[low]) = (low as u32, sizes[low] + sizes[high]);
            } else {
                seams.push(edge);
            }
        }
        Ok::<_, ()>(())
    })
    .ok()?;
    let part_count = (1..count).filter(|&node| sets.0[node as usize] == node).count();
    let (mut parts, mut roots) = (Parts::default(), Vec::with_capacity(1 + part_count + seams.len()));
    parts.slab.reserve(part_count + seams.len());
    roots.push(NONE);
    in_batches(1..count, |node| {
        graph.nodes[node].part = match sets.0[node as usize] {
            lower if lower != node => graph.nodes[lower].part,
            _ => {
                roots.push(node);
                parts.add_of(sizes[node as usize])
            }
        };
    });
    drop((sets, sizes));
    unite_across(&seams, graph, &mut parts, &mut roots).map(|()| (parts, roots))
}

/// Gives each set of parts that seams join a group number of its own.
fn unite_across(seams: &[u32], graph: &Graph, parts: &mut Parts, roots: &mut Vec<u32>) -> Option<()> {
    let (mut sets, mut groups) = (Sets::new(parts.slab.slots()), FxHashMap::default());
    let ends = |edge| graph.ends(edge).map(|node| graph.nodes[node].part);
    for &edge in seams {
        let [low, high] = sets.leaders(ends(edge))?;
        sets.0[high] = low as u32;
    }
    for &edge in seams {
        for part in ends(edge) {
            let group = *groups.entry(sets.leader(part)).or_insert_with(|| {
                roots.push(roots[part as usize]);
                parts.add_of(0)
            });
            roots[part as usize] = NONE;
            parts.add_seam(part, edge, group);
        }
    }
    Some(())
}
