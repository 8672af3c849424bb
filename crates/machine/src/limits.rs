//! The limits that a container or a service manager has set on this process, by control groups of either version.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};

/// This process's groups.
pub struct Groups {
    /// A line for each hierarchy: its number, its controllers and the group's path.
    own: String,
    mount: PathBuf,
}

impl Groups {
    pub fn own() -> Self {
        Self { own: read_to_string("/proc/self/cgroup").unwrap_or_default(), mount: "/sys/fs/cgroup".into() }
    }

    pub fn memory_mib(&self) -> Option<u64> {
        // Past `memory.high` Linux stalls the group, which is no better than ending a part of it.
        let files = ["memory.max", "memory.high", "memory.limit_in_bytes"];
        let paths = self.folders("memory").flat_map(|folder| files.map(|file| folder.join(file)));
        paths.filter_map(|path| word(&path, 0)).min().map(|bytes| bytes >> 20)
    }

    pub fn millicores(&self) -> Option<u64> {
        let quota = |folder: PathBuf| {
            let read = |file, at| word(&folder.join(file), at);
            let (quota_us, period_us) = (read("cpu.max", 0).zip(read("cpu.max", 1)))
                .or_else(|| read("cpu.cfs_quota_us", 0).zip(read("cpu.cfs_period_us", 0)))?;
            quota_us.saturating_mul(1_000).checked_div(period_us)
        };
        self.folders("cpu").filter_map(quota).min()
    }

    /// Those of its group and of each above, whose limits bind it too. A container may have only its own, as the topmost.
    fn folders(&self, controller: &'static str) -> impl Iterator<Item = PathBuf> {
        let groups = self.own.lines().filter_map(move |line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
            let hierarchy = controllers.split(',').find(|it| it.is_empty() || *it == controller)?;
            Some((self.mount.join(hierarchy), Path::new(path)))
        });
        groups.flat_map(|(top, path)| path.ancestors().map(move |it| top.join(it)))
    }
}

/// No limit is written as `max` or as -1.
fn word(path: &Path, at: usize) -> Option<u64> {
    read_to_string(path).ok()?.split_whitespace().nth(at)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limits(own: &str, files: &[(&str, &str)]) -> (Option<u64>, Option<u64>) {
        let mount = tempfile::tempdir().unwrap();
        for (path, text) in files.iter().map(|(name, text)| (mount.path().join(name), text)) {
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, format!("{text}\n")).unwrap();
        }
        let groups = Groups { own: own.into(), mount: mount.path().into() };
        (groups.memory_mib(), groups.millicores())
    }

    #[test]
    fn the_least_limit_of_a_group_and_those_above_it_holds() {
        let files = [
            ("yard/memory.max", "2147483648"),
            ("yard/cpu.max", "max 100000"),
            ("yard/loft/memory.max", "max"),
            ("yard/loft/memory.high", "4294967296"),
            ("yard/loft/cpu.max", "250000 100000"),
            ("other/memory.max", "1048576"),
        ];
        assert_eq!(limits("0::/yard/loft\n", &files), (Some(2_048), Some(2_500)));
        assert_eq!(limits("0::/\n", &files), (None, None));
        assert_eq!(limits("", &files), (None, None));
    }

    #[test]
    fn a_container_of_the_first_version_finds_its_own_group_at_the_top() {
        let own = "5:cpuset:/docker/1\n4:memory:/docker/1\n3:cpu,cpuacct:/docker/1\n0::/\n";
        let mut files = [
            ("memory/memory.limit_in_bytes", "536870912"),
            ("cpu/cpu.cfs_period_us", "100000"),
            ("cpu/cpu.cfs_quota_us", "50000"),
        ];
        assert_eq!(limits(own, &files), (Some(512), Some(500)));
        files[2].1 = "-1";
        assert_eq!(limits(own, &files), (Some(512), None));
    }
}
