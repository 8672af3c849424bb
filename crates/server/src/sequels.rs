//! Removals that wait for a lost edit.
//!
//! A released deposit may remove what a lost edit made, and a copy may yet bring that edit. A layout keeps no mark of a
//! removal. So the release leaves a **sequel** in the ledger: an edit of the same user and time, under a writer of its own,
//! with only those removals. Any server saves it once the lost edit is visible. All make the same bytes, so it counts once.
//!
//! An edit that has found no identities beside its twins is saved again in the same way. The trailing copy holds those.

use std::collections::BTreeMap;

use loft_layout::{Edit, Id, Op, Ref, Writer};
use loft_wire::{Author, Writers};
use serde::{Deserialize, Serialize};

use crate::item::{ENTRY_BYTES, Entry};

/// The lost edits may never come, so beyond this the oldest sequels go.
const MAX_BYTES: usize = 16 << 20;

/// Sequels that are not saved yet: by the writer of the lost edit, and then by its time and their own writer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequels(BTreeMap<u64, BTreeMap<(u64, u64), Entry>>);

impl Sequels {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.0.values().flat_map(BTreeMap::values).map(size_of_sequel).sum()
    }

    /// Adds those of an edit, given which identities lost edits have made.
    pub(crate) fn add_for(&mut self, orphan: &Entry, is_lost: impl Fn(Id) -> bool) {
        let Ok(edit) = Edit::decode(&orphan.bytes) else { return };
        let author = Author::of_writer(orphan.writer).unwrap_or(Author::SECRET);
        let print = loft_wire::print(&orphan.bytes);
        for (lost, ops) in removals_of_lost(&edit, is_lost) {
            let both = [print, lost.time(), lost.writer_number()].map(u64::to_le_bytes);
            let writer = Writer::from_random(author.writer(loft_wire::print(both.as_flattened())));
            let bytes = Edit { writer, seq: 1, time: edit.time, ops }.encode().into();
            let sequel = Entry { writer: writer.get(), seq: 1, bytes };
            self.0.entry(lost.writer_number()).or_default().insert((lost.time(), sequel.writer), sequel);
        }
    }

    /// Those whose lost edits have come.
    pub(crate) fn due(&self, visible: &Writers) -> impl Iterator<Item = &Entry> {
        let due = self.0.iter().flat_map(|(&lost, all)| all.range(..=(visible.last(lost).time_us, u64::MAX)));
        due.map(|(_, sequel)| sequel)
    }

    /// Takes in some more, and drops those that are saved.
    pub(crate) fn merge(&mut self, other: &Self, visible: &Writers) {
        other.0.iter().for_each(|(&lost, all)| self.0.entry(lost).or_default().extend(all.clone()));
        self.retain(|&(_, writer)| visible.last(writer).seq == 0);
        let sizes =
            BTreeMap::from_iter(self.0.values().flatten().map(|(&key, it)| (key, size_of_sequel(it))));
        let mut newer_bytes = 0;
        let newest_to_go = sizes.into_iter().rfind(|(_, size_bytes)| {
            newer_bytes += size_bytes;
            newer_bytes > MAX_BYTES
        });
        self.retain(|key| newest_to_go.is_none_or(|(last, _)| *key > last));
    }

    fn retain(&mut self, stays: impl Fn(&(u64, u64)) -> bool) {
        self.0.values_mut().for_each(|all| all.retain(|key, _| stays(key)));
        self.0.retain(|_, all| !all.is_empty());
    }
}

fn size_of_sequel(sequel: &Entry) -> usize {
    ENTRY_BYTES + sequel.bytes.len()
}

/// The ops that end what each lost edit made. Settlement works out their keeps.
fn removals_of_lost(edit: &Edit, is_lost: impl Fn(Id) -> bool) -> BTreeMap<Id, Vec<Op>> {
    let named = |it: &Ref| it.resolve(edit.priority());
    let is_hopeless =
        |op: &Op| matches!(op, Op::Define { shapes, .. } if shapes.iter().map(named).any(&is_lost));
    // A constraint stays if its replacement is rejected.
    let (has_rejection, mut removals) = (edit.ops.iter().any(is_hopeless), BTreeMap::<_, Vec<_>>::new());
    for op in &edit.voiding(|_| has_rejection).ops {
        let (ended, op) = match op {
            &Op::Remove { constraint, .. } => (named(&constraint), Op::Remove { constraint, keep: None }),
            Op::Delete { shape: it } | Op::Uncheck { check: it } | Op::Unpost { post: it, .. } => {
                (named(it), op.clone())
            }
            Op::Thaw(thaw) => (thaw.freeze(), op.clone()),
            _ => continue,
        };
        if is_lost(ended) {
            removals.entry(ended.with_part(0)).or_default().push(op);
        }
    }
    removals
}
