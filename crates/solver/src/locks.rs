//! Locked attributes, and the `conflict` rule.
//!
//! A constraint with one unlocked adjustable node locks it. In a tree that can go wrong in one way only: a new
//! constraint finds all its adjustable nodes locked already.

use smallvec::smallvec;

use crate::graph::Graph;
use crate::slab::NONE;
use crate::walk::Nodes;

impl Graph {
    pub fn is_locked(&self, node: u32) -> bool {
        self.nodes[node].locked_by != NONE
    }

    /// Locks what a newly attached constraint leaves no choice about, or gives the constraints that it conflicts with.
    pub fn lock(&mut self, new: u32) -> Result<(), Vec<u32>> {
        if self.adjustable(new).all(|node| self.is_locked(node)) {
            return Err(self.lockers(new));
        }
        let mut queue: Nodes = smallvec![new];
        while let Some(constraint) = queue.pop() {
            let free: Nodes =
                self.adjustable(constraint).filter(|&node| !self.is_locked(node)).take(2).collect();
            if let [node] = free[..] {
                self.nodes[node].locked_by = constraint;
                queue.extend(self.adjusters(node).filter(|&other| other != constraint));
            }
        }
        Ok(())
    }

    /// Unlocks all that rests on a constraint.
    pub fn unlock(&mut self, removed: u32) {
        let mut queue: Nodes = smallvec![removed];
        while let Some(constraint) = queue.pop() {
            let locked = self.adjustable(constraint).find(|&node| self.nodes[node].locked_by == constraint);
            if let Some(node) = locked {
                self.nodes[node].locked_by = NONE;
                queue.extend(self.adjusters(node).filter(|&other| other != constraint));
            }
        }
    }

    /// The constraints that lock this one's adjustable nodes, and those that force them in turn.
    fn lockers(&self, start: u32) -> Vec<u32> {
        let mut found = vec![start];
        let mut done = 0;
        while let Some(&constraint) = found.get(done) {
            let lockers = self.adjustable(constraint).map(|node| self.nodes[node].locked_by);
            found.extend(lockers.filter(|&other| other != constraint));
            done += 1;
        }
        found.split_off(1)
    }
}
