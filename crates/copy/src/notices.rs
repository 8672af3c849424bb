//! The events that a person is owed even if their copy stops before it has passed them on.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Id, Loss, Rejection, Verdict, WrittenBy};
use serde::{Deserialize, Serialize};

use crate::{Event, LocalCopy};

/// An event that a [keepsake](LocalCopy::keepsake) takes for told, in a form that can be stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// [`Event::Lost`].
    Lost(Box<Loss>),
    /// [`Event::Belated`].
    Belated(u64),
    /// The [`Event::Verdict`] that rejects a definition by this copy or an earlier one.
    Rejected(Rejection),
}

impl LocalCopy {
    /// The notice that an event is.
    pub fn notice_in(&self, event: &Event) -> Option<Notice> {
        let is_own = |id: Id| self.watch.is_own(id) || self.own.writers().contains(&id.writer());
        match event {
            Event::Lost(loss) => Some(Notice::Lost(loss.clone())),
            Event::Belated { edits } => Some(Notice::Belated(*edits)),
            Event::Verdict { verdict, .. } if is_own(verdict.id) => {
                verdict.rejection.clone().map(Notice::Rejected)
            }
            _ => None,
        }
    }

    /// Those among the events that have yet to be polled.
    pub fn queued_notices(&self) -> impl Iterator<Item = Notice> {
        self.events.iter().filter_map(|event| self.notice_in(event))
    }

    /// Reports the rejections that came while no earlier copy ran. Call it once, after inheriting from them all.
    pub fn report_unheard(&mut self) {
        self.report_rejections(self.watch.unheard_rejections(&self.layout, self.own.writers()));
    }

    /// Reports what an earlier copy may not have passed on, unless this one has found it again. Inherit from it first.
    pub fn retell(&mut self, now_us: u64, notices: Vec<Notice>) {
        if notices.is_empty() {
            return;
        }
        self.report_losses(now_us);
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for notice in self.queued_notices() {
            if let Notice::Lost(loss) = notice {
                found.entry((loss.identity, loss.cause)).or_default().push(loss);
            }
        }
        let is_found = |loss: &Loss| {
            let mut alike = found.get(&(loss.identity, loss.cause)).into_iter().flatten();
            alike.any(|it| it.values == loss.values && it.constraints == loss.constraints)
        };
        let mut verdicts = Vec::new();
        for notice in notices {
            match notice {
                Notice::Lost(loss) => self.events.extend((!is_found(&loss)).then_some(Event::Lost(loss))),
                Notice::Belated(edits) => self.events.push_back(Event::Belated { edits }),
                Notice::Rejected(rejection) => verdicts.push(rejection.verdict()),
            }
        }
        self.report_rejections(verdicts);
    }

    /// For definitions that earlier copies made.
    fn report_rejections(&mut self, verdicts: Vec<Verdict>) {
        // Some may have come just behind the layout.
        let queued = BTreeSet::from_iter(self.events.iter().filter_map(|event| match event {
            Event::Verdict { verdict, .. } => Some(verdict.id),
            _ => None,
        }));
        let unheard = verdicts.into_iter().filter(|it| !self.own.delivers(it.id) && !queued.contains(&it.id));
        self.events.extend(unheard.map(|it| Event::Verdict { verdict: Box::new(it), own: false }));
    }
}
