//! The cluster's record of forks, which is one key of the register. Every change to it makes every copy reload.

use loft_wire::Author;
use serde::{Deserialize, Serialize};

use crate::register::{Register, Write};

const KEY: &str = "forks";
const MAX_KEPT: usize = 256;
/// How long a fork counts against its writer and user.
pub const FORK_MEMORY_US: u64 = 3_600_000_000;
/// A writer or a named user is refused while it has caused this many reloads within that time.
pub const FORKS_ALLOWED: usize = 3;

/// One writer's part in one reload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// The writer.
    pub writer: u64,
    /// The highest number under which it is known to have sent two edits.
    pub seq: u64,
    /// The cluster's time when that was recorded.
    pub time_us: u64,
}

/// The forks that have been mended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forks {
    /// How often every copy has reloaded for one.
    pub reloads: u64,
    /// The cluster's time at the last of those.
    pub reloaded_us: u64,
    /// The last 256, oldest first.
    pub latest: Vec<Fork>,
}

impl Forks {
    /// What a register records.
    pub fn of(register: &Register) -> Self {
        register.get(KEY).and_then(|stored| postcard::from_bytes(&stored.value).ok()).unwrap_or_default()
    }

    /// Changes with the record.
    pub(crate) fn version(register: &Register) -> u64 {
        register.get(KEY).map_or(0, |stored| stored.version)
    }

    /// Those that still count at a time.
    pub fn recent(&self, time_us: u64) -> impl Iterator<Item = &Fork> {
        self.latest.iter().filter(move |fork| fork.time_us + FORK_MEMORY_US > time_us)
    }

    /// Whether a writer's edits are refused at a time. Only the cluster's secret can escape by drawing another.
    pub fn bars(&self, writer: u64, time_us: u64) -> bool {
        let user = Author::of_writer(writer).filter(|&user| user != Author::SECRET);
        let counts =
            |fork: &&Fork| fork.writer == writer || user.is_some() && Author::of_writer(fork.writer) == user;
        self.recent(time_us).filter(counts).count() >= FORKS_ALLOWED
    }

    pub(crate) fn has(&self, writer: u64, seq: u64) -> bool {
        self.latest.iter().any(|fork| fork.writer == writer && fork.seq >= seq)
    }

    /// The write that records one more reload, for these writers and numbers.
    pub(crate) fn with(mut self, register: &Register, time_us: u64, new: &[(u64, u64)]) -> Write {
        (self.reloads, self.reloaded_us) = (self.reloads + 1, time_us);
        self.latest.extend(new.iter().map(|&(writer, seq)| Fork { writer, seq, time_us }));
        self.latest.drain(..self.latest.len().saturating_sub(MAX_KEPT));
        register.replacing(KEY, Some(postcard::to_stdvec(&self).expect("it is plain data").into()))
    }
}
