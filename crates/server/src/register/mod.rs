//! The register: a small map from text keys to bytes, which every server holds and no copy sees.
//!
//! - It is a function of the rulings: each carries [`Change`]s, which every server applies in order.
//! - A change is a compare-and-set of some keys, and takes effect wholly or not at all.
//! - The outcomes of the last changes are kept, so a change that is sent twice is applied once.
//! - Its size is bounded, and so is each area's: the keys that are the same up to the first `/`.

mod requests;
mod split;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Included, Unbounded};

use bytes::Bytes;
use loft_wire::Level;
use serde::{Deserialize, Serialize};

pub(crate) use self::requests::{Requests, send_to_arbiter};
pub use self::split::Spell;

const MAX_KEY_BYTES: usize = 256;
const MAX_VALUE_BYTES: usize = 64 << 10;
const MAX_CHANGE_BYTES: usize = 256 << 10;
const MAX_AREA_BYTES: usize = 4 << 20;
const MAX_TOTAL_BYTES: usize = 16 << 20;
/// What an entry takes in memory besides its key and value, roughly.
const ENTRY_BYTES: usize = 64;
const KEPT_OUTCOMES: usize = 4_096;

/// Why the register was not changed, or not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RegisterError {
    /// A key was not at the version expected.
    #[error("someone else changed it first; try again")]
    Conflict,
    /// There is no room.
    #[error("the cluster keeps at most {} MiB of such records; remove some", MAX_AREA_BYTES >> 20)]
    Full,
    /// A key, a value or the whole change is past its limit.
    #[error("a record's name may have {MAX_KEY_BYTES} bytes, and its contents {} KiB", MAX_VALUE_BYTES >> 10)]
    TooLarge,
    /// This server cannot ask now. Nothing was changed.
    #[error("the server is catching up or busy; nothing was changed")]
    Unavailable,
    /// No ruling came in time. The change may still take effect.
    #[error(
        "no arbiter answered: that takes a majority of all servers, and of two sites. \
         The change may still take effect when they are back"
    )]
    NoArbiter,
}

/// A key's value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    /// The register's version when this was written. It is at least 1.
    pub version: u64,
    /// The contents.
    pub value: Bytes,
}

/// A compare-and-set of one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// The key.
    pub key: String,
    /// The version that it must have, or `None` if it must be absent.
    pub expected: Option<u64>,
    /// Its new value, or `None` to remove it.
    pub value: Option<Bytes>,
}

/// Writes that take effect together. Without any, it only shows that the register is up to date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// Drawn at random.
    pub id: u64,
    /// Of two for one key, the later wins.
    pub writes: Vec<Write>,
}

impl Change {
    pub(crate) fn size_bytes(&self) -> usize {
        let size_bytes = |write: &Write| entry_bytes(&write.key, write.value.as_deref().unwrap_or_default());
        ENTRY_BYTES + self.writes.iter().map(size_bytes).sum::<usize>()
    }

    pub(crate) fn is_too_large(&self) -> bool {
        let is_too_large = |write: &Write| {
            write.key.len() > MAX_KEY_BYTES
                || write.value.as_ref().is_some_and(|value| value.len() > MAX_VALUE_BYTES)
        };
        self.size_bytes() > MAX_CHANGE_BYTES || self.writes.iter().any(is_too_large)
    }
}

/// The register after some number of rulings.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Register {
    version: u64,
    entries: BTreeMap<String, Stored>,
    outcomes: VecDeque<(u64, Result<u64, RegisterError>)>,
}

impl Register {
    const LEVEL_KEY: &str = "level";
    /// The keys that name releases begin so.
    pub const RELEASES: &str = "releases/";

    /// The cluster's level, once a server has noted it. A cluster that has skipped a release is at the lowest that this
    /// program speaks.
    pub fn level(&self) -> Option<Level> {
        let noted: Level = postcard::from_bytes(&self.get(Self::LEVEL_KEY)?.value).ok()?;
        Some(noted.max(Level::own().lowest_spoken()))
    }

    /// The write that sets it.
    pub fn setting_level(&self, level: Level) -> Write {
        self.replacing(Self::LEVEL_KEY, Some(postcard::to_stdvec(&level).expect("it is a number").into()))
    }

    /// How many changes have written to it.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// One key's value.
    pub fn get(&self, key: &str) -> Option<&Stored> {
        self.entries.get(key)
    }

    /// The keys that start with `prefix`, in order.
    pub fn under<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, &'a Stored)> {
        let rest = self.entries.range::<str, _>((Included(prefix), Unbounded));
        rest.map(|(key, stored)| (key.as_str(), stored)).take_while(move |(key, _)| key.starts_with(prefix))
    }

    /// A write that sets or removes `key`, provided that it is still as it is here.
    pub fn replacing(&self, key: impl Into<String>, value: Option<Bytes>) -> Write {
        let key = key.into();
        Write { expected: self.version_of(&key), key, value }
    }

    /// What came of a recent change: the register's version after it, or why it was refused.
    pub(crate) fn outcome(&self, id: u64) -> Option<Result<u64, RegisterError>> {
        self.outcomes.iter().rev().find(|(found, _)| *found == id).map(|(_, outcome)| *outcome)
    }

    pub(crate) fn apply(&mut self, change: &Change) {
        if self.outcome(change.id).is_some() {
            return;
        }
        let writes = &change.writes;
        let outcome = self.repair(writes).unwrap_or_else(|| self.check(writes).map(|()| self.write(writes)));
        if self.outcomes.len() == KEPT_OUTCOMES {
            self.outcomes.pop_front();
        }
        self.outcomes.push_back((change.id, outcome));
    }

    fn version_of(&self, key: &str) -> Option<u64> {
        self.get(key).map(|stored| stored.version)
    }

    fn check(&self, writes: &[Write]) -> Result<(), RegisterError> {
        if writes.iter().any(|write| self.version_of(&write.key) != write.expected) {
            return Err(RegisterError::Conflict);
        }
        self.check_room(writes)
    }

    fn check_room(&self, writes: &[Write]) -> Result<(), RegisterError> {
        let mut after: BTreeMap<&str, Option<&Bytes>> = BTreeMap::new();
        after.extend(writes.iter().map(|write| (write.key.as_str(), write.value.as_ref())));
        let kept = self.under("").filter(|(key, _)| !after.contains_key(key));
        let written = after.iter().filter_map(|(key, value)| Some((*key, (*value)?)));
        let mut area_bytes: BTreeMap<&str, usize> = BTreeMap::new();
        for (key, value) in kept.map(|(key, stored)| (key, &stored.value)).chain(written) {
            let area = key.split_once('/').map_or("", |(area, _)| area);
            *area_bytes.entry(area).or_default() += entry_bytes(key, value);
        }
        let fits = area_bytes.values().all(|&size_bytes| size_bytes <= MAX_AREA_BYTES)
            && area_bytes.values().sum::<usize>() <= MAX_TOTAL_BYTES;
        if fits { Ok(()) } else { Err(RegisterError::Full) }
    }

    fn write(&mut self, writes: &[Write]) -> u64 {
        self.version += u64::from(!writes.is_empty());
        for Write { key, value, .. } in writes.iter().cloned() {
            match value {
                Some(value) => self.entries.insert(key, Stored { version: self.version, value }),
                None => self.entries.remove(&key),
            };
        }
        self.version
    }
}

fn entry_bytes(key: &str, value: &[u8]) -> usize {
    ENTRY_BYTES + key.len() + value.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(register: &mut Register, id: u64, key: &str, value: Option<Bytes>) -> Result<u64, RegisterError> {
        register.apply(&Change { id, writes: vec![register.replacing(key, value)] });
        register.outcome(id).unwrap()
    }

    #[test]
    fn a_change_that_comes_again_does_not_bring_back_a_removed_key() {
        let mut register = Register::default();
        let create = Change { id: 1, writes: vec![register.replacing("a/x", Some("1".into()))] };
        register.apply(&create);
        assert_eq!(set(&mut register, 2, "a/x", None), Ok(2));
        register.apply(&create);
        assert_eq!((register.get("a/x"), register.outcome(1)), (None, Some(Ok(1))));
    }

    #[test]
    fn one_stale_write_stops_the_whole_change() {
        let mut register = Register::default();
        let writes = ["a/x", "a/y"].map(|key| register.replacing(key, Some("1".into()))).into();
        set(&mut register, 1, "a/y", Some("2".into())).unwrap();
        register.apply(&Change { id: 2, writes });
        assert_eq!(register.outcome(2), Some(Err(RegisterError::Conflict)));
        assert_eq!(register.under("a/").map(|(key, _)| key).collect::<Vec<_>>(), ["a/y"]);
    }

    #[test]
    fn a_full_area_leaves_room_in_others_and_can_be_emptied() {
        let (mut register, large) = (Register::default(), Some(Bytes::from(vec![0; MAX_VALUE_BYTES])));
        let refused = (0..100).find(|id| set(&mut register, *id, &format!("a/{id}"), large.clone()).is_err());
        assert_eq!(refused, Some(63));
        assert_eq!(register.outcome(63), Some(Err(RegisterError::Full)));
        assert!(set(&mut register, 100, "b/0", large.clone()).is_ok());
        assert!(set(&mut register, 101, "a/0", None).is_ok());
        assert!(set(&mut register, 102, "a/63", large).is_ok());
    }
}
