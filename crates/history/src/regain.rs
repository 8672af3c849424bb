//! Getting back what was forgotten too soon, as by a wrong date or under a smaller budget.
//!
//! What a peer still remembers, and the limits have room for, counts as missing again, and is copied like any gap.
//! What this run has had no room for is never asked for, so servers with different budgets copy nothing twice.

use crate::history::State;
use crate::segment::Detail;
use crate::{Coverage, History, Offer};

impl History {
    /// The items that it has forgotten though they may be within the retention.
    pub fn forgotten_early(&self, now_us: u64) -> Coverage {
        let state = self.lock();
        let mut forgotten = Coverage::default();
        for (_, remains) in state.with_detail(Detail::Remains) {
            if !self.limits.has_expired(remains.footer.newest_us, now_us) {
                forgotten.join(&remains.footer.coverage);
            }
        }
        if forgotten.is_empty() {
            return forgotten;
        }
        forgotten.without(&state.remembered()).without(&state.recent.coverage).without(&state.crowded_out)
    }

    /// Takes one peer's [offers](Self::offers) of those. The newest that fit are [missing](Self::missing) from then on.
    pub fn want_back(&self, offers: &[Offer], now_us: u64) {
        let forgotten = self.forgotten_early(now_us);
        let mut state = self.lock();
        // The margin keeps a history that is full from taking what its next segment would push out.
        let (mut size_bytes, mut wanted) =
            (state.segment_bytes() + self.limits.recent_bytes(), Coverage::default());
        let is_useful = |offer: &&Offer| {
            !offer.is_expired
                && offer.coverage.meets(&forgotten)
                && !self.limits.has_expired(offer.newest_us, now_us)
        };
        for offer in offers.iter().filter(is_useful) {
            size_bytes = size_bytes.saturating_add(offer.size_bytes);
            if self.limits.is_full(size_bytes) {
                break;
            }
            wanted.join(&offer.coverage);
        }
        // With the peer's remains in place of its own, it can say truly up to when it has forgotten.
        if !wanted.is_empty() && !self.limits.is_full(size_bytes) {
            offers.iter().filter(|offer| offer.is_expired).for_each(|offer| wanted.join(&offer.coverage));
        }
        state.wanted_back.join(&wanted.without(&wanted.without(&forgotten)));
    }
}

impl State {
    /// The items whose edits are in segments.
    fn remembered(&self) -> Coverage {
        let mut remembered = Coverage::default();
        let detailed = self.segments.iter().filter(|(_, it)| it.footer.detail != Detail::Remains);
        detailed.for_each(|(_, it)| remembered.join(&it.footer.coverage));
        remembered
    }

    /// The number of the newest remains, if other segments have all of their items again.
    pub fn needless_remains(&self) -> Option<u64> {
        let (number, newest) = self.with_detail(Detail::Remains).last()?;
        let mut others = self.remembered();
        let older =
            self.with_detail(Detail::Remains).filter(|(_, it)| it.footer.newest_us < newest.footer.newest_us);
        older.for_each(|(_, it)| others.join(&it.footer.coverage));
        let own = &newest.footer.coverage;
        (!own.is_empty() && own.without(&others).is_empty()).then_some(*number)
    }
}
