//! What an author is still owed about its edits once they are made: verdicts, and word of overrides.

use std::collections::{BTreeMap, VecDeque};

use loft_layout::{Edit, Id, Layout, Op, Standing, Verdict};

use crate::Event;
use crate::outbox::Unsaved;

/// An edit that outranks an own one within this time of its saving counts as concurrent with it.
const OVERRIDE_WINDOW_US: u64 = 300_000;

#[derive(Debug, Default)]
pub(crate) struct Own {
    /// Own definitions without a verdict, and their names.
    definitions: BTreeMap<Id, String>,
    /// Edits saved within the window, each with the time at which the window ends.
    watched: VecDeque<(u64, Unsaved)>,
}

impl Own {
    pub(crate) fn await_verdicts(&mut self, edit: &Edit) {
        for (id, op) in edit.parts() {
            if let Op::Define { name, .. } = op {
                self.definitions.insert(id, name.to_string());
            }
        }
    }

    /// Returns whether the definition was an own one.
    pub(crate) fn forget(&mut self, definition: Id) -> bool {
        self.definitions.remove(&definition).is_some()
    }

    /// Reports the verdicts that came inside a snapshot, before any unsaved edit is put on top of it.
    pub(crate) fn recover_verdicts(
        &mut self,
        layout: &Layout,
        unsaved: &[Edit],
        events: &mut VecDeque<Event>,
    ) {
        for definition in unsaved.iter().flat_map(Edit::definitions) {
            self.forget(definition);
        }
        self.definitions.retain(|&id, name| {
            let rejection = match layout.standing(id) {
                Standing::Pending => return true,
                Standing::Accepted => None,
                Standing::Rejected(rejection) => Some(rejection),
            };
            let verdict = Box::new(Verdict { id, constraint: std::mem::take(name), rejection });
            events.push_back(Event::Verdict { verdict, own: true });
            false
        });
    }

    pub(crate) fn watch(&mut self, now_us: u64, edit: Unsaved) {
        self.watched.push_back((now_us + OVERRIDE_WINDOW_US, edit));
    }

    pub(crate) fn report_overrides(
        &mut self,
        now_us: u64,
        layout: &mut Layout,
        events: &mut VecDeque<Event>,
    ) {
        while let Some((_, edit)) = self.watched.pop_front_if(|(end_us, _)| *end_us <= now_us) {
            let attributes = layout.overridden(&edit.decode());
            if !attributes.is_empty() {
                events.push_back(Event::Overridden { ticket: edit.ticket, attributes });
            }
        }
    }
}
