//! How much a node gathers before it acts, which goes by how short it is of processor time.
//!
//! A strained server's [rounds](crate::cadence) last a beat, and a strained node sends the feed less often. See
//! journal/one-beat.md.

/// The share of its time, in thousandths, that a thread is strained for, and the beat from there on.
const STEPS: [(u64, u64); 3] = [(60, 4_000), (120, 8_000), (240, 16_000)];
/// A thread is strained for as long as it works beyond this share, and waits for a processor beyond one part in so many of
/// its work. A busy one waits a little even where processors are free.
const EASY_WORK: u64 = 800;
const WORK_PER_EASY_WAIT: u64 = 5;
/// Each reading moves the strain by one part in so many. One stall therefore changes little.
const SMOOTHING: u64 = 5;

/// The default is none: nothing waits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Beat {
    /// The time from one to the next.
    pub period_us: u64,
}

impl Beat {
    /// The least time between two batches, or two sends of the feed. It is under a beat, so what has waited for one does not wait again.
    pub(crate) fn spacing_us(self) -> u64 {
        self.period_us / 2
    }
}

/// How strained a node's thread has lately been.
#[derive(Default)]
pub struct Strain {
    share: u64,
}

impl Strain {
    /// How often to give a reading.
    pub const READING_US: u64 = 100_000;

    /// Takes how long the thread has worked, and has waited for a processor, in the time since the last reading.
    pub fn read(&mut self, elapsed_us: u64, worked_us: u64, waited_us: u64) {
        let share = |time_us: u64| (1_000 * time_us / elapsed_us.max(1)).min(1_000);
        let latest = share(waited_us.saturating_sub(worked_us / WORK_PER_EASY_WAIT))
            + share(worked_us).saturating_sub(EASY_WORK);
        self.share = (self.share * (SMOOTHING - 1) + latest) / SMOOTHING;
    }

    /// Whether such a wait for a processor would add to the strain.
    pub fn is_kept_waiting(worked_us: u64, waited_us: u64) -> bool {
        waited_us > worked_us / WORK_PER_EASY_WAIT
    }

    /// The beat that it calls for.
    pub fn beat(&self) -> Beat {
        let step = STEPS.iter().rfind(|(least, _)| self.share >= *least);
        step.map(|&(_, period_us)| Beat { period_us }).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_beat_slows_with_the_strain_and_goes_with_it() {
        let mut strain = Strain::default();
        let shares = [(600, 20), (200, 130), (200, 200), (200, 900), (950, 0), (200, 0)];
        let periods_us = shares.map(|(worked_us, waited_us)| {
            (0..20).for_each(|_| strain.read(1_000, worked_us, waited_us));
            strain.beat().period_us
        });
        assert_eq!(periods_us, [0, 4_000, 8_000, 16_000, 8_000, 0]);
    }
}
