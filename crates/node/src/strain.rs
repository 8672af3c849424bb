//! Measures how short the engine's thread is of processor time, which sets the node's [`Beat`].

use std::fs::{File, read_to_string};
use std::os::unix::fs::FileExt;
use std::thread::available_parallelism;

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
    processors: Processors,
}

/// How idle the machine is. A thread also waits where others are idle, or a host holds its processor back. A beat would
/// then cost time, and free nothing that is short.
#[derive(Default)]
struct Processors {
    /// How many the process may use.
    allowed: Option<usize>,
    /// The ticks that were idle, and all, when they were last read.
    last: [u64; 2],
}

impl Processors {
    fn have_room(&mut self) -> bool {
        let allowed = *self.allowed.get_or_insert_with(|| available_parallelism().map_or(0, usize::from));
        read_to_string("/proc/stat").is_ok_and(|text| self.take(&text, allowed))
    }

    /// Whether a third of the time since the last text was idle. That says nothing to a process that may use only a part.
    fn take(&mut self, text: &str, allowed: usize) -> bool {
        let mut lines = text.lines().take_while(|line| line.starts_with("cpu"));
        let ticks = Vec::<u64>::from_iter(lines.next().unwrap_or("").split(' ').flat_map(str::parse).take(8));
        let latest = [ticks.iter().skip(3).take(2).sum(), ticks.iter().sum()];
        let last = std::mem::replace(&mut self.last, latest);
        let [idle, all] = [0, 1].map(|at| latest[at].saturating_sub(last[at]));
        lines.count() <= allowed && 3 * idle > all
    }
}

impl Meter {
    pub fn beat(&mut self, now_us: u64) -> Beat {
        if now_us >= self.next_us {
            self.next_us = now_us + Strain::READING_US;
            if let Some(latest) = self.read(now_us)
                && let Some(last) = self.last_us.replace(latest)
            {
                let since = |at: usize| latest[at].saturating_sub(last[at]);
                let is_crowded = Strain::is_kept_waiting(since(1), since(2)) && !self.processors.have_room();
                self.strain.read(since(0), since(1), if is_crowded { since(2) } else { 0 });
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
    fn a_machine_has_room_while_a_third_of_it_is_idle_and_all_of_it_is_allowed() {
        let mut processors = Processors::default();
        let has_room =
            [(100, 100, 2), (190, 110, 2), (240, 160, 2), (240, 260, 1)].map(|(busy, idle, allowed)| {
                processors
                    .take(&format!("cpu  {busy} 0 0 {idle} 0 0 0 0 9 9\ncpu0 1\ncpu1 1\nintr 5\n"), allowed)
            });
        assert_eq!(has_room, [true, false, true, false]);
    }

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
