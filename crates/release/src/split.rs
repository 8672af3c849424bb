//! The releases of a register that had split. One name may stand for another state on each side.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::record::MAX_NAME_BYTES;
use crate::{Deletion, Digest, Release, key_of};

/// How much of its digest a release's new name has.
const DIGITS: usize = 8;

/// What takes the place of several releases that had one name. Papers may have that name on them, so it is refused for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedName {
    /// The name.
    pub name: String,
    /// Their own.
    pub renamed: Vec<String>,
}

impl std::fmt::Display for SharedName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            formatter,
            "{} stood for different releases at different servers, which are now {}: each ends as its digest begins",
            self.name,
            self.renamed.join(" and ")
        )
    }
}

/// What the register has under a name.
#[derive(Deserialize)]
#[serde(untagged)]
#[expect(missing_docs, reason = "their types say it")]
pub enum Entry {
    Kept(Box<Release>),
    Deleted(Deletion),
    Shared(SharedName),
}

/// The name that a release gets if another had its own.
pub fn own_name(shared: &str, digest: Digest) -> String {
    format!("{shared:.*}.{digest:.DIGITS$}", MAX_NAME_BYTES - DIGITS - 1)
}

/// The entries that stand for all that the sides have under one key. Every release is kept, unless a side has deleted it.
pub fn reconcile<'a>(sides: impl Iterator<Item = &'a [u8]>) -> serde_json::Result<Vec<(String, Vec<u8>)>> {
    let (mut shared, mut by_digest) = (None::<SharedName>, BTreeMap::new());
    for record in sides {
        // Of two for one digest, a deletion comes first, and then the earlier.
        let (digest, time, name) = match serde_json::from_slice(record)? {
            Entry::Kept(it) => (it.contents.digest, Some(it.time), it.name),
            Entry::Deleted(it) => (it.digest, None, it.name),
            Entry::Shared(it) => {
                shared.get_or_insert(it.clone()).renamed.extend(it.renamed);
                continue;
            }
        };
        let found = (time, name, record);
        let kept = by_digest.entry(digest).or_insert(found.clone());
        *kept = found.min(kept.clone());
    }
    let mut entries = Vec::new();
    let is_shared = shared.is_some() || by_digest.len() > 1;
    for (digest, (_, name, record)) in by_digest {
        if !is_shared {
            return Ok(vec![(key_of(&name), record.into())]);
        }
        let (own, mut record) = (own_name(&name, digest), serde_json::from_slice::<Value>(record)?);
        record["name"] = own.as_str().into();
        entries.push((key_of(&own), serde_json::to_vec(&record)?));
        shared.get_or_insert(SharedName { name, renamed: Vec::new() }).renamed.push(own);
    }
    if let Some(mut shared) = shared {
        shared.renamed.sort();
        shared.renamed.dedup();
        entries.push((key_of(&shared.name), serde_json::to_vec(&shared)?));
    }
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn release(name: &str, digest: u8, time: &str) -> Value {
        let digest = Digest([digest; 32]);
        json!({"name": name, "note": "", "user": "", "time": time, "sites": [], "digest": digest, "state": digest, "shapes": 1, "constraints": 0})
    }

    fn deletion(name: &str, digest: u8) -> Value {
        json!({"name": name, "digest": Digest([digest; 32]), "deleted_by": "", "deleted_at": ""})
    }

    fn reconciled(sides: &[Value]) -> Value {
        let sides = Vec::from_iter(sides.iter().map(Value::to_string));
        let entries = reconcile(sides.iter().map(String::as_bytes)).unwrap().into_iter();
        Value::from_iter(entries.map(|(key, it)| (key, serde_json::from_slice::<Value>(&it).unwrap())))
    }

    #[test]
    fn one_state_keeps_its_name_and_its_deletion() {
        let [early, late] = ["1", "2"].map(|time| release("A", 1, time));
        assert_eq!(reconciled(&[late.clone(), early.clone()]), json!({"releases/a": early}));
        assert_eq!(reconciled(&[late, deletion("A", 1)]), json!({"releases/a": deletion("A", 1)}));
    }

    #[test]
    fn two_states_get_names_of_their_own_also_if_a_side_has_been_repaired_already() {
        let shared = json!({"name": "A", "renamed": ["A.01010101", "a.02020202"]});
        let (first, second) = (release("A.01010101", 1, "1"), deletion("a.02020202", 2));
        assert_eq!(
            reconciled(&[release("A", 1, "1"), deletion("a", 2)]),
            json!({"releases/a": shared, "releases/a.01010101": first, "releases/a.02020202": second})
        );
        assert_eq!(
            reconciled(&[release("A", 1, "1"), shared.clone()]),
            json!({"releases/a": shared, "releases/a.01010101": first})
        );
        crate::check_name(&own_name(&"x".repeat(MAX_NAME_BYTES), Digest([0; 32]))).unwrap();
    }
}
