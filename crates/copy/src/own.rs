//! What an author is still owed about its edits once they are made: verdicts, and word of belated edits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use loft_layout::{Edit, Id, Layout, Op, Rejection, Standing, Standings, Verdict, Writer, WrittenBy};

use crate::Event;
use crate::outbox::{Fate, Outbox, Unsaved};

/// A sign that a writer has a twin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sign {
    /// Another writer's fork could explain it too.
    Hint,
    Proof,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Own {
    /// The writers of edits from the journal, each with the times of the first and last that this run delivers. A clone of the folder
    /// may be delivering them too.
    restored: BTreeMap<Writer, Option<(u64, u64)>>,
    /// The times of those writers' last edits, as a server has stated them with a snapshot.
    reached: BTreeMap<Writer, u64>,
    /// The writers of every own edit, of which there is a new one only after an idle hour or a fork.
    writers: BTreeSet<Writer>,
    /// Own definitions without a verdict, and their names.
    definitions: BTreeMap<Id, String>,
    /// Writers that a twin may share. A layout that has yet to be mended may lack their definitions, and a ruling on the twin's
    /// edit of the same time seems to accept them. So only a sync shows one to be accepted.
    twinned: BTreeMap<Writer, Sign>,
    /// Whether a definition has gone without trace. A twin's edit may be in its place, so only a sync shows that it was accepted.
    has_untraced: bool,
    /// Their definitions that have been reported as rejected, which a reload could bring again.
    told: BTreeSet<Id>,
    /// The number and time of the last edit of each of this run's writers.
    lasts: BTreeMap<Writer, (u64, u64)>,
}

impl Own {
    pub(crate) fn new(restored: Vec<Writer>) -> Self {
        let writers = BTreeSet::from_iter(restored);
        Own { restored: writers.iter().map(|&writer| (writer, None)).collect(), writers, ..Own::default() }
    }

    pub(crate) fn await_verdicts(&mut self, edit: &Edit) {
        self.writers.insert(edit.writer);
        match self.restored.get_mut(&edit.writer) {
            Some(times) => {
                let (first_us, last_us) = times.unwrap_or((edit.time, edit.time));
                *times = Some((edit.time.min(first_us), edit.time.max(last_us)));
            }
            None => _ = self.lasts.insert(edit.writer, (edit.seq, edit.time)),
        }
        for (id, op) in edit.parts() {
            if let Op::Define { name, .. } = op
                && !self.told.contains(&id)
            {
                self.definitions.insert(id, name.to_string());
            } else if let Op::Heard { constraint } = op {
                self.forget(constraint.resolve(edit.priority()));
            }
        }
    }

    /// The restored writers whose definitions await a verdict. A snapshot leaves them out once they are retired.
    pub(crate) fn restored_definers(&self) -> impl Iterator<Item = Writer> {
        self.restored.keys().copied().filter(|&it| self.definitions.keys().any(|id| id.writer() == it))
    }

    pub(crate) fn hear(&mut self, writer: Writer, last_us: u64) {
        self.reached.extend(self.restored.contains_key(&writer).then_some((writer, last_us)));
    }

    /// Whether this run has made or delivered a definition, and so reports its verdict.
    pub(crate) fn delivers(&self, id: Id) -> bool {
        match self.restored.get(&id.writer()) {
            Some(times) => times.is_some_and(|(first_us, last_us)| (first_us..=last_us).contains(&id.time())),
            None => self.lasts.contains_key(&id.writer()),
        }
    }

    pub(crate) fn writers(&self) -> &BTreeSet<Writer> {
        &self.writers
    }

    /// The verdicts that came inside a snapshot or a patch, but for those that [`recover_verdicts`](Self::recover_verdicts) finds.
    pub(crate) fn unawaited_verdicts(&self, layout: &Layout, earlier: &Standings) -> Vec<Verdict> {
        let mut verdicts = layout.verdicts_since(earlier);
        // The mending of a fork can bring back an own constraint that was accepted long ago.
        let is_told = |it: &Verdict| it.rejection.is_none() && self.lasts.contains_key(&it.id.writer());
        verdicts.retain(|it| !self.definitions.contains_key(&it.id) && !is_told(it));
        verdicts
    }

    /// This run's definitions that a layout holds as pending.
    pub(crate) fn pending(&self, layout: &Layout) -> Vec<Id> {
        let is_pending =
            |&id: &Id| self.lasts.contains_key(&id.writer()) && layout.standing(id) == Standing::Pending;
        self.definitions.keys().copied().filter(is_pending).collect()
    }

    /// Takes a reload or patch that has brought no ruling. What was pending and is so no more has been displaced.
    pub(crate) fn note_displaced(&mut self, pending: Vec<Id>, layout: &Layout) {
        let displaced = pending.into_iter().filter(|&id| layout.standing(id) == Standing::Accepted);
        self.twinned.extend(displaced.map(|id| (id.writer(), Sign::Proof)));
    }

    pub(crate) fn note_twin(&mut self, writer: Writer, sign: Sign) {
        self.twinned.entry(writer).and_modify(|held| *held = sign.max(*held)).or_insert(sign);
    }

    /// Whether the end of a sync may show verdicts that nothing else would.
    pub(crate) fn is_wary(&self) -> bool {
        self.has_untraced || !self.twinned.is_empty()
    }

    /// Whether some verdict can be learned only by a sync.
    pub(crate) fn needs_sync(&self, outbox: &Outbox) -> bool {
        self.is_wary()
            && self.definitions.keys().any(|id| self.has_untraced || self.twinned.contains_key(&id.writer()))
            && outbox.edits().is_empty()
    }

    /// Passes on a verdict from the feed.
    pub(crate) fn report(&mut self, verdict: Verdict, events: &mut VecDeque<Event>) {
        if self.twinned.contains_key(&verdict.id.writer()) {
            let is_awaited = self.definitions.contains_key(&verdict.id);
            if verdict.rejection.is_none() && is_awaited
                || verdict.rejection.is_some() && !self.told.insert(verdict.id)
            {
                return;
            }
        }
        let own = self.forget(verdict.id);
        events.push_back(Event::Verdict { verdict: Box::new(verdict), own });
    }

    /// Returns whether the definition was an own one.
    pub(crate) fn forget(&mut self, definition: Id) -> bool {
        self.definitions.remove(&definition).is_some()
    }

    /// Reports the verdicts that came inside a patch or a snapshot. An edit that is not known to be saved has none: a twin's
    /// may have taken its number.
    ///
    /// A rejection is kept until its writer's next edit. So if a restored definition is gone and its writer has gone on in
    /// another copy, it may have been rejected as well as removed, and that copy has the verdict. A twin may have had it too.
    pub(crate) fn recover_verdicts(
        &mut self,
        layout: &Layout,
        outbox: &Outbox,
        is_synced: bool,
        events: &mut VecDeque<Event>,
    ) {
        let reached = std::mem::take(&mut self.reached);
        self.has_untraced = false;
        if self.definitions.is_empty() {
            return;
        }
        for (&writer, &(seq, time_us)) in &self.lasts {
            let (by_seq, by_time) =
                (layout.last_seq(writer).cmp(&seq), layout.last_time(writer).cmp(&time_us));
            let has_twin = by_seq.is_gt() || by_seq != by_time;
            self.twinned.extend(has_twin.then_some((writer, Sign::Proof)));
        }
        let unsaved = outbox.edits().iter().filter(|edit| edit.fate != Fate::Saved).map(Unsaved::decode);
        let unsaved: BTreeSet<Id> = unsaved.flat_map(|edit| Vec::from_iter(edit.definitions())).collect();
        self.definitions.retain(|&id, name| {
            if unsaved.contains(&id) {
                return true;
            }
            let is_gone = || !layout.has_constraint(id);
            let is_untraced =
                || is_gone() && !layout.has_removed(id) && self.lasts.contains_key(&id.writer());
            let sign = self.twinned.get(&id.writer()).copied();
            let is_twinned = sign.is_some();
            let may_have_gone_on = || {
                let last_us = layout.last_time(id.writer()).max(*reached.get(&id.writer()).unwrap_or(&0));
                let times = self.restored.get(&id.writer()).copied().flatten();
                times.is_some_and(|(_, until_us)| is_twinned || !(id.time()..=until_us).contains(&last_us))
            };
            let rejection = match layout.standing(id) {
                Standing::Pending => return true,
                Standing::Accepted | Standing::Unknown if is_twinned && !is_synced => return true,
                Standing::Accepted | Standing::Unknown if is_gone() && may_have_gone_on() => {
                    return false;
                }
                Standing::Accepted | Standing::Unknown if sign == Some(Sign::Proof) && is_gone() => {
                    Some(Rejection::forgotten(id, name.clone()))
                }
                Standing::Accepted | Standing::Unknown if is_untraced() && !is_synced => {
                    self.has_untraced = true;
                    return true;
                }
                // A snapshot leaves retired writers out, and keeps their rejections.
                Standing::Accepted | Standing::Unknown => None,
                Standing::Gone => Some(Rejection::forgotten(id, name.clone())),
                Standing::Rejected(rejection) => Some(rejection),
            };
            self.told.extend((is_twinned && rejection.is_some()).then_some(id));
            let verdict = Box::new(Verdict { id, constraint: std::mem::take(name), rejection });
            events.push_back(Event::Verdict { verdict, own: true });
            false
        });
    }
}
