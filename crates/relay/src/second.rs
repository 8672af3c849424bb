//! The relay's second connection, to another server. It works as [a copy's](loft_copy::pair) does.

use loft_copy::pair::Redial;
use loft_copy::wait::Phase;
use loft_wire::{FeedItem, ToCopy, ToRelay, ToServer};

use crate::relay::{Relay, hear};
use crate::{Action, Notice, Purpose};

const NOT_FOR_A_SECOND: &str = "the server sent what only the first connection may bring";

impl Relay {
    /// Acts on one frame of the second connection. An error ends that.
    pub(crate) fn receive_second(&mut self, frame: &[u8]) -> Result<(), String> {
        let now_us = self.desk.now_us;
        let (Some(first), Some(second)) = (&mut self.uplink, &mut self.second) else { return Ok(()) };
        let Some(message) = hear(second, now_us, frame)? else { return Ok(()) };
        match (second.phase, message) {
            (Phase::Greeting, ToCopy::Welcome { .. }) => second.phase = Phase::CatchingUp,
            (Phase::CatchingUp, ToCopy::CaughtUp) => {
                second.phase = Phase::Live;
                self.desk.counts.connections += 1;
            }
            (_, ToCopy::Packed(packed)) => {
                let mut items = second.unpacker.unpack(&packed).map_err(|error| error.to_string())?;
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
            (_, ToCopy::Relay(ToRelay::Unmended(writers))) => second.own.unmended = writers,
            (_, ToCopy::Relay(ToRelay::Missing(has_missing))) => second.own.has_missing = has_missing,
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
        let third_due = self.uplink.as_ref().and_then(|it| it.third_due(self.second.as_ref(), &self.dialer));
        if let Some((_, silent)) = third_due.filter(|&(due_us, _)| now_us >= due_us) {
            self.redial = Redial::avoiding(silent);
            self.close_second();
        }
        let Some(first) = self.uplink.as_ref().filter(|it| it.phase == Phase::Live) else { return };
        let Some(second) = &self.second else {
            if self.desk.config.has_second
                && now_us >= self.redial.at_us
                && let Some(server) = self.dialer.second(self.redial.avoid, &mut self.random)
            {
                self.second = Some(self.desk.dial(server, Purpose::Feed, true, true));
                self.desk.unsaved.rewind_spares();
            }
            return;
        };
        if second.is_hopeless(now_us, &self.dialer) {
            self.give_up_second();
        } else if second.phase == Phase::Live
            && self.desk.unsaved.has_spares()
            && (self.wants_to_move || first.is_outrun_by(second, now_us))
        {
            self.change_places();
        }
    }

    pub(crate) fn change_places(&mut self) {
        std::mem::swap(&mut self.uplink, &mut self.second);
        for (uplink, second) in [(&self.uplink, false), (&self.second, true)] {
            uplink.iter().for_each(|it| self.desk.say(it, [ToServer::Become { second }]));
        }
        self.desk.unsaved.disconnect();
        self.desk.syncs.disconnect();
        self.desk.readings.disconnect();
        self.wants_to_move = false;
        let first = self.uplink.as_mut().expect("the second connection was live");
        (first.progress_us, first.own.marked) = (self.desk.now_us, None);
        self.dialer.adopt(first.node, &mut self.random);
        self.desk.counts.connections += 1;
        self.desk.actions.push(Action::Notice(Notice::Connected(first.node)));
    }

    pub(crate) fn give_up_second(&mut self) {
        if let Some(second) = &self.second {
            self.redial.fail(self.desk.now_us, second.node, second.dialled_us, &mut self.random);
            self.wants_to_move = false;
        }
        self.close_second();
    }

    pub(crate) fn close_second(&mut self) {
        self.desk.actions.extend(self.second.take().map(|second| Action::HangUp(second.link)));
    }
}
