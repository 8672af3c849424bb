//! This process's memory and processor time, as Linux tells them. Elsewhere they read 0.

pub(super) fn memory_mb() -> u64 {
    status_mb("VmRSS:")
}

pub(super) fn peak_memory_mb() -> u64 {
    status_mb("VmHWM:")
}

fn status_mb(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix(field));
    line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok()).unwrap_or(0) * 1024 / 1_000_000
}

pub(super) fn cpu_us() -> u64 {
    const TICK_US: u64 = 10_000;
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let after_name = stat.rsplit_once(')').map_or("", |(_, rest)| rest);
    let user_and_system = after_name.split_whitespace().skip(11).take(2);
    user_and_system.filter_map(|ticks| ticks.parse::<u64>().ok()).sum::<u64>() * TICK_US
}
