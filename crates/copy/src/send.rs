//! Opening and ending connections, and sending on them.
//!
//! Nothing but the hello is sent until the copy has caught up. All that is unsaved is then sent again.

use loft_layout::Writer;
use loft_wire::{Dialled, Hello, LACKS_EDITS, MAX_HELLO_WRITERS, ToServer, Vector};

use crate::connection::{Connection, Dialogue, Failure};
use crate::copy::joined;
use crate::twins::{PARTING_SYNC, Parting};
use crate::wait::Phase;
use crate::{Action, Event, Link, LocalCopy};

/// Any server would welcome a copy whose edits it must refuse, so failing over is no way to slow down.
const REFUSED_PAUSE_US: u64 = 5_000_000;

impl LocalCopy {
    pub(crate) fn deadline(&self) -> Option<(u64, &'static str)> {
        let connection = self.connection.as_ref()?;
        let patience = connection.patience(self.second.as_ref(), &self.dialer);
        let (limits, in_flight_bytes) = ((patience, self.dialer.slowness()), self.outbox.in_flight_bytes());
        let deadline = connection.deadline(&self.config, limits, &self.state, in_flight_bytes);
        // A node that has answered needs no allowance for distance or a snapshot, and another may have what it lacks.
        let answered_us = connection.own.answered_us.filter(|_| connection.phase == Phase::Greeting);
        let lacking_us = answered_us
            .filter(|_| self.wanted_of_node() != Vector::default() || self.offered().is_some())
            .map(|since_us| since_us + self.config.stall_us * self.dialer.earned_patience());
        Some(lacking_us.map_or(deadline, |at_us| deadline.min((at_us, LACKS_EDITS))))
    }

    /// What a node must have beyond the layout's vector, to serve the copy.
    fn wanted_of_node(&self) -> Vector {
        joined(&self.needs, &self.receipts.awaited)
    }

    pub(crate) fn dial(&mut self, now_us: u64, server: usize, is_second: bool) -> Connection {
        let purpose = match (is_second, self.state.is_open()) {
            (true, _) => Dialled::Second,
            (false, true) => Dialled::Returning,
            (false, false) => Dialled::Opening,
        };
        self.dial_for(now_us, server, purpose)
    }

    pub(crate) fn dial_for(&mut self, now_us: u64, server: usize, purpose: Dialled) -> Connection {
        let mut writers = self.outbox.writers();
        writers.retain(|&writer| writer != self.writer);
        writers.truncate(MAX_HELLO_WRITERS - 1);
        writers.push(self.writer);
        let definers = self.own.definers();
        // A node shows it no layout that may lack what these have saved.
        let earlier = self.own.writers().filter(|it| !definers.contains(it));
        let own = definers.iter().copied().chain(earlier).filter(|it| !writers.contains(it));
        let makers = self
            .trial
            .makers()
            .chain(own)
            .chain(self.insisted_on().iter().copied().filter(|it| !writers.contains(it)));
        let (have, needs) = if self.state.is_following() {
            (Some(self.vector.clone()), self.wanted_of_node())
        } else {
            (self.offered().cloned(), joined(&self.vector, &self.wanted_of_node()))
        };
        let hello = Hello {
            secret: self.config.secret.clone(),
            layout: self.config.layout.clone(),
            writers: writers.iter().map(|writer| writer.get()).collect(),
            makers: makers.map(Writer::get).take(MAX_HELLO_WRITERS).collect(),
            permit: None,
            level: loft_wire::Level::own(),
            have,
            needs,
            purpose,
        };
        self.links += 1;
        let link = Link(self.links);
        self.actions.push_back(Action::Connect { link, server, hello: hello.encode() });
        let dialogue = Dialogue::new(&writers, self.offered().is_some());
        Connection::new(link, server, now_us, self.server_time(now_us), dialogue)
    }

    /// The last part of [`advance`](Self::advance) alone: own edits go out, and what has arrived stays queued.
    pub fn send(&mut self, now_us: u64) {
        self.sync_for_held();
        let Some(connection) = &mut self.connection else { return };
        if connection.phase != Phase::Live {
            return;
        }
        if self.outbox.edits().is_empty() {
            self.dialer.succeed(now_us);
        }
        if self.outbox.in_flight_bytes() == 0 {
            connection.progress_us = now_us;
        }
        if self.parting == Parting::Waiting {
            if !std::mem::replace(&mut connection.own.has_asked_to_part, true) {
                self.actions.extend(connection.sends(&ToServer::Sync { id: PARTING_SYNC }));
            }
            return;
        }
        let edits = self.outbox.take_sendable(now_us, self.config.send_unstored);
        self.actions.extend(connection.sends_edits(edits, &self.needs));
        self.actions.extend(self.inbox.follow(connection.link).iter().flat_map(|it| connection.sends(it)));
        let sync = self.syncs.take_due(self.outbox.saved_ticket()).map(|id| ToServer::Sync { id });
        self.actions.extend(sync.iter().flat_map(|sync| connection.sends(sync)));
        self.send_spares();
    }

    /// The first connection has ended. The second takes its place if it can.
    pub(crate) fn lose_first(&mut self, now_us: u64, failure: Failure) {
        if failure.permanent || !self.has_live_second(now_us) || self.parting != Parting::No {
            return self.fail_over(now_us, failure);
        }
        let Connection { link, node, dialled_us, .. } = *self.connection();
        self.connection = None;
        self.actions.push_back(Action::Close { link });
        self.events.push_back(Event::Disconnected { server: node, cause: failure.cause, permanent: false });
        self.redial.fail(now_us, node, dialled_us, &mut self.random);
        self.change_places(now_us);
    }

    pub(crate) fn fail_over(&mut self, now_us: u64, failure: Failure) {
        let was_live = self.connection.as_ref().is_some_and(|connection| connection.phase == Phase::Live);
        let is_refused = was_live && failure.permanent || failure.cause == crate::depot::HIDES_DEPOSIT;
        let pause_us = if is_refused { REFUSED_PAUSE_US } else { 0 };
        self.note_unserved(now_us, &failure);
        self.dialer.fail(now_us, &mut self.random);
        self.dialer.note_refusal(failure.permanent);
        self.disconnect(failure);
        self.dialer.retry_us += pause_us;
    }

    pub(crate) fn disconnect(&mut self, Failure { cause, permanent, .. }: Failure) {
        let Some(connection) = self.connection.take() else { return };
        self.holdup.note(&cause, connection.own.answered_us.is_some());
        self.close_second();
        self.wants_to_move = false;
        self.outbox.disconnect();
        self.syncs.disconnect();
        self.actions.push_back(Action::Close { link: connection.link });
        self.events.push_back(Event::Disconnected { server: connection.node, cause, permanent });
    }
}
