//! What an author is still owed about its edits once they are made: verdicts, and word of belated edits.
//!
//! A definition is accepted if a ruling names it, or a layout holds it as judged. One that is gone without a rejection may be
//! on a side of a fork that the layout lacks, or a twin may have had the rejection. So that takes a sync, and the word
//! of the servers' record.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use loft_layout::{
    ByEdit, Edit, Id, Layout, Op, Rejection, Verdict, VerdictState, VerdictStates, Writer, WrittenBy,
};
use loft_record::{Finding, Inbox};
use loft_wire::Forked;

use crate::Event;
use crate::outbox::{Fate, Outbox, Unsaved};

#[derive(Clone, Debug)]
struct Awaited {
    subject: loft_layout::Subject,
    /// Where its id is among all those of its edit.
    name: (Arc<str>, Range<u32>),
    /// The last sync that was asked for before it was made.
    after_sync: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Own {
    /// The writers of edits from the journal, each with the times of the first and last that this run delivers. A clone of the folder
    /// may be delivering them too.
    restored: BTreeMap<Writer, Option<(u64, u64)>>,
    /// The times of those writers' last edits, as a server has stated them or a layout has shown.
    reached: BTreeMap<Writer, u64>,
    /// Those of the earlier copies that this one recalls.
    earlier: BTreeSet<Writer>,
    /// Own definitions without a verdict.
    definitions: ByEdit<Awaited>,
    /// Own writers that a twin has used.
    twinned: BTreeSet<Writer>,
    /// Their definitions, and this run's, that have been reported as rejected. The mending of a fork can bring those again.
    told: BTreeSet<Id>,
    /// The number and time of the last edit of each of this run's writers.
    lasts: BTreeMap<Writer, (u64, u64)>,
}

impl Own {
    pub(crate) fn new(restored: Vec<Writer>) -> Self {
        Own { restored: restored.into_iter().map(|writer| (writer, None)).collect(), ..Own::default() }
    }

    pub(crate) fn await_verdicts(&mut self, edit: &Edit, after_sync: u64) {
        match self.restored.get_mut(&edit.writer) {
            Some(times) => {
                let (first_us, last_us) = times.unwrap_or((edit.time, edit.time));
                *times = Some((edit.time.min(first_us), edit.time.max(last_us)));
            }
            None => _ = self.lasts.insert(edit.writer, (edit.seq, edit.time)),
        }
        let subjects = || edit.parts().filter_map(|(id, op)| Some((id, op.subject()?)));
        let (mut names, mut end) = (None::<Arc<str>>, 0);
        let awaited = subjects().map(|(id, (subject, name))| {
            let names = names.get_or_insert_with(|| String::from_iter(subjects().map(|it| it.1.1)).into());
            end += name.len() as u32;
            (id, Awaited { subject, name: (names.clone(), end - name.len() as u32..end), after_sync })
        });
        self.definitions.extend(edit.priority(), awaited);
        for op in &edit.ops {
            if let Op::Heard { constraint } = op {
                self.forget(constraint.resolve(edit.priority()));
            }
        }
    }

    pub(crate) fn awaits_verdicts(&self) -> bool {
        !self.definitions.is_empty()
    }

    /// The writers whose definitions await a verdict. A snapshot leaves them out once they are retired.
    pub(crate) fn definers(&self) -> BTreeSet<Writer> {
        self.definitions.iter().map(|(id, _)| id.writer()).collect()
    }

    /// Takes the number and time of a writer's last edit at the servers.
    pub(crate) fn hear(&mut self, writer: Writer, seq: u64, time_us: u64) {
        if self.restored.contains_key(&writer) {
            self.reached.entry(writer).and_modify(|it| *it = time_us.max(*it)).or_insert(time_us);
        } else if let Some((own_seq, own_us)) = self.lasts.get(&writer)
            && (seq > *own_seq || seq.cmp(own_seq) != time_us.cmp(own_us))
        {
            self.twinned.insert(writer);
        }
    }

    /// Whether this run has made or delivered a definition, and so reports its verdict.
    pub(crate) fn delivers(&self, id: Id) -> bool {
        match self.restored.get(&id.writer()) {
            Some(times) => times.is_some_and(|(first_us, last_us)| (first_us..=last_us).contains(&id.time())),
            None => self.lasts.contains_key(&id.writer()),
        }
    }

    /// The writers of the edits that this run has made or restored.
    pub(crate) fn writers(&self) -> impl Iterator<Item = Writer> {
        self.restored.keys().chain(self.lasts.keys()).copied()
    }

    /// Takes the writers of earlier copies. Returns those that it had not, with those of restored edits the first time.
    pub(crate) fn recall(&mut self, writers: &[Writer]) -> Vec<Writer> {
        let all = writers.iter().chain(self.restored.keys()).copied();
        all.filter(|&writer| !self.lasts.contains_key(&writer) && self.earlier.insert(writer)).collect()
    }

    /// The verdicts that came inside a snapshot or a patch, but for those that [`recover_verdicts`](Self::recover_verdicts) finds.
    pub(crate) fn unawaited_verdicts(&self, layout: &Layout, earlier: &VerdictStates) -> Vec<Verdict> {
        let mut verdicts = layout.verdicts_since(earlier);
        verdicts.retain(|it| !self.definitions.contains(it.id));
        verdicts
    }

    pub(crate) fn note_twin(&mut self, writer: Writer) {
        self.twinned.insert(writer);
    }

    pub(crate) fn has_twin(&self, writer: Writer) -> bool {
        self.twinned.contains(&writer)
    }

    pub(crate) fn hear_of_forks(&mut self, forked: Forked) {
        self.twinned.extend(forked.writers.iter().copied().map(Writer::from_random));
    }

    /// The one gate for verdicts, whether they come in the feed, in a layout or from the record. A fork can bring an own one
    /// again, so an acceptance passes only while it is awaited, and a rejection once.
    pub(crate) fn report(&mut self, verdict: Verdict, events: &mut VecDeque<Event>) {
        let (was_awaited, is_delivered) = (self.forget(verdict.id), self.delivers(verdict.id));
        let is_repeat = match verdict.rejection {
            None => is_delivered,
            Some(_) => (is_delivered || self.has_twin(verdict.id.writer())) && !self.told.insert(verdict.id),
        };
        if is_repeat && !was_awaited {
            return;
        }
        let own = was_awaited
            || self.earlier.contains(&verdict.id.writer())
            || verdict.subject == loft_layout::Subject::Check && is_delivered;
        events.push_back(Event::Verdict { verdict: Box::new(verdict), own });
    }

    /// Returns whether the definition was an own one.
    pub(crate) fn forget(&mut self, definition: Id) -> bool {
        self.definitions.remove(definition)
    }

    /// Reports the verdicts that came inside a patch or a snapshot. An edit that is not known to be saved has none: a twin's
    /// may have taken its number.
    ///
    /// A rejection is kept until its writer's next edit. So if a restored definition is gone and its writer has gone on in
    /// another copy, it may have been rejected as well as removed, and that copy has the verdict.
    ///
    /// `synced` is the sync that has just ended, or 0. If some verdict takes a further one, it returns the id which that must exceed.
    pub(crate) fn recover_verdicts(
        &mut self,
        layout: &Layout,
        outbox: &Outbox,
        record: &Inbox,
        synced: u64,
        events: &mut VecDeque<Event>,
    ) -> Option<u64> {
        if self.definitions.is_empty() {
            return None;
        }
        for writer in self.definers() {
            self.hear(writer, layout.last_seq(writer), layout.last_time(writer));
        }
        let unsaved = outbox.edits().iter().filter(|edit| edit.fate != Fate::Saved).map(Unsaved::decode);
        let unsaved: BTreeSet<Id> = unsaved.flat_map(|edit| Vec::from_iter(edit.definitions())).collect();
        let (mut needs_sync, mut found) = (None, Vec::new());
        self.definitions.retain(|id, Awaited { subject, name: (names, place), after_sync }| {
            let name = || names[place.start as usize..place.end as usize].to_owned();
            if unsaved.contains(&id) {
                return true;
            }
            let has_twin = self.twinned.contains(&id.writer());
            let has_gone_on = || {
                let last_us = self.reached.get(&id.writer()).copied().unwrap_or(0);
                let times = self.restored.get(&id.writer()).copied().flatten();
                times.is_some_and(|(_, until_us)| has_twin || !(id.time()..=until_us).contains(&last_us))
            };
            let rejection = match layout.verdict_state(id) {
                VerdictState::Pending => return true,
                VerdictState::Rejected(rejection) => Some(rejection),
                VerdictState::Accepted if layout.has_constraint(id) || layout.freeze_with(id).is_some() => {
                    None
                }
                _ if synced <= *after_sync => {
                    needs_sync = needs_sync.max(Some(*after_sync));
                    return true;
                }
                VerdictState::Accepted | VerdictState::Unknown if has_gone_on() => return false,
                _ => match record.verdict_on(id) {
                    Finding::Rejected(rejection) => Some(rejection.clone()),
                    Finding::Accepted => None,
                    Finding::Unknown => {
                        Some(Rejection { subject: *subject, ..Rejection::forgotten(id, name()) })
                    }
                },
            };
            found.push(Verdict { id, subject: *subject, constraint: name(), rejection });
            true
        });
        found.into_iter().for_each(|verdict| self.report(verdict, events));
        needs_sync
    }
}
