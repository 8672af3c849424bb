//! Locked attributes, and the `conflict` rule.
//!
//! A constraint with one unlocked adjustable node locks it. In a tree that can go wrong in one way only: a new
//! constraint finds all its adjustable nodes locked already.

use smallvec::smallvec;

use crate::graph::{Graph, LOCKED};
use crate::walk::Nodes;

impl Graph {
    pub fn is_locked(&self, node: u32) -> bool {
        self.nodes[node].tag & LOCKED != 0
    }

    /// Locks what a newly attached constraint leaves no choice about, unless it conflicts. Returns whether it fits.
    pub fn lock(&mut self, new: u32) -> bool {
        if self.adjustable(new).all(|node| self.is_locked(node)) {
            return false;
        }
        let mut queue: Nodes = smallvec![new];
        while let Some(constraint) = queue.pop() {
            let mut free = self.adjustable(constraint).zip(0u8..).filter(|&(node, _)| !self.is_locked(node));
            let only = free.next().filter(|_| free.next().is_none());
            drop(free);
            if let Some((node, index)) = only {
                self.set_lock(constraint, Some(index));
                self.nodes[node].tag |= LOCKED;
                queue.extend(self.adjusters(node).filter(|&other| other != constraint));
            }
        }
        true
    }

    /// Unlocks all that rests on a constraint.
    pub fn unlock(&mut self, removed: u32) {
        let mut queue: Nodes = smallvec![removed];
        while let Some(constraint) = queue.pop() {
            if let Some(node) = self.locked_by(constraint) {
                self.set_lock(constraint, None);
                self.nodes[node].tag &= !LOCKED;
                queue.extend(self.adjusters(node).filter(|&other| other != constraint));
            }
        }
    }

    /// The constraints that lock some nodes, and those that force them in turn.
    pub fn lockers(&self, nodes: &[u32]) -> Vec<u32> {
        let locker = |node| self.adjusters(node).find(|&c| self.locked_by(c) == Some(node));
        let mut found: Vec<u32> = nodes.iter().filter_map(|&node| locker(node)).collect();
        let mut done = 0;
        while let Some(&constraint) = found.get(done) {
            let inputs = self.adjustable(constraint).filter(|&node| self.locked_by(constraint) != Some(node));
            found.extend(inputs.filter_map(locker));
            done += 1;
        }
        found
    }
}
