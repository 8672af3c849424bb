//! Undo and redo of a history log: the alternative to wishes that merge in any order.
//!
//! Edits take effect strictly in priority order. For a late one, every later edit is undone, newest first, and then
//! redone. So the log must reach back as far as an edit can be late.
//!
//! This is the design at its best: everything is a number in a flat array, and redoing an edit neither solves nor
//! checks for cycles.
//!
//! ```
//! use history_log::History;
//!
//! let mut history = History::default();
//! history.apply(30, &[(0, 3)]).unwrap();
//! history.apply(10, &[(0, 1), (1, 1)]).unwrap();
//! history.apply(20, &[(1, 2)]).unwrap();
//! assert_eq!(history.values(), [3, 2]);
//!
//! history.forget_before(25);
//! assert!(history.apply(15, &[(1, 9)]).is_err());
//! ```

use std::collections::VecDeque;

/// An edit that is older than the log reaches, and so can never be applied.
#[derive(Debug, thiserror::Error)]
#[error("the edit is older than the log reaches")]
pub struct TooLate;

/// One write of an edit.
struct Entry {
    priority: u64,
    slot: u32,
    /// The value that it replaced or, while it is undone, the value that it writes.
    other: i64,
}

/// Numbered slots, which start at 0, and the log of writes to them in priority order.
#[derive(Default)]
pub struct History {
    values: Vec<i64>,
    log: VecDeque<Entry>,
    horizon: u64,
}

impl History {
    /// Every slot's value.
    pub fn values(&self) -> &[i64] {
        &self.values
    }

    /// The memory that the log's entries take, without spare capacity.
    pub fn log_bytes(&self) -> usize {
        self.log.len() * size_of::<Entry>()
    }

    /// Applies an edit's writes, each a (slot, value), at its place in the order.
    pub fn apply(&mut self, priority: u64, writes: &[(u32, i64)]) -> Result<(), TooLate> {
        if priority < self.horizon {
            return Err(TooLate);
        }
        let slots = writes.iter().map(|write| write.0 as usize + 1).fold(self.values.len(), usize::max);
        self.values.resize(slots, 0);
        let mut flip =
            |entry: &mut Entry| std::mem::swap(&mut entry.other, &mut self.values[entry.slot as usize]);
        let undone =
            self.log.iter_mut().rev().take_while(|entry| entry.priority > priority).map(&mut flip).count();
        let place = self.log.len() - undone;
        for (index, &(slot, other)) in writes.iter().enumerate() {
            self.log.insert(place + index, Entry { priority, slot, other });
        }
        self.log.range_mut(place..).for_each(flip);
        Ok(())
    }

    /// Gives up the means to apply edits below a priority.
    pub fn forget_before(&mut self, priority: u64) {
        self.horizon = self.horizon.max(priority);
        self.log.drain(..self.log.partition_point(|entry| entry.priority < priority));
    }
}
