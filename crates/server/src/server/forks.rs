//! The server's part in mending [forks](crate::forks).

use loft_layout::Writer;
use loft_settlement::Understudy;

use super::Server;
use crate::context::Context;
use crate::fetch::Purpose;
use crate::forks::{Checkup, Forks, Rebuild, Sources};
use crate::spool::Spool;
use crate::stored::Place;
use crate::{Lack, Notice, Portion};

/// A checkup replays all that is unsettled, so none is begun while settlement is further behind than this.
pub const MAX_REPLAYED_US: u64 = 10_000_000;

impl Server {
    /// Has the live layout compared with what the trailing copy and the log make it. Only if a majority of all servers
    /// has the same trailing copy may it be mended. Returns a number for [`checkup`](Self::checkup).
    pub fn ask_checkup(&mut self, may_mend: bool) -> u64 {
        self.audit.ask_checkup(may_mend)
    }

    /// The outcome, once that checkup or a later one has ended.
    pub fn checkup(&self, number: u64) -> Option<Checkup> {
        self.audit.last_checkup.filter(|(last, _)| *last >= number).map(|(_, outcome)| outcome)
    }

    /// Reads what a forecaster lacks, from this server's log or a peer's. `reply` is dropped if no server in reach has that, or
    /// if this is called again first.
    pub fn read_for_forecast(&mut self, lack: Lack, reply: impl FnOnce(Portion) + Send + 'static) {
        self.errand.ask(lack, Box::new(reply));
        self.is_rebuild_due = true;
    }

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

    /// Whether the last checkup found the live layout to differ, and left it so.
    pub(super) fn is_damaged(&self) -> bool {
        self.checkup(0) == Some(Checkup::Different)
    }

    fn with_rebuild(&mut self, purpose: Purpose, act: impl FnOnce(&mut Rebuild, &mut Context)) {
        let rebuild = match purpose {
            Purpose::Judge => self.tenure.office_mut().and_then(|office| office.docket.rebuild.as_mut()),
            _ => self.audit.rebuild(),
        };
        if let Some(rebuild) = rebuild {
            act(rebuild, &mut self.cx);
        }
    }

    pub(super) fn understudy_made(
        &mut self,
        purpose: Purpose,
        place: Place,
        understudy: Box<Understudy>,
        forked: &[(Writer, u64)],
    ) {
        for &(writer, seq) in forked {
            self.cx.replica.doubts_mut().convict(writer.get(), seq);
        }
        self.with_rebuild(purpose, |rebuild, cx| rebuild.understudy_made(cx, place, understudy));
        self.is_rebuild_due = true;
    }

    pub(super) fn rebuild_read(&mut self, server: usize, purpose: Purpose, spool: Spool) {
        match purpose {
            Purpose::Forecast => self.errand.read(&self.cx, server, spool),
            Purpose::Interim => self.interim.read(&mut self.cx, server, spool),
            _ => self.with_rebuild(purpose, |rebuild, cx| rebuild.read(cx, server, spool)),
        }
        self.is_rebuild_due = true;
    }

    pub(super) fn compared(&mut self, differed: bool) {
        let cx = &mut self.cx;
        self.audit.compared(cx, differed);
        if cx.replica.ledger().doubts.is_cleared() {
            // The audit may have replaced the live layout, and has not looked at the judge's.
            self.with_docket(|docket, cx| docket.start_again(cx));
        } else if differed && cx.is_cut_off() {
            // No ruling can order that here.
            self.copies.reload(cx);
        }
    }

    pub(super) fn tick_audit(&mut self) {
        self.is_rebuild_due = false;
        let ledger = self.cx.replica.ledger();
        if self.cx.since(self.checked_us) >= self.cx.config.checkup_interval_us
            && ledger.latest_us <= ledger.rulings.released.time_us + MAX_REPLAYED_US
        {
            self.checked_us = self.cx.now_us();
            self.ask_checkup(false);
        }
        let (time_us, cx) = (self.clock.date_us(&self.cx), &mut self.cx);
        let sources =
            &mut Sources { settlement: &self.settlement, shelf: &self.shelf, supply: &mut self.supply };
        self.tenure.office_mut().into_iter().for_each(|office| office.tick(cx, sources));
        self.errand.tick(cx, sources);
        let was_open = cx.replica.ledger().doubts.is_open;
        let change = self.audit.tick(cx, sources, time_us);
        if was_open && !cx.replica.ledger().doubts.is_open {
            self.shelf.outdate();
        }
        change.into_iter().for_each(|change| self.put_to_arbiter(change));
        self.tick_interim();
    }
}
