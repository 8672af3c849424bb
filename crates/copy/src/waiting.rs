//! Saving edits while a patch waits for a processor, as when many copies share a machine at the end of a partition.
//!
//! The layout is not touched, and every message stays queued for [`advance`](LocalCopy::advance). An own edit counts
//! as saved only when the queued feed has its very bytes, and the copy then needs that batch of any later server.

use loft_wire::{FeedItem, Position};

use crate::LocalCopy;
use crate::wait::Phase;

impl LocalCopy {
    /// Whether a patch is queued on a connection that is in good order.
    pub fn has_patch_waiting(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| {
            connection.phase == Phase::Live
                && connection.own.failure.is_none()
                && connection.names(self.writer)
                && connection.queued_feed().any(FeedItem::is_patch)
        })
    }

    /// In place of [`advance`](Self::advance) while a patch waits: takes acknowledgements, and sends own edits.
    pub fn save_meanwhile(&mut self, now_us: u64) {
        let Some(connection) = self.connection.as_ref().filter(|_| self.has_patch_waiting()) else { return };
        let (mut unsaved, mut saved) = (self.outbox.edits().iter().peekable(), Vec::new());
        for item in connection.queued_feed() {
            let FeedItem::Batch { stream, seq, edits } = item else { continue };
            for bytes in edits {
                if let Some(own) = unsaved.next_if(|own| own.bytes == bytes) {
                    self.needs.advance(*stream, *seq);
                    saved.push((Position { stream: *stream, seq: *seq }, own.ticket));
                }
            }
        }
        saved.iter().for_each(|&(at, ticket)| self.keep_acknowledged(now_us, at, &[ticket]));
        self.save(now_us, saved.into_iter().map(|(_, ticket)| ticket));
        self.store(now_us, false);
        self.send(now_us);
    }
}
