//! The one register that the sides of a split come to.
//!
//! Every key that any side has is kept, and as a rule the value that was written last. Releases, users, layouts, imports, the
//! roster and the level have rules of their own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use loft_access::Users;
use loft_api::IMPORTS_KEY;
use loft_directory::Directory;
use loft_release::{Entry, utc};
use loft_server::{Register, Roster, Write};
use serde::{Deserialize, Serialize};

const REPAIR_KEY: &str = "register/repaired";
/// For so long, the status tells of a repair.
const TOLD_US: u64 = 30 * 24 * 3_600_000_000;
/// The log has them all.
const MOST_NOTES: usize = 40;

#[derive(Default, Serialize, Deserialize)]
struct Repair {
    date_us: u64,
    notes: BTreeSet<String>,
}

/// A sentence on the last repair, if that is recent.
pub(crate) fn last_repair(register: &Register, date_us: u64) -> Option<String> {
    let repair: Repair = serde_json::from_slice(&register.get(REPAIR_KEY)?.value).ok()?;
    let (time, notes) = (utc(repair.date_us), String::from_iter(repair.notes));
    (date_us < repair.date_us + TOLD_US)
        .then(|| format!("The servers' registers had split, and were repaired at {time:.19}Z{notes}."))
}

/// The values, and a clause for each thing that people must know. `roster` is the one in force.
pub(super) fn of(
    sides: &[Arc<Register>],
    roster: &Roster,
    date_us: u64,
) -> Result<(BTreeMap<String, Bytes>, Vec<String>)> {
    let mut all = BTreeMap::<&str, Vec<_>>::new();
    for (key, stored) in sides.iter().flat_map(|side| side.under("")) {
        all.entry(key).or_default().push(stored);
    }
    let (mut values, mut notes) = (BTreeMap::<String, Bytes>::new(), Vec::new());
    for (key, mut stored) in all {
        stored.sort_by_key(|it| it.version);
        let (newest, each) = (&stored[stored.len() - 1].value, stored.iter().map(|it| &it.value[..]));
        if each.clone().all(|it| it == newest) {
            values.insert(key.into(), newest.clone());
        } else if key.starts_with(loft_release::AREA) {
            // A new name sorts after the one that it comes from, so a side's own entry for it has the last word.
            for (key, record) in loft_release::reconcile(each)? {
                if let Entry::Shared(shared) = serde_json::from_slice(&record)? {
                    notes.push(shared.to_string());
                }
                values.insert(key, record.into());
            }
        } else if key.starts_with(&Directory::key_of("")) {
            values.insert(key.into(), loft_directory::Layout::reconcile(each)?.into());
        } else if key == IMPORTS_KEY {
            values.insert(key.into(), loft_api::all_attempts(each));
        } else {
            values.insert(key.into(), newest.clone());
        }
    }
    crate::past::returns::reconcile(sides, &mut values);

    let users = values.iter().filter(|(key, _)| key.starts_with(Users::PREFIX));
    let newest = Users::read(users.map(|(key, value)| (&key[..], &value[..])))?;
    let (mut users, each) = (newest.clone(), sides.iter().map(|it| crate::access::directory_in(it)));
    notes.extend(users.reconcile(&each.collect::<Result<Vec<_>>>()?));
    let users = users.changes_since(&newest).into_iter().map(|(key, value)| (key, value.map(Bytes::from)));

    let stored = sides.iter().filter_map(|it| it.roster()).map(|it| (it, false));
    let rosters = stored.chain([(roster.clone(), true)]).filter(|(it, _)| it.version > 0);
    // Servers take a roster from each other too, so a side may hold one that never came into force.
    let is_in_force = |it: &Roster| super::roster_digest(it) == super::roster_digest(roster);
    let roster = rosters.max_by_key(|(it, is_own)| (it.version, is_in_force(it), !is_own));
    let roster = roster.map(|(it, _)| sides[0].replacing_roster(&it));
    let level = sides.iter().filter_map(|it| it.level()).max().map(|it| sides[0].setting_level(it));
    for (key, value) in
        users.chain(roster.into_iter().chain(level).map(|Write { key, value, .. }| (key, value)))
    {
        match value {
            Some(value) => values.insert(key, value),
            None => values.remove(&key),
        };
    }

    let notes = Vec::from_iter(notes.iter().map(|it| format!("; {it}")));
    let earlier = values.get(REPAIR_KEY).and_then(|it| serde_json::from_slice::<Repair>(it).ok());
    let earlier = earlier.filter(|it| date_us < it.date_us + TOLD_US).unwrap_or_default().notes;
    let repair =
        Repair { date_us, notes: earlier.into_iter().chain(notes.clone()).take(MOST_NOTES).collect() };
    values.insert(REPAIR_KEY.into(), serde_json::to_vec(&repair)?.into());
    Ok((values, notes))
}
