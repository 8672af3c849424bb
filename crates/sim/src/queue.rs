//! Virtual time. Events come out in time order, and those due together in the order they went in.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// A millisecond and a second, in the microseconds that all times are counted in.
pub const MS: u64 = 1_000;
pub const SECOND: u64 = 1_000 * MS;

/// The events still to come, and the time of the last one taken.
pub struct Queue<E> {
    now_us: u64,
    pushed: u64,
    /// (due, order of arrival, slot). Events stay in their slots so that the heap moves little.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<E>>,
    free: Vec<usize>,
}

impl<E> Queue<E> {
    pub fn new() -> Self {
        Self { now_us: 0, pushed: 0, heap: BinaryHeap::new(), slots: Vec::new(), free: Vec::new() }
    }

    pub fn now_us(&self) -> u64 {
        self.now_us
    }

    /// Schedules `event` for `due_us`, or for now if that has passed.
    pub fn at(&mut self, due_us: u64, event: E) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.pushed += 1;
        self.heap.push(Reverse((due_us.max(self.now_us), self.pushed, slot)));
    }

    pub fn after(&mut self, delay_us: u64, event: E) {
        self.at(self.now_us + delay_us, event);
    }

    /// The events still to come, in no order.
    pub fn pending(&self) -> impl Iterator<Item = &E> {
        self.slots.iter().flatten()
    }

    /// Takes the next event due by `limit_us` and moves time to it. If there is none, time moves to the limit.
    pub fn pop_until(&mut self, limit_us: u64) -> Option<E> {
        match self.heap.peek() {
            Some(&Reverse((due_us, _, slot))) if due_us <= limit_us => {
                self.heap.pop();
                self.now_us = due_us;
                self.free.push(slot);
                self.slots[slot].take()
            }
            _ => {
                self.now_us = self.now_us.max(limit_us);
                None
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_come_in_time_order_then_arrival_order() {
        let mut queue = Queue::new();
        for (due_us, name) in [(5, 'c'), (2, 'a'), (9, 'd'), (2, 'b')] {
            queue.at(due_us, name);
        }
        let taken: String = std::iter::from_fn(|| queue.pop_until(7)).collect();
        assert_eq!((taken.as_str(), queue.now_us()), ("abc", 7));
        queue.at(0, 'e');
        assert_eq!((queue.pop_until(9), queue.now_us()), (Some('e'), 7));
    }
}
