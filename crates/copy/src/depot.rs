//! Saving while no node can serve the copy: its site has no majority, or no server in reach has all that it has seen.
//!
//! The search for a node goes on. Beside it, the copy **deposits** its edits on one more connection, to any server that will
//! take them. They are then reported as saved. They stay in the outbox and the journal until a node shows them, and the copy
//! needs nothing more of a node for their sake. So it can go back to its own site, even if that is cut off.
//!
//! A **long backlog** is not sent twice. While a server takes its deposits the copy then dials no node, until that server says
//! that it has released most of them.

use loft_layout::{Layout, Trace, Writer};
use loft_wire::{CAN_SERVE, Dialled, Evidence, Last, NO_ROOM_FOR_DEPOSITS, ToCopy, ToServer, Vector};

use crate::connection::{Connection, Failure};
use crate::copy::joined;
use crate::outbox::{Fate, Unsaved};
use crate::twins::{Parting, trace_in};
use crate::wait::{Phase, time_to_save_us};
use crate::{Action, Dialer, Event, LocalCopy};

/// Saving at another site takes a round trip to it, and the node may have to try a second.
const ELSEWHERE_PATIENCE: u64 = 8;

/// A node that has not failed may take this long to begin a snapshot.
const LOADING_PATIENCE_US: u64 = 2_500_000;
/// After so long at another site, the copy tries its own again. Each connection's deposits are kept apart, so in a long outage
/// it waits for a quarter of that.
const AWAY_US: u64 = 30_000_000;
/// A copy with a long backlog has this long to find another server for its deposits, before it dials a node.
const QUIET_US: u64 = 3_000_000;
/// A node that has a deposit soon has it released. After so many pauses, the copy [parts](crate::twins) from its twin.
const MAX_REFUSED_SNAPSHOTS: u32 = 4;
pub(crate) const HIDES_DEPOSIT: &str =
    "the server has a clone's edit in place of one that this copy has saved";

#[derive(Clone)]
pub(crate) struct Depot {
    pub(crate) dialer: Dialer,
    pub(crate) connection: Option<Connection>,
    /// The last edit that it has been sent, and the size of those that await an answer.
    sent_ticket: u64,
    in_flight_bytes: usize,
}

/// What the copy knows of its deposits, for when it meets a twin.
#[derive(Clone, Default)]
pub(crate) struct Receipts {
    within: Vector,
    /// What the next node must have. No edit rests on it, so it is in no journal.
    pub(crate) awaited: Vector,
    refused_snapshots: u32,
    /// No node is dialled before this.
    quiet_until_us: u64,
    /// Whether the last server to answer had no room.
    pub(crate) has_no_room: bool,
}

impl Connection {
    fn has_saved(&self, edit: &Unsaved) -> bool {
        self.own.writers.iter().any(|&(writer, last)| writer == edit.writer && edit.seq <= last.seq)
    }
}

impl LocalCopy {
    /// Whether a server takes its deposits.
    pub fn is_depositing(&self) -> bool {
        self.depot.iter().flat_map(|it| &it.connection).any(|it| it.phase == Phase::Live)
    }

    /// When a node may next be dialled.
    pub(crate) fn redial_us(&self) -> u64 {
        self.dialer.retry_us.max(self.receipts.quiet_until_us)
    }

    /// Which of a twin's edits, or of those on trial, can be saved is known only from a node's layout. A node that is
    /// sending something large serves the copy, so none would take a deposit.
    fn may_deposit(&self) -> bool {
        (self.dialer.is_failing() || self.connection.as_ref().is_none_or(|it| it.phase != Phase::Live))
            && (self.is_depositing() || !self.connection.as_ref().is_some_and(Connection::is_busy))
            && self.dialer.has_servers()
            && self.is_online()
            && self.state.is_open()
            && self.parting == Parting::No
            && !self.trial.is_on()
    }

    /// When to begin. An ordinary change of node is quicker.
    fn deposits_due_us(&self) -> Option<u64> {
        let wait_us = 2 * self.config.stall_us + time_to_save_us(self.outbox.bytes());
        let hopeful = self.connection.as_ref().filter(|_| !self.dialer.is_failing());
        let stalled_us = hopeful.map_or(0, |it| it.progress_us + LOADING_PATIENCE_US);
        self.holdup.since_us.map(|since_us| stalled_us.max(since_us + wait_us))
    }

    fn depot_deadline_us(&self) -> Option<u64> {
        let Depot { dialer, connection: Some(connection), in_flight_bytes, .. } = self.depot.as_ref()? else {
            return None;
        };
        let patience = dialer.patience().max(if self.is_depositing() { ELSEWHERE_PATIENCE } else { 1 });
        let wait = connection.wait(*in_flight_bytes, dialer.slowness());
        Some(wait.deadline(self.config.silence_us, self.config.stall_us, patience).0)
    }

    pub(crate) fn depot_timer(&self) -> Option<u64> {
        match &self.depot {
            Some(Depot { dialer, .. }) => {
                Some(self.depot_deadline_us().map_or(dialer.retry_us, |it| dialer.timer(it)))
            }
            None => self.deposits_due_us().filter(|_| self.may_deposit()),
        }
    }

    /// Gives up on a server that is overdue.
    pub(crate) fn expire_depot(&mut self, now_us: u64) {
        if let Some((deadline_us, depot)) = self.depot_deadline_us().zip(self.depot.as_mut())
            && depot.dialer.expire(now_us, deadline_us)
        {
            depot.connection.iter_mut().for_each(|it| it.own.failure = Some("it is overdue".into()));
            self.tend_depot(now_us);
        }
    }

    pub(crate) fn close_depot(&mut self) {
        self.actions
            .extend(self.depot.take().and_then(|it| it.connection).map(|it| Action::Close { link: it.link }));
    }

    pub(crate) fn tend_depot(&mut self, now_us: u64) {
        if !self.may_deposit() {
            (self.receipts.quiet_until_us, self.receipts.has_no_room) = (0, false);
            return self.close_depot();
        }
        let first_us = self.outbox.edits().front().map_or(u64::MAX, Unsaved::time_us);
        let away_us = AWAY_US.max(self.server_time(now_us).saturating_sub(first_us) / 4);
        let mut connections = self.depot.iter().flat_map(|it| &it.connection);
        if self.unsaved() == 0
            && connections
                .any(|it| self.dialer.is_at_another_site(it.node) && now_us > it.dialled_us + away_us)
        {
            self.close_depot();
        }
        // One that has no edits finds out too, so that it is called stranded only if it could not save.
        let is_due = self.stranding.is_some() || self.deposits_due_us().is_some_and(|it| now_us >= it);
        let begin = || {
            let dialer = self.dialer.for_deposits(&mut self.random);
            Depot { dialer, connection: None, sent_ticket: 0, in_flight_bytes: 0 }
        };
        let Some(mut depot) = self.depot.take().or_else(|| is_due.then(begin)) else { return };
        if let Some(mut connection) = depot.connection.take() {
            if self.hear_depot(now_us, &mut connection).is_ok() {
                self.deposit(now_us, &mut depot, &mut connection);
                let backlog = self.outbox.deposited_ticket.saturating_sub(self.outbox.saved_ticket());
                if connection.phase == Phase::Live && backlog > self.config.long_backlog_edits as u64 {
                    self.receipts.quiet_until_us = now_us + QUIET_US;
                }
                depot.connection = Some(connection);
            } else {
                self.note_refused_deposits(now_us, &connection);
                self.actions.push_back(Action::Close { link: connection.link });
                depot.dialer.widen(&mut self.random);
                depot.dialer.fail(now_us, &mut self.random);
                depot.dialer.note_refusal(connection.own.failure.is_some_and(|it| it.permanent));
            }
        }
        if depot.connection.is_none() && now_us >= depot.dialer.retry_us {
            let connection = Some(self.dial_for(now_us, depot.dialer.server(), Dialled::Depositing));
            depot = Depot { connection, sent_ticket: 0, in_flight_bytes: 0, ..depot };
        }
        self.depot = Some(depot);
    }

    fn note_refused_deposits(&mut self, now_us: u64, connection: &Connection) {
        match connection.own.failure.as_ref().map(|it| it.cause.as_str()) {
            Some(NO_ROOM_FOR_DEPOSITS) => self.receipts.has_no_room = true,
            Some(CAN_SERVE) => {
                (self.receipts.quiet_until_us, self.receipts.has_no_room) = (0, false);
                if connection.phase == Phase::Live {
                    self.dialer.hurry(now_us);
                }
            }
            _ => {}
        }
    }

    /// An error ends only this connection.
    fn hear_depot(&mut self, now_us: u64, connection: &mut Connection) -> Result<(), Failure> {
        let mut messages = Vec::new();
        connection.take_messages(&mut messages);
        for message in messages {
            if let ToCopy::Early { .. } = message {
                self.holdup.note(crate::early::CAUSE, true);
            }
            let ToCopy::Deposited { lasts, within, by_proxy, is_unseen } = message else { continue };
            for (writer, last) in lasts {
                self.note_deposited(connection, Writer::from_random(writer), last)?;
            }
            (connection.phase, connection.progress_us) = (Phase::Live, now_us);
            self.receipts.within.join(&within);
            self.receipts.has_no_room = false;
            let is_elsewhere = by_proxy || self.dialer.is_at_another_site(connection.node);
            self.report_deposited(connection, is_elsewhere, is_unseen);
        }
        let outdated = (!connection.names(self.writer)).then(|| "the copy has a new writer".into());
        connection.own.failure.clone().or(outdated).map_or(Ok(()), Err)
    }

    fn note_deposited(&self, connection: &mut Connection, writer: Writer, last: Last) -> Result<(), Failure> {
        let checked_ticket = if connection.phase == Phase::Live { self.outbox.deposited_ticket } else { 0 };
        let own = self
            .outbox
            .after(checked_ticket)
            .filter(|it| it.writer == writer)
            .take_while(|it| it.seq <= last.seq);
        if own.last().map_or(writer == self.writer && last.seq > self.last_seq, |it| {
            !it.is_saved_by(Evidence::Reached(last))
        }) {
            return Err("the server has other edits of this client's writer".into());
        }
        connection.own.writers.iter_mut().filter(|it| it.0 == writer).for_each(|it| it.1 = last);
        Ok(())
    }

    fn report_deposited(&mut self, connection: &Connection, is_elsewhere: bool, is_unseen: bool) {
        let is_saved = |it: &&Unsaved| self.is_sound(it) && connection.has_saved(it);
        let saved = self.outbox.unreported().take_while(is_saved);
        for (ticket, writer, seq) in Vec::from_iter(saved.map(|it| (it.ticket, it.writer, it.seq))) {
            self.outbox.deposited_ticket = ticket;
            self.events.push_back(Event::Saved { ticket, writer, seq, is_elsewhere, is_unseen });
        }
    }

    /// Fails if a layout may have a twin's edit in place of a deposited one. The copy then keeps its own, and awaits its deposits.
    pub(crate) fn check_deposits_in(
        &mut self,
        layout: &Layout,
        writers: &[(Writer, Last)],
    ) -> Result<(), Failure> {
        if self.receipts.refused_snapshots < MAX_REFUSED_SNAPSHOTS && self.would_hide_deposit(layout, writers)
        {
            self.receipts.refused_snapshots += 1;
            self.receipts.awaited.join(&self.receipts.within);
            return Err(HIDES_DEPOSIT.into());
        }
        self.receipts.refused_snapshots = 0;
        Ok(())
    }

    fn would_hide_deposit(&self, layout: &Layout, writers: &[(Writer, Last)]) -> bool {
        writers.iter().any(|&(writer, last)| {
            let covered = || self.outbox.open_up_to(writer, last.seq);
            let mut deposited = covered().take_while(|it| it.ticket <= self.outbox.deposited_ticket);
            let may_have_twin = covered().last().is_some_and(|it| !it.is_saved_by(Evidence::Reached(last)))
                || covered().any(|it| it.fate == Fate::Displaced || it.clashes_with(last));
            may_have_twin
                && deposited.any(|it| !matches!(trace_in(layout, it), Trace::Found | Trace::Outranked))
        })
    }

    /// Fails if the edit of this time is deposited. A node that will not take it is then left, and the edit is kept.
    pub(crate) fn check_not_deposited(&self, time_us: u64, cause: &str) -> Result<(), Failure> {
        if self.is_deposited(time_us) { Err(cause.into()) } else { Ok(()) }
    }

    pub(crate) fn is_deposited(&self, time_us: u64) -> bool {
        let last_ticket = self.outbox.deposited_ticket;
        last_ticket > self.outbox.saved_ticket() && time_us <= self.outbox.get(last_ticket).time_us()
    }

    /// Whether nothing is known that could have an edit handed back.
    fn is_sound(&self, edit: &Unsaved) -> bool {
        matches!(edit.fate, Fate::Open | Fate::Saved) && !self.names_unconfirmed(edit)
    }

    /// Were its first loads lost, the rest would show without them.
    fn has_begun_import_elsewhere(&self, writer: loft_layout::Writer) -> bool {
        let is_after_curtain = |first: &Unsaved| {
            let time_us = loft_layout::Edit::decode(&first.bytes).ok().map(|it| it.time);
            time_us > self.layout.curtain_of(writer).map(|it| it.id.time())
        };
        self.layout.is_behind_curtain(writer)
            && self.outbox.edits().iter().find(|it| it.writer == writer).is_some_and(is_after_curtain)
    }

    /// Sends the next edits, once the last are answered. Those that another server has taken go again if this one does not
    /// know of them, so that no deposit is released without the edits before it.
    fn deposit(&mut self, now_us: u64, depot: &mut Depot, connection: &mut Connection) {
        let is_lacking = |edit: &Unsaved| !connection.has_saved(edit);
        let last_sent = self.outbox.after(depot.sent_ticket.saturating_sub(1)).next();
        if connection.phase != Phase::Live
            || last_sent.is_some_and(|it| it.ticket == depot.sent_ticket && is_lacking(it))
        {
            return;
        }
        let mut edits = Vec::new();
        depot.in_flight_bytes = 0;
        let is_ready = |it: &&Unsaved| {
            it.ticket <= self.outbox.stored_ticket()
                && self.is_sound(it)
                && !self.has_begun_import_elsewhere(it.writer)
        };
        for edit in self.outbox.after(depot.sent_ticket).take_while(is_ready) {
            if depot.in_flight_bytes >= loft_wire::WINDOW_BYTES {
                break;
            }
            depot.sent_ticket = edit.ticket;
            if is_lacking(edit) {
                depot.in_flight_bytes += edit.bytes.len();
                edits.push(edit.bytes.clone());
            }
        }
        depot.dialer.succeed(now_us);
        connection.progress_us = now_us;
        if !edits.is_empty() {
            let messages = [ToServer::After(joined(&self.vector, &self.needs)), ToServer::Edits(edits)];
            self.actions.extend(messages.iter().flat_map(|it| connection.sends(it)));
        }
    }
}
