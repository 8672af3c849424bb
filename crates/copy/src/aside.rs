//! Edits from an earlier run that rest on something which no server in reach has, as when their site is cut off.
//!
//! They are **set aside**, so that the copy can open and work without them. They stay in the journal as they are, and
//! are never made again, since some may have been saved where the copy cannot see.
//!
//! A sync gives the copy all that any site has saved, so whatever they still lack then, with no server missing, is lost. They go
//! back into the queue **on trial**: the next snapshot shows which of them name or read something lost, and those are handed back.

use std::collections::BTreeMap;

use loft_layout::{Edit, Made, Priority, Writer};
use loft_wire::{Last, ToServer, Vector};

use crate::connection::Failure;
use crate::outbox::Fate;
use crate::state::Staleness;
use crate::{Event, LocalCopy};

const STRANDED_AFTER_US: u64 = 10_000_000;

#[derive(Clone, Debug, Default)]
pub(crate) struct Trial {
    /// While edits are on trial: the writers whom they name and the layout does not know, with the time of each one's last edit.
    makers: Option<BTreeMap<Writer, u64>>,
    /// The cluster has all that the edits rested on.
    has_all: bool,
    /// What the restored edits rest on, once hellos no longer ask for it. They are set aside only if a node then serves, since
    /// the stored copy may have it.
    pub(crate) waived: Option<Vector>,
}

impl Trial {
    pub(crate) fn is_on(&self) -> bool {
        self.makers.is_some()
    }

    /// Those to ask a server about.
    pub(crate) fn makers(&self) -> impl Iterator<Item = Writer> {
        self.makers.iter().flatten().map(|(&writer, _)| writer)
    }

    pub(crate) fn hear(&mut self, writer: Writer, last: Last) {
        if let Some(time_us) = self.makers.as_mut().and_then(|makers| makers.get_mut(&writer)) {
            *time_us = last.time_us.max(*time_us);
        }
    }
}

impl LocalCopy {
    /// A node has not had what the hello needs. The copy is stranded once every node has been tried, for long enough.
    pub(crate) fn find_lacking(&mut self, now_us: u64) {
        if self.offered().is_some() {
            return;
        }
        self.dialer.widen(&mut self.random);
        let rounds = self.dialer.rounds();
        if self.is_depositing() || self.receipts.has_no_room {
            self.stranding = None;
            self.dialer.forgive();
        }
        let (at_us, round) = *self.stranding.get_or_insert((now_us + STRANDED_AFTER_US, rounds));
        if now_us < at_us || rounds == round {
            return;
        }
        self.stranding = None;
        self.dialer.forgive();
        if !self.state.is_open() && !self.outbox.edits().is_empty() {
            let needs = std::mem::take(&mut self.needs);
            match self.state.stored() {
                Some(_) => self.trial.waived = Some(needs),
                None => self.set_aside(needs),
            }
        } else {
            self.stranding = Some((u64::MAX, round));
            self.events.push_back(Event::Stranded);
        }
    }

    /// Only before the copy is ready, when all its edits are restored ones and none has been reported.
    pub(crate) fn set_aside(&mut self, needs: Vector) {
        self.set_first_aside(needs, self.outbox.edits().len());
    }

    /// The same, for the first so many.
    pub(crate) fn set_first_aside(&mut self, needs: Vector, count: usize) {
        self.outbox.set_aside(needs, count);
        self.events.push_back(Event::SetAside { edits: self.outbox.aside().len() });
        self.syncs.request(0);
    }

    /// The edits that are set aside, oldest first.
    pub fn aside(&self) -> impl Iterator<Item = Edit> {
        self.outbox
            .aside()
            .iter()
            .map(|bytes| Edit::decode(bytes).expect("it was decoded when it was restored"))
    }

    /// Meets the answer to a sync.
    pub(crate) fn ask_about_aside(&mut self) {
        if let Some((connection, needs)) = self.connection.as_mut().zip(self.outbox.aside_needs()) {
            self.actions.extend(connection.sends(&ToServer::Has(needs.clone())));
        }
    }

    /// Every sync is asked again once these edits are saved, and the connection must end.
    pub(crate) fn take_up_aside(&mut self, has_all: bool) -> Failure {
        self.trial.has_all = has_all;
        // The snapshot may come from another node.
        if let Some(needs) = self.outbox.aside_needs().filter(|_| has_all) {
            self.needs.join(needs);
        }
        let makers = self.trial.makers.insert(BTreeMap::new());
        for edit in self.outbox.take_up_aside() {
            makers.extend(self.layout.unknown_makers(&edit).map(|writer| (writer, 0)));
        }
        self.syncs.put_off(self.outbox.last_ticket());
        self.events.push_back(Event::TakenUp);
        self.state.become_stale(Staleness::TakenUp)
    }

    /// Call it on a freshly loaded layout. No server would take an edit that names something which the cluster has lost.
    pub(crate) fn end_trial(&mut self, now_us: u64) {
        let Some(makers) = self.trial.makers.take() else { return };
        let mut made = Made::default();
        // An edit from before release 0.4.0 does not say which inputs a formula gave, and that may have been rejected.
        let may_lack_inputs =
            !self.trial.has_all || self.outbox.edits().iter().any(|edit| edit.fate == Fate::Unconfirmed);
        self.give_up(now_us, |copy, edit, is_queued| {
            let is_lost = |(writer, time_us): (Writer, u64)| {
                makers.get(&writer).is_some_and(|&last_us| time_us > last_us)
                    && !is_queued(Priority::new(time_us, writer.get(), 0))
            };
            edit.named_edits().into_iter().any(is_lost)
                || may_lack_inputs && copy.layout.lacks_input_of(edit, &mut made)
        });
    }
}
