//! The copy's second connection, which keeps any one node, link or packet from delaying an edit.
//!
//! It brings the feed too, and takes a spare of each edit. All else goes by the first. The two change places with one
//! message each, so a false alarm costs nothing.

use loft_wire::{FeedItem, ToCopy, ToServer};

use crate::connection::{Connection, Failure};
use crate::pair::Redial;
use crate::twins::Parting;
use crate::wait::Phase;
use crate::{Action, Event, LocalCopy};

/// With more than this in flight, sending it twice would take longer than waiting.
pub(crate) const MAX_SPARE_BYTES: usize = 32 << 10;
/// A second connection stays in the first's rack for so long at most. The other racks may be dead, and are then tried this often.
const SAME_RACK_US: u64 = 5_000_000;

impl LocalCopy {
    /// Acts on the second connection's messages. An error ends both.
    pub(crate) fn receive_second(&mut self, now_us: u64, messages: &mut Vec<ToCopy>) -> Result<(), Failure> {
        if self.connection.as_ref().is_none_or(Connection::is_loading) {
            self.close_second();
        }
        let Some(second) = &mut self.second else { return Ok(()) };
        second.take_messages(messages);
        self.hears_elsewhere = self.dialer.is_at_another_site(second.node);
        let mut is_sound = !second.is_loading() && second.own.failure.is_none();
        for message in messages.drain(..) {
            let (Some(first), Some(second)) = (&mut self.connection, &mut self.second) else { break };
            match (second.phase, message) {
                (
                    _,
                    ToCopy::Heartbeat { .. }
                    | ToCopy::Mark { .. }
                    | ToCopy::Digest { .. }
                    | ToCopy::Crowded
                    | ToCopy::Early { .. },
                ) => {}
                (_, ToCopy::Level(level)) => self.hear_level(level),
                (_, ToCopy::Permit(permit)) => self.hear_permit(permit),
                (_, ToCopy::Nodes(nodes)) => self.events.push_back(Event::Nodes(nodes)),
                (_, ToCopy::Viewing(is_viewer)) => self.set_viewer(is_viewer),
                (_, ToCopy::KeepNothing) => self.forbid_keeping(),
                // The inbox is followed on the first, which is asked for every sync again.
                (_, ToCopy::Inbox { .. }) => {}
                (_, ToCopy::Synced { .. }) if self.inbox.is_wanted() => {}
                (Phase::Live, ToCopy::Withheld { nap, vector, sendings }) => {
                    let wake = second.hear_withheld(now_us, nap, &vector, sendings);
                    self.tell_second(wake);
                }
                (Phase::Greeting, ToCopy::Welcome { .. }) => second.phase = Phase::CatchingUp,
                (Phase::CatchingUp, ToCopy::CaughtUp) => second.phase = Phase::Live,
                (Phase::CatchingUp | Phase::Live, ToCopy::Feed(mut items))
                    if !items.iter().any(FeedItem::is_patch) =>
                {
                    items.retain_mut(|item| second.arrears.sift(now_us, item, Some(&mut first.arrears)));
                    self.merge_feed(now_us, &items)?;
                }
                (
                    Phase::Live,
                    told @ (ToCopy::Saved { .. }
                    | ToCopy::Reached { .. }
                    | ToCopy::Forked(_)
                    | ToCopy::Synced { .. }),
                ) => {
                    self.finish_slicing_before(&told);
                    self.act(now_us, told)?
                }
                _ => {
                    is_sound = false;
                    break;
                }
            }
        }
        if !is_sound {
            self.give_up_second(now_us);
        }
        Ok(())
    }

    /// Leaves out of the first connection's feed what the second has brought.
    pub(crate) fn sift(&mut self, now_us: u64, items: &mut Vec<FeedItem>) {
        if items.iter().any(FeedItem::is_patch) {
            self.give_up_second(now_us);
        }
        let Some(first) = &mut self.connection else { return };
        let mut second = self.second.as_mut().map(|second| &mut second.arrears);
        items.retain_mut(|item| first.arrears.sift(now_us, item, second.as_deref_mut()));
    }

    /// When to try a third node, unless either connection is heard by then, and the node to leave for it.
    pub(crate) fn third_due(&self) -> Option<(u64, usize)> {
        self.connection.as_ref()?.third_due(self.second.as_ref(), &self.dialer)
    }

    /// Lets the second connection doze, or wakes it.
    pub(crate) fn tend_nap(&mut self, now_us: u64) {
        if let (Some(first), Some(second), Some(dozing)) =
            (&self.connection, &mut self.second, self.config.dozing)
            && second.phase == Phase::Live
        {
            let message = second.tend_nap(first, now_us, dozing);
            self.tell_second(message);
        }
    }

    fn tell_second(&mut self, message: Option<ToServer>) {
        self.actions.extend(self.second.iter().zip(&message).flat_map(|(it, message)| it.sends(message)));
    }

    /// Opens or ends the second connection, or has it change places with the first.
    pub(crate) fn tend_second(&mut self, now_us: u64) {
        if let Some((_, silent)) = self.third_due().filter(|&(due_us, _)| now_us >= due_us) {
            self.redial = Redial::avoiding(silent);
            self.close_second();
        }
        let Some(first) = self.connection.as_ref().filter(|it| it.phase == Phase::Live && !it.is_loading())
        else {
            return;
        };
        let may_dial = self.config.has_second && self.parting == Parting::No;
        if may_dial
            && !self.wants_to_move
            && let Some((node, is_first)) = self.relocation.take_due(now_us)
            && node != first.node
            && (is_first || !self.dialer.is_needlessly_close(node))
        {
            self.close_second();
            (self.second, self.wants_to_move) = (Some(self.dial(now_us, node, true)), is_first);
            return self.outbox.rewind_spares();
        }
        let Some(second) = &self.second else {
            if may_dial
                && now_us >= self.redial.at_us
                && let Some(node) = self.dialer.second(self.redial.avoid, &mut self.random)
            {
                self.second = Some(self.dial(now_us, node, true));
                self.outbox.rewind_spares();
            }
            return;
        };
        let is_live = second.phase == Phase::Live;
        if second.is_hopeless(now_us, &self.dialer) {
            return self.give_up_second(now_us);
        }
        if !is_live || self.outbox.in_flight_bytes() > MAX_SPARE_BYTES || self.parting != Parting::No {
            return;
        }
        let is_better = self.dialer.prefers(second.node, first.node);
        let has_served = now_us >= second.dialled_us + self.dialer.probation_us();
        let goes_back = is_better && has_served && self.has_live_second(now_us);
        if goes_back
            || self.wants_to_move
            || first.is_outrun_by(second, now_us) && !(self.inbox.is_wanted() && self.syncs.is_repeated())
        {
            self.change_places(now_us);
        } else if now_us >= second.dialled_us + SAME_RACK_US && self.dialer.is_needlessly_close(second.node) {
            self.redial = Redial::avoiding(second.node);
            self.close_second();
        }
    }

    /// The first connection's node asks the copy to move. It goes by way of a new second connection.
    pub(crate) fn crowded(&mut self) -> Result<(), Failure> {
        if !self.config.has_second {
            return Err("another node of this site has fewer copies".into());
        }
        self.close_second();
        (self.wants_to_move, self.redial) = (true, Default::default());
        Ok(())
    }

    pub(crate) fn has_live_second(&self, now_us: u64) -> bool {
        self.second.as_ref().is_some_and(|second| {
            second.own.failure.is_none() && second.can_take_over(now_us, self.config.silence_us)
        })
    }

    pub(crate) fn change_places(&mut self, now_us: u64) {
        let wake = self.second.as_mut().and_then(|it| it.wake(now_us));
        self.tell_second(wake);
        std::mem::swap(&mut self.connection, &mut self.second);
        for (connection, second) in [(&self.connection, false), (&self.second, true)] {
            self.actions.extend(connection.iter().flat_map(|it| it.sends(&ToServer::Become { second })));
        }
        self.outbox.rewind();
        self.syncs.disconnect();
        self.wants_to_move = false;
        self.connection().progress_us = now_us;
        let server = self.connection().node;
        self.dialer.adopt(server, &mut self.random);
        self.events.push_back(Event::Connected { server });
        if self.second.as_ref().is_some_and(|it| self.dialer.prefers(server, it.node)) {
            self.close_second();
        }
    }

    pub(crate) fn send_spares(&mut self) {
        let Some(second) = self.second.as_ref().filter(|it| it.phase == Phase::Live) else { return };
        if self.outbox.in_flight_bytes() <= MAX_SPARE_BYTES {
            self.actions.extend(second.sends_edits(self.outbox.take_spares(), &self.needs));
        }
    }

    pub(crate) fn give_up_second(&mut self, now_us: u64) {
        if let Some(second) = &self.second {
            self.redial.fail(now_us, second.node, second.dialled_us, &mut self.random);
            self.wants_to_move = false;
        }
        self.close_second();
    }

    pub(crate) fn close_second(&mut self) {
        self.actions.extend(self.second.take().map(|second| Action::Close { link: second.link }));
    }
}
