//! Measures how short the engine's thread is of processor time, which sets the node's [`Beat`].

use std::fs::File;
use std::os::unix::fs::FileExt;

use loft_server::{Beat, Strain};

use crate::metrics::ACTIVITY;

/// Use it on one thread.
#[derive(Default)]
pub struct Meter {
    /// The kernel's counts for that thread. Only Linux has them, so elsewhere there is never a beat.
    counts: Option<File>,
    next_us: u64,
    /// When they were last read, and how long the thread had then worked and waited.
    last_us: Option<[u64; 3]>,
    strain: Strain,
}

impl Meter {
    pub fn beat(&mut self, now_us: u64) -> Beat {
        if now_us >= self.next_us {
            self.next_us = now_us + Strain::READING_US;
            if let Some(latest) = self.read(now_us)
                && let Some(last) = self.last_us.replace(latest)
            {
                let since = |at: usize| latest[at].saturating_sub(last[at]);
                self.strain.read(since(0), since(1), since(2));
                ACTIVITY.beat_seconds.set(self.strain.beat().period_us as f64 / 1e6);
            }
        }
        self.strain.beat()
    }

    fn read(&mut self, now_us: u64) -> Option<[u64; 3]> {
        self.counts = self.counts.take().or_else(|| File::open("/proc/thread-self/schedstat").ok());
        let mut text = [0; 64];
        let length = self.counts.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut times_ns = str::from_utf8(&text[..length]).ok()?.split(' ').flat_map(str::parse::<u64>);
        Some([now_us, times_ns.next()? / 1_000, times_ns.next()? / 1_000])
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_works_all_the_time_gets_a_beat() {
        // Its own work is its clock.
        let (mut meter, mut now_us) = (Meter::default(), 0);
        while meter.beat(now_us) == Beat::default() {
            now_us = meter.read(0).unwrap()[1];
            assert!(now_us < 20 * Strain::READING_US);
        }
    }
}
