//! Taking many writes of one edit, with one visit to each attribute and to each body.
//!
//! They go strongest first. A body [yields as one](crate::risen), so once it has had one of them, the others there are *spared*:
//! stored, and not planned. That holds only while the body stays whole and no wish falls. So if either is about to change before the
//! next solve, the spared are *recalled*, and planned as any others.

use smallvec::{SmallVec, smallvec};

use crate::anticipate::FETCHED;
use crate::risen::MOST_RISEN;
use crate::slab::NONE;
use crate::{Attr, Priority, Solver};

/// The most handles that a [`Met`] remembers.
const MOST_MET: usize = 1 << 14;

/// One of an edit's writes of a number to a cell.
#[derive(Clone, Copy, Debug)]
pub struct CellWrite {
    cell: u32,
    part: u32,
    value: i64,
}

impl CellWrite {
    /// `part` is that of its priority.
    #[inline]
    pub fn new(cell: Attr, value: i64, part: u32) -> Self {
        Self { cell: cell.index() as u32, part, value }
    }

    /// What it writes.
    #[inline]
    pub fn cell(&self) -> Attr {
        Attr::of_cell(self.cell)
    }
}

/// Some handles that have been met. It may forget one, which costs only time.
struct Met(SmallVec<[u32; FETCHED]>);

impl Met {
    fn new(count: usize) -> Self {
        Self(smallvec![NONE; count.next_power_of_two().min(MOST_MET)])
    }

    /// Notes a handle, and returns whether it was known.
    #[inline]
    fn again(&mut self, handle: u32) -> bool {
        let place = handle as usize & (self.0.len() - 1);
        std::mem::replace(&mut self.0[place], handle) == handle
    }
}

impl Solver {
    /// Takes each of an edit's writes that outranks its attribute's. They must be in order of priority.
    pub fn merge_writes(&mut self, edit: Priority, writes: &[CellWrite]) {
        debug_assert!(writes.is_sorted_by_key(|write| write.part));
        let newer = self.bodies_defined_since(edit);
        let [mut bodies, mut parts] = [(); 2].map(|()| Met::new(writes.len()));
        for writes in writes.rchunks(FETCHED) {
            self.fetch_cells(writes.iter().rev().map(|write| Attr::of_cell(write.cell)));
            for &CellWrite { cell, part, value } in writes.iter().rev() {
                let (attr, priority, attributes) =
                    (Attr::of_cell(cell), edit.with_part(part), &mut self.graph.attributes);
                if priority <= attributes.written(attr).1 {
                    continue;
                }
                let Some(node) = attributes.node(attr).filter(|_| attributes.is_plain(attr)) else {
                    self.write(attr, value, priority);
                    continue;
                };
                attributes.store_write(attr, (value, priority));
                let (body, part) = (self.graph.nodes[node].body, self.graph.nodes[node].part);
                let is_stirred = parts.again(part);
                if bodies.again(body)
                    && newer.as_ref().is_some_and(|newer| !newer.contains(&body))
                    && self.groups.parts.spared.len() < MOST_RISEN
                {
                    self.groups.parts.spared.push(node);
                } else if !(self.is_source_node(node) && self.shift_unread(body, value)) {
                    self.plan_wish(node, false);
                    continue;
                }
                if !is_stirred {
                    self.groups.parts.stir(&self.graph, node);
                }
            }
        }
    }

    /// Call it before a constraint is attached or detached, and when a wish falls.
    #[inline]
    pub(crate) fn recall_spared(&mut self) {
        while let Some(node) = self.groups.parts.spared.pop() {
            self.plan_wish(node, false);
        }
    }
}
