//! Giving up whole groups whose attributes are about to be removed, without cutting them a constraint at a time.

use fixedbitset::FixedBitSet;

use crate::graph::PASSIVE;
use crate::slab::NONE;
use crate::{Attr, Con, Solver};

/// The active constraints that name any of some cells.
pub enum Ties {
    /// All of them, since none names anything else.
    Inner(Vec<Con>),
    /// Those that name something else too, some perhaps twice.
    Outer(Vec<Con>),
}

impl Solver {
    /// What ties some cells, which must all differ.
    pub fn ties(&self, cells: &[Attr]) -> Ties {
        let (graph, lowest) = (&self.graph, cells.iter().map(|it| it.index()).min().unwrap_or(0));
        let mut among =
            FixedBitSet::with_capacity(cells.iter().map(|it| it.index() + 1 - lowest).max().unwrap_or(0));
        cells.iter().for_each(|cell| among.insert(cell.index() - lowest));
        let (mut inner, mut outer) = (Vec::new(), Vec::new());
        for &cell in cells {
            for con in graph.constraints_at(cell).map(Con) {
                if !self.terms(con).all(|it| among.contains(it.index().wrapping_sub(lowest))) {
                    outer.push(con);
                } else if self.term(con, 0) == cell {
                    inner.push(con);
                }
            }
        }
        if outer.is_empty() { Ties::Inner(inner) } else { Ties::Outer(outer) }
    }

    /// Stops enforcing the [inner ties](Ties::Inner) of some cells. Remove all of both before anything else.
    pub fn abandon(&mut self, cells: &[Attr], inner: &[Con]) {
        self.guarded(None, |solver| {
            solver.recall_spared();
            for &cell in cells {
                match solver.node_of(cell) {
                    Some(node) => solver.leave_group(node),
                    None => solver.graph.attributes.set_first_term(cell, NONE),
                }
            }
            for &Con(constraint) in inner {
                solver.bodies.lines.remove(&mut solver.graph.constraints[constraint]);
                solver.graph.abandon(constraint);
            }
        });
    }

    /// Takes a node out of a group of which nothing is to stay.
    #[inline]
    pub(crate) fn leave_group(&mut self, node: u32) {
        self.graph.nodes[node].first_term = NONE;
        self.groups.parts.remove_group(std::mem::replace(&mut self.graph.nodes[node].part, PASSIVE));
    }
}
