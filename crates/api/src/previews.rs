//! The changes that this server's latest previews of part lists have shown.

use std::collections::VecDeque;

use loft_exchange::{Report, Shown};

const MOST_PREVIEWS: usize = 256;
/// Between them, but for the newest. Each takes 16 bytes.
const MOST_CHANGES: usize = 1_000_000;

/// By fingerprint, the newest first.
#[derive(Default)]
pub(crate) struct Previews(VecDeque<(String, Shown)>);

impl Previews {
    pub fn add(&mut self, report: &Report) {
        let fingerprint = report.fingerprint();
        self.0.retain(|(other, _)| *other != fingerprint);
        let mut changes = 0;
        self.0.retain(|(_, shown)| {
            changes += shown.count();
            changes <= MOST_CHANGES
        });
        self.0.push_front((fingerprint, report.shown()));
        self.0.truncate(MOST_PREVIEWS);
    }

    pub fn get(&self, fingerprint: &str) -> Option<Shown> {
        self.0.iter().find(|(other, _)| other == fingerprint).map(|(_, shown)| shown.clone())
    }
}
