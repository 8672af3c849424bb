//! Saying why own edits are not being saved.

use crate::wait::time_to_save_us;
use crate::{Event, LocalCopy};

/// A change of server or site is quicker than this, and is not worth a word.
const NOTICE_AFTER_US: u64 = 3_000_000;
/// A node that finds new words each time is not quoted for ever.
const MAX_TOLD: usize = 32;
const NO_ANSWER: &str = "the server has not answered yet";
const BUSY_LINE: &str = "a large download is ahead of the server's answer on this line";

#[derive(Clone, Debug, Default)]
pub(crate) struct Holdup {
    /// The last edit that was saved, and since when the next has waited.
    saved_ticket: u64,
    pub(crate) since_us: Option<u64>,
    /// Why a connection last ended since then. What a node has said counts for more than the failure to reach one.
    cause: Option<(bool, String)>,
    /// The causes that have been told since then.
    told: Vec<String>,
}

impl Holdup {
    pub(crate) fn note(&mut self, cause: &str, has_answered: bool) {
        if self.cause.as_ref().is_none_or(|&(had_answered, _)| has_answered >= had_answered) {
            self.cause = Some((has_answered, cause.into()));
        }
    }

    /// The first cause may be a passing one. So each other that a node gives is told too, once.
    fn take_news(&mut self) -> Option<String> {
        let (has_answered, cause) = self.cause.take().unwrap_or_else(|| (false, NO_ANSWER.into()));
        let is_news = has_answered && self.told.len() < MAX_TOLD && !self.told.contains(&cause);
        (self.told.is_empty() || is_news).then_some(cause).inspect(|it| self.told.push(it.clone()))
    }
}

impl LocalCopy {
    pub(crate) fn watch_holdup(&mut self, now_us: u64) {
        let saved_ticket = self.outbox.reported_ticket();
        if saved_ticket == self.outbox.last_ticket()
            || !self.is_online()
            || !self.state.is_open()
            || saved_ticket != self.holdup.saved_ticket
        {
            self.holdup = Holdup { saved_ticket, ..Holdup::default() };
            return;
        }
        if self.connection.as_ref().is_some_and(|it| it.is_busy()) {
            self.holdup.note(BUSY_LINE, true);
        }
        if self.receipts.has_no_room {
            self.holdup.note(loft_wire::NO_ROOM_FOR_DEPOSITS, true);
        }
        let since_us = *self.holdup.since_us.get_or_insert(now_us);
        if now_us >= since_us + NOTICE_AFTER_US + time_to_save_us(self.outbox.in_flight_bytes()) {
            self.events.extend(self.holdup.take_news().map(|cause| Event::NotSaving { cause }));
        }
    }
}
