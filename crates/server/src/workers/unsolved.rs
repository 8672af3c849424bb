//! When a lane solves a layout that nobody is reading.
//!
//! It does so that a reader will not wait for a large solve. But a solve costs less for each edit the more it covers, so a lane
//! that is behind would only fall further behind by keeping to that. See journal/solving-while-behind.md.

/// A lane that is behind lets so many times more pile up.
const SLACK: usize = 16;

/// What has been applied since the last solve, of which `MOST` may pile up.
#[derive(Default)]
pub(super) struct Unsolved<const MOST: usize> {
    weight: usize,
}

impl<const MOST: usize> Unsolved<MOST> {
    /// Counts an item. One that is too much by itself counts in full, so an import is never put off.
    pub fn add(&mut self, amount: usize, is_behind: bool) {
        self.weight += if is_behind && amount <= MOST { amount } else { SLACK * amount };
    }

    pub fn is_due(&self) -> bool {
        self.weight > SLACK * MOST
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_items_pile_up_further_in_a_lane_that_is_behind_and_a_large_one_never() {
        let items_until_due = |amount, is_behind| {
            let mut unsolved = Unsolved::<100>::default();
            (1..).find(|_| (unsolved.add(amount, is_behind), unsolved.is_due()).1).unwrap()
        };
        assert_eq!([false, true].map(|is_behind| items_until_due(10, is_behind)), [11, 10 * SLACK + 1]);
        assert_eq!([false, true].map(|is_behind| items_until_due(101, is_behind)), [1, 1]);
    }
}
