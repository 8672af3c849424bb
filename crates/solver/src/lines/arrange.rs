//! Placing lines, and moving them into a better order and together again.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Lines, Origin, locate, places};
use crate::Solver;
use crate::bodies::Role;
use crate::graph::Graph;
use crate::slab::NONE;

/// The places that have been left.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Holes {
    pub count: usize,
    /// A stretch of them that is on its way to the end of the program, and gathers the others.
    gap: Option<std::ops::Range<u32>>,
}

impl Solver {
    /// Gives places to new lines, which are in the order of their groups, and to a twin for each link of a large one.
    /// A group's lines inwards go first and backwards, and then those outwards. That suits every plan.
    pub(crate) fn make_places(&mut self, constraints: &[u32]) {
        let (graph, bodies) = (&mut self.graph, &mut self.bodies);
        let links =
            constraints.iter().filter(|&&it| !graph.constraints[it].has_line()).filter_map(|&constraint| {
                let ends =
                    graph.adjustable(constraint).map(|node| &bodies.slab[graph.nodes[node].body]).zip(0u8..);
                let carriers = SmallVec::<[_; 3]>::from_iter(
                    ends.filter(|it| it.0.role == Role::Carrier).map(|(body, term)| (body.slot, term)),
                );
                // Slots were given from the middle of the group outwards.
                let terms = [carriers.iter().min()?.1, carriers.iter().max()?.1];
                let is_locked = self.groups.parts.is_locked(graph, graph.node(constraint, 0));
                let terms = if is_locked { [graph.constraints[constraint].output; 2] } else { terms };
                Some((self.groups.of(graph, graph.node(constraint, 0)), constraint, terms))
            });
        for group in Vec::from_iter(links).chunk_by(|a, b| a.0 == b.0) {
            let is_large = group.len() >= graph.tuning.large_body as usize / 8;
            let inwards =
                group.iter().rev().filter(|it| is_large && it.2[0] != it.2[1]).map(|it| (it.1, it.2[0]));
            for (constraint, output) in inwards.chain(group.iter().map(|it| (it.1, it.2[1]))) {
                let (stored, lines) = (&mut graph.constraints[constraint], &mut bodies.lines);
                let output = if is_large { output } else { stored.output };
                let place = lines.append(Origin { constraint, twin: NONE, output, is_reached: false });
                lines.put_first(stored, place);
            }
        }
    }
}

impl Lines {
    /// A place for a new line. A link that is made again gets its old one, which is likely to be in order.
    pub(super) fn place_for(&mut self, target: u32, origin: Origin) -> u32 {
        let place = *self.slots.left_place(target);
        let is_free = self.origins.get(place as usize).is_some_and(|it| it.constraint == NONE);
        if !is_free || self.holes.gap.as_ref().is_some_and(|gap| gap.contains(&place)) {
            return self.append(origin);
        }
        self.origins[place as usize] = origin;
        self.holes.count -= 1;
        place
    }

    /// Moves the dirty lines and all that depend on them to the end, each after those that it reads. Returns how many.
    ///
    /// Dead lines count too, but not as readers of their twins. A group is a tree, so that leaves no loop, and the order
    /// stays good whichever way its links turn.
    pub(super) fn arrange(&mut self, graph: &mut Graph) -> usize {
        // A depth-first search that lists each place on leaving it. `true` marks one that has been entered.
        let words = std::iter::successors(self.busy_word(0), |&word| self.busy_word(word + 1));
        let dirty = words.flat_map(|word| places(word, self.marks.words[word].dirty));
        let mut search: Vec<_> = dirty.map(|place| (place, false)).collect();
        // By slot, the reader that was passed over when the others were searched.
        let (mut order, mut passed_over) = (Vec::new(), FxHashMap::default());
        while let Some((place, is_entered)) = search.pop() {
            if is_entered {
                order.push(place);
            } else if !std::mem::replace(&mut self.origins[place as usize].is_reached, true) {
                search.push((place, true));
                let (slot, twin) = (self.targets[place as usize], self.origins[place as usize].twin);
                if let Some(&reader) = passed_over.get(&slot) {
                    search.extend((reader != NONE).then_some((reader, false)));
                } else {
                    passed_over.insert(slot, twin);
                    let readers = self.slots.readers(slot).flat_map(|(word, bits)| places(word, bits));
                    readers.filter(|&reader| reader != twin).for_each(|reader| search.push((reader, false)));
                }
            }
        }
        for &from in order.iter().rev() {
            let to = self.append(self.origins[from as usize]);
            self.relocate(from, to, graph);
        }
        order.len()
    }

    /// Takes a step in closing up the program, from the time that half of it is holes. That keeps its order.
    #[inline]
    pub(super) fn close_holes(&mut self, graph: &mut Graph) {
        let is_sparse = 2 * self.holes.count > self.origins.len();
        let Some(mut gap) = self.holes.gap.take().or(is_sparse.then_some(0..0)) else { return };
        let excess = (2 * (self.holes.count - gap.len())).saturating_sub(self.origins.len());
        for _ in 0..graph.tuning.closing_step + excess / 16 {
            let Some(origin) = self.origins.get(gap.end as usize) else {
                self.holes.count -= gap.len();
                return self.origins.truncate(gap.start as usize);
            };
            if origin.constraint != NONE {
                if !gap.is_empty() {
                    self.relocate(gap.end, gap.start, graph);
                    self.holes.count -= 1;
                }
                gap.start += 1;
            }
            gap.end += 1;
        }
        self.holes.gap = Some(gap);
    }

    fn relocate(&mut self, from: u32, to: u32, graph: &mut Graph) {
        let (origin, target) = (self.origins[from as usize], self.targets[from as usize]);
        let (word, bit) = (&self.marks.words[locate(from).0], locate(from).1);
        let (is_live, is_dirty) = (word.live & bit != 0, word.dirty & bit != 0);
        let line = self.leave(from);
        self.put(to, line, target);
        self.origins[to as usize] = Origin { is_reached: false, ..origin };
        if origin.twin != NONE {
            self.origins[origin.twin as usize].twin = to;
        }
        if is_live {
            let (word, bit) = locate(to);
            graph.constraints[origin.constraint].line = to;
            self.marks.words[word].live |= bit;
            self.marks.mark(word, if is_dirty { bit } else { 0 });
        }
    }
}
