//! Handing saved work on to a later copy of the same person, which goes on watching it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::casualties::Work;
use super::stakes::{Fate, Remains, Stake};
use super::watch::{Claim, Grave};
use super::{Casualty, Cause, Note, Watch, with_name};
use crate::{Id, Layout, Writer, WrittenBy};

const MOST_KEPT: usize = 1_000;
/// Of deleted shapes, and of earlier writers.
const FEW_KEPT: usize = 100;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Keepsake {
    /// Until when the copy was in touch with every site.
    until_us: u64,
    /// Each with whether it followed a constraint.
    writes: Vec<(Stake, bool)>,
    /// The ids of the shapes of those that are later than `until_us`.
    names: Vec<(Id, Box<str>)>,
    /// The person's writers, each with the time up to which its edits are known.
    writers: Vec<(Writer, u64)>,
    deleted: Vec<Note>,
    told: Vec<Id>,
    reported: Vec<Id>,
}

/// The writes, constraints and checks whose loss has been found.
#[derive(Clone, Default)]
pub(super) struct Reported {
    newest: BTreeSet<Id>,
    pub last: Option<Id>,
}

impl Reported {
    pub fn insert(&mut self, id: Id) {
        if self.newest.insert(id) {
            self.last = Some(id);
        }
        if self.newest.len() > MOST_KEPT {
            self.newest.pop_first();
        }
    }

    pub fn may_contain(&self, id: Id) -> bool {
        self.newest.contains(&id) || (self.newest.len() == MOST_KEPT && self.newest.first() > Some(&id))
    }
}

impl Watch {
    /// The newest claims and deletions, as text for [`inherit`](Self::inherit). `until_us` is when the copy was last in
    /// touch with every site, in the time of edits. `others` are more of the person's writers, with their last edits' times.
    pub fn keepsake(&self, until_us: u64, others: &[(Writer, u64)]) -> String {
        let claims = || self.claims.values().rev().filter(|it| !it.rests).take(MOST_KEPT);
        let apart = claims().filter(|it| it.write.priority.time() > until_us);
        let mut writers = Vec::from_iter(self.forebears.clone());
        writers.extend(self.writers.iter().map(|&writer| (writer, self.latest_time)));
        writers.extend(others.iter().filter(|(it, _)| !self.writers.contains(it)));
        writers.sort_unstable_by_key(|&(_, time)| std::cmp::Reverse(time));
        writers.truncate(FEW_KEPT);
        let note = |(identity, Grave { remains, .. }): (Id, &Grave)| Note {
            identity,
            shape: remains.name.clone(),
            remake: remains.remake.clone(),
        };
        let keepsake = Keepsake {
            until_us,
            writes: claims().map(|it| (it.write.clone(), it.follows)).collect(),
            names: apart.filter_map(|it| Some((it.write.shape, it.name.clone()?))).collect(),
            writers,
            deleted: self
                .deleted
                .newest()
                .take(FEW_KEPT)
                .filter(|it| it.1.remains.remake.len() <= MOST_KEPT)
                .map(note)
                .collect(),
            told: self.told.iter().copied().collect(),
            reported: self.reported.newest.iter().copied().collect(),
        };
        serde_json::to_string(&keepsake).expect("it is plain data")
    }

    /// Takes over an earlier copy's claims, and its part in whatever has yet to arrive. A claim that has fallen meanwhile
    /// is lost if it is among the casualties. One that a constraint has moved may be, if it was made out of touch, or the
    /// move was. Solve first.
    pub fn inherit(&mut self, layout: &Layout, keepsake: &str) -> serde_json::Result<()> {
        let Keepsake { until_us, writes, names, writers, deleted, told, reported } =
            serde_json::from_str(keepsake)?;
        self.told.extend(told);
        reported.into_iter().for_each(|id| self.reported.insert(id));
        self.was_absent = true;
        for (writer, time) in writers {
            let known = self.forebears.entry(writer).or_default();
            (*known, self.latest_time) = (time.max(*known), time.max(self.latest_time));
        }
        for Note { identity, shape, remake } in deleted.into_iter().rev() {
            if layout.shapes.find(identity).is_none() && !self.deleted.entries.contains_key(&identity) {
                self.deleted.insert(
                    identity,
                    Grave { remains: Remains { name: shape, remake }, by: None, ticket: None },
                );
            }
        }
        let names = BTreeMap::from_iter(names);
        for (write, follows) in writes {
            let (priority, fate) = (write.priority, layout.fate(&write));
            let was_apart = priority.time() > until_us;
            let is_moved = !follows && layout.rewriter(&write) == Some(priority);
            let is_lost = || {
                layout.latest_behind(&write).filter(|_| is_moved).is_some_and(|it| {
                    it > priority && (was_apart || it.time() <= until_us) && it.writer() != priority.writer()
                })
            };
            let casualty = layout.casualties.get(priority);
            if fate != Fate::Fallen
                || (!self.reported.may_contain(priority) && (casualty.is_some() || is_lost()))
            {
                casualty.into_iter().for_each(|it| self.dig_grave(it));
                let name = layout.shape_with(write.shape).map(|shape| shape.name().into());
                let name = name.or_else(|| names.get(&write.shape).cloned());
                let claim = Claim { sure: fate != Fate::Fallen, follows, ..Claim::new(write, name, 0) };
                self.claims.entry(priority).or_insert(claim);
            }
        }
        Ok(())
    }

    /// Finds the casualties that earlier copies had a part in and never heard of, but for their claims.
    pub(super) fn look_into_absence(&mut self, layout: &Layout) {
        if !std::mem::take(&mut self.was_absent) {
            return;
        }
        let news = Vec::from_iter(layout.casualties.all().filter(|it| !self.reported.may_contain(it.id)));
        for casualty @ &Casualty { id, shape, by, .. } in news {
            let has_won = by.map_or(self.deleted.entries.contains_key(&shape), |it| self.is_own(it));
            let (cause, colleague) = match (self.is_own(id), has_won) {
                (true, false) => (Cause::Overridden, by.map(WrittenBy::writer)),
                (false, true) => (Cause::Overwrote, Some(id.writer())),
                _ => continue,
            };
            self.dig_grave(casualty);
            match (&casualty.work, casualty.write().filter(|_| has_won)) {
                (Work::Tie(text), _) => self.note_listed_tie(cause, casualty, colleague, text),
                (_, Some(write)) => self.note_overwritten(layout, write, None),
                _ => {}
            }
        }
    }

    pub(super) fn note_listed_tie(
        &mut self,
        cause: Cause,
        tie: &Casualty,
        colleague: Option<Writer>,
        text: &str,
    ) {
        let name = self.deleted.entries.get(&tie.shape).map(|it| &it.remains.name);
        let text = name.map_or_else(|| text.into(), |name| with_name(text, name));
        self.note_tie(cause, tie.shape, colleague, (tie.id, text));
    }

    fn dig_grave(&mut self, casualty: &Casualty) {
        let Some(name) = &casualty.name else { return };
        let remains = Remains { name: name.to_string(), remake: Vec::new() };
        let by = casualty.by.map(WrittenBy::writer);
        self.graves.entry(casualty.shape).or_insert(Grave { remains, by, ticket: None });
    }
}

impl Layout {
    /// The latest write of the source that a write's attribute has its value from.
    fn latest_behind(&self, write: &Stake) -> Option<crate::Priority> {
        let attribute = self.attribute_view(self.attr_of(write.shape, &write.field)?);
        Some(attribute.derivation().last().map_or(Some(attribute), |(_, input)| input)?.written())
    }
}
