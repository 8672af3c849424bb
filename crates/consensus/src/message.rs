//! What servers send each other.
//!
//! Invariant: a message that passes [`Message::is_well_formed`] holds no number that could overflow.

use serde::{Deserialize, Serialize};

use crate::log::{Base, Entry, EntryId, NUMBER_LIMIT};
use crate::rejoin::Report;

/// A message between two servers' [`Consensus`](crate::Consensus) machines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// The newest incarnation of every server that the sender knew when it made this message.
    pub(crate) incarnations: Vec<u64>,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Answers a message from or to an older incarnation. The news is in the incarnations.
    Outdated,
    Ask {
        round: u64,
    },
    Answer {
        round: u64,
        report: Report,
    },
    Raft {
        term: u64,
        call: Call,
    },
    /// The sender has this entry on disk, and is in the term that made it.
    Holds(EntryId),
}

/// The part of raft-rs's protocol that is in use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Call {
    Append { after: EntryId, entries: Vec<Entry>, commit: u64 },
    Appended { index: u64 },
    Mismatch { index: u64, hint: EntryId },
    Heartbeat { commit: u64 },
    Alive,
    Restore(Base),
    Canvass { trial: bool, last: EntryId },
    Vote { trial: bool, granted: bool },
}

impl Message {
    /// Roughly its encoded size, for bounding queues.
    pub fn size_bytes(&self) -> usize {
        let payload = match &self.body {
            Body::Raft { call: Call::Append { entries, .. }, .. } => {
                entries.iter().map(|entry| entry.data.len() + 8).sum()
            }
            Body::Raft { call: Call::Restore(base), .. } => base.state.len(),
            _ => 0,
        };
        24 + 6 * self.incarnations.len() + payload
    }

    pub(crate) fn is_well_formed(&self, servers: usize) -> bool {
        let body = match &self.body {
            Body::Outdated | Body::Ask { .. } => true,
            Body::Holds(last) => last.can_precede([], last.term),
            Body::Answer { report, .. } => report.last.can_precede([], report.term),
            Body::Raft { term, call } => (1..NUMBER_LIMIT).contains(term) && call.is_well_formed(*term),
        };
        body && self.incarnations.len() == servers && self.incarnations.iter().all(|&i| i < NUMBER_LIMIT)
    }
}

impl Call {
    fn is_well_formed(&self, term: u64) -> bool {
        match self {
            Call::Append { after, entries, .. } => after.can_precede(entries, term),
            Call::Appended { index } | Call::Heartbeat { commit: index } => *index < NUMBER_LIMIT,
            Call::Mismatch { index, hint } => (1..NUMBER_LIMIT).contains(index) && hint.index <= *index,
            Call::Restore(base) => base.last.index > 0 && base.last.can_precede([], term),
            Call::Canvass { last, .. } => last.can_precede([], term),
            Call::Alive | Call::Vote { .. } => true,
        }
    }
}
