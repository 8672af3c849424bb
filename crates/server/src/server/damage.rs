//! Acting on a [scrub](crate::workers). After a run that one has ended, every copy reloads, since any may have opened from its layout.

use std::sync::Arc;

use super::Server;
use crate::Notice;
use crate::forks::Forks;
use crate::register::{Change, send_to_arbiter};
use crate::stored::Checkpoint;
use crate::workers::{Finding, ScrubTask};

const DAMAGED: &str = "the layout in memory differs from the one on disk: check this machine's memory";

/// The reload that this server owes.
#[derive(Default)]
pub(crate) struct Damage {
    /// The last request for it, and when the next is due.
    asked: Option<u64>,
    next_request_us: u64,
}

impl Server {
    pub(super) fn scrubbed(&mut self, checkpoint: Arc<Checkpoint>, finding: Finding) {
        let cx = &mut self.cx;
        match finding {
            Finding::Damaged => return self.fail(DAMAGED.into()),
            Finding::MayHaveForked => self.audit.distrust(),
            Finding::Equal => {}
            Finding::Unreadable(cause) => cx.notice(Notice::Unscrubbed(cause)),
        }
        self.shelf.scrubbed(cx, checkpoint);
    }

    pub(super) fn tick_damage(&mut self) {
        let (time_us, cx) = (self.clock.date_us(&self.cx), &mut self.cx);
        let Some(damage) = self.damage.as_mut().filter(|_| cx.is_member()) else { return };
        let register = cx.replica.ledger().rulings.register.clone();
        if damage.asked.and_then(|id| register.outcome(id)).is_some_and(|outcome| outcome.is_ok()) {
            self.damage = None;
            return cx.work(ScrubTask::ForgetDamage);
        }
        let forks = Forks::of(&register);
        if cx.now_us() >= damage.next_request_us && !forks.is_paused(time_us, cx.config.reload_pause_us) {
            // A repeated request has the same id, unless another change has come first.
            let id = cx.stream.run.rotate_left(48) ^ Forks::version(&register);
            (damage.asked, damage.next_request_us) = (Some(id), cx.now_us() + cx.config.request_timeout_us);
            let change = Change { id, writes: vec![forks.with(&register, time_us, &[])] };
            match self.tenure.office_mut() {
                Some(office) => office.request(change),
                None => send_to_arbiter(cx, self.chain.arbiter(), change),
            }
        }
    }
}
