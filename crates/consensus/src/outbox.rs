//! The queue of outputs, and the messages that wait for the disk.
//!
//! Invariant: a message given to [`Outbox::send_once_durable`] leaves only after every record issued
//! before it is on disk.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::{Message, Output};

/// Past this many, messages that wait for a stuck disk are dropped, as a network might drop them.
const MAX_WITHHELD: usize = 4096;

#[derive(Default)]
pub(crate) struct Outbox {
    outputs: VecDeque<Output>,
    withheld: VecDeque<(u64, Output)>,
    issued: u64,
    synced: u64,
}

impl Outbox {
    pub fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn persist(&mut self, record: Bytes) {
        self.issued += 1;
        self.push(Output::Persist { ticket: self.issued, record });
    }

    pub fn send_once_durable(&mut self, to: usize, message: Message) {
        let output = Output::Send { to, message };
        if self.is_synced() {
            self.push(output);
        } else if self.withheld.len() < MAX_WITHHELD {
            self.withheld.push_back((self.issued, output));
        }
    }

    pub fn persisted(&mut self, ticket: u64) {
        self.synced = ticket.clamp(self.synced, self.issued);
        while let Some((_, output)) = self.withheld.pop_front_if(|(needs, _)| *needs <= self.synced) {
            self.outputs.push_back(output);
        }
    }

    /// The ticket of the last record.
    pub fn issued(&self) -> u64 {
        self.issued
    }

    /// The ticket of the last record that is on disk.
    pub fn synced(&self) -> u64 {
        self.synced
    }

    pub fn is_synced(&self) -> bool {
        self.synced == self.issued
    }
}
