//! Finding out which unsaved edits a freshly loaded layout has, and parting from a **twin**: a clone of this copy's
//! memory, which makes other edits under the same writer and numbers.
//!
//! Of the edits whose numbers the servers have reached:
//!
//! | evidence | they are |
//! |---|---|
//! | the layout shows the edit or a later one, or the servers have the print of one of those, as that writer's last or as its journal's end | saved, but after a sync if a twin may be hiding it |
//! | the journal skips a later one, which its run had been told was saved | saved |
//! | a sign of a twin: an edit that the layout lacks or the feed has displaced, a deposit that has left no trace, or a last edit that does not fit | unconfirmed after a sync, with all later ones of that writer |
//! | a stored copy has the number and time of the last, and no print | open, until a node is asked |
//! | none of these: its writer has gone on in another run | unconfirmed |
//!
//! That an edit would change nothing proves nothing: a server that has yet to mend may lack its shape.
//!
//! No node saves an edit without those that its copy made before it, and servers keep both sides of a fork. Even an edit
//! that never left may have been sent by a twin. So one is handed back only if it is still lacking after a sync, and
//! nothing is sent meanwhile. It is never made again under another writer, since the original may yet turn up.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Edit, Layout, Priority, Trace, Writer};
use loft_wire::{Evidence, Last};

use crate::LocalCopy;
use crate::connection::Failure;
use crate::outbox::{Fate, Unsaved};
use crate::state::Staleness;

/// The id of the sync that parting waits for. The user's start from 1.
pub(crate) const PARTING_SYNC: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Parting {
    No,
    /// For the sync.
    Waiting,
    /// The next layout that is loaded has all of this copy's edits that it is going to have, if it is mended this far.
    Settled {
        mended_upto: u64,
    },
}

/// What the layout shows of one writer's edits.
#[derive(Default)]
struct Findings {
    /// A colleague's fork could explain that too.
    may_have_twin: bool,
    has_twin: bool,
    fates: Vec<(u64, Fate)>,
}

/// What a layout shows of an edit. What it is known to have removed counts as found.
pub(crate) fn trace_in(layout: &Layout, edit: &Unsaved) -> Trace {
    let edit = edit.decode();
    match layout.trace(&edit) {
        Trace::Gone if layout.has_had(&edit) => Trace::Found,
        trace => trace,
    }
}

impl LocalCopy {
    /// Call it while the layout has no unsaved edits on top. An error ends the connection.
    pub(crate) fn examine_unsaved(
        &mut self,
        now_us: u64,
        mut writers: Vec<(Writer, Last)>,
        staleness: Option<Staleness>,
    ) -> Result<(), Failure> {
        if matches!(self.parting, Parting::Settled { mended_upto } if self.syncs.mended_upto < mended_upto) {
            self.parting = Parting::No;
        }
        for (writer, last) in &mut writers {
            let (seq, time_us) = (self.layout.last_seq(*writer), self.layout.last_time(*writer));
            last.advance(Last::unprinted(seq, time_us));
        }
        let past_gaps: BTreeSet<_> =
            writers.iter().flat_map(|(it, last)| self.past_a_gap(*it, last.seq)).collect();
        if !self.state.is_open() && !past_gaps.is_empty() {
            // Another run may have saved the edits in the gap, at a site that this one has yet to hear from.
            self.set_aside(self.vector.clone());
            return Ok(());
        }
        let (mut forked, is_settled) = (BTreeSet::new(), matches!(self.parting, Parting::Settled { .. }));
        for (writer, last) in writers {
            let Findings { may_have_twin, has_twin, fates } = self.findings(writer, last, is_settled);
            fates.into_iter().for_each(|(ticket, fate)| self.outbox.set_fate(ticket, fate));
            forked.extend(may_have_twin.then_some(writer));
            if has_twin || may_have_twin && is_settled && self.outbox.open_up_to(writer, last.seq).count() > 0
            {
                self.own.note_twin(writer);
            }
        }
        if !past_gaps.is_empty() {
            self.give_up(now_us, |_, edit, _| past_gaps.contains(&(edit.writer, edit.seq)));
        }
        self.end_trial(now_us);
        match staleness {
            Some(Staleness::Early { time_us }) => self.give_up_early(now_us, time_us),
            Some(Staleness::Forbidden(first)) => self.give_up(now_us, |_, edit, _| edit.priority() == first),
            _ => {}
        }
        self.report_finished(now_us);
        let has_lost = self.outbox.edits().iter().any(|it| it.is_open() && forked.contains(&it.writer));
        // Twins that keep step with each other learn so only from the servers' record.
        if forked.contains(&self.writer) || self.own.has_twin(self.writer) {
            self.become_new_writer(now_us);
        }
        let was = std::mem::replace(&mut self.parting, Parting::No);
        if has_lost && is_settled {
            self.give_up(now_us, |_, edit, _| forked.contains(&edit.writer));
        } else if has_lost {
            self.parting = Parting::Waiting;
            if was == Parting::No {
                return Err(Failure::own("the copy is parting from its clone"));
            }
        }
        Ok(())
    }

    /// Whether an edit shows until the parting ends, though a twin's has its number. That is one which this run has
    /// [deposited](crate::depot), and so called saved, or which an earlier run may have.
    pub(crate) fn shows_beside_twin(&self, ticket: u64) -> bool {
        self.parting == Parting::Waiting
            && (ticket <= self.outbox.deposited_ticket || self.outbox.get(ticket).is_restored)
    }

    fn findings(&self, writer: Writer, last: Last, is_settled: bool) -> Findings {
        let covered: Vec<&Unsaved> = self.outbox.open_up_to(writer, last.seq).collect();
        let Some(newest) = covered.last() else { return Findings::default() };
        let traces: Vec<Trace> = covered.iter().map(|edit| trace_in(&self.layout, edit)).collect();
        let has_twin = newest.clashes_with(last)
            || self.outbox.last_made(writer).is_some_and(|seq| seq < last.seq)
            || traces.contains(&Trace::Displaced);
        let is_contested = has_twin || covered.iter().any(|edit| edit.fate == Fate::Displaced);
        let fits = newest.is_saved_by(Evidence::Reached(last));
        let mut deposits =
            covered.iter().zip(&traces).filter(|it| it.0.ticket <= self.outbox.deposited_ticket);
        let may_have_twin = is_contested
            || traces.contains(&Trace::Lacking)
            || !fits && deposits.any(|(_, &trace)| trace == Trace::Gone);
        // A stored copy may lack a print that a node has.
        let awaits_node = fits && last.print.is_none() && self.connection.is_none();
        let is_last = fits && !awaits_node && (last.print.is_some() || !may_have_twin);
        let found = match last.has_journal_end(&newest.bytes) {
            true => covered.len(),
            false => traces.iter().rposition(|&trace| trace == Trace::Found).map_or(0, |index| index + 1),
        };
        let last_skipped = self.outbox.last_skipped(writer);
        let skipped = covered.partition_point(|edit| edit.seq < last_skipped);
        let proven = if is_last { covered.len() } else { found };
        // Until the fork is mended, a layout may have a later edit, and the twin's in place of an earlier one.
        let awaits_mending =
            |trace: &Trace| is_contested && !is_settled && !matches!(trace, Trace::Found | Trace::Outranked);
        let saved = traces[..proven].iter().position(awaits_mending).unwrap_or(proven).max(skipped);
        let rest = match (may_have_twin, awaits_node) {
            (true, _) => Fate::Displaced,
            (false, true) => Fate::Open,
            (false, false) => Fate::Unconfirmed,
        };
        let fate = |index: usize| if index < saved { Fate::Saved } else { rest };
        let fates = (0..covered.len()).map(|index| (covered[index].ticket, fate(index))).collect();
        Findings { may_have_twin, has_twin, fates }
    }

    /// A writer's edits that follow one which neither the servers nor this copy have.
    fn past_a_gap(&self, writer: Writer, saved_seq: u64) -> impl Iterator<Item = (Writer, u64)> {
        let later =
            self.outbox.edits().iter().filter(move |edit| edit.writer == writer && edit.seq > saved_seq);
        later
            .zip(saved_seq + 1..)
            .skip_while(|(edit, seq)| edit.seq == *seq)
            .map(|(it, _)| (it.writer, it.seq))
    }

    /// Hands back the open edits that are hopeless, which may depend on whether an edit is queued before them. No server
    /// would take one that follows those or names what they make, so it goes too.
    pub(crate) fn give_up(
        &mut self,
        now_us: u64,
        mut is_hopeless: impl FnMut(&Self, &Edit, &dyn Fn(Priority) -> bool) -> bool,
    ) {
        let open = self.outbox.edits().iter().filter(|edit| edit.is_open());
        let open: Vec<_> = open.map(|edit| (edit.ticket, edit.decode())).collect();
        let (mut writers, mut given_up, mut queued) = (BTreeSet::new(), BTreeMap::new(), BTreeSet::new());
        for (ticket, edit) in open {
            if writers.contains(&edit.writer)
                || edit.names_any(|named| {
                    given_up.range(..=named).next_back().is_some_and(|(_, &end)| named < end)
                })
                || is_hopeless(self, &edit, &|named| queued.contains(&named))
            {
                self.outbox.set_fate(ticket, Fate::Unconfirmed);
                writers.insert(edit.writer);
                given_up.insert(edit.span().start, edit.span().end);
            } else {
                queued.insert(edit.priority());
            }
        }
        if writers.contains(&self.writer) {
            self.become_new_writer(now_us);
        }
    }
}
