//! Putting all the groups in order, each after those that it reads.

use fixedbitset::FixedBitSet;

use crate::batches::in_batches;
use crate::graph::{Graph, PASSIVE};
use crate::parts::Parts;
use crate::slab::NONE;

#[derive(Clone)]
struct Entry {
    /// The start of its list of readers.
    readers: u32,
    /// How many of its reads are of groups that have no place yet. `NONE` once it has one itself.
    waits: u32,
}

/// The groups, which are the numbers that have `roots`, and the places among them where a *train* starts: a group,
/// and then some that all depend on it. `None` if one would depend on itself.
pub(super) fn order(
    graph: &Graph,
    parts: &Parts,
    roots: &[u32],
    chosen: impl Iterator<Item = u32>,
) -> Option<(Vec<u32>, FixedBitSet)> {
    let group = |node| parts.group(graph.nodes[node].part);
    let mut entries = vec![Entry { readers: NONE, waits: 0 }; roots.len()];
    // Each reader, with the next in its list.
    let mut readers = Vec::new();
    in_batches(chosen, |constraint| {
        let (stored, mut last) = (&graph.constraints[constraint], PASSIVE);
        for index in stored.adjustable..stored.terms {
            let node = graph.any_node(constraint, index.into());
            if node != PASSIVE && group(node) != last {
                let reader = group(graph.node(constraint, 0));
                last = group(node);
                entries[reader as usize].waits += 1;
                let next = std::mem::replace(&mut entries[last as usize].readers, readers.len() as u32);
                readers.push((reader, next));
            }
        }
    });
    // A group's followers come straight after it where they can, while its nodes are still in the cache.
    let (mut order, mut ready) = (Vec::with_capacity(roots.len()), Vec::new());
    let mut trains = FixedBitSet::with_capacity(roots.len());
    let groups = (0..roots.len() as u32).filter(|&group| roots[group as usize] != NONE);
    in_batches(groups.clone(), |start| {
        if entries[start as usize].waits == 0 {
            ready.push(start);
            trains.insert(order.len());
        }
        while let Some(group) = ready.pop() {
            order.push(group);
            entries[group as usize].waits = NONE;
            let mut link = entries[group as usize].readers;
            while let Some(&(reader, next)) = readers.get(link as usize) {
                entries[reader as usize].waits -= 1;
                ready.extend((entries[reader as usize].waits == 0).then_some(reader));
                link = next;
            }
        }
    });
    (order.len() == groups.count()).then_some((order, trains))
}
