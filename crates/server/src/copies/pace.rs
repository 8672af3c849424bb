//! How many edits a second become visible.

/// The edit rate is counted over this long.
const PERIOD_US: u64 = 100_000;

#[derive(Default)]
pub(crate) struct Pace {
    period: u64,
    /// The edits that became visible in that period, and in the one before.
    edits: [u64; 2],
}

impl Pace {
    pub fn count(&mut self, now_us: u64, edits: usize) {
        self.edits = self.edits_at(now_us);
        self.period = now_us / PERIOD_US;
        self.edits[0] += edits as u64;
    }

    pub fn edits_per_s(&self, now_us: u64) -> u64 {
        self.edits_at(now_us)[1] * (1_000_000 / PERIOD_US)
    }

    fn edits_at(&self, now_us: u64) -> [u64; 2] {
        match now_us / PERIOD_US - self.period {
            0 => self.edits,
            1 => [0, self.edits[0]],
            _ => [0, 0],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_is_that_of_the_last_whole_period() {
        let mut pace = Pace::default();
        (0..1_000).for_each(|ms| pace.count(ms * 1_000, 3));
        assert_eq!([0, PERIOD_US].map(|pause_us| pace.edits_per_s(1_000_000 + pause_us)), [3_000, 0]);
    }
}
