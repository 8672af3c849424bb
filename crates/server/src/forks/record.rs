//! The cluster's record of forks, which is one key of the register. Every change to it makes every copy reload.

use loft_wire::{Author, Forked};
use serde::{Deserialize, Serialize};

use crate::register::{Register, Write};

const KEY: &str = "forks";
const MAX_KEPT: usize = 256;
/// How long a fork counts against its writer and user.
const FORK_MEMORY_US: u64 = 3_600_000_000;
/// After this many within that time, a writer or named user is refused. After this many reloads, they are spaced out.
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
    /// How many of them have followed each other without an hour between.
    pub streak: u64,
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

    pub(crate) fn for_copies(&self) -> Forked {
        Forked { writers: self.latest.iter().map(|fork| fork.writer).collect() }
    }

    /// Those that still count at a time.
    pub fn recent(&self, time_us: u64) -> impl Iterator<Item = &Fork> {
        self.latest.iter().filter(move |fork| fork.time_us + FORK_MEMORY_US > time_us)
    }

    /// The time until which a writer's edits are refused. Only the cluster's secret escapes by drawing another.
    pub fn barred_until_us(&self, writer: u64) -> u64 {
        let user = Author::of_writer(writer).filter(|&user| user != Author::SECRET);
        let counts =
            |fork: &&Fork| fork.writer == writer || user.is_some() && Author::of_writer(fork.writer) == user;
        let times_us: Vec<u64> = self.latest.iter().filter(counts).map(|fork| fork.time_us).collect();
        let mut runs = times_us.windows(FORKS_ALLOWED).map(|run| (run[0], run[FORKS_ALLOWED - 1]));
        runs.rfind(|(first_us, last_us)| first_us + FORK_MEMORY_US > *last_us)
            .map_or(0, |(_, last_us)| last_us + FORK_MEMORY_US)
    }

    /// Whether the next reload must wait. A clock that has been set back does not make it wait longer.
    pub(crate) fn is_paused(&self, time_us: u64, pause_us: u64) -> bool {
        self.streak >= FORKS_ALLOWED as u64 && time_us.abs_diff(self.reloaded_us) < pause_us
    }

    /// The write that records one more reload, for these writers and numbers.
    pub(crate) fn with(mut self, register: &Register, time_us: u64, new: &[(u64, u64)]) -> Write {
        self.streak = if time_us < self.reloaded_us + FORK_MEMORY_US { self.streak + 1 } else { 1 };
        (self.reloads, self.reloaded_us) = (self.reloads + 1, time_us);
        self.latest.extend(new.iter().map(|&(writer, seq)| Fork { writer, seq, time_us }));
        self.latest.drain(..self.latest.len().saturating_sub(MAX_KEPT));
        register.replacing(KEY, Some(postcard::to_stdvec(&self).expect("it is plain data").into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_forks_in_an_hour_bar_a_named_user_and_only_the_writer_of_the_secret() {
        let barred_until_us = |author: Author, runs: [u64; 3], last_us| {
            let fork = |(run, time_us)| Fork { writer: author.writer(run), seq: 1, time_us };
            let latest = runs.into_iter().zip([1, 2, last_us]).map(fork).collect();
            let forks = Forks { latest, ..Forks::default() };
            [author.writer(1), author.writer(9), Author(8).writer(1)].map(|it| forks.barred_until_us(it))
        };
        let until_us = 3 + FORK_MEMORY_US;
        assert_eq!(barred_until_us(Author(7), [1, 2, 3], 3), [until_us, until_us, 0]);
        assert_eq!(barred_until_us(Author(7), [1, 2, 3], 1 + FORK_MEMORY_US), [0; 3]);
        assert_eq!(barred_until_us(Author::SECRET, [1, 2, 3], 3), [0; 3]);
        assert_eq!(barred_until_us(Author::SECRET, [1, 1, 1], 3), [until_us, 0, 0]);
    }
}
