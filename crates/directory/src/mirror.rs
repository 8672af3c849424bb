//! A machine's copy of the directory and the users, and what it is sent to keep up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Some of the register's entries, as they were at one version. It only moves forward.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirror {
    /// The register's version.
    pub version: u64,
    /// The values are JSON.
    pub entries: BTreeMap<String, String>,
}

/// What has been written between two versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    after: u64,
    version: u64,
    written: BTreeMap<String, String>,
    /// How many entries there are. The register keeps no trace of removed ones, so only this tells of them.
    count: usize,
}

/// What came of an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Taken {
    /// No entry has changed.
    NoNews,
    /// Some have.
    News,
    /// The mirror is as it was, and needs an update from version 0.
    NeedsAll,
}

impl Update {
    /// From a register at `version`, whose entries each come with the version that wrote them.
    pub fn new<'a>(
        after: u64,
        version: u64,
        entries: impl Iterator<Item = (&'a str, u64, &'a [u8])>,
    ) -> Self {
        let mut count = 0;
        let written = entries.inspect(|_| count += 1).filter(|&(_, written, _)| written > after);
        let written =
            written.map(|(key, _, value)| (key.into(), String::from_utf8_lossy(value).into())).collect();
        Self { after, version, written, count }
    }

    /// The version of the register that it is from.
    pub fn version(&self) -> u64 {
        self.version
    }
}

impl From<Mirror> for Update {
    fn from(Mirror { version, entries }: Mirror) -> Self {
        Self { after: 0, version, count: entries.len(), written: entries }
    }
}

impl Mirror {
    /// Takes an update, however late, repeated or out of order it is.
    pub fn take(&mut self, Update { after, version, written, count }: Update) -> Taken {
        if version <= self.version {
            return Taken::NoNews;
        }
        let added = written.keys().filter(|key| !self.entries.contains_key(*key)).count();
        let has_removals = self.entries.len() + added != count;
        if written.len() != count && (has_removals || after > self.version) {
            return Taken::NeedsAll;
        }
        let is_news = has_removals || written.iter().any(|(key, value)| self.entries.get(key) != Some(value));
        if has_removals {
            self.entries.clear();
        }
        self.version = version;
        self.entries.extend(written);
        if is_news { Taken::News } else { Taken::NoNews }
    }

    /// The entries, in the register's form.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &[u8])> {
        self.entries.iter().map(|(key, value)| (key.as_str(), value.as_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_mirror_is_always_the_register_at_some_version_whatever_updates_reach_it() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut past = vec![BTreeMap::<String, (u64, String)>::new()];
        let mut mirror = Mirror::default();
        for version in 1..2_000u64 {
            let (mut next, key) = (past[past.len() - 1].clone(), random.random_range(0..6).to_string());
            match random.random_bool(0.3) {
                true => next.remove(&key),
                false => next.insert(key, (version, random.random_range(0..3).to_string())),
            };
            past.push(next);
            let at = version.saturating_sub(random.random_range(0..4));
            let update = |after| {
                let entries = past[at as usize].iter();
                Update::new(
                    after,
                    at,
                    entries.map(|(key, (written, value))| (&**key, *written, value.as_bytes())),
                )
            };
            let before = mirror.clone();
            let taken =
                match mirror.take(update((mirror.version + random.random_range(0..4)).saturating_sub(2))) {
                    Taken::NeedsAll => mirror.take(update(0)),
                    taken => taken,
                };
            assert_eq!(mirror.version, at.max(before.version));
            assert!(
                mirror.entries.iter().eq(past[mirror.version as usize].iter().map(|(key, it)| (key, &it.1)))
            );
            assert_eq!(taken == Taken::News, mirror.entries != before.entries);
        }
    }
}
