//! The relay's second connection, to another server. It works as [a copy's](loft_copy::pair) does.

use loft_copy::pair::{Redial, SECOND_PATIENCE_US, both_silent_us, is_outrun};
use loft_copy::wait::Phase;
use loft_wire::{FeedItem, ToCopy, ToRelay, ToServer};

use crate::relay::{Relay, Uplink};
use crate::{Action, Notice, Purpose};

const NOT_FOR_A_SECOND: &str = "the server sent what only the first connection may bring";

impl Relay {
    /// Acts on one frame of the second connection. An error ends that.
    pub(crate) fn receive_second(&mut self, frame: &[u8]) -> Result<(), String> {
        let now_us = self.desk.now_us;
        let (Some(first), Some(second)) = (&mut self.uplink, &mut self.second) else { return Ok(()) };
        let Some(message) = second.line.receive(now_us, frame)? else { return Ok(()) };
        match (second.phase, message) {
            (Phase::Greeting, ToCopy::Welcome { .. }) => second.phase = Phase::CatchingUp,
            (Phase::CatchingUp, ToCopy::CaughtUp) => {
                second.phase = Phase::Live;
                self.desk.counts.connections += 1;
            }
            (_, ToCopy::Packed(packed)) => {
                let mut items = second.line.unpack(&packed)?;
                if items.iter().any(FeedItem::is_patch) {
                    return Err(NOT_FOR_A_SECOND.into());
                }
                items.retain_mut(|item| second.arrears.sift(now_us, item, Some(&mut first.arrears)));
                if let Err(cause) = items.into_iter().try_for_each(|item| self.show(item)) {
                    // The first connection would leave out what has not been shown.
                    self.close_second();
                    self.leave_server(&cause);
                }
            }
            (_, ToCopy::Relay(ToRelay::Tally(_))) => return Err(NOT_FOR_A_SECOND.into()),
            (_, ToCopy::Relay(ToRelay::Unmended(writers))) => second.unmended = writers,
            (_, ToCopy::Relay(ToRelay::Missing(has_missing))) => second.has_missing = has_missing,
            (_, ToCopy::Elsewhere(is_elsewhere)) => {
                second.is_elsewhere = is_elsewhere;
                self.audience.set_elsewhere(&mut self.desk, true);
            }
            (_, ToCopy::Forked(forked)) => self.desk.forked = forked,
            (_, ToCopy::Relay(ToRelay::Grown(growth))) => self.audience.record_grown(&growth),
            (_, ToCopy::Relay(ToRelay::Page { ticket, page })) => self.page_read(ticket, page),
            (_, ToCopy::Synced { id, mended_upto }) => self.synced(id, mended_upto),
            _ => {}
        }
        Ok(())
    }

    /// Opens or ends the second connection, or has it change places with the first.
    pub(crate) fn tend_second(&mut self) {
        let now_us = self.desk.now_us;
        if let (Some(first), Some(second @ Uplink { phase: Phase::Live, .. })) = (&self.uplink, &self.second)
            && self.dialer.has_third()
            && now_us >= both_silent_us(first.line.heard_us, second.line.heard_us, self.dialer.patience())
        {
            self.redial = Redial::avoiding(second.server);
            self.close_second();
        }
        let Some(first) = self.uplink.as_ref().filter(|it| it.phase == Phase::Live) else { return };
        let Some(second) = &self.second else {
            if self.desk.config.has_second
                && now_us >= self.redial.at_us
                && let Some(server) = self.dialer.second(self.redial.avoid, &mut self.random)
            {
                self.second = Some(Uplink::new(self.desk.dial(server, Purpose::Feed, true, true), server));
                self.desk.unsaved.rewind_spares();
            }
            return;
        };
        let is_live = second.phase == Phase::Live;
        let waited_us = now_us - if is_live { second.line.heard_us } else { second.line.progress_us };
        if waited_us.max(second.arrears.lag_us(now_us)) > SECOND_PATIENCE_US * self.dialer.patience() {
            self.give_up_second();
        } else if is_live
            && self.desk.unsaved.has_spares()
            && (self.wants_to_move
                || is_outrun(now_us, &first.arrears, first.line.heard_us, second.line.heard_us))
        {
            self.change_places();
        }
    }

    pub(crate) fn change_places(&mut self) {
        std::mem::swap(&mut self.uplink, &mut self.second);
        for (uplink, second) in [(&self.uplink, false), (&self.second, true)] {
            uplink.iter().for_each(|it| self.desk.say(&it.line, [ToServer::Become { second }]));
        }
        self.desk.unsaved.disconnect();
        self.desk.syncs.disconnect();
        self.desk.readings.disconnect();
        self.wants_to_move = false;
        let first = self.uplink.as_mut().expect("the second connection was live");
        (first.line.progress_us, first.marked) = (self.desk.now_us, None);
        self.dialer.adopt(first.server, &mut self.random);
        self.desk.counts.connections += 1;
        self.desk.actions.push(Action::Notice(Notice::Connected(first.server)));
    }

    pub(crate) fn give_up_second(&mut self) {
        if let Some(second) = &self.second {
            self.redial.fail(self.desk.now_us, second.server, second.dialled_us, &mut self.random);
            self.wants_to_move = false;
        }
        self.close_second();
    }

    pub(crate) fn close_second(&mut self) {
        self.desk.actions.extend(self.second.take().map(|second| Action::HangUp(second.line.link)));
    }
}
