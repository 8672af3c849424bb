//! Saying why own edits are not being saved.

use crate::wait::time_to_save_us;
use crate::{Event, LocalCopy};

/// A change of server or site is quicker than this, and is not worth a word.
const NOTICE_AFTER_US: u64 = 3_000_000;
const NO_ANSWER: &str = "the server has not answered yet";

#[derive(Clone, Debug, Default)]
pub(crate) struct Holdup {
    /// The last edit that was saved, and since when the next has waited.
    saved_ticket: u64,
    since_us: Option<u64>,
    /// Why a connection last ended since then. What a node has said counts for more than the failure to reach one.
    cause: Option<(bool, String)>,
    is_told: bool,
}

impl Holdup {
    pub(crate) fn note(&mut self, cause: &str, has_answered: bool) {
        if self.cause.as_ref().is_none_or(|&(had_answered, _)| has_answered >= had_answered) {
            self.cause = Some((has_answered, cause.into()));
        }
    }
}

impl LocalCopy {
    pub(crate) fn watch_holdup(&mut self, now_us: u64) {
        let saved_ticket = self.outbox.saved_ticket();
        if self.outbox.edits().is_empty()
            || !self.is_online()
            || !self.state.is_open()
            || saved_ticket != self.holdup.saved_ticket
        {
            self.holdup = Holdup { saved_ticket, ..Holdup::default() };
            return;
        }
        let since_us = *self.holdup.since_us.get_or_insert(now_us);
        if now_us >= since_us + NOTICE_AFTER_US + time_to_save_us(self.outbox.in_flight_bytes())
            && !std::mem::replace(&mut self.holdup.is_told, true)
        {
            let cause = self.holdup.cause.take().map_or(NO_ANSWER.into(), |(_, cause)| cause);
            self.events.push_back(Event::NotSaving { cause });
        }
    }
}
