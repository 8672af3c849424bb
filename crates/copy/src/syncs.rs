//! Requests to sync. Each goes to the server once the edits made before it are saved, and again on
//! every new connection until it is answered.

use std::collections::VecDeque;

/// A sync ends after this many reloads, or new forks could put it off for ever.
const MAX_RELOADS: u8 = 2;

#[derive(Clone, Debug, Default)]
pub(crate) struct Syncs {
    /// Unanswered requests as (id, last ticket before it): at most one a ticket.
    waiting: VecDeque<(u64, u64)>,
    last_id: u64,
    /// The highest id sent on this connection.
    sent_id: u64,
    /// The layout came from a server that had yet to mend a fork.
    is_provisional: bool,
    reloads: u8,
}

impl Syncs {
    pub(crate) fn request(&mut self, last_ticket: u64) -> u64 {
        self.last_id += 1;
        self.waiting.pop_back_if(|(_, ticket)| *ticket == last_ticket);
        self.waiting.push_back((self.last_id, last_ticket));
        self.last_id
    }

    /// The request to send now, if there is one. It stands for all before it.
    pub(crate) fn take_due(&mut self, saved_ticket: u64) -> Option<u64> {
        let due = self.waiting.partition_point(|&(_, ticket)| ticket <= saved_ticket);
        self.waiting.drain(..due.checked_sub(1)?);
        let id = self.waiting[0].0;
        (id > self.sent_id).then(|| {
            self.sent_id = id;
            id
        })
    }

    pub(crate) fn loaded(&mut self, is_provisional: bool) {
        self.is_provisional = is_provisional;
    }

    /// Whether to meet an answer by reloading, and asking again.
    pub(crate) fn wants_reload(&mut self) -> bool {
        let wants_reload = self.is_provisional && self.reloads < MAX_RELOADS;
        self.reloads = if wants_reload { self.reloads + 1 } else { 0 };
        wants_reload
    }

    /// Takes an answer, and says whether it is one to a request of this connection.
    pub(crate) fn answer(&mut self, id: u64) -> bool {
        let asked = id <= self.sent_id;
        self.waiting.retain(|&(waiting, _)| !asked || waiting > id);
        asked
    }

    pub(crate) fn disconnect(&mut self) {
        self.sent_id = 0;
    }
}
