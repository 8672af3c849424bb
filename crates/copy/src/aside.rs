//! Edits from an earlier run that rest on something which no server in reach has, as when their site is cut off.
//!
//! They are **set aside**, so that the copy can open and work without them. They stay in the journal as they are, and
//! are never made again, since some may have been saved where the copy cannot see.
//!
//! | stage | lasts until |
//! |---|---|
//! | aside: out of the queue, and out of sight | a sync ends, and so the copy has all that any site has saved |
//! | on trial: back in the queue, with what they rest on | a server takes the copy, or it is stranded once more |
//! | groundless: the cluster has lost some of that | the next snapshot shows which of them name what is lost |

use loft_layout::Edit;
use loft_wire::Vector;

use crate::connection::Failure;
use crate::copy::joined;
use crate::{Event, LocalCopy};

const STRANDED_AFTER_US: u64 = 10_000_000;

/// How far edits that were set aside have come, since they went back into the queue.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) enum Trial {
    #[default]
    None,
    /// With what the copy needed without them.
    Open(Vector),
    Groundless,
}

impl LocalCopy {
    /// A node has not had what the hello needs. The copy is stranded once every node has been tried, for long enough.
    pub(crate) fn find_lacking(&mut self, now_us: u64) {
        self.dialer.widen(&mut self.random);
        let rounds = self.dialer.rounds();
        let (at_us, round) = *self.stranding.get_or_insert((now_us + STRANDED_AFTER_US, rounds));
        if now_us < at_us || rounds == round {
            return;
        }
        self.stranding = None;
        self.dialer.forgive();
        if let Trial::Open(needs) = &mut self.trial {
            self.needs = std::mem::take(needs);
            self.trial = Trial::Groundless;
        } else if !self.ready && !self.outbox.edits().is_empty() {
            let needs = std::mem::take(&mut self.needs);
            self.set_aside(needs);
        } else {
            self.stranding = Some((u64::MAX, round));
            self.events.push_back(Event::Stranded);
        }
    }

    /// Only before the copy is ready, when all its edits are restored ones and none has been reported.
    pub(crate) fn set_aside(&mut self, needs: Vector) {
        self.events.push_back(Event::SetAside { edits: self.outbox.edits().len() });
        self.outbox.set_aside(needs);
        self.syncs.request(0);
    }

    /// Meets the answer to a sync. Every sync is asked again once these edits are saved, and the connection must end.
    pub(crate) fn take_up_aside(&mut self) -> Failure {
        let needs = joined(&self.needs, &self.outbox.take_up_aside());
        self.trial = Trial::Open(std::mem::replace(&mut self.needs, needs));
        self.syncs.put_off(self.outbox.last_ticket());
        self.wants_snapshot = true;
        self.events.push_back(Event::TakenUp);
        Failure::own("the copy is taking up the edits that it had set aside")
    }

    /// Call it on a freshly loaded layout. No server would take an edit that names something which the cluster has lost.
    pub(crate) fn end_trial(&mut self, now_us: u64) {
        if std::mem::take(&mut self.trial) == Trial::Groundless {
            self.give_up(now_us, |copy, edit: &Edit, is_queued| copy.layout.names_unknown(edit, is_queued));
        }
    }
}
