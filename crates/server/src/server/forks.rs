//! The server's part in mending [forks](crate::forks).

use super::Server;
use crate::Notice;
use crate::forks::Forks;
use crate::message::Message;

impl Server {
    /// Makes copies and relays reload if the record has changed, before they are fed the ruling that changed it.
    pub(super) fn follow_forks(&mut self) {
        let register = &self.cx.replica.ledger().rulings.register;
        let version = Forks::version(register);
        if std::mem::replace(&mut self.forks_version, version) != version {
            let forks = Forks::of(register);
            let new = forks.latest.iter().filter(|fork| fork.time_us == forks.reloaded_us);
            new.for_each(|&fork| self.cx.notice(Notice::Forked(fork)));
            self.cx.notice(Notice::Reloading);
            self.copies.reload(&mut self.cx);
        }
    }

    pub(super) fn tick_audit(&mut self) {
        let (time_us, cx) = (self.clock.time_us(&self.cx), &mut self.cx);
        let Some(change) = self.audit.tick(cx, &mut self.shelf, &mut self.supply, time_us) else { return };
        match (&mut self.office, self.chain.arbiter()) {
            (Some(office), _) => office.request(change),
            (None, Some(arbiter)) if arbiter != cx.config.me => cx.send(arbiter, Message::Change(change)),
            _ => {}
        }
    }
}
