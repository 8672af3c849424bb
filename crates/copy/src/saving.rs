//! Taking own edits as saved. A clone of this copy uses the same writer and numbers, so it takes the edit's bytes in
//! the feed, or their print in an acknowledgement or as the writer's last. Where a server has an edit's number
//! and there is none of these, the copy reloads and [examines](crate::twins) the layout.

use std::collections::BTreeSet;

use bytes::Bytes;
use loft_layout::{Id, Writer};
use loft_wire::{Evidence, Last, Position, Proof, Sent};

use crate::connection::Failure;
use crate::outbox::{Fate, Unsaved};
use crate::state::Staleness;
use crate::twins::Parting;
use crate::{Event, LocalCopy};

impl Unsaved {
    pub(crate) fn is_saved_by(&self, evidence: Evidence) -> bool {
        let (seq, time_us) = (self.seq, self.time_us());
        self.forms().any(|bytes| Sent { seq, time_us, bytes }.weigh(evidence) == Proof::Saved)
    }
}

impl LocalCopy {
    /// Takes edits of the hello's writers that the feed has brought.
    pub(crate) fn fed(&mut self, now_us: u64, edits: Vec<(Writer, u64, &Bytes)>) -> Result<(), Failure> {
        let mut outcome = Ok(());
        for (writer, seq, bytes) in edits {
            // An edit behind a displaced one may name what that makes, and so have done nothing.
            let own = self.outbox.open_up_to(writer, seq).enumerate().find(|(_, own)| own.seq == seq);
            match own.map(|(place, own)| (own.ticket, place == 0 && own.is_saved_by(Evidence::Fed(bytes)))) {
                Some((ticket, true)) => self.save(now_us, [ticket]),
                Some((ticket, false)) => {
                    self.outbox.set_fate(ticket, Fate::Displaced);
                    self.own.note_twin(writer);
                    outcome = self.reload_to_examine(Staleness::Displaced);
                }
                None => {}
            }
        }
        outcome
    }

    pub(crate) fn acknowledged(&mut self, now_us: u64, at: Position, prints: Vec<u64>) {
        let prints = BTreeSet::from_iter(prints);
        let own =
            self.outbox.in_flight().take_while(|edit| edit.is_saved_by(Evidence::Acknowledged(&prints)));
        let tickets: Vec<u64> = own.map(|edit| edit.ticket).collect();
        if !tickets.is_empty() && self.vector.get(at.stream) < at.seq {
            self.needs.advance(at.stream, at.seq);
            self.keep_acknowledged(now_us, at, &tickets);
        }
        self.save(now_us, tickets);
    }

    /// Learns that the feed so far has a writer's edits up to `last`, which may not have come singly.
    pub(crate) fn reach(&mut self, now_us: u64, writer: Writer, last: Last) -> Result<(), Failure> {
        match self.proven_by(writer, last) {
            None => return self.reload_to_examine(Staleness::Overtaken),
            Some(tickets) if tickets.is_empty() => {}
            Some(tickets) => self.save(now_us, tickets),
        }
        Ok(())
    }

    /// The tickets of a writer's open edits up to `last`, unless a twin's may have their numbers.
    pub(crate) fn proven_by(&self, writer: Writer, last: Last) -> Option<Vec<u64>> {
        let covered: Vec<_> = self.outbox.open_up_to(writer, last.seq).collect();
        let is_proven = covered.last().is_none_or(|it| it.is_saved_by(Evidence::Reached(last)))
            && covered.iter().all(|it| it.fate == Fate::Open);
        is_proven.then(|| covered.iter().map(|edit| edit.ticket).collect())
    }

    pub(crate) fn save(&mut self, now_us: u64, tickets: impl IntoIterator<Item = u64>) {
        tickets.into_iter().for_each(|ticket| self.outbox.set_fate(ticket, Fate::Saved));
        // They may be out of sight until the reload that ends the parting.
        if self.parting == Parting::No {
            self.report_finished(now_us);
        }
    }

    /// Reports the edits whose turn has come. An unconfirmed one waits for the layout to be open.
    pub(crate) fn report_finished(&mut self, now_us: u64) {
        while self.outbox.edits().front().is_some_and(|edit| self.state.is_open() || edit.fate == Fate::Saved)
            && let Some(edit) = self.outbox.take_finished()
        {
            self.connection.iter_mut().for_each(|connection| connection.progress_us = now_us);
            if edit.ticket <= self.outbox.deposited_ticket {
                self.dialer.has_saved(now_us);
                continue;
            }
            if edit.fate == Fate::Unconfirmed || self.names_unconfirmed(&edit) {
                let span = edit.decode().span();
                self.unconfirmed.insert(span.start.with_part(0), (span, self.outbox.last_ticket()));
                edit.decode().definitions().for_each(|id| _ = self.own.forget(id));
                self.note_handed_back(edit.decode());
                self.events
                    .push_back(Event::Unconfirmed { ticket: edit.ticket, edit: Box::new(edit.decode()) });
                continue;
            }
            self.dialer.has_saved(now_us);
            self.keep_saved(now_us);
            let (Unsaved { ticket, writer, seq, .. }, is_elsewhere) = (edit, self.hears_elsewhere);
            self.events.push_back(Event::Saved { ticket, writer, seq, is_elsewhere, is_unseen: false });
        }
    }

    /// Whether an edit names what one makes that has been handed back.
    pub(crate) fn names_unconfirmed(&self, edit: &Unsaved) -> bool {
        let is_unconfirmed = |named: Id| {
            let maker = self.unconfirmed.get(&named.with_part(0));
            maker.is_some_and(|(span, last)| span.contains(&named) && edit.ticket <= *last)
        };
        !self.unconfirmed.is_empty() && edit.decode().names_any(is_unconfirmed)
    }

    fn reload_to_examine(&mut self, staleness: Staleness) -> Result<(), Failure> {
        if self.parting == Parting::Waiting {
            return Ok(());
        }
        Err(self.state.become_stale(staleness))
    }
}
