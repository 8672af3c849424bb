//! Registers that have split: servers that began with different ones take the same rulings to different ends.
//!
//! Each such register is a *side*. A *repair* is a change that names the sides which it was worked out from by their digests.
//!
//! - It takes effect on those sides alone, whatever versions their keys have. So it overwrites nothing that its maker has not seen.
//! - The last one gives the register, and every key, one version that is above all sides'.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{ENTRY_BYTES, MAX_CHANGE_BYTES, Register, RegisterError, Write, entry_bytes};

/// A repair's first write has this key, and its [`Terms`].
const KEY: &str = "register/repair";

#[derive(Serialize, Deserialize)]
struct Terms {
    sides: Vec<[u8; 32]>,
    /// That of the register and all its keys afterwards, if the sides then have the same values.
    version: Option<u64>,
}

/// Some numbers of rulings, after each of which a register was the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spell {
    /// The first.
    pub from: u64,
    /// The last.
    pub to: u64,
}

impl Spell {
    /// Whether the two have one in common. Their registers must then be the same.
    pub fn meets(self, other: Self) -> bool {
        self.from <= other.to && other.from <= self.to
    }
}

impl Register {
    /// A hash of its keys, values and versions.
    pub fn digest(&self) -> [u8; 32] {
        let hasher = postcard::to_io(&(self.version, &self.entries), blake3::Hasher::new());
        hasher.expect("a hasher takes any bytes").finalize().into()
    }

    /// The next repair that brings some sides closer to having these values. Keys that no side has come first, so what moves to
    /// another key is there before it leaves its old one.
    pub fn repairing(sides: &[Arc<Register>], values: &BTreeMap<String, Bytes>) -> Vec<Write> {
        let old = sides.iter().flat_map(|side| side.entries.keys());
        let mut keys = Vec::from_iter(std::collections::BTreeSet::from_iter(old.chain(values.keys())));
        keys.retain(|&key| sides.iter().any(|side| side.get(key).map(|it| &it.value) != values.get(key)));
        keys.sort_by_key(|key| sides.iter().any(|side| side.get(key).is_some()));
        let mut terms =
            Terms { sides: sides.iter().map(|it| it.digest()).collect(), version: Some(u64::MAX) };
        let encode = |terms: &Terms| postcard::to_stdvec(terms).expect("they are plain data");
        let mut size_bytes = ENTRY_BYTES + entry_bytes(KEY, &encode(&terms));
        let writes = keys.iter().map(|&key| Write {
            key: key.clone(),
            expected: None,
            value: values.get(key).cloned(),
        });
        let writes = Vec::from_iter(writes.take_while(|write| {
            size_bytes += entry_bytes(&write.key, write.value.as_deref().unwrap_or_default());
            size_bytes <= MAX_CHANGE_BYTES
        }));
        terms.version = sides.iter().map(|it| it.version + 1).max().filter(|_| writes.len() == keys.len());
        // No key has version 0, so as an ordinary change it would do nothing.
        let first = Write { key: KEY.into(), expected: Some(0), value: Some(encode(&terms).into()) };
        [vec![first], writes].concat()
    }

    /// What comes of some writes, if they are a repair.
    pub(super) fn repair(&mut self, writes: &[Write]) -> Option<Result<u64, RegisterError>> {
        let (first, writes) = writes.split_first().filter(|(first, _)| first.key == KEY)?;
        let Terms { sides, version } = postcard::from_bytes(first.value.as_ref()?).ok()?;
        if !sides.contains(&self.digest()) {
            return Some(Err(RegisterError::Conflict));
        }
        Some(self.check_room(writes).map(|()| {
            self.write(writes);
            if let Some(version) = version {
                self.version = version;
                self.entries.values_mut().for_each(|it| it.version = version);
            }
            self.version
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::register::{Change, MAX_VALUE_BYTES};

    fn side(keys: impl IntoIterator<Item = String>, value: &Bytes) -> Arc<Register> {
        let mut register = Register::default();
        for (id, key) in (0..).zip(keys) {
            register.apply(&Change { id, writes: vec![register.replacing(key, Some(value.clone()))] });
        }
        register.into()
    }

    #[test]
    fn sides_that_differ_by_more_than_a_change_holds_end_the_same() {
        let large = Bytes::from(vec![1; MAX_VALUE_BYTES]);
        let mut sides = [0..9, 5..12].map(|keys| side(keys.map(|it| format!("a/{it}")), &large));
        let values = BTreeMap::from_iter((1..13).map(|it| (format!("a/{it}"), large.clone())));
        let rounds = (100..110).take_while(|&id| {
            let is_split = sides[0].digest() != sides[1].digest();
            let change = Change { id, writes: Register::repairing(&sides, &values) };
            assert!(!change.is_too_large());
            sides.iter_mut().filter(|_| is_split).for_each(|side| Arc::make_mut(side).apply(&change));
            assert!(sides.iter().all(|side| side.get("a/12").is_some()), "a new key comes first");
            is_split
        });
        assert_eq!(rounds.count(), 3);
        assert!(
            sides[1]
                .under("")
                .map(|(key, it)| (key, &it.value))
                .eq(values.iter().map(|(key, it)| (&**key, it)))
        );
    }

    #[test]
    fn a_repair_passes_over_a_side_that_has_changed_since() {
        let sides = [1, 2].map(|count| side((0..count).map(|it| format!("a/{it}")), &"old".into()));
        let values = BTreeMap::from([("a/0".into(), "repaired".into())]);
        let repair = Change { id: 9, writes: Register::repairing(&sides, &values) };
        let mut later = Register::clone(&sides[0]);
        later.apply(&Change { id: 8, writes: vec![later.replacing("a/0", Some("new".into()))] });
        later.apply(&repair);
        assert_eq!(
            (later.outcome(9), &later.get("a/0").unwrap().value[..]),
            (Some(Err(RegisterError::Conflict)), &b"new"[..])
        );
    }
}
