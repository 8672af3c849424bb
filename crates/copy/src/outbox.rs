//! The queue of unsaved edits, and the journal that mirrors it.
//!
//! Edits go through in order: made, stored (if there is a journal), sent, saved. The journal holds
//! every unsaved edit that has been sent, and may hold saved ones too; a server tells a later run
//! which those are.

use std::collections::VecDeque;

use bytes::Bytes;
use loft_layout::{Edit, Writer};
use loft_wire::{MAX_LIST_ITEMS, Vector, WINDOW_BYTES};

use crate::{Record, Store};

/// A journal is rewritten once it holds this much more than twice what is unsaved.
const JOURNAL_SLACK_BYTES: usize = 1 << 20;
/// What a record costs besides its edits, roughly.
const RECORD_OVERHEAD_BYTES: usize = 160;

#[derive(Debug)]
pub(crate) struct Unsaved {
    pub(crate) ticket: u64,
    pub(crate) writer: Writer,
    pub(crate) seq: u64,
    pub(crate) bytes: Bytes,
}

impl Unsaved {
    pub(crate) fn decode(&self) -> Edit {
        Edit::decode(&self.bytes).expect("an unsaved edit was authored or decoded by this copy")
    }
}

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    /// Tickets are consecutive, and end at `last_ticket`.
    queue: VecDeque<Unsaved>,
    bytes: usize,
    last_ticket: u64,
    sent_ticket: u64,
    in_flight_bytes: usize,
    /// The last edit made before the present connection caught up.
    backlog_ticket: Option<u64>,
    journal: Option<Journal>,
}

#[derive(Debug, Default)]
struct Journal {
    stored_ticket: u64,
    /// The last ticket of the change that the driver is making.
    storing: Option<u64>,
    bytes: usize,
}

impl Outbox {
    /// Starts with the edits that an earlier run left in the journal.
    pub(crate) fn new(journal: bool, restored: impl IntoIterator<Item = (Edit, Bytes)>) -> Self {
        let mut outbox = Outbox::default();
        for (edit, bytes) in restored {
            outbox.push(&edit, bytes);
        }
        // A restored journal counts as full, so it is rewritten as soon as any of it proves saved.
        let bytes = if outbox.queue.is_empty() { 0 } else { 2 * outbox.bytes + JOURNAL_SLACK_BYTES };
        let stored_ticket = outbox.last_ticket;
        outbox.journal = journal.then(|| Journal { stored_ticket, bytes, ..Journal::default() });
        outbox
    }

    pub(crate) fn push(&mut self, edit: &Edit, bytes: Bytes) -> u64 {
        self.last_ticket += 1;
        self.bytes += bytes.len();
        self.queue.push_back(Unsaved { ticket: self.last_ticket, writer: edit.writer, seq: edit.seq, bytes });
        self.last_ticket
    }

    pub(crate) fn edits(&self) -> &VecDeque<Unsaved> {
        &self.queue
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn in_flight_bytes(&self) -> usize {
        self.in_flight_bytes
    }

    pub(crate) fn last_ticket(&self) -> u64 {
        self.last_ticket
    }

    pub(crate) fn saved_ticket(&self) -> u64 {
        self.last_ticket - self.queue.len() as u64
    }

    /// The writers of the unsaved edits, oldest first.
    pub(crate) fn writers(&self) -> Vec<Writer> {
        let mut writers: Vec<Writer> = self.queue.iter().map(|edit| edit.writer).collect();
        writers.dedup();
        writers
    }

    /// Takes out `writer`'s edits up to `seq`, and any before them, which they depend on.
    pub(crate) fn take_saved(&mut self, writer: Writer, seq: u64) -> impl Iterator<Item = Unsaved> + '_ {
        let candidates = self.queue.iter().take_while(|edit| edit.writer != writer || edit.seq <= seq);
        let last = candidates.enumerate().filter(|(_, edit)| edit.writer == writer).last();
        let count = last.map_or(0, |(index, _)| index + 1);
        for edit in self.queue.range(..count) {
            self.bytes -= edit.bytes.len();
            if edit.ticket <= self.sent_ticket {
                self.in_flight_bytes -= edit.bytes.len();
            }
        }
        self.queue.drain(..count)
    }

    /// The edits to send now.
    pub(crate) fn take_sendable(&mut self) -> Vec<Bytes> {
        let stored_ticket = self.journal.as_ref().map_or(self.last_ticket, |journal| journal.stored_ticket);
        let unsent = self.queue.range(self.index_after(self.sent_ticket)..);
        let mut edits = Vec::new();
        for edit in unsent.take_while(|edit| edit.ticket <= stored_ticket).take(MAX_LIST_ITEMS) {
            if self.in_flight_bytes >= WINDOW_BYTES {
                break;
            }
            self.sent_ticket = edit.ticket;
            self.in_flight_bytes += edit.bytes.len();
            edits.push(edit.bytes.clone());
        }
        edits
    }

    /// A connection has caught up. All that is unsaved by now is a backlog, and no flood.
    pub(crate) fn connect(&mut self) {
        self.backlog_ticket = Some(self.last_ticket);
    }

    /// How many unsaved edits were made on the present connection.
    pub(crate) fn edits_ahead(&self) -> u64 {
        self.backlog_ticket.map_or(0, |backlog| self.last_ticket - backlog.max(self.saved_ticket()))
    }

    /// Everything unsaved is to be sent again.
    pub(crate) fn disconnect(&mut self) {
        self.backlog_ticket = None;
        self.sent_ticket = 0;
        self.in_flight_bytes = 0;
    }

    /// The next change to the journal, unless one is under way. With `tidy`, a journal that holds
    /// only saved edits is emptied, so that the next run need not ask a server about them.
    pub(crate) fn take_store(&mut self, tidy: bool, needs: impl FnOnce() -> Vector) -> Option<Store> {
        let journal = self.journal.as_ref().filter(|journal| journal.storing.is_none())?;
        let slack_bytes = if tidy && self.queue.is_empty() { 0 } else { JOURNAL_SLACK_BYTES };
        let rewrite = journal.bytes > 2 * self.bytes + slack_bytes;
        let first = if rewrite { 0 } else { self.index_after(journal.stored_ticket) };
        let edits: Vec<Bytes> = self.queue.range(first..).map(|edit| edit.bytes.clone()).collect();
        if edits.is_empty() && !rewrite {
            return None;
        }
        let kept_bytes = if rewrite { 0 } else { journal.bytes };
        let overhead_bytes = if edits.is_empty() { 0 } else { RECORD_OVERHEAD_BYTES };
        self.journal = Some(Journal {
            stored_ticket: journal.stored_ticket,
            storing: Some(self.last_ticket),
            bytes: kept_bytes + overhead_bytes + edits.iter().map(Bytes::len).sum::<usize>(),
        });
        let records = if edits.is_empty() { Vec::new() } else { vec![Record { needs: needs(), edits }] };
        Some(if rewrite { Store::Replace(records) } else { Store::Append(records) })
    }

    /// The change is durable. Returns the last ticket in the journal, if that has risen.
    pub(crate) fn stored(&mut self) -> Option<u64> {
        let journal = self.journal.as_mut()?;
        let ticket = journal.storing.take().filter(|&ticket| ticket > journal.stored_ticket)?;
        journal.stored_ticket = ticket;
        Some(ticket)
    }

    fn index_after(&self, ticket: u64) -> usize {
        ticket.saturating_sub(self.saved_ticket()) as usize
    }
}
