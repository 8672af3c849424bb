//! Counts of what happened: faults injected, rare paths reached and checks made.

use std::collections::BTreeMap;
use std::fmt;

/// Counters by section and name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally(BTreeMap<(Section, &'static str), Count>);

/// What a counter is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Section {
    /// Work that the run did.
    Work,
    /// A fault that was injected.
    Fault,
    /// A rare path that the code under test took.
    Path,
    /// A comparison that a checker made.
    Check,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Count {
    times: u64,
    seeds: u64,
}

impl Tally {
    /// Counts `times` more, in the tally of one seed.
    pub(crate) fn add(&mut self, section: Section, name: &'static str, times: u64) {
        if times > 0 {
            let count = self.0.entry((section, name)).or_default();
            *count = Count { times: count.times + times, seeds: 1 };
        }
    }

    pub(crate) fn work(&mut self, name: &'static str) {
        self.add(Section::Work, name, 1);
    }

    pub(crate) fn fault(&mut self, name: &'static str) {
        self.add(Section::Fault, name, 1);
    }

    pub(crate) fn path(&mut self, name: &'static str) {
        self.add(Section::Path, name, 1);
    }

    pub(crate) fn check(&mut self, name: &'static str) {
        self.add(Section::Check, name, 1);
    }

    /// How many times this happened.
    pub fn times(&self, section: Section, name: &'static str) -> u64 {
        self.0.get(&(section, name)).map_or(0, |count| count.times)
    }

    /// Adds the counts of other seeds.
    pub fn merge(&mut self, other: &Tally) {
        for (&key, more) in &other.0 {
            let count = self.0.entry(key).or_default();
            count.times += more.times;
            count.seeds += more.seeds;
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut last = None;
        for (&(section, name), count) in &self.0 {
            if last.replace(section) != Some(section) {
                writeln!(f, "\n{:<58}{:>13}{:>10}", format!("{section:?}"), "times", "seeds")?;
            }
            writeln!(f, "  {name:<56}{:>13}{:>10}", count.times, count.seeds)?;
        }
        Ok(())
    }
}
