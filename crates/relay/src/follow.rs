//! Acting on the server's messages: following its feed, and passing on what it says about that.
//!
//! Two servers may order the same batches differently, and each leaves a resent edit out of whichever it shows
//! second. So the relay leaves out duplicates itself, by a table of writers that, unlike a copy's, forgets none.

use bytes::Bytes;
use loft_copy::wait::Phase;
use loft_layout::{Edit, Ruling};
use loft_server::Entry;
use loft_server::serving::LARGE_BATCH_BYTES;
use loft_wire::{FeedItem, Page, Position, Tally, ToCopy, ToRelay};

use crate::relay::{Relay, Uplink, hear};
use crate::{Action, Notice};

/// A relay takes no edit that is early by its own time. So one that its server holds for longer than this shows that time
/// to be wrong. No less would make its clock start afresh.
const MAX_LEAD_US: u64 = 1_000_000;

impl Relay {
    /// Acts on one frame of the feed's connection. An error ends that.
    pub(crate) fn receive(&mut self, uplink: &mut Uplink, frame: &[u8]) -> Result<(), String> {
        let (now_us, desk) = (self.desk.now_us, &mut self.desk);
        let Some(message) = hear(uplink, now_us, frame)? else { return Ok(()) };
        if let ToCopy::Welcome { time_us, .. } | ToCopy::Heartbeat { time_us, .. } = message {
            desk.clock.read(now_us, uplink.link, uplink.dialled_time_us, time_us);
        }
        if uplink.phase != Phase::Live && !matches!(message, ToCopy::Heartbeat { .. }) {
            uplink.progress_us = now_us;
        }
        match (uplink.phase, message) {
            (_, ToCopy::Heartbeat { cut_off, .. }) => self.cut_off = cut_off,
            (Phase::Greeting, ToCopy::Welcome { .. }) => {
                (uplink.phase, desk.is_unvouched) = (Phase::CatchingUp, false)
            }
            (_, ToCopy::Unvouched(is_unvouched)) => desk.is_unvouched = is_unvouched,
            (Phase::Greeting, _) => return Err("the server sent a message before its welcome".into()),
            (_, ToCopy::Relay(ToRelay::Tally(tally))) => {
                self.close_second();
                self.take_tally(*tally)?;
                uplink.arrears = Default::default();
            }
            (_, ToCopy::Relay(ToRelay::Least { copies })) => {
                self.loads = Some((self.audience.count(), copies))
            }
            (_, ToCopy::Relay(ToRelay::Unmended(writers))) => {
                self.audience.set_unmended(desk, &writers);
                uplink.own.unmended = writers;
            }
            (_, ToCopy::Relay(ToRelay::Missing(has_missing))) => uplink.own.has_missing = has_missing,
            (_, ToCopy::Relay(ToRelay::TimeInDoubt)) => self.audience.doubt_time(desk),
            _ if !self.has_feed => return Err("the server sent no tally".into()),
            (_, ToCopy::Packed(packed)) => {
                let mut items = uplink.unpacker.unpack(&packed).map_err(|error| error.to_string())?;
                if items.iter().any(FeedItem::is_patch) {
                    self.give_up_second();
                }
                let mut second = self.second.as_mut().map(|second| &mut second.arrears);
                items.retain_mut(|item| uplink.arrears.sift(now_us, item, second.as_deref_mut()));
                // The second connection would leave out what has not been shown.
                items.into_iter().try_for_each(|item| self.show(item)).inspect_err(|_| self.close_second())?
            }
            (Phase::CatchingUp, ToCopy::CaughtUp) => {
                uplink.phase = Phase::Live;
                desk.counts.connections += 1;
                desk.actions.push(Action::Notice(Notice::Connected(self.dialer.server())));
            }
            (_, ToCopy::Forked(forked)) => desk.forked = forked,
            (_, ToCopy::Relay(ToRelay::Grown(growth))) => self.audience.record_grown(&growth),
            (_, ToCopy::Relay(ToRelay::Page { ticket, page })) => self.page_read(ticket, page),
            (_, ToCopy::Early { left_us, .. }) if left_us > MAX_LEAD_US => self.is_ahead_in_time = true,
            (_, ToCopy::Early { .. }) => uplink.progress_us = now_us,
            (_, ToCopy::Synced { id, mended_upto }) => self.synced(id, mended_upto),
            // Each server numbers its own marks, and a copy must not pair one's mark with another's digest.
            (_, ToCopy::Mark { id, slice }) if uplink.arrears.is_clear() => {
                self.marks += 1;
                uplink.own.marked = Some(id);
                self.audience.mark(desk, self.marks, slice);
            }
            (_, ToCopy::Digest { id, digest }) if uplink.own.marked == Some(id) => {
                self.audience.digest(desk, self.marks, digest)
            }
            (_, ToCopy::Crowded) if desk.config.has_second => {
                self.close_second();
                (self.wants_to_move, self.redial) = (true, Default::default());
            }
            (_, ToCopy::Crowded) => return Err("another server of this site has fewer copies".into()),
            _ => {}
        }
        Ok(())
    }

    pub(crate) fn synced(&mut self, id: u64, mended_upto: u64) {
        for (copy, id) in self.desk.syncs.answer(id, |copy| self.audience.is_live(copy)) {
            self.audience.synced(&mut self.desk, copy, id, mended_upto);
        }
    }

    pub(crate) fn page_read(&mut self, ticket: u64, page: Page) {
        if let Some(copy) = self.desk.readings.answered(ticket) {
            self.audience.page_read(&mut self.desk, copy, ticket, page);
        }
    }

    fn take_tally(&mut self, mut tally: Tally) -> Result<(), String> {
        tally.seals.fold(&mut tally.vector);
        let desk = &mut self.desk;
        if !tally.vector.covers(&desk.tally.vector) {
            return Err("the server's tally lacks something that the relay has shown".into());
        }
        let is_leap = std::mem::replace(&mut desk.tally, tally).vector != desk.tally.vector;
        if is_leap {
            self.audience.restart_feed(desk);
            desk.actions.extend(self.has_feed.then_some(Action::Notice(Notice::Restarted)));
        }
        self.has_feed = true;
        Ok(())
    }

    pub(crate) fn show(&mut self, item: FeedItem) -> Result<(), String> {
        let vector = &self.desk.tally.vector;
        match item {
            FeedItem::Batch { stream, seq, edits } if seq == vector.get(stream) + 1 => {
                self.show_batch(Position { stream, seq }, edits)
            }
            FeedItem::Ruling { number, ref ruling, ref sealed } if number == vector.rulings + 1 => {
                let ruling = Ruling::decode(ruling).map_err(|error| format!("bad ruling: {error}"))?;
                self.desk.tally.vector.rulings = number;
                self.desk.tally.seals.record(number, sealed);
                self.desk.tally.seals.fold(&mut self.desk.tally.vector);
                // As on a server, a snapshot from before an import's verdicts is not kept for later copies.
                if !ruling.verdicts.is_empty() && std::mem::take(&mut self.awaits_verdicts) {
                    self.audience.outdate_snapshot();
                }
                self.audience.show(item, ruling.expiries() > 0);
                Ok(())
            }
            FeedItem::Patch { ref tally, .. } => {
                self.desk.tally.merge(tally);
                self.audience.show_patch(&mut self.desk, item);
                Ok(())
            }
            FeedItem::Batch { .. } | FeedItem::Ruling { .. } => Err("the feed is out of order".into()),
        }
    }

    fn show_batch(&mut self, at: Position, edits: Vec<Bytes>) -> Result<(), String> {
        let desk = &mut self.desk;
        let headings: Result<Vec<_>, _> = edits.iter().map(|edit| Edit::heading(edit)).collect();
        let mut headings = headings.map_err(|error| format!("bad edit in the feed: {error}"))?.into_iter();
        let (mut edits, mut own) = (edits, Vec::new());
        edits.retain(|bytes| {
            let (writer, seq, time_us) = headings.next().expect("each edit has a heading");
            desk.tally.latest_us = desk.tally.latest_us.max(time_us);
            if desk.unsaved.has_writer(writer.get()) {
                own.push(Entry { writer: writer.get(), seq, bytes: bytes.clone() });
            }
            let edit = loft_wire::Last::of(seq, time_us, bytes);
            desk.tally.writers.count(writer.get(), edit, Edit::journal_slot(bytes))
        });
        desk.tally.vector.advance(at.stream, at.seq);
        self.awaits_verdicts |= edits.iter().map(Bytes::len).sum::<usize>() > LARGE_BATCH_BYTES;
        self.audience.show(FeedItem::Batch { stream: at.stream, seq: at.seq, edits }, false);
        if !own.is_empty() {
            self.audience.acknowledge(desk, at, &own);
        }
        Ok(())
    }
}
