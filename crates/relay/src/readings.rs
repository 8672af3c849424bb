//! The pages of inboxes that the relay's copies wait for. Each is asked for again of every new server, until one gives it.

use std::collections::{BTreeMap, BTreeSet};

use loft_wire::{FromRelay, Reading, ToServer};

use crate::CopyId;

#[derive(Default)]
pub(crate) struct Readings {
    /// By ticket.
    waiting: BTreeMap<u64, (CopyId, Reading)>,
    unsent: BTreeSet<u64>,
}

impl Readings {
    pub fn ask(&mut self, copy: CopyId, reading: Reading) {
        self.unsent.insert(reading.ticket);
        self.waiting.insert(reading.ticket, (copy, reading));
    }

    pub fn take_unsent(&mut self) -> Vec<ToServer> {
        let unsent = std::mem::take(&mut self.unsent).into_iter().filter_map(|it| self.waiting.get(&it));
        unsent.map(|(_, reading)| ToServer::Relay(FromRelay::Read(reading.clone()))).collect()
    }

    /// The copy that a page is for.
    pub fn answered(&mut self, ticket: u64) -> Option<CopyId> {
        self.waiting.remove(&ticket).map(|(copy, _)| copy)
    }

    pub fn retain(&mut self, is_wanted: impl Fn(CopyId, u64) -> bool) {
        self.waiting.retain(|&ticket, (copy, _)| is_wanted(*copy, ticket));
    }

    /// The next server must be asked afresh.
    pub fn disconnect(&mut self) {
        self.unsent = self.waiting.keys().copied().collect();
    }
}
