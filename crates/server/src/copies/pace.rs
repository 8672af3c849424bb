//! How far apart a server's batches are.
//!
//! Every batch is a message to every server, so a cluster's servers spend more on batches than on the edits in
//! them. While many servers take many edits, each therefore closes its batches less often.

/// The edit rate is counted over this long.
const PERIOD_US: u64 = 100_000;
/// Up to this product of servers and edits a second, batches are the least interval apart.
const EASY_LOAD: u64 = 54_000;
const MAX_STRETCH: u64 = 8;

#[derive(Default)]
pub(super) struct Pace {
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

    pub fn interval_us(&self, now_us: u64, least_us: u64, servers: usize) -> u64 {
        let load = self.edits_per_s(now_us) * servers as u64;
        (least_us * load / EASY_LOAD).clamp(least_us, least_us * MAX_STRETCH)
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
    fn batches_are_further_apart_only_while_the_load_is_high() {
        let after = |edits_per_s: usize, servers, pause_us| {
            let mut pace = Pace::default();
            (0..1_000).for_each(|ms| pace.count(ms * 1_000, edits_per_s / 1_000));
            pace.interval_us(1_000_000 + pause_us, 1_000, servers)
        };
        assert_eq!([after(3_000, 9, 0), after(3_000, 24, 0)], [1_000, 1_333]);
        assert_eq!([after(30_000, 9, 0), after(30_000, 24, 0)], [5_000, 8_000]);
        assert_eq!(after(30_000, 9, PERIOD_US), 1_000);
    }
}
