//! The queue of unsaved edits, and the journal that mirrors it.
//!
//! Edits go through in order: made, stored (if there is a journal), sent, saved. The journal holds
//! every unsaved edit that has been sent, and may hold saved ones too; a later run [finds out](crate::twins)
//! which those are. Each edit's fate is known by itself, and they leave the queue in order.
//!
//! A copy that [sends unstored edits](crate::Config::send_unstored) never stores one that is saved first. Its journal
//! may then skip edits, but only saved ones, which the next record needs. The servers may also be ahead of it, so an edit says
//! if the journal may end with the one before, and nodes keep the prints of two such.
//!
//! An unconfirmed edit stays in the journal as long as any that may name what it makes. A later run that had only
//! those would take them as saved, though they did nothing.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use loft_authoring::{Share, weight_of_edit};
use loft_layout::{DecodeError, Edit, Writer};
use loft_wire::{Last, MAX_LIST_ITEMS, Sent, Vector, WINDOW_BYTES, uncounted_bytes};

use crate::{Record, Store};

/// A journal is rewritten once it holds this much more than twice what is unsaved.
const JOURNAL_SLACK_BYTES: usize = 1 << 20;
/// What a record costs besides its edits, roughly.
const RECORD_OVERHEAD_BYTES: usize = 160;

#[derive(Clone, Debug)]
pub(crate) struct Unsaved {
    pub(crate) ticket: u64,
    pub(crate) writer: Writer,
    pub(crate) seq: u64,
    pub(crate) bytes: Bytes,
    /// The form in which an earlier release stored it, and may have saved it, if nodes no longer take that.
    old_bytes: Option<Bytes>,
    weight: u32,
    pub(crate) fate: Fate,
    /// An earlier run made it.
    pub(crate) is_restored: bool,
}

/// What is known of an edit in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Open,
    /// The feed has brought a twin's edit with its number.
    Displaced,
    /// It waits only for those before it.
    Saved,
    /// It may have been saved long ago, or cannot be. It is neither sent nor reported as saved.
    Unconfirmed,
}

impl Unsaved {
    /// It has no ticket until it is queued.
    fn new(edit: &Edit, bytes: Bytes) -> Self {
        let (writer, seq, weight) = (edit.writer, edit.seq, weight_of_edit(edit) as u32);
        Unsaved {
            ticket: 0,
            writer,
            seq,
            bytes,
            old_bytes: None,
            weight,
            fate: Fate::Open,
            is_restored: false,
        }
    }

    /// Reads an edit from a journal.
    pub(crate) fn restored(stored: Bytes) -> Result<(Edit, Self), DecodeError> {
        let (edit, bytes, old_bytes) = match Edit::decode_new(&stored) {
            Ok(edit) => (edit, stored, None),
            Err(_) => {
                let edit = Edit::decode(&stored)?;
                let bytes = edit.encode().into();
                (edit, bytes, Some(stored))
            }
        };
        let unsaved = Unsaved { old_bytes, is_restored: true, ..Unsaved::new(&edit, bytes) };
        Ok((edit, unsaved))
    }

    /// The encodings that a server may have of it.
    pub(crate) fn forms(&self) -> impl Iterator<Item = &Bytes> {
        self.old_bytes.iter().chain([&self.bytes])
    }

    /// The one that goes in the journal, from which a later run can work out the other.
    fn stored(&self) -> &Bytes {
        self.old_bytes.as_ref().unwrap_or(&self.bytes)
    }

    /// Whether it has yet to be delivered.
    pub(crate) fn is_open(&self) -> bool {
        matches!(self.fate, Fate::Open | Fate::Displaced)
    }

    pub(crate) fn time_us(&self) -> u64 {
        Edit::heading(&self.bytes).map_or(0, |(.., time_us)| time_us)
    }

    pub(crate) fn clashes_with(&self, last: Last) -> bool {
        self.forms().all(|bytes| Sent { seq: self.seq, time_us: self.time_us(), bytes }.clashes_with(last))
    }

    pub(crate) fn decode(&self) -> Edit {
        Edit::decode(&self.bytes).expect("an unsaved edit was authored or decoded by this copy")
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Outbox {
    /// Tickets are consecutive, and end at `last_ticket`.
    queue: VecDeque<Unsaved>,
    bytes: usize,
    last_ticket: u64,
    sent_ticket: u64,
    /// The last edit that was reported as saved since it is [deposited](crate::depot).
    pub(crate) deposited_ticket: u64,
    /// The last edit that the second connection has been sent.
    spare_ticket: u64,
    in_flight_bytes: usize,
    /// How many of those are [uncounted](uncounted_bytes).
    uncounted_bytes: usize,
    /// The last edit made before the present connection caught up.
    backlog_ticket: Option<u64>,
    /// It paces the edits up to that one. Those that somebody is making now wait only behind them.
    pub(crate) share: Share,
    /// Unconfirmed edits that have left the queue, each with the last ticket that may name what it makes.
    handed_back: VecDeque<(u64, Bytes)>,
    /// Restored edits that are [out of the queue](crate::aside).
    aside: Option<Record>,
    /// The last ticket of those that have been taken up again, and what they rested on. The journal keeps that until they
    /// have left it, so that a later run would put them on trial too.
    taken_up: Option<(u64, Vector)>,
    journal: Option<Journal>,
    ends: Ends,
}

/// What nodes have been told of the edits that the journal may end with.
#[derive(Clone, Debug, Default)]
struct Ends {
    /// The last edit that this run has made, and the last that a change has made durable.
    made_ticket: u64,
    durable_ticket: u64,
    /// The last that they were told of, and its slot.
    told_ticket: u64,
    slot: usize,
}

#[derive(Clone, Debug, Default)]
struct Journal {
    stored_ticket: u64,
    /// The last ticket of the change that the driver is making.
    storing: Option<u64>,
    /// It holds edits that have since been given new tickets, and would have them twice if those were appended.
    is_outdated: bool,
    bytes: usize,
}

impl Outbox {
    /// Starts with the edits that an earlier run left in the journal.
    pub(crate) fn new(journal: bool, restored: impl IntoIterator<Item = Unsaved>) -> Self {
        let mut outbox = Outbox::default();
        restored.into_iter().for_each(|edit| _ = outbox.queue(edit));
        // A restored journal counts as full, so it is rewritten as soon as any of it proves saved.
        let bytes = if outbox.queue.is_empty() { 0 } else { 2 * outbox.bytes + JOURNAL_SLACK_BYTES };
        let stored_ticket = outbox.last_ticket;
        outbox.journal = journal.then(|| Journal { stored_ticket, bytes, ..Journal::default() });
        outbox
    }

    pub(crate) fn push(&mut self, edit: &Edit, bytes: Bytes) -> u64 {
        self.ends.made_ticket = self.queue(Unsaved::new(edit, bytes));
        self.ends.made_ticket
    }

    fn queue(&mut self, edit: Unsaved) -> u64 {
        self.last_ticket += 1;
        self.bytes += edit.bytes.len();
        self.queue.push_back(Unsaved { ticket: self.last_ticket, ..edit });
        self.last_ticket
    }

    /// Takes the first so many out of a queue that has only restored edits, and starts the tickets again.
    pub(crate) fn set_aside(&mut self, needs: Vector, count: usize) {
        let mut aside = self.aside.take().unwrap_or(Record { needs: Vector::default(), edits: Vec::new() });
        aside.needs.join(&needs);
        aside.edits.extend(self.queue.drain(..count).map(|edit| edit.stored().clone()));
        let left = std::mem::take(&mut self.queue);
        let stored_ticket = left.len() as u64;
        let journal = self.journal.take().map(|journal| Journal { stored_ticket, ..journal });
        *self = Outbox { aside: Some(aside), journal, ..Outbox::default() };
        left.into_iter().for_each(|edit| _ = self.queue(edit));
    }

    pub(crate) fn aside(&self) -> &[Bytes] {
        self.aside.as_ref().map_or(&[], |aside| &aside.edits)
    }

    /// Queues the edits that were set aside, and returns them.
    pub(crate) fn take_up_aside(&mut self) -> Vec<Edit> {
        let Record { needs, edits } = self.aside.take().expect("edits have been set aside");
        let take_up = |bytes: Bytes| {
            let (edit, unsaved) = Unsaved::restored(bytes).expect("it was decoded when it was restored");
            self.queue(unsaved);
            edit
        };
        let edits = edits.into_iter().map(take_up).collect();
        self.journal.iter_mut().for_each(|journal| journal.is_outdated = true);
        self.taken_up = Some((self.last_ticket, needs));
        edits
    }

    /// What the edits that are aside rest on.
    pub(crate) fn aside_needs(&self) -> Option<&Vector> {
        self.aside.as_ref().map(|aside| &aside.needs)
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

    /// The last edit that has been reported.
    pub(crate) fn reported_ticket(&self) -> u64 {
        self.saved_ticket().max(self.deposited_ticket)
    }

    pub(crate) fn unreported(&self) -> impl ExactSizeIterator<Item = &Unsaved> {
        self.after(self.deposited_ticket)
    }

    pub(crate) fn after(&self, ticket: u64) -> impl ExactSizeIterator<Item = &Unsaved> {
        self.queue.range(self.index_after(ticket)..)
    }

    /// The last edit that does not wait for the journal.
    pub(crate) fn stored_ticket(&self) -> u64 {
        self.journal.as_ref().map_or(self.last_ticket, |journal| journal.stored_ticket)
    }

    /// If the journal may come to end with the last edit made: where nodes are to keep that one's print. The other slot has
    /// the end that is durable. No third is needed, since each change takes all that is unstored, and waits for the one before.
    pub(crate) fn take_journal_slot(&mut self) -> Option<usize> {
        let (journal, ends) = (self.journal.as_ref()?, &mut self.ends);
        (journal.storing.unwrap_or(journal.stored_ticket) >= ends.made_ticket).then(|| {
            ends.slot ^= usize::from(ends.durable_ticket >= ends.told_ticket);
            ends.told_ticket = ends.made_ticket;
            ends.slot
        })
    }

    /// The writers of the unsaved edits, oldest first.
    pub(crate) fn writers(&self) -> Vec<Writer> {
        let (mut writers, mut seen): (Vec<Writer>, _) =
            (self.queue.iter().map(|edit| edit.writer).collect(), BTreeSet::new());
        writers.dedup();
        writers.retain(|&writer| seen.insert(writer));
        writers
    }

    /// The number of a writer's last edit, if this run made that and it is still here.
    pub(crate) fn last_made(&self, writer: Writer) -> Option<u64> {
        self.queue.iter().rfind(|edit| !edit.is_restored && edit.writer == writer).map(|edit| edit.seq)
    }

    /// The highest number that is missing between two of a writer's edits, or 0.
    pub(crate) fn last_skipped(&self, writer: Writer) -> u64 {
        let seqs = self.queue.iter().filter(|edit| edit.writer == writer).map(|edit| edit.seq);
        let gaps = seqs.clone().zip(seqs.skip(1)).filter(|&(seq, next)| next > seq + 1);
        gaps.map(|(_, next)| next - 1).max().unwrap_or(0)
    }

    pub(crate) fn get(&self, ticket: u64) -> &Unsaved {
        &self.queue[self.index_after(ticket - 1)]
    }

    pub(crate) fn set_fate(&mut self, ticket: u64, fate: Fate) {
        let index = self.index_after(ticket - 1);
        self.queue[index].fate = fate;
    }

    /// A writer's edits that have yet to be delivered, up to a number.
    pub(crate) fn open_up_to(&self, writer: Writer, seq: u64) -> impl Iterator<Item = &Unsaved> {
        let own = self.queue.iter().filter(move |edit| edit.writer == writer);
        own.take_while(move |edit| edit.seq <= seq).filter(|edit| edit.is_open())
    }

    /// The edits that this connection has sent, and that have yet to be delivered.
    pub(crate) fn in_flight(&self) -> impl Iterator<Item = &Unsaved> {
        self.queue.range(..self.index_after(self.sent_ticket)).filter(|edit| edit.is_open())
    }

    /// Takes out the first edit, unless it has yet to be delivered.
    pub(crate) fn take_finished(&mut self) -> Option<Unsaved> {
        let edit = self.queue.pop_front_if(|edit| !edit.is_open())?;
        self.bytes -= edit.bytes.len();
        if edit.ticket <= self.sent_ticket {
            self.in_flight_bytes -= edit.bytes.len();
            self.uncounted_bytes -= uncounted_bytes(&edit.bytes);
        }
        if edit.fate == Fate::Unconfirmed {
            self.handed_back.push_back((self.last_ticket, edit.stored().clone()));
        }
        while self.handed_back.pop_front_if(|(last, _)| *last <= edit.ticket).is_some() {}
        self.taken_up.take_if(|(last, _)| *last <= edit.ticket && self.handed_back.is_empty());
        Some(edit)
    }

    /// The edits to send now.
    pub(crate) fn take_sendable(&mut self, now_us: u64, send_unstored: bool) -> Vec<Bytes> {
        let last_ticket = if send_unstored { self.last_ticket } else { self.stored_ticket() };
        let unsent = self.queue.range(self.index_after(self.sent_ticket)..);
        let mut edits = Vec::new();
        for edit in unsent.take_while(|edit| edit.ticket <= last_ticket).take(MAX_LIST_ITEMS) {
            let is_backlog = edit.is_open() && Some(edit.ticket) <= self.backlog_ticket;
            if self.in_flight_bytes - self.uncounted_bytes >= WINDOW_BYTES
                || is_backlog && !self.share.take(now_us, edit.weight as usize)
            {
                break;
            }
            self.sent_ticket = edit.ticket;
            self.in_flight_bytes += edit.bytes.len();
            self.uncounted_bytes += uncounted_bytes(&edit.bytes);
            edits.extend(edit.is_open().then(|| edit.bytes.clone()));
        }
        edits
    }

    /// The edits that have been sent on the first connection, and not on the second.
    pub(crate) fn take_spares(&mut self) -> Vec<Bytes> {
        let from = self.index_after(self.spare_ticket);
        self.spare_ticket = self.sent_ticket;
        let spares = self.queue.range(from..self.index_after(self.sent_ticket));
        spares.filter(|edit| edit.is_open()).map(|edit| edit.bytes.clone()).collect()
    }

    pub(crate) fn rewind_spares(&mut self) {
        self.spare_ticket = 0;
    }

    /// Everything unsaved is to be sent again.
    pub(crate) fn rewind(&mut self) {
        (self.sent_ticket, self.spare_ticket, self.in_flight_bytes, self.uncounted_bytes) = (0, 0, 0, 0);
    }

    /// A connection has caught up. All that is unsaved by now is a backlog, and no flood.
    pub(crate) fn connect(&mut self) {
        self.backlog_ticket = Some(self.last_ticket);
    }

    /// How many unsaved edits were made on the present connection.
    pub(crate) fn edits_ahead(&self) -> u64 {
        self.backlog_ticket.map_or(0, |backlog| self.last_ticket - backlog.max(self.saved_ticket()))
    }

    pub(crate) fn disconnect(&mut self) {
        self.backlog_ticket = None;
        self.rewind();
    }

    /// The next change to the journal, unless one is under way. With `tidy`, a journal that holds
    /// only saved edits is emptied, so that the next run need not ask a server about them.
    pub(crate) fn take_store(&mut self, tidy: bool, needs: impl FnOnce() -> Vector) -> Option<Store> {
        let journal = self.journal.as_ref().filter(|journal| journal.storing.is_none())?;
        let slack_bytes =
            if tidy && self.queue.is_empty() && self.aside.is_none() { 0 } else { JOURNAL_SLACK_BYTES };
        let handed_back = self.handed_back.iter().map(|(_, bytes)| bytes);
        let needed_bytes = self.bytes + handed_back.chain(self.aside()).map(Bytes::len).sum::<usize>();
        let rewrite = journal.is_outdated || journal.bytes > 2 * needed_bytes + slack_bytes;
        let unstored = || self.after(journal.stored_ticket).map(Unsaved::stored);
        if unstored().len() == 0 && !rewrite {
            return None;
        }
        let kept_bytes = if rewrite { 0 } else { journal.bytes };
        let mut records =
            if rewrite { self.records(needs()) } else { vec![self.record(needs(), unstored())] };
        records.pop_if(|it| it.edits.is_empty());
        let size_bytes = |it: &Record| RECORD_OVERHEAD_BYTES + it.edits.iter().map(Bytes::len).sum::<usize>();
        self.journal = Some(Journal {
            stored_ticket: journal.stored_ticket,
            storing: Some(self.last_ticket),
            is_outdated: false,
            bytes: kept_bytes + records.iter().map(size_bytes).sum::<usize>(),
        });
        Some(if rewrite { Store::Replace(records) } else { Store::Append(records) })
    }

    /// What a journal would hold if it were rewritten now. The last record may have no edits.
    pub(crate) fn records(&self, needs: Vector) -> Vec<Record> {
        let handed_back = self.handed_back.iter().map(|(_, bytes)| bytes);
        let newest = self.record(needs, handed_back.chain(self.queue.iter().map(Unsaved::stored)));
        self.aside.iter().cloned().chain([newest]).collect()
    }

    fn record<'a>(&self, mut needs: Vector, edits: impl Iterator<Item = &'a Bytes>) -> Record {
        self.taken_up.iter().for_each(|(_, rested_on)| needs.join(rested_on));
        Record { needs, edits: edits.cloned().collect() }
    }

    /// The change has ended. Returns the last ticket in the journal, if that has risen.
    pub(crate) fn stored(&mut self, is_durable: bool) -> Option<u64> {
        let journal = self.journal.as_mut()?;
        self.ends.durable_ticket = journal.storing.filter(|_| is_durable).unwrap_or(self.ends.durable_ticket);
        let ticket = journal.storing.take().filter(|&ticket| ticket > journal.stored_ticket)?;
        journal.stored_ticket = ticket;
        Some(ticket)
    }

    pub(crate) fn assert_invariants(&self, is_live: bool) {
        let ends = self.queue.front().zip(self.queue.back()).map(|(first, last)| (first.ticket, last.ticket));
        assert!(
            ends.is_none_or(|it| it == (self.saved_ticket() + 1, self.last_ticket)),
            "tickets have a gap"
        );
        assert!(self.spare_ticket <= self.sent_ticket && self.sent_ticket <= self.last_ticket);
        assert!(self.journal.iter().all(|journal| journal.stored_ticket <= self.last_ticket));
        assert!(self.in_flight_bytes <= self.bytes && (self.bytes == 0) == self.queue.is_empty());
        assert_eq!(self.in_flight_bytes == 0, self.sent_ticket <= self.saved_ticket());
        assert!(is_live || self.sent_ticket == 0, "edits are in flight without a live connection");
    }

    fn index_after(&self, ticket: u64) -> usize {
        ticket.saturating_sub(self.saved_ticket()) as usize
    }
}
