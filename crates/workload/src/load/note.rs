//! What a player tells the tracker. This is all that leaves a copy, and nothing comes back.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use crate::report::samples::Class;

/// The script's time, in microseconds. It stands at 0 until the start.
#[derive(Clone, Default)]
pub(super) struct Clock(Arc<OnceLock<Instant>>);

impl Clock {
    pub fn start_at(&self, start: Instant) {
        self.0.get_or_init(|| start);
    }

    pub fn now_us(&self) -> u64 {
        self.0.get().map_or(0, |start| start.elapsed().as_micros() as u64)
    }
}

/// A writer, and a number among its edits.
pub(super) type EditId = (u64, u64);

pub(super) enum Note {
    /// Another copy's edit is applied and solved.
    Applied {
        edit: EditId,
        at_us: u64,
    },
    /// A snapshot is loaded, with each writer's edits up to these.
    Loaded {
        held: BTreeMap<u64, u64>,
        at_us: u64,
    },
    /// An own edit is solved here.
    Authored {
        edit: EditId,
        due_us: u64,
        at_us: u64,
        class: Class,
    },
    Refused {
        reason: &'static str,
    },
    /// `due_us` is left out for edits made offline, here and in `Verdict`.
    Saved {
        edit: EditId,
        due_us: Option<u64>,
        at_us: u64,
    },
    Verdict {
        accepted: bool,
        due_us: Option<u64>,
        at_us: u64,
    },
    Opened {
        took_us: u64,
        joined: bool,
    },
    Online {
        at_us: u64,
    },
    Offline,
    Reloaded {
        at_us: u64,
        is_first: bool,
    },
    Disconnected {
        cause: String,
        at_us: u64,
    },
    Mismatch,
    History(String),
    Finished(Box<Final>),
}

/// A copy after the final sync.
pub(super) struct Final {
    pub digest: [u8; 32],
    pub violated: u64,
    pub unsaved: u64,
    pub is_synced: bool,
    pub held: BTreeMap<u64, u64>,
}

/// One player's notes, in order. Different players' notes are in no order.
pub(super) struct Notes {
    /// The player's place among this process's, from 0.
    pub copy: usize,
    pub notes: Vec<Note>,
}
