//! What a machine has, and what its processes take, as Linux tells it.

use std::collections::HashMap;
use std::fs::read_to_string;
use std::time::Instant;

use loft_directory::Usage;

use crate::limits::Groups;

/// The unit of processor time in `/proc`.
const TICK_MS: u64 = 10;
/// A machine's load past so many times that of its nodes is taken to be other programs'.
const MAX_MARKUP: u64 = 3;

fn mib_in(path: &str, label: &str) -> Option<u32> {
    let text = read_to_string(path).ok()?;
    let kib: u64 =
        text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()?;
    (kib >> 10).try_into().ok()
}

pub fn resident_mib(pid: u32) -> Option<u32> {
    mib_in(&format!("/proc/{pid}/status"), "VmRSS:")
}

fn processor_ms(pid: u32) -> Option<u64> {
    let text = read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let user_and_system = text.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    user_and_system.map(|ticks| Some(TICK_MS * ticks.parse::<u64>().ok()?)).sum()
}

/// What the machine has, or as much of that as its container may use.
pub fn capacity() -> Usage {
    let cores = rustix::thread::sched_getaffinity(None).map_or(1, |allowed| allowed.count());
    let (memory_mib, groups) = (mib_in("/proc/meminfo", "MemTotal:").unwrap_or_default(), Groups::own());
    Usage {
        memory_mib: groups.memory_mib().map_or(memory_mib, |it| it.min(memory_mib.into()) as u32),
        millicores: millicores(cores, groups.millicores()),
    }
}

fn millicores(allowed_cores: u32, quota: Option<u64>) -> u32 {
    quota.into_iter().fold(1_000 * u64::from(allowed_cores), u64::min) as u32
}

/// The time for which the whole machine's cores have been busy. That says nothing of a container that has only some of them.
fn machine_ms() -> Option<u64> {
    let text = read_to_string("/proc/stat").ok()?;
    let cores = text.lines().skip(1).take_while(|line| line.starts_with("cpu")).count();
    if (capacity().millicores as usize) < 1_000 * cores {
        return None;
    }
    let columns = Vec::from_iter(text.lines().next()?.split_whitespace());
    let user_nice_system_and_interrupts = [1, 2, 3, 6, 7].into_iter();
    user_nice_system_and_interrupts.map(|at| Some(TICK_MS * columns.get(at)?.parse::<u64>().ok()?)).sum()
}

/// A reading of processor time, and the load up to it.
#[derive(Clone, Copy)]
struct Load {
    at: Instant,
    used_ms: u64,
    millicores: u64,
}

impl Load {
    /// It is over a second at least, however often it is asked for.
    fn after(last: Option<Self>, used_ms: u64) -> Self {
        let rate =
            |last: Self| 1_000 * used_ms.saturating_sub(last.used_ms) / last.at.elapsed().as_millis() as u64;
        let recent = last.filter(|last| last.at.elapsed().as_secs() == 0);
        recent.unwrap_or_else(|| Self { at: Instant::now(), used_ms, millicores: last.map_or(0, rate) })
    }
}

/// The last readings.
#[derive(Default)]
pub struct Meter {
    processes: HashMap<u32, Load>,
    machine: Option<Load>,
}

impl Meter {
    /// The memory of each process, and its share of the whole machine's load. The kernel's work on its packets and its
    /// disk can be as much as its own, and is not booked to it.
    pub fn read<K>(&mut self, processes: impl Iterator<Item = (K, u32)>) -> Vec<(K, Usage)> {
        let before = std::mem::take(&mut self.processes);
        let read = |(key, pid)| {
            let load = Load::after(before.get(&pid).copied(), processor_ms(pid)?);
            self.processes.insert(pid, load);
            Some((key, resident_mib(pid)?, load.millicores))
        };
        let own = Vec::from_iter(processes.filter_map(read));
        self.machine = machine_ms().map(|used_ms| Load::after(self.machine, used_ms));
        let booked = own.iter().map(|&(_, _, millicores)| millicores).sum::<u64>().max(1);
        let whole = self.machine.map_or(0, |it| it.millicores).clamp(booked, MAX_MARKUP * booked);
        let share =
            |(key, memory_mib, own)| (key, Usage { memory_mib, millicores: (own * whole / booked) as u32 });
        own.into_iter().map(share).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lower_of_the_allowed_cores_and_the_quota_holds() {
        let limits = [(2, Some(2_900)), (4, Some(2_900)), (4, Some(500)), (2, None)];
        assert_eq!(limits.map(|(cores, quota)| millicores(cores, quota)), [2_000, 2_900, 500, 2_000]);
    }
}
