//! Handing saved work on to a later copy of the same person, which goes on watching it.
//!
//! That copy may open at a site which has yet to get the work. What it inherits of that work is **awaited** until then.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::casualties::Work;
use super::stakes::{Fate, Remains, Stake};
use super::watch::{Claim, Grave};
use super::{Casualty, Cause, Note, Watch, with_name};
use crate::{Id, Layout, Priority, Rejection, Request, Verdict, Writer, WrittenBy};

const MOST_KEPT: usize = 1_000;
/// A writer that has edited this lately is not retired, so a copy that knows nothing of it has not had its edits.
const UNRETIRED_US: u64 = 3_600_000_000;
/// Of deleted shapes, and of earlier writers that are owed no verdict.
const FEW_KEPT: usize = 100;
const MOST_SIGHTS: usize = 4;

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
    /// The time of each writer's last edit that it had.
    seen: Vec<(Writer, u64)>,
    /// The same for earlier copies whose work it still awaited, each with the time of that copy's last edit.
    earlier_seen: Vec<(u64, Vec<(Writer, u64)>)>,
    deleted: Vec<Note>,
    /// The shapes of the newest work, each with the time up to which it has colleagues' changes.
    shapes: Vec<(Note, u64)>,
    told: Vec<Id>,
    reported: Vec<Id>,
    /// Those of its writers whose definitions may yet be rejected.
    definers: Vec<Writer>,
    /// The rejections of its writers' definitions that have been told.
    rejected: Vec<Id>,
    /// The time of the latest definition.
    defined_us: u64,
    /// The constraints that were last removed by hand, with their ids, the oldest first.
    removed: Vec<(Id, String)>,
}

/// What earlier copies have left, but for their claims and graves that the layout bears out.
#[derive(Clone, Default)]
pub(super) struct Legacy {
    /// Claims on writes that the layout has yet to get, each with the `until_us` of its keepsake.
    writes: BTreeMap<Priority, (Claim, u64)>,
    /// The shapes that they deleted and the layout still has, the oldest deletion first.
    deleted: Vec<Note>,
    pub shapes: BTreeMap<Id, (Note, u64)>,
    /// The time of each writer's last edit that any of them had.
    seen: BTreeMap<Writer, u64>,
    /// The same for those that had seen less than a later one, by the times of their last edits.
    earlier_seen: BTreeMap<u64, BTreeMap<Writer, u64>>,
    definers: BTreeSet<Writer>,
    rejected: BTreeSet<Id>,
    /// Some of their work may have arrived since the last look.
    pub has_news: bool,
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

    pub fn contains(&self, id: Id) -> bool {
        self.newest.contains(&id)
    }

    pub fn may_contain(&self, id: Id) -> bool {
        self.contains(id) || (self.newest.len() == MOST_KEPT && self.newest.first() > Some(&id))
    }
}

impl Watch {
    /// The newest claims and deletions, as text for [`inherit`](Self::inherit). `until_us` is when the copy was last in
    /// touch with every site, in the time of edits. `others` are more of the person's writers, with their last edits' times.
    pub fn keepsake(&self, layout: &Layout, until_us: u64, others: &[(Writer, u64)]) -> String {
        let awaited = self.legacy.writes.values().map(|(claim, _)| claim);
        let mut claims = Vec::from_iter(self.claims.values().rev().filter(|it| !it.rests).take(MOST_KEPT));
        claims.extend(awaited);
        claims.sort_unstable_by_key(|it| std::cmp::Reverse(it.write.priority));
        claims.truncate(MOST_KEPT);
        let is_apart = |it: Priority| it.time() > until_us || self.legacy.writes.contains_key(&it);
        let apart = claims.iter().filter(|it| is_apart(it.write.priority));
        let mut writers = Vec::from_iter(self.forebears.clone());
        writers.extend(self.writers.iter().map(|&writer| (writer, self.latest_time)));
        writers.extend(others.iter().filter(|(it, _)| !self.writers.contains(it)));
        writers.sort_unstable_by_key(|&(_, time)| std::cmp::Reverse(time));
        let (definers, mut ages) = (self.definers_among(layout, &writers), 0..);
        writers.retain(|(it, _)| ages.next() < Some(FEW_KEPT) || definers.contains(it));
        let note = |(identity, Grave { remains, .. }): (Id, &Grave)| Note {
            identity,
            shape: remains.name.clone(),
            remake: remains.remake.clone(),
        };
        let deleted =
            self.deleted.newest().take(FEW_KEPT).filter(|it| it.1.remains.remake.len() <= MOST_KEPT);
        let deleted = self.legacy.deleted.iter().rev().cloned().chain(deleted.map(note));
        // Its user has been told of every rejection that the layout holds.
        let kept = BTreeSet::from_iter(writers.iter().map(|it| it.0));
        let mut rejected = BTreeSet::from_iter(layout.rejections_of(kept.iter().copied()).map(|it| it.id));
        rejected.extend(self.legacy.rejected.iter().filter(|it| kept.contains(&it.writer())));
        let seen = match self.writers.is_empty() {
            true => Vec::from_iter(self.legacy.seen.clone()),
            false => layout.last_edits().map(|(writer, _, time)| (writer, time)).collect(),
        };
        let keepsake = Keepsake {
            until_us,
            writes: claims.iter().map(|it| (it.write.clone(), it.follows)).collect(),
            names: apart.filter_map(|it| Some((it.write.shape, it.name.clone()?))).collect(),
            deleted: deleted.take(2 * FEW_KEPT).collect(),
            shapes: self.shapes_worked_on(layout, &claims, until_us),
            told: self.told.iter().copied().collect(),
            reported: self.reported.newest.iter().chain(&rejected).copied().collect(),
            definers: definers.into_iter().collect(),
            rejected: rejected.into_iter().collect(),
            seen,
            earlier_seen: self.sights_of_awaited(layout),
            writers,
            defined_us: self.defined_time,
            removed: self.removals_to_hand_on(layout),
        };
        serde_json::to_string(&keepsake).expect("it is plain data")
    }

    /// What the earlier copies had seen whose writes the layout has yet to get. This one may have seen more since.
    fn sights_of_awaited(&self, layout: &Layout) -> Vec<(u64, Vec<(Writer, u64)>)> {
        let is_awaited = |it: &&Priority| !layout.has_seen(**it) && !layout.forgotten.includes(**it);
        let awaited = BTreeSet::from_iter(self.legacy.writes.keys().filter(is_awaited).map(|it| it.time()));
        let last = self.forebears.values().max().filter(|_| !self.writers.is_empty());
        let all = self.legacy.earlier_seen.iter().chain(last.map(|time| (time, &self.legacy.seen)));
        // Those that made an awaited write go first, and then the newest.
        let last_write = |time| awaited.range(..=time).next_back();
        let (since, mut writes) = (all.filter(|it| last_write(*it.0).is_some()), BTreeSet::new());
        let (makers, others): (Vec<_>, Vec<_>) = since.partition(|it| writes.insert(last_write(*it.0)));
        let kept = others.into_iter().chain(makers).rev().take(MOST_SIGHTS);
        kept.map(|(&time, seen)| (time, Vec::from_iter(seen.clone()))).collect()
    }

    /// Those of some writers, the newest first, whose definitions await a verdict in the layout, or did when an earlier
    /// copy last had them. The layout may lack those because their writer is retired, so only so many are awaited.
    fn definers_among(&self, layout: &Layout, writers: &[(Writer, u64)]) -> BTreeSet<Writer> {
        let unjudged = BTreeSet::from_iter(layout.unjudged.keys().map(|edit| edit.writer()));
        let is_awaited = |&&(writer, time): &&(Writer, u64)| {
            self.legacy.definers.contains(&writer) && layout.last_time(writer) < time
        };
        let awaited = writers.iter().filter(is_awaited).take(MOST_KEPT);
        writers.iter().filter(|it| unjudged.contains(&it.0)).chain(awaited).map(|it| it.0).collect()
    }

    /// The newest of the shapes that own work is on, so that a later copy can bring one back that is deleted meanwhile.
    fn shapes_worked_on(&self, layout: &Layout, claims: &[&Claim], until_us: u64) -> Vec<(Note, u64)> {
        let tied = self.named.iter().rev().map(|&(_, shape)| shape);
        let mut shapes = Vec::from_iter(claims.iter().map(|it| it.write.shape).enumerate());
        shapes.extend(tied.enumerate());
        shapes.sort_by_key(|&(age, _)| age);
        let (mut noted, mut room) = (BTreeSet::new(), MOST_KEPT);
        let shapes = shapes.into_iter().map(|(_, it)| it).chain(self.legacy.shapes.keys().rev().copied());
        let notes = shapes.filter(|&it| noted.insert(it)).filter_map(|it| match layout.shape_with(it) {
            Some(shape) => Some((Note::of(shape), until_us)),
            None => self.legacy.shapes.get(&it).cloned(),
        });
        let notes = notes.filter(|(note, _)| note.remake.len() <= FEW_KEPT);
        notes
            .take_while(|(note, _)| room.checked_sub(note.remake.len()).map(|left| room = left).is_some())
            .collect()
    }

    /// Takes over an earlier copy's claims, and its part in whatever has yet to arrive. Solve first.
    pub fn inherit(&mut self, layout: &Layout, keepsake: &str) -> serde_json::Result<()> {
        let Keepsake {
            until_us,
            writes,
            names,
            writers,
            seen,
            earlier_seen,
            deleted,
            shapes,
            told,
            reported,
            definers,
            rejected,
            defined_us,
            removed,
        } = serde_json::from_str(keepsake)?;
        self.told.extend(told);
        self.legacy.definers.extend(definers);
        self.legacy.rejected.extend(rejected);
        self.defined_time = self.defined_time.max(defined_us);
        self.note_removals(removed);
        reported.into_iter().for_each(|id| self.reported.insert(id));
        for (writer, time) in writers {
            let known = self.forebears.entry(writer).or_default();
            (*known, self.latest_time) = (time.max(*known), time.max(self.latest_time));
        }
        for (writer, time) in seen {
            self.legacy.seen.entry(writer).and_modify(|it| *it = time.max(*it)).or_insert(time);
        }
        self.legacy
            .earlier_seen
            .extend(earlier_seen.into_iter().map(|(time, it)| (time, BTreeMap::from_iter(it))));
        self.legacy.deleted.extend(deleted.into_iter().rev());
        self.legacy.shapes.extend(shapes.into_iter().map(|it| (it.0.identity, it)));
        let names = BTreeMap::from_iter(names);
        for (write, follows) in writes {
            let name = names.get(&write.shape).cloned();
            let claim = Claim { follows, ..Claim::new(write, name, 0) };
            self.legacy.writes.insert(claim.write.priority, (claim, until_us));
        }
        self.legacy.has_news = true;
        self.take_up_legacy(layout);
        Ok(())
    }

    /// The rejections of definitions by earlier copies, and by `others`, that none of them had.
    pub fn unheard_rejections(&self, layout: &Layout, others: &BTreeSet<Writer>) -> Vec<Verdict> {
        let writers = BTreeSet::from_iter(self.forebears.keys().chain(others).copied());
        let unheard =
            layout.rejections_of(writers.into_iter()).filter(|it| !self.legacy.rejected.contains(&it.id));
        unheard.map(Rejection::verdict).collect()
    }

    /// What earlier copies had asked for in those definitions, and in those that lost a shape before their verdict, where
    /// that is known.
    pub fn unheard_definitions(&self, layout: &Layout) -> Vec<Request> {
        let unheard = self.unheard_rejections(layout, &BTreeSet::new());
        let mut names = BTreeSet::from_iter(unheard.iter().map(|it| &it.constraint));
        let unjudged =
            layout.unjudged.iter().filter(|&(&edit, _)| self.is_own(edit)).flat_map(|(_, all)| all);
        names.extend(unjudged.filter_map(|it| Some(&it.ended.as_ref()?.1)));
        let ties = self.legacy.shapes.values().flat_map(|(note, _)| &note.remake);
        ties.filter(|it| matches!(it, Request::Define { constraint, .. } if names.remove(constraint)))
            .cloned()
            .collect()
    }

    /// Watches the awaited work that the layout has by now. Solve first.
    pub(super) fn take_up_legacy(&mut self, layout: &Layout) {
        if !std::mem::take(&mut self.legacy.has_news) {
            return;
        }
        self.was_absent = true;
        let is_gone = |note: &mut Note| layout.shapes.find(note.identity).is_none();
        for Note { identity, shape, remake } in self.legacy.deleted.extract_if(.., is_gone) {
            if !self.deleted.entries.contains_key(&identity) {
                let remains = Remains { name: shape, remake, ..Remains::default() };
                self.deleted.insert(identity, Grave { remains, by: None, ticket: None });
            }
        }
        for (priority, (mut claim, until_us)) in std::mem::take(&mut self.legacy.writes) {
            let (shows, casualty) =
                (layout.fate(&claim.write) != Fate::Fallen, layout.casualties.get(priority));
            let is_lost = casualty.is_some() || !shows && layout.was_moved_unseen(&claim, until_us);
            if shows || is_lost && !self.reported.may_contain(priority) {
                casualty.into_iter().for_each(|it| self.dig_grave(it));
                let name = layout.shape_with(claim.write.shape).map(|shape| shape.name().into());
                (claim.name, claim.sure) = (name.or(claim.name), shows);
                self.claims.entry(priority).or_insert(claim);
            } else if !is_lost && !layout.has_seen(priority) {
                // It may also be by a retired writer that the layout has forgotten, and is then awaited in vain.
                self.legacy.writes.insert(priority, (claim, until_us));
            }
        }
    }

    /// Finds the losses that earlier copies had a part in and never heard of, but for their claims.
    pub(super) fn look_into_absence(&mut self, layout: &Layout) {
        if !std::mem::take(&mut self.was_absent) {
            return;
        }
        let last_us = self.forebears.values().copied().max().unwrap_or(0);
        let mut moved = self.moved_unseen(layout, last_us, &self.legacy.seen);
        for (&until_us, seen) in &self.legacy.earlier_seen {
            let is_by_then =
                |write: &Stake| layout.latest_behind(write).is_some_and(|it| it.time() <= until_us);
            moved.extend(self.moved_unseen(layout, until_us, seen).into_iter().filter(is_by_then));
        }
        self.late.extend(moved);
        for write in self.unseen_sources(layout, last_us, not_among(&self.legacy.seen)) {
            self.note_survivor(layout, write);
        }
        let news = Vec::from_iter(layout.casualties.all().filter(|it| !self.reported.may_contain(it.id)));
        for casualty @ &Casualty { id, shape, by, .. } in news {
            let has_won = by.map_or(self.deleted.entries.contains_key(&shape), |it| self.is_own(it));
            let (cause, colleague) = match (self.is_own(id), has_won) {
                (true, false) => (Cause::Overridden, by.map(WrittenBy::writer)),
                (false, true) if !layout.casualties.was_given_up(casualty) => {
                    (Cause::Overwrote, Some(id.writer()))
                }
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

    /// The colleagues' writes up to some time that a constraint has moved, and that are neither among the `seen` nor told.
    fn moved_unseen(&self, layout: &Layout, until_us: u64, seen: &BTreeMap<Writer, u64>) -> Vec<Stake> {
        let is_unseen = not_among(seen);
        self.moved_by_constraints(layout, until_us, |it| is_unseen(it) && !self.reported.may_contain(it))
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
        let remains = Remains { name: name.to_string(), ..Remains::default() };
        let by = casualty.by.map(WrittenBy::writer);
        self.graves.entry(casualty.shape).or_insert(Grave { remains, by, ticket: None });
    }
}

/// Whether a write is news to a copy that had each writer's edits up to some time. None is if that is not known.
fn not_among(seen: &BTreeMap<Writer, u64>) -> impl Fn(Priority) -> bool {
    let unretired_us = seen.values().max().map_or(u64::MAX, |it| it.saturating_sub(UNRETIRED_US));
    move |write| write.time() > seen.get(&write.writer()).copied().unwrap_or(unretired_us)
}

impl Layout {
    /// Whether a constraint has moved an earlier copy's write, and nobody meant that. Where no list says, it may be so if
    /// the write was made out of touch, or the move was.
    fn was_moved_unseen(&self, Claim { write, follows, .. }: &Claim, until_us: u64) -> bool {
        let priority = write.priority;
        if *follows || self.rewriter(write) != Some(priority) {
            return false;
        }
        let may_be_unseen = |mover: Priority| {
            mover > priority
                && (priority.time() > until_us || mover.time() <= until_us)
                && mover.writer() != priority.writer()
        };
        match self.casualties.named.was_moved_in_sight(priority) {
            Some(is_seen) => !is_seen,
            None => self.latest_behind(write).is_some_and(may_be_unseen),
        }
    }

    /// The latest write of the source that a write's attribute has its value from.
    fn latest_behind(&self, write: &Stake) -> Option<Priority> {
        let attribute = self.attribute_view(self.attr_of(write.shape, &write.field)?);
        Some(attribute.derivation().last().map_or(Some(attribute), |(_, input)| input)?.written())
    }
}
