//! Requests to sync. Each goes to the server once the edits made before it are saved, and again on
//! every new connection until it is answered.

use std::collections::VecDeque;

#[derive(Clone, Debug, Default)]
pub(crate) struct Syncs {
    /// Unanswered requests as (id, last ticket before it): at most one a ticket.
    waiting: VecDeque<(u64, u64)>,
    last_id: u64,
    /// The highest id sent on this connection.
    sent_id: u64,
    answered_id: u64,
    /// Some request was sent on an earlier connection too.
    is_repeated: bool,
    /// How far the layout is known to have [every side of every fork](loft_wire::ToCopy::Snapshot).
    pub(crate) mended_upto: u64,
}

impl Syncs {
    pub(crate) fn request(&mut self, last_ticket: u64) -> u64 {
        self.last_id += 1;
        self.waiting.pop_back_if(|(_, ticket)| *ticket == last_ticket);
        self.waiting.push_back((self.last_id, last_ticket));
        self.last_id
    }

    pub(crate) fn last_id(&self) -> u64 {
        self.last_id
    }

    /// Makes a request, unless one that is later than `id` has yet to be answered.
    pub(crate) fn request_after(&mut self, id: u64, last_ticket: u64) {
        if self.waiting.is_empty() || self.last_id <= id {
            self.request(last_ticket);
        }
    }

    /// Every unanswered request now waits for this ticket too.
    pub(crate) fn put_off(&mut self, last_ticket: u64) {
        self.waiting = [(self.last_id, last_ticket)].into();
    }

    /// The same, if there are any.
    pub(crate) fn include(&mut self, last_ticket: u64) {
        self.waiting = self.waiting.back().map(|&(id, _)| (id, last_ticket)).into_iter().collect();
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

    /// Takes an answer, and says whether it is news. Both connections may answer, and in either order.
    pub(crate) fn answer(&mut self, id: u64) -> bool {
        let is_news = (self.answered_id + 1..=self.sent_id).contains(&id);
        if is_news {
            (self.answered_id, self.is_repeated) = (id, false);
            self.waiting.retain(|&(waiting, _)| waiting > id);
        }
        is_news
    }

    /// Whether a sync has had to start again. It might never end if that went on.
    pub(crate) fn is_repeated(&self) -> bool {
        self.is_repeated
    }

    pub(crate) fn disconnect(&mut self) {
        self.is_repeated |= self.sent_id > self.answered_id;
        self.sent_id = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_answer_from_the_other_connection_is_no_news() {
        let mut syncs = Syncs::default();
        for id in [1, 2] {
            assert_eq!((syncs.request(0), syncs.take_due(0)), (id, Some(id)));
            assert!(syncs.answer(id));
        }
        assert_eq!([1, 2, 3].map(|id| syncs.answer(id)), [false; 3]);
    }
}
