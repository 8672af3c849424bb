//! Making room in the groups' order for a link that goes against it.
//!
//! One search goes up from the reader through its dependants, and one down from the input through its inputs, each
//! in order. They stop once they have passed each other with room between them, and only what they have been through
//! moves into that room. So a link costs what it upsets, however much lies beyond it.

use std::collections::BinaryHeap;

use crate::graph::{Graph, MARKS};
use crate::groups::{Groups, Loop, SPACING};
use crate::walk::{Nodes, Reach, Walk};

/// A walk that takes groups in order. Its *heights* are orders, negated if it goes up, so it takes the greatest first.
struct Search {
    walk: Walk,
    sign: i64,
    /// The height that it is at, unless it has run out. It has been through all that are greater.
    height: Option<i64>,
    /// The nodes still to be started on at that height, and at others.
    here: Nodes,
    ahead: BinaryHeap<(i64, u32)>,
    /// The heights that it has been through.
    passed: Vec<i64>,
}

impl Search {
    fn new(groups: &Groups, graph: &mut Graph, start: u32, (reach, sign, mark): (Reach, i64, u32)) -> Self {
        let (walk, height) = (Walk::new(graph, start, reach, mark), Some(sign * groups.order(graph, start)));
        Self { walk, sign, height, here: [start].into_iter().collect(), ahead: [].into(), passed: Vec::new() }
    }

    /// Crosses one term, or goes on to the next node or height.
    fn step(&mut self, groups: &Groups, graph: &mut Graph) {
        let reached = self.walk.nodes.len();
        if self.walk.cross(graph).is_some() {
            for &node in &self.walk.nodes[reached..] {
                match self.sign * groups.order(graph, node) {
                    height if Some(height) == self.height => self.here.push(node),
                    height => self.ahead.push((height, node)),
                }
            }
        } else if let Some(node) = self.here.pop() {
            self.walk.start_on(graph, node);
        } else {
            let (height, node) = self.ahead.pop().unzip();
            self.passed.extend(self.height.filter(|_| height != self.height));
            self.height = height;
            self.here.extend(node);
        }
    }

    /// Where it has got to, as an order.
    fn order(&self) -> Option<i64> {
        self.height.map(|height| self.sign * height)
    }

    /// Brings the heights that it has been through to just short of `order`, unless they are further on already.
    fn end(self, groups: &mut Groups, graph: &mut Graph, order: i64, step: i64) {
        let Self { walk, sign, passed, .. } = self;
        let moved = |node: u32| {
            let height = sign * groups.order(graph, node);
            let after = passed.len() - passed.binary_search_by(|other| height.cmp(other)).ok()?;
            Some((node, sign * height.min(sign * order + after as i64 * step)))
        };
        let moves: Vec<_> = walk.nodes.iter().copied().filter_map(moved).collect();
        walk.end(graph);
        moves.into_iter().for_each(|(node, order)| groups.set_order(graph, node, order));
    }
}

impl Groups {
    /// Orders `later`'s group above `earlier`'s. The one can only rise, and the other only fall.
    pub(crate) fn put_after(&mut self, graph: &mut Graph, later: u32, earlier: u32) -> Result<(), Loop> {
        if self.of(graph, later) == self.of(graph, earlier) {
            return Err(Loop);
        }
        let mut up = Search::new(self, graph, later, (Reach::Dependants, -1, MARKS[0]));
        let mut down = Search::new(self, graph, earlier, (Reach::Inputs, 1, MARKS[1]));
        let (low, high, step) = loop {
            if up.walk.met || down.walk.met {
                [up, down].into_iter().for_each(|search| drop(search.walk.end(graph)));
                return Err(Loop);
            }
            // The more heights are moved, the more room is left between them, so that crowding is soon relieved.
            let gaps = (up.passed.len() + down.passed.len() + 1) as i64;
            match (down.order(), up.order()) {
                (Some(low), Some(high)) if (high - low) / gaps < gaps.min(SPACING) => {}
                (Some(low), Some(high)) => break (low, high, (high - low) / gaps),
                (None, Some(high)) => break (high - gaps * SPACING, high, SPACING),
                (low, None) => {
                    let low = low.unwrap_or(self.order(graph, earlier));
                    break (low, low + gaps * SPACING, SPACING);
                }
            }
            up.step(self, graph);
            down.step(self, graph);
            #[cfg(test)]
            {
                self.steps += 1;
            }
        };
        up.end(self, graph, high, step);
        down.end(self, graph, low, step);
        Ok(())
    }
}
