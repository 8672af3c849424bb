//! Finding out which unsaved edits a freshly loaded layout has, and parting from a **twin**: a clone of this copy's
//! memory, which makes other edits under the same writer and numbers.
//!
//! Of the edits whose numbers the servers have reached:
//!
//! | evidence | they are |
//! |---|---|
//! | a sign of a twin: an edit that the layout lacks or the feed has displaced, or a last edit that does not fit or never left | made again under a new writer, from after the last that the layout shows |
//! | none, and the layout shows the edit or a later one, or would not change by it | saved |
//! | none, and what it makes is gone | unconfirmed, with those after it |
//!
//! No node saves an edit without those that its copy made before it, and servers keep both sides of a fork. Even an edit
//! that never left may have been sent by a twin. So one is made again only if it is still lacking after a sync.
//! Nothing is sent meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Edit, Trace, Writer};
use loft_wire::Last;

use crate::connection::Failure;
use crate::outbox::{Fate, Unsaved};
use crate::{Event, LocalCopy};

/// The id of the sync that parting waits for. The user's start from 1.
pub(crate) const PARTING_SYNC: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Parting {
    No,
    /// For the sync.
    Waiting,
    /// The next layout that is loaded has all of this copy's edits that it is going to have.
    Settled,
}

/// What the layout shows of one writer's edits.
#[derive(Default)]
struct Findings {
    has_twin: bool,
    fates: Vec<(u64, Fate)>,
}

impl LocalCopy {
    /// Call it while the layout has no unsaved edits on top. Returns the edits that were made again, as they were, and
    /// whether the connection must end.
    pub(crate) fn examine_unsaved(&mut self, now_us: u64) -> (Vec<Edit>, Result<(), Failure>) {
        let mut forked = BTreeSet::new();
        for (writer, mut last) in self.connection().writers.clone() {
            let (seq, time_us) = (self.layout.last_seq(writer), self.layout.last_time(writer));
            last.advance(Last { seq, time_us, print: 0 });
            let Findings { has_twin, fates } = self.findings(writer, last);
            fates.into_iter().for_each(|(ticket, fate)| self.outbox.set_fate(ticket, fate));
            forked.extend(has_twin.then_some(writer));
            self.give_up_past_a_gap(writer, last.seq);
        }
        self.report_finished(now_us);
        let has_lost = self.outbox.edits().iter().any(|it| it.is_open() && forked.contains(&it.writer));
        if forked.contains(&self.writer) {
            self.become_new_writer(now_us);
        }
        match (has_lost, std::mem::replace(&mut self.parting, Parting::No)) {
            (false, _) => (Vec::new(), Ok(())),
            (true, was @ (Parting::No | Parting::Waiting)) => {
                self.parting = Parting::Waiting;
                let failure = Failure::own("the copy is parting from its clone");
                (Vec::new(), if was == Parting::No { Err(failure) } else { Ok(()) })
            }
            (true, Parting::Settled) => {
                // A clone of the journal makes the same edits again, and only a new snapshot shows whether it has.
                self.wants_snapshot = true;
                (self.remake(now_us, &forked), Err(Failure::own("the copy has parted from its clone")))
            }
        }
    }

    fn findings(&self, writer: Writer, last: Last) -> Findings {
        let covered: Vec<&Unsaved> = self.outbox.open_up_to(writer, last.seq).collect();
        let Some(newest) = covered.last() else { return Findings::default() };
        let traces: Vec<Trace> = covered.iter().map(|edit| self.layout.trace(&edit.decode())).collect();
        let has_twin = newest.as_last().clashes_with(last)
            || self.outbox.last_made(writer).is_some_and(|seq| seq < last.seq)
            // With a journal, another run may have delivered what this one never sent.
            || !self.config.journal && !self.outbox.was_exposed(newest)
            || covered.iter().any(|edit| edit.fate == Fate::Displaced)
            || traces.iter().any(|&trace| trace >= Trace::Lacking);
        let found = traces.iter().rposition(|&trace| trace == Trace::Found).map_or(0, |index| index + 1);
        let is_last = newest.seq == last.seq && self.outbox.was_exposed(newest);
        let confirmed = if is_last && !has_twin { covered.len() } else { found };
        // A journal has saved edits too. After a fork, only a mended layout shows that one would change nothing.
        let may_be_old =
            |edit| !has_twin || self.parting == Parting::Settled && self.outbox.is_restored(edit);
        let is_moot = |&index: &usize| traces[index] == Trace::Outranked && may_be_old(covered[index]);
        let saved = confirmed + (confirmed..covered.len()).take_while(is_moot).count();
        let rest = if has_twin { Fate::Displaced } else { Fate::Unconfirmed };
        let fate = |index: usize| if index < saved { Fate::Saved } else { rest };
        Findings {
            has_twin,
            fates: (0..covered.len()).map(|index| (covered[index].ticket, fate(index))).collect(),
        }
    }

    /// No server would take the edits that follow one which a damaged journal has lost.
    fn give_up_past_a_gap(&mut self, writer: Writer, saved_seq: u64) {
        let later = self.outbox.edits().iter().filter(|edit| edit.writer == writer && edit.seq > saved_seq);
        let past = later.zip(saved_seq + 1..).skip_while(|(edit, seq)| edit.seq == *seq);
        let tickets: Vec<u64> = past.map(|(edit, _)| edit.ticket).collect();
        tickets.into_iter().for_each(|ticket| self.outbox.set_fate(ticket, Fate::Unconfirmed));
    }

    /// Makes the open edits of some writers again, and with them those of any writer that names what they make.
    /// A clone may have saved one of those without what it names, so even that is made again.
    fn remake(&mut self, now_us: u64, forked: &BTreeSet<Writer>) -> Vec<Edit> {
        let kept = self.outbox.edits().iter().filter(|edit| edit.fate != Fate::Unconfirmed);
        let kept: Vec<_> = kept
            .map(|edit| (edit.ticket, edit.is_open(), loft_wire::print(&edit.bytes), edit.decode()))
            .collect();
        let (mut heirs, mut remade) = (BTreeMap::new(), BTreeMap::new());
        let (mut withdrawn, mut edits) = (Vec::new(), Vec::new());
        let mut prints = 0u64;
        for (ticket, is_open, print, edit) in kept {
            if is_open && (forked.contains(&edit.writer) || heirs.contains_key(&edit.writer))
                || edit.names_any(|named| remade.contains_key(&named))
            {
                // Each unbroken run has a writer of its own, so that a clone of the journal numbers it alike. It
                // depends on all that is made again before it, since that decides what its edits name.
                prints = loft_wire::print(&[prints, print].map(u64::to_le_bytes).concat());
                let run = heirs.get(&edit.writer).filter(|&&(_, _, old_seq)| old_seq + 1 == edit.seq);
                let (heir, seq) =
                    run.map_or((self.config.writer(prints), 1), |&(heir, seq, _)| (heir, seq + 1));
                heirs.insert(edit.writer, (heir, seq, edit.seq));
                let bytes = self.outbox.replace(ticket, &edit.clone().remade(heir, seq, &mut remade));
                edits.push((ticket, bytes));
                withdrawn.push(edit);
            }
        }
        if heirs.contains_key(&self.writer) {
            self.become_new_writer(now_us);
        }
        self.events.push_back(Event::Remade { edits });
        withdrawn
    }
}
