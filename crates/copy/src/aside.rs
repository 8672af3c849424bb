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
    /// No server in reach has had what the hello needs, for long enough to act on it.
    pub(crate) fn strand(&mut self) {
        if let Trial::Open(needs) = &mut self.trial {
            self.needs = std::mem::take(needs);
            (self.trial, self.stranded_us) = (Trial::Groundless, None);
        } else if !self.ready && !self.outbox.edits().is_empty() {
            let needs = std::mem::take(&mut self.needs);
            self.set_aside(needs);
        } else {
            self.stranded_us = Some(u64::MAX);
            self.events.push_back(Event::Stranded);
        }
    }

    /// Only before the copy is ready, when all its edits are restored ones and none has been reported.
    pub(crate) fn set_aside(&mut self, needs: Vector) {
        self.events.push_back(Event::SetAside { edits: self.outbox.edits().len() });
        self.outbox.set_aside(needs);
        self.stranded_us = None;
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
