//! What a machine has, and what its processes take, as Linux tells it.

use std::collections::HashMap;
use std::fs::read_to_string;
use std::time::Instant;

use loft_directory::Usage;

/// The unit of processor time in `/proc`.
const TICK_MS: u64 = 10;

fn mib_in(path: &str, label: &str) -> Option<u32> {
    let text = read_to_string(path).ok()?;
    let kib: u64 =
        text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()?;
    (kib >> 10).try_into().ok()
}

fn processor_ms(pid: u32) -> Option<u64> {
    let text = read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let user_and_system = text.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    user_and_system.map(|ticks| Some(TICK_MS * ticks.parse::<u64>().ok()?)).sum()
}

pub fn capacity() -> Usage {
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    Usage { memory_mib: mib_in("/proc/meminfo", "MemTotal:").unwrap_or_default(), millicores: 1_000 * cores }
}

/// Each process's processor time at the last reading.
#[derive(Default)]
pub struct Meter(HashMap<u32, (Instant, u64)>);

impl Meter {
    /// The memory of each process, and its load since the last reading.
    pub fn read<K>(&mut self, processes: impl Iterator<Item = (K, u32)>) -> Vec<(K, Usage)> {
        let before = std::mem::take(&mut self.0);
        let read = |(key, pid)| {
            let (used_ms, memory_mib) =
                (processor_ms(pid)?, mib_in(&format!("/proc/{pid}/status"), "VmRSS:")?);
            self.0.insert(pid, (Instant::now(), used_ms));
            let rate = |&(at, earlier_ms): &(Instant, u64)| {
                1_000 * used_ms.saturating_sub(earlier_ms) / (at.elapsed().as_millis() as u64).max(1_000)
            };
            Some((key, Usage { memory_mib, millicores: before.get(&pid).map_or(0, rate) as u32 }))
        };
        processes.filter_map(read).collect()
    }
}
