//! Refusing the edits of whoever keeps forking, and naming the users who have forked.

use std::sync::Arc;

use loft_access::{Denied, Gate, User};
use loft_server::{FORKS_ALLOWED, Forks, Register};
use loft_status::NamedFork;
use tokio::sync::watch;

use crate::process::Node;

const SECOND_US: u64 = 1_000_000;

/// One connection's view of the record of forks.
pub struct Bar {
    gate: Gate,
    register: watch::Receiver<Option<Arc<Register>>>,
    writers: Vec<u64>,
    until_us: u64,
}

impl Bar {
    pub fn new(node: &Node, writers: Vec<u64>) -> Self {
        let mut register = node.register.watch();
        register.mark_changed();
        Self { gate: node.gate.clone(), register, writers, until_us: 0 }
    }

    /// Checks that the connection may send edits now.
    pub fn check(&mut self, user: &User) -> Result<(), Denied> {
        if self.register.has_changed().unwrap_or(false) {
            let forks = self.register.borrow_and_update().as_deref().map(Forks::of).unwrap_or_default();
            self.until_us =
                self.writers.iter().map(|&writer| forks.barred_until_us(writer)).max().unwrap_or(0);
        }
        match self.until_us.saturating_sub((self.gate.now_s() + 1) * SECOND_US).div_ceil(60 * SECOND_US) {
            0 => Ok(()),
            minutes => Err(Denied::Forbidden(format!(
                "a client of {} sent different edits under one number {FORKS_ALLOWED} times, \
                 so its edits are refused for {minutes} more minutes",
                user.name
            ))),
        }
    }
}

pub fn recent_forks(node: &Node, server: &loft_server::Status) -> Vec<NamedFork> {
    let named = server.forks.recent(server.date_us).map(|fork| NamedFork {
        user: node.gate.name_of_writer(fork.writer),
        writer: fork.writer,
        age_s: server.date_us.saturating_sub(fork.time_us) / SECOND_US,
        refused: server.forks.barred_until_us(fork.writer) > server.date_us,
    });
    named.collect()
}
